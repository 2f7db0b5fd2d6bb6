"""The memory in which a gridder's predicted chunks are made, and wait to be written.

It is one mapping of huge pages, used over and over. A disk takes such pages with no copy, for less
of the processor's time than fresh arrays and the page cache cost.
"""

import mmap
from bisect import insort
from concurrent.futures import FIRST_COMPLETED, Executor, Future, wait
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet import allocator
from skyfacet.store import Ref, Store, write

MOST_WAITING = 256
"""Chunks, however small. Room for the next is found by looking at them all."""


class _Place(NamedTuple):
    start: int
    stop: int
    written: Future[Ref]


class WriteBehind:
    """For one thread at a time, which calls `room`, fills what it gets, and then calls `write`."""

    def __init__(self, store: Store, writers: Executor, size: int) -> None:
        self._store, self._writers, self._size = store, writers, size
        self._memory: NDArray[np.uint8] | None = None
        self._places: list[_Place] = []  # in order of their starts

    def room(self, shape: tuple[int, int]) -> NDArray[np.complex64]:
        """An array of any contents, once earlier writes have left room for it."""
        size = 8 * shape[0] * shape[1]
        if size > self._size:
            raise ValueError("a chunk is larger than the memory for writing")
        while (start := self._first_gap(size)) is None:
            wait([place.written for place in self._places], return_when=FIRST_COMPLETED)
        if self._memory is None:
            allocator.return_memory()  # what is kept for reading chunks makes way
            self._memory = _huge_pages(self._size)
        return self._memory[start : start + size].view("<c8").reshape(shape)

    def write(self, key: str, values: NDArray[np.complex64]) -> Future[Ref]:
        assert self._memory is not None
        start = values.ctypes.data - self._memory.ctypes.data
        pages = -(-values.nbytes // mmap.PAGESIZE)
        written = self._writers.submit(write, self._store, key, values.data.cast("B"))
        insort(self._places, _Place(start, start + pages * mmap.PAGESIZE, written))
        return written

    def release(self) -> None:
        """Give the memory back, unless it is in use."""
        if all(place.written.done() for place in self._places):
            self._memory, self._places = None, []

    def _first_gap(self, size: int) -> int | None:
        """The lowest, so that no more pages are touched than the store's delay makes necessary."""
        self._places = [place for place in self._places if not place.written.done()]
        start = 0
        for place in self._places:
            if start + size <= place.start:
                break
            start = place.stop
        return start if start + size <= self._size and len(self._places) < MOST_WAITING else None


def _huge_pages(size: int) -> NDArray[np.uint8]:
    mapping = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    with suppress(OSError):  # the kernel may have none
        mapping.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(mapping, np.uint8)
