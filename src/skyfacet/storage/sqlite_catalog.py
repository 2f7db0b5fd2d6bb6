"""A catalog in one SQLite file, on a local disk.

Many processes may open it, but one that is paused in mid-commit blocks every other writer.
Processes that may be paused should go through `catalog_socket` instead.
"""

import sqlite3
import threading
import weakref
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from tenacity import retry, retry_if_exception, stop_after_delay, wait_random

from skyfacet.errors import UnavailableError
from skyfacet.storage.catalog import ABSENT, Entry, check_commit, key_range

BUSY_SECONDS = 10.0

_SETUP = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB, version INTEGER);
CREATE TABLE IF NOT EXISTS latest (id INTEGER PRIMARY KEY, version INTEGER);
"""
_NEXT_VERSION = """
INSERT INTO latest VALUES (0, 1) ON CONFLICT (id) DO UPDATE SET version = version + 1
RETURNING version
"""


class SqliteCatalog:
    def __init__(self, path: Path) -> None:
        # Two connections, so that reads do not queue behind a commit's fsync.
        self._writer = _Connection(path)
        self._reader = _Connection(path)

    def get(self, key: str) -> Entry | None:
        with self._reader.held() as database:
            return _select(database, key)

    def scan(self, prefix: str) -> dict[str, Entry]:
        with self._reader.held() as database:
            rows = database.execute(
                "SELECT key, value, version FROM entries WHERE key >= ? AND key < ? ORDER BY key",
                key_range(prefix),
            )
            return {key.decode(): Entry(value, version) for key, value, version in rows}

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Iterable[str] = ()
    ) -> int | None:
        delete = set(delete)
        check_commit(expect, put, delete)
        with self._writer.held() as database, database:
            database.execute("BEGIN IMMEDIATE")
            for key, expected in expect.items():
                entry = _select(database, key)
                if (entry.version if entry else ABSENT) != expected:
                    return None
            [(version,)] = database.execute(_NEXT_VERSION)
            database.executemany(
                "REPLACE INTO entries VALUES (?, ?, ?)",
                [(key.encode(), value, version) for key, value in put.items()],
            )
            database.executemany(
                "DELETE FROM entries WHERE key = ?", [(key.encode(),) for key in delete]
            )
            return version


class _Connection:
    """A connection that threads take turns at."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            self._database = sqlite3.connect(
                path, timeout=BUSY_SECONDS, isolation_level=None, check_same_thread=False
            )
            weakref.finalize(self, self._database.close).atexit = False
            _set_up(self._database)
        except (sqlite3.DatabaseError, OSError) as error:
            raise self._unavailable(error) from error

    @contextmanager
    def held(self) -> Iterator[sqlite3.Connection]:
        if not self._lock.acquire(timeout=BUSY_SECONDS):
            raise self._unavailable("it is too busy")
        try:
            yield self._database
        except sqlite3.DatabaseError as error:
            raise self._unavailable(error) from error
        finally:
            self._lock.release()

    def _unavailable(self, reason: object) -> UnavailableError:
        return UnavailableError(f"The catalog at {self._path} failed ({reason}): check its disk.")


@retry(
    retry=retry_if_exception(lambda error: "locked" in str(error)),
    stop=stop_after_delay(BUSY_SECONDS),
    wait=wait_random(0, 0.05),
    reraise=True,
)
def _set_up(database: sqlite3.Connection) -> None:
    """SQLite does not wait for the lock that a change to WAL needs."""
    database.executescript(_SETUP)


def _select(database: sqlite3.Connection, key: str) -> Entry | None:
    query = "SELECT value, version FROM entries WHERE key = ?"
    rows = database.execute(query, [key.encode()]).fetchall()
    return Entry(*rows[0]) if rows else None
