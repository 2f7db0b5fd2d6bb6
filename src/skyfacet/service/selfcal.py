"""The steps of self-calibration, from the start or as a branch of an earlier run."""

from collections.abc import Iterator
from dataclasses import replace

from skyfacet.api.schemas import NewSelfcal
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.science.calibration import Intervals, Solving
from skyfacet.science.calibration.selfcal import FINAL, HURRIED, UNCALIBRATED, Cycle, hurried
from skyfacet.service.cleaning import Cleaner
from skyfacet.state.records import Run, Step
from skyfacet.state.steps import Draft


def finest(solvings: list[Solving]) -> Intervals | None:
    """Those that take the most memory: one plan serves every pass."""
    if not solvings:
        return None
    most = max((each.intervals for each in solvings), key=len)
    bands = max((each.intervals.bands for each in solvings), key=len)
    return replace(most, bands=bands)


def selfcal_steps(
    new: NewSelfcal,
    cleaner: Cleaner,
    thin: Cleaner | None,
    solvings: list[Solving],
    parent: Run | None,
) -> list[Draft]:
    """`thin` makes the steps of the cycles that may read thinned data, if there are such data."""
    beginning, inherited, done = cleaner.beginning(), list[Draft](), 0
    if parent:
        assert new.parent
        first = thin if thin and new.cycles[0].thin else cleaner
        (beginning, inherited), done = _branch(new, parent, beginning, first), new.parent.cycle
    drafts = list[Draft]()
    for number, (cycle, solving) in enumerate(zip(new.cycles, solvings, strict=True), done + 1):
        drafts += _cycle(thin if thin and cycle.thin else cleaner, str(number), cycle, solving)
        if number == 1 and all(each.calibration.cautious for each in new.cycles):
            drafts += map(_seldom, _uncalibrated(cleaner, new, solvings[-1]))
    if thin and new.cycles[-1].thin:
        series = str(done + len(new.cycles) + 1)
        solving = replace(solvings[-1], centred=False)  # a deep model cannot follow a late shift
        closing = list(_cycle(cleaner, series, new.cycles[-1], solving, in_a_hurry=HURRIED))
        drafts += [*closing[: 2 * HURRIED], *map(_seldom, closing[2 * HURRIED :])]
    drafts += map(_seldom, cleaner.major_cycles(new.cleaning, FINAL))
    if inherited:
        gains = inherited[-1].gains
        drafts = [replace(each, gains=gains) if each.kind == "image" else each for each in drafts]
    psf = thin.imaging if thin else []
    return [*beginning, *psf, *inherited, *drafts, cleaner.restoring(new.cleaning)]


def _cycle(
    cleaner: Cleaner, series: str, cycle: Cycle, solving: Solving, in_a_hurry: int = 0
) -> Iterator[Draft]:
    """The first `in_a_hurry` of its major cycles are `hurried`."""
    for place, draft in enumerate(cleaner.major_cycles(cycle.cleaning, series)):
        own = hurried(cycle) if place // 2 < in_a_hurry else cycle
        solver = replace(draft, solve=solving, pooling=int(cycle.adaptive))
        if draft.kind == "model":
            yield replace(draft, cleaning=own.cleaning)
        elif own.fused:
            yield solver
        else:
            name = draft.name.replace("residual", "gains")
            yield replace(solver, name=name, kind="solve", gains=None)
            yield draft


def _uncalibrated(cleaner: Cleaner, new: NewSelfcal, solving: Solving) -> Iterator[Draft]:
    """Clean without gains, and solve against that model as the last cycle would.

    These steps are dropped if the first solve shows that the data clearly need calibrating.
    """
    yield from cleaner.major_cycles(new.cleaning, UNCALIBRATED)
    solve = replace(cleaner.residual, name=f"gains-{UNCALIBRATED}", kind="solve", gains=None)
    yield replace(solve, series=UNCALIBRATED, solve=solving, pooling=int(new.cycles[-1].adaptive))


def _seldom(draft: Draft) -> Draft:
    """Most runs end before this step, so it counts for little in their progress."""
    return replace(draft, chance=draft.chance / 10)


def _branch(
    new: NewSelfcal, parent: Run, beginning: list[Draft], cleaner: Cleaner
) -> tuple[list[Draft], list[Draft]]:
    """Its beginning; then copies of what the parent had by the end of a cycle, and their residual.

    Other weights need their own density, PSF and dirty image, but the model and gains still hold.
    """
    assert new.parent
    series, first = str(new.parent.cycle), beginning[-1]
    model, gains = _ending(parent, series)
    before = NewSelfcal.model_validate(parent.provenance.settings)
    same_data = [each.id for each in first.observation.members or [first.observation]] == [
        each.id for each in parent.observation.members or [parent.observation]
    ]
    if not same_data or (before.image, before.selection) != (new.image, new.selection):
        raise BadInputError(
            f"A branch needs the observations, selection, size and scale of run {parent.id}: "
            f"`skyfacet settings {parent.id}` shows them."
        )
    if before.weighting == new.weighting:
        steps = {step.name: step for step in parent.steps}
        beginning = [_copy(each, steps[each.name]) for each in beginning]
    residual = replace(cleaner.residual, series=series)
    drafts = [_copy(replace(residual, name=f"model-{series}", kind="model"), model)]
    if gains and gains.helps:
        drafts.append(_copy(replace(residual, name=f"gains-{series}", kind="solve"), gains))
        residual = replace(residual, gains=drafts[-1].name)
    return beginning, [*drafts, replace(residual, name=f"residual-{series}")]


def _ending(parent: Run, series: str) -> tuple[Step, Step | None]:
    """The steps that hold a cycle's last model, and the last good gains up to there."""
    if parent.kind != "selfcal":
        raise BadInputError(f"Run {parent.id} has no cycles: branch from a selfcal run.")
    sound = parent.sound_steps
    own = [step for step in sound if step.series == series]
    if not own or any(step.series == series and not step.manifest for step in parent.steps):
        raise ConflictError(
            f"Run {parent.id} has not finished a cycle {series}: `skyfacet status` lists those."
        )
    backwards = sound[: sound.index(own[-1]) + 1][::-1]
    model = next(step for step in backwards if step.kind == "model")
    return model, next((step for step in backwards if step.calibrates), None)


def _copy(draft: Draft, step: Step) -> Draft:
    """It counts what the original did, whose data may have been thinned otherwise."""
    observation = replace(draft.observation, accepted=step.observation.accepted)
    return replace(draft, observation=observation, inherits=step.manifest)
