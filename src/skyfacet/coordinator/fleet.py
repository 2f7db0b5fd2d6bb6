"""The coordinator's workers: calling them, and giving up any that fail.

There is one rule. A worker whose call fails in transit, or is not answered in time, is retired
and replaced. So the coordinator never has to wonder what a worker that it still uses has heard.
So is a worker that raises an error in a call that has nothing to do with any run's data.
A retired worker is struck off its node's roster in the catalog, and its supervisor kills it.
"""

import asyncio
import logging
import math
from collections.abc import Callable, Container, Coroutine, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import chain
from typing import Any

from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.pacing import RUN, Pacer
from skyfacet.runtime import FencedError, Method, P, Runtime, T, TransportError
from skyfacet.scheduler.links import SlowLinkDetector
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.overload import UnitWindow
from skyfacet.scheduler.silence import CEILING, AdaptivePingTimeout
from skyfacet.scheduler.speeds import NodeSpeeds
from skyfacet.workers.actor import WorkerActor

log = logging.getLogger(__name__)

START_SECONDS = 120.0

Spawn = Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]]
"""A function that starts a task whose failure ends the coordinator."""


class WorkerLostError(Exception):
    """A call failed because its worker has been given up, as the schedules have already
    been told.
    """


@dataclass
class Member:
    """What the coordinator has asked of one worker, and has heard from it."""

    calls: dict[asyncio.Future[Any], float] = field(default_factory=dict)  # with their deadlines
    unsent: list[Callable[[], None]] = field(default_factory=list)  # calls that await the pacer
    heard: float = 0.0  # when it last answered
    pid: int = 0  # of its process, once it has answered
    inherited: bool = False
    overdue: bool = False  # it has missed a deadline, and is being asked why
    has_hung: bool = False  # it answered that, and it was not the store


def _failing_into(outcome: asyncio.Future[Any], send: Callable[[], None]) -> None:
    """Send a call. An error in doing so is its caller's, and must not end the coordinator."""
    try:
        send()
    except Exception as error:
        if not outcome.done():
            outcome.set_exception(error)


def _pass_on(reply: asyncio.Future[Any], outcome: asyncio.Future[Any]) -> None:
    if outcome.done():
        return
    if error := reply.exception():
        outcome.set_exception(error)
    else:
        outcome.set_result(reply.result())


class WorkerFleet:
    """The workers that a coordinator calls. Use it from the coordinator's event loop only."""

    def __init__(
        self,
        runtime: Runtime,
        fence: int,
        clock: PauseAwareClock,
        spawn: Spawn,
        on_loss: Callable[[Worker, Member, bool, bool], None],
    ) -> None:
        """Make a fleet with no workers.

        Args:
            runtime: Through which workers are called.
            fence: The version of `leader` that this coordinator was started with.
            clock: By which deadlines expire.
            spawn: Starts a task whose failure ends the coordinator.
            on_loss: Told of each retired worker, what was known of it, whether it was a facet
                worker, and whether it was stalled by the store.
        """
        self.members: dict[Worker, Member] = {}
        """Every worker, with those that have yet to answer their first call."""
        self.gridders: set[Worker] = set()
        self.facet_workers: set[Worker] = set()
        self.heard: dict[str, float] = {}
        """When each node with a working member last answered."""
        self.addresses: dict[str, str] = {}
        """The address of each node's machine."""
        self.pinged: dict[Worker, float] = {}
        """When each member was sent a ping that it has yet to answer."""
        self.pacer = Pacer()
        self.speeds = NodeSpeeds()
        self.links = SlowLinkDetector()
        self.window = UnitWindow()
        self.silence = AdaptivePingTimeout()
        self.deposed = False
        """Whether this coordinator is ending, and must leave the workers to its successor."""
        self._runtime, self.fence, self._clock, self._spawn = runtime, fence, clock, spawn
        self._on_loss = on_loss
        self._unannounced: list[tuple[Worker, bool]] = []  # with whether it may have facets

    @property
    def sluggish(self) -> set[Worker]:
        """The facet workers that have a slow processor or a slow link."""
        nodes = self.speeds.slow(self._clock.now()).keys() | self.links.slow
        return {each for each in self.facet_workers if each.node in nodes} if nodes else set()

    @property
    def slow_machines(self) -> tuple[str, ...]:
        """The addresses of those workers' machines, which may also hold a part of the store."""
        return tuple(sorted({self.addresses[each.node] for each in self.sluggish}))

    def is_gridder_excluded(self, gridder: Worker, sick: Container[str] = ()) -> bool:
        """Return whether a gridder should get no units: its link is slow, and others can do its
        work that are not on `sick` nodes.
        """
        slow = self.links.slow
        return gridder.node in slow and any(
            each.node not in slow and each.node not in sick and each.memory >= gridder.memory
            for each in self.gridders
        )

    def gridders_on(self, node: str) -> list[Worker]:
        return sorted(each for each in self.gridders if each.node == node)

    # Calls

    async def call(
        self,
        worker: Worker,
        seconds: float,
        method: Method[P, T],
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> T:
        """Call a worker's method and return its reply, or raise `WorkerLostError`
        within `seconds` of sending the call.

        Calls and replies wait for the pacer, except for pings. One worker's calls leave in order,
        even if their callers have been cancelled, since they may free what the next one needs.
        """
        if (member := self.members.get(worker)) is None:
            raise WorkerLostError
        outcome, lane = asyncio.get_running_loop().create_future(), (RUN.get(), method)

        def send() -> None:
            reply = asyncio.wrap_future(self._runtime.send(worker.name, method, *args, **kwargs))
            reply.add_done_callback(partial(self._answered, worker, lane, outcome))
            if outcome in member.calls:
                member.calls[outcome] = self._clock.now() + seconds

        member.calls[outcome] = math.inf
        if method is WorkerActor.ping:
            send()
        else:
            member.unsent.append(own := partial(_failing_into, outcome, send))
            self.pacer.add(lane, partial(self._send_up_to, worker, own))
        try:
            return await outcome
        finally:
            del member.calls[outcome]

    async def command(
        self,
        worker: Worker,
        seconds: float,
        method: Method[P, T],
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> T:
        """Call a method that never fails on a sound worker, and retire the worker if it does."""
        try:
            return await self.call(worker, seconds, method, *args, **kwargs)
        except WorkerLostError:
            raise
        except Exception as error:
            self.retire(worker, f"its {method.__name__} raised {error!r}")
            raise WorkerLostError from error

    def tell_all(
        self, workers: Iterable[Worker], method: Method[P, Any], *args: P.args, **kwargs: P.kwargs
    ) -> None:
        """Call a method on each of these workers, without waiting for replies."""
        for worker in workers:
            self._spawn(self._tell(worker, method, *args, **kwargs))

    def end_job(self, worker: Worker, job: str) -> None:
        self._spawn(self._tell(worker, WorkerActor.end, job))

    async def _tell(
        self, worker: Worker, method: Method[P, Any], *args: P.args, **kwargs: P.kwargs
    ) -> None:
        with suppress(WorkerLostError):
            await self.command(worker, START_SECONDS, method, *args, **kwargs)

    def _send_up_to(self, worker: Worker, last: Callable[[], None]) -> None:
        member = self.members.get(worker)
        while member and last in member.unsent:
            member.unsent.pop(0)()

    def _answered(
        self,
        worker: Worker,
        lane: tuple[str, object],
        outcome: asyncio.Future[Any],
        reply: asyncio.Future[Any],
    ) -> None:
        error = reply.exception()
        if isinstance(error, FencedError):
            self.deposed = True  # the caller is cancelled when the next tick ends the coordinator
        elif isinstance(error, TransportError):
            self.retire(worker, str(error))
        elif member := self.members.get(worker):
            member.heard = self.heard[worker.node] = self._clock.now()
            if outcome in member.calls:
                member.calls[outcome] = math.inf  # any further delay is our own
            if lane[1] is WorkerActor.ping:
                _pass_on(reply, outcome)
            else:
                self.pacer.add((*lane, "reply"), partial(_pass_on, reply, outcome))

    async def check_on(self, worker: Worker) -> None:
        """Ping a worker now, and return once it has answered or has been given up.

        Do this before believing that two workers cannot reach each other, since one may be dead.
        """
        with suppress(WorkerLostError):
            await self.ping(worker)

    async def ping(self, worker: Worker) -> None:
        if worker not in self.members:
            raise WorkerLostError
        self.pinged.setdefault(worker, sent := self._clock.now())
        await self.command(worker, CEILING, WorkerActor.ping)
        self.pinged.pop(worker, None)
        now = self._clock.now()
        self.silence.record(worker.node, now - sent, now)

    # Giving workers up

    def retire(self, worker: Worker, reason: str, stalled: bool = False) -> None:
        """Give a worker up, and fail its calls. `stalled` says that the store held it up."""
        if (member := self.members.pop(worker, None)) is None:
            return
        log.warning("Retiring %s: %s", worker.name, reason.partition("\n")[0])
        was_facet_worker = worker in self.facet_workers
        if was_facet_worker or worker in self.gridders or member.inherited:
            self._unannounced.append((worker, worker not in self.gridders))
        self.gridders.discard(worker)
        self.facet_workers.discard(worker)
        if not any(each.node == worker.node for each in chain(self.facet_workers, self.gridders)):
            self.heard.pop(worker.node, None)
        if was_facet_worker:
            self.speeds.forget_probes(worker.node)
        self.pinged.pop(worker, None)
        self._on_loss(worker, member, was_facet_worker, stalled)
        for outcome in member.calls:
            if not outcome.done():
                outcome.set_exception(WorkerLostError())

    def announce_lost_workers(self) -> None:
        """Tell other workers which ones have been given up, which they would take seconds to find
        out.
        """
        lost, self._unannounced = self._unannounced, []
        if names := [worker.name for worker, _ in lost]:
            # Gridders call facet workers, but never each other.
            gridders = self.gridders if any(was_host for _, was_host in lost) else ()
            for worker in sorted((*self.facet_workers, *gridders)):
                self._spawn(self._tell(worker, WorkerActor.give_up_on, names))
