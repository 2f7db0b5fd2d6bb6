"""Admitting runs to the facet workers' memory, and moving their facets when that helps."""

import logging
from dataclasses import replace

from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.drainer import NodeDrainer
from skyfacet.coordinator.failures import FailureWatch
from skyfacet.coordinator.fleet import WorkerFleet
from skyfacet.coordinator.run_queue import OVERDUE_SECONDS, RunQueue
from skyfacet.coordinator.staffing import Staffing
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.moves import move_facets_off_slow_workers, rebalance
from skyfacet.scheduler.placement import (
    FacetMemoryDemand,
    avoiding,
    leader_worker_to_spare,
)
from skyfacet.scheduler.schedule import Schedule
from skyfacet.scheduler.sharing import ClusterSharingPolicy

log = logging.getLogger(__name__)


class FacetHousing:
    """The part of the coordinator that gives facets their homes."""

    def __init__(
        self,
        node: str,
        queue: RunQueue,
        sharing: ClusterSharingPolicy,
        fleet: WorkerFleet,
        staffing: Staffing,
        drainer: NodeDrainer,
        watch: FailureWatch,
        clock: PauseAwareClock,
    ) -> None:
        self._node, self._queue, self._sharing, self._fleet = node, queue, sharing, fleet
        self._staffing, self._drainer, self._watch, self._clock = staffing, drainer, watch, clock

    def admit(self) -> None:
        """Give homes to the facets that lack them, and let in the runs that there is room for."""
        now = self._clock.now()
        demands = self._demands(now)
        for id, demand in demands.items():
            if not demand.homeless:
                self._queue.entries[id].since = now
        if (
            self._staffing.is_facet_worker_starting
            or self._staffing.inheritance
            or self._drainer.handing_over
        ):
            return
        if self._staffing.is_replacing_facet_worker:
            admitted = self._queue.admitted()
            demands = {id: each for id, each in demands.items() if id in admitted}
        overdue = [
            id
            for id, entry in self._queue.entries.items()
            if entry.active and now > entry.since + OVERDUE_SECONDS
        ]
        workers = self._drainer.staying(self._fleet.facet_workers)
        admission = self._sharing.admit(demands, self._queue.admitted(), workers, overdue, now)
        for id in demands:
            self._queue.entries[id].held_back_by = admission.causes.get(id, "turn")
        for id, homes in admission.homes.items():
            entry = self._queue.entries[id]
            if entry.active:
                with entry.active.contain_errors():
                    entry.active.schedule.place(homes)
                    entry.active.start_scheduled_calls()
            else:
                entry.wants = demands[id].housed(homes)
                entry.admitted.set_result(homes)
        if admission.suspend:
            self._queue.suspend(admission.suspend, "for lack of memory or of a place")

    def move_facets(self) -> None:
        """Move facets off nodes that are leaving, sick, slow or crowded."""
        now, fleet = self._clock.now(), self._fleet
        workers, sluggish = self._drainer.staying(fleet.facet_workers), fleet.sluggish
        demands = {id: each for id, each in self._demands(now).items() if each.held}
        for each in self._queue.passes:
            others = [demand for id, demand in demands.items() if id != each.job.run]
            barred = set(demands[each.job.run].barred) if each.job.run in demands else set()
            with each.contain_errors():
                self._drainer.vacate(each.schedule, now)
                self._evict_unsavable_facets(each.schedule, barred)
                moved = move_facets_off_slow_workers(
                    each.schedule, others, workers - barred, len(fleet.gridders), now, sluggish
                )
                for host, reason in moved.items():
                    about = {"run": each.job.run}
                    log.warning("Moving the facets of %s: %s", host.name, reason, extra=about)
                if not self._staffing.is_facet_worker_starting and (
                    own := demands.get(each.job.run)
                ):
                    rebalance(each.schedule, others, workers, now, {*own.shunned, *barred})

    def _demands(self, now: float) -> dict[str, FacetMemoryDemand]:
        demands, sluggish = {}, self._fleet.sluggish
        workers = self._drainer.staying(self._fleet.facet_workers)
        usable = {each for each in workers - sluggish if each.node not in self._watch.set_aside}
        for id, entry in self._queue.entries.items():
            if demand := entry.demand(now):
                alone = self._watch.must_run_alone(id)
                demand = avoiding(demand, workers, self._watch.nodes_to_avoid(id))
                shunned = {
                    *demand.shunned,
                    *sluggish,
                    *leader_worker_to_spare(demand, usable, self._node),
                }
                demand = self._sharing.classify_demand(id, demand, len(self._fleet.gridders))
                demands[id] = replace(demand, shunned=shunned, alone=alone)
        return demands

    def _evict_unsavable_facets(self, schedule: Schedule, barred: set[Worker]) -> None:
        """Take facets off nodes that cannot use the store, if they can or must go elsewhere."""
        sick = self._watch.table.nodes.cannot_use_store
        for host, facets in list(schedule.facets.by_host().items()) if sick else ():
            if host.node in sick and (host in barred or host.node in self._drainer.leaving):
                for incarnation in list(facets):
                    schedule.evict_facet(incarnation)
