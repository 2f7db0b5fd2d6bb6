"""Limiting how fast the coordinator rewrites the records of one owner's runs.

etcd keeps every version of a record for minutes. A large record that was rewritten for each
checkpoint, as often as its owner pauses the run, would fill it for everyone.
"""

import math

RECORD_RATE, RECORD_BURST = 2**20, 16 * 2**20
"""The bytes a second, and at once, for all of an owner's runs together."""


class CommitBudget:
    """A token bucket of bytes, which serves commits in the order that they ask."""

    def __init__(self) -> None:
        self._repaid = -math.inf  # when `RECORD_RATE` has made up for all commits so far

    def reserve(self, size: int, now: float) -> float:
        """Charge a commit of `size` bytes, and return the seconds that it must wait."""
        self._repaid = max(self._repaid, now) + size / RECORD_RATE
        return max(self._repaid - now - RECORD_BURST / RECORD_RATE, 0.0)
