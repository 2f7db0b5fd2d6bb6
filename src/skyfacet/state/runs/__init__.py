"""Submitting, cancelling and listing runs. `run_results` reads what they have made.

What the coordinator writes while a run goes on is in `commits`.
"""

import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, TypeVar

from skyfacet.catalog import ABSENT, LARGEST_COMMIT, Catalog, Change, Entry, get_all
from skyfacet.data.run_inputs import named_inputs
from skyfacet.data.sky import Pointing
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    DamagedError,
    MissingObjectError,
    NotFoundError,
    UnreadableError,
)
from skyfacet.state.chunks import objects as chunk_objects
from skyfacet.state.cluster.nodes import cluster_time
from skyfacet.state.records import (
    BATCH,
    NEARLY_COMPLETE,
    Agenda,
    LivePassProgress,
    Observation,
    QueueEntry,
    QueueState,
    Run,
    RunState,
    Step,
    decode,
    decode_readable_entries,
    encode,
)
from skyfacet.state.runs.keys import (
    document_ref,
    folder,
    folders_of,
    keys_after_end,
    receipt_key,
    step_key,
    use_key,
    write_document,
)
from skyfacet.state.runs.reading import ACTIVE, require_run_entry
from skyfacet.state.runs.results import RunResults, count_mismatches
from skyfacet.state.upkeep.intents import abandon_late_objects, intent_key
from skyfacet.store import (
    Ref,
    find_missing,
    write,
)

__all__ = [
    "ACTIVE",
    "Refusal",
    "Runs",
    "Submission",
    "abandonment",
    "bytes_written",
    "catalog_changes_for",
    "count_mismatches",
    "document_ref",
    "folder",
    "folders_in_use",
    "folders_of",
    "is_lost_to_restore",
    "keys_after_end",
    "knows_of_restore",
    "receipt_key",
    "step_key",
    "use_key",
    "with_final_state",
    "write_document",
]

T = TypeVar("T")

LARGEST_RECORD = 3 * LARGEST_COMMIT // 8
"""The most bytes in a run's record. Its last commit holds it twice, and must leave room to grow."""

_NO_VERSION = 2**62
_STOCK_COMMIT = 3 * 2**19  # what an etcd takes whose limit has not been raised
_CHECKPOINT_BYTES = 600
_RESTORED = (
    "was restored from a backup, so this run may have been shown further on, or as ended: what it "
    "did after the backup is not known, and is done again."
)
_UNREADABLE = "The record of this run could not be read."


def bytes_written(run: Run) -> int:
    """Estimate what the results that a run has stored so far count for."""
    share = run.step_progress if run.agenda.filled is None else run.agenda.filled
    by_receipts = 0.0 if run.step.manifest else share * run.step.receipted_bytes
    return run.agenda.held_bytes + round(by_receipts)


def without_batch_images(run: Run) -> Run:
    """Return a record that neither names the images of any batches, nor counts them as written."""
    batches = tuple(step.name for step in run.steps if step.kind == BATCH and step.manifest)
    if not batches:
        return run
    expired = tuple(dict.fromkeys((*run.agenda.expired, *batches)))
    return replace(run, agenda=replace(run.agenda, expired=expired, held_bytes=0))


def with_final_state(run: Run, state: RunState, now: float | None = None) -> Run:
    """Return the record in a final state. It now counts for only what it has stored."""
    run = run if state == "complete" else without_batch_images(run)
    run = replace(run, state=state, finished=now or time.time(), stored_bytes=bytes_written(run))
    keeps_receipts = run.kind != "regroup" and run.saved_progress > 0  # see `Runs.sweep`
    return replace(
        run, checkpoints={}, held=None, paused=False, receipts=run.receipts * keeps_receipts
    )


def is_lost_to_restore(run: Run, key: str) -> bool:
    """Tell whether a missing object is one of the run's own, which a restore has left behind."""
    return knows_of_restore(run) and key.startswith(folder(run.id))


def knows_of_restore(run: Run) -> bool:
    return any(each.endswith(_RESTORED) for each in run.warnings)


def catalog_changes_for(run: Run) -> tuple[dict[str, bytes], list[str]]:
    """Return the catalog keys to put and to delete, in one commit, to save `run`'s record.

    Its earlier steps are not among them, because each has been put under its own key.
    """
    abandoned = replace(run.agenda.abandoned, steps=())
    agenda = replace(run.agenda, steps=(run.step,), abandoned=abandoned)
    put = {f"runs/{run.id}": encode(replace(run, agenda=agenda))}
    if run.state in ACTIVE:
        return put, []
    return put | {f"sweep/{run.id}": b""}, [f"queue/{run.id}", f"live/{run.id}"]


@dataclass(frozen=True)
class Submission:
    """A new run, with the objects that must be stored before it is queued."""

    run: Run
    ticket: QueueEntry
    documents: dict[Ref, bytes]
    max_facets: int
    least_bytes: int = 0  # in the store, which it needs however early it ends

    @property
    def document_bytes(self) -> int:
        return sum(ref.size for ref in self.documents)

    def require_room_to_grow(self, catalog: Catalog) -> None:
        """Raise if the run's record could grow too large for one commit to the catalog.

        Such a run could be neither ended nor cancelled.

        No step can be larger than the workflow that it comes from.
        """
        size = len(encode(self.run)) + self.run.workflow.size + self.max_facets * _CHECKPOINT_BYTES
        if size > LARGEST_RECORD:
            raise BadInputError(
                "This run has too many parts: share its observations, sub-bands or cycles between "
                "several runs, or simplify its selection."
            )
        if (largest := size * LARGEST_COMMIT // LARGEST_RECORD) > _STOCK_COMMIT:
            key = f"runs/{self.run.id}"  # A commit that cannot succeed shows a site's own limit.
            catalog.commit({key: _NO_VERSION}, {key: bytes(largest)})


@dataclass(frozen=True)
class Refusal:
    """Why a queued run cannot be planned. It waits if that `may_pass`, and otherwise fails."""

    sentence: str
    may_pass: bool


def abandonment(observation: Observation) -> str:
    """Return the error of a run that followed this ingest, which has been abandoned."""
    return (
        f"The ingest of {observation.name} was abandoned, so this run has no result: "
        "begin the ingest again, and submit a new run."
    )


def folders_in_use(run: Run | None, ticket: QueueEntry | None) -> set[str]:
    """Return the folders that must not be deleted, given what can be read of a run's records.

    Its ticket has those that its plan reads. But it may be planned again, from its request. And
    for as long as its predicted chunks are kept, they are read with its observation's sampling.
    """
    folders = set(ticket.needs or ()) if ticket else set()
    if run and ticket:
        folders |= folders_named(run)
    return folders | folders_of(run.observation) if run and has_prediction(run) else folders


def folders_named(run: Run) -> set[str]:
    """Return the folders of the models and the runs that a run's request names."""
    named = named_inputs(run.provenance.settings)
    return {f"{kind}/{id}/" for kind in ("models", "runs") for id in named}


def has_prediction(run: Run) -> bool:
    """Return whether a run has begun to predict. That is a predict's last step, if not its only."""
    return "visibilities" in run.step.makes


def is_following(run: Run) -> bool:
    return run.state in ACTIVE and run.observation.state == "open"


def decode_ticket(entry: Entry) -> QueueEntry:
    ticket = _decode_or(QueueEntry(), entry)
    return ticket if ticket.accepted else replace(ticket, accepted=entry.version)


def decode_live_progress(entry: Entry | None) -> LivePassProgress | None:
    """Decode a run's live progress, or return None if it is absent or unreadable."""
    with suppress(UnreadableError):
        return decode(LivePassProgress, entry.value) if entry else None
    return None


def _decode_queue_state(entry: Entry | None) -> QueueState:
    return _decode_or(QueueState(), entry)


def _decode_or(default: T, entry: Entry | None) -> T:
    """Decode a record of the type of `default`, which stands in if it is absent or unreadable."""
    with suppress(UnreadableError):
        return decode(type(default), entry.value) if entry else default
    return default


@dataclass(frozen=True)
class _RunOwner:
    owner: str


def _placeholder_run(id: str, entry: Entry, ticket: Entry | None) -> Run:
    """Build a stand-in for a run's unreadable record, with just enough to cancel or delete it."""
    owner = _decode_or(_RunOwner(_decode_or(QueueEntry(), ticket).owner), entry).owner
    observation = Observation("unknown", "unknown", owner, Pointing(0.0, 0.0, 1.0, 1.0), "")
    unknown = Ref(f"{folder(id)}unknown", 0, "")
    agenda = Agenda((Step("image", "image", observation, unknown, {}),))
    run = Run(id, owner, "invert", observation, 0.0, unknown, agenda, error=_UNREADABLE)
    return run if ticket else replace(run, state="failed")


class Runs(RunResults):
    """The runs in the catalog: submitting, changing, cancelling and listing them."""

    def submit(
        self, submission: Submission, also: Callable[[], Change] = lambda: ({}, {}, [])
    ) -> Run:
        """Queue a run, durably. Submitting the same id again returns the run as it now stands.

        `also` is called before each try, and gives a change that belongs in the same commit.
        """
        new = replace(submission.run, submitted=time.time())
        needs = folders_in_use(new, submission.ticket)
        id, observation = new.id, new.observation
        is_ready = observation.state == "sealed" and not new.lacks_plan
        ticket = replace(submission.ticket, only_waits=is_ready)
        if observation.state != "sealed" and not new.awaits_ingest:
            raise ConflictError(f"Observation {observation.name} is incomplete: finish its ingest.")
        intent, is_stored = intent_key(folder(id)), False
        free = dict.fromkeys([f"runs/{id}", f"deleted/{folder(id)}"], ABSENT)
        while self.catalog.get(f"runs/{id}") is None:
            expect = self._submission_preconditions(id, needs) | free
            submission.require_room_to_grow(self.catalog)
            more = also()
            if not is_stored:  # after the checks, so that a refusal leaves nothing
                if self.catalog.commit(free, {intent: b""}) is None:
                    continue
                for ref, document in submission.documents.items():
                    write(self.store, ref.key, document)
                is_stored = True
            put = catalog_changes_for(new)[0] | {f"queue/{id}": encode(ticket)}
            put |= dict.fromkeys(map(use_key, needs), b"")
            if self.catalog.commit(expect | more[0], put | more[1], [intent, *more[2]]):
                return new
            abandon_late_objects(self.catalog, [intent, *more[2]])
        run = self.get(id)
        if (run.owner, run.kind, run.observation.id) != (new.owner, new.kind, observation.id):
            raise ConflictError(f"Another run has the id {id}: submit this one under a new id.")
        return run

    def _submission_preconditions(self, id: str, needs: set[str]) -> dict[str, int]:
        """Return the versions that a submission's commit must expect: see `deletion`.

        They ensure that the run's id is free, and that none of its inputs has been deleted.
        """
        taken = [f"deleted/{folder(id)}", f"claims/{id}"]
        gone = [f"deleted/{place}" for place in needs]
        found = get_all(self.catalog, ["deletions", *taken, *gone])  # `deletions` must be first
        deletions = found.get("deletions")
        if found.keys() & taken:
            raise ConflictError(f"The id {id} is a model's or a deleted run's: choose a new id.")
        if found.keys() & gone:
            raise ConflictError("The run's observation or model has been deleted: name another.")
        return {f"claims/{id}": ABSENT, "deletions": deletions.version if deletions else ABSENT}

    def amend(self, id: str, **wishes: Any) -> Run:
        """Pause or resume a run, or change its priority. The run keeps its place."""
        while True:
            run, version = self.versioned(id)
            if run.state not in ACTIVE:
                raise ConflictError(f"Run {id} can no longer be changed: it is {run.state}.")
            if entry := self.catalog.get(f"queue/{id}"):
                run, ticket = replace(run, **wishes), replace(decode_ticket(entry), **wishes)
                put = catalog_changes_for(run)[0] | {f"queue/{id}": encode(ticket)}
                if self.catalog.commit({f"runs/{id}": version}, put) is not None:
                    return run

    def lacks_objects(self, run: Run) -> bool:
        """Whether a run's record names objects that are gone, other than checkpoints.

        A run goes on after the catalog's backup, and may delete them before they can be copied.
        """
        return self._lacks_any(partial(self.needed_objects, replace(run, checkpoints={})))

    def lost_steps(self, run: Run) -> tuple[int, ...]:
        """Return the numbers of the steps, among all that a run has finished, that lack objects."""
        lost = run.agenda.abandoned.lost
        numbers = (each for each in range(run.agenda.step_number) if each not in lost)
        for number, step in zip(numbers, run.steps_ever, strict=False):
            lost += (number,) * self._lacks_any(partial(self._artifacts, run, step))
        return lost

    def _lacks_any(self, named: Callable[[], Iterable[Ref]]) -> bool:
        try:
            return bool(find_missing(self.store, (ref.key for ref in named())))
        except MissingObjectError:
            return True

    def warn_of_restore(self, what: str = "catalog") -> None:
        """Tell every run in the queue that the catalog, or the store, has gone back to a backup.

        Nobody knows what progress it has reported since, so it reports none until it has ended.
        """
        for id in self.waiting():
            with suppress(NotFoundError, DamagedError):
                run, version = self.versioned(id)
                while run.state in ACTIVE and not knows_of_restore(run):
                    warned = replace(
                        run,
                        warnings=(*run.warnings, RunWarning("restored", f"The {what} {_RESTORED}")),
                        progress=NEARLY_COMPLETE,
                        lost_progress=NEARLY_COMPLETE - run.saved_progress,
                    )
                    self.catalog.commit({f"runs/{id}": version}, catalog_changes_for(warned)[0])
                    run, version = self.versioned(id)

    def cancel(self, id: str) -> Run:
        """Cancel a run. This changes the record's version, so no commit under way can follow it."""
        while True:
            run, version = self.versioned_or_placeholder(id)
            if run.state == "cancelled":
                return run
            if run.state not in ACTIVE:
                raise ConflictError(f"Run {id} cannot be cancelled: its state is {run.state}.")
            run = with_final_state(run, "cancelled", cluster_time(self.catalog))
            put, delete = catalog_changes_for(run)
            if run.error == _UNREADABLE:  # a sweep would take all its results for orphans
                del put[f"sweep/{id}"]
            if self.catalog.commit({f"runs/{id}": version}, put, delete) is not None:
                return run

    def fail_followers(self, abandoned: Observation) -> None:
        """Fail every run that follows this ingest, whatever it is doing, and even if paused."""

        def failed(run: Run) -> Run:
            ended = with_final_state(run, "failed", cluster_time(self.catalog))
            return replace(ended, error=abandonment(abandoned))

        for run in self.followers(abandoned):
            self.change_follower(run.id, failed)

    def followers(self, observation: Observation) -> list[Run]:
        """List the runs that follow this ingest, and have yet to see its seal."""
        found = []
        for id, ticket in self.tickets().items():
            if chunk_objects.folder(observation.id) in (ticket.needs or ()):
                with suppress(NotFoundError, UnreadableError):
                    found.append(self.get(id))
        return list(filter(is_following, found))

    def change_follower(self, id: str, change: Callable[[Run], Run]) -> None:
        """Commit a change to a run's record, unless the run has ended or seen its seal."""
        with suppress(NotFoundError, UnreadableError):
            run, version = self.versioned(id)
            while is_following(run) and (changed := change(run)) != run:
                self.catalog.commit({f"runs/{id}": version}, *catalog_changes_for(changed))
                run, version = self.versioned(id)

    def versioned_or_placeholder(self, id: str) -> tuple[Run, int]:
        """Return a run and its version, with a placeholder if its record is unreadable.

        Only for ending a run.
        """
        found = self.catalog.get_many([f"runs/{id}", f"queue/{id}"])
        entry = require_run_entry(id, found.get(f"runs/{id}"))
        try:
            return self.decode(entry.value), entry.version
        except UnreadableError:
            return _placeholder_run(id, entry, found.get(f"queue/{id}")), entry.version

    def read_run_progress_and_queue(
        self, id: str
    ) -> tuple[Run, LivePassProgress | None, QueueState]:
        """Return a run, its live progress and the state of the queue, in one read of
        the catalog.
        """
        keys = f"runs/{id}", f"live/{id}", "standing"
        run, live, standing = map(self.catalog.get_many(keys).get, keys)
        return (
            self.decode(require_run_entry(id, run).value),
            decode_live_progress(live),
            _decode_queue_state(standing),
        )

    def all(self) -> list[Run]:
        """List every run, oldest first."""
        records, steps = self.catalog.scan("runs/"), self.catalog.scan("steps/")
        runs = decode_readable_entries(records, lambda data: self.decode(data, steps)).values()
        return sorted(runs, key=lambda run: run.submitted)

    def waiting(self) -> list[str]:
        """List the ids of queued and running runs, in the order that they were accepted."""
        return list(self.tickets())

    def tickets(self) -> dict[str, QueueEntry]:
        """Return the queue entries of queued and running runs, by id, in order of acceptance."""
        entries = self.catalog.scan("queue/").items()
        tickets = [(key.removeprefix("queue/"), decode_ticket(entry)) for key, entry in entries]
        return dict(sorted(tickets, key=lambda each: each[1].accepted))

    def tickets_of(self, ids: Iterable[str]) -> dict[str, QueueEntry]:
        """Return the queue entries of those of these runs that have not ended."""
        entries = get_all(self.catalog, [f"queue/{id}" for id in ids]).items()
        return {key.removeprefix("queue/"): decode_ticket(entry) for key, entry in entries}

    def changed_ticket(self, id: str, **changes: Any) -> dict[str, bytes]:
        """Return a queued run's new ticket, for a commit that expects the run's version."""
        entry = self.catalog.get(key := f"queue/{id}")
        return {key: encode(replace(decode_ticket(entry), **changes))} if entry else {}

    def queued(self) -> list[Run]:
        """List the runs in the queue. Some may have ended by the time that they are read."""
        return self.readable(self.waiting())

    def readable(self, ids: Iterable[str]) -> list[Run]:
        """List those of these runs that exist and can be read."""
        records = get_all(self.catalog, [f"runs/{id}" for id in ids])
        return list(decode_readable_entries(records, self.decode).values())

    def standing(self) -> QueueState:
        return _decode_queue_state(self.catalog.get("standing"))

    def live(self, id: str) -> LivePassProgress | None:
        return decode_live_progress(self.catalog.get(f"live/{id}"))

    def lives(self, ids: Iterable[str]) -> dict[str, LivePassProgress]:
        """Return the live progress of those of these runs that have any, by id."""
        entries = get_all(self.catalog, [f"live/{id}" for id in ids]).items()
        found = {key.removeprefix("live/"): decode_live_progress(each) for key, each in entries}
        return {id: live for id, live in found.items() if live}
