"""The one rule by which another program's gains are too small for data to be divided by them.

A gain is dead if dividing by it leaves its samples over `NOISIER` times as noisy as the others.
A small amplitude does not show that by itself, since an antenna's electronics scale its noise with
its signal. So an ingest measures the noise. Where only the gains are known, an antenna's raw noise
is allowed to be `NOISIER` times less than the others', and then `SURELY_DEAD` is the limit.
"""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.coherence import Values, measure_noise

NOISIER = 10.0
"""Such samples deserve a hundredth of the usual weight, so they add next to nothing."""

SMALL, SURELY_DEAD = 1 / NOISIER, 1 / NOISIER**2
"""Shares of the array's usual amplitude, below which a gain may be dead, or is taken to be."""

_MOST_COHERENCE, _LARGEST_ERROR = 0.01, 0.04  # of noise, and of a coherence that tells it from sky


def are_below(share: float, amplitudes: NDArray[np.floating], axis: int) -> NDArray[np.bool_]:
    """Return which amplitudes are below a share of the usual one of the antennas.

    That is their upper quartile, which holds even if most of an array is dead.

    Args:
        share: Such as `SMALL`.
        amplitudes: Of any shape, with 0 or NaN where they are flagged. Those are not counted.
        axis: That of the antennas.
    """
    sizes = np.where(np.isfinite(amplitudes), np.abs(amplitudes), 0)
    unflagged = np.count_nonzero(sizes, axis, keepdims=True)
    places = sizes.shape[axis] - 1 - (unflagged + 2) // 4
    usual = np.take_along_axis(np.sort(sizes, axis), places, axis)
    return np.asarray((sizes > 0) & (sizes < share * usual))


def is_noise(own: Values, usual: Values) -> bool:
    """Return whether some corrected samples are amplified noise, beside others that are sound.

    Each way to cancel the sky leaves noise plus something, so the least that is left counts. On a
    long baseline that may still be sky. So it must also look like noise, unless the samples are
    larger than a sky could make them. Dozens of sources look like noise too, but they leave samples
    that are just as large as the sound ones.

    Args:
        own: As [row, channel], with NaN where there is no sample. It may also be a stack of those,
            such as one hand and then its difference from the other, in which the sky cancels.
        usual: Likewise, with rows of their own.
    """
    views = (each[None] if each.ndim == 2 else each for each in (own, usual))
    levels, looks_like_noise = [], False
    for view, pair in enumerate(zip(*views, strict=True)):
        known = [np.where(np.isfinite(each), each, 0) for each in pair]
        if not all(each.any() for each in known):
            continue
        sizes = [np.median(np.abs(each[each != 0])) for each in known]
        noise, usual_noise = map(measure_noise, known)
        steps = [noise.level, usual_noise.level]
        levels.append(sizes if np.isnan(steps).any() else steps)
        is_telling = noise.error < _LARGEST_ERROR
        if sizes[0] > 2 * sizes[1] and not (view and is_telling):
            looks_like_noise = True
        elif is_telling and not (0.8 < sizes[0] / sizes[1] < 1.25 and steps[0] > sizes[0] / 2):
            looks_like_noise |= noise.coherence < _MOST_COHERENCE + 3 * noise.error
    if not looks_like_noise:
        return False
    least, usual_least = np.min(levels, axis=0)
    return bool(least > NOISIER * usual_least)
