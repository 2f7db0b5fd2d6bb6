"""The memory of chunks, as far as it can be told before a layout has been chosen."""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.planning import memory
from skyfacet.planning.boxes import MAX_SLABS, Floats, chunk_boxes
from skyfacet.planning.faceting import SUPPORTS, candidate_facetings, with_support
from skyfacet.planning.request import PlanOptions, WorkerResources
from skyfacet.transform.layout import Layout

_TRIAL_LAYOUTS = ((16, 33), (32, 65))  # tiles across a subgrid, and slabs in a plane


def estimated_bytes(
    found: NDArray[np.void], image: ImageGeometry, resources: WorkerResources
) -> tuple[Floats, Floats]:
    """Estimate the bytes of each footprint's subgrid images, and of its rows and samples.

    The images are those of the better of two modest layouts. The footprints may be overwritten.
    """
    faceting = next(candidate_facetings(image, resources, PlanOptions()))
    faceting = with_support(faceting, SUPPORTS[-1], PlanOptions().accuracy)
    deepest = 0.9 * MAX_SLABS / faceting.cells_per_wavelength[2]  # rows beyond may be flagged
    for side in ("low", "high"):
        found[side][:, 2] = found[side][:, 2].clip(-deepest, deepest)
    boxes, across = chunk_boxes(faceting, found), faceting.grid_cells_across
    grid = {**vars(faceting), "low": (0, 0, 0), "high": (across, across, MAX_SLABS)}
    images = [
        memory.image_bytes(Layout(**grid, subgrid_tiles=tiles, plane_slabs=slabs), boxes)
        for tiles, slabs in _TRIAL_LAYOUTS
    ]
    return np.min(images, axis=0), memory.row_bytes(boxes) + memory.chunk_sample_bytes(boxes)
