"""The model and residual that stay in a facet worker from one step of a run to the next.

Each is the checked copy of a tile that is durable in the store, and is found by that tile's name
and checksum. So it is never stale, no commit knows of it, and it may be given up at any moment.
"""

import threading
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from skyfacet.operations.base import CachedAs, Job, Pixels
from skyfacet.state.images import Region, Tile
from skyfacet.store import Ref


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

    def __init__(self) -> None:
        self._tiles: dict[CacheKey, Tile] = {}
        self._ended: deque[str] = deque(maxlen=1000)  # a cancelled run may still finish a facet
        self._lock = threading.Lock()

    def keep(
        self, job: Job, facet: int, cached_as: CachedAs | None, tile: Tile, plane: int = 0
    ) -> None:
        """Cache a facet's new tile in place of its last, if the run has cleaning still to do."""
        with self._lock:
            if job.caches_tiles and cached_as and job.run not in self._ended:
                self._tiles[CacheKey(job.run, facet, cached_as, plane)] = tile

    def forget(self, run: str) -> None:
        """Drop the cached tiles of a run that has ended."""
        with self._lock:
            self._ended.append(run)
        self.give_up(lambda cache_key: cache_key.run == run)

    def give_up(self, chosen: Callable[[CacheKey], bool]) -> None:
        with self._lock:
            self._tiles = {key: tile for key, tile in self._tiles.items() if not chosen(key)}

    def cut(self, ref: Ref, part: Region) -> Pixels | None:
        """Return a region of a tile if that tile is cached, or else None."""
        with self._lock:
            return next((t.pixels[part] for t in self._tiles.values() if t.ref == ref), None)
