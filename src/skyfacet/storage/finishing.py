"""When a residual is as good as it will get, so that no pass is spent on finding that out."""

import math
from dataclasses import replace
from itertools import pairwise

from skyfacet.science.thinning import thermal_noise
from skyfacet.storage.records import Run, Step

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
    if not run.rounds or run.step.thin:
        return False
    before = run.rounds[-1]
    if before.thin or not _as_deep(before, run.step):
        return False
    found = before.statistics
    ended = found["converged"] or found.get("nothing_to_gain")
    settled = ended and _GAINING * found["noise"] <= noise <= _NEAR * found["noise"]
    if not (settled or noise <= _NEAR * _thermal(run)):
        return False
    by_chance = noise * (math.sqrt(2 * math.log(pixels)) + _NOISE_PEAK_SLACK)
    return peak <= by_chance or _FALLING * found["peak"] < peak <= _HARMLESS * by_chance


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
