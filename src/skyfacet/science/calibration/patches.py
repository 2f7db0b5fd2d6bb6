"""The bright sources of a model image, as a few points each, so that a direct sum can predict them.

A source stays in the model, and the points only carry the effect of its own gains. So they need
match it to no better than a fraction of a percent.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
import scipy
from numpy.polynomial import Polynomial
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration import BRIGHT_PREFIX, SkyCircle, Span
from skyfacet.science.calibration.chain import Floats
from skyfacet.science.calibration.directions import Direction, PointSource, unused_name

REACH = 8
"""A patch is this many pixels to each side of its middle, which holds a point between pixels.
Patches may overlap, but none has its middle within another."""

MAX_PATCHES = 8
"""The most patches that share the gains of one direction."""

_MAX_SURROUNDINGS = 0.15  # of a patch's flux: with more around it, it is part of a larger source
_NEIGHBOURING = 24  # pixels: short baselines cannot tell closer sources apart, so they share gains
_FAINTEST_IN_REGION = 0.02  # of the region's brightest patch
_MAX_POINTS = 6
_TOLERANCE = 0.01  # of the norm of a patch
_SMOOTHING = 1.2  # pixels: a model means nothing on finer scales, which no baseline sees
_MAX_TRIALS = 12
_PIXELS_TO_SEARCH = 20_000

Place = tuple[int, int]
Reader = Callable[[Place, int], Floats]
"""A function that reads the model within some reach of a (y, x), as [1 + term, y, x]. The first
plane is the whole band's."""


class Patch(NamedTuple):
    """A patch of the model that might be given gains of its own."""

    flux: float  # Jy
    place: Place
    points: tuple[PointSource, ...]
    region: str = ""  # the name of the user's region that it lies in

    def scaled(self, factor: float) -> "Patch":
        points = (each.scaled(factor) for each in self.points)
        return self._replace(flux=factor * self.flux, points=tuple(points))


class PatchFitter:
    """A fitter of point sources to patches of one model.

    Args:
        image: The model's pixels.
        read: Reads them.
        band: That of the gains, in Hz.
        reference: The frequency of the model's terms, in Hz.
        taken: The middles of the patches that have gains already. A pixel belongs to the nearest.
    """

    def __init__(
        self, image: ImageGeometry, read: Reader, band: Span, reference: float, taken: list[Place]
    ) -> None:
        self._image, self._read, self._taken = image, read, taken
        self._offset = Polynomial([sum(band) / 2 / reference - 1, np.ptp(band) / 2 / reference])

    def fit(self, place: Place, region: str = "", brightest: float = 0.0) -> Patch:
        """Fit one patch. The fainter it is than the `brightest` source, the fewer its points."""
        planes, pixels = self._read(place, REACH), np.indices((2 * REACH + 1,) * 2).T - REACH
        for other in self._taken:
            nearer = ((pixels + place - other) ** 2).sum(axis=-1) - (pixels**2).sum(axis=-1)
            planes *= (nearer.T > 0) | ((nearer.T == 0) & (place <= other))
        flux = float(planes[0].sum())
        offsets, fluxes = _fit_points(
            planes, _TOLERANCE * np.clip(brightest / (abs(flux) or 1), 1, 30)
        )
        points = tuple(
            PointSource(
                *cosines_of(self._image, place[0] + float(y), place[1] + float(x)),
                tuple(np.array(Polynomial(terms)(self._offset).coef, float).tolist()),
            )
            for (y, x), terms in zip(offsets, fluxes[:, 1:], strict=True)
        )
        return Patch(flux, place, points, region)

    def brightest(self, pixels: NDArray, corner: Place, count: int) -> list[Patch]:
        """Fit the brightest compact sources in some [y, x] pixels, except those that are taken."""
        found = []
        for place in _peaks(pixels, corner, 3 * count, self._taken, lambda y, x: True):
            around = self._read(place, 2 * REACH)[0]
            flux = around[REACH:-REACH, REACH:-REACH].sum()
            around[REACH:-REACH, REACH:-REACH] = 0
            y, x = np.unravel_index(around.argmax(), around.shape)
            around[max(y - 2, 0) : y + 3, max(x - 2, 0) : x + 3] = 0  # it may be another point
            if abs(around.sum()) < _MAX_SURROUNDINGS * flux:
                found.append((-flux, place))
        return [self.fit(place) for _, place in sorted(found)[:count]]

    def in_region(self, pixels: NDArray, corner: Place, region: SkyCircle) -> list[Patch]:
        """Fit the brightest sources of a region that lie in some [y, x] pixels."""

        def within(y: NDArray, x: NDArray) -> NDArray[np.bool_]:
            l, m = cosines_of(self._image, y, x)
            return np.hypot(l - region.l, m - region.m) <= max(region.radius, 2 * self._image.pixel)

        places = _peaks(pixels, corner, MAX_PATCHES, (), within)
        return [self.fit(place, region.name) for place in places]


def cosines_of(image: ImageGeometry, y: Any, x: Any) -> tuple[Any, Any]:
    """Return the (l, m) of pixels, which need not be whole numbers."""
    return (image.size / 2 - x) * image.pixel, (y - image.size / 2) * image.pixel


def with_new_directions(
    known: Sequence[Direction],
    patches: list[Patch],
    wanted: int,
    faintest: float,
    dominant: float,
    image: ImageGeometry,
) -> list[Direction]:
    """Return the known directions, and then new ones, from the patches that all the facets offer.

    A source that is close to a brighter one joins its direction.

    Args:
        known: The directions that there are already.
        patches: Those in regions, and the brightest.
        wanted: How many directions there should be that no region names.
        faintest: The least flux of those, in Jy.
        dominant: The flux in Jy above which a source rules the common gains. It gets none of its
            own unless another direction does, as they could only absorb the sky that is unmodelled.
        image: The model's pixels.
    """
    directions, brightest = {each.name: each for each in known}, dict[str, float]()
    for patch in sorted(patches, key=lambda each: (not each.region, -each.flux, each.place)):
        automatic = [each for each in directions.values() if each.is_automatic]
        near = (d.name for d in automatic if math.dist(d.patches[0], patch.place) <= _NEIGHBOURING)
        name = patch.region or next(near, None) or unused_name(BRIGHT_PREFIX, directions)
        if patch.region:
            fits = patch.flux > _FAINTEST_IN_REGION * brightest.setdefault(name, patch.flux)
        else:
            fits = patch.flux > faintest and (name in directions or len(automatic) < wanted)
        l, m = cosines_of(image, *patch.place)
        own = directions.get(name, Direction(name, l, m, ()))
        taken = [place for each in directions.values() for place in each.patches]
        if fits and len(own.patches) < MAX_PATCHES and not _overlaps(patch.place, taken):
            points, places = own.points + patch.points, (*own.patches, patch.place)
            directions[name] = replace(own, points=points, patches=places)
    chosen = list(directions.values())
    inside = [each for each in chosen if each.inside]
    if (
        len(inside) == 1
        and inside[0].is_automatic
        and inside[0].name not in (d.name for d in known)
    ):
        flux = sum(each.flux for each in patches if each.place in inside[0].patches)
        return list(known) if flux > dominant else chosen
    return chosen


def _overlaps(place: Place, others: Sequence[Place]) -> bool:
    return any(max(abs(place[0] - y), abs(place[1] - x)) <= REACH for y, x in others)


def _peaks(
    pixels: NDArray, corner: Place, count: int, taken: Sequence[Place], allowed: Callable
) -> Iterator[Place]:
    """Yield the (y, x) in the image of the brightest pixels, none in another's patch."""
    y, x = np.nonzero(pixels > 0)
    values, y, x = pixels[y, x], y + corner[0], x + corner[1]
    order = np.flatnonzero(np.broadcast_to(allowed(y, x), y.shape))
    order = order[np.argsort(-values[order], kind="stable")[:_PIXELS_TO_SEARCH]]
    y, x = y[order], x[order]
    for index in range(len(taken) + count):
        if not len(y):
            return
        place = taken[index] if index < len(taken) else (int(y[0]), int(x[0]))
        if index >= len(taken):
            yield place
        apart = np.maximum(abs(y - place[0]), abs(x - place[1])) > REACH
        y, x = y[apart], x[apart]


def _fit_points(planes: Floats, tolerance: float) -> tuple[Floats, Floats]:
    """Fit as few points as will do to a patch's [plane, y, x] pixels, after smoothing both.

    Returns:
        Their offsets from the middle as [point, (y, x)], and their fluxes as [point, plane].
    """
    grid, pixels = np.arange(-REACH - 2, REACH + 3), np.arange(-REACH, REACH + 1)

    def blurred(places: NDArray) -> Floats:
        return np.exp(-0.5 * ((grid[:, None] - places) / _SMOOTHING) ** 2)

    def shapes(offsets: Floats) -> Floats:
        y, x = offsets.reshape(-1, 2).T
        return (blurred(y)[:, None] * blurred(x)).reshape(len(grid) ** 2, -1)

    def fluxes(offsets: Floats, targets: Floats) -> NDArray:
        own = shapes(offsets)  # the ridge keeps close points from cancelling each other
        return np.linalg.solve(own.T @ own + 1e-3 * np.eye(own.shape[1]), own.T @ targets)

    def left(offsets: Floats) -> Floats:
        return target - shapes(offsets) @ fluxes(offsets, target)

    smooth = (blurred(pixels) @ planes @ blurred(pixels).T).reshape(len(planes), -1).T
    target = smooth[:, 0] / (np.linalg.norm(smooth[:, 0]) or 1)
    offsets, rest = np.empty(0), target
    while len(offsets) < 2 * _MAX_POINTS and np.linalg.norm(rest) > tolerance:
        peak = grid[list(divmod(int(np.abs(rest).argmax()), len(grid)))]
        start = np.r_[offsets, peak.clip(-REACH, REACH) + 0.01]
        fit = scipy.optimize.least_squares(
            left, start, bounds=(-REACH - 1, REACH + 1), max_nfev=_MAX_TRIALS, ftol=1e-3, xtol=1e-4
        )
        offsets, rest = fit.x, fit.fun
    return offsets.reshape(-1, 2), fluxes(offsets, smooth) if len(offsets) else smooth[:0]
