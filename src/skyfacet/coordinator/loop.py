"""The coordinator: one for each epoch, on the leader. It admits runs and shares out the workers.

It is a single event loop, and keeps nothing that matters: its successor starts from the catalog.
What it decides is in `scheduler`, and what it commits is in `skyfacet.state.runs.commits`.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

from skyfacet.catalog import MAX_KEYS
from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.dispatcher import UnitDispatcher
from skyfacet.coordinator.drainer import NodeDrainer
from skyfacet.coordinator.errands import Errands
from skyfacet.coordinator.failures import FailureWatch
from skyfacet.coordinator.fleet import Member, WorkerFleet
from skyfacet.coordinator.housekeeping import cleanup_loops
from skyfacet.coordinator.housing import FacetHousing
from skyfacet.coordinator.passes.base import (
    PassContext,
    retry_until_available,
)
from skyfacet.coordinator.patrol import CheckpointPatrol
from skyfacet.coordinator.planning import RunPlanner
from skyfacet.coordinator.queue_watch import QueueWatch, runs_to_attend
from skyfacet.coordinator.run_queue import (
    RETRY_SECONDS,
    Delay,
    QueuedRun,
    RunQueue,
)
from skyfacet.coordinator.staffing import Staffing
from skyfacet.coordinator.steps import StepRunner
from skyfacet.coordinator.store_watch import STORE_WATCH
from skyfacet.errors import (
    UnavailableError,
)
from skyfacet.runtime import Runtime
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.sharing import ClusterSharingPolicy
from skyfacet.state.cluster.drains import all_drains
from skyfacet.state.cluster.nodes import (
    all_nodes,
    all_rosters,
    leader_of,
    live_nodes,
    raylets_of_session,
    write_rosters,
)
from skyfacet.state.cluster.users import Users
from skyfacet.state.records import Node, QueueState
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import (
    DeposedError,
    check_fence,
    publish_standing,
    withdraw_wait,
)
from skyfacet.state.space.room import Room
from skyfacet.workers.facet_worker import FacetWorker

log = logging.getLogger(__name__)

QUEUE_SECONDS, LONGEST_QUEUE_SECONDS = 0.05, 0.5
"""The seconds between looks for changes to the queue, on a small cluster and on a large one."""

EMPTY_QUEUE_SECONDS = 0.01
"""With nothing else to do, it looks this often, if that takes a twentieth of the time."""

ATTENTION_SECONDS = 1.0
"""How often the runs that get a task are chosen again, even if the queue has not changed."""

TICK_SECONDS = 0.25
GRIDDERS_PER_TICK, MAX_TICKS_BETWEEN_ROUNDS = 400, 8
"""A gridder is offered a unit whenever it ends one. Besides that, all of them are looked over, at
about this many for each tick, and at least once in so many ticks."""

NODES_SECONDS = 0.5
STAFFING_SECONDS = 2.0
USE_SECONDS = 10.0
"""The seconds between commits of each owner's usage, which is the most a new leader can lose."""

IO_THREADS = 64

OBJECTS_BETWEEN_COLLECTIONS = 100_000
"""The garbage collector's threshold, raised so that it does not keep walking short-lived offers."""


async def _run_with_restarts(chore: Callable[[], Coroutine[Any, Any, None]]) -> None:
    """Run a background loop, and restart it if it fails, so that its failure stops no run."""
    while True:
        try:
            await chore()
        except DeposedError:
            raise
        except Exception:
            log.exception("A background task failed, and will be started again")
        await asyncio.sleep(RETRY_SECONDS)


class Coordinator:
    """The one process that admits runs, hands out their work and commits their results."""

    def __init__(
        self,
        runs: Runs,
        runtime: Runtime,
        node: str,
        fence: int,
        heartbeat: Path | None,
    ) -> None:
        self._runs, self._fence, self._heartbeat = runs, fence, heartbeat
        self._runtime, self._node = runtime, node
        self._has_head = False
        """Whether Ray's head has answered. The heartbeat tells the supervisor that, too."""
        self._tasks, spawn = asyncio.TaskGroup(), self._spawn
        self._clock = clock = PauseAwareClock()
        self._sharing = sharing = ClusterSharingPolicy(QueueState(), clock.now())
        self._drainer = drainer = NodeDrainer(runs.catalog, node, fence)
        self._queue = queue = RunQueue(clock, self._start_step)
        self._queue_watch = QueueWatch(runs, fence, clock.now)
        self._fleet = fleet = WorkerFleet(runtime, fence, clock, spawn, self._worker_lost)
        self._watch = watch = FailureWatch(runs.store, node, queue, fleet, drainer, clock, spawn)
        self._staffing = staffing = Staffing(runtime, fleet, clock, spawn, watch.on_memory_overflow)
        self._housing = FacetHousing(node, queue, sharing, fleet, staffing, drainer, watch, clock)
        self._dispatcher = dispatcher = UnitDispatcher(queue, sharing, fleet, drainer, watch, clock)
        self._context = context = PassContext(
            runs.store,
            fleet,
            clock,
            dispatcher.feed,
            dispatcher.feed_all,
            {},
            watch.table,
            watch.store_watch,
            Errands(fleet, watch.sound),
            Room(runs),
        )
        planner = RunPlanner(context, self._may_be_planned)
        self._steps = StepRunner(
            runs, context, queue, staffing, self._housing, dispatcher, watch, planner
        )

    async def run(self, workers: int = 0) -> None:
        """Coordinate until an exception, such as `DeposedError`, ends this coordinator.

        Give the number of `workers` if they start in milliseconds. The queue then waits for them,
        since a run that came sooner would wait for the next tick.
        """
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(IO_THREADS, "io"))
        standing = await retry_until_available(self._runs.standing)
        self._sharing.inherit(standing)
        self._watch.inherit(standing)
        STORE_WATCH.set(self._watch.store_watch)
        # No failure can be judged until the other nodes are known, with the silent ones.
        self._watch.note_nodes(await retry_until_available(all_nodes, self._runs.catalog))
        async with self._tasks:
            follow_queue = partial(self._follow_queue, workers)
            for loop in (self._follow_nodes, self._keep_rosters, follow_queue, self._tick):
                self._spawn(loop())
            self._spawn(self._fleet.pacer.run())
            patrol = CheckpointPatrol(self._runs, self._context, self._node)
            chores = self._keep_standing, patrol.run, self._steps.orphans.run
            for chore in (*chores, self._queue_watch.keep_index, *cleanup_loops(self._runs)):
                self._spawn(_run_with_restarts(chore))

    def _spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._tasks.create_task(work)
        task.add_done_callback(self._note_failure)
        return task

    def _note_failure(self, task: asyncio.Task[None]) -> None:
        """Mark the coordinator as ending if a task has failed, so that its jobs are left for
        adoption.
        """
        if not task.cancelled() and task.exception():
            self._fleet.deposed = True

    def _start_step(self, id: str, entry: QueuedRun, delay: Delay | None) -> asyncio.Task[None]:
        return self._spawn(self._steps.run_step(id, entry, delay))

    def _may_be_planned(self, id: str) -> bool:
        return not self._sharing.tickets[id].paused and self._dispatcher.has_gridder(0)

    def _worker_lost(
        self, worker: Worker, member: Member, is_facet_worker: bool, stalled: bool
    ) -> None:
        self._staffing.worker_lost(worker, is_facet_worker)
        self._context.released.pop(worker, None)
        self._watch.worker_lost(worker, member, is_facet_worker, stalled)

    async def _follow_nodes(self) -> None:
        catalog = self._runs.catalog
        leader = await retry_until_available(leader_of, catalog)
        build = leader.build if leader else ""
        rosters = await retry_until_available(all_rosters, catalog)
        self._staffing.adopt_earlier_workers(rosters, leader)
        nodes = await retry_until_available(live_nodes, catalog)
        self._drainer.heed(await retry_until_available(all_drains, catalog), nodes, build)
        if leader and (raylets := raylets_of_session(rosters, leader)):
            # Their workers need no head, and a new one is silent while a large cluster joins it.
            self._sync_with_live_nodes(raylets, nodes, build)
        while True:
            self._sync_with_live_nodes(await asyncio.to_thread(self._runtime.nodes), nodes, build)
            self._has_head = True
            await asyncio.sleep(max(NODES_SECONDS, len(nodes) / 200))
            with suppress(UnavailableError):
                await asyncio.to_thread(check_fence, catalog, self._fence)
                nodes = await asyncio.to_thread(live_nodes, catalog)
                self._staffing.liveness.reports_read = self._clock.now()
                self._drainer.heed(await asyncio.to_thread(all_drains, catalog), nodes, build)
                if not any(entry.is_starting_or_ending for entry in self._queue.entries.values()):
                    await self._drainer.report([each.schedule for each in self._queue.passes])

    def _sync_with_live_nodes(self, raylets: dict[str, str], nodes: list[Node], build: str) -> None:
        self._watch.note_nodes(nodes)
        self._staffing.sync_with_live_nodes(
            raylets, [each for each in nodes if each.build == build]
        )

    async def _keep_rosters(self) -> None:
        while True:
            rosters = await self._staffing.changed_rosters(MAX_KEYS)
            if not await retry_until_available(
                write_rosters, self._runs.catalog, self._fence, rosters
            ):
                raise DeposedError

    async def _follow_queue(self, workers: int) -> None:
        fleet, until = self._fleet, self._clock.now() + STAFFING_SECONDS
        while (
            len(fleet.gridders) + len(fleet.facet_workers) < workers and self._clock.now() < until
        ):
            await asyncio.sleep(EMPTY_QUEUE_SECONDS / 2)
        due = 0.0
        while True:
            began = self._clock.now()
            if await self._queue_watch.refresh() or began >= due:
                self._attend_to_queue()
                due = began + ATTENTION_SECONDS
            if not self._staffing.adopting:
                self._staffing.inheritance.prune(self._queue.entries, self._clock.now())
            rest = min(max(QUEUE_SECONDS, len(self._fleet.gridders) / 1000), LONGEST_QUEUE_SECONDS)
            if not self._queue.entries:
                rest = min(rest, max(EMPTY_QUEUE_SECONDS, 20 * (self._clock.now() - began)))
            await asyncio.sleep(rest)

    def _attend_to_queue(self) -> None:
        """Give a task to each run that needs one, and end those of the others."""
        tickets, gridders = self._queue_watch.tickets, len(self._fleet.gridders)
        in_hand = self._queue.admitted()
        has_workers = self._dispatcher.has_gridder(0) and self._fleet.facet_workers
        if has_workers and not self._staffing.adopting:  # or all would be stuck
            in_hand |= {
                id for id in self._queue.stuck() if id in tickets and not tickets[id].paused
            }
        attended = self._sharing.tickets = runs_to_attend(tickets, in_hand, gridders)
        for id in self._queue.entries.keys() - attended.keys():
            self._queue.entries.pop(id).task.cancel()
            self._context.last_homes.pop(id, None)
            hosts = self._context.hosts.pop(id, self._fleet.facet_workers)
            self._fleet.tell_all(hosts, FacetWorker.forget, id)
            self._context.between_steps.discard(id)
            self._context.endings.pop(id, None)
            self._watch.table.end_step(id)
            if id in tickets:  # and now only waits for its turn
                self._spawn(
                    retry_until_available(withdraw_wait, self._runs.catalog, self._fence, id)
                )
        self._watch.forget_own_failures_of_ended_runs(set(tickets))
        for id in attended:
            if id not in self._queue.entries:
                self._queue.enqueue(id)

    async def _tick(self) -> None:
        ticks = count()
        while True:
            if self._heartbeat and self._has_head:
                self._heartbeat.touch()
            self._staffing.speed_watch.busy = bool(self._queue.passes)
            hosts = {host for each in self._queue.passes for host in each.schedule.facets.counts()}
            self._staffing.liveness.attention.update(self._fleet.facet_workers, hosts)
            self._staffing.liveness.tick()
            self._watch.tick()
            self._dispatcher.pace(self._staffing.liveness.store_is_out)
            self._dispatcher.share()
            self._housing.admit()
            self._housing.move_facets()
            for each in self._queue.passes:
                with each.contain_errors():
                    each.tick()
            period = min(len(self._fleet.gridders) // GRIDDERS_PER_TICK, MAX_TICKS_BETWEEN_ROUNDS)
            if next(ticks) % max(1, period) == 0:
                self._dispatcher.feed_all()
            await asyncio.sleep(TICK_SECONDS)

    async def _keep_standing(self) -> None:
        catalog, due = self._runs.catalog, 0.0
        told = replace(self._watch.added_to(QueueState()), gives_way=None)
        while True:
            users = await retry_until_available(Users(catalog).all)
            self._sharing.shares.entitled = {user.name: user.share for user in users}
            now = self._clock.now()
            standing = self._sharing.standing(self._queue.admitted(), self._queue_watch.tickets)
            standing = self._watch.added_to(standing)
            if self._drainer.gives_way or self._staffing.is_cut_off:
                standing = replace(standing, gives_way=self._fence)
            has_news = replace(standing, use=told.use) != told
            if has_news or (now >= due and standing != told):
                await retry_until_available(publish_standing, catalog, self._fence, standing)
                told, due = standing, now + USE_SECONDS
            await asyncio.sleep(1.0)
