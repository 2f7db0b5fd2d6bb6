"""Accepting chunks: each is checked, stored by a confirmed write, and then named by a commit."""

import threading
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import lru_cache

import numpy as np

from skyfacet.data.contents import Contents
from skyfacet.errors import BadInputError, ConflictError, NotFoundError, UnavailableError
from skyfacet.state import chunk_table
from skyfacet.state.chunk_format import decode_chunk, split_chunks
from skyfacet.state.chunk_objects import StoredChunk, locate
from skyfacet.state.chunk_table import ROW
from skyfacet.state.observations.damage import Damage
from skyfacet.state.observations.names import Names
from skyfacet.state.observations.rows import NoLongerOpenError, Rows
from skyfacet.state.records import Observation, decode
from skyfacet.state.senders import MAX_CHUNKS, Senders
from skyfacet.state.users import CLUSTER, User
from skyfacet.store import Bytes, Store, checksum, read, write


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
        observation, version = self._names.versioned(name, observation_id, by)
        if observation.made_by:
            raise ConflictError(f"{name} is a copy that the service makes: send to another name.")
        new = (
            self._rows.not_yet_accepted(observation.id, indices)
            if observation.state == "open"
            else []
        )
        if not new:
            return self._confirm_same_chunks(observation, chunks)

        # The others need only be the same, even if an earlier version let more through.
        summaries = self._summaries(observation, {index: chunks[index] for index in new})
        rows = np.empty(len(new), ROW)
        rows["summary"] = [summaries[index] for index in new]
        rows["location"] = locate({index: chunks[index] for index in new})
        key = StoredChunk.at(observation.id, rows["location"][0]).key
        parts = [data] if len(new) == len(chunks) else [chunks[index] for index in new]
        write(self._store, key, *parts)
        named = self._rows.commit(observation, version, dict(zip(new, rows, strict=True)))
        if not named:
            self._delete_unless_named(observation, key, new)
        for page in {index // chunk_table.PAGE_ROWS for index in named}:
            with suppress(UnavailableError, NoLongerOpenError):  # sealing stores what is left
                self._rows.store_page_if_full(observation, version, page)
        return self._confirm_same_chunks(
            observation, {i: chunks[i] for i in indices if i not in named}
        )

    def has_accepted(self, name: str, indices: Sequence[int]) -> bool:
        """Tell whether sending chunks with these indices could at most repeat or mend some."""
        observation = self._names.versioned(name)[0]
        return observation.state != "open" or not self._rows.not_yet_accepted(
            observation.id, indices
        )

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
                with self._describing:
                    chunk_table.check_chunk(chunk := decode_chunk(data), contents)
                    summaries[index] = chunk_table.summarise(chunk)
        return summaries

    def _delete_unless_named(self, observation: Observation, key: str, indices: list[int]) -> None:
        """Delete an object of chunks whose commits all failed, unless the chunk table refers to it.

        Each has another row by now, or the observation is closed. So if no row names the object
        already, as the same request's may do when it is repeated, none can ever come to.
        """
        try:
            found = [self._rows.accepted(observation, index) for index in indices]
        except (ConflictError, NotFoundError):
            if not self._names.is_gone(observation):  # a table of an unknown version proves nothing
                raise
            found = []
        if not any(stored and stored.key == key for stored in found):
            self._store.delete(key)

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
