"""A bounded cache of the store's ranges on a node's own disk, shared by the node's gridders.

An entry is one checksummed range of an immutable object. Its name depends on the object, the range
and the checksum, so it cannot go out of date, and every read of it is checked like a read of the
store. Whatever the disk does wrong, or does slowly, the range is read from the store instead.

Entries are grouped by observation. When the cache is full, the observation that has been unused
for longest is removed whole. One that is in use is never removed: passes read it over and over,
so replacing its own older entries would remove each of them just before it was needed.
"""

import fcntl
import hashlib
import json
import logging
import mmap
import os
import secrets
import shutil
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import Any, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from skyfacet.store import Store, checksum, read_ranges

T = TypeVar("T")
log = logging.getLogger(__name__)

FOLDER_VARIABLE, BYTES_VARIABLE = "SKYFACET_CACHE_FOLDER", "SKYFACET_CACHE_BYTES"
"""How a node tells its gridders where the cache is, and how large it may be."""

DEFAULT_SHARE = 0.5
"""Of the disk, that the cache may fill unless it is given a size."""

MIN_FREE_BYTES, MIN_FREE_SHARE = 3 << 30, 0.15
"""Of the disk stays free. That is more than the gridders' logs leave, so that they come first."""

IN_USE_SECONDS = 600.0
"""An observation that was read so recently is not removed to make room for another."""

PATIENCE_SECONDS, SLOWEST_DISK = 0.5, 2e7
"""A read or write is given up after so many seconds, and one more for each so many bytes."""

REST_SECONDS = 2.0
"""The disk is left alone for so long after it has failed, or has finished an overdue request."""

_LOT_BYTES, _LOT_SECONDS = 64 << 20, 2.0
_BLOCK = mmap.PAGESIZE
_COPY_BYTES = 1 << 20
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


class CacheDisk(Protocol):
    """The storage behind a node's cache of chunks.

    A call may take any time, raise `OSError` or give wrong bytes.
    """

    def read(self, group: str, name: str, size: int, often: bool) -> memoryview | None:
        """Return up to `size` bytes of an entry, or None if there is no such entry.

        One that is read `often` may stay in the kernel's page cache, which chunks would only flush.
        """

    def write(self, group: str, name: str, data: memoryview) -> bool:
        """Add or replace an entry if there is room for it, and return whether there was."""


def node_disk() -> CacheDisk | None:
    """Return the cache's folder on this node, or None if the node has no cache."""
    folder, size = os.environ.get(FOLDER_VARIABLE), os.environ.get(BYTES_VARIABLE)
    if not folder or size == "0":
        return None
    return CacheFolder(Path(folder) / "chunks", int(size) if size else None)


class ChunkCache:
    """One process's client of its node's cache of chunks, for up to `threads` readers at once."""

    def __init__(self, disk: CacheDisk, threads: int) -> None:
        self._disk = disk
        self._reads, self._writes = _TimedRequests(threads), _TimedRequests(threads)

    def get(
        self, key: str, start: int, size: int, expected: str, often: bool = False
    ) -> memoryview | None:
        """Return a range of an object, if it is here and has the expected checksum."""

        def read() -> memoryview | None:
            data = self._disk.read(*_cache_entry_name(key, start, expected), size, often)
            return data if data is not None and checksum(data) == expected else None

        return self._reads.run(read, size)

    def add(self, key: str, start: int, data: memoryview, expected: str) -> bool:
        """Add a range of an object to the cache, and return whether it is known to be there.

        The caller waits, so that the data stay within its budget of memory.
        """
        write = partial(self._disk.write, *_cache_entry_name(key, start, expected), data)
        return bool(self._writes.run(write, len(data)))


class CountingReader:
    """Reads ranges through a cache if there is one, and counts where their bytes came from.

    Unless it `fills` the cache, it only takes what is there.
    """

    def __init__(self, cache: ChunkCache | None, fills: bool = True) -> None:
        self._filled = cache if fills else None
        self._cache, self._lock, self._counts = cache, threading.Lock(), Counter[str]()

    def __call__(
        self, store: Store, key: str, start: int, ranges: Sequence[tuple[int, str]]
    ) -> list[memoryview]:
        """Do as `read_ranges` does, asking the store only for what the cache lacks."""
        cache, sizes = self._cache, [size for size, _ in ranges]
        starts, found = list(accumulate(sizes, initial=start)), dict[int, memoryview]()
        for place, (size, expected) in enumerate(ranges):
            if cache and (data := cache.get(key, starts[place], size, expected)) is not None:
                found[place] = data
        stored = uncached = 0
        if missing := [place for place in range(len(ranges)) if place not in found]:
            span = slice(missing[0], missing[-1] + 1)
            found |= enumerate(
                read_ranges(store, key, starts[span.start], ranges[span]), span.start
            )
            stored = sum(sizes[span])
        filled = self._filled
        for place in missing:
            if not (filled and filled.add(key, starts[place], found[place], ranges[place][1])):
                uncached += sizes[place]
        with self._lock:
            self._counts["uncached_bytes"] += uncached
            self._counts.update(cache_read_bytes=sum(sizes) - stored, store_read_bytes=stored)
        return [found[place] for place in range(len(ranges))]

    def take_counts(self) -> dict[str, int]:
        """Return the bytes that have been read since the last call, by their origin.

        `uncached_bytes` are those that came from the store and were not kept.
        """
        with self._lock:
            counts, self._counts = self._counts, Counter()
        return dict(counts)


def _cache_entry_name(key: str, start: int, expected: str) -> tuple[str, str]:
    """Return the group and the name under which a range of an object is cached.

    The key is in the name because a checksum can be forged.
    """
    name = hashlib.blake2b(f"{key} {start} {expected}".encode(), digest_size=20).hexdigest()
    return "-".join(key.split("/")[:2]), name


class _TimedRequests:
    """Runs requests to the disk with a deadline. While one is overdue, no other is begun."""

    def __init__(self, threads: int) -> None:
        self._threads = ThreadPoolExecutor(threads, "cache")
        self._overdue: set[Future[Any]] = set()
        self._rests_until = self._quiet_until = 0.0

    def run(self, request: Callable[[], T], size: int) -> T | None:
        """Return the request's result, or None if it was skipped, was too slow or has failed."""
        if self._overdue or time.monotonic() < self._rests_until:
            return None
        future = self._threads.submit(request)
        if not wait([future], PATIENCE_SECONDS + size / SLOWEST_DISK).done:
            self._overdue.add(future)
            future.add_done_callback(partial(self._rest, "it is slow"))
        elif error := future.exception():
            self._rest(repr(error), future)
        else:
            return future.result()
        return None

    def _rest(self, reason: str, future: Future[Any]) -> None:
        now = time.monotonic()
        self._rests_until = now + REST_SECONDS
        self._overdue.discard(future)
        if now >= self._quiet_until:
            self._quiet_until = now + 600
            log.warning("Going without the disk of the chunk cache for a while: %s", reason)


class CacheFolder:
    """A `CacheDisk` with a folder for each group and a file for each entry, shared by processes.

    A ledger holds each group's bytes, and is raised under a lock before an entry is written. A
    process that is killed can therefore leave it too high, but never too low. Nothing is synced,
    so the files are counted again after a reboot, as they are if the ledger is lost or damaged.

    Taking that lock for every entry would keep all of a node's readers in one queue. So a process
    takes room in lots, and after a moment gives back what it has not used.
    """

    def __init__(self, root: Path, limit: int | None) -> None:
        """Use at most `limit` bytes under `root`, or by default a share of its disk."""
        self._root, self._limit = root, limit
        self._marked: dict[str, float] = {}  # when this process last marked each group as in use
        self._unused, self._unused_lock = Counter[str](), threading.Lock()  # of its lots, by group
        self._lot = _LOT_BYTES if limit is None else min(_LOT_BYTES, limit >> 27 << 20)

    def read(self, group: str, name: str, size: int, often: bool) -> memoryview | None:
        try:
            with _opened(self._root / group / name, os.O_RDONLY, directly=not often) as descriptor:
                buffer = _aligned(_whole_blocks(size))
                count = os.readv(descriptor, [buffer.data])
        except FileNotFoundError:
            return None
        if time.monotonic() >= self._marked.get(group, 0.0):
            self._marked[group] = time.monotonic() + IN_USE_SECONDS / 10
            with suppress(OSError):
                os.utime(self._root / group)
        return buffer[: min(count, size)].data

    def write(self, group: str, name: str, data: memoryview) -> bool:
        path, size = self._root / group / name, _whole_blocks(len(data))
        self._make_private_root()
        with suppress(FileNotFoundError):  # a damaged entry is replaced in the room that it has
            size = max(size - path.stat().st_size, 0)
        if not self._take_room(group, size):
            return False
        temporary = path.with_suffix(f".{secrets.token_hex(8)}")
        try:
            with _opened(temporary, os.O_WRONLY | os.O_CREAT | os.O_EXCL) as descriptor:
                _write_blocks(descriptor, data)
            temporary.replace(path)
        except OSError:
            temporary.unlink(missing_ok=True)
            self._reserve(group, -size)
            raise
        return True

    def _make_private_root(self) -> None:
        self._root.mkdir(0o700, parents=True, exist_ok=True)
        status = self._root.lstat()
        if status.st_uid != os.geteuid() or self._root.is_symlink():
            raise PermissionError(f"{self._root} is a link, or belongs to another user.")
        if status.st_mode & 0o077:
            self._root.chmod(0o700)

    def _take_room(self, group: str, size: int) -> bool:
        """Take room for an entry from this process's lot, or else from the ledger."""
        with self._unused_lock:
            if 0 < size <= self._unused[group]:
                self._unused[group] -= size
                return True
            if (extra := self._reserve(group, size, self._lot)) is None:
                return False
            if extra:
                self._unused[group] += extra
                timer = threading.Timer(_LOT_SECONDS, self._return_room, [group])
                timer.daemon = True
                timer.start()
            return True

    def _return_room(self, group: str) -> None:
        with self._unused_lock, suppress(OSError):
            if unused := self._unused.pop(group, 0):
                self._reserve(group, -unused)

    def _reserve(self, group: str, size: int, extra: int = 0) -> int | None:
        """Enter `size` more bytes in the ledger, and `extra` too if there is room to spare.

        Returns the extra bytes that were entered, or None if no room can be made even for `size`.
        """
        with self._locked_size_ledger() as sizes:
            while size > 0 and not self._fits(sum(sizes.values()), size):
                used = {other: self._last_used(other) for other in sizes if other != group}
                oldest = min(used, key=used.__getitem__, default=None)
                if oldest is None or time.time() - used[oldest] < IN_USE_SECONDS:
                    return None
                with suppress(FileNotFoundError):
                    shutil.rmtree(self._root / oldest)
                del sizes[oldest]
            (self._root / group).mkdir(0o700, exist_ok=True)
            if extra and not self._fits(sum(sizes.values()), size + 2 * extra):
                extra = 0
            sizes[group] = max(sizes.get(group, 0) + size + extra, 0)
            return extra

    def _fits(self, held: int, size: int) -> bool:
        _, used, free = shutil.disk_usage(self._root)
        limit = DEFAULT_SHARE * (used + free) if self._limit is None else self._limit
        slack = max(MIN_FREE_BYTES, MIN_FREE_SHARE * (used + free))
        return held + size <= limit and free - size >= slack

    def _last_used(self, group: str) -> float:
        try:
            return (self._root / group).stat().st_mtime
        except FileNotFoundError:
            return 0.0

    @contextmanager
    def _locked_size_ledger(self) -> Iterator[dict[str, int]]:
        """Lock the ledger, give the bytes of each group, and write them back afterwards."""
        descriptor = os.open(self._root / ".ledger", os.O_RDWR | os.O_CREAT, 0o600)
        with os.fdopen(descriptor, "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            boot = _BOOT_ID.read_bytes()
            digest, _, body = file.read().partition(b" ")
            sizes = json.loads(body) if digest == checksum(boot, body).encode() else self._count()
            yield sizes
            body = json.dumps(sizes).encode()
            file.seek(0)
            file.write(checksum(boot, body).encode() + b" " + body)
            file.truncate()

    def _count(self) -> dict[str, int]:
        """Add up each group's entries. Whatever else is here is a user's, and is never evicted."""
        sizes = Counter[str]()
        for path in self._root.glob("*-*/" + "[0-9a-f]" * 40 + "*"):
            with suppress(FileNotFoundError):
                sizes[path.parent.name] += path.stat().st_size
        return sizes


@contextmanager
def _opened(path: Path, flags: int, directly: bool = True) -> Iterator[int]:
    """Open a file, and go `directly` past the page cache if its file system knows how."""
    descriptor = os.open(path, flags, 0o600)
    try:
        with suppress(OSError):
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT if directly else 0)
        yield descriptor
    finally:
        os.close(descriptor)


def _write_blocks(descriptor: int, data: memoryview) -> None:
    """Write data of any alignment through a small aligned buffer, padded to whole blocks."""
    source, buffer = np.frombuffer(data, np.uint8), _aligned(_COPY_BYTES)
    for start in range(0, len(source), _COPY_BYTES):
        piece = source[start : start + _COPY_BYTES]
        padded = buffer[: _whole_blocks(len(piece))]
        padded[: len(piece)], padded[len(piece) :] = piece, 0
        if os.write(descriptor, padded.data) < len(padded):
            raise OSError("The disk is full.")


def _aligned(size: int) -> NDArray[np.uint8]:
    memory = np.empty(size + _BLOCK, np.uint8)
    return memory[-memory.ctypes.data % _BLOCK :][:size]


def _whole_blocks(size: int) -> int:
    return size + -size % _BLOCK
