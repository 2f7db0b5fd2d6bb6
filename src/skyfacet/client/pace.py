"""How long a transfer usually takes, by which a client knows when to repeat one.

A repeat helps if one node is slow. If the link is full, it only makes every transfer later, and so
causes more repeats. A transfer whose bytes are moving is therefore late only if a younger one has
finished.
"""

import math
import time
from collections import deque
from statistics import median
from typing import Literal

MIN_HEDGE_SECONDS, HEDGE_FACTOR = 1.5, 4
"""A transfer is late only after this long, and this many times the usual time."""

CROWDED_SECONDS = 10.0
"""A large one may take this long to be stored, if others have joined it since the last finished."""

_UNIT_BYTES = 2 * 2**20
_LARGE_BYTES = 2**19
_UNMEASURED_SECONDS = 0.5  # for each unit, as on a link of 32 Mbit/s


class Pace:
    """The times of the latest transfers of one kind. Safe to share between threads."""

    def __init__(self) -> None:
        # A small one tells nothing about the link's rate, so they are remembered apart.
        self._seconds_per_unit = {large: deque[float](maxlen=8) for large in (False, True)}
        self._youngest = -math.inf  # the latest start of any that has finished

    def usual_seconds(self, size: int) -> float:
        recent = self._seconds_per_unit[size >= _LARGE_BYTES].copy()
        return median(recent or [_UNMEASURED_SECONDS]) * _units(size)

    def judge(
        self, size: int, began: float, is_moving: bool
    ) -> Literal["well", "doubtful", "late"]:
        """Judge a transfer that is under way. A doubtful one is late if its node is silent too."""
        is_large, seconds = size >= _LARGE_BYTES, time.monotonic() - began
        if is_large and not self._seconds_per_unit[True]:  # none has yet shown the link's rate
            return "well" if is_moving else "doubtful"
        if seconds < max(MIN_HEDGE_SECONDS, HEDGE_FACTOR * self.usual_seconds(size)):
            return "well"
        if self._youngest > began:
            return "late"
        if is_moving:
            return "well"
        return "doubtful" if is_large and seconds < CROWDED_SECONDS else "late"

    def note(self, size: int, began: float) -> None:
        """Note that a transfer has just finished."""
        seconds, self._youngest = time.monotonic() - began, max(self._youngest, began)
        self._seconds_per_unit[size >= _LARGE_BYTES].append(seconds / _units(size))


def _units(size: int) -> float:
    return max(size / _UNIT_BYTES, 1)
