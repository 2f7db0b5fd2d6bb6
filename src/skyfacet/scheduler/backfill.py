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
"""The estimated seconds above which a unit may be cancelled to let a small run in."""

SHORTER = 4.0  # times, than the longest, that a borrower's units must be
LENT_SHARE = 0.5
MAX_CREDIT = 120.0  # seconds of each gridder


class Backfill:
    """The policy that lends gridders to small runs, by cancelling long runs' units."""

    def __init__(self, now: float) -> None:
        self.lent: set[Worker] = set()
        self._borrowers: set[Schedule] = set()
        self._lenders: set[Schedule] = set()
        self._credit = math.inf  # gridder-seconds
        self._last = now

    def runs_barred_from(self, gridder: Worker) -> Collection[Schedule]:
        """Return the runs whose work units this gridder must not be given now."""
        if gridder in self.lent:
            return self._lenders
        return self._borrowers if self._long_units(gridder) else ()

    def update(self, schedules: Collection[Schedule], gridders: set[Worker], now: float) -> None:
        count, elapsed, self._last = len(gridders), now - self._last, now
        taken = self.lent | {a.gridder for each in self._borrowers for a in each.running.values()}
        self._credit += elapsed * (LENT_SHARE * count - len(taken))
        if most := MAX_CREDIT * count:
            self._credit = min(max(self._credit, -most), most)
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

    def _take_sides(self, schedules: Collection[Schedule], gridders: int) -> None:
        long = {each for each in schedules if each.longest_unit > LONG_UNIT}
        longest = max((each.longest_unit for each in long), default=0.0)
        self._borrowers = {
            each
            for each in schedules
            if is_small(each.cost, gridders) and SHORTER * each.longest_unit < longest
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
