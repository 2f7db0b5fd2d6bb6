"""Imaging weights: the data's weights, times a factor for each cell of the weight grid.

With D the density of a cell, its factor is

    natural   1
    uniform   1 / D
    Briggs    1 / (1 + D (5 10^-R)^2 sum D / sum D^2)

times the taper, and 0 outside the uv limits. As in WSClean, both of those are taken at the cell's
corner, and do not change D. Limits in metres leave rows out altogether, of D too.
"""

import math
from collections import OrderedDict
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.science.weighting import Weighting
from skyfacet.science.weighting.weight_grid import WeightGrid, selected_weights

CACHE_BYTES = 48 * 2**20

SMALLEST_MEAN = 1e-30
"""The least mean imaging weight. Near 1e-38, single precision has too few digits left."""

_FAINT, _MOST_OCTAVES = 1e-15, 180  # Briggs weights below the first are raised, by up to the second

_HUGE = 2.0**64
"""A larger factor, which single precision may not hold, is kept divided by minus this."""


class Density(NamedTuple):
    """The sum of the weights in each cell of the uv grid, loaded a tile at a time."""

    mean: float  # as a sample sees it: sum D^2 / sum D
    tile: Callable[[int], NDArray[np.floating]]
    scale: float = 1.0  # by which every factor is multiplied: see `scale_for`


def scale_for(weighting: Weighting, mean_weight: float) -> float:
    """Return a power of two that keeps Briggs weights well within single precision.

    It is 1 for any usual data. No image depends on it, since each is divided by its sum of weights.
    """
    least = mean_weight / (1 + (5 * 10**-weighting.robust) ** 2)  # that their mean can be
    if weighting.scheme != "briggs" or not 0 < least < _FAINT:
        return 1.0
    return 2.0 ** min(round(-math.log2(least)), _MOST_OCTAVES)


def taper_factors(weighting: Weighting, squares: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the factors of any taper, at squared uv distances in wavelengths."""
    return np.exp(squares * (-((np.pi * (weighting.taper or 0)) ** 2) / math.log(16)))


class _CellValues:
    """A number in single precision for each uv cell, computed and cached by tile."""

    def __init__(
        self, grid: WeightGrid, of_tile: Callable[[int], NDArray[np.float64]], cache_bytes: int
    ) -> None:
        self._grid, self._of_tile, self._cells = grid, of_tile, grid.native_tiles()
        self._slots = np.zeros(grid.tile_count, np.int32)
        room = min(max(cache_bytes // (4 * grid.tile_cells), 1), grid.tile_count)
        self._pool = np.empty((room, grid.tile_cells), np.float32)
        self._kept = OrderedDict[int, None]()  # the most recently used last

    def times(self, sampling: Sampling, weights: NDArray[np.float32]) -> NDArray[np.float32]:
        """Return each sample's weight times the number of its cell, as [row, channel]."""
        samples = *self._grid.scaled(sampling), weights
        out = np.zeros(sampling.shape, np.float32)
        # The tiles are nearly always cached already, so the samples are walked only once.
        tiles = self._cells.scale(*samples, self._slots, self._pool, out).tolist()
        missing = [tile for tile in tiles if tile not in self._kept]
        for tile in self._kept.keys() & tiles:
            self._kept.move_to_end(tile)
        for first in range(0, len(missing), len(self._pool)):
            for tile in missing[first : first + len(self._pool)]:
                self._cache_tile(tile)
            self._cells.scale(*samples, self._slots, self._pool, out)
        return out

    def _cache_tile(self, tile: int) -> None:
        values, slot = self._grid.in_rows(self._of_tile(tile)), len(self._kept) + 1
        if slot > len(self._pool):
            oldest, _ = self._kept.popitem(last=False)
            slot, self._slots[oldest] = int(self._slots[oldest]), 0
        self._pool[slot - 1], self._slots[tile] = values, slot
        self._kept[tile] = None


class WeightFactors:
    """The factor by which each uv cell's weights are multiplied.

    With `doubles`, half of the cache holds what rounding takes from the factors.
    """

    def __init__(
        self,
        weighting: Weighting,
        grid: WeightGrid,
        density: Density | None,
        cache_bytes: int = CACHE_BYTES,
        doubles: bool = False,
    ) -> None:
        self._weighting, self._tiles = weighting, _TileFactors(weighting, grid, density)
        room = cache_bytes // (1 + doubles)
        self._factors = _CellValues(grid, self._tiles.as_kept, room)
        self._remainders = _CellValues(grid, self._tiles.remainders, room) if doubles else None

    def imaging_weights(self, chunk: Chunk) -> NDArray[Any]:
        """Return a chunk's imaging weights, as [row, channel], or [row, 1] where that is enough.

        They are in double precision if there are `doubles`, unless single precision is exact.
        """
        weights = selected_weights(self._weighting, chunk)
        if not self._weighting.needs_grid:
            return weights
        out: NDArray[Any]
        if self._remainders:
            used = (weights > 0).astype(np.float32)
            out = np.add(1, self._remainders.times(chunk.sampling, used), dtype=float)
            out *= self._factors.times(chunk.sampling, used)
            out *= weights
        else:
            out = self._factors.times(chunk.sampling, weights)
        if self._tiles.has_huge:
            out[out < 0] *= -_HUGE
        return out


class _TileFactors:
    """The factors of the cells of any tile."""

    def __init__(self, weighting: Weighting, grid: WeightGrid, density: Density | None) -> None:
        self._weighting, self._grid, self._density = weighting, grid, density
        self.has_huge = False

    def as_kept(self, tile: int) -> NDArray[np.float64]:
        factors = self._factors_of_tile(tile)
        if factors.max() > _HUGE:  # uniform weights, in a cell that has next to none
            factors, self.has_huge = np.where(factors > _HUGE, factors / -_HUGE, factors), True
        return factors

    def remainders(self, tile: int) -> NDArray[np.float64]:
        """Return what single precision takes from each, as a share of what it leaves."""
        factors = self.as_kept(tile)
        rounded = factors.astype(np.float32)
        return (factors - rounded) / np.where(rounded, rounded, np.inf)

    def _factors_of_tile(self, tile: int) -> NDArray[np.float64]:
        weighting, squares = self._weighting, self._grid.squared_distances(tile)
        least, most = weighting.uv_range
        factors = ((least * least <= squares) & (squares <= most * most)).astype(np.float64)
        if weighting.taper:
            factors *= taper_factors(weighting, squares)
        if self._density:
            density = self._density.tile(tile).astype(np.float64)
            if weighting.scheme == "briggs":
                factors *= self._density.scale
                factors /= 1 + density * ((5 * 10**-weighting.robust) ** 2 / self._density.mean)
            else:
                factors /= np.where(density > 0, density, np.inf)  # Stokes U may be where I is not
        return factors
