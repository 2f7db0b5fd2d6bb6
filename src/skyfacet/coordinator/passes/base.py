"""The base class for carrying out a pass on the workers, and its helpers."""

import asyncio
import logging
import time
from abc import ABC, abstractmethod
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from contextvars import copy_context
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.errands import Errands
from skyfacet.coordinator.fleet import WorkerFleet, WorkerLostError
from skyfacet.coordinator.inheritance import InheritedJob
from skyfacet.coordinator.passes.report import Pace, PassProgressReport
from skyfacet.coordinator.passes.room import Endings, PassRoom
from skyfacet.coordinator.store_watch import STORE_WATCH, StoreWatch
from skyfacet.data.parts import ChunkOrPart
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import (
    BadInputError,
    DamagedError,
    MissingObjectError,
    SkyfacetError,
    StoreFullError,
    SuspectObjectError,
    UnavailableError,
)
from skyfacet.operations.base import Job, Operation, PassResults
from skyfacet.runtime import Method
from skyfacet.scheduler.commit_budget import CommitBudget
from skyfacet.scheduler.failures.table import FailureTable
from skyfacet.scheduler.locality import ChunkCacheLocations
from skyfacet.scheduler.messages import (
    FacetIncarnation,
    FreeResultNotice,
    MissedHosts,
    PeerUnreachableError,
    Released,
    WorkAbandonedError,
    Worker,
    describe_error,
)
from skyfacet.scheduler.schedule import (
    STORE_PAUSE,
    DropFacetOrder,
    FailRunOrder,
    LoadFacetOrder,
    ReleaseAttemptOrder,
    Schedule,
    UnitAttempt,
)
from skyfacet.state.cluster.identity import IdentifiedStore
from skyfacet.state.records import LivePassProgress, WaitCause
from skyfacet.state.runs.commits import DeposedError, FencedRun, StepEndedError
from skyfacet.state.runs.keys import tiles_folder
from skyfacet.state.space.room import Room
from skyfacet.store import Ref, Store, exists
from skyfacet.system.killable import ChildDiedError, ChildKilledError
from skyfacet.workers.actor import WorkerActor
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder
from skyfacet.workflows import complete_step

S = TypeVar("S", bound=Schedule)
O = TypeVar("O", bound=Operation)
T = TypeVar("T")
P = ParamSpec("P")
log = logging.getLogger(__name__)

PATIENCE = 600.0
"""The seconds added to a call's deadline. Pings find a dead worker; this finds a thread that
hangs."""

SLOWEST_CORE = 100.0  # times the planner's estimate
SLOWEST_STORE = 1e6  # bytes/s
PRIORITY_REPEATS = 3  # beyond which a call that never succeeds would stop its pass for good
CONTROL_SECONDS = 60.0
FAREWELL_SECONDS = 0.5
SUSPECT_SECONDS = 10.0  # for which one object fails before the run names it
NUMBERS_PER_FENCE = 1 << 32
"""How many numbers each coordinator has for a pass's attempts, and for its facets' incarnations."""


class FacetError(Exception):
    """A facet worker raised an unexpected exception, which is attached as this error's cause."""


class MisreadError(FacetError):
    """A facet worker found damage in an object that another node reads correctly."""


class LostUnitsError(DamagedError):
    """The store has lost what some units wrote. Without them, `share` of the pass is saved."""

    def __init__(self, ref: Ref, units: list[int], share: float) -> None:
        super().__init__(f"The store has lost {ref.key}, so its work is redone.")
        self.ref, self.key, self.units, self.share = ref, ref.key, units, share


async def _retry_once_on_damage(step: Callable[[], Awaitable[T]]) -> T:
    """Run a step again if it finds damage, since an object may only have been spoilt in transit."""
    with suppress(DamagedError):
        return await step()
    return await step()


async def retry_until_available(step: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
    """Call a function on the store or catalog in a thread, retrying through any outage."""
    while True:
        try:
            return await _retry_once_on_damage(lambda: asyncio.to_thread(step, *args, **kwargs))
        except UnavailableError as error:
            await _wait_to_repeat(step, error)


async def _wait_to_repeat(step: object, error: UnavailableError) -> None:
    log.warning("Waiting to repeat %s: %s", getattr(step, "__name__", step), error)
    if error.unwritten_bytes and (watch := STORE_WATCH.get()):
        watch.suspect_own_node(error.unwritten_bytes)
    await asyncio.sleep(error.retry_after)


async def say_waiting(fenced: FencedRun, cause: WaitCause, reason: str) -> None:
    """Tell users what a run that has no pass under way is waiting for."""
    live = LivePassProgress(fenced.run.saved_progress, 0.0, 0, reason, time.time(), cause=cause)
    await retry_until_available(fenced.publish, live)


async def is_back(store: Store, lost: MissingObjectError) -> bool:
    """Return whether the store now has an object that was missing, or a replacement for it."""
    return await retry_until_available(lambda: any(exists(store, key) for key in lost.keys))


@dataclass(frozen=True)
class PassContext:
    """The parts of the coordinator that a pass uses: the store, the workers and the clock."""

    store: Store
    fleet: WorkerFleet
    clock: PauseAwareClock
    feed: Callable[[Worker], None]  # gives a gridder more units, if it has room
    feed_all: Callable[[], None]
    released: dict[Worker, Released]
    """The results that each gridder may free. It is told with its next unit, when it needs the
    room."""
    failures: FailureTable
    store_watch: StoreWatch
    errands: Errands
    room: Room
    locality: ChunkCacheLocations = field(default_factory=ChunkCacheLocations)
    budgets: dict[str, CommitBudget] = field(default_factory=lambda: defaultdict(CommitBudget))
    """By owner. They outlast passes, or pausing and resuming a run would renew them."""
    hosts: dict[str, set[Worker]] = field(default_factory=dict)
    """The facet workers that may keep a run's tiles, if no earlier coordinator has begun it."""
    last_homes: dict[str, dict[int, dict[int, Worker]]] = field(default_factory=dict)
    """By run, and by the number of facets in a step: where each of them was last loaded."""
    between_steps: set[str] = field(default_factory=set)
    """The runs of which this coordinator has ended a step, and has yet to begin the next."""
    endings: dict[str, Endings] = field(default_factory=lambda: defaultdict(Endings))  # by run
    deletions: dict[str, asyncio.Task[None]] = field(default_factory=dict)
    """By run: the deleting of expired tiles that goes on beside its next step."""


class Pass(ABC, Generic[S, O]):
    """The carrying out of one step of one run on the workers, by one coordinator."""

    def __init__(self, context: PassContext, fenced: FencedRun, job: Job, schedule: S) -> None:
        self.job, self.schedule, self.operation = job, schedule, cast(O, job.operation)
        self._fleet, self._now = context.fleet, context.clock.now
        self._feed, self._feed_all = context.feed, context.feed_all
        self._released, self._hosts = context.released, context.hosts.get(job.run, set())
        last_homes = context.last_homes.setdefault(job.run, {})
        self._last_homes = last_homes.setdefault(schedule.plan.shard_count, {})
        self._store, self._fenced, self._room = context.store, fenced, context.room
        self._between_steps, self._deletions = context.between_steps, context.deletions
        self._may_be_repeat = job.run not in self._between_steps
        self._between_steps.discard(job.run)
        store = context.store
        self._folder = store if isinstance(store, IdentifiedStore) and store.place else None
        self._log = logging.LoggerAdapter(log, {"run": job.run})
        self._committing, self._budget = asyncio.Lock(), context.budgets[job.owner]
        self._budget.reserve(fenced.record_bytes, self._now())  # for the commit that started it
        self._store_watch = context.store_watch
        step, operation = fenced.run.step.name, type(job.operation).__name__
        schedule.report_to(context.failures, job.run, step, operation)
        schedule.remote_store, schedule.speeds = context.store.remote, context.fleet.speeds
        schedule.start_numbering_from(context.fleet.fence * NUMBERS_PER_FENCE)
        self._report = PassProgressReport(schedule, self._now())
        self._missing: dict[str, MissingObjectError] = {}  # what workers have not found, by message
        self._suspects: dict[str, float] | None = {}  # when each first failed; None after a warning
        self._used: set[Worker] = set()
        self._neighbours = {each.node: each.name for each in self._fleet.facet_workers}
        endings = context.endings[job.run]
        self._own_room = PassRoom(self._room, fenced, endings, self._held_bytes, self._not_held)
        self._storing = Counter[int]()  # the attempts at each unit that may be writing
        self._ledgers_read = asyncio.Event()  # of the facets that it has adopted
        self._inherited_results: dict[int, object] = {}  # by attempt
        self._variables = copy_context()  # its step's, whichever task hands out its units
        self._tasks: set[asyncio.Task[None]] = set()
        self._outcome: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def _compute_unit(self, attempt: UnitAttempt) -> None:
        """Have a gridder carry out one attempt at a unit, and tell the schedule if it succeeded."""
        raise NotImplementedError

    @abstractmethod
    async def _load_facet(self, incarnation: FacetIncarnation) -> None: ...

    @abstractmethod
    def _gather_results(self) -> PassResults:
        """Return what the workers have made, once the schedule is done."""

    def _held_bytes(self) -> float:
        """Return the part of the run's grant that the pass has filled, but has not committed."""
        return 0.0

    @abstractmethod
    def _not_held(self) -> Callable[[set[str]], set[str]]:
        """Return a function that drops the keys of that work from a set. It may read the store."""

    @property
    def _units_bytes(self) -> int:
        """The bytes that all the pass's units store, as opposed to its facets."""
        return self._fenced.run.step.receipted_bytes + self._fenced.run.agenda.scattering_bytes

    def _bytes_of(self, units: Sequence[int] | NDArray[np.bool_]) -> float:
        sizes = self.schedule.plan.sizes
        return self._units_bytes * float(sizes[units].sum() / max(sizes.sum(), 1))

    async def _require_saved_work(self) -> None:
        """Raise `DamagedError` if the store has lost work that the pass saved, and has not read."""

    def adopt(self, job: InheritedJob) -> None:
        """Resume from the facets and units that the workers still hold of this pass.

        Call this once, before `run`.
        """
        self._used.update(job.holdings)
        adopted = job.facets
        for incarnation in adopted.values():
            self.schedule.adopt(incarnation)
        lost = set(range(self.schedule.plan.shard_count)) - adopted.keys()
        self._own_room.note_lost(("facet", each) for each in lost)
        if self._units_bytes:
            held = {unit for each in job.holdings.values() for unit in each.attempts.values()}
            units = range(self.job.unit_count)
            self._own_room.note_lost(("unit", each) for each in units if each not in held)
        self._spawn_task(self._await_ledgers(adopted.values()))
        for worker, holding in job.holdings.items():
            self.schedule.actions.extend(
                DropFacetOrder(each) for each in holding.facets if each != adopted[each.facet]
            )
            if worker in self._fleet.gridders:
                self._inherited_results |= holding.results
                for id, unit in sorted(holding.attempts.items()):
                    self._spawn_task(
                        self._run_unit_attempt(self.schedule.begin(unit, worker, self._now(), id))
                    )

    async def _await_ledgers(self, adopted: Iterable[FacetIncarnation]) -> None:
        facets = self.schedule.facets
        for each in adopted:
            while facets.is_current(each) and each.facet in facets.away:
                await asyncio.sleep(0.02)
        self._ledgers_read.set()
        await self._own_room.before_repeat()

    async def run(self) -> None:
        """Carry out the pass, and commit its result.

        The workers then free it, unless a later coordinator may adopt it.
        """
        try:
            self._spawn_task(self._publish())
            self.start_scheduled_calls()
            await self._outcome
        except DeposedError:
            self._fleet.deposed = True
            raise
        finally:
            self._outcome.cancel()
            for task in self._tasks:
                task.cancel()
            peaks = {} if self._fleet.deposed else await self._end_job()
        await self._require_saved_work()
        manifest, findings = await self._write_at_end(
            self.operation.conclude, self._gather_results()
        )
        ref = await self._write_at_end(self._fenced.write_manifest, manifest)
        statistics = self._report.statistics(peaks, self._fleet.gridders, self._now()) | findings
        await self._await_budget()
        await self._discard_beside_next_step(
            await retry_until_available(complete_step, self._fenced, ref, statistics)
        )
        if not self._fenced.run.finished:
            self._between_steps.add(self.job.run)
        self._log.info("Run %s has finished a pass", self.job.run)

    async def _await_budget(self) -> None:
        """Wait until the owner's budget lets the run's record be rewritten."""
        if seconds := self._budget.reserve(self._fenced.record_bytes, self._now()):
            await asyncio.sleep(seconds)

    async def _confirm(self, keys: Iterable[str]) -> None:
        """Raise `WorkAbandonedError` unless the cluster's store has what a worker has written.

        A worker may have had a copy of a folder in its place.
        """
        if self._folder is None or not (written := list(keys)):
            return
        if not await retry_until_available(self._folder.confirm, written):
            self._log.warning("The store lacks some of %s, which a worker wrote", written[:3])
            await asyncio.sleep(STORE_PAUSE)
            raise WorkAbandonedError

    async def _discard(self, garbage: Iterable[Ref]) -> None:
        with suppress(UnavailableError):  # the sweep will find them
            await asyncio.to_thread(self._fenced.delete, garbage)

    async def _discard_beside_next_step(self, garbage: list[Ref]) -> None:
        """Delete what the step's commit has freed, without waiting for the tiles if room is spare.

        Those are nearly all of it, and no later step can write under their random keys.
        """
        run, folder = self.job.run, tiles_folder(self.job.run)
        tiles = [ref for ref in garbage if ref.key.startswith(folder)]
        size = sum(ref.size for ref in tiles)
        if earlier := self._deletions.get(run):
            await asyncio.wait([earlier])
        left = partial(self._room.left_at_end, self._fenced.run, held=0, least=0)
        if tiles and self._store.remote and await asyncio.to_thread(left) >= size:
            garbage = [ref for ref in garbage if not ref.key.startswith(folder)]
            self._deletions[run] = deletion = asyncio.create_task(self._discard(tiles))
            deletion.add_done_callback(lambda _: self._deletions.pop(run, None))
        await self._discard(garbage)

    @property
    def streaming(self) -> bool:
        return not self._outcome.done()

    @property
    def progress(self) -> float:
        return self._fenced.run.step_progress

    @contextmanager
    def contain_errors(self) -> Iterator[None]:
        """Let an exception end only this pass, when a loop that serves all runs works on it."""
        try:
            yield
        except Exception as error:
            if self.streaming:
                self._outcome.set_exception(error)
            else:
                self._log.exception("Run %s raised an error after its pass", self.job.run)

    def begin(self, unit: int, gridder: Worker) -> None:
        self._spawn_task(self._run_unit_attempt(self.schedule.begin(unit, gridder, self._now())))

    def tick(self) -> None:
        self._report.tick(len(self._fleet.gridders), self._now())
        self.schedule.find_stranded_units(len(self._fleet.gridders), self._now())
        self.start_scheduled_calls()

    def start_scheduled_calls(self) -> None:
        """Start the calls to workers that the schedule has decided on."""
        actions = self.schedule.actions
        while actions and self.streaming:
            self._spawn_task(self._perform_order(actions.popleft()))
        if self.streaming and self.schedule.done:
            self._outcome.set_result(None)

    async def _perform_order(self, action: object) -> None:
        match action:
            case ReleaseAttemptOrder(attempt):
                if attempt.id in self.schedule.running:
                    await self._tell(attempt.gridder, Gridder.release, self.job.id, attempt.id)
                else:
                    self._free_later(attempt)
                self._feed(attempt.gridder)
            case LoadFacetOrder(incarnation):
                if rest := self.schedule.facet_rest(incarnation, self._now()):
                    await asyncio.sleep(rest)
                await self._retry_facet_call(incarnation, self._move_in)
                if not self.schedule.facets.is_current(incarnation):  # its drop came too early
                    await self._perform_order(DropFacetOrder(incarnation))
                elif not self.schedule.facets.away:
                    self._feed_all()
            case DropFacetOrder(incarnation, keep):
                await self._tell(incarnation.host, FacetWorker.drop, self.job.id, incarnation, keep)
            case FailRunOrder(reason):
                raise await self._missing_input(reason) or SkyfacetError(reason)

    async def _missing_input(self, reason: str) -> MissingObjectError | None:
        """Return the object that the run should wait for, in place of failing for this reason.

        Work that lacks an object can succeed nowhere, so its other failures prove nothing.
        """
        for text, error in list(self._missing.items()):
            if reason.endswith(text) or not await is_back(self._store, error):
                return error
        return None

    def _free_later(self, attempt: UnitAttempt, from_log: bool = False) -> None:
        if attempt.gridder in self._fleet.gridders:
            freed = FreeResultNotice(self.job.id, attempt.id, from_log)
            self._released.setdefault(attempt.gridder, []).append(freed)

    async def _move_in(self, incarnation: FacetIncarnation) -> None:
        self._hosts.add(incarnation.host)
        self._last_homes[incarnation.facet] = incarnation.host
        facets = [each.facet for each in self.schedule.facets.on(incarnation.host)]
        await self._call_facet_worker(incarnation, FacetWorker.make_room, self.job.run, facets)
        await self._load_facet(incarnation)

    async def _run_unit_attempt(self, attempt: UnitAttempt) -> None:
        try:
            await self._compute_in_room(attempt)
        except (WorkerLostError, WorkAbandonedError):
            self.schedule.on_attempt_abandoned(attempt)
        except PeerUnreachableError as error:
            await self._fleet.check_on(error.peer)
            self.schedule.on_facet_worker_unreachable(attempt, error.peer, self._now())
        except UnavailableError as error:
            self._pause_for_store(attempt.gridder.node, error)
            self.schedule.on_attempt_abandoned(attempt)
        except StepEndedError:
            raise
        except Exception as error:
            self._log.warning("Unit %d failed on %s: %r", attempt.unit, attempt.gridder.name, error)
            self._note_if_missing(error)
            self.schedule.failed(attempt, describe_error(error), self._now())
        self.start_scheduled_calls()
        self._feed(attempt.gridder)

    async def _compute_in_room(self, attempt: UnitAttempt) -> None:
        """Compute a unit. A second attempt beside a slow one needs spare room for its result."""
        unit, room = attempt.unit, self._own_room
        self._storing[unit] += 1
        try:
            if self._units_bytes and self._storing[unit] == 1:
                await room.before_try(("unit", unit))
            elif self._units_bytes and not (
                attempt.adopted or await room.fits(self._bytes_of([unit]))
            ):
                await asyncio.sleep(STORE_PAUSE)
                raise WorkAbandonedError
            if self._units_bytes and attempt.id not in self.schedule.running:  # by now
                raise WorkAbandonedError
            await self._compute_unit(attempt)
        finally:
            self._storing[unit] -= 1

    async def _report_missed_hosts(self, attempt: UnitAttempt, missed: MissedHosts) -> None:
        """Tell the schedule of broken connections, on which every unit would otherwise wait."""
        for host in missed:
            await self._fleet.check_on(host)
            self.schedule.on_facet_worker_missed(attempt, host, self._now())

    async def _retry_facet_call(
        self,
        incarnation: FacetIncarnation,
        step: Callable[[FacetIncarnation], Coroutine[Any, Any, None]],
    ) -> None:
        """Load, save or finish a facet, repeating the call while the store is unavailable.

        It may be the stream itself that crowds the call out, so the first repeats stop that.
        """
        outages = 0
        while self.schedule.facets.is_current(incarnation):
            began, has_priority = self._now(), 0 < outages <= PRIORITY_REPEATS
            try:
                with self.schedule.giving_way() if has_priority else nullcontext():
                    return await step(incarnation)
            except UnavailableError as error:
                outages += 1
                self._pause_for_store(incarnation.host.node, error)
                await asyncio.sleep(STORE_PAUSE)
            except (WorkerLostError, WorkAbandonedError):
                self.schedule.evict_facet(incarnation)
            except FacetError as error:
                self._log.warning("%s failed: %s", incarnation, error)
                self._note_if_missing(error.__cause__)
                now, died = self._now(), isinstance(error.__cause__, ChildDiedError)
                lasted, counts = now - began if died else None, not isinstance(error, MisreadError)
                counts &= not isinstance(error.__cause__, ChildKilledError)
                self.schedule.on_facet_error(incarnation, str(error), now, lasted, counts)
        return None

    async def _call_gridder(
        self,
        attempt: UnitAttempt,
        method: Callable[Concatenate[Gridder, Job, int, Released, list[ChunkOrPart], P], T],
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> T:
        self._used.add(attempt.gridder)
        plan, solving = self.schedule.plan, "gains" in self.job.operation.makes
        job = self.job.for_unit(
            sample_bytes=plan.unit_sample_bytes(attempt.unit, solving),
            model_bytes=plan.unit_model_bytes(attempt.unit),
            neighbour=self._neighbours.get(attempt.gridder.node, ""),
            side_bytes=self._side_bytes_for(attempt),
        )
        released = self._released.pop(attempt.gridder, [])
        arguments = job, attempt.id, released, plan.unit_chunks_and_parts(attempt.unit)
        seconds = PATIENCE + SLOWEST_CORE * attempt.cost
        return await self._fleet.call(attempt.gridder, seconds, method, *arguments, *args, **kwargs)

    def _side_bytes_for(self, attempt: UnitAttempt) -> int | None:
        """Return the most that an attempt may store, if its plan cannot say."""
        return None

    async def _adopted_result(self, attempt: UnitAttempt) -> Any:
        """Return what the gridder's call for this attempt would have told the last coordinator.

        Whether it is still needed is known only once the adopted facets' ledgers have been read.
        """
        await self._ledgers_read.wait()
        if attempt.id in self._inherited_results:
            await self._fleet.pacer.turn((self.job.run, "adopted"))  # thousands are ready at once
            if attempt.gridder in self._fleet.gridders:
                return self._inherited_results.pop(attempt.id)
        seconds = PATIENCE + SLOWEST_CORE * attempt.cost
        arguments = self.job.id, attempt.id
        return await self._fleet.call(attempt.gridder, seconds, Gridder.result, *arguments)

    async def _call_facet_worker(
        self, incarnation: FacetIncarnation, method: Method[P, T], *args: P.args, **kwargs: P.kwargs
    ) -> T:
        host = incarnation.host
        self._used.add(host)
        size = self.schedule.plan.facet_bytes * self.schedule.facets.count_on(host)
        seconds = PATIENCE + size / SLOWEST_STORE
        try:
            return await _retry_once_on_damage(
                lambda: self._fleet.call(host, seconds, method, *args, **kwargs)
            )
        except (WorkerLostError, WorkAbandonedError, UnavailableError, BadInputError):
            raise
        except Exception as error:
            raise FacetError(describe_error(error)) from error

    def _pause_for_store(self, node: str, error: UnavailableError) -> None:
        """Pause the pass. Name the first object that fails again while the store serves others."""
        self._store_watch.suspect(node, error.unwritten_bytes)
        self.schedule.pause(self._now())
        if not isinstance(error, StoreFullError):
            self._fleet.window.note_failure(node, self._now())
        if error.unwritten_bytes:
            self._spawn_task(self._own_room.require(error.unwritten_bytes))
        if isinstance(error, SuspectObjectError) and self._suspects is not None:
            first_failed = self._suspects.setdefault(str(error), self._now())
            if self._now() - first_failed >= SUSPECT_SECONDS:
                self._suspects = None
                self._spawn_task(
                    self._warn(RunWarning("input_lost", f"The run has had to wait. {error}"))
                )

    async def _write_at_end(self, write: Callable[[Any], T], argument: object) -> T:
        """Repeat one of the coordinator's own writes until it succeeds, or orphans end the pass."""
        while True:
            try:
                return await _retry_once_on_damage(lambda: asyncio.to_thread(write, argument))
            except UnavailableError as error:
                await _wait_to_repeat(write, error)
                if error.unwritten_bytes:
                    await self._own_room.require(error.unwritten_bytes)

    async def _warn(self, warning: RunWarning) -> None:
        async with self._committing:
            await retry_until_available(self._fenced.warn, warning)

    def _note_if_missing(self, error: BaseException | None) -> None:
        if isinstance(error, MissingObjectError):
            self._missing[str(error)] = error

    async def _tell(
        self, worker: Worker, method: Method[P, T], *args: P.args, **kwargs: P.kwargs
    ) -> T | None:
        with suppress(WorkerLostError):
            return await self._fleet.command(worker, CONTROL_SECONDS, method, *args, **kwargs)
        return None

    async def _end_job(self) -> dict[Worker, int]:
        """Tell the workers to free the job, and return the peak memory of each that answers
        promptly.
        """
        ends = {
            worker: asyncio.create_task(self._tell(worker, WorkerActor.end, self.job.id))
            for worker in self._used
        }
        if ends:
            await asyncio.wait(ends.values(), timeout=FAREWELL_SECONDS)
        return {worker: end.result() or 0 for worker, end in ends.items() if end.done()}

    async def _publish(self) -> None:
        pace = Pace()
        while True:
            await asyncio.sleep(1.0)
            with suppress(UnavailableError):
                live = self._report.live(self._fleet.gridders, self._now())
                streamed = min(self._fenced.run.overall_progress(live.streamed), 1.0)
                left = pace.seconds_left(streamed, self._now())
                live = replace(live, streamed=streamed, seconds_left=left)
                await asyncio.to_thread(self._fenced.publish, live)

    def _spawn_task(self, work: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(work, context=self._variables)
        self._tasks.add(task)
        task.add_done_callback(self._on_task_done)

    def _on_task_done(self, task: asyncio.Task[None]) -> None:
        """Clean up after a finished task, and end the pass if it raised an unexpected exception."""
        self._tasks.discard(task)
        error = None if task.cancelled() else task.exception()
        if error and self.streaming:
            self._outcome.set_exception(error)
        self.start_scheduled_calls()
