"""One cluster, many users: the order of admission, and each active run's part of the gridders."""

from collections.abc import Collection, Mapping

from skyfacet.cluster.decisions.dispatch import DEPTH
from skyfacet.cluster.decisions.lending import Lending
from skyfacet.cluster.decisions.placement import Admission, Demand, admit
from skyfacet.cluster.decisions.schedule import Schedule
from skyfacet.cluster.decisions.shares import Shares
from skyfacet.cluster.decisions.turns import Turns
from skyfacet.cluster.messages import Worker
from skyfacet.storage.records import Standing, Ticket


class Sharing:
    """Apart from what each owner has used, it keeps nothing that a new leader would miss."""

    def __init__(self, standing: Standing, now: float) -> None:
        self.tickets: Mapping[str, Ticket] = {}
        """Of every run that any method is told of."""
        self.shares = Shares(standing.use)
        self.lending = Lending(now)
        self._turns = Turns()
        self._last = now

    def standing(self, active: Collection[str]) -> Standing:
        waiting = self._turns.waiting(self.shares.ranking(self.tickets, active), active)
        return Standing(dict(self.shares.use), tuple(waiting))

    def admit(
        self,
        demands: Mapping[str, Demand],
        active: Collection[str],
        workers: Collection[Worker],
        overdue: Collection[str],
        now: float,
    ) -> Admission:
        ranking = self.shares.ranking(self.tickets, active)
        queue = {run: demand for run, demand in demands.items() if run in active}
        for run in self._turns.waiting(ranking, active):
            if run in demands and self._turns.may_start(run, demands[run]):
                queue[run] = demands[run]
        admission = admit(queue, workers, overdue)
        # Memory that is about to be freed, or was just given out, would mislead the choice.
        if not admission.homes and not any(self.tickets[run].paused for run in active):
            for run in admission.blocked:
                if run not in active:
                    self._turns.make_way(run, ranking, self.tickets, queue, workers, now)
        return admission

    def tick(
        self, schedules: Mapping[str, Schedule], gridders: set[Worker], now: float
    ) -> list[str]:
        """Steer the active runs. Returns those that have wound down, and must be suspended."""
        cores = {run: each.on_cores / DEPTH for run, each in schedules.items()}
        self.shares.charge(self.tickets, cores, now - self._last)
        self._last = now
        streaming = {run for run, each in schedules.items() if each.first_begun is not None}
        unpaused = {run for run, ticket in self.tickets.items() if not ticket.paused}
        self._turns.follow(unpaused, streaming, now)
        portions = self.shares.portions(self.tickets, schedules)
        at_work = {a.gridder for each in schedules.values() for a in each.running.values()}
        units = sum(len(each.running) for each in schedules.values())
        for run, schedule in schedules.items():
            schedule.portion = portions[run]
            schedule.crowded = at_work >= gridders and units > len(schedule.running)
            schedule.winding_down = run not in unpaused or run in self._turns.making_way
        going_on = [each for each in schedules.values() if not each.winding_down]
        self.lending.update(going_on, gridders, now)
        return [run for run, each in schedules.items() if each.winding_down and each.at_rest]
