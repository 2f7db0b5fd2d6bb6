"""Cut an observation into units: whole chunks that lie together and cost about the same."""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning import costs, memory
from skyfacet.planning.boxes import Boxes
from skyfacet.transform.layout import Layout

LONGEST_UNIT = 40.0  # seconds
SHORTEST_UNIT = 0.15
UNITS_PER_GRIDDER = 2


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
    """A k-d tree over the chunks, grown a level at a time until every leaf is a good unit."""

    def __init__(self, layout: Layout, chunks: Boxes) -> None:
        self._layout, self._chunks = layout, chunks
        self._weights = costs.sample_seconds(chunks).astype(np.float32)
        # A side is long if it is long against what a cut across it adds to both halves.
        margin = 2 * float(layout.bleed(0))
        self._scale = np.array([1, 1, min(margin / 16, 8)])

    def cut(self, gridders: int, limits: Limits) -> Units:
        """Units in the order to hand them out, with small ones last so that all end together."""
        units = self._units(np.arange(len(self._chunks), dtype=np.uint32), np.zeros(1, np.int64))
        while True:
            seconds = costs.unit_seconds(self._layout, units.boxes)
            share = seconds.sum() / (gridders * UNITS_PER_GRIDDER) if gridders > 1 else np.inf
            too_large = (
                (seconds > np.clip(share, SHORTEST_UNIT, LONGEST_UNIT))
                | (memory.track_bytes(units.boxes) > limits.track_bytes)
                | (memory.image_bytes(self._layout, units.boxes) > limits.image_bytes)
            ) & (units.sizes > 1)
            if not too_large.any():
                break
            units = self._halve(units, too_large)
        units = self._in_order(units)
        for _ in range(2 if gridders > 1 else 0):
            seconds = costs.unit_seconds(self._layout, units.boxes)
            last = np.arange(len(seconds)) >= len(seconds) - gridders
            worth = seconds > max(2 * SHORTEST_UNIT, seconds.sum() / gridders / 20)
            units = self._in_order(self._halve(units, last & worth & (units.sizes > 1)))
        return units

    def _units(self, order: NDArray[np.uint32], starts: NDArray[np.int64]) -> Units:
        return Units(order, starts, self._chunks.merged(order, starts))

    def _halve(self, units: Units, chosen: NDArray[np.bool_]) -> Units:
        order, cuts = units.order.copy(), []
        axes = np.argmax(units.boxes.sides * self._scale[:, None], axis=0)
        for start, size, axis in zip(
            units.starts[chosen], units.sizes[chosen], axes[chosen], strict=True
        ):
            members = order[start : start + size]
            middles = self._chunks.low[axis].take(members) + self._chunks.high[axis].take(members)
            members[:] = members[np.argsort(middles)]
            weight = np.cumsum(self._weights.take(members), dtype=np.float64)
            cuts.append(start + min(np.searchsorted(weight, weight[-1] / 2) + 1, size - 1))
        return self._units(order, np.union1d(units.starts, np.array(cuts, np.int64)))

    def _in_order(self, units: Units) -> Units:
        """Plane by plane, so that facets need few spectra at once, and the costliest first."""
        first, last = costs.plane_range(self._layout, units.boxes)
        ranks = np.lexsort((-costs.unit_seconds(self._layout, units.boxes), first + last))
        members = [units.order[a:b] for a, b in pairwise([*units.starts, len(units.order)])]
        sizes = units.sizes[ranks]
        order = np.concatenate([members[rank] for rank in ranks])
        return Units(order, np.cumsum(sizes) - sizes, units.boxes.take(ranks))
