"""The life of one step of a run: waiting for its turn, its pass, and what follows a failure."""

import asyncio
import logging
import math
from contextlib import suppress
from dataclasses import replace
from functools import partial

from skyfacet.coordinator.dispatcher import UnitDispatcher
from skyfacet.coordinator.failures import FailureWatch, UnconfirmedError
from skyfacet.coordinator.following import await_ingest
from skyfacet.coordinator.granting import await_room
from skyfacet.coordinator.housing import FacetHousing
from skyfacet.coordinator.inheritance import InheritedJob, new_job_id
from skyfacet.coordinator.orphans import OrphanCollector
from skyfacet.coordinator.pacing import RUN
from skyfacet.coordinator.passes import new_pass
from skyfacet.coordinator.passes.base import (
    LostUnitsError,
    PassContext,
    is_back,
    retry_until_available,
    say_waiting,
)
from skyfacet.coordinator.planning import RunPlanner
from skyfacet.coordinator.run_queue import (
    RETRY_SECONDS,
    Delay,
    QueuedRun,
    RunQueue,
)
from skyfacet.coordinator.staffing import Staffing
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import (
    MissingObjectError,
    NotFoundError,
    SkyfacetError,
)
from skyfacet.operations import shards_of
from skyfacet.planning.memory import MIB, SLACK
from skyfacet.scheduler.messages import describe_error
from skyfacet.scheduler.model_copies import spare_copies
from skyfacet.scheduler.placement import (
    FacetMemoryDemand,
    Homes,
)
from skyfacet.state.records import Run
from skyfacet.state.runs import Runs, is_lost_to_restore, knows_of_restore
from skyfacet.state.runs.commits import (
    DeposedError,
    FencedRun,
    RunEndedError,
    StepEndedError,
)
from skyfacet.state.space.grants import granted_bytes

log = logging.getLogger(__name__)

MISSING_POLL_SECONDS = 2.0
MISSING_RETRY_SECONDS = 600.0
"""The seconds between retries of a run that lacks an object, in case it can now do without it."""

REST_POLL_SECONDS = 0.25

BRIEF_WAIT_SECONDS = 1.0
"""Users are not told of a wait that is shorter than this."""

_AWAITED = {
    "turn": "its turn",
    "owner_limit": "one of its owner's other runs to end, since they hold their share of places",
    "memory": "memory on the facet workers, which other runs hold",
    "nodes": "more nodes, since the facet workers have too little memory for it",
    "quarantine": "the other runs to end, since it may have crashed workers and must run alone",
}


class StepRunner:
    """The part of the coordinator that takes each run through its steps."""

    def __init__(
        self,
        runs: Runs,
        context: PassContext,
        queue: RunQueue,
        staffing: Staffing,
        housing: FacetHousing,
        dispatcher: UnitDispatcher,
        watch: FailureWatch,
        planner: RunPlanner,
    ) -> None:
        self._runs, self._context, self._queue, self._staffing = runs, context, queue, staffing
        self._housing, self._dispatcher, self._watch = housing, dispatcher, watch
        self._fleet, self._clock, self._planner = context.fleet, context.clock, planner
        self.orphans = OrphanCollector(runs, context, queue)
        self._checked = set[str]()  # runs that a restore has not left without their objects

    async def run_step(self, id: str, entry: QueuedRun, delay: Delay | None) -> None:
        """Carry out one run's step, catching its errors, which would end this coordinator and the
        next.
        """
        RUN.set(id)
        try:
            if delay:
                await delay()
            await self._take_step(id, entry)
        except DeposedError:
            raise
        except Exception as error:
            unforeseen = not isinstance(error, SkyfacetError)
            log.error("Run %s is set aside: %s", id, error, exc_info=unforeseen, extra={"run": id})
            self._queue.enqueue(id, delay=partial(asyncio.sleep, RETRY_SECONDS))

    async def _take_step(self, id: str, entry: QueuedRun) -> None:
        """Take a run through one step, and queue its next in the same place.

        For the next it asks for memory afresh, in its old place.
        """
        with suppress(RunEndedError, NotFoundError):  # it may even have been deleted by now
            fenced = FencedRun(
                self._runs, await retry_until_available(self._runs.get, id), self._fleet.fence
            )
            delay = None
            if fenced.run.state == "queued" and not fenced.run.steps_done:
                self._context.hosts.setdefault(id, set())
            try:
                await self._succeed_or_fail(fenced, entry)
            except StepEndedError:
                pass
            except UnconfirmedError as error:
                entry.reserved, delay = None, partial(asyncio.sleep, error.seconds)
            except MissingObjectError as error:
                self._staffing.inheritance.end_jobs_of_run(id)
                entry.reserved, delay = None, partial(self._await_missing_input, fenced, error)
            if not delay:
                self._watch.forget_own_failures(id)
            if not fenced.run.finished:
                self._watch.table.end_step(id)
                self._queue.enqueue(id, entry.reserved, delay)

    async def _succeed_or_fail(self, fenced: FencedRun, entry: QueuedRun) -> None:
        try:
            async with self._watch.doubting_own_errors(fenced.run.id, entry):
                await self._carry_out(fenced, entry)
        except (UnconfirmedError, DeposedError, RunEndedError, StepEndedError):
            raise
        except (MissingObjectError, LostUnitsError) as error:
            is_outlived = is_lost_to_restore(fenced.run, error.key)
            if is_outlived and fenced.run.kind == "regroup":  # whose copy may be all that is left
                reason = f"The service was restored from a backup, which lacks {error.key}"
                remedy = "submit the run again, unless its copy appears as sealed"
                await retry_until_available(fenced.fail, f"{reason}: {remedy}.")
            elif is_outlived:
                await self._give_up_steps(fenced, entry)
            elif isinstance(error, LostUnitsError):
                discard, why = fenced.discard_receipts, RunWarning("work_redone", str(error))
                await retry_until_available(discard, error.units, error.share, why)
            else:
                raise
        except Exception as error:
            id, unforeseen = fenced.run.id, not isinstance(error, SkyfacetError)
            log.error("Run %s failed: %s", id, error, exc_info=unforeseen, extra={"run": id})
            await retry_until_available(fenced.fail, describe_error(error))

    async def _give_up_steps(self, fenced: FencedRun, entry: QueuedRun) -> None:
        self._staffing.inheritance.end_jobs_of_run(fenced.run.id)
        entry.reserved = None
        await retry_until_available(fenced.give_up_steps)

    async def _carry_out(self, fenced: FencedRun, entry: QueuedRun) -> None:
        run = fenced.run
        if knows_of_restore(run) and run.id not in self._checked and run.kind != "regroup":
            if not run.lacks_objects and await retry_until_available(self._runs.lacks_objects, run):
                await self._give_up_steps(fenced, entry)
            self._checked.add(run.id)
        if fenced.run.lacks_plan:
            entry.reserved = None
            if fenced.run.awaits_ingest and not fenced.run.drops_batches:
                await await_ingest(self._runs, self._context.room, fenced, self._clock.now)
            await self._planner.advance(fenced)
            return
        demand, gridder_bytes = await retry_until_available(self._memory_needs_of, fenced.run)
        entry.reserved = None
        if granted_bytes(run) < max(run.stored_bytes, run.agenda.needed_bytes):
            await await_room(self._runs, self._context, fenced, partial(self._may_wait, run.id))
        await self._await_gridder(fenced, gridder_bytes)
        await self._rest(fenced)
        inherited = await self._claim_inherited_job(fenced.run)
        if not inherited and await self.orphans.free_before_pass(fenced):
            return
        entry.wants = inherited.occupied_demand(demand) if inherited else demand
        try:
            if inherited:  # it has its memory, and is given homes for any other facets later
                entry.admitted.set_result({})
            homes = await self._await_admission(fenced, entry)
            if not await retry_until_available(fenced.start):
                return  # it has just been paused, and queues again
            if fenced.run.agenda.forecast:
                entry.reserved = entry.wants
            job = inherited.id if inherited else new_job_id(fenced.run)
            entry.active = active = await new_pass(self._context, self._runs, fenced, job)
            entry.active_since = entry.streamed = self._clock.now()
        finally:
            entry.wants = None
            if inherited and not entry.active and not self._fleet.deposed:
                self._staffing.inheritance.discard(inherited)
        id, step = fenced.run.id, fenced.run.step.name
        if inherited:
            count = len(inherited.facets)
            log.info("Run %s goes on with its %s and %d facets", id, step, count, extra={"run": id})
            active.adopt(inherited)
        else:
            log.info("Run %s starts its %s on %d nodes", id, step, len(homes), extra={"run": id})
            active.schedule.place(homes)
        self._queue.passes.append(active)
        try:
            self._dispatcher.share()  # or a small pass's units would queue behind long ones
            self._dispatcher.feed_all()
            await active.run()
        finally:
            self._queue.passes.remove(active)
            self._housing.admit()

    def _may_wait(self, id: str) -> bool:
        """Tell whether a run that lacks room is paused, or another's work may yet free some."""
        return bool(self._queue.passes) or not self._planner.may_go_on(id)

    async def _claim_inherited_job(self, run: Run) -> InheritedJob | None:
        """Return what the workers hold of the run's step from an earlier coordinator, if any."""
        while self._staffing.adopting:
            await asyncio.sleep(0.02)
        return self._staffing.inheritance.claim(run) if self._staffing.inheritance else None

    def _memory_needs_of(self, run: Run) -> tuple[FacetMemoryDemand, int]:
        """Return a run's need for memory on facet workers, and on each gridder.

        The whole plan is read only on admission, because a long queue's plans would fill memory.
        """
        plan = self._runs.plan_header(run)
        shards = shards_of(run.step, plan, self._runs.store)
        facets = self._watch.facet_order(run.id, shards.dealing_order)
        sizes, by_plane = (plan.facet_bytes, plan.overhead_bytes), plan.shards_per_facet > 1
        spare = spare_copies(shards, set(facets))
        demand = FacetMemoryDemand(*sizes, facets, {}, by_plane=by_plane, spare=spare)
        if run.id not in self._context.between_steps:  # a repeat should meet other nodes
            return demand, plan.gridder_bytes
        last_homes = dict(self._context.last_homes.get(run.id, {}).get(plan.shard_count, {}))
        return replace(demand, last_homes=last_homes), plan.gridder_bytes

    async def _await_gridder(self, fenced: FencedRun, size: int) -> None:
        """Wait until the cluster has a gridder with `size` bytes, holding no memory meanwhile."""
        told, quiet_until = "", self._clock.now() + BRIEF_WAIT_SECONDS
        while not self._dispatcher.has_gridder(size):
            wanted = f"a node with --gridder-memory {math.ceil(size / SLACK / MIB)}MiB"
            if not self._dispatcher.has_gridder(0):
                wanted = "a node that can work" if self._clock.now() > quiet_until else told
            if wanted != told and not self._staffing.adopting:
                await say_waiting(fenced, "nodes", told := wanted)
            await asyncio.sleep(0.2)

    async def _await_missing_input(self, fenced: FencedRun, lost: MissingObjectError) -> None:
        """Keep a run suspended, with its checkpoints, while the store lacks one of its inputs."""
        key = lost.key
        warning = RunWarning(
            "input_lost",
            f"The store has lost {key}, so the run was suspended with its saved work: "
            "it resumes by itself once that object is restored or sent again.",
        )
        log.warning("Run %s: %s", fenced.run.id, warning, extra={"run": fenced.run.id})
        with suppress(RunEndedError, StepEndedError):
            await retry_until_available(fenced.warn, warning)
        retry_at = self._clock.now() + MISSING_RETRY_SECONDS
        await say_waiting(fenced, "lost_object", f"the lost object {key} to be restored")
        while self._clock.now() < retry_at:
            await asyncio.sleep(MISSING_POLL_SECONDS)
            if await is_back(self._runs.store, lost):
                return

    async def _rest(self, fenced: FencedRun) -> None:
        if seconds := math.ceil(self._watch.rest_left(fenced.run.id)):
            reason = f"a retry alone, after {seconds} s in quarantine for repeated worker crashes"
            await say_waiting(fenced, "quarantine", reason)
        while self._watch.rest_left(fenced.run.id):
            await asyncio.sleep(REST_POLL_SECONDS)

    async def _await_admission(self, fenced: FencedRun, entry: QueuedRun) -> Homes:
        self._housing.admit()
        told = None
        while not (await asyncio.wait([entry.admitted], timeout=BRIEF_WAIT_SECONDS))[0]:
            if entry.held_back_by != told:
                told = entry.held_back_by
                await say_waiting(fenced, told, _AWAITED[told])
            if fenced.run.has_batches:
                await retry_until_available(fenced.require_batches_kept)
        return entry.admitted.result()
