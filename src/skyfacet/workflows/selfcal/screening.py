"""When the solves look for screens, and how the cycles clean while those settle.

Errors of the gains ring each bright source with a halo. A pass gives one residual to both cleaning
and the solve, so a model that is cleaned deeply takes such a halo too, and keeps it for good. Once
screens are found, the model therefore forgets its faint parts. From then on a round cleans only the
peaks of any residual that has moved the screens by more than their noise.
See journal/one-schedule.md.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

from skyfacet.science.calibration import Refinement
from skyfacet.science.calibration.safeguards import AT_THE_NOISE, STILL_CHANGING, Figures
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.science.deconvolution import Cleaning
from skyfacet.store import Ref
from skyfacet.workflows.candidate import are_alike
from skyfacet.workflows.selfcal.attempt import Attempt
from skyfacet.workflows.selfcal.settings import SelfcalSettings, SelfcalStage

_WORTH_A_LOOK = 1e-3
"""The share of their peaks that bright sources would lose without gains of their own. That is
phases of 2 degrees, below which a screen changes little and costs as much as ever."""

_STILL_WRONG = 0.2  # radians of change in the common gains, whose errors then pass for a loss
_LEAVES_LITTLE = 0.1  # of the first peak, as the threshold of a round
_LEAST_EXPECTED = 2.0  # half of the signal that a trial must show, as it is known no better
_CLEARER = 2.0  # times the signal that was expected of a trial which found no screens
_WITHIN_NOISE = 1.0  # the chi squared of a step of the screens, for each of their unknowns
_LEAVES_HALOS = 0.5  # likewise
_FALLING = 0.85  # of the residual's rms, in three rounds
_ROUNDS_TO_MEASURE = 4  # after which the directions have shown their phases, if they ever will

PASSES_TO_DEEPEN = 4
"""That must be left, for a model to regain its faint sources."""

_HALO_SIGMAS = 20.0  # the highest pixels of halos, over the noise of their residual
_HALO_SHARE = 0.03  # of the brightest source, which is less in a crowded field
_PEAK_MARGIN = 1.25  # over either
_PEAK_DEPTH = 3.0  # sigmas
_DEEPER_GAIN = 0.99


def has_screens(attempt: Attempt) -> bool:
    return any(each.statistics.get("screens") for each in attempt.solves[-1:])


def should_look(stage: SelfcalStage, attempt: Attempt) -> bool:
    """Return whether the next solve could show screens, more clearly than any that has tried."""
    refinement, solves = stage.solver.refinement, [each.statistics for each in attempt.solves]
    if not (refinement and refinement.screens and solves):
        return False
    trials = (place for place, each in enumerate(solves) if "screen_signal" in each)
    refuted = max((_expected_signal(solves[: place + 1]) for place in trials), default=0)
    is_likely = _expected_signal(solves) > max(_LEAST_EXPECTED, _CLEARER * refuted)
    return is_likely or _looks_unprompted(stage, attempt)


def _expected_signal(solves: Sequence[Figures]) -> float:
    """Return the chi squared that screens would explain, for each antenna and interval.

    The directions measure the variance of the phases, as a loss of their peaks. Screens see those
    phases through the rest of the sky, whose signal to noise the last of the `solves` has measured.
    """
    measured = (each for each in solves[::-1] if each.get("change", 0) < _STILL_WRONG)
    lost = next((each["peaks_lost"] for each in measured if "peaks_lost" in each), 0)
    return lost * solves[-1].get("rest_snr", 0) ** 2 if lost > _WORTH_A_LOOK else 0.0


def _looks_unprompted(stage: SelfcalStage, attempt: Attempt) -> bool:
    """Return whether screens are tried together with the first gains of the directions.

    Waiting for those would cost a pass, and a round that cleans the halos. A trial on a sample
    costs less, if there are more bright sources than directions, and they would show slight phases.
    It needs a PSF so clean that two rounds have gone deep, or screens would fit what those left.
    """
    if not (stage.solver.refinement and attempt.solves and attempt.solves[-1].data.thin):
        return False
    found = attempt.solves[-1].statistics
    chosen = found.get("new_directions", 0) - found.get("outside_sources", 0)
    would_show = _WORTH_A_LOOK * found.get("rest_snr", 0) ** 2 > _LEAST_EXPECTED
    has_sky = attempt.depth_after(2) < _LEAVES_LITTLE
    return would_show and has_sky and chosen >= stage.solver.refinement.directions > 0


def _follow_model(stage: SelfcalStage, attempt: Attempt) -> bool:
    """Return whether the next solve has screens that act on its own model, which the round lists.

    Otherwise they act on the model before, and swing. But a pass that applies them so has the
    residual of no stored gains, and must be one with which no run can end.
    """
    if not has_screens(attempt):
        return should_look(stage, attempt)
    return bool(stage.solver.refinement and attempt.sample and stage.cycle.thin)


def lists_for(stage: SelfcalStage, attempt: Attempt) -> Ref | None:
    """Return the next round's `MinorCycle.lists_for`."""
    return stage.solver.solving if _follow_model(stage, attempt) else None


def with_screens(refinement: Refinement, stage: SelfcalStage, attempt: Attempt) -> Refinement:
    """Add to the settings of the next solve all that concerns its screens."""
    is_measured = any("peaks_lost" in each.statistics for each in attempt.solves)
    is_early = refinement.screens and len(attempt.rounds) < _ROUNDS_TO_MEASURE and not is_measured
    looks = should_look(stage, attempt)
    return replace(
        refinement,
        screens=looks,
        least_screens=0.0 if is_measured else math.degrees(math.sqrt(_WORTH_A_LOOK)),
        screens_follow_model=_follow_model(stage, attempt),
        may_refract=not stay_still(attempt) if has_screens(attempt) else looks or is_early,
    )


def are_moving(attempt: Attempt) -> bool:
    """Return whether the last solve has moved the screens by more than their noise."""
    return has_screens(attempt) and attempt.solves[-1].statistics["screen_change"] > _WITHIN_NOISE


def are_unsettled(settings: SelfcalSettings, attempt: Attempt) -> bool:
    """Return whether screens need another solve, for their first trial or for a further step."""
    solves = [each.statistics for each in attempt.solves]
    if not has_screens(attempt):
        is_untried = not any("screen_signal" in each for each in solves)
        return is_untried and any(should_look(each, attempt) for each in settings.stages[-1:])
    return are_moving(attempt) or solves[-1]["change_significance"] > STILL_CHANGING


def stay_still(attempt: Attempt) -> bool:
    """Return whether a second step was within their noise, against a model that has gone deep."""
    steps = [each.statistics for each in attempt.solves[-2:] if each.statistics.get("screens")]
    return len(steps) == 2 and all(each["screen_change"] <= _WITHIN_NOISE for each in steps)


def have_just_settled(attempt: Attempt) -> bool:
    """Return whether the last solve made the first step of the screens that was within noise."""
    steps = (each.statistics for each in attempt.solves)
    small = [each["screen_change"] <= _WITHIN_NOISE for each in steps if each.get("screens")]
    return any(small[-1:]) and not any(small[:-1])


def may_reshape_model(settings: SelfcalSettings, attempt: Attempt, cleaning: Cleaning) -> bool:
    """Return whether a round may keep halos out. A user's model, or a parent's, is left whole."""
    is_own = attempt.model and attempt.rounds and not (settings.anchored or settings.branch)
    return bool(is_own and cleaning.auto_mask) and not cleaning.afresh


def were_just_found(attempt: Attempt) -> bool:
    """Return whether the next round is the first since a solve has found screens."""
    found = [each for each in attempt.solves if each.statistics.get("screens")]
    return bool(found) and attempt.steps.index(attempt.rounds[-1]) < attempt.steps.index(found[0])


def level_of_halos(attempt: Attempt) -> float:
    """Return the flux in Jy that the halos stay below, by the last round's noise."""
    first, last = (attempt.rounds[place].statistics for place in (0, -1))
    return min(_HALO_SIGMAS * last["noise"], _HALO_SHARE * first["peak"])


def _leave_halos(attempt: Attempt) -> bool:
    """Return whether the last residual had errors that screens have since taken, and gain by."""
    alike = (each for each in attempt.solves if are_alike(each.data, attempt.residual.data))
    steps = [
        math.inf,
        *(e.statistics["screen_change"] for e in alike if e.statistics.get("screens")),
    ]
    return has_screens(attempt) and _LEAVES_HALOS < steps[-1] < steps[-3:][0]


def above_any_halos(attempt: Attempt, cleaning: Cleaning) -> Cleaning:
    """Return a round's settings, with a higher mask if screens are still taking halos away."""
    if not _leave_halos(attempt):
        return cleaning
    sigmas = _PEAK_MARGIN * level_of_halos(attempt) / (attempt.rounds[-1].statistics["noise"] or 1)
    if sigmas <= max(cleaning.auto_mask or sigmas, _PEAK_DEPTH):
        return cleaning
    return replace(cleaning, auto_mask=sigmas, auto_threshold=_PEAK_DEPTH)


def in_one_round(cleaning: Cleaning) -> Cleaning:
    """Return settings that reach the noise under the few peaks which settled gains leave."""
    is_usual = cleaning.mgain == FINAL_CLEANING.mgain
    return replace(cleaning, mgain=_DEEPER_GAIN) if is_usual else cleaning


def most_major_cycles(stage: SelfcalStage) -> int:
    """Return how many a cycle may have while screens `are_slow`. A user's own limit is kept."""
    usual = stage.cycle.cleaning.nmiter
    return 2 * usual if usual == FINAL_CLEANING.nmiter else usual


def are_slow(attempt: Attempt, thermal: float) -> bool:
    """Return whether screens are still lowering a residual that is above the `thermal` noise.

    A sample's goes on falling once they are still, but only as the model fits that sample.
    """
    if not has_screens(attempt):
        return False
    if attempt.solves[-1].data.thin and attempt.stages and not are_moving(attempt):
        return False
    is_above = attempt.rounds[-1].statistics["rms"] > AT_THE_NOISE * thermal
    return is_above and (have_just_settled(attempt) or _is_falling(attempt))


def _is_falling(attempt: Attempt) -> bool:
    levels = [each.statistics["rms"] for each in attempt.rounds]
    return levels[-1] < _FALLING * levels[-4:][0]
