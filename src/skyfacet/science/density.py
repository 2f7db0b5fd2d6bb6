"""Summing the density: a gridder sums a unit's patches, and each shard adds those that it owns."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import Chunk, Sampling, Tally
from skyfacet.science.weight_grid import PATCH, WeightGrid, selected_weights
from skyfacet.science.weighting import Weighting


class Patches(NamedTuple):
    """One unit's contribution to one shard."""

    places: NDArray[np.intp]  # in the shard, all different
    sums: NDArray[np.float64]  # [patch, cell]


class DensityUnit:
    """Takes its chunks one at a time, and keeps only the patches that they touch."""

    def __init__(self, grid: WeightGrid, weighting: Weighting, chunks: Iterable[Chunk]) -> None:
        self._grid = grid
        self.tally = Tally()
        # Each patch's row of the sums. Row 0 is never sent: it takes what has no weight.
        rows = np.zeros(grid.shards_per_axis**2 * grid.shard_patches, np.int32)
        self._sums, self._used = np.zeros((1, PATCH**2)), 1
        for chunk in chunks:
            self._add(chunk.sampling, selected_weights(weighting, chunk), rows)
            self.tally += chunk.tally
        self._sums.resize((self._used, PATCH**2), refcheck=False)
        self._patches = np.flatnonzero(rows)
        self._rows = rows[self._patches]
        starts = np.arange(grid.shards_per_axis**2 + 1) * grid.shard_patches
        self._edges = np.searchsorted(self._patches, starts)

    @property
    def nbytes(self) -> int:
        return self._sums.nbytes

    @property
    def largest_cut_bytes(self) -> int:
        return int(np.diff(self._edges).max()) * self._sums[0].nbytes

    def cut(self, shard: int) -> Patches:
        own = slice(*self._edges[shard : shard + 2])
        return Patches(self._patches[own] % self._grid.shard_patches, self._sums[self._rows[own]])

    def _add(
        self, sampling: Sampling, weights: NDArray[np.float32], rows: NDArray[np.int32]
    ) -> None:
        for cells in self._grid.locate(sampling):
            block = np.multiply(weights[cells.rows], cells.inside, dtype=np.float64).ravel()
            patches, places = np.divmod(self._grid.numbers(cells).ravel(), PATCH**2)
            found = rows.take(patches)
            if len(new := np.unique(patches[(found == 0) & (block > 0)])):
                rows[new] = np.arange(self._used, self._used + len(new))
                self._used += len(new)
                if self._used > len(self._sums):
                    self._sums.resize((self._used * 5 // 4, PATCH**2), refcheck=False)
                found = rows.take(patches)
            np.add.at(self._sums.ravel(), places + found * np.intp(PATCH**2), block)


class DensityShard:
    """One shard of the density in the making. `sums` is the result of an earlier `fold`."""

    def __init__(self, grid: WeightGrid, sums: NDArray[np.float64] | None = None) -> None:
        self._sums = np.zeros(grid.shard_shape) if sums is None else sums.copy()

    def add(self, _: object, contributions: Sequence[Patches]) -> None:
        for places, sums in contributions:
            self._sums.reshape(-1, PATCH**2)[places] += sums

    def fold(self) -> NDArray[np.float64]:
        """All that was added, as [tile, cell]. Later calls change the same array."""
        return self._sums
