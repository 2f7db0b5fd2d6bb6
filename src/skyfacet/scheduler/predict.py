"""The predict pass: one receipt for every unit. Facets only serve, so they hold no work."""

import heapq
import math
from collections.abc import Callable, Iterable
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.amplitudes import PredictedSums
from skyfacet.data.chunks import Tally
from skyfacet.planning import Plan
from skyfacet.planning.shards import Shards
from skyfacet.scheduler.messages import MAX_WRITING, FacetIncarnation, UnitPredictedReport, Worker
from skyfacet.scheduler.schedule import Schedule, UnitAttempt
from skyfacet.state.artifacts import Receipt
from skyfacet.state.runs.commits import MAX_RECEIPTS

DENSE_UNITS_END = 0.85
"""The share of a pass by which its dense units have been handed out, if the store is the limit."""


class PredictSchedule(Schedule):
    """The state machine of a predict: which units to hand out, and which receipts to commit.

    Receipts are withheld until `may_be_read` holds for the units that have been written.
    """

    def __init__(
        self,
        plan: Plan,
        committed: Iterable[tuple[int, Receipt]],
        now: float,
        store_is_the_limit: bool = False,
        shards: Shards | None = None,
        may_be_read: Callable[[Tally, PredictedSums], bool] | None = None,
    ) -> None:
        self._store_is_the_limit = store_is_the_limit
        self._may_be_read = may_be_read or (lambda *_: True)
        super().__init__(plan, now, shards)
        self.tally, self.sums = Tally(), PredictedSums()
        """The totals of the chunks that have been written."""
        self.withheld: dict[int, Receipt] = {}
        self.uncommitted: dict[int, Receipt] = {}
        self._shares = plan.costs / plan.costs.sum()
        self._sizes = plan.sizes / max(plan.sizes.sum(), 1)
        self._written = np.zeros(plan.unit_count, bool)
        for unit, receipt in committed:
            self._count(unit, receipt)
        self._unwritten = int((~self._written).sum())
        self._committed_share = float(self._shares[self._written].sum())
        self._committed_size = float(self._sizes[self._written].sum())
        self._enqueue(np.flatnonzero(~self._written).tolist())

    @property
    def fraction_processed(self) -> float:
        return self.durable_fraction_with([*self.uncommitted, *self.withheld])

    def processed_units_mask(self, units: NDArray[np.intp]) -> NDArray[np.bool_]:
        return self._written[units]

    @property
    def all_written(self) -> bool:
        return not self._unwritten

    @property
    def done(self) -> bool:
        return self.all_written and not self.uncommitted

    @property
    def can_suspend_without_loss(self) -> bool:
        return not (self.running or self.uncommitted or self.withheld or self.all_written)

    @property
    def has_unsavable_work(self) -> bool:
        return bool(self.withheld)

    def _count(self, unit: int, receipt: Receipt) -> None:
        self._written[unit] = True
        self._shares[unit] *= receipt.outcome == "made"
        self._sizes[unit] *= receipt.outcome == "made"
        self.tally += receipt.tally
        self.sums += receipt.sums or PredictedSums()

    def hand_out_first(self, chunk: int) -> None:
        """Put the units that hold a chunk before all others."""
        places = np.flatnonzero(self.plan.chunks == chunk)
        for unit in (self.plan.edges.searchsorted(places, side="right") - 1).tolist():
            heapq.heappush(self._pending, (-math.inf, unit))

    def _needs_computing(self, unit: int) -> bool:
        return not self._written[unit]

    def _unit_sort_keys(self) -> NDArray[np.float64]:
        """Order the units so that the store gets its bytes at an even rate, since it may be the
        limit.

        Most bytes are in cheap, dense units. Those denser than the mean are merged with the rest.
        If the store is known to be the limit, it must never be idle. So the cheapest dense units
        go first, and the last are written while sparse ones are still computed.
        """
        costs, sizes = self.plan.costs, self.plan.sizes
        order = np.argsort(super()._unit_sort_keys(), kind="stable")
        dense = (sizes * costs.sum() > costs * sizes.sum())[order]
        turns = np.empty(len(order))
        for units in (order[dense], order[~dense]):
            turns[units] = (costs[units].cumsum() - costs[units]) / costs[units].sum()
        if self._store_is_the_limit:
            units = order[dense][::-1]
            turns[units] = (
                DENSE_UNITS_END * (sizes[units].cumsum() - sizes[units]) / sizes[units].sum()
            )
        return turns

    def _withholds_units(self, now: float) -> bool:
        if self.withheld:  # only more units can save those, so it goes on even if it should stop
            return self.lacks_model or now < self.paused_until
        return self.lacks_model or super()._withholds_units(now)

    def next_unit(self, gridder: Worker, idle: bool, gridders: int, now: float) -> int | None:
        if self._writing[gridder] >= MAX_WRITING:
            return None
        return super().next_unit(gridder, idle, gridders, now)

    def on_unit_predicted(
        self, attempt: UnitAttempt, result: UnitPredictedReport, receipt: Receipt, now: float
    ) -> None:
        self.counts.update(result.read)
        if not self._record_success(attempt, result.spent, now):
            return
        self._count(attempt.unit, receipt)
        self._unwritten -= 1
        self.withheld[attempt.unit] = receipt
        # A receipt that an earlier coordinator has committed shows that it held then.
        if self._committed_share or self._may_be_read(self.tally, self.sums):
            self.uncommitted |= self.withheld
            self.withheld.clear()
        self.counts["visibilities"] += receipt.tally.visibilities
        self.counts["contributions"] += result.contributions
        self.pace.starve(result.spent.awaiting_facets)
        for host, (seconds, size) in result.pulls.items():
            self.pace.record(host, seconds, size, waiting=1)
            self.pace.note_answers(host, 1)
            self.counts["exchanged_bytes"] += size

    def receipts_to_commit(self) -> dict[int, Receipt]:
        """Return the receipts of finished units that should be committed next."""
        return dict(islice(self.uncommitted.items(), MAX_RECEIPTS))

    def durable_fraction_with(self, units: Iterable[int]) -> float:
        """Return the fraction of the pass that will be durable once these units are
        committed too.
        """
        return self._committed_share + float(self._shares[list(units)].sum())

    def filled_fraction_with(self, units: Iterable[int]) -> float:
        """Return the same by the units' sizes, which their costs need not follow."""
        return self._committed_size + float(self._sizes[list(units)].sum())

    def durable_fraction_without(self, units: Iterable[int]) -> float:
        return max(self._committed_share - float(self._shares[list(units)].sum()), 0.0)

    def on_receipts_committed(self, batch: dict[int, Receipt]) -> None:
        self._committed_share = self.durable_fraction_with(batch)
        self._committed_size = self.filled_fraction_with(batch)
        for unit in batch:
            del self.uncommitted[unit]

    def on_facet_loaded(self, incarnation: FacetIncarnation) -> None:
        if self.facets.is_current(incarnation):
            self.facets.away.remove(incarnation.facet)

    def move_facets_off_workers(self, incarnations: Iterable[FacetIncarnation], now: float) -> None:
        for incarnation in incarnations:
            self.counts["facets_moved"] += 1
            self.evict_facet(incarnation)
