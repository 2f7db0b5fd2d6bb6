"""Which nodes are far slower than the rest, from work that they all do alike.

Every facet worker times the same small calculation, and every host of a pass adds the same units.
Both kinds of evidence lead to one verdict, which all runs and steps share: a slow node gets facets
only as a last resort, and no unit that it would finish last. See journal/starved-hosts.md.
"""

from collections import deque
from statistics import median
from typing import NamedTuple

SLOW = 2.5
"""A node is slow if it takes over so many times as long as its peers. It must be over 2, since the
peer that takes its facet may then have two, and since a probe may merely have to share a core."""

PROBES, PEERS = 3, 3
"""The fewest probes that can show a node to be slow, and the fewest peers to compare it with."""

FAR_SLOWER = 4.0
"""So slow a node is found by `PROBES` probes, and is worth leaving in the middle of a pass."""

FIRST_HOLD, LONGEST_HOLD = 60.0, 960.0
"""Seconds for which a node stays slow after the last evidence, since it looks better without work.
They double with each relapse."""

_PROOF = PROBES * (FAR_SLOWER - SLOW)


class _Verdict(NamedTuple):
    slowness: float
    hold: float
    until: float


class NodeSpeeds:
    """The record of which nodes are slow.

    Probes are judged by a cumulative sum of their excess over `SLOW`. So a node that is a little
    slower than that takes many, one hiccup is never enough, and one lucky probe clears nobody.
    """

    def __init__(self) -> None:
        self._seconds: dict[str, deque[float]] = {}  # of each node's latest probes
        self._excess: dict[str, float] = {}
        self._verdicts: dict[str, _Verdict] = {}  # with those that a relapse would lengthen

    def slow(self, now: float) -> dict[str, float]:
        """Return each slow node, with how many times as long as the others it takes."""
        return {node: each.slowness for node, each in self._verdicts.items() if now < each.until}

    def slowness(self, node: str, now: float) -> float:
        """Return the same for one node, or 1 if it is not slow."""
        verdict = self._verdicts.get(node)
        return verdict.slowness if verdict and now < verdict.until else 1.0

    def needs_retiming(self, node: str, now: float) -> bool:
        """Return whether a node has begun to look slow, so that it should be timed again soon."""
        return self._excess.get(node, 0.0) > 0 and self.slowness(node, now) == 1

    def record_probe(self, node: str, seconds: float, now: float) -> None:
        """Judge a probe against each peer's slowest of late, since its own work delays it too."""
        others = [max(recent) for each, recent in self._seconds.items() if each != node]
        (own := self._seconds.setdefault(node, deque(maxlen=PROBES))).append(seconds)
        if len(others) < PEERS or not (usual := median(others)):
            return
        excess = self._excess.get(node, 0.0) + min(seconds / usual, FAR_SLOWER) - SLOW
        self._excess[node] = min(max(excess, 0.0), _PROOF)
        if excess >= _PROOF:
            self.report(node, max(median(own) / usual, SLOW), now)

    def report(self, node: str, slowness: float, now: float) -> None:
        """Note that a node has been shown to take so many times as long as the others."""
        self._verdicts = {k: v for k, v in self._verdicts.items() if now < v.until + LONGEST_HOLD}
        if (last := self._verdicts.get(node)) is None:
            hold = FIRST_HOLD
        else:
            hold = last.hold if now < last.until else min(2 * last.hold, LONGEST_HOLD)
        self._verdicts[node] = _Verdict(slowness, hold, now + hold)

    def forget_probes(self, node: str) -> None:
        """Stop comparing others with a node whose facet worker is lost. Its verdict stands."""
        self._seconds.pop(node, None)
        self._excess.pop(node, None)
