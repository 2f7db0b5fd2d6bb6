"""The senders of an observation that comes from files, and the chunk indices that each is given.

Senders know nothing of each other's files, and may start in any order and days apart. Each first
declares what it has. Declarations are appended to a log in the catalog, each by a commit that
expects its place to be free, and are never changed. Everything else follows from reading the log in
order: where each sender's chunks begin, how its windows are numbered, and what the whole holds.
So every process comes to the same answer, and may keep what it has read.
"""

import threading
from dataclasses import dataclass, replace
from functools import lru_cache

from skyfacet.catalog import ABSENT, Catalog, delete_all
from skyfacet.data.merging import FileSetDescription, SourceFile
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.state.chunk_objects import folder
from skyfacet.state.records import Observation, decode, encode
from skyfacet.store import Ref, Store, checksum, read, write

RECORD_BYTES = 500
"""The most bytes that one sender's declaration takes in the catalog."""

MAX_CHUNKS = 10**9
MAX_FILES = 2**16
MAX_CHANNELS = 2**18
"""The limits on a whole observation, which bound what an API process must hold."""

_READ_AT_ONCE = 64
_CACHED_LOGS = 8


@dataclass(frozen=True)
class _Declaration:
    sender: int
    fingerprint: str  # a digest
    description: Ref


@dataclass(frozen=True)
class SenderFiles:
    """The files that one sender has declared, and the chunk indices that it was given."""

    sender: int
    fingerprint: str
    first_chunk: int
    files: tuple[SourceFile, ...]
    window_numbers: dict[int, int]  # in the observation, by the numbers that it declared


@dataclass(frozen=True)
class DeclaredFiles:
    """The files that all of an observation's senders have declared, in the order of
    their chunks.
    """

    each: tuple[SenderFiles, ...] = ()
    whole: FileSetDescription | None = None
    chunks: int = 0

    def of(self, sender: int) -> SenderFiles | None:
        return next((each for each in self.each if each.sender == sender), None)

    def extended(
        self, sender: int, fingerprint: str, description: FileSetDescription
    ) -> "DeclaredFiles":
        """Add a sender's files, or raise `BadInputError` if they do not fit the others."""
        if self.whole:
            whole, numbers = self.whole.merged(description)
        else:
            whole, numbers = description, {w.number: w.number for w in description.contents.windows}
        delivery = SenderFiles(sender, fingerprint, self.chunks, description.files, numbers)
        return DeclaredFiles((*self.each, delivery), whole, self.chunks + description.chunks)


class _DeclarationLog:
    """This process's cached copy of one observation's log of declarations by senders."""

    def __init__(self) -> None:
        self.deliveries = DeclaredFiles()
        self.lock = threading.Lock()


class Senders:
    """The log of the files that each sender adds to an observation.

    Safe to share between threads.
    """

    def __init__(self, catalog: Catalog, store: Store) -> None:
        self._catalog = catalog
        self._store = store
        self._log = lru_cache(_CACHED_LOGS)(lambda observation_id: _DeclarationLog())

    def deliveries(self, observation: Observation, up_to_chunk: int = MAX_CHUNKS) -> DeclaredFiles:
        """Read the senders' declarations, at least as far as the one that includes
        `up_to_chunk`.
        """
        log = self._log(observation.id)
        if up_to_chunk < (known := log.deliveries).chunks:
            return known
        with log.lock:
            while (count := len(log.deliveries.each)) < observation.senders:
                places = range(count, min(count + _READ_AT_ONCE, observation.senders))
                keys = [_key(observation.id, place) for place in places]
                entries = self._catalog.get_many(keys)
                for key in keys:
                    if key not in entries:
                        return log.deliveries
                    found = decode(_Declaration, entries[key].value)
                    description = decode(FileSetDescription, read(self._store, found.description))
                    log.deliveries = log.deliveries.extended(
                        found.sender, found.fingerprint, description
                    )
            return log.deliveries

    def try_to_declare(
        self,
        observation: Observation,
        expect: dict[str, int],
        sender: int,
        fingerprint: str,
        description: FileSetDescription,
    ) -> SenderFiles | None:
        """Append a sender's declaration, or find the one that it made before.

        Args:
            observation: as it was last read.
            expect: the versions of keys that prove that the observation is still open.
            sender: its number, from 0.
            fingerprint: of its files. A sender can resume only with the same one.
            description: what its files hold.

        Returns:
            None if another commit came first, so that the caller must look and try again.
        """
        name, fingerprint = observation.name, checksum(fingerprint.encode())
        if not 0 <= sender < observation.senders:
            raise BadInputError(f"{name} was opened for {observation.senders} senders: check that.")
        before = self.deliveries(observation)
        if found := before.of(sender):
            if found.fingerprint != fingerprint:
                raise ConflictError(
                    f"Sender {sender} of {name} began with other data, such as "
                    f"{found.files[0].name}: give it those again, or `skyfacet abandon {name}`."
                )
            return found
        after = before.extended(sender, fingerprint, description)
        _require_within_limits(after)
        data = encode(description)
        ref = write(self._store, f"{folder(observation.id)}senders/{checksum(data)}", data)
        key = _key(observation.id, len(before.each))
        record = encode(_Declaration(sender, fingerprint, ref))
        committed = self._catalog.commit(expect | {key: ABSENT}, {key: record})
        return None if committed is None else after.each[-1]

    def completed(self, observation: Observation, chunk_count: int) -> Observation:
        """Give the observation the band and contents of all its files, in order to seal it."""
        found, name = self.deliveries(observation), observation.name
        if absent := set(range(observation.senders)) - {each.sender for each in found.each}:
            raise ConflictError(
                f"{name} lacks {len(absent)} of its {observation.senders} senders, starting with "
                f"sender {min(absent)}: run them first."
            )
        if chunk_count != found.chunks:
            raise ConflictError(f"The senders of {name} declared {found.chunks} chunks: say that.")
        assert found.whole
        contents = write(self._store, _contents_key(observation.id), encode(found.whole.contents))
        return replace(observation, pointing=found.whole.pointing, contents=contents)

    def stored_bytes(self, observation: Observation) -> int:
        return sum(each.description.size for each in self._declarations(observation).values())

    def delete(self, observation: Observation) -> None:
        """Delete the senders' declarations for an observation that is no longer in the catalog."""
        declarations = self._declarations(observation)
        for each in declarations.values():
            self._store.delete(each.description.key)
        if declarations:  # a seal that was refused may have written it
            self._store.delete(_contents_key(observation.id))
        delete_all(self._catalog, list(declarations))

    def _declarations(self, observation: Observation) -> dict[str, _Declaration]:
        entries = self._catalog.scan(_prefix(observation.id)) if observation.senders else {}
        return {key: decode(_Declaration, entry.value) for key, entry in entries.items()}


def _require_within_limits(deliveries: DeclaredFiles) -> None:
    assert deliveries.whole
    files, windows = deliveries.whole.files, deliveries.whole.contents.windows
    if not all(file.chunks > 0 for file in files):
        raise BadInputError("Give each file at least one chunk.")
    channels = sum(len(window.frequencies) for window in windows)
    if len(files) > MAX_FILES or channels > MAX_CHANNELS or deliveries.chunks > MAX_CHUNKS:
        raise BadInputError(
            f"An observation may have {MAX_FILES:,} files, {MAX_CHANNELS:,} channels and "
            f"{MAX_CHUNKS:,} chunks: ingest these files as several observations."
        )


def _contents_key(observation_id: str) -> str:
    return f"{folder(observation_id)}contents"


def _prefix(observation_id: str) -> str:
    return f"senders/{observation_id}/"


def _key(observation_id: str, place: int) -> str:
    return f"{_prefix(observation_id)}{place:05d}"
