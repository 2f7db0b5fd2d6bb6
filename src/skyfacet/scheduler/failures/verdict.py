"""What the failures of one piece of work mean, and when it may be tried again. All is pure."""

import math
from collections.abc import Collection
from dataclasses import dataclass
from enum import IntEnum, auto

from skyfacet.scheduler.failures.rows import Part, Rows, Weight

UNIT_FAILURES, RUN_CRASHES, TRIES = 2, 3, 4

RULES: dict[Part, tuple[float, int, float]] = {
    # The failures that quarantine it; the counted ones that make it faulty if enough nodes agree;
    # and those that do so on any nodes.
    Part.UNIT: (UNIT_FAILURES, TRIES, math.inf),
    Part.FACET: (math.inf, TRIES, math.inf),
    Part.WORKERS: (RUN_CRASHES, TRIES, math.inf),
    Part.MEMORY: (1, 2, math.inf),
    Part.LEADER: (math.inf, 1, 6),  # by then, no other leader is going to take over
    Part.READ: (math.inf, 1, math.inf),
}

FIRST_HEAD_START, LONGEST_HEAD_START, DOUBLINGS = 0.5, 300.0, 10
"""The seconds for which a node on which work has failed lets the others go first. They double each
time that it goes first all the same, since the others may be busy with long units."""

LONGEST_RETRY = 30.0
"""The most seconds between a facet's tries on a node where it fails, if no other has room."""


class Verdict(IntEnum):
    CLEAR = auto()  # it has not failed, or has got further since
    RETRY = auto()
    QUARANTINED = auto()  # it must run alone
    UNCONFIRMED = auto()  # it has failed often enough, but on too few nodes
    FAULTY = auto()


@dataclass(frozen=True)
class Quorum:
    """The nodes that could try some work, and so show whether it fails everywhere."""

    able: frozenset[str] = frozenset()
    doubtful: frozenset[str] = frozenset()  # these are set aside, or have failed other work
    enough: int = 4  # a majority must agree, but never more than these

    @property
    def trusted(self) -> frozenset[str]:
        return self.able - self.doubtful or self.able

    def agree(self, nodes: Collection[str]) -> bool:
        """Return whether failures on these nodes show that the fault is not a node's."""
        trusted = self.trusted
        needed = min(self.enough, len(trusted) // 2 + 1, len(trusted))
        on_two = len(set(nodes)) >= min(2, len(self.able))
        return on_two and len(trusted.intersection(nodes)) >= needed

    def wanted(self, nodes: Collection[str]) -> frozenset[str]:
        """Return the nodes that should try next, after failures on these."""
        return self.trusted.difference(nodes) or self.able.difference(nodes)


def verdict(rows: Rows, quorum: Quorum | None = None, progress: float = 0.0) -> Verdict:
    """Return the state of one piece of work.

    Args:
        rows: Its failures.
        quorum: The nodes that could do it. Without them, no failure is confirmed.
        progress: The share of its pass that the run has done by now.
    """
    if not rows or progress > rows[-1].progress:
        return Verdict.CLEAR
    (to_quarantine, to_fail, limit), tries = RULES[rows[0].work.part], len(rows.counted)
    if tries < to_fail:
        return Verdict.QUARANTINED if len(rows) >= to_quarantine else Verdict.RETRY
    is_confirmed = tries >= limit or (quorum and quorum.agree(rows.agreeing_nodes))
    return Verdict.FAULTY if is_confirmed else Verdict.UNCONFIRMED


def _head_start(rows: Rows, longest: float) -> float:
    return min(math.ldexp(FIRST_HEAD_START, min(rows.repeats, DOUBLINGS)), longest)


def unit_due(rows: Rows, node: str, quorum: Quorum) -> float:
    """Return when a quarantined unit may next be tried on this node."""
    rows = rows.without(Weight.SHARED)
    tried, agreeing = rows.tried_nodes, rows.agreeing_nodes
    next_try = rows[-1].next_try if rows else 0.0
    if quorum.agree(agreeing):
        return next_try + FIRST_HEAD_START * (node in tried)
    wanted = quorum.wanted(tried) or quorum.wanted(agreeing) or {node}
    return next_try + _head_start(rows, LONGEST_HEAD_START) * (node not in wanted)


def facet_due(rows: Rows, node: str) -> float:
    """Return when a facet that has failed may next be tried on the node where it is placed."""
    return rows[-1].next_try + _head_start(rows, LONGEST_RETRY) * (node in rows.tried_nodes)
