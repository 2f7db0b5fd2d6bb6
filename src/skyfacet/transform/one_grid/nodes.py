"""Fewer samples for short rows of many channels.

At any pixel, a row's phase is linear in frequency, at a rate that the field bounds. So a polynomial
through a few Chebyshev nodes of the band gives it at every channel, and only those are gridded.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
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
_MOST_CHANNELS = 2048  # beyond which the matrices are too large


@dataclass(frozen=True)
class Nodes:
    """Some of a chunk's rows, which are gridded at so many nodes of its band, in Hz.

    If there are as many as it has channels, they are those.
    """

    rows: NDArray[np.intp] | slice
    band: NDArray[np.float64]
    count: int

    @property
    def frequencies(self) -> NDArray[np.float64]:
        if self.count == len(self.band):
            return self.band
        return self.band.min() + np.ptp(self.band) / 2 * (chebyshev.chebpts1(self.count) + 1)

    def from_channels(self, chunk: Chunk) -> tuple[NDArray[np.complex64], NDArray[np.float32]]:
        """Return contiguous [row, node] values and weights that have the image of a chunk's own."""
        values, weights = chunk.visibilities[self.rows], chunk.weights[self.rows]
        with np.errstate(over="ignore", invalid="ignore"):  # a flagged sample need not be finite
            if self.count < len(self.band):
                shares, weights = weights.astype(float), weights.max(axis=1, keepdims=True)
                shares /= weights
                matrix = _interpolation(self.band, self.count)
                values = _times(np.where(shares > 0, values, 0), matrix, shares)
            return np.ascontiguousarray(values, "c8"), np.ascontiguousarray(weights, "f4")

    def to_channels(self, values: NDArray[np.complex64]) -> NDArray[np.complex64]:
        """Turn [row, node] visibilities into [row, channel]."""
        if self.count == len(self.band):
            return values
        return _times(values, _interpolation(self.band, self.count).T, np.ones(1))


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
        yield Nodes(slice(None), band, len(band))
        return
    metres = (abs(u) + abs(v)) * image.size * image.pixel / 2 + abs(w) * image.max_abs_n_minus_one
    kinds = _RADIANS[:usable].searchsorted(math.pi * np.ptp(band) / SPEED_OF_LIGHT * metres)
    kinds[np.maximum(abs(u), abs(v)) * (band.max() / SPEED_OF_LIGHT) * image.pixel >= 0.5] = usable
    for kind in np.unique(kinds).tolist():
        count = int(_COUNTS[kind]) if kind < usable else len(band)
        yield Nodes(np.flatnonzero(kinds == kind), band, count)


def _interpolation(band: NDArray[np.float64], count: int) -> NDArray[np.float64]:
    """Return the [channel, node] matrix that interpolates, by the barycentric formula."""
    nodes = chebyshev.chebpts1(count)
    gaps = (2 * (band - band.min()) / np.ptp(band) - 1)[:, None] - nodes
    shares = (-1) ** np.arange(count) * np.sqrt(1 - nodes**2) / np.where(gaps, gaps, 1e-100)
    return shares / shares.sum(axis=1, keepdims=True)
