"""From a chunk's rows to the tracks that are gridded, and back."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import MAX_CHANNELS, Chunk, Sampling, fold_signs
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.transform import _native, condense
from skyfacet.transform.layout import Lattice

_ROWS_IN_CACHE = 128


def no_tracks(lattice: Lattice) -> _native.Tracks:
    lattice.check_edition()
    kernels = lattice.kernel.terms, lattice.w_kernel.terms
    return _native.Tracks(*kernels, tuple(lattice.cells_per_wavelength), lattice.turns_per_cell)


@dataclass(frozen=True)
class Bundle:
    """Rows and channels of a chunk whose tracks have the same nodes."""

    rows: NDArray[np.int64]
    channels: slice  # of the chunk's channels in ascending order
    matrix: NDArray[np.float64] | None  # [channel, node]; None if every channel is a node
    values: NDArray[np.float64]  # [row, (real, imaginary), node]

    def fill(self, visibilities: NDArray[np.complex64], weights: NDArray[np.float32]) -> None:
        """values = (weights * visibilities) @ matrix."""
        visibilities = visibilities[:, self.channels]
        weights = weights[:, self.channels] if weights.shape[1] > 1 else weights
        if self.matrix is None:
            _native.widen(visibilities, weights, self.rows, self.values)
            return
        for rows, values, wide in self._pieces(self.matrix):
            _native.widen(visibilities, weights, rows, wide)
            np.matmul(wide, self.matrix, out=values)

    def spill(self, visibilities: NDArray[np.complex64]) -> None:
        """visibilities = values @ matrix.T: the adjoint of `fill`."""
        visibilities = visibilities[:, self.channels]
        if self.matrix is None:
            _native.narrow(self.values, self.rows, visibilities)
            return
        for rows, values, wide in self._pieces(self.matrix):
            np.matmul(values, self.matrix.T, out=wide)
            _native.narrow(wide, rows, visibilities)

    def _pieces(
        self, matrix: NDArray[np.float64]
    ) -> Iterator[tuple[NDArray[np.int64], NDArray[np.float64], NDArray[np.float64]]]:
        """A few rows at a time, with their values and room for all their channels."""
        wide = np.empty((2 * _ROWS_IN_CACHE, matrix.shape[0]))
        for first in range(0, len(self.rows), _ROWS_IN_CACHE):
            piece = slice(first, first + _ROWS_IN_CACHE)
            values = self.values[piece].reshape(-1, matrix.shape[1])
            yield self.rows[piece], values, wide[: len(values)]


class ChunkTracks:
    """One chunk's part of a unit's tracks. Rows not `wanted`, and off-grid samples, get none."""

    def __init__(
        self,
        lattice: Lattice,
        tracks: _native.Tracks,
        sampling: Sampling,
        wanted: NDArray[np.bool_] | bool = True,
    ) -> None:
        self.shape = sampling.shape
        ascending = bool(np.all(np.diff(sampling.frequencies) >= 0))
        self._order = None if ascending else np.argsort(sampling.frequencies)
        waves = np.sort(sampling.frequencies) / SPEED_OF_LIGHT
        self._on_grid = _channels_on_grid(sampling.uvw, waves, lattice.image)
        self.off_grid = self.shape[0] * self.shape[1] - int(self._on_grid.sum())

        signs = fold_signs(sampling.uvw)
        self._bundles: list[Bundle] = []
        for first in range(0, len(waves), MAX_CHANNELS):
            channels = slice(first, first + MAX_CHANNELS)
            block = waves[channels]
            counts = np.clip(self._on_grid - first, 0, len(block)) * wanted
            for rows, found in _group_rows(lattice, sampling.uvw, block, counts):
                nodes, matrix = (block[found.nodes], found.matrix) if found else (block, None)
                on_grid = np.minimum(counts[rows], len(nodes))
                values = tracks.add(sampling.uvw.take(rows, axis=0), signs[rows], on_grid, nodes)
                self._bundles.append(Bundle(rows, channels, matrix, values))

    def fill(self, chunk: Chunk) -> None:
        """Load the weighted visibilities."""
        visibilities = self._ascending(np.asarray(chunk.visibilities, np.complex64))
        weights = self._ascending(np.asarray(chunk.weights, np.float32))
        for bundle in self._bundles:
            bundle.fill(visibilities, weights)

    def weight_on_grid(self, weights: NDArray[np.float32]) -> float:
        if weights.shape[1] == 1:
            return float((weights[:, 0] * self._on_grid).sum())
        inside = np.arange(self.shape[1]) < self._on_grid[:, None]
        return float(self._ascending(weights).sum(dtype=np.float64, where=inside))

    def spill(self, out: NDArray[np.complex64]) -> NDArray[np.complex64]:
        """Set all of `out`, [row, channel], to the degridded values: the adjoint of `fill`."""
        visibilities = out if self._order is None else np.empty_like(out)
        covered = sum(
            visibilities[0, each.channels].size * len(each.rows) for each in self._bundles
        )
        if covered < out.size:
            visibilities.fill(0)
        for bundle in self._bundles:
            bundle.spill(visibilities)
        if self._order is not None:
            visibilities.take(np.argsort(self._order), axis=1, out=out)
        return out

    def _ascending(self, array: np.ndarray) -> np.ndarray:
        if self._order is not None and array.shape[1] > 1:
            return array.take(self._order, axis=1)
        return array if array.strides[1] == array.itemsize else np.ascontiguousarray(array)


def _channels_on_grid(
    uvw: NDArray[np.float64], waves: NDArray[np.float64], image: ImageGeometry
) -> NDArray[np.int64]:
    """How many of each row's ascending channels have max(|u|, |v|) * pixel < 1/2."""
    reach = np.maximum(np.abs(uvw[:, 0]), np.abs(uvw[:, 1]))
    counts = np.full(len(uvw), len(waves))
    leaving = np.flatnonzero(reach * waves[-1] * image.pixel >= 0.5)
    counts[leaving] = np.count_nonzero(np.outer(reach[leaving], waves) * image.pixel < 0.5, axis=1)
    return counts


def _group_rows(
    lattice: Lattice,
    uvw: NDArray[np.float64],
    waves: NDArray[np.float64],
    counts: NDArray[np.int64],
) -> Iterator[tuple[NDArray[np.int64], condense.Condenser | None]]:
    """The rows that have samples, grouped by their condenser."""
    plain = counts > 0
    if (
        lattice.condensing_error
        and len(waves) >= condense.MIN_CHANNELS
        and len(uvw) >= condense.MIN_ROWS
    ):
        image = lattice.image
        field = image.size * image.pixel
        whole = np.flatnonzero(counts == len(waves))
        extents = np.abs(uvw[whole]) @ (field, field, 2 * image.depth)
        grades = condense.grade(extents * np.ptp(waves))
        for grade in np.unique(grades):
            found = condense.condenser(waves, int(grade), lattice.condensing_error)
            if found is None:
                break
            rows = whole[grades == grade]
            plain[rows] = False
            yield rows, found
    if plain.any():
        yield np.flatnonzero(plain), None
