"""How many images a self-calibration keeps, and the quota that it reserves for them."""

from itertools import pairwise

from skyfacet.operations import ResidualWithShares
from skyfacet.science.calibration.selfcal import FINAL
from skyfacet.state.runs.checkpoints import COPIES
from skyfacet.workflows.base import StepOutcome
from skyfacet.workflows.deltas import model_of_shares
from skyfacet.workflows.selfcal.attempt import Attempt, Verdict
from skyfacet.workflows.selfcal.settings import FULL_READS, SelfcalSettings

SPARE_MAJOR_CYCLES = 2
"""The number of major cycles whose images are kept, besides the last of each series.
A run that thins its data is large, and keeps none."""


def expire_old_images(attempt: Attempt, begun: set[str]) -> None:
    """Mark the oldest images that the run can no longer need for deletion, once it holds too many.

    A branch begins from the end of a series. Going back may undo the last round, or all those from
    the quietest on, and then needs the major cycle before. It may also return to cleaning alone.
    Gains always stay.

    Args:
        attempt: Where the run stands.
        begun: The series that it has begun.
    """
    if not attempt.rounds:
        return
    steps = attempt.steps
    models = [each for each in steps if each.kind == "model"]
    ends = set({(each.series, each.kind): each for each in steps}.values())
    psfs = {each for each in ends if each.kind == "psf"}  # which stay without their major cycle
    needed = {*ends - psfs, *models[-2:], *models[: models.index(attempt.quietest_round)][-1:]}
    named = attempt.gains, model_of_shares(steps)
    needed |= {each for each in steps if each.result in named}
    for way in filter(None, (attempt, attempt.alone)):
        undone = [name for round in way.rounds[-1:] for name in _cleaned_by(round)]
        needed |= {way.residual, *(step for step in steps if step.name in undone)}
    if attempt.verdict is Verdict.PENDING:  # the image is compared with the first model
        needed.add(models[0])
    psfs |= set({each.data.thin: each for each in steps if each.kind == "psf"}.values())
    starts = [*map(steps.index, models), len(steps)]
    held = [steps[start:stop] for start, stop in pairwise(starts) if not steps[start].expired]
    series = begun - {""} | (set() if attempt.verdict is Verdict.CLEANING_ALONE else {FINAL})
    excess = len(held) - len(series) - len(attempt.stages) - SPARE_MAJOR_CYCLES
    spare = [major_cycle for major_cycle in held if needed.isdisjoint(major_cycle)]
    for major_cycle in spare if attempt.dirty_image.data.thin else spare[: max(excess, 0)]:
        for each in major_cycle:
            each.expired = "image" in each.operation.makes and not (
                each.name == "psf" or each in psfs
            )
    for each in () if attempt.residual.data.thin else steps:
        each.expired |= each.kind == "restored" and each.data.thin


def _cleaned_by(round: StepOutcome) -> list[str | None]:
    return [round.operation.inputs.get(role) for role in ("model", "residual")]


def needed_room(forecast: list[StepOutcome]) -> int:
    """Return the room in the store for a run that needs no comparison with cleaning alone."""
    spare = 0 if any(each.data.thin for each in forecast) else SPARE_MAJOR_CYCLES
    spare += any(isinstance(each.operation, ResidualWithShares) for each in forecast)  # its model
    checkpoints = COPIES * 2 * _residual_bytes(forecast)  # which are in double precision
    return _kept_bytes(forecast, spare) + checkpoints


def reserved_bytes(settings: SelfcalSettings, forecast: list[StepOutcome]) -> int:
    """Return the quota that a new run reserves.

    A run that is compared with cleaning alone keeps that too, and what it has discarded. Flagged
    gains can add a residual, and densities with their PSFs.
    """
    image = _residual_bytes(forecast)
    usual = _kept_bytes(forecast, SPARE_MAJOR_CYCLES) + 2 * image  # the PSF may be made again
    weights = image + sum(each.stored_bytes for each in forecast if each.kind == "density")
    passes = sum(each.cycle.cleaning.nmiter for each in settings.stages) + FULL_READS
    again = image + weights * int(min(passes, settings.max_reads or 1))
    return usual * (3 if settings.compares else 1) + again * settings.weighting.needs_density


def _kept_bytes(forecast: list[StepOutcome], spare: int) -> int:
    """Leave out the major cycles that will expire, but for the `spare` and one under way."""
    models, image = [each for each in forecast if each.kind == "model"], _residual_bytes(forecast)
    expiring = models[len({each.series for each in models}) + spare + 1 :]
    freed = sum(each.stored_bytes + image for each in expiring)
    return sum(each.stored_bytes for each in forecast) - freed


def _residual_bytes(forecast: list[StepOutcome]) -> int:
    return next(each.stored_bytes for each in reversed(forecast) if each.kind == "image")
