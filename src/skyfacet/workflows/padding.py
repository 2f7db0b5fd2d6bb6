"""What steps store besides the pixels that a quota counts. The store keeps room for that too."""

import math
from collections.abc import Iterable

from skyfacet.operations import MinorCycle
from skyfacet.operations.base import PIXEL_BYTES, Operation
from skyfacet.operations.shapes import Map, Rewrite
from skyfacet.state.images.middles import middle_bytes
from skyfacet.state.space.grants import BLOCK, unknown_padding
from skyfacet.transform import Layout


def padding_of(layout: Layout) -> float:
    """Return the share by which an image grows, when it is stored in whole tiles and blocks."""
    tile = math.ceil(PIXEL_BYTES * layout.facet_size**2 / BLOCK) * BLOCK
    return layout.facet_count * tile / (PIXEL_BYTES * layout.image.size**2) - 1


def padding_bytes(steps: Iterable[tuple[Operation, Layout, int]]) -> float:
    """Add up the padding of some steps, given each one's operation, layout and counted bytes.

    A large PSF's middle is also stored by itself. A round's saved boxes and the list of sources
    depend on the sky, and count as the unknown padding of one model.
    """
    extra, model = 0.0, 0
    for operation, layout, size in steps:
        if not isinstance(operation, Map | Rewrite):
            extra += size * padding_of(layout)
        if operation.LEAVES_MIDDLE:
            extra += operation.planes * middle_bytes(layout.facet_size, layout.image.size)
        if isinstance(operation, MinorCycle):
            model = max(model, size)
    return extra + unknown_padding(model)
