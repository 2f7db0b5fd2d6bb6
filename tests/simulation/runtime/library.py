"""Replacements for the parts of the standard library that would make a run unrepeatable.

Code must look these up when it uses them (`time.monotonic()`, `threading.Lock()`), as is usual. A
lock that was made before the simulation began is a real one, and must not be held while blocking.
"""

import asyncio
import importlib
import queue
import random
import threading
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress
from itertools import count
from typing import Any
from unittest.mock import patch

from tests.simulation.runtime.world import (
    WAKE_SECONDS,
    Machine,
    Thread,
    World,
    current_thread,
    this_thread,
)

UNIX_START = 1.8e9
"""What a correct wall clock shows when virtual time begins."""

PREEMPTION = 0.05
"""The chance that a thread is switched just before it takes a lock."""

_NO_MACHINE = Machine("")


class _Semaphore:
    """A lock that any thread may release. The standard library builds the rest on these."""

    def __init__(self) -> None:
        self._held = False
        self._waiters: list[Thread] = []

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        if self._held and not (blocking and self._await_release(timeout)):
            return False
        self._held = True
        return True

    def release(self) -> None:
        self._held = False
        for thread in self._waiters:
            thread.wake()

    def locked(self) -> bool:
        return self._held

    def __enter__(self) -> bool:
        return self.acquire()

    def __exit__(self, *_: object) -> None:
        self.release()

    def _at_fork_reinit(self) -> None:
        self._held = False

    def _await_release(self, timeout: float) -> bool:
        thread = this_thread()
        world = thread.process.world
        deadline = world.now + timeout
        self._waiters.append(thread)
        try:
            while self._held and (timeout < 0 or world.now < deadline):
                thread.block(None if timeout < 0 else deadline - world.now)
        finally:
            self._waiters.remove(thread)
        return not self._held


class _Lock(_Semaphore):
    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        thread = current_thread()
        if blocking and thread and not thread.critical and thread.process.alive:
            chance = thread.process.world.random.random()
            if chance < PREEMPTION:
                thread.block(chance / PREEMPTION * 10 * WAKE_SECONDS)
        return super().acquire(blocking, timeout)


class _RLock(_Semaphore):
    """A simulated reentrant lock, whose holder is never preempted.

    Futures take these in order of address, which would otherwise vary from run to run.
    """

    _owner: Thread | None = None
    _depth = 0

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        if not self._is_owned():
            if not super().acquire(blocking, timeout):
                return False
            self._owner = owner = current_thread()
            if owner:
                owner.critical += 1
        self._depth += 1
        return True

    def release(self) -> None:
        if self._is_owned():
            self._depth -= 1
            if not self._depth:
                if self._owner:
                    self._owner.critical -= 1
                super().release()

    def _is_owned(self) -> bool:
        return self._held and self._owner is current_thread()

    def _release_save(self) -> int:
        depth, self._depth = self._depth, 1
        self.release()
        return depth

    def _acquire_restore(self, depth: int) -> None:
        self.acquire()
        self._depth = depth


class ThreadPool:
    """A simulated pool that runs calls on at most `size` threads of the calling process."""

    def __init__(self, size: int) -> None:
        self._free = size
        self._waiting: deque[Callable[[], object]] = deque()

    def submit(self, work: Callable[[], object], spawn: Callable[..., None]) -> None:
        self._waiting.append(work)
        if self._free:
            self._free -= 1
            spawn(self._serve)

    def _serve(self) -> None:
        while self._waiting:
            self._waiting.popleft()()
        self._free += 1


def _submit(executor: Any, call: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
    def work() -> None:
        try:
            if future.set_running_or_notify_cancel():
                future.set_result(call(*args, **kwargs))
        except Exception as error:
            future.set_exception(error)
        del executor.unfinished[future]

    if "pool" not in vars(executor):
        executor.pool, executor.unfinished = ThreadPool(executor._max_workers), {}
    future = Future[Any]()
    executor.unfinished[future] = None
    executor.pool.submit(work, this_thread().process.spawn)
    return future


_wait = wait


def _shutdown(executor: Any, wait: bool = True, *, cancel_futures: bool = False) -> None:
    unfinished = list(vars(executor).get("unfinished", ()))
    for future in unfinished if cancel_futures else ():
        future.cancel()
    if wait:
        _wait(unfinished)


def _start(thread: Any) -> None:
    def work() -> None:
        thread.run()
        thread.ended.set()

    thread.ended = threading.Event()
    this_thread().process.spawn(work)


def _sleep(seconds: float) -> None:
    this_thread().block(seconds)


_find_and_load = importlib._bootstrap._find_and_load  # type: ignore[attr-defined]


def _import_without_preemption(*arguments: Any) -> Any:
    """Import a module without switching simulated threads, so that none finds it half imported."""
    if not (thread := current_thread()):
        return _find_and_load(*arguments)
    thread.critical += 1
    try:
        return _find_and_load(*arguments)
    finally:
        thread.critical -= 1


class _Task(asyncio.Task[Any]):
    """An asyncio task that hashes by its order of creation, so a set of them has a repeatable
    order.
    """

    def __init__(self, number: int, work: Coroutine[Any, Any, Any], **options: Any) -> None:
        self._number = number
        super().__init__(work, **options)

    def __hash__(self) -> int:
        return self._number


class EventLoop(asyncio.BaseEventLoop):
    """The standard event loop, in the calling simulated thread, with no sockets to watch."""

    def __init__(self) -> None:
        super().__init__()
        self._thread, self._selector = this_thread(), self
        self._sleeping = False
        self._numbers, self._busy_turns = count(), count(1)
        self._unfinished: dict[asyncio.Task[Any], None] = {}
        self.set_task_factory(self._new_task)

    def run_to_the_end(self, work: Coroutine[Any, Any, None]) -> None:
        """Run a coroutine. When it ends, or the process is killed, abandon every other task."""
        try:
            self.run_until_complete(work)
        finally:
            self._thread.process.kill()
            # Left to the garbage collector, their `finally` clauses would run in other processes.
            while self._unfinished:
                task: Any = self._unfinished.popitem()[0]
                task._log_destroy_pending = False
                while task.get_coro().cr_frame:
                    with suppress(BaseException):
                        task.get_coro().close()

    def select(self, timeout: float | None) -> None:
        # A busy loop takes time too, or one that polls the clock would never end.
        if timeout != 0 or next(self._busy_turns) % 16 == 0:
            self._sleeping = True
            self._thread.block(timeout)
            self._sleeping = False

    def _write_to_self(self) -> None:
        if self._sleeping:
            self._thread.wake()

    def _process_events(self, events: None) -> None:
        pass

    def _new_task(self, loop: Any, work: Any, **options: Any) -> asyncio.Task[Any]:
        task = _Task(next(self._numbers), work, loop=loop, **options)
        self._unfinished[task] = None
        task.add_done_callback(lambda _: self._unfinished.pop(task, None))
        return task


@contextmanager
def simulated_library(world: World) -> Iterator[None]:
    """Make the clock, random numbers, locks and threads those of `world`, within the block."""

    def machine() -> Machine:
        thread = current_thread()
        return thread.process.machine if thread else _NO_MACHINE

    def monotonic() -> float:
        return world.now + machine().monotonic_offset

    def pid() -> int:
        thread = current_thread()
        return thread.process.pid if thread else 0

    replacements = {
        "time.monotonic": monotonic,
        "time.perf_counter": monotonic,
        "time.process_time": lambda: 0.0,
        "time.time": lambda: UNIX_START + world.now + machine().wall_offset,
        "time.sleep": _sleep,
        "importlib._bootstrap._find_and_load": _import_without_preemption,
        "os.getpid": pid,
        "os.urandom": world.random.randbytes,
        "random._urandom": world.random.randbytes,
        "queue.time": monotonic,
        "queue.SimpleQueue": queue.Queue,
        "threading._time": monotonic,
        "threading._allocate_lock": _Semaphore,
        "threading.Lock": _Lock,
        "threading.RLock": _RLock,
        "threading.Thread.start": _start,
        "threading.Thread.is_alive": lambda thread: not thread.ended.is_set(),
        "threading.Thread.join": lambda thread, timeout=None: thread.ended.wait(timeout),
    }
    random.seed(world.random.random())
    with ExitStack() as stack:
        for target, replacement in replacements.items():
            stack.enter_context(patch(target, replacement))
        stack.enter_context(patch.multiple(ThreadPoolExecutor, submit=_submit, shutdown=_shutdown))
        yield
