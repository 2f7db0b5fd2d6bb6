"""Bundles: consecutive chunks that hold sub-bands of the same rows, and that no plan parts.

A refinement judges its noise by the scatter of the rows' sums. Sky that the model lacks is alike in
a row's sub-bands, so their sums must be joined before they are squared, and only a unit that has
them all can do that. A plan that refines therefore gives each bundle whole to one unit, and a
gridder joins sums within a bundle and nowhere else. No cluster changes the bundles.
"""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.neighbourhoods import are_small
from skyfacet.data.sky import ImageGeometry
from skyfacet.planning.groups import MIN_GROUPS, merged_footprints
from skyfacet.planning.request import ExtraPassWork

NO_BUNDLES = np.empty(0, np.uint32)


def find_bundles(
    image: ImageGeometry, footprints: NDArray[np.void], duties: ExtraPassWork
) -> NDArray[np.uint32]:
    """Return the first chunk of each chunk's bundle, given a whole table of `FOOTPRINT`.

    Each run of chunks with the same rows is halved until no piece is larger than a neighbourhood.
    A vast table has no bundles, since it is planned in groups that are each of many dumps.
    """
    if len(footprints) > MIN_GROUPS:
        return NO_BUNDLES
    # These bounds do not change with frequency, so chunks of the same rows share them.
    rows = np.column_stack([footprints[name] for name in ("directions", "slopes", "rows")])
    if duties.by_sub_band:
        rows = np.column_stack([rows, duties.kinds_of(footprints)])
    starts = np.flatnonzero(np.r_[True, (rows[1:] != rows[:-1]).any(axis=1)])
    planes = duties.unit_planes(footprints)
    while True:
        sizes = np.diff(starts, append=len(footprints))
        # Each sub-band of the image has subgrid images of its own, and a bundle reaches more.
        copies = np.minimum(sizes, planes.of_unit / planes.of_chunk)
        large = (sizes > 1) & ~are_small(merged_footprints(footprints, starts), image, copies)
        if not large.any():
            return starts.astype(np.uint32).repeat(sizes)
        starts = np.union1d(starts, (starts + sizes // 2)[large])


def bundles_of(chunks: NDArray[np.integer], bundles: NDArray[np.uint32]) -> NDArray[np.int64]:
    """Return the bundle of each of these chunks. One that `bundles` does not reach is alone."""
    found, listed = chunks.astype(np.int64), chunks < len(bundles)
    found[listed] = bundles[chunks[listed]]
    return found
