"""W-towers: from the samples in one subgrid to its image, and back.

Samples are gridded onto layers of w. The subgrid's image is the sum over its layers k of

    exp(2 pi i height(k) z(X, Y)) * (the 2-D transform of layer k),

at `order` points in each quantum of the padded facets, with heights measured from its w-plane.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform import _native
from skyfacet.transform._native import TILE
from skyfacet.transform.layout import Band, Layout, Subgrid

Image = NDArray[np.complex128]

MAX_TO_SORT = 2**49
"""Tracks times the tiles and slabs of their box: a run's place and track share one word."""


@dataclass(frozen=True)
class Tower:
    """The smallest box of tiles and slabs around one subgrid's samples."""

    subgrid: Subgrid
    tiles_u: range
    tiles_v: range
    slabs: range
    edges: NDArray[np.int64]  # [tile of u, slab]: where its runs start, and where the last end


def largest_tower(layout: Layout) -> tuple[Subgrid, range, range]:
    """Its subgrid, and its tiles along u and v."""
    u, v = (
        range(min(layout.high[axis] // TILE - layout.low[axis] // TILE + 1, layout.subgrid_tiles))
        for axis in range(2)
    )
    slabs = range(layout.low[2], layout.low[2] + layout.plane_slabs)
    return layout.subgrid(0, u, v, slabs), u, v


def scratch_bytes(layout: Layout) -> int:
    """For one group of a tower's layers, before and after its transform along v. A small tower
    touches only the start of it."""
    subgrid, u, v = largest_tower(layout)
    height, width = layout.image_shape(subgrid)
    along_u, along_v = _axes(layout, subgrid, u, v)
    return _native.scratch_bytes(along_u, along_v, width, height, layout.plane_slabs)


def _axes(layout: Layout, subgrid: Subgrid, u: range, v: range) -> list[tuple[int, int, int]]:
    pairs = (u, subgrid.x), (v, subgrid.y)
    return [(tiles.start, len(tiles), layout.period * band.order) for tiles, band in pairs]


class Workspace:
    """Scratch that units may use one after another, since fresh pages cost a tenth of a pass."""

    def __init__(self) -> None:
        self._array = np.empty(0, np.uint8)

    def scratch(self, size: int) -> NDArray[np.uint8]:
        if len(self._array) < size:
            self._array = np.empty(size, np.uint8)
        return self._array


class Towers:
    """Some tracks, sorted into towers: the box around them is cut evenly, and by plane."""

    def __init__(self, layout: Layout, tracks: _native.Tracks, workspace: Workspace | None) -> None:
        self._layout, self._tracks = layout, tracks
        self._towers = list(self._sort()) if tracks.samples else []
        self.subgrids = [tower.subgrid for tower in self._towers]
        self._scratch = (workspace or Workspace()).scratch(scratch_bytes(layout))

    def grid(self, index: int) -> Image:
        image = np.empty(self._layout.image_shape(self.subgrids[index]), np.complex128)
        self._climb(self._tracks.grid, self._towers[index], image)
        return image

    def degrid(self, index: int, image: Image) -> None:
        """Give the tower's samples their values from its image: the adjoint of `grid`."""
        self._climb(self._tracks.degrid, self._towers[index], image)

    def _climb(self, step: Callable[..., None], tower: Tower, image: Image) -> None:
        layout, subgrid = self._layout, tower.subgrid
        z = layout.screen(self._points(subgrid.y), self._points(subgrid.x)).evaluate([1, 0])
        axes = _axes(layout, subgrid, tower.tiles_u, tower.tiles_v)
        height = layout.first_layer_height(tower.slabs[0], subgrid.plane)
        step(self._runs, self._keys_per_slab, tower.edges, *axes, z, height, image, self._scratch)

    def _points(self, band: Band) -> NDArray[np.float64]:
        """The pixel positions at which a subgrid's image is sampled."""
        half = self._layout.covered_quanta * band.order // 2
        return self._layout.middle + np.arange(-half, half) * (self._layout.quantum / band.order)

    def _sort(self) -> Iterator[Tower]:
        layout, tracks = self._layout, self._tracks
        _check_within(layout, tracks)
        u, v, slab = map(np.arange, tracks.low, np.add(tracks.high, 1))
        subgrid_u, tile_u = _share_out(len(u), layout.subgrid_tiles)
        subgrid_v, tile_v = _share_out(len(v), layout.subgrid_tiles)
        plane, in_plane = np.divmod(slab - layout.low[2], layout.plane_slabs)
        digits = [plane - plane[0], subgrid_v, subgrid_u, tile_u, in_plane, tile_v]
        bases = self._sort_runs(digits, axes=[2, 1, 0, 0, 2, 1])
        self._keys_per_slab, shift = bases[5], tracks.key_shift

        # From the first key of a tower to those of each of its strips (tiles of u) and slabs.
        offsets = np.add.outer(np.arange(bases[3]) * bases[4], np.arange(bases[4] + 1)) * bases[5]
        start = 0
        while start < len(self._runs):
            number = (int(self._runs[start]) >> shift) // math.prod(bases[3:])
            keys = offsets.view(np.uint64) + number * math.prod(bases[3:])
            edges = np.searchsorted(self._runs, keys << shift)
            start = edges[-1, -1]
            strips, slabs = np.nonzero(np.diff(edges))
            ends = np.concatenate([edges[strips, slabs], edges[strips, slabs + 1] - 1])
            tiles = (self._runs[ends] >> shift).view(np.int64) % bases[5]

            planes_up, row, column = np.unravel_index(number, bases[:3])
            index = int(plane[0] + planes_up)
            box = (
                _around(u[0] + column * bases[3] + strips),
                _around(v[0] + row * bases[5] + tiles),
                _around(layout.low[2] + index * layout.plane_slabs + slabs),
            )
            edges = edges[strips.min() : strips.max() + 1, slabs.min() : slabs.max() + 2]
            yield Tower(layout.subgrid(index, *box), *box, edges.copy())

    def _sort_runs(self, digits: list[NDArray[np.int64]], axes: list[int]) -> list[int]:
        """Sort by a key with these digits, each a table along one axis. Returns their bases."""
        bases, shift = [int(digit.max()) + 1 for digit in digits], self._tracks.key_shift
        if math.prod(bases) << shift >= 2**64:
            raise OverflowError("a unit has too many rows in too large a box to be sorted")
        tables = [np.zeros(len(digits[axes.index(axis)]), np.uint64) for axis in range(3)]
        for place, (digit, axis) in enumerate(zip(digits, axes, strict=True)):
            tables[axis] += digit.astype(np.uint64) * (math.prod(bases[place + 1 :]) << shift)
        self._runs = self._tracks.cut(*tables)
        self._runs.sort()
        return bases


def _check_within(layout: Layout, tracks: _native.Tracks) -> None:
    """Facets keep only the bins that the plan foresaw, and would silently drop any others."""
    scale = np.array([TILE, TILE, 1])
    if (tracks.low < layout.low // scale).any() or (tracks.high > layout.high // scale).any():
        raise ValueError("the chunks lie outside the footprints that the plan was made from")


def _share_out(tiles: int, most: int) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Each tile's subgrid, and its place in it."""
    return np.divmod(np.arange(tiles), math.ceil(tiles / math.ceil(tiles / most)))


def _around(values: NDArray[np.int64]) -> range:
    return range(values.min(), values.max() + 1)
