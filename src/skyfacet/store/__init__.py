"""The store's contract: durable, immutable objects.

No two writers ever put different bytes under one key, so a backend needs no conditional write.
An object counts for nothing until the catalog names it, and whatever is to be named is stored by
`write`, which reads it back unless the store has checked it.
"""

import ctypes
import re
import secrets
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from itertools import accumulate, islice
from typing import Protocol, Self

import xxhash

from skyfacet.errors import (
    BadInputError,
    DamagedError,
    MissingObjectError,
    NotFoundError,
    SpoiltWriteError,
    SuspectObjectError,
    UnavailableError,
)

Bytes = bytes | bytearray | memoryview

WRITE_ATTEMPTS = 3
"""How often an object is put, if it comes back wrong, before the store counts as unavailable."""

_CHECKERS = 8
_DELETERS = 32
_MIN_PART, _MAX_PART = 2**20, 16 * 2**20
_resize = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.py_object, ctypes.c_ssize_t)(
    ("PyByteArray_Resize", ctypes.pythonapi)
)
_KEY_PART = re.compile(r"[\w-][\w.=-]{0,199}", re.ASCII)


class Checksummed(bytearray):
    """Bytes that nobody will change again, with the checksum that they were found to have.

    Given alone to `write` or `Store.put`, they are neither hashed again nor copied, and what is
    stored is checked against that checksum.
    """

    checksum: str

    @classmethod
    def unfilled(cls, size: int) -> Self:
        """Make a buffer that is not cleared, for a caller that fills all of it or discards it."""
        _resize(made := cls(), size)
        return made


@dataclass(frozen=True)
class Health:
    """A store's used and free space, and its missing copies and servers.

    None stands for what it cannot tell.
    """

    used_bytes: int | None = None
    free_bytes: int | None = None
    """How many more bytes can be stored, allowing for copies."""
    missing_copies: int | None = None
    """Copies, or erasure-coded parts, that have yet to be rebuilt."""
    servers_down: int | None = None
    capacity_bytes: int | None = None
    """How much it may hold, as stated by an operator for a store that cannot tell its space."""


class Store(Protocol):
    """A store of durable, immutable objects, by key.

    Safe to share between threads. Any call may raise `UnavailableError`; none hangs for ever.
    """

    @property
    def remote(self) -> bool:
        """Whether the store is known to be on other machines, so that each request crosses a
        network.
        """

    def put(self, key: str, *parts: Bytes) -> str | None:
        """Write the parts as one object, which appears whole, and is durable on return.

        An object that already holds these bytes is left alone, since a repeat may go wrong.
        Those are the bytes as they were at the call, whatever becomes of their memory later.
        If it returns although the object was spoilt, another put's bytes must not be readable
        there before they are durable, or they would pass this writer's read-back.
        Once it has returned or raised, it looks at the parts' memory no more, unless that is
        `Checksummed`.

        Returns:
            The checksum of the durable object, if the store has checked it, or else None.
        """

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        """Read an object from byte `start` on, or `length` bytes of that.

        Raises `NotFoundError`, or `DamagedError` if this object alone cannot be read. A store that
        cannot tell that from the absence of a few servers raises `SuspectObjectError`.
        """

    def keys(self, prefix: str) -> Iterator[str]:
        """List the keys below the folder `prefix`, which ends in a slash.

        A listing may omit objects that can be read, and may name one whose put never finished.
        So it serves only to find orphans.
        """

    def delete(self, key: str) -> None:
        """Remove the object, if it is there."""

    def health(self) -> Health:
        """Report the store's used and free space, and any missing copies or servers."""


@dataclass(frozen=True)
class Ref:
    """A reference to a stored object: its key, size and checksum."""

    key: str
    size: int
    checksum: str


def check_key(key: str) -> str:
    """Return the key, or raise unless it means the same to every backend and stays in
    its folder.
    """
    if len(key) > 800 or not all(_KEY_PART.fullmatch(part) for part in key.split("/")):
        raise BadInputError(f"{key!r} cannot name an object: use letters, digits, - and _.")
    return key


def checksum(*parts: Bytes) -> str:
    return checksum_of_stream(parts)


def checksum_of_stream(parts: Iterable[Bytes]) -> str:
    digest = xxhash.xxh3_128()
    for part in parts:
        digest.update(part)
    return digest.hexdigest()


def as_checksummed(parts: Sequence[Bytes]) -> Checksummed | None:
    """Return the only part of an object, if it is `Checksummed`."""
    return parts[0] if len(parts) == 1 and isinstance(parts[0], Checksummed) else None


def ref_to(key: str, *parts: Bytes) -> Ref:
    if known := as_checksummed(parts):
        return Ref(key, len(known), known.checksum)
    return Ref(key, sum(memoryview(part).nbytes for part in parts), checksum(*parts))


def write(store: Store, key: str, *parts: Bytes) -> Ref:
    """Store the parts as one object, and return once it has been read back intact.

    A store that has itself found the same checksum is not asked again.

    An object that comes back wrong is put again. After a failure the key may hold anything, and is
    left alone, because another writer of the same bytes may have named it.

    Raises:
        UnavailableError: if the store fails, or spoils every attempt.
    """
    ref = ref_to(key, *parts)
    try:
        for _ in range(WRITE_ATTEMPTS):
            with suppress(SpoiltWriteError):
                if store.put(key, *parts) == ref.checksum or not certain_damage_to(store, ref):
                    return ref
            if checksum(*parts) != ref.checksum:  # a repeat would take them for the right bytes
                raise UnavailableError(f"{key} changed in memory: check this machine.", 5.0)
        advice = "check its disks and the network"
        raise UnavailableError(
            f"The store damages {key} each time that it is written: {advice}.", 5.0
        )
    except UnavailableError as error:
        error.unwritten_bytes = ref.size
        raise


def write_new(store: Store, keys: Sequence[str], *parts: Bytes) -> tuple[Ref, ...]:
    """Write a copy of an object under each of these keys, or else delete them all and raise.

    The keys must be drawn at random for this call, so that nothing can have named them. What a
    failure left behind would hold the very room that the next attempt needs.
    """
    try:
        return tuple(write(store, key, *parts) for key in keys)
    except UnavailableError:
        with suppress(UnavailableError):  # a sweep will find them
            delete_many(store, keys)
        raise


def mend(store: Store, ref: Ref, data: Bytes) -> None:
    """Write a named object again, if it is lost or damaged and these are its very bytes."""
    if (len(data), checksum(data)) == (ref.size, ref.checksum) and damage_to(store, ref):
        write(store, ref.key, data)


def holds(store: Store, ref: Ref) -> bool:
    """Tell whether an object is exactly as described. An outage is no reason to replace it."""
    with suppress(NotFoundError, DamagedError):
        return not damage_to(store, ref) and not store.get(ref.key, 1, ref.size)
    return False


def needs_putting(store: Store, ref: Ref, *parts: Bytes) -> bool:
    """Tell whether a put must go on, although it may replace an object.

    An object that looks wrong may be sound, if it is this machine that spoils reads and writes. So
    the machine must first get the same bytes back from a key that nothing names. `ref` must be
    from the start of the put, since the parts may have changed in memory by now.
    """
    if holds(store, ref):
        return False
    try:
        with suppress(DamagedError, SuspectObjectError):
            store.get(ref.key, 1)
    except NotFoundError:
        return True
    trial = f"probes/trial-{secrets.token_hex(8)}"
    try:
        store.put(trial, *parts)
        if not holds(store, replace(ref, key=trial)):
            raise SpoiltWriteError(f"The store damaged {ref.key}: check the network.", 5.0)
    finally:
        with suppress(UnavailableError):
            store.delete(trial)
    return True


def read_or_suspect(
    key: str, read: Callable[[], memoryview], require_working: Callable[[], None]
) -> memoryview:
    """Read an object. It is suspect if it fails twice, and the store works after each failure."""
    for _ in range(2):
        try:
            return read()
        except SuspectObjectError:
            raise
        except UnavailableError:
            require_working()
    raise SuspectObjectError(key)


def exists(store: Store, key: str) -> bool:
    """Return whether an object's first byte can be read. A listing may omit objects."""
    try:
        store.get(key, 1)
    except (NotFoundError, DamagedError):
        return False
    return True


def is_in_memory(store: Store, key: str, offset: int) -> bool:
    """Tell whether this byte of an object is known to be readable without a wait.

    It is only a hint. Stores that can tell have a method of this name, and the rest need none.
    """
    probe = getattr(store, "is_in_memory", None)
    return bool(probe and probe(key, offset))


def find_missing(
    store: Store, keys: Iterable[str], is_there: Callable[[Store, str], bool] = exists
) -> list[str]:
    """Return those of the keys that have no readable object. Several are asked for at once."""
    keys = list(dict.fromkeys(keys))
    with ThreadPoolExecutor(_CHECKERS, "check") as threads:
        found = threads.map(lambda key: is_there(store, key), keys)
        return [key for key, is_found in zip(keys, found, strict=True) if not is_found]


def delete_many(store: Store, keys: Iterable[str]) -> None:
    """Delete the objects in any order, several at once where each delete crosses a network."""
    keys = list(keys)
    if not store.remote or len(keys) < 2:
        for key in keys:
            store.delete(key)
        return
    with ThreadPoolExecutor(_DELETERS, "delete") as threads:
        for start in range(0, len(keys), 32 * _DELETERS):
            deque(threads.map(store.delete, keys[start : start + 32 * _DELETERS]), maxlen=0)


@contextmanager
def reading(*ranges: tuple[Ref, int]) -> Iterator[None]:
    """Note on any damage which ranges were read, and their starts, for another node to try."""
    try:
        yield
    except DamagedError as error:
        error.ranges = ranges
        raise


def read(store: Store, ref: Ref, start: int = 0) -> memoryview:
    """Read `ref.size` bytes of an object from `start` on, and check them against its checksum."""
    try:
        data = _get(store, ref.key, ref.size, start)
        _require(checksum(data), ref)
    except DamagedError as error:
        error.ref, error.ranges = None if start else ref, ((ref, start),)
        raise
    return data


def read_shared(store: Store, ref: Ref) -> memoryview:
    """Do as `read` does, for an object that many workers want at once. Do not change the result.

    A worker's store may `find_shared` it among its peers, checked, and so spare the object's disks.
    """
    find = getattr(store, "find_shared", None)
    found: memoryview | None = find(ref) if find else None
    return read(store, ref) if found is None else found


def expect_shared(store: Store, refs: Sequence[Ref]) -> None:
    """Say that `read_shared` will soon be asked for these objects, and then over and over.

    A gridder's store may `begin_shared` reads, and keep the objects on its node's disk.
    """
    if begin := getattr(store, "begin_shared", None):
        begin(refs)


def read_ranges(
    store: Store, key: str, start: int, ranges: Sequence[tuple[int, str]]
) -> list[memoryview]:
    """Read neighbouring ranges of an object in one request. Each is a size and a checksum."""
    refs = [Ref(key, size, expected) for size, expected in ranges]
    starts = accumulate((ref.size for ref in refs), initial=start)
    with reading(*zip(refs, starts, strict=False)):
        data, parts = read_unchecked(store, key, start, sum(ref.size for ref in refs)), []
        for ref in refs:
            parts.append(data[: ref.size])
            _require(checksum(parts[-1]), ref)
            data = data[ref.size :]
    return parts


RangeReader = Callable[[Store, str, int, Sequence[tuple[int, str]]], list[memoryview]]
"""`read_ranges`, or something that gives the same answers from a cache."""


def read_unchecked(store: Store, key: str, start: int, size: int) -> memoryview:
    """Read exactly `size` bytes of an object from `start` on, for a caller that checks them."""
    data = _get(store, key, size, start)
    if len(data) != size:
        raise DamagedError(f"The store has damaged {key}: restore it or make it again.")
    return data


def read_in_parts(store: Store, ref: Ref, sizes: Iterable[int]) -> Iterator[memoryview]:
    """Read a large object in pieces.

    Its checksum is verified only at the end, so trust none before.
    """
    digest, start = xxhash.xxh3_128(), 0
    with reading((ref, 0)):
        for size in sizes:
            part = _get(store, ref.key, size, start)
            if len(part) < size:
                break
            digest.update(part)
            start += size
            yield part
        _require(digest.hexdigest(), ref)


def damage_to(store: Store, ref: Ref, offset: int = 0) -> str:
    """Read an object from `offset` on, and return a sentence if it needs mending, or else "".

    That includes a suspect object, so delete nothing on this word.
    """
    try:
        return certain_damage_to(store, ref, offset)
    except SuspectObjectError as error:
        return str(error)


def certain_damage_to(store: Store, ref: Ref, offset: int = 0) -> str:
    """Read an object from `offset` on, and return a sentence if it is lost or damaged, or else "".

    It is read in parts, so that a writer needs only an eighth more memory than the object takes.
    """
    digest, step = xxhash.xxh3_128(), min(max(-(-ref.size // 8), _MIN_PART), _MAX_PART)
    try:
        for start in range(0, ref.size or 1, step):  # an empty object can be lost too
            digest.update(_get(store, ref.key, min(step, ref.size - start), offset + start))
        _require(digest.hexdigest(), ref)
    except DamagedError as error:
        return str(error)
    return ""


def find_damage(store: Store, refs: Iterable[Ref], read_all: bool = True) -> Iterator[str]:
    """Yield a sentence for each of these objects that is lost or damaged. Several are read at once.

    Without `read_all`, only those that cannot be opened are looked at.
    """

    def check(ref: Ref) -> str:
        return damage_to(store, ref) if read_all or not opens(store, ref.key) else ""

    unread = iter(refs)
    with ThreadPoolExecutor(_CHECKERS, "check") as threads:
        while batch := list(islice(unread, 8 * _CHECKERS)):
            yield from filter(None, threads.map(check, batch))


def opens(store: Store, key: str) -> bool:
    """Return whether an object exists and is not suspect, for a caller that then looks closer."""
    with suppress(SuspectObjectError):
        return exists(store, key)
    return False


def _get(store: Store, key: str, length: int, start: int) -> memoryview:
    try:
        return store.get(key, length, start)
    except NotFoundError:
        raise MissingObjectError(key) from None


def _require(found: str, ref: Ref) -> None:
    if found != ref.checksum:
        raise DamagedError(f"The store has damaged {ref.key}: restore it or make it again.")
