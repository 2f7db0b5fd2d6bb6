"""Whether pointings' Q or U can be averaged, although each measures angles from its own north."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.admission.workflows.model_cover import Footprint
from skyfacet.data.parallactic import change_of_north
from skyfacet.data.sky import Direction, separation
from skyfacet.errors import BadInputError
from skyfacet.science.mosaic import SkyGrid

_MOST_LOST = 0.006  # of the polarised flux, as the guide allows in overlaps
_PLACES = 17  # along each side of a pointing, at which the loss is worked out


class PolarisedPointing(NamedTuple):
    run: str
    north: Direction
    footprint: Footprint


def require_alike_norths(pointings: Sequence[PolarisedPointing]) -> None:
    """Refuse pointings whose mean would lose polarised flux. Q or U alone cannot be turned."""
    for own in pointings:
        grid = own.footprint.grid
        near = [each for each in pointings if _may_overlap(grid, each.footprint.grid)]
        turns = np.exp([2j * change_of_north(each.north, own.north) for each in near])
        if turns.real.min() > 1 - _MOST_LOST:
            continue
        weights = np.array([_weights(each.footprint, grid) for each in near])
        weights = weights[:, weights.any(axis=0)]
        lost = 1 - (abs(turns @ weights) / weights.sum(axis=0)).min(initial=1)
        if lost > _MOST_LOST:
            raise BadInputError(
                f"Run {own.run} and its neighbours measure angles from such different norths that "
                f"{lost:.1%} of the polarised flux would be lost: image them all with --parang "
                "and one --centre, from data that CASA has not turned already."
            )


def _may_overlap(one: SkyGrid, other: SkyGrid) -> bool:
    sines = (each.geometry.size * each.geometry.pixel / math.sqrt(2) for each in (one, other))
    return separation(one.centre, other.centre) < sum(math.asin(min(each, 1)) for each in sines)


def _weights(footprint: Footprint, grid: SkyGrid) -> NDArray[np.float64]:
    """Return a pointing's weights at places all over a grid, if all have the same noise."""
    sides = (np.linspace(each.start, each.stop - 1, _PLACES) for each in grid.geometry.window)
    y, x = (each.ravel() for each in np.meshgrid(*sides))
    inside, geometry = footprint.holds(grid, y, x, grid.geometry.pixel / 2), grid.geometry
    if not footprint.primary_beam:
        return inside.astype(float)
    offsets = grid.places_in(SkyGrid(geometry, footprint.aim), y, x) - geometry.size / 2
    m, west = offsets * geometry.pixel
    return np.where(inside, footprint.primary_beam(-west, m, footprint.frequency) ** 2, 0.0)
