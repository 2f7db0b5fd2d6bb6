"""What a facet worker offers to an operation for one facet: reading, writing and threads."""

import secrets
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from contextlib import suppress
from contextvars import copy_context
from dataclasses import dataclass, field, replace
from typing import Any, Self

import numpy as np

from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.operations.base import CachedAs, Job, Pixels
from skyfacet.operations.shapes import T, U, is_small
from skyfacet.planning.shards import Holding
from skyfacet.scheduler.messages import PeerUnreachableError, WorkAbandonedError, Worker
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import Region, TilePixels, assemble, read_tile, write_packed_tile
from skyfacet.state.images.middles import write_tile_and_middle
from skyfacet.state.images.packed import step_for
from skyfacet.state.runs import folder
from skyfacet.state.runs.saved_parts import SavedParts
from skyfacet.store import Bytes, Ref, Store, delete_many, write_new
from skyfacet.system.threads import overlapping, side_by_side
from skyfacet.transform.facets import Spread
from skyfacet.workers.peers import MESSAGE_BYTES, FacetWorkerPeerMethods, PeerCall
from skyfacet.workers.tile_cache import CacheKey, TileCache, keeps_tiles

PLANES_AT_ONCE = 4
"""Of a large facet, that are read or written together. A plan has the memory for so many tiles."""

_SUB_BAND_STEP, _WHOLE_BAND_STEP = 2**-4, 2**-10
"""The coarsest steps to which a plane is rounded, over its noise. They take a byte and two. Noise
is measured by medians of the whole band's pixels, which a coarser step would show in."""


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
        self,
        image: StoredImage,
        region: Region,
        cache_as: CachedAs,
        plane: int = 0,
        out: Pixels | None = None,
    ) -> Pixels:
        by_facet = image.tile == self.job.layout.facet_size and image.dtype == "float32"

        def piece(index: int, ref: Ref, part: Region) -> TilePixels:
            if by_facet and index == self.index:
                return self.own_part(ref, part, cache_as, plane)
            key = CacheKey(self.job.run, index, cache_as, plane)
            if by_facet and (pixels := self._from_neighbour(key, ref, part)) is not None:
                return pixels
            self.tiles_read += 1
            return read_tile(self.store, ref, image.tile, image.dtype).stored[part]

        return assemble(image.plane(plane), region, piece, out)

    def own_part(self, ref: Ref, part: Region, cache_as: CachedAs, plane: int) -> TilePixels:
        """Return a region of one of the facet's own tiles, which is then cached."""
        with self.cache.turn_at(ref):
            if (pixels := self.cache.cut(ref, part)) is not None:
                return pixels
            tile = read_tile(self.store, ref, self.job.layout.facet_size, "float32")
            self.tiles_read += 1
            self.cache.keep(self.job, self.index, cache_as, tile, plane)
        return tile.stored[part]

    def remembered(self, name: Hashable, size: int, make: Callable[[], T]) -> T:
        return self.cache.remembered(self.job.run, name, size, make)

    def each_plane(self, work: Callable[[T], U], planes: Iterable[T]) -> Iterable[U]:
        return (
            side_by_side(work, planes)
            if is_small(self)
            else overlapping(work, planes, PLANES_AT_ONCE)
        )

    def write_tile(self, pixels: Pixels, plane: int = 0, blanks: bool = False) -> Ref:
        job, side, largest = self.job, self.job.layout.facet_size, np.finfo(np.float32).max
        if not (blanks or -largest <= pixels.min() <= pixels.max() <= largest):  # NaN fails too
            raise BadInputError("The image overflows: flag or rescale the largest visibilities.")
        prefix, size = f"{folder(job.run)}tiles", job.layout.image.size
        if job.operation.LEAVES_MIDDLE:
            tile = write_tile_and_middle(self.store, prefix, pixels, self.index, side, size)
        else:
            error = job.operation.rounding(job.layout)
            step = error and step_for(pixels, error, _SUB_BAND_STEP if plane else _WHOLE_BAND_STEP)
            tile = write_packed_tile(self.store, prefix, pixels, side, step)
        self._written.append(tile.ref)
        if job.caches_tiles and (cached_as := job.operation.CACHED_AS):
            if isinstance(tile.stored, np.ndarray):  # which the caller may change
                tile = tile._replace(stored=tile.stored.copy())
            self.cache.keep(job, self.index, cached_as, tile, plane)
        return tile.ref

    def write(self, name: str, *parts: Bytes, suffix: str = "") -> Ref:
        key = f"{folder(self.job.run)}{name}/{secrets.token_hex(12)}{suffix}"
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

    def _from_neighbour(self, key: CacheKey, ref: Ref, part: Region) -> TilePixels | None:
        """Get a part of another facet's tile from its host, which reads it once if it must."""
        if (host := self.peers.get(key.facet)) is None:
            return self.cache.cut(ref, part)
        margin, fetch = FacetWorkerPeerMethods.margin, FacetWorkerPeerMethods.fetch_margin
        try:
            pixels = PeerCall(host, MESSAGE_BYTES, margin, ref, part).result()
            if pixels is None and keeps_tiles(self.job):
                pixels = PeerCall(host, MESSAGE_BYTES, fetch, self.job, key, ref, part).result()
        except PeerUnreachableError:  # which took a while to find, so it is not asked again
            self.peers = {other: peer for other, peer in self.peers.items() if peer != host}
            return None
        return pixels
