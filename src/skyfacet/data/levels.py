"""How large each row of a chunk is, beside the rows near it, before anything is done to the data.

That takes no model and no gains, so it can be found for a whole chunk before a plan cuts it.
"""

import numpy as np
import scipy
from numpy.typing import NDArray

NEIGHBOURS = 31  # rows of nearly the same length, which see about as much unmodelled sky
NEAREST = 7  # rows in the uv plane, which a ridge of real sky would raise too

_CHANNELS = 32  # at most so many are looked at
_BLOCK_ROWS = 2**12  # at a time, since the chunk may be large


def row_levels(
    uvw: NDArray[np.float64], visibilities: NDArray[np.complex64], weights: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Return, as [row, 2], each row's median of |V| sqrt(weight), and the level of its neighbours.

    That level is the upper quartile of the neighbours in length, or the median of the nearest in
    the uv plane if that is higher and matters. Both numbers are 0 for a row without data.
    """
    stride = -(-visibilities.shape[1] // _CHANNELS)
    weights = np.broadcast_to(weights, visibilities.shape)[:, ::stride]
    levels = np.zeros((len(uvw), 2), np.float32)
    for first in range(0, len(uvw), _BLOCK_ROWS):
        block = slice(first, first + _BLOCK_ROWS)
        used = weights[block] > 0
        with np.errstate(over="ignore"):
            sizes = abs(np.where(used, visibilities[block, ::stride], 0)) * np.sqrt(weights[block])
        levels[block, 0] = row_medians(sizes, used)
    rows = np.flatnonzero(levels[:, 0] > 0)
    if len(rows):
        rows = rows[np.argsort(np.hypot(*uvw[rows, :2].T), kind="stable")]
        own, places = levels[rows, 0], uvw[rows, :2] * np.where(uvw[rows, 1:2] < 0, -1, 1)
        high = scipy.ndimage.percentile_filter(own, 75, NEIGHBOURS)
        if len(above := np.flatnonzero(own > high)):
            ranks = range(1, min(NEAREST, len(rows)) + 1)
            _, nearest = scipy.spatial.KDTree(places).query(places[above], ranks)
            high[above] = np.maximum(high[above], np.median(own[nearest], axis=1))
        levels[rows, 1] = high
    return levels


def row_medians(values: NDArray[np.float32], used: NDArray[np.bool_]) -> NDArray[np.float32]:
    """Return the median of each row's used values, or 0 if it has none. The others must be 0."""
    middles = values.shape[1] - 1 - (np.maximum(np.count_nonzero(used, axis=1), 1) - 1) // 2
    return np.sort(values, axis=1)[np.arange(len(values)), middles]
