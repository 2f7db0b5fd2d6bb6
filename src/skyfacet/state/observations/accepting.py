"""Accepting chunks: each is checked, stored by a confirmed write, and then named by a commit.

While an ingest flows, nearly every upload is of new chunks to an unchanged observation. So a
process that has just accepted such an upload takes the next for one too, and reads nothing first.
The commit expects all that the reads would have shown. If it fails, the process does read, goes on
from what it finds, and deletes the object that it stored in vain.
"""

import threading
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from skyfacet.catalog import tentatively
from skyfacet.data.contents import Contents
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    ForbiddenError,
    NotFoundError,
    UnavailableError,
)
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.format import decode_chunk, rounding_of, split_chunks
from skyfacet.state.chunks.objects import StoredChunk, locate
from skyfacet.state.chunks.table import ROW
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.state.observations.damage import Damage
from skyfacet.state.observations.names import Names
from skyfacet.state.observations.rows import NoLongerOpenError, Rows, probed_rows
from skyfacet.state.observations.senders import MAX_CHUNKS, Senders
from skyfacet.state.records import Observation, decode
from skyfacet.store import Bytes, Store, checksum, read, write

_FLOWING_INGESTS = 1024  # that a process remembers


@dataclass(frozen=True)
class _Written:
    """An object of chunks that is in the store, and the rows that would name them, by index."""

    observation: Observation
    key: str
    rows: dict[int, np.void]


class Accepting:
    """Takes chunks into open observations, and repeats of them into any."""

    def __init__(
        self, store: Store, names: Names, rows: Rows, damage: Damage, senders: Senders
    ) -> None:
        self._store = store
        self._names = names
        self._rows = rows
        self._damage = damage
        self._senders = senders
        # Dozens of short NumPy calls, each of which gives up the GIL, are quicker in turns.
        self._describing = threading.Lock()
        self._describing_for: dict[str, threading.Lock] = {}  # so each owner has one in that queue
        self._flowing: dict[str, tuple[Observation, int]] = {}
        """By name: the record and its version, if the last upload here had only new chunks."""
        self._contents = lru_cache(8)(lambda ref: decode(Contents, read(store, ref)))

    def accept(
        self,
        name: str,
        index: int,
        data: Bytes,
        observation_id: str | None = None,
        by: User = CLUSTER,
    ) -> None:
        self.accept_several(name, [index], data, observation_id, by)

    def accept_several(
        self,
        name: str,
        indices: Sequence[int],
        data: Bytes,
        observation_id: str | None = None,
        by: User = CLUSTER,
    ) -> None:
        """Check encoded chunks and store them durably.

        Sending one again is harmless, and mends a damaged copy.

        `data` holds one chunk for each of `indices`, end to end. They are stored as one object.
        A sender that gives the id from `open` cannot stray into a later observation of that name.
        """
        if not all(0 <= index < MAX_CHUNKS for index in indices):
            raise BadInputError(f"Number the chunks from 0 to at most {MAX_CHUNKS - 1}.")
        chunks = dict(zip(indices, split_chunks(data, len(indices)), strict=True))
        if len(chunks) < len(indices):
            raise BadInputError("Give each chunk an index of its own.")
        observation, version = self._flowing.get(name, (None, 0))
        if observation is None or observation.id != observation_id:
            return self._accept_after_reading(name, observation_id, by, chunks, data)
        by.require(observation.owner, f"The observation {name}")
        try:
            written = self._write(observation, chunks, [data])
        except (BadInputError, UnavailableError) as error:
            self._flowing.pop(name, None)  # a repeat need not pass today's checks, nor be stored
            if isinstance(error, UnavailableError):
                raise
            return self._accept_after_reading(name, observation_id, by, chunks, data)
        if self._commit_tentatively(written, version):
            return self._store_full_pages(observation, version, _pages_to_probe(indices))
        self._flowing.pop(name, None)
        try:
            self._accept_after_reading(name, observation_id, by, chunks, data, written)
        except (ConflictError, ForbiddenError, NotFoundError):
            self._delete_unless_named(written)
            raise
        return self._delete_unless_named(written)

    def has_accepted(self, name: str, indices: Sequence[int]) -> bool:
        """Tell whether sending chunks with these indices could at most repeat or mend some.

        It is asked when there is no room, so the upload that follows must not store first.
        """
        self._flowing.pop(name, None)
        observation = self._names.versioned(name)[0]
        return observation.state != "open" or not self._rows.not_yet_accepted(
            observation.id, indices
        )

    def _accept_after_reading(
        self,
        name: str,
        observation_id: str | None,
        by: User,
        chunks: dict[int, Bytes],
        data: Bytes,
        written: _Written | None = None,
    ) -> None:
        """Accept those chunks that are new, and compare the rest. All may be `written` already."""
        observation, version = self._names.versioned(name, observation_id, by)
        if observation.made_by:
            raise ConflictError(f"{name} is a copy that the service makes: send to another name.")
        is_open, named = observation.state == "open", set[int]()
        if is_open and (indices := self._rows.not_yet_accepted(observation.id, list(chunks))):
            # The others need only be the same, even if an earlier version let more through.
            if len(indices) < len(chunks):
                new = {index: chunks[index] for index in indices}
                written = self._write(observation, new, list(new.values()))
            written = written or self._write(observation, chunks, [data])
            if not (named := self._rows.commit(observation, version, written.rows)):
                self._delete_unless_named(written)
            self._store_full_pages(observation, version, set(map(_page_of, named)))
        if len(named) == len(chunks):
            if len(self._flowing) >= _FLOWING_INGESTS:
                self._flowing.clear()
            self._flowing[name] = observation, version
        self._confirm_same_chunks(observation, {i: chunks[i] for i in chunks if i not in named})

    def _write(
        self, observation: Observation, chunks: dict[int, Bytes], parts: list[Bytes]
    ) -> _Written:
        """Check chunks, and store them as one object. `parts` are their bytes, end to end."""
        rows = np.empty(len(chunks), ROW)
        rows["summary"] = list(self._summaries(observation, chunks).values())
        rows["location"] = locate(chunks)
        key = StoredChunk.at(observation.id, rows["location"][0]).key
        write(self._store, key, *parts)
        return _Written(observation, key, dict(zip(chunks, rows, strict=True)))

    def _commit_tentatively(self, written: _Written, version: int) -> bool:
        with suppress(UnavailableError), tentatively():
            return self._rows.commit_all(written.observation, version, written.rows)
        return False

    def _store_full_pages(self, observation: Observation, version: int, pages: set[int]) -> None:
        with suppress(UnavailableError, NoLongerOpenError):  # sealing stores what is left
            self._rows.store_full_pages(observation, version, pages)

    def _summaries(self, observation: Observation, chunks: dict[int, Bytes]) -> dict[int, np.void]:
        """Check and summarise encoded chunks."""
        contents = self._contents(observation.contents) if observation.contents else None
        if observation.senders and not contents:
            declared = self._senders.deliveries(observation, up_to_chunk=max(chunks))
            if not (declared.whole and max(chunks) < declared.chunks):
                raise BadInputError(f"No sender has declared chunk {max(chunks)}: do that first.")
            contents = declared.whole.contents
        summaries = {}
        with self._describing_for.setdefault(observation.owner, threading.Lock()):
            for index, data in chunks.items():
                if rounding_of(data).bits not in (0, observation.pointing.bits):
                    raise BadInputError("Round chunks only to the `bits` that the pointing gives.")
                with self._describing:
                    chunk_table.check_chunk(chunk := decode_chunk(data), contents)
                    summaries[index] = chunk_table.summarise(chunk)
        return summaries

    def _delete_unless_named(self, written: _Written) -> None:
        """Delete an object of chunks, if no row of the chunk table names it, or can ever come to.

        None can once each chunk has a row, or the observation is closed. But one may name it
        already, if the same request was made twice.
        """
        observation = written.observation
        try:
            is_open = self._names.versioned(observation.name, observation.id)[0].state == "open"
            found = [self._rows.accepted(observation, index) for index in written.rows]
        except (ConflictError, NotFoundError):
            if not self._names.is_gone(observation):  # a table of an unknown version proves nothing
                raise
            found = []
        if not any(stored.key == written.key if stored else is_open for stored in found):
            self._store.delete(written.key)

    def _confirm_same_chunks(self, observation: Observation, chunks: Mapping[int, Bytes]) -> None:
        """Raise, unless the observation holds exactly these chunks. Mend any that are damaged."""
        for index, data in chunks.items():
            if self._damage.is_table_harmed(observation, index):
                self._damage.mend_table(observation, index)
            stored = self._rows.accepted(observation, index)
            if stored is None:
                raise ConflictError(f"{observation.name} is sealed: add data under a new name.")
            if stored.checksum != checksum(data):
                raise ConflictError(
                    f"Chunk {index} of {observation.name} already holds other data: use a new name."
                )
            stored.repair(self._store, data)


def _page_of(index: int) -> int:
    return index // chunk_table.PAGE_ROWS


def _pages_to_probe(indices: Sequence[int]) -> set[int]:
    """Choose the pages to look at after an upload, which for most uploads are none.

    The upload that fills a page need not be one that looks, so each looks at its neighbours too.
    A page that all of them miss stays in the catalog until the seal.
    """
    own = {_page_of(index) for index in indices if index in probed_rows(_page_of(index))}
    return {each for page in own for each in (page - 1, page, page + 1) if each >= 0}
