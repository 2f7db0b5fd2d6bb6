"""The steps of a solve, and the gains that a request asks to have applied."""

from collections.abc import Callable
from dataclasses import replace

from skyfacet.api.schemas import NewSolve
from skyfacet.data.contents import Contents
from skyfacet.errors import BadInputError
from skyfacet.planning import Duties, Plan
from skyfacet.science.calibration import Calibration, Solving, common_antennas
from skyfacet.science.calibration.selfcal import Cycle
from skyfacet.service.context import Context
from skyfacet.service.inputs import Portion
from skyfacet.state.gains import gains_of
from skyfacet.state.records import Observation, StoredImage
from skyfacet.state.steps import Draft
from skyfacet.store import Ref


def _solving(context: Context, observation: Observation, calibration: Calibration) -> Solving:
    """With intervals that cover what is selected of the observation."""
    return Solving.of(calibration, _contents(context, observation), observation.selection)


def cycle_solving(context: Context, observation: Observation, cycle: Cycle) -> Solving:
    solving = _solving(context, observation, cycle.calibration)
    return replace(solving, centred=cycle.centres(len(solving.intervals.antennas)))


def gains_to_apply(context: Context, id: str | None, observation: Observation) -> Ref | None:
    """The manifest that holds this run's last gains, if they suit the observation."""
    if id is None:
        return None
    run = context.runs.complete(id)
    name, gains = gains_of(context.runs, run)
    intervals, contents = gains.solving.intervals, _contents(context, observation)
    if intervals.antennas != common_antennas(contents):
        raise BadInputError(
            f"The gains of run {id} are not for the antennas of {observation.name}: "
            "name a run that solved on these data."
        )
    if not all(intervals.cover(each, observation.selection) for each in contents):
        raise BadInputError(
            f"The gains of run {id} do not cover all these times and channels: "
            "select only what it solved on."
        )
    if gains.summary.flagged == gains.summary.solutions:
        raise BadInputError(f"Every gain of run {id} is flagged: solve with longer intervals.")
    return run.result_of(name)


def solving_step(
    context: Context,
    new: NewSolve,
    portion: Portion,
    model: StoredImage,
    plan_for: Callable[[Duties], Plan],
) -> Draft:
    if new.gains and not new.residual:
        raise BadInputError("A solve applies earlier gains only to its residual: ask for that too.")
    observation, _, picks = portion
    solving = _solving(context, observation, new.calibration)
    gains = gains_to_apply(context, new.gains, observation)
    duties = Duties(
        subtracting=True, correcting=bool(gains), solving=solving.intervals, imaging=new.residual
    )
    draft = Draft(
        "gains", "solve", observation, plan_for(duties), model, picks=picks, solve=solving
    )
    return replace(draft, name="image", kind="image", gains=gains) if new.residual else draft


def _contents(context: Context, observation: Observation) -> list[Contents]:
    return [context.source(each).contents for each in observation.members or [observation]]
