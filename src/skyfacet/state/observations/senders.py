"""The senders of an observation that comes from files, and the chunk indices that each is given.

Senders know nothing of each other's files, and may start in any order and days apart. Each first
declares what it has. Declarations are appended to a log in the catalog, each by a commit that
expects its place to be free, and are never changed. Everything else follows from reading the log in
order: where each sender's chunks begin, how its windows are numbered, and what the whole holds.
So every process comes to the same answer, and may keep what it has read.

What it costs to read a log is up to the senders. So a process merges only a little by itself, and
hands a longer backlog to a `Replayer`, which in the API is a child process that can be killed.
"""

import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import takewhile

from skyfacet.api.schemas import BusyError
from skyfacet.catalog import ABSENT, Catalog, delete_all
from skyfacet.data.merging import FileSetDescription, SourceFile
from skyfacet.errors import BadInputError, ConflictError, DamagedError
from skyfacet.state.chunks.objects import folder
from skyfacet.state.records import Observation, decode, encode
from skyfacet.store import Ref, Store, checksum, damage_to, mend, read, write
from skyfacet.upgrades.migration import encodings

RECORD_BYTES = 600
"""The most bytes that one sender's declaration takes in the catalog."""

MAX_CHUNKS = 10**9
MAX_FILES = 2**16
MAX_CHANNELS = 2**18
MAX_DECLARED_WINDOWS = 2**20  # a window counts once for each sender that declares it
MAX_COVERAGE = 2**23  # numbers, in the lists of the samples that the files hold
MAX_NAME_CHARACTERS = 2**25  # of all files' names and identities
"""The limits on a whole observation, which bound what an API process must hold."""

_READ_AT_ONCE = 64
_CACHED_LOGS = 8
_QUICK_BYTES = 4 * 2**20  # to decode and merge, which takes about a tenth of a second
_WAIT_SECONDS = 5.0  # for another request that is at work on the same owner's logs


@dataclass(frozen=True)
class _Declaration:
    sender: int
    fingerprint: str  # a digest
    description: Ref
    version: str = ""  # of its files, as the sender saw them; empty if it is not known


@dataclass(frozen=True)
class SenderFiles:
    """The files that one sender has declared, and the chunk indices that it was given."""

    sender: int
    fingerprint: str
    first_chunk: int
    files: tuple[SourceFile, ...]
    window_numbers: dict[int, int]  # in the observation, by the numbers that it declared
    version: str = ""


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
        self,
        sender: int,
        fingerprint: str,
        description: FileSetDescription,
        version: str = "",
        is_accepted: bool = False,
    ) -> "DeclaredFiles":
        """Add a sender's files, or raise `BadInputError` if they do not fit the others."""
        if self.whole:
            whole, numbers = self.whole.merged(description, is_accepted)
        else:
            whole, numbers = description, {w.number: w.number for w in description.contents.windows}
        delivery = SenderFiles(
            sender, fingerprint, self.chunks, description.files, numbers, version
        )
        return DeclaredFiles((*self.each, delivery), whole, self.chunks + description.chunks)


@dataclass(frozen=True)
class UnmergedDeclarations:
    """Declarations that a process has not merged yet, and the result of those before them."""

    known: DeclaredFiles
    declarations: Sequence[_Declaration]

    def replay(self, store: Store) -> DeclaredFiles:
        deliveries = self.known
        for each in self.declarations:
            description = decode(FileSetDescription, read(store, each.description))
            deliveries = deliveries.extended(
                each.sender, each.fingerprint, description, each.version, is_accepted=True
            )
        return deliveries

    @property
    def is_quick(self) -> bool:
        """Whether it costs little, or no more than did the request that made its one entry."""
        whole = self.known.whole
        size = sum(each.description.size for each in self.declarations)
        if whole:  # every merge goes through all that is known
            channels = sum(len(window.frequencies) for window in whole.contents.windows)
            times = len(whole.contents.dumps) + len(whole.contents.middles)
            items = channels + times + len(whole.contents.antennas)
            size += 16 * (items + len(whole.files) + sum(each.size for each in whole.coverage))
        return len(self.declarations) == 1 or len(self.declarations) * size <= _QUICK_BYTES


Replayer = Callable[[UnmergedDeclarations], DeclaredFiles]
"""Returns the result of `UnmergedDeclarations.replay`, and may compute it in another process."""


class _DeclarationLog:
    """This process's cached copy of one observation's log of declarations by senders."""

    def __init__(self) -> None:
        self.deliveries = DeclaredFiles()


class Senders:
    """The log of the files that each sender adds to an observation.

    Safe to share between threads.
    """

    def __init__(self, catalog: Catalog, store: Store, replayer: Replayer | None = None) -> None:
        self._catalog = catalog
        self._store = store
        self._replayer = replayer
        self._turns: dict[tuple[str, str], threading.Lock] = {}  # by the work and the owner
        self._log = lru_cache(_CACHED_LOGS)(lambda observation_id: _DeclarationLog())

    def deliveries(self, observation: Observation, up_to_chunk: int = MAX_CHUNKS) -> DeclaredFiles:
        """Read the senders' declarations, at least as far as the one that includes
        `up_to_chunk`.
        """
        log = self._log(observation.id)
        while up_to_chunk >= (known := log.deliveries).chunks:
            backlog = self._backlog(observation, known)
            if not backlog.declarations:
                break
            with self._turn("read", observation.owner):
                if log.deliveries is not known:
                    continue
                if self._replayer and not backlog.is_quick:
                    log.deliveries = self._replayer(backlog)
                else:
                    log.deliveries = backlog.replay(self._store)
        return log.deliveries

    def _backlog(self, observation: Observation, known: DeclaredFiles) -> UnmergedDeclarations:
        """Read the next declarations: so few that a replay which is stopped loses little."""
        places = range(observation.senders)[len(known.each) :][:_READ_AT_ONCE]
        keys = [_key(observation.id, place) for place in places]
        entries = self._catalog.get_many(keys) if keys else {}
        found = takewhile(entries.__contains__, keys)
        return UnmergedDeclarations(
            known, [decode(_Declaration, entries[key].value) for key in found]
        )

    @contextmanager
    def _turn(self, work: str, owner: str) -> Iterator[None]:
        """Let each owner's observations have one replay at a time, and one declaration."""
        lock = self._turns.setdefault((work, owner), threading.Lock())
        if not lock.acquire(timeout=_WAIT_SECONDS):
            raise BusyError(f"The senders' declarations are being {work}: try again shortly.")
        try:
            yield
        finally:
            lock.release()

    def try_to_declare(
        self,
        observation: Observation,
        expect: dict[str, int],
        sender: int,
        fingerprint: str,
        description: FileSetDescription,
        version: str = "",
    ) -> SenderFiles | None:
        """Append a sender's declaration, or find the one that it made before, and mend that.

        Args:
            observation: as it was last read.
            expect: the versions of keys that prove that the observation is still open.
            sender: its number, from 0.
            fingerprint: of its files. A sender can resume only with the same one.
            description: what its files hold.
            version: of its files, which is kept if this is its first declaration.

        Returns:
            None if another commit came first, so that the caller must look and try again.
        """
        name, fingerprint = observation.name, checksum(fingerprint.encode())
        if not 0 <= sender < observation.senders:
            raise BadInputError(f"{name} was opened for {observation.senders} senders: check that.")
        try:
            before = self.deliveries(observation)
        except DamagedError:
            self._mend(observation, description)
            before = self.deliveries(observation)
        if found := before.of(sender):
            self._mend(observation, description)
            if found.fingerprint != fingerprint:
                raise ConflictError(
                    f"Sender {sender} of {name} began with other data, such as "
                    f"{found.files[0].name}: give it those again, or `skyfacet abandon {name}`."
                )
            if (
                observation.contents
                and before.whole
                and damage_to(self._store, observation.contents)
            ):
                for form in encodings(before.whole.contents):
                    mend(self._store, observation.contents, form)
            return found
        with self._turn("added", observation.owner):  # or all but one would lose each race
            if (before := self.deliveries(observation)).of(sender):
                return None
            after = before.extended(sender, fingerprint, description, version)
            _require_within_limits(after)
            data = encode(description)
            ref = write(self._store, f"{folder(observation.id)}senders/{checksum(data)}", data)
            key = _key(observation.id, len(before.each))
            record = encode(_Declaration(sender, fingerprint, ref, version))
            committed = self._catalog.commit(expect | {key: ABSENT}, {key: record})
        return None if committed is None else after.each[-1]

    def _mend(self, observation: Observation, description: FileSetDescription) -> None:
        """Write a description again, if it has been declared and is lost or damaged."""
        declared = {each.checksum: each for each in self.descriptions(observation)}
        for form in encodings(description):
            if ref := declared.get(checksum(form)):
                mend(self._store, ref, form)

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

    def digest(self, observation: Observation) -> str:
        """Return a digest of the senders' fingerprints, whatever order they were declared in."""
        each = sorted(found.fingerprint for found in self._declarations(observation).values())
        return checksum(encode(each))

    def stored_bytes(self, observation: Observation) -> int:
        return sum(each.size for each in self.descriptions(observation))

    def descriptions(self, observation: Observation) -> list[Ref]:
        """List the objects that describe the files of the senders that have declared theirs."""
        return [each.description for each in self._declarations(observation).values()]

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
    if sum(len(each.window_numbers) for each in deliveries.each) > MAX_DECLARED_WINDOWS:
        raise BadInputError(
            f"An observation's senders may declare {MAX_DECLARED_WINDOWS:,} spectral windows "
            "between them: use fewer senders."
        )
    if sum(each.size for each in deliveries.whole.coverage) > MAX_COVERAGE:
        raise BadInputError("These files are divided too finely: make several observations.")
    names = (file.name + file.identity + (file.column or "") + (file.gains or "") for file in files)
    if sum(map(len, names)) > MAX_NAME_CHARACTERS:
        raise BadInputError("The names of the files are too long: shorten them.")


def _contents_key(observation_id: str) -> str:
    return f"{folder(observation_id)}contents"


def _prefix(observation_id: str) -> str:
    return f"senders/{observation_id}/"


def _key(observation_id: str, place: int) -> str:
    return f"{_prefix(observation_id)}{place:05d}"
