"""The coordinator's workers: adopting or starting them, calling them, and replacing any that fail.

There is one rule. A worker whose call fails in transit, or is not answered in time, is retired
and replaced. So the coordinator never has to wonder what a worker that it still uses has heard.
So is a worker that raises an error in a call that has nothing to do with any run's data.
A retired worker is struck off its node's roster in the catalog, and its supervisor kills it.
"""

import asyncio
import logging
import math
import time
from bisect import bisect_left, insort
from collections import defaultdict, deque
from collections.abc import Callable, Container, Coroutine, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count, islice
from typing import Any

from skyfacet.coordinator import link_watch
from skyfacet.coordinator.inheritance import InheritedJobs
from skyfacet.runtime import FencedError, Method, P, Runtime, T, TransportError
from skyfacet.scheduler.attention import Attention
from skyfacet.scheduler.links import SlowLinkDetector
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.silence import CEILING, WORKER_FLOOR, AdaptivePingTimeout
from skyfacet.scheduler.stragglers import SlowWorkerDetector, StoreCutOffDetector
from skyfacet.state.commits import DeposedError
from skyfacet.state.nodes import worker_name
from skyfacet.state.records import Leader, Node, Roster
from skyfacet.workers.actor import WorkerActor
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder

log = logging.getLogger(__name__)

START_SECONDS = 120.0
RESTART_SECONDS = 0.25
SETTLE_SECONDS = 10.0
"""The longest that facets wait to be placed for a node that is joining."""

ADOPTION_SECONDS = 3.0
"""How long a new coordinator waits to hear what the workers hold. Later answers are not used."""

ADOPTION_LULL_SECONDS = 1.5
"""It waits on until none has answered for this long, since greeting a thousand takes longer."""

REPLACEMENT_SECONDS = 5.0
"""The longest that facets wait for a replacement facet worker on a node that is otherwise well."""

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

STALLED_SECONDS = 5.0
"""A worker that misses a deadline is not at fault if one call to the store has lasted so long."""

OLD_REPORT_SECONDS = 30.0
PROBE_SECONDS = 3.0
DOUBT_SECONDS = 0.7  # between probes, so that one hiccup cannot spoil them all

LINK_SECONDS = 1.0
LINK_PEERS = 3
"""The number of other nodes that time one node's link, since each pair keeps a connection."""

Role = type[Gridder] | type[FacetWorker]


class WorkerLostError(Exception):
    """A call failed because its worker has been given up, as the schedules have already
    been told.
    """


class PauseAwareClock:
    """A clock that stops while this process is paused, so that a pause expires no deadline."""

    LONGEST_STEP = 1.0

    def __init__(self) -> None:
        self._now = 0.0
        self._read = time.monotonic()

    def now(self) -> float:
        last, self._read = self._read, time.monotonic()
        self._now += max(0.0, min(self._read - last, self.LONGEST_STEP))
        return self._now


async def _sleep_until_round_of_pings(most: float) -> None:
    """Sleep until the last round of pings that begins within `most` seconds."""
    beyond = (asyncio.get_running_loop().time() + most) % PING_ROUND_SECONDS
    await asyncio.sleep(max(0.0, most - beyond))


@dataclass
class _Member:
    calls: dict[asyncio.Future[Any], float] = field(default_factory=dict)  # with their deadlines
    heard: float = 0.0  # when it last answered
    inherited: bool = False
    pinged: float | None = None  # when it was sent a ping that it has not answered
    overdue: bool = False  # it has missed a deadline, and is being asked why


class WorkerFleet:
    """The set of workers that a coordinator starts, calls, watches and replaces.

    Use it from the coordinator's event loop only.
    """

    def __init__(
        self,
        runtime: Runtime,
        fence: int,
        clock: PauseAwareClock,
        spawn: Callable[[Coroutine[Any, Any, None]], object],
        on_loss: Callable[[Worker, bool, bool], None],
        on_overflow: Callable[[Worker], None],
    ) -> None:
        """Make a fleet with no workers.

        Args:
            runtime: Through which workers are started and called.
            fence: The version of `leader` that this coordinator was started with.
            clock: By which deadlines expire.
            spawn: Starts a task whose failure ends the coordinator.
            on_loss: Told of each retired worker, whether it was a facet worker, and whether it
                was stalled by the store.
            on_overflow: Told next, if that facet worker had passed its memory cap.
        """
        self.gridders: set[Worker] = set()
        self.facet_workers: set[Worker] = set()
        self.speeds = SlowWorkerDetector()
        self.links = SlowLinkDetector()
        self.attention = Attention()
        self.busy = False
        """Whether any pass is under way. Links are timed only then."""
        self.deposed = False
        """Whether this coordinator is ending, and must leave the workers to its successor."""
        self.inheritance = InheritedJobs(self._end_job, clock.now())
        self._unheard: set[str] | None = None  # inherited workers, once the raylets are known
        self._adoption_ends = math.inf
        self._unadopted: list[str] = []
        self._store_is_out, self._last_tick = False, clock.now()
        self.reports_read = clock.now()
        """When the nodes' reports were last read. Old ones may hide an outage of the store."""
        self._stranding, self._silence = StoreCutOffDetector(), AdaptivePingTimeout()
        self._runtime, self.fence, self._clock, self._spawn = runtime, fence, clock, spawn
        self._on_loss, self._on_overflow = on_loss, on_overflow
        self._processes: dict[tuple[str, int], Worker] = {}  # facet workers, by node and process id
        self._ring: list[Worker] = []  # the facet workers in order, for timing links
        self._members: dict[Worker, _Member] = {}
        self._raylets: dict[str, list[Worker]] = {}  # living ones, by Ray's id
        self._node_of: dict[str, str] = {}  # the name of each
        self._heard: dict[str, float] = {}  # when each node with a working member last answered
        self._joining: dict[str, float] = {}  # nodes with no facet worker yet, and a deadline
        self._replacing: dict[str, float] = {}  # the same, for nodes that have had one
        self._known: set[str] = set()
        self._addresses: dict[str, str] = {}  # by node
        self._relaunched: dict[str, float] = {}  # the report of each node that last caused that
        self._not_awaited: str | None = None
        self._epoch = 0
        self._serial = 0  # of the latest worker that was named
        self._rosters: defaultdict[str, dict[str, str]] = defaultdict(dict)
        self._unwritten: set[str] = set()  # nodes whose roster has changed
        self._roster_changed = asyncio.Event()
        self._unannounced: list[tuple[Worker, bool]] = []  # with whether it may have facets

    def adopt_earlier_workers(self, rosters: Mapping[str, Roster], leader: Leader | None) -> None:
        """Adopt the live workers of earlier coordinators, except those on a leader that fell
        silent.
        """
        self._rosters.update({node: dict(roster.workers) for node, roster in rosters.items()})
        if leader:
            self._epoch, self._not_awaited = leader.epoch, leader.deposed
            # Only the first coordinator of the epoch finds that node's roster as it was left.
            if (roster := rosters.get(leader.deposed or "")) and roster.epoch != leader.epoch:
                self._unadopted += self._rosters.pop(leader.deposed or "")
            else:
                self._not_awaited = None

    @property
    def adopting(self) -> bool:
        """Whether some inherited workers have yet to report what they hold.

        Once false, it stays so.
        """
        return self._unheard != set() and self._clock.now() < self._adoption_ends

    @property
    def is_facet_worker_starting(self) -> bool:
        """Whether a facet worker is about to be ready, so that placing facets should wait for it.

        Placing facets without it would crowd the rest.
        """
        now = self._clock.now()
        replacing = (until for node, until in self._replacing.items() if node in self._heard)
        return any(now < until for until in (*self._joining.values(), *replacing))

    @property
    def is_replacing_facet_worker(self) -> bool:
        """Whether a facet worker has died and may soon be back, even if its node seems dead.

        New passes wait for it. Lost facets do not, since their pass would stand still meanwhile.
        """
        now = self._clock.now()
        return any(now < until + REPLACEMENT_SECONDS for until in self._replacing.values())

    @property
    def sluggish(self) -> set[Worker]:
        """The facet workers that have a slow processor or a slow link."""
        behind_slow_links = (each for each in self.facet_workers if each.node in self.links.slow)
        return self.speeds.sluggish.union(behind_slow_links if self.links.slow else ())

    def is_gridder_excluded(self, gridder: Worker, sick: Container[str] = ()) -> bool:
        """Return whether a gridder should get no units: its link is slow, and others can do its
        work that are not on `sick` nodes.
        """
        slow = self.links.slow
        return gridder.node in slow and any(
            each.node not in slow and each.node not in sick and each.memory >= gridder.memory
            for each in self.gridders
        )

    def sync_with_live_nodes(self, raylets: Mapping[str, str], nodes: Iterable[Node]) -> None:
        """Start workers on each node that has joined Ray, and give up the workers of dead nodes."""
        working = {node.name: node for node in nodes if node.cores}
        for name in working.keys() - self._known:
            self._await_node(name)
        self._known |= working.keys()
        for each in working.values():
            if killed := self._processes.pop((each.name, each.overflowed), None):
                self._retire(killed, "it passed its memory cap")
                self._on_overflow(killed)
        reaches_store = {name: node.reaches_store for name, node in working.items()}
        self._store_is_out = 2 * sum(reaches_store.values()) < len(reaches_store)
        stranded = self._stranding.update(reaches_store, self._clock.now())
        alive = {id: name for id, name in raylets.items() if name not in stranded}
        for raylet in sorted(self._raylets.keys() - alive.keys()):
            for worker in self._raylets.pop(raylet):
                self._retire(worker, "its node has left, or alone cannot reach the store")
            if (name := self._node_of.pop(raylet)) not in self._node_of.values():
                self._joining.pop(name, None)
                self._replacing.pop(name, None)
                self.links.forget(name)
        for raylet in sorted(alive.keys() - self._raylets.keys()):
            if node := working.get(alive[raylet]):
                self._adopt_or_start_workers(raylet, node, alive)
        for raylet, name in self._node_of.items():
            if (node := working.get(name)) and node.failed_starts:
                self._relaunch(raylet, node)
        if self._unheard is None:
            inherited = {name: id for each in self._rosters.values() for name, id in each.items()}
            self._unheard = {name for name, id in inherited.items() if id in self._raylets}
            self._unadopted += sorted(name for name, id in inherited.items() if id not in raylets)
            self._adoption_ends = self._clock.now() + ADOPTION_SECONDS

    async def changed_rosters(self, most: int) -> dict[str, Roster]:
        """Wait until some nodes' rosters of workers have changed, and return up to `most` of them.

        The caller must commit them.
        """
        while not self._unwritten:
            self._roster_changed.clear()
            await self._roster_changed.wait()
        nodes = sorted(self._unwritten)[:most]
        self._unwritten.difference_update(nodes)
        return {
            node: Roster(self._epoch, self.fence, self._serial, dict(self._rosters[node]))
            for node in nodes
        }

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
        within `seconds`.
        """
        if (member := self._members.get(worker)) is None:
            raise WorkerLostError
        reply = asyncio.wrap_future(self._runtime.send(worker.name, method, *args, **kwargs))
        outcome = asyncio.get_running_loop().create_future()
        reply.add_done_callback(lambda _: self._answered(worker, reply, outcome))
        member.calls[outcome] = self._clock.now() + seconds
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
            self._retire(worker, f"its {method.__name__} raised {error!r}")
            raise WorkerLostError from error

    def broadcast_to_facet_workers(
        self, method: Method[P, Any], *args: P.args, **kwargs: P.kwargs
    ) -> None:
        """Call a method on every facet worker, without waiting for replies."""
        for worker in self.facet_workers:
            self._spawn(self._tell(worker, method, *args, **kwargs))

    def _end_job(self, worker: Worker, job: str) -> None:
        self._spawn(self._tell(worker, WorkerActor.end, job))

    async def _tell(
        self, worker: Worker, method: Method[P, Any], *args: P.args, **kwargs: P.kwargs
    ) -> None:
        with suppress(WorkerLostError):
            await self.command(worker, START_SECONDS, method, *args, **kwargs)

    def _answered(
        self, worker: Worker, reply: asyncio.Future[Any], outcome: asyncio.Future[Any]
    ) -> None:
        error = reply.exception()
        if isinstance(error, FencedError):
            self.deposed = True  # the caller is cancelled when the next tick ends the coordinator
        elif isinstance(error, TransportError):
            self._retire(worker, str(error))
        elif member := self._members.get(worker):
            member.heard = self._heard[worker.node] = self._clock.now()
            if outcome.done():
                return
            if error is None:
                outcome.set_result(reply.result())
            else:
                outcome.set_exception(error)

    # Finding failures

    def tick(self) -> None:
        """Give up the workers and nodes that have not answered in time, and tell their peers.

        Raises:
            DeposedError: If a worker has heard from a later coordinator.
        """
        if self.deposed:
            raise DeposedError
        now = self._clock.now()
        self._silence.tick(now)
        elapsed, self._last_tick = now - self._last_tick, now
        in_outage = self._store_is_out or now > self.reports_read + OLD_REPORT_SECONDS
        for worker, member in list(self._members.items()):
            if in_outage:  # a call that waits for a hung mount is not its worker's fault
                member.calls.update({call: due + elapsed for call, due in member.calls.items()})
            if member.calls and now > min(member.calls.values()) and not member.overdue:
                member.overdue = True
                self._spawn(self._retire_overdue(worker))
            elif member.pinged is not None and now > member.pinged + LATE_SECONDS:
                self._check_ping_timeouts(worker, member.pinged, now)
        self._announce_lost_workers()

    async def _retire_overdue(self, worker: Worker) -> None:
        """Retire a worker that has missed a deadline, after asking whether the store holds it up.

        A folder can hang on a few objects, which no node's check of the store would notice.
        """
        waited = 0.0
        if worker in self.gridders or worker in self.facet_workers:
            with suppress(WorkerLostError, TimeoutError):
                async with asyncio.timeout(WORKER_FLOOR):
                    waited = await self.command(worker, CEILING, WorkerActor.wait_for_store)
        if waited >= STALLED_SECONDS:
            self._retire(worker, f"it has waited {waited:.0f} s for the store", stalled=True)
        else:
            self._retire(worker, "it did not answer in time")

    def _check_ping_timeouts(self, worker: Worker, since: float, now: float) -> None:
        if now > since + self._silence.limit(worker.node, WORKER_FLOOR, now):
            self._retire(worker, f"it was silent for {now - since:.1f} s")
        elif worker in self.facet_workers:
            gridders = self._gridders_on(worker.node)
            pings = [at for each in gridders if (at := self._members[each].pinged) is not None]
            if gridders and not pings:
                self._spawn(self.check_on(gridders[0]))
            elif (not pings or now > min(pings) + LATE_SECONDS) and self._silence.is_lost(
                worker.node, since, self._last_heard(worker), now
            ):
                for each in (worker, *gridders):
                    self._retire(each, f"its node was silent for {now - since:.1f} s")
                self._replacing.pop(worker.node, None)

    def _gridders_on(self, node: str) -> list[Worker]:
        return sorted(each for each in self.gridders if each.node == node)

    def _last_heard(self, suspect: Worker) -> dict[str, float]:
        """Return when a node last answered, and when each of those that are pinged often did."""
        nodes = {each.node for each in (suspect, *self.attention.close)}
        return {node: when for node, when in self._heard.items() if node in nodes}

    async def check_on(self, worker: Worker, forgotten: bool = False) -> None:
        """Ping a worker now, and return once it has answered or has been given up.

        Do this before believing that two workers cannot reach each other, since one may be dead.
        A `forgotten` worker is replaced, since it would answer us and yet no new peer.
        """
        if forgotten:
            self._retire(worker, "its peers cannot look it up")
        with suppress(WorkerLostError):
            await self._ping(worker)

    async def _ping(self, worker: Worker) -> None:
        if (member := self._members.get(worker)) is None:
            raise WorkerLostError
        sent = self._clock.now()
        member.pinged = sent if member.pinged is None else member.pinged
        await self.command(worker, CEILING, WorkerActor.ping)
        member.pinged, now = None, self._clock.now()
        self._silence.record(worker.node, now - sent, now)

    def _retire(self, worker: Worker, reason: str, stalled: bool = False) -> None:
        if (member := self._members.pop(worker, None)) is None:
            return
        log.warning("Retiring %s: %s", worker.name, reason.partition("\n")[0])
        was_facet_worker = worker in self.facet_workers
        if was_facet_worker or worker in self.gridders or member.inherited:
            self._unannounced.append((worker, worker not in self.gridders))
        if was_facet_worker and worker.node not in self.links.slow:
            self._replacing[worker.node] = self._clock.now() + REPLACEMENT_SECONDS
        self.gridders.discard(worker)
        if was_facet_worker:
            self.facet_workers.remove(worker)
            self._ring.remove(worker)
        if not any(each.node == worker.node for each in (*self.facet_workers, *self.gridders)):
            self._heard.pop(worker.node, None)
        self.speeds.forget(worker)
        self._remove_from_roster(worker)
        self._on_loss(worker, was_facet_worker, stalled)
        for outcome in member.calls:
            if not outcome.done():
                outcome.set_exception(WorkerLostError())

    def _announce_lost_workers(self) -> None:
        """Tell other workers which ones have been given up, which they would take seconds to find
        out.
        """
        lost, self._unannounced = self._unannounced, []
        if names := [worker.name for worker, _ in lost]:
            # Gridders call facet workers, but never each other.
            gridders = self.gridders if any(was_host for _, was_host in lost) else ()
            for worker in sorted((*self.facet_workers, *gridders)):
                self._spawn(self._tell(worker, WorkerActor.give_up_on, names))

    # Staffing

    def _await_node(self, node: str) -> None:
        if node != self._not_awaited:
            self._joining[node] = self._clock.now() + SETTLE_SECONDS

    def _adopt_or_start_workers(self, raylet: str, node: Node, alive: Mapping[str, str]) -> None:
        """Adopt the workers that a node's roster lists, and start those that the node lacks."""
        self._raylets[raylet], self._node_of[raylet] = [], node.name
        self._addresses[node.name] = node.host
        self._await_node(node.name)
        roster = self._rosters[node.name]
        found = sorted(name for name, id in roster.items() if id == raylet)
        self._rosters[node.name] = {
            name: id for name, id in roster.items() if id != raylet and id in alive
        }
        places: list[tuple[Role, int]] = [(FacetWorker, node.facet_memory)]
        for role, memory in places + [(Gridder, node.gridder_memory)] * node.cores:
            name = next((each for each in found if f"/{role.__name__}/" in each), None)
            if name:
                found.remove(name)
                self._rosters[node.name][name] = raylet
            self._spawn(self._keep_worker_running(role, raylet, node.name, memory, name))
        self._note_change(node.name)

    def _relaunch(self, raylet: str, node: Node) -> None:
        """Replace processes that died while starting, once for each report of them."""
        unready = set(self._raylets[raylet]) - self.gridders - self.facet_workers
        count = min(node.failed_starts, len(unready))
        if count and self._relaunched.get(node.name) != node.seen:
            self._relaunched[node.name] = node.seen
            self._spawn(asyncio.to_thread(self._runtime.launch_processes, raylet, count))

    def _remove_from_roster(self, worker: Worker) -> None:
        self._rosters[worker.node].pop(worker.name, None)
        if self._unheard:
            self._unheard.discard(worker.name)
        self._note_change(worker.node)

    def _note_change(self, node: str) -> None:
        self._unwritten.add(node)
        self._roster_changed.set()

    async def _keep_worker_running(
        self, role: Role, raylet: str, node: str, memory: int, inherited: str | None
    ) -> None:
        """Keep one worker of this role running on a node, for as long as that node's
        raylet lives.
        """
        staff = self._raylets.get(raylet)
        while staff is not None and self._raylets.get(raylet) is staff:  # not a later spell's
            worker = Worker(
                inherited or self._add_worker_to_roster(role, raylet, node), node, memory
            )
            try:
                if inherited:
                    await asyncio.to_thread(self._runtime.adopt, worker.name)
                else:
                    await asyncio.to_thread(self._runtime.start, role, worker.name, raylet, memory)
            except TransportError as error:
                log.warning("Ray does not have %s: %s", worker.name, error)
                self._remove_from_roster(worker)
            else:
                self._members[worker] = _Member(inherited=bool(inherited))
                staff.append(worker)
                if self._raylets.get(raylet) is not staff:
                    self._retire(worker, "its node left while it was being made")
                with suppress(WorkerLostError):
                    await self._make_first_call(
                        role, worker, WORKER_FLOOR if inherited else START_SECONDS
                    )
                    await (self._watch_gridder if role is Gridder else self._watch_facet_worker)(
                        worker
                    )
                staff.remove(worker)
                if inherited and role is FacetWorker:
                    self._joining.pop(node, None)  # its node may have gone with the last leader
                self._runtime.give_up([worker.name])
            inherited = None
            await asyncio.sleep(RESTART_SECONDS)

    def _add_worker_to_roster(self, role: Role, raylet: str, node: str) -> str:
        """Choose a new worker's name, and put it on its node's roster so that it will not be
        killed. It is on every roster from now on, so none can have it killed.
        """
        self._serial += 1
        name = worker_name(node, role.__name__, self.fence, self._serial)
        self._rosters[node][name] = raylet
        self._note_change(node)
        return name

    async def _make_first_call(self, role: Role, worker: Worker, seconds: float) -> None:
        """Make the first call to a worker, which also makes it refuse every earlier coordinator."""
        epoch, lost = self._epoch, self._unadopted
        pid, holdings = await self.command(worker, seconds, WorkerActor.introduce, epoch, lost)
        while holdings and not self.adopting:
            for holding in holdings:
                await self.command(worker, CEILING, WorkerActor.end, holding.job)
            # This lets it take part afresh in any of those jobs that has been adopted.
            _, holdings = await self.command(worker, CEILING, WorkerActor.introduce, epoch, lost)
        if worker not in self._members:
            raise WorkerLostError
        self.inheritance.add(worker, holdings)
        if self._unheard and worker.name in self._unheard:
            if self.adopting:
                lull_ends = self._clock.now() + ADOPTION_LULL_SECONDS
                self._adoption_ends = max(self._adoption_ends, lull_ends)
            self._unheard.remove(worker.name)
        (self.gridders if role is Gridder else self.facet_workers).add(worker)
        if role is FacetWorker:
            insort(self._ring, worker)
            self._joining.pop(worker.node, None)
            self._replacing.pop(worker.node, None)
            self._processes[worker.node, pid] = worker
            if worker.node == self._not_awaited:
                self._not_awaited = None

    async def _watch_gridder(self, worker: Worker) -> None:
        """Ping a gridder whenever it has answered no other call for a while, until it is lost."""
        while member := self._members.get(worker):
            period = max(1.0, len(self._members) / GRIDDER_PINGS_PER_SECOND)
            if (left := member.heard + period - self._clock.now()) > PING_ROUND_SECONDS:
                await _sleep_until_round_of_pings(left)
            else:
                await self._ping(worker)

    async def _watch_facet_worker(self, worker: Worker) -> None:
        """Ping a facet worker often, and now and then measure its speed, until it is lost."""
        self._spawn(self._keep_probing(worker))
        self._spawn(self._keep_timing_link(worker))
        while True:
            await self._rest(worker, NODE_PING_SECONDS, in_rounds=True)
            await self._ping(worker)

    async def _rest(self, worker: Worker, shortest: float, in_rounds: bool = False) -> None:
        """Wait until a facet worker's next check is due, which is sooner once it takes a facet."""
        rested, sleep = 0.0, _sleep_until_round_of_pings if in_rounds else asyncio.sleep
        while (left := shortest * self.attention.slowness(worker) - rested) > 1e-3:
            await sleep(step := min(left, LONGEST_REST))
            rested += step

    async def _keep_probing(self, worker: Worker) -> None:
        with suppress(WorkerLostError):
            for turn in count():
                period = PROBE_SECONDS * max(1.0, len(self._members) / GRIDDER_PINGS_PER_SECOND)
                soon = turn == 0 or self.speeds.needs_retiming(worker)
                await asyncio.sleep(DOUBT_SECONDS if soon else period)
                seconds = await self.command(worker, CEILING, FacetWorker.time_test_calculation)
                if worker in self._members:
                    self.speeds.record(worker, seconds)

    async def _keep_timing_link(self, host: Worker) -> None:
        """Time the link of a facet worker's node, and retire the node's workers if it turns slow.

        That frees the pass of everything there at once. Their replacements are left idle.
        """
        node = host.node
        for turn in count():
            await self._rest(host, LINK_SECONDS * self.attention.crowding)
            if host not in self.facet_workers:
                return
            is_slow, nodes = node in self.links.slow, len(self.facet_workers)
            is_watched = self.busy and self.links.may_raise_alarm(nodes, self._clock.now())
            if not (is_slow or is_watched):
                continue
            peers = self._link_peers(host, turn)
            with suppress(WorkerLostError):
                if is_slow and peers:
                    [seconds] = await link_watch.time_exchanges(self.command, peers[0], host)
                    self.links.clear_if_recovered(node, seconds, self._clock.now())
                elif len(peers) >= 2 and await link_watch.probe_is_slow(self.command, host, peers):
                    workers = [host, *self._gridders_on(node)]
                    found = await link_watch.examine(self.command, workers, peers)
                    now = self._clock.now()
                    if host in self._members and self.links.judge(node, found, nodes, now):
                        for worker in (host, *self._gridders_on(node)):
                            self._retire(worker, "its node's link is slow")

    def _link_peers(self, host: Worker, turn: int) -> list[Worker]:
        """Return the facet workers that time this one's link, with another first at each turn.

        They are the next by name on other machines, since two nodes of one machine have no link.
        """
        ring, address = self._ring, self._addresses[host.node]
        place = bisect_left(ring, host)
        others = (
            each
            for each in ring[place + 1 :] + ring[:place]
            if self._addresses[each.node] != address and each.node not in self.links.slow
        )
        peers = deque(islice(others, LINK_PEERS))
        peers.rotate(turn)
        return list(peers)
