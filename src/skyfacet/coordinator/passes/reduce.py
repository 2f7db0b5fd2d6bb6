"""Carrying out a `Reduce` operation: units flow from the gridders into checkpointed facets."""

import asyncio
import random
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from itertools import compress, starmap

import numpy as np
from numpy.typing import NDArray

from skyfacet.coordinator.fleet import WorkerLostError
from skyfacet.coordinator.inheritance import InheritedJob
from skyfacet.coordinator.passes.base import (
    CONTROL_SECONDS,
    PATIENCE,
    SLOWEST_STORE,
    FacetError,
    MisreadError,
    Pass,
    PassContext,
    retry_until_available,
)
from skyfacet.coordinator.passes.side_room import SideRoom
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import DamagedError, StoreFullError, SuspectObjectError, UnavailableError
from skyfacet.operations.base import Dataset, Job, PassResults
from skyfacet.operations.shapes import Reduce
from skyfacet.planning import Plan
from skyfacet.planning.units import UNHURRIED_GRIDDERS
from skyfacet.scheduler.invert import (
    FinishFacetOrder,
    InvertSchedule,
    SaveCheckpointOrder,
    SaveFinishedOrder,
    SendOffersOrder,
    TrimLogOrder,
)
from skyfacet.scheduler.locality import ChunkHolders
from skyfacet.scheduler.messages import FacetIncarnation, WorkAbandonedError, Worker
from skyfacet.scheduler.residual import ResidualSchedule
from skyfacet.scheduler.schedule import STORE_PAUSE, UnitAttempt
from skyfacet.state.artifacts import StoredImage, refs_in
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.records import Checkpoint
from skyfacet.state.runs.checkpoints import COPIES, Ledger
from skyfacet.state.runs.commits import FencedRun
from skyfacet.state.space.grants import BLOCK, overhead_bytes
from skyfacet.store import Ref
from skyfacet.store.recording import OutgrownError
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder
from skyfacet.workers.peers import PULLS

UNPACED_HOSTS = 16
PERIOD_PER_HOST = 0.008
"""Seconds between calls to a facet worker, for each host beyond those, so that calls stay few.
Among very many gridders, every host counts.
Nothing is held back while no unit is being gridded, as at the end of a pass."""

LONGEST_PERIOD = 2.5
"""With any longer, the outboxes of gridders whose units are short would be full."""

BACKLOG_SECONDS = 0.25
"""Even then, a host that is far behind is asked only so often, and not once for each unit."""

ROOM_POLL_SECONDS = 2.0
"""How often a pass that should stop, but had no room to save, looks whether it now has."""

SAVE_ATTEMPTS = 5
"""How often the saving of a finished facet may fail, other than by an outage of the store."""

_NO_ROOM = RunWarning(
    "store_full",
    "The store is nearly full, so checkpoints were skipped to leave room for the result: "
    "free some space, or a fault will cost more work.",
)


class ReducePass(Pass[InvertSchedule, Reduce]):
    """A pass in which gridders' contributions are summed in checkpointed facets."""

    def __init__(
        self,
        context: PassContext,
        fenced: FencedRun,
        job: Job,
        plan: Plan,
        model: StoredImage | None,
        awaited: Mapping[int, Sequence[int]],
    ) -> None:
        run, kind = fenced.run, ResidualSchedule if model else InvertSchedule
        now = context.clock.now()
        schedule = kind(plan, run.checkpoints, run.checkpoint_seconds, now, job.shards, awaited)
        super().__init__(context, fenced, job, schedule)
        self._model, self._side_room = model, None
        if rate := self.operation.SIDE_BYTES:
            count = job.observation.accepted.visibilities
            self._side_room = SideRoom(context.room, fenced, self._committing, rate, count)
        self._collecting: set[Worker] = set()
        self._gridders_idle = asyncio.Event()
        self._failed_saves = Counter[int]()  # of each finished facet
        self._holders: ChunkHolders | None = None
        self._is_seeking_room = False
        self._unnamed: dict[FacetIncarnation, tuple[tuple[Ref, ...], NDArray[np.bool_]]] = {}
        """The copies and the ledger of each checkpoint that is written, and waits for a commit."""

    async def follow(self, holders: ChunkHolders) -> None:
        """Send units to the nodes that have read their chunks before, and note who reads them."""
        self._holders, nodes = holders, {gridder.node for gridder in self._fleet.gridders}
        if homes := await asyncio.to_thread(holders.homes, self.schedule.plan, nodes):
            self.schedule.set_preferred_nodes(homes)

    def adopt(self, job: InheritedJob) -> None:
        super().adopt(job)
        for gridder in sorted(job.holdings.keys() & self._fleet.gridders):
            for id, (unit, result) in job.holdings[gridder].logged.items():
                if not (result.written and self._folder):  # those may never have been confirmed
                    self.schedule.adopt_logged_unit(id, unit, gridder, result)

    def tick(self) -> None:
        self.schedule.tick(self._now())
        wants_room = self.schedule.winding_down and self.schedule.lacks_room_to_save
        if wants_room and self.streaming and not self._is_seeking_room:
            self._is_seeking_room = True
            self._spawn_task(self._seek_room_to_stop())
        super().tick()

    async def _perform_order(self, action: object) -> None:
        match action:
            case SendOffersOrder(host):
                await self._exchange_offers(host)
            case SaveCheckpointOrder(incarnation):
                await self._retry_facet_call(incarnation, self._save_checkpoint)
                self.schedule.on_checkpoint_save_ended(incarnation, self._now())
            case FinishFacetOrder(incarnation):
                await self._retry_facet_call(incarnation, self._finish_facet)
            case SaveFinishedOrder(facets):
                self.schedule.on_finished_facets_saved(await self._save_finished_facets(facets))
            case TrimLogOrder(attempt):
                self._free_later(attempt, from_log=True)
            case _:
                await super()._perform_order(action)

    def _side_bytes_for(self, attempt: UnitAttempt) -> int | None:
        return self._side_room.limit_for(attempt.unit) if self._side_room else None

    async def _compute_unit(self, attempt: UnitAttempt) -> None:
        if not self._side_room:
            return await self._grid_unit(attempt)
        visibilities = int(self.schedule.plan.sizes[attempt.unit])
        if not attempt.adopted:
            await self._side_room.reserve(attempt.unit, visibilities)
            if attempt.id not in self.schedule.running:  # by now
                raise WorkAbandonedError
        try:
            await self._grid_unit(attempt)
        except OutgrownError as error:
            self._side_room.note_outgrown(error.size, visibilities)
            raise WorkAbandonedError from None

    async def _grid_unit(self, attempt: UnitAttempt) -> None:
        if attempt.adopted:
            result = await self._adopted_result(attempt)
        elif self._model and self.schedule.lacks_model:  # since the attempt was chosen
            self.schedule.on_attempt_abandoned(attempt)
            return
        else:
            self._gridders_idle.clear()
            hosts = self.schedule.model_hosts(attempt.unit) if self._model else {}
            bundles = self.schedule.plan.unit_bundles(attempt.unit)
            result = await self._call_gridder(attempt, Gridder.grid, hosts, bundles, attempt.unit)
        if self._side_room:
            self._side_room.note(attempt.unit, max(result.written_bytes - BLOCK, 0))
        await self._report_missed_hosts(attempt, result.missed)
        await self._confirm(result.written)
        self.schedule.counts.update(result.read)
        read = Counter(result.read)
        # A node whose cache is full must not displace one that does hold these chunks.
        kept = 2 * read["uncached_bytes"] <= read["cache_read_bytes"] + read["store_read_bytes"]
        if self._holders and kept:
            chunks, whole = self.schedule.plan.unit(attempt.unit), self.operation.READS_VISIBILITIES
            self._holders.record(chunks, attempt.gridder.node, whole)
        self.schedule.on_unit_gridded(attempt, result, self._now())
        if not self.schedule.running:
            self._gridders_idle.set()

    async def _exchange_offers(self, host: Worker) -> None:
        """Send a facet worker its offers of units, and collect its reports.

        It makes one call at a time with all the offers so far, so a busy coordinator makes fewer.
        """
        if host in self._collecting:
            return
        self._collecting.add(host)
        with suppress(WorkerLostError):
            while self.schedule.backlog[host]:
                unpaced = UNPACED_HOSTS if len(self._fleet.gridders) <= UNHURRIED_GRIDDERS else 0
                period = max(0, len(self._collecting) - unpaced) * PERIOD_PER_HOST
                period = min(period, LONGEST_PERIOD)
                due = asyncio.get_running_loop().time() + period
                offers = self.schedule.take_offers(host)
                arguments = self.job.id, self._fleet.fence, offers, period / 2
                call = self._fleet.command(host, CONTROL_SECONDS, FacetWorker.collect, *arguments)
                deliveries = await call
                unreachable = (each for each in deliveries.flawed if each.unreachable)
                for suspect in sorted({one.offer.gridder for one in unreachable}):
                    await self._fleet.check_on(suspect)
                    if host not in self._fleet.facet_workers:
                        raise WorkerLostError
                self.schedule.on_offers_answered(host, deliveries, self._now())
                self.start_scheduled_calls()
                with suppress(TimeoutError):
                    if period:
                        async with asyncio.timeout_at(due):
                            await self._gridders_idle.wait()
                            if self.schedule.backlog[host] > PULLS:
                                await asyncio.sleep(BACKLOG_SECONDS)
        self._collecting.remove(host)

    async def _load_facet(self, incarnation: FacetIncarnation) -> None:
        shards = self.schedule.shards
        if self._model and incarnation.facet in shards.serving:
            await self._call_facet_worker(
                incarnation, FacetWorker.load, self.job, incarnation, self._model
            )
        if incarnation.facet >= shards.summing:
            self.schedule.on_facet_succeeded(incarnation, self._now())  # it has no more to do
            return self.schedule.on_facet_loaded(incarnation, np.ones(self.job.unit_count, bool))
        if "gains" in self.operation.makes and self.schedule.awaited.get(incarnation.facet):
            # It will begin to write its result unasked: see `ResidentFacet.begin_finishing`.
            await self._own_room.before_try(("unasked", incarnation.facet))
        # Once a commit under way has ended, nothing but this incarnation can replace the
        # checkpoint, so it will not be deleted while it is read.
        async with self._committing:
            checkpoint = self._fenced.run.checkpoints.get(incarnation.facet)
        unconfirmed: Exception | None = None
        for copy in checkpoint.copies if checkpoint else ():
            try:
                return await self._restore_facet(incarnation, copy)
            except SuspectObjectError as error:
                unconfirmed = error
                continue
            except FacetError as error:
                if not isinstance(error.__cause__, DamagedError):
                    raise
                damaged = await self._store_watch.confirm_damage(copy, incarnation.host.node)
                if damaged is False:
                    raise MisreadError(f"It misreads {copy.key}, which is sound.") from None
                if damaged is None:
                    unconfirmed = error
                    continue
            async with self._committing:
                await retry_until_available(
                    self._fenced.discard_copy, incarnation.facet, copy, shards.summing
                )
        if unconfirmed:  # saved work is not given up on one node's word
            raise UnavailableError(f"No other node can confirm this yet: {unconfirmed}")
        return await self._restore_facet(incarnation, None)

    async def _restore_facet(self, incarnation: FacetIncarnation, checkpoint: Ref | None) -> None:
        ledger = await self._call_facet_worker(
            incarnation, FacetWorker.restore, self.job, incarnation, checkpoint
        )
        saved = self._fenced.run.checkpoints.get(incarnation.facet)
        if checkpoint and saved and checkpoint in saved.copies and ledger.sum() < saved.units:
            self.schedule.evict_facet(incarnation)  # adopted, but another copy has got further
        else:
            self.schedule.on_facet_loaded(incarnation, ledger)

    async def _save_checkpoint(self, incarnation: FacetIncarnation) -> None:
        """Save a facet's checkpoint: write its copies, commit them, and then delete those they
        replace.
        """
        with ExitStack() as writing:
            if not await self._take_room(writing, 1):
                await asyncio.sleep(STORE_PAUSE)  # a facet that is to move asks again at once
                return
            copies, ledger = await self._call_facet_worker(
                incarnation, FacetWorker.save, self.job.id, incarnation
            )
        await self._confirm(copy.key for copy in copies)
        self._unnamed[incarnation] = copies, ledger
        self.schedule.on_checkpoint_written(incarnation)
        async with self._committing:
            garbage = await self._name_checkpoints() if incarnation in self._unnamed else []
        await self._discard(garbage)

    async def _name_checkpoints(self) -> list[Ref]:
        """Name all the checkpoints that wait in one commit, and return what may be deleted."""
        await self._await_budget()
        saved, self._unnamed = self._unnamed, {}
        checkpoints, garbage = {}, list[Ref]()
        for incarnation, (copies, ledger) in saved.items():
            if checkpoint := self.schedule.checkpoint_to_commit(incarnation, copies, ledger):
                self.schedule.on_facet_succeeded(incarnation, self._now())
                checkpoints[incarnation.facet] = checkpoint
            else:
                garbage += copies
        if checkpoints:
            name, facets = self._fenced.name_checkpoints, self.schedule.shards.summing
            garbage += await retry_until_available(name, checkpoints, facets)
            self.schedule.counts["checkpoints"] += len(checkpoints)
        return garbage

    def _checkpoint_and_result_bytes(self) -> tuple[int, int]:
        """Estimate the room for a facet's checkpoint, and what all must leave for the result.

        Only the step's end frees them, so it could never end if they took that.
        """
        run, layout = self._fenced.run, self.job.layout
        pixels = layout.facet_count * layout.facet_size**2
        result = self.operation.result_bytes(
            Dataset(self.job.observation, run.step.plan, 0, pixels)
        )
        known = (copy.size for each in run.checkpoints.values() for copy in each.copies)
        size = max(known, default=2 * result // self.schedule.shards.summing)  # in double precision
        scratch = round(self._units_bytes - self._scattered_bytes())
        return COPIES * size, result + scratch + overhead_bytes(run)

    async def _seek_room_to_stop(self) -> None:
        """Let the pass wind down again, if the store now has room to save all its facets."""
        (size, result), count = self._checkpoint_and_result_bytes(), self.schedule.shards.summing
        # A worker saves one facet at a time, and the checkpoint that it replaces is then freed.
        more = count - len(self._fenced.run.checkpoints) + len(self.schedule.facets.hosts)
        wanted = size * min(count, more) + result
        if await asyncio.to_thread(self._room.left, wanted, CLUSTER, self.job.run) >= 0:
            self.schedule.lacks_room_to_save = False
        await asyncio.sleep(ROOM_POLL_SECONDS)
        self._is_seeking_room = False

    async def _take_room(self, writing: ExitStack, checkpoints: int) -> bool:
        """Hold room for so many checkpoints until `writing` ends, or warn and return False."""
        (size, result), room, id = self._checkpoint_and_result_bytes(), self._room, self.job.run
        await asyncio.to_thread(room.refresh, checkpoints * size + result)
        has_room = False
        with suppress(StoreFullError):
            writing.enter_context(room.holding(checkpoints * size, result, id))
            has_room = True
        self.schedule.lacks_room_to_save = not has_room
        if has_room:
            return True
        async with self._committing:
            if _NO_ROOM not in self._fenced.run.warnings:
                await retry_until_available(self._fenced.warn, _NO_ROOM)
        return False

    async def _finish_facet(self, incarnation: FacetIncarnation) -> None:
        others = self.schedule.awaited.get(incarnation.facet, ())
        awaited = {each: self.schedule.tiles[each][0] for each in others}
        await self._own_room.before_try(("facet", incarnation.facet))
        tile, tally = await self._call_facet_worker(
            incarnation, FacetWorker.finish, self.job.id, incarnation, awaited
        )
        await self._confirm(ref.key for ref in refs_in(tile))
        self.schedule.on_facet_succeeded(incarnation, self._now())
        self.schedule.on_facet_finished(incarnation, tile, tally)

    async def _save_finished_facets(self, facets: Sequence[int]) -> list[int]:
        """Save one of these finished facets on each worker, and return those that are settled.

        A facet that cannot be saved holds up no pause. It goes on from its last checkpoint. But
        without room the pass goes on, since there would be none to write its result again.
        """
        # The run's own hosts have memory set aside for a checkpoint.
        hosts = sorted(self.schedule.facets.counts() or self._fleet.facet_workers)
        batch = dict(zip(facets, random.sample(hosts, len(hosts)), strict=False))
        if not batch:
            return list(facets)
        with ExitStack() as writing:
            if not await self._take_room(writing, len(batch)):
                await asyncio.sleep(STORE_PAUSE)
                return []
            settled = await asyncio.gather(*starmap(self._save_finished_facet, batch.items()))
        return list(compress(batch, settled))

    async def _save_finished_facet(self, facet: int, host: Worker) -> bool:
        """Write and commit a finished facet's checkpoint. Return False to have it tried again."""
        (result, tally), units = self.schedule.tiles[facet], self.job.unit_count
        arguments = self.job.run, facet, Ledger(np.ones(units, bool), tally), result
        seconds = PATIENCE + self.schedule.plan.facet_bytes / SLOWEST_STORE
        try:
            copies = await self._fleet.call(host, seconds, FacetWorker.save_finished, *arguments)
            await self._confirm(copy.key for copy in copies)
        except UnavailableError as error:
            self._pause_for_store(host.node, error)
            await asyncio.sleep(STORE_PAUSE)
            return False
        except Exception as error:
            self._log.warning("Facet %d was not saved on %s: %r", facet, host.name, error)
            self._failed_saves[facet] += 1
            return self._failed_saves[facet] >= SAVE_ATTEMPTS
        saved, facets = {facet: Checkpoint(copies, units, 1.0)}, self.schedule.shards.summing
        async with self._committing:
            await self._await_budget()
            garbage = await retry_until_available(self._fenced.name_checkpoints, saved, facets)
        self.schedule.counts["checkpoints"] += 1
        await self._discard(garbage)
        return True

    def _scattered_bytes(self) -> float:
        units = np.arange(self.job.unit_count)
        return self._units_bytes and self._bytes_of(self.schedule.processed_units_mask(units))

    def _held_bytes(self) -> float:
        if self._units_bytes:
            return self._scattered_bytes()
        share = len(self.schedule.tiles) / self.schedule.shards.summing
        return share * self._fenced.run.agenda.step_bytes

    def _not_held(self) -> Callable[[set[str]], set[str]]:
        """Only the facets know which pieces are theirs, but all are until some work is repeated."""
        if self._units_bytes and not self._own_room.has_repeated:
            return lambda keys: set()
        results = [result for result, _ in self.schedule.tiles.values()]
        return lambda keys: keys - {ref.key for ref in refs_in(results)}

    def _gather_results(self) -> PassResults:
        finished = [self.schedule.tiles[shard] for shard in range(self.schedule.shards.summing)]
        return PassResults.of_shards(self.job, self._store, finished)
