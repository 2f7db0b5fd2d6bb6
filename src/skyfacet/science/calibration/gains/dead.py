"""The one rule by which another program's gains are too small for data to be divided by them.

A gain is dead if dividing by it leaves its samples over `NOISIER` times as noisy as the others.
A small amplitude does not show that by itself, since an antenna's electronics scale its noise with
its signal. So the noise is measured. Where only the gains are known, an antenna's raw noise
is allowed to be `NOISIER` times less than the others', and then `SURELY_DEAD` is the limit.
With several directions, a dead antenna is weak in them all, and one near a null only in some.
"""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.coherence import Values, measure_noise

NOISIER = 10.0
"""Such samples deserve a hundredth of the usual weight, so they add next to nothing."""

SMALL, SURELY_DEAD = 1 / NOISIER, 1 / NOISIER**2
"""Shares of the array's usual amplitude, below which a gain may be dead, or is taken to be."""

_WEAK = 1 / 3  # of the usual amplitude. It leaves room for the scatter of solutions fitted to noise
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


class WeakGains:
    """Where each antenna is weak in several directions. Results are [time, band, antenna]."""

    def __init__(self, shape: tuple[int, int, int]) -> None:
        self._directions = 0
        self._weak, self._small = np.zeros(shape, np.uint16), np.zeros(shape, bool)
        self._logarithms = np.zeros(shape, np.float32)

    def add(self, amplitudes: NDArray[np.floating], divides: bool = True) -> None:
        """Count a direction's [time, band, antenna, feed] amplitudes, which are 0 if flagged."""
        self._directions += 1
        self._weak += are_below(_WEAK, amplitudes, axis=2).all(axis=-1)
        if divides:
            self._small |= are_below(SMALL, amplitudes, axis=2).any(axis=-1)
        with np.errstate(divide="ignore"):
            self._logarithms += np.log(np.abs(amplitudes).mean(axis=-1))

    def typical(self) -> NDArray[np.float32]:
        """Return the geometric mean of the directions' amplitudes, or 0 if any is flagged."""
        return np.exp(self._logarithms / np.float32(self._directions))

    def dead_if_noisy(self) -> NDArray[np.bool_]:
        """Return where gains are weak in most directions, and `SMALL` in one that divides data."""
        return self._small & (self._weak > self._directions // 2)

    def suspect(self) -> NDArray[np.bool_]:
        """Return those of them that are weak in every direction, by which an antenna is judged.

        One has none if they are the fewer, since a moment's failure is no reason to drop a large
        dish wherever most directions lie outside its beam.
        """
        mostly = self.dead_if_noisy() & np.isfinite(self._logarithms)
        wholly = mostly & (self._weak == self._directions)
        return np.asarray(wholly & (2 * wholly.sum(axis=(0, 1)) >= mostly.sum(axis=(0, 1))))


def is_noise(own: Values, usual: Values) -> bool:
    """Return whether some corrected samples are amplified noise, beside others that are sound.

    Each way to cancel the sky leaves noise plus something, so the least that is left counts. On a
    long baseline that may still be sky. So it must also look like noise, unless the samples are
    larger than a sky could make them. Dozens of sources look like noise too, but they leave samples
    that are just as large as the sound ones.

    Args:
        own: As [row, channel], with NaN where there is no sample. It may also be a stack of those,
            such as one hand and then its difference from the other, or from other times.
        usual: Likewise, with rows of their own.
    """
    views = (each[None] if each.ndim == 2 else each for each in (own, usual))
    levels, looks_like_noise = [], False
    for view, pair in enumerate(zip(*views, strict=True)):
        known = [np.where(np.isfinite(each), each, 0) for each in pair]
        if not known[0].any():
            continue
        sizes = [np.median(np.abs(e[e != 0])) if e.any() else np.inf for e in known]
        noise, usual_noise = map(measure_noise, known)
        steps = [noise.level, usual_noise.level]
        levels.append(sizes if np.isnan(steps).any() else steps)
        if not known[1].any():  # the view still bounds the antenna's own noise
            levels[-1] = [np.fmin(sizes[0], steps[0]), np.inf]
            continue
        is_telling = noise.error < _LARGEST_ERROR
        if sizes[0] > 2 * sizes[1] and not (view and is_telling):
            looks_like_noise = True
        elif is_telling and not (0.8 < sizes[0] / sizes[1] < 1.25 and steps[0] > sizes[0] / 2):
            looks_like_noise |= noise.coherence < _MOST_COHERENCE + 2 * noise.error
    if not looks_like_noise:
        return False
    least, usual_least = np.min(levels, axis=0)
    return bool(least > NOISIER * usual_least)
