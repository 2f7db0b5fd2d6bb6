"""Carrying out a `Rewrite` operation: gridders work from store to store, and return receipts."""

from skyfacet.coordinator.passes.base import LostUnitsError
from skyfacet.coordinator.passes.map import ReceiptPass
from skyfacet.errors import DamagedError
from skyfacet.operations.base import PassResults
from skyfacet.operations.shapes import Rewrite, RewriteResults
from skyfacet.scheduler.messages import FacetIncarnation, UnitPredictedReport
from skyfacet.scheduler.schedule import UnitAttempt
from skyfacet.state.artifacts import Receipt
from skyfacet.store import Ref
from skyfacet.workers.errands import ObjectsOf
from skyfacet.workers.gridder import Gridder


class RewritePass(ReceiptPass[Rewrite]):
    """A pass in which gridders read objects from the store, and write others."""

    @property
    def _objects_of(self) -> ObjectsOf:
        return self.operation.objects_of

    def _error_for(self, lost: dict[int, Ref]) -> DamagedError:
        share = self.schedule.durable_fraction_without(lost)
        return LostUnitsError(next(iter(lost.values())), list(lost), share)

    async def _compute_unit(self, attempt: UnitAttempt) -> None:
        spent, receipt, written = await self._call_gridder(attempt, Gridder.rewrite)
        await self._confirm(written)
        self.schedule.on_unit_predicted(
            attempt, UnitPredictedReport(spent, 0, {}), receipt, self._now()
        )
        if self.schedule.all_written:
            self._commit_soon()

    async def _load_facet(self, incarnation: FacetIncarnation) -> None:
        self.schedule.on_facet_loaded(
            incarnation
        )  # its one facet holds nothing but the run's place

    def _gather_results(self) -> PassResults:
        run = self._fenced.run

        def receipts() -> list[Receipt]:
            return [receipt for _, receipt in self._runs.receipts(run)]

        materials = RewriteResults(receipts, self._runs.catalog)
        return PassResults(self.job, self._store, [], [], (self.schedule.tally,), materials)
