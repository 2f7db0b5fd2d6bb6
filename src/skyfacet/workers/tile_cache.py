"""The model and residual that stay in a facet worker from one step of a run to the next.

Each is the checked copy of a tile that is durable in the store, and is found by that tile's name
and checksum. So it is never stale, no commit knows of it, and it may be given up at any moment.
"""

import threading
from collections import deque
from collections.abc import Callable, Hashable
from typing import Any, NamedTuple, TypeVar
from weakref import WeakValueDictionary

from skyfacet.operations.base import CachedAs, Job
from skyfacet.operations.shapes import PerFacet
from skyfacet.state.images import Region, Tile, TilePixels
from skyfacet.store import Ref

T = TypeVar("T")


class CacheKey(NamedTuple):
    """The key of a cached tile: its run, its facet, and which plane of model or residual it is.

    The run's plan has memory for it wherever the facet is resident.
    """

    run: str
    facet: int
    cached_as: CachedAs
    plane: int = 0


class TileCache:
    """One facet worker's cache of model and residual tiles, for all runs."""

    def __init__(self, spare_bytes: int = 0) -> None:
        """`spare_bytes` are for what is `remembered`, for which no plan has memory."""
        self._spare_bytes = spare_bytes
        self._remembered: dict[tuple[str, Hashable], tuple[Any, int]] = {}  # the latest used last
        self._turns = WeakValueDictionary[Hashable, threading.Lock]()
        self._tiles: dict[CacheKey, Tile] = {}
        self._ended: deque[str] = deque(maxlen=1000)  # a cancelled run may still finish a facet
        self._lock = threading.Lock()

    def keep(
        self, job: Job, facet: int, cached_as: CachedAs | None, tile: Tile, plane: int = 0
    ) -> None:
        """Cache a facet's new tile in place of its last, if the run has cleaning still to do."""
        with self._lock:
            if keeps_tiles(job) and cached_as and job.run not in self._ended:
                self._tiles[CacheKey(job.run, facet, cached_as, plane)] = tile

    def turn_at(self, name: Hashable) -> threading.Lock:
        """Return the lock by which threads that want the same thing let one of them fetch it."""
        with self._lock:
            return self._turns.setdefault(name, threading.Lock())

    def remembered(self, run: str, name: Hashable, size: int, make: Callable[[], T]) -> T:
        """Return what `make` gave for this name before, if its `size` in bytes was to spare."""
        if size > self._spare_bytes:
            return make()
        with self.turn_at(key := (run, name)):
            with self._lock:
                known = self._remembered.pop(key, None)
            value: T = known[0] if known else make()
            with self._lock:
                if run not in self._ended:
                    self._remembered[key] = value, size
                while sum(each for _, each in self._remembered.values()) > self._spare_bytes:
                    del self._remembered[next(iter(self._remembered))]
        return value

    def forget(self, run: str) -> None:
        """Drop the cached tiles of a run that has ended."""
        with self._lock:
            self._ended.append(run)
            self._remembered = {key: e for key, e in self._remembered.items() if key[0] != run}
        self.give_up(lambda cache_key: cache_key.run == run)

    def give_up(self, chosen: Callable[[CacheKey], bool]) -> None:
        with self._lock:
            self._tiles = {key: tile for key, tile in self._tiles.items() if not chosen(key)}

    def cut(self, ref: Ref, part: Region) -> TilePixels | None:
        """Return a region of a tile if that tile is cached, or else None."""
        with self._lock:
            tile = next((each for each in self._tiles.values() if each.ref == ref), None)
        return tile.stored[part] if tile else None


def keeps_tiles(job: Job) -> bool:
    """Tell whether a job's tiles are wanted by a later step, or by its own facets' neighbours."""
    operation = job.operation
    return job.caches_tiles or (isinstance(operation, PerFacet) and operation.READS_CACHED_TILES)
