"""Writing a gridder's predicted chunks while it goes on, many chunks to an object.

Each chunk is made in the very buffer from which its object is written. Buffers are whole pages,
so a local disk takes them with no copy.
"""

import math
import mmap
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Executor, Future, wait
from contextlib import suppress
from copy import copy
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import UnavailableError
from skyfacet.state.artifacts import ChunkRange
from skyfacet.store import Ref, Store, checksum, delete_many, write_new
from skyfacet.system.machine import usable_cores

OBJECT_BYTES = 16 * 2**20
"""The most bytes in one object, unless it is a single chunk. A put costs as much as copying a few
MB."""

BACKLOG_SHARE = 0.5
"""The store is behind once unfinished writes hold this share of the memory for writing."""

BACKLOG_SECONDS = 2.0
"""It counts as behind for so long afterwards, because a unit makes its chunks in bursts."""

OUTRUNNING_CORES, OUTRUNNING_SAMPLES = 12, 2**27
"""So many cores predict faster than a disk writes, and so many samples make that worth heeding."""

_NO_BUFFER = np.empty(0, np.uint8)


class WrittenChunksObject(NamedTuple):
    """A stored object of predicted chunks, with the start, size and checksum of each."""

    ref: Ref
    ranges: list[ChunkRange]


class _Span(NamedTuple):
    """The bytes of a buffer that hold one chunk."""

    start: int
    stop: int
    packed: bool = False


class BackgroundWriter:
    """A writer of objects in the background, which holds at most `size` bytes. For one thread."""

    def __init__(self, store: Store, writers: Executor, size: int) -> None:
        self._store, self._writers, self._size = store, writers, size
        self._waiting: dict[Future[WrittenChunksObject], int] = {}  # with the size of its buffer
        self._behind_until, self._cores = -math.inf, usable_cores()

    def should_pack(self, samples: int) -> bool:
        """Tell whether the chunks of a pass of so many samples should now be packed.

        A local disk that keeps up takes all the bytes for less than packing costs. But by the time
        that many gridders have each seen it fall behind, they have queued seconds of writing.
        """
        will_outrun = self._cores >= OUTRUNNING_CORES and samples >= OUTRUNNING_SAMPLES
        return self._store.remote or will_outrun or self.store_is_behind()

    def store_is_behind(self) -> bool:
        """Tell whether the store has lately taken objects more slowly than they were made."""
        now, held = time.monotonic(), [n for each, n in self._waiting.items() if not each.done()]
        if sum(held) >= BACKLOG_SHARE * self._size:
            self._behind_until = now + BACKLOG_SECONDS
        return now < self._behind_until

    def buffer(self, size: int) -> NDArray[np.uint8]:
        """Return `size` bytes that start on a page, once earlier writes have left room for them."""
        if size > self._size:
            raise ValueError("a chunk is larger than the memory for writing")
        while True:
            self._waiting = {each: held for each, held in self._waiting.items() if not each.done()}
            if sum(self._waiting.values()) + size <= self._size:
                break
            wait(self._waiting, return_when=FIRST_COMPLETED)
        memory = np.empty(size + mmap.PAGESIZE, np.uint8)
        return memory[-memory.ctypes.data % mmap.PAGESIZE :][:size]

    def write(
        self, key: str, number: int, buffer: NDArray[np.uint8], spans: list[_Span]
    ) -> Future[WrittenChunksObject]:
        """Begin to write the chunks at these spans of a buffer, as object `number` of a unit."""
        end = _whole_pages(spans[-1].stop)
        buffer[spans[-1].stop : end] = 0
        held = [buffer[:end].data]

        def put() -> WrittenChunksObject:
            """Write the object, keeping no reference to its buffer afterwards, even in
            a traceback.
            """
            try:
                return _put(self._store, key, number, held.pop(), spans)
            except Exception as error:
                failure = copy(error)
            raise failure

        written = self._writers.submit(put)
        self._waiting[written] = len(buffer)
        return written

    def all_or_none(self, objects: list[Future[WrittenChunksObject]]) -> list[WrittenChunksObject]:
        """Wait for a unit's writes, from any thread. If one fails, delete the rest and raise.

        No receipt will name them, and in a full store they would hold the room that the run needs.
        """
        written = [each.result() for each in objects if not each.exception()]
        if len(written) < len(objects):
            with suppress(UnavailableError):  # the sweep at the run's end will find them
                delete_many(self._store, (each.ref.key for each in written))
        return [each.result() for each in objects]


class UnitWriter:
    """A writer that packs one unit's predicted chunks into large objects.

    The caller fills each array that `next_chunk_array` gives before it asks for the next, or
    calls `flush`.
    """

    def __init__(self, behind: BackgroundWriter, new_key: Callable[[], str]) -> None:
        self.objects: list[Future[WrittenChunksObject]] = []
        self._behind, self._new_key = behind, new_key
        self._buffer = _NO_BUFFER
        self._spans: list[_Span] = []

    def next_chunk_array(self, shape: tuple[int, int]) -> NDArray[np.complex64]:
        """Return the [row, channel] array for the next chunk. Its contents are arbitrary."""
        size, start = 8 * shape[0] * shape[1], self._spans[-1].stop if self._spans else 0
        if start + size > len(self._buffer):
            self.flush()
            self._buffer, start = self._behind.buffer(max(OBJECT_BYTES, _whole_pages(size))), 0
        self._spans.append(_Span(start, start + size))
        return self._buffer[start : start + size].view("<c8").reshape(shape)

    def replace_last_chunk(self, packed: NDArray[np.uint8]) -> None:
        """Store this packed form of the last chunk in its place. It must be no larger."""
        start = self._spans[-1].start
        self._spans[-1] = _Span(start, start + len(packed), packed=True)
        self._buffer[start : start + len(packed)] = packed

    def flush(self) -> None:
        """Start writing the chunks that have been gathered so far, as one object."""
        if self._spans:
            number = len(self.objects)
            written = self._behind.write(self._new_key(), number, self._buffer, self._spans)
            self.objects.append(written)
        self._buffer, self._spans = _NO_BUFFER, []


def _put(
    store: Store, key: str, number: int, data: memoryview, spans: list[_Span]
) -> WrittenChunksObject:
    ranges = [
        ChunkRange(number, start, stop - start, checksum(data[start:stop]), packed)
        for start, stop, packed in spans
    ]
    return WrittenChunksObject(write_new(store, [key], data)[0], ranges)


def _whole_pages(size: int) -> int:
    return size + -size % mmap.PAGESIZE
