"""Finding out whether a model shows in the part of the sky that some images share."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import scipy
from numpy.typing import ArrayLike, NDArray

from skyfacet.data.sky import HALF_POWER, Direction
from skyfacet.science.mosaic import SkyGrid
from skyfacet.science.primary_beam import FAINTEST_BEAM, PrimaryBeam
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import read_region
from skyfacet.store import Store
from skyfacet.workflows.mosaic import grid_of, tile_regions

_FAINTEST = 0.01  # of a source's peak, below which it no longer shows
_REACH = math.sqrt(-math.log(_FAINTEST) / HALF_POWER)  # restoring beams, at which that is so
_TO_A_TENTH = 0.5**0.5  # of that reach, where a source has a tenth of its peak
_WIDTHS = 4.0, 64.0  # of the smoothing, in pixels: enough to still any drawing's ripples


@dataclass(frozen=True)
class Footprint:
    """The sky that an image holds, as far as any primary beam about `aim` reaches."""

    grid: SkyGrid
    primary_beam: PrimaryBeam | None = None
    aim: Direction = (0.0, 0.0)
    frequency: float = 0.0  # the lowest, at which the beam is widest

    def holds(self, own: SkyGrid, y: ArrayLike, x: ArrayLike, radius: float) -> NDArray[np.bool_]:
        """Return which of these pixels of `own` come within `radius` radians of it."""
        geometry, inside = self.grid.geometry, np.ones(np.shape(y), bool)
        margin = radius / geometry.pixel
        for places, side in zip(own.places_in(self.grid, y, x), geometry.window, strict=True):
            inside &= (side.start - margin <= places) & (places < side.stop + margin)
        if self.primary_beam:
            offsets = own.places_in(SkyGrid(geometry, self.aim), y, x) - geometry.size / 2
            m, west = offsets * geometry.pixel * (1 - margin / np.hypot(*offsets).clip(margin))
            inside &= self.primary_beam(-west, m, self.frequency) >= FAINTEST_BEAM
        return inside


def shows_in(store: Store, model: StoredImage, places: Sequence[Footprint], beam: float) -> bool:
    """Return whether a model shows where all of these meet. Only the tiles there are read.

    `beam` is the width in radians of the restoring beam with which it is seen.
    """
    if any(source_shows_in(e.direction, places, math.hypot(e.major, beam)) for e in model.listed):
        return True
    # Ripples may hide these from the check of the pixels, which is left to judge their far wings.
    for ra, dec, major in model.drawing.places if model.drawing else ():
        if source_shows_in((ra, dec), places, _TO_A_TENTH * math.hypot(major, beam)):
            return True
    pixel = model.geometry.pixel
    own, width = grid_of(model), float(np.clip(beam / pixel, *_WIDTHS))
    margin, halo = 1 + _REACH * max(beam / pixel - width, 0), math.ceil(4 * width)
    outlines = [each.grid.bounds_in(own) for each in places]  # NaN if they pass the horizon
    low = np.fmax.reduce([np.zeros(2), *(each[0] - margin for each in outlines)])
    high = np.fmin.reduce([np.full(2, np.inf), *(each[1] + margin + 2 for each in outlines)])
    for y, x in tile_regions(model.geometry, model.tile).values():
        first = np.maximum([y.start, x.start], low).astype(int)
        stop = np.minimum([y.stop, x.stop], high).astype(int)
        if (first >= stop).any():
            continue
        corner = np.maximum(first - halo, 0)
        wider, inner = (
            tuple(map(slice, *ends))
            for ends in ((corner, stop + halo), (first - corner, stop - corner))
        )
        for plane in map(model.plane, model.term_planes):
            if (pixels := read_region(store, plane, *wider)).any():
                rows, columns = _showing(pixels, width)[inner].nonzero()
                if _is_shared(places, own, rows + first[0], columns + first[1], margin * pixel):
                    return True
    return False


def source_shows_in(source: Direction, places: Sequence[Footprint], width: float) -> bool:
    """Likewise for one source, which is restored with so many radians between its half peaks."""
    about = SkyGrid(places[0].grid.geometry, source)
    middle = [about.geometry.size / 2]
    return _is_shared(places, about, middle, middle, _REACH * width)


def _is_shared(
    places: Sequence[Footprint], own: SkyGrid, y: ArrayLike, x: ArrayLike, radius: float
) -> bool:
    return bool(np.all([each.holds(own, y, x, radius) for each in places], axis=0).any())


def _showing(pixels: NDArray[np.floating], width: float) -> NDArray[np.bool_]:
    """Return where a model shows with a beam of so many pixels.

    A point between pixels is drawn with wide ripples. They cancel, since no baseline sees them.
    """
    sigma = width / math.sqrt(2 * HALF_POWER)
    gross = scipy.ndimage.gaussian_filter(np.abs(pixels), sigma, mode="constant")
    scipy.ndimage.maximum_filter(gross, 2 * math.ceil(1.5 * width) + 1, output=gross)
    net = scipy.ndimage.gaussian_filter(pixels, sigma, mode="constant")
    return np.asarray(np.abs(net, out=net) > _FAINTEST * gross)
