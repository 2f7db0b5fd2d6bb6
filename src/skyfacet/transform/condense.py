"""Replace a row's channels by a few of them, where its track through the grid is short.

At any pixel a row's phase is proportional to frequency, with a rate that the field bounds. Such
functions of frequency span few dimensions: about one for each cell of 1/field that the track
crosses. So there are nodes among the channels, and one real matrix, with

    exp(i rate f[c]) = sum_k matrix[c, k] exp(i rate f[nodes[k]])      for every such rate.

Invert grids visibilities @ matrix at the nodes; predict degrids the nodes and applies matrix.T.
"""

import math
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
import scipy.linalg
from numpy.typing import NDArray

MIN_CHANNELS = 8
MIN_ROWS = 16
WORTHWHILE = 0.8
"""Condensing pays if it leaves no more than this share of the channels."""

_GRADES_PER_ROOT = 3


@dataclass(frozen=True)
class Condenser:
    nodes: NDArray[np.int64]  # channel numbers, ascending
    matrix: NDArray[np.float64]  # [channel, node]


def grade(lengths: NDArray[np.float64]) -> NDArray[np.int64]:
    """Tracks of one grade share a condenser. Lengths are in cells of 1/field."""
    return np.maximum(1, np.ceil(_GRADES_PER_ROOT * np.sqrt(lengths))).astype(np.int64)


def most_nodes(lengths: NDArray[np.floating], error: float) -> NDArray[np.float64]:
    """A bound on a condenser's nodes. It is concave, so it also bounds a mean over rows."""
    rounded_up = (np.sqrt(lengths) + 1 / _GRADES_PER_ROOT) ** 2
    return rounded_up + 4 + (2 - math.log(error)) * (0.27 + 0.17 * np.log1p(rounded_up))


def condenser(frequencies: NDArray[np.float64], grade: int, error: float) -> Condenser | None:
    """For tracks of this grade over ascending frequencies, or None if it would not pay."""
    length = (grade / _GRADES_PER_ROOT) ** 2
    if length > WORTHWHILE * len(frequencies):
        return None
    positions = (frequencies - frequencies[0]) / (np.ptp(frequencies) or 1.0)
    even = np.linspace(0, 1, len(frequencies))
    if np.abs(positions - even).max() < 1e-12:
        positions = even  # so that all the blocks of an even window share their condensers
    found = _interpolate(positions.tobytes(), length, error)
    return found if len(found.nodes) <= WORTHWHILE * len(frequencies) else None


@lru_cache(maxsize=96)  # at most 40 MB
def _interpolate(positions: bytes, length: float, error: float) -> Condenser:
    """An interpolative decomposition of the phasors, by a pivoted QR."""
    rates = np.pi * length * np.cos(np.linspace(0, np.pi / 2, math.ceil(length) + 24))
    phases = np.outer(rates, np.frombuffer(positions) - 0.5)
    phasors = np.vstack([np.cos(phases), np.sin(phases)])
    r, pivots = scipy.linalg.qr(phasors, mode="r", pivoting=True, check_finite=False)
    # A diagonal entry is the norm of the worst column's residual, so it bounds every entry.
    rank = int(np.count_nonzero(np.abs(np.diagonal(r)) > error))
    matrix = np.empty((phasors.shape[1], rank))
    matrix[pivots] = scipy.linalg.solve_triangular(r[:rank, :rank], r[:rank]).T
    nodes = pivots[:rank].astype(np.int64)
    _maximise_volume(matrix, nodes)
    order = np.argsort(nodes)
    return Condenser(nodes[order], np.ascontiguousarray(matrix[:, order]))


def _maximise_volume(matrix: NDArray[np.float64], nodes: NDArray[np.int64]) -> None:
    """Swap nodes until no entry exceeds 1, so that the matrix hardly amplifies gridding errors."""
    while True:
        channel, k = np.unravel_index(np.argmax(np.abs(matrix)), matrix.shape)
        if abs(matrix[channel, k]) < 1.01:
            return
        change = matrix[channel].copy()
        change[k] -= 1
        matrix -= np.outer(matrix[:, k] / matrix[channel, k], change)
        nodes[k] = channel
