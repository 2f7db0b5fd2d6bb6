"""Telling whether a failure is a run's own, or that of a worker, a node or this leader."""

import logging
import math
import random
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import replace

from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.drainer import NodeDrainer
from skyfacet.coordinator.fleet import Spawn, WorkerFleet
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
from skyfacet.scheduler.failures.nodes import FIRST_HOLD
from skyfacet.scheduler.failures.rows import Outcome, Part, Row, Work
from skyfacet.scheduler.failures.table import FailureTable
from skyfacet.scheduler.failures.verdict import Quorum, Verdict, verdict
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.placement import fits_alone
from skyfacet.scheduler.schedule import FailRunOrder, Schedule
from skyfacet.state.records import Node, QueueState
from skyfacet.store import Store

log = logging.getLogger(__name__)

_INHERITED = -math.inf  # the time of an earlier coordinator's failure


class UnconfirmedError(Exception):
    """A step has failed on this node's word alone, and is to be repeated after `seconds`."""

    def __init__(self, seconds: float) -> None:
        self.seconds = seconds


def _may_be_of_this_machine(error: Exception) -> bool:
    """Return whether an error is a lack of resources, or damage that no worker can check."""
    if isinstance(error, DamagedError):
        return not (error.ref or isinstance(error, MissingObjectError | UnreadableError))
    return isinstance(error, OSError | MemoryError) or str(error) == "can't start new thread"


class FailureWatch:
    """The part of the coordinator that reports failures to the table, and acts on the verdicts."""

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
        self.table = FailureTable()
        self.set_aside: dict[str, str] = {}
        """The nodes that get no work, with the reasons, as of the latest tick."""
        self.store_watch = StoreWatch(store, node, fleet, self.table, clock, spawn)
        self._node, self._queue, self._fleet = node, queue, fleet
        self._drainer, self._clock = drainer, clock

    # The cluster

    def inherit(self, standing: QueueState) -> None:
        """Go on from what an earlier coordinator published."""
        until = self._clock.now() + FIRST_HOLD
        self.table.nodes.held = {node: (until, why) for node, why in standing.set_aside.items()}
        for id, leaders in standing.failed_steps.items():
            for node in leaders:
                self.table.report(Row(Work(id, Part.LEADER), node, Outcome.ERROR, _INHERITED))

    def added_to(self, standing: QueueState) -> QueueState:
        """Return the queue's state with what a later coordinator must know of failures."""
        steps = self.table.by_work[Part.LEADER]
        has_failed = any(rows[-1].when != _INHERITED for rows in steps.values())
        return replace(
            standing,
            set_aside=self.table.nodes.set_aside,
            failed_steps={work.run: tuple(row.node for row in steps[work]) for work in steps},
            gives_way=self._fleet.fence if has_failed else None,
        )

    def note_nodes(self, nodes: list[Node]) -> None:
        working = {each.node for each in self._drainer.staying(self._fleet.gridders)}
        working &= {each.node for each in self._fleet.facet_workers}
        self.table.report_nodes(nodes, working, self._clock.now())

    def tick(self) -> None:
        self.set_aside = self.table.nodes.set_aside
        now, entries = self._clock.now(), self._queue.entries.values()
        for entry in entries:
            if entry.active and entry.active.streaming:
                entry.streamed = now
        if any(each.active and now > each.streamed + OVERDUE_SECONDS for each in entries):
            self.store_watch.suspect_own_node()  # it may be unable to write a result

    def sound(self, workers: set[Worker]) -> set[Worker]:
        staying, sick = self._drainer.staying(workers), self.set_aside
        return {each for each in staying if each.node not in sick} if sick else staying

    # One run

    def forget_own_failures(self, id: str) -> None:
        """Forget which leaders a run's step has failed on."""
        self.table.clear(Work(id, Part.LEADER))

    def forget_own_failures_of_ended_runs(self, queued: set[str]) -> None:
        for id in {work.run for work in self.table.by_work[Part.LEADER]} - queued:
            self.forget_own_failures(id)

    def rest_left(self, id: str) -> float:
        return self.table.rest_left(id, self._clock.now())

    def facet_order(self, id: str, usual: Sequence[int]) -> Sequence[int]:
        """Return the order in which to place a run's facets.

        It differs in each try, so that a deadly facet meets other nodes even if all are needed.
        """
        tries = len(self.table.rows(Work(id, Part.WORKERS)).counted)
        return random.Random(tries).sample(usual, len(usual)) if tries else usual

    def must_run_alone(self, id: str) -> bool:
        entry, is_quarantined = self._queue.entries[id], self.table.is_quarantined
        saved = entry.active.progress if entry.active else 0
        overflows = is_quarantined(Work(id, Part.MEMORY), saved)
        return overflows or is_quarantined(Work(id, Part.WORKERS), entry.reach)

    def nodes_to_avoid(self, id: str) -> list[set[str]]:
        """Return sets of nodes that a run's facets should avoid, in order of preference."""
        active, aside = self._queue.entries[id].active, self.set_aside.keys()
        own = active.schedule.nodes_to_avoid() if active else []
        crashes = self.table.rows(Work(id, Part.WORKERS))
        if verdict(crashes) >= Verdict.QUARANTINED:
            own += [crashes.tried_nodes, crashes.agreeing_nodes]
        own.append(self.table.rows(Work(id, Part.MEMORY)).agreeing_nodes)
        own = [nodes for nodes in own if nodes]
        if not own:
            return [set(aside)]
        return [set(aside).union(*own), *(nodes | aside for nodes in own), *own]

    @asynccontextmanager
    async def doubting_own_errors(self, id: str, entry: QueuedRun) -> AsyncIterator[None]:
        """Get a second opinion on any error in a run's step that this node may cause."""
        try:
            yield
        except Exception as error:
            if isinstance(error, DamagedError) and error.ref:
                entry.active = None
                if not await self.store_watch.confirm_damage(error.ref, self._node):
                    raise UnconfirmedError(PROBE_SECONDS) from error
            elif _may_be_of_this_machine(error) and self._needs_another_leader(id):
                log.warning("Another leader is to try run %s: %r", id, error, extra={"run": id})
                raise UnconfirmedError(RETRY_SECONDS) from error
            raise

    def _needs_another_leader(self, id: str) -> bool:
        """Record this leader's failure at a step, and return whether another should try it."""
        leaders = {name for name, node in self.table.nodes.reports.items() if node.may_lead}
        if leaders <= {self._node}:
            return False
        row = Row(Work(id, Part.LEADER), self._node, Outcome.ERROR, self._clock.now())
        rows = self.table.report(row)
        any_two = Quorum(frozenset(leaders | rows.tried_nodes), enough=2)
        return verdict(rows, any_two) is not Verdict.FAULTY

    # Lost workers

    def worker_lost(
        self, worker: Worker, is_facet_worker: bool, stalled: bool, heard: float
    ) -> None:
        quarantined = {} if stalled else self._report_death(worker, is_facet_worker, heard)
        schedules = [each.schedule for each in self._queue.passes]
        was_alone = any(attempt.alone for each in schedules for attempt in each.attempts_on(worker))
        if not (was_alone or stalled):
            self.table.excuse_deaths(Part.UNIT, Part.FACET)
        for each in self._queue.passes:
            with each.contain_errors():
                each.schedule.worker_lost(worker, self._clock.now(), stalled)
                each.start_scheduled_calls()
        for id, schedule in quarantined.items():
            if self._verdict(Work(id, Part.WORKERS), schedule) is Verdict.FAULTY:
                reason = "Its facet workers die every time that it runs: see the nodes' logs."
                schedule.actions.append(FailRunOrder(reason))
            else:
                self._queue.suspend(id, "to try it alone")

    def _report_death(
        self, worker: Worker, is_facet_worker: bool, heard: float
    ) -> dict[str, Schedule]:
        """Record a worker's death, and return the runs that may well have caused it."""
        if not is_facet_worker:
            self.table.excuse_deaths(Part.WORKERS)
            return {}
        now, runs, schedules = self._clock.now(), {}, {}
        for id, entry in self._queue.entries.items():
            if entry.active and entry.active.schedule.facets.on(worker):
                runs[id] = entry.reach, now - entry.active_since
                schedules[id] = entry.active.schedule
        return {id: schedules[id] for id in self.table.report_crash(worker.node, now, runs, heard)}

    def on_memory_overflow(self, worker: Worker) -> None:
        active = {id: entry.active for id, entry in self._queue.entries.items() if entry.active}
        tenants = {id: each for id, each in active.items() if worker in each.schedule.lost_hosts}
        progress = {id: each.progress for id, each in tenants.items()}
        self.table.report_overflow(worker.node, self._clock.now(), progress)
        for id, each in tenants.items():
            self.table.clear(Work(id, Part.WORKERS))  # this death has its explanation
            if self._fits_nowhere(Work(id, Part.MEMORY), each.schedule):
                reason = (
                    f"Its facet workers pass their cap of {worker.memory >> 20:,} MiB every time: "
                    "raise --facet-memory, or ask for more facets."
                )
                each.schedule.actions.append(FailRunOrder(reason))
        for id in list(tenants)[1:]:
            self._queue.suspend(id, "to try it alone")

    def _verdict(self, work: Work, schedule: Schedule) -> Verdict:
        return verdict(self.table.rows(work), schedule.quorum(work, self._clock.now()))

    def _fits_nowhere(self, work: Work, schedule: Schedule) -> bool:
        """Return whether a run keeps passing its cap, on enough nodes or on those that it needs."""
        if (state := self._verdict(work, schedule)) is not Verdict.UNCONFIRMED:
            return state is Verdict.FAULTY
        nodes = self.table.rows(work).agreeing_nodes
        workers = self._drainer.staying(self._fleet.facet_workers)
        others = {each for each in workers if each.node not in nodes}
        return not fits_alone(schedule.demand(self._clock.now()), others)
