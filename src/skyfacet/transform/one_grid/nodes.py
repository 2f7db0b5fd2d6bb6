"""Fewer samples for short rows of many channels.

At any pixel, a row's phase is linear in frequency, at a rate that the field bounds. So a polynomial
through a few Chebyshev nodes of the band gives it at every channel, and only those are gridded.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.polynomial import chebyshev
from numpy.typing import ArrayLike, NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry

_COUNTS = np.array([12, 16, 20, 26, 32, 40, 50, 64, 80, 100, 128, 160, 200, 256])
_RADIANS = np.array([2, 3.9, 6.2, 10.1, 14.3, 20.3, 28.2, 39.7, 53.3, 70.8, 95.8, 125, 161, 214])
"""From the middle of the band to its ends, which so many nodes follow to 1e-8. The bound is four
times the sum of Bessel's J from that order up."""

_LEAST_GAIN = 1.5  # channels for each node
_MOST_CHANNELS = 2048  # beyond which the matrices are too large to keep


@dataclass(frozen=True)
class Nodes:
    """Some of a chunk's rows, with the frequencies in Hz at which they are gridded.

    Attributes:
        interpolation: [channel, node]. It is None if the nodes are the channels.
    """

    rows: NDArray[np.intp] | slice
    frequencies: NDArray[np.float64]
    interpolation: NDArray[np.float64] | None = None

    def from_channels(self, chunk: Chunk) -> tuple[NDArray[np.complex64], NDArray[np.float32]]:
        """Return contiguous [row, node] values and weights that have the image of a chunk's own."""
        values, weights = chunk.visibilities[self.rows], chunk.weights[self.rows]
        with np.errstate(over="ignore", invalid="ignore"):  # a flagged sample need not be finite
            if self.interpolation is not None:
                shares, weights = weights.astype(float), weights.max(axis=1, keepdims=True)
                shares /= weights
                values = _times(np.where(shares > 0, values, 0), self.interpolation, shares)
            return np.ascontiguousarray(values, "c8"), np.ascontiguousarray(weights, "f4")

    def to_channels(self, values: NDArray[np.complex64]) -> NDArray[np.complex64]:
        """Turn [row, node] visibilities into [row, channel]."""
        return (
            values
            if self.interpolation is None
            else _times(values, self.interpolation.T, np.ones(1))
        )


def _times(
    values: NDArray[Any], matrix: NDArray[np.float64], factors: ArrayLike
) -> NDArray[np.complex64]:
    """Return (values * factors) @ matrix, by real products in double precision."""
    out = np.empty((len(values), matrix.shape[1]), np.complex64)
    out.real, out.imag = (values.real * factors) @ matrix, (values.imag * factors) @ matrix
    return out


def nodes_of(sampling: Sampling, image: ImageGeometry) -> Iterator[Nodes]:
    """Part a chunk's rows by the nodes that they need. Any that leave the grid keep channels."""
    band, (u, v, w) = sampling.frequencies, sampling.uvw.T
    usable = int(_COUNTS.searchsorted(len(band) / _LEAST_GAIN, side="right"))
    if not (usable and np.ptp(band) and len(band) <= _MOST_CHANNELS):
        yield Nodes(slice(None), band)
        return
    metres = (abs(u) + abs(v)) * image.size * image.pixel / 2 + abs(w) * image.max_abs_n_minus_one
    kinds = _RADIANS[:usable].searchsorted(math.pi * np.ptp(band) / SPEED_OF_LIGHT * metres)
    kinds[np.maximum(abs(u), abs(v)) * (band.max() / SPEED_OF_LIGHT) * image.pixel >= 0.5] = usable
    for kind in np.unique(kinds).tolist():
        own = _interpolation(band.tobytes(), int(_COUNTS[kind])) if kind < usable else (band, None)
        yield Nodes(np.flatnonzero(kinds == kind), *own)


@lru_cache(maxsize=len(_COUNTS))
def _interpolation(
    frequencies: bytes, count: int
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    band, nodes = np.frombuffer(frequencies), chebyshev.chebpts1(count)
    low, half = band.min(), np.ptp(band) / 2
    to_series = chebyshev.chebvander(nodes, count - 1).T * (2 / count)
    to_series[0] /= 2
    return low + half * (nodes + 1), chebyshev.chebvander(
        (band - low) / half - 1, count - 1
    ) @ to_series
