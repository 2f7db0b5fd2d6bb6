"""Telling work that fails every time from work that met a sick node, or an outside kill.

Counting deaths cannot do it, because enough outside faults reach any count. So a unit that has
failed twice is put on trial: it runs alone, on another node if there is one, while the rest of
its run waits. One success acquits it. It is convicted only by several failures in a row, on enough
nodes (see `blame`), and its deaths count only while no other worker dies, over pauses much longer
than the trials: whatever kills at random would far sooner strike in a pause.

A facet that fails is tried by the same rules.
"""

from collections import Counter
from typing import NamedTuple

from skyfacet.scheduler.blame import Witnesses

STRIKES = 2
TRIALS = 4

FIRST_HEAD_START, LONGEST_HEAD_START = 0.5, 300.0
"""The seconds for which a node on which work has failed lets the others go first. They double each
time that it goes first all the same, since the others may be busy with long units."""

LONGEST_RETRY = 30.0
"""The most seconds between a facet's tries on a node where it fails, if no other has room."""


class _Failure(NamedTuple):
    node: str
    died: bool
    reason: str


class Trials:
    """The failures in a row of one unit or facet."""

    def __init__(self) -> None:
        self.suspected_nodes: set[str] = set()
        """The nodes on which it has failed, including failures that are not held against it."""
        self._failures: list[_Failure] = []
        self._next_trial = 0.0
        self._repeats = 0

    @property
    def nodes(self) -> set[str]:
        """The nodes of the failures that are held against it."""
        return {failure.node for failure in self._failures}

    @property
    def reason(self) -> str:
        """Its commonest error, or the latest of several. A death may have come from outside."""
        counts = Counter(failure.reason for failure in self._failures)
        return max(reversed(self._failures), key=lambda f: (not f.died, counts[f.reason])).reason

    def due(self, node: str, witnesses: Witnesses) -> float:
        """Return when a unit may next be tried on this node."""
        if witnesses.agree(self.nodes):
            return self._next_trial + FIRST_HEAD_START * (node in self.suspected_nodes)
        if node in (
            witnesses.wanted(self.suspected_nodes) or witnesses.wanted(self.nodes) or {node}
        ):
            return self._next_trial
        head_start = FIRST_HEAD_START * 2 ** min(self._repeats, 10)
        return self._next_trial + min(head_start, LONGEST_HEAD_START)

    def rests_until(self, node: str) -> float:
        """Return when a facet may next be tried on the node where it has been placed."""
        pause = min(FIRST_HEAD_START * 2 ** min(self._repeats, 10), LONGEST_RETRY)
        return self._next_trial + pause * (node in self.suspected_nodes)

    def record(
        self, node: str, reason: str, died: bool, lasted: float, now: float, counts: bool = True
    ) -> None:
        """Record a failure. Unless it `counts`, it only sends the next trial to another node."""
        self._repeats = self._repeats + 1 if node in self.suspected_nodes else 0
        self.suspected_nodes.add(node)
        self._failures += [_Failure(node, died, reason)] * counts
        rest = (lasted + 1) * 2 ** min(len(self._failures), TRIALS)
        self._next_trial = now + (rest if died and counts else 0)

    def is_guilty(self, witnesses: Witnesses) -> bool:
        return len(self._failures) >= TRIALS and witnesses.agree(self.nodes)

    def on_unrelated_worker_death(self) -> None:
        """Discard the deaths that were held against it, since something else kills processes."""
        self._failures = [failure for failure in self._failures if not failure.died]


class UnitQuarantine:
    """A detector of a work unit that fails every time, which tries each suspect alone."""

    def __init__(self) -> None:
        self.accused: int | None = None
        self.trials = Trials()
        self._strikes: Counter[int] = Counter()

    def count_failure(self, unit: int, node: str, now: float) -> None:
        """Count a failure against a unit, which after enough of them is tried alone."""
        self._strikes[unit] += 1
        if self.accused is None and self._strikes[unit] >= STRIKES:
            self.accused = unit
            self.trials.record(node, "", False, 0.0, now, counts=False)

    def on_unrelated_worker_death(self) -> None:
        self.trials.on_unrelated_worker_death()

    def clear_suspicion(self, unit: int) -> None:
        del self._strikes[unit]
        if unit == self.accused:
            self.accused, self.trials = None, Trials()
