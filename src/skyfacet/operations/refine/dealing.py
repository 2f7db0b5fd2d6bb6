"""Which facets add up which of a refinement's sums, and which then fit them.

Each block of intervals is fitted by one facet, and whatever spans all times by the last. For 2,000
antennas a unit may add 25 MB to a block and 12 MB to the bandpass, which no one worker could take
from every unit. So a facet that fits may have helpers. Each adds up a share of its sums, under a
ledger and checkpoints of its own, and hands that over at the end of the pass.
See journal/dealt-sums.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Self

from skyfacet.operations.base import Job
from skyfacet.science.calibration import GainSolveSetup, Refinement, SolutionIntervals
from skyfacet.science.calibration.gains.chain import BandpassBins
from skyfacet.science.calibration.screens.sums import COLUMNS
from skyfacet.science.calibration.solving.antenna_sums import (
    blocks_of_shard,
    columns_for,
    time_blocks,
)
from skyfacet.state.artifacts import StoredGains

FEW_GAINS = 2**16
"""A facet that has helpers must wait for them, so it has none for a bandpass of no more gains.
Nor has a block, if all the units together add to no more than `_FEW_UNITS` times so many."""

_FEW_UNITS = 32
_FEWEST_HELPERS = 2  # of each fit, since one would hardly repay that wait

MOST_HANDED_OVER = 256 << 20
"""Bytes of the blocks' sums, which pass through the coordinator. Any more make several blocks, and
so reach several facets as it is."""


@dataclass(frozen=True)
class Deal:
    """The parts that the facets take in one refinement.

    Attributes:
        blocks: For each facet, the blocks of intervals that it fits.
        solutions: For each, those whose sums it adds up, as interval x antennas + antenna. A facet
            that fits has the first of its own.
        helpers: For each facet that fits, those that add up the rest of its sums, in their order.
        slow_holders: Those that add up the sums over all times, in their order.
    """

    blocks: Sequence[list[range]]
    solutions: Sequence[range]
    helpers: dict[int, list[int]]
    slow_holders: list[int]

    @classmethod
    def of(
        cls, job: Job, settings: Refinement, solving: GainSolveSetup, old: StoredGains | None
    ) -> Self:
        """Deal by what no fault or move changes, since checkpoints depend on the result."""
        intervals, last = solving.intervals, job.layout.facet_count - 1
        antennas = len(intervals.antennas)
        blocks = [blocks_of_shard(intervals, facet, last + 1) for facet in range(last + 1)]
        times = map(times_of, blocks)
        solutions = [range(each.start * antennas, each.stop * antennas) for each in times]
        shares_slow = settings.bandpass and antennas * len(BandpassBins(solving.bins)) > FEW_GAINS
        helpers = {last: list(range(last))} if shares_slow else {}

        fitters = [*range(len(time_blocks(intervals))), *helpers]
        idle = range(len(time_blocks(intervals)), last)  # the last has its searches to do
        directions = len(old.chain.directions) if old and old.chain else 0
        is_busy = len(solutions[0]) * job.unit_count > _FEW_UNITS * FEW_GAINS
        has_enough = len(idle) >= _FEWEST_HELPERS * len(fitters)
        if is_busy and has_enough and may_be_handed_over(intervals, directions):
            helpers = {facet: list(idle[n :: len(fitters)]) for n, facet in enumerate(fitters)}
            for facet in helpers.keys() - {last}:
                team = facet, *helpers[facet]
                for member, share in zip(team, _cut(solutions[facet], len(team)), strict=True):
                    solutions[member] = share
        return cls(blocks, solutions, helpers, [*helpers.get(last, ()), last])

    def slow_shares(self, size: int) -> list[slice]:
        """Return each facet's part of so many sums over all times."""
        shares = [slice(0, 0)] * len(self.blocks)
        parts = _cut(range(size), len(self.slow_holders))
        for facet, part in zip(self.slow_holders, parts, strict=True):
            shares[facet] = slice(part.start, part.stop)
        return shares

    def held(self, facet: int, antennas: int) -> range:
        """Return the solutions for which a facet needs room: those that it fits or adds up."""
        times = times_of(self.blocks[facet])
        return range(times.start * antennas, times.stop * antennas) or self.solutions[facet]


def may_be_handed_over(intervals: SolutionIntervals, directions: int) -> bool:
    """Return whether the sums of a table are few enough for helpers, even if it has screens."""
    return 8 * (columns_for(directions) + 2 * COLUMNS) * intervals.solutions <= MOST_HANDED_OVER


def times_of(blocks: list[range]) -> range:
    return range(blocks[0].start, blocks[-1].stop) if blocks else range(0)


def _cut(whole: range, count: int) -> list[range]:
    edges = (len(whole) * each // count for each in range(count + 1))
    return [whole[start:stop] for start, stop in pairwise(edges)]
