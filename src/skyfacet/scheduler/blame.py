"""Telling a sick node from a faulty run, when work fails.

Work that has failed on one node is tried on others. If it fails on enough of them, the run is at
fault. If it succeeds on one, the failure is held against the first node, and a node that keeps
failing in that way is set aside. Only such a success counts against a node. A faulty run has none,
so it cannot get any node set aside.
"""

import logging
from collections import Counter
from collections.abc import Collection, Hashable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from skyfacet.state.records import Node

log = logging.getLogger(__name__)

MAX_WITNESSES = 4
"""Work must fail on most of the nodes that could do it, but need not fail on more than these."""

ABSENCE_SECONDS = 600.0
"""How long a node that is down or drained is waited for, if no other can confirm a failure."""

ERROR_WEIGHT, DEATH_WEIGHT, SICK_WEIGHT = 3, 2, 6
"""A node is set aside after two errors in a row, or after three deaths, which may be chance."""

LEADER_TRIES = 6
"""A step that has failed so often on one leader is given up, since no other has taken over."""

FIRST_HOLD, LONGEST_HOLD = 120.0, 3600.0
"""The seconds for which a node is set aside before it is tried again. They double each time."""


class Work(NamedTuple):
    """One unit or one facet of one step of a run."""

    run: str
    step: str
    kind: Hashable  # a node may be able to do one kind of work, and not another
    number: int


class _Failure(NamedTuple):
    when: float
    died: bool
    reason: str


@dataclass
class _Record:
    """What is held against one node since it last succeeded at one kind of work."""

    failures: dict[Work, _Failure] = field(default_factory=dict)  # yet to succeed anywhere
    weight: int = 0
    last_strike: float = -1.0


@dataclass(frozen=True)
class Witnesses:
    """The nodes that could try some work, and so show whether it fails everywhere."""

    able: frozenset[str] = frozenset()
    doubtful: frozenset[str] = frozenset()  # these are set aside, or have failed other work

    @property
    def trusted(self) -> frozenset[str]:
        return self.able - self.doubtful or self.able

    def agree(self, nodes: Collection[str]) -> bool:
        """Return whether failures on these nodes show that the fault is not a node's."""
        trusted = self.trusted
        needed = min(MAX_WITNESSES, len(trusted) // 2 + 1, len(trusted))
        on_two = len(set(nodes)) >= min(2, len(self.able))
        return on_two and len(trusted.intersection(nodes)) >= needed

    def wanted(self, nodes: Collection[str]) -> frozenset[str]:
        """Return the nodes that should try next, after failures on these."""
        return self.trusted.difference(nodes) or self.able.difference(nodes)


class LeaderFailures:
    """The steps whose coordinator has met an error that may be its machine's.

    Only another leader can tell, so this one gives way. The record passes on through the catalog.
    """

    def __init__(self, node: str, earlier: Mapping[str, tuple[str, ...]]) -> None:
        self.nodes = dict(earlier)
        """By run, the leader at each failure of its present step."""
        self._node, self._own = node, set[str]()

    @property
    def wants_another_leader(self) -> bool:
        return bool(self._own)

    def is_guilty(self, run: str) -> bool:
        """Record a failure on this node, and return whether the run must now fail."""
        nodes = self.nodes[run] = (*self.nodes.get(run, ()), self._node)
        self._own.add(run)
        return len(set(nodes)) > 1 or len(nodes) >= LEADER_TRIES

    def forget(self, run: str) -> None:
        self.nodes.pop(run, None)
        self._own.discard(run)


class NodeBlame:
    """The record of which nodes fail at work that others can do, and which are set aside."""

    def __init__(self) -> None:
        self.cannot_use_store: dict[str, str] = {}
        """The nodes that fail a test of the store which others pass, each with its error."""
        self._nodes: dict[str, Node] = {}
        self._last_working: dict[str, float] = {}
        self._records: dict[Hashable, dict[str, _Record]] = {}  # by kind of work, and then node
        self._held: dict[str, tuple[float, str]] = {}  # until when, and why
        self._offences = Counter[str]()

    @property
    def set_aside(self) -> dict[str, str]:
        """The nodes that get work only if no other can take it, each with the reason."""
        return {node: reason for node, (_, reason) in self._held.items()} | self.cannot_use_store

    def inherit(self, set_aside: Mapping[str, str], now: float) -> None:
        """Keep aside for a while the nodes that an earlier coordinator had set aside."""
        self._held = {node: (now + FIRST_HOLD, reason) for node, reason in set_aside.items()}

    def update(self, nodes: Iterable[Node], working: Collection[str], now: float) -> None:
        """Note the nodes' reports, and which have workers that may be used. End expired holds."""
        for node in nodes:
            if self._nodes.get(node.name, node).pid != node.pid:  # it may have been mended
                self._pardon(node.name)
            self._nodes[node.name] = node
            if node.name in working or node.name not in self._last_working:
                self._last_working[node.name] = now
        self._held = {node: hold for node, hold in self._held.items() if now < hold[0]}

    def witnesses(
        self, now: float, gridder_bytes: int = 0, facet_bytes: int = 0, work: Work | None = None
    ) -> Witnesses:
        """Return the nodes that have the memory for some work, including any that may soon be back.

        Nodes that have failed other work of the same kind as `work` are doubtful.
        """
        able = frozenset(
            name
            for name, node in self._nodes.items()
            if node.cores
            and node.gridder_memory >= gridder_bytes
            and node.facet_memory >= facet_bytes
            and now < self._last_working[name] + ABSENCE_SECONDS
        )
        records = self._records.get(work.kind, {}) if work else {}
        failing = (node for node, each in records.items() if each.failures.keys() - {work})
        return Witnesses(able, frozenset((*self.set_aside, *failing)))

    def has_other_leader(self, node: str) -> bool:
        """Return whether any node but this one may lead, even if it is away at present."""
        return any(each.may_lead and name != node for name, each in self._nodes.items())

    def has_other_witness(self, node: str) -> bool:
        """Return whether any node but this one has cores, even if it is away at present."""
        return any(each.cores and name != node for name, each in self._nodes.items())

    def record_failure(self, node: str, work: Work, reason: str, died: bool, now: float) -> None:
        record = self._records.setdefault(work.kind, {}).setdefault(node, _Record())
        record.failures[work] = _Failure(now, died, reason)

    def record_success(self, node: str, work: Work, now: float) -> None:
        """Clear this node for this kind of work, and blame those on which the work had failed.

        Failures from before a node's last strike add nothing, since one mishap can cause many.
        """
        records = self._records.get(work.kind, {})
        records.pop(node, None)
        for other, record in records.items():
            failure = record.failures.pop(work, None)
            if failure and failure.when > record.last_strike:
                record.weight += DEATH_WEIGHT if failure.died else ERROR_WEIGHT
                record.last_strike = now
                if record.weight >= SICK_WEIGHT:
                    self._hold(
                        other, f"Work fails on it that succeeds on others. {failure.reason}", now
                    )

    def forget(self, run: str) -> None:
        """Drop the failures of a run's step that has ended, since nothing can confirm them now."""
        for records in self._records.values():
            for record in records.values():
                record.failures = {w: f for w, f in record.failures.items() if w.run != run}

    def _hold(self, node: str, reason: str, now: float) -> None:
        if node not in self._held and 2 * (len(self._held) + 1) <= len(self._nodes):
            seconds = min(FIRST_HOLD * 2 ** min(self._offences[node], 10), LONGEST_HOLD)
            self._held[node] = now + seconds, reason
            self._offences[node] += 1
            log.warning("Setting %s aside for %.0f s: %s", node, seconds, reason)

    def _pardon(self, node: str) -> None:
        self._held.pop(node, None)
        del self._offences[node]
        for records in self._records.values():
            records.pop(node, None)
