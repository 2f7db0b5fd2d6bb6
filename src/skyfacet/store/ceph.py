"""A store in two pools of a Ceph cluster, through librados.

The *data pool*, replicated or erasure-coded, holds each object's bytes in stripes. The *index
pool*, which is replicated, holds a sorted map in 256 shards, with two kinds of entry:

    KEY          the object: its bytes if they are few, and otherwise the names of its stripes
    KEY#UPLOAD   the stripes of one attempt to put the object, whether or not it finished

A put records its upload, writes the stripes, and then sets KEY, so an object appears whole. Every
stripe is named by an upload before it exists, so a listing finds what a crashed writer left. A
delete cancels the key's uploads in the same step that removes KEY, and a put sets KEY only if its
upload has not been cancelled, so KEY never names a stripe that a delete has removed.

The index is there because Ceph can list a pool only as a whole. It also leaves a writer free to
choose its stripes' names: see `ceph_placement`. It takes only names whose placement groups have
every copy, and a put returns only once that is proved: see `ceph_maps`.
"""

import copy
import errno
import itertools
import logging
import math
import os
import secrets
import socket
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar

import msgspec
import numpy as np
import xxhash

from skyfacet.errors import (
    DamagedError,
    NotFoundError,
    StoreFullError,
    SuspectObjectError,
    UnavailableError,
)
from skyfacet.store import Bytes, Checksummed, Health, check_key, holds, needs_putting, ref_to
from skyfacet.store.ceph_maps import ClusterMap, ClusterMaps
from skyfacet.store.ceph_placement import TABLE_ENTRY, TABLE_OBJECT, ObjectNameChooser, Table
from skyfacet.store.pacing import LARGE_BYTES, TypicalRequestTime
from skyfacet.store.rados import Connection, Pool

T = TypeVar("T")
U = TypeVar("U")

_NOT_SERVING = {"stale", "laggy", "wait"}  # states of a placement group that is called active
log = logging.getLogger(__name__)

STRIPE_BYTES = 8 * 2**20
UPLOAD_STRIPES = 4
"""On a quick link, an upload's stripes are so many times as long, so that it usually needs one.
Each costs two transactions on every OSD that has a part of it."""

STRIPE_SECONDS = 1.0
"""On a slow link, stripes are cut to take about so long, since Ceph's deadline is for each one."""

MAX_INLINE_BYTES = 2048
SHARDS = 256
TIMEOUT_SECONDS = 20.0
"""The timeout of one request to Ceph. It outlasts the loss of a machine that leads the monitors."""

BACKLOG_SECONDS = 1.0
"""A stripe waits in its process while the link needs longer than this for those under way. If they
all waited inside Ceph instead, on a full link they would all time out together."""

ENTRY_SECONDS, MAX_REMEMBERED_ENTRIES = 10.0, 4096
"""An index entry is remembered for so long, for reads within its object. It is not kept for longer
because a damaged object is mended by putting it again, which changes the entry."""

FRESH_SECONDS = 5.0
"""How long a process relies on the table of placements, and on the monitors' word that the store
has room. With more than 50 OSDs it is longer, as there are then more processes to ask."""

LOST_OBJECT = "lost"
"""In the index pool, the site's launcher keeps an entry here for each stripe of which Ceph has
found every copy to be bad. Ceph never answers a request for one."""

CLIENT_SETTINGS = {
    # Leave a silent monitor quickly, or the news that an OSD is down arrives late.
    "mon_client_ping_interval": "1",
    "mon_client_ping_timeout": "2.5",
    "mon_client_hunt_interval": "1",
    "mon_client_hunt_interval_max_multiple": "2",
    "ms_max_backoff": "1",
    # A client asks for that news only once a request is this late, which by default is 10 to 15 s.
    "objecter_timeout": "1",
    "objecter_tick_interval": "0.5",
    # The callers bound what is in flight. The library's own bound would block with no deadline.
    "objecter_inflight_op_bytes": str(2**36),
    "objecter_inflight_ops": "65536",
    "ms_async_op_threads": "2",
    "auth_client_required": "cephx",
    "auth_supported": "cephx",  # where Ceph has it, the monitors could override the last with it
    "log_to_stderr": "false",
    "err_to_stderr": "false",
    "log_file": "",
    "admin_socket": "",
}

_STRIPES_AT_ONCE = 4
_SHARDS_AT_ONCE = 16
_KEY_WAS_NOT_SET = errno.ENOSPC, errno.EDQUOT, errno.ECANCELED, errno.ENOENT


class _IndexEntry(msgspec.Struct, frozen=True, array_like=True):
    """An object's entry in the Ceph index.

    The bytes are `inline`, or in one stripe for each of `numbers`.
    """

    size: int
    inline: bytes = b""
    upload: str = ""
    stripe_bytes: int = 0
    numbers: list[int] = []
    cancelled: bool = False

    def record(self, key: str) -> str:
        """The name of its upload's entry."""
        return f"{key}#{self.upload}"

    def stripes(self, key: str) -> list[str]:
        return [f"{_stem(key, self.upload)}{number}" for number in self.numbers]

    def stripes_within(self, length: int | None, start: int) -> range:
        """The places in `stripes` of those that hold these bytes."""
        stop = self.size if length is None else min(self.size, start + length)
        return range(start // self.stripe_bytes, -(-stop // self.stripe_bytes))


_encode, _decode = msgspec.msgpack.encode, msgspec.msgpack.Decoder(_IndexEntry).decode


def index_pool(pool: str) -> str:
    return f"{pool}-index"


def is_leftover(index: Pool, name: str) -> bool:
    """Whether this names a stripe that is a part of no stored object."""
    key, is_stripe, _ = name.partition("#")
    if not is_stripe:
        return False
    value = index.entry(_shard(key), key)
    return not value or name not in _decode(value).stripes(key)


def connect(monitors: Sequence[str], user: str, keyring: Path, seconds: float) -> Connection:
    """Open a session with the monitors at these HOST:PORT addresses, as `client.USER`."""
    settings = {"mon_host": mon_host(monitors), "keyring": str(keyring)}
    return Connection(user, seconds, CLIENT_SETTINGS | settings)


def mon_host(monitors: Sequence[str]) -> str:
    """Build Ceph's `mon_host` option from HOST:PORT addresses, resolving each name to a number.

    A name that does not resolve is left out, since the other monitors may still have a quorum.
    """
    found = []
    for host, _, port in (monitor.rpartition(":") for monitor in monitors):
        with suppress(socket.gaierror):
            found.append(f"v2:{socket.gethostbyname(host)}:{port}")
    if not found:
        raise OSError(errno.EHOSTUNREACH, "No monitor's name resolves")
    return ",".join(found)


class _Session:
    """A connection to Ceph with its two pools.

    A process has one for each cluster, as it costs threads.
    """

    def __init__(self, connection: Connection, pool: str) -> None:
        self.connection, self.maps = connection, ClusterMaps(connection)
        self.answered = time.monotonic()  # when a request last succeeded
        self.index, self.data = connection.pool(index_pool(pool)), connection.pool(pool)


_connections: dict[tuple[object, ...], Connection] = {}
_sessions: dict[tuple[object, ...], _Session] = {}


class CephStore:
    """A store of objects in a Ceph cluster, which connects at its first call."""

    remote = True

    def __init__(
        self,
        monitors: Sequence[str],
        pool: str,
        prefix: str,
        user: str,
        keyring: Path,
        # With 32 senders it cut what a machine sent from up to 13.6 GB to 5.4 to 7.5. It is off
        # because one busy writer would fill its own disk first. Turn it on where many machines
        # write alike, as workers and the API do. See journal/many-senders.md and journal/ceph.md.
        local_writes: bool = False,
        timeout: float = TIMEOUT_SECONDS,
    ) -> None:
        """Name the cluster and the pool.

        Use `local_writes` only where many machines write alike.

        It puts one copy of everything on the writer's own machine, if that runs an OSD.
        """
        self._cluster = tuple(monitors), user, keyring, timeout
        self._pool, self._prefix = pool, f"{check_key(prefix)}/" if prefix else ""
        self._local_writes = local_writes
        self._connecting = threading.Lock()
        self._placement, self._placement_expires = ObjectNameChooser(Table(), local_writes), 0.0
        self._writing: dict[str, tuple[str, list[int]]] = {}  # by stripe: its key, and its OSDs
        self._entries: dict[str, tuple[_IndexEntry, float]] = {}  # by key, with when it expires
        self._lost: set[str] = set()  # stripes that have been found under `LOST_OBJECT`
        self._is_alternative, self._slow = False, frozenset[str]()
        self._stripe_writes = TypicalRequestTime()

    def alternative(self) -> Self:
        """Return a client of the same store that uses other machines, for retrying a slow request.

        It writes away from the OSDs that hold up a put of the same key.
        """
        other = copy.copy(self)
        other._is_alternative = True
        return other

    def avoid_machines(self, slow: Collection[str]) -> None:
        """From now on, prefer to write where none of these machines takes part."""
        self._slow = frozenset(slow)

    def put(self, key: str, *parts: Bytes) -> None:
        ref = ref_to(key, *parts)
        replaces = partial(needs_putting, self, ref, *parts)
        key = self._prefix + check_key(key)
        self._entries.pop(key, None)
        views = [memoryview(part).cast("B") for part in parts if len(part)]
        size = sum(map(len, views))
        with self._session() as session:
            known = self._require_room(session)
            if self._is_alternative and size >= LARGE_BYTES and self._stripe_writes.link_is_full:
                raise UnavailableError("The link to Ceph is full: try again shortly.")
            if size <= MAX_INLINE_BYTES:
                _set_entry(session, key, _IndexEntry(size, b"".join(views)), replaces)
            elif size > STRIPE_BYTES and session.index.entry(_shard(key), key) and holds(self, ref):
                session.index.touch(_shard(key))  # the put that set it may not have been confirmed
            else:
                self._put_stripes(session, known, key, views, replaces)
            self._confirm_entry(session, known, key)
        self._entries.pop(key, None)

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        name = self._prefix + check_key(key)
        with self._session() as session:
            entry, expires = self._entries.get(name, (None, 0.0))
            if entry and 0 < start < entry.size and length != 0 and time.monotonic() < expires:
                with suppress(FileNotFoundError):
                    return self._read_unless_lost(session, key, entry, length, start)
            for _ in range(2):  # the object may be deleted and put again meanwhile
                if value := session.index.entry(_shard(name), name):
                    self._remember(name, entry := _decode(value))
                    with suppress(FileNotFoundError):
                        return self._read_unless_lost(session, key, entry, length, start)
        raise NotFoundError(f"The store has no object {key}.")

    def require_working(self) -> None:
        """Raise `UnavailableError` unless a new object can be written and read.

        It tries only a few placement groups, so the monitors must say that the rest are in service.
        """
        with self._session() as session:
            status = session.connection.monitor_command("status")
        if not all("active" in each and not each & _NOT_SERVING for each in _group_states(status)):
            raise UnavailableError(
                f"Part of the Ceph pool {self._pool} is out of service: check its servers.", 5.0
            )
        key = f"probes/{secrets.token_hex(16)}"
        self.put(key, bytes(2 * MAX_INLINE_BYTES))
        self.get(key)
        self.delete(key)

    def keys(self, prefix: str) -> Iterator[str]:
        folder = self._prefix + (f"{check_key(prefix.removesuffix('/'))}/" if prefix else "")
        with self._session() as session:

            def list_shard(number: int) -> set[str]:
                names = session.index.entries(f"index.{number}", folder)
                return {name.partition("#")[0].removeprefix(self._prefix) for name in names}

            for first in range(0, SHARDS, 4 * _SHARDS_AT_ONCE):
                numbers = range(first, first + 4 * _SHARDS_AT_ONCE)
                yield from itertools.chain(*_map_concurrently(list_shard, numbers, _SHARDS_AT_ONCE))

    def delete(self, key: str) -> None:
        key = self._prefix + check_key(key)
        with self._session() as session:
            self._entries.pop(key, None)
            found = session.index.entries(_shard(key), f"{key}#")
            uploads = {name: _decode(value) for name, value in found.items()}
            cancelled = {
                name: _encode(msgspec.structs.replace(upload, cancelled=True))
                for name, upload in uploads.items()
            }
            with suppress(FileNotFoundError):  # the shard has never been written
                session.index.update(_shard(key), cancelled, delete=[key])
            _delete_superseded_uploads(session, key, uploads)

    def health(self) -> Health:
        with self._session() as session:
            status, space = map(session.connection.monitor_command, ("status", "df"))
        pool = {each["name"]: each["stats"] for each in space["pools"]}.get(self._pool, {})
        # While placement groups move, Ceph's estimates can briefly be 16 EiB.
        pool = {name: value for name, value in pool.items() if value < 2**62}
        groups, osds = status["pgmap"], status["osdmap"]
        return Health(
            used_bytes=pool.get("stored"),
            free_bytes=pool.get("max_avail"),
            missing_copies=groups.get("degraded_objects", 0) if groups["num_pgs"] else None,
            servers_down=osds["num_osds"] - osds["num_up_osds"],
        )

    def _read_unless_lost(
        self, session: _Session, key: str, entry: _IndexEntry, length: int | None, start: int
    ) -> memoryview:
        """Read an object, and tell damage to it from an outage of the OSDs that hold it."""
        stripes = entry.stripes(self._prefix + key)
        read = partial(_read, session, self._prefix + key, entry, length, start)

        def is_lost() -> bool:
            lost = session.index.entries(LOST_OBJECT, _stem(self._prefix + key, entry.upload))
            self._lost.difference_update(stripes)
            self._lost.update(lost)
            return any(stripes[number] in lost for number in entry.stripes_within(length, start))

        is_in_doubt = self._is_alternative or not self._lost.isdisjoint(stripes)
        try:
            if not (stripes and is_in_doubt and is_lost()):
                return read()
        except TimeoutError:
            if not is_lost():
                raise
        except OSError as error:
            if error.errno != errno.EIO:  # which it is if too many parts of a coded stripe are bad
                raise
            was_whole = _is_whole(session.connection)
            try:
                return read()
            except OSError as again:
                if again.errno != errno.EIO:
                    raise
            if not (was_whole and _is_whole(session.connection)):
                raise SuspectObjectError(key) from None
        raise DamagedError(f"Ceph has no sound copy of {key}: restore it or make it again.")

    def _require_room(self, session: _Session) -> ClusterMap:
        """Return a map that the monitors have lately confirmed, in which neither pool is full.

        Only their quorum can declare a disk full, and an OSD whose disk fills completely never
        starts again. So nothing is put without them. A second attempt always asks, because the
        first may be waiting for room.
        """
        for max_age in (0.0 if self._is_alternative else self._fresh_seconds, 0.0):
            known = session.maps.current(max_age)
            if not (known.is_full(self._pool) or known.is_full(index_pool(self._pool))):
                return known
        raise OSError(errno.ENOSPC, "It is full")

    def _deadline(self) -> float:
        return time.monotonic() + self._cluster[-1]

    @property
    def _fresh_seconds(self) -> float:
        return max(FRESH_SECONDS, self._placement.size / 10)

    def _put_stripes(
        self,
        session: _Session,
        known: ClusterMap,
        key: str,
        views: list[memoryview],
        replaces: Callable[[], bool],
    ) -> None:
        """Upload an object, and again under other names if a group loses a copy meanwhile."""
        deadline, is_upload = None, isinstance(views[0].obj, Checksummed)
        while True:
            is_long = is_upload and self._stripe_writes.link_is_quick
            step = self._stripe_writes.piece_bytes(STRIPE_BYTES, STRIPE_SECONDS)
            step *= UPLOAD_STRIPES if is_long else 1
            entry = self._name_stripes(session, known, key, sum(map(len, views)), step)
            if entry:
                uploads = {entry.record(key): entry}
                session.index.update(_shard(key), {entry.record(key): _encode(entry)})
                try:
                    if self._write_stripes(session, known, key, entry, views):
                        return _set_entry(session, key, entry, replaces)
                except OSError as error:
                    if error.errno in _KEY_WAS_NOT_SET:
                        _delete_superseded_uploads(session, key, uploads)
                    raise
                _delete_superseded_uploads(session, key, uploads)
            deadline = deadline or self._deadline()
            known = session.maps.after(known, deadline)

    def _name_stripes(
        self, session: _Session, known: ClusterMap, key: str, size: int, stripe_bytes: int
    ) -> _IndexEntry | None:
        """Return the entry of a new upload whose groups are all whole, if there are such groups."""
        placement, upload = self._current_placement(session), secrets.token_hex(8)
        held_up = list(self._writing.values()) if self._is_alternative else []
        avoid = {osd for other, osds in held_up if other == key for osd in osds}
        numbers, drawn, is_whole = [], itertools.count(), partial(known.is_whole, self._pool)
        for _ in range(0, size, stripe_bytes):
            number = placement.choose(_stem(key, upload), drawn, avoid, is_whole, self._slow)
            if number is None:
                return None
            numbers.append(number)
        return _IndexEntry(size, b"", upload, stripe_bytes, numbers)

    def _write_stripes(
        self,
        session: _Session,
        known: ClusterMap,
        key: str,
        entry: _IndexEntry,
        views: list[memoryview],
    ) -> bool:
        """Write the stripes that were named under a map. Return whether every copy has them."""
        names, backlog = entry.stripes(key), math.inf if self._is_alternative else BACKLOG_SECONDS

        def write(place: int) -> None:
            name = names[place]
            self._writing[name] = key, self._placement.osds_of(name)
            try:
                stripe = _slice_buffers(views, place * entry.stripe_bytes, entry.stripe_bytes)
                with self._stripe_writes.timing(len(stripe), backlog):
                    session.data.write(name, stripe)
                if known.is_coded(self._pool):
                    session.data.touch(name)  # or one rolled-back part could undo the others
            finally:
                del self._writing[name]

        def confirm(name: str) -> bool:
            return session.maps.write_in_one_epoch(
                partial(session.data.touch, name),
                lambda latest: latest.is_whole(self._pool, name),
                self._deadline(),
            )

        def discard() -> None:
            with suppress(OSError):  # deleting the key will find them
                _delete_superseded_uploads(session, key, {entry.record(key): entry})

        try:
            _map_concurrently(write, range(len(names)), _STRIPES_AT_ONCE)
        except TimeoutError:  # and the caller must not wait for another
            threading.Thread(target=discard, daemon=True).start()
            raise
        if session.maps.is_current(known):
            return True
        return all(_map_concurrently(confirm, names, _STRIPES_AT_ONCE))

    def _confirm_entry(self, session: _Session, known: ClusterMap, key: str) -> None:
        """Return once an entry that was set since `known` survives as many losses as a stripe.

        Ceph sees to that if the index has a spare copy, and so can have a high enough `min_size`.
        """
        pool, shard, deadline = index_pool(self._pool), _shard(key), self._deadline()
        needed = min(known.copies_to_match(self._pool), known.pools[pool]["size"])
        if known.pools[pool]["min_size"] >= needed:
            return

        def has_copies(latest: ClusterMap) -> bool:
            return latest.copies(pool, shard) >= needed

        if has_copies(known) and session.maps.is_current(known):
            return
        touch = partial(session.index.touch, shard)
        while not session.maps.write_in_one_epoch(touch, has_copies, deadline):
            known = session.maps.after(known, deadline)

    def _remember(self, key: str, entry: _IndexEntry) -> None:
        if len(self._entries) >= MAX_REMEMBERED_ENTRIES:
            self._entries.clear()
        if entry.numbers:  # whose stripes show whether the object has been deleted since
            self._entries[key] = entry, time.monotonic() + ENTRY_SECONDS

    def _current_placement(self, session: _Session) -> ObjectNameChooser:
        """Return the cached map of where Ceph places objects, refreshing it when it expires.

        One caller at a time reads it again. The others carry on with the old one.
        """
        if time.monotonic() >= self._placement_expires:
            self._placement_expires = time.monotonic() + self._fresh_seconds
            with suppress(OSError, msgspec.DecodeError):
                value = session.index.entry(TABLE_OBJECT, TABLE_ENTRY) or b""
                table = msgspec.msgpack.decode(value, type=Table)
                self._placement = ObjectNameChooser(table, self._local_writes)
        return self._placement

    @contextmanager
    def _session(self) -> Iterator[_Session]:
        """Yield this process's session, and turn the library's errors into the contract's."""
        session, began = None, time.monotonic()
        try:
            session = _sessions.get((os.getpid(), self._cluster, self._pool)) or self._connect()
            yield session
            session.answered = time.monotonic()
        except OSError as error:
            if error.errno == errno.ETIMEDOUT and session and session.answered <= began:
                self._abandon(session)
            log.info("The Ceph pool %s failed: %s", self._pool, error)
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                raise StoreFullError(
                    "The store is full: delete something, or add a storage machine.", 5.0
                ) from None
            raise UnavailableError(
                f"The Ceph pool {self._pool} failed ({error.strerror}): check its servers, that "
                "it has been prepared, and the keyring."
            ) from None

    def _abandon(self, session: _Session) -> None:
        """Let the next request connect afresh, since this session has been silent for a timeout.

        The machine has probably been cut off. TCP doubles its wait after each lost packet, so the
        old sockets could stay silent for as long again once the network is back.
        """
        cluster = os.getpid(), self._cluster
        if _sessions.get((*cluster, self._pool)) is session:
            _sessions.pop((*cluster, self._pool), None)
        if _connections.get(cluster) is session.connection:
            _connections.pop(cluster, None)
        session.connection.close_when_unused()

    def _connect(self) -> _Session:
        if not self._connecting.acquire(timeout=self._cluster[-1]):
            raise OSError(errno.ETIMEDOUT, "No monitor answers")
        try:
            cluster = os.getpid(), self._cluster
            if (connection := _connections.get(cluster)) is None:
                connection = _connections[cluster] = connect(*self._cluster)
            if (session := _sessions.get((*cluster, self._pool))) is None:
                session = _sessions[*cluster, self._pool] = _Session(connection, self._pool)
            return session
        finally:
            self._connecting.release()


def _read(
    session: _Session, key: str, entry: _IndexEntry, length: int | None, start: int
) -> memoryview:
    if not entry.numbers:
        return memoryview(entry.inline)[start:][:length]
    stop = entry.size if length is None else min(entry.size, start + length)
    out, names = np.empty(max(stop - start, 0), np.uint8).data, entry.stripes(key)
    if not out:
        return out

    def read(number: int) -> bool:
        base = number * entry.stripe_bytes
        low, high = max(start, base), min(stop, base + entry.stripe_bytes)
        piece = out[low - start : high - start]
        return session.data.read_into(names[number], low - base, piece) == len(piece)

    if not all(_map_concurrently(read, entry.stripes_within(length, start), _STRIPES_AT_ONCE)):
        raise FileNotFoundError
    return out


def _is_whole(connection: Connection) -> bool:
    """Whether every OSD is up, and every placement group has all its copies."""
    status = connection.monitor_command("status")
    all_up = status["osdmap"]["num_up_osds"] == status["osdmap"]["num_osds"]
    return all_up and all({"active", "clean"} <= states for states in _group_states(status))


def _group_states(status: Mapping[str, Any]) -> list[set[str]]:
    return [set(each["state_name"].split("+")) for each in status["pgmap"]["pgs_by_state"]]


def _set_entry(
    session: _Session, key: str, entry: _IndexEntry, replaces: Callable[[], bool]
) -> None:
    """Set an object's entry in the index, if it has none or `replaces()`.

    Otherwise another put has stored the same bytes, and this upload is deleted.
    """
    value = _encode(entry)
    expect = {entry.record(key): value} if entry.upload else {}
    try:
        session.index.update(_shard(key), {key: value}, (), expect | {key: b""})
    except OSError as error:
        if error.errno != errno.ECANCELED:
            raise
        if replaces():
            session.index.update(_shard(key), {key: value}, (), expect)
        else:  # the put that set it may have reached too few copies
            session.index.touch(_shard(key))
            if entry.upload and session.index.entry(_shard(key), key) != value:
                _delete_superseded_uploads(session, key, {entry.record(key): entry})


def _delete_superseded_uploads(
    session: _Session, key: str, uploads: Mapping[str, _IndexEntry]
) -> None:
    """Delete the stripes of an object's superseded uploads, and only then the record of them."""
    if uploads:
        lost = session.index.entries(LOST_OBJECT, f"{key}#")
        stripes = {name for each in uploads.values() for name in each.stripes(key)} - lost.keys()
        _map_concurrently(session.data.remove, stripes, _STRIPES_AT_ONCE)
        session.index.update(_shard(key), {}, delete=uploads)


def _shard(key: str) -> str:
    return f"index.{xxhash.xxh3_64_intdigest(key.encode()) % SHARDS}"


def _stem(key: str, upload: str) -> str:
    return f"{key}#{upload}."


def _slice_buffers(views: list[memoryview], start: int, size: int) -> memoryview:
    """Return up to `size` bytes from `start` on, of several buffers laid end to end.

    Copies only at a join.
    """
    pieces = []
    for view in views:
        if piece := view[max(start, 0) : max(start + size, 0)]:
            pieces.append(piece)
        start -= len(view)
    return pieces[0] if len(pieces) == 1 else memoryview(b"".join(pieces))


def _map_concurrently(function: Callable[[T], U], items: Iterable[T], threads: int) -> list[U]:
    """Call `function` on several items at once. No call is under way once it returns or raises."""
    items = list(items)
    if len(items) <= 1:
        return list(map(function, items))
    # Results come in order, and the first error cancels the calls that have not begun. The
    # executor's own `map` leaves no cycle through the error, which would keep the items' bytes.
    with ThreadPoolExecutor(threads, "ceph") as pool:
        return list(pool.map(function, items))
