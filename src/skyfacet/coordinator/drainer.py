"""The coordinator's part in draining nodes.

A new leader means a new epoch, in which every node's workers start afresh. So to drain the leader
is to drain them all, until every facet is in a checkpoint and the leader can stand down.
The same is done when most of the cores have another build: see `state.cluster.builds`.
"""

import asyncio
import logging
from collections.abc import Collection, Iterable

from skyfacet.catalog import Catalog
from skyfacet.scheduler.draining import move_work_off_nodes, occupied_nodes
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.schedule import Schedule
from skyfacet.state.cluster.builds import build_to_lead
from skyfacet.state.cluster.drains import advance_drain, possible_next_leaders
from skyfacet.state.records import Drain, Node

log = logging.getLogger(__name__)


class NodeDrainer:
    """The coordinator's part in moving work off nodes that are being drained."""

    def __init__(self, catalog: Catalog, node: str, fence: int) -> None:
        self.leaving: set[str] = set()
        """Nodes that must be given no units and no facets."""
        self.handing_over = False
        self.gives_way = False
        """Whether another build should lead, and all work has been saved for it."""
        self._is_outnumbered = False
        self._catalog, self._node, self._fence = catalog, node, fence
        self._drains: dict[str, tuple[Drain, int]] = {}

    def staying(self, workers: Iterable[Worker]) -> set[Worker]:
        leaving = self.leaving
        return {each for each in workers if each.node not in leaving} if leaving else set(workers)

    def heed(
        self, drains: dict[str, tuple[Drain, int]], live: Collection[Node], build: str
    ) -> None:
        self._drains, self._is_outnumbered = drains, build_to_lead(live, drains, build) != build
        is_relieved = self._node in drains and bool(possible_next_leaders(live, drains))
        self.handing_over = is_relieved or self._is_outnumbered
        self.gives_way &= self._is_outnumbered
        self.leaving = drains.keys() | {node.name for node in live if self.handing_over}

    def vacate(self, schedule: Schedule, now: float) -> None:
        if self.leaving:
            move_work_off_nodes(schedule, self.leaving, now)

    async def report(self, schedules: Iterable[Schedule]) -> None:
        """Record in the catalog which draining nodes hold no more work, given all the active
        schedules.
        """
        if not (self._drains or self.handing_over):
            return
        occupied = [occupied_nodes(schedule) for schedule in schedules]
        saved = self.handing_over and not any(occupied)
        self.gives_way = saved and self._is_outnumbered
        for node, (was, version) in self._drains.items():
            drain = Drain(True, self._fence if saved and node == self._node else was.stand_down)
            if drain != was and not any(node in nodes for nodes in occupied):
                change = self._catalog, node, drain, version, self._fence
                if await asyncio.to_thread(advance_drain, *change) and not was.vacated:
                    log.info("Node %s holds no more work", node)
