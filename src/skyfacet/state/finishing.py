"""When a residual is as good as it will get, so that no pass is spent on finding that out."""

import math
from dataclasses import replace
from itertools import pairwise

from skyfacet.science.calibration.thinning import thermal_noise
from skyfacet.state.records import Run, Step

_NEAR = 1.1  # times the lowest noise that can be had
_STEADY = 1.2  # the noise of one round over that of the next, at most
_NOISE_PEAK_SLACK = 1.0  # sigmas, above the highest that is expected among so many pixels
_FALLING = 0.7  # a round that finds sky leaves less than this of the peak
_HARMLESS = 3.0  # times the highest peak of the noise: one that will not fall may stay up to here
_GAINING = 0.97  # a round that leaves less than this of the noise is worth another


def has_nothing_to_gain(run: Run, noise: float, peak: float, pixels: int) -> bool:
    """Whether the round under way has found the lowest noise, and no peak that it could remove.

    The round before must have cleaned all the data to the depth that this one asks for.
    """
    if run.kind != "selfcal" or not run.rounds or run.step.thin or _awaits_gains(run):
        return False
    if not run.chief_gains:  # without gains, the image must be the one that plain cleaning makes
        return False
    before = run.rounds[-1]
    if before.thin or not _as_deep(before, run.step):
        return False
    found = before.statistics
    settled = _went_deep(before) and _GAINING * found["noise"] <= noise <= _NEAR * found["noise"]
    if not (settled or noise <= _NEAR * _thermal(run)):
        return False
    by_chance = noise * (math.sqrt(2 * math.log(pixels)) + _NOISE_PEAK_SLACK)
    return peak <= by_chance or _FALLING * found["peak"] < peak <= _HARMLESS * by_chance


def _awaits_gains(run: Run) -> bool:
    """Whether the residual lacks any solve of the latest cycle, which may be of a new kind."""
    solves = [step for step in run.sound_steps if step.solve]
    applied = {step.series for step in solves if step is not run.latest("image")}
    if run.steps[run.steps_done + 1].solve:
        return run.step.series not in applied
    return bool(solves) and solves[-1].series not in applied


def _went_deep(step: Step) -> bool:
    """Among many pixels, the peaks of the noise keep a round from ever reaching its threshold."""
    assert step.cleaning
    found, sigmas = step.statistics, step.cleaning.auto_threshold or 0
    nearly = sigmas and found["threshold"] <= 2 * sigmas * found["noise"]
    return bool(found["converged"] or found.get("nothing_to_gain") or nearly)


def _thermal(run: Run) -> float:
    """From the last round on thinned data and the next; 0 unless the model had settled by then."""
    rounds = run.rounds
    for (earlier, thin), whole in zip(pairwise(rounds), rounds[2:], strict=False):
        noises = [each.statistics["noise"] for each in (earlier, thin, whole)]
        if earlier.thin and thin.thin and not whole.thin and noises[0] < _STEADY * noises[1]:
            factor = whole.observation.accepted.weight_sum / thin.observation.accepted.weight_sum
            return thermal_noise(noises[1], noises[2], float(factor))
    return 0.0


def _as_deep(one: Step, other: Step) -> bool:
    """Whether their settings differ in nothing but the pace."""
    assert one.cleaning and other.cleaning
    pace = one.cleaning
    return one.cleaning == replace(other.cleaning, nmiter=pace.nmiter, mgain=pace.mgain)
