"""Which pass carries out which kind of step."""

from typing import Any

from skyfacet.cluster.decisions.predict import PredictSchedule
from skyfacet.cluster.passes.base import Context, Pass, persist
from skyfacet.cluster.passes.cleaning import MinorCyclesPass, RestoringPass, gather
from skyfacet.cluster.passes.density import DensityPass
from skyfacet.cluster.passes.inheriting import InheritingPass
from skyfacet.cluster.passes.invert import InvertPass, ResidualPass
from skyfacet.cluster.passes.mean import MeanPass
from skyfacet.cluster.passes.predict import PredictPass
from skyfacet.cluster.passes.solve import SolvePass
from skyfacet.storage.commits import FencedRun
from skyfacet.storage.gains import solving_of
from skyfacet.storage.records import Manifest, decode
from skyfacet.storage.runs import Runs
from skyfacet.storage.store import read


async def new_pass(context: Context, runs: Runs, fenced: FencedRun) -> Pass[Any]:
    """For the step that the run is at, resumed from whatever has been committed."""
    run = fenced.run
    plan = await persist(runs.plan, run)
    if run.step.inherits:
        original = decode(Manifest, await persist(read, runs.store, run.step.inherits))
        return InheritingPass(context, fenced, plan, original)
    if run.step.kind == "density":
        return DensityPass(context, fenced, plan)
    if run.step.averages:
        return MeanPass(context, fenced, plan)
    if run.step.cleaning:
        kind = MinorCyclesPass if run.step.kind == "model" else RestoringPass
        return kind(context, fenced, plan, *await persist(gather, runs, run, plan))
    model = await persist(runs.model, run)
    if model is None:
        return InvertPass(context, fenced, plan)
    if run.step.solve:
        return SolvePass(context, fenced, plan, model, await persist(solving_of, runs, run))
    if run.step.kind == "image":
        return ResidualPass(context, fenced, plan, model)
    now = context.clock.now()
    schedule = await persist(lambda: PredictSchedule(plan, runs.receipts(run), now))
    return PredictPass(context, fenced, schedule, model)
