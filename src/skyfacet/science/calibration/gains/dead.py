"""The one rule by which another program's gains are too small for data to be divided by them."""

import numpy as np
from numpy.typing import NDArray

DEAD_BELOW = 0.1
"""The share of the array's usual amplitude below which an antenna is taken as flagged. Its samples
would have a hundredth of the weight of the rest, and solvers leave such gains for pure noise."""


def are_dead(amplitudes: NDArray[np.floating], axis: int) -> NDArray[np.bool_]:
    """Return which amplitudes are far below those of the other antennas.

    The usual amplitude is their upper quartile, which holds even if most of an array is dead.

    Args:
        amplitudes: Of any shape, with 0 or NaN where they are flagged. Those are not called dead.
        axis: That of the antennas.
    """
    sizes = np.where(np.isfinite(amplitudes), np.abs(amplitudes), 0)
    unflagged = np.count_nonzero(sizes, axis, keepdims=True)
    places = sizes.shape[axis] - 1 - (unflagged + 2) // 4
    usual = np.take_along_axis(np.sort(sizes, axis), places, axis)
    return np.asarray((sizes > 0) & (sizes < DEAD_BELOW * usual))
