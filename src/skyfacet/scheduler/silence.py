"""How long a worker or a node may be silent before it is given up.

A fixed limit is either slow on a quiet cluster or wrong on an overloaded one. So the limit is a
multiple of the longest that pings have lately taken, between a floor and a ceiling.
"""

from collections.abc import Mapping
from statistics import median

NODE_FLOOR = 2.5
"""The least timeout in seconds for a node whose workers are all silent, while most others
answer."""

WORKER_FLOOR = 8.0
"""The least timeout in seconds for one worker, which a long call that holds the GIL also
silences."""

CEILING = 15.0
MARGIN = 4.0
"""A ping's timeout is this many times the slowest recent answer."""

HALF_LIFE = 60.0
"""Seconds in which the memory of a slow answer fades by half."""


class AdaptivePingTimeout:
    """An adaptive timeout for pings, based on the slowest recent answer from each node."""

    def __init__(self) -> None:
        self._slowest: dict[str, tuple[float, float]] = {}  # its seconds, and when it came
        self._typical = 0.0

    def record(self, node: str, seconds: float, now: float) -> None:
        """Note that a ping to one of the node's workers was answered after `seconds`."""
        if seconds > self._decayed(node, now):
            self._slowest[node] = seconds, now

    def tick(self, now: float) -> None:
        """Update the cluster's typical ping time, which sets the timeout for nodes with no slow
        answer yet.
        """
        self._typical = median([self._decayed(node, now) for node in self._slowest] or [0.0])

    def limit(self, node: str, floor: float, now: float) -> float:
        """Return the seconds for which a ping to this node may go unanswered."""
        return min(max(floor, MARGIN * max(self._decayed(node, now), self._typical)), CEILING)

    def is_lost(self, node: str, since: float, heard: Mapping[str, float], now: float) -> bool:
        """Return whether a node is to be given up with all its workers.

        Args:
            node: A node that has not answered a ping.
            since: When that ping was sent.
            heard: When each node last answered any call.
            now: The present time, in seconds like the others.
        """
        since = max(since, heard.get(node, since))
        limit = self.limit(node, NODE_FLOOR, now)
        if now <= since + limit:
            return False
        # If most others are silent too, it is the asker that is cut off or starved.
        others = [when > since + limit / 2 for name, when in heard.items() if name != node]
        return any(others) and 2 * sum(others) >= len(others)

    def _decayed(self, node: str, now: float) -> float:
        seconds, when = self._slowest.get(node, (0.0, now))
        return seconds * 0.5 ** ((now - when) / HALF_LIFE)
