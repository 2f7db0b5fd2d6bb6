"""Summing the density: a gridder sums a unit's patches, and each shard adds those that it owns."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.science.weighting import Weighting
from skyfacet.science.weighting._native import PATCH, add_weights
from skyfacet.science.weighting.weight_grid import WeightGrid, selected_weights

_MORE_PATCHES = 256  # beyond a quarter more, whenever a unit has too few


class DensityPatches(NamedTuple):
    """The patches of summed weights that one work unit sends to one shard of the density."""

    places: NDArray[np.intp]  # in the shard, all different
    sums: NDArray[np.float64]  # [patch, cell]


class DensityUnit:
    """The weights of one work unit's chunks, summed in the patches of the uv grid that
    they touch.
    """

    def __init__(self, grid: WeightGrid, weighting: Weighting, chunks: Iterable[Chunk]) -> None:
        self._grid = grid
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
        self._patches, self._rows = patches[order], 1 + order
        firsts = np.arange(grid.shards_per_axis**2 + 1) * grid.shard_patches
        self._edges = np.searchsorted(self._patches, firsts)

    @property
    def nbytes(self) -> int:
        return self._sums[1:].nbytes

    @property
    def largest_cut_bytes(self) -> int:
        return int(np.diff(self._edges).max()) * PATCH**2 * self._sums.itemsize

    def cut(self, shard: int) -> DensityPatches:
        own = slice(*self._edges[shard : shard + 2])
        return DensityPatches(
            self._patches[own] % self._grid.shard_patches, self._sums[self._rows[own]]
        )


class DensityShard:
    """One worker's share of the grid of summed weights, while it is being accumulated.

    `sums` is the result of an earlier `current_sums`.
    """

    def __init__(self, grid: WeightGrid, sums: NDArray[np.float64] | None = None) -> None:
        self._sums = np.zeros(grid.shard_shape) if sums is None else sums.copy()

    def add(self, _: object, contributions: Sequence[DensityPatches]) -> None:
        for places, sums in contributions:
            self._sums.reshape(-1, PATCH**2)[places] += sums

    def current_sums(self) -> NDArray[np.float64]:
        """Return the weights that have been summed so far, as [tile, cell].

        Later calls change the same array.
        """
        return self._sums
