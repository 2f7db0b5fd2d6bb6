"""Limiting how fast a user may write to the catalog.

etcd keeps each version of a key for up to ten minutes, so rewriting one record fills it as surely
as adding new ones. Each user therefore has a token bucket of bytes. It is kept in the catalog, so
that it holds for all nodes together, and an API process draws from it in small blocks.

A wrong clock may refill a bucket too soon, but cannot keep one empty.
"""

import threading
import time
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass

from skyfacet.api.schemas import BusyError
from skyfacet.catalog import ABSENT, Catalog
from skyfacet.state.records import decode, encode

HISTORY_SECONDS = 600.0
"""The longest that etcd keeps an old version, and the time in which an empty bucket fills."""

DATA_PER_BYTE = 256
"""An upload earns one byte of the catalog for this many of its own, so ingests are not slowed."""

_BLOCK_BYTES = 2**14
_KEY_OVERHEAD = 200  # bytes of etcd's own, for each version of a key
_LONGEST_WAIT = 10.0  # seconds, so that a client tries again within its patience


@dataclass(frozen=True)
class _Bucket:
    spent: float  # bytes
    at: float  # Unix time


def cost_of(put: Mapping[str, bytes]) -> int:
    """Return the bytes that a commit counts for. Fences, which are empty and few, are free."""
    if not any(put.values()):
        return 0
    return sum(len(key) + len(value) + _KEY_OVERHEAD for key, value in put.items())


class Allowances:
    """The bytes that each user may still commit. Safe to share between threads."""

    def __init__(self, catalog: Catalog, size: int) -> None:
        """Let a user commit `size` bytes at once, and as many in each `HISTORY_SECONDS`."""
        self._catalog = catalog
        self._size = size
        self._drawn = Counter[str]()  # by this process, and not yet used
        self._locks: dict[str, threading.Lock] = {}

    def spend(self, user: str, cost: int, overdraw: bool = False) -> None:
        """Take bytes from a user's allowance, or give back negative ones.

        Raises `BusyError` if none is left, unless it may `overdraw`.
        """
        with self._locks.setdefault(user, threading.Lock()):
            if (lacking := cost - self._drawn[user]) > 0:
                self._drawn[user] += self._draw(user, lacking, overdraw)
            self._drawn[user] -= cost

    def _draw(self, user: str, lacking: int, overdraw: bool) -> int:
        """Draw at least these bytes, however many, unless the bucket is empty. Return how many."""
        key, rate = f"allowances/{user}", self._size / HISTORY_SECONDS
        while True:
            entry, now = self._catalog.get(key), time.time()
            bucket = decode(_Bucket, entry.value) if entry else _Bucket(0.0, now)
            spent = max(bucket.spent - rate * abs(now - bucket.at), 0.0)
            if spent >= self._size and not overdraw:
                raise BusyError(
                    "You have written too much to the catalog lately: try again shortly.",
                    min(1 + (spent - self._size) / rate, _LONGEST_WAIT),
                )
            size = max(lacking, _BLOCK_BYTES if spent < self._size else 0)
            expect = {key: entry.version if entry else ABSENT}
            if self._catalog.commit(expect, {key: encode(_Bucket(spent + size, now))}) is not None:
                return size
