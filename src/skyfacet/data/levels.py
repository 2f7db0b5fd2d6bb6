"""How large and how rough each row of a chunk is, beside the rows near it, as it was stored.

That takes no model and no gains, so it can be found for a whole chunk before a plan cuts it. A
bright sky makes every row large. But it adds little to a row's roughness, which is the part of each
channel that the channels beside it do not predict.
"""

from typing import TypeVar

import numpy as np
import scipy
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

NEIGHBOURS = 31  # rows of nearly the same length, which see about as much unmodelled sky
NEAREST = 7  # rows in the uv plane, which a ridge of real sky would raise too

_CHANNELS = 32  # at most so many are looked at
_MAX_FRINGES = 8  # that a prediction cancels

# These bound the working memory, however large the chunk is.
_COMPARED_ROWS = 2**16  # consecutive ones, among which a row's neighbours are found
_BLOCK_ROWS = 2**9

_Float = TypeVar("_Float", np.float32, np.float64)


def row_levels(
    uvw: NDArray[np.float64], visibilities: NDArray[np.complex64], weights: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Return, as [row, 4], each row's size, its neighbours', its roughness, and its neighbours'.

    A size is the median of |V| sqrt(weight), which for noise is about its roughness too. The
    neighbours' figure is the upper quartile of those in length, or the median of the nearest in the
    uv plane if that is higher and matters. Both are 0 for a row that has too few data.
    """
    weights = np.broadcast_to(weights, visibilities.shape)
    levels, count = np.zeros((len(uvw), 4), np.float32), -(-len(uvw) // _COMPARED_ROWS)
    for index in range(count):
        rows = slice(len(uvw) * index // count, len(uvw) * (index + 1) // count)
        for column, measure in ((0, _sizes), (2, _roughnesses)):
            levels[rows, column] = own = measure(visibilities[rows], weights[rows])
            levels[rows, column + 1] = _of_neighbours(uvw[rows], own)
    return levels


def row_medians(values: NDArray[_Float], used: NDArray[np.bool_]) -> NDArray[_Float]:
    """Return the median of each row's used values, or 0 if it has none. The others must be 0."""
    middles = values.shape[1] - 1 - (np.maximum(np.count_nonzero(used, axis=1), 1) - 1) // 2
    return np.sort(values, axis=1)[np.arange(len(values)), middles]


def _blocks(rows: int) -> list[slice]:
    return [slice(first, first + _BLOCK_ROWS) for first in range(0, rows, _BLOCK_ROWS)]


def _sizes(values: NDArray[np.complex64], weights: NDArray[np.float32]) -> NDArray[np.float32]:
    stride, out = -(-values.shape[1] // _CHANNELS), np.empty(len(values), np.float32)
    for rows in _blocks(len(values)):
        own = weights[rows, ::stride]
        with np.errstate(over="ignore"):
            sizes = abs(np.where(own > 0, values[rows, ::stride], 0)) * np.sqrt(own)
        out[rows] = row_medians(sizes, own > 0)
    return out


def _roughnesses(
    values: NDArray[np.complex64], weights: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Measure the least flagged run of channels, by the longest prediction that most rows allow.

    All rows have the same, since a shorter one would leave more of the sky.
    """
    out, stride = np.zeros(len(values), np.float32), -(-len(values) // _BLOCK_ROWS)
    used = weights[::stride] > 0
    used, width = used[used.any(axis=1)], min(values.shape[1], _CHANNELS)
    first = int(sliding_window_view(used.sum(axis=0), width).sum(axis=1).argmax())
    channels = slice(first, first + width)
    for fringes in range(min(width // 3, _MAX_FRINGES), 0, -1):
        whole = sliding_window_view(used[:, channels], fringes + 1, axis=1).all(axis=-1)
        if np.count_nonzero(whole.sum(axis=1) > fringes) > (fringes > 1) * 0.9 * len(used):
            for rows in _blocks(len(values)):
                left = _unpredicted(values[rows, channels], weights[rows, channels], fringes)
                out[rows] = left.clip(max=np.finfo(np.float32).max)
            break
    return out


def _unpredicted(
    values: NDArray[np.complex64], weights: NDArray[np.float32], fringes: int
) -> NDArray[np.float64]:
    """Return the weighted rms of what linear prediction leaves of each row, or 0 if it has no room.

    That cancels so many fringes, however fast they turn. A fringe keeps its amplitude, so the same
    taps predict it forwards and its conjugate backwards.
    """
    used = weights > 0
    variances = np.divide(1, weights, np.full(weights.shape, np.inf), where=used, dtype=float)
    scales = sliding_window_view(variances, fringes + 1, axis=1).mean(axis=-1) ** -0.5
    runs = sliding_window_view(np.where(used, values, 0), fringes + 1, axis=1) * scales[..., None]
    runs = np.concatenate([runs, runs[..., ::-1].conj()], axis=1)
    left = np.abs(np.asarray(np.linalg.qr(runs, mode="r"))[:, -1, -1])
    count = np.count_nonzero(scales, axis=1)
    return (count > fringes) * left / np.sqrt(np.maximum(2 * count - fringes, 1))


def _of_neighbours(uvw: NDArray[np.float64], figures: NDArray[np.float32]) -> NDArray[np.float32]:
    out, rows = np.zeros_like(figures), np.flatnonzero(figures > 0)
    if len(rows):
        rows = rows[np.argsort(np.hypot(*uvw[rows, :2].T), kind="stable")]
        own, places = figures[rows], uvw[rows, :2] * np.where(uvw[rows, 1:2] < 0, -1, 1)
        high = scipy.ndimage.percentile_filter(own, 75, NEIGHBOURS)
        if len(above := np.flatnonzero(own > high)):
            ranks = range(1, min(NEAREST, len(rows)) + 1)
            _, nearest = scipy.spatial.KDTree(places).query(places[above], ranks)
            high[above] = np.maximum(high[above], np.median(own[nearest], axis=1))
        out[rows] = high
    return out
