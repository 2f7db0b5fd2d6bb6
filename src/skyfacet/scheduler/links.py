"""Finding a node whose network link has become slow.

Such a node answers every ping, but each unit passes through every facet's link, so it holds the
whole pass back. Workers therefore time the exchange of a fixed payload with other nodes.

A busy processor makes some exchanges slow, but only a slow link makes every one slow. So a node is
judged by the quickest of its last few, which are made by different workers with different peers.
"""

from collections import Counter, deque
from statistics import median

PAYLOAD_BYTES = 2 << 20
"""Sent each way."""

SLOW_SECONDS = 0.15
"""An exchange that takes less never counts as slow. At 100 Mbit/s, one takes 0.34 s."""

LONGEST_SECONDS = 0.6
"""An exchange is not waited for any longer."""

SAMPLES = 4
SLOWER = 5.0
"""A slow node's quickest exchange takes this many times as long as the median node's."""

FIRST_HOLD, LONGEST_HOLD = 10.0, 600.0
"""Seconds for which a node stays slow, since it looks better when idle. They double each time."""


class Links:
    """The latest exchanges of each node, and which nodes are slow."""

    def __init__(self) -> None:
        self.slow: dict[str, float] = {}
        """The nodes whose links are slow, each with the earliest time when it may be cleared."""
        self._seconds: dict[str, deque[float]] = {}
        self._offences = Counter[str]()

    def in_doubt(self, node: str) -> bool:
        """Return whether another exchange is wanted at once."""
        samples = self._seconds.get(node)
        return node not in self.slow and bool(samples and self._stands_out(node, samples[-1]))

    def record(self, node: str, seconds: float, now: float) -> bool:
        """Note the length of one of the node's exchanges. Return True if it now becomes slow."""
        samples = self._seconds.setdefault(node, deque(maxlen=SAMPLES))
        samples.append(seconds)
        if node in self.slow:
            if now >= self.slow[node] and min(samples) < SLOW_SECONDS:
                del self.slow[node]
            return False
        few = len(self.slow) < max(1, len(self._seconds) // 4)
        if not (few and len(samples) == SAMPLES and self._stands_out(node, min(samples))):
            return False
        self.slow[node] = now + min(FIRST_HOLD * 2 ** min(self._offences[node], 10), LONGEST_HOLD)
        self._offences[node] += 1
        return True

    def forget(self, node: str) -> None:
        """Drop all that is known of a node that has left."""
        self._seconds.pop(node, None)
        self.slow.pop(node, None)

    def _stands_out(self, node: str, seconds: float) -> bool:
        if seconds <= SLOW_SECONDS:
            return False
        others = [min(samples) for name, samples in self._seconds.items() if name != node]
        return len(others) >= 2 and seconds > SLOWER * median(others)
