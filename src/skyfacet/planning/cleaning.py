"""The memory of a step that cleans or restores, on the facets of a pass's plan."""

import math
from dataclasses import replace

from skyfacet.errors import BadInputError
from skyfacet.planning import memory
from skyfacet.planning.plan import Plan
from skyfacet.planning.request import Resources
from skyfacet.science.minor_cycles import MARGIN, widest_box

_LIBRARY_BYTES = 100 * memory.MIB  # radler and astropy
_BOX_PIXEL_BYTES = {False: 80, True: 270}  # by multiscale; radler's own are 44 and 235


def for_cleaning(plan: Plan, resources: Resources, multiscale: bool, largest_tile: int) -> Plan:
    """Its `slots` are the boxes that a worker may clean at once. `largest_tile` is in bytes."""
    layout = plan.layout
    size, side = layout.image.size, layout.facet_size
    # A residual, a model and a mask with their margins; then a tile that is read, or the result.
    facet = 9 * min(size, side + 2 * MARGIN) ** 2 + max(largest_tile + 4 * side**2, 16 * side**2)
    facet += 8 * side**2  # the tiles of residual and model that are kept between steps
    box = _BOX_PIXEL_BYTES[multiscale] * widest_box(side, size) ** 2
    each = math.ceil(layout.facet_count / resources.facet_workers)
    fixed = memory.PROCESS_BYTES + _LIBRARY_BYTES + each * facet
    room = memory.SLACK * resources.facet_memory - fixed
    if room < box:
        wanted = math.ceil((fixed + box) / memory.SLACK / memory.MIB)
        raise BadInputError(
            f"Cleaning this image needs more memory: give each facet worker at least {wanted:,} "
            "MiB, add nodes, or ask for a smaller image."
        )
    cores = math.ceil(resources.gridders / resources.facet_workers)
    slots = max(1, min(cores, int(room / 2 // box)))  # leaving room for a lost worker's facets
    overhead = _LIBRARY_BYTES + slots * box
    return replace(
        plan,
        slots=slots,
        facet_bytes=facet,
        overhead_bytes=overhead,
        facet_worker_bytes=fixed + slots * box,
    )
