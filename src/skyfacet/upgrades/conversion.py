"""Copying what commit 748e812 stored into a new catalog and store, in the present format.

The originals are only read, so no failure can harm them. Until the copy is whole, its catalog says
so, and nodes refuse it. Each record is committed after its objects, so a conversion that is cut
short is continued by the next.
"""

from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import cache, partial

import numpy as np
from numpy.typing import NDArray

from skyfacet.catalog import ABSENT, Catalog
from skyfacet.errors import BadInputError, ConflictError, DamagedError
from skyfacet.state.artifacts import ChunkIndex, ChunkRange, Manifest, Receipt, StoredImage, refs_in
from skyfacet.state.backends import open_store
from skyfacet.state.chunks import objects as chunk_objects
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.chunks.table import PAGE_ROWS, ROW, check_chunk, summarise
from skyfacet.state.cluster import versions
from skyfacet.state.cluster.identity import IdentifiedStore, establish_store
from skyfacet.state.cluster.users import User
from skyfacet.state.observations import Observations
from skyfacet.state.records import Observation, Run, Step, decode, encode
from skyfacet.state.runs import (
    ACTIVE,
    catalog_changes_for,
    receipt_key,
    step_key,
    with_final_state,
    write_document,
)
from skyfacet.store import Ref, Store, damage_to, read, write
from skyfacet.upgrades import format_1

_OBJECT_BYTES = 8 * 2**20
_THREADS = 8
_ANY_FORMAT = "users/", "claims/", "deleted/", "models/"  # records that tell nothing of the format
_UNFINISHED = "This run had not ended when Skyfacet was upgraded: submit it again."


def convert(
    old_catalog: Catalog,
    old_store_url: str,
    catalog: Catalog,
    store_url: str,
    report: Callable[[str], None],
) -> int:
    """Copy the users, observations, models and runs of format 1 to an unused catalog and store.

    Args:
        report: is given a sentence for each thing that is left behind.

    Returns:
        The number of things that were left behind although they may hold data.
    """
    before = _record_versions(old_catalog)
    if not (keys := list(versions.keys_of_format_1(old_catalog))):
        raise BadInputError("That catalog holds nothing of an earlier format: use it as it is.")
    old_store = open_store(old_store_url, create=False)
    store = _claim_destination(catalog, store_url, old_store_url)
    conversion = _Conversion(old_catalog, old_store, catalog, store)
    copiers = {
        "users": conversion.copy_user,
        "claims": conversion.copy_as_it_is,
        "deleted": conversion.copy_as_it_is,
        "models": conversion.copy_model,
        "observations": conversion.copy_observation,
        "runs": conversion.copy_run,
    }
    keys = [*(key for key in before if key.startswith(_ANY_FORMAT)), *keys]
    for key in (strangers := sorted(before.keys() - keys)):
        report(f"Left {key} behind. It is damaged, or is of a later version that reads it there.")
    lost = len(strangers)
    for key in keys:
        try:
            if entry := old_catalog.get(key):
                copiers[key.partition("/")[0]](key, entry.value)
        except (BadInputError, ConflictError, DamagedError) as error:
            report(f"Left {key} behind. {error}")
            lost += not isinstance(error, _NothingToKeepError)
    if _record_versions(old_catalog) != before:
        raise ConflictError("The old cluster is still at work: stop it, and convert again.")
    versions.end_conversion(catalog)
    return lost


def _record_versions(catalog: Catalog) -> dict[str, int]:
    prefixes = *_ANY_FORMAT, "observations/", "runs/"
    return {key: version for each in prefixes for key, version in catalog.versions(each).items()}


class _NothingToKeepError(ConflictError):
    """A sound record describes something that this version cannot go on with."""


def _claim_destination(catalog: Catalog, store_url: str, source: str) -> Store:
    """Open the new store, after marking its catalog as unfit for nodes until the copy is whole."""
    if not versions.is_being_converted(catalog, source):
        is_used = any(not key.startswith(("store", "format")) for key in catalog.versions(""))
        folders = (f"{name}/" for name in ("observations", "models", "runs"))
        if is_used or any(any(open_store(store_url).keys(folder)) for folder in folders):
            raise BadInputError("Convert into a catalog and a store that have never been used.")
        establish_store(store_url, catalog)
        versions.begin_conversion(catalog, source)
    identity = catalog.get("store")
    assert identity
    return IdentifiedStore(open_store(store_url, create=False), identity.value.decode, catalog)


class _Conversion:
    """The copying of each kind of record, with the objects that it names."""

    def __init__(
        self, old_catalog: Catalog, old_store: Store, catalog: Catalog, store: Store
    ) -> None:
        self._old_catalog, self._old_store = old_catalog, old_store
        self._catalog, self._store = catalog, store
        self._observations = Observations(catalog, store)
        self._copied = dict[str, Observation]()  # by id

    def copy_as_it_is(self, key: str, record: bytes) -> None:
        self._catalog.commit({}, {key: record})

    def copy_user(self, key: str, record: bytes) -> None:
        user = decode(User, record)
        if "most_runs" in decode(dict, record):
            quotas = decode(format_1.Quotas, record)
            user = replace(user, max_runs=quotas.most_runs, max_bytes=quotas.most_bytes)
        self._catalog.commit({}, {key: encode(user)})

    def copy_model(self, key: str, record: bytes) -> None:
        if record:  # or else it has been deleted
            self._copy_objects(refs_in(decode(StoredImage, record)))
        self._catalog.commit({}, {key: record})

    def copy_observation(self, key: str, record: bytes) -> None:
        """Copy a sealed observation. Its chunks keep their indices, which its runs rely on."""
        old = decode(Observation, record)
        if old.state == "open":
            raise _NothingToKeepError("Its ingest was not finished: ingest it again.")
        if old.streamed:
            raise _NothingToKeepError("It stored no data: simulate it again.")
        self._copy_objects(filter(None, [old.contents]))
        self._catalog.commit({key: ABSENT}, {key: encode(replace(old, state="open", table=None))})

        def page(number: int) -> NDArray[np.void]:
            refs = format_1.chunk_refs(self._old_store, old, number)
            objects = _grouped(enumerate(refs, number * PAGE_ROWS))
            with ThreadPoolExecutor(_THREADS, "convert") as threads:
                return np.concatenate(list(threads.map(partial(self._copy_chunks, old), objects)))

        pages = [partial(page, number) for number in range(-(-old.accepted.chunks // PAGE_ROWS))]
        try:
            self._observations.seal_with(old.name, old.id, pages)
        except (BadInputError, DamagedError):
            self._observations.abandon(old.name, old.id)
            raise
        self._copied[old.id] = replace(self._observations.get(old.name), created=old.created)
        self._catalog.commit({}, {key: encode(self._copied[old.id])})

    def _copy_chunks(self, observation: Observation, refs: dict[int, Ref]) -> NDArray[np.void]:
        """Store some chunks as one object, and return their rows of the chunk table."""
        rows, encoded = np.empty(len(refs), ROW), {}
        for row, (index, ref) in zip(rows, refs.items(), strict=True):
            check_chunk(chunk := format_1.decode_chunk(read(self._old_store, ref)))
            row["summary"], encoded[index] = summarise(chunk), b"".join(encode_chunk(chunk))
        rows["location"] = chunk_objects.locate(encoded)
        key = chunk_objects.StoredChunk.at(observation.id, rows["location"][0]).key
        write(self._store, key, *encoded.values())
        return rows

    def copy_run(self, key: str, record: bytes) -> None:
        """Copy a run with all that it has finished. One that had not ended fails."""
        fields, old = decode(dict, record), decode(format_1.Run, record)
        id, agenda = fields["id"], old.agenda()
        if old.kind == "predict" and old.observation.id not in self._copied:
            raise _NothingToKeepError("It cannot be read without its observation: predict again.")

        @cache
        def plan(ref: Ref) -> Ref:
            decoded = format_1.decode_plan(read(self._old_store, ref))
            return write_document(self._store, id, "plan", decoded.encode())

        steps = []
        for step in agenda.steps:
            self._copy_results(id, step, is_expired=step.name in agenda.expired)
            steps.append(
                replace(step, observation=self._linked(step.observation), plan=plan(step.plan))
            )
        fields |= {
            "observation": self._linked(old.observation),
            "agenda": replace(agenda, steps=tuple(steps)),
            "workflow": write_document(self._store, id, "workflow", encode(["Converted", "{}"])),
            "checkpoints": {},
        }
        run = decode(Run, encode(fields))
        if run.state in ACTIVE:
            run = replace(with_final_state(run, "failed"), error=_UNFINISHED)
        for number, step in enumerate(steps[:-1]):
            self._catalog.commit({}, {step_key(id, number): encode(step)})
        self._catalog.commit({}, *catalog_changes_for(run))

    def _copy_results(self, run_id: str, step: Step, is_expired: bool) -> None:
        if step.manifest:
            manifest = decode(Manifest, read(self._old_store, step.manifest))
            kept = replace(manifest, image=None) if is_expired else manifest
            self._copy_objects([step.manifest, *refs_in(kept)])
        receipts = self._old_catalog.scan(f"predicted/{run_id}/") if step.kind == "predict" else {}
        for key, entry in receipts.items():
            old = decode(format_1.Receipt, entry.value)
            self._copy_objects(old.refs)
            ranges = (ChunkRange(at, 0, ref.size, ref.checksum) for at, ref in enumerate(old.refs))
            data = encode(ChunkIndex(old.refs, tuple(ranges)))
            receipt = Receipt(old.tally, write_document(self._store, run_id, "index", data))
            unit = int(key.rpartition("/")[2])
            self._catalog.commit({}, {receipt_key(run_id, step.name, unit): encode(receipt)})

    def _linked(self, old: Observation) -> Observation:
        """Return a run's record of what it read, leading to the copies.

        An observation that was left behind is then like one that has been deleted.
        """
        if old.members:
            self._copy_objects(filter(None, [old.table]))
            return replace(old, members=tuple(map(self._linked, old.members)), streamed=False)
        if copy := self._copied.get(old.id):
            return replace(copy, accepted=old.accepted)
        gone = Ref(f"{chunk_objects.folder(old.id)}table/gone", 0, "")
        return replace(old, table=gone, streamed=False)

    def _copy_objects(self, refs: Iterable[Ref]) -> None:
        for ref in refs:
            if damage_to(self._store, ref):
                write(self._store, ref.key, read(self._old_store, ref))


def _grouped(chunks: Iterable[tuple[int, Ref]]) -> Iterator[dict[int, Ref]]:
    """Share consecutive chunks between objects of about the size that an ingest makes."""
    group, size = dict[int, Ref](), 0
    for index, ref in chunks:
        if group and size + ref.size > _OBJECT_BYTES:
            yield group
            group, size = {}, 0
        group[index], size = ref, size + ref.size
    yield group
