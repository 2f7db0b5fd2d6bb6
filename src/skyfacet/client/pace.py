"""How long a transfer usually takes, by which a client knows when to repeat one.

A repeat helps if one node is slow. If the link is full, it only makes every transfer later, and so
causes more repeats. A large transfer is therefore late only beside others that have finished.
"""

from collections import deque
from statistics import median

_UNIT_BYTES = 2 * 2**20
_LARGE_BYTES = 2**19
_UNMEASURED_SECONDS = 0.5  # for each unit, as on a link of 32 Mbit/s


class Pace:
    """The times of the latest transfers of one kind. Safe to share between threads."""

    def __init__(self) -> None:
        # A small one tells nothing about the link's rate, so they are remembered apart.
        self._seconds_per_unit = {large: deque[float](maxlen=8) for large in (False, True)}

    def usual_seconds(self, size: int) -> float:
        recent = self._seconds_per_unit[size >= _LARGE_BYTES].copy()
        return median(recent or [_UNMEASURED_SECONDS]) * _units(size)

    def is_guess(self, size: int) -> bool:
        """Whether this is a large transfer, and no other has yet shown the link's rate."""
        return size >= _LARGE_BYTES and not self._seconds_per_unit[True]

    def note(self, size: int, seconds: float) -> None:
        self._seconds_per_unit[size >= _LARGE_BYTES].append(seconds / _units(size))


def _units(size: int) -> float:
    return max(size / _UNIT_BYTES, 1)
