"""The grid on which the density of samples is measured, and the weights that follow from it.

It is WSClean's. For an image of N pixels of d radians it has K cells across, N padded by a fifth.
A sample is mirrored into v >= 0, and then lies in the cell

    x = floor(u K d + K/2)      y = floor(v K d)

A cell's density D is the sum of the weights W in it, and a sample's imaging weight is

    natural   W
    uniform   W / D
    Briggs    W / (1 + D (5 10^-R)^2 sum D / sum D^2)

times the taper, and 0 outside the uv limits. Both of those are taken at the cell's corner, and do
not change D. Limits in metres leave rows out altogether, of D too.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import Chunk, Sampling
from skyfacet.science.weighting import Weighting
from skyfacet.sky import SPEED_OF_LIGHT, ImageGeometry

PADDING = 1.2
PATCH = 16
"""Cells along the side of a patch, the least part of the grid that a gridder sums or sends."""

LARGEST_TILE = 256
"""Cells along the side of a tile, the part that is stored and read."""

BLOCK_SAMPLES = 2**16

Indices = NDArray[np.intp]


class Cells(NamedTuple):
    """Where some rows' samples lie, each as [row, channel]."""

    rows: slice
    y: Indices
    x: Indices
    inside: NDArray[np.bool_]  # the others are given some cell at the edge


@dataclass(frozen=True)
class WeightGrid:
    """The half plane v >= 0, cut into tiles that are dealt out to shards like a chessboard.

    Cells are numbered by shard, tile, patch and then place, so each of those is a run of numbers.
    """

    image: ImageGeometry
    shards_per_axis: int

    @property
    def cells(self) -> int:
        """Along u. There are half as many along v."""
        return math.ceil(math.ceil(self.image.size * PADDING) / 4) * 4

    @property
    def tile_cells(self) -> int:
        return self._tile_side**2

    @property
    def shard_shape(self) -> tuple[int, int]:
        """[tile, cell]."""
        return 2 * self._tiles_up**2, self.tile_cells

    @property
    def shard_patches(self) -> int:
        return math.prod(self.shard_shape) // PATCH**2

    def locate(self, sampling: Sampling) -> Iterator[Cells]:
        """A few rows at a time, so that the scratch stays small."""
        count, height = self.cells, self.cells // 2
        per_metre = sampling.frequencies * (count * self.image.pixel / SPEED_OF_LIGHT)
        step = max(1, BLOCK_SAMPLES // len(per_metre))
        for first in range(0, len(sampling.uvw), step):
            rows = slice(first, first + step)
            u, v = sampling.uvw[rows, :2].T
            x, y = np.outer(np.where(v < 0, -u, u), per_metre), np.outer(np.abs(v), per_metre)
            x += height
            inside = (x >= 0) & (x < count) & (y < height)
            if not inside.all():
                x, y = x.clip(0, count - 1), y.clip(0, height - 1)
            yield Cells(rows, y.astype(np.intp), x.astype(np.intp), inside)

    def numbers(self, cells: Cells) -> Indices:
        by_y, by_x = self._numbering
        return by_y.take(cells.y) + by_x.take(cells.x)

    def corners(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """v for each y, and u for each x, in wavelengths."""
        count, field = self.cells, self.cells * self.image.pixel
        return np.arange(count // 2) / field, (np.arange(count) - count // 2) / field

    @property
    def _tiles_up(self) -> int:
        """Of one shard, along v."""
        return math.ceil(self.cells / 2 / self.shards_per_axis / LARGEST_TILE)

    @property
    def _tile_side(self) -> int:
        return math.ceil(self.cells / 2 / self.shards_per_axis / self._tiles_up / PATCH) * PATCH

    @cached_property
    def _numbering(self) -> tuple[Indices, Indices]:
        """A cell's number is the sum of a term in y and a term in x."""
        shards, up, patches = self.shards_per_axis, self._tiles_up, self._tile_side // PATCH
        shape = shards, shards, up, 2 * up, patches, patches, PATCH, PATCH
        numbers = []
        for axis, length in enumerate((self.cells // 2, self.cells)):
            tile, shard, patch, place = np.unravel_index(
                np.arange(length), (shape[2 + axis], shards, patches, PATCH)
            )
            digits = [np.zeros(length, np.intp)] * 8
            digits[axis::2] = shard, tile, patch, place
            numbers.append(np.ravel_multi_index(digits, shape))
        return numbers[0], numbers[1]


@dataclass(frozen=True)
class Density:
    """A summed grid, of which only the tiles that are wanted need be at hand."""

    grid: WeightGrid
    mean: float  # as a sample sees it: sum D^2 / sum D
    tile: Callable[[int], NDArray[np.float32]]

    def at(self, cells: Cells) -> NDArray[np.float32]:
        tiles, places = np.divmod(self.grid.numbers(cells).ravel(), self.grid.tile_cells)
        found = np.empty(len(tiles), np.float32)
        order = np.argsort(tiles.astype(np.min_scalar_type(tiles.max())), kind="stable")
        for start, stop in pairwise([0, *np.flatnonzero(np.diff(tiles[order])) + 1, len(order)]):
            own = order[start:stop]
            found[own] = self.tile(int(tiles[own[0]])).take(places[own])
        return found.reshape(cells.x.shape)


def selected_weights(weighting: Weighting, chunk: Chunk) -> NDArray[np.float32]:
    """The data's weights, with 0 for baselines outside the limits in metres."""
    least, most = weighting.uvw_range
    if (least, most) == (0, math.inf):
        return chunk.weights
    lengths = np.linalg.norm(chunk.sampling.uvw, axis=1, keepdims=True)
    return chunk.weights * ((least <= lengths) & (lengths <= most))


def imaging_weights(
    weighting: Weighting, grid: WeightGrid, density: Density | None, chunk: Chunk
) -> NDArray[np.float32]:
    """[row, channel], or [row, 1] where that is enough."""
    weights = selected_weights(weighting, chunk)
    least, most = weighting.uv_range
    shaped = weighting.taper or (least, most) != (0, math.inf)
    if not (density or shaped):
        return weights
    v, u = grid.corners()
    out = np.empty(chunk.sampling.shape, np.float32)
    for cells in grid.locate(chunk.sampling):
        block = np.multiply(weights[cells.rows], cells.inside, dtype=np.float64)
        if density:
            block /= _divisors(weighting, density.at(cells).astype(np.float64), density.mean)
        if shaped:
            squares = u.take(cells.x) ** 2 + v.take(cells.y) ** 2
            block *= (least**2 <= squares) & (squares <= most * most)
            if weighting.taper:
                block *= np.exp(squares * (-((np.pi * weighting.taper) ** 2) / math.log(16)))
        out[cells.rows] = block
    return out


def _divisors(
    weighting: Weighting, density: NDArray[np.float64], mean: float
) -> NDArray[np.float64]:
    if weighting.scheme == "briggs":
        return 1 + density * ((5 * 10**-weighting.robust) ** 2 / mean)
    return np.where(density > 0, density, 1)  # an empty cell has only samples of no weight
