"""Sub-bands for a vast pass, whose edges lie between the blocks of channels that ingest made.

A unit that mixes sub-bands has subgrid images and a geometry for each, and one more for the model.
That suits a small pass, which joins a row's blocks into one ray. In a vast one it leaves no memory
for the data. There each unit has the chunks of one sub-band, and so no chunk should lie in two.
See journal/units-of-one-sub-band.md.
"""

from collections.abc import Iterable, Sequence
from itertools import pairwise

import numpy as np

from skyfacet.data.contents import Window
from skyfacet.data.neighbourhoods import VAST_IMAGE
from skyfacet.data.ordering import channel_blocks
from skyfacet.data.sky import ImageGeometry
from skyfacet.planning.groups import MIN_GROUPS


def is_vast(chunks: float, image: ImageGeometry) -> bool:
    """Return whether a pass over so many chunks should keep its sub-bands in different units.

    No cluster changes this, since the sub-bands' edges depend on it.
    """
    return chunks > MIN_GROUPS or image.size >= VAST_IMAGE


def between_blocks(
    edges: Sequence[float], windows: Iterable[Window], channels: Iterable[float]
) -> tuple[float, ...]:
    """Move each inner edge to the nearest gap between blocks of channels, if there is one nearby.

    An edge moves across fewer than half of a sub-band's channels, so that none is left empty.

    Args:
        edges: Of sub-bands with nearly equal numbers of channels, in Hz, ascending.
        windows: All those of the data.
        channels: The frequencies that are selected, in Hz.
    """
    selected = np.unique(list(channels))
    is_gap = np.ones(len(selected), bool)  # just below each channel
    for window in windows:
        frequencies = np.array(window.frequencies)
        for block in (frequencies[each] for each in channel_blocks(frequencies)):
            first, stop = selected.searchsorted([block.min(), np.nextafter(block.max(), np.inf)])
            is_gap[first + 1 : stop] = False
    gaps, moved = np.flatnonzero(is_gap), list(edges)
    widths = np.diff(places := [0, *selected.searchsorted(edges[1:-1]), len(selected)])
    for number, (below, above) in enumerate(pairwise(widths), 1):
        nearest = gaps[np.abs(gaps - places[number]).argmin()]
        if -below < 2 * (nearest - places[number]) < above:
            moved[number] = float(selected[nearest - 1] + selected[nearest]) / 2
    return tuple(moved)
