"""How often the coordinator checks on each node, so that the checks cost the same at any size.

A pass is held up while a node with one of its facets is silent, so those nodes are checked most
often. Where they are too many for that to be soon enough, every node also pings a neighbour in
another rack, and tells the coordinator when to check on it.
"""

import heapq
from collections.abc import Set

from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.racks import places_across_racks

CLOSE_NODES = 32
"""Up to so many nodes are checked at the full rate. If more hold facets, they share it."""

WITNESSES = 8
"""In a larger cluster, at least so many are checked often, with facets or not. Their answers show
that a silent node is at fault, and not the coordinator."""

OTHER_NODES = 12
"""All the other nodes together get as many checks as so many would at the full rate."""

CROWD = 128
"""Beyond so many nodes, those other checks and all timings of links become rarer in proportion,
which leaves the coordinator more time for units."""


class Attention:
    """The choice of the facet workers that are checked often. Each stands for its node."""

    def __init__(self) -> None:
        self.close: Set[Worker] = set()
        self.crowding = 1.0
        """The number of nodes as a multiple of `CROWD`, and at least 1."""
        self.neighbours: dict[Worker, Worker] = {}
        """Whom each facet worker watches. In a small cluster, none need to."""
        self._others: Set[Worker] = set()

    def update(self, workers: Set[Worker], hosts: Set[Worker]) -> None:
        """Choose all the `workers` of a small cluster, or else the `hosts` and a few witnesses."""
        close, least = workers & hosts, CLOSE_NODES if len(workers) <= CLOSE_NODES else WITNESSES
        self.close = close | set(heapq.nsmallest(least - len(close), workers - close))
        self._others, self.crowding = workers - self.close, max(1.0, len(workers) / CROWD)
        if len(workers) <= CLOSE_NODES:
            self.neighbours = {}
        elif self.neighbours.keys() != workers:
            ring = list(places_across_racks(frozenset(workers)))
            self.neighbours = dict(zip(ring, ring[1:] + ring[:1], strict=True))

    def slowness(self, worker: Worker) -> float:
        """Return the time between checks of this worker, as a multiple of the shortest."""
        rarely = self.crowding * len(self._others) / OTHER_NODES if worker in self._others else 0
        return max(1.0, len(self.close) / CLOSE_NODES, rarely)
