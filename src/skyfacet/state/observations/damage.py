"""Finding what an observation has lost, and mending what can be made again."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from skyfacet.catalog import Catalog
from skyfacet.errors import DamagedError, NotFoundError, SuspectObjectError
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks import table_recovery
from skyfacet.state.chunks.objects import StoredChunk
from skyfacet.state.chunks.sources import whole_source
from skyfacet.state.observations.keys import stored_prefix
from skyfacet.state.observations.names import Names
from skyfacet.state.observations.rows import Rows
from skyfacet.state.observations.senders import Senders
from skyfacet.state.records import Observation, StoredPage, decode
from skyfacet.store import Ref, Store, damage_to, find_damage, find_missing, mend, opens, read
from skyfacet.upgrades.migration import encodings

_CHECKERS = 8


class Damage:
    """Checks an observation's stored objects."""

    def __init__(
        self, catalog: Catalog, store: Store, names: Names, rows: Rows, senders: Senders
    ) -> None:
        self._catalog = catalog
        self._store = store
        self._names = names
        self._rows = rows
        self._senders = senders
        self._mending = threading.Lock()  # it reads a page's chunks, so a repeat should wait

    def chunk_checksum(
        self, name: str, index: int, observation_id: str | None = None, read_it: bool = False
    ) -> str:
        """Return an accepted chunk's checksum. With `read_it`, a damaged chunk is not found."""
        observation = self._names.versioned(name, observation_id)[0]
        harmed = NotFoundError(f"Chunk {index} of {name} is lost or damaged: send it again.")
        if read_it and self.is_table_harmed(observation, index):
            raise harmed
        if (stored := self._rows.accepted(observation, index)) is None:
            raise NotFoundError(f"{name} has no chunk {index}: send it.")
        if read_it and stored.damage(self._store):
            raise harmed
        return stored.checksum

    def find_damage(self, name: str, read_all: bool, id: str | None = None) -> Iterator[str]:
        """Yield a sentence for each of an observation's objects that is lost or damaged.

        Without `read_all` only its table is read, and the other objects are merely asked for.
        """
        observation, _ = self._names.versioned(name, id)
        yield from find_damage(self._store, self.documents(observation), read_all)
        for chunks in self._rows.stored_chunks(name):
            yield from self.damage_to_chunks(chunks, read_all)
        yield from find_damage(self._store, self._spares(observation), read_all)

    def damage_to_chunks(self, chunks: list[StoredChunk], read_all: bool) -> Iterator[str]:
        if not read_all:  # a chunk whose object is lost may have been sent again
            missing = set(find_missing(self._store, (chunk.key for chunk in chunks), opens))
            chunks = [chunk for chunk in chunks if chunk.key in missing]
        with ThreadPoolExecutor(_CHECKERS, "check") as threads:
            yield from filter(None, threads.map(lambda x: x.damage(self._store), chunks))

    def documents(self, observation: Observation) -> list[Ref]:
        """List the objects that say what an observation holds, and what its senders declared."""
        return list(filter(None, [observation.contents, *self._senders.descriptions(observation)]))

    def mend_contents_of_copy(self, name: str, id: str, source: Observation) -> None:
        """Write again what `reservation` stored, if that has been lost or damaged since."""
        ref = self._names.versioned(name, id)[0].contents
        if ref and damage_to(self._store, ref):
            for data in encodings(whole_source(self._store, source).contents):
                mend(self._store, ref, data)
            read(self._store, ref)

    def is_table_harmed(self, observation: Observation, index: int) -> bool:
        """Check a chunk's row in the store, and the rest of the table at a page's first chunk."""
        try:
            self._rows.accepted(observation, index)
            if index % chunk_table.PAGE_ROWS:
                return False
            page = self._rows.page_listing(observation, index)
        except (DamagedError, SuspectObjectError):
            return True
        refs = page and chunk_table.whole_page(page), None if index else observation.table
        return any(table_recovery.is_harmed(self._store, ref) for ref in refs if ref)

    def mend_table(self, observation: Observation, index: int) -> None:
        with self._mending:
            if table := observation.table:
                count = observation.accepted.chunks
                table_recovery.mend_list(self._store, observation.id, table, count)
            if page := self._rows.page_listing(observation, index):
                number = index // chunk_table.PAGE_ROWS
                table_recovery.mend_page(self._store, observation.id, page, number)

    def _spares(self, observation: Observation) -> list[Ref]:
        if observation.table:
            return table_recovery.spares(self._store, observation.table)
        entries = self._catalog.scan(stored_prefix(observation.id)).values()
        pages = (decode(StoredPage, entry.value) for entry in entries)
        wholes = (chunk_table.whole_page(page.ref) for page in pages if page.has_spare)
        return list(map(table_recovery.spare_of, wholes))
