"""What reading the tables of gains costs in a pass, from a replay of one node's units."""

import math
from collections import OrderedDict
from collections.abc import Hashable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from benchmarks.rehearsal.hardware import Hardware
from skyfacet.planning import Plan
from skyfacet.workers.shared_reads import PIECE_BYTES, SHARE_OF_CAP

_REPLAYED_NODES = 3


class Table(NamedTuple):
    """Some objects that a gridder asks for as its chunks go through the observation's times."""

    tiles: int
    tile_bytes: int
    is_kept: bool  # so that the gridder asks for each only once in a pass


class Transfers(NamedTuple):
    """Some messages between workers."""

    pieces: float = 0.0
    nbytes: float = 0.0


class TableTraffic(NamedTuple):
    """What the mean unit of a pass needs of the tables."""

    asked: Transfers = Transfers()  # by its gridder, of its node's facet worker
    fetched: Transfers = Transfers()  # by that, from the pieces' homes
    first_reads: float = 0.0  # the share of the kept tables that its gridder had yet to read


class _Cache:
    """Stands in for what a node keeps, which is whatever was used last."""

    def __init__(self, room: float) -> None:
        self._room, self._sizes = room, OrderedDict[Hashable, int]()

    def misses(self, key: Hashable, size: int) -> bool:
        if key in self._sizes:
            self._sizes.move_to_end(key)
            return False
        self._sizes[key], self._room = size, self._room - size
        while self._room < 0:
            self._room += self._sizes.popitem(last=False)[1]
        return True


def _requests(
    tables: Sequence[Table], plan: Plan, units: Sequence[int], chunks: int
) -> Iterator[tuple[float, int, int]]:
    """Yield the time, the table and the tile of each request by a gridder that has these units.

    The observation's `chunks` are numbered in order of time.
    """
    now, kept = 0.0, set[tuple[int, int]]()
    for unit in units:
        own, seconds = plan.unit(unit).astype(np.int64), float(plan.costs[unit])
        for number, table in enumerate(tables):
            tiles = own * table.tiles // chunks
            for place in np.flatnonzero(np.diff(tiles, prepend=-1)).tolist():
                if (key := (number, int(tiles[place]))) not in kept:
                    yield now + seconds * place / len(own), *key
                if table.is_kept:
                    kept.add(key)
        now += seconds


def table_traffic(tables: Sequence[Table], plan: Plan, hardware: Hardware) -> TableTraffic:
    """Take a few nodes through a whole pass, with units that are drawn at random."""
    if not tables:
        return TableTraffic()
    random, chunks = np.random.default_rng(0), int(plan.chunks.max()) + 1
    shape = _REPLAYED_NODES, hardware.cores, math.ceil(plan.unit_count / hardware.gridders)
    asked, fetched = np.zeros((2, len(tables)))
    for node in random.integers(0, plan.unit_count, shape).tolist():
        cache = _Cache(SHARE_OF_CAP * hardware.caps[1])
        requests = (each for units in node for each in _requests(tables, plan, units, chunks))
        for _, table, tile in sorted(requests):
            asked[table] += 1
            fetched[table] += cache.misses((table, tile), tables[table].tile_bytes)
    tiles, sizes, is_kept = np.transpose(tables)
    each_tile, units = np.c_[np.ceil(sizes / PIECE_BYTES), sizes], math.prod(shape)
    first_reads = asked @ (sizes * is_kept) / max(tiles @ (sizes * is_kept), 1) / units
    moved = (Transfers(*(each @ each_tile / units).tolist()) for each in (asked, fetched))
    return TableTraffic(next(moved), next(moved), float(first_reads))
