"""A catalog in one SQLite file.

Many processes may open it, but one that is paused in mid-commit blocks every other writer.
Processes that may be paused should go through `socket_client` instead.

Commits that wait for the same fsync go into one transaction. Each is still judged on its own, in
order, and none is answered until all are durable.

SQLite's write-ahead log is indexed in shared memory, so two machines that used it would overwrite
each other's commits. It is used only by a catalog that was made on a local disk, and has not been
opened from another machine since. Others rely on the file system's locks alone.
"""

import os
import shutil
import sqlite3
import threading
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import CancelledError, Future
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import TypeVar

from tenacity import retry, retry_if_exception, stop_after_delay, wait_random

from skyfacet.catalog import ABSENT, Entry, check_commit, check_keys, key_range, prefixes_in
from skyfacet.errors import UnavailableError
from skyfacet.system.machine import file_system_of

BUSY_SECONDS = 10.0

RESERVE_BYTES = 6 * 2**20
"""Kept in a file beside the catalog, and given up if the disk fills, since even a deletion begins
with a commit. The log is begun again after 4 MB."""

T = TypeVar("T")

_LACKS_ROOM = sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE
_LOCAL = {"ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "ramfs", "overlay"}

# With an exclusive lock, the log is read without its shared index.
_LEAVE_LOG = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = DELETE;
"""
_SETUP = """
PRAGMA synchronous = EXTRA;
CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB, version INTEGER);
CREATE TABLE IF NOT EXISTS latest (id INTEGER PRIMARY KEY, version INTEGER);
"""
_IN_RANGE = "key >= ? AND key < ? ORDER BY key"
_NEXT_VERSION = """
INSERT INTO latest VALUES (0, 1) ON CONFLICT (id) DO UPDATE SET version = version + 1
RETURNING version
"""


@dataclass(frozen=True)
class _Change:
    expect: Mapping[str, int]
    put: Mapping[str, bytes]
    delete: set[str]


@dataclass(frozen=True)
class _Batch:
    changes: list[_Change] = field(default_factory=list)
    versions: Future[list[int | None]] = field(default_factory=Future)  # cancelled if it fails


class SqliteCatalog:
    """A catalog that is kept in one SQLite file."""

    def __init__(self, path: Path) -> None:
        # Two connections, so that reads do not queue behind a commit's fsync.
        self._reserve = path.with_name(f"{path.name}.reserve")
        self._writer = self._with_reserve(partial(_Connection, path, is_first=True))
        self._reader = _Connection(path, is_first=False)
        with suppress(OSError):
            if not self._reserve.exists() and shutil.disk_usage(path).free > 4 * RESERVE_BYTES:
                with self._reserve.open("xb") as file:
                    os.posix_fallocate(file.fileno(), 0, RESERVE_BYTES)
        self._gathering = _Batch()
        self._joining = threading.Lock()

    def get(self, key: str) -> Entry | None:
        return self.get_many([key]).get(key)

    def get_many(self, keys: Collection[str]) -> dict[str, Entry]:
        check_keys(keys)
        with self._reader.held() as database:
            return _look_up(database, keys)

    def scan(self, prefix: str) -> dict[str, Entry]:
        with self._reader.held() as database:
            return _select(database, _IN_RANGE, key_range(prefix))

    def page(self, prefix: str, after: str, limit: int) -> dict[str, Entry]:
        with self._reader.held() as database:
            return _select(database, f"{_IN_RANGE} LIMIT {limit:d}", key_range(prefix, after))

    def versions(self, prefix: str) -> dict[str, int]:
        with self._reader.held() as database:
            query = f"SELECT key, version FROM entries WHERE {_IN_RANGE}"
            rows = database.execute(query, key_range(prefix))
            return {key.decode(): version for key, version in rows}

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Iterable[str] = ()
    ) -> int | None:
        delete = set(delete)
        check_commit(expect, put, delete)
        with self._joining:
            batch, place = self._gathering, len(self._gathering.changes)
            batch.changes.append(_Change(expect, put, delete))
        if place == 0:
            self._write(batch)
        with suppress(CancelledError, TimeoutError):
            return batch.versions.result(BUSY_SECONDS)[place]
        raise self._writer.unavailable("a commit failed or is slow")

    def _write(self, batch: _Batch) -> None:
        """Write a batch of commits in one transaction. More may join until it has the database."""

        def transact() -> list[int | None]:
            with self._writer.held() as database, database:
                database.execute("BEGIN IMMEDIATE")
                self._close(batch)
                return [_apply(database, change) for change in batch.changes]

        try:
            batch.versions.set_result(self._with_reserve(transact))
        finally:
            self._close(batch)
            batch.versions.cancel()

    def _with_reserve(self, write: Callable[[], T]) -> T:
        """Do something that leaves no trace if the disk is full, and then once more with room."""
        try:
            return write()
        except UnavailableError as error:
            if getattr(error.__cause__, "sqlite_errorcode", None) not in _LACKS_ROOM:
                raise
        self._reserve.unlink(missing_ok=True)
        return write()

    def _close(self, batch: _Batch) -> None:
        with self._joining:
            if self._gathering is batch:
                self._gathering = _Batch()


class _Connection:
    """An SQLite connection that threads share under a lock."""

    def __init__(self, path: Path, is_first: bool) -> None:
        self._path = path
        self._lock = threading.Lock()
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            if is_first:
                _choose_journal(path)
            self._database = sqlite3.connect(
                path, timeout=BUSY_SECONDS, isolation_level=None, check_same_thread=False
            )
            weakref.finalize(self, self._database.close).atexit = False
            _while_locked(self._database.executescript)(_SETUP)
        except (sqlite3.DatabaseError, OSError) as error:
            raise self.unavailable(error) from error

    @contextmanager
    def held(self) -> Iterator[sqlite3.Connection]:
        if not self._lock.acquire(timeout=BUSY_SECONDS):
            raise self.unavailable("it is too busy")
        try:
            yield self._database
        except sqlite3.DatabaseError as error:
            raise self.unavailable(error) from error
        finally:
            self._lock.release()

    def unavailable(self, reason: object) -> UnavailableError:
        return UnavailableError(f"The catalog at {self._path} failed ({reason}): check its disk.")


# SQLite does not wait for the locks that setting up needs.
_while_locked = retry(
    retry=retry_if_exception(lambda error: "locked" in str(error)),
    stop=stop_after_delay(BUSY_SECONDS),
    wait=wait_random(0, 0.05),
    reraise=True,
)


@_while_locked
def _choose_journal(path: Path) -> None:
    is_local = file_system_of(path) in _LOCAL
    with closing(sqlite3.connect(path, timeout=0, isolation_level=None)) as database:
        if not is_local:
            database.executescript(_LEAVE_LOG)
        elif database.execute("PRAGMA page_count").fetchone() == (0,):
            database.execute("PRAGMA journal_mode = WAL")


def _apply(database: sqlite3.Connection, change: _Change) -> int | None:
    found = _look_up(database, change.expect)
    for key, expected in change.expect.items():
        if (found[key].version if key in found else ABSENT) != expected:
            return None
    [(version,)] = database.execute(_NEXT_VERSION)
    database.executemany(
        "REPLACE INTO entries VALUES (?, ?, ?)",
        [(key.encode(), value, version) for key, value in change.put.items()],
    )
    database.executemany(
        "DELETE FROM entries WHERE key = ?", [(key.encode(),) for key in change.delete]
    )
    database.executemany(
        "DELETE FROM entries WHERE key >= ? AND key < ?", map(key_range, prefixes_in(change.delete))
    )
    return version


def _look_up(database: sqlite3.Connection, keys: Collection[str]) -> dict[str, Entry]:
    marks = ",".join("?" * len(keys))
    return _select(database, f"key IN ({marks})", [key.encode() for key in keys])


def _select(
    database: sqlite3.Connection, condition: str, keys: Sequence[bytes]
) -> dict[str, Entry]:
    rows = database.execute(f"SELECT key, value, version FROM entries WHERE {condition}", keys)
    return {key.decode(): Entry(value, version) for key, value, version in rows}
