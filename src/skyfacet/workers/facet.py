"""What a facet worker offers to an operation for one facet: reading, writing and threads."""

import secrets
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from contextvars import copy_context
from dataclasses import dataclass, field, replace
from typing import Any, Self

import numpy as np

from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.operations.base import CachedAs, Job, Pixels
from skyfacet.operations.shapes import T, U
from skyfacet.planning.shards import Holding
from skyfacet.scheduler.messages import PeerUnreachableError, WorkAbandonedError, Worker
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import Region, Tile, assemble, padded, read_tile, write_tile
from skyfacet.state.runs import folder
from skyfacet.state.runs.saved_parts import SavedParts
from skyfacet.store import Bytes, Ref, Store, delete_many, write_new
from skyfacet.transform.facets import Spread
from skyfacet.workers.peers import MESSAGE_BYTES, FacetWorkerPeerMethods, PeerCall
from skyfacet.workers.tile_cache import TileCache


@dataclass
class WorkerFacet:
    """A facet worker's implementation of `operations.shapes.Facet`, which documents its methods."""

    store: Store
    job: Job
    index: int
    cache: TileCache = field(default_factory=TileCache)
    spread: Spread = map
    peers: Mapping[int, Worker] = field(default_factory=dict)
    """The hosts of the facets that are on other workers, as far as they are known."""
    threads: Callable[..., Iterable[Any]] = map
    is_wanted: Callable[[], bool] = lambda: True
    tiles_read: int = 0
    shard: int | None = None  # by default, the facet's main one
    awaited: Mapping[int, Any] = field(default_factory=dict)
    parts: SavedParts | None = None
    _written: list[Ref] = field(default_factory=list, init=False)

    @classmethod
    def of_shard(
        cls, store: Store, job: Job, shard: int, cache: TileCache, spread: Spread = map
    ) -> Self:
        """Return the facet as one of its shards sees it. Only a main one has room to keep tiles."""
        is_main = job.shards.holding(shard).is_main
        job = job if is_main else replace(job, caches_tiles=False)
        return cls(store, job, job.shards.facet_of(shard), cache, spread, shard=shard)

    @property
    def holding(self) -> Holding:
        return self.job.shards.holding(self.index if self.shard is None else self.shard)

    def read(
        self, image: StoredImage, region: Region, cache_as: CachedAs, plane: int = 0
    ) -> Pixels:
        by_facet = image.tile == self.job.layout.facet_size and image.dtype == "float32"

        def piece(index: int, ref: Ref, part: Region) -> Pixels:
            if by_facet and (pixels := self._find(index, ref, part)) is not None:
                return pixels
            tile = read_tile(self.store, ref, image.tile, image.dtype)
            self.tiles_read += 1
            if by_facet and index == self.index:
                self.cache.keep(self.job, index, cache_as, tile, plane)
            return tile.pixels[part]

        return assemble(image.plane(plane), region, piece)

    def write_tile(self, pixels: Pixels, plane: int = 0, blanks: bool = False) -> Ref:
        job, side, largest = self.job, self.job.layout.facet_size, np.finfo(np.float32).max
        if not (blanks or -largest <= pixels.min() <= pixels.max() <= largest):  # NaN fails too
            raise BadInputError("The image overflows: flag or rescale the largest visibilities.")
        ref = write_tile(self.store, f"{folder(job.run)}tiles", pixels, side, "float32")
        self._written.append(ref)
        if job.caches_tiles and (cached_as := job.operation.CACHED_AS):
            tile = Tile(ref, padded(pixels, side, "float32"))
            self.cache.keep(job, self.index, cached_as, tile, plane)
        return ref

    def write(self, name: str, *parts: Bytes) -> Ref:
        key = f"{folder(self.job.run)}{name}/{secrets.token_hex(12)}"
        [ref] = write_new(self.store, [key], *parts)
        self._written.append(ref)
        return ref

    def write_all_or_none(self, finish: Callable[[], T]) -> T:
        """Call `finish`. If the store fails it, delete what it has written, as nobody has seen it.

        In a full store, its first planes would hold the room that the next attempt needs.
        """
        self._written = []
        try:
            return finish()
        except UnavailableError:
            with suppress(UnavailableError):  # the sweep at the run's end will find them
                delete_many(self.store, (ref.key for ref in self._written))
            raise

    def map(self, work: Callable[[T], U], items: Iterable[T]) -> Iterator[U]:
        def if_wanted(item: T) -> U:
            if not self.wanted():
                raise WorkAbandonedError
            return context.copy().run(work, item)

        context = copy_context()  # which names the helpers
        return iter(self.threads(if_wanted, items))

    def saved(self, name: str, work: Callable[[], T]) -> T:
        return self.parts.get(name, work) if self.parts else work()

    def wanted(self) -> bool:
        return self.is_wanted()

    def _find(self, facet: int, ref: Ref, part: Region) -> Pixels | None:
        if (host := self.peers.get(facet)) is None:
            return self.cache.cut(ref, part)
        try:
            return PeerCall(host, MESSAGE_BYTES, FacetWorkerPeerMethods.margin, ref, part).result()
        except PeerUnreachableError:  # which took a while to find, so it is not asked again
            self.peers = {other: peer for other, peer in self.peers.items() if peer != host}
            return None
