"""Threads and processes for transfers, which never run far ahead of whoever takes the results."""

import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ProcessPoolExecutor, as_completed
from concurrent.futures.process import BrokenProcessPool
from contextlib import ExitStack, contextmanager
from itertools import islice
from multiprocessing import resource_tracker
from multiprocessing.connection import Connection, wait
from multiprocessing.context import SpawnContext, SpawnProcess
from typing import TypeVar

from skyfacet.errors import SkyfacetError
from skyfacet.system import allocator, forking

A = TypeVar("A")
R = TypeVar("R")
Progress = Callable[[int, int], None]
"""A callback that is told how many pieces of a transfer are done, and how many there are."""

_SAFE_PATH = "PYTHONSAFEPATH"
_environment_lock = threading.Lock()
_forking_allowed = threading.Event()


def in_threads(work: Callable[[A], R], items: Iterable[A], width: int) -> Iterator[R]:
    """Map `work` over items in threads, in order, with at most `width` items under way.

    The items are drawn in the caller's thread.
    """
    under_way: deque[Future[R]] = deque()
    for item in items:
        under_way.append(in_daemon_thread(work, item))
        if len(under_way) >= width:
            yield under_way.popleft().result()
    while under_way:
        yield under_way.popleft().result()


def prefetched(items: Iterable[A]) -> Iterator[A]:
    """Yield the same items, fetching the next in a thread while the caller works on this one."""

    def draw(rest: Iterator[A]) -> list[A]:
        return list(islice(rest, 1))

    rest = iter(items)
    coming = in_daemon_thread(draw, rest)
    while drawn := coming.result():
        coming = in_daemon_thread(draw, rest)
        yield drawn.pop()


def in_daemon_thread(work: Callable[[A], R], item: A) -> Future[R]:
    """Start `work(item)` in a daemon thread, which unlike a pool's does not outlive Ctrl-C."""
    future: Future[R] = Future()

    def run() -> None:
        try:
            future.set_result(work(item))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future


def in_processes(work: Callable[[A], R], items: Iterable[A], width: int) -> Iterator[R]:
    """Map `work` over items in `width` processes, and yield the results in any order.

    The processes end with the iterator, or with this process.
    """
    with process_pool(width) as pool:
        yield from in_pool(pool, work, items, 2 * width)


def in_pool(pool: Executor, work: Callable[[A], R], items: Iterable[A], width: int) -> Iterator[R]:
    """Map `work` over items in a shared pool, in any order, with at most `width` of
    them submitted.
    """
    under_way: dict[Future[R], A] = {}  # an item may own files that its work needs

    def finish_one() -> R:
        done = next(as_completed(under_way))
        del under_way[done]
        return done.result()

    for item in items:
        under_way[pool.submit(work, item)] = item
        if len(under_way) >= width:
            yield finish_one()
    while under_way:
        yield finish_one()


def in_order(pool: Executor, work: Callable[[A], R], items: Iterable[A], width: int) -> Iterator[R]:
    """Map `work` over items in a shared pool, in order, with at most `width` of them submitted."""
    under_way: deque[Future[R]] = deque()
    for item in items:
        under_way.append(pool.submit(work, item))
        if len(under_way) >= width:
            yield under_way.popleft().result()
    while under_way:
        yield under_way.popleft().result()


@contextmanager
def _without_the_working_folder() -> Iterator[None]:
    """Keep interpreters that are started in the block from importing from the working folder.

    `multiprocessing` starts them with `python -c`, and takes no flags. The variable is not left
    set, because the user's own scripts would inherit it.
    """
    with _environment_lock:
        if os.environ.get(_SAFE_PATH):
            yield
            return
        os.environ[_SAFE_PATH] = "1"
        try:
            yield
        finally:
            del os.environ[_SAFE_PATH]


class _SafeSpawnProcess(SpawnProcess):
    def start(self) -> None:
        with _without_the_working_folder():
            super().start()


class _SafeSpawnContext(SpawnContext):
    Process = _SafeSpawnProcess

    def __init__(self) -> None:
        with _without_the_working_folder():
            resource_tracker.ensure_running()


@contextmanager
def process_pool(width: int) -> Iterator[Executor]:
    """Yield a pool of processes that end at once if the block fails, or if this process dies."""
    context = multiprocessing.get_context("fork") if may_fork() else _SafeSpawnContext()
    far_end, lifeline = context.Pipe(duplex=False)
    ends = far_end, lifeline
    with far_end, lifeline, ProcessPoolExecutor(width, context, _start_pool_process, ends) as pool:
        try:
            pool.submit(int)  # a pool forks at its first task, which must come before any thread
            yield pool
        except BaseException as error:
            lifeline.close()
            if isinstance(error, BrokenProcessPool):
                raise SkyfacetError(
                    "A sending process died, perhaps for lack of memory: "
                    "run the command again, with fewer processes, to resume."
                ) from error
            raise


@contextmanager
def forks_on_demand(most: int) -> Iterator[Callable[[Callable[[A], R], Iterable[A]], Iterator[R]]]:
    """Yield a `map` that forks a pool when it is first given several items, if it `may_fork`.

    The pool has a process for each of those, up to `most`. After the block it is a plain `map`.
    """
    pool, width = None, 0

    def spread(work: Callable[[A], R], items: Iterable[A]) -> Iterator[R]:
        nonlocal pool, width
        listed = list(items)
        if not pool and (width := min(len(listed), most)) > 1 and may_fork():
            pool = stack.enter_context(process_pool(width))
        return in_order(pool, work, listed, width + 2) if pool else map(work, listed)

    with ExitStack() as stack:
        try:
            yield spread
        finally:
            pool, most = None, 0


def allow_forking() -> None:
    """Let process pools fork rather than spawn.

    Call it only if no casacore table is open, since a fork would share its files' positions.
    """
    _forking_allowed.set()


def may_fork() -> bool:
    """Return whether forking is allowed and safe: with other threads, a fork would
    inherit locks.
    """
    return _forking_allowed.is_set() and forking.may_fork()


def _start_pool_process(far_end: Connection, lifeline: Connection) -> None:
    def exit_when_cut() -> None:
        wait([far_end])
        os._exit(1)

    lifeline.close()
    allocator.keep_large_buffers()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)  # a fork inherits the handler
    threading.Thread(target=exit_when_cut, daemon=True).start()


def reporting(results: Iterable[R], total: int, progress: Progress | None) -> Iterator[R]:
    for done, result in enumerate(results, start=1):
        if progress:
            progress(done, total)
        yield result
