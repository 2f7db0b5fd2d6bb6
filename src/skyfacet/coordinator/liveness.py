"""Finding the workers and nodes that have fallen silent, or have missed a deadline."""

import asyncio
import math
import random
from collections.abc import Callable
from contextlib import suppress

from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.fleet import Member, Spawn, WorkerFleet, WorkerLostError
from skyfacet.scheduler.attention import Attention
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.silence import CEILING, WORKER_FLOOR
from skyfacet.state.runs.commits import DeposedError
from skyfacet.workers.actor import WorkerActor
from skyfacet.workers.facet_worker import FacetWorker

GRIDDER_PINGS_PER_SECOND = 50
NODE_PING_SECONDS = 0.5
"""The seconds between pings of each facet worker, which stands for its node."""

PING_ROUND_SECONDS = 0.25
"""Pings go out together, at multiples of this. Waking Ray's threads for each would cost more than
the pings themselves."""

LONGEST_REST = 4.0
"""The seconds after which a node that is seldom checked may turn out to need it more often."""

LATE_SECONDS = 1.0
"""Once a facet worker's ping is this late, one of its node's gridders is pinged too."""

WATCH_SECONDS = 60.0
"""How long a facet worker watches its neighbour for one call, if that goes on answering."""

STALLED_SECONDS = 5.0
"""A worker that misses a deadline is not at fault if one call to the store has lasted so long."""

MOVING_SECONDS = 20.0
"""A gridder whose store has answered within this time is slow, and so gets that much longer."""

OLD_REPORT_SECONDS = 30.0

REVIEWS_PER_SECOND = 4000
"""The most workers whose deadlines are looked at. Those are far longer than the limits on pings."""


async def _sleep_until_round_of_pings(most: float) -> None:
    """Sleep until the last round of pings that begins within `most` seconds."""
    beyond = (asyncio.get_running_loop().time() + most) % PING_ROUND_SECONDS
    await asyncio.sleep(max(0.0, most - beyond))


class LivenessWatch:
    """The part of the coordinator that pings the workers, and retires those that do not answer."""

    def __init__(
        self,
        fleet: WorkerFleet,
        clock: PauseAwareClock,
        spawn: Spawn,
        on_silent_node: Callable[[str], None],
    ) -> None:
        self.attention = Attention()
        self.store_is_out = False
        self.reports_read = clock.now()
        """When the nodes' reports were last read. Old ones may hide an outage of the store."""
        self._fleet, self._clock, self._spawn = fleet, clock, spawn
        self._on_silent_node, self._last_review = on_silent_node, clock.now()

    def tick(self) -> None:
        """Give up the workers and nodes that have not answered in time, and tell their peers.

        Raises:
            DeposedError: If a worker has heard from a later coordinator.
        """
        if self._fleet.deposed:
            raise DeposedError
        now = self._clock.now()
        self._fleet.silence.tick(now)
        members = self._fleet.members
        if (now - self._last_review) * REVIEWS_PER_SECOND >= len(members):
            self._review_deadlines(now)
        for worker, since in list(self._fleet.pinged.items()):
            if now > since + LATE_SECONDS and worker in members:
                self._check_ping_timeouts(worker, since, now)
        self._fleet.announce_lost_workers()

    def _review_deadlines(self, now: float) -> None:
        elapsed, self._last_review = now - self._last_review, now
        in_outage = self.store_is_out or now > self.reports_read + OLD_REPORT_SECONDS
        for worker, member in self._fleet.members.items():
            if in_outage:  # a call that waits for a hung mount is not its worker's fault
                member.calls.update({call: due + elapsed for call, due in member.calls.items()})
            if member.calls and now > min(member.calls.values()) and not member.overdue:
                member.overdue = True
                self._spawn(self._retire_overdue(worker, member))

    async def _retire_overdue(self, worker: Worker, member: Member) -> None:
        """Retire a worker that has missed a deadline, after asking whether the store holds it up.

        A folder can hang on a few objects, which no node's check of the store would notice.
        """
        waited, idle = 0.0, math.inf
        if worker in self._fleet.gridders or worker in self._fleet.facet_workers:
            with suppress(WorkerLostError, TimeoutError):
                async with asyncio.timeout(WORKER_FLOOR):
                    ask = WorkerActor.wait_for_store
                    waited, idle = await self._fleet.command(worker, CEILING, ask)
                member.has_hung = waited < STALLED_SECONDS
        if worker in self._fleet.gridders and idle < MOVING_SECONDS:
            later = self._clock.now() + MOVING_SECONDS
            member.calls.update({call: max(due, later) for call, due in member.calls.items()})
            member.overdue = member.has_hung = False
        elif waited >= STALLED_SECONDS:
            self._fleet.retire(worker, f"it has waited {waited:.0f} s for the store", stalled=True)
        else:
            self._fleet.retire(worker, "it did not answer in time")

    def _check_ping_timeouts(self, worker: Worker, since: float, now: float) -> None:
        if now > since + self._fleet.silence.limit(worker.node, WORKER_FLOOR, now):
            self._fleet.retire(worker, f"it was silent for {now - since:.1f} s")
        elif worker in self._fleet.facet_workers:
            gridders = self._fleet.gridders_on(worker.node)
            pings = [self._fleet.pinged[each] for each in gridders if each in self._fleet.pinged]
            if gridders and not pings:
                self._spawn(self._fleet.check_on(gridders[0]))
            elif (not pings or now > min(pings) + LATE_SECONDS) and self._fleet.silence.is_lost(
                worker.node, since, self._last_heard(worker), now
            ):
                for each in (worker, *gridders):
                    self._fleet.retire(each, f"its node was silent for {now - since:.1f} s")
                self._on_silent_node(worker.node)

    def _last_heard(self, suspect: Worker) -> dict[str, float]:
        """Return when a node last answered, and when each of those that are pinged often did."""
        nodes = {each.node for each in (suspect, *self.attention.close)}
        return {node: when for node, when in self._fleet.heard.items() if node in nodes}

    async def watch_gridder(self, worker: Worker) -> None:
        """Ping a gridder whenever it has answered no other call for a while, until it is lost."""
        while member := self._fleet.members.get(worker):
            period = max(1.0, len(self._fleet.members) / GRIDDER_PINGS_PER_SECOND)
            if (left := member.heard + period - self._clock.now()) > PING_ROUND_SECONDS:
                await _sleep_until_round_of_pings(left)
            else:
                await self._fleet.pacer.turn("pings")  # thousands may fall due together
                await self._fleet.ping(worker)

    async def watch_facet_worker(self, worker: Worker) -> None:
        """Ping a facet worker often, until it is lost."""
        self._spawn(self._have_neighbour_watched(worker))
        while True:
            await self.rest(worker, NODE_PING_SECONDS, in_rounds=True)
            await self._fleet.ping(worker)

    async def _have_neighbour_watched(self, watcher: Worker) -> None:
        """Ping a facet worker's neighbour whenever that worker finds it silent.

        Only the coordinator's own pings count against a node, so a wrong report costs one ping.
        """
        with suppress(WorkerLostError):
            while watcher in self._fleet.facet_workers:
                if neighbour := self.attention.neighbours.get(watcher):
                    seconds = WATCH_SECONDS * random.uniform(0.5, 1)  # so that few end together
                    watch = FacetWorker.keeps_answering
                    if await self._fleet.command(watcher, math.inf, watch, neighbour.name, seconds):
                        continue
                    await self._fleet.check_on(neighbour)
                await asyncio.sleep(LONGEST_REST)

    async def rest(self, worker: Worker, shortest: float, in_rounds: bool = False) -> None:
        """Wait until a facet worker's next check is due, which is sooner once it takes a facet."""
        rested, sleep = 0.0, _sleep_until_round_of_pings if in_rounds else asyncio.sleep
        while (left := shortest * self.attention.slowness(worker) - rested) > 1e-3:
            await sleep(step := min(left, LONGEST_REST))
            rested += step
