"""Carrying out a `Map` operation: gridders write each unit's chunks, and receipts name them."""

import asyncio
from abc import abstractmethod
from collections.abc import Callable
from contextlib import suppress
from typing import cast

from skyfacet.coordinator.passes.base import (
    PATIENCE,
    SLOWEST_STORE,
    O,
    Pass,
    PassContext,
    retry_until_available,
)
from skyfacet.errors import DamagedError, MissingObjectError
from skyfacet.operations.base import Job, PassResults
from skyfacet.operations.shapes import Map
from skyfacet.planning.memory import IO_BYTES
from skyfacet.scheduler.messages import FacetIncarnation, WorkAbandonedError
from skyfacet.scheduler.predict import PredictSchedule
from skyfacet.scheduler.schedule import UnitAttempt
from skyfacet.state.artifacts import Receipt, StoredImage
from skyfacet.state.predictions import predicted_objects
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun
from skyfacet.store import Ref, exists
from skyfacet.workers.errands import FindLosses, ObjectsOf
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder

WRITING_SECONDS = PATIENCE + IO_BYTES / SLOWEST_STORE
UNITS_CHECKED_AT_ONCE = 16  # by the leader
UNITS_IN_AN_ERRAND = 64


class ReceiptPass(Pass[PredictSchedule, O]):
    """A pass whose durable work is a receipt for each unit."""

    def __init__(
        self,
        context: PassContext,
        fenced: FencedRun,
        job: Job,
        schedule: PredictSchedule,
        runs: Runs,
    ) -> None:
        super().__init__(context, fenced, job, schedule)
        self._runs, self._errands = runs, context.errands

    @property
    @abstractmethod
    def _objects_of(self) -> ObjectsOf:
        """A function that lists a receipt's results. A reference may cover only a first part."""

    @abstractmethod
    def _error_for(self, lost: dict[int, Ref]) -> DamagedError:
        """Return what ends the pass, given an object that each of some units has lost."""

    async def _require_saved_work(self) -> None:
        """Ask for every result, since a disk or a restore may have lost some of the earlier."""
        receipts = await retry_until_available(lambda: dict(self._runs.receipts(self._fenced.run)))
        units, lost = await self._doubtful_units(receipts), dict[int, Ref]()
        for first in range(0, len(units), UNITS_CHECKED_AT_ONCE):
            batch = units[first : first + UNITS_CHECKED_AT_ONCE]
            asks = (retry_until_available(self._lost_object, receipts[unit]) for unit in batch)
            found = await asyncio.gather(*asks)
            lost |= {unit: ref for unit, ref in zip(batch, found, strict=True) if ref}
        if lost:
            raise self._error_for(lost)

    async def _doubtful_units(self, receipts: dict[int, Receipt]) -> list[int]:
        """Have the workers ask for the results, and return the units that they do not vouch for.

        The leader does without them if the units are few, or if the store is a folder, of which a
        worker may have a copy.
        """
        units, doubtful = sorted(receipts), list[int]()
        if self._folder or len(units) <= UNITS_CHECKED_AT_ONCE:
            return units

        async def check(first: int) -> None:
            batch = {unit: receipts[unit] for unit in units[first : first + UNITS_IN_AN_ERRAND]}
            try:
                found = await self._errands.run(FindLosses(self._objects_of, batch), PATIENCE)
            except Exception as error:
                self._log.warning("A worker could not check some results: %r", error)
                found = list(batch)
            doubtful.extend(found)

        await self._errands.share_out(check, range(0, len(units), UNITS_IN_AN_ERRAND))
        return sorted(doubtful)

    def _lost_object(self, receipt: Receipt) -> Ref | None:
        try:
            refs = self._objects_of(receipt, self._store)
        except DamagedError as error:
            return cast(Ref, error.ref)
        return next((ref for ref in refs if not exists(self._store, ref.key)), None)

    def _held_bytes(self) -> float:
        return self._bytes_of([*self.schedule.withheld, *self.schedule.uncommitted])

    def _not_held(self) -> Callable[[set[str]], set[str]]:
        receipts = [*self.schedule.withheld.values(), *self.schedule.uncommitted.values()]
        held = (ref.key for each in receipts for ref in self._objects_of(each, self._store))
        return lambda keys: keys.difference(held)

    def tick(self) -> None:
        """Commit the receipts that have gathered since the last tick, so that commits stay few."""
        self._commit_soon()
        super().tick()

    def _commit_soon(self) -> None:
        if self.schedule.uncommitted and not self._committing.locked():
            self._spawn_task(self._commit())

    async def _commit(self) -> None:
        async with self._committing:
            while self.schedule.uncommitted:
                await self._await_budget()
                batch = self.schedule.receipts_to_commit()
                share = self.schedule.durable_fraction_with(batch)
                filled = self.schedule.filled_fraction_with(batch)
                await retry_until_available(self._fenced.name_receipts, batch, share, filled)
                self.schedule.on_receipts_committed(batch)


class MapPass(ReceiptPass[Map]):
    """A pass in which gridders write new visibilities, from a model that facets hold."""

    def __init__(
        self,
        context: PassContext,
        fenced: FencedRun,
        job: Job,
        schedule: PredictSchedule,
        runs: Runs,
        model: StoredImage,
    ) -> None:
        super().__init__(context, fenced, job, schedule, runs)
        self._model = model
        if self.operation.first_chunk is not None:
            schedule.hand_out_first(self.operation.first_chunk)

    async def run(self) -> None:
        """Also delete what was withheld, once the step has ended and no successor can name it."""
        await super().run()
        for receipt in self.schedule.withheld.values():
            with suppress(DamagedError):  # the sweep will find them
                objects = await retry_until_available(predicted_objects, receipt, self._store)
                await self._discard(objects)

    async def _compute_unit(self, attempt: UnitAttempt) -> None:
        if attempt.adopted:
            result = await self._adopted_result(attempt)
        elif self.schedule.lacks_model:  # since the attempt was chosen
            return self.schedule.on_attempt_abandoned(attempt)
        else:
            hosts = self.schedule.model_hosts(attempt.unit)
            result = await self._call_gridder(attempt, Gridder.predict, hosts, attempt.unit)
        await self._report_missed_hosts(attempt, result.missed)
        self.schedule.on_attempt_computed(attempt)
        self._feed(attempt.gridder)
        try:
            receipt = await self._fleet.call(
                attempt.gridder, WRITING_SECONDS, Gridder.receipt, self.job.id, attempt.id
            )
        finally:
            self._free_later(attempt)
        if self._folder and receipt.index:
            await self._confirm(await retry_until_available(self._keys_written, receipt))
        self.schedule.on_unit_predicted(attempt, result, receipt, self._now())
        if self.schedule.all_written:
            self._commit_soon()
        return None

    @property
    def _objects_of(self) -> ObjectsOf:
        return predicted_objects

    def _keys_written(self, receipt: Receipt) -> list[str]:
        """List the keys of a unit's index and of its chunks, or give the attempt up."""
        with suppress(MissingObjectError):
            return [ref.key for ref in predicted_objects(receipt, self._store)]
        raise WorkAbandonedError

    def _error_for(self, lost: dict[int, Ref]) -> DamagedError:
        """Fail the run. A unit is not done again, since its chunks may already have been read."""
        ref = next(iter(lost.values()))
        error = DamagedError(
            f"The store has lost or damaged {ref.key}, which this run had written: submit it again."
        )
        error.ref = ref
        return error

    async def _load_facet(self, incarnation: FacetIncarnation) -> None:
        await self._call_facet_worker(
            incarnation, FacetWorker.load, self.job, incarnation, self._model
        )
        self.schedule.on_facet_succeeded(incarnation, self._now())  # it has no more to do
        self.schedule.on_facet_loaded(incarnation)

    def _gather_results(self) -> PassResults:
        return PassResults(self.job, self._store, [], [self.schedule.sums], (self.schedule.tally,))
