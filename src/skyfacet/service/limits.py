"""What one API process may hold at once. Work beyond that waits a moment, then is refused."""

import asyncio
import math
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, replace
from typing import TypeVar

import anyio

from skyfacet.schemas import BusyError

T = TypeVar("T")
MIB = 2**20


@dataclass(frozen=True)
class Limits:
    upload_bytes: int = 256 * MIB
    download_bytes: int = 512 * MIB
    plans: int = 2  # being made at once; sealing, which also reads a whole chunk table, counts too
    verifications: int = 2
    views: int = 6  # tiles being made for the viewer: as many as a browser asks for at once
    queued_runs: int = 200  # in the whole cluster, running ones included
    wait_seconds: float = 1.0  # for room, before a refusal
    stall_seconds: float = 15.0  # that a peer may take, on top of what `slowest_rate` allows
    slowest_rate: float = 0.25 * MIB  # bytes/s

    def shared_by(self, processes: int) -> "Limits":
        """Each one's limits, if several processes together are to keep to these."""
        return replace(
            self,
            upload_bytes=self.upload_bytes // processes,
            download_bytes=self.download_bytes // processes,
            plans=math.ceil(self.plans / processes),
            verifications=math.ceil(self.verifications / processes),
        )

    def seconds_for(self, transferred: int) -> float:
        """How long a transfer may have lasted by the time that it has moved so many bytes."""
        return self.stall_seconds + transferred / self.slowest_rate


class Budget:
    """Room for one kind of heavy work. Used only from the event loop, so it needs no lock."""

    def __init__(self, work: str, capacity: int, wait_seconds: float) -> None:
        self._work = work
        self._capacity = capacity
        self._wait_seconds = wait_seconds
        self._used = 0
        self._freed = asyncio.Event()
        # Threads of its own: heavy work must never use up those that answer status calls.
        self._threads = anyio.CapacityLimiter(math.inf)

    @asynccontextmanager
    async def room(self, cost: int = 1) -> AsyncIterator[None]:
        """Hold `cost` for the block. What is larger than the whole budget goes through alone."""
        cost = min(max(cost, self._capacity // 64), self._capacity)  # the floor bounds threads
        try:
            async with asyncio.timeout(self._wait_seconds):
                while self._used + cost > self._capacity:
                    await self._freed.wait()
        except TimeoutError:
            raise BusyError(f"The service is busy with {self._work}: try again shortly.") from None
        self._used += cost
        try:
            yield
        finally:
            self._used -= cost
            self._freed.set()
            self._freed.clear()

    async def in_thread(self, work: Callable[[], T]) -> T:
        """Do blocking work, for which the caller holds room."""
        return await anyio.to_thread.run_sync(work, limiter=self._threads)

    async def run(self, work: Callable[[], T]) -> T:
        async with self.room():
            return await self.in_thread(work)
