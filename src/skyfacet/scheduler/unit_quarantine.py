"""Telling a unit that fails every time from one that was merely there when a worker died.

Counting deaths cannot do it, because enough outside faults reach any count. So a unit that has
failed twice is put on trial: it runs alone, on another node if there is one, while the rest of
its run waits. One success acquits it. It is convicted only by several failures in a row, and
its deaths count only while no other worker dies, over pauses much longer than the trials:
whatever kills at random would far sooner strike in a pause.
"""

from collections import Counter
from typing import NamedTuple

STRIKES = 2
TRIALS = 4


class _Failure(NamedTuple):
    node: str
    died: bool


class UnitQuarantine:
    """A detector of a work unit that fails every time, which tries each suspect alone."""

    def __init__(self) -> None:
        self.accused: int | None = None
        self._strikes: Counter[int] = Counter()
        self._failures: list[_Failure] = []
        self._next_trial = 0.0

    def count_failure(self, unit: int) -> None:
        """Count a failure against a unit, which after enough of them is tried alone."""
        self._strikes[unit] += 1
        if self.accused is None and self._strikes[unit] >= STRIKES:
            self.accused = unit

    def may_try(self, node: str, now: float) -> bool:
        """Return whether the suspected unit may be tried on this node now.

        A node that has had a trial lets the others go first: the fault may be the node's.
        """
        tried = any(failure.node == node for failure in self._failures)
        return now >= self._next_trial + (0.5 if tried else 0)

    def trial_failed(self, node: str, died: bool, lasted: float, now: float) -> bool:
        """Record that the suspected unit failed when tried alone, and return whether it is to
        blame.
        """
        self._failures.append(_Failure(node, died))
        self._next_trial = now + ((lasted + 1) * 2 ** len(self._failures) if died else 0)
        return len(self._failures) >= TRIALS

    def on_unrelated_worker_death(self) -> None:
        """Discard the worker deaths counted against the suspected unit, since an idle worker died
        too.
        """
        self._failures = [failure for failure in self._failures if not failure.died]

    def clear_suspicion(self, unit: int) -> None:
        del self._strikes[unit]
        if unit == self.accused:
            self.accused, self._failures, self._next_trial = None, [], 0.0
