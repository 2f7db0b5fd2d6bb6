"""Virtual time, which the coordinator's real CPU time advances, and which skips its waits."""

import asyncio
import heapq
import math
import selectors
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from itertools import count
from types import SimpleNamespace
from typing import Any, TypeVar
from unittest.mock import patch

T = TypeVar("T")


class VirtualClock:
    """The clock of one event loop, with the events of all other machines, which cost it nothing.

    Args:
        cpu_factor: The virtual seconds for each second of CPU time. With 0, only what is `charge`d
            keeps the loop busy, so that nothing depends on this machine's speed.
    """

    def __init__(self, cpu_factor: float = 1.0) -> None:
        self.blocked = 0.0
        """The seconds that the function which is now run "in a thread" has waited for I/O."""
        self.calls = 0
        self._cpu_factor, self._offset = cpu_factor, -cpu_factor * time.thread_time()
        self._stopped_at: float | None = None
        self._events: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []
        self._order, self._idle, self._is_woken = count(), 0.0, False

    def now(self) -> float:
        if self._stopped_at is not None:
            return self._stopped_at
        return self._offset + self._cpu_factor * time.thread_time()

    @property
    def busy(self) -> float:
        """The seconds for which the loop has been at work."""
        return self.now() - self._idle

    def charge(self, seconds: float) -> None:
        """Keep the loop busy for the part of one call that is not really done, such as its I/O."""
        self.calls += 1
        self._offset += seconds

    def at(self, when: float, action: Callable[..., object], *arguments: object) -> None:
        """Have another machine do something at this time."""
        heapq.heappush(self._events, (when, next(self._order), action, arguments))

    @contextmanager
    def stopped(self) -> Iterator[None]:
        """Do work that is not the coordinator's, and so takes none of its time."""
        outer, self._stopped_at = self._stopped_at, self.now()
        try:
            yield
        finally:
            self._offset = self._stopped_at - self._cpu_factor * time.thread_time()
            self._stopped_at = outer

    def wake(self) -> None:
        self._is_woken = True

    def wait(self, seconds: float) -> None:
        """Let the other machines act for so long, or until one of them has woken the loop."""
        with self.stopped():
            began = self.now()
            until, self._is_woken = began + seconds, False
            while self._events and self._events[0][0] <= until:
                self._stopped_at, _, action, arguments = heapq.heappop(self._events)
                action(*arguments)
                if self._is_woken:
                    until = max(began, self._stopped_at)
            self._idle += until - began
            self._stopped_at = until

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        """Run a coroutine to its end, in virtual time."""
        runner = asyncio.Runner(loop_factory=lambda: _Loop(self))
        with patch("skyfacet.coordinator.clock.time", SimpleNamespace(monotonic=self.now)), runner:
            return runner.run(work)


class _Selector(selectors.SelectSelector):
    def __init__(self, clock: VirtualClock) -> None:
        super().__init__()
        self._clock = clock

    def select(self, timeout: float | None = None) -> list[Any]:
        self._clock.wait(math.inf if timeout is None else timeout)
        return []


class _Loop(asyncio.SelectorEventLoop):
    def __init__(self, clock: VirtualClock) -> None:
        self._clock = clock
        super().__init__(_Selector(clock))

    def time(self) -> float:
        return self._clock.now()

    def call_soon_threadsafe(self, callback, *args, context=None):
        self._clock.wake()
        return self.call_soon(callback, *args, context=context)

    def run_in_executor(self, executor, func, *args):
        """Call the function at once, since threads share one core, and return after its I/O."""
        outcome, self._clock.blocked = self.create_future(), 0.0
        try:
            settle, value = outcome.set_result, func(*args)
        except Exception as error:
            settle, value = outcome.set_exception, error
        self.call_later(self._clock.blocked, lambda: outcome.done() or settle(value))
        return outcome
