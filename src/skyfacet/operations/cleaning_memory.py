"""The facets and the memory of a step that cleans or restores."""

import math
from contextlib import suppress
from dataclasses import replace

from skyfacet.planning import memory
from skyfacet.planning.plan import Plan
from skyfacet.planning.request import TooLittleMemoryError, WorkerResources
from skyfacet.science.deconvolution.minor_cycles import LARGEST_CORE, MARGIN, widest_box
from skyfacet.transform.layout import FACET_QUANTA, Layout

MIN_FACET = 128
"""The fewest pixels along the side of a facet for cleaning, if the image has room for two."""

_LIBRARY_BYTES = 100 * memory.MIB  # radler and astropy
_BOX_PIXEL_BYTES = {False: 80, True: 270}  # by multiscale; radler's own are 44 and 235
_JOINED_PIXEL_BYTES = 32  # for each term and one more; 20 to 24 were measured


def for_cleaning(
    plan: Plan,
    resources: WorkerResources,
    multiscale: bool,
    largest_tile: int,
    planes: tuple[int, int] = (1, 1),
) -> Plan:
    """Adapt a pass's plan for a step that cleans or restores.

    The result's `slots` are the boxes that a worker may clean at once. `largest_tile` is in bytes.
    `planes` are the residual's sub-bands and the model's terms.
    """
    least = MIN_FACET if planes == (1, 1) else LARGEST_CORE
    means = plan, resources, multiscale, largest_tile, planes
    if plan.layout.image.size > LARGEST_CORE:  # whose margins would double the work in small boxes
        with suppress(TooLittleMemoryError):
            return _in_facets_of(LARGEST_CORE, *means)
    return _in_facets_of(least, *means)


def _in_facets_of(
    least: int,
    plan: Plan,
    resources: WorkerResources,
    multiscale: bool,
    largest_tile: int,
    planes: tuple[int, int],
) -> Plan:
    layout = _with_cleanable_facets(plan.layout, least)
    size, side = layout.image.size, layout.facet_size
    # A residual, a model and a mask with their margins; then a tile that is read, or the result.
    facet = 9 * min(size, side + 2 * MARGIN) ** 2 + max(largest_tile + 4 * side**2, 16 * side**2)
    facet += 8 * side**2  # the tiles of residual and model that are kept between steps
    widest, (bands, terms) = widest_box(side, size), planes
    box = _BOX_PIXEL_BYTES[multiscale] * widest**2
    if planes != (1, 1):
        facet += 4 * (bands + 2 * terms) * min(size, side + 2 * MARGIN) ** 2
        facet += 4 * (bands + terms) * side**2
    if bands > 1:  # a box is then padded for its FFTs, and each facet prepares the PSFs
        padded = (widest + min(widest, MARGIN)) ** 2
        facet += 8 * (bands + 1) * widest**2 + (4 * bands + 8) * padded
        box = _JOINED_PIXEL_BYTES * (terms + 1) * padded
    each = math.ceil(layout.facet_count / resources.facet_workers)
    fixed = memory.PROCESS_BYTES + _LIBRARY_BYTES + each * facet
    room = memory.SLACK * resources.facet_memory - fixed
    if room < box:
        wanted = math.ceil((fixed + box) / memory.SLACK / memory.MIB)
        raise TooLittleMemoryError(
            f"Cleaning this image needs more memory: give each facet worker at least {wanted:,} "
            "MiB, add nodes, or ask for a smaller image.",
            replace(resources, facet_memory=wanted * memory.MIB),
        )
    cores = math.ceil(resources.gridders / resources.facet_workers)
    slots = max(1, min(cores, int(room / 2 // box)))  # leaving room for a lost worker's facets
    overhead = _LIBRARY_BYTES + slots * box
    return replace(
        plan,
        layout=layout,
        slots=slots,
        shards_per_facet=1,
        term_copies=1,
        facet_bytes=facet,
        overhead_bytes=overhead,
        facet_worker_bytes=memory.facet_worker_bytes(
            layout.facet_count, resources, facet, overhead
        ),
    )


def _with_cleanable_facets(layout: Layout, least: int) -> Layout:
    """Return a layout whose facets are large enough to clean, with fewer of them if need be.

    Near the horizon the transform needs many small facets. One that is a few beams across is too
    small to measure the noise in, and its share of the iterations is too small to clean with.
    Joined cleaning transforms each box with its margin, so there small ones also waste much time.
    """
    size = layout.image.size
    side = max(size // least, 2) if size >= MIN_FACET else 1
    if layout.facets_per_axis <= side:
        return layout
    return replace(layout, facets_per_axis=side, quantum=math.ceil(size / (FACET_QUANTA * side)))
