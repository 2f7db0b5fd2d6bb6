"""Telling the store which tiles of a large table of gains a gridder is about to read.

A unit's chunks come from hundreds of intervals, in an order that suits the transform. So if the
table outgrows a gridder's memory, nearly every chunk needs another tile, and would wait for it.
See journal/gains-on-each-node.md.
"""

from collections import deque
from collections.abc import Sequence
from itertools import accumulate, islice

import numpy as np
from numpy.typing import NDArray

from skyfacet.store import Ref, Store, expect_shared

TILES_AHEAD = 3

AHEAD_BYTES = 10 * 2**20
"""The most of the tiles that a gridder has begun to read and not yet taken. Each may have two
copies on its way."""

_READERS = 2  # screens are looked up for a batch of chunks, and then again for each one's sums


class TileOrder:
    """The tiles of one table, and the order in which the unit under way needs them.

    It only saves time: any tile may be read at any moment.

    Args:
        store: The store that has them.
        refs: The tiles, each of some consecutive intervals.
        row_bytes: Those of one interval.
        room: The bytes of the latest tiles that the table keeps.

    Attributes:
        starts: The first interval of each tile, and lastly the number of intervals.
        kept: How many tiles that room holds.
    """

    def __init__(self, store: Store, refs: Sequence[Ref], row_bytes: int, room: int) -> None:
        self._store, self._refs = store, refs
        self.starts = [0, *accumulate(each.size // row_bytes for each in refs)]
        self.kept = room // max((each.size for each in refs), default=1)
        self._latest = deque[int](maxlen=self.kept)
        self._order, self._places = list[int](), [0] * _READERS

    @property
    def is_reread(self) -> bool:
        return len(self._refs) > self.kept

    def expect(self, intervals: NDArray[np.intp]) -> None:
        """Take the intervals that the next unit needs, in their order."""
        tiles = np.searchsorted(self.starts, intervals, side="right") - 1
        self._order = tiles[np.diff(tiles, prepend=-1) != 0].tolist()
        self._places = [0] * _READERS

    def before_reading(self, tile: int) -> None:
        """Name to the store a tile that the table lacks, and the next few that it will lack."""
        if self.is_reread:
            self._latest.append(tile)
            lacking = (each for each in self._after(tile) if each not in self._latest)
            tiles = tile, *islice(lacking, TILES_AHEAD)
            expect_shared(self._store, [self._refs[each] for each in tiles])

    def _after(self, tile: int) -> list[int]:
        """Return what follows a tile, for the reader that would have come to it soonest."""
        rests = [self._order[place:] for place in self._places]
        steps = [(rest.index(tile), reader) for reader, rest in enumerate(rests) if tile in rest]
        if not steps:
            return []
        step, reader = min(steps)
        self._places[reader] += step + 1
        return rests[reader][step + 1 :]
