"""The memory of chunks, as far as it can be told before a layout has been chosen."""

from dataclasses import fields
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.planning import memory
from skyfacet.planning.boxes import MAX_SLABS, Floats, UvBoundingBoxes, chunk_boxes
from skyfacet.planning.faceting import SUPPORTS, candidate_facetings, with_support
from skyfacet.planning.request import PlanOptions, WorkerResources
from skyfacet.transform.layout import Faceting, Layout

_TRIAL_LAYOUTS = ((16, 33), (32, 65))  # tiles across a subgrid, and slabs in a plane


def estimated_bytes(
    found: NDArray[np.void], image: ImageGeometry, resources: WorkerResources
) -> tuple[Floats, Floats]:
    """Estimate the bytes of each footprint's subgrid images, and of its rows and samples.

    The images are those of the better of two modest layouts. The footprints may be overwritten.
    """
    faceting = _usual_faceting(image, resources)
    boxes = chunk_boxes(faceting, with_credible_depth(found, faceting))
    images = [trial_image_bytes(faceting, boxes, *each) for each in _TRIAL_LAYOUTS]
    return np.min(images, axis=0), memory.row_bytes(boxes) + memory.chunk_sample_bytes(boxes)


def with_credible_depth(found: NDArray[np.void], faceting: Faceting) -> NDArray[np.void]:
    """Clip footprints in place to the w that a layout can have. Rows beyond may be flagged."""
    deepest = 0.9 * MAX_SLABS / faceting.cells_per_wavelength[2]
    for side in ("low", "high"):
        found[side][:, 2] = found[side][:, 2].clip(-deepest, deepest)
    return found


def trial_image_bytes(faceting: Faceting, boxes: UvBoundingBoxes, tiles: int, slabs: int) -> Floats:
    """Return the bytes of each box's subgrid images, with subgrids and w-planes of these sizes."""
    high = faceting.grid_cells_across, faceting.grid_cells_across, MAX_SLABS
    shared = {each.name: getattr(faceting, each.name) for each in fields(Faceting)}
    layout = Layout(**shared, low=(0, 0, 0), high=high, subgrid_tiles=tiles, plane_slabs=slabs)
    return memory.image_bytes(layout, boxes)


@lru_cache(maxsize=8)
def _usual_faceting(image: ImageGeometry, resources: WorkerResources) -> Faceting:
    faceting = next(candidate_facetings(image, resources, PlanOptions()))
    return with_support(faceting, SUPPORTS[-1], PlanOptions().accuracy)
