"""Finding a node whose network link has become slow.

Such a node answers every ping, but each unit passes through every facet's link, so it holds the
whole pass back. Other nodes therefore time the exchange of a small payload with it. If that is
slow, the node is examined with a larger one. The timing is left to the others because the node's
own reports would wait for seconds behind its data.

A busy processor makes some exchanges slow, but only a slow link makes every one slow. So a node is
judged by the quickest of several, which different peers make with different workers. Each peer
times a third node at the same moment, which shows whether the peer is to blame.

A good link that is saturated also makes every exchange slow. So a node that is moving much data is
never called slow. Should a node turn out to be quick once it is idle, the alarm was false, and no
other is raised for a long time.
"""

from collections import Counter
from dataclasses import dataclass, field
from enum import Enum, auto

PROBE_BYTES, PAYLOAD_BYTES = 256 << 10, 2 << 20
"""The bytes that are sent each way in a routine probe, and in an examination."""

SUSPECT_SECONDS = 0.1
"""A node is examined if its probe takes this long. A slow link that holds a pass back is full, so a
probe waits in its queue and then gets only a share of it."""

SLOW_SECONDS = 0.15
"""The time within which an examination's exchange is never slow. At 100 Mbit/s, it takes 0.34 s."""

LONGEST_SECONDS = 0.6
"""The longest that an examination's exchange is waited for."""

SAMPLES = 4
SLOWER = 5.0
"""A slow node's quickest exchange takes this many times as long as the other nodes' quickest."""

FIRST_HOLD, LONGEST_HOLD = 10.0, 600.0
"""Seconds for which a node stays slow, since it looks better when idle. They double each time."""

SPARED_NODES = 8
"""Beyond so many nodes the first hold grows with them, since one's absence costs less and less."""

BUSY_RATE = 40e6
"""Bytes a second, in and out together, from which a link is busy rather than slow."""

ALARM_GAP = 20.0
"""The least seconds between two alarms, so that each is checked before the next is raised."""

DISTRUST_SECONDS = 600.0
"""The seconds for which no link is called slow after a false alarm. They double each time."""

LONGEST_LULL = 64
"""Timing a link adds to its load. So while the others are slow too, the time between its probes
doubles, up to so many times the usual."""


class Probe(Enum):
    QUICK = auto()
    SLOW = auto()
    CROWDED = auto()  # it was slow, but so were the exchanges between other nodes


@dataclass
class LinkExamination:
    """The evidence about one node whose probe was slow."""

    seconds: list[float] = field(default_factory=list)  # of its peers' exchanges with it
    controls: list[float] = field(default_factory=list)  # and of theirs with other nodes
    rates: list[float] = field(default_factory=list)  # bytes a second that it carried meanwhile

    @property
    def is_cleared(self) -> bool:
        """Whether the link has been shown to be sound, so that the examination can stop."""
        is_quick = any(seconds <= SLOW_SECONDS for seconds in self.seconds)
        return is_quick or any(rate >= BUSY_RATE for rate in self.rates)

    @property
    def shows_slow_link(self) -> bool:
        is_complete = len(self.seconds) >= SAMPLES and bool(self.rates)
        return (
            is_complete and not self.is_cleared and min(self.seconds) > SLOWER * min(self.controls)
        )


class SlowLinkDetector:
    """The record of which nodes' links are slow, and the limits on raising alarms."""

    def __init__(self) -> None:
        self.slow: dict[str, float] = {}
        """The nodes whose links are slow, each with the earliest time when it may be cleared."""
        self._offences = Counter[str]()
        self._checking: str | None = None  # the node of the latest alarm, until the gap has passed
        self._next_alarm, self._false_alarms = 0.0, 0

    def may_raise_alarm(self, nodes: int, now: float) -> bool:
        """Return whether one more of so many nodes could be called slow now."""
        return len(self.slow) < max(1, nodes // 4) and now >= self._next_alarm

    def judge(self, node: str, examination: LinkExamination, nodes: int, now: float) -> bool:
        """Return whether an examination makes this node slow, among so many `nodes`."""
        if not (examination.shows_slow_link and self.may_raise_alarm(nodes, now)):
            return False
        self._checking, self._next_alarm = node, now + ALARM_GAP
        first = FIRST_HOLD * max(nodes / SPARED_NODES, 1)
        self.slow[node] = now + min(first * 2 ** min(self._offences[node], 10), LONGEST_HOLD)
        self._offences[node] += 1
        return True

    def clear_if_recovered(self, node: str, seconds: float, now: float) -> None:
        """Stop counting a link as slow, if it is quick again and has been held long enough."""
        if node not in self.slow or seconds >= SLOW_SECONDS:
            return
        if node == self._checking and now < self._next_alarm - ALARM_GAP + FIRST_HOLD:
            self._next_alarm = now + DISTRUST_SECONDS * 2 ** min(self._false_alarms, 10)
            self._false_alarms += 1
        elif now < self.slow[node]:
            return
        del self.slow[node]
        if node == self._checking:
            self._checking = None

    def forget(self, node: str) -> None:
        """Drop what is known of a node that has left."""
        self.slow.pop(node, None)
