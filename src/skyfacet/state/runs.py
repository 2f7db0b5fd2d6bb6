"""Submitting and cancelling runs, and reading their results, in the catalog and the store.

What the coordinator writes while a run goes on is in `commits`.
"""

import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from typing import Any, TypeVar

import msgspec

from skyfacet.catalog import ABSENT, LARGEST_COMMIT, Catalog, Change, Entry, delete_all, get_all
from skyfacet.data.chunks import Sampling, Tally
from skyfacet.data.planes import PlaneNames, PlaneProduct
from skyfacet.data.sky import Pointing
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    DamagedError,
    NotFoundError,
    UnreadableError,
)
from skyfacet.planning import Plan
from skyfacet.planning.plan import HEADER_BYTES
from skyfacet.state import chunk_objects, migration
from skyfacet.state.artifacts import Manifest, Receipt, refs_in
from skyfacet.state.chunk_objects import StoredChunk
from skyfacet.state.intents import intent_key
from skyfacet.state.nodes import cluster_time
from skyfacet.state.observations import Observations
from skyfacet.state.planes import (
    MEANS,
    PLANES,
    PlaneRecord,
    plane_objects,
    plane_problems,
    read_plane,
)
from skyfacet.state.predictions import PredictedChunks, indexed_objects, read_index
from skyfacet.state.records import (
    BATCH,
    EARLIER,
    VISIBILITY_BYTES,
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
from skyfacet.state.regrouping import sorted_chunks
from skyfacet.state.views import open_source
from skyfacet.store import (
    Ref,
    Store,
    checksum,
    damage_to,
    delete_many,
    find_damage,
    read,
    read_unchecked,
    write,
)

T = TypeVar("T")

ACTIVE: tuple[RunState, ...] = ("queued", "running")
"""The states of a run that has not ended. In any other, its record and receipts never change
again."""

RECENT = 100
"""The number of ended runs in a quick listing. Twice as many are kept, as some are deleted."""

LARGEST_RECORD = 3 * LARGEST_COMMIT // 8
"""The most bytes in a run's record. Its last commit holds it twice, and must leave room to grow."""

_CHECKPOINT_BYTES = 600
_RESTORED = (
    "was restored from a backup, so this run may have been shown further on, or as ended: what it "
    "did after the backup is not known, and is done again."
)
_UNREADABLE = "The record of this run could not be read."


def folder(run_id: str) -> str:
    """Return the prefix of the keys of everything that a run writes to the store."""
    return f"runs/{run_id}/"


def folders_of(*needs: Observation | Ref) -> set[str]:
    """Return the folders of the observations, uploads and runs that hold these things."""
    folders = set()
    for need in needs:
        if isinstance(need, Ref):
            folders.add("/".join([*need.key.split("/")[:2], ""]))
        else:
            folders |= {chunk_objects.folder(each.id) for each in need.members or [need]}
    return folders


def use_key(place: str) -> str:
    """Return the catalog key that a new run rewrites to show that it needs this folder.

    There are only 16, to fit in any commit.
    """
    return f"used/{checksum(place.encode())[0]}"


def keys_after_end(run_id: str) -> list[str]:
    """Return catalog keys of which one exists from a run's end until it has been cleared up."""
    return [f"sweep/{run_id}", f"deleted/{folder(run_id)}"]


def receipt_key(run_id: str, step: str, unit: int) -> str:
    return f"predicted/{run_id}/{step}/{unit:09d}"


def step_key(run_id: str, number: int) -> str:
    return f"steps/{run_id}/{number:06d}"


def document_ref(run_id: str, name: str, data: bytes) -> Ref:
    """Return where a run keeps a plan, a manifest or the like. The key depends on the content."""
    digest = checksum(data)
    return Ref(f"{folder(run_id)}{name}-{digest}", len(data), digest)


def write_document(store: Store, run_id: str, name: str, data: bytes) -> Ref:
    return write(store, document_ref(run_id, name, data).key, data)


def bytes_written(run: Run) -> int:
    """Return what the results that a run has stored so far count for."""
    held = run.agenda.held_bytes
    if "visibilities" in run.step.makes and not run.step.manifest:  # its chunks stay readable
        held += round(run.step_progress * VISIBILITY_BYTES * run.observation.accepted.visibilities)
    names = run.agenda.planes
    if names and names.products and run.step.kind == PLANES and not run.step.manifest:
        pixels = run.provenance.settings["image"]["size"] ** 2 * names.count * len(names.products)
        held += round(run.step_progress * 4 * pixels)  # and so do its finished planes
    return held


def with_final_state(run: Run, state: RunState, now: float | None = None) -> Run:
    """Return the record in a final state. It now counts for only what it has stored."""
    batches = tuple(step.name for step in run.steps if step.kind == BATCH and step.manifest)
    if batches and state != "complete":
        expired = tuple(dict.fromkeys((*run.agenda.expired, *batches)))
        run = replace(run, agenda=replace(run.agenda, expired=expired, held_bytes=0))
    run = replace(run, state=state, finished=now or time.time(), stored_bytes=bytes_written(run))
    keeps_receipts = run.kind != "regroup" and run.progress > 0  # see `Runs.sweep`
    return replace(
        run, checkpoints={}, held=None, paused=False, receipts=run.receipts * keeps_receipts
    )


def is_lost_to_restore(run: Run, key: str) -> bool:
    """Tell whether a missing object is one of the run's own, which a restore has left behind."""
    return _knows_of_restore(run) and key.startswith(folder(run.id))


def _knows_of_restore(run: Run) -> bool:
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
    put |= {f"sweep/{run.id}": b"", f"recent/{run.id}": put[f"runs/{run.id}"]}
    return put, [f"queue/{run.id}", f"live/{run.id}"]


def count_mismatches(step: Step, manifest: Manifest) -> list[str]:
    """List the ways in which a manifest fails to show that every chunk was counted exactly once."""
    by_facet = "visibilities" not in step.makes

    def counts(tally: Tally) -> str:
        weights = f" of weight {tally.weight_sum}" if by_facet else ""
        return f"{tally.chunks} chunks with {tally.visibilities} visibilities{weights}"

    return [
        f"{f'Facet {index}' if by_facet else 'The pass'} counted {counts(tally)}, "
        f"but ingest accepted {counts(manifest.accepted)}."
        for index, tally in enumerate(manifest.counted)
        if counts(tally) != counts(manifest.accepted)
    ]


@dataclass(frozen=True)
class Submission:
    """A new run, with the objects that must be stored before it is queued."""

    run: Run
    ticket: QueueEntry
    documents: dict[Ref, bytes]
    max_facets: int

    def require_room_to_grow(self) -> None:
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


def _no_result(run: Run) -> ConflictError:
    state = "paused" if run.paused else run.state
    return ConflictError(f"Run {run.id} has no result: its state is {state}.")


def _decode_ticket(entry: Entry) -> QueueEntry:
    ticket = _decode_or(QueueEntry(), entry)
    return ticket if ticket.accepted else replace(ticket, accepted=entry.version)


def _require_run_entry(id: str, entry: Entry | None) -> Entry:
    if entry is None:
        raise NotFoundError(f"There is no run {id}: `skyfacet runs` lists them.")
    return entry


def _decode_live_progress(entry: Entry | None) -> LivePassProgress | None:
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


class _StepsGoneError(NotFoundError, UnreadableError):
    """The run was deleted just after its record had been read."""


def _decode_steps(entries: Mapping[str, Entry], id: str, numbers: range) -> tuple[Step, ...]:
    keys = [step_key(id, number) for number in numbers]
    if not all(key in entries for key in keys):
        raise _StepsGoneError(f"There is no run {id}: `skyfacet runs` lists them.")
    return tuple(decode(Step, entries[key].value) for key in keys)


def _with_abandoned_renamed(agenda: Agenda) -> Agenda:
    """Give each abandoned step a name of its own, however often the run has begun again."""
    if not agenda.abandoned.steps:
        return agenda
    steps = dict[str, Step]()
    for step in reversed(agenda.abandoned.steps):
        name = EARLIER + step.name
        while name in steps:
            name = EARLIER + name
        steps[name] = replace(step, name=name)
    abandoned = replace(agenda.abandoned, steps=tuple(reversed(steps.values())))
    return replace(agenda, abandoned=abandoned)


class Runs:
    """The runs in the catalog: submitting, changing and cancelling them, and reading
    their results.
    """

    def __init__(self, catalog: Catalog, store: Store) -> None:
        self.catalog = catalog
        self.store = store
        self._predicted_chunks = lru_cache(maxsize=8)(self._read_predicted_chunks)
        self._chunk_index = lru_cache(64)(partial(read_index, store))
        self._decode_queued = lru_cache(maxsize=4 * RECENT)(self.decode)  # most of them only wait
        self._earlier_steps = lru_cache(maxsize=4 * RECENT)(self._read_earlier_steps)
        self._lately_ended: dict[str, Run] = {}

    def submit(
        self, submission: Submission, also: Callable[[], Change] = lambda: ({}, {}, [])
    ) -> Run:
        """Queue a run, durably. Submitting the same id again returns the run as it now stands.

        `also` is called before each try, and gives a change that belongs in the same commit.
        """
        new = replace(submission.run, submitted=time.time())
        needs = set(submission.ticket.needs or ())
        id, observation = new.id, new.observation
        if observation.state != "sealed" and not new.awaits_ingest:
            raise ConflictError(f"Observation {observation.name} is incomplete: finish its ingest.")
        intent, is_stored = intent_key(folder(id)), False
        free = dict.fromkeys([f"runs/{id}", f"deleted/{folder(id)}"], ABSENT)
        while self.catalog.get(f"runs/{id}") is None:
            expect = self._submission_preconditions(id, needs) | free
            submission.require_room_to_grow()
            more = also()
            if not is_stored:  # after the checks, so that a refusal leaves nothing
                if self.catalog.commit(free, {intent: b""}) is None:
                    continue
                for ref, document in submission.documents.items():
                    write(self.store, ref.key, document)
                is_stored = True
            put = catalog_changes_for(new)[0] | {f"queue/{id}": encode(submission.ticket)}
            put |= dict.fromkeys(map(use_key, needs), b"")
            if self.catalog.commit(expect | more[0], put | more[1], [intent, *more[2]]):
                return new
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
                run, ticket = replace(run, **wishes), replace(_decode_ticket(entry), **wishes)
                put = catalog_changes_for(run)[0] | {f"queue/{id}": encode(ticket)}
                if self.catalog.commit({f"runs/{id}": version}, put) is not None:
                    return run

    def warn_of_restore(self, what: str = "catalog") -> None:
        """Tell every run in the queue that the catalog, or the store, has gone back to a backup."""
        for id in self.waiting():
            with suppress(NotFoundError, DamagedError):
                run, version = self.versioned(id)
                while run.state in ACTIVE and not _knows_of_restore(run):
                    warned = replace(run, warnings=(*run.warnings, f"The {what} {_RESTORED}"))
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
        for id, ticket in self.tickets().items():
            if chunk_objects.folder(abandoned.id) not in (ticket.needs or ()):
                continue
            with suppress(NotFoundError, UnreadableError):
                run, version = self.versioned(id)
                while run.state in ACTIVE and run.observation.state == "open":
                    failed = with_final_state(run, "failed", cluster_time(self.catalog))
                    failed = replace(failed, error=abandonment(abandoned))
                    self.catalog.commit({f"runs/{id}": version}, *catalog_changes_for(failed))
                    run, version = self.versioned(id)

    def get(self, id: str) -> Run:
        return self.versioned(id)[0]

    def complete(self, id: str) -> Run:
        """Return a run whose results another run wants to use, or raise if it is not complete."""
        run = self.get(id)
        if run.state != "complete":
            raise _no_result(run)
        return run

    def versioned(self, id: str) -> tuple[Run, int]:
        entry = _require_run_entry(id, self.catalog.get(f"runs/{id}"))
        return self.decode(entry.value), entry.version

    def decode(self, record: bytes, steps: Mapping[str, Entry] | None = None) -> Run:
        """Decode a run's record, and add its earlier steps from the catalog or from `steps`."""
        run = migration.with_request_renamed(decode(Run, record))
        agenda, count = run.agenda, run.agenda.abandoned.count
        if numbers := range(agenda.step_number - bool(run.step.manifest)):
            read = self._earlier_steps if steps is None else partial(_decode_steps, steps)
            found = read(run.id, numbers)
            abandoned = replace(agenda.abandoned, steps=found[:count])
            agenda = replace(agenda, steps=(*found[count:], run.step), abandoned=abandoned)
        return replace(run, agenda=_with_abandoned_renamed(migration.with_sample_named(agenda)))

    def _read_earlier_steps(self, id: str, numbers: range) -> tuple[Step, ...]:
        """Read a run's finished steps from the catalog.

        They can be cached, because they never change and an id is never used again.
        """
        return _decode_steps(self.catalog.scan(f"steps/{id}/"), id, numbers)

    def versioned_or_placeholder(self, id: str) -> tuple[Run, int]:
        """Return a run and its version, with a placeholder if its record is unreadable.

        Only for ending a run.
        """
        found = self.catalog.get_many([f"runs/{id}", f"queue/{id}"])
        entry = _require_run_entry(id, found.get(f"runs/{id}"))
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
            self.decode(_require_run_entry(id, run).value),
            _decode_live_progress(live),
            _decode_queue_state(standing),
        )

    def all(self) -> list[Run]:
        """List every run, oldest first."""
        records, steps = self.catalog.scan("runs/"), self.catalog.scan("steps/")
        runs = decode_readable_entries(records, lambda data: self.decode(data, steps)).values()
        return sorted(runs, key=lambda run: run.submitted)

    def without_earlier_steps(self) -> list[Run]:
        """List every run's own record, which has only its latest step, and so is quick to read."""
        records = self.catalog.scan("runs/")
        return list(decode_readable_entries(records, partial(decode, Run)).values())

    def waiting(self) -> list[str]:
        """List the ids of queued and running runs, in the order that they were accepted."""
        return list(self.tickets())

    def tickets(self) -> dict[str, QueueEntry]:
        """Return the queue entries of queued and running runs, by id, in order of acceptance."""
        entries = self.catalog.scan("queue/").items()
        tickets = [(key.removeprefix("queue/"), _decode_ticket(entry)) for key, entry in entries]
        return dict(sorted(tickets, key=lambda each: each[1].accepted))

    def ticket_with_effort(self, id: str, effort: float | None) -> dict[str, bytes]:
        """Return a queued run's new ticket, for a commit that expects the run's version."""
        entry = self.catalog.get(key := f"queue/{id}")
        return {key: encode(replace(_decode_ticket(entry), effort=effort))} if entry else {}

    def queued(self) -> list[Run]:
        """List the runs in the queue. Some may have ended by the time that they are read."""
        records = get_all(self.catalog, [f"runs/{id}" for id in self.waiting()])
        return list(decode_readable_entries(records, self._decode_queued).values())

    def recent(self) -> list[Run]:
        """List the active runs and the last few to end, oldest first, without reading all runs."""
        # The queue first, so that a run which ends meanwhile is not missed.
        runs = {run.id: run for run in self.queued()}
        if len(copies := self._recently_ended_keys()) >= RECENT:
            latest = self._ended(copies[-RECENT:])
        else:  # the history is short, or is older than the copies
            latest = [run for run in self.all() if run.state not in ACTIVE][-RECENT:]
        runs |= {run.id: run for run in latest}
        return sorted(runs.values(), key=lambda run: run.submitted)

    def _recently_ended_keys(self) -> list[str]:
        """List the catalog keys of the runs that ended recently, in the order that they ended."""
        versions = self.catalog.versions("recent/")
        return sorted(versions, key=versions.__getitem__)

    def _ended(self, copies: list[str]) -> list[Run]:
        """Fetch the records of recently ended runs, caching them because they never change."""
        known = self._lately_ended
        new = get_all(self.catalog, [key for key in copies if key not in known])
        known = known | decode_readable_entries(new, self.decode)
        self._lately_ended = kept = {key: known[key] for key in copies if key in known}
        return list(kept.values())

    def trim_recent(self) -> None:
        delete_all(self.catalog, self._recently_ended_keys()[: -2 * RECENT])

    def standing(self) -> QueueState:
        return _decode_queue_state(self.catalog.get("standing"))

    def live(self, id: str) -> LivePassProgress | None:
        return _decode_live_progress(self.catalog.get(f"live/{id}"))

    def plan(self, run: Run, step: Step | None = None) -> Plan:
        """Read the plan of a step, by default the one under way."""
        return Plan.decode(bytes(read(self.store, (step or run.step).plan)))

    def plan_header(self, run: Run) -> Plan:
        """Read the present step's layout and memory, and not its units, which may be many."""
        ref = run.step.plan
        with suppress(DamagedError):
            start = read_unchecked(self.store, ref.key, 0, min(ref.size, HEADER_BYTES))
            if header := Plan.decode_header(bytes(start)):
                return header
        return self.plan(run)  # which names the damage

    def manifest(self, run: Run, product: str = "image") -> Manifest:
        """Read a finished step's manifest, with its image from the plane that `product` names.

        See `Run.products`. The first plane comes with the others behind it.
        """
        name, _, plane = run.resolve_product(product).partition(":")
        cube = run.agenda.planes
        if cube and cube.products and all(name != each.name for each in run.all_steps):
            return self._plane_manifest(run, cube, product)
        planes = {each.name: 1 for each in run.agenda.forecast}
        planes |= {each.name: each.planes for each in run.steps_ever}
        if plane not in ("", *map(str, range(planes.get(name, 0)))) or name not in planes:
            names = ", ".join(each.name for each in run.all_steps if each.kind != "density")
            raise NotFoundError(f"Run {run.id} has no product {product}: choose from {names}.")
        manifest = self._manifest(run, name)
        if manifest.image and int(plane or 0):
            return replace(manifest, image=manifest.image.plane(int(plane)))
        return manifest

    def _plane_manifest(self, run: Run, names: PlaneNames, product: str) -> Manifest:
        """Read the manifest of one image of a cube, which it has once its plane has a receipt."""
        if (wanted := names.find(run.resolve_product(product).removesuffix(":0"))) is None:
            first, last = (PlaneProduct(each, names.products[-1]) for each in (0, names.count - 1))
            raise NotFoundError(
                f"Run {run.id} has no product {product}: "
                f"choose one such as {names.name(first)} to {names.name(last)}."
            )
        return self.plane(run, wanted.plane, wanted.is_mean).images[wanted.product]

    def plane(self, run: Run, number: int, is_mean: bool = False) -> PlaneRecord:
        """Read the record of one plane or mean of a cube, or raise if it has no receipt."""
        steps = [each for each in run.steps if each.kind == (MEANS if is_mean else PLANES)]
        for step in steps[-1:] if is_mean else steps:  # a mean may have been made again
            entry = self.catalog.get(receipt_key(run.id, step.name, number))
            if entry and (record := decode(Receipt, entry.value).index):
                return read_plane(self.store, record)
        raise _no_result(run)

    def finished_planes(self, run: Run) -> list[int]:
        """List the planes of a cube that can be read so far."""
        steps = (each for each in run.steps if each.kind == PLANES)
        return sorted(unit for s in steps for unit, each in self.receipts(run, s) if each.index)

    def _manifest(self, run: Run, step: str) -> Manifest:
        if (ref := run.result_of(step)) is None:
            raise _no_result(run)
        manifest = decode(Manifest, read(self.store, ref))
        return replace(manifest, image=None) if run.has_expired(step) else manifest

    def predicting_step(self, run: Run) -> Step:
        """Return the run's latest step that makes visibilities."""
        for step in reversed(run.steps):
            if "visibilities" in step.makes:
                return step
        raise NotFoundError(f"Run {run.id} made no visibilities: export it with -o or --gains.")

    def receipts(self, run: Run, step: Step | None = None) -> Iterator[tuple[int, Receipt]]:
        """Yield the number and receipt of each committed unit of a step, by default the latest."""
        prefix = f"predicted/{run.id}/{(step or run.step).name}/"
        for key, entry in self.catalog.scan(prefix).items():
            yield int(key.removeprefix(prefix)), decode(Receipt, entry.value)

    def predicted(self, run: Run) -> list[int]:
        """List the indices of the predicted chunks that can be read so far."""
        step = self.predicting_step(run)
        units = [unit for unit, _ in self.receipts(run, step)]
        return self._predicted_chunks(step.plan).complete(units) if units else []

    def predicted_chunk(self, run: Run, index: int) -> memoryview | None:
        """Read a predicted chunk as complex64 [row, channel], or return None if it is not written
        yet.
        """
        step = self.predicting_step(run)
        if run.provisional and 0 <= index < run.observation.accepted.chunks:
            return None
        chunks = self._predicted_chunks(step.plan)
        if not 0 <= index < len(chunks):
            last = run.observation.accepted.chunks - 1
            raise NotFoundError(f"Run {run.id} has chunks 0 to {last}, not {index}.")
        keys = {unit: receipt_key(run.id, step.name, unit) for unit in chunks.units(index)}
        entries = get_all(self.catalog, list(keys.values()))
        if len(entries) < len(keys):
            return None
        refs = {unit: decode(Receipt, entries[key].value).index for unit, key in keys.items()}
        indices = {unit: self._chunk_index(ref) for unit, ref in refs.items()}

        def coordinates() -> Sampling:
            return open_source(self.store, step.observation).sampling(index)

        return chunks.read(self.store, index, indices, coordinates)

    def verify(self, run: Run) -> list[str]:
        """Read every result back, and check the counts. Returns a sentence for each problem."""
        found = {step.name: list(self._verify(run, step)) for step in run.steps_ever}
        now = self.get(run.id)  # what was deleted or has expired meanwhile is not damaged
        for step in now.steps:
            if now.has_expired(step.name) and found.get(step.name):
                found[step.name] = list(self._verify(now, step))
        problems = [problem for each in found.values() for problem in each]
        return list(dict.fromkeys([*problems, *self._verify_own_objects(now)]))

    def _verify_own_objects(self, run: Run) -> Iterator[str]:
        """Read the plans, the workflow and whatever else a complete run's record names itself."""
        if run.state == "complete":
            own = (ref for ref in refs_in(run) if ref.key.startswith(folder(run.id)))
            found = {ref: damage_to(self.store, ref) for ref in dict.fromkeys(own)}
            named = set(refs_in(self.get(run.id))) if any(found.values()) else set()
            yield from (problem for ref, problem in found.items() if problem and ref in named)

    def _verify(self, run: Run, step: Step) -> Iterator[str]:
        try:
            manifest = self._manifest(run, step.name)
        except (ConflictError, DamagedError) as error:
            yield str(error)
            return
        if "visibilities" in step.makes:
            tally = sum((receipt.tally for _, receipt in self.receipts(run, step)), Tally())
            manifest = replace(manifest, counted=(tally,))
        for problem in count_mismatches(
            step, replace(manifest, accepted=step.observation.accepted)
        ):
            yield f"In the step {step.name}: {problem}" if len(run.all_steps) > 1 else problem
        if manifest.planes:
            yield from plane_problems(self.store, manifest.planes, dict(self.receipts(run, step)))
        yield from find_damage(self.store, self._artifacts(run, step, skip_damaged=True))
        if run.kind == "regroup" and run.state == "complete" and step is run.steps[-1]:
            yield from self._verify_copy(step.operation["copy_name"], step.operation["copy_id"])

    def _verify_copy(self, name: str, id: str) -> Iterator[str]:
        """Read a regrouping's copy, which is its real result, unless that has been deleted."""
        observations = Observations(self.catalog, self.store)
        try:
            yield from observations.find_damage(name, read_all=True, id=id)
        except (NotFoundError, ConflictError):
            return
        except DamagedError as error:
            yield str(error)

    def referenced_objects(self, run: Run) -> list[Ref]:
        """Return every object in a run's folder that its record leads to, the manifests last.

        This is the one rule for keeping things. A commit frees what is no longer reachable, a sweep
        deletes what never was, and deleting a run deletes all that is.
        """
        named = [ref for step in run.steps_ever for ref in self._artifacts(run, step)]
        if run.held:
            named += refs_in(decode(Manifest, read(self.store, run.held.manifest)))
        named += refs_in(run)
        return [ref for ref in dict.fromkeys(named) if ref.key.startswith(folder(run.id))]

    def needed_objects(self, run: Run) -> list[Ref]:
        """Add to `referenced_objects` what only the workflow names, if later steps may yet need it.

        Those need no rule for keeping them, since no run is swept before it has ended.
        """
        refs = self.referenced_objects(run)
        if run.state in ACTIVE:
            _, settings = msgspec.json.decode(read(self.store, run.workflow))
            named = refs_in(msgspec.json.decode(settings), is_described=True)
            refs += [ref for ref in named if ref.key.startswith(folder(run.id))]
        return list(dict.fromkeys(refs))

    def unsealed_chunks(self, run: Run) -> Iterator[list[StoredChunk]]:
        """Give the chunks of each unit that a regrouping has by now, which no table names yet."""
        step = run.step
        is_sorting = run.state in ACTIVE and run.kind == "regroup" and step.kind != "scatter"
        receipts = [receipt for _, receipt in self.receipts(run)] if is_sorting else []
        return (sorted_chunks(self.store, step.operation["copy_id"], each) for each in receipts)

    def _indices(self, run: Run, step: Step) -> list[Ref]:
        """List the index of each unit that has predicted chunks, or made a plane, in this step."""
        receipts = self.receipts(run, step) if {"visibilities", "planes"} & {*step.makes} else ()
        return [receipt.index for _, receipt in receipts if receipt.index]

    def _indexed(self, run: Run, indices: list[Ref], skip_damaged: bool) -> Iterator[Ref]:
        objects = plane_objects if run.agenda.planes else indexed_objects
        return objects(self.store, indices, skip_damaged)

    def _artifacts(self, run: Run, step: Step, skip_damaged: bool = False) -> Iterator[Ref]:
        """Yield a step's objects. With `skip_damaged`, a damaged index hides only its own."""
        if indices := self._indices(run, step):
            yield from self._indexed(run, indices, skip_damaged)
            yield from indices
        if step.manifest:
            yield from refs_in(self._manifest(run, step.name))

    def unswept(self) -> list[str]:
        """List the ended runs that may have left unreferenced objects in the store."""
        return [key.removeprefix("sweep/") for key in self.catalog.scan("sweep/")]

    def sweep(self, id: str) -> None:
        """Delete the objects of an ended run that its record does not refer to.

        The record can no longer change, so any process may do this.
        """
        run = self.get(id)
        if run.state in ACTIVE:
            raise ConflictError(f"Run {id} has not ended, so it cannot be swept.")
        try:
            named = {ref.key for ref in self.referenced_objects(run)}
        except DamagedError:
            pass  # Without its manifest we cannot tell results from orphans, so we keep both.
        else:
            # A viewer may just now be writing a tile's zoom levels, under its key and a suffix.
            keys = self.store.keys(folder(id))
            orphans = (key for key in keys if named.isdisjoint([key, key.rpartition(".")[0]]))
            delete_many(self.store, orphans)
        for step in run.steps if run.kind == "regroup" else ():  # only a predict's are read again
            delete_all(self.catalog, list(self.catalog.versions(f"predicted/{id}/{step.name}/")))
        self.catalog.commit({}, {}, [f"sweep/{id}"])

    def delete_objects(self, record: bytes) -> None:
        """Delete every stored object that the record of a deleted run leads to."""
        run = self.decode(record)
        # Indices go after their chunks, so that a try which is cut short can be continued.
        indices = [index for step in run.steps for index in self._indices(run, step)]
        chunks = list(self._indexed(run, indices, skip_damaged=True))
        for refs in (chunks, indices):
            delete_many(self.store, (ref.key for ref in refs))
        named = list(refs_in(run))
        with suppress(DamagedError):  # an earlier try has got as far as the manifests
            named += refs_in([self._manifest(run, s.name) for s in run.steps_ever if s.manifest])
        own = [ref.key for ref in named if ref.key.startswith(folder(run.id))]
        documents = {ref.key for ref in refs_in(run)}
        delete_many(self.store, (key for key in own if key not in documents))
        delete_many(self.store, (key for key in own if key in documents))

    def _read_predicted_chunks(self, ref: Ref) -> PredictedChunks:
        return PredictedChunks(Plan.decode(bytes(read(self.store, ref))))
