"""Lending gridders to small runs, whose units would otherwise each queue behind one of a minute.

The long units on a lent gridder are called off. That waste, and all the time that borrowers have,
are paid from a credit that grows by half the cluster's time. So lending never takes more.
"""

import math
from collections.abc import Collection

from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.placement import is_small
from skyfacet.scheduler.schedule import ReleaseAttemptOrder, Schedule, UnitAttempt

LONG_UNIT = 2.0
"""The seconds, planned or seen, above which a unit may be cancelled to let a small run in."""

SHORTER = 4.0  # times, than the longest, that a borrower's units must be
LENT_SHARE = 0.5
TIMED_PER_SECOND = 4000
"""The most attempts that are looked at. Where there are more, each takes many seconds."""

MAX_CREDIT = 120.0  # seconds of each gridder


class Backfill:
    """The policy that lends gridders to small runs, by cancelling long runs' units."""

    def __init__(self, now: float) -> None:
        self.lent: set[Worker] = set()
        self._borrowers: set[Schedule] = set()
        self._lenders: set[Schedule] = set()
        self._longest: dict[Schedule, float] = {}  # seconds of a unit of each
        self._first: dict[Worker, tuple[float, float]] = {}
        """When each gridder was given its oldest attempt, and since when that has been oldest."""
        self._credit = math.inf  # gridder-seconds
        self._last = self._timed = now

    def runs_barred_from(self, gridder: Worker) -> Collection[Schedule]:
        """Return the runs whose work units this gridder must not be given now."""
        if gridder in self.lent:
            return self._lenders
        return self._borrowers if self._long_units(gridder) else ()

    def open_to(self, runs: Collection[Schedule], gridders: set[Worker]) -> set[Worker]:
        """Leave out the gridders from which all these runs are barred, for being borrowers."""
        if not self._borrowers.issuperset(runs):
            return gridders
        held = {attempt.gridder for each in self._lenders for attempt in each.running.values()}
        return gridders - (held - self.lent)

    def update(self, schedules: Collection[Schedule], gridders: set[Worker], now: float) -> None:
        count, elapsed, self._last = len(gridders), now - self._last, now
        taken = self.lent | {a.gridder for each in self._borrowers for a in each.running.values()}
        self._credit += elapsed * (LENT_SHARE * count - len(taken))
        if most := MAX_CREDIT * count:
            self._credit = min(max(self._credit, -most), most)
        self._time_units(schedules, now)
        self._take_sides(schedules, count)
        units = sum(each.plan.unit_count for each in self._borrowers)
        wanted = min(units, math.ceil(LENT_SHARE * count)) if self._credit > 0 else 0
        self.lent = set(sorted(self.lent & gridders)[:wanted])
        if len(self.lent) < wanted:
            self._borrow_gridders(gridders - self.lent, wanted - len(self.lent), now)
        # Again and again, since a call can overtake the unit that it is meant to stop.
        for lender in self._lenders:
            for gridder in self.lent:
                lender.actions.extend(
                    ReleaseAttemptOrder(a) for a in lender.attempts_on(gridder) if not a.alone
                )

    def _time_units(self, schedules: Collection[Schedule], now: float) -> None:
        """Note how long units really take, since no plan can foresee a deep clean.

        Only a gridder's oldest attempt counts, for the others are waiting behind it.
        """
        longest = {each: self._longest.get(each, each.longest_unit) for each in schedules}
        attempts = sum(len(each.running) for each in schedules)
        if attempts > TIMED_PER_SECOND * max(now - self._timed, 0.25):
            self._longest = longest
            return
        self._timed = now
        oldest = dict[Worker, tuple[float, Schedule]]()
        for each in schedules:
            for attempt in each.running.values():
                if attempt.since < oldest.get(attempt.gridder, (math.inf,))[0]:
                    oldest[attempt.gridder] = attempt.since, each
        for gridder, (since, each) in oldest.items():
            if self._first.get(gridder, (None,))[0] != since:
                self._first[gridder] = since, now
            longest[each] = max(longest[each], now - self._first[gridder][1])
        self._first = {gridder: self._first[gridder] for gridder in oldest}
        self._longest = longest

    def _take_sides(self, schedules: Collection[Schedule], gridders: int) -> None:
        long = {each for each in schedules if self._longest[each] > LONG_UNIT}
        longest = max(map(self._longest.__getitem__, long), default=0.0)
        self._borrowers = {
            each
            for each in schedules
            if is_small(each.cost, gridders) and SHORTER * self._longest[each] < longest
        }
        self._lenders = long - self._borrowers if self._borrowers else set()

    def _borrow_gridders(self, gridders: set[Worker], count: int, now: float) -> None:
        """Take up to `count` gridders from long runs for small ones, choosing those that lose least
        work.
        """
        need = max(each.plan.gridder_bytes for each in self._borrowers)
        losses = {
            gridder: now - max((each.since for each in self._long_units(gridder)), default=now)
            for gridder in gridders
            if gridder.memory >= need
        }
        for gridder in sorted(losses, key=losses.__getitem__)[:count]:
            if losses[gridder] < self._credit:
                self._credit -= losses[gridder]
                self.lent.add(gridder)
                for lender in self._lenders:
                    lender.counts["units_called_off"] += len(lender.attempts_on(gridder))

    def _long_units(self, gridder: Worker) -> list[UnitAttempt]:
        return [attempt for each in self._lenders for attempt in each.attempts_on(gridder)]
