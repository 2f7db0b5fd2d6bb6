"""What steps store besides the pixels that a quota counts. The store keeps room for that too."""

import math
from collections.abc import Iterable

from skyfacet.operations import MinorCycle
from skyfacet.operations.base import PIXEL_BYTES, Operation
from skyfacet.operations.shapes import Map, Rewrite
from skyfacet.science.deconvolution.minor_cycles import widest_box
from skyfacet.state.space.grants import BLOCK, unknown_padding
from skyfacet.transform import Layout


def padding_of(layout: Layout) -> float:
    """Return the share by which an image grows, when it is stored in whole tiles and blocks."""
    tile = math.ceil(PIXEL_BYTES * layout.facet_size**2 / BLOCK) * BLOCK
    return layout.facet_count * tile / (PIXEL_BYTES * layout.image.size**2) - 1


def padding_bytes(steps: Iterable[tuple[Operation, Layout, int]]) -> float:
    """Add up the padding of some steps, given each one's operation, layout and counted bytes.

    Cleaning also stores the middle of each PSF. A round's saved boxes and the list of sources
    depend on the sky, and count as the unknown padding of one model.
    """
    tiles, middles, model = 0.0, dict[str | None, int](), 0
    for operation, layout, size in steps:
        if not isinstance(operation, Map | Rewrite):
            tiles += size * padding_of(layout)
        if isinstance(operation, MinorCycle):
            side = widest_box(layout.facet_size, layout.image.size)
            planes = max(len(operation.band_edges), 1)
            middles[operation.inputs.get("psf")] = PIXEL_BYTES * side**2 * planes
            model = max(model, size)
    return tiles + sum(middles.values()) + unknown_padding(model)
