"""Finding out whether a model has any flux in the part of the sky that some images share."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

from skyfacet.science.mosaic import SkyGrid
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import read_region
from skyfacet.store import Store
from skyfacet.workflows.mosaic import grid_of, tile_regions

_MARGIN = 4  # pixels, or about a beam, from which a source still shows in an image


def has_flux_in(store: Store, model: StoredImage, grids: Sequence[SkyGrid]) -> bool:
    """Return whether a component lies in all of these grids. Only the tiles there are read."""
    middle = model.geometry.size / 2
    for source in model.listed:
        about = SkyGrid(model.geometry, source.direction)
        if _any_in(grids, about, [middle], [middle], 2 * source.major):
            return True
    own = grid_of(model)
    outlines = [_widened(each, own) for each in grids]
    low = np.fmax.reduce([each[0] for each in outlines])
    high = np.fmin.reduce([each[1] for each in outlines])
    for index, (y, x) in tile_regions(model.geometry, model.tile).items():
        if (high < [y.start, x.start]).any() or (low > [y.stop, x.stop]).any():
            continue
        for plane in map(model.plane, model.term_planes):
            if plane.tiles[index]:
                rows, columns = read_region(store, plane, y, x).nonzero()
                if _any_in(grids, own, rows + y.start, columns + x.start):
                    return True
    return False


def _widened(grid: SkyGrid, other: SkyGrid) -> np.ndarray:
    """Return a grid's bounds in another, with its margin. They are NaN if it passes the horizon."""
    margin = 1 + _MARGIN * grid.geometry.pixel / other.geometry.pixel
    return grid.bounds_in(other) + np.array([[-margin], [margin]])


def _any_in(
    grids: Sequence[SkyGrid], own: SkyGrid, y: ArrayLike, x: ArrayLike, radius: float = 0.0
) -> bool:
    """Return whether any of these pixels of `own` comes within `radius` radians of every grid."""
    inside = np.ones(np.shape(y), bool)
    for grid in grids:
        margin = _MARGIN + radius / grid.geometry.pixel
        for places, side in zip(own.places_in(grid, y, x), grid.geometry.window, strict=True):
            inside &= (side.start - margin <= places) & (places < side.stop + margin)
    return bool(inside.any())
