"""Measuring the noise of some rows of samples, and telling whether it is noise at all.

A row's strongest fringe, and any that turn at nearly its rate, cancel in the steps

    r_k = (v_k - a v_(k-1)) / sqrt(2)        a = the row's mean turn from one channel to the next

What is left is noise plus the rest of the sky, so its size is never much below the noise. It is
the noise if the steps are independent. Other fringes make them correlated at any lag, however
fast they turn. Only phases are correlated and sizes are medians, so a bright line hides nothing.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.levels import row_medians

Values = NDArray[np.complex128]

_APART = 4  # channels, at which the steps of noise are independent even after Hanning smoothing
_LAGS = range(_APART, _APART + 4)
_MEDIAN_SIZE = math.sqrt(math.log(4))  # of complex noise whose parts each have an rms of 1


class Noise(NamedTuple):
    """What the quieter half of some rows show."""

    level: float  # the rms of a real or an imaginary part, or NaN if no row has a step
    coherence: (
        float  # the steps' mean squared correlation: 0 for noise, about 0.6 / N for N fringes
    )
    error: float  # that of the coherence, which is infinite if the rows are too short


def measure_noise(values: Values) -> Noise:
    """Measure [row, channel] samples that should all be as noisy. Those that are 0 are missing."""
    turns = _phases(values)
    turns = turns[:, 1:] * turns[:, :-1].conj()
    has_several = (
        np.count_nonzero(turns, axis=1) > 1
    )  # a single step's own turn would fit its noise
    turn = np.where(has_several, _phases(turns.sum(axis=1)), 1)[:, None]
    steps = (values[:, 1:] - turn * values[:, :-1]) * (turns != 0)
    if not len(steps := steps[steps.any(axis=1)]):
        return Noise(math.nan, 0, math.inf)
    medians = row_medians(np.abs(steps), steps != 0)
    quiet = np.argsort(medians, kind="stable")[: (len(medians) + 1) // 2]
    level = float(np.median(medians[quiet])) / (_MEDIAN_SIZE * math.sqrt(2))
    return Noise(level, *_coherence(_phases(steps[quiet])))


def pooled(parts: Sequence[Noise]) -> Noise:
    """Join the measurements of separate rows, which should all be as noisy."""
    if not (telling := [each for each in parts if each.error < math.inf]):
        return parts[0]
    levels, coherences, errors = np.transpose(telling)
    coherence, weight = np.average(coherences, weights=errors**-2, returned=True)
    return Noise(float(np.median(levels)), float(coherence), float(weight) ** -0.5)


def _coherence(phases: Values) -> tuple[float, float]:
    """Return the mean squared correlation along the rows, and its error if they are noise.

    Each term is the product of two independent estimates of a correlation, so noise adds no bias.
    """
    total = pairs = 0.0
    for lag in _LAGS:
        products = phases[:, lag:] * phases[:, :-lag].conj()
        later, earlier = products[:, _APART:], products[:, :-_APART]
        total += np.vdot(later, earlier.cumsum(axis=1)).real
        pairs += ((later != 0) * (earlier != 0).cumsum(axis=1)).sum()
    return (float(total / pairs), 1.2 / math.sqrt(pairs)) if pairs else (0, math.inf)


def _phases(values: Values) -> Values:
    sizes = np.abs(values)
    return values * (1 / np.where(sizes > 0, sizes, 1))
