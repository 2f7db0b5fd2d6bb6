"""Which nodes are set aside, and which could confirm a failure."""

import logging
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field

from skyfacet.state.records import Node

log = logging.getLogger(__name__)

ABSENCE_SECONDS = 600.0
"""How long a node that is down or drained is waited for, if no other can confirm a failure."""

FIRST_HOLD, LONGEST_HOLD = 120.0, 3600.0
"""The seconds for which a node is set aside before it is tried again. They double each time."""


@dataclass
class NodeHealth:
    reports: dict[str, Node] = field(default_factory=dict)  # even of those that are away
    cannot_use_store: dict[str, str] = field(default_factory=dict)  # though others can, and why
    held: dict[str, tuple[float, str]] = field(default_factory=dict)  # until when, and why
    _troubled: dict[str, str] = field(default_factory=dict)  # by their own reports
    _times_held: Counter[str] = field(default_factory=Counter)
    _last_working: dict[str, float] = field(default_factory=dict)

    @property
    def set_aside(self) -> dict[str, str]:
        """The nodes that get work only if no other can take it, each with the reason."""
        held = {node: reason for node, (_, reason) in self.held.items()}
        return held | self._troubled | self.cannot_use_store

    def update(self, nodes: Collection[Node], working: Collection[str], now: float) -> list[str]:
        """Note the nodes' reports, end expired holds, and return the nodes that have restarted."""
        restarted = []
        self._troubled = {node.name: node.trouble for node in nodes if node.trouble}
        for node in nodes:
            if self.reports.get(node.name, node).pid != node.pid:  # it may have been mended
                restarted.append(node.name)
                del self._times_held[node.name]
            self.reports[node.name] = node
            if node.name in working or node.name not in self._last_working:
                self._last_working[node.name] = now
        self.held = {n: h for n, h in self.held.items() if now < h[0] and n not in restarted}
        return restarted

    def able(self, now: float, gridder_bytes: int, facet_bytes: int) -> frozenset[str]:
        """Return the nodes that have so much memory, including any that may soon be back."""
        return frozenset(
            name
            for name, node in self.reports.items()
            if node.cores
            and node.gridder_memory >= gridder_bytes
            and node.facet_memory >= facet_bytes
            and now < self._last_working[name] + ABSENCE_SECONDS
        )

    def hold(self, node: str, reason: str, now: float) -> None:
        """Set a node aside, unless more than half of them then would be."""
        if node not in self.held and 2 * (len(self.held) + 1) <= len(self.reports):
            seconds = min(FIRST_HOLD * 2 ** min(self._times_held[node], 10), LONGEST_HOLD)
            self.held[node] = now + seconds, reason
            self._times_held[node] += 1
            log.warning("Setting %s aside for %.0f s: %s", node, seconds, reason)
