"""Keeping each node's workers running: adopting an earlier coordinator's, and starting others."""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import nullcontext, suppress
from functools import partial

from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.fleet import START_SECONDS, Member, Spawn, WorkerFleet, WorkerLostError
from skyfacet.coordinator.inheritance import InheritedJobs
from skyfacet.coordinator.liveness import LivenessWatch
from skyfacet.coordinator.speed_watch import SpeedWatch
from skyfacet.runtime import Runtime, TransportError
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.silence import CEILING, WORKER_FLOOR
from skyfacet.scheduler.stragglers import CutOffDetector
from skyfacet.state.cluster.nodes import worker_name
from skyfacet.state.records import Leader, Node, Roster
from skyfacet.workers.actor import WorkerActor
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder

log = logging.getLogger(__name__)

RESTART_SECONDS = 0.25
SETTLE_SECONDS = 10.0
"""The longest that facets wait to be placed for a node that is joining."""

ADOPTION_SECONDS = 3.0
"""How long a new coordinator waits to hear what the workers hold. Later answers are not used."""

ADOPTION_LULL_SECONDS = 1.5
"""It waits on until none has answered for this long, since greeting a thousand takes longer."""

SLOWEST_GREETING = 0.004
"""That wait, and the deadline of each greeting, are at least this times the number of workers.
Each needs a handshake, and thousands of nodes are joining the new head of Ray meanwhile."""

GREETINGS_AT_ONCE = 512
"""The most inherited workers that are being called for the first time. The backlog of handshakes
must not count against their deadlines."""

RAY_THREADS = 16
"""The most threads that start workers. The rest are for the catalog and the store."""

REPLACEMENT_SECONDS = 5.0
"""The longest that facets wait for a replacement facet worker on a node that is otherwise well."""

NEEDED_PROCESSES = 3
"""Each node gets its raylet, its facet worker and one gridder, however few the leader can serve."""

PLACE_SECONDS = 5.0
"""How often a gridder for which the leader has no place asks again."""

Role = type[Gridder] | type[FacetWorker]


class Staffing:
    """The part of the coordinator that fills the fleet, and keeps each node's roster of workers."""

    def __init__(
        self,
        runtime: Runtime,
        fleet: WorkerFleet,
        clock: PauseAwareClock,
        spawn: Spawn,
        on_overflow: Callable[[Worker], None],
    ) -> None:
        """`on_overflow` is told of a facet worker that was retired for passing its memory cap."""
        self.liveness = LivenessWatch(fleet, clock, spawn, self._expect_no_replacement)
        self.speed_watch = SpeedWatch(fleet, self.liveness, clock, spawn)
        self.inheritance = InheritedJobs(fleet.end_job, clock.now())
        self._runtime, self._fleet, self._clock, self._spawn = runtime, fleet, clock, spawn
        self._on_overflow = on_overflow
        self._unheard: set[str] | None = None  # inherited workers, once the raylets are known
        self._adoption_ends = math.inf
        self._greeting_seconds = 0.0  # that greeting all the inherited workers may take
        self._unadopted: list[str] = []
        self._stranding, self._stalling = CutOffDetector(), CutOffDetector()
        self._processes: dict[tuple[str, int], Worker] = {}  # facet workers, by node and process id
        self._raylets: dict[str, list[Worker]] = {}  # living ones, by Ray's id
        self._node_of: dict[str, str] = {}  # the name of each
        self._routers: dict[str, str | None] = {}  # by node, as it last reported
        self._joining: dict[str, float] = {}  # nodes with no facet worker yet, and a deadline
        self._replacing: dict[str, float] = {}  # the same, for nodes that have had one
        self._unstaffed: set[str] = set()  # live nodes whose last facet worker has no successor
        self._spare_places = math.inf  # for gridders beyond the first of each node
        self._places_taken = self._awaiting_places = 0
        self._known: set[str] = set()
        self._relaunched: dict[str, float] = {}  # the report of each node that last caused that
        self._not_awaited: str | None = None
        self._epoch = 0
        self._serial = 0  # of the latest worker that was named
        self._rosters: defaultdict[str, dict[str, str]] = defaultdict(dict)
        self._unwritten: set[str] = set()  # nodes whose roster has changed
        self._roster_changed = asyncio.Event()
        self._greetings = asyncio.Semaphore(GREETINGS_AT_ONCE)
        self._ray_threads = asyncio.Semaphore(RAY_THREADS)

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
        replacing = (until for node, until in self._replacing.items() if node in self._fleet.heard)
        return any(now < until for until in (*self._joining.values(), *replacing))

    @property
    def is_replacing_facet_worker(self) -> bool:
        """Whether a facet worker has died and may soon be back, even if its node seems dead.

        New passes wait for it. Lost facets do not, since their pass would stand still meanwhile.
        """
        now = self._clock.now()
        return any(now < until + REPLACEMENT_SECONDS for until in self._replacing.values())

    @property
    def is_cut_off(self) -> bool:
        """Whether most live nodes have lost their facet workers, and no new one there answers.

        Those nodes have joined Ray's head, so it may be just this leader that cannot call them.
        """
        return len(self._unstaffed) > len(self._fleet.facet_workers)

    def sync_with_live_nodes(self, raylets: Mapping[str, str], nodes: Iterable[Node]) -> None:
        """Start workers on each node that has joined Ray, and give up the workers of dead nodes."""
        working = {node.name: node for node in nodes if node.cores}
        self._routers |= {name: node.router for name, node in working.items()}
        idle_raylets = sum(name not in working for name in raylets.values())
        needed = NEEDED_PROCESSES * len(working) + idle_raylets
        self._spare_places = self._runtime.most_processes - needed
        for name in working.keys() - self._known:
            self._await_node(name)
        self._known |= working.keys()
        for each in working.values():
            if killed := self._processes.pop((each.name, each.overflowed), None):
                self._fleet.retire(killed, "it passed its memory cap")
                self._on_overflow(killed)
        reaches_store = {name: node.reaches_store for name, node in working.items()}
        self.liveness.store_is_out = 2 * sum(reaches_store.values()) < len(reaches_store)
        now, slow = self._clock.now(), [name for name in working if working[name].store_is_slow]
        stranded = self._stranding.update(reaches_store, now, slow)
        stranded |= self._stalling.update({n: not each.stalled for n, each in working.items()}, now)
        alive = {id: name for id, name in raylets.items() if name not in stranded}
        for raylet in sorted(self._raylets.keys() - alive.keys()):
            for worker in self._raylets.pop(raylet):
                self._fleet.retire(worker, "its node has left, has stalled, or lacks the store")
            if (name := self._node_of.pop(raylet)) not in self._node_of.values():
                self._joining.pop(name, None)
                self._replacing.pop(name, None)
                self._unstaffed.discard(name)
                self._fleet.links.forget(name)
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
            self._greeting_seconds = SLOWEST_GREETING * len(self._unheard)
            self._adoption_ends = self._clock.now() + max(ADOPTION_SECONDS, self._greeting_seconds)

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
            node: Roster(self._epoch, self._fleet.fence, self._serial, dict(self._rosters[node]))
            for node in nodes
        }

    def worker_lost(self, worker: Worker, was_facet_worker: bool) -> None:
        """Strike a retired worker off its node's roster, so that its supervisor kills it."""
        # One that has never answered counts too.
        if f"/{FacetWorker.__name__}/" in worker.name and worker.node in self._node_of.values():
            self._unstaffed.add(worker.node)
        if was_facet_worker:
            self.speed_watch.forget(worker)
            if worker.node not in self._fleet.links.slow:
                self._replacing[worker.node] = self._clock.now() + REPLACEMENT_SECONDS
        self._remove_from_roster(worker)

    def _expect_no_replacement(self, node: str) -> None:
        self._replacing.pop(node, None)

    def _await_node(self, node: str) -> None:
        if node != self._not_awaited:
            self._joining[node] = self._clock.now() + SETTLE_SECONDS

    def _adopt_or_start_workers(self, raylet: str, node: Node, alive: Mapping[str, str]) -> None:
        """Adopt the workers that a node's roster lists, and start those that the node lacks."""
        self._raylets[raylet], self._node_of[raylet] = [], node.name
        self._fleet.addresses[node.name] = node.host
        self._await_node(node.name)
        roster = self._rosters[node.name]
        found = sorted(name for name, id in roster.items() if id == raylet)
        self._rosters[node.name] = {
            name: id for name, id in roster.items() if id != raylet and id in alive
        }
        places: list[tuple[Role, int]] = [(FacetWorker, node.facet_memory)]
        places += [(Gridder, node.gridder_memory)] * node.cores
        for number, (role, memory) in enumerate(places, 1):
            name = next((each for each in found if f"/{role.__name__}/" in each), None)
            if name:
                found.remove(name)
                self._rosters[node.name][name] = raylet
            keep = partial(self._keep_worker_running, role, raylet, node, memory, name)
            is_needed = number < NEEDED_PROCESSES
            self._spawn(keep() if is_needed else self._in_spare_place(keep, raylet, bool(name)))
        self._note_change(node.name)

    def _relaunch(self, raylet: str, node: Node) -> None:
        """Replace processes that died while starting, once for each report of them."""
        unready = set(self._raylets[raylet]) - self._fleet.gridders - self._fleet.facet_workers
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

    async def _in_spare_place(
        self, keep: Callable[[], Awaitable[None]], raylet: str, is_running: bool
    ) -> None:
        """Keep a further gridder, once the leader has the files to serve one."""
        staff = self._raylets.get(raylet)
        if not is_running and self._places_taken >= self._spare_places:
            if not self._awaiting_places:
                log.warning(
                    "Some cores get no gridder, since this node may open files for only %d nodes "
                    "and workers: raise its hard limit on open files, and restart it",
                    self._runtime.most_processes,
                )
            self._awaiting_places += 1
            while self._places_taken >= self._spare_places and self._raylets.get(raylet) is staff:
                await asyncio.sleep(PLACE_SECONDS)
            self._awaiting_places -= 1
        if self._raylets.get(raylet) is staff:
            self._places_taken += 1
            await keep()
            self._places_taken -= 1

    async def _keep_worker_running(
        self, role: Role, raylet: str, node: Node, memory: int, inherited: str | None
    ) -> None:
        """Keep one worker of this role running on a node, for as long as that node's
        raylet lives.
        """
        staff = self._raylets.get(raylet)
        while staff is not None and self._raylets.get(raylet) is staff:  # not a later spell's
            name = inherited or self._add_worker_to_roster(role, raylet, node.name)
            worker = Worker(name, node.name, memory, node.rack or "")
            async with self._greetings if inherited else nullcontext():
                is_found = await self._engage(role, worker, raylet, staff, bool(inherited))
            if is_found:
                with suppress(WorkerLostError):
                    if worker in self._fleet.gridders:
                        await self.liveness.watch_gridder(worker)
                    elif worker in self._fleet.facet_workers:
                        await self.liveness.watch_facet_worker(worker)
                staff.remove(worker)
                if inherited and role is FacetWorker:
                    self._joining.pop(node.name, None)  # it may have gone with the last leader
                self._runtime.give_up([worker.name])
            inherited = None
            await asyncio.sleep(RESTART_SECONDS)

    async def _engage(
        self, role: Role, worker: Worker, raylet: str, staff: list[Worker], is_inherited: bool
    ) -> bool:
        """Start a worker unless it is inherited, add it to `staff` and greet it.

        Returns False if Ray would not start it.
        """
        try:
            if not is_inherited:
                start = partial(self._runtime.start, role, worker.name, raylet, worker.memory)
                async with self._ray_threads:
                    await asyncio.to_thread(start)
        except TransportError as error:
            log.warning("Ray does not have %s: %s", worker.name, error)
            self._remove_from_roster(worker)
            return False
        self._fleet.members[worker] = Member(inherited=is_inherited)
        staff.append(worker)
        if self._raylets.get(raylet) is not staff:
            self._fleet.retire(worker, "its node left while it was being made")
        seconds = max(WORKER_FLOOR, self._greeting_seconds) if is_inherited else START_SECONDS
        with suppress(WorkerLostError):
            await self._make_first_call(role, worker, seconds)
        return True

    def _add_worker_to_roster(self, role: Role, raylet: str, node: str) -> str:
        """Choose a new worker's name, and put it on its node's roster so that it will not be
        killed. It is on every roster from now on, so none can have it killed.
        """
        self._serial += 1
        age = self._fleet.fence, self._serial
        name = worker_name(node, role.__name__, *age, raylet, self._routers[node])
        self._rosters[node][name] = raylet
        self._note_change(node)
        return name

    async def _make_first_call(self, role: Role, worker: Worker, seconds: float) -> None:
        """Make the first call to a worker, which also makes it refuse every earlier coordinator."""
        epoch, lost = self._epoch, self._unadopted
        pid, holdings = await self._fleet.command(
            worker, seconds, WorkerActor.introduce, epoch, lost
        )
        while holdings and not self.adopting:
            for holding in holdings:
                await self._fleet.command(worker, CEILING, WorkerActor.end, holding.job)
            # This lets it take part afresh in any of those jobs that has been adopted.
            _, holdings = await self._fleet.command(
                worker, CEILING, WorkerActor.introduce, epoch, lost
            )
        if worker not in self._fleet.members:
            raise WorkerLostError
        self._fleet.members[worker].pid = pid
        self.inheritance.add(worker, holdings)
        if self._unheard and worker.name in self._unheard:
            if self.adopting:
                lull_ends = self._clock.now() + ADOPTION_LULL_SECONDS
                self._adoption_ends = max(self._adoption_ends, lull_ends)
            self._unheard.remove(worker.name)
        (self._fleet.gridders if role is Gridder else self._fleet.facet_workers).add(worker)
        if role is FacetWorker:
            self.speed_watch.watch(worker)
            self._joining.pop(worker.node, None)
            self._replacing.pop(worker.node, None)
            self._unstaffed.discard(worker.node)
            self._processes[worker.node, pid] = worker
            if worker.node == self._not_awaited:
                self._not_awaited = None
