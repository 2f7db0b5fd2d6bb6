"""The towers and the lattice that the transform will make of a unit, foreseen from its region.

The transform cuts the box around a unit evenly into towers, keeps those that rows cross, and
shrinks each to its rows. So a unit has no more than its box would, and no more than its polar
region would. That region is a row of columns along the radial axis, each as tall as the wedge is
wide there, with a step at each sloping edge.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning.boxes import (
    DIRECTION,
    RADIUS,
    SLAB,
    SLOPE,
    Floats,
    UvBoundingBoxes,
    slope_across,
    steps_per_cell,
)
from skyfacet.transform._native import GROUP, TILE
from skyfacet.transform.lattices import node_spacing
from skyfacet.transform.layout import MARGIN_SLABS, Layout
from skyfacet.transform.rays import END_STEPS

# A unit whose rays pass a diagonal by more than this has a set of towers for each radial axis.
_ONE_AXIS_OVERHANG = 0.58
_ON_DIAGONAL = 1e-5
# A lattice's margins and the taps from it to cells cost about as much as so many nodes.
_NODES_ACROSS, _NODES_UP = 24, 14
_BATCH_MARGINS = 256, 256, 12  # cells and slabs that a batch costs, beyond those of its chunks


@dataclass(frozen=True)
class TowerEstimates:
    """The estimated number and size of each work unit's w-towers.

    The last axis of every array is the unit.
    """

    count: Floats
    planes: Floats  # that the towers at one place in (u, v) are in
    layers: Floats  # of one tower
    cells: Floats  # [(along, across), unit]: of one tower, with the kernel's reach
    orders: Floats  # [(along, across), unit], before rounding up to a fast size

    @property
    def area(self) -> Floats:
        """The cells of the uv plane that each unit's w-towers cover."""
        return self.count / self.planes * self.cells.prod(axis=0)


def plane_range(
    layout: Layout, boxes: UvBoundingBoxes
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the first and the last w-plane of each box."""
    first, last = (
        ((slabs - layout.low[SLAB]) // layout.plane_slabs).astype(np.int64)
        for slabs in (-boxes.bounds[SLAB], boxes.high[SLAB])
    )
    return first, last


def lattice_points(layout: Layout, boxes: UvBoundingBoxes) -> Floats:
    """Estimate the points of the lattices that all of each unit's rays would need."""
    low, high, spans = boxes.low, boxes.high, boxes.spans
    radius = (low[RADIUS] + high[RADIUS]) / 2 + END_STEPS
    across = spans[DIRECTION] * radius / node_spacing(layout.kernel)
    up = spans[SLOPE] * radius / node_spacing(layout.w_kernel)
    kinds = 1 + 2 * spans[DIRECTION]  # rays of each axis and each number of steps have their own
    density = steps_per_cell(layout, boxes.middles(DIRECTION), boxes.middles(SLOPE))
    along = density * spans[RADIUS] + 2 * END_STEPS + GROUP
    return (across + kinds * _NODES_ACROSS) * (up + _NODES_UP) * along


def are_sliced_in_w(
    chunks: UvBoundingBoxes, owners: NDArray[np.integer], units: int
) -> NDArray[np.bool_]:
    """Return which units' chunks overlap less in their slopes than in radius or in direction.

    So do those of single dumps, each of which is all but a plane. `owners` are the chunks' units.
    """
    counts = np.bincount(owners, minlength=units).clip(1)

    def mean(values: NDArray[np.floating]) -> Floats:
        return np.bincount(owners, values, units) / counts

    radius, spans, spreads = mean(chunks.middles(RADIUS)), chunks.spans, []
    for axis, margin in zip((RADIUS, DIRECTION, SLOPE), _BATCH_MARGINS, strict=True):
        middles, scale = chunks.middles(axis), 1 if axis == RADIUS else radius
        spread = mean((middles - mean(middles)[owners]) ** 2) ** 0.5
        spreads.append(spread * scale / (mean(spans[axis]) * scale + margin))
    return np.asarray(np.argmax(spreads, axis=0) == 2)


def estimate_towers(layout: Layout, boxes: UvBoundingBoxes) -> TowerEstimates:
    """Estimate the number and size of each work unit's w-towers."""
    return _estimate_towers(layout, boxes, 8 * (boxes.steps > 0), np.zeros(len(boxes)), 0)


def largest_towers(layout: Layout, boxes: UvBoundingBoxes) -> TowerEstimates:
    """Return upper bounds on the number of each unit's w-towers, and on the area of
    their images.
    """
    rays = boxes.may_have_rays
    steepest = np.maximum(-boxes.low[SLOPE], boxes.high[SLOPE])
    slabs = np.minimum(END_STEPS * steepest + 1, MARGIN_SLABS)
    return _estimate_towers(layout, boxes, END_STEPS * rays, slabs * rays, 1)


def _estimate_towers(
    layout: Layout,
    boxes: UvBoundingBoxes,
    margin_cells: NDArray[Any],
    margin_slabs: NDArray[Any],
    caution: int,
) -> TowerEstimates:
    """Estimate each unit's w-towers, with `caution` 0 for the expected and 1 for the worst case."""
    low, high, spans = boxes.low, boxes.high, boxes.spans
    extra = 2 * margin_cells + TILE * (1 + caution)
    sides = spans[:2] + extra
    counts = np.ceil(sides / layout.subgrid_cells)
    widths = sides / counts
    # The radial axis comes first, so that boxes and polar regions can be compared.
    along_v = np.rint(boxes.middles(DIRECTION) / 2) % 2 == 1
    widths = np.where(along_v, widths[::-1], widths)
    step = widths.max(axis=0) if caution else widths[0]

    ends = low[DIRECTION] + _ON_DIAGONAL, high[DIRECTION] - _ON_DIAGONAL
    diagonals = (np.rint(ends[1] / 2) - np.rint(ends[0] / 2)).clip(0)
    edge_slopes = slope_across(ends[0]), slope_across(ends[1])
    length = spans[RADIUS] + extra
    columns = length / widths[0] + (diagonals > 0) * (1 + caution) / 2
    radius = (low[RADIUS] + high[RADIUS]) / 2 + caution * step / 2
    height = spans[DIRECTION] * radius + extra * (1 + diagonals)
    height += step * ((edge_slopes[0] + edge_slopes[1]) / 2 + diagonals)
    in_column = height / widths[1] + (1 + caution) * (1 + diagonals)
    polar_area = np.maximum(length, (columns - 0.5) * widths[0]) * height

    # Two sets of towers overlap along the diagonals.
    overhang = 1 - np.minimum(*edge_slopes)
    two_sets = (diagonals > (overhang < _ONE_AXIS_OVERHANG)) & (margin_cells > 0)
    box_count, box_area = counts.prod(axis=0), sides.prod(axis=0)
    doubled = two_sets * np.minimum(1, diagonals * columns * (1 + 2 * caution) / box_count)
    count = np.minimum(columns * in_column, box_count * (1 + doubled))
    area = np.minimum(polar_area, box_area * (1 + doubled))
    cells = np.array([widths[0], np.minimum(area / (count * widths[0]), widths[1])])

    first, last = plane_range(layout, boxes)
    steepest = np.maximum(-low[SLOPE], high[SLOPE])
    slabs = spans[SLOPE] * (high[RADIUS] if caution else radius) + steepest * step + 1
    slabs = np.minimum(slabs, spans[SLAB] + 1)
    planes = np.minimum(last - first + 1, slabs / layout.plane_slabs + 1 + caution)
    middle = layout.plane_height(0) + first * layout.plane_slabs
    reach = np.maximum(high[SLAB] - middle, middle - low[SLAB]) + 0.5
    reach = np.minimum(reach, layout.plane_slabs / 2) + margin_slabs
    layers = (slabs + 2 * margin_slabs) / planes + layout.w_support + 2  # and whole vectors

    # Where rows are few, some towers have none, and the others shrink to those that they have.
    track = boxes.track_cells / np.maximum(boxes.rows, 1) + 2 * margin_cells
    crossed = 1 + track * (1 / widths.min(axis=0) + np.minimum(steepest, 1) / layout.plane_slabs)
    visits = np.minimum(boxes.rows * (crossed + 3 * caution), boxes.points + boxes.steps)
    count = count * planes
    if caution:
        fewer = np.minimum(1, visits / count)
        cells[1] = np.minimum(widths[1], cells[1] / np.maximum(fewer, 1e-9))
        count = count * fewer
    else:
        rows_each = visits / count + 1e-9
        occupied = -np.expm1(-rows_each)
        rows_each /= occupied
        cells *= np.minimum(1, (rows_each - 1) / (rows_each + 1) + (track / 2 + TILE) / cells)
        count = count * occupied
    half_depth = np.minimum((slabs if caution else slabs / planes) / 2 + margin_slabs + 0.5, reach)
    spread = layout.contribution_spread_cells(half_depth, reach - half_depth)
    orders = (cells + 2 * spread + 2) / layout.period
    return TowerEstimates(count, planes, layers, cells + layout.support - 1, orders)
