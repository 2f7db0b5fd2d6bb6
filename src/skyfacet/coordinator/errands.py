"""Handing errands to facet workers, so that the leader's cores and link need not do them."""

import asyncio
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from itertools import count
from typing import TypeVar

from skyfacet.coordinator.fleet import WorkerFleet, WorkerLostError
from skyfacet.errors import UnavailableError
from skyfacet.scheduler.messages import WorkAbandonedError, Worker
from skyfacet.workers.errands import ERRANDS_OF_A_KIND, Errand
from skyfacet.workers.facet_worker import FacetWorker

T = TypeVar("T")
log = logging.getLogger(__name__)

POLL_SECONDS = 0.1


class Errands:
    """The errands that are under way. Use it from the coordinator's event loop only."""

    def __init__(self, fleet: WorkerFleet, sound: Callable[[set[Worker]], set[Worker]]) -> None:
        """`sound` picks those of some workers whose nodes are neither sick nor leaving."""
        self._fleet, self._sound = fleet, sound
        self._busy = Counter[tuple[str, type]]()  # by node, and kind of errand
        self._last: dict[str, int] = {}  # the number of each node's latest errand
        self._numbers = count(1)

    async def run(self, errand: Errand[T], seconds: float, nodes: int = 1) -> T:
        """Return what an errand returns on a worker, or raise what it raises.

        It is repeated on the next worker if its own is lost or cannot reach the store, and is
        called off if the caller is cancelled. A worker that takes over `seconds` is given up.
        Any other error may be one node's alone, so it is raised only once `nodes` have failed.
        """
        failed = set[str]()
        while True:
            while (worker := self._least_busy(type(errand), failed)) is None:
                await asyncio.sleep(POLL_SECONDS)
            try:
                return await self._run_on(worker, errand, seconds)
            except (WorkerLostError, WorkAbandonedError):
                await asyncio.sleep(POLL_SECONDS)
            except UnavailableError as error:
                log.warning("Waiting to repeat %s: %s", type(errand).__name__, error)
                await asyncio.sleep(error.retry_after)
            except Exception as error:
                failed.add(worker.node)
                if len(failed) >= nodes or all(each.node in failed for each in self._candidates()):
                    raise
                log.warning("%s failed on %s: %r", type(errand).__name__, worker.node, error)

    async def share_out(
        self, do: Callable[[T], Awaitable[None]], items: Collection[T], each: int = 1
    ) -> None:
        """Await `do` for every item, with `each` of them under way for each facet worker."""
        left = iter(items)

        async def take_turns() -> None:
            for item in left:
                await do(item)

        at_once = min(len(items), each * max(len(self._candidates()), 1))
        lanes = [asyncio.create_task(take_turns()) for _ in range(at_once)]
        try:
            await asyncio.gather(*lanes)
        finally:
            for lane in lanes:
                lane.cancel()

    def _candidates(self) -> set[Worker]:
        return self._sound(self._fleet.facet_workers) or self._fleet.facet_workers

    def _least_busy(self, kind: type, failed: set[str]) -> Worker | None:
        """Of equally busy nodes, choose a quick one that is long unused, as a repeat needs."""
        slow = self._fleet.sluggish

        def rank(worker: Worker) -> tuple[int, bool, int, Worker]:
            node = worker.node
            return self._busy[node, kind], worker in slow, self._last.get(node, 0), worker

        others = [each for each in self._candidates() if each.node not in failed]
        best = min(others or self._candidates(), key=rank, default=None)
        return best if best and rank(best)[0] < ERRANDS_OF_A_KIND else None

    async def _run_on(self, worker: Worker, errand: Errand[T], seconds: float) -> T:
        number = self._last[worker.node] = next(self._numbers)
        id, place = f"errand-{self._fleet.fence}-{number}", (worker.node, type(errand))
        self._busy[place] += 1
        try:
            return await self._fleet.call(worker, seconds, FacetWorker.run_errand, id, errand)
        except asyncio.CancelledError:
            if not self._fleet.deposed:  # or else the next coordinator's first call ends it
                self._fleet.end_job(worker, id)
            raise
        finally:
            self._busy[place] -= 1
