"""Carrying out a `Rewrite` operation: gridders work from store to store, and return receipts."""

from skyfacet.coordinator.passes.base import Context
from skyfacet.coordinator.passes.map import ReceiptPass
from skyfacet.operations.base import Gathered, Job, Rewrite, Rewritten
from skyfacet.scheduler.messages import Incarnation, Predicted
from skyfacet.scheduler.predict import PredictSchedule
from skyfacet.scheduler.schedule import Attempt
from skyfacet.state.artifacts import Receipt
from skyfacet.state.commits import FencedRun
from skyfacet.state.runs import Runs
from skyfacet.workers.gridder import Gridder


class RewritePass(ReceiptPass[Rewrite]):
    """A pass in which gridders read objects from the store, and write others."""

    def __init__(
        self, context: Context, fenced: FencedRun, job: Job, schedule: PredictSchedule, runs: Runs
    ) -> None:
        super().__init__(context, fenced, job, schedule)
        self._runs = runs

    async def _compute(self, attempt: Attempt) -> None:
        spent, receipt = await self._call_gridder(attempt, Gridder.rewrite)
        self.schedule.predicted(attempt, Predicted(spent, 0, {}), receipt, self._now())
        if self.schedule.all_written:
            self._commit_soon()

    async def _load(self, incarnation: Incarnation) -> None:
        self.schedule.loaded(incarnation)  # its one facet holds nothing but the run's place

    def _gathered(self) -> Gathered:
        run = self._fenced.run

        def receipts() -> list[Receipt]:
            return [receipt for _, receipt in self._runs.receipts(run)]

        materials = Rewritten(receipts, self._runs.catalog)
        return Gathered(self.job, self._store, [], [], (self.schedule.tally,), materials)
