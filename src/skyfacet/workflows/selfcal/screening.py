"""When the solves look for screens, and how the cycles clean while those settle.

Errors of the gains ring each bright source with a halo. A round takes all of one that it can fit,
and a solve only a part, so a model that is cleaned deeply keeps most of it for good. Once screens
are found, the model therefore forgets its faint parts, and only the peaks are cleaned until the
screens have settled. See journal/halos.md.
"""

import math
from dataclasses import replace

from skyfacet.science.calibration.safeguards import AT_THE_NOISE, MAX_PEAKS_LOST, STILL_CHANGING
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.science.deconvolution import Cleaning
from skyfacet.workflows.selfcal.attempt import Attempt
from skyfacet.workflows.selfcal.settings import SelfcalSettings, SelfcalStage

_WORTH_A_LOOK = 1e-3
"""The share of their peaks that bright sources would lose without gains of their own. That is
phases of 2 degrees, below which a screen changes little and costs as much as ever."""

_MOST_TRIALS = 3  # that may find no screens. Each sees deeper, as the directions settle
_LEAST_STEPS = 3
_STILL = 0.5  # the significance of a step of the screens
_FALLING = 0.85  # of the residual's rms, in three rounds

PASSES_TO_DEEPEN = 4
"""That must be left, for a model to regain its faint sources."""

_HALO_SIGMAS = 20.0  # the highest pixels of halos, over the noise of their residual
_HALO_SHARE = 0.03  # of the brightest source, which is less in a crowded field
_PEAK_MARGIN = 1.25  # over either
_PEAK_DEPTH = 3.0  # sigmas


def should_look(attempt: Attempt) -> bool:
    """Return whether the directions' phases hint at screens, which few trials have refuted.

    Phases that would earn a warning keep the trials going, since a shallow model can hide a screen.
    """
    solves = [each.statistics for each in attempt.solves]
    lost = next((each["peaks_lost"] for each in solves[::-1] if "peaks_lost" in each), 0)
    refuted = sum("screen_signal" in each and not each["screens"] for each in solves)
    return lost > (_WORTH_A_LOOK if refuted < _MOST_TRIALS else MAX_PEAKS_LOST)


def are_unsettled(settings: SelfcalSettings, attempt: Attempt) -> bool:
    """Return whether screens need another solve, for their first trial or for a further step."""
    solves = [each.statistics for each in attempt.solves]
    if not (solves and solves[-1].get("screens")):
        refinement = settings.stages[-1].solver.refinement if settings.stages else None
        is_untried = not any("screen_signal" in each for each in solves)
        return bool(refinement and refinement.screens) and is_untried and should_look(attempt)
    has_begun = sum(each.get("screens", 0) for each in solves) < _LEAST_STEPS
    is_changing = solves[-1].get("change_significance", math.inf) > STILL_CHANGING
    return has_begun or is_changing or attempt.spares_halos or solves[-1]["screen_change"] > _STILL


def have_nearly_settled(attempt: Attempt) -> bool:
    """Return whether the last solve was the first small step of the screens on a deep model."""
    steps = (each.statistics for each in attempt.solves[attempt.shallow_solves :])
    small = [each["screen_change"] < 2 * _STILL for each in steps if each.get("screens")]
    return any(small[-1:]) and not (any(small[:-1]) or attempt.spares_halos)


def were_just_found(settings: SelfcalSettings, attempt: Attempt, cleaning: Cleaning) -> bool:
    """Return whether the next round is the first after screens were found, and may spare halos.

    A model that the user gave, or that a branch has inherited, is left whole.
    """
    found = [each for each in attempt.solves if each.statistics.get("screens")]
    if not (found and attempt.rounds and cleaning.auto_mask) or cleaning.afresh:
        return False
    is_new = attempt.steps.index(attempt.rounds[-1]) < attempt.steps.index(found[0])
    return is_new and bool(attempt.model) and not (settings.anchored or settings.branch)


def level_of_halos(attempt: Attempt) -> float:
    """Return the flux in Jy that the halos stay below, by the last round's noise."""
    first, last = (attempt.rounds[place].statistics for place in (0, -1))
    return min(_HALO_SIGMAS * last["noise"], _HALO_SHARE * first["peak"])


def above_halos(attempt: Attempt, cleaning: Cleaning) -> Cleaning:
    """Return a round's settings with a mask that opens only on higher peaks, or on the model."""
    sigmas = _PEAK_MARGIN * level_of_halos(attempt) / (attempt.rounds[-1].statistics["noise"] or 1)
    if sigmas <= max(cleaning.auto_mask or math.inf, _PEAK_DEPTH):
        return cleaning
    return replace(cleaning, auto_mask=sigmas, auto_threshold=_PEAK_DEPTH)


def are_gaining(attempt: Attempt) -> bool:
    """Return whether screens still gain by a model without halos, or have had too few steps."""
    steps = [each.statistics for each in attempt.solves if each.statistics.get("screens")]
    if len(steps) <= 1 + _LEAST_STEPS:
        return bool(steps)
    return steps[-1]["screen_change"] > _STILL and _is_falling(attempt)


def most_major_cycles(stage: SelfcalStage) -> int:
    """Return how many a cycle may have while screens `are_slow`. A user's own limit is kept."""
    usual = stage.cycle.cleaning.nmiter
    return 2 * usual if usual == FINAL_CLEANING.nmiter else usual


def are_slow(attempt: Attempt, thermal: float) -> bool:
    """Return whether screens are still lowering a residual that is above the `thermal` noise.

    A sample's goes on falling once they are still, but only as the model fits that sample.
    """
    if not (attempt.solves and (solve := attempt.solves[-1]).statistics.get("screens")):
        return False
    if solve.data.thin and attempt.stages and solve.statistics["screen_change"] <= _STILL:
        return False
    is_above = attempt.rounds[-1].statistics["rms"] > AT_THE_NOISE * thermal
    has_just_deepened = len(attempt.solves) - attempt.shallow_solves < 2
    return is_above and (has_just_deepened or _is_falling(attempt))


def _is_falling(attempt: Attempt) -> bool:
    levels = [each.statistics["rms"] for each in attempt.rounds]
    return levels[-1] < _FALLING * levels[-4:][0]
