"""Threads for the arithmetic and the files of an export. They must never call casacore.

Each helper holds only a few pieces of work at a time, and no thread outlasts it.
"""

import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from typing import Generic, TypeVar

A = TypeVar("A")
R = TypeVar("R")

_MOST_THREADS = 8


def thread_count() -> int:
    """Return how many threads should share work that only computes."""
    return min(len(os.sched_getaffinity(0)), _MOST_THREADS)


class Backlog(Generic[R]):
    """Work that threads do behind its giver, who waits once `most` pieces are unfinished."""

    def __init__(self, most: int) -> None:
        self._most, self._threads = most, ThreadPoolExecutor(most, "export")
        self._begun = deque[Future[R]]()

    def add(self, work: Callable[..., R], *arguments: object) -> list[R]:
        """Begin some work. Return the oldest result if it had to be awaited, or raise its error."""
        done = [self._begun.popleft().result()] if len(self._begun) == self._most else []
        self._begun.append(self._threads.submit(work, *arguments))
        return done

    def finish(self) -> list[R]:
        """Return the remaining results in order, or raise the first error."""
        return [self._begun.popleft().result() for _ in range(len(self._begun))]

    def close(self) -> None:
        """Wait until no thread is at work, and forget their results."""
        self._threads.shutdown(cancel_futures=True)
        self._begun.clear()


def map_ahead(work: Callable[[A], R], items: Iterable[A], most: int) -> Iterator[R]:
    """Map `work` over items in threads, in order. The items are drawn in the caller's thread."""
    with closing(Backlog[R](most)) as backlog:
        for item in items:
            yield from backlog.add(work, item)
        yield from backlog.finish()
