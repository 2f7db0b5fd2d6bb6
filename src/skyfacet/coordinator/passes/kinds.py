"""Which pass carries out which kind of step."""

from typing import Any

from skyfacet.coordinator.passes.base import Context, Pass, retry_until_available
from skyfacet.coordinator.passes.cleaning import MinorCyclesPass, RestoringPass, gather
from skyfacet.coordinator.passes.density import DensityPass
from skyfacet.coordinator.passes.inheriting import InheritingPass
from skyfacet.coordinator.passes.invert import InvertPass, ResidualPass
from skyfacet.coordinator.passes.mean import MeanPass
from skyfacet.coordinator.passes.predict import PredictPass
from skyfacet.coordinator.passes.solve import SolvePass
from skyfacet.scheduler.predict import PredictSchedule
from skyfacet.state.commits import FencedRun
from skyfacet.state.gains import solving_of
from skyfacet.state.records import Manifest, decode
from skyfacet.state.runs import Runs
from skyfacet.store import read


async def new_pass(context: Context, runs: Runs, fenced: FencedRun) -> Pass[Any]:
    """For the step that the run is at, resumed from whatever has been committed."""
    run = fenced.run
    plan = await retry_until_available(runs.plan, run)
    if run.step.inherits:
        original = decode(
            Manifest, await retry_until_available(read, runs.store, run.step.inherits)
        )
        return InheritingPass(context, fenced, plan, original)
    if run.step.kind == "density":
        return DensityPass(context, fenced, plan)
    if run.step.averages:
        return MeanPass(context, fenced, plan)
    if run.step.cleaning:
        kind = MinorCyclesPass if run.step.kind == "model" else RestoringPass
        return kind(context, fenced, plan, *await retry_until_available(gather, runs, run, plan))
    model = await retry_until_available(runs.model, run)
    if model is None:
        return InvertPass(context, fenced, plan)
    if run.step.solve:
        return SolvePass(
            context, fenced, plan, model, await retry_until_available(solving_of, runs, run)
        )
    if run.step.kind == "image":
        return ResidualPass(context, fenced, plan, model)
    now = context.clock.now()
    schedule = await retry_until_available(lambda: PredictSchedule(plan, runs.receipts(run), now))
    return PredictPass(context, fenced, schedule, model)
