"""The commit protocol: every change that a coordinator makes to a run.

1. A worker writes an object, and reads it back. It counts for nothing yet.
2. The coordinator names it in the catalog, in one compare-and-swap that expects both the
   version of `leader` that it was started with and the version of the run that it just read.
   So a deposed coordinator commits nothing, and nothing follows a cancellation.
3. Only when that commit is certain may the object that it replaced be deleted.

A commit that raises `UnavailableError` may have happened, or may yet. The caller repeats the
same call until it returns. Each call is idempotent, and returns only after moving the run's
version on, which no earlier attempt can then match.

A run's steps are passes of their own. One commit names a step's manifest, forgets its checkpoints
and appends the next step, which the caller has chosen. No commit of an earlier step can follow it.
"""

import math
import sys
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial

from skyfacet.catalog import ABSENT, MAX_KEYS, Catalog, Change, Prefix, is_nearly_full
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    DamagedError,
    NotFoundError,
    UnavailableError,
)
from skyfacet.state.artifacts import Manifest, Receipt, refs_in
from skyfacet.state.cluster.nodes import cluster_time
from skyfacet.state.cluster.rules import own_rules
from skyfacet.state.records import (
    EARLIER,
    NEARLY_COMPLETE,
    PIECES,
    AbandonedSteps,
    Agenda,
    Checkpoint,
    HeldResult,
    LivePassProgress,
    QueueState,
    Run,
    RunState,
    Step,
    decode,
    encode,
)
from skyfacet.state.runs import (
    ACTIVE,
    Runs,
    Submission,
    catalog_changes_for,
    count_mismatches,
    knows_of_restore,
    receipt_key,
    step_key,
    with_final_state,
    without_batch_images,
    write_document,
)
from skyfacet.state.runs.keys import pieces_folder, tiles_folder
from skyfacet.state.space.grants import grant_for_plan, granted_bytes
from skyfacet.state.upkeep.orphans import find_orphans, orphans_among
from skyfacet.store import Ref, delete_many, read

MAX_RECEIPTS = MAX_KEYS - 2
"""The most receipts in one commit, which must also expect the leader's record and the run's."""

ADMINS_RESERVE = 0.5
"""The share of the catalog's reserve that receipts leave free, since even a deletion needs room."""

MAX_WARNINGS = 100

_KEPT_ON_BEGINNING_AGAIN = "submitted", "started", "state", "priority", "paused", "progress"
_TAKEN_WITH_A_BATCH = "workflow", "observation", "provenance", "dishes"
_BEGUN_AGAIN = "Skyfacet was upgraded, so this run has begun again."
_OUTLIVED = "The backup lacks objects that this run had since deleted, so it has begun again."
_OLD_CHECKPOINTS = RunWarning(
    "work_redone",
    "Some checkpoints cannot be read, so work may be redone. The run has probably deleted them "
    "since the backup, but `skyfacet scrub` shows whether the store has damaged anything.",
)
_BATCHES_DROPPED = "The ingest needed the room of this run's batches, so the run has begun again."
_PRODUCTS_KEPT = f" Each product that it had finished is kept as {EARLIER}NAME."
_NO_ROOM = RunWarning(
    "catalog_full",
    "The catalog was nearly full, so the run had to wait for room: delete old predictions.",
)


class DeposedError(Exception):
    """This coordinator may commit no more, because another has been elected."""


class RunEndedError(Exception):
    """The run is complete, failed or cancelled, and takes no more commits."""


class StepEndedError(Exception):
    """A commit came too late, because the run has gone on to a later step or pass."""


def check_fence(catalog: Catalog, fence: int) -> None:
    leader = catalog.get("leader")
    if leader is None or leader.version != fence:
        raise DeposedError


def publish_standing(catalog: Catalog, fence: int, standing: QueueState) -> None:
    catalog.commit({"leader": fence}, {"standing": encode(standing)})


def withdraw_wait(catalog: Catalog, fence: int, id: str) -> None:
    """Take back the reason that a run which has never started was last given for waiting."""
    catalog.commit({"leader": fence}, {}, [f"live/{id}"])


class FencedRun:
    """A coordinator's handle for committing to one step of a run, valid only while it leads.

    Make one commit at a time.
    """

    def __init__(self, runs: Runs, run: Run, fence: int) -> None:
        self.run = run
        """The run's record, as of the last commit that is known to have succeeded."""
        self.record_bytes = 0  # as that commit wrote it
        self.store, self._runs = runs.store, runs
        self._fence = fence
        self._step, self._clearings = run.agenda.step_number, run.clearings
        self._off_grid: int | None = None

    def start(self) -> bool:
        """Mark the run as running under this coordinator, and return False if it is paused.

        From here on, `run` holds all that earlier epochs committed.

        A paused run is not started, and one that starts is no longer said to wait. So a run that
        is shown as paused and at rest does nothing more until it is resumed.
        """

        def change(run: Run) -> Run:
            started = replace(run, state="running", started=run.started or time.time())
            return run if run.paused else started

        live = self._runs.live(self.run.id)
        begun = partial(self._runs.changed_ticket, self.run.id, only_waits=False)
        ends_wait = bool(live and not live.is_under_way)
        self._commit(change, ends_wait=ends_wait, also=dict if self.run.started else begun)
        return not self.run.paused

    def name_checkpoints(self, saved: Mapping[int, Checkpoint], facet_count: int) -> list[Ref]:
        """Commit each facet's checkpoint, if it holds more work than the one that is recorded.

        Returns the objects that are not named now and never will be, for `delete`.
        """

        def change(run: Run) -> Run:
            better = {
                facet: new
                for facet, new in saved.items()
                if not (old := run.checkpoints.get(facet))
                or (new.done, new.units) > (old.done, old.units)
            }
            return _with_checkpoints(run, run.checkpoints | better, facet_count) if better else run

        before = [self.run.checkpoints.get(facet, new) for facet, new in saved.items()]
        self._commit(change)
        named = {ref for facet in saved for ref in self.run.checkpoints[facet].copies}
        rivals = dict.fromkeys([*before, *saved.values()])
        return [ref for each in rivals for ref in each.copies if ref not in named]

    def delete(self, superseded: Iterable[Ref]) -> None:
        delete_many(self._runs.store, (ref.key for ref in superseded))

    def discard_copy(self, facet: int, damaged: Ref, facet_count: int) -> None:
        """Remove a damaged copy of a checkpoint from the run's record, and warn the user."""

        def change(run: Run) -> Run:
            checkpoints = dict(run.checkpoints)
            named = checkpoints.pop(facet, None)
            if named is None or damaged not in named.copies:
                return run
            if others := tuple(ref for ref in named.copies if ref != damaged):
                checkpoints[facet] = replace(named, copies=others)
            remedy = "its other copy is used" if others else "its work is redone"
            warning = RunWarning(
                "work_redone", f"The store has damaged the checkpoint {damaged.key}, so {remedy}."
            )
            warning = _OLD_CHECKPOINTS if knows_of_restore(run) else warning
            return _with_checkpoints(_with_warnings(run, [warning]), checkpoints, facet_count)

        self._commit(change)

    def name_receipts(
        self, receipts: Mapping[int, Receipt], share: float, filled: float | None = None
    ) -> None:
        """Commit these units' receipts, which makes their predicted chunks readable.

        `share` of the pass then has receipts, and so has the share `filled` of its bytes.

        A unit keeps its first receipt, so a chunk never changes once it could be read.
        """
        id, step = self.run.id, self.run.step.name
        new = {receipt_key(id, step, unit): encode(each) for unit, each in receipts.items()}
        lacks_scratch = any(each.outcome == "lacks scratch" for each in receipts.values())
        if is_nearly_full(self._runs.catalog, ADMINS_RESERVE):
            if _NO_ROOM not in self.run.warnings:
                self.warn(_NO_ROOM)
            self._require_step_under_way()
            raise UnavailableError(_NO_ROOM)

        def change(run: Run) -> Run:
            run = replace(run, agenda=replace(run.agenda, filled=filled))
            if run.lost_progress or lacks_scratch:
                lacks = run.lacks_scratch or lacks_scratch
                return _with_saved_share(replace(run, lacks_scratch=lacks), share)
            return _with_progress(run, run.overall_progress(share))  # which a late commit may lead

        self._commit(change, new)

    def discard_receipts(self, units: Sequence[int], share: float, warning: RunWarning) -> None:
        """Have units done again whose results nobody has seen. `share` of the pass is left."""
        keys = [receipt_key(self.run.id, self.run.step.name, unit) for unit in units]

        def change(run: Run) -> Run:
            run = replace(run, agenda=replace(run.agenda, filled=None))
            return _with_saved_share(_with_warnings(run, [warning]), share)

        for first in range(0, len(keys), MAX_RECEIPTS):
            self._commit(change, spent=keys[first : first + MAX_RECEIPTS])

    def write_manifest(self, manifest: Manifest) -> Ref:
        """Check that a step's manifest counts every chunk once, and store it."""
        if problems := count_mismatches(self.run.step, manifest):
            raise ConflictError(problems[0])
        return write_document(self.store, self.run.id, "manifest", encode(manifest))

    def finished_step(self, manifest: Ref, statistics: dict[str, float]) -> Step:
        """Return the record of the current step, with its manifest and statistics filled in.

        This commits nothing.
        """
        found = decode(Manifest, read(self.store, manifest))
        self._off_grid, planes = found.counted[0].off_grid, found.image.planes if found.image else 1
        is_partial = self.run.lacks_scratch and self.run.step.kind != PIECES
        return replace(
            self.run.step,
            share=self.run.step.share * (self.run.step_progress if is_partial else 1.0),
            manifest=manifest,
            planes=planes,
            statistics=_clamp_infinities(statistics),
        )

    def complete(self, agenda: Agenda) -> list[Ref]:
        """End the step and begin the agenda's next one, or end the run if it has none.

        Returns:
            The objects that can no longer be reached, for `delete`.
        """
        before, finished = self.run, agenda.steps[self.run.steps_done]
        abandoned = before.agenda.abandoned
        held = agenda.held_bytes + abandoned.held_bytes
        agenda = replace(agenda, abandoned=abandoned, held_bytes=held)
        is_last = agenda.done == len(agenda.steps)
        lacks_scratch = before.lacks_scratch and agenda.steps[-1].kind == PIECES
        if lacks_scratch and finished.kind != PIECES:
            self._free_scratch()

        def change(run: Run) -> Run:
            stored = max(run.stored_bytes, agenda.held_bytes)
            run = replace(run, agenda=agenda, checkpoints={}, held=None)
            run = replace(run, lost_progress=0.0, stored_bytes=stored, lacks_scratch=lacks_scratch)
            run = _with_warnings(run, agenda.warnings)
            if not is_last:
                return _with_saved_share(run, 0)
            run = replace(
                run, progress=1.0, statistics=finished.statistics, off_grid=self._off_grid
            )
            return self._ended(run, "complete")

        self._commit(change, {} if is_last else {step_key(before.id, self._step): encode(finished)})
        if is_last:
            return []  # the sweep takes them
        if agenda.expired != before.agenda.expired:
            with suppress(UnavailableError, DamagedError):  # the sweep will find them
                kept = set(self._runs.referenced_objects(self.run))
                return [ref for ref in self._runs.referenced_objects(before) if ref not in kept]
        return list(refs_in(before.checkpoints))

    def _free_scratch(self) -> None:
        """Delete scratch that is to be written again, since the run has room for only one copy.

        The commit shows that no later coordinator had written any of what was listed.
        """
        keys = list(self.store.keys(pieces_folder(self.run.id)))
        self._commit(lambda run: run)
        delete_many(self.store, keys)

    def unnamed_keys(self) -> list[str]:
        """List the objects that would be orphans if the pass under way ended now."""
        return find_orphans(self._runs, self.run, with_saves=True)

    def free_orphans(self, with_saves: bool) -> bool:
        """Delete what lost passes have left, and return whether there was any.

        The commit comes between the listing and the search for names. After it, no earlier pass can
        commit or be adopted, so nothing that was listed can gain a name. This handle is void too.
        """
        with suppress(DamagedError):  # orphans can then not be told from results
            if not (listed := find_orphans(self._runs, self.run, with_saves)):
                return False
            self._commit(lambda run: replace(run, clearings=run.clearings + 1))
            orphans = orphans_among(listed, self._runs, self.run, with_saves)
            delete_many(self.store, orphans)
        return self.run.clearings != self._clearings

    @property
    def runs(self) -> Runs:
        return self._runs

    def need_side_bytes(self, more: int) -> None:
        """Record that the step under way cannot end without so much more room."""
        size = self.run.agenda.side_bytes + more
        self._commit(lambda run: replace(run, agenda=replace(run.agenda, side_bytes=size)))

    def extend_grant(self, find_room: Callable[[Run], tuple[int, Change]]) -> None:
        """Record the room that `find_room` gives the run, with the change that it asks for."""
        while True:
            run, version = self._require_step_under_way()
            granted, (expect, put, _) = find_room(run)
            granted = max(granted, granted_bytes(run))
            run = replace(run, room_bytes=granted, stored_bytes=max(run.stored_bytes, granted))
            expect |= {"leader": self._fence, f"runs/{run.id}": version}
            if self._runs.catalog.commit(expect, put | catalog_changes_for(run)[0]) is not None:
                self.run = run
                return
            check_fence(self._runs.catalog, self._fence)

    def hold(self, result: HeldResult) -> None:
        """Keep the step's result, so that no fault loses it while a spare plan is sought."""
        self._commit(lambda run: replace(run, held=result))

    def name_spare(self, workflow: Ref) -> None:
        """Give the run a workflow that has the answer to the order of its held result."""
        assert self.run.held
        answered = replace(self.run.held, order=None)
        self._commit(lambda run: replace(run, workflow=workflow, held=answered))

    def give_up_steps(self) -> None:
        """Have the run planned afresh, since a restore has left it without some of its objects."""

        def change(run: Run) -> Run:
            agenda = replace(run.agenda, awaited_bytes=None)
            return replace(run, lacks_objects=True, agenda=agenda, held=None)

        self._commit(change)

    def begin_again(self, submission: Submission) -> None:
        """Go on as the new run of `submission` would, whose documents have been stored.

        The run keeps its place in the queue. Any steps under other rules are set aside, and
        its progress is withheld until it has been regained.
        """
        before, new = self.run, submission.run
        is_in_parts = before.is_made_in_parts or before.has_batches or before.kind == "predict"
        drops_parts = is_in_parts and before.started is not None
        lost = before.agenda.abandoned.lost
        if before.lacks_objects or before.has_batches:
            every = tuple(range(before.agenda.step_number))
            lost = every if drops_parts else self._runs.lost_steps(before)
        parts = self._runs.stored_parts(before.id) if drops_parts else []
        keeps_grant = before.drops_batches and new.awaits_ingest  # which its ingest alone may take
        if keeps_grant and parts:
            self._delete_batches(parts)

        def change(run: Run) -> Run:
            if not (run.provisional or run.must_begin_again or run.is_unchecked):
                return run
            old, held = run.agenda, 0 if drops_parts else run.agenda.held_bytes
            expired = (s.manifest for s in run.steps_ever if s.manifest and run.has_expired(s.name))
            granted = grant_for_plan(run, new)  # any more is sought before its first step
            abandoned = AbandonedSteps(old.step_number, (), tuple(expired), held, lost)
            run = replace(
                new,
                agenda=replace(new.agenda, abandoned=abandoned, held_bytes=held),
                stored_bytes=new.stored_bytes + held,
                room_bytes=granted if keeps_grant or granted < new.stored_bytes + held else None,
                rules=own_rules(),
                clearings=run.clearings,
                beginnings=run.beginnings + (run.started is not None),
                warnings=tuple(each for each in run.warnings if each not in old.warnings),
                **{name: getattr(run, name) for name in _KEPT_ON_BEGINNING_AGAIN},
            )
            why = _BEGUN_AGAIN + _PRODUCTS_KEPT * (not drops_parts)
            why = _BATCHES_DROPPED if before.drops_batches else why
            notice = [RunWarning("begun_again", _OUTLIVED if before.lacks_objects else why)] * bool(
                run.started and (before.must_begin_again or before.is_unchecked)
            )
            return _with_saved_share(_with_warnings(run, [*notice, *new.warnings]), 0)

        ticket = partial(self._runs.changed_ticket, before.id, effort=submission.ticket.effort)
        receipts = [Prefix(f"predicted/{before.id}/")] * drops_parts
        self._commit(change, ends_wait=True, spent=receipts, also=ticket)
        self.delete(refs_in(before.checkpoints))
        delete_many(self.store, parts)

    def _delete_batches(self, parts: list[str]) -> None:
        """Delete dropped batches' images, after a commit that keeps their room for the run."""
        self._commit(lambda run: without_batch_images(run) if run.drops_batches else run)
        tiles = tiles_folder(self.run.id)
        delete_many(self.store, [key for key in parts if key.startswith(tiles)])

    def require_batches_kept(self) -> None:
        """Raise `StepEndedError` if the run's ingest has told it to drop its batches."""
        run = self.run
        may_drop = run.observation.state == "open" and (run.has_batches or run.agenda.awaited_bytes)
        if may_drop and not run.drops_batches and self._require_step_under_way()[0].drops_batches:
            raise StepEndedError

    def take_batch(self, submission: Submission) -> None:
        """End a wait for an ingest, with the workflow and the step that `submission` has.

        This commit fixes which chunks the batch holds.
        """
        new = submission.run

        def change(run: Run) -> Run:
            if run.must_begin_again or not run.awaits_ingest:
                return run
            fields = {name: getattr(new, name) for name in _TAKEN_WITH_A_BATCH}
            fields["agenda"] = replace(new.agenda, abandoned=run.agenda.abandoned)
            return _with_warnings(replace(run, provisional=False, **fields), new.warnings)

        ticket = partial(self._runs.changed_ticket, new.id, effort=submission.ticket.effort)
        self._commit(change, ends_wait=True, also=ticket)

    def warn(self, warning: RunWarning) -> None:
        """Add a sentence to the run's warnings, unless it is there already."""
        self._commit(lambda run: _with_warnings(run, [warning]))

    def fail(self, reason: str) -> None:
        self._commit(lambda run: replace(self._ended(run, "failed"), error=reason))

    def publish(self, live: LivePassProgress) -> None:
        """Publish the pass's live progress, unless the run has ended.

        May overlap the other commits.
        """
        catalog, queued, tried = self._runs.catalog, f"queue/{self.run.id}", None
        while (entry := catalog.get(queued)) and entry != tried:  # its owner may amend the ticket
            expect, tried = {"leader": self._fence, queued: entry.version}, entry
            if catalog.commit(expect, {f"live/{self.run.id}": encode(live)}) is not None:
                return

    def _ended(self, run: Run, state: RunState) -> Run:
        return with_final_state(run, state, cluster_time(self._runs.catalog))

    def _require_step_under_way(self) -> tuple[Run, int]:
        """Return the run's record and its version, unless this step of it has ended."""
        try:
            run, version = self._runs.versioned(self.run.id)
        except NotFoundError:  # it was cancelled, and then deleted
            raise RunEndedError from None
        if run.state not in ACTIVE:
            raise RunEndedError
        if (run.agenda.step_number, run.clearings) != (self._step, self._clearings):
            raise StepEndedError
        return run, version

    def _commit(
        self,
        change: Callable[[Run], Run],
        new: Mapping[str, bytes] | None = None,
        ends_wait: bool = False,
        spent: Sequence[str] = (),
        also: Callable[[], dict[str, bytes]] = dict,
    ) -> None:
        """Commit `change` to the run's record, and create those keys of `new` that do not exist.

        The keys that are `spent` are deleted. `also` gives more to put, before each try.
        """
        catalog, new = self._runs.catalog, dict(new or {})
        while True:
            run, version = self._require_step_under_way()
            run = change(run)
            put, delete = catalog_changes_for(run)
            delete += [f"live/{run.id}"] if ends_wait and not run.paused else []
            expect = {"leader": self._fence, f"runs/{run.id}": version} | dict.fromkeys(new, ABSENT)
            if catalog.commit(expect, put | new | also(), [*delete, *spent]) is not None:
                self.run, self.record_bytes = run, len(put[f"runs/{run.id}"])
                return
            check_fence(catalog, self._fence)
            new = {key: value for key, value in new.items() if catalog.get(key) is None}


def _with_warnings(run: Run, warnings: Iterable[RunWarning]) -> Run:
    return replace(run, warnings=tuple(dict.fromkeys((*run.warnings, *warnings)))[-MAX_WARNINGS:])


def _clamp_infinities(statistics: dict[str, float]) -> dict[str, float]:
    """Replace infinities, which JSON lacks, by the largest numbers, which compare alike."""
    for name, value in statistics.items():
        if math.isnan(value):
            raise BadInputError(
                f"The statistic {name} is not a number: check the data, the model and the options "
                "for extreme values."
            )
    largest = sys.float_info.max
    return {name: max(-largest, min(value, largest)) for name, value in statistics.items()}


def _with_checkpoints(run: Run, checkpoints: dict[int, Checkpoint], facet_count: int) -> Run:
    share = sum(each.done for each in checkpoints.values()) / facet_count
    return _with_saved_share(replace(run, checkpoints=checkpoints), share)


def _with_saved_share(run: Run, share_of_step: float) -> Run:
    share = run.overall_progress(share_of_step)
    return _with_progress(replace(run, lost_progress=max(run.progress - share, 0.0)), share)


def _with_progress(run: Run, share: float) -> Run:
    return replace(run, progress=max(run.progress, min(share, NEARLY_COMPLETE)))
