"""The rows of the table of failures: some work, a node and an outcome."""

from collections import Counter
from enum import StrEnum, auto
from typing import NamedTuple


class Part(StrEnum):
    UNIT = auto()
    FACET = auto()
    WORKERS = auto()  # a run's stay on its facet workers, which fails if one dies
    MEMORY = auto()  # likewise, if a supervisor kills one for passing its cap
    LEADER = auto()  # the coordinator's own part of a step
    READ = auto()  # of an object that may be damaged


class Work(NamedTuple):
    run: str
    part: Part
    step: str = ""
    operation: str = ""
    number: int = 0  # of the unit or facet

    @property
    def kind(self) -> tuple[str, Part]:
        """A node may be able to do one kind of work, and not another."""
        return self.operation, self.part


class Outcome(StrEnum):
    SUCCESS = auto()
    ERROR = auto()
    DEATH = auto()  # of a process, which something else may have killed


class Weight(StrEnum):
    """How much a failure says about its work."""

    NONE = auto()  # it can count only against the node
    SHARED = auto()  # other work may have caused it, so it can only lead to quarantine
    SPARED = auto()  # it is too early to count, and only sends the next try elsewhere
    EXCUSED = auto()  # likewise, because the store, the node or an outside kill explains it
    NODE_ONLY = auto()  # it adds to the nodes that agree, but not to the number of tries
    COUNTED = auto()


class Row(NamedTuple):
    work: Work
    node: str
    outcome: Outcome
    when: float
    reason: str = ""  # a sentence for the user
    weight: Weight = Weight.COUNTED
    seconds: float = 0.0  # that the try lasted
    progress: float = 0.0  # the share of its pass that a run must exceed to leave quarantine
    next_try: float = 0.0  # the end of the rest after it, which the table fills in


class Rows(tuple[Row, ...]):
    """The failures of one piece of work since it last succeeded, oldest first."""

    def having(self, *weights: Weight) -> list[Row]:
        return [row for row in self if row.weight in weights]

    def without(self, weight: Weight) -> "Rows":
        return Rows(row for row in self if row.weight is not weight)

    @property
    def counted(self) -> list[Row]:
        return self.having(Weight.COUNTED)

    @property
    def agreeing_nodes(self) -> set[str]:
        return {row.node for row in self.having(Weight.COUNTED, Weight.NODE_ONLY)}

    @property
    def tried_nodes(self) -> set[str]:
        return {row.node for row in self.without(Weight.NODE_ONLY)}

    @property
    def repeats(self) -> int:
        """How many tries have failed since the last one on a new node."""
        nodes = [row.node for row in self]
        return len(nodes) - 1 - max(map(nodes.index, set(nodes)), default=-1)

    @property
    def reason(self) -> str:
        """The commonest error, or the latest of several. A death may have come from outside."""
        rows, counts = reversed(self.counted), Counter(row.reason for row in self.counted)
        return max(rows, key=lambda row: (row.outcome is Outcome.ERROR, counts[row.reason])).reason
