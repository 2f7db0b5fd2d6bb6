"""Cut an observation into units: whole chunks that lie together, and can be shared out evenly.

Units that overlap on the grid each transform the overlap, so every cut has a price. It is high
where data are sparse and next to nothing where they are dense. So sparse regions stay in large
units, which are handed out first, and dense ones are cut small, to even out the end of a pass.
"""

from dataclasses import dataclass
from itertools import pairwise
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning import costs, memory
from skyfacet.planning.boxes import Boxes, Floats
from skyfacet.transform._native import TILE
from skyfacet.transform.layout import Layout
from skyfacet.transform.towers import MAX_TO_SORT

SHORTEST_UNIT = 0.1  # seconds
MAX_UNITS_PER_SECOND = 40  # each costs the coordinator, and every facet worker, some calls
UNHURRIED_GRIDDERS = 200  # so few stay below that rate in any pass that lasts
UNITS_PER_GRIDDER = 0.8  # at any price

# A unit is halved if it takes longer than this share of one gridder's work, or than these seconds,
# and its halves together take less than this many times as long.
_WORTH_HALVING = ((0.75, np.inf, 1.7), (0.4, 60, 1.15), (0.1, 20, 1.04), (0, 0, 0.95))

_PARTS = (0.25, 0.5, 0.75)  # where cuts are tried, along each axis
_BALANCE = 0.3  # how much a cut is marked down for its larger half
_TRIAL_CHUNKS = 50_000  # cuts are tried on a sample of about this many, and at least 12 of a unit

Indices = NDArray[np.int64]


@dataclass(frozen=True)
class Partition:
    order: NDArray[np.uint32]  # chunk indices, unit after unit
    sizes: Indices

    @classmethod
    def whole(cls, chunks: int) -> Self:
        return cls(np.arange(chunks, dtype=np.uint32), np.array([chunks]))

    @classmethod
    def joined(cls, parts: list[Self]) -> Self:
        return cls(*(np.concatenate([vars(p)[name] for p in parts]) for name in ("order", "sizes")))

    @property
    def edges(self) -> Indices:
        return np.concatenate([[0], self.sizes.cumsum()])

    def boxes(self, chunks: Boxes) -> Boxes:
        return chunks.merged(self.order, self.edges[:-1])

    def only(self, chosen: NDArray[np.bool_]) -> Self:
        return type(self)(self.order[chosen.repeat(self.sizes)], self.sizes[chosen])

    def cut_at(self, parts: Floats | float) -> Self:
        """Each unit, of two chunks or more, as two."""
        first = np.clip(np.rint(self.sizes * parts).astype(int), 1, self.sizes - 1)
        return type(self)(self.order, np.column_stack([first, self.sizes - first]).ravel())

    def thinned(self, most: int) -> Self:
        """Evenly spaced chunks of each unit."""
        sizes = np.minimum(self.sizes, most)
        rank = np.arange(sizes.sum()) - (sizes.cumsum() - sizes).repeat(sizes)
        offsets = rank * self.sizes.repeat(sizes) // sizes.repeat(sizes)
        return type(self)(self.order[self.edges[:-1].repeat(sizes) + offsets], sizes)

    def sorted_along(self, chunks: Boxes, axes: Indices) -> Self:
        """The chunks of each unit, by their middles along that unit's axis."""
        order, edges = np.empty_like(self.order), self.edges
        # A few units at a time, so that a vast table needs little scratch.
        firsts = np.searchsorted(edges, np.arange(0, len(order), 2**14))
        for first, stop in pairwise(np.union1d(firsts, [len(axes)])):
            members = self.order[edges[first] : edges[stop]]
            owners = np.arange(first, stop).repeat(self.sizes[first:stop])
            at = axes[owners] * len(chunks) + members
            middles = chunks.low.take(at) + chunks.high.take(at)
            ranks = np.argsort((owners << 32) + middles, kind="stable")
            order[edges[first] : edges[stop]] = members[ranks]
        return type(self)(order, self.sizes)


@dataclass(frozen=True)
class Cutter:
    """A k-d tree over the chunks, grown a level at a time until no leaf is worth halving."""

    layout: Layout
    chunks: Boxes
    gridders: int
    track_bytes: float  # the most that a unit may need
    image_bytes: float  # with its terms
    term_bytes: int  # for each row

    def cut(self, start: Partition) -> Partition:
        """Units in the order to hand them out."""
        finished: list[Partition] = []
        finished_seconds = 0.0
        units, boxes = start, start.boxes(self.chunks)
        while len(boxes):
            seconds = costs.unit_seconds(self.layout, boxes)
            halve = units.sizes > 1
            if halve.any():
                halves = self._best_halves(units.only(halve))
                half_boxes = halves.boxes(self.chunks)
                both = costs.unit_seconds(self.layout, half_boxes).reshape(-1, 2).sum(axis=1)
                total = finished_seconds + seconds.sum()
                worth = self._worth_halving(seconds[halve], both, total)
                halve[halve] = worth = worth | self._too_large(boxes)[halve]
            finished.append(units.only(~halve))
            finished_seconds += seconds[~halve].sum()
            if not halve.any():
                break
            units, boxes = (
                halves.only(worth.repeat(2)),
                half_boxes.take(worth.repeat(2).nonzero()[0]),
            )
        return self._in_order(Partition.joined(finished))

    def _outbox_bytes(self, units: Boxes) -> Floats:
        return memory.image_bytes(self.layout, units) + units.rows * float(self.term_bytes)

    def _too_large(self, units: Boxes) -> NDArray[np.bool_]:
        tiles = (units.sides[:2] / TILE + 2).prod(axis=0)
        slabs = units.sides[2] + 2 * self.layout.plane_slabs
        return (
            (memory.track_bytes(units) > self.track_bytes)
            | (self._outbox_bytes(units) > self.image_bytes)
            | (units.rows * tiles * slabs > MAX_TO_SORT)
        )

    def _worth_halving(self, seconds: Floats, halved: Floats, total: float) -> NDArray[np.bool_]:
        share = total / self.gridders if self.gridders > 1 else 1e9
        worth = seconds > share / UNITS_PER_GRIDDER
        sweeps = 2 if self.layout.plane_count > 2 else 1
        for part, longest, price in _WORTH_HALVING:
            worth |= (seconds > min(part * share / sweeps, longest)) & (halved < price * seconds)
        crowd = self.gridders - UNHURRIED_GRIDDERS
        shortest = max(SHORTEST_UNIT, min(crowd / MAX_UNITS_PER_SECOND, share / 8))
        return worth & (seconds > 2 * shortest)

    def _best_halves(self, units: Partition) -> Partition:
        count = len(units.sizes)
        sample = units.thinned(max(12, _TRIAL_CHUNKS // count))
        stands_for = (units.sizes / sample.sizes).repeat(2)
        scores = np.empty((3, len(_PARTS), count))
        for axis in range(3):
            along = sample.sorted_along(self.chunks, np.full(count, axis))
            for index, part in enumerate(_PARTS):
                halves = along.cut_at(part).boxes(self.chunks).scaled(stands_for)
                # A half that is still too broad will need more cuts, each with its price.
                excess = self._outbox_bytes(halves) / self.image_bytes
                seconds = costs.unit_seconds(self.layout, halves) * np.maximum(excess, 1) ** 0.5
                seconds = seconds.reshape(-1, 2)
                scores[axis, index] = seconds.sum(axis=1) + _BALANCE * seconds.max(axis=1)
        axes, parts = np.divmod(scores.reshape(-1, count).argmin(axis=0), len(_PARTS))
        return units.sorted_along(self.chunks, axes).cut_at(np.take(_PARTS, parts))

    def _in_order(self, units: Partition) -> Partition:
        """Plane by plane, so that facets need few spectra at once, and the costliest first.

        Planes are swept towards w = 0 from below and then from above, to end where data are dense.
        """
        layout, boxes = self.layout, units.boxes(self.chunks)
        middles = np.add(*costs.plane_range(layout, boxes)) * (layout.plane_count > 2)
        above = middles > 2 * (-layout.low[2] // layout.plane_slabs)
        seconds = costs.unit_seconds(layout, boxes)
        ranks = np.lexsort((-seconds, np.where(above, -middles, middles), above))
        members = np.split(units.order, units.edges[1:-1])
        return Partition(np.concatenate([members[rank] for rank in ranks]), units.sizes[ranks])
