"""Observations: accepted chunk by chunk while open, then sealed and never changed.

A chunk is accepted by a confirmed write and then a commit, which expects the observation to be
unchanged and rewrites `chunks/ID/latest`. The commit that seals expects `latest` to be unchanged.
So a chunk that races with sealing is either in the table or was never acknowledged.

The catalog holds a row for each chunk only until that row's page of the chunk table is full. The
page then moves to the store, and one commit names it and closes it to further rows. So the catalog
holds a few pages' rows for each sender, however many chunks there are.
"""

import re
import threading
import uuid
from bisect import bisect_left
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import lru_cache, partial

import numpy as np
from numpy.typing import NDArray

from skyfacet.catalog import ABSENT, Catalog, Change, Entry, delete_all
from skyfacet.data.chunks import Tally, tally_of
from skyfacet.data.contents import Contents
from skyfacet.data.merging import FileSetDescription
from skyfacet.data.sky import Pointing, stokes_sibling_names
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    DamagedError,
    NotFoundError,
    SuspectObjectError,
    UnavailableError,
)
from skyfacet.state import chunk_table, table_recovery
from skyfacet.state.chunk_format import decode_chunk, split_chunks
from skyfacet.state.chunk_objects import StoredChunk, folder, locate, object_keys
from skyfacet.state.chunk_table import ROW, ChunkTable, rows_of, write_page
from skyfacet.state.nodes import cluster_time
from skyfacet.state.records import (
    Observation,
    SimulationSpec,
    StoredPage,
    decode,
    decode_readable_entries,
    derived_id,
    encode,
    encodings,
)
from skyfacet.state.senders import MAX_CHUNKS, DeclaredFiles, Replayer, SenderFiles, Senders
from skyfacet.state.sources import simulation_of, whole_source
from skyfacet.state.users import CLUSTER, User
from skyfacet.store import (
    Bytes,
    Ref,
    Store,
    checksum,
    damage_to,
    delete_many,
    find_damage,
    find_missing,
    mend,
    opens,
    read,
    write,
)

_CHECKERS = 8
_PROBED_ROWS = 16  # of a page, before all of it is read to see whether it is full

_NAME = re.compile(r"\w[\w.+-]{0,99}", re.ASCII)


def check_name(name: str) -> None:
    if not _NAME.fullmatch(name):
        raise BadInputError(
            f"{name[:120]!r} cannot name an observation: use up to 100 letters, digits and _ . + -,"
            " starting with a letter or digit."
        )


def copy_bytes(source: Observation) -> int:
    """Estimate the room that regrouping an observation takes, for the copy and for scratch."""
    return 2 * (source.chunk_bytes or 12 * source.accepted.visibilities)


def copy_id(run: str, name: str, source: Observation) -> str:
    """Give the id of the observation that a run makes by regrouping. A run's id is never reused."""
    return derived_id(encode([run, name, source.id]))


def streamed_observation(name: str, owner: str, recipe: SimulationSpec) -> Observation:
    """Describe a sealed, simulated observation whose chunks are generated on demand."""
    recipe = replace(recipe, options={k: float(v) for k, v in sorted(recipe.options.items())})
    simulation = simulation_of(recipe)
    return Observation(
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


class _NoLongerOpenError(Exception):
    """The observation was sealed or abandoned while its rows were being read."""


@dataclass(frozen=True)
class _Page:
    """The chunks that have been accepted so far in one page of an observation's chunk table."""

    number: int
    indices: Sequence[int]
    tally: Tally
    chunk_bytes: int  # with their rows
    rows: NDArray[np.void] | Ref  # as they are in the catalog, or where the full page is stored


class Observations:
    """The observations in the catalog and the store: ingesting, sealing and abandoning them.

    It holds no state, so any number of processes may serve one observation at once.
    """

    def __init__(self, catalog: Catalog, store: Store, replayer: Replayer | None = None) -> None:
        self._catalog = catalog
        self._store = store
        # Dozens of short NumPy calls, each of which gives up the GIL, are quicker in turns.
        self._describing = threading.Lock()
        self._describing_for: dict[str, threading.Lock] = {}  # so each owner has one in that queue
        self._contents = lru_cache(8)(lambda ref: decode(Contents, read(store, ref)))
        self._senders = Senders(catalog, store, replayer)
        self._mending = threading.Lock()  # it reads a page's chunks, so a repeat should wait
        self._tables = lru_cache(4)(partial(ChunkTable, store))

    def get(self, name: str, observation_id: str | None = None) -> Observation:
        """Return the observation of this name, which must have the id if one is given."""
        observation = self.versioned(name)[0]
        if observation_id not in (None, observation.id):
            raise NotFoundError(
                f"The observation {name} that is meant has been deleted, and other data now have "
                "its name: ingest its files again, and repeat the run."
            )
        return observation

    def all(self) -> list[Observation]:
        entries = self._catalog.scan("observations/")
        return list(decode_readable_entries(entries, partial(decode, Observation)).values())

    def open(
        self,
        name: str,
        owner: str,
        pointing: Pointing,
        fingerprint: str,
        recipe: SimulationSpec | None = None,
        contents: Contents | None = None,
        senders: int = 0,
    ) -> Observation:
        """Begin an ingest, or find one of the same source, which may already be sealed.

        With `senders`, that many must `declare` their files, and those say what it holds.
        """
        if senders and contents:
            raise BadInputError("Give either the contents or the number of senders.")
        id = uuid.uuid4().hex
        wanted = Observation(name, id, owner, pointing, fingerprint, recipe=recipe, senders=senders)
        stored = list[str]()

        def to_store() -> Contents | None:
            stored.extend([f"{folder(id)}contents"] if contents else [])
            return contents

        try:
            found = self._create(wanted, to_store)
        except ConflictError:  # another has won the name, so nothing will ever refer to this id
            delete_many(self._store, stored)
            raise
        if found.id != id:
            delete_many(self._store, stored)
        if contents and found.contents and found.id != id:
            for form in encodings(contents):
                mend(self._store, found.contents, form)
            if self._is_gone(found):  # its folder may have been emptied already
                self._store.delete(found.contents.key)
        return found

    def declare(
        self,
        name: str,
        sender: int,
        fingerprint: str,
        description: FileSetDescription,
        observation_id: str | None = None,
        by: User = CLUSTER,
        files_version: str = "",
    ) -> SenderFiles:
        """Give a sender's files their chunk indices. Declaring the same files again is harmless."""
        while True:
            observation, version = self.versioned(name, observation_id, by)
            observation_id, expect = observation.id, {_key(name): version}
            if description.pointing.stokes != observation.pointing.stokes:
                raise BadInputError(
                    f"{name} holds Stokes {observation.pointing.stokes}: send that."
                )
            found = self._senders.try_to_declare(
                observation, expect, sender, fingerprint, description, files_version
            )
            if found:
                return found

    def deliveries(self, observation: Observation) -> DeclaredFiles:
        """Return the files that an observation's senders have declared so far."""
        return self._senders.deliveries(observation)

    def origin(self, observation: Observation) -> str:
        """Return a fingerprint of all of a sealed observation's source.

        That of the record says nothing if there were several senders, since none knew the rest.
        """
        if observation.senders > 1:
            return f"senders-{self._senders.digest(observation)}"
        return observation.fingerprint

    def require_own_stokes_siblings(self, name: str, owner: str) -> None:
        """Raise if another user owns a different Stokes parameter (NAME.Q, ...) of the same name.

        Two users may still pass this at the same moment, so clients compare the owners as well.
        """
        with suppress(NotFoundError):
            self.get(name)
            return  # it is being resumed
        for relative in stokes_sibling_names(name):
            with suppress(NotFoundError):
                if (other := self.get(relative).owner) != owner:
                    raise ConflictError(
                        f"The name {name} is kept for {other}, who owns {relative}: choose another."
                    )

    def reservation(self, name: str, owner: str, source: Observation, run: str) -> Change:
        """Return the change that opens the observation which a run will make by regrouping.

        No one may send to it. Until it is sealed, it counts against a quota for itself and for the
        run's scratch.
        """
        id = copy_id(run, name, source)
        fingerprint, recipe = f"regrouped-{id}", source.recipe
        wanted = Observation(name, id, owner, source.pointing, fingerprint, recipe=recipe)

        def contents() -> Contents | None:
            if any(each.id == id and each.name != name for each in self.all()):
                raise ConflictError(f"The id of {name} is taken: submit the run under a new id.")
            with suppress(ConflictError):  # the source has no contents
                return whole_source(self._store, source).contents
            return None

        wanted = replace(wanted, made_by=run, copy_of=source.copy_of or source.id)
        return self._creation(replace(wanted, chunk_bytes=copy_bytes(source)), contents)[1]

    def mend_contents_of_copy(self, name: str, id: str, source: Observation) -> None:
        """Write again what `reservation` stored, if that has been lost or damaged since."""
        ref = self.versioned(name, id)[0].contents
        if ref and damage_to(self._store, ref):
            for data in encodings(whole_source(self._store, source).contents):
                mend(self._store, ref, data)
            read(self._store, ref)

    def add_streamed(self, name: str, owner: str, recipe: SimulationSpec) -> Observation:
        """Create a sealed, simulated observation whose chunks are generated on demand."""
        return self._create(streamed_observation(name, owner, recipe))

    def create(self, streamed: Observation) -> Observation:
        """Commit what `streamed_observation` has described, which may have taken long."""
        return self._create(streamed)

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
        observation, version = self.versioned(name, observation_id, by)
        if observation.made_by:
            raise ConflictError(f"{name} is a copy that the service makes: send to another name.")
        new = self._not_yet_accepted(observation.id, indices) if observation.state == "open" else []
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
        named = self._commit_chunk_rows(observation, version, dict(zip(new, rows, strict=True)))
        if not named:
            self._delete_unless_named(observation, key, new)
        for page in {index // chunk_table.PAGE_ROWS for index in named}:
            with suppress(UnavailableError, _NoLongerOpenError):  # sealing stores what is left
                self._store_page_if_full(observation, version, page)
        return self._confirm_same_chunks(
            observation, {i: chunks[i] for i in indices if i not in named}
        )

    def chunk_checksum(
        self, name: str, index: int, observation_id: str | None = None, read_it: bool = False
    ) -> str:
        """Return an accepted chunk's checksum. With `read_it`, a damaged chunk is not found."""
        observation = self.versioned(name, observation_id)[0]
        harmed = NotFoundError(f"Chunk {index} of {name} is lost or damaged: send it again.")
        if read_it and self._is_table_harmed(observation, index):
            raise harmed
        if (stored := self._accepted(observation, index)) is None:
            raise NotFoundError(f"{name} has no chunk {index}: send it.")
        if read_it and stored.damage(self._store):
            raise harmed
        return stored.checksum

    def received(self, name: str) -> list[int]:
        """List the indices of the chunks that an observation has accepted so far, in order."""
        return [index for run in self.received_ranges(name) for index in run]

    def received_ranges(self, name: str) -> list[range]:
        """List the indices of the chunks accepted so far, as ranges that are as long as
        possible.
        """
        observation, version = self.versioned(name)
        if observation.streamed:  # and may have billions, which cost its owner nothing
            raise ConflictError(f"{name} is generated as it streams, so it has received no chunks.")
        if observation.state == "sealed":
            return [range(observation.accepted.chunks)]
        try:
            return _join_into_ranges(page.indices for page in self._pages(observation, version))
        except _NoLongerOpenError:
            return self.received_ranges(name)

    def stored_chunks(self, name: str) -> Iterator[list[StoredChunk]]:
        """Yield where every accepted chunk is, a page at a time, checking each page as it is read.

        If the observation is sealed meanwhile, this starts again, so some chunks may come twice.
        """
        observation, version = self.versioned(name)
        pages: Iterable[tuple[int, Ref | NDArray[np.void]]] = ()
        if observation.table:
            pages = enumerate(ChunkTable(self._store, observation.table).pages())
        elif observation.state == "open":
            pages = ((page.number, page.rows) for page in self._pages(observation, version))
        try:
            for number, rows in pages:
                if isinstance(rows, Ref):
                    read(self._store, rows)
                    locations = chunk_table.locations_in_page(self._store, rows, number)
                else:
                    locations = rows["location"]
                yield [StoredChunk.at(observation.id, location) for location in locations]
        except _NoLongerOpenError:
            yield from self.stored_chunks(name)

    def find_damage(self, name: str, read_all: bool, id: str | None = None) -> Iterator[str]:
        """Yield a sentence for each of an observation's objects that is lost or damaged.

        Without `read_all` only its table is read, and the other objects are merely asked for.
        """
        observation, _ = self.versioned(name, id)
        yield from find_damage(self._store, self.documents(observation), read_all)
        for chunks in self.stored_chunks(name):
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

    def stored_pages(self, observation: Observation) -> list[Ref]:
        """List the pages of an observation's chunk table that are in the store, each as a whole."""
        if observation.table:
            pages = ChunkTable(self._store, observation.table).pages()
        else:
            entries = self._catalog.scan(_stored_prefix(observation.id)).values()
            pages = [decode(StoredPage, entry.value).ref for entry in entries]
        return list(map(chunk_table.whole_page, pages))

    def _spares(self, observation: Observation) -> list[Ref]:
        if observation.table:
            return table_recovery.spares(self._store, observation.table)
        entries = self._catalog.scan(_stored_prefix(observation.id)).values()
        pages = (decode(StoredPage, entry.value) for entry in entries)
        wholes = (chunk_table.whole_page(page.ref) for page in pages if page.has_spare)
        return list(map(table_recovery.spare_of, wholes))

    def stored_bytes(self, observation: Observation) -> int:
        """Return the bytes that an observation's metadata and accepted chunks take in the store."""
        size = observation.chunk_bytes
        if observation.state == "open" and not observation.made_by:
            with suppress(_NoLongerOpenError, ConflictError, NotFoundError):
                pages = self._pages(*self.versioned(observation.name, observation.id))
                size = sum(page.chunk_bytes for page in pages)
        size += self._senders.stored_bytes(observation)
        return size + (observation.contents.size if observation.contents else 0)

    def seal(
        self, name: str, chunk_count: int, observation_id: str | None = None, by: User = CLUSTER
    ) -> Observation:
        """End the ingest, which must have delivered exactly the chunks 0 to `chunk_count` - 1."""
        observation, version = self.versioned(name, observation_id, by)
        if observation.made_by and observation.state == "open":
            raise ConflictError(f"{name} is a copy that the service makes: wait for its run.")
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
        observation, version = self.versioned(name, observation_id)
        if observation.state == "open":
            id, stored = observation.id, list[StoredPage]()
            expect = {_key(name): version} | dict.fromkeys([_deleted_key(id), *unless], ABSENT)
            self._add_spares(id)
            named = self._catalog.scan(_stored_prefix(id))
            for number, read_rows in enumerate(pages):
                if entry := named.get(key := _stored_key(id, number)):
                    stored.append(decode(StoredPage, entry.value))
                    if damage_to(self._store, chunk_table.whole_page(stored[-1].ref)):
                        write_page(self._store, id, number, read_rows())
                    continue
                ref = write_page(self._store, id, number, rows := read_rows())
                stored.append(StoredPage(ref, tally_of(rows["summary"]), _size_of(rows), True))
                put = {key: encode(stored[-1]), _mark_key(id, number * chunk_table.PAGE_ROWS): b""}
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
                self._catalog.commit(expect, {_key(name): encode(sealed)})
        if self.versioned(name, observation_id)[0].state != "sealed":
            raise ConflictError(f"{name} was abandoned while it was being made: begin again.")
        self._clear_rows(observation_id)

    def recover_copy(
        self, name: str, observation_id: str, is_wanted: Callable[[bool], bool]
    ) -> None:
        """Seal an open copy whose chunk table is in the store, as a restored catalog may not know.

        Its run writes the list of pages last, once it has proved that the copy lacks nothing. But
        a backup may have the list without all the chunks, so `is_wanted` is told if they are there.
        """
        if self.versioned(name, observation_id)[0].state != "open":
            return
        if table := table_recovery.find_unnamed_list(self._store, observation_id):
            pages = enumerate(ChunkTable(self._store, table).pages())
            readers = [partial(chunk_table.read_page, self._store, ref, n) for n, ref in pages]
            keys = (object_keys(observation_id, rows()["location"]) for rows in readers)
            if is_wanted(not any(find_missing(self._store, each) for each in keys)):
                self.seal_with(name, observation_id, readers)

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
            # The run's scratch counts against a quota only through its copy.
            if observation.made_by and self._catalog.get(f"queue/{observation.made_by}"):
                raise ConflictError(
                    f"Run {observation.made_by} is making {name}: cancel that run instead."
                )
            observation_id = observation.id
            trash = {
                _deleted_key(observation.id): b"",
                f"trash/{folder(observation.id)}": encode(observation),
            }
            self._catalog.commit({_key(name): version}, trash, [_key(name)])

    def abandon_if_empty(
        self, name: str, observation_id: str | None = None, by: User = CLUSTER
    ) -> None:
        """Free the name of an ingest that has accepted no chunk. Any other is left as it is."""
        observation, version = self.versioned(name, observation_id, by)
        expect = {_key(name): version, _latest_key(observation.id): ABSENT}
        if observation.state == "sealed" or observation.made_by:  # a run names its chunks last
            return
        if self._catalog.commit(expect, {}, [_key(name)]) is None:
            return
        if observation.contents:
            self._store.delete(observation.contents.key)
        self._senders.delete(observation)

    def delete_objects(self, observation: Observation) -> None:
        """Delete the stored objects of an observation in the trash.

        Each index is deleted after what it lists, so that an interrupted deletion can be repeated.
        """
        id = observation.id
        for mark in self._catalog.scan(_marks_prefix(id)):
            number = _last_number(mark)
            rows = self._catalog.scan(_page_prefix(id, number))
            keys = object_keys(id, rows_of(each.value for each in rows.values())["location"])
            if entry := self._catalog.get(_stored_key(id, number)):
                keys += chunk_table.keys_in_page(
                    self._store, id, decode(StoredPage, entry.value).ref, number
                )
            self._delete_with_last_after(keys)
            delete_all(self._catalog, [*rows, _stored_key(id, number), _latest_key(id), mark])
        if observation.table:
            with suppress(DamagedError, ConflictError):  # an earlier try may have deleted it
                for number, page in enumerate(ChunkTable(self._store, observation.table).pages()):
                    keys = chunk_table.keys_in_page(self._store, id, page, number)
                    self._delete_with_last_after(keys)
            self._store.delete(chunk_table.spare_key(observation.table.key))
        for ref in filter(None, (observation.table, observation.contents)):
            self._store.delete(ref.key)
        self._senders.delete(observation)

    def _delete_with_last_after(self, keys: list[str]) -> None:
        """Delete objects, and the last one only once all the others are gone.

        The last may be the page that lists the others, which a second try would need.
        """
        delete_many(self._store, keys[:-1])
        delete_many(self._store, keys[-1:])

    def _create(
        self, wanted: Observation, contents: Callable[[], Contents | None] = lambda: None
    ) -> Observation:
        while True:
            observation, (expect, put, _) = self._creation(wanted, contents)
            if not put or self._catalog.commit(expect, put) is not None:
                return observation

    def _creation(
        self, wanted: Observation, contents: Callable[[], Contents | None]
    ) -> tuple[Observation, Change]:
        """Return the record that a name has or is to have, and the change that makes sure of it.

        The contents are asked for and stored only if the name is free.
        """
        key, wanted = _key(wanted.name), replace(wanted, created=cluster_time(self._catalog))
        if (entry := self._catalog.get(key)) is None:
            # A copy's id follows from its run's, so a late request could revive an abandoned one.
            if self._catalog.get(deleted := _deleted_key(wanted.id)):
                raise ConflictError(f"{wanted.name} was abandoned: submit the run under a new id.")
            if described := contents():
                stored = write(self._store, f"{folder(wanted.id)}contents", encode(described))
                wanted = replace(wanted, contents=stored)
            return wanted, ({key: ABSENT, deleted: ABSENT}, {key: encode(wanted)}, [])
        found = decode(Observation, entry.value)
        if (found.fingerprint, found.owner) != (wanted.fingerprint, wanted.owner):
            raise ConflictError(f"Another observation is named {found.name}: choose a new name.")
        if found.senders != wanted.senders:
            raise ConflictError(
                f"{found.name} was opened for {found.senders} senders, not {wanted.senders}: "
                "give every sender that number, or choose a new name."
            )
        return found, ({key: entry.version}, {}, [])

    def versioned(
        self, name: str, observation_id: str | None = None, by: User = CLUSTER
    ) -> tuple[Observation, int]:
        """Return an observation's record and its version in the catalog.

        Raises unless it has the id `observation_id`, and the user `by` may change it.
        """
        entry = self._catalog.get(_key(name))
        if entry is None:
            raise NotFoundError(f"There is no observation named {name}: ingest or simulate it.")
        observation = decode(Observation, entry.value)
        by.require(observation.owner, f"The observation {name}")
        if observation_id not in (None, observation.id):
            raise ConflictError(f"This ingest of {name} was abandoned: begin it again.")
        return observation, entry.version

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

    def has_accepted(self, name: str, indices: Sequence[int]) -> bool:
        """Tell whether sending chunks with these indices could at most repeat or mend some."""
        observation = self.versioned(name)[0]
        return observation.state != "open" or not self._not_yet_accepted(observation.id, indices)

    def _not_yet_accepted(self, observation_id: str, indices: Sequence[int]) -> list[int]:
        """Return those of the chunk indices that have not been accepted yet."""
        keys = {index: _keys_naming(observation_id, index) for index in indices}
        present = self._catalog.get_many({key for pair in keys.values() for key in pair})
        return [index for index in indices if present.keys().isdisjoint(keys[index])]

    def _commit_chunk_rows(
        self, observation: Observation, version: int, rows: dict[int, np.void]
    ) -> set[int]:
        """Commit these rows of the chunk table, and return the indices that were new."""

        def commit(indices: Collection[int]) -> bool:
            expect, put = {_key(observation.name): version}, dict[str, bytes]()
            for index in indices:
                expect |= dict.fromkeys(_keys_naming(observation.id, index), ABSENT)
                put |= entries_for(observation.id, index, rows[index].tobytes())
            return self._catalog.commit(expect, put) is not None

        # If they fail together, an earlier try or another sender may have named just some of them.
        return set(rows) if commit(rows) else {index for index in rows if commit([index])}

    def _is_gone(self, observation: Observation) -> bool:
        """Return whether the observation has been abandoned or deleted."""
        entry = self._catalog.get(_key(observation.name))
        return entry is None or decode(Observation, entry.value).id != observation.id

    def _delete_unless_named(self, observation: Observation, key: str, indices: list[int]) -> None:
        """Delete an object of chunks whose commits all failed, unless the chunk table refers to it.

        Each has another row by now, or the observation is closed. So if no row names the object
        already, as the same request's may do when it is repeated, none can ever come to.
        """
        try:
            found = [self._accepted(observation, index) for index in indices]
        except (ConflictError, NotFoundError):
            if not self._is_gone(observation):  # a table of an unknown version proves nothing
                raise
            found = []
        if not any(stored and stored.key == key for stored in found):
            self._store.delete(key)

    def _accepted(self, observation: Observation, index: int) -> StoredChunk | None:
        row_key, page_key = keys = _keys_naming(observation.id, index)
        entries = self._catalog.get_many(keys)
        if row_key in entries:
            location = rows_of([entries[row_key].value])["location"][0]
        elif page_key in entries:
            page = decode(StoredPage, entries[page_key].value)
            location = chunk_table.read_location(self._store, page.ref, index)
        else:
            observation, _ = self.versioned(observation.name, observation.id)  # it may be sealed
            if observation.table is None or index >= observation.accepted.chunks:
                return None
            location = self._tables(observation.table).location(index)
        return StoredChunk.at(observation.id, location)

    def _page_listing(self, observation: Observation, index: int) -> Ref | None:
        """Return the stored page that lists a chunk, or None if there is none yet."""
        number = index // chunk_table.PAGE_ROWS
        if observation.table and index < observation.accepted.chunks:
            return self._tables(observation.table).page(number)
        entry = self._catalog.get(_stored_key(observation.id, number))
        return decode(StoredPage, entry.value).ref if entry else None

    def _is_table_harmed(self, observation: Observation, index: int) -> bool:
        """Check a chunk's row in the store, and the rest of the table at a page's first chunk."""
        try:
            self._accepted(observation, index)
            if index % chunk_table.PAGE_ROWS:
                return False
            page = self._page_listing(observation, index)
        except (DamagedError, SuspectObjectError):
            return True
        refs = page and chunk_table.whole_page(page), None if index else observation.table
        return any(table_recovery.is_harmed(self._store, ref) for ref in refs if ref)

    def _mend_table(self, observation: Observation, index: int) -> None:
        with self._mending:
            if table := observation.table:
                count = observation.accepted.chunks
                table_recovery.mend_list(self._store, observation.id, table, count)
            if page := self._page_listing(observation, index):
                number = index // chunk_table.PAGE_ROWS
                table_recovery.mend_page(self._store, observation.id, page, number)

    def _confirm_same_chunks(self, observation: Observation, chunks: Mapping[int, Bytes]) -> None:
        """Raise, unless the observation holds exactly these chunks. Mend any that are damaged."""
        for index, data in chunks.items():
            if self._is_table_harmed(observation, index):
                self._mend_table(observation, index)
            stored = self._accepted(observation, index)
            if stored is None:
                raise ConflictError(f"{observation.name} is sealed: add data under a new name.")
            if stored.checksum != checksum(data):
                raise ConflictError(
                    f"Chunk {index} of {observation.name} already holds other data: use a new name."
                )
            stored.repair(self._store, data)

    def _store_page_if_full(self, observation: Observation, version: int, number: int) -> None:
        """Move a full page's rows from the catalog to the store.

        Whoever commits a page's last row finds it full. Most others find a gap with one request.
        """
        size = chunk_table.PAGE_ROWS
        probed = range((number + 1) * size - 1, number * size - 1, -max(1, size // _PROBED_ROWS))
        if len(self._catalog.get_many([_row_key(observation.id, i) for i in probed])) < len(probed):
            return
        page = self._page(observation, version, number)
        if isinstance(page.rows, Ref) or len(page.indices) < size:
            return
        ref = write_page(self._store, observation.id, number, page.rows)
        key, stored = (
            _stored_key(observation.id, number),
            encode(StoredPage(ref, page.tally, page.chunk_bytes, has_spare=True)),
        )
        if self._catalog.commit({_key(observation.name): version, key: ABSENT}, {key: stored}):
            delete_all(self._catalog, [_row_key(observation.id, index) for index in page.indices])
        elif self._is_gone(observation):  # its folder may have been emptied already
            delete_many(self._store, [ref.key, chunk_table.spare_key(ref.key)])

    def _pages(self, observation: Observation, version: int) -> Iterator[_Page]:
        """Yield the pages of an open observation's chunk table, as far as they have been accepted.

        A row never changes while it is open.
        """
        marks = self._catalog.scan(_marks_prefix(observation.id))
        stored = self._catalog.scan(_stored_prefix(observation.id))
        self._require_open(observation, version)
        for number in map(_last_number, marks):
            entry = stored.get(_stored_key(observation.id, number))
            yield _full_page(number, entry) if entry else self._page(observation, version, number)

    def _page(self, observation: Observation, version: int, number: int) -> _Page:
        entries = self._catalog.scan(_page_prefix(observation.id, number))
        # These are read after the scan. If the page is not stored and the observation is open
        # even now, nobody had begun to clear its rows.
        stored = self._catalog.get(_stored_key(observation.id, number))
        self._require_open(observation, version)
        if stored:
            return _full_page(number, stored)
        rows = rows_of(entry.value for entry in entries.values())
        size = _size_of(rows)
        return _Page(
            number, list(map(_last_number, entries)), tally_of(rows["summary"]), size, rows
        )

    def _require_open(self, observation: Observation, version: int) -> None:
        record = self._catalog.get(_key(observation.name))
        if record is None or record.version != version:
            raise _NoLongerOpenError

    def _try_to_close(self, observation: Observation, version: int, chunk_count: int) -> None:
        """Try once to seal an observation, by storing its chunk table and committing it.

        The rows are read twice, so that a refusal leaves no part-filled page in the store.
        """
        name, latest_key = observation.name, _latest_key(observation.id)
        latest = self._catalog.get(latest_key)
        expect = {_key(name): version, latest_key: latest.version if latest else ABSENT}
        if observation.senders:
            observation = self._senders.completed(observation, chunk_count)
        accepted = _tally_exactly(name, self._pages(observation, version), chunk_count)
        if not accepted.weight_sum > 0:
            raise BadInputError(
                f"Every visibility of {name} is flagged or has no weight: check the flags and "
                f"weights, and run `skyfacet abandon {name}` before you ingest it again."
            )
        digest = self._digest_if_stored(observation, version)
        self._add_spares(observation.id)
        pages, size = [], 0
        for page in self._pages(observation, version):
            size += page.chunk_bytes
            if isinstance(page.rows, Ref):
                pages.append(page.rows)
            else:
                pages.append(write_page(self._store, observation.id, page.number, page.rows))
        table = chunk_table.write_table(self._store, observation.id, pages)
        observation = replace(observation, chunk_bytes=size, created=cluster_time(self._catalog))
        sealed = replace(observation, state="sealed", table=table, accepted=accepted, digest=digest)
        self._catalog.commit(expect, {_key(name): encode(sealed)})

    def _digest_if_stored(self, observation: Observation, version: int) -> str:
        """Digest the chunks' checksums, or raise if one is gone, as after a catalog's restore.

        There may be millions of objects, so only those that a listing omits are asked for.
        """
        keys = self._store.keys(f"{folder(observation.id)}chunks/")
        listed = np.sort(np.fromiter(map(hash, keys), np.int64))
        digest = ""
        for page in self._pages(observation, version):
            locations = self._locations(observation, page)
            digest = checksum(digest.encode(), locations["checksum"].tobytes())
            _, firsts, objects = np.unique(locations["object_digest"], True, True)
            wanted = [hash(StoredChunk.at(observation.id, each).key) for each in locations[firsts]]
            is_absent = listed.searchsorted(wanted) == listed.searchsorted(wanted, "right")
            for place in np.flatnonzero(is_absent[objects]).tolist():
                if StoredChunk.at(observation.id, locations[place]).damage(self._store):
                    self._require_open(observation, version)
                    raise ConflictError(
                        f"The store has lost chunk {page.indices[place]} of {observation.name}, "
                        "and perhaps later ones: send them again, or abandon it and start afresh."
                    )
        return digest

    def _locations(self, observation: Observation, page: _Page) -> NDArray[np.void]:
        if not isinstance(page.rows, Ref):
            return page.rows["location"]
        with suppress(DamagedError):
            return chunk_table.all_locations(self._store, page.rows)
        table_recovery.mend_page(self._store, observation.id, page.rows, page.number)
        return chunk_table.all_locations(self._store, page.rows)

    def _add_spares(self, observation_id: str) -> None:
        """Copy the pages that an earlier version stored, or a scrub would miss their spares."""
        for key, entry in self._catalog.scan(_stored_prefix(observation_id)).items():
            if not (page := decode(StoredPage, entry.value)).has_spare:
                with suppress(DamagedError):  # a scrub will name it
                    number = _last_number(key)
                    table_recovery.mend_page(self._store, observation_id, page.ref, number)

    def _clear_rows(self, observation_id: str) -> None:
        with suppress(UnavailableError):  # what is left costs only space
            for mark in self._catalog.scan(_marks_prefix(observation_id)):
                number = _last_number(mark)
                rows = self._catalog.versions(_page_prefix(observation_id, number))
                stored, latest = _stored_key(observation_id, number), _latest_key(observation_id)
                delete_all(self._catalog, [*rows, stored, latest, mark])


def entries_for(observation_id: str, index: int, row: bytes) -> dict[str, bytes]:
    """Return the catalog entries that record the acceptance of one chunk."""
    return {
        _row_key(observation_id, index): row,
        _mark_key(observation_id, index): b"",
        _latest_key(observation_id): b"",
    }


def _size_of(rows: NDArray[np.void]) -> int:
    """Count the bytes of these chunks, and of their rows of the table."""
    return int(rows["location"]["section_sizes"].sum(dtype=np.int64)) + rows.nbytes


def _full_page(number: int, entry: Entry) -> _Page:
    stored, size = decode(StoredPage, entry.value), chunk_table.PAGE_ROWS
    return _Page(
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


def _tally_exactly(name: str, pages: Iterator[_Page], chunk_count: int) -> Tally:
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


def _is_misplaced(page: _Page, chunks_before: int, place: int) -> bool:
    return page.indices[place] != chunks_before + place


def _key(name: str) -> str:
    check_name(name)
    return f"observations/{name}"


def _deleted_key(observation_id: str) -> str:
    return f"deleted/{folder(observation_id)}"


def _page_prefix(observation_id: str, page: int) -> str:
    return f"chunks/{observation_id}/{page:09d}/"


def _row_key(observation_id: str, index: int) -> str:
    return f"{_page_prefix(observation_id, index // chunk_table.PAGE_ROWS)}{index:09d}"


def _stored_prefix(observation_id: str) -> str:
    return f"chunks/{observation_id}/stored/"


def _stored_key(observation_id: str, page: int) -> str:
    return f"{_stored_prefix(observation_id)}{page:09d}"


def _keys_naming(observation_id: str, index: int) -> tuple[str, str]:
    """Return the two catalog keys, either of which shows that a chunk has been accepted."""
    page = index // chunk_table.PAGE_ROWS
    return _row_key(observation_id, index), _stored_key(observation_id, page)


def _marks_prefix(observation_id: str) -> str:
    return f"chunks/{observation_id}/pages/"


def _mark_key(observation_id: str, index: int) -> str:
    return f"{_marks_prefix(observation_id)}{index // chunk_table.PAGE_ROWS:09d}"


def _latest_key(observation_id: str) -> str:
    return f"chunks/{observation_id}/latest"


def _last_number(key: str) -> int:
    return int(key.rpartition("/")[2])
