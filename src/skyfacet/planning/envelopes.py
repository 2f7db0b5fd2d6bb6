"""Envelopes: what the plan for a few made-up chunks shows that a gridder can hold.

A long table that does not fit is cut again, so that no chunk or group exceeds an envelope. Any
chunk can be cut down to neighbourhoods. So if their envelope fits, every table has a plan, and one
can be accepted of which only a sample has been seen.
"""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import FOOTPRINT
from skyfacet.data.neighbourhoods import largest_neighbourhoods
from skyfacet.data.sky import ImageGeometry
from skyfacet.planning import memory
from skyfacet.planning.boxes import chunk_boxes
from skyfacet.planning.estimates import with_credible_depth
from skyfacet.planning.gridder_memory import GridderMemory
from skyfacet.planning.groups import ChunkGroups
from skyfacet.planning.plan import Plan
from skyfacet.planning.request import ExtraPassWork, PlanOptions, WorkerResources

_DRAWN = 4096
_SHARES_KEPT = 1.0, 0.997, 0.99, 0.97, 0.9, 0.7, 0.4

_SHIFTS = np.arange(0, 128, 5)  # slabs, since a chunk may lie anywhere among the w-planes


class Envelope:
    """The limits on the units of a plan that fits, which was made for these `groups`."""

    def __init__(
        self, plan: Plan, groups: ChunkGroups, resources: WorkerResources, options: PlanOptions
    ) -> None:
        layout, self.plan, self._samples = plan.layout, plan, groups.largest.samples
        boxes = chunk_boxes(layout, groups.footprints, groups.sizes, plan.band_edges)
        self.limits = GridderMemory(layout, groups, boxes, boxes, resources, options).limits(layout)
        self.sample_bytes = float(memory.chunk_sample_bytes(boxes, self._samples).max())

    def exceeded_by(
        self, found: NDArray[np.void], sizes: NDArray[np.integer] | None = None
    ) -> NDArray[np.bool_]:
        """Return which footprints, each of so many chunks, could not be a unit of that plan."""
        layout, edges = self.plan.layout, self.plan.band_edges
        boxes = chunk_boxes(layout, with_credible_depth(found.copy(), layout), sizes, edges)
        is_dense = memory.chunk_sample_bytes(boxes, self._samples) > self.sample_bytes
        return (is_dense & (boxes.chunks == 1)) | (self.limits.overrun(boxes) > 1)


def worst_chunks(
    image: ImageGeometry, like: ChunkGroups, duties: ExtraPassWork, size: float
) -> ChunkGroups:
    """Make up chunks of `size` times the largest neighbourhoods, with channels `like` real ones.

    Two single samples in the grid's corners make the facets hold all of it.
    """
    edge, corners = 0.4999 / image.pixel, np.zeros(2, FOOTPRINT)
    corners["low"] = corners["high"] = [[-edge, -edge, 0], [edge, edge, 0]]
    corners["rows"] = corners["channels"] = 1
    shapes = np.tile(largest_neighbourhoods(image, like.largest.channels, size), (len(_SHIFTS), 1))
    for side in ("low", "high"):
        shapes[side][..., 2] += _SHIFTS[:, None] / 2 / image.max_abs_n_minus_one
    made = np.r_[shapes.ravel(), corners]
    made["hertz"] = like.footprints["hertz"][np.diff(duties.sub_bands_of(like.footprints)).argmax()]
    numbers, largest = np.arange(len(made), dtype=np.uint32), like.largest.including(made)
    return ChunkGroups(made, np.ones(len(made), np.uint8), numbers, like.visibilities, largest)
