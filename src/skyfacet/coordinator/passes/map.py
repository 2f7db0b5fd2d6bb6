"""Carrying out a `Map` operation: gridders write each unit's chunks, and receipts name them."""

from skyfacet.coordinator.passes.base import (
    PATIENCE,
    SLOWEST_STORE,
    Context,
    O,
    Pass,
    retry_until_available,
)
from skyfacet.operations.base import Gathered, Job, Map
from skyfacet.planning.memory import IO_BYTES
from skyfacet.scheduler.messages import Incarnation
from skyfacet.scheduler.predict import PredictSchedule
from skyfacet.scheduler.schedule import Attempt
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.commits import FencedRun
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder

WRITING_SECONDS = PATIENCE + IO_BYTES / SLOWEST_STORE


class ReceiptPass(Pass[PredictSchedule, O]):
    """A pass whose durable work is a receipt for each unit."""

    def tick(self) -> None:
        """Commit the receipts that have gathered since the last tick, so that commits stay few."""
        self._commit_soon()
        super().tick()

    def _commit_soon(self) -> None:
        if self.schedule.uncommitted and not self._committing.locked():
            self._spawn(self._commit())

    async def _commit(self) -> None:
        async with self._committing:
            while batch := self.schedule.batch():
                await retry_until_available(
                    self._fenced.name_receipts, batch, self.schedule.share_with(batch)
                )
                self.schedule.committed(batch)


class MapPass(ReceiptPass[Map]):
    """A pass in which gridders write new visibilities, from a model that facets hold."""

    def __init__(
        self,
        context: Context,
        fenced: FencedRun,
        job: Job,
        schedule: PredictSchedule,
        model: StoredImage,
    ) -> None:
        super().__init__(context, fenced, job, schedule)
        self._model = model

    async def _compute(self, attempt: Attempt) -> None:
        if attempt.adopted:
            result = await self._adopted_result(attempt)
        elif self.schedule.facets.away:  # since the attempt was chosen
            return self.schedule.abandoned(attempt)
        else:
            hosts = self.schedule.facets.by_host()
            result = await self._call_gridder(attempt, Gridder.predict, hosts, attempt.unit)
        self.schedule.computed(attempt)
        self._feed(attempt.gridder)
        try:
            receipt = await self._fleet.call(
                attempt.gridder, WRITING_SECONDS, Gridder.receipt, self.job.id, attempt.id
            )
        finally:
            self._free_later(attempt)
        self.schedule.predicted(attempt, result, receipt, self._now())
        if self.schedule.all_written:
            self._commit_soon()
        return None

    async def _load(self, incarnation: Incarnation) -> None:
        await self._call_host(incarnation, FacetWorker.load, self.job, incarnation, self._model)
        self.schedule.loaded(incarnation)

    def _gathered(self) -> Gathered:
        return Gathered(self.job, self._store, [], [], (self.schedule.tally,))
