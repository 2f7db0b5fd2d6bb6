"""Sending units to the nodes whose caches hold their chunks.

The coordinator remembers which nodes it last gave each chunk to. It asks no node, and a wrong guess
costs only a read from the store. Each pass cuts the chunks into its own units, so the memory is of
chunks and not of units, and a unit's home is the node that has had the most of its chunks.
"""

import heapq
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Collection, Sequence

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning import Plan

MAX_SAMPLE = 2**19
"""About so many chunks of an observation are followed, however many it has."""

MAX_OBSERVATIONS = 32
_VOTES = np.array([10, 9, 8])
"""For a chunk's latest three holders. Among equals the latest wins: it had a fair share of work."""

LAGGING_ROUNDS = 2
"""A node lags once the others have begun so many units for each gridder since it began one."""


class ChunkHolders:
    """The nodes that have lately read each of a sample of one observation's chunks."""

    def __init__(self, chunk_count: int) -> None:
        self._stride = -(-chunk_count // MAX_SAMPLE)
        self._holders = np.zeros((chunk_count // self._stride + 1, len(_VOTES)), np.uint16)
        self._numbers: dict[str, int] = {}  # of the nodes, from 1

    def record(self, chunks: NDArray[np.uint32], node: str, whole: bool) -> None:
        """Note that a node has read these chunks, or unless `whole` only their weights."""
        if node not in self._numbers and len(self._numbers) == np.iinfo(np.uint16).max:
            return
        number = self._numbers.setdefault(node, len(self._numbers) + 1)
        rows = chunks[self._is_sampled(chunks)] // self._stride
        latest = self._holders[rows, 0]
        rows = rows[latest != number if whole else latest == 0]
        first, second, third = self._holders[rows].T
        self._holders[rows, 0], self._holders[rows, 1] = number, first
        self._holders[rows, 2] = np.where(second == number, third, second)

    def homes(self, plan: Plan, nodes: Collection[str]) -> dict[int, str]:
        """Assign each unit to the one of `nodes` that has read the most of its chunks,
        if any has.
        """
        numbers = dict(self._numbers)
        names = {number: name for name, number in numbers.items() if name in nodes}
        if not names:
            return {}
        places = np.flatnonzero(self._is_sampled(plan.chunks))
        holders = self._holders[plan.chunks[places] // self._stride]
        units = plan.edges.searchsorted(places, side="right") - 1
        rows, ranks = np.nonzero(np.isin(holders, list(names)))
        pairs, pair_of = np.unique(units[rows] << 16 | holders[rows, ranks], return_inverse=True)
        best_last = pairs[np.argsort(np.bincount(pair_of, _VOTES[ranks]), kind="stable")]
        return {pair >> 16: names[pair & 0xFFFF] for pair in best_last.tolist()}

    def _is_sampled(self, chunks: NDArray[np.uint32]) -> NDArray[np.bool_]:
        """Return which chunks are tracked.

        A hash chooses them, as a stride could follow the sub-bands.
        """
        return chunks * np.uint32(2654435761) <= np.uint32((2**32 - 1) // self._stride)


class ChunkCacheLocations:
    """The record of which nodes have cached the chunks of the most recently read observations."""

    def __init__(self) -> None:
        self._known = OrderedDict[str, ChunkHolders]()

    def holders(self, observation_id: str, chunk_count: int) -> ChunkHolders:
        found = self._known.pop(observation_id, None) or ChunkHolders(chunk_count)
        self._known[observation_id] = found
        if len(self._known) > MAX_OBSERVATIONS:
            self._known.popitem(last=False)
        return found


class UnitQueuesByNode:
    """The units of one pass, in a queue for each node that has their chunks in its cache."""

    def __init__(self, homes: dict[int, str], turns: Sequence[float], is_strict: bool) -> None:
        """Queue the units.

        If `is_strict`, they go plane by plane, and only a little out of order.
        """
        self._homes, self._turns, self._is_strict = homes, turns, is_strict
        self._queues = defaultdict[str | None, list[tuple[float, int]]](list)
        self._begun = 0
        self._begun_by: dict[str, int] = {}  # the count when each node last began a unit
        self._begun_at: dict[str, float] = {}  # and the time
        self._waiting = Counter[str | None]()  # units, by their home
        self._nodes = len(set(homes.values()))

    def add(self, unit: int) -> None:
        heapq.heappush(self._queues[self._homes.get(unit)], (self._turns[unit], unit))
        self._waiting[self._homes.get(unit)] += 1

    def remove(self, unit: int) -> None:
        self._waiting[self._homes.get(unit)] -= 1

    def begun(self, node: str, now: float) -> None:
        self._begun = self._begun_by[node] = self._begun + 1
        self._begun_at[node] = now

    def choose(
        self,
        first: int,
        node: str,
        gridders: int,
        is_open: Callable[[int], bool],
        now: float,
        patience: float,
    ) -> int | None:
        """Choose a unit for a gridder on this node, or None if it had better wait.

        That is the node's own next unit, or a unit with no home if its turn comes sooner. Reading
        from the store takes several times as long, so another node's unit is taken only from a
        node that has more waiting than it has gridders. It is `first`, the next unit of the whole
        pass, if that unit's home lags, or has begun nothing for `patience` seconds.
        """
        home = self._homes.get(first)
        if home is None or self._begun - self._begun_by.get(home, 0) > LAGGING_ROUNDS * gridders:
            return first
        found = self._next_of(node, is_open) + self._next_of(None, is_open)
        if not found:
            if self._is_strict or now > self._begun_at.setdefault(home, now) + patience:
                return first
            [(busiest, waiting)] = self._waiting.most_common(1)
            if waiting * self._nodes <= gridders or not (found := self._next_of(busiest, is_open)):
                return None
        turn, unit = min(found)
        return first if self._is_strict and turn > self._turns[first] + gridders else unit

    def _next_of(self, home: str | None, is_open: Callable[[int], bool]) -> list[tuple[float, int]]:
        """Return the turn and the number of a home's next unit, in a list that may be empty."""
        queue = self._queues[home]
        while queue and not is_open(queue[0][1]):
            heapq.heappop(queue)
        return queue[:1]
