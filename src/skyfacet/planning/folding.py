"""The order in which units sweep the w-planes, and how often facets must then transform one.

A facet keeps a few planes' spectra, and gives up the one that it used longest ago. Transforming a
plane on all facets can take longer than a unit does, so a pass must seldom come back to one.
"""

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning import shapes
from skyfacet.planning.boxes import SLAB, UvBoundingBoxes
from skyfacet.transform.layout import Layout


def sweep_ranks(layout: Layout, units: UvBoundingBoxes) -> NDArray[np.int64]:
    """Rank units for a sweep towards w = 0 from below and then from above, to end where data are
    dense.
    """
    middles = np.add(*shapes.plane_range(layout, units))
    is_above = middles > 2 * (-layout.low[SLAB] // layout.plane_slabs)
    return np.where(is_above, 4 * layout.plane_count - middles, middles)


def plane_visits(
    layout: Layout, units: UvBoundingBoxes, at_once: float, by_planes: bool
) -> NDArray[np.float64]:
    """Count the units that visit each w-plane, in each stretch of `at_once` that run together.

    Returns [stretch, plane], with each stretch's most visited planes first.
    """
    first, last = shapes.plane_range(layout, units)
    places = np.zeros(len(units), int)
    if by_planes:
        places[np.argsort(sweep_ranks(layout, units), kind="stable")] = range(len(units))
    stretches, width = (places // max(at_once, 1)).astype(int), layout.plane_count + 1
    size = (int(stretches.max()) + 1) * width
    starts, stops = (np.bincount(stretches * width + e, minlength=size) for e in (first, last + 1))
    return -np.sort(-(starts - stops).reshape(-1, width).cumsum(axis=1)[:, :-1]).astype(float)


def refolds(visits: NDArray[np.float64], slots: int) -> float:
    """Estimate how many of `plane_visits` find their plane gone, if a facet holds so many.

    At best it keeps the most visited ones. But each visit to another also drives one of those out.
    """
    rare, live = visits[:, slots:].sum(axis=1), np.count_nonzero(visits, axis=1)
    return float(np.minimum(2 * rare, visits.sum(axis=1) * (1 - slots / live).clip(0)).sum())
