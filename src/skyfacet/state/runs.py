"""Runs as their users see them: submit, cancel, read the results.

What the coordinator writes while a run goes on is in `commits`.
"""

import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import Any, TypeVar

from skyfacet.catalog import ABSENT, LARGEST_COMMIT, Catalog, Entry, delete_all, get_all
from skyfacet.data.chunks import Sampling, Tally
from skyfacet.data.sky import Pointing
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    DamagedError,
    NotFoundError,
    UnreadableError,
)
from skyfacet.planning import Plan
from skyfacet.state import chunk_objects
from skyfacet.state.predictions import PredictedChunks
from skyfacet.state.records import (
    Live,
    Manifest,
    Observation,
    Priority,
    Provenance,
    Receipt,
    Run,
    RunKind,
    RunState,
    Standing,
    Step,
    StepKind,
    StoredImage,
    Ticket,
    decode,
    decode_run,
    encode,
    readable,
)
from skyfacet.state.retention import room_for
from skyfacet.state.sources import whole_source
from skyfacet.state.steps import Draft, shares
from skyfacet.store import Ref, Store, checksum, find_damage, read, write

T = TypeVar("T")

ACTIVE: tuple[RunState, ...] = ("queued", "running")
"""Every other state is final: the run's record and receipts never change again."""

RECENT = 100
"""Ended runs that are listed without reading all. Twice as many are kept, as some are deleted."""

LARGEST_RECORD = 3 * LARGEST_COMMIT // 8
"""A run's last commit holds it twice. The rest is slack, for warnings and steps that are added."""

_STATISTICS_BYTES = 1500  # that a step gains when it ends
_CHECKPOINT_BYTES = 600
_UNREADABLE = "The record of this run could not be read."


def folder(run_id: str) -> str:
    """Where the store keeps everything that a run writes."""
    return f"runs/{run_id}/"


def inputs(
    observation: Observation, model: StoredImage | None = None, result: str | Ref | None = None
) -> tuple[str, ...]:
    """The folders that a run reads. A model's tiles are in that of an upload or of a run."""
    tiles = [each for each in (result, *(model.tiles if model else ())) if isinstance(each, Ref)]
    models = {"/".join([*tile.key.split("/")[:2], ""]) for tile in tiles}
    return (
        *(chunk_objects.folder(each.id) for each in observation.members or [observation]),
        *models,
    )


def use_key(place: str) -> str:
    """Rewritten by each run that needs the folder. There are only 16, to fit in any commit."""
    return f"used/{checksum(place.encode())[0]}"


def receipt_key(run_id: str, unit: int) -> str:
    return f"predicted/{run_id}/{unit:09d}"


def ended(run: Run, state: RunState) -> Run:
    """The record in a final state, which has no more use for checkpoints."""
    run = replace(run, state=state, finished=time.time(), checkpoints={}, paused=False)
    if run.kind != "predict" and any(step.result_bytes for step in run.steps):
        held = sum(step.result_bytes for step in run.steps if step.manifest)
        return replace(run, stored_bytes=held)
    if state == "complete":
        return run
    kept = run.progress if run.kind == "predict" else run.steps_done / len(run.steps)
    return replace(run, stored_bytes=round(kept * run.stored_bytes))


def changes(run: Run) -> tuple[dict[str, bytes], list[str]]:
    """The keys to put and to delete, in one commit, to make `run` the record."""
    put = {f"runs/{run.id}": encode(run)}
    if run.state in ACTIVE:
        return put, []
    put |= {f"sweep/{run.id}": b"", f"recent/{run.id}": put[f"runs/{run.id}"]}
    return put, [f"queue/{run.id}", f"live/{run.id}", f"unstarted/{run.id}"]


def miscounts(kind: StepKind, manifest: Manifest) -> list[str]:
    """How a manifest fails to show that every accepted chunk was counted exactly once."""

    def counts(tally: Tally) -> str:
        weights = f" of weight {tally.weight_sum}" if kind != "predict" else ""
        return f"{tally.chunks} chunks with {tally.visibilities} visibilities{weights}"

    return [
        f"{f'Facet {index}' if kind != 'predict' else 'The pass'} counted {counts(tally)}, "
        f"but ingest accepted {counts(manifest.accepted)}."
        for index, tally in enumerate(manifest.counted)
        if counts(tally) != counts(manifest.accepted)
    ]


def _require_room_to_grow(run: Run, facets: int) -> None:
    """A record that outgrew a commit could be neither ended nor cancelled."""
    growth = len(run.steps) * _STATISTICS_BYTES + facets * _CHECKPOINT_BYTES
    if len(encode(run)) + growth > LARGEST_RECORD:
        raise BadInputError(
            "This run has too many parts: share its observations, sub-bands or cycles between "
            "several runs, or simplify its selection."
        )


def _document_keys(run: Run) -> Iterator[str]:
    """The keys of the plans, models, masks, manifests and tables that the run's steps name."""
    for step in run.steps:
        refs = step.plan, step.model, step.mask, step.solve, step.manifest, step.observation.table
        yield from (ref.key for ref in refs if ref)


def _document_ref(id: str, name: str, data: bytes) -> Ref:
    digest = checksum(data)
    return Ref(f"{folder(id)}{name}-{digest}", len(data), digest)


def _steps_of(id: str, drafts: Sequence[Draft]) -> tuple[tuple[Step, ...], dict[Ref, bytes]]:
    """A new run's steps, and the plans and models that must be stored before they are named."""
    documents: dict[Ref, bytes] = {}

    def document(name: str, data: bytes) -> Ref:
        documents[ref := _document_ref(id, name, data)] = data
        return ref

    plans = dict.fromkeys(draft.plan for draft in drafts)  # steps often share one
    refs = {plan: document("plan", plan.encode()) for plan in plans}
    steps = []
    for draft, share in zip(drafts, shares(drafts), strict=True):
        stored: dict[str, Any] = {"plan": refs[draft.plan], "share": share}
        for name in ("model", "mask", "solve"):
            if value := getattr(draft, name):
                stored[name] = document(name, encode(value))
        fields = vars(draft) | stored
        del fields["chance"]
        if picks := fields.pop("picks"):
            table = document("picks", picks)
            fields["observation"] = replace(draft.observation, table=table)
        steps.append(Step(**fields, result_bytes=draft.result_bytes))
    return tuple(steps), documents


def _no_result(run: Run) -> ConflictError:
    state = "paused" if run.paused else run.state
    return ConflictError(f"Run {run.id} has no result: its state is {state}.")


def _ticket(entry: Entry) -> Ticket:
    ticket = _decode_or(Ticket(), entry)
    return ticket if ticket.accepted else replace(ticket, accepted=entry.version)


def _existing(id: str, entry: Entry | None) -> Entry:
    if entry is None:
        raise NotFoundError(f"There is no run {id}: `skyfacet runs` lists them.")
    return entry


def _live(entry: Entry | None) -> Live | None:
    """An unreadable report counts as none, because the next one replaces it."""
    with suppress(UnreadableError):
        return decode(Live, entry.value) if entry else None
    return None


def _standing(entry: Entry | None) -> Standing:
    return _decode_or(Standing(), entry)


def _decode_or(default: T, entry: Entry | None) -> T:
    """Decode a record of the type of `default`, which stands in if it is absent or unreadable."""
    with suppress(UnreadableError):
        return decode(type(default), entry.value) if entry else default
    return default


@dataclass(frozen=True)
class _Owned:
    owner: str


def _placeholder(id: str, entry: Entry, ticket: Entry | None) -> Run:
    """Stand in for a run's unreadable record, with just enough to cancel or delete the run."""
    owner = _decode_or(_Owned(_decode_or(Ticket(), ticket).owner), entry).owner
    observation = Observation("unknown", "unknown", owner, Pointing(0.0, 0.0, 1.0, 1.0), "")
    step = Step("image", "image", observation, Ref(f"{folder(id)}unknown-plan", 0, ""))
    run = Run(id, owner, "invert", observation, 0.0, 0.0, (step,), error=_UNREADABLE)
    return run if ticket else replace(run, state="failed")


class Runs:
    def __init__(self, catalog: Catalog, store: Store) -> None:
        self.catalog = catalog
        self.store = store
        self._predicted_chunks = lru_cache(maxsize=8)(self._read_predicted_chunks)
        self._decode_queued = lru_cache(maxsize=4 * RECENT)(decode_run)  # most of them only wait
        self._lately_ended: dict[str, Run] = {}

    def submit(
        self,
        id: str,
        owner: str,
        kind: RunKind,
        observation: Observation,
        drafts: Sequence[Draft],
        checkpoint_seconds: float,
        provenance: Provenance = Provenance(),  # noqa: B008 (frozen)
        priority: Priority = "normal",
        warnings: tuple[str, ...] = (),
    ) -> Run:
        """Queue a run, durably. Submitting the same id again returns the run as it now stands."""
        if observation.state != "sealed":
            raise ConflictError(f"Observation {observation.name} is incomplete: finish its ingest.")
        if self.catalog.get(f"runs/{id}") is None:
            needs = {place for d in drafts for place in inputs(d.observation, d.model, d.gains)}
            needs |= {place for d in drafts for place in inputs(d.observation, d.mask, d.inherits)}
            expect = self._vacancy(id, needs)
            steps, documents = _steps_of(id, drafts)
            run = Run(
                id, owner, kind, observation, checkpoint_seconds, time.time(), steps, provenance
            )
            room = room_for(kind, drafts)
            run = replace(run, priority=priority, stored_bytes=room, warnings=warnings)
            _require_room_to_grow(run, max(d.plan.layout.facet_count for d in drafts))
            for ref, document in documents.items():  # only now, so that a refusal leaves nothing
                self.store.put(ref.key, document)
            effort = sum(draft.chance * draft.effort for draft in drafts)
            ticket = Ticket(owner, priority, needs=tuple(needs), effort=effort)
            put = changes(run)[0] | {f"queue/{id}": encode(ticket)}
            put |= dict.fromkeys(map(use_key, needs), b"")
            while self.catalog.commit(expect, put) is None:
                if self.catalog.get(f"runs/{id}"):
                    break
                expect = self._vacancy(id, needs)
            else:
                return run
        run = self.get(id)
        if (run.owner, run.kind, run.observation.id) != (owner, kind, observation.id):
            raise ConflictError(f"Another run has the id {id}: submit this one under a new id.")
        return run

    def _vacancy(self, id: str, needs: set[str]) -> dict[str, int]:
        """What to expect, so that the id is free and nothing needed has gone: see `deletion`."""
        taken = [f"deleted/{folder(id)}", f"claims/{id}"]
        gone = [f"deleted/{place}" for place in needs]
        found = get_all(self.catalog, ["deletions", *taken, *gone])  # `deletions` must be first
        deletions = found.get("deletions")
        if found.keys() & taken:
            raise ConflictError(f"The id {id} is a model's or a deleted run's: choose a new id.")
        if found.keys() & gone:
            raise ConflictError("The run's observation or model has been deleted: name another.")
        absent = dict.fromkeys([f"runs/{id}", f"claims/{id}"], ABSENT)
        return absent | {"deletions": deletions.version if deletions else ABSENT}

    def amend(self, id: str, **wishes: Any) -> Run:
        """Set `paused` or `priority`, in the record and the ticket. The run keeps its place."""
        while True:
            run, version = self.versioned(id)
            if run.state not in ACTIVE:
                raise ConflictError(f"Run {id} can no longer be changed: it is {run.state}.")
            if entry := self.catalog.get(f"queue/{id}"):
                run, ticket = replace(run, **wishes), replace(_ticket(entry), **wishes)
                put = changes(run)[0] | {f"queue/{id}": encode(ticket)}
                if self.catalog.commit({f"runs/{id}": version}, put) is not None:
                    return run

    def cancel(self, id: str) -> Run:
        """End a run. This changes the record's version, so no commit under way can follow it."""
        while True:
            run, version = self.salvaged(id)
            if run.state == "cancelled":
                return run
            if run.state not in ACTIVE:
                raise ConflictError(f"Run {id} cannot be cancelled: its state is {run.state}.")
            run = ended(run, "cancelled")
            put, delete = changes(run)
            if run.error == _UNREADABLE:  # a sweep would take all its results for orphans
                del put[f"sweep/{id}"]
            if self.catalog.commit({f"runs/{id}": version}, put, delete) is not None:
                return run

    def get(self, id: str) -> Run:
        return self.versioned(id)[0]

    def complete(self, id: str) -> Run:
        """The run, for another to build on. An unfinished one's latest result is not its last."""
        run = self.get(id)
        if run.state != "complete":
            raise _no_result(run)
        return run

    def versioned(self, id: str) -> tuple[Run, int]:
        entry = _existing(id, self.catalog.get(f"runs/{id}"))
        return decode_run(entry.value), entry.version

    def salvaged(self, id: str) -> tuple[Run, int]:
        """As `versioned`, with a placeholder if the record is unreadable. Only for ending a run."""
        found = self.catalog.get_many([f"runs/{id}", f"queue/{id}"])
        entry = _existing(id, found.get(f"runs/{id}"))
        try:
            return decode_run(entry.value), entry.version
        except UnreadableError:
            return _placeholder(id, entry, found.get(f"queue/{id}")), entry.version

    def glance(self, id: str) -> tuple[Run, Live | None, Standing]:
        """All that a run's status needs, in one read of the catalog."""
        keys = f"runs/{id}", f"live/{id}", "standing"
        run, live, standing = map(self.catalog.get_many(keys).get, keys)
        return decode_run(_existing(id, run).value), _live(live), _standing(standing)

    def all(self) -> list[Run]:
        """Oldest first."""
        runs = readable(self.catalog.scan("runs/"), decode_run).values()
        return sorted(runs, key=lambda run: run.submitted)

    def waiting(self) -> list[str]:
        """The ids of queued and running runs, in the order that they were accepted."""
        return list(self.tickets())

    def tickets(self) -> dict[str, Ticket]:
        """Those of the same runs, in the same order."""
        entries = self.catalog.scan("queue/").items()
        tickets = [(key.removeprefix("queue/"), _ticket(entry)) for key, entry in entries]
        return dict(sorted(tickets, key=lambda each: each[1].accepted))

    def recent(self) -> list[Run]:
        """The queue and the last runs to end, oldest first, however many went before."""
        # The queue first, so that a run which ends meanwhile is not missed.
        queued = get_all(self.catalog, [f"runs/{id}" for id in self.waiting()])
        runs = {run.id: run for run in readable(queued, self._decode_queued).values()}
        if len(copies := self._copies()) >= RECENT:
            latest = self._ended(copies[-RECENT:])
        else:  # the history is short, or is older than the copies
            latest = [run for run in self.all() if run.state not in ACTIVE][-RECENT:]
        runs |= {run.id: run for run in latest}
        return sorted(runs.values(), key=lambda run: run.submitted)

    def _copies(self) -> list[str]:
        """The keys of those that have lately ended, in that order."""
        versions = self.catalog.versions("recent/")
        return sorted(versions, key=versions.__getitem__)

    def _ended(self, copies: list[str]) -> list[Run]:
        """Each is fetched once: an ended run never changes, and its id is never used again."""
        known = self._lately_ended
        new = get_all(self.catalog, [key for key in copies if key not in known])
        known = known | readable(new, decode_run)
        self._lately_ended = kept = {key: known[key] for key in copies if key in known}
        return list(kept.values())

    def trim_recent(self) -> None:
        delete_all(self.catalog, self._copies()[: -2 * RECENT])

    def standing(self) -> Standing:
        return _standing(self.catalog.get("standing"))

    def live(self, id: str) -> Live | None:
        return _live(self.catalog.get(f"live/{id}"))

    def plan(self, run: Run, step: Step | None = None) -> Plan:
        """Of the step under way, unless another is given."""
        return Plan.decode(bytes(read(self.store, (step or run.step).plan)))

    def model(self, run: Run, step: Step | None = None) -> StoredImage | None:
        step = step or run.step
        if step.cleaned and (latest := run.latest("model")):
            return self.manifest(run, latest.name).image
        ref = step.model
        return decode(StoredImage, read(self.store, ref)) if ref else None

    def manifest(self, run: Run, product: str = "image") -> Manifest:
        """Of a step that has been committed. A predict or solve has one, whatever is asked for."""
        name = run.step.name if run.kind in ("predict", "solve") else run.product_meant_by(product)
        if all(step.name != name for step in run.steps):
            names = ", ".join(each.name for each in run.steps if each.kind != "density")
            raise NotFoundError(f"Run {run.id} has no product {product}: choose from {names}.")
        if (ref := run.result_of(name)) is None:
            raise _no_result(run)
        manifest = decode(Manifest, read(self.store, ref))
        expired = any(step.expired for step in run.steps if step.name == name)
        return replace(manifest, image=None) if expired else manifest

    def receipts(self, run: Run) -> Iterator[tuple[int, Receipt]]:
        """Each unit that has been predicted for good, with its receipt."""
        for key, entry in self.catalog.scan(f"predicted/{run.id}/").items():
            yield int(key.rpartition("/")[2]), decode(Receipt, entry.value)

    def predicted(self, run: Run) -> list[int]:
        """The chunks that can be read."""
        receipts = [receipt for _, receipt in self.receipts(run)]
        return self._predicted_chunks(run.step.plan).complete(receipts) if receipts else []

    def predicted_chunk(self, run: Run, index: int) -> memoryview | None:
        """A whole, checksummed chunk as complex64 [row, channel], or None while it is absent."""
        chunks = self._predicted_chunks(run.step.plan)
        if not 0 <= index < len(chunks):
            raise NotFoundError(f"Run {run.id} has chunks 0 to {len(chunks) - 1}, not {index}.")
        keys = {unit: receipt_key(run.id, unit) for unit in chunks.units(index)}
        entries = get_all(self.catalog, list(keys.values()))
        if len(entries) < len(keys):
            return None
        receipts = {unit: decode(Receipt, entries[key].value) for unit, key in keys.items()}

        def coordinates() -> Sampling:
            return whole_source(self.store, run.observation).sampling(index)

        return chunks.read(self.store, index, receipts, coordinates)

    def verify(self, run: Run) -> list[str]:
        """Read every result back, and check the counts. Returns a sentence for each problem."""
        found = {step.name: list(self._verify(run, step)) for step in run.steps}
        now = self.get(run.id)  # what was deleted or has expired meanwhile is not damaged
        for step in now.steps:
            if step.expired and found.get(step.name):
                found[step.name] = list(self._verify(now, step))
        problems = (problem for each in found.values() for problem in each)
        return list(dict.fromkeys(problems))

    def _verify(self, run: Run, step: Step) -> Iterator[str]:
        try:
            manifest = self.manifest(run, step.name)
        except (ConflictError, DamagedError) as error:
            yield str(error)
            return
        if step.kind == "predict":
            tally = sum((receipt.tally for _, receipt in self.receipts(run)), Tally())
            manifest = replace(manifest, counted=(tally,))
        for problem in miscounts(step.kind, replace(manifest, accepted=step.observation.accepted)):
            yield f"In the step {step.name}: {problem}" if len(run.steps) > 1 else problem
        yield from find_damage(self.store, self._results(run, step))

    def write_document(self, id: str, name: str, data: bytes) -> Ref:
        """Store a plan, model or manifest, under a key that depends on its content."""
        return write(self.store, _document_ref(id, name, data).key, data)

    def expired_tiles(self, before: Run, after: Run) -> set[Ref]:
        """Those that one record of a run names, and a later one does not."""
        pairs = zip(before.steps, after.steps, strict=False)
        expired = [old for old, new in pairs if new.expired and not old.expired]
        tiles = {tile for step in expired for tile in self._results(before, step)}
        kept = [*after.products, *(step.name for step in expired)] if expired else []
        return tiles.difference(*(self.manifest(after, name).tiles for name in kept))

    def unswept(self) -> list[str]:
        """The runs that have ended and may have left objects that nothing names."""
        return [key.removeprefix("sweep/") for key in self.catalog.scan("sweep/")]

    def sweep(self, id: str) -> None:
        """Delete what an ended run does not name. That can no longer change, so anyone may."""
        run = self.get(id)
        if run.state in ACTIVE:
            raise ConflictError(f"Run {id} has not ended, so it cannot be swept.")
        try:
            named = {*self._result_keys(run), *_document_keys(run)}
        except DamagedError:
            pass  # Without its manifest we cannot tell results from orphans, so we keep both.
        else:
            for key in [key for key in self.store.keys(folder(id)) if key not in named]:
                self.store.delete(key)
        self.catalog.commit({}, {}, [f"sweep/{id}"])

    def delete_objects(self, run: Run) -> None:
        """Delete what a run in the trash names in its own folder, the manifests last."""
        results: list[str] = []
        with suppress(DamagedError):  # an earlier try has got as far as the manifests
            results = self._result_keys(run)
        for key in (*results, *_document_keys(run)):
            if key.startswith(folder(run.id)):
                self.store.delete(key)

    def _result_keys(self, run: Run) -> list[str]:
        return [ref.key for step in run.steps for ref in self._results(run, step)]

    def _results(self, run: Run, step: Step) -> Iterator[Ref]:
        if step.kind == "predict":
            for _, receipt in self.receipts(run):
                yield from receipt.refs
        elif step.manifest:
            yield from self.manifest(run, step.name).tiles

    def _read_predicted_chunks(self, ref: Ref) -> PredictedChunks:
        return PredictedChunks(Plan.decode(bytes(read(self.store, ref))))
