"""The groups of rows that ingest would make of a simulated observation, found when they are wanted.

`skyfacet.data.ordering` makes every decision. This module only avoids holding all of its answers.
"""

import os
import threading
from collections.abc import Hashable
from dataclasses import dataclass, field
from functools import cached_property, lru_cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.data import ordering
from skyfacet.data.ordering import RowGroups
from skyfacet.simulate.arrays import Tracks

_CACHED_ROWS = 2**24  # in sorted blocks, at 4 bytes each
_CACHED_KEY_RANGES = 2048  # blocks, of up to 100 kB each; a unit of the true run may touch them all
_KEPT_KEY_RANGES = 128  # blocks whose ranges outlast their simulation, for the next pass
_MIN_SINE_OF_ELEVATION = 0.05  # any lower, and a patch of the uv plane is not one of the ground

_sorting = threading.Lock()  # one block at a time, since each sort takes much memory


def _forget_sorts_of_parent() -> None:
    global _sorting
    _sorting = threading.Lock()


os.register_at_fork(after_in_child=_forget_sorts_of_parent)


@dataclass(frozen=True)
class _KeyRanges:
    """The range of sort keys that defines each group of rows in a block, as arrays of [group]."""

    first: NDArray[np.uint32]  # the least and greatest sort key of its rows
    last: NDArray[np.uint32]
    skipped: NDArray[np.uint32]  # rows with the least key that belong to earlier groups
    rows: NDArray[np.uint32]


@dataclass(frozen=True)
class _Known:
    """What sorting has shown, by block."""

    counts: dict[int, int] = field(default_factory=dict)  # of its groups
    key_ranges: dict[int, _KeyRanges] = field(default_factory=dict)


@lru_cache(maxsize=1)
def _known_of(recipe: Hashable) -> _Known:
    """Every pass makes its simulation anew, and would otherwise sort each block to count it."""
    return _Known()


class Blocks:
    """A simulation's rows, divided into blocks of dumps and groups of rows as ingest would do."""

    def __init__(self, tracks: Tracks, frequencies: NDArray[np.float64], recipe: Hashable) -> None:
        """Equal values of `recipe` must mean equal tracks and frequencies."""
        self._tracks, self._frequencies = tracks, frequencies
        each = tracks.rows_per_dump
        self._dumps = ordering.dump_blocks(np.full(tracks.dumps, each), len(frequencies))
        cached_blocks = max(1, _CACHED_ROWS // (each * len(self._dumps[0])))
        self.groups = lru_cache(cached_blocks)(self._sort)
        self._key_ranges = lru_cache(_CACHED_KEY_RANGES)(self._find_key_ranges)
        self._looks_up = (
            len(self._dumps) > cached_blocks
            and len(self._dumps) == tracks.dumps
            and tracks.kept is None
            and np.linalg.det(tracks.projections[:, :, :2]).min() > _MIN_SINE_OF_ELEVATION
        )
        self._known = _known_of(recipe) if self._looks_up else _Known()

    def __len__(self) -> int:
        return len(self._dumps)

    @property
    def working_bytes(self) -> int:
        """A bound on the memory for the tables of baselines, for one sort, and for the caches."""
        rows = max(map(len, self._dumps)) * self._tracks.rows_per_dump
        cached = 4 * min(self._tracks.rows, _CACHED_ROWS)
        if self._looks_up:
            cached = min(len(self), _CACHED_KEY_RANGES) * 16 * len(self._key_ranges(0).rows)
        return 48 * self._tracks.baselines + 56 * rows + cached

    @property
    def group_count(self) -> int:
        return int(self._first_groups[-1])

    def first_group(self, block: int) -> int:
        return int(self._first_groups[block])

    def span(self, block: int) -> range:
        """Return the range of row numbers of a block of dumps."""
        dumps, each = self._dumps[block], self._tracks.rows_per_dump
        return range(dumps.start * each, dumps.stop * each)

    def uvw(self, block: int) -> NDArray[np.float64]:
        """Return the uvw of a block's rows in time order, as [row, 3] in metres."""
        return self._tracks.uvw_of_dumps(self._dumps[block])

    def sorted_afresh(self, block: int) -> tuple[NDArray[np.float64], RowGroups]:
        """Return a block's `uvw` and its groups, without waiting for other threads' sorts."""
        groups = ordering.group_rows(uvw := self.uvw(block), self._frequencies)
        self._known.counts[block] = len(groups)
        return uvw, groups

    def rows(self, group: int) -> NDArray[np.int64]:
        """Return the row numbers of a group, in ascending order."""
        block = int(self._first_groups.searchsorted(group, side="right")) - 1
        return self.rows_in_block(block, group - int(self._first_groups[block]))

    def rows_in_block(self, block: int, group: int) -> NDArray[np.int64]:
        """Return the row numbers of a group that is numbered within its block of dumps."""
        if self._looks_up:
            return self._look_up(block, group)
        return self.span(block).start + self.groups(block)[group]

    @cached_property
    def _first_groups(self) -> NDArray[np.int64]:
        """The number of each block's first group, and lastly the number of groups."""
        return np.cumsum([0, *map(self._count, range(len(self)))])

    def _count(self, block: int) -> int:
        if block not in (counts := self._known.counts):
            counts[block] = len(
                self._key_ranges(block).rows if self._looks_up else self.groups(block)
            )
        return counts[block]

    def _sort(self, block: int) -> RowGroups:
        with _sorting:
            return self.sorted_afresh(block)[1]

    def _find_key_ranges(self, block: int) -> _KeyRanges:
        if block in self._known.key_ranges:
            return self._known.key_ranges[block]
        with _sorting:
            keys = np.sort(ordering.sort_keys(self.uvw(block)))
        edges = ordering.group_edges(keys, self._frequencies)
        first, last = keys[edges[:-1]], keys[edges[1:] - 1]
        skipped = edges[:-1] - keys.searchsorted(first)
        found = _KeyRanges(first, last, skipped.astype(np.uint32), np.diff(edges).astype(np.uint32))
        if block < _KEPT_KEY_RANGES:
            self._known.key_ranges[block] = found
        return found

    def _look_up(self, dump: int, group: int) -> NDArray[np.int64]:
        """Find a group's rows among the few baselines that lie near its cell.

        A unit takes a few chunks from each of many dumps, and sorting each dump again would cost
        far more than generating them.
        """
        ranges = self._key_ranges(dump)
        first, last, skipped = ranges.first[group], ranges.last[group], ranges.skipped[group]
        near = self._tracks.baselines_near(dump, *ordering.cell_around(int(first), int(last)))
        rows = self.span(dump).start + np.sort(near).astype(np.int64)
        keys = ordering.sort_keys(self._tracks.uvw(rows))
        inside = np.flatnonzero((first <= keys) & (keys <= last))
        by_key = rows[inside[np.argsort(keys[inside], kind="stable")]]
        return np.sort(by_key[skipped : skipped + ranges.rows[group]])
