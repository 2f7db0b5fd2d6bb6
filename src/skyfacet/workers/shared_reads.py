"""Reading an object that every worker wants at once, without each of them asking the store.

An object lies on a few disks, whose links would send it once to each of thousands of readers. So
each piece of it has a home among the facet workers, which alone reads that piece from the store.
A node's facet worker puts the pieces together once, for all of that node.

This only saves time. The reader checks what it gets, and after any failure or delay asks the store
itself, so every error is still its own finding. See journal/shared-reads.md.

A table that outgrows a gridder's memory is read over and over. Its tiles are named before they are
needed, so they come while the core computes, and are kept on the node's disk for later units.
"""

import logging
import threading
import time
import zlib
from collections.abc import Callable, Hashable, Sequence
from concurrent.futures import FIRST_COMPLETED, Executor, Future, wait
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Protocol, cast

import numpy as np
from numpy.typing import NDArray

from skyfacet import runtime
from skyfacet.errors import SkyfacetError
from skyfacet.operations.base import Job
from skyfacet.state.gain_tiles import AHEAD_BYTES
from skyfacet.store import Ref, Store, checksum, read, read_unchecked
from skyfacet.store.cache import ChunkCache

log = logging.getLogger(__name__)

Data = NDArray[np.uint8]

PIECE_BYTES = 512 << 10
"""A home sends each of its pieces to every node, which among 500 takes it a fifth of a second."""

HEDGE_SECONDS = 1.0
"""Once no piece has come for so long, the next home of each that is missing is asked too."""

PATIENCE_SECONDS = 10.0
"""Once none has come for so much longer, the reader turns to the store. A disk that is slow for a
moment must not make them all do that."""

SHARE_OF_CAP = 0.02
"""What a facet worker keeps of them. Plans leave 8% free."""

KEEPING_SECONDS = 20.0
"""It frees them all once none has been asked for in so long."""


class RelayMethods(Protocol):
    """The methods of a facet worker by which others read. `job` is the reader's job's id."""

    def shared_object(self, job: str, ref: Ref, homes: Sequence[str]) -> Data | None: ...

    def shared_piece(self, job: str, ref: Ref, start: int) -> Data | None: ...


class Relay:
    """The objects and pieces that a facet worker holds for others. Safe to share between threads.

    Each job reads afresh, so one that is repeated finds out what the store has lost.
    """

    def __init__(self, store: Store, cap: int) -> None:
        self._store, self._limit = store, SHARE_OF_CAP * cap
        self._kept: dict[Hashable, tuple[Future[Data | None], int]] = {}  # the latest last
        self._bytes, self._last_used, self._lock = 0, 0.0, threading.Lock()
        self._timer: threading.Timer | None = None

    def piece(self, job: str, ref: Ref, start: int) -> Data | None:
        """Return the piece of an object that begins at this byte, unchecked, unless that fails."""
        size = min(PIECE_BYTES, ref.size - start)
        read = partial(read_unchecked, self._store, ref.key, start, size)
        return self._once((job, ref, start), size, lambda: np.frombuffer(read(), np.uint8))

    def whole(self, job: str, ref: Ref, homes: Sequence[str]) -> Data | None:
        """Return a checked object, or None if it is too large to keep or its homes have failed."""
        gather = partial(from_homes, job, ref, homes)
        return self._once((job, ref), ref.size, gather) if 2 * ref.size <= self._limit else None

    def _once(self, key: Hashable, size: int, fetch: Callable[[], Data | None]) -> Data | None:
        """Return what `fetch` gives, calling it only if no other thread has done or is doing so."""
        with self._lock:
            is_first = key not in self._kept
            outcome, _ = self._kept[key] = (Future(), size) if is_first else self._kept.pop(key)
            self._bytes += size * is_first
            while self._bytes > self._limit:
                self._forget(next(iter(self._kept)))
            self._last_used = time.monotonic()
            self._timer = self._timer or self._free_later()
        if not is_first:
            return outcome.result()
        found = None
        try:
            found = fetch()
        finally:
            outcome.set_result(found)  # so the others fail too, and ask the store themselves
            if found is None:
                with self._lock:
                    self._forget(key)
        return found

    def _forget(self, key: Hashable) -> None:
        self._bytes -= self._kept.pop(key, (None, 0))[1]

    def _free_later(self) -> threading.Timer:
        timer = threading.Timer(KEEPING_SECONDS, self._free_if_unused)
        timer.daemon = True
        timer.start()
        return timer

    def _free_if_unused(self) -> None:
        with self._lock:
            if time.monotonic() < self._last_used + KEEPING_SECONDS:
                self._timer = self._free_later()
            else:
                self._kept, self._bytes, self._timer = {}, 0, None


def from_homes(job: str, ref: Ref, homes: Sequence[str]) -> Data | None:
    """Gather an object from the homes of its pieces, and check it. Return None if that fails."""
    first, out = zlib.crc32(ref.key.encode()), np.empty(ref.size, np.uint8)
    missing, asked = set(range(0, ref.size, PIECE_BYTES)), dict[Future[Data | None], int]()
    for turn, patience in enumerate((HEDGE_SECONDS, PATIENCE_SECONDS)):
        for start in sorted(missing):
            home = homes[(first + start // PIECE_BYTES + turn * (len(homes) // 2)) % len(homes)]
            asked[runtime.current().send(home, RelayMethods.shared_piece, job, ref, start)] = start
        while missing and asked and wait(asked, patience, FIRST_COMPLETED).done:
            for reply in [each for each in asked if each.done()]:
                start, piece = asked.pop(reply), None if reply.exception() else reply.result()
                if piece is not None and start in missing:
                    out[start : start + PIECE_BYTES] = piece
                    missing.remove(start)
    return None if missing or checksum(out.data) != ref.checksum else out


@dataclass(eq=False)
class _SharingStore:
    """A store with the `find_shared` that `store.read_shared` looks for."""

    _store: Store
    _job: Job
    _relay: Relay | None  # this process's own
    _threads: Executor | None  # for the reads that it begins
    _disk: ChunkCache | None  # the node's
    _has_failed: bool = False  # so that a job waits for silent workers only once
    _begun: dict[Ref, Future[memoryview | None]] = field(default_factory=dict)  # the oldest first
    _lock: threading.Lock = field(default_factory=threading.Lock)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    def begin_shared(self, refs: Sequence[Ref]) -> None:
        """Begin to read as many of these as there is memory for, in place of any earlier ones."""
        with self._lock:
            for ref in refs:
                if self._threads and ref not in self._begun and self._make_room(ref.size, refs):
                    self._begun[ref] = self._threads.submit(self._by_way_of_disk, ref)

    def find_shared(self, ref: Ref) -> memoryview | None:
        with self._lock:
            begun = self._begun.pop(ref, None)
        if not begun:
            return self._from_peers(ref)
        return self._by_way_of_disk(ref) if begun.cancel() else begun.result()

    def _make_room(self, size: int, wanted: Sequence[Ref]) -> bool:
        excess = size + sum(each.size for each in self._begun) - AHEAD_BYTES
        for ref, begun in list(self._begun.items()):
            if excess > 0 and ref not in wanted and (begun.cancel() or begun.done()):
                del self._begun[ref]
                excess -= ref.size
        return excess <= 0

    def _by_way_of_disk(self, ref: Ref) -> memoryview | None:
        """Return a checked object, or None if the reader must find out for itself what fails."""
        key = f"{ref.key} {self._job.id}"  # since each job reads afresh
        if found := self._disk and self._disk.get(key, 0, ref.size, ref.checksum, often=True):
            return found.toreadonly()
        try:
            found = self._from_peers(ref) or read(self._store, ref)
        except SkyfacetError:
            return None
        if self._disk:
            self._disk.add(key, 0, found, ref.checksum)
        return found

    def _from_peers(self, ref: Ref) -> memoryview | None:
        if self._has_failed:
            return None
        arguments = self._job.id, ref, self._job.relays
        found = self._relay.whole(*arguments) if self._relay else self._from_neighbour(ref)
        if found is None or checksum(found.data) != ref.checksum:
            found = from_homes(*arguments)
        if found is None:
            log.warning("Reading %s and the rest of this pass's inputs from the store", ref.key)
            self._has_failed = True
        return None if found is None else found.data.toreadonly()

    def _from_neighbour(self, ref: Ref) -> Data | None:
        job, send = self._job, runtime.current().send
        if job.neighbour:
            reply = send(job.neighbour, RelayMethods.shared_object, job.id, ref, job.relays)
            with suppress(Exception):
                return reply.result(HEDGE_SECONDS + PATIENCE_SECONDS)
        return None


def sharing_store(
    store: Store,
    job: Job,
    relay: Relay | None = None,
    threads: Executor | None = None,
    disk: ChunkCache | None = None,
) -> Store:
    """Return the store through which a worker reads a job's inputs.

    Args:
        store: The worker's own.
        job: Whose inputs they are.
        relay: That of a facet worker.
        threads: Those on which a gridder reads the objects that it expects.
        disk: Its node's cache, which keeps those.
    """
    return cast(Store, _SharingStore(store, job, relay, threads, disk)) if job.relays else store
