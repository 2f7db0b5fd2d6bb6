"""Whether a request that has failed is tried again, and when. See journal/deadlines.md."""

import math
import random
import time
from collections.abc import Callable

from skyfacet.api.schemas import BusyError, FencedError
from skyfacet.errors import UnavailableError

TRIES_AT_A_FAULT = 8
REBUFFED_SECONDS = 5.0
"""A request ends once it alone has been rebuffed for so long, and so many times in a row."""

QUEUE_FACTOR = 20
"""A request waits for its turn at a busy service for this many times its patience."""

_TURN_SECONDS = 1.0  # a refusal that advises no longer a wait than this is one of a queue


class NoAnswerError(UnavailableError):
    """The node that was asked did not answer, but another node may."""


class ServiceFaultError(NoAnswerError):
    """The service met an error that it did not expect, and will probably meet it again."""


class RebuffedError(NoAnswerError):
    """Something is alive at the node's address, but turns this request away without our reasons."""


class Persistence:
    """The failures of one request."""

    def __init__(
        self,
        patience: float,
        timeout: float,
        successes: Callable[[], int],
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        """Begin, as the first try is made.

        Args:
            patience: The seconds for which it may fail.
            timeout: The seconds of silence that end the first try. Any more were spent at work.
            successes: Counts the requests of its kind that have succeeded.
            clock: In seconds.
        """
        self._patience, self._timeout = patience, timeout
        self._successes, self._clock = successes, clock
        self._began = clock()
        self._deadline = self._last_turn = math.inf
        self._failures = self._faults = self._rebuffs = 0
        self._first_rebuff = (0.0, 0)  # its time, and the successes by then

    def pause_after(self, error: UnavailableError) -> float | None:
        """Return the seconds to wait before the next try, or None if there is to be none."""
        now = self._clock()
        if not self._failures:
            failing_since = max(self._began, now - self._timeout)
            self._deadline = failing_since + self._patience
            self._last_turn = failing_since + QUEUE_FACTOR * self._patience
        self._failures += 1
        is_queued = isinstance(error, BusyError) and error.retry_after <= _TURN_SECONDS
        if is_queued or isinstance(error, FencedError):  # others are being served
            self._deadline = min(now + self._patience, self._last_turn)
        if self._is_permanent(error, now) or now >= self._deadline:
            return None
        if isinstance(error, NoAnswerError | FencedError):  # the next is elsewhere, or perishes
            return self._jitter(0.02, most=1)
        return error.retry_after + self._jitter(0.1, most=5 if is_queued else 2)

    def _is_permanent(self, error: UnavailableError, now: float) -> bool:
        self._faults += isinstance(error, ServiceFaultError)
        if not self._rebuffs or self._successes() != self._first_rebuff[1]:
            self._rebuffs, self._first_rebuff = 0, (now, self._successes())
        self._rebuffs = self._rebuffs + 1 if isinstance(error, RebuffedError) else 0
        has_lasted = now - self._first_rebuff[0] >= REBUFFED_SECONDS
        return max(self._faults, self._rebuffs * has_lasted) >= TRIES_AT_A_FAULT

    def _jitter(self, first: float, most: float) -> float:
        return random.uniform(0, min(first * 2 ** min(self._failures - 1, 16), most))
