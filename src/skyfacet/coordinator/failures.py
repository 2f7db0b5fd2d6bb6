"""Telling whether a failure is a run's own, or that of a worker, a node or this leader."""

import logging
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import replace
from typing import Any

from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.drainer import NodeDrainer
from skyfacet.coordinator.fleet import Spawn, WorkerFleet
from skyfacet.coordinator.passes.base import (
    Pass,
)
from skyfacet.coordinator.run_queue import (
    OVERDUE_SECONDS,
    RETRY_SECONDS,
    QueuedRun,
    RunQueue,
)
from skyfacet.coordinator.store_watch import PROBE_SECONDS, StoreWatch
from skyfacet.errors import (
    DamagedError,
    MissingObjectError,
    UnreadableError,
)
from skyfacet.scheduler.blame import LeaderFailures, NodeBlame
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.overflows import MemoryOverflowTracker
from skyfacet.scheduler.placement import (
    fits_alone,
)
from skyfacet.scheduler.run_quarantine import RunProgressAtCrash, RunQuarantine
from skyfacet.scheduler.schedule import FailRunOrder, Schedule
from skyfacet.state.records import Node, QueueState
from skyfacet.store import Store

log = logging.getLogger(__name__)


class UnconfirmedError(Exception):
    """A step has failed on this node's word alone, and is to be repeated after `seconds`."""

    def __init__(self, seconds: float) -> None:
        self.seconds = seconds


def _may_be_of_this_machine(error: Exception) -> bool:
    """Return whether an error is a lack of resources, or damage that no worker can check."""
    if isinstance(error, DamagedError):
        return not (error.ref or isinstance(error, MissingObjectError | UnreadableError))
    return isinstance(error, OSError | MemoryError) or str(error) == "can't start new thread"


class FailureJudge:
    """The coordinator's record of failures, by which it sets nodes aside, and fails runs."""

    def __init__(
        self,
        store: Store,
        node: str,
        queue: RunQueue,
        fleet: WorkerFleet,
        drainer: NodeDrainer,
        clock: PauseAwareClock,
        spawn: Spawn,
    ) -> None:
        self.blame = NodeBlame()
        self.set_aside: dict[str, str] = {}
        """The nodes that get no work, with the reasons, as of the latest tick."""
        self.store_watch = StoreWatch(store, node, fleet, self.blame, clock, spawn)
        self._overflows, self._quarantine = MemoryOverflowTracker(), RunQuarantine()
        self._own_failures = LeaderFailures(node, {})
        self._node, self._queue, self._fleet = node, queue, fleet
        self._drainer, self._clock = drainer, clock

    # The cluster

    def inherit(self, standing: QueueState) -> None:
        """Go on from what an earlier coordinator published."""
        self.blame.inherit(standing.set_aside, self._clock.now())
        self._own_failures = LeaderFailures(self._node, standing.failed_steps)

    def added_to(self, standing: QueueState) -> QueueState:
        """Return the queue's state with what a later coordinator must know of failures."""
        return replace(
            standing,
            set_aside=self.blame.set_aside,
            failed_steps=dict(self._own_failures.nodes),
            gives_way=self._fleet.fence if self._own_failures.wants_another_leader else None,
        )

    def note_nodes(self, nodes: list[Node]) -> None:
        working = {each.node for each in self._drainer.staying(self._fleet.gridders)}
        working &= {each.node for each in self._fleet.facet_workers}
        self.blame.update(nodes, working, self._clock.now())

    def tick(self) -> None:
        self.set_aside = self.blame.set_aside
        now, entries = self._clock.now(), self._queue.entries.values()
        for entry in entries:
            if entry.active and entry.active.streaming:
                entry.streamed = now
        if any(each.active and now > each.streamed + OVERDUE_SECONDS for each in entries):
            self.store_watch.suspect_own_node()  # it may be unable to write a result

    def sound(self, workers: set[Worker]) -> set[Worker]:
        return {each for each in self._drainer.staying(workers) if each.node not in self.set_aside}

    # One run

    def forget(self, id: str) -> None:
        """Forget the failures of a run's step, which is over."""
        for record in (self._overflows, self._quarantine, self.blame):
            record.forget(id)

    def forget_own_failures(self, id: str) -> None:
        """Forget which leaders a run's step has failed on."""
        self._own_failures.forget(id)

    def forget_own_failures_of_ended_runs(self, queued: set[str]) -> None:
        for id in self._own_failures.nodes.keys() - queued:
            self._own_failures.forget(id)

    def is_resting(self, id: str) -> bool:
        """Return whether a run must wait, to show whether facet workers die without it too."""
        return self._quarantine.is_resting(id, self._clock.now())

    def facet_order(self, id: str, count: int) -> Sequence[int]:
        """Return the order in which to place a run's facets."""
        return self._quarantine.facet_order(id, count)

    def must_run_alone(self, id: str) -> bool:
        entry = self._queue.entries[id]
        overflows = self._overflows.is_suspect(id, entry.active.progress if entry.active else 0)
        return overflows or self._quarantine.is_suspect(id, entry.reach)

    def suspected_hosts(self, id: str) -> list[set[str]]:
        """Return sets of nodes that a run's facets should avoid, in order of preference."""
        active, aside = self._queue.entries[id].active, self.set_aside.keys()
        own = [
            *(active.schedule.suspected_hosts() if active else ()),
            *self._quarantine.suspected_hosts(id),
            self._overflows.suspected_hosts(id),
        ]
        own = [nodes for nodes in own if nodes]
        if not own:
            return [set(aside)]
        return [set(aside).union(*own), *(nodes | aside for nodes in own), *own]

    @asynccontextmanager
    async def doubting_own_errors(self, id: str, entry: QueuedRun) -> AsyncIterator[None]:
        """Get a second opinion on any error in a run's step that this node may cause."""
        node = self._node
        try:
            yield
        except Exception as error:
            if isinstance(error, DamagedError) and error.ref:
                entry.active = None
                if not await self.store_watch.confirm_damage(error.ref, node):
                    raise UnconfirmedError(PROBE_SECONDS) from error
            elif (
                _may_be_of_this_machine(error)
                and self.blame.has_other_leader(node)
                and not self._own_failures.is_guilty(id)
            ):
                log.warning("Another leader is to try run %s: %r", id, error, extra={"run": id})
                raise UnconfirmedError(RETRY_SECONDS) from error
            raise

    # Lost workers

    def worker_lost(self, worker: Worker, is_facet_worker: bool, stalled: bool) -> None:
        suspects = {} if stalled else self._record_worker_death(worker, is_facet_worker)
        schedules = [each.schedule for each in self._queue.passes]
        on_trial = any(attempt.trial for each in schedules for attempt in each.attempts_on(worker))
        for each in self._queue.passes:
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
                self._queue.suspend(id, "to try it alone")

    def _record_worker_death(
        self, worker: Worker, is_facet_worker: bool
    ) -> dict[str, Pass[Any, Any]]:
        """Record a worker's death, and return the runs that may well have caused it."""
        if not is_facet_worker:
            self._quarantine.on_unrelated_worker_death()
            return {}
        now, tenants, passes = self._clock.now(), {}, {}
        for id, entry in self._queue.entries.items():
            if entry.active and entry.active.schedule.facets.on(worker):
                tenants[id], passes[id] = (
                    RunProgressAtCrash(entry.reach, now - entry.active_since),
                    entry.active,
                )
        return {id: passes[id] for id in self._quarantine.record(tenants, now, worker.node)}

    def on_memory_overflow(self, worker: Worker) -> None:
        active = {id: entry.active for id, entry in self._queue.entries.items() if entry.active}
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
            self._queue.suspend(id, "to try it alone")

    def _may_fit_elsewhere(self, id: str, schedule: Schedule) -> bool:
        """Return whether a run that passes its cap has done so on few nodes, and can avoid them."""
        now, nodes = self._clock.now(), self._overflows.suspected_hosts(id)
        demand, workers = schedule.demand(now), self._drainer.staying(self._fleet.facet_workers)
        others = {each for each in workers if each.node not in nodes}
        return not schedule.facet_witnesses(now).agree(nodes) and fits_alone(demand, others)
