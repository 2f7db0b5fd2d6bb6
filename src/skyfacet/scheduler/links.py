"""Finding a node whose network link has become slow.

Such a node answers every ping, but each unit passes through every facet's link, so it holds the
whole pass back. Workers therefore time the exchange of a fixed payload with other nodes.

A busy processor makes some exchanges slow, but only a slow link makes every one slow. So a node is
judged by the quickest of its last few, which are made by different workers with different peers.

A good link that is saturated also makes every exchange slow. So a slow exchange counts only if
neither end is moving much data. Should a node turn out to be quick once it is idle, the alarm was
false, and no other is raised for a long time.
"""

from collections import Counter, deque
from statistics import median
from typing import NamedTuple

PAYLOAD_BYTES = 2 << 20
"""The bytes that are sent each way to time a link."""

SLOW_SECONDS = 0.15
"""The time within which a test message never counts as slow. At 100 Mbit/s, one takes 0.34 s."""

LONGEST_SECONDS = 0.6
"""The longest that a test message between two nodes is waited for."""

SAMPLES = 4
SLOWER = 5.0
"""A slow node's quickest exchange takes this many times as long as the median node's."""

FIRST_HOLD, LONGEST_HOLD = 10.0, 600.0
"""Seconds for which a node stays slow, since it looks better when idle. They double each time."""


BUSY_RATE = 40e6
"""Bytes a second, in and out together, from which a link is busy rather than slow."""

ALARM_GAP = 20.0
"""The least seconds between two alarms, so that each is checked before the next is raised."""

DISTRUST_SECONDS = 600.0
"""The seconds for which no link is called slow after a false alarm. They double each time."""


class LinkTiming(NamedTuple):
    """A worker's timing of one test message to another node."""

    seconds: float
    carried: int = 0  # bytes, in and out, by its machine's busiest interface since that started


class SlowLinkDetector:
    """A detector of slow network links, from the timings of each node's latest test messages."""

    def __init__(self) -> None:
        self.slow: dict[str, float] = {}
        """The nodes whose links are slow, each with the earliest time when it may be cleared."""
        self._seconds: dict[str, deque[float]] = {}
        self._offences = Counter[str]()
        self._carried: dict[str, tuple[int, float]] = {}  # each node's latest count, and its time
        self._busy: set[str] = set()
        self._checking: str | None = None  # the node of the latest alarm, until the gap has passed
        self._next_alarm, self._false_alarms = 0.0, 0

    def needs_retiming(self, node: str) -> bool:
        """Return whether a node's link looks slow, so that it should be timed again at once."""
        samples = self._seconds.get(node)
        return node not in self.slow and bool(samples and self._stands_out(node, samples[-1]))

    def record(self, node: str, peer: str, timing: LinkTiming, now: float) -> bool:
        """Record the time of a test message from `node` to `peer`.

        Return True if the node now becomes slow.
        """
        self._note_traffic(node, timing.carried, now)
        samples = self._seconds.setdefault(node, deque(maxlen=SAMPLES))
        if node in self.slow:
            self._clear_if_recovered(node, timing.seconds, now)
            return False
        if timing.seconds > SLOW_SECONDS and self._busy & {node, peer}:
            if node in self._busy:
                samples.clear()
            return False
        samples.append(timing.seconds)
        few = len(self.slow) < max(1, len(self._seconds) // 4)
        due = few and now >= self._next_alarm and len(samples) == SAMPLES
        if not (due and self._stands_out(node, min(samples))):
            return False
        self._checking, self._next_alarm = node, now + ALARM_GAP
        self.slow[node] = now + min(FIRST_HOLD * 2 ** min(self._offences[node], 10), LONGEST_HOLD)
        self._offences[node] += 1
        return True

    def _clear_if_recovered(self, node: str, seconds: float, now: float) -> None:
        """Stop counting a node's link as slow, if it has answered quickly and has been held long
        enough.
        """
        if seconds >= SLOW_SECONDS:
            return
        if node == self._checking and now < self._next_alarm - ALARM_GAP + FIRST_HOLD:
            self._next_alarm = now + DISTRUST_SECONDS * 2 ** min(self._false_alarms, 10)
            self._false_alarms += 1
        elif now < self.slow[node]:
            return
        del self.slow[node]
        self._seconds[node].append(seconds)
        if node == self._checking:
            self._checking = None

    def _note_traffic(self, node: str, carried: int, now: float) -> None:
        before, then = self._carried.get(node, (0, now - 1))
        self._carried[node] = carried, now
        if carried - before - 4 * PAYLOAD_BYTES > BUSY_RATE * (now - then):  # less the exchanges
            self._busy.add(node)
        else:
            self._busy.discard(node)

    def forget(self, node: str) -> None:
        """Drop all that is known of a node that has left."""
        self._seconds.pop(node, None)
        self.slow.pop(node, None)
        self._carried.pop(node, None)
        self._busy.discard(node)

    def _stands_out(self, node: str, seconds: float) -> bool:
        if seconds <= SLOW_SECONDS:
            return False
        others = [min(each) for name, each in self._seconds.items() if each and name != node]
        return len(others) >= 2 and seconds > SLOWER * median(others)
