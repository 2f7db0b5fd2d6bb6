"""The one rule by which another program's gains are too small for data to be divided by them.

A gain is dead if dividing by it leaves its samples over `NOISIER` times as noisy as the others.
A small amplitude does not show that by itself, since an antenna's electronics scale its noise with
its signal. So an ingest measures the noise. Where only the gains are known, an antenna's raw noise
is allowed to be `NOISIER` times less than the others', and then `SURELY_DEAD` is the limit.
"""

import numpy as np
from numpy.typing import NDArray

NOISIER = 10.0
"""Such samples deserve a hundredth of the usual weight, so they add next to nothing."""

SMALL, SURELY_DEAD = 1 / NOISIER, 1 / NOISIER**2
"""Shares of the array's usual amplitude, below which a gain may be dead, or is taken to be."""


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


def is_noise(own: NDArray[np.complex128], usual: NDArray[np.complex128]) -> bool:
    """Return whether some corrected samples are amplified noise, beside others that are sound.

    Each is [row, channel], with NaN where it has no sample. Noise is measured between neighbouring
    channels, where the sky cancels. It does not on a long baseline to a bright source, so the
    samples must also be larger than the sound ones.
    """
    sizes = [_typical(each) for each in (own, usual)]
    steps = [_typical(np.diff(each)) for each in (own, usual)]
    noise, usual_noise = sizes if np.isnan(steps).any() else steps
    return noise > NOISIER * usual_noise and sizes[0] > 2 * sizes[1]


def _typical(values: NDArray[np.complex128]) -> float:
    sizes = np.abs(values[~np.isnan(values)])
    return float(np.median(sizes)) if len(sizes) else np.nan
