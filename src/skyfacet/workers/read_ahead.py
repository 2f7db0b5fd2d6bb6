"""Reading chunks before they are wanted, from one unit on into the next."""

import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

T = TypeVar("T")


@dataclass(eq=False)
class _Unit(Generic[T]):
    read: Callable[[int], T]
    is_in_memory: Callable[[int], bool]
    unread: deque[tuple[int, int]]  # index and size
    begun: deque[tuple[int, int, Future[T] | None]] = field(default_factory=deque)
    """The index, size and read of each begun chunk. The read is None if it is left until it is
    wanted."""


class ChunkPrefetcher:
    """A prefetcher that reads units' chunks in order, so that the store works while the core does.

    Chunks that are being read, that wait or that are in use take at most `size` bytes. The chunk
    that is wanted now is read even without room, so no unit can wait for another for ever.

    A chunk that is in memory already is read only when it is wanted, by the thread that wants it.
    That saves switching between threads, and leaves the chunk in the processor's cache.
    """

    def __init__(self, readers: Executor, size: int) -> None:
        self._readers = readers
        self._room = size
        self._units: list[_Unit[Any]] = []
        self._lock = threading.Lock()

    @contextmanager
    def reading(
        self,
        read: Callable[[int], T],
        sizes: Iterable[tuple[int, int]],
        is_in_memory: Callable[[int], bool] = lambda _: False,
    ) -> Iterator[Iterator[Future[T]]]:
        """Start prefetching a unit's chunks, and yield an iterator of the reads.

        Asking for the next read says that the last is no longer in use.
        """
        unit = _Unit(read, is_in_memory, deque(sizes))
        try:
            with self._lock:
                self._units.append(unit)
                self._fill()
            yield self._reads(unit)
        finally:
            with self._lock:
                self._units.remove(unit)
                while unit.begun:
                    self._let_go(unit)
                self._fill()

    def _reads(self, unit: _Unit[T]) -> Iterator[Future[T]]:
        while unit.begun or unit.unread:
            with self._lock:
                if not unit.begun:
                    self._begin(unit)
            yield unit.begun[0][2] or _finished(unit.read(unit.begun[0][0]))
            with self._lock:
                self._let_go(unit)
                self._fill()

    def _fill(self) -> None:
        for unit in self._units:
            while unit.unread:
                # Twice, because a loop holds on to one chunk until it has been given the next.
                if 2 * unit.unread[0][1] > self._room:
                    return
                self._begin(unit)

    def _begin(self, unit: _Unit[T]) -> None:
        index, size = unit.unread.popleft()
        self._room -= size
        read = None if unit.is_in_memory(index) else self._readers.submit(unit.read, index)
        unit.begun.append((index, size, read))

    def _let_go(self, unit: _Unit[T]) -> None:
        _, size, read = unit.begun.popleft()
        if read:
            read.cancel()
        self._room += size


def _finished(value: T) -> Future[T]:
    future = Future[T]()
    future.set_result(value)
    return future
