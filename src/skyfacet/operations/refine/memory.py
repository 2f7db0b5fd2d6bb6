"""The memory for applying a chain of gains, and for its refinement in `refine`."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Self

from skyfacet.data.sky import ImageGeometry
from skyfacet.data.spectra import MAX_TERMS
from skyfacet.operations.invert import INTERVAL_AXES_BYTES
from skyfacet.operations.refine.dealing import MOST_HANDED_OVER, may_be_handed_over
from skyfacet.planning.memory import MIB
from skyfacet.planning.request import LargestChunk, OperationMemory
from skyfacet.science.calibration import (
    MAX_OUTSIDE,
    USUAL_BANDPASS_BINS,
    Refinement,
    SolutionIntervals,
)
from skyfacet.science.calibration.gains.gain_table import BLOCK_ROWS, BLOCK_SAMPLES, chain_dtype
from skyfacet.science.calibration.samples import SAMPLE, SAMPLES
from skyfacet.science.calibration.screens.cells import CELLS_BYTES
from skyfacet.science.calibration.screens.modes import MODES
from skyfacet.science.calibration.screens.sky import MOST_PIXELS
from skyfacet.science.calibration.screens.sums import COLUMNS
from skyfacet.science.calibration.screens.table import ROWS_AT_ONCE, tile_cache_bytes
from skyfacet.science.calibration.screens.taps import Effects, Gradients, batch_bytes
from skyfacet.science.calibration.solving.antenna_sums import (
    blocks_of_shard,
    columns_for,
    time_blocks,
)
from skyfacet.science.calibration.solving.connections import bits_per_interval
from skyfacet.state.gain_tiles import AHEAD_BYTES
from skyfacet.state.gains import CHAIN_CACHE_BYTES

SEARCH_BYTES = 256 * MIB
"""The memory for the coarse image in which sources outside the image are looked for."""

_OTHER_SEARCHES_BYTES = 256 * MIB  # for lines and for changes, beside the search for sources
_MANY_ANTENNAS = 64

_SMALL_SUMS = 16 * MIB  # a refinement's sums that every unit can hold whole
_LISTED_SKY_BYTES = 4 * (2 + MAX_TERMS) * MOST_PIXELS
_POINT_BYTES = 192  # of a screen's sky, while it is made ready or is sorted for a frame
_RAY_BYTES = 4096  # for each row: its antennas' screens, and its own in a few pieces of the band


def searches_side_by_side(intervals: SolutionIntervals) -> bool:
    """Return whether a refinement's searches run at once, which a small array does not repay."""
    return len(intervals.antennas) >= _MANY_ANTENNAS


@dataclass(frozen=True)
class ChainSize(OperationMemory):
    """The dimensions of a chain of gains, and so the memory for applying it."""

    intervals: SolutionIntervals
    directions: int  # the most that it may come to have, inside and outside the image
    screens: bool = False  # whether it may come to have any
    bins: int = USUAL_BANDPASS_BINS  # at least those of its bandpass

    @classmethod
    def of(
        cls,
        intervals: SolutionIntervals,
        refinements: Iterable[Refinement],
        start: Self | None = None,
        bins: int = 0,
    ) -> Self:
        """Return the size that a chain can reach by these refinements, from one of size `start`."""
        refinements = list(refinements)
        inside = max((each.directions for each in refinements), default=0)
        regions = len({region.name for each in refinements for region in each.regions})
        searches = regions or any(each.search for each in refinements)
        return cls(
            intervals,
            (start.directions if start else 0) + inside + regions + bool(searches) * MAX_OUTSIDE,
            bool(start and start.screens) or any(each.screens for each in refinements),
            max(bins, start.bins if start else USUAL_BANDPASS_BINS),
        )

    @property
    def table_bytes(self) -> int:
        """The most bytes of the stored table, with its bandpass and its screens."""
        return self.chain_bytes + self.screens * (self._screen_bytes + _LISTED_SKY_BYTES)

    @property
    def _screen_bytes(self) -> int:
        return 4 * MODES * self.intervals.solutions

    @property
    def chain_bytes(self) -> int:
        """Those without the screens."""
        bandpass = 8 * self.bins * len(self.intervals.antennas)
        return self.intervals.solutions * chain_dtype(self.directions).itemsize + bandpass

    def gridder_bytes(self, image: ImageGeometry, chunk: LargestChunk) -> int:
        block = 48 * min(chunk.samples, BLOCK_SAMPLES) + 512 * chunk.channels * self.directions
        block += min(chunk.rows, BLOCK_ROWS) * 256 * (1 + self.directions)
        tiles = tile_cache_bytes(self.intervals)
        screened = min(self.chain_bytes, tiles) + min(self._screen_bytes, tiles)
        screened += _sky_bytes(image) + 16 * chunk.samples + _batches_bytes(image, chunk)
        kept = max(min(self.chain_bytes, CHAIN_CACHE_BYTES), self.screens * screened)
        return block + kept + self._rereading_bytes

    @property
    def _rereading_bytes(self) -> int:
        """Those for flags and for tiles on their way, if its caches may not hold all the tiles."""
        room = tile_cache_bytes(self.intervals) if self.screens else CHAIN_CACHE_BYTES
        largest = max(self.chain_bytes, self.screens * self._screen_bytes)
        flags = self.intervals.solutions // 8 + 256 * len(self.intervals)
        return (3 * AHEAD_BYTES + flags) * (2 * largest > room)  # some tiles are half empty


@dataclass(frozen=True)
class SearchingMemory(OperationMemory):
    """The memory for gathering a sample of the data, and for looking for sources in it."""

    def finishing_bytes(self) -> int:
        return SEARCH_BYTES + 6 * SAMPLES * SAMPLE.itemsize


@dataclass(frozen=True)
class RefiningMemory(OperationMemory):
    """The memory for refining a chain, besides that for applying it."""

    chain: ChainSize
    counts_baselines: bool = False  # for which it keeps `Connections`

    def gridder_bytes(self, image: ImageGeometry, chunk: LargestChunk) -> int:
        outbox = 4 * (self._slow_bytes + self._has_small_sums * self._fast_bytes)
        along_rows = self._solution_bytes * (chunk.rows + 8 * min(chunk.rows, BLOCK_ROWS))
        return outbox + along_rows + 4 * self.chain.intervals.solutions

    def term_bytes(self, chunk: LargestChunk) -> int:
        sums = 0 if self._has_small_sums else 2 * (8 + self._solution_bytes)  # for two antennas
        sums -= bool(sums) * self.chain.screens * 8 * (COLUMNS + 2)  # a row is in only one half
        return sums + 24 * self.counts_baselines  # a mark, and two copies while they are sorted

    def term_bytes_for_one_facet(self, facets: int) -> float:
        """A unit has at most one sum for each of the facet's solutions."""
        intervals = self.chain.intervals
        blocks = time_blocks(intervals)
        times = math.ceil(len(blocks) / facets) * max(map(len, blocks))
        each = len(intervals.antennas) * (8 + self._solution_bytes) + 8 * self._baselines
        return times * each + self._slow_bytes

    def shard_bytes(self, facets: int) -> int:
        intervals = self.chain.intervals
        times = sum(map(len, blocks_of_shard(intervals, 0, facets)))
        each = 2 * self._fast_bytes // len(intervals) + self._baselines // 2
        return (times + len(time_blocks(intervals)) // facets) * each

    def finishing_bytes(self) -> int:
        """That is for one block of intervals, with what only the last facet holds."""
        intervals, directions = self.chain.intervals, self.chain.directions
        solutions = len(time_blocks(intervals)[-1]) * len(intervals.antennas)
        fitting = (
            solutions * (4000 + 500 * directions + 8000 * self.chain.screens)
            + 12 * self._slow_bytes
        )
        fitting += solutions * 2 * self._solution_bytes  # a copy of its sums, without flares
        fitting += 10 * self._baselines
        if may_be_handed_over(intervals, directions=0):
            fitting += min(2 * self._fast_bytes, MOST_HANDED_OVER)
        searching = SearchingMemory().finishing_bytes()
        searching += searches_side_by_side(intervals) * _OTHER_SEARCHES_BYTES
        searching *= bool(directions)
        old = min(self.chain.chain_bytes, 2 * solutions * chain_dtype(directions).itemsize)
        return INTERVAL_AXES_BYTES + max(fitting, searching) + old

    @property
    def _baselines(self) -> int:
        """Those that are counted in each interval."""
        return self.counts_baselines * bits_per_interval(len(self.chain.intervals.antennas))

    @property
    def _solution_bytes(self) -> int:
        return 4 * columns_for(self.chain.directions) + self.chain.screens * 8 * (COLUMNS + 2)

    @property
    def _fast_bytes(self) -> int:
        """The bytes of a unit's sums, if it touched every solution."""
        return self.chain.intervals.solutions * self._solution_bytes

    @property
    def _has_small_sums(self) -> bool:
        return self._fast_bytes <= _SMALL_SUMS

    @property
    def _slow_bytes(self) -> int:
        return 24 * self.chain.bins * len(self.chain.intervals.antennas)


def _sky_bytes(image: ImageGeometry) -> int:
    """Return the memory for the points and the cells of one `ScreenedSky`."""
    return CELLS_BYTES + _POINT_BYTES * min(image.size**2, MOST_PIXELS)


def _batches_bytes(image: ImageGeometry, chunk: LargestChunk) -> int:
    """That is for one of effects and one of gradients, each of which may overrun by a chunk."""
    batches = round((Effects.SHARE + Gradients.SHARE) * batch_bytes(image))
    return batches + 2 * _RAY_BYTES * min(chunk.rows, ROWS_AT_ONCE)
