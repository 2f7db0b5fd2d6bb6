"""Sealing: one commit names an observation's whole chunk table, and it never changes again."""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from skyfacet.catalog import ABSENT, Catalog
from skyfacet.data.chunks import Tally, tally_of
from skyfacet.errors import BadInputError, ConflictError, DamagedError
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks import table_recovery
from skyfacet.state.chunks.objects import StoredChunk, folder, object_keys, runs_of_objects
from skyfacet.state.chunks.table import ChunkTable, write_page
from skyfacet.state.cluster.nodes import cluster_time
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.state.observations.keys import (
    deleted_key,
    last_number,
    latest_key,
    mark_key,
    record_key,
    stored_key,
    stored_prefix,
)
from skyfacet.state.observations.names import Names
from skyfacet.state.observations.rows import NoLongerOpenError, Page, Rows, size_of
from skyfacet.state.observations.senders import Senders
from skyfacet.state.records import Observation, StoredPage, decode, encode
from skyfacet.store import Ref, Store, checksum, damage_to, find_missing


class Sealing:
    """Seals ingests, and the copies that runs make."""

    def __init__(
        self, catalog: Catalog, store: Store, names: Names, rows: Rows, senders: Senders
    ) -> None:
        self._catalog = catalog
        self._store = store
        self._names = names
        self._rows = rows
        self._senders = senders

    def seal(
        self, name: str, chunk_count: int, observation_id: str | None = None, by: User = CLUSTER
    ) -> Observation:
        """End the ingest, which must have delivered exactly the chunks 0 to `chunk_count` - 1."""
        observation, version = self._names.versioned(name, observation_id, by)
        if observation.made_by and observation.state == "open":
            raise ConflictError(f"{name} is a copy that the service makes: wait for its run.")
        while observation.state == "open":
            # If another sealer, an abandonment or one chunk too many comes first, look again.
            with suppress(NoLongerOpenError):
                self._try_to_close(observation, version, chunk_count)
            observation, version = self._names.versioned(name, observation.id)
        if observation.accepted.chunks != chunk_count:
            raise ConflictError(
                f"{name} was sealed with {observation.accepted.chunks} chunks, not {chunk_count}: "
                "use another name."
            )
        self._rows.clear(observation.id)
        return observation

    def seal_with(
        self,
        name: str,
        observation_id: str,
        pages: Sequence[Callable[[], NDArray[np.void]]],
        unless: Iterable[str] = (),
    ) -> None:
        """Seal a copy that a `reservation` has opened. Repeating it is harmless.

        As in an ingest, the catalog names each full page once it is stored. So a call that is cut
        short is continued by the next, in any process.

        Args:
            pages: each gives a page of the chunk table, of type `ROW`. Every chunk must be durable.
            unless: keys of the catalog, any of which keeps the copy from being sealed.
        """
        observation, version = self._names.versioned(name, observation_id)
        if observation.state == "open":
            id, stored = observation.id, list[StoredPage]()
            expect = {record_key(name): version} | dict.fromkeys([deleted_key(id), *unless], ABSENT)
            self._add_spares(id)
            named = self._catalog.scan(stored_prefix(id))
            for number, read_rows in enumerate(pages):
                if entry := named.get(key := stored_key(id, number)):
                    stored.append(decode(StoredPage, entry.value))
                    if damage_to(self._store, chunk_table.whole_page(stored[-1].ref)):
                        write_page(self._store, id, number, read_rows())
                    continue
                ref = write_page(self._store, id, number, rows := read_rows())
                stored.append(StoredPage(ref, tally_of(rows["summary"]), size_of(rows), True))
                put = {key: encode(stored[-1]), mark_key(id, number * chunk_table.PAGE_ROWS): b""}
                if number < len(pages) - 1 and self._catalog.commit(expect, put) is None:
                    break  # it has been sealed or abandoned
            else:
                sealed = replace(
                    observation,
                    state="sealed",
                    table=chunk_table.write_table(self._store, id, [each.ref for each in stored]),
                    accepted=sum((each.tally for each in stored), Tally()),
                    chunk_bytes=sum(each.chunk_bytes for each in stored),
                    created=cluster_time(self._catalog),
                )
                self._catalog.commit(expect, {record_key(name): encode(sealed)})
        if self._names.versioned(name, observation_id)[0].state != "sealed":
            raise ConflictError(f"{name} was abandoned while it was being made: begin again.")
        self._rows.clear(observation_id)

    def recover_copy(
        self, name: str, observation_id: str, is_wanted: Callable[[bool], bool]
    ) -> None:
        """Seal an open copy whose chunk table is in the store, as a restored catalog may not know.

        Its run writes the list of pages last, once it has proved that the copy lacks nothing. But
        a backup may have the list without all the chunks, so `is_wanted` is told if they are there.
        """
        if self._names.versioned(name, observation_id)[0].state != "open":
            return
        if table := table_recovery.find_unnamed_list(self._store, observation_id):
            pages = enumerate(ChunkTable(self._store, table).pages())
            readers = [partial(chunk_table.read_page, self._store, ref, n) for n, ref in pages]
            keys = (object_keys(observation_id, rows()["location"]) for rows in readers)
            if is_wanted(not any(find_missing(self._store, each) for each in keys)):
                self.seal_with(name, observation_id, readers)

    def _try_to_close(self, observation: Observation, version: int, chunk_count: int) -> None:
        """Try once to seal an observation, by storing its chunk table and committing it.

        The rows are read twice, so that a refusal leaves no part-filled page in the store.
        """
        name, key = observation.name, latest_key(observation.id)
        latest = self._catalog.get(key)
        expect = {record_key(name): version, key: latest.version if latest else ABSENT}
        if observation.senders:
            observation = self._senders.completed(observation, chunk_count)
        accepted = _tally_exactly(name, self._rows.pages(observation, version), chunk_count)
        # Senders of files have judged their flags, and may mean them as a template for a predict.
        if not (accepted.weight_sum > 0 or observation.senders):
            raise BadInputError(
                f"Every visibility of {name} is flagged or has no weight: check the flags and "
                f"weights, and run `skyfacet abandon {name}` before you ingest it again."
            )
        digest = self._digest_if_stored(observation, version)
        self._add_spares(observation.id)
        pages, size = [], 0
        for page in self._rows.pages(observation, version):
            size += page.chunk_bytes
            if isinstance(page.rows, Ref):
                pages.append(page.rows)
            else:
                pages.append(write_page(self._store, observation.id, page.number, page.rows))
        table = chunk_table.write_table(self._store, observation.id, pages)
        observation = replace(observation, chunk_bytes=size, created=cluster_time(self._catalog))
        sealed = replace(observation, state="sealed", table=table, accepted=accepted, digest=digest)
        self._catalog.commit(expect, {record_key(name): encode(sealed)})

    def _digest_if_stored(self, observation: Observation, version: int) -> str:
        """Digest the chunks' checksums, or raise if one is gone, as after a catalog's restore.

        There may be millions of objects, so only those that a listing omits are asked for.
        """
        keys = self._store.keys(f"{folder(observation.id)}chunks/")
        listed = np.sort(np.fromiter(map(hash, keys), np.int64))
        digest = ""
        for page in self._rows.pages(observation, version):
            locations = self._locations(observation, page)
            digest = checksum(digest.encode(), locations["checksum"].tobytes())
            named, objects = runs_of_objects(observation.id, locations)
            wanted = np.fromiter(map(hash, named), np.int64, len(named))
            is_absent = listed.searchsorted(wanted) == listed.searchsorted(wanted, "right")
            for place in np.flatnonzero(is_absent[objects]).tolist():
                if StoredChunk.at(observation.id, locations[place]).damage(self._store):
                    self._rows.require_open(observation, version)
                    raise ConflictError(
                        f"The store has lost chunk {page.indices[place]} of {observation.name}, "
                        "and perhaps later ones: send them again, or abandon it and start afresh."
                    )
        return digest

    def _locations(self, observation: Observation, page: Page) -> NDArray[np.void]:
        if not isinstance(page.rows, Ref):
            return page.rows["location"]
        with suppress(DamagedError):
            return chunk_table.all_locations(self._store, page.rows)
        table_recovery.mend_page(self._store, observation.id, page.rows, page.number)
        return chunk_table.all_locations(self._store, page.rows)

    def _add_spares(self, observation_id: str) -> None:
        """Copy the pages that an earlier version stored, or a scrub would miss their spares."""
        for key, entry in self._catalog.scan(stored_prefix(observation_id)).items():
            if not (page := decode(StoredPage, entry.value)).has_spare:
                with suppress(DamagedError):  # a scrub will name it
                    number = last_number(key)
                    table_recovery.mend_page(self._store, observation_id, page.ref, number)


def _tally_exactly(name: str, pages: Iterator[Page], chunk_count: int) -> Tally:
    """Total the pages' tallies, and raise unless they hold just chunks 0 to `chunk_count` - 1."""
    if chunk_count < 1:
        raise BadInputError("An observation needs at least one chunk.")
    tally, unbroken, last = Tally(), 0, -1
    for page in pages:
        # Indices rise, so those that are in their places come first.
        places = range(len(page.indices))
        unbroken += bisect_left(places, True, key=partial(_is_misplaced, page, tally.chunks))
        tally, last = tally + page.tally, page.indices[-1]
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


def _is_misplaced(page: Page, chunks_before: int, place: int) -> bool:
    return page.indices[place] != chunks_before + place
