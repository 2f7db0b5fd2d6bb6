"""Handing out units to gridders, by each run's share. `scheduler.dispatch` chooses the units."""

import logging
import math
from collections import OrderedDict
from collections.abc import Iterator
from functools import partial

from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.drainer import NodeDrainer
from skyfacet.coordinator.failures import FailureWatch
from skyfacet.coordinator.fleet import WorkerFleet
from skyfacet.coordinator.run_queue import RunQueue
from skyfacet.scheduler.dispatch import DEPTH, choose_run_and_unit
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.schedule import Schedule
from skyfacet.scheduler.sharing import ClusterSharingPolicy

log = logging.getLogger(__name__)

REFUSALS_PER_CHORE = 32


def _needs_any_gridder(schedule: Schedule, largest_sound: float) -> bool:
    """Return whether a run is too large for the sound gridders, or needs more nodes to try on."""
    return schedule.has_failed_alone or schedule.plan.gridder_bytes > largest_sound


class UnitDispatcher:
    """The part of the coordinator that shares the gridders among the passes."""

    def __init__(
        self,
        queue: RunQueue,
        sharing: ClusterSharingPolicy,
        fleet: WorkerFleet,
        drainer: NodeDrainer,
        watch: FailureWatch,
        clock: PauseAwareClock,
    ) -> None:
        self._queue, self._sharing, self._fleet = queue, sharing, fleet
        self._drainer, self._watch, self._clock = drainer, watch, clock
        self._largest_sound_gridder = 0  # bytes
        self._line = OrderedDict[Worker, None]()  # to be offered a unit

    def share(self) -> None:
        """Update the runs' shares of the gridders, and suspend those that must make way."""
        sound = self._watch.sound(self._fleet.gridders) if self._watch.set_aside else ()
        self._largest_sound_gridder = max((each.memory for each in sound), default=0)
        passes = {id: entry.active for id, entry in self._queue.entries.items() if entry.active}
        schedules = {id: each.schedule for id, each in passes.items() if each.streaming}
        gridders = self._watch.sound(self._fleet.gridders) or self._drainer.staying(
            self._fleet.gridders
        )
        was_lent = set(self._sharing.backfill.lent)
        for id in self._sharing.tick(schedules, gridders, self._clock.now()):
            self._queue.suspend(id, "to pause it or to make way")
        for id, schedule in schedules.items():
            is_idle = schedule.first_begun is None and self._queue.entries[id].active
            if is_idle and gridders and not self.has_gridder(schedule.plan.gridder_bytes):
                self._queue.suspend(id, "because no gridder is large enough for it")
        for gridder in sorted(self._sharing.backfill.lent - was_lent):  # ahead of the long line
            self._fleet.pacer.add("lent", partial(self.feed, gridder))

    def pace(self, store_is_out: bool) -> None:
        """Narrow or widen the window of units, by how the store has lately answered."""
        fleet, before = self._fleet, self._fleet.window.limit
        places, nodes = DEPTH * len(fleet.gridders), len(fleet.facet_workers)
        fleet.window.tick(places, nodes, store_is_out, self._clock.now())
        if (limit := fleet.window.limit) < before:
            log.warning("The store is overloaded, so only %d units may be under way", limit)

    def _is_window_full(self) -> bool:
        limit, passes = self._fleet.window.limit, self._queue.passes
        return limit < math.inf and sum(len(e.schedule.running) for e in passes) + 1 > limit

    def has_gridder(self, size: int) -> bool:
        return any(each.memory >= size for each in self._drainer.staying(self._fleet.gridders))

    def feed_all(self) -> None:
        """Hand out units to all gridders in rounds, so each gets a first before any
        gets a second.
        """
        if givers := list(self._givers()):
            if not self._line:
                self._fleet.pacer.add("units", self._serve)
            gridders = self._sharing.backfill.open_to(givers, self._fleet.gridders)
            self._line.update(dict.fromkeys(gridders))

    def _givers(self) -> Iterator[Schedule]:
        """Yield the passes that have a unit to give."""
        now, schedules = self._clock.now(), (e.schedule for e in self._queue.passes if e.streaming)
        return (each for each in schedules if each.has_unit_to_give(now))

    def _serve(self) -> None:
        """Give a unit to the first gridder in line that takes one, and send it to the back.

        The line ends as soon as there are no units, which for a small run is at once.
        """
        if next(self._givers(), None) is None:
            self._line.clear()
        for _ in range(min(len(self._line), REFUSALS_PER_CHORE)):
            gridder = self._line.popitem(last=False)[0]
            if gridder in self._fleet.gridders and self._dispatch_one_unit(gridder):
                self._line[gridder] = None
                break
        if self._line:
            self._fleet.pacer.add("units", self._serve)

    def feed(self, gridder: Worker) -> None:
        while gridder in self._fleet.gridders and self._dispatch_one_unit(gridder):
            pass

    def _dispatch_one_unit(self, gridder: Worker) -> bool:
        if gridder.node in self._drainer.leaving or self._is_window_full():
            return False
        passes = {each.schedule: each for each in self._queue.passes if each.streaming}
        barred = self._sharing.backfill.runs_barred_from(gridder)
        is_slow = self._fleet.is_gridder_excluded(gridder, self._watch.set_aside)
        if is_slow or gridder.node in self._watch.set_aside:
            spare = math.inf if is_slow else self._largest_sound_gridder
            barred = [*barred, *(each for each in passes if not _needs_any_gridder(each, spare))]
        choice = choose_run_and_unit(
            gridder, passes, len(self._fleet.gridders), self._clock.now(), barred
        )
        if choice:
            with passes[choice[0]].contain_errors():
                passes[choice[0]].begin(choice[1], gridder)
        return choice is not None
