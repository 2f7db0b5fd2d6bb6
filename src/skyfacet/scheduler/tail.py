"""Ending a pass evenly among many gridders, of which some are always on slow machines.

Once every unit has been handed out, gridders fall idle. They repeat the units that they can expect
to finish first, and whichever attempt loses is called off. See journal/even-ends.md.
"""

from collections import defaultdict
from collections.abc import Iterable
from statistics import median
from typing import NamedTuple

from skyfacet.scheduler.messages import Worker

MANY_GRIDDERS = 32
"""Up to so many, a unit is repeated only once it is overdue. They mostly share one machine."""

IDLE_SHARE = 0.25
"""Of the gridders. Repeating begins once so many are idle, and takes no more of them."""

MOST_REPEATS = 128
"""At once. Each costs the coordinator two calls, and on a vast cluster it has none to spare."""

MARGIN, LEAST_GAIN = 1.2, 0.25
"""A repeat must end sooner even if it takes so many times the usual, and so many seconds more."""

REVIEWS_PER_SECOND = 2000  # of attempts


def may_repeat(gridders: int, attempts: int, repeats: int) -> bool:
    """Tell whether one more unit may be repeated, beside so many attempts that include repeats."""
    idle = IDLE_SHARE * gridders
    return attempts - repeats <= gridders - idle and repeats < min(idle, MOST_REPEATS)


class Queued(NamedTuple):
    """A unit that is on a gridder's core, or waits for it."""

    unit: int
    cost: float  # planned seconds
    since: float  # it was handed out


class LateUnits:
    """A forecast of when the units under way will end, from each node's pace in this pass."""

    def __init__(self) -> None:
        self.due = 0.0
        """When the next `review` is worth its time."""
        self.units: list[int] = []
        """Those that are worth repeating, with the most urgent last."""
        self._seconds, self._costs = defaultdict[str, float](float), defaultdict[str, float](float)
        self._free_since: dict[Worker, float] = {}
        self._usual = 0.0

    def record(self, gridder: Worker, done: Queued, now: float) -> None:
        """Note that a gridder has finished a unit."""
        self._seconds[gridder.node] += now - max(self._free_since.get(gridder, 0.0), done.since)
        self._costs[gridder.node] += done.cost
        self._free_since[gridder] = now

    def is_slow(self, node: str) -> bool:
        return self._pace(node) > MARGIN * self._usual

    def review(self, queues: Iterable[tuple[Worker, Iterable[Queued]]], now: float) -> None:
        """Choose the `units` afresh, given each gridder's in their order."""
        self._usual = median([self._pace(node) for node in self._costs] or [0.0])
        late, count = list[tuple[float, int]](), 0
        for gridder, queue in queues if self._usual else ():
            ends, pace = self._free_since.get(gridder, 0.0), self._pace(gridder.node)
            for unit, cost, since in queue:
                ends = max(ends, since) + cost * pace
                ends = max(ends, now + 2 * (now - ends))  # what is late is likely to be later yet
                if ends > now + MARGIN * cost * self._usual + LEAST_GAIN:
                    late.append((ends, unit))
                count += 1
        self.units = [unit for _, unit in sorted(late)]
        self.due = now + max(LEAST_GAIN, count / REVIEWS_PER_SECOND)

    def _pace(self, node: str) -> float:
        return self._seconds[node] / cost if (cost := self._costs.get(node)) else self._usual
