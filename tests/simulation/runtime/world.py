"""Virtual time, and the machines, processes and threads that run in it.

Each simulated thread is a greenlet. Exactly one runs at a time, until it blocks. The scheduler then
takes the earliest event from a heap, and moves the clock to it. Computing takes no virtual time.
"""

import asyncio
import hashlib
import heapq
import random
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from typing import Any

from greenlet import getcurrent, greenlet

SHORTEST_WAIT = 1e-6
"""The shortest wait in seconds, so that rounding cannot let a waiting loop stop the clock."""

WAKE_SECONDS = 2e-4
"""The longest that a thread takes to run once it can. The delay varies the order of threads."""


class Killed(BaseException):
    """The error that a killed simulated process gets from any action, so that its clean-up does
    nothing.
    """


@dataclass(eq=False)
class Machine:
    """A simulated computer, with its own errors of the clock."""

    name: str
    wall_offset: float = 0.0
    monotonic_offset: float = 0.0


@dataclass(eq=False)
class Process:
    """A simulated process: a group of threads that are paused and killed together."""

    world: "World"
    machine: Machine
    name: str
    pid: int
    alive: bool = True
    signal: int = 9  # that ends it
    pauses: int = 0
    threads: dict["Thread", None] = field(default_factory=dict)
    children: list["Process"] = field(default_factory=list)
    on_exit: list[Callable[[], object]] = field(default_factory=list)
    _overdue: list[tuple["Thread", int]] = field(default_factory=list)

    @property
    def running(self) -> bool:
        return self.alive and not self.pauses

    def spawn(self, work: Callable[..., object], *arguments: object) -> None:
        """Start a thread. An exception that escapes from it ends the whole simulation."""
        if self.alive:
            thread = Thread(self, lambda: work(*arguments))
            self.threads[thread] = None
            thread.wake()

    def kill(self) -> None:
        """End this process and its children at once, as SIGKILL does."""
        if not self.alive:
            return
        self.alive = False
        self.world.record(f"{self.name} on {self.machine.name} ends")
        self.world.after(0, self._free_dead_stacks)
        for child in self.children:
            child.kill()
        for callback in self.on_exit:
            callback()

    def pause(self, seconds: float) -> None:
        """Stop this process's threads for a while, as SIGSTOP does. Its clocks run on."""
        self.pauses += 1
        self.world.after(seconds, self._resume)

    def with_descendants(self) -> list["Process"]:
        """Return this process and its living descendants."""
        return [
            self,
            *(each for child in self.children if child.alive for each in child.with_descendants()),
        ]

    def _resume(self) -> None:
        self.pauses -= 1
        overdue, self._overdue = self._overdue, []
        for thread, turn in overdue:
            self.world.after(self.world.random.random() * WAKE_SECONDS, thread.resume, turn)

    def _free_dead_stacks(self) -> None:
        """Free the stacks of the dead threads."""
        for thread in list(self.threads):
            with suppress(Killed):
                thread.throw(Killed)
        self.threads.clear()


class Thread(greenlet):
    """One thread of a simulated process."""

    def __init__(self, process: Process, work: Callable[[], object]) -> None:
        super().__init__(parent=process.world.scheduler)
        self.process = process
        self.critical = 0
        """While this is above 0, the thread is switched only if it blocks."""
        self._work = work
        self._turn = 0  # tells a wake-up for this wait from one for an earlier wait

    def run(self) -> None:
        try:
            self._work()
        except BaseException:
            if self.process.alive:
                raise
        finally:
            self.process.threads.pop(self, None)

    def block(self, seconds: float | None = None) -> None:
        """Let other threads run, until `wake` is called or so many seconds have passed."""
        process = self.process
        if not process.alive:
            raise Killed
        if seconds is not None:
            process.world.after(max(seconds, SHORTEST_WAIT), self.resume, self._turn)
        # Python keeps the running event loop for each real thread, and these all share one.
        loop = asyncio._get_running_loop()
        asyncio._set_running_loop(None)
        process.world.scheduler.switch()
        asyncio._set_running_loop(loop)

    def wake(self) -> None:
        """End the thread's present wait."""
        world = self.process.world
        if self.process.alive:
            world.after(world.random.random() * WAKE_SECONDS, self.resume, self._turn)

    def resume(self, turn: int) -> None:
        if turn != self._turn or not self.process.alive:
            return
        if self.process.pauses:
            self.process._overdue.append((self, turn))
        else:
            self._turn += 1
            self.switch()


def current_thread() -> Thread | None:
    """Return the simulated thread that is running, or None in the scheduler itself."""
    thread = getcurrent()
    return thread if isinstance(thread, Thread) else None


def this_thread() -> Thread:
    """Return the simulated thread that is running. It must belong to a living process."""
    thread = getcurrent()
    assert isinstance(thread, Thread), "Only a simulated thread may do this."
    if not thread.process.alive:
        raise Killed
    return thread


class World:
    """The simulation's scheduler and its one source of random numbers.

    The same seed gives the same history.
    """

    def __init__(self, seed: str, trace: Callable[[str], object] | None = None) -> None:
        self.now = 0.0
        self.random = random.Random(seed)
        self.scheduler = getcurrent()
        self.trace = trace
        self._events: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []
        self._order, self._pids = count(), count(1000)
        self._history = hashlib.sha256()

    @property
    def digest(self) -> str:
        """A hash of every event that the simulation has recorded, with its time."""
        return self._history.hexdigest()

    def record(self, event: str) -> None:
        """Add an event to the simulation's history."""
        line = f"{self.now:12.6f} {event}"
        self._history.update(line.encode())
        if self.trace:
            self.trace(line)

    def process(self, machine: Machine, name: str, parent: Process | None = None) -> Process:
        """Make a process with no threads yet. It dies when its parent does."""
        process = Process(self, machine, name, next(self._pids), parent is None or parent.alive)
        if parent:
            parent.children = [*(each for each in parent.children if each.alive), process]
        return process

    def after(self, seconds: float, action: Callable[..., object], *arguments: object) -> None:
        """Schedule `action`, which must not block, to be called after `seconds` of virtual time."""
        heapq.heappush(self._events, (self.now + seconds, next(self._order), action, arguments))

    def run(self, seconds: float) -> None:
        """Run the simulation for `seconds` of virtual time."""
        events, until = self._events, self.now + seconds
        while events and events[0][0] <= until:
            self.now, _, action, arguments = heapq.heappop(events)
            action(*arguments)
        self.now = until
