"""Cut an observation into units: whole chunks that lie together, and can be shared out evenly.

Units that overlap on the grid each transform the overlap, so every cut has a price. It is high
where data are sparse and next to nothing where they are dense. So sparse regions stay in large
units, which are handed out first, and dense ones are cut small, to even out the end of a pass.
"""

from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning.boxes import AXES, RADIUS, SLAB, SLOPE, THREADS, Floats, UvBoundingBoxes
from skyfacet.planning.costs import CostModel
from skyfacet.planning.folding import sweep_ranks
from skyfacet.planning.gridder_memory import UnitLimits
from skyfacet.system.threads import on_several_cores
from skyfacet.transform._native import TILE
from skyfacet.transform.layout import MARGIN_CELLS, MARGIN_SLABS
from skyfacet.transform.towers import MAX_TO_SORT

SHORTEST_UNIT = 0.1  # seconds, for all its sets of subgrids
MAX_UNITS_PER_SECOND = 40  # each costs the coordinator, and every facet worker, some calls
UNHURRIED_GRIDDERS = 200  # so few stay below that rate in any pass that lasts
_SERIAL_SECONDS = 0.4e-3  # of the coordinator or a host for a unit, on the scale of a plan's costs
_BINDING_SECONDS = 1e-3  # the same for the slower of them, once that is twice a gridder's share
UNITS_PER_GRIDDER = 0.8  # at any price
_MAX_UNITS_PER_GRIDDER, _LONG_ENOUGH = 100, 15.0  # unless each would take more than these seconds

# A unit is halved if it takes longer than this share of one gridder's work, or than these seconds,
# and its halves together take less than this many times as long.
_WORTH_HALVING = ((0.75, np.inf, 1.3), (0.4, 60, 1.06), (0.15, 20, 1.02), (0, 0, 0.97))

_BINS = 10  # along each axis; a cut is tried between each two
_BALANCE = 0.3  # how much a cut is marked down for its larger half
_LATE_BALANCE = 4.0  # the same at the end of a pass, when other gridders would be idle
_TRIAL_CHUNKS = 16_000  # cuts are tried on a sample of about this many
_MIN_TRIAL_CHUNKS = 48  # of each unit
_UNITS_AT_ONCE = 512
_SAMPLED_FROM, _SAMPLED_ONE_IN = 2048, 11  # odd, so as to take lower halves and upper ones
_EVENING_ROUNDS = 3
_OVERRUN_SHARE, _OVERRUN_SECONDS = 0.03, 0.4  # by which a unit may end after the rest of a pass

_ARRIVAL = SLOPE + 1
"""The last axis to cut along: the chunks' numbers, which follow time, and are all different."""

Indices = NDArray[np.int64]


@dataclass(frozen=True)
class UnitPartition:
    """A division of some chunks into work units."""

    order: NDArray[np.uint32]  # chunk indices, unit after unit
    sizes: Indices

    @classmethod
    def whole(cls, chunks: int) -> Self:
        return cls(np.arange(chunks, dtype=np.uint32), np.array([chunks]))

    @classmethod
    def by_kind(cls, kinds: NDArray[np.integer]) -> Self:
        """Return the partition with one unit for each kind of chunk."""
        order = np.argsort(kinds, kind="stable").astype(np.uint32)
        return cls(order, np.unique(kinds, return_counts=True)[1])

    @classmethod
    def joined(cls, parts: list[Self]) -> Self:
        return cls(*(np.concatenate([vars(p)[name] for p in parts]) for name in ("order", "sizes")))

    @property
    def edges(self) -> Indices:
        return np.concatenate([[0], self.sizes.cumsum()])

    @property
    def unit_of_each_chunk(self) -> Indices:
        """The number of the work unit that each chunk in `order` belongs to."""
        return np.arange(len(self.sizes)).repeat(self.sizes)

    def boxes(self, chunks: UvBoundingBoxes) -> UvBoundingBoxes:
        return chunks.merged(self.order, self.edges[:-1])

    def only(self, chosen: NDArray[np.bool_]) -> Self:
        return type(self)(self.order[chosen.repeat(self.sizes)], self.sizes[chosen])

    def take(self, units: Indices) -> Self:
        """Return the partition of only these work units, in this order."""
        sizes = self.sizes[units]
        shifts = self.edges[units] - (sizes.cumsum() - sizes)
        return type(self)(self.order[shifts.repeat(sizes) + np.arange(sizes.sum())], sizes)

    def halved(self, upper: NDArray[np.bool_]) -> Self:
        """Split each work unit in two: first its chunks that are not `upper`, and then those that
        are.
        """
        halves = 2 * self.unit_of_each_chunk + upper
        sizes = np.bincount(halves, minlength=2 * len(self.sizes))
        return type(self)(self.order[np.argsort(halves, kind="stable")], sizes)

    def sampled(self, most: int) -> Self:
        """Keep at most `most` chunks of each work unit, evenly spread over it."""
        if self.sizes.max() <= most:
            return self
        sizes = np.minimum(self.sizes, most)
        rank = np.arange(sizes.sum()) - (sizes.cumsum() - sizes).repeat(sizes)
        whole, few = self.sizes.repeat(sizes), sizes.repeat(sizes)
        start, stop = rank * whole // few, (rank + 1) * whole // few
        # An even stride could fall in step with the sub-bands, and see only one of them.
        offsets = start + (rank * 0.618034 % 1 * (stop - start)).astype(np.int64)
        return type(self)(self.order[self.edges[:-1].repeat(sizes) + offsets], sizes)


@dataclass(frozen=True)
class WorkUnitCutter:
    """A k-d tree that cuts chunks into work units, halving them until none is worth halving.

    Attributes:
        limits: The layout, what units cost on it, and the memory that they may take.
        chunks: Every chunk.
        gridders: How many will share the units.
        by_planes: Whether units must go in the order of their w-planes.
    """

    limits: UnitLimits
    chunks: UvBoundingBoxes
    gridders: int
    by_planes: bool

    @property
    def costs(self) -> CostModel:
        return self.limits.costs

    def cut(self, start: UnitPartition) -> UnitPartition:
        """Cut these units further, and put them in the order to hand them out."""
        return self._order_and_balance(self.halve(start)[0])

    def halve(self, start: UnitPartition, sampling: bool = False) -> tuple[UnitPartition, float]:
        """Halve units until none is worth it. Return them, and how many each one stands for.

        That is more than one if it is `sampling`, and goes on with only some once they are many.
        """
        finished: list[UnitPartition] = []
        finished_seconds, weight = 0.0, 1
        units, boxes = start, start.boxes(self.chunks)
        seconds = self.costs.seconds(boxes)
        while len(boxes):
            if sampling and weight == 1 and len(boxes) >= _SAMPLED_FROM:
                weight, some = _SAMPLED_ONE_IN, _every_so_many(len(boxes))
                units, boxes, seconds = units.take(some), boxes.take(some), seconds[some]
                finished = [each.take(_every_so_many(len(each.sizes))) for each in finished]
            share = (finished_seconds + weight * seconds.sum()) / self.gridders
            forced = self._too_large(boxes)
            halve = (units.sizes > 1) & (forced | (seconds > 2 * self._min_unit_seconds(share)))
            if not halve.any():
                finished.append(units)
                break
            halves = self._best_halves(units.only(halve), _BALANCE)
            half_boxes = halves.boxes(self.chunks)
            half_seconds = self.costs.seconds(half_boxes)
            both = half_seconds[0::2] + half_seconds[1::2]
            worth = self._worth_halving(seconds[halve], both, share)
            halve[halve] = worth = worth | forced[halve]
            finished.append(units.only(~halve))
            finished_seconds += weight * seconds[~halve].sum()
            kept = worth.repeat(2)
            units, boxes = halves.only(kept), half_boxes.take(np.flatnonzero(kept))
            seconds = half_seconds[kept]
        return UnitPartition.joined(finished), weight

    def _too_large(self, units: UvBoundingBoxes) -> NDArray[np.bool_]:
        tiles = ((units.spans[:2] + 2 * MARGIN_CELLS) / TILE + 2).prod(axis=0)
        slabs = units.spans[SLAB] + 2 * (self.costs.layout.plane_slabs + MARGIN_SLABS)
        unsortable = (units.rows + units.points / 128) * tiles * slabs > MAX_TO_SORT
        return unsortable | (self.limits.overrun(units) > 1)

    def _min_unit_seconds(self, share: float) -> float:
        """Return the shortest seconds that a unit should last, so as not to overload the
        coordinator.

        Each unit adds `_SERIAL_SECONDS` to a pass, and the last one about its own length. On a vast
        cluster, none is cut shorter than makes their sum least.
        """
        crowd = self.gridders - UNHURRIED_GRIDDERS
        in_long_pass = min(share / _MAX_UNITS_PER_GRIDDER, _LONG_ENOUGH)
        unhurried = min(crowd / MAX_UNITS_PER_SECOND, share / 8)
        balanced = (share * max(crowd, 0) * _SERIAL_SECONDS) ** 0.5
        return max(SHORTEST_UNIT / self.costs.sets, in_long_pass, unhurried, balanced)

    def _worth_halving(self, seconds: Floats, halved: Floats, share: float) -> NDArray[np.bool_]:
        share = share if self.gridders > 1 else 1e9
        worth = seconds > share / UNITS_PER_GRIDDER
        sweeps = 2 if self.by_planes else 1
        for part, longest, price in _WORTH_HALVING:
            worth |= (seconds > min(part * share / sweeps, longest)) & (halved < price * seconds)
        return worth

    def _best_halves(self, units: UnitPartition, balance: float) -> UnitPartition:
        """Halve each unit, which must have two chunks or more, where that costs least."""
        count = len(units.sizes)
        sample = units.sampled(max(_MIN_TRIAL_CHUNKS, _TRIAL_CHUNKS // count))
        stands_for = units.sizes / sample.sizes
        batches = np.array_split(np.arange(count), -(-count // _UNITS_AT_ONCE))
        cuts = on_several_cores(
            lambda own: self._best_cuts(sample.take(own), stands_for[own], balance),
            batches,
            THREADS,
        )
        axes, places = (
            np.concatenate(each).repeat(units.sizes) for each in zip(*cuts, strict=True)
        )
        upper = np.empty(len(units.order), bool)
        for axis in range(_ARRIVAL + 1):
            own = np.flatnonzero(axes == axis)
            upper[own] = self._positions(units.order[own], axis) >= places[own]
        return units.halved(upper)

    def _positions(self, chunks: NDArray[np.uint32], axis: int) -> Floats:
        if axis == _ARRIVAL:
            return chunks.astype(float)
        bounds = self.chunks.bounds
        twice = bounds[AXES + axis].take(chunks).astype(float) - bounds[axis].take(chunks)
        # The bits of a float rise with its logarithm, and are the same on every processor.
        return (twice + 1).view(np.int64) * 2.0**-52 if axis == RADIUS else twice / 2

    def _best_cuts(
        self, sample: UnitPartition, stands_for: Floats, balance: float
    ) -> tuple[Indices, Floats]:
        """Choose an axis and a place on it for each unit, by sorting its chunks into bins.

        Bins are powers of two wide, so that cuts in direction fall on the edges that ingest made.
        """
        count, starts, owners = len(sample.sizes), sample.edges[:-1], sample.unit_of_each_chunk
        chunks = self.chunks.take(sample.order)
        shape = _ARRIVAL + 1, count, _BINS
        bounds = np.full((len(chunks.bounds), *shape), -np.inf)
        counts, places = np.zeros((len(chunks.counts), *shape)), np.empty(shape)
        for axis in range(_ARRIVAL + 1):
            positions = self._positions(sample.order, axis)
            low, high = (each.reduceat(positions, starts) for each in (np.minimum, np.maximum))
            width = np.ldexp(1.0, np.frexp(np.maximum(high - low, 1e-6) / (_BINS - 1))[1])
            first = np.floor(low / width)
            places[axis] = (first[:, None] + 1 + np.arange(_BINS)) * width[:, None]
            bins = (np.floor(positions / width[owners]) - first[owners]).astype(np.int64)
            bins = (owners * _BINS + bins).astype(np.uint16)
            order = np.argsort(bins, kind="stable")
            firsts = np.flatnonzero(np.diff(bins[order], prepend=-1))
            unit, place = np.divmod(bins[order[firsts]], _BINS)
            for out, values, reducer in (
                (bounds, chunks.bounds, np.maximum),
                (counts, chunks.counts, np.add),
            ):
                out[:, axis, unit, place] = reducer.reduceat(values.take(order, 1), firsts, axis=1)

        # A cut follows each bin that has chunks, but for the last of them.
        occupied = UvBoundingBoxes(bounds, counts).chunks > 0
        possible = occupied & (occupied.cumsum(axis=2) < occupied.sum(axis=2, keepdims=True))
        cuts = np.flatnonzero(possible)
        counts *= stands_for[:, None]
        halves = UvBoundingBoxes(
            _either_side(np.maximum, bounds, cuts), _either_side(np.add, counts, cuts)
        )
        # A half that is still too large will need more cuts, each with its price.
        excess = np.maximum(self.limits.overrun(halves), 1)
        seconds = (self.costs.seconds(halves) * excess**0.5).reshape(2, -1)
        scores = np.full(shape, np.inf)
        scores.flat[cuts] = seconds.sum(axis=0) + balance * seconds.max(axis=0)
        axes, bins = np.divmod(scores.swapaxes(0, 1).reshape(count, -1).argmin(axis=1), _BINS)
        return axes, places[axes, np.arange(count), bins]

    def _order_and_balance(self, units: UnitPartition) -> UnitPartition:
        """Put units in order, and halve those that would still be running when the rest had ended.

        The costliest go first, but plane by plane if facets cannot hold every plane's spectrum.
        """
        layout = self.costs.layout
        for rounds_left in range(_EVENING_ROUNDS, -1, -1):
            boxes = units.boxes(self.chunks)
            seconds = self.costs.seconds(boxes)
            ranks = np.lexsort((-seconds, sweep_ranks(layout, boxes) * self.by_planes))
            last = ranks[-self.gridders :]  # which are under way together, whatever their planes
            last[:] = last[np.argsort(-seconds[last], kind="stable")]
            units, seconds = units.take(ranks), seconds[ranks]
            allowed = min(_OVERRUN_SHARE * seconds.sum() / self.gridders, _OVERRUN_SECONDS)
            # Gridders are halfway through their units, on average, when another one begins.
            left = seconds[::-1].cumsum()[::-1] / self.gridders
            before = np.r_[0, seconds.cumsum()]
            recent = before[:-1] - before[np.maximum(np.arange(len(left)) - self.gridders, 0)]
            overrun = seconds - left - recent / self.gridders / 2
            late = (overrun > allowed) & (units.sizes > 1)
            late &= seconds * self.costs.sets > 2 * SHORTEST_UNIT
            if not (rounds_left and late.any()):
                break
            halves = self._best_halves(units.only(late), _LATE_BALANCE)
            both = self.costs.seconds(halves.boxes(self.chunks)).reshape(-1, 2)
            saved = np.minimum(overrun[late], seconds[late] - both.max(axis=1))
            price = (both.sum(axis=1) - seconds[late]) * late.sum() / self.gridders
            if self.gridders > UNHURRIED_GRIDDERS:  # so each pays for all the cuts that save more
                added = _BINDING_SECONDS * (1 + (-saved).argsort(kind="stable").argsort())
                slack = 2 * seconds.sum() / self.gridders - _BINDING_SECONDS * len(seconds)
                price += np.clip(added - slack, 0, added)
            late[late] = worth = price < saved
            units = UnitPartition.joined([units.only(~late), halves.only(worth.repeat(2))])
        return units


def _every_so_many(count: int) -> Indices:
    return np.arange(_SAMPLED_ONE_IN // 2, count, _SAMPLED_ONE_IN)


def _either_side(reducer: np.ufunc, bins: Floats, cuts: Indices) -> Floats:
    """Reduce the bins on each side of every candidate cut, given as [field, ..., bin].

    A cut is the flat index of the bin before it. Returns [field, 2 * cut].
    """
    below = reducer.accumulate(bins, axis=-1).reshape(len(bins), -1)
    above = reducer.accumulate(bins[..., ::-1], axis=-1)[..., ::-1].reshape(len(bins), -1)
    return np.hstack([below.take(cuts, axis=1), above.take(cuts + 1, axis=1)])
