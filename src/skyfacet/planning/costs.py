"""Estimated core-seconds and bytes of exchange, for choosing a layout and cutting equal units.

The constants were fitted to units that eight AVX-512 cores gridded side by side.
Only their ratios shape a plan.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning.boxes import Boxes, Floats
from skyfacet.transform._native import GROUP, TILE
from skyfacet.transform.layout import PADDED_QUANTA, Layout

VISIBILITY = 11e-9  # read, checksum and weigh
SAMPLE = 55e-9  # for each that the planner's bound allows, which is about 1.1 for each real one
TAP = 0.6e-9  # for each cell of u and v that a sample touches
RUN = 25e-9
FFT_POINT = 2.3e-9  # of a layer along one axis, with the copies on either side
FOLD_POINT = 12e-9  # of a facet, likewise
REACHED_CELL = 7e-9  # of a layer
LAYER = 3e-6
SCREEN_POINT = 20e-9
FRESH_BYTE = 1e-9  # of scratch, which each gridder faults in once in a pass
EXCHANGED_BIN = 90e-9  # two FFTs, the wire and the sum
CONTRIBUTION = 80e-6

# The cells of layers for which one sample of a track accounts, in a tower that is nearly empty.
_CELLS_REACHED = 20
_CELLS_TRANSFORMED = 3000


@dataclass(frozen=True)
class Towers:
    """The towers that would fill each box, if none of it were empty."""

    per_plane: Floats
    planes: Floats
    layers: Floats  # over all planes
    cells: Floats  # [(u, v), box]: across one tower
    orders: Floats  # [(u, v), box], before rounding up to a fast size

    @property
    def count(self) -> Floats:
        return self.per_plane * self.planes


def plane_range(layout: Layout, boxes: Boxes) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
    """The first and last plane of each box."""
    first, last = (
        (end[2] - layout.low[2]) // layout.plane_slabs for end in (boxes.low, boxes.high)
    )
    return first, last


def towers(layout: Layout, boxes: Boxes) -> Towers:
    tiles = boxes.high[:2] // TILE - boxes.low[:2] // TILE + 1
    subgrids = np.ceil(tiles / layout.subgrid_tiles)
    cells = np.ceil(tiles / subgrids) * TILE
    first, last = plane_range(layout, boxes)
    height = layout.plane_height(0) + first * layout.plane_slabs
    reach = np.maximum(boxes.high[2] - height, height - boxes.low[2]) + 0.5
    reach = np.minimum(reach, layout.plane_slabs / 2)
    orders = (cells + 2 * layout.bleed(reach) + 2) / layout.period
    planes = last - first + 1.0
    layers = boxes.sides[2] + 1.25 * GROUP * planes  # the kernel's, and whole vectors
    return Towers(subgrids.prod(axis=0), planes, layers, cells + layout.support - 1, orders)


def sample_seconds(layout: Layout, boxes: Boxes) -> Floats:
    sample = SAMPLE + TAP * layout.support**2
    return (boxes.visibilities * VISIBILITY + boxes.samples * sample + boxes.runs * RUN).astype(
        float
    )


def tower_seconds(layout: Layout, boxes: Boxes) -> Floats:
    found = towers(layout, boxes)
    orders = found.orders + 0.5
    lengths, points = orders * layout.period, orders * layout.covered_quanta
    cells = found.cells.prod(axis=0)
    density = boxes.samples / (found.per_plane * found.layers * cells)
    reached, transformed = (-np.expm1(-density * n) for n in (_CELLS_REACHED, _CELLS_TRANSFORMED))
    fft_points = found.cells[0] * lengths[1] + points[1] * lengths[0]
    layer = transformed * (fft_points * FFT_POINT + LAYER) + reached * cells * REACHED_CELL
    contribution = PADDED_QUANTA**2 * orders.prod(axis=0) * EXCHANGED_BIN + CONTRIBUTION
    tower = points.prod(axis=0) * SCREEN_POINT + layout.facet_count * contribution
    return found.per_plane * found.layers * layer + np.minimum(found.count, boxes.runs) * tower


def unit_seconds(layout: Layout, units: Boxes) -> Floats:
    return sample_seconds(layout, units) + tower_seconds(layout, units)


def fold_seconds(layout: Layout) -> float:
    """Of one plane, on all the facets."""
    rows, _ = layout.spectrum_shape
    points = (rows + layout.facet_size) * layout.padded_size
    return layout.facet_count * (points * FOLD_POINT + layout.facet_size**2 * SCREEN_POINT)


def exchange_bytes(layout: Layout, units: Boxes) -> float:
    found = towers(layout, units)
    bins = PADDED_QUANTA**2 * (found.orders + 0.5).prod(axis=0)
    return float(16 * layout.facet_count * (np.minimum(found.count, units.runs) * bins).sum())
