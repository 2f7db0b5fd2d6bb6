"""Observations: accepted chunk by chunk while open, then sealed and never changed.

A chunk is accepted by a durable put and then a commit, which expects the observation to be
unchanged and rewrites `chunks/ID/latest`. The commit that seals expects `latest` to be unchanged.
So a chunk that races with sealing is either in the table or was never acknowledged.
Rows are kept by pages of the chunk table, and only one page is ever in memory.
"""

import re
import threading
import time
import uuid
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import replace
from functools import lru_cache, partial

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import Tally, tally_of
from skyfacet.contents import Contents
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    DamagedError,
    NotFoundError,
    UnavailableError,
)
from skyfacet.sky import Pointing
from skyfacet.storage import chunk_table
from skyfacet.storage.catalog import ABSENT, Catalog, Entry, delete_all
from skyfacet.storage.chunk_table import ChunkTable, chunk_ref, rows_of
from skyfacet.storage.records import Observation, Recipe, decode, encode, readable
from skyfacet.storage.sources import simulation_of
from skyfacet.storage.store import Bytes, Ref, Store, checksum, read, write
from skyfacet.storage.users import CLUSTER, User

MOST_CHUNKS = 10**9

_NAME = re.compile(r"\w[\w.+-]{0,99}", re.ASCII)


def check_name(name: str) -> None:
    if not _NAME.fullmatch(name):
        raise BadInputError(
            f"{name[:120]!r} cannot name an observation: use up to 100 letters, digits and _ . + -,"
            " starting with a letter or digit."
        )


class _NoLongerOpenError(Exception):
    """The observation was sealed or abandoned while its rows were being read."""


class _OtherDataError(ConflictError):
    """The observation was found to hold another chunk at this index, or to be sealed without it."""


class Observations:
    """Holds no state, so any number of processes may serve one observation at once."""

    def __init__(self, catalog: Catalog, store: Store) -> None:
        self._catalog = catalog
        self._store = store
        # Dozens of short NumPy calls, each of which gives up the GIL, are quicker in turns.
        self._describing = threading.Lock()
        self._contents = lru_cache(8)(lambda ref: decode(Contents, read(store, ref)))

    def get(self, name: str) -> Observation:
        return self.versioned(name)[0]

    def all(self) -> list[Observation]:
        entries = self._catalog.scan("observations/")
        return list(readable(entries, partial(decode, Observation)).values())

    def open(
        self,
        name: str,
        owner: str,
        pointing: Pointing,
        fingerprint: str,
        recipe: Recipe | None = None,
        contents: Contents | None = None,
    ) -> Observation:
        """Begin an ingest, or find one of the same source, which may already be sealed."""
        wanted = Observation(name, uuid.uuid4().hex, owner, pointing, fingerprint, recipe=recipe)
        if contents and self._catalog.get(_key(name)) is None:
            key = f"{chunk_table.folder(wanted.id)}contents"
            wanted = replace(wanted, contents=write(self._store, key, encode(contents)))
        return self._create(wanted)

    def add_streamed(self, name: str, owner: str, recipe: Recipe) -> Observation:
        """A sealed observation whose chunks are generated whenever they are wanted."""
        recipe = replace(recipe, options={k: float(v) for k, v in sorted(recipe.options.items())})
        simulation = simulation_of(recipe)
        return self._create(
            Observation(
                name,
                uuid.uuid4().hex,
                owner,
                simulation.pointing,
                fingerprint=f"streamed-{checksum(encode(recipe))}",
                state="sealed",
                accepted=simulation.tally(),
                recipe=recipe,
                streamed=True,
            )
        )

    def accept(
        self,
        name: str,
        index: int,
        data: Bytes,
        observation_id: str | None = None,
        by: User = CLUSTER,
    ) -> None:
        self.accept_several(name, {index: data}, observation_id, by)

    def accept_several(
        self,
        name: str,
        chunks: Mapping[int, Bytes],
        observation_id: str | None = None,
        by: User = CLUSTER,
    ) -> None:
        """Keep encoded chunks for good. Sending one again is harmless, and mends a damaged copy.

        A sender that gives the id from `open` cannot stray into a later observation of that name.
        """
        if not all(0 <= index < MOST_CHUNKS for index in chunks):
            raise BadInputError(f"Number the chunks from 0 to at most {MOST_CHUNKS - 1}.")
        observation, version = self.versioned(name, observation_id, by)
        contents = self._contents(observation.contents) if observation.contents else None
        with self._describing:
            rows = {index: chunk_table.describe(data, contents) for index, data in chunks.items()}
        refs = {index: chunk_ref(observation.id, index, row) for index, row in rows.items()}
        keys = {index: _row_key(observation.id, index) for index in chunks}

        def commit(indices: list[int]) -> bool:
            expect, put = {_key(name): version}, dict[str, bytes]()
            for index in indices:
                expect[keys[index]] = ABSENT
                put |= entries_for(observation.id, index, rows[index].tobytes())
            return self._catalog.commit(expect, put) is not None

        new = self._unnamed(keys) if observation.state == "open" else []
        written = set(new)
        for index in new:
            self._store.put(refs[index].key, chunks[index])
        if new and not commit(new):  # an earlier try may have named just some of them
            new = [index for index in new if commit([index])]
        refusal = None
        for index in chunks.keys() - new:
            try:
                self._confirm(observation, index, refs[index], chunks[index])
            except (ConflictError, NotFoundError) as error:
                # Deleting needs proof that the catalog can never name this object. Other errors,
                # such as a table of an unknown edition, say nothing about that.
                if index in written and (
                    isinstance(error, _OtherDataError) or self._is_gone(observation)
                ):
                    self._store.delete(refs[index].key)
                refusal = error
        if refusal:
            raise refusal

    def chunk_checksum(self, name: str, index: int, observation_id: str | None = None) -> str:
        ref = self._accepted(self.versioned(name, observation_id)[0], index)
        if ref is None:
            raise NotFoundError(f"{name} has no chunk {index}: send it.")
        return ref.checksum

    def received(self, name: str) -> list[int]:
        """The indices of the chunks accepted so far, in order."""
        observation, version = self.versioned(name)
        if observation.streamed:  # and may have billions, which cost its owner nothing
            raise ConflictError(f"{name} is generated as it streams, so it has received no chunks.")
        if observation.state == "sealed":
            return list(range(observation.accepted.chunks))
        try:
            return [index for page, _ in self._pages(observation, version) for index in page]
        except _NoLongerOpenError:
            return self.received(name)

    def stored_bytes(self, observation: Observation) -> int:
        """The size of its contents, and of the chunks that have been accepted so far."""
        size = observation.chunk_bytes
        if observation.state == "open":
            with suppress(_NoLongerOpenError, ConflictError, NotFoundError):
                pages = self._pages(*self.versioned(observation.name, observation.id))
                size = sum(_size_of(rows) for _, rows in pages)
        return size + (observation.contents.size if observation.contents else 0)

    def seal(
        self, name: str, chunk_count: int, observation_id: str | None = None, by: User = CLUSTER
    ) -> Observation:
        """End the ingest, which must have delivered exactly the chunks 0 to `chunk_count` - 1."""
        observation, version = self.versioned(name, observation_id, by)
        while observation.state == "open":
            # If another sealer, an abandonment or one chunk too many comes first, look again.
            with suppress(_NoLongerOpenError):
                self._try_to_close(observation, version, chunk_count)
            observation, version = self.versioned(name, observation.id)
        if observation.accepted.chunks != chunk_count:
            raise ConflictError(
                f"{name} was sealed with {observation.accepted.chunks} chunks, not {chunk_count}: "
                "use another name."
            )
        self._clear_rows(observation.id)
        return observation

    def abandon(self, name: str, observation_id: str | None = None, by: User = CLUSTER) -> None:
        """Discard an unfinished ingest, and free its name.

        One commit moves it to the trash, and its objects are deleted later (see `deletion`).
        With the id, a repeated call succeeds, and cannot reach a later ingest of that name.
        """
        while not (observation_id and self._catalog.get(_deleted_key(observation_id))):
            observation, version = self.versioned(name, observation_id, by)
            if observation.state == "sealed":
                raise ConflictError(
                    f"{name} is no longer being ingested, so it cannot be abandoned."
                )
            observation_id = observation.id
            trash = {
                _deleted_key(observation.id): b"",
                f"trash/{chunk_table.folder(observation.id)}": encode(observation),
            }
            self._catalog.commit({_key(name): version}, trash, [_key(name)])

    def abandon_if_empty(
        self, name: str, observation_id: str | None = None, by: User = CLUSTER
    ) -> None:
        """Free the name of an ingest that has accepted no chunk. Any other is left as it is."""
        observation, version = self.versioned(name, observation_id, by)
        expect = {_key(name): version, _latest_key(observation.id): ABSENT}
        if observation.state == "sealed" or self._catalog.commit(expect, {}, [_key(name)]) is None:
            return
        if observation.contents:
            self._store.delete(observation.contents.key)

    def delete_objects(self, observation: Observation) -> None:
        """Delete what an observation in the trash names, each index after what it lists."""
        for mark in self._catalog.scan(_marks_prefix(observation.id)):
            rows = self._catalog.scan(_page_prefix(observation.id, _last_number(mark)))
            for key, row in zip(rows, rows_of(each.value for each in rows.values()), strict=True):
                self._store.delete(chunk_ref(observation.id, _last_number(key), row).key)
            delete_all(self._catalog, [*rows, _latest_key(observation.id), mark])
        if observation.table:
            with suppress(DamagedError, ConflictError):  # an earlier try may have deleted it
                for key in ChunkTable(self._store, observation.table).object_keys(observation.id):
                    self._store.delete(key)
        for ref in filter(None, (observation.table, observation.contents)):
            self._store.delete(ref.key)

    def _create(self, wanted: Observation) -> Observation:
        key, wanted = _key(wanted.name), replace(wanted, created=time.time())
        while (entry := self._catalog.get(key)) is None:
            if self._catalog.commit({key: ABSENT}, {key: encode(wanted)}) is not None:
                return wanted
        found = decode(Observation, entry.value)
        if (found.fingerprint, found.owner) != (wanted.fingerprint, wanted.owner):
            raise ConflictError(f"Another observation is named {found.name}: choose a new name.")
        return found

    def versioned(
        self, name: str, observation_id: str | None = None, by: User = CLUSTER
    ) -> tuple[Observation, int]:
        """Raises unless it has this id, and that user may change it."""
        entry = self._catalog.get(_key(name))
        if entry is None:
            raise NotFoundError(f"There is no observation named {name}: ingest or simulate it.")
        observation = decode(Observation, entry.value)
        by.require(observation.owner, f"The observation {name}")
        if observation_id not in (None, observation.id):
            raise ConflictError(f"This ingest of {name} was abandoned: begin it again.")
        return observation, entry.version

    def _pages(
        self, observation: Observation, version: int
    ) -> Iterator[tuple[list[int], NDArray[np.void]]]:
        """The indices and rows accepted so far, in order. A row never changes while it is open."""

        def scan(prefix: str) -> dict[str, Entry]:
            entries = self._catalog.scan(prefix)
            # Read after the scan: if it is open even now, nobody had begun to clear its rows.
            record = self._catalog.get(_key(observation.name))
            if record is None or record.version != version:
                raise _NoLongerOpenError
            return entries

        for mark in scan(_marks_prefix(observation.id)):
            entries = scan(_page_prefix(observation.id, _last_number(mark)))
            rows = rows_of(entry.value for entry in entries.values())
            yield list(map(_last_number, entries)), rows

    def _unnamed(self, keys: dict[int, str]) -> list[int]:
        """The indices whose keys are absent."""
        present = self._catalog.get_many(list(keys.values()))
        return [index for index, key in keys.items() if key not in present]

    def _accepted(self, observation: Observation, index: int) -> Ref | None:
        if entry := self._catalog.get(_row_key(observation.id, index)):
            return chunk_ref(observation.id, index, rows_of([entry.value])[0])
        observation, _ = self.versioned(observation.name, observation.id)  # it may have been sealed
        if observation.table is None or index >= observation.accepted.chunks:
            return None
        return chunk_ref(observation.id, index, ChunkTable(self._store, observation.table)[index])

    def _is_gone(self, observation: Observation) -> bool:
        """Whether the observation has been abandoned or deleted."""
        entry = self._catalog.get(_key(observation.name))
        return entry is None or decode(Observation, entry.value).id != observation.id

    def _confirm(self, observation: Observation, index: int, ref: Ref, data: Bytes) -> None:
        """Raise, unless the observation holds exactly this chunk at `index`. Mend it if need be."""
        found = self._accepted(observation, index)
        if found is None:
            raise _OtherDataError(f"{observation.name} is sealed: add data under a new name.")
        if found.key != ref.key:
            raise _OtherDataError(
                f"Chunk {index} of {observation.name} already holds other data: use a new name."
            )
        try:
            read(self._store, ref)
        except DamagedError:
            self._store.put(ref.key, data)

    def _try_to_close(self, observation: Observation, version: int, chunk_count: int) -> None:
        """The rows are read twice, so that a refusal leaves no pages in the store."""
        name, latest_key = observation.name, _latest_key(observation.id)
        latest = self._catalog.get(latest_key)
        expect = {_key(name): version, latest_key: latest.version if latest else ABSENT}
        accepted = _tally_exactly(name, self._pages(observation, version), chunk_count)
        if not accepted.weight_sum > 0:
            raise BadInputError(
                f"Every visibility of {name} is flagged or has no weight: check the flags and "
                f"weights, and run `skyfacet abandon {name}` before you ingest it again."
            )
        sizes = []

        def pages() -> Iterator[NDArray[np.void]]:
            for _, rows in self._pages(observation, version):
                sizes.append(_size_of(rows))
                yield rows

        table = chunk_table.write_table(self._store, observation.id, pages())
        observation = replace(observation, chunk_bytes=sum(sizes))
        sealed = replace(observation, state="sealed", table=table, accepted=accepted)
        self._catalog.commit(expect, {_key(name): encode(sealed)})

    def _clear_rows(self, observation_id: str) -> None:
        with suppress(UnavailableError):  # what is left costs only space
            for mark in self._catalog.scan(_marks_prefix(observation_id)):
                rows = self._catalog.scan(_page_prefix(observation_id, _last_number(mark)))
                delete_all(self._catalog, [*rows, _latest_key(observation_id), mark])


def entries_for(observation_id: str, index: int, row: bytes) -> dict[str, bytes]:
    """What accepting a chunk puts in the catalog."""
    return {
        _row_key(observation_id, index): row,
        _mark_key(observation_id, index): b"",
        _latest_key(observation_id): b"",
    }


def _size_of(rows: NDArray[np.void]) -> int:
    """The bytes of these chunks, and of their rows."""
    return int(rows["size"].sum(dtype=np.int64)) + rows.nbytes


def _tally_exactly(
    name: str, pages: Iterator[tuple[list[int], NDArray[np.void]]], chunk_count: int
) -> Tally:
    """Raise, unless the pages hold just the chunks 0 to `chunk_count` - 1."""
    if chunk_count < 1:
        raise BadInputError("An observation needs at least one chunk.")
    tally, unbroken, last = Tally(), 0, -1
    for indices, rows in pages:
        unbroken += sum(index == place for place, index in enumerate(indices, tally.chunks))
        tally, last = tally + tally_of(rows), indices[-1]
    if last >= chunk_count:
        raise ConflictError(
            f"{name} has accepted chunk {last}: seal it with more than {chunk_count} chunks."
        )
    if tally.chunks < chunk_count:
        raise ConflictError(
            f"{name} lacks {chunk_count - tally.chunks} of its {chunk_count} chunks, "
            f"starting with chunk {unbroken}: send them first."
        )
    return tally


def _key(name: str) -> str:
    check_name(name)
    return f"observations/{name}"


def _deleted_key(observation_id: str) -> str:
    return f"deleted/{chunk_table.folder(observation_id)}"


def _page_prefix(observation_id: str, page: int) -> str:
    return f"chunks/{observation_id}/{page:09d}/"


def _row_key(observation_id: str, index: int) -> str:
    return f"{_page_prefix(observation_id, index // chunk_table.PAGE_ROWS)}{index:09d}"


def _marks_prefix(observation_id: str) -> str:
    return f"chunks/{observation_id}/pages/"


def _mark_key(observation_id: str, index: int) -> str:
    return f"{_marks_prefix(observation_id)}{index // chunk_table.PAGE_ROWS:09d}"


def _latest_key(observation_id: str) -> str:
    return f"chunks/{observation_id}/latest"


def _last_number(key: str) -> int:
    return int(key.rpartition("/")[2])
