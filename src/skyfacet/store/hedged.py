"""Short deadlines and second attempts, for any store that is reached over a network.

A request that takes far longer than its like lately have is sent again by another route, and the
first answer wins. This is safe because a key only ever gets the same bytes. Delays are judged
against recent ones, so a store that is merely busy is not sent everything twice.
"""

import math
import threading
import time
from collections.abc import Callable, Collection, Iterator
from typing import TypeVar

from skyfacet.errors import UnavailableError
from skyfacet.network.hedging import HedgedRequest
from skyfacet.store import Bytes, Health, Store, as_checksummed, read_or_suspect
from skyfacet.store.hints import avoid_machines
from skyfacet.store.pacing import LARGE_BYTES, UNIT_BYTES, TypicalRequestTime

T = TypeVar("T")

MAX_HEDGED_BYTES = 64 * 2**20
"""The largest request that gets a second attempt, since there may be no memory for a second
copy."""

MAX_SPARE_BYTES, MAX_SPARE_REQUESTS = 2 * MAX_HEDGED_BYTES, 8
"""Bounds on the requests of one process that have two attempts under way, or an abandoned one."""

MIN_HEDGE_SECONDS, HEDGE_FACTOR = 0.5, 8
MIN_DEADLINE_SECONDS, DEADLINE_FACTOR = 10.0, 80
"""A request's least deadline, and its deadline as a multiple of the usual time of such a
request."""

READ_BACKLOG_SECONDS = 1.0
"""A streamed read waits while the link needs longer than this for those under way. Every gridder
does so, which lowers the whole cluster's reads in flight to what its links can carry in time."""

HEALTH_SECONDS = 3.0
"""The timeout for the store's report of its health, well within that of a Prometheus scrape."""

_TOO_SLOW = "The store did not answer in time: check its servers."


class HedgedStore:
    """A `Store` that asks `alternative` too when `store` is slow. Both hold the same objects.

    The attempt that loses runs on until its backend gives up. So a put may take effect again
    after it has returned, which at worst leaves an orphan of an object that was deleted meanwhile.
    """

    remote = True

    def __init__(self, store: Store, alternative: Store, streams: bool = False) -> None:
        """Take the two routes.

        A process that `streams` keeps the network full, so its requests are late because of its
        own queue. Its large puts get no second attempt, and its large reads take turns once they
        are slow.
        """
        self._routes, self._streams = (store, alternative), streams
        self._largest_hedged_put = LARGE_BYTES if streams else MAX_HEDGED_BYTES
        self._read_backlog = READ_BACKLOG_SECONDS if streams else math.inf
        self._reads, self._writes = TypicalRequestTime(), TypicalRequestTime()
        self._lock = threading.Lock()
        self._spare_bytes = self._spare_requests = 0
        self.hedges = 0
        """How many second attempts have been made."""

    def put(self, key: str, *parts: Bytes) -> str | None:
        size = sum(memoryview(part).nbytes for part in parts)
        if size > self._largest_hedged_put:
            return self._routes[0].put(key, *parts)
        # The caller may reuse other memory while the loser still runs.
        data = as_checksummed(parts) or b"".join(parts)
        with self._writes.timing(size) as expected:
            return self._race(lambda store: store.put(key, data), size, expected)

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        if length is None or length > MAX_HEDGED_BYTES:
            return self._routes[0].get(key, length, start)

        def read() -> memoryview:
            with self._reads.timing(length, self._read_backlog) as expected:
                return self._race(lambda store: store.get(key, length, start), length, expected)

        # A server of S3 may try a bad object for longer than the deadline before it says so, and
        # Ceph never answers for one.
        if probe := getattr(self._routes[0], "require_working", None):
            return read_or_suspect(key, read, lambda: self._promptly(lambda _: probe()))
        return read()

    def avoid_machines(self, slow: Collection[str]) -> None:
        """Pass the hint on, unless this process streams: so many bytes must fill disks evenly."""
        for route in () if self._streams else self._routes:
            avoid_machines(route, slow)

    def keys(self, prefix: str) -> Iterator[str]:
        return self._routes[0].keys(prefix)

    def delete(self, key: str) -> None:
        """Delete an object, with no second attempt: a late delete could remove one that was put
        again.
        """
        self._routes[0].delete(key)

    def health(self) -> Health:
        return self._promptly(lambda store: store.health())

    def _promptly(self, request: Callable[[Store], T]) -> T:
        race = HedgedRequest(request)
        race.start(self._routes[0])
        if not race.wait(time.monotonic() + HEALTH_SECONDS):
            raise UnavailableError(_TOO_SLOW)
        return race.result()

    def _race(self, request: Callable[[Store], T], size: int, expected: float) -> T:
        started = time.monotonic()
        hedge_at = started + max(MIN_HEDGE_SECONDS, HEDGE_FACTOR * expected)
        deadline = started + max(
            MIN_DEADLINE_SECONDS + size / UNIT_BYTES, DEADLINE_FACTOR * expected
        )
        race = HedgedRequest(request)
        race.start(self._routes[0])
        while not race.wait(min(hedge_at, deadline)):
            if time.monotonic() >= deadline:
                raise UnavailableError(_TOO_SLOW)
            if self._reserve(size):
                race.start(self._routes[1])
                race.when_all_have_ended(lambda: self._release(size))
                hedge_at = deadline
            else:
                hedge_at = time.monotonic() + MIN_HEDGE_SECONDS
        return race.result()

    def _reserve(self, size: int) -> bool:
        with self._lock:
            if self._spare_requests >= MAX_SPARE_REQUESTS:
                return False
            if self._spare_bytes + size > MAX_SPARE_BYTES:
                return False
            self._spare_bytes += size
            self._spare_requests += 1
            self.hedges += 1
            return True

    def _release(self, size: int) -> None:
        with self._lock:
            self._spare_bytes -= size
            self._spare_requests -= 1
