"""Summing the density: a gridder sums a unit's patches, and each shard adds those that it owns."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.science.weighting import Weighting
from skyfacet.science.weighting.weight_grid import PATCH, WeightGrid, selected_weights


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
        cells, shards = grid.native_paged_grid(PATCH), grid.shards_per_axis**2
        slots, used = np.zeros(shards * grid.shard_patches, np.int32), 0
        self._sums = np.zeros((0, PATCH**2))
        for chunk in chunks:
            samples = *grid.scaled(chunk.sampling), selected_weights(weighting, chunk)
            touched = cells.pages(*samples)
            new = touched[slots[touched] == 0]
            slots[new] = np.arange(used, used + len(new)) + 1
            used += len(new)
            if used > len(self._sums):
                self._sums.resize((used * 5 // 4, PATCH**2), refcheck=False)
            cells.add(*samples, slots, self._sums)
            self.tally += chunk.tally
        self._sums.resize((used, PATCH**2), refcheck=False)
        self._patches = np.flatnonzero(slots)
        self._rows = slots[self._patches] - 1
        self._edges = np.searchsorted(self._patches, np.arange(shards + 1) * grid.shard_patches)

    @property
    def nbytes(self) -> int:
        return self._sums.nbytes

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
