"""The grid on which the density of samples is measured, and their weights are set.

It is WSClean's. For an image of N pixels of d radians it has K cells across, N padded by a fifth.
A sample is mirrored into v >= 0, and then lies in the cell

    x = floor(u K d + K/2)      y = floor(v K d)

A cell's density D is the sum of the weights in it.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.science.weighting import Weighting
from skyfacet.science.weighting._native import PATCH, PagedGrid

PADDING = 1.2

LARGEST_TILE = 256
"""Cells along the side of a tile, the part that is stored and read."""


@dataclass(frozen=True)
class WeightGrid:
    """The uv grid for imaging weights, covering v >= 0, in tiles that are shared among shards.

    Cells are numbered by shard, tile, patch and then place, so each of those is a run of numbers.
    """

    image: ImageGeometry
    shards_per_axis: int

    @property
    def cells_along_u(self) -> int:
        """The number of cells along u. There are half as many along v."""
        return math.ceil(math.ceil(self.image.size * PADDING) / 4) * 4

    @property
    def tile_count(self) -> int:
        return math.prod(self._cell_number_radixes[:4])

    @property
    def tile_cells(self) -> int:
        return math.prod(self._cell_number_radixes[4:])

    @property
    def shard_shape(self) -> tuple[int, int]:
        """The shape of one shard's array, as (tiles, cells in a tile)."""
        return math.prod(self._cell_number_radixes[2:4]), self.tile_cells

    @property
    def shard_patches(self) -> int:
        return math.prod(self._cell_number_radixes[2:6])

    @property
    def tile_side(self) -> int:
        return self._cell_number_radixes[4] * PATCH

    def page_terms(self, side: int) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Number the patches or tiles of this side: page (y, x) is by_y[y] + by_x[x]."""
        terms = []
        for axis, length in enumerate((self.cells_along_u // 2, self.cells_along_u)):
            shards, tiles, patches, places = self._cell_number_radixes[axis::2]
            corners = np.arange(0, length, side)
            tile, shard, *rest = np.unravel_index(corners, (tiles, shards, patches, places))
            digits = [np.zeros(len(corners), np.intp)] * 8
            digits[axis::2] = shard, tile, *rest
            terms.append(np.ravel_multi_index(digits, self._cell_number_radixes) // side**2)
        return terms[0], terms[1]

    def native_tiles(self) -> PagedGrid:
        """Make the native view of the grid, whose pages are its tiles."""
        return PagedGrid(*self.page_terms(self.tile_side), self.tile_side, self.cells_along_u)

    def in_rows(self, tile: NDArray[np.floating]) -> NDArray[np.floating]:
        """Rearrange a tile's values from patch after patch to row after row."""
        return tile.reshape(self._cell_number_radixes[4:]).swapaxes(1, 2).ravel()

    def scaled(self, sampling: Sampling) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return each row's uvw in metres, and each channel's scale in grid cells per metre."""
        return sampling.uvw, sampling.frequencies * (
            self.cells_along_u * self.image.pixel / SPEED_OF_LIGHT
        )

    def squared_distances(self, tile: int) -> NDArray[np.float64]:
        """Return u^2 + v^2, in wavelengths squared, at the corner of each cell of a tile."""
        shard_y, shard_x, y, x = np.unravel_index(tile, self._cell_number_radixes[:4])
        places = np.arange(self._cell_number_radixes[4] * PATCH).reshape(-1, PATCH)
        v = (y * self.shards_per_axis + shard_y) * places.size + places
        u = (x * self.shards_per_axis + shard_x) * places.size + places - self.cells_along_u // 2
        squares = v[:, None, :, None] ** 2 + u[None, :, None, :] ** 2
        return squares.ravel() / (self.cells_along_u * self.image.pixel) ** 2

    @property
    def _cell_number_radixes(self) -> tuple[int, ...]:
        """The radixes of a cell's number: shards, tiles, patches and places, each along y and x."""
        shards = self.shards_per_axis
        tiles = math.ceil(self.cells_along_u / 2 / shards / LARGEST_TILE)
        patches = math.ceil(self.cells_along_u / 2 / shards / tiles / PATCH)
        return shards, shards, tiles, 2 * tiles, patches, patches, PATCH, PATCH


def selected_weights(weighting: Weighting, chunk: Chunk) -> NDArray[np.float32]:
    """Return a chunk's weights, with 0 for baselines whose length in metres is out of range."""
    least, most = weighting.uvw_range
    if (least, most) == (0, math.inf):
        return np.ascontiguousarray(chunk.weights)
    lengths = np.linalg.norm(chunk.sampling.uvw, axis=1, keepdims=True)
    return np.multiply(chunk.weights, (least <= lengths) & (lengths <= most), order="C")
