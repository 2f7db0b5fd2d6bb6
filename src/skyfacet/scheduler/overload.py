"""Fewer units under way in the whole cluster, while requests to the store time out all over it.

Each process paces its own requests, but that leaves every gridder with a connection at work to
every facet worker and storage machine. On a full link, each then gets so small a share that even
one request passes the store's deadline, and its whole unit is done again.
"""

import math

WIDESPREAD_SHARE, WIDESPREAD_SECONDS = 0.25, 30.0
"""Failures are widespread if this share of the nodes, and at least two, have had one so lately."""

NARROWING_SECONDS, WIDENING_SECONDS = 20.0, 60.0
"""The window halves at most once in the first, which is the store's deadline. It doubles whenever
it has stood for the second."""

NARROWEST_SHARE = 1 / 16  # of the units that the gridders could take


class UnitWindow:
    """The limit on all the passes' units together. Usually there is none."""

    def __init__(self) -> None:
        self.limit = math.inf
        self._failed: dict[str, float] = {}  # when, by node, since the window last narrowed
        self._changed = -math.inf

    def note_failure(self, node: str, now: float) -> None:
        self._failed[node] = now

    def tick(self, places: int, nodes: int, store_is_out: bool, now: float) -> None:
        """Narrow or widen the window.

        Args:
            places: The units that all the gridders could take.
            nodes: The number that work.
            store_is_out: Whether most nodes cannot reach it at all, which fewer units cannot help.
            now: The time in seconds.
        """
        since = math.inf if store_is_out else now - WIDESPREAD_SECONDS
        self._failed = {node: when for node, when in self._failed.items() if when > since}
        if len(self._failed) >= max(2, WIDESPREAD_SHARE * nodes):
            if now >= self._changed + NARROWING_SECONDS:
                self.limit = max(min(self.limit, places) / 2, NARROWEST_SHARE * places, 1)
                self._failed, self._changed = {}, now
        elif self.limit < math.inf and now >= self._changed + WIDENING_SECONDS:
            self.limit, self._changed = 2 * self.limit if self.limit < places else math.inf, now
