"""Cut an observation into units: whole chunks that lie together, and can be shared out evenly.

Units that overlap on the grid each transform the overlap, so every cut has a price. It is high
where data are sparse and next to nothing where they are dense. So sparse regions stay in large
units, which are handed out first, and dense ones are cut small, to even out the end of a pass.
"""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning import costs, memory
from skyfacet.planning.boxes import Boxes
from skyfacet.planning.costs import Floats
from skyfacet.transform._native import LANES, TILE
from skyfacet.transform.layout import Layout
from skyfacet.transform.towers import MOST_TO_SORT

LONGEST_UNIT = 60.0  # seconds
SHORTEST_UNIT = 0.1
UNITS_PER_GRIDDER = 0.8  # at any price

# A unit is halved if it takes more than this share of one gridder's work, and its halves together
# take no more than this factor longer.
_WORTH_HALVING = ((0.75, 1.7), (0.4, 1.15), (0.1, 1.04), (0.0, 0.95))
_PARTS: tuple[float, ...] = (0.25, 0.5, 0.75)
_BALANCE = 0.3  # how much a cut is marked down for its larger half
_MOST_FOR_TRIALS = 100_000


@dataclass(frozen=True)
class Units:
    order: NDArray[np.uint32]  # chunk indices, unit after unit
    starts: NDArray[np.int64]  # of each unit in `order`
    boxes: Boxes

    @property
    def sizes(self) -> NDArray[np.int64]:
        return np.diff(self.starts, append=len(self.order))


@dataclass(frozen=True)
class Limits:
    track_bytes: float
    image_bytes: float


class Cutter:
    """A k-d tree over the chunks, grown a level at a time until no leaf is worth halving."""

    def __init__(self, layout: Layout, chunks: Boxes) -> None:
        self._layout, self._chunks = layout, chunks

    def cut(self, gridders: int, limits: Limits) -> Units:
        """Units in the order to hand them out."""
        units = self._units(np.arange(len(self._chunks), dtype=np.uint32), np.zeros(1, np.int64))
        sweeps = 2 if self._layout.plane_count > 2 else 1
        while (units.sizes > 1).any():
            seconds = costs.unit_seconds(self._layout, units.boxes)
            share = seconds.sum() / gridders if gridders > 1 else 1e9
            order, cuts, halved_seconds = self._best_halves(units)
            halve = (memory.track_bytes(units.boxes) > limits.track_bytes) | (
                memory.image_bytes(self._layout, units.boxes) > limits.image_bytes
            )
            tiles = (units.boxes.sides[:2] / TILE + 2).prod(axis=0)
            slabs = units.boxes.sides[2] + 2 * self._layout.plane_slabs
            halve |= units.boxes.rows * tiles * slabs > MOST_TO_SORT
            wanted = seconds > share / UNITS_PER_GRIDDER
            for size, price in _WORTH_HALVING:
                long = seconds > size * min(share / sweeps, LONGEST_UNIT)
                wanted |= long & (halved_seconds < price * seconds)
            halve |= wanted & (seconds > 2 * SHORTEST_UNIT)
            halve &= units.sizes > 1
            if not halve.any():
                break
            units = self._units(order, np.union1d(units.starts, cuts[halve]))
        return self._in_order(units)

    def _units(self, order: NDArray[np.uint32], starts: NDArray[np.int64]) -> Units:
        return Units(order, starts, self._chunks.merged(order, starts))

    def _best_halves(self, units: Units) -> tuple[NDArray[np.uint32], NDArray[np.int64], Floats]:
        """Each unit's chunks in a new order, where to cut that order, and what the halves cost.

        Cuts are tried at several places along each axis. A vast table gets only one try.
        """
        sizes = units.sizes
        if len(units.order) <= _MOST_FOR_TRIALS:
            trials, parts = [np.full(len(sizes), axis) for axis in range(3)], _PARTS
        else:
            # A side is long if it is long against what a cut across it adds to both halves.
            scale = np.array([[1], [1], [self._layout.bleed(0) / LANES]])
            trials, parts = [np.argmax(units.boxes.sides * scale, axis=0)], (0.5,)
        best_order, best_cuts = units.order.copy(), units.starts.copy()
        best_score, best_seconds = np.full((2, len(sizes)), np.inf)
        for axes in trials:
            order = self._sorted_along(units, axes)
            for part in parts:
                cuts = units.starts + np.clip(np.rint(sizes * part).astype(int), 1, sizes - 1)
                halves = self._chunks.merged(order, np.column_stack([units.starts, cuts]).ravel())
                seconds = costs.unit_seconds(self._layout, halves).reshape(-1, 2)
                score = seconds.sum(axis=1) + _BALANCE * seconds.max(axis=1)
                better = score < best_score
                best_score[better], best_cuts[better] = score[better], cuts[better]
                best_seconds[better] = seconds.sum(axis=1)[better]
                np.copyto(best_order, order, where=better.repeat(sizes))
        return best_order, best_cuts, best_seconds

    def _sorted_along(self, units: Units, axes: NDArray[np.int64]) -> NDArray[np.uint32]:
        """The chunks of each unit, by their middles along its axis."""
        order = np.empty_like(units.order)
        edges = np.append(units.starts, len(order))
        # A few units at a time, so that a vast table needs little scratch.
        firsts = np.unique(np.searchsorted(units.starts, np.arange(0, len(order), 2**16)))
        for first, stop in pairwise([*firsts[firsts < len(axes)], len(axes)]):
            members = units.order[edges[first] : edges[stop]]
            owners = np.arange(first, stop).repeat(np.diff(edges[first : stop + 1]))
            at = axes[owners], members
            keys = (owners << 32) + self._chunks.low[at] + self._chunks.high[at]
            order[edges[first] : edges[stop]] = members[np.argsort(keys, kind="stable")]
        return order

    def _in_order(self, units: Units) -> Units:
        """Plane by plane, so that facets need few spectra at once, and the costliest first.

        Planes are swept towards w = 0 from below and then from above, to end where data are dense.
        """
        layout = self._layout
        middles = np.add(*costs.plane_range(layout, units.boxes)) * (layout.plane_count > 2)
        above = middles > 2 * (-layout.low[2] // layout.plane_slabs)
        seconds = costs.unit_seconds(layout, units.boxes)
        ranks = np.lexsort((-seconds, np.where(above, -middles, middles), above))
        members = [units.order[a:b] for a, b in pairwise([*units.starts, len(units.order)])]
        sizes = units.sizes[ranks]
        order = np.concatenate([members[rank] for rank in ranks])
        return Units(order, np.cumsum(sizes) - sizes, units.boxes.take(ranks))
