"""The coordinator: one for each epoch, on the leader. It admits runs and shares out the workers.

It is a single event loop, and keeps nothing that matters: its successor starts from the catalog.
What it decides is in `scheduler`, and what it commits is in `skyfacet.state.commits`.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

from skyfacet.catalog import MAX_KEYS
from skyfacet.coordinator.drainer import NodeDrainer
from skyfacet.coordinator.fleet import PauseAwareClock, WorkerFleet
from skyfacet.coordinator.housekeeping import cleanup_loops
from skyfacet.coordinator.inheritance import InheritedJob, new_job_id
from skyfacet.coordinator.passes import new_pass
from skyfacet.coordinator.passes.base import (
    LostUnitsError,
    Pass,
    PassContext,
    is_back,
    retry_until_available,
)
from skyfacet.coordinator.patrol import CheckpointPatrol
from skyfacet.coordinator.store_watch import PROBE_SECONDS, STORE_WATCH, StoreWatch
from skyfacet.errors import (
    DamagedError,
    MissingObjectError,
    NotFoundError,
    SkyfacetError,
    UnavailableError,
    UnreadableError,
)
from skyfacet.planning.memory import MIB, SLACK
from skyfacet.runtime import Runtime
from skyfacet.scheduler.blame import LeaderFailures, NodeBlame
from skyfacet.scheduler.dispatch import choose_run_and_unit
from skyfacet.scheduler.messages import Released, Worker, describe_error
from skyfacet.scheduler.overflows import MemoryOverflowTracker
from skyfacet.scheduler.placement import (
    FacetMemoryDemand,
    Homes,
    avoiding,
    fits_alone,
    leader_worker_to_spare,
)
from skyfacet.scheduler.run_quarantine import RunProgressAtCrash, RunQuarantine
from skyfacet.scheduler.schedule import FailRunOrder, Schedule
from skyfacet.scheduler.sharing import ClusterSharingPolicy
from skyfacet.state.commits import (
    DeposedError,
    FencedRun,
    RunEndedError,
    StepEndedError,
    check_fence,
    publish_standing,
)
from skyfacet.state.drains import all_drains
from skyfacet.state.nodes import all_nodes, all_rosters, leader_of, live_nodes, write_rosters
from skyfacet.state.records import LivePassProgress, Node, QueueState, Run
from skyfacet.state.runs import Runs, is_lost_to_restore
from skyfacet.state.users import Users
from skyfacet.workers.facet_worker import FacetWorker

log = logging.getLogger(__name__)

Delay = Callable[[], Awaitable[None]]

QUEUE_SECONDS = 0.05
EMPTY_QUEUE_SECONDS = 0.01
"""With nothing else to do, the queue is read this often, if that takes a twentieth of the time."""

TICK_SECONDS = 0.25
GRIDDERS_PER_TICK, MAX_TICKS_BETWEEN_ROUNDS = 160, 8
"""A gridder is offered a unit whenever it ends one. Besides that, all of them are looked over, at
about this many for each tick, and at least once in so many ticks."""

NODES_SECONDS = 0.5
USE_SECONDS = 10.0
"""The seconds between commits of each owner's usage, which is the most a new leader can lose."""

OVERDUE_SECONDS = 30.0
RETRY_SECONDS = 30.0
"""The delay before retrying a failed background task, or a run that could not even be failed."""

MISSING_POLL_SECONDS = 2.0
MISSING_RETRY_SECONDS = 600.0
"""The seconds between retries of a run that lacks an object, in case it can now do without it."""

IO_THREADS = 64


class _UnconfirmedError(Exception):
    """A step has failed on this node's word alone, and is to be repeated after `seconds`."""

    def __init__(self, seconds: float) -> None:
        self.seconds = seconds


def _may_be_of_this_machine(error: Exception) -> bool:
    """Return whether an error is a lack of resources, or damage that no worker can check."""
    if isinstance(error, DamagedError):
        return not (error.ref or isinstance(error, MissingObjectError | UnreadableError))
    return isinstance(error, OSError | MemoryError) or str(error) == "can't start new thread"


@dataclass
class _QueuedRunState:
    """The coordinator's state for one queued run, during one of its steps."""

    task: asyncio.Task[None] = field(init=False)
    since: float  # when it last had all the memory that it wants, or none
    wants: FacetMemoryDemand | None = None  # until it is admitted, and once its plan has been read
    admitted: asyncio.Future[Homes] = field(default_factory=asyncio.Future)
    active: Pass[Any, Any] | None = None
    active_since: float = 0.0
    streamed: float = 0.0  # when its pass was last seen at work
    reserved: FacetMemoryDemand | None = (
        None  # kept from others between two steps, until `wants` is known
    )

    def demand(self, now: float) -> FacetMemoryDemand | None:
        if self.active and self.active.streaming:
            return self.active.schedule.demand(now)
        return self.wants or self.reserved

    @property
    def is_starting_or_ending(self) -> bool:
        """Whether the run's pass is starting or ending, and so has work that no schedule shows."""
        return not self.active.streaming if self.active else bool(self.wants and self.wants.held)

    @property
    def reach(self) -> float:
        """The fraction of the pass that is known to be done, whether or not it has been saved."""
        if self.active is None:
            return 0.0
        schedule = self.active.schedule
        return self.active.progress if schedule.facets.away else schedule.fraction_processed


def _needs_any_gridder(schedule: Schedule, largest_sound: float) -> bool:
    """Return whether a run is too large for the sound gridders, or needs more nodes for a trial."""
    return bool(schedule.quarantine.trials.nodes) or schedule.plan.gridder_bytes > largest_sound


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
        self, runs: Runs, runtime: Runtime, node: str, fence: int, heartbeat: Path | None
    ) -> None:
        self._runs, self._fence, self._heartbeat = runs, fence, heartbeat
        self._runtime, self._clock = runtime, PauseAwareClock()
        self._tasks = asyncio.TaskGroup()
        self._node = node
        self._fleet = WorkerFleet(
            runtime, fence, self._clock, self._spawn, self._worker_lost, self._on_memory_overflow
        )
        self._drainer = NodeDrainer(runs.catalog, node, fence)
        self._overflows, self._quarantine = MemoryOverflowTracker(), RunQuarantine()
        self._sharing = ClusterSharingPolicy(QueueState(), self._clock.now())
        self._queue: dict[str, _QueuedRunState] = {}
        self._passes: list[Pass[Any, Any]] = []
        self._released: dict[Worker, Released] = {}
        self._blame, self._own_failures = NodeBlame(), LeaderFailures(node, {})
        self._set_aside: dict[str, str] = {}  # as of the latest tick
        self._largest_sound_gridder = 0  # bytes
        self._store_watch = StoreWatch(
            runs.store, node, self._fleet, self._blame, self._clock, self._spawn
        )
        self._context = PassContext(
            runs.store,
            self._fleet,
            self._clock,
            self._dispatch_units,
            self._dispatch_to_all_gridders,
            self._released,
            self._blame,
            self._store_watch,
        )

    async def run(self) -> None:
        """Coordinate the cluster until an exception, such as `DeposedError`, ends this
        coordinator.
        """
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(IO_THREADS, "io"))
        standing = await retry_until_available(self._runs.standing)
        self._sharing = ClusterSharingPolicy(standing, self._clock.now())
        self._blame.inherit(standing.set_aside, self._clock.now())
        self._own_failures = LeaderFailures(self._node, standing.failed_steps)
        STORE_WATCH.set(self._store_watch)
        # No failure can be judged until the other nodes are known, with the silent ones.
        self._note_nodes(await retry_until_available(all_nodes, self._runs.catalog))
        async with self._tasks:
            for loop in (self._follow_nodes, self._keep_rosters, self._follow_queue, self._tick):
                self._spawn(loop())
            patrol = CheckpointPatrol(self._runs, self._store_watch, self._node, self._fence)
            for chore in (self._keep_standing, patrol.run, *cleanup_loops(self._runs)):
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

    async def _follow_nodes(self) -> None:
        catalog = self._runs.catalog
        leader = await retry_until_available(leader_of, catalog)
        rosters = await retry_until_available(all_rosters, catalog)
        self._fleet.adopt_earlier_workers(rosters, leader)
        nodes = await retry_until_available(live_nodes, catalog)
        self._drainer.heed(await retry_until_available(all_drains, catalog), nodes)
        while True:
            self._note_nodes(nodes)
            self._fleet.sync_with_live_nodes(await asyncio.to_thread(self._runtime.nodes), nodes)
            await asyncio.sleep(max(NODES_SECONDS, len(nodes) / 200))
            with suppress(UnavailableError):
                await asyncio.to_thread(check_fence, catalog, self._fence)
                nodes = await asyncio.to_thread(live_nodes, catalog)
                self._fleet.reports_read = self._clock.now()
                self._drainer.heed(await asyncio.to_thread(all_drains, catalog), nodes)
                if not any(entry.is_starting_or_ending for entry in self._queue.values()):
                    await self._drainer.report([each.schedule for each in self._passes])

    def _note_nodes(self, nodes: list[Node]) -> None:
        working = {each.node for each in self._drainer.staying(self._fleet.gridders)}
        working &= {each.node for each in self._fleet.facet_workers}
        self._blame.update(nodes, working, self._clock.now())

    async def _keep_rosters(self) -> None:
        while True:
            rosters = await self._fleet.changed_rosters(MAX_KEYS)
            if not await retry_until_available(
                write_rosters, self._runs.catalog, self._fence, rosters
            ):
                raise DeposedError

    async def _follow_queue(self) -> None:
        while True:
            began = time.monotonic()
            waiting = self._sharing.tickets = await retry_until_available(self._runs.tickets)
            for id in self._queue.keys() - set(waiting):
                self._queue.pop(id).task.cancel()
                self._fleet.broadcast_to_facet_workers(FacetWorker.forget, id)
                self._forget_failures(id)
            for id in self._own_failures.nodes.keys() - set(waiting):
                self._own_failures.forget(id)
            for id in waiting:
                if id not in self._queue:
                    self._enqueue(id)
            if not self._fleet.adopting:
                self._fleet.inheritance.prune(self._queue, self._clock.now())
            rest = max(QUEUE_SECONDS, len(self._fleet.gridders) / 1000)
            if not waiting:
                rest = min(rest, max(EMPTY_QUEUE_SECONDS, 20 * (time.monotonic() - began)))
            await asyncio.sleep(rest)

    async def _tick(self) -> None:
        ticks = count()
        while True:
            if self._heartbeat:
                self._heartbeat.touch()
            self._fleet.busy = bool(self._passes)
            hosts = {host for each in self._passes for host in each.schedule.facets.counts()}
            self._fleet.attention.update(self._fleet.facet_workers, hosts)
            self._fleet.tick()
            self._heed_blame()
            self._share()
            self._admit()
            self._move_facets()
            for each in self._passes:
                with each.contain_errors():
                    each.tick()
            period = min(len(self._fleet.gridders) // GRIDDERS_PER_TICK, MAX_TICKS_BETWEEN_ROUNDS)
            if next(ticks) % max(1, period) == 0:
                self._dispatch_to_all_gridders()
            await asyncio.sleep(TICK_SECONDS)

    async def _keep_standing(self) -> None:
        catalog, due = self._runs.catalog, 0.0
        told = QueueState({}, (), self._blame.set_aside, dict(self._own_failures.nodes))
        while True:
            users = await retry_until_available(Users(catalog).all)
            self._sharing.shares.entitled = {user.name: user.share for user in users}
            standing, now = self._sharing.standing(self._admitted()), self._clock.now()
            standing = replace(
                standing,
                set_aside=self._blame.set_aside,
                failed_steps=dict(self._own_failures.nodes),
                gives_way=self._fence if self._own_failures.wants_another_leader else None,
            )
            has_news = replace(standing, use=told.use) != told
            if has_news or (now >= due and standing != told):
                await retry_until_available(publish_standing, catalog, self._fence, standing)
                told, due = standing, now + USE_SECONDS
            await asyncio.sleep(1.0)

    # The life of a run

    def _enqueue(
        self, id: str, reserved: FacetMemoryDemand | None = None, delay: Delay | None = None
    ) -> None:
        """Begin the run's present step, after awaiting `delay`, during which it holds nothing."""
        entry = self._queue[id] = _QueuedRunState(self._clock.now(), reserved=reserved)
        entry.task = self._spawn(self._run_step_catching_errors(id, entry, delay))

    async def _run_step_catching_errors(
        self, id: str, entry: _QueuedRunState, delay: Delay | None
    ) -> None:
        """Carry out one run's step, catching its errors, which would end this coordinator and the
        next.
        """
        try:
            if delay:
                await delay()
            await self._take_step(id, entry)
        except DeposedError:
            raise
        except Exception as error:
            unforeseen = not isinstance(error, SkyfacetError)
            log.error("Run %s is set aside: %s", id, error, exc_info=unforeseen, extra={"run": id})
            self._enqueue(id, delay=partial(asyncio.sleep, RETRY_SECONDS))

    async def _take_step(self, id: str, entry: _QueuedRunState) -> None:
        """Take a run through one step, and queue its next in the same place.

        For the next it asks for memory afresh, in its old place.
        """
        with suppress(RunEndedError, NotFoundError):  # it may even have been deleted by now
            fenced = FencedRun(
                self._runs, await retry_until_available(self._runs.get, id), self._fence
            )
            delay = None
            try:
                await self._succeed_or_fail(fenced, entry)
            except StepEndedError:
                pass
            except _UnconfirmedError as error:
                entry.reserved, delay = None, partial(asyncio.sleep, error.seconds)
            except MissingObjectError as error:
                self._fleet.inheritance.end_jobs_of_run(id)
                entry.reserved, delay = None, partial(self._await_missing_input, fenced, error)
            if not delay:
                self._own_failures.forget(id)
            if not fenced.run.finished:
                self._forget_failures(id)
                self._enqueue(id, entry.reserved, delay)

    def _forget_failures(self, id: str) -> None:
        for record in (self._overflows, self._quarantine, self._blame):
            record.forget(id)

    async def _succeed_or_fail(self, fenced: FencedRun, entry: _QueuedRunState) -> None:
        try:
            await self._carry_out_with_doubts(fenced, entry)
        except (_UnconfirmedError, DeposedError, RunEndedError, StepEndedError):
            raise
        except (MissingObjectError, LostUnitsError) as error:
            if is_lost_to_restore(fenced.run, error.key):
                kept = ", unless its copy appears as sealed" * (fenced.run.kind == "regroup")
                reason = f"The service was restored from a backup, which lacks {error.key}"
                await retry_until_available(fenced.fail, f"{reason}: submit the run again{kept}.")
            elif isinstance(error, LostUnitsError):
                discard = fenced.discard_receipts
                await retry_until_available(discard, error.units, error.share, str(error))
            else:
                raise
        except Exception as error:
            id, unforeseen = fenced.run.id, not isinstance(error, SkyfacetError)
            log.error("Run %s failed: %s", id, error, exc_info=unforeseen, extra={"run": id})
            await retry_until_available(fenced.fail, describe_error(error))

    async def _carry_out_with_doubts(self, fenced: FencedRun, entry: _QueuedRunState) -> None:
        """Carry out a step, and get a second opinion on any error that this node may cause."""
        id, node = fenced.run.id, self._node
        try:
            await self._carry_out(fenced, entry)
        except Exception as error:
            if isinstance(error, DamagedError) and error.ref:
                entry.active = None
                if not await self._store_watch.confirm_damage(error.ref, node):
                    raise _UnconfirmedError(PROBE_SECONDS) from error
            elif (
                _may_be_of_this_machine(error)
                and self._blame.has_other_leader(node)
                and not self._own_failures.is_guilty(id)
            ):
                log.warning("Another leader is to try run %s: %r", id, error, extra={"run": id})
                raise _UnconfirmedError(RETRY_SECONDS) from error
            raise

    async def _carry_out(self, fenced: FencedRun, entry: _QueuedRunState) -> None:
        demand, gridder_bytes = await retry_until_available(self._memory_needs_of, fenced.run)
        entry.reserved = None
        await self._await_gridder(fenced, gridder_bytes)
        await self._rest(fenced)
        inherited = await self._claim_inherited_job(fenced.run)
        entry.wants = inherited.occupied_demand(demand) if inherited else demand
        try:
            if inherited:  # it has its memory, and is given homes for any other facets later
                entry.admitted.set_result({})
            homes = await self._await_admission(fenced, entry)
            if not await retry_until_available(fenced.start):
                return  # it has just been paused, and queues again
            if fenced.run.agenda.forecast:
                entry.reserved = entry.wants
            job = inherited.id if inherited else new_job_id(fenced.run)
            entry.active = active = await new_pass(self._context, self._runs, fenced, job)
            entry.active_since = entry.streamed = self._clock.now()
        finally:
            entry.wants = None
            if inherited and not entry.active and not self._fleet.deposed:
                self._fleet.inheritance.discard(inherited)
        id, step = fenced.run.id, fenced.run.step.name
        if inherited:
            count = len(inherited.facets)
            log.info("Run %s goes on with its %s and %d facets", id, step, count, extra={"run": id})
            active.adopt(inherited)
        else:
            log.info("Run %s starts its %s on %d nodes", id, step, len(homes), extra={"run": id})
        active.schedule.place(homes)
        self._passes.append(active)
        try:
            self._dispatch_to_all_gridders()
            await active.run()
        finally:
            self._passes.remove(active)
            self._admit()

    async def _claim_inherited_job(self, run: Run) -> InheritedJob | None:
        """Return what the workers hold of the run's step from an earlier coordinator, if any."""
        while self._fleet.adopting:
            await asyncio.sleep(0.02)
        return self._fleet.inheritance.claim(run) if self._fleet.inheritance else None

    def _memory_needs_of(self, run: Run) -> tuple[FacetMemoryDemand, int]:
        """Return a run's need for memory on facet workers, and on each gridder.

        The plan is read again on admission, because a long queue's plans would fill memory.
        """
        plan = self._runs.plan(run)
        facets = self._quarantine.facet_order(run.id, plan.layout.facet_count)
        demand = FacetMemoryDemand(plan.facet_bytes, plan.overhead_bytes, facets, {})
        return demand, plan.gridder_bytes

    async def _await_gridder(self, fenced: FencedRun, size: int) -> None:
        """Wait until the cluster has a gridder with `size` bytes, holding no memory meanwhile."""
        told = False
        while not self._has_gridder(size):
            if self._fleet.gridders and not (told or self._fleet.adopting):
                wanted = f"a node with --gridder-memory {math.ceil(size / SLACK / MIB)}MiB"
                await self._say_waiting(fenced, wanted)
                told = True
            await asyncio.sleep(0.2)

    async def _await_missing_input(self, fenced: FencedRun, lost: MissingObjectError) -> None:
        """Keep a run suspended, with its checkpoints, while the store lacks one of its inputs."""
        key = lost.key
        warning = (
            f"The store has lost {key}, so the run was suspended with its saved work: "
            "it resumes by itself once that object is restored or sent again."
        )
        log.warning("Run %s: %s", fenced.run.id, warning, extra={"run": fenced.run.id})
        with suppress(RunEndedError, StepEndedError):
            await retry_until_available(fenced.warn, warning)
        retry_at = self._clock.now() + MISSING_RETRY_SECONDS
        await self._say_waiting(fenced, f"the lost object {key} to be restored")
        while self._clock.now() < retry_at:
            await asyncio.sleep(MISSING_POLL_SECONDS)
            if await is_back(self._runs.store, lost):
                return

    async def _rest(self, fenced: FencedRun) -> None:
        if self._quarantine.is_resting(fenced.run.id, self._clock.now()):
            await self._say_waiting(fenced, "a sign that facet workers die without it too")
        while self._quarantine.is_resting(fenced.run.id, self._clock.now()):
            await asyncio.sleep(TICK_SECONDS)

    async def _say_waiting(self, fenced: FencedRun, reason: str) -> None:
        await retry_until_available(
            fenced.publish, LivePassProgress(fenced.run.progress, 0.0, 0, reason, time.time())
        )

    async def _await_admission(self, fenced: FencedRun, entry: _QueuedRunState) -> Homes:
        self._admit()
        if not (await asyncio.wait([entry.admitted], timeout=1.0))[0]:
            await self._say_waiting(fenced, "memory on the facet workers, or its turn")
        return await asyncio.shield(entry.admitted)

    # Sharing the workers

    def _demands(self, now: float) -> dict[str, FacetMemoryDemand]:
        demands, sluggish = {}, self._fleet.sluggish
        workers = self._drainer.staying(self._fleet.facet_workers)
        usable = {each for each in workers - sluggish if each.node not in self._set_aside}
        for id, entry in self._queue.items():
            if demand := entry.demand(now):
                alone = self._overflows.is_suspect(id, entry.active.progress if entry.active else 0)
                alone = alone or self._quarantine.is_suspect(id, entry.reach)
                demand = avoiding(demand, workers, self._suspected_hosts(id))
                shunned = {
                    *demand.shunned,
                    *sluggish,
                    *leader_worker_to_spare(demand, usable, self._node),
                }
                demand = self._sharing.classify_demand(id, demand, len(self._fleet.gridders))
                demands[id] = replace(demand, shunned=shunned, alone=alone)
        return demands

    def _suspected_hosts(self, id: str) -> list[set[str]]:
        """Return sets of nodes that a run's facets should avoid, in order of preference."""
        active, aside = self._queue[id].active, self._set_aside.keys()
        own = [
            *(active.schedule.suspected_hosts() if active else ()),
            *self._quarantine.suspected_hosts(id),
            self._overflows.suspected_hosts(id),
        ]
        own = [nodes for nodes in own if nodes]
        if not own:
            return [set(aside)]
        return [set(aside).union(*own), *(nodes | aside for nodes in own), *own]

    def _heed_blame(self) -> None:
        self._set_aside = self._blame.set_aside
        sound = self._sound(self._fleet.gridders) if self._set_aside else ()
        self._largest_sound_gridder = max((each.memory for each in sound), default=0)
        now, entries = self._clock.now(), self._queue.values()
        for entry in entries:
            if entry.active and entry.active.streaming:
                entry.streamed = now
        if any(each.active and now > each.streamed + OVERDUE_SECONDS for each in entries):
            self._store_watch.suspect_own_node()  # it may be unable to write a result

    def _sound(self, workers: set[Worker]) -> set[Worker]:
        return {each for each in self._drainer.staying(workers) if each.node not in self._set_aside}

    def _admitted(self) -> set[str]:
        return {id for id, entry in self._queue.items() if entry.admitted.done()}

    def _share(self) -> None:
        passes = {id: entry.active for id, entry in self._queue.items() if entry.active}
        schedules = {id: each.schedule for id, each in passes.items() if each.streaming}
        gridders = self._sound(self._fleet.gridders) or self._drainer.staying(self._fleet.gridders)
        for id in self._sharing.tick(schedules, gridders, self._clock.now()):
            self._suspend(id, "to pause it or to make way")
        for id, schedule in schedules.items():
            is_idle = schedule.first_begun is None and self._queue[id].active
            if is_idle and gridders and not self._has_gridder(schedule.plan.gridder_bytes):
                self._suspend(id, "because no gridder is large enough for it")

    def _has_gridder(self, size: int) -> bool:
        return any(each.memory >= size for each in self._drainer.staying(self._fleet.gridders))

    def _admit(self) -> None:
        now = self._clock.now()
        demands = self._demands(now)
        for id, demand in demands.items():
            if not demand.homeless:
                self._queue[id].since = now
        if (
            self._fleet.is_facet_worker_starting
            or self._fleet.inheritance
            or self._drainer.handing_over
        ):
            return
        if self._fleet.is_replacing_facet_worker:
            demands = {id: each for id, each in demands.items() if id in self._admitted()}
        overdue = [
            id
            for id, entry in self._queue.items()
            if entry.active and now > entry.since + OVERDUE_SECONDS
        ]
        workers = self._drainer.staying(self._fleet.facet_workers)
        admission = self._sharing.admit(demands, self._admitted(), workers, overdue, now)
        for id, homes in admission.homes.items():
            entry = self._queue[id]
            if entry.active:
                with entry.active.contain_errors():
                    entry.active.schedule.place(homes)
                    entry.active.start_scheduled_calls()
            else:
                entry.wants = demands[id].housed(homes)
                entry.admitted.set_result(homes)
        if admission.suspend:
            self._suspend(admission.suspend, "for lack of memory or of a place")

    def _suspend(self, id: str, why: str) -> None:
        log.warning("Suspending run %s, %s", id, why, extra={"run": id})
        self._queue[id].task.cancel()
        self._enqueue(id)

    def _move_facets(self) -> None:
        now, fleet = self._clock.now(), self._fleet
        workers, sluggish = self._drainer.staying(fleet.facet_workers), fleet.sluggish
        demands = {id: each for id, each in self._demands(now).items() if each.held}
        for each in self._passes:
            others = [demand for id, demand in demands.items() if id != each.job.run]
            barred = set(demands[each.job.run].barred) if each.job.run in demands else set()
            with each.contain_errors():
                self._drainer.vacate(each.schedule, now)
                self._evict_unsavable_facets(each.schedule, barred)
                moved = each.schedule.move_facets_off_slow_worker(
                    others, workers - barred, len(fleet.gridders), now, sluggish
                )
                for host, reason in moved.items():
                    about = {"run": each.job.run}
                    log.warning("Moving the facets of %s: %s", host.name, reason, extra=about)
                if not fleet.is_facet_worker_starting and (own := demands.get(each.job.run)):
                    each.schedule.rebalance(others, workers, now, {*own.shunned, *barred})

    def _evict_unsavable_facets(self, schedule: Schedule, barred: set[Worker]) -> None:
        """Take facets off nodes that cannot use the store, if they can or must go elsewhere."""
        sick = self._blame.cannot_use_store
        for host, facets in list(schedule.facets.by_host().items()) if sick else ():
            if host.node in sick and (host in barred or host.node in self._drainer.leaving):
                for incarnation in list(facets):
                    schedule.evict_facet(incarnation)

    def _dispatch_to_all_gridders(self) -> None:
        """Hand out units to all gridders in rounds, so each gets a first before any
        gets a second.
        """
        hungry = list(self._fleet.gridders) if self._passes else []
        while hungry:
            hungry = [gridder for gridder in hungry if self._dispatch_one_unit(gridder)]

    def _dispatch_units(self, gridder: Worker) -> None:
        while gridder in self._fleet.gridders and self._dispatch_one_unit(gridder):
            pass

    def _dispatch_one_unit(self, gridder: Worker) -> bool:
        if gridder.node in self._drainer.leaving:
            return False
        passes = {each.schedule: each for each in self._passes if each.streaming}
        barred = self._sharing.backfill.runs_barred_from(gridder)
        is_slow = self._fleet.is_gridder_excluded(gridder, self._set_aside)
        if is_slow or gridder.node in self._set_aside:
            spare = math.inf if is_slow else self._largest_sound_gridder
            barred = [*barred, *(each for each in passes if not _needs_any_gridder(each, spare))]
        choice = choose_run_and_unit(
            gridder, passes, len(self._fleet.gridders), self._clock.now(), barred
        )
        if choice:
            with passes[choice[0]].contain_errors():
                passes[choice[0]].begin(choice[1], gridder)
        return choice is not None

    def _worker_lost(self, worker: Worker, is_facet_worker: bool, stalled: bool) -> None:
        suspects = {} if stalled else self._record_worker_death(worker, is_facet_worker)
        self._released.pop(worker, None)
        schedules = [each.schedule for each in self._passes]
        on_trial = any(attempt.trial for each in schedules for attempt in each.attempts_on(worker))
        for each in self._passes:
            with each.contain_errors():
                if not (on_trial or stalled):
                    each.schedule.on_unrelated_worker_death()
                each.schedule.worker_lost(worker, self._clock.now(), stalled)
                each.start_scheduled_calls()
        for id, active in suspects.items():
            if self._quarantine.is_guilty(id, active.schedule.facet_witnesses(self._clock.now())):
                reason = "Its facet workers die every time that it runs: see the nodes' logs."
                active.schedule.actions.append(FailRunOrder(reason))
            else:
                self._suspend(id, "to try it alone")

    def _record_worker_death(
        self, worker: Worker, is_facet_worker: bool
    ) -> dict[str, Pass[Any, Any]]:
        """Record a worker's death, and return the runs that may well have caused it."""
        if not is_facet_worker:
            self._quarantine.on_unrelated_worker_death()
            return {}
        now, tenants, passes = self._clock.now(), {}, {}
        for id, entry in self._queue.items():
            if entry.active and entry.active.schedule.facets.on(worker):
                tenants[id], passes[id] = (
                    RunProgressAtCrash(entry.reach, now - entry.active_since),
                    entry.active,
                )
        return {id: passes[id] for id in self._quarantine.record(tenants, now, worker.node)}

    def _on_memory_overflow(self, worker: Worker) -> None:
        active = {id: entry.active for id, entry in self._queue.items() if entry.active}
        tenants = {id: each for id, each in active.items() if worker in each.schedule.lost_hosts}
        for id in tenants:
            self._quarantine.forget(id)  # this death has its explanation
        progress = {id: each.progress for id, each in tenants.items()}
        guilty = self._overflows.record(progress, worker.node)
        if guilty and not self._may_fit_elsewhere(guilty, tenants[guilty].schedule):
            reason = (
                f"Its facet workers pass their cap of {worker.memory >> 20:,} MiB every time: "
                "raise --facet-memory, or ask for more facets."
            )
            tenants[guilty].schedule.actions.append(FailRunOrder(reason))
        for id in list(tenants)[1:]:
            self._suspend(id, "to try it alone")

    def _may_fit_elsewhere(self, id: str, schedule: Schedule) -> bool:
        """Return whether a run that passes its cap has done so on few nodes, and can avoid them."""
        now, nodes = self._clock.now(), self._overflows.suspected_hosts(id)
        demand, workers = schedule.demand(now), self._drainer.staying(self._fleet.facet_workers)
        others = {each for each in workers if each.node not in nodes}
        return not schedule.facet_witnesses(now).agree(nodes) and fits_alone(demand, others)
