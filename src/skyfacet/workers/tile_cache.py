"""The model and residual that stay in a facet worker from one step of a run to the next.

Each is the checked copy of a tile that is durable in the store, and is found by that tile's name
and checksum. So it is never stale, no commit knows of it, and it may be given up at any moment.
"""

import threading
from collections import deque
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.scheduler.messages import Job, UnreachableError, Worker
from skyfacet.state.images import Region, Tile, assemble, read_tile
from skyfacet.state.records import StepKind, StoredImage
from skyfacet.store import Ref, Store
from skyfacet.workers.peers import MESSAGE_BYTES, FacetHost, PeerCall

Pixels = NDArray[np.floating[Any]]


class CacheKey(NamedTuple):
    """The place of one tile. The run's plan has memory for it wherever the facet is resident."""

    run: str
    facet: int
    kind: StepKind  # "model", or "image" for the residual


class TileCache:
    """Those of one worker, for all runs."""

    def __init__(self) -> None:
        self._tiles: dict[CacheKey, Tile] = {}
        self._ended: deque[str] = deque(maxlen=1000)  # a cancelled run may still finish a facet
        self._lock = threading.Lock()

    def keep(self, job: Job, facet: int, kind: StepKind, tile: Tile) -> None:
        """In the place of the facet's last, if the run has cleaning still to do."""
        with self._lock:
            if job.keeps and kind in ("image", "model") and job.run not in self._ended:
                self._tiles[CacheKey(job.run, facet, kind)] = tile

    def forget(self, run: str) -> None:
        """It has ended."""
        with self._lock:
            self._ended.append(run)
        self.give_up(lambda cache_key: cache_key.run == run)

    def give_up(self, chosen: Callable[[CacheKey], bool]) -> None:
        with self._lock:
            self._tiles = {key: tile for key, tile in self._tiles.items() if not chosen(key)}

    def cut(self, ref: Ref, part: Region) -> Pixels | None:
        """A part of the tile, if it is here."""
        with self._lock:
            return next((t.pixels[part] for t in self._tiles.values() if t.ref == ref), None)


class FacetReader:
    """Gets the pixels in and around a facet: from this worker, else from others, else the store."""

    def __init__(
        self, store: Store, kept: TileCache, job: Job, facet: int, hosts: Mapping[int, Worker]
    ) -> None:
        """`hosts` are those of the facets, as far as they are known."""
        self._store, self._kept, self._job, self._facet = store, kept, job, facet
        self._peers = {other: host for other, host in hosts.items() if host != hosts.get(facet)}
        self.tiles_read = 0
        """From the store."""

    def read(self, kind: StepKind, image: StoredImage, region: Region) -> Pixels:
        by_facet = image.tile == self._job.layout.facet_size and image.dtype == "float32"

        def piece(index: int, ref: Ref, part: Region) -> Pixels:
            if by_facet and (pixels := self._find(index, ref, part)) is not None:
                return pixels
            tile = read_tile(self._store, ref, image.tile, image.dtype)
            self.tiles_read += 1
            if by_facet and index == self._facet:
                self._kept.keep(self._job, index, kind, tile)
            return tile.pixels[part]

        return assemble(image, region, piece)

    def _find(self, facet: int, ref: Ref, part: Region) -> Pixels | None:
        if (host := self._peers.get(facet)) is None:
            return self._kept.cut(ref, part)
        try:
            return PeerCall(host, MESSAGE_BYTES, FacetHost.margin, ref, part).result()
        except UnreachableError:  # which took a while to find, so it is not asked again
            self._peers = {other: peer for other, peer in self._peers.items() if peer != host}
            return None
