"""The solves of self-calibration: what each one solves for, and whether its gains are applied."""

import math
from dataclasses import replace
from itertools import takewhile

from skyfacet.operations import ResidualAndSolve, Solve
from skyfacet.operations.solve import Solver
from skyfacet.science.calibration import safeguards
from skyfacet.science.calibration.safeguards import Figures
from skyfacet.science.calibration.selfcal import UNCALIBRATED, WANTED_SNR, intervals_to_join
from skyfacet.workflows.calibrate import describe_flagging, has_enough_unflagged_gains
from skyfacet.workflows.candidate import cleaning_of
from skyfacet.workflows.selfcal import screening
from skyfacet.workflows.selfcal.attempt import Attempt, FirstCycle, MajorCycle
from skyfacet.workflows.selfcal.imaging import Imager
from skyfacet.workflows.selfcal.settings import FULL_READS, SelfcalSettings, SelfcalStage

LARGE_CHANGE = 0.6
"""The first gains are refined again before any image is made, while a step changes them by more
than this many radians."""

DAMPED_STEP = 0.7
"""The share of a refinement that is made, unless it is the first. A pass gives the same
residual to the gains and to cleaning. An error that both can remove is then removed twice, and
with whole steps it would change its sign for ever."""

MAX_FIRST_REFINEMENTS = 4

_HAS_BRIGHTEST = 0.15  # the depth at which a large array's second model may give directions
_READS_TO_FOLLOW = 4  # a move of the sky: one shows it, and three rounds reach the noise again


def first_gains(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> Attempt:
    """Solve in passes of their own, until the gains are near enough to make an image with."""
    settings, stage = imager.settings, major_cycle.stage
    starter = None if attempt.gains else stage.starter
    solver = starter or solver_for(imager, attempt, major_cycle)
    solved = solve(imager, attempt, major_cycle, solver)
    if _may_be_clear_on_wider_sample(imager, solved):
        attempt, name = replace(attempt, sample=settings.wider), f"gains-{major_cycle.label}-wider"
        solved = solve(imager, attempt, major_cycle, solver, name)
    attempt = accept(imager, solved, major_cycle)
    for number in range(2, 2 + MAX_FIRST_REFINEMENTS * bool(stage.solver.refinement)):
        last = imager.history.outcomes[-1]
        rescales = number == 2 and scale_of_bright_model(settings, attempt)  # unknown to the first
        is_near = last.statistics.get("change", math.inf) < LARGE_CHANGE and not rescales
        affordable = imager.may_read(settings.share(last.data) + FULL_READS)
        if is_near or not (attempt.in_cycle and affordable):
            break
        solver = solver_for(imager, attempt, major_cycle)
        attempt = solve(imager, attempt, major_cycle, solver, f"gains-{major_cycle.label}-{number}")
        attempt = accept(imager, attempt, major_cycle)
    return attempt


def solver_for(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> Solver:
    """Choose what to solve for, by how good the model has become."""
    settings, stage, rounds = imager.settings, major_cycle.stage, attempt.rounds
    is_deep, refinement = stage.series == UNCALIBRATED, stage.solver.refinement
    complete = is_deep or _model_is_complete(attempt)
    solver = replace(
        stage.solver, model_complete=complete, amplitudes_in_use=attempt.has_amplitudes
    )
    if not refinement:
        return replace(solver, pooling=attempt.pooling if stage.cycle.adaptive else 1)
    if rounds and not attempt.amplitudes_wait:
        complete |= attempt.depth_after() < safeguards.SHALLOW_ENOUGH
    # Each search sees deeper than the last, as the residual falls.
    searches = major_cycle.place in (0, 2) or attempt.has_found_outside_source
    searches |= screening.have_just_settled(attempt)  # its sample shows what they leave
    is_damped = any("change" in each.statistics for each in attempt.solves)
    if attempt.is_deepening and stage.cycle.thin:
        # After a sample with holes, the first pass sees little but that sample's errors.
        # After an even one it may be the only pass, so it makes the whole step.
        searches = major_cycle.place > 0 or settings.samples_evenly
        is_damped = major_cycle.place > 0 or not settings.samples_evenly
    mature = len(rounds) > 2 or is_deep or bool(settings.branch)
    if settings.wider and len(rounds) == 2:
        mature = mature or attempt.depth_after() < _HAS_BRIGHTEST
    refinement = replace(
        refinement,
        model_moves=not is_deep,
        holds_sky=not (settings.anchored or settings.branch),
        sky_has_moved=is_centred(settings, attempt),
        first_model=len(rounds) <= 1,
        is_late=_is_late(imager, attempt, major_cycle),
        directions=refinement.directions * mature,
        regions=refinement.regions if mature else (),
        search=refinement.search and searches and (mature or len(rounds) > 1),
        step=DAMPED_STEP if is_damped else 1,
    )
    return replace(
        solver,
        refinement=screening.with_screens(refinement, stage, attempt),
        scale=scale_of_bright_model(settings, attempt),
        model_complete=complete,
        amplitudes_in_use=attempt.has_amplitudes or bool(settings.branch),
    )


def solve(
    imager: Imager, attempt: Attempt, major_cycle: MajorCycle, solver: Solver, name: str = ""
) -> Attempt:
    """Solve against the present model, in a pass that makes no image."""
    stage, outliers = major_cycle.stage, imager.settings.outliers
    operation = Solve(
        model=attempt.model,
        solver=solver,
        gains=attempt.gains,
        outliers=outliers,
        survey=attempt.survey,
    )
    name, data = name or f"gains-{major_cycle.label}", imager.data_for(attempt, stage)
    return imager.run(attempt, name, operation, data, stage.series)


def image_and_solve(
    imager: Imager, attempt: Attempt, major_cycle: MajorCycle, solver: Solver
) -> Attempt:
    """Image the residual with the present gains, and solve for the next in the same pass."""
    series, data = major_cycle.stage.series, imager.data_for(attempt, major_cycle.stage)
    attempt = imager.with_psf(attempt, data, series)
    both = ResidualAndSolve(**vars(imager.imaging(attempt, data)), solver=solver)
    return imager.run(attempt, f"residual-{major_cycle.label}", both, data, series)


def accept(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> Attempt:
    """Apply the last step's gains if they are good, or else give the next solve more data."""
    step, found, stage = attempt.last, attempt.last.statistics, major_cycle.stage
    if "transients" in found and imager.settings.follows_flares:  # it has measured a faint flare
        attempt = replace(attempt, survey=step.result if found["transients"] else None)
    usable = has_enough_unflagged_gains(found)
    only_starts = bool(stage.solver.refinement) and "change" not in found  # and finds no delays
    if attempt.first_cycle is not FirstCycle.OVER:
        doubted = not only_starts and doubt_of_positions(imager.settings, attempt, found)
        if doubted or not (attempt.first_cycle is FirstCycle.PROMISING or _is_promising(attempt)):
            return with_longer_intervals(attempt, stage).without_first_cycle()
        attempt = replace(attempt, first_cycle=FirstCycle.PROMISING)
    if only_starts:
        gains = step.result if usable and safeguards.errors_are_clear(found) else None
        has_moved = bool(gains and attempt.rounds and found.get("moved_sky"))
        return replace(attempt, gains=gains, afresh=has_moved)
    if _has_doubtful_amplitudes(imager.settings, attempt, stage):
        attempt = replace(attempt, amplitudes_wait=True)
    elif usable:
        attempt = with_new_gains(attempt)
    is_faint = found["snr"] < WANTED_SNR and not stage.solver.refinement
    if step.data.thin and (is_faint or not usable):
        return replace(attempt, sample=None)
    longer = with_longer_intervals(attempt, stage)
    tries_left = not major_cycle.is_last or any(each.cycle.adaptive for each in attempt.stages)
    if usable or (longer.pooling > attempt.pooling and tries_left):
        return longer
    bad = attempt.rounds[-1] if attempt.rounds else step
    return longer.rolled_back(bad, describe_flagging(found), "longer intervals or fewer bands")


def with_new_gains(attempt: Attempt) -> Attempt:
    """Apply the last step's gains, or none if they would add more error than they remove."""
    is_worth_it = safeguards.worth_applying(attempt.last.statistics)
    return replace(attempt, gains=attempt.last.result if is_worth_it else attempt.outside)


def with_longer_intervals(attempt: Attempt, stage: SelfcalStage) -> Attempt:
    """Join solution intervals if the last step's signal to noise was low."""
    if stage.solver.refinement or not stage.cycle.adaptive:
        return attempt
    found = attempt.last.statistics
    wanted = intervals_to_join(found["snr"], attempt.pooling)
    return replace(attempt, pooling=min(wanted, attempt.pooling * int(found["times"])))


def scale_of_bright_model(settings: SelfcalSettings, attempt: Attempt) -> float | None:
    """Return the factor that a user's model needs, if the last step found it far too bright."""
    operation = attempt.last.operation
    if not (isinstance(operation, Solve) and operation.model == settings.model):
        return None
    keeps_flux_scale = all(each.cycle.calibration.normalise for each in settings.stages)
    scale = attempt.last.statistics.get("brightness", 1.0)
    return scale if scale < safeguards.MIN_BRIGHTNESS and keeps_flux_scale else None


def is_centred(settings: SelfcalSettings, attempt: Attempt) -> bool:
    """Return whether the antennas' delays, or their phases' turning, have placed the sky."""
    solves = settings.inherited_figures, *(each.statistics for each in attempt.solves)
    return any(each.get("moved_sky") for each in solves)


def as_evidence(settings: SelfcalSettings, attempt: Attempt, solve: Figures) -> Figures:
    """Return a solve's statistics as the safeguards want them.

    They gain the PSF's highest sidelobe. The sources outside that the survey found are counted
    apart, since no gains had a part in finding them, and cleaning alone subtracts them too.
    """
    last = attempt.rounds[-1].statistics if attempt.rounds else {}
    surveyed = attempt.dirty_image.statistics.get("outside_sources", settings.inherited_sources)
    first = surveyed if attempt.outside else 0
    later = max(solve.get("outside_sources", 0) - first, 0)
    counts = {"surveyed_sources": first, "outside_sources": later}
    return {**solve, **counts, "sidelobe": last.get("sidelobe", 0)}


def doubt_of_positions(settings: SelfcalSettings, attempt: Attempt, solve: Figures) -> str | None:
    centred = is_centred(settings, attempt)
    return safeguards.reason_to_doubt_positions(as_evidence(settings, attempt, solve), centred)


def _is_late(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> bool:
    """Return whether the limit on reads would end the run before a model had followed a move.

    What is left of the bright sources would keep the last rounds above all diffuse emission.

    A large array keeps the place that its first sample has given the sky. More data show only the
    delays that the model's spectra have absorbed, and following those swings the sky to and fro.
    """
    if attempt.is_deepening:
        return True
    data = imager.data_for(attempt, major_cycle.stage)
    if data.thin and (not major_cycle.is_last or any(e.cycle.thin for e in attempt.stages)):
        return False
    return not imager.may_read(imager.settings.share(data) + _READS_TO_FOLLOW)


def _is_promising(attempt: Attempt) -> bool:
    """Return whether a first solve lets the cycles go on before any clean without gains.

    Slight phases can lead no model astray, and thinned cycles cost little. So those make their own
    model, since that of cleaning alone would keep some of the errors. Beside a line or a flare they
    do not, as the judge would then take their many rounds for good gains.
    """
    found = attempt.last.statistics
    is_cheap = attempt.last.data.thin and not attempt.survey
    is_slight = is_cheap and found["phase_rms"] <= safeguards.CLEAR_PHASE_DEGREES
    return has_enough_unflagged_gains(found) and (is_slight or safeguards.errors_are_clear(found))


def _may_be_clear_on_wider_sample(imager: Imager, solved: Attempt) -> bool:
    """Return whether a first solve has found errors that its sample is too noisy to prove.

    Cycles on the wider sample then cost far less than cleaning all the data without gains first.
    """
    settings, found = imager.settings, solved.last.statistics
    if solved.first_cycle is not FirstCycle.UNPROVEN or _is_promising(solved):
        return False
    has_more = imager.may_widen(solved) and settings.wider != solved.sample
    return has_more and found["phase_significance"] > safeguards.SIGNIFICANT


def _has_doubtful_amplitudes(
    settings: SelfcalSettings, attempt: Attempt, stage: SelfcalStage
) -> bool:
    """Return whether the last refinement has begun amplitudes that its model does not support."""
    found, cautious = attempt.last.statistics, stage.cycle.calibration.cautious
    if not (stage.solver.refinement and cautious and found["amplitudes_applied"]):
        return False
    supported = attempt.has_amplitudes or _model_is_complete(attempt) or settings.branch
    return not supported and found["amplitude_significance"] < safeguards.CLEAR_AMPLITUDES


def _model_is_complete(attempt: Attempt) -> bool:
    deep = takewhile(lambda each: cleaning_of(each).negative, attempt.rounds[::-1])
    return safeguards.model_is_complete([each.statistics["model_flux"] for each in deep][::-1])
