"""The rows of an observation's chunk table, which say what it has accepted and where that is.

The catalog holds a row for each chunk only until that row's page of the chunk table is full. The
page then moves to the store, and one commit names it and closes it to further rows. So the catalog
holds a few pages' rows for each sender, however many chunks there are.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache, partial

import numpy as np
from numpy.typing import NDArray

from skyfacet.catalog import ABSENT, Catalog, Entry, Prefix, get_all
from skyfacet.data.chunks import Tally, tally_of
from skyfacet.errors import ConflictError, NotFoundError, UnavailableError
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.objects import StoredChunk
from skyfacet.state.chunks.table import ChunkTable, rows_of, write_page
from skyfacet.state.observations.keys import (
    keys_naming,
    last_number,
    latest_key,
    mark_key,
    marks_prefix,
    page_prefix,
    record_key,
    row_key,
    rows_prefix,
    stored_key,
    stored_prefix,
)
from skyfacet.state.observations.meters import Meters
from skyfacet.state.observations.names import Names
from skyfacet.state.observations.senders import Senders
from skyfacet.state.records import Observation, StoredPage, decode, encode
from skyfacet.store import Ref, Store, delete_many, read

_PROBED_ROWS = 16  # of a page, before all of it is read to see whether it is full


class NoLongerOpenError(Exception):
    """The observation was sealed or abandoned while its rows were being read."""


@dataclass(frozen=True)
class Page:
    """The chunks that have been accepted so far in one page of an observation's chunk table."""

    number: int
    indices: Sequence[int]
    tally: Tally
    chunk_bytes: int  # with their rows
    rows: NDArray[np.void] | Ref  # as they are in the catalog, or where the full page is stored


class Rows:
    """Reads and commits rows, whether their page is in the catalog or in the store."""

    def __init__(self, catalog: Catalog, store: Store, names: Names, senders: Senders) -> None:
        self._catalog = catalog
        self._store = store
        self._names = names
        self._senders = senders
        self._meters = Meters(catalog)
        self._tables = lru_cache(4)(partial(ChunkTable, store))

    def received(self, name: str) -> list[int]:
        """List the indices of the chunks that an observation has accepted so far, in order."""
        return [index for run in self.received_ranges(name) for index in run]

    def received_ranges(self, name: str) -> list[range]:
        """List the indices of the chunks accepted so far, as ranges that are as long as
        possible.
        """
        observation, version = self._names.versioned(name)
        if observation.streamed:  # and may have billions, which cost its owner nothing
            raise ConflictError(f"{name} is generated as it streams, so it has received no chunks.")
        if observation.state == "sealed":
            return [range(observation.accepted.chunks)]
        try:
            return _join_into_ranges(page.indices for page in self.pages(observation, version))
        except NoLongerOpenError:
            return self.received_ranges(name)

    def stored_chunks(self, name: str) -> Iterator[list[StoredChunk]]:
        """Yield where every accepted chunk is, a page at a time, checking each page as it is read.

        If the observation is sealed meanwhile, this starts again, so some chunks may come twice.
        """
        observation, version = self._names.versioned(name)
        pages: Iterable[tuple[int, Ref | NDArray[np.void]]] = ()
        if observation.table:
            pages = enumerate(ChunkTable(self._store, observation.table).pages())
        elif observation.state == "open":
            pages = ((page.number, page.rows) for page in self.pages(observation, version))
        try:
            for number, rows in pages:
                if isinstance(rows, Ref):
                    read(self._store, rows)
                    locations = chunk_table.locations_in_page(self._store, rows, number)
                else:
                    locations = rows["location"]
                yield [StoredChunk.at(observation.id, location) for location in locations]
        except NoLongerOpenError:
            yield from self.stored_chunks(name)

    def stored_pages(self, observation: Observation) -> list[Ref]:
        """List the pages of an observation's chunk table that are in the store, each as a whole."""
        if observation.table:
            pages = ChunkTable(self._store, observation.table).pages()
        else:
            entries = self._catalog.scan(stored_prefix(observation.id)).values()
            pages = [decode(StoredPage, entry.value).ref for entry in entries]
        return list(map(chunk_table.whole_page, pages))

    def stored_bytes(self, observation: Observation) -> int:
        """Return the bytes that an observation's metadata and accepted chunks take in the store."""
        size = observation.chunk_bytes
        if observation.state == "open" and not observation.made_by:
            with suppress(NoLongerOpenError, ConflictError, NotFoundError):
                size = self.accepted_bytes(observation)
        size += self._senders.stored_bytes(observation)
        return size + (observation.contents.size if observation.contents else 0)

    def accepted_bytes(self, opened: Observation) -> int:
        """Count the bytes of the chunks that an ingest has accepted so far, with their rows."""
        metered = self._meters.total(opened.id)
        observation, version = self._names.versioned(opened.name, opened.id)
        if observation.state == "sealed":  # by now, which may have cleared the meters
            return observation.chunk_bytes
        if observation.is_metered:
            return metered
        return sum(page.chunk_bytes for page in self.pages(observation, version))

    def not_yet_accepted(self, observation_id: str, indices: Sequence[int]) -> list[int]:
        """Return those of the chunk indices that have not been accepted yet."""
        keys = {index: keys_naming(observation_id, index) for index in indices}
        present = self._catalog.get_many({key for pair in keys.values() for key in pair})
        return [index for index in indices if present.keys().isdisjoint(keys[index])]

    def commit(self, observation: Observation, version: int, rows: dict[int, np.void]) -> set[int]:
        """Commit these rows of the chunk table, and return the indices that were new."""
        if self.commit_all(observation, version, rows):
            return set(rows)
        # An earlier try or another sender may have named just some of them.
        return {i for i, row in rows.items() if self.commit_all(observation, version, {i: row})}

    def commit_all(
        self, observation: Observation, version: int, rows: Mapping[int, np.void]
    ) -> bool:
        """Commit all these rows if all are new and the observation is unchanged, or else none."""
        expect, put = {record_key(observation.name): version}, dict[str, bytes]()
        for index, row in rows.items():
            expect |= dict.fromkeys(keys_naming(observation.id, index), ABSENT)
            put |= entries_for(observation.id, index, row.tobytes())
        size = size_of(rows_of(row.tobytes() for row in rows.values()))
        return self._meters.commit(observation.id, size, expect, put)

    def accepted(self, observation: Observation, index: int) -> StoredChunk | None:
        row_key, page_key = keys = keys_naming(observation.id, index)
        entries = self._catalog.get_many(keys)
        if row_key in entries:
            location = rows_of([entries[row_key].value])["location"][0]
        elif page_key in entries:
            page = decode(StoredPage, entries[page_key].value)
            location = chunk_table.read_location(self._store, page.ref, index)
        else:
            # It may have been sealed since it was read.
            observation, _ = self._names.versioned(observation.name, observation.id)
            if observation.table is None or index >= observation.accepted.chunks:
                return None
            location = self._tables(observation.table).location(index)
        return StoredChunk.at(observation.id, location)

    def page_listing(self, observation: Observation, index: int) -> Ref | None:
        """Return the stored page that lists a chunk, or None if there is none yet."""
        number = index // chunk_table.PAGE_ROWS
        if observation.table and index < observation.accepted.chunks:
            return self._tables(observation.table).page(number)
        entry = self._catalog.get(stored_key(observation.id, number))
        return decode(StoredPage, entry.value).ref if entry else None

    def store_full_pages(self, observation: Observation, version: int, pages: set[int]) -> None:
        """Move the rows of those of these pages that are full from the catalog to the store.

        Most pages that are not full show a gap among a few probed rows, in one request for all.
        """
        probed = {n: [row_key(observation.id, i) for i in probed_rows(n)] for n in sorted(pages)}
        found = get_all(self._catalog, [key for keys in probed.values() for key in keys])
        for number, keys in probed.items():
            if all(key in found for key in keys):
                self._store_page_if_full(observation, version, number)

    def _store_page_if_full(self, observation: Observation, version: int, number: int) -> None:
        page = self._page(observation, version, number)
        if isinstance(page.rows, Ref) or len(page.indices) < chunk_table.PAGE_ROWS:
            return
        ref = write_page(self._store, observation.id, number, page.rows)
        key, stored = (
            stored_key(observation.id, number),
            encode(StoredPage(ref, page.tally, page.chunk_bytes, has_spare=True)),
        )
        expect = {record_key(observation.name): version, key: ABSENT}
        rows = Prefix(page_prefix(observation.id, number))
        if self._catalog.commit(expect, {key: stored}, [rows]) is not None:
            return
        if self._names.is_gone(observation):  # its folder may have been emptied already
            delete_many(self._store, [ref.key, chunk_table.spare_key(ref.key)])

    def pages(self, observation: Observation, version: int) -> Iterator[Page]:
        """Yield the pages of an open observation's chunk table, as far as they have been accepted.

        A row never changes while it is open.
        """
        marks = self._catalog.scan(marks_prefix(observation.id))
        stored = self._catalog.scan(stored_prefix(observation.id))
        self.require_open(observation, version)
        for number in map(last_number, marks):
            entry = stored.get(stored_key(observation.id, number))
            yield _full_page(number, entry) if entry else self._page(observation, version, number)

    def require_open(self, observation: Observation, version: int) -> None:
        record = self._catalog.get(record_key(observation.name))
        if record is None or record.version != version:
            raise NoLongerOpenError

    def clear(self, observation_id: str) -> None:
        """Delete all that the catalog holds about a sealed observation's chunks."""
        with suppress(UnavailableError):  # what is left costs only space
            if marks := self._catalog.versions(marks_prefix(observation_id)):
                stored = self._catalog.versions(stored_prefix(observation_id))
                for number in map(last_number, marks):  # in turn, so that no commit takes long
                    if stored_key(observation_id, number) not in stored:
                        self._catalog.commit({}, {}, [Prefix(page_prefix(observation_id, number))])
                self._catalog.commit({}, {}, [Prefix(rows_prefix(observation_id))])

    def _page(self, observation: Observation, version: int, number: int) -> Page:
        entries = self._catalog.scan(page_prefix(observation.id, number))
        # These are read after the scan. If the page is not stored and the observation is open
        # even now, nobody had begun to clear its rows.
        stored = self._catalog.get(stored_key(observation.id, number))
        self.require_open(observation, version)
        if stored:
            return _full_page(number, stored)
        rows = rows_of(entry.value for entry in entries.values())
        size = size_of(rows)
        return Page(number, list(map(last_number, entries)), tally_of(rows["summary"]), size, rows)


def probed_rows(page: int) -> range:
    """Return the indices of the few rows that are looked for, to see whether a page may be full."""
    size = chunk_table.PAGE_ROWS
    return range((page + 1) * size - 1, page * size - 1, -max(1, size // _PROBED_ROWS))


def entries_for(observation_id: str, index: int, row: bytes) -> dict[str, bytes]:
    """Return the catalog entries that record the acceptance of one chunk."""
    return {
        row_key(observation_id, index): row,
        mark_key(observation_id, index): b"",
        latest_key(observation_id): b"",
    }


def size_of(rows: NDArray[np.void]) -> int:
    """Count the bytes of these chunks, and of their rows of the table."""
    return int(rows["location"]["section_sizes"].sum(dtype=np.int64)) + rows.nbytes


def _full_page(number: int, entry: Entry) -> Page:
    stored, size = decode(StoredPage, entry.value), chunk_table.PAGE_ROWS
    return Page(
        number,
        range(number * size, (number + 1) * size),
        stored.tally,
        stored.chunk_bytes,
        stored.ref,
    )


def _join_into_ranges(pages: Iterable[Sequence[int]]) -> list[range]:
    """Join ascending chunk indices into ranges. A full page is one run already."""
    runs = list[range]()
    for page in pages:
        for run in [page] if isinstance(page, range) else (range(i, i + 1) for i in page):
            start = runs.pop().start if runs and runs[-1].stop == run.start else run.start
            runs.append(range(start, run.stop))
    return runs
