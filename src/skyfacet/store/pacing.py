"""How long a request to a remote store should take, judged by those that have ended."""

import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from math import inf
from typing import NamedTuple

UNIT_BYTES = 4 * 2**20
LARGE_BYTES = 2**19
_UNMEASURED_SECONDS = {False: 0.1, True: 0.25}  # for each unit of a small or a large request
_QUICK_SECONDS = 0.1  # for each unit of a large one
_OUTDATING_SECONDS = 2.0
"""A request that takes so long outdates all that had ended before it began. Otherwise a link that
has become slow would pass for a quick one until dozens of requests had timed out."""


class _Timing(NamedTuple):
    seconds_per_unit: float
    ended: float


class TypicalRequestTime:
    """The usual time of a request: the lower quartile of recent ones, which one slow
    server spares.

    A large request takes as long as the link needs for all the bytes that are under way. A small
    one tells nothing about that, so the two kinds are remembered apart.
    """

    def __init__(self) -> None:
        self._recent = {large: deque[_Timing](maxlen=32) for large in (False, True)}
        self._changed, self._bytes_under_way = threading.Condition(), 0

    @property
    def link_is_full(self) -> bool:
        """Whether nearly every large request has been slow, so that no one server is to blame."""
        with self._changed:
            return self._usual(large=True) > _UNMEASURED_SECONDS[True]

    @property
    def link_is_quick(self) -> bool:
        """Whether large requests have been timed, and have moved 40 MB a second or more."""
        with self._changed:
            return self._usual(large=True) < _QUICK_SECONDS

    def piece_bytes(self, most: int, seconds: float) -> int:
        """Halve `most` until a request of that size should take `seconds`, or is barely large."""
        with self._changed:
            while most > LARGE_BYTES and self._usual(large=True) * most / UNIT_BYTES > seconds:
                most //= 2
        return most

    @contextmanager
    def timing(self, size: int, backlog: float = inf) -> Iterator[float]:
        """Time a request, and give the seconds that it should take.

        A large one first waits until those under way need at most `backlog` seconds.
        """
        large = size >= LARGE_BYTES
        with self._changed:
            while large and self._backlog() > backlog:
                self._changed.wait()
            self._bytes_under_way += size
            units = 1 + (self._bytes_under_way if large else size) / UNIT_BYTES
            expected, started = self._usual(large) * units, time.monotonic()
        try:
            yield expected
        finally:
            with self._changed:
                self._bytes_under_way -= size
                recent, now = self._recent[large], time.monotonic()
                while recent and now - started > _OUTDATING_SECONDS and recent[0].ended < started:
                    recent.popleft()
                recent.append(_Timing((now - started) / units, now))
                self._changed.notify_all()

    def _backlog(self) -> float:
        """Return the seconds that the link needs. Until it is measured, it must get little."""
        units = self._bytes_under_way / UNIT_BYTES
        return inf if units >= 3 and not self._recent[True] else self._usual(True) * units

    def _usual(self, large: bool) -> float:
        recent = sorted(each.seconds_per_unit for each in self._recent[large])
        return recent[len(recent) // 4] if recent else _UNMEASURED_SECONDS[large]
