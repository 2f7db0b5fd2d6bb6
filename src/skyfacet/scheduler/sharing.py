"""One cluster, many users: the order of admission, and each active run's part of the gridders."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace

from skyfacet.scheduler.backfill import Backfill
from skyfacet.scheduler.dispatch import DEPTH
from skyfacet.scheduler.fair_share import FairShareAccounts
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.placement import (
    SMALL_SECONDS,
    Admission,
    FacetMemoryDemand,
    admit_runs,
    is_small,
    owner_may_start_run,
)
from skyfacet.scheduler.preemption import Preemption
from skyfacet.scheduler.schedule import Schedule
from skyfacet.state.records import QueueEntry, QueueState

SMALL_RUN_LIMIT = 6 * SMALL_SECONDS
"""Seconds of being active after which a run counts as large, whatever its plan estimated."""

PLACES = 200
"""How many of the waiting runs are told their place. Every status reads that list."""

CLEANING_GRACE_SECONDS = 30.0
"""How long a round of minor cycles, which saves only whole boxes, may go on once its run must stop.

It doubles each time that a round is thrown away, so that a run with long rounds still advances.
"""


@dataclass
class _Timers:
    """How long one run has been active, and overdue to stop, through all its steps, in seconds."""

    active: float = 0.0
    overdue: float = 0.0  # spent on work that it cannot save, since it was asked to stop
    grace: float = CLEANING_GRACE_SECONDS


class ClusterSharingPolicy:
    """The policy that shares the cluster among users: admission, fair share and preemption.

    Apart from what each owner has used, it keeps nothing that a new leader would miss.
    """

    def __init__(self, standing: QueueState, now: float) -> None:
        self.tickets: Mapping[str, QueueEntry] = {}
        """The queue entry of every run that any method of this class is told of."""
        self.shares = FairShareAccounts(standing.use)
        self.backfill = Backfill(now)
        self._turns = Preemption()
        self._last = now
        self._timers: dict[str, _Timers] = {}
        self._small: set[str] = set()  # the runs that were small when last admitted

    def inherit(self, standing: QueueState) -> None:
        """Go on from what an earlier coordinator published of each owner's use."""
        self.shares = FairShareAccounts(standing.use)

    def classify_demand(
        self, run: str, demand: FacetMemoryDemand, gridders: int
    ) -> FacetMemoryDemand:
        """Return a run's need for memory, marked with its owner and whether it is small on this
        cluster.
        """
        ticket = self.tickets[run]
        small = ticket.effort is not None and is_small(ticket.effort, gridders)
        overstayed = run in self._timers and self._timers[run].active > SMALL_RUN_LIMIT
        return replace(demand, owner=ticket.owner, small=small and not overstayed)

    def standing(
        self, active: Collection[str], queue: Mapping[str, QueueEntry] | None = None
    ) -> QueueState:
        """Return what to publish. Give the whole `queue`, if `tickets` has only its front."""
        ranking = self.shares.ranking(self.tickets if queue is None else queue, active)
        return QueueState(
            dict(self.shares.use), tuple(self._turns.waiting(ranking, active)[:PLACES])
        )

    def admit(
        self,
        demands: Mapping[str, FacetMemoryDemand],
        active: Collection[str],
        workers: Collection[Worker],
        overdue: Collection[str],
        now: float,
    ) -> Admission:
        ranking = self.shares.ranking(self.tickets, active)
        for run, demand in demands.items():
            if demand.alone and run not in active:  # it needs more than the place that it had
                self._turns.end_turn(run)
        queue = {run: demand for run, demand in demands.items() if run in active}
        for run in self._turns.waiting(ranking, active):
            if run in demands and self._turns.may_start(run, demands[run]):
                queue[run] = demands[run]
        admission = admit_runs(queue, workers, overdue)
        # Memory that is about to be freed, or was just given out, would mislead the choice.
        if not admission.homes and not any(self.tickets[run].paused for run in active):
            for run in admission.blocked:
                if run not in active:
                    self._turns.preempt_runs_for(run, ranking, self.tickets, queue, workers, now)
        self._small |= {run for run in admission.homes if demands[run].small}
        return replace(admission, suspend=admission.suspend or self._without_place(queue))

    def _without_place(self, queue: Mapping[str, FacetMemoryDemand]) -> str | None:
        """Return a run that was let in as small, has run too long, and finds no place among the
        large.
        """
        for run, demand in queue.items():
            overstayed = run in self._timers and self._timers[run].active > SMALL_RUN_LIMIT
            if overstayed and demand.held and run in self._small:
                self._small.remove(run)
                settled = queue.keys() - self._small - {run}
                if not owner_may_start_run(
                    demand, [queue[other] for other in settled if queue[other].held]
                ):
                    return run
        return None

    def tick(
        self, schedules: Mapping[str, Schedule], gridders: set[Worker], now: float
    ) -> list[str]:
        """Update the active runs' shares of the gridders.

        Returns those that have wound down, and must be suspended.
        """
        elapsed, self._last = now - self._last, now
        cores = {
            run: each.active_attempt_count / DEPTH + each.cleaning_cores
            for run, each in schedules.items()
        }
        self.shares.charge_core_usage(self.tickets, cores, elapsed)
        self._timers = {run: self._timers.get(run) or _Timers() for run in self.tickets}
        self._small &= self.tickets.keys()
        streaming = {run for run, each in schedules.items() if each.first_begun is not None}
        unpaused = {run for run, ticket in self.tickets.items() if not ticket.paused}
        # A paused run's turn lasts until it has given up its memory.
        self._turns.follow(unpaused | schedules.keys(), streaming, now)
        portions = self.shares.gridder_shares(self.tickets, schedules)
        units = sum(len(each.running) for each in schedules.values())
        is_full = len(schedules) > 1 and units >= len(gridders)  # as must be for a crowd
        attempts = (a for each in schedules.values() for a in each.running.values())
        is_full = is_full and {each.gridder for each in attempts} >= gridders
        for run, schedule in schedules.items():
            schedule.portion = portions[run]
            schedule.crowded = is_full and units > len(schedule.running)
            schedule.winding_down = run not in unpaused or run in self._turns.making_way
        going_on = [each for each in schedules.values() if not each.winding_down]
        self.backfill.update(going_on, gridders, now)
        return [run for run, each in schedules.items() if self._should_suspend(run, each, elapsed)]

    def _should_suspend(self, run: str, schedule: Schedule, elapsed: float) -> bool:
        """Advance an active run's timers, and return whether to suspend it now."""
        timers = self._timers[run]
        timers.active += elapsed
        lingers = schedule.winding_down and schedule.has_unsavable_work
        timers.overdue = timers.overdue + elapsed if lingers else 0.0
        if timers.overdue > timers.grace:
            timers.overdue, timers.grace = 0.0, 2 * timers.grace
            return True
        return schedule.winding_down and schedule.can_suspend_without_loss
