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
    is_expected: bool = False  # so that they are read ahead, and stay on the node's disk


class Transfers(NamedTuple):
    """Some messages between workers."""

    pieces: float = 0.0
    nbytes: float = 0.0


class TableTraffic(NamedTuple):
    """What the mean unit of a pass needs of the tables."""

    asked: Transfers = Transfers()  # by its gridder, of its node's facet worker
    fetched: Transfers = Transfers()  # by that, from the pieces' homes
    cached_bytes: float = 0.0  # that it reads from its node's cache, through the page cache
    disk_bytes: float = 0.0  # to fill that cache, and to read each entry once
    wait_seconds: float = 0.0  # with its core held, even if nobody else is being served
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
    read, asked, fetched = counts = np.zeros((3, len(tables)))
    for node in random.integers(0, plan.unit_count, shape).tolist():
        memory, disk = _Cache(SHARE_OF_CAP * hardware.caps[1]), _Cache(math.inf)
        requests = (each for units in node for each in _requests(tables, plan, units, chunks))
        for _, number, tile in sorted(requests):
            table, key = tables[number], (number, tile)
            read[number] += 1
            if hardware.is_remote and (not table.is_expected or disk.misses(key, table.tile_bytes)):
                asked[number] += 1
                fetched[number] += memory.misses(key, table.tile_bytes)
    counts /= math.prod(shape)
    tiles, sizes, is_kept, is_expected = np.transpose(tables)
    pieces = np.ceil(sizes / PIECE_BYTES)
    waits = (asked + 2 * fetched) * pieces * hardware.piece_seconds
    waits += fetched * (hardware.network_latency + sizes / hardware.link)
    return TableTraffic(
        asked=Transfers(float(asked @ pieces), float(asked @ sizes)),
        fetched=Transfers(float(fetched @ pieces), float(fetched @ sizes)),
        cached_bytes=float(read @ (sizes * is_expected)) * hardware.is_remote,
        disk_bytes=2 * float(asked @ (sizes * is_expected)),
        wait_seconds=float(waits @ (1 - is_expected)),
        first_reads=float(read @ (sizes * is_kept) / max(tiles @ (sizes * is_kept), 1)),
    )
