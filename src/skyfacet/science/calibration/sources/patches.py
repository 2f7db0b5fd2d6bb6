"""The bright sources of a model image, as a few points each, so that a direct sum can predict them.

A source stays in the model, and the points only carry the effect of its own gains. So they need
match it to no better than a fraction of a percent.

Which patches are chosen must not depend on the facets. So whether a pixel is a compact source is
judged by its surroundings alone, each facet offers as many as are wanted of the whole image, and
one facet searches all of a region.
"""

import heapq
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
import scipy
from numpy.lib.stride_tricks import sliding_window_view
from numpy.polynomial import Polynomial
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration import (
    BRIGHT_PREFIX,
    MAX_OUTSIDE,
    MAX_VARIABLE,
    VARIABLE_PREFIX,
    SkyCircle,
    Span,
)
from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.science.calibration.gains.directions import Direction, PointSource, unused_name

REACH = 8
"""A patch is this many pixels to each side of its middle, which holds a point between pixels.
Patches may overlap, but none has its middle within another."""

_ROUNDS = 3  # of the search for peaks, each of which can reach two patches' half-widths further

MARGIN = 2 * REACH * _ROUNDS
"""The pixels this near to one decide whether it is the middle of a compact source."""

MAX_PATCHES = 8
"""The most patches that share the gains of one direction."""

RUNNERS_UP = 64
"""So many of the highest peaks that have no gains of their own are tested for changes."""

_MAX_SURROUNDINGS = 0.15  # of a patch's flux: with more around it, it is part of a larger source
_MAX_BEYOND_CORE = 0.25  # of the flux in its middle 5 x 5 pixels: with less, it is a point
_CORE_REACH = 2.5  # pixels, which is over half a beam
_NEIGHBOURING = 24  # pixels: short baselines cannot tell closer sources apart, so they share gains
_FAINTEST_IN_REGION = 0.02  # of the region's brightest patch
_MAX_POINTS = 6
_TOLERANCE = 0.01  # of the norm of a patch
_SMOOTHING = 1.2  # pixels: a model means nothing on finer scales, which no baseline sees
_MAX_TRIALS = 12
_PIXELS_AT_ONCE = 2**18
_SIDE_OF_SEARCH = 512  # pixels
_SIDE = 2 * REACH + 1

Place = tuple[int, int]
Peak = tuple[float, int, int]
"""Minus the value of a pixel, and then its y and x, so that the highest sort first."""
Reader = Callable[[Place, int], Floats]
"""A function that reads the model within some reach of a (y, x), as [1 + term, y, x]. The first
plane is the whole band's."""


class Patch(NamedTuple):
    """A patch of the model that might be given gains of its own."""

    flux: float  # Jy
    place: Place
    points: tuple[PointSource, ...]
    region: str = ""  # the name of the user's region that it lies in
    is_core: bool = False  # it has only the pixels within `_CORE_REACH`

    @property
    def cores(self) -> tuple[Place, ...]:
        return (self.place,) * self.is_core

    def scaled(self, factor: float) -> "Patch":
        points = (each.scaled(factor) for each in self.points)
        return self._replace(flux=factor * self.flux, points=tuple(points))


class Candidates(NamedTuple):
    """What one facet offers for directions that are chosen by their brightness."""

    peaks: Sequence[Peak] = ()  # its highest, whether or not they are of compact sources
    sources: Sequence[tuple[Peak, Patch]] = ()  # the first that are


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

    def fit(
        self,
        place: Place,
        region: str = "",
        brightest: float = 0.0,
        rival: Place | None = None,
        is_core: bool = False,
    ) -> Patch:
        """Fit one patch. The fainter it is than the `brightest` source, the fewer its points.

        It leaves out the pixels that are nearer to a `rival`, as if that were taken. Of a
        core it takes only the middle, or else its light curve would scale a steady jet too.
        """
        planes, pixels = self._read(place, REACH), np.indices((2 * REACH + 1,) * 2).T - REACH
        for other in (*self._taken, rival or place):
            nearer = ((pixels + place - other) ** 2).sum(axis=-1) - (pixels**2).sum(axis=-1)
            planes *= (nearer.T > 0) | ((nearer.T == 0) & (place <= other))
        if is_core:
            planes *= np.hypot(*pixels.T) < _CORE_REACH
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
        return Patch(flux, place, points, region, is_core)

    def brightest(
        self,
        pixels: NDArray,
        corner: Place,
        lacking: int,
        regions: Sequence[SkyCircle] = (),
        any_point: bool = False,
        cores: bool = False,
    ) -> Candidates:
        """Fit the brightest compact sources of a facet, except those that are taken.

        Args:
            pixels: The facet's [y, x], and `MARGIN` more on every side.
            corner: The (y, x) in the image of the facet's own first pixel.
            lacking: How many more directions are wanted in the whole image.
            regions: Those that are getting directions of their own, and so are left out.
            any_point: Whether a point counts as compact even if there is emission around its patch.
                It must outshine that emission, of which it might otherwise be an artefact.
            cores: Whether the core of a halo or a jet then does too.
        """
        top, left = corner[0] - MARGIN, corner[1] - MARGIN
        most_peaks, most_sources = _search_limits(lacking, self._image)
        found = _peaks(pixels, [(y - top, x - left) for y, x in self._taken])
        ranked = sorted((-float(pixels[y, x]), top + y, left + x) for y, x in found)
        free = (peak for peak in ranked if not any(self._within(r, *peak[1:]) for r in regions))
        peaks = list(islice(free, max(most_peaks, RUNNERS_UP)))

        def around(peak: Peak) -> NDArray:
            return pixels[_around((peak[1] - top, peak[2] - left), 2 * REACH)]

        def is_compact(peak: Peak) -> bool:
            own = around(peak)
            is_point = _is_core(own) and (cores or _is_point(own))
            return _is_compact(own) or (any_point and is_point)

        def fit(peak: Peak) -> Patch:
            """Leave a brighter neighbour its pixels, since it may be chosen at the same time."""
            own = around(peak)
            y, x = divmod(int(own.argmax()), 4 * REACH + 1)
            rival = peak[1] + y - 2 * REACH, peak[2] + x - 2 * REACH
            return self.fit(peak[1:], rival=rival, is_core=not (_is_compact(own) or _is_point(own)))

        compact = islice(filter(is_compact, peaks[:most_peaks]), most_sources)
        return Candidates(peaks, [(peak, fit(peak)) for peak in compact])

    def point_at(self, place: Place) -> Patch | None:
        """Fit the source at a peak, unless it is neither compact nor the core of a larger one."""
        around = self._read(place, 2 * REACH)[0]
        if _is_compact(around):
            return self.fit(place)
        return self.fit(place, is_core=True) if _is_point(around) or _is_core(around) else None

    def in_region(self, parts: Iterable[tuple[NDArray, Place]], region: SkyCircle) -> list[Patch]:
        """Fit the brightest sources of a region, none of them in another's patch.

        The `parts` must cover the region. Each is some [y, x] pixels, and the (y, x) of the first.
        """
        found = np.empty((3, 0))  # minus the value, y and x of the brightest pixels, in order
        for pixels, corner in parts:
            y, x = np.nonzero(pixels > 0)
            own = np.array([-pixels[y, x], y + corner[0], x + corner[1]], float)
            found = np.hstack([found, own[:, self._within(region, *own[1:])]])
            found = found[:, np.lexsort(found[::-1])[: MAX_PATCHES * _SIDE**2]]
        places: list[Place] = []
        for row, column in found[1:].T.astype(int).tolist():
            if len(places) < MAX_PATCHES and not _overlaps((row, column), places):
                places.append((row, column))
        return [self.fit(place, region.name) for place in places]

    def _within(self, region: SkyCircle, y: Any, x: Any) -> Any:
        l, m = cosines_of(self._image, y, x)
        return np.hypot(l - region.l, m - region.m) <= _radius_of(region, self._image)


def _radius_of(region: SkyCircle, image: ImageGeometry) -> float:
    """A point is placed by eye, so it stands for any source whose patch would hold it."""
    return region.radius if region.radius >= 2 * image.pixel else REACH * image.pixel


def squares_of(region: SkyCircle, image: ImageGeometry, side: int) -> list[tuple[slice, slice]]:
    """Return [y, x] slices that cover a region, each within one square of a grid of this `side`."""

    def cuts(cosine: float) -> list[slice]:
        middle = image.size / 2 + cosine / image.pixel
        reach = _radius_of(region, image) / image.pixel + 1
        first, stop = max(int(middle - reach), 0), min(int(middle + reach) + 1, image.size)
        starts = range(first - first % side, stop, side) if first < stop else ()
        return [slice(max(each, first), min(each + side, stop)) for each in starts]

    return [(y, x) for y in cuts(region.m) for x in cuts(-region.l)]


def cosines_of(image: ImageGeometry, y: Any, x: Any) -> tuple[Any, Any]:
    """Return the (l, m) of pixels, which need not be whole numbers."""
    return (image.size / 2 - x) * image.pixel, (y - image.size / 2) * image.pixel


def _search_limits(lacking: int, image: ImageGeometry) -> tuple[int, int]:
    """Return how many of the whole image's highest peaks are tried, and how many are used.

    Far down that list, what seems compact is mostly artefacts. A larger image has more extended
    sources to pass over. More are used than directions are lacking, since some will share one.
    """
    return 3 * lacking * math.ceil(image.size / _SIDE_OF_SEARCH), 2 * lacking


def brightest_of(offers: Sequence[Candidates], lacking: int, image: ImageGeometry) -> list[Patch]:
    """Return those of all the facets' sources that a single facet would have offered."""
    most_peaks, most_sources = _search_limits(lacking, image)
    peaks = islice(heapq.merge(*(each.peaks for each in offers)), most_peaks)
    sources = dict(source for each in offers for source in each.sources)
    return [sources[each] for each in peaks if each in sources][:most_sources]


def runners_up(offers: Sequence[Candidates], directions: Sequence[Direction]) -> tuple[Place, ...]:
    """Return those of the whole image's `RUNNERS_UP` highest peaks that are in no patch."""
    peaks = islice(heapq.merge(*(each.peaks for each in offers)), RUNNERS_UP)
    taken = [place for each in directions for place in each.patches]
    return tuple((y, x) for _, y, x in peaks if not _overlaps((y, x), taken))


def with_new_directions(
    known: Sequence[Direction],
    patches: list[Patch],
    wanted: int,
    faintest: float,
    dominant: float,
    image: ImageGeometry,
) -> list[Direction]:
    """Return the known directions, and then new ones, from the patches that all the facets offer.

    The brightest are taken in turn until there are enough directions. One that is close to a
    brighter one joins its direction.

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
    for patch in sorted(patches, key=lambda p: (not p.region, -p.flux, p.place, p.region)):
        automatic = [each for each in directions.values() if each.is_automatic]
        near = (d.name for d in automatic if _is_beside(d, patch.place))
        name = patch.region or next(near, None) or unused_name(BRIGHT_PREFIX, directions)
        if patch.region:
            fits = patch.flux > _FAINTEST_IN_REGION * brightest.setdefault(name, patch.flux)
        else:
            fits = patch.flux > faintest and len(automatic) < wanted
        l, m = cosines_of(image, *patch.place)
        own = directions.get(name, Direction(name, l, m, ()))
        taken = [place for each in directions.values() for place in each.patches]
        if fits and len(own.patches) < MAX_PATCHES and not _overlaps(patch.place, taken):
            points, places = own.points + patch.points, (*own.patches, patch.place)
            cores = own.cores + patch.cores
            directions[name] = replace(own, points=points, patches=places, cores=cores)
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


def with_neighbours_apart(
    directions: Sequence[Direction], patches: list[Patch], wanted: int, image: ImageGeometry
) -> list[Direction]:
    """Make a direction of each of these patches that has joined one, until there are `wanted`.

    It then has a light curve of its own, but still its neighbour's gains: see `sharing_gains`.
    """
    named = {each.name: each for each in directions}
    for patch in sorted(patches, key=lambda p: (-p.flux, p.place)):
        automatic = [each for each in named.values() if each.is_automatic]
        host = next((each for each in automatic if patch.place in each.patches[1:]), None)
        if host and len(automatic) < wanted:
            points = tuple(each for each in host.points if each not in patch.points)
            places = tuple(each for each in host.patches if each != patch.place)
            named[host.name] = replace(host, points=points, patches=places)
            name, (l, m) = unused_name(BRIGHT_PREFIX, named), cosines_of(image, *patch.place)
            named[name] = Direction(name, l, m, patch.points, (patch.place,), patch.cores)
    return list(named.values())


def variable_directions(
    patches: Sequence[Patch], others: Sequence[Direction], image: ImageGeometry
) -> list[Direction]:
    """Return directions for as many of these variable sources as the `others` leave room for."""
    directions = list(others)
    for patch in patches:
        has_room = sum(each.is_variable for each in directions) < MAX_VARIABLE
        has_room &= sum(each.is_from_search for each in directions) < MAX_OUTSIDE
        if has_room and not any(_overlaps(patch.place, each.patches) for each in directions):
            name = unused_name(VARIABLE_PREFIX, (each.name for each in directions))
            l, m = cosines_of(image, *patch.place)
            directions.append(Direction(name, l, m, patch.points, (patch.place,), patch.cores))
    return directions[len(others) :]


def sharing_gains(directions: Sequence[Direction]) -> list[list[int]]:
    """Group the directions, by their numbers, into those that differ only by their light curves.

    A core is in no group. Short baselines cannot tell gains of its own from its halo's flux.
    """
    groups = list[list[int]]()
    for number, each in enumerate(directions):
        if each.inside and each.patches[0] in each.cores:
            continue
        others = groups if each.is_automatic else []
        if near := [own for own in others if _is_beside(directions[own[0]], each.patches[0])]:
            near[0].append(number)
        else:
            groups.append([number])
    return groups


def _is_beside(direction: Direction, place: Place) -> bool:
    return direction.is_automatic and math.dist(direction.patches[0], place) <= _NEIGHBOURING


def _overlaps(place: Place, others: Sequence[Place]) -> bool:
    return any(max(abs(place[0] - y), abs(place[1] - x)) <= REACH for y, x in others)


def _around(place: Place, reach: int) -> tuple[slice, ...]:
    return tuple(slice(max(each - reach, 0), max(each + reach + 1, 0)) for each in place)


def _peaks(pixels: NDArray, taken: list[Place]) -> list[Place]:
    """List the bright [y, x] pixels that are in no other's patch, nor in the `MARGIN`.

    Each round finds those that outshine what the earlier rounds have left of their own patches.
    """
    left, found = pixels.copy(), []
    for _ in range(_ROUNDS):
        for place in taken:
            left[_around(place, REACH)] = 0
        taken = list(_local_maxima(left))
        found += taken
    rows, columns = (range(MARGIN, each - MARGIN) for each in pixels.shape)
    return [(y, x) for y, x in found if y in rows and x in columns]


def _local_maxima(pixels: NDArray) -> Iterator[Place]:
    """Yield each positive [y, x] pixel that has a whole patch, and is the first brightest in it."""
    inner, step = pixels[REACH:-REACH, REACH:-REACH], REACH + 1
    patches = sliding_window_view(pixels, (_SIDE, _SIDE))
    across = -(-inner.shape[1] // step)  # squares, each too small to hold more than one
    rows = step * max(_PIXELS_AT_ONCE // (across * step**2), 1)
    for first in range(0, len(inner), rows):
        strip = inner[first : first + rows]
        strip = np.pad(strip, [(0, -side % step) for side in strip.shape])
        squares = strip.reshape(-1, step, across, step).swapaxes(1, 2).reshape(-1, step**2)
        places = squares.argmax(axis=1)
        lit = np.flatnonzero(squares[np.arange(len(squares)), places] > 0)
        y, x = np.divmod(places[lit], step)
        y, x = y + first + lit // across * step, x + lit % across * step
        own = patches[y, x].reshape(-1, _SIDE**2).argmax(axis=1) == _SIDE**2 // 2
        yield from zip((y[own] + REACH).tolist(), (x[own] + REACH).tolist(), strict=True)


def _is_compact(pixels: NDArray) -> bool:
    """Return whether the patch in the middle of some [y, x] pixels has little flux around it."""
    around = pixels.astype(float)
    flux = around[REACH:-REACH, REACH:-REACH].sum()
    around[REACH:-REACH, REACH:-REACH] = 0
    y, x = np.unravel_index(around.argmax(), around.shape)
    around[max(y - 2, 0) : y + 3, max(x - 2, 0) : x + 3] = 0  # it may be another point
    return bool(abs(around.sum()) < _MAX_SURROUNDINGS * flux)


def _is_point(pixels: NDArray) -> bool:
    """Return whether the patch in the middle of some [y, x] pixels is nearly all in its core."""
    core, flux = (pixels[_around((2 * REACH, 2 * REACH), reach)].sum() for reach in (2, REACH))
    return bool(abs(flux - core) < _MAX_BEYOND_CORE * core)


def _is_core(pixels: NDArray) -> bool:
    """Return whether the middle of some [y, x] pixels is their peak, and stands out as a point."""
    middle = 2 * REACH, 2 * REACH
    core, wider = (pixels[_around(middle, reach)].sum() for reach in (2, 4))
    return bool(pixels[middle] == pixels.max() and abs(wider - core) < core)


def _fit_points(planes: Floats, tolerance: float) -> tuple[Floats, Floats]:
    """Fit as few points as will do to a patch's [plane, y, x] pixels, after smoothing both.

    Returns:
        Their offsets from the middle as [point, (y, x)], and their fluxes as [point, plane].
    """
    grid, pixels = np.arange(-REACH - 2, REACH + 3), np.arange(-REACH, REACH + 1)
    places = grid[np.indices((len(grid),) * 2).reshape(2, -1).T]

    def blurred(places: NDArray) -> Floats:
        return np.exp(-0.5 * ((grid[:, None] - places) / _SMOOTHING) ** 2)

    def shapes(offsets: Floats) -> Floats:
        y, x = offsets.reshape(-1, 2).T
        return (blurred(y)[:, None] * blurred(x)).reshape(len(grid) ** 2, -1)

    def solved(own: Floats, pulls: Floats) -> NDArray:
        """The ridge keeps close points from cancelling each other."""
        return np.linalg.solve(own.T @ own + 1e-3 * np.eye(own.shape[1]), pulls)

    def fluxes(own: Floats, targets: Floats) -> NDArray:
        return solved(own, own.T @ targets)

    def left(offsets: Floats) -> Floats:
        return target - (own := shapes(offsets)) @ fluxes(own, target)

    def slopes(offsets: Floats) -> Floats:
        """Differentiate `left`, whose fluxes follow the offsets (Golub and Pereyra 1973)."""
        found = fluxes(own := shapes(offsets), target)
        rates = (places[:, None] - offsets.reshape(-1, 2)) / _SMOOTHING**2
        moves = (own[..., None] * rates).reshape(len(own), -1)
        pulls = np.eye(len(found)).repeat(2, axis=1) * ((target - own @ found) @ moves)
        moves *= found.repeat(2)
        return np.asarray(-moves - own @ solved(own, pulls - own.T @ moves))

    smooth = (blurred(pixels) @ planes @ blurred(pixels).T).reshape(len(planes), -1).T
    target = smooth[:, 0] / (np.linalg.norm(smooth[:, 0]) or 1)
    offsets, rest = np.empty(0), target
    while len(offsets) < 2 * _MAX_POINTS and np.linalg.norm(rest) > tolerance:
        peak = grid[list(divmod(int(np.abs(rest).argmax()), len(grid)))]
        start = np.r_[offsets, peak.clip(-REACH, REACH) + 0.01]
        fit = scipy.optimize.least_squares(
            left, start, slopes, (-REACH - 1, REACH + 1), max_nfev=_MAX_TRIALS, ftol=1e-3, xtol=1e-4
        )
        offsets, rest = fit.x, fit.fun
    return offsets.reshape(-1, 2), fluxes(shapes(offsets), smooth) if len(offsets) else smooth[:0]
