"""When the solves look for screens, and how long the cycles wait for them to settle."""

import math

from skyfacet.science.calibration.safeguards import AT_THE_NOISE, MAX_PEAKS_LOST, STILL_CHANGING
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.workflows.selfcal.attempt import Attempt
from skyfacet.workflows.selfcal.settings import SelfcalSettings, SelfcalStage

_WORTH_A_LOOK = 1e-3
"""The share of their peaks that bright sources would lose without gains of their own. That is
phases of 2 degrees, below which a screen changes little and costs as much as ever."""

_MOST_TRIALS = 3  # that may find no screens. Each sees deeper, as the directions settle
_LEAST_STEPS = 3
_STILL = 0.5  # the significance of a step of the screens
_FALLING = 0.85  # of the residual's rms, in three rounds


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
    return has_begun or is_changing or solves[-1]["screen_change"] > _STILL


def have_nearly_settled(attempt: Attempt) -> bool:
    """Return whether the last solve was the first whose step of the screens was small."""
    steps = (each.statistics for each in attempt.solves)
    small = [each["screen_change"] < 2 * _STILL for each in steps if each.get("screens")]
    return any(small[-1:]) and not any(small[:-1])


def most_major_cycles(stage: SelfcalStage) -> int:
    """Return how many a cycle may have while screens `are_slow`. A user's own limit is kept."""
    usual = stage.cycle.cleaning.nmiter
    return 2 * usual if usual == FINAL_CLEANING.nmiter else usual


def are_slow(attempt: Attempt, thermal: float) -> bool:
    """Return whether screens are still lowering a residual that is above the `thermal` noise."""
    if not (attempt.solves and attempt.solves[-1].statistics.get("screens")):
        return False
    levels = [each.statistics["rms"] for each in attempt.rounds]
    return AT_THE_NOISE * thermal < levels[-1] < _FALLING * levels[-4:][0]
