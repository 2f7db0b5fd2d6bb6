"""Sharing one piece of work among whatever threads are idle.

The caller decides how the work is cut, and gets the results in order. So they are the same, to the
last bit, with any number of threads or with none. Only work that releases the interpreter's lock
gains. See journal/idle-cores.md.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from contextvars import ContextVar, copy_context
from functools import partial
from itertools import chain, islice
from typing import TypeVar

from skyfacet.system.machine import usable_cores

T = TypeVar("T")
U = TypeVar("U")

_HELPERS = ContextVar[Executor | None]("helpers", default=None)


@contextmanager
def helped_by(threads: Executor | None) -> Iterator[None]:
    """Let `side_by_side` use these threads, which may have other work. By default it has none."""
    token = _HELPERS.set(threads)
    try:
        yield
    finally:
        _HELPERS.reset(token)


def side_by_side(work: Callable[[T], U], items: Iterable[T]) -> list[U]:
    """Apply `work` to every item, and return the results in order.

    The caller does the first, and then all that no helper has begun. So it never waits for a busy
    pool, and `work` may call this too. Nothing is still running when it returns or raises.
    """
    items, threads = list(items), _HELPERS.get()
    if threads is None or len(items) < 2:
        return list(map(work, items))
    # A cancelled offer stays in a busy pool's queue, so it must let go of the work's arrays.
    tasks = [partial(work, each) for each in items]

    def do(number: int) -> U:
        return tasks[number]()

    offers = {n: threads.submit(copy_context().run, do, n) for n in range(1, len(items))}
    try:
        own = {0: work(items[0])}
        own |= {n: work(items[n]) for n in reversed(offers) if offers[n].cancel()}
    finally:
        wait([each for each in offers.values() if not each.cancel()])
        tasks.clear()
    return [own[n] if n in own else offers[n].result() for n in range(len(items))]


def at_once(*tasks: Callable[[], object]) -> list:
    """Call some functions `side_by_side`."""
    return side_by_side(lambda task: task(), tasks)


def overlapping(work: Callable[[T], U], items: Iterable[T], most: int) -> Iterator[U]:
    """Apply `work`, which mostly waits, to `most` items at a time on threads of its own.

    It yields the results in order, and an item counts until its result has been taken. Nothing is
    still running when it ends or raises.
    """
    begun = deque[Future[U]]()
    with ThreadPoolExecutor(most, "overlapping") as threads:
        for item in items:
            if len(begun) == most:
                yield begun.popleft().result()
            begun.append(threads.submit(copy_context().run, work, item))
        while begun:
            yield begun.popleft().result()


def on_several_cores(work: Callable[[T], U], items: Iterable[T], most: int) -> Iterator[U]:
    """Do as `overlapping` does for work that computes. One item, or one core, needs no threads."""
    first = list(islice(items := iter(items), 2))
    count = min(most, usable_cores()) if min(most, len(first)) > 1 else 1
    items = chain(iter(first), items)  # which lets go of the first two once it is past them
    if count < 2:
        return map(work, items)
    # An item is taken out of its list, so that no thread still holds it once its result has come.
    return overlapping(lambda held: work(held.pop()), ([each] for each in items), count)
