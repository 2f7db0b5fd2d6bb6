"""The bins of a subgrid that its samples reach in each facet.

At a height t above its plane, the w term is a phase t z(X, Y). Across one facet that is nearly a
ramp, which moves a sample by t dz/dX along u. A subgrid has room for the steepest ramp of the image
in either direction, as `Layout.contribution_spread_cells` says. One facet has only its own.

The other bins meet only the window's sidelobes. They cannot be left out, since a corner magnifies
those too, but a few bits are enough for them.
"""

import math

from skyfacet.transform import Layout, Subgrid
from skyfacet.transform.layout import FourierBinRange

Box = tuple[int, int, int, int]
"""The first row and the row after the last, and the same for columns, of which a bin has two."""

_SPARE_BINS = 4

_SIDELOBES_BELOW_EDGE = 3
"""All the sidelobes together are at least so far below the window's last value. It was measured."""


class ReachedBins:
    """The geometry of one layout's facets."""

    def __init__(self, layout: Layout) -> None:
        self._across, self._half_depth = layout.facets_per_axis, layout.w_support / 2
        self.slack = _SIDELOBES_BELOW_EDGE / float(layout.facet_window(1)[0])
        """By how many times a bin outside the box may err by more than one inside it."""
        self._bins_per_cell = layout.padded_quanta / layout.period
        flat = float(layout.contribution_spread_cells(-self._half_depth))  # with no w term
        self._spread = flat + _SPARE_BINS / self._bins_per_cell
        steepest, farthest = layout.uv_spread_per_w_layer, layout.max_direction_cosine
        least_n, margin = math.sqrt(1 - 2 * farthest**2), layout.margin_quanta * layout.quantum
        self._ramps: list[tuple[float, float]] = []
        """The least and the greatest cells for each layer, in each row or column of facets."""
        for place in range(self._across):
            first = place * layout.facet_size - margin - layout.image.size / 2
            cosines = (each * layout.image.pixel for each in (first, first + layout.padded_size))
            ramps = [steepest * each / farthest * n for each in cosines for n in (least_n, 1)]
            self._ramps.append((min(ramps), max(ramps)))

    def box(self, subgrid: Subgrid, facet: int) -> Box:
        """Return the part of a facet's [ky, kx] contribution that a subgrid's samples reach."""
        if not subgrid.extent:
            return 0, subgrid.y.bins, 0, 2 * subgrid.x.bins
        (row, column), extent = divmod(facet, self._across), subgrid.extent
        heights = extent[4] - self._half_depth, extent[5] + self._half_depth
        top, bottom = self._along(subgrid.y, extent[0], extent[1], heights, row)
        left, right = self._along(subgrid.x, extent[2], extent[3], heights, column)
        return top, bottom, 2 * left, 2 * right

    def _along(
        self,
        band: FourierBinRange,
        low: float,
        high: float,
        heights: tuple[float, float],
        place: int,
    ) -> tuple[int, int]:
        moves = [height * ramp for height in heights for ramp in self._ramps[place]]
        first = math.floor((low + min(moves) - self._spread) * self._bins_per_cell)
        last = math.ceil((high + max(moves) + self._spread) * self._bins_per_cell)
        return max(first - band.first_bin, 0), min(last + 1 - band.first_bin, band.bins)
