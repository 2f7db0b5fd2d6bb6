"""Summing the density: a gridder sums a unit's patches, and each shard adds those that it owns."""

from collections.abc import Iterable
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.data.sparse import SparseFloats
from skyfacet.science.weighting import Weighting
from skyfacet.science.weighting._native import PATCH, add_weights
from skyfacet.science.weighting.weight_grid import WeightGrid, selected_weights

_MORE_PATCHES = 256  # beyond a quarter more, whenever a unit has too few
_CELLS_AT_ONCE = 32


class SparsePatches(NamedTuple):
    """`DensityPatches` without their empty cells."""

    places: NDArray[np.intp]
    sums: SparseFloats

    def add_to(self, shard: NDArray[np.float64]) -> None:
        self.sums.add_to(shard.reshape(-1, PATCH**2), self.places)


class DensityPatches(NamedTuple):
    """The patches of summed weights that one work unit sends to one shard of the density."""

    places: NDArray[np.intp]  # in the shard, all different
    sums: NDArray[np.float64]  # [patch, cell]

    def add_to(self, shard: NDArray[np.float64]) -> None:
        shard.reshape(-1, PATCH**2)[self.places] += self.sums

    def __reduce__(self) -> tuple[Any, ...]:
        """Travel as `SparsePatches` if most cells are empty, as between a large array's tracks."""
        if 2 * np.count_nonzero(self.sums != 0) > self.sums.size:
            return DensityPatches, tuple(self)
        return SparsePatches, (self.places, SparseFloats.of(self.sums))


class DensityUnit:
    """The weights of one work unit's chunks, summed in the patches of the uv grid that
    they touch.
    """

    def __init__(self, grid: WeightGrid, weighting: Weighting, chunks: Iterable[Chunk]) -> None:
        self.tally = Tally()
        by_y, by_x = grid.page_terms(PATCH)
        slots, used = np.zeros(1 + len(by_y) * len(by_x), np.int32), 1
        numbers, self._sums = np.zeros(1, np.int32), np.zeros((1, PATCH**2))
        for chunk in chunks:
            self.tally += chunk.tally
            (uvw, scales), weights = grid.scaled(chunk.sampling), selected_weights(weighting, chunk)
            cells, done = grid.cells_along_u, 0
            while True:
                used, done = add_weights(
                    uvw, scales, weights, cells, slots, numbers, self._sums, used, done
                )
                if done == chunk.visibilities.size:
                    break
                numbers.resize(len(numbers) * 5 // 4 + _MORE_PATCHES, refcheck=False)
                self._sums.resize((len(numbers), PATCH**2), refcheck=False)
        self._sums.resize((used, PATCH**2), refcheck=False)
        y, x = np.divmod(numbers[1:used] - 1, len(by_x))
        patches = by_y[y] + by_x[x]
        order = patches.argsort()
        patches, in_order = patches[order], self._sums[1:]
        for first in range(0, PATCH**2, _CELLS_AT_ONCE):  # a plan has no memory for a copy
            some = slice(first, first + _CELLS_AT_ONCE)
            in_order[:, some] = in_order[order, some]
        edges = patches.searchsorted(np.arange(grid.shards_per_axis**2 + 1) * grid.shard_patches)
        self.by_shard = [
            DensityPatches(patches[start:stop] % grid.shard_patches, in_order[start:stop])
            for start, stop in pairwise(edges)
        ]


class DensityShard:
    """One worker's share of the grid of summed weights, while it is being accumulated.

    `sums` is the result of an earlier `current_sums`.
    """

    def __init__(self, grid: WeightGrid, sums: NDArray[np.float64] | None = None) -> None:
        self._sums = np.zeros(grid.shard_shape) if sums is None else sums.copy()

    def add(self, patches: DensityPatches | SparsePatches) -> None:
        patches.add_to(self._sums)

    def current_sums(self) -> NDArray[np.float64]:
        """Return the weights that have been summed so far, as [tile, cell].

        Later calls change the same array.
        """
        return self._sums
