"""The regions of an image whose gains differ: each has the pixels nearest to one direction.

WSClean calls them facets. A unit is transformed once for each, and a facet masks its pixels.
"""

from functools import lru_cache
from itertools import pairwise, product

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.transform.layout import Faceting, Places

_PIXELS_AT_ONCE = 2**16
_CELLS = 16  # across an image, each of which is asked for its regions


def nearest(directions: Places, places: NDArray[np.float64]) -> NDArray[np.intp]:
    """Return the region of each of [..., (l, m)] places. A tie goes to the first."""
    return np.asarray(_squares(directions, places).argmin(axis=-1))


def regions_in(faceting: Faceting, facet: int) -> list[int]:
    """List the regions that may have pixels in a facet."""
    return np.flatnonzero(_reach(faceting)[facet]).tolist()


def regions_in_image(faceting: Faceting) -> list[int]:
    return np.flatnonzero(_reach(faceting).any(axis=0)).tolist()


def regions_near(image: ImageGeometry, directions: Places) -> list[int]:
    """List the regions that may have pixels in an image, however it is cut into facets."""
    edges = np.linspace(-0.5, 0.5, _CELLS + 1) * image.size * image.pixel
    return np.flatnonzero(_reach_between(tuple(edges.tolist()), directions).any(axis=0)).tolist()


def most_regions(faceting: Faceting) -> int:
    """Return the most that any one facet has. An image without directions is one region."""
    return int(_reach(faceting).sum(axis=1).max()) if faceting.directions else 1


@lru_cache(maxsize=2)  # a facet's sub-bands and terms ask in turn
def region_map(faceting: Faceting, facet: int) -> NDArray[np.uint8]:
    """Return the region of each of a facet's [y, x] pixels."""
    y, x = (np.arange(each.start, each.stop) for each in faceting.facet_region(facet))
    own, out = np.array(regions_in(faceting, facet)), np.empty((len(y), len(x)), np.uint8)
    l, m = np.transpose(faceting.directions)[:, own]
    across = (_cosines(faceting, x)[:, None] + l) ** 2  # l falls as x rises
    step = max(1, _PIXELS_AT_ONCE // max(len(x), 1))
    for rows in (slice(first, first + step) for first in range(0, len(y), step)):
        up = (_cosines(faceting, y[rows])[:, None] - m) ** 2
        out[rows] = own[(up[:, None] + across).argmin(axis=-1)]
    out.flags.writeable = False
    return out


def _reach(faceting: Faceting) -> NDArray[np.bool_]:
    """Return which regions may have pixels in each facet, as [facet, region]."""
    starts = np.arange(faceting.facets_per_axis + 1) * faceting.facet_size
    edges = _cosines(faceting, starts.clip(max=faceting.image.size) - 0.5)
    return _reach_between(tuple(edges.tolist()), faceting.directions)


@lru_cache(maxsize=64)
def _reach_between(edges: tuple[float, ...], directions: Places) -> NDArray[np.bool_]:
    """A facet has no pixels of a region if a rival is nearer to all of its corners.

    The rivals are the directions nearest to its corners, to its sides' middles, and to its own.
    """
    m, x = np.array(list(product(pairwise(edges), repeat=2))).swapaxes(0, 1)
    corners = np.stack([-x[:, [0, 0, 1, 1]], m[:, [0, 1, 1, 0]]], axis=-1)
    squares = _squares(directions, corners)  # [facet, corner, region]
    at_sides, at_middle = squares + np.roll(squares, 1, 1), squares.sum(axis=1, keepdims=True)
    rivals = np.hstack([squares, at_sides, at_middle]).argmin(axis=-1)
    theirs = np.take_along_axis(squares, rivals[:, None], axis=-1)
    return np.asarray(~(theirs[..., None, :] < squares[..., None]).all(axis=1).any(axis=-1))


def _cosines(faceting: Faceting, pixels: NDArray[np.number]) -> NDArray[np.float64]:
    return np.asarray((pixels - faceting.image.size / 2) * faceting.image.pixel)


def _squares(directions: Places, places: NDArray[np.float64]) -> NDArray[np.float64]:
    return np.asarray(((places[..., None, :] - directions) ** 2).sum(axis=-1))
