"""Density: the sum of the weights in each cell of the uv plane, for uniform and Briggs weights.

The grid is cut into as many shards as there are facets, and each facet holds one.
"""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Dataset, Input, Job, PassResults, Result
from skyfacet.operations.contributions import FacetShare, Gridding
from skyfacet.operations.regions import regional_gains
from skyfacet.operations.shapes import Accumulator, Facet, Reduce
from skyfacet.operations.unit import Unit
from skyfacet.planning.memory import MIB
from skyfacet.planning.request import LargestChunk, OperationMemory
from skyfacet.science.calibration.gains.gain_table import GainTable
from skyfacet.science.calibration.gains.nightly import NightlyGains
from skyfacet.science.weighting import Weighting, factors
from skyfacet.science.weighting.density import DensityShard, DensityUnit
from skyfacet.science.weighting.weight_grid import LARGEST_TILE, WeightGrid
from skyfacet.state.artifacts import StoredDensity, StoredNights
from skyfacet.state.gains import open_gains
from skyfacet.store import Ref, Store, read_shared

TILE_WRITERS = 8
_TILE_SCRATCH = 4 * MIB
NOTHING_TO_IMAGE = (
    "No unflagged sample lies on the grid: use a smaller pixel scale, or wider uv limits."
)


@dataclass(frozen=True)
class BandDensity:
    """The density by which the channels from one frequency up to the next band's are weighted."""

    lowest: float  # Hz
    density: Input | None


@dataclass(frozen=True, kw_only=True)
class Density(Reduce):
    """The operation that sums the weights in each cell of the uv plane."""

    KIND = "density"
    MAKES = ("density",)
    READS_VISIBILITIES = False

    weighting: Weighting
    gains: Input | None = None  # whose flags take samples away
    may_be_empty: bool = False

    def effort(self, data: Dataset) -> float:
        return data.seconds / 4

    def result_bytes(self, data: Dataset) -> int:
        return 2 * super().result_bytes(data)  # an image may cancel below the rounding of singles

    def grid(self, unit: Unit) -> Gridding:
        chunks = map(unit.cached(self._gain_flags), unit.chunks)
        sums = DensityUnit(_grid_of(unit.job), self.weighting, chunks)
        return Gridding(unit.job.layout, sums.tally, sums=sums.by_shard)

    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        return _ShardSums(facet, DensityShard(_grid_of(facet.job), sums))

    def result(self, gathered: PassResults) -> Result:
        shards: list[_StoredShard] = gathered.parts
        total, squares = sum(each.total for each in shards), sum(each.squares for each in shards)
        if not (total or self.may_be_empty):
            raise BadInputError(NOTHING_TO_IMAGE)
        tiles = tuple(tile for shard in shards for tile in shard.tiles)
        mean = squares / total if total else 1
        scale = factors.scale_for(self.weighting, total / max(gathered.counted[0].visibilities, 1))
        density = StoredDensity(gathered.job.layout.facets_per_axis, mean, tiles, scale, "<f8")
        return Result(gathered.manifest(density=density), {})

    def _gain_flags(self, job: Job, store: Store) -> Callable[[Chunk], Chunk]:
        table = gain_table(self.gains, job, store)
        return table.flag if table else lambda chunk: chunk


@dataclass(frozen=True)
class WeighingMemory(OperationMemory):
    """The memory for imaging weights, or for summing their density.

    A unit's patches of density are no larger than its subgrid images, nor a shard than a facet.
    """

    SHARE_OF_ROOM = 0.1

    def gridder_bytes(self, image: ImageGeometry, chunk: LargestChunk) -> int:
        tiles = min(factors.CACHE_BYTES, 4 * image.size**2) + image.size**2 // 64
        return 8 * chunk.samples + tiles + _TILE_SCRATCH


class _StoredShard(NamedTuple):
    tiles: list[Ref | None]
    total: float  # sum D
    squares: float  # sum D^2


@dataclass(frozen=True)
class _ShardSums:
    facet: Facet
    shard: DensityShard

    def add(self, share: FacetShare) -> None:
        self.shard.add(share.sums)

    def snapshot(self) -> NDArray[np.float64]:
        return self.shard.current_sums().copy()

    def finish(self, tally: Tally) -> _StoredShard:
        sums = self.shard.current_sums()
        if sums.max() > np.finfo(np.float32).max:
            raise BadInputError("The sums of the weights overflow: rescale the weights.")
        with ThreadPoolExecutor(TILE_WRITERS, "tiles") as writers:
            tiles = list(writers.map(self._write, sums))
        return _StoredShard(tiles, float(sums.sum()), float(np.vdot(sums, sums)))

    def _write(self, sums: NDArray[np.float64]) -> Ref | None:
        folder = f"density/{self.facet.index}"
        return self.facet.write(folder, sums.astype("<f8").data.cast("B")) if sums.any() else None


def gain_table(gains: Input | None, job: Job, store: Store) -> GainTable | NightlyGains | None:
    """Open the gains that an input names, if there is one, to correct a job's data."""
    if regional := regional_gains(gains, job, store):
        return regional.common
    found = gains.read(store) if gains else None
    if found and found.nights:
        return _open_nights(found.nights, job, store)
    stored = found and found.gains
    return open_gains(store, stored, job.observation.pointing) if stored else None


def _open_nights(stored: StoredNights, job: Job, store: Store) -> NightlyGains:
    def open_table(number: int) -> GainTable:
        table = gain_table(Input(None, stored.tables[number]), job, store)
        assert isinstance(table, GainTable)
        if table.screens:  # which look ahead through a unit, where other nights may follow
            own = [each for each in stored.nights if each.table == number]
            table.screens.is_own = lambda sampling: any(each.holds(sampling) for each in own)
        return table

    return NightlyGains(stored.nights, open_table, stored.kept)


def common_scale(bands: Sequence[BandDensity], store: Store) -> float:
    """Return the factor in the weights that `open_weigher` gives, which suits the heaviest band."""
    stored = (each.density.read(store).density for each in bands if each.density)
    return min((each.scale for each in stored if each and any(each.tiles)), default=1.0)


def are_rounded(bands: Sequence[BandDensity], store: Store) -> bool:
    """Tell whether an earlier version stored any of these densities, in single precision."""
    stored = (each.density.read(store).density for each in bands if each.density)
    return any(each and each.dtype == "<f4" for each in stored)


def open_weigher(
    weighting: Weighting, bands: Sequence[BandDensity], job: Job, store: Store
) -> Callable[[Chunk], NDArray[Any]]:
    """Return a function that gives a chunk's `imaging_weights`, by each sub-band's density."""
    room = max(factors.CACHE_BYTES // len(bands), 4 * LARGEST_TILE**2)
    means = job, store, room, common_scale(bands, store)
    weighers = [_factors(weighting, each.density, *means).imaging_weights for each in bands]
    if len(bands) == 1:
        return weighers[0]
    lowest = np.array([each.lowest for each in bands])

    def weigh(chunk: Chunk) -> NDArray[Any]:
        places = lowest.searchsorted(chunk.sampling.frequencies, side="right") - 1
        out = np.zeros(chunk.sampling.shape, float if job.keeps_doubles else np.float32)
        for band in np.unique(places):
            out += weighers[band](replace(chunk, weights=chunk.weights * (places == band)))
        return out

    return weigh


def _factors(
    weighting: Weighting,
    density: Input | None,
    job: Job,
    store: Store,
    cache_bytes: int,
    scale: float,
) -> factors.WeightFactors:
    stored = density.read(store).density if density else None
    if stored is None:
        return factors.WeightFactors(weighting, _grid_of(job), None, cache_bytes, job.keeps_doubles)

    def tile(index: int) -> NDArray[np.floating]:
        ref = stored.tiles[index]
        return np.frombuffer(read_shared(store, ref), stored.dtype) if ref else np.zeros(1)

    grid = WeightGrid(job.layout.image, stored.shards_per_axis)
    cells = factors.Density(stored.mean, tile, scale)
    return factors.WeightFactors(weighting, grid, cells, cache_bytes, job.keeps_doubles)


def _grid_of(job: Job) -> WeightGrid:
    return WeightGrid(job.layout.image, job.layout.facets_per_axis)
