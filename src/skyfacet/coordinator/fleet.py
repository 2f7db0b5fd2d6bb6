"""The coordinator's workers: starting them, calling them, and replacing those that fail.

There is one rule. A worker whose call fails in transit, or is not answered in time, is killed
and replaced. So the coordinator never has to wonder what a living worker has heard.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable, Coroutine, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from typing import Any

from skyfacet.runtime import Method, P, Runtime, T, TransportError
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.stragglers import Speeds, Stranding
from skyfacet.state.records import Node
from skyfacet.workers.actor import Actor
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder

log = logging.getLogger(__name__)

START_SECONDS = 120.0
SETTLE_SECONDS = 10.0
PINGS_PER_SECOND = 50
PINGS_PER_PROBE = 3
DOUBT_SECONDS = 0.7  # between probes, so that one hiccup cannot spoil them all
SILENCE = {Gridder: 8.0, FacetWorker: 15.0}
"""How long a ping may go unanswered. Losing a facet worker by mistake costs far more."""

Role = type[Gridder] | type[FacetWorker]


class WorkerLostError(Exception):
    """The worker has been retired, and the coordinator's schedules already know."""


class Clock:
    """Seconds for which this process has run, so that its own pause expires no deadline."""

    LONGEST_STEP = 1.0

    def __init__(self) -> None:
        self._now = 0.0
        self._read = time.monotonic()

    def now(self) -> float:
        last, self._read = self._read, time.monotonic()
        self._now += max(0.0, min(self._read - last, self.LONGEST_STEP))
        return self._now


@dataclass
class _Member:
    calls: dict[asyncio.Future[Any], float] = field(default_factory=dict)  # with their deadlines
    heard: float = 0.0  # when it last answered


class Fleet:
    def __init__(
        self,
        runtime: Runtime,
        clock: Clock,
        spawn: Callable[[Coroutine[Any, Any, None]], object],
        on_loss: Callable[[Worker, bool], None],  # with whether it was a facet worker
        on_overflow: Callable[
            [Worker], None
        ],  # follows a facet worker's loss, if it was to its cap
    ) -> None:
        self.gridders: set[Worker] = set()
        self.facet_workers: set[Worker] = set()
        self.speeds = Speeds()
        self._stranding = Stranding()
        self._runtime = runtime
        self._clock = clock
        self._spawn = spawn
        self._on_loss = on_loss
        self._on_overflow = on_overflow
        self._processes: dict[tuple[str, int], Worker] = {}  # facet workers, by node and process id
        self._members: dict[Worker, _Member] = {}
        self._raylets: dict[str, list[Worker]] = {}  # living ones, by Ray's id
        self._node_of: dict[str, str] = {}  # the name of each
        self._expected: dict[str, float] = {}  # nodes with no facet worker yet, and since when
        self._known: set[str] = set()

    @property
    def settling(self) -> bool:
        """A facet worker is about to be ready. Placing facets without it would crowd the rest."""
        now = self._clock.now()
        return any(now < since + SETTLE_SECONDS for since in self._expected.values())

    def reconcile(self, raylets: Mapping[str, str], nodes: Iterable[Node]) -> None:
        """Staff each new raylet as its node's record asks, and retire the staff of dead ones."""
        working = {node.name: node for node in nodes if node.cores}
        for name in working.keys() - self._known:
            self._expected[name] = self._clock.now()
        self._known |= working.keys()
        for each in working.values():
            if killed := self._processes.pop((each.name, each.overflowed), None):
                self._retire(killed, "it passed its memory cap")
                self._on_overflow(killed)
        reaches_store = {name: node.reaches_store for name, node in working.items()}
        stranded = self._stranding.update(reaches_store, self._clock.now())
        alive = {id: name for id, name in raylets.items() if name not in stranded}
        for raylet in self._raylets.keys() - alive.keys():
            for worker in self._raylets.pop(raylet):
                self._retire(worker, "its node has left, or alone cannot reach the store")
            self._expected.pop(self._node_of.pop(raylet), None)
        for raylet in alive.keys() - self._raylets.keys():
            if node := working.get(alive[raylet]):
                self._raylets[raylet], self._node_of[raylet] = [], node.name
                self._spawn(self._employ(FacetWorker, raylet, node.name, node.facet_memory))
                for _ in range(node.cores):
                    self._spawn(self._employ(Gridder, raylet, node.name, node.gridder_memory))

    async def call(
        self,
        worker: Worker,
        seconds: float,
        method: Method[P, T],
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> T:
        """The worker's reply or its exception, or else `WorkerLostError` within `seconds`."""
        if (member := self._members.get(worker)) is None:
            raise WorkerLostError
        reply = asyncio.wrap_future(self._runtime.send(worker.name, method, *args, **kwargs))
        outcome = asyncio.get_running_loop().create_future()
        reply.add_done_callback(lambda _: self._answered(worker, reply, outcome))
        member.calls[outcome] = self._clock.now() + seconds
        try:
            return await outcome
        finally:
            if reply.done():
                member.heard = self._clock.now()
            del member.calls[outcome]

    def announce(self, method: Method[P, Any], *args: P.args, **kwargs: P.kwargs) -> None:
        """Call every facet worker, and wait for none."""

        async def tell(worker: Worker) -> None:
            with suppress(WorkerLostError):
                await self.call(worker, START_SECONDS, method, *args, **kwargs)

        for worker in self.facet_workers:
            self._spawn(tell(worker))

    def _answered(
        self, worker: Worker, reply: asyncio.Future[Any], outcome: asyncio.Future[Any]
    ) -> None:
        error = reply.exception()
        if outcome.done():
            return
        if error is None:
            outcome.set_result(reply.result())
        elif isinstance(error, TransportError):
            self._retire(worker, str(error))
        else:
            outcome.set_exception(error)

    def enforce_deadlines(self) -> None:
        now = self._clock.now()
        for worker, member in list(self._members.items()):
            if member.calls and now > min(member.calls.values()):
                self._retire(worker, "it did not answer in time")

    def _retire(self, worker: Worker, reason: str) -> None:
        if (member := self._members.pop(worker, None)) is None:
            return
        log.warning("Retiring %s: %s", worker.name, reason.partition("\n")[0])
        self.gridders.discard(worker)
        if was_facet_worker := worker in self.facet_workers:
            self._expected[worker.node] = self._clock.now()  # its replacement
        self.facet_workers.discard(worker)
        self.speeds.forget(worker)
        self._on_loss(worker, was_facet_worker)
        for outcome in member.calls:
            if not outcome.done():
                outcome.set_exception(WorkerLostError())
        asyncio.get_running_loop().run_in_executor(None, self._runtime.kill, worker.name)

    async def _employ(self, role: Role, raylet: str, node: str, memory: int) -> None:
        """Keep one worker of this role on the raylet, for as long as the raylet lives."""
        staff = self._raylets.get(raylet)
        while staff is not None and self._raylets.get(raylet) is staff:  # not a later spell's
            worker = Worker(f"{node}/{role.__name__}/{secrets.token_hex(4)}", node, memory)
            if role is FacetWorker:
                self._expected.setdefault(node, self._clock.now())
            try:
                await asyncio.to_thread(self._runtime.start, role, worker.name, raylet, memory)
            except TransportError:
                log.exception("Ray did not create %s", worker.name)
            else:
                self._members[worker] = _Member()
                staff.append(worker)
                if self._raylets.get(raylet) is not staff:
                    self._retire(worker, "its node left while it was being made")
                await self._watch(role, worker)
                staff.remove(worker)
            await asyncio.sleep(0.1)

    async def _watch(self, role: Role, worker: Worker) -> None:
        """Returns when the worker is lost."""
        with suppress(WorkerLostError):
            pid = await self.call(worker, START_SECONDS, Actor.ping)
            if worker in self._members:
                (self.gridders if role is Gridder else self.facet_workers).add(worker)
            if role is FacetWorker:
                self._expected.pop(worker.node, None)
                self._processes[worker.node, pid] = worker
            for turn in count():
                period = max(1.0, len(self._members) / PINGS_PER_SECOND)
                await (
                    self._quiet_for(period, worker) if role is Gridder else asyncio.sleep(period)
                )
                if role is FacetWorker and turn % PINGS_PER_PROBE == 0:
                    await self._probe(worker)
                else:
                    await self.call(worker, SILENCE[role], Actor.ping)

    async def _quiet_for(self, seconds: float, worker: Worker) -> None:
        """A worker that keeps answering other calls needs no ping."""
        while member := self._members.get(worker):
            if (left := member.heard + seconds - self._clock.now()) <= 0:
                return
            await asyncio.sleep(left)

    async def _probe(self, worker: Worker) -> None:
        while True:
            seconds = await self.call(worker, SILENCE[FacetWorker], FacetWorker.probe)
            if worker in self._members:
                self.speeds.record(worker, seconds)
            if not self.speeds.in_doubt(worker):
                return
            await asyncio.sleep(DOUBT_SECONDS)
