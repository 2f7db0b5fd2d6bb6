"""One cycle of self-calibration: major cycles that clean and solve in turn, and when they end."""

import math
from collections.abc import Callable
from dataclasses import replace
from itertools import takewhile

from skyfacet.operations import SkySurvey
from skyfacet.operations.base import Dataset
from skyfacet.science.calibration import safeguards
from skyfacet.science.calibration.selfcal import FINAL
from skyfacet.science.transients.ridges import LEAST_LEFT
from skyfacet.workflows.base import StepOutcome
from skyfacet.workflows.candidate import cleaning_of, gains_of, is_empty
from skyfacet.workflows.selfcal import screening, solving
from skyfacet.workflows.selfcal.attempt import SURVEY, Attempt, FirstCycle, MajorCycle, Verdict
from skyfacet.workflows.selfcal.imaging import DEEP_GAIN, NOISIER, SHALLOW_GAIN, Imager
from skyfacet.workflows.selfcal.settings import FULL_READS, SelfcalStage

STALLED = 1.1
"""A cycle ends once three residuals in a row have the same noise to within this factor."""

_GIVING_BACK = 4  # solves: three `DAMPED_STEP`s leave under 3%, and the last may not be applied
_GROWING = 1.005  # of a flare, in one solve: few antennas give it back that slowly
_STILL = 0.1  # the significance of a solve's change: a tenth of what noise alone would ask
_EMERGING = 2.0  # of the mean square of the directions' own phases, in one solve
_WITH_THE_SKY = 1.5  # times its brightening: a new model may also lack more of it
_SHALLOW_END = 10.0  # sigmas: a cycle before the last ends once it has cleaned this deep


def with_starting_model(imager: Imager, attempt: Attempt) -> Attempt:
    """Take over a parent's model and gains, or solve against the user's model, and subtract it."""
    settings, stages = imager.settings, attempt.stages
    data = imager.data_for(attempt, stages[0]) if stages else settings.data
    if settings.branch:
        series = settings.branch
        for name in filter(settings.copies.get, (f"model-{series}", f"gains-{series}")):
            attempt = imager.run(attempt, name, *settings.copies[name], series)
        if attempt.last.kind == "solve":
            attempt = replace(attempt, gains=attempt.last.result)
        return imager.make_residual(attempt, f"residual-{series}", data, series)
    if attempt.has_surveyed_sky and not settings.model:
        return imager.make_residual(
            attempt, f"residual-{stages[0].series}-0", data, stages[0].series
        )
    if not settings.model:
        return attempt
    attempt, series = replace(attempt, model=settings.model), FINAL
    if stages:
        series, attempt = stages[0].series, replace(attempt, in_cycle=True)
        attempt = solving.first_gains(imager, attempt, MajorCycle(stages[0], -1))
    if solving.scale_of_bright_model(settings, attempt):
        attempt = replace(attempt, model=None)
    return imager.make_residual(attempt, f"residual-{series}-0", data, series)


def next_cycle(imager: Imager, attempt: Attempt) -> Attempt:
    """Run the first of the cycles that are left."""
    stage, later = attempt.stages[0], attempt.stages[1:]
    attempt = replace(attempt, stages=later)
    attempt = replace(attempt, in_cycle=_has_reads_for(imager, attempt, stage))
    first = MajorCycle(stage, 0)
    attempt = cleaned(imager, attempt, first) if attempt.in_cycle else attempt
    return rest_of_cycle(imager, attempt, first)


def rest_of_cycle(imager: Imager, attempt: Attempt, first: MajorCycle) -> Attempt:
    """Run a cycle from the passes of its `first` major cycle, whose round has been made."""
    stage = first.stage
    for place in range(screening.most_major_cycles(stage)):
        major_cycle = first._replace(place=place)
        if place and attempt.in_cycle:
            attempt = cleaned(imager, attempt, major_cycle)
        if not attempt.in_cycle:
            break
        major_cycle = major_cycle._replace(is_last=_is_last(imager, attempt, major_cycle))
        attempt = solved_and_subtracted(imager, attempt, major_cycle)
        must_follow = _has_moved_sky(attempt.solves[-1:]) or _needs_more_solves(imager, attempt)
        must_follow = must_follow and _has_rounds(imager, attempt, major_cycle)
        if major_cycle.is_last and (imager.settings.max_reads or not must_follow):
            break
        if _leaves_screens_to_next_cycle(imager, attempt, stage):
            break
        if attempt.last.kind == "survey" and not _has_passes(imager, attempt, stage, 1):
            break  # that survey has taken the pass which was left for another major cycle
    if attempt.first_cycle is FirstCycle.PROMISING:
        attempt = replace(attempt, first_cycle=FirstCycle.OVER)
    return replace(attempt, in_cycle=False)


def cleaned(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> Attempt:
    """Add a major cycle's round. The attempt is no longer `in_cycle` if that ends its cycle."""
    return _checked(imager, _clean(imager, attempt, major_cycle), major_cycle)


def solved_and_subtracted(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> Attempt:
    """Add the passes that follow a major cycle's round."""
    attempt = _solve_and_subtract(imager, attempt, major_cycle)
    return _with_faint_flares(imager, attempt, major_cycle)


def _leaves_screens_to_next_cycle(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> bool:
    """Return whether a cycle ends because it has screens, which now decide how deep rounds go.

    They settle in the last cycle on the same data. A wider sample then needs nothing more of the
    first, whose deeper rounds would only fit its own noise.
    """
    if _is_shallow(attempt, stage):
        return screening.has_screens(attempt)
    return screening.stay_still(attempt) and imager.may_leave_first_sample(attempt)


def _is_shallow(attempt: Attempt, stage: SelfcalStage) -> bool:
    """Return whether a deeper cycle follows this one on the same data."""
    return any(each.cycle.thin == stage.cycle.thin for each in attempt.stages)


def _has_reads_for(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> bool:
    """Return whether the limit on reads leaves room to begin a cycle.

    A thinned one between two others is left out if it would cost a whole read of all the data.
    """
    data = imager.data_for(attempt, stage)
    if not data.thin:
        return imager.may_read(2)
    is_between = attempt.rounds and any(each.cycle.thin for each in attempt.stages)
    needed = _reads_after_thinned_cycle(imager, attempt, data)
    spares_a_read = imager.may_read(needed) and not imager.may_read(
        needed + imager.settings.share(data)
    )
    return not (is_between and spares_a_read)


def _has_passes(imager: Imager, attempt: Attempt, stage: SelfcalStage, count: int) -> bool:
    """Return whether so many more of a cycle's passes leave the reads for all that follows it."""
    data = imager.data_for(attempt, stage)
    later = _reads_after_thinned_cycle(imager, attempt, data) if data.thin else 1
    return imager.may_read(count * imager.settings.share(data) + later)


def _reads_after_thinned_cycle(imager: Imager, attempt: Attempt, sample: Dataset) -> float:
    """Return the reads for later thinned cycles, the image of the outliers, and all the data."""
    share = imager.settings.share
    later = sum(share(imager.data_for(attempt, e)) for e in attempt.stages if e.cycle.thin)
    screening = share(sample) * bool(attempt.outliers and not attempt.screened)
    return later + screening + FULL_READS


def _clean(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> Attempt:
    stage, cleaning = major_cycle.stage, major_cycle.stage.cycle.cleaning
    if attempt.afresh and gains_of(attempt.residual):
        cleaning = replace(cleaning, afresh=True, negative=False)
        attempt = replace(attempt, afresh=False)
    # No later round could tell a flare's ridge from steady sky. See journal/flares-on-ridges.md.
    ridges = {each.result: each.statistics.get("ridge", 0) for each in attempt.steps}
    if attempt.survey and (ridge := ridges.get(attempt.survey)):
        is_held = any(each.statistics["threshold"] < ridge for each in attempt.rounds[-1:])
        reads = _GIVING_BACK * imager.settings.share(attempt.residual.data) + FULL_READS
        if is_held and ridge == max(ridges.values()) and imager.may_read(reads):
            return imager.forget_below(attempt, major_cycle, ridge / LEAST_LEFT)
        cleaning = replace(cleaning, threshold=max(cleaning.threshold, 2 * ridge))
    has_time = _has_passes(imager, attempt, stage, screening.PASSES_TO_DEEPEN)
    if has_time and screening.may_reshape_model(imager.settings, attempt, cleaning):
        if screening.were_just_found(attempt):
            return imager.forget_below(attempt, major_cycle, screening.level_of_halos(attempt))
        cleaning = screening.above_any_halos(attempt, cleaning)
    if attempt.is_deepening and screening.has_screens(attempt):
        cleaning = screening.in_one_round(cleaning)
    lag, lists_for = 1 + stage.cycle.fused, screening.lists_for(stage, attempt)
    label, series = major_cycle.label, stage.series
    return imager.minor_cycle(attempt, label, cleaning, series, lag, lists_for=lists_for)


def _checked(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> Attempt:
    """Go back if the round that has just ended has found divergence, or no source."""
    round, found = attempt.last, attempt.last.statistics
    if found.get("nothing_to_gain") and not _needs_more_solves(imager, attempt):
        return replace(attempt, in_cycle=False)
    if is_empty(round) and attempt.first_cycle is FirstCycle.UNPROVEN:
        return attempt.without_first_cycle()  # deeper cleaning may yet find a source
    if _has_no_sky(attempt, round) and round.data.thin:  # and so may all the data
        if imager.settings.judges_sample and any(each.cycle.thin for each in attempt.stages):
            return replace(attempt, in_cycle=False)  # or a later cycle, for far fewer reads
        return replace(
            attempt, stages=attempt.stages[-1:], sample=None, in_cycle=not attempt.stages
        )
    may_wait = _has_just_found_a_variable(attempt) and _has_room(imager, attempt, major_cycle)
    if (rise := _rise_of_noise(attempt)) > NOISIER and not may_wait:
        cause = f"it diverged, and the noise rose {rise:.1f} times"
        return attempt.rolled_back(
            attempt.quietest_round, cause, "longer intervals or a lower --mgain"
        )
    if _has_no_sky(attempt, round):
        return attempt.rolled_back(round, "no source is bright enough", "a lower auto_mask")
    return attempt


def _rise_of_noise(attempt: Attempt) -> float:
    """Return the noise of the last step, which is a round, over that of the quietest.

    Gains that bring back a dimmed sky bring back its sidelobes, which a round takes for noise. So a
    rise that only keeps pace with the sky is put on the same scale of flux.
    """
    quietest = attempt.quietest_round
    rise = attempt.last.statistics["noise"] / (quietest.statistics["noise"] or 1)
    brightening = attempt.brightening_since(quietest)
    return rise / brightening if rise < _WITH_THE_SKY * brightening else rise


def _has_room(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> bool:
    """Return whether the limits allow another major cycle after this one."""
    has_rounds = _has_rounds(imager, attempt, major_cycle)
    return has_rounds and _has_passes(imager, attempt, major_cycle.stage, 2)


def _has_rounds(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> bool:
    """Return whether its cycle may have more major cycles than this one."""
    stage, done = major_cycle.stage, major_cycle.place + 1
    if done < stage.cycle.cleaning.nmiter:
        return True
    thermal = imager.thermal_noise(attempt) or math.inf
    return done < screening.most_major_cycles(stage) and screening.are_slow(attempt, thermal)


def _has_just_found_a_variable(attempt: Attempt) -> bool:
    """Return whether the last solve was the first to explain the residual by a light curve.

    No residual has had that curve yet, so the next round is the one to judge.
    """
    varies = [each.statistics.get("variable_sources", 0) > 0 for each in attempt.solves]
    return any(varies[-1:]) and not any(varies[:-1])


def _has_no_sky(attempt: Attempt, round: StepOutcome) -> bool:
    """Return whether a round has left nothing to solve against, within the image or outside it."""
    return is_empty(round) and not attempt.outside


def _solve_and_subtract(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> Attempt:
    """Solve against the new model, and image its residual."""
    if not attempt.model:  # every round has been discarded
        return attempt
    stage, round = major_cycle.stage, imager.history.outcomes[-1]
    data, fused = imager.data_for(attempt, stage), stage.cycle.fused
    solves = not (round is attempt.last and _has_no_sky(attempt, round))
    if fused and _needs_no_more_gains(imager, attempt, data):
        name = f"residual-{major_cycle.label}"
        return imager.make_residual(attempt, name, data, stage.series)
    tables = (each.name for each in attempt.steps if "gains" in each.operation.makes)
    is_first = all(each.startswith(SURVEY) for each in tables)
    has_reads = data.thin or imager.may_read(FULL_READS)
    if solves and is_first and stage.solver.refinement and has_reads:
        attempt, solves = solving.first_gains(imager, attempt, major_cycle), fused
    if solves and attempt.in_cycle:
        solver = solving.solver_for(imager, attempt, major_cycle)
        solve = solving.image_and_solve if fused else solving.solve
        attempt = solving.accept(imager, solve(imager, attempt, major_cycle, solver), major_cycle)
    if (solves and fused) or not attempt.in_cycle:
        return attempt
    return imager.make_residual(attempt, f"residual-{major_cycle.label}", data, stage.series)


def _with_faint_flares(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> Attempt:
    """Survey the residuals if the last solve saw a flare in them, before later ones absorb it."""
    settings, stage, solve = imager.settings, major_cycle.stage, attempt.last
    is_new = "may_flare" in solve.statistics and not (attempt.survey or attempt.screened)
    goes_on = attempt.in_cycle and (attempt.stages or not major_cycle.is_last)
    if not (is_new and goes_on and settings.follows_flares):
        return attempt
    if not _has_passes(imager, attempt, stage, 1):
        return attempt
    search = SkySurvey(solver=stage.solver, model=attempt.model, gains=attempt.gains)
    attempt = imager.run(attempt, imager.history.unused(SURVEY), search, solve.data, stage.series)
    found = attempt.last
    return replace(attempt, survey=found.result) if found.statistics["transients"] else attempt


def _needs_no_more_gains(imager: Imager, attempt: Attempt, data: Dataset) -> bool:
    """Return whether the gains of the next pass would be neither applied nor judged."""
    is_last_read = attempt.verdict is Verdict.SETTLED and not (data.thin or imager.may_read(2))
    is_done = imager.is_finishing(attempt) and not screening.are_unsettled(imager.settings, attempt)
    return not attempt.stages and (is_last_read or is_done)


def _is_last(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> bool:
    """Return whether the major cycle that the latest round begins is the last of its cycle."""
    stage, round = major_cycle.stage, imager.history.outcomes[-1]
    data = imager.data_for(attempt, stage)
    if not _has_rounds(imager, attempt, major_cycle):
        return True
    if _has_no_sky(attempt, round):
        return False
    if not _has_passes(imager, attempt, stage, 2):  # this one and the next
        return True
    if screening.are_unsettled(imager.settings, attempt):
        return False
    if not attempt.stages and imager.is_finishing(attempt):
        return True
    is_own = round is attempt.last and round.data.thin == data.thin
    is_own &= bool(major_cycle.place or not major_cycle.skipped)
    if not is_own or round is imager.round_after_cleaning_alone:
        return False  # the cycle has yet to see a residual of its own
    if _has_just_found_a_variable(attempt) and _rise_of_noise(attempt) > NOISIER:
        return False  # the next round must show whether it has diverged
    rounds = attempt.rounds_like(round)
    if not stage.solver.refinement:
        return bool(round.statistics["converged"]) or _has_stalled(rounds)
    is_shallow = _is_shallow(attempt, stage)
    if attempt.amplitudes_wait and not (is_shallow or attempt.has_amplitudes):
        return False
    before = rounds[-2:][0]
    is_higher = round.statistics["rms"] > before.statistics["rms"]
    if is_higher and before is imager.round_after_cleaning_alone:
        return False  # the first gains have laid bare what that model had absorbed
    if is_higher and data.thin and imager.settings.judges_sample and not is_shallow:
        earlier = rounds[-3:][0].statistics["rms"]
        if before.statistics["rms"] < SHALLOW_GAIN * earlier:
            return False  # one round has overshot, and the gains would be judged as it left them
    if not is_shallow and imager.was_gaining(attempt, attempt.rounds[:-1]):
        return False
    # What a thin sample's last rounds gain is lost among the errors that a wider one then shows.
    will_widen = data.thin and not is_shallow and imager.may_widen(attempt)
    enough = will_widen * safeguards.MAX_THERMAL_RATIO * (imager.thermal_noise(attempt) or 0)
    may_end = len(rounds) > 1 or round.statistics["rms"] < enough
    return may_end and _has_little_to_gain(attempt, rounds, is_shallow, enough)


def _has_moved_sky(solves: list[StepOutcome]) -> bool:
    """Return whether refinements have centred the sky, so that the model has yet to follow."""
    return any("change" in e.statistics and e.statistics.get("moved_sky") for e in solves)


def _needs_more_solves(imager: Imager, attempt: Attempt) -> bool:
    """Return whether the last cycle must go on, though cleaning has nothing more to gain."""
    if _changes_are_unsettled(attempt) or screening.are_unsettled(imager.settings, attempt):
        return True
    if attempt.stages or len(attempt.solves) < 2 or len(attempt.rounds) < 2:
        return False
    thermal = imager.thermal_noise(attempt) or math.inf
    is_noisy = attempt.rounds[-1].statistics["rms"] > safeguards.MAX_THERMAL_RATIO * thermal
    return is_noisy and (_own_phases_are_emerging(attempt) or _cleaning_has_overshot(attempt))


def _cleaning_has_overshot(attempt: Attempt) -> bool:
    """Return whether the rms has swung up while the gains were still, as a crowded sky's does."""
    before, last = (each.statistics for each in attempt.rounds[-2:])
    is_still = attempt.solves[-1].statistics.get("change_significance", math.inf) < _STILL
    return is_still and last["rms"] > STALLED * max(before["rms"], last["noise"])


def _own_phases_are_emerging(attempt: Attempt) -> bool:
    """Return whether the last solve has found phases of directions that may lower the residual.

    Large ones raise the noise by which they are judged, so the residual can stall before a solve
    believes them. No residual has had that solve's gains yet.
    """
    squares = [each.statistics.get("own_phase_squares", 0) for each in attempt.solves[-2:]]
    return squares[1] > _EMERGING * squares[0]


def _changes_are_unsettled(attempt: Attempt) -> bool:
    """Return whether a flare or a variable needs more solves, though cleaning may need none."""
    peaks = [each.statistics.get("flare_peaks", 0) for each in attempt.solves[-2:]]
    is_growing = len(peaks) == 2 and peaks[1] > _GROWING * peaks[0] > 0 and not attempt.stages
    # The common gains give back only half of the brightest source's flare in each solve.
    is_held = _gains_hold_a_flare(attempt, _GIVING_BACK + 1)
    return is_growing or is_held or _light_curve_is_unsettled(attempt)


def _gains_hold_a_flare(attempt: Attempt, needed: int = _GIVING_BACK) -> bool:
    """Return whether the last cycle's solves have yet to give back what they took of a flare."""
    return _is_giving_back(attempt, lambda found: "transients" in found, needed)


def _light_curve_is_unsettled(attempt: Attempt) -> bool:
    """Return whether the last solve found a variable source, which too few have measured."""

    def varies(found: safeguards.Figures) -> bool:
        return found.get("variable_sources", 0) > 0

    still_varies = any(varies(each.statistics) for each in attempt.solves[-1:])
    return still_varies and _is_giving_back(attempt, varies, _GIVING_BACK)


def _is_giving_back(
    attempt: Attempt, measures: Callable[[safeguards.Figures], bool], needed: int
) -> bool:
    """Return whether the last cycle needs more of the solves that measure a changing sky."""
    solves = (each for each in attempt.solves if each in attempt.steps_since_forgetting)
    measured = sum(measures(each.statistics) for each in solves)
    return not attempt.stages and 0 < measured < needed


def may_have_dimmed_a_flare(attempt: Attempt) -> bool:
    """Return whether the cycles ended before they had sought a likely flare, or given it back."""
    since = takewhile(lambda each: each.kind != "survey", attempt.steps[::-1])
    is_unsought = not attempt.survey and any("may_flare" in each.statistics for each in since)
    return is_unsought or _gains_hold_a_flare(attempt)


def _has_stalled(rounds: list[StepOutcome]) -> bool:
    """Return whether the last three rounds of cleaning have stopped lowering the noise.

    A model that is made afresh may swing, and is still improving while its peak falls.
    """
    if len(rounds) < 3:
        return False
    first, middle, last = (each.statistics for each in rounds[-3:])
    afresh = cleaning_of(rounds[-1]).afresh
    noises = [each["noise"] for each in ((first, last) if afresh else (first, middle, last))]
    return max(noises) < STALLED * min(noises) and not (afresh and 2 * last["peak"] < first["peak"])


def _has_little_to_gain(
    attempt: Attempt, rounds: list[StepOutcome], is_shallow: bool, enough: float
) -> bool:
    """Return whether a cycle that refines a chain of gains has stopped improving the residual.

    Args:
        attempt: Where the run stands.
        rounds: The cycle's, each of which has measured the residual before it.
        is_shallow: Whether a deeper cycle follows on the same data.
        enough: An rms in Jy/beam, below which the cycle need not go.
    """
    before, last = rounds[-2:][0].statistics, rounds[-1].statistics
    if is_shallow and last["threshold"] < _SHALLOW_END * last["noise"]:
        return True
    changes = [0, *(each.statistics.get("change_significance", 0) for each in attempt.solves)]
    if attempt.has_found_outside_source or changes[-1] > safeguards.STILL_CHANGING:
        return False
    if _has_moved_sky(attempt.solves[-2:]) and not rounds[-1].data.thin:
        return False  # after thinned data, the cycle on all of them lets the model follow
    if last["rms"] < enough:
        return True
    gaining = last["rms"] < (SHALLOW_GAIN if is_shallow else DEEP_GAIN) * before["rms"]
    gaining &= not last.get("fitted_noise")
    # New gains may bare what the model had absorbed, which raises the rms until it is cleaned.
    bared = last["peak"] > 2 * before["peak"] and last["noise"] < SHALLOW_GAIN * before["noise"]
    return not (gaining or bared or 2 * last["peak"] < before["peak"])
