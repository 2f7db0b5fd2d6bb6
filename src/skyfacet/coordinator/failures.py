"""Telling whether a failure is a run's own, or that of a worker, a node or this leader."""

import logging
import math
import random
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass, field, replace

from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.drainer import NodeDrainer
from skyfacet.coordinator.fleet import Member, Spawn, WorkerFleet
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
from skyfacet.scheduler.schedule import FailRunOrder, Schedule, UnitAttempt
from skyfacet.state.records import Node, QueueState
from skyfacet.store import Store

log = logging.getLogger(__name__)

_INHERITED = -math.inf  # the time of an earlier coordinator's failure
_REPORT_SECONDS = 60.0  # for which a supervisor's word of a crash is awaited


@dataclass
class _Loss:
    """What a worker was doing when it was retired."""

    when: float
    member: Member
    was_facet_worker: bool
    tenants: dict[str, tuple[float, float]] = field(default_factory=dict)  # see `report_crash`
    trials: list[tuple[str, UnitAttempt]] = field(default_factory=list)  # of units alone, by run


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
        self._losses: dict[Worker, _Loss] = {}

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
        self._blame_for_crashes()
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
        self, worker: Worker, member: Member, is_facet_worker: bool, stalled: bool
    ) -> None:
        """Take back a worker's work.

        That is blamed only if its supervisor reports a crash, or the worker itself has shown that
        it was running, and not waiting for the store, when a call had hung.
        """
        now = self._clock.now()
        loss = self._losses[worker] = _Loss(now, member, is_facet_worker)
        for id, entry in self._queue.entries.items():
            if entry.active and entry.active.schedule.facets.on(worker):
                loss.tenants[id] = entry.reach, now - entry.active_since
        for each in self._queue.passes:
            loss.trials += [(each.job.run, a) for a in each.schedule.attempts_on(worker) if a.alone]
            with each.contain_errors():
                each.schedule.worker_lost(worker, now, stalled)
                each.start_scheduled_calls()
        if not (loss.trials or stalled):
            self.table.excuse_deaths(Part.UNIT, Part.FACET)
        if not (is_facet_worker or stalled):
            self.table.excuse_deaths(Part.WORKERS)

    def _blame_for_crashes(self) -> None:
        for worker, loss in list(self._losses.items()):
            node, pid = self.table.nodes.reports.get(worker.node), loss.member.pid
            if loss.member.has_hung or (node and pid in node.crashed and pid != node.overflowed):
                self._blame(worker, self._losses.pop(worker))
            elif self._clock.now() > loss.when + _REPORT_SECONDS:
                del self._losses[worker]

    def _blame(self, worker: Worker, loss: _Loss) -> None:
        """Hold a crash against the work that was on the worker, as far as that is still going."""
        entries = self._queue.entries
        active = {id: each.active.schedule for id, each in entries.items() if each.active}
        for id, attempt in loss.trials:
            if id in active:
                active[id].on_gridder_crashed(attempt, loss.when)
        if not loss.was_facet_worker:
            return
        runs = {id: each for id, each in loss.tenants.items() if id in entries}
        for id in self.table.report_crash(worker.node, loss.when, runs, loss.member.heard):
            if id not in active:
                continue
            if self._verdict(Work(id, Part.WORKERS), active[id]) is Verdict.FAULTY:
                reason = "Its facet workers die every time that it runs: see the nodes' logs."
                active[id].actions.append(FailRunOrder(reason))
            else:
                self._queue.suspend(id, "to try it alone")

    def on_memory_overflow(self, worker: Worker) -> None:
        self._losses.pop(worker, None)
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
