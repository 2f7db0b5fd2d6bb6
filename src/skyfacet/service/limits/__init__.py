"""What one API process may hold at once. Work beyond that waits a moment, then is refused.

Every budget is shared out by user, so that a user who takes all they can leaves room for others.
"""

import asyncio
import math
import threading
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import accumulate
from typing import TypeVar

import anyio

from skyfacet.admission.context import AdmissionLimits
from skyfacet.api.schemas import BusyError

T = TypeVar("T")
MIB = 2**20


@dataclass(frozen=True)
class Requester:
    """The user who made the current request, and their connection."""

    user: str = ""  # empty for a stranger, who may only load the page
    disconnected: threading.Event = field(default_factory=threading.Event)
    report_progress: Callable[[], None] = lambda: None  # to be called on the event loop


REQUESTER = ContextVar("requester", default=Requester())  # noqa: B039 (frozen)
"""The user of the current request, set by the middleware so that every route's work is charged."""


@dataclass(frozen=True, kw_only=True)
class Limits(AdmissionLimits):
    """The limits on the requests, memory and time that one user may take of an API process.

    Only `queued_runs` is a limit on all users together.
    """

    requests: int = 16  # being answered at once, other than uploads; a large body counts as several
    upload_bytes: int = 256 * MIB
    download_bytes: int = 512 * MIB
    plans: int = 2  # being made at once; sealing, which also reads a whole chunk table, counts too
    verifications: int = 2
    views: int = 6  # tiles being made for the viewer: as many as a browser asks for at once
    plan_seconds: float = 3600.0  # for one plan or the like, such as a vast forecast
    plan_bytes: int = 16 * 1024 * MIB  # of memory, likewise
    history_bytes: int = 48 * MIB  # committed at once, and in ten minutes: 40 users fill the rest
    wait_seconds: float = 1.0  # for room, before a refusal
    stall_seconds: float = 15.0  # in which a client sends or takes not one byte of a body

    def shared_by(self, processes: int) -> "Limits":
        """Return the limits for each of several processes that together must keep to these."""
        return replace(
            self,
            upload_bytes=self.upload_bytes // processes,
            download_bytes=self.download_bytes // processes,
            plans=math.ceil(self.plans / processes),
            verifications=math.ceil(self.verifications / processes),
        )


@dataclass(eq=False)
class Holding:
    """The room that one request holds in a budget."""

    user: str
    cost: int
    since: float
    deadline: asyncio.Timeout | None = None  # while it waits for its client
    makes_way: bool = False  # its room has been given to another user, so its work is to stop
    cpu_seconds: Callable[[], float] = lambda: 0.0  # of the thread or process that is at its work

    def make_way(self) -> None:
        self.makes_way = True
        if self.deadline:
            self.deadline.reschedule(0)

    @asynccontextmanager
    async def waiting_for_client(self) -> AsyncIterator[None]:
        """Let the block be ended with `BusyError`, if its room is given to another user."""
        try:
            async with asyncio.timeout(None) as self.deadline:
                yield
        except TimeoutError:
            raise BusyError("A slow transfer made way for another user's: try again.") from None
        finally:
            self.deadline = None


HOLDING = ContextVar[Holding | None]("holding", default=None)
"""The room in which `Budget.run` does the present work."""

REPORT_SECONDS, _WORKING_SHARE = 0.5, 0.01
"""So often, a client is told that its work is advancing, if that has used this share of a core.
Work that is paused, or waits for a silent store, says nothing, so the client tries another node."""

TURN_IN_WAITS = 10
"""A turn in a full budget lasts this many times as long as a request waits for room."""

REST_IN_TURNS = 6
"""For so long, a user who has had to make way can make nobody else do so."""


class Budget:
    """A limit on one kind of heavy work in the API, shared fairly among users.

    Used only from the event loop, so it needs no lock.

    A user may hold up to `share`, and never more than is still free. So the more users are busy,
    the less each gets, and some room is left for a newcomer. (Network switches share their buffers
    in this way, under the name of dynamic thresholds.) Enough users can still fill it, and
    must then take turns with a newcomer: see `_make_way`.
    """

    def __init__(
        self, work: str, share: int, shares: int, wait_seconds: float, can_stop: bool = True
    ) -> None:
        """Let one user hold up to `share`, and all users together `shares` times as much.

        `work` names it in a refusal. Unless it `can_stop`, as a child process can, it makes way
        only while it waits for its client.
        """
        self._work = work
        self._share = share
        self._wait_seconds = wait_seconds
        self._can_stop = can_stop
        self._size = self._free = shares * share
        self._resting: dict[str, float] = {}  # the users who have made way, and until when
        self._held = Counter[str]()
        self._holdings: dict[Holding, None] = {}  # oldest first
        self._freed = asyncio.Event()
        # Threads of its own: heavy work must never use up those that answer status calls.
        self._threads = anyio.CapacityLimiter(math.inf)

    @asynccontextmanager
    async def room(self, cost: int = 1) -> AsyncIterator[Holding]:
        """Reserve `cost` of the budget during the `with` block, or raise `BusyError` after a wait.

        What is larger than a share takes the whole share.
        """
        cost = min(max(cost, self._share // 64), self._share)  # the floor bounds threads
        user = REQUESTER.get().user
        try:
            async with asyncio.timeout(self._wait_seconds):
                while self._held[user] + cost > min(self._share, self._free):
                    await self._freed.wait()
        except TimeoutError:
            if self._held[user] or not self._make_way(user, cost):
                sentence = f"The service is busy with {self._work}: try again shortly."
                raise BusyError(sentence) from None
        holding = Holding(user, cost, time.monotonic())
        self._holdings[holding] = None
        self._held[user] += cost
        self._free -= cost
        try:
            yield holding
        finally:
            del self._holdings[holding]
            self._held[user] -= cost
            self._free += cost
            self._freed.set()
            self._freed.clear()

    def _make_way(self, user: str, cost: int) -> bool:
        """End enough of others' work to free `cost` for a newcomer, if that can be done.

        First goes the work of those who hold at least twice as much, and then any that has had its
        turn, youngest first. The latter spares the older half, so that long work can finish.
        """
        now, turn = time.monotonic(), TURN_IN_WAITS * self._wait_seconds
        self._resting = {name: until for name, until in self._resting.items() if now < until}
        if user in self._resting:
            return False
        staying = [each for each in self._holdings if not each.makes_way]
        totals = dict(zip(staying, accumulate(each.cost for each in staying), strict=True))
        slow = [each for each in staying if each.since <= now - self._wait_seconds]
        slow = [each for each in slow if self._can_stop or each.deadline]
        users = list(dict.fromkeys(each.user for each in slow))
        held, free, ending = self._held.copy(), self._free, list[Holding]()
        slow.reverse()
        for each in sorted(slow, key=lambda each: (-held[each.user], users.index(each.user))):
            if free < cost and held[each.user] >= 2 * cost:
                held[each.user] -= each.cost
                free += each.cost
                ending.append(each)
        for each in slow:
            is_due = each.since <= now - turn and 2 * totals[each] > self._size
            if free < cost and is_due and each not in ending:
                free += each.cost
                ending.append(each)
        for each in ending if free >= cost else ():
            each.make_way()
            self._resting[each.user] = now + REST_IN_TURNS * turn
        return free >= cost

    async def in_thread(self, work: Callable[[], T]) -> T:
        """Run blocking work in a thread. The caller must already hold room in this budget."""
        return await anyio.to_thread.run_sync(work, limiter=self._threads)

    async def run(self, work: Callable[[], T]) -> T:
        """Run blocking work in a thread once there is room, and report its progress."""

        def metered() -> T:
            clock = time.pthread_getcpuclockid(threading.get_ident())
            holding.cpu_seconds = partial(time.clock_gettime, clock)
            return work()

        async with self.room() as holding:
            outer, reporting = HOLDING.set(holding), asyncio.create_task(_report_progress(holding))
            try:
                return await self.in_thread(metered)
            finally:
                reporting.cancel()
                HOLDING.reset(outer)


async def _report_progress(holding: Holding) -> None:
    while True:
        clock = holding.cpu_seconds
        before = clock()
        await asyncio.sleep(REPORT_SECONDS)
        if clock() - before >= _WORKING_SHARE * REPORT_SECONDS:
            REQUESTER.get().report_progress()
