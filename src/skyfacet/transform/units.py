"""A gridder's share of a pass: some whole chunks, sorted into the towers that they fill."""

import math
from collections.abc import Iterable, Iterator
from fractions import Fraction
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import Chunk, Sampling, Tally
from skyfacet.transform import _native
from skyfacet.transform._native import BEFORE, SUPPORT, TILE
from skyfacet.transform.layout import Layout, Subgrid
from skyfacet.transform.towers import Image, Storey, Tower, degrid_tower, grid_tower
from skyfacet.transform.tracks import ChunkTracks


class _Unit:
    def __init__(self, layout: Layout) -> None:
        self.tally = Tally()
        self._layout = layout
        self._tracks = _native.Tracks(layout.kernel.terms, layout.turns_per_cell)
        self._towers: list[Tower] = []

    @property
    def subgrids(self) -> list[Subgrid]:
        """Those that hold samples, plane by plane."""
        return [tower.subgrid for tower in self._towers]


class InvertUnit(_Unit):
    """Takes its chunks one at a time, and keeps only their condensed samples."""

    def __init__(self, layout: Layout, chunks: Iterable[Chunk]) -> None:
        super().__init__(layout)
        for chunk in chunks:
            part = ChunkTracks(layout, self._tracks, chunk.sampling, chunk.weights.max(axis=1) > 0)
            gridded = Fraction(part.fill(chunk))
            count = math.prod(part.shape)
            self.tally += Tally(1, count, Fraction(chunk.weight_sum), part.off_grid, gridded)
        self._towers = sort_into_towers(layout, self._tracks)

    def grid(self, index: int) -> Image:
        """The image of one subgrid."""
        return grid_tower(self._layout, self._tracks, self._towers[index])


class PredictUnit(_Unit):
    """The adjoint of `InvertUnit`."""

    def __init__(self, layout: Layout, samplings: Iterable[Sampling]) -> None:
        super().__init__(layout)
        self._parts = [ChunkTracks(layout, self._tracks, sampling) for sampling in samplings]
        for part in self._parts:
            self.tally += Tally(1, math.prod(part.shape), off_grid=part.off_grid)
        self._towers = sort_into_towers(layout, self._tracks)
        self._waiting = set(range(len(self._towers)))

    def degrid(self, index: int, image: Image) -> None:
        degrid_tower(self._layout, self._tracks, self._towers[index], image)
        self._waiting.discard(index)

    def visibilities(self) -> Iterator[NDArray[np.complex64]]:
        """[row, channel] for each sampling in turn."""
        if self._waiting:
            raise RuntimeError(f"{len(self._waiting)} subgrids have not been degridded")
        return (part.spill() for part in self._parts)


def sort_into_towers(layout: Layout, tracks: _native.Tracks) -> list[Tower]:
    """Cut the box around the tracks evenly into subgrids, and shrink each to its samples."""
    if not tracks.samples:
        return []
    _check_within(layout, tracks)
    u, v, slab = (
        np.arange(low, high + 1) for low, high in zip(tracks.low, tracks.high, strict=True)
    )
    subgrid_u, tile_u = _share_out(len(u), layout.subgrid_tiles)
    subgrid_v, tile_v = _share_out(len(v), layout.subgrid_tiles)
    plane, in_plane = np.divmod(slab - layout.low[2], layout.plane_slabs)
    storey, in_storey = np.divmod(in_plane, layout.storey_slabs)

    # A run's key has these digits, each of which depends on one axis, and then the run's index.
    digits = [plane - plane[0], subgrid_v, subgrid_u, storey, tile_v, tile_u, in_storey]
    axes = [2, 1, 0, 2, 1, 0, 2]
    bases = [int(digit.max()) + 1 for digit in digits]
    index_bits = tracks.samples.bit_length()
    if math.prod(bases) << index_bits >= 2**64:
        raise OverflowError("a unit is too large to sort")
    tables = [np.zeros(len(along), np.uint64) for along in (u, v, slab)]
    for place, (digit, axis) in enumerate(zip(digits, axes, strict=True)):
        tables[axis] += digit.astype(np.uint64) * (math.prod(bases[place + 1 :]) << index_bits)

    keys, runs = tracks.cut(*tables)
    keys.sort()
    runs = runs.take((keys & (2**index_bits - 1)).view(np.int64))
    keys >>= index_bits

    towers = []
    per_storey, per_tower = math.prod(bases[4:]), math.prod(bases[3:])
    for span in _equal_spans(keys, per_tower):
        tower_keys, tower_runs = keys[span], runs[span]
        distinct = tower_keys[np.r_[True, tower_keys[1:] != tower_keys[:-1]]]
        at = np.unravel_index(distinct.view(np.int64), bases)
        index = int(plane[0] + at[0][0])
        slabs = layout.low[2] + index * layout.plane_slabs + at[3] * layout.storey_slabs + at[6]
        storeys = [
            Storey(tower_runs[of_runs], *_layers_of(slabs[of_keys]))
            for of_runs, of_keys in zip(
                _equal_spans(tower_keys, per_storey),
                _equal_spans(distinct, per_storey),
                strict=True,
            )
        ]
        tiles_v = v[0] + at[1] * bases[4] + at[4]
        tiles_u = u[0] + at[2] * bases[5] + at[5]
        towers.append(_tower(layout, index, tiles_u, tiles_v, slabs, storeys))
    return towers


def _check_within(layout: Layout, tracks: _native.Tracks) -> None:
    """Facets keep only the bins that the plan foresaw, and would silently drop any others."""
    scale = np.array([TILE, TILE, 1])
    if (tracks.low < layout.low // scale).any() or (tracks.high > layout.high // scale).any():
        raise ValueError("the chunks lie outside the footprints that the plan was made from")


def _share_out(tiles: int, most: int) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Each tile's subgrid, and its place in it."""
    return np.divmod(np.arange(tiles), math.ceil(tiles / math.ceil(tiles / most)))


def _equal_spans(keys: NDArray[np.uint64], step: int) -> list[slice]:
    """The spans of sorted keys in which key // step is constant."""
    edges = [0]
    while edges[-1] < len(keys):
        following = (int(keys[edges[-1]]) // step + 1) * step
        edges.append(int(np.searchsorted(keys, np.uint64(following))))
    return [slice(start, stop) for start, stop in pairwise(edges)]


def _layers_of(slabs: NDArray[np.int64]) -> tuple[int, int]:
    return int(slabs.min()) - BEFORE, int(slabs.max()) - BEFORE + SUPPORT - 1


def _tower(
    layout: Layout,
    plane: int,
    u: NDArray[np.int64],
    v: NDArray[np.int64],
    slabs: NDArray[np.int64],
    storeys: list[Storey],
) -> Tower:
    """The smallest tower around the given tiles and slabs."""
    tiles_u, tiles_v = (range(along.min(), along.max() + 1) for along in (u, v))
    reach = np.abs(slabs - layout.plane_height(plane)).max() + 0.5
    y, x = (layout.band(t.start * TILE, t.stop * TILE, reach) for t in (tiles_v, tiles_u))

    first, last = _layers_of(slabs)
    filled = np.zeros((last - first + 1, len(tiles_v)), bool)
    for tap in range(SUPPORT):
        filled[slabs - BEFORE - first + tap, v - tiles_v.start] = True
    starts = filled.argmax(axis=1) * TILE
    stops = (len(tiles_v) - filled[:, ::-1].argmax(axis=1)) * TILE + SUPPORT - 1
    layers = [
        (first + int(k), slice(int(starts[k]), int(stops[k])))
        for k in np.flatnonzero(filled.any(axis=1))
    ]
    return Tower(Subgrid(plane, y, x), tiles_u, tiles_v, storeys, layers)
