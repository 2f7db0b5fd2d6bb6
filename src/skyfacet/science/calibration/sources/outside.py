"""Finding bright sources outside the image, in a sample of visibilities. See docs/calibration.md.

The highest peak is always taken first, wherever it lies, and its sidelobes go with it. So the
sidelobes of a source inside the image do not pass for sources outside, nor the other way round.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration import MAX_OUTSIDE, OUTSIDE_PREFIX, SkyCircle, Span
from skyfacet.science.calibration.gains.chain import Floats, flux_of, towards
from skyfacet.science.calibration.gains.directions import Direction, PointSource, unused_name
from skyfacet.science.calibration.samples import (
    FAR,
    NEAR,
    Samples,
    even_weights,
    phasors,
    search_geometry,
)
from skyfacet.science.calibration.sources.patches import Patch
from skyfacet.science.calibration.sources.pursuit import FEWEST_SAMPLES, Imager, Peak, Pursuit

ROUNDS = 3
"""The most times that a search makes its coarse images."""

_MIN_SIGMAS = 8.0
_MIN_SIGMAS_IN_REGION = 5.0
_MAX_SIDELOBE = 0.1  # of a peak that the model has left: a fainter one may be its artefact
MAX_ARTEFACT = 0.03  # of a source that was subtracted without gains of its own
_KEEP_AWAY = 8  # pixels of the nearer search, around a source that is known
_RIM = 0.25  # pixels: a bright source twice as far out has left an error of 100 sigmas
_EDGE = 1.0  # pixels from the last, within which a model lacks those that would interpolate a point
_SURE = 4.0  # standard errors of a place
_LEAST_OFFSET = 0.01  # pixels, to about which a fit converges
_UNRESOLVED = 0.98  # of its flux, on the longest baselines: pixels hold a wider source better
_MAX_OTHERS = 16

OWN_PIXELS = 4
"""How far from a source a model's pixels are taken to be its own."""


def is_outside(image: ImageGeometry, l: float, m: float, rim: float = _RIM) -> bool:
    """Return whether a place is over `rim` pixels beyond the middles of the outermost ones."""
    return bool(_beyond(image, l, m).max() > rim)


def pixels_about(image: ImageGeometry, l: float, m: float) -> list[slice]:
    """Return the rows and the columns within `OWN_PIXELS` of a place."""
    middles = (round(image.size / 2 + each / image.pixel) for each in (m, -l))
    return [slice(max(e - OWN_PIXELS, 0), max(e + OWN_PIXELS + 1, 0)) for e in middles]


def is_off_the_last_pixels(sky: Pursuit, point: PointSource) -> bool:
    """Return whether a point at the edge is surely on no pixel, by a sample without gains.

    A model holds it badly, and gains would make up for that. See journal/points-on-the-edge.md.
    """
    beyond = _beyond(sky.image, point.l, point.m)
    offsets = np.abs(beyond - np.rint(beyond).clip(max=0)) * (beyond > -_EDGE)
    doubts = (_SURE * sky.uncertainty(point) / sky.image.pixel).clip(_LEAST_OFFSET)
    return bool((offsets > doubts).any()) and sky.is_compact(point, _UNRESOLVED)


def _beyond(image: ImageGeometry, l: float, m: float) -> Floats:
    """Return how many pixels a place is past the last that are cleaned, along l and along m."""
    half_sides = (np.array(image.sides[::-1]) - 1) / 2
    return np.abs([l / image.pixel - 0.5, m / image.pixel + 0.5]) - half_sides


def on_pixels(image: ImageGeometry, l: float, m: float) -> tuple[float, float] | None:
    """Return the nearest place that pixels can share a point at, or None if it is on no pixel."""
    if is_outside(image, l, m, rim=0.5):
        return None
    l, m = np.array([l, m]) - np.sign([l, m]) * _beyond(image, l, m).clip(0) * image.pixel
    return float(l), float(m)


class Search:
    """The steady points that have been found in a sample so far.

    Args:
        sky: The sample, from which they are subtracted.
        artefacts: The share of any point's flux that errors of gain may scatter into a false one.
        known: The directions that there are already.
        regions: Where the user expects sources, which then get the regions' names.
        only_points: Whether a new source must be compact, as it must while there is no model.
        at_edge: Tells which points at the image's edge count as outside too. By default none does.

    Attributes:
        outside: The new sources outside the image.
        others: The points that were subtracted only to be rid of their sidelobes.
        floor: The least flux of a new source that no region names, in Jy.
    """

    def __init__(
        self,
        sky: Pursuit,
        artefacts: float = MAX_ARTEFACT,
        known: Sequence[Direction] = (),
        regions: Sequence[SkyCircle] = (),
        only_points: bool = False,
        at_edge: Callable[[PointSource], bool] | None = None,
    ) -> None:
        self._sky, self._artefacts, self._known, self._regions = sky, artefacts, known, regions
        self.outside, self.others, self.floor = list[Direction](), list[PointSource](), 0.0
        self._near, self._only_points = search_geometry(sky.image), only_points
        self._at_edge = at_edge

    def go_deeper(self, thorough: bool = False) -> bool:
        """Make the coarse images and take their peaks. Return whether more may have been hidden.

        Unless it is `thorough`, it stops once no peak is left that could be a source outside.
        """
        sky, has_uncovered = self._sky, False
        peaks = sky.peaks(NEAR, _MIN_SIGMAS_IN_REGION)
        if search_geometry(sky.image, FAR, self._near.size) != self._near:
            edge = (self._near.size / 2 - 2) * self._near.pixel
            peaks += (p for p in sky.peaks(FAR, _MIN_SIGMAS_IN_REGION) if _reach_of(p) > edge)
        while peaks and (thorough or any(map(self._may_be_new, peaks))):
            peak = max(peaks, key=lambda each: each.height)
            peaks.remove(peak)
            point = self._take(peak)
            if point:
                lower = sky.without_sidelobes(peaks, point)
                peaks = [each for each in lower if each.height > _MIN_SIGMAS_IN_REGION * each.noise]
                has_uncovered |= thorough or peak.height > _MIN_SIGMAS * peak.noise
        return has_uncovered

    def refit(self) -> None:
        """Fit every point again, without the sidelobes of those that were found after it."""
        for place, each in enumerate(self.outside):
            point = self._sky.refit(each.points[0])
            self.outside[place] = Direction(each.name, point.l, point.m, (point,))
        self.others = list(map(self._sky.refit, self.others))

    def sources(self) -> list[Direction]:
        """Return the new sources outside, as they are to be subtracted from every channel."""
        whole = self._sky.for_whole_band
        return [replace(each, points=tuple(map(whole, each.points))) for each in self.outside]

    def _take(self, peak: Peak) -> PointSource | None:
        """Subtract the point that makes a peak, unless it is neither in the image nor a source."""
        sky = self._sky
        if self._is_free(peak.l, peak.m) and not self._name_for(peak):
            return None
        if len(self.others) >= _MAX_OTHERS and not self._may_be_new(peak):
            self.floor = max(self.floor, peak.height)  # since its sidelobes stay
            return None
        point = sky.fit(peak.l, peak.m, peak.pixel)
        if not point:
            return None
        flux = sky.flux_of(point)
        fitted = peak._replace(l=point.l, m=point.m, height=flux)
        counts = self._at_edge and self._name_for(fitted, -_EDGE) and self._at_edge(point)
        rim = -_EDGE if counts and self._is_real(point) else _RIM
        name = self._name_for(fitted, rim)
        if not self._is_free(point.l, point.m, rim):
            self.others.append(point)
            self.floor = max(self.floor, _MAX_SIDELOBE * flux)
        elif name and (self._is_real(point) or not name.startswith(OUTSIDE_PREFIX)):
            self.outside.append(Direction(name, point.l, point.m, (point,)))
        else:
            return None
        self.floor = max(self.floor, self._artefacts * flux)
        sky.subtract(point)
        return point

    def _is_real(self, point: PointSource) -> bool:
        return self._sky.is_steady(point) and (not self._only_points or self._sky.is_compact(point))

    def _may_be_new(self, peak: Peak) -> bool:
        """Return whether a fit may show a peak to be a source outside."""
        doubt = peak.pixel / self._sky.image.pixel / 4
        return bool(self._name_for(peak, -_EDGE - doubt if self._at_edge else _RIM))

    def _name_for(self, peak: Peak, rim: float = _RIM) -> str | None:
        """Return the name that a new source outside would have, if this peak could be one."""
        if not self._is_free(peak.l, peak.m, rim):
            return None
        taken = [each.name for each in (*self._known, *self.outside)]
        for region in self._regions:
            is_within = math.dist(peak[:2], (region.l, region.m)) < region.radius + peak.pixel
            if is_within and region.name not in taken:
                return region.name
        count = len(self.outside) + sum(each.is_from_search for each in self._known)
        is_bright = peak.height > max(_MIN_SIGMAS * peak.noise, self.floor)
        return unused_name(OUTSIDE_PREFIX, taken) if is_bright and count < MAX_OUTSIDE else None

    def _is_free(self, l: float, m: float, rim: float = _RIM) -> bool:
        """Return whether a place is outside the image, and not beside a source that is known."""
        distances = (math.hypot(l - each.l, m - each.m) for each in (*self._known, *self.outside))
        is_apart = min(distances, default=math.inf) > _KEEP_AWAY * self._near.pixel
        return is_apart and is_outside(self._sky.image, l, m, rim)


def with_one_name_each(
    patches: list[Patch], found: list[Direction], known: Sequence[Direction], band: Span
) -> tuple[list[Patch], list[Direction]]:
    """Give the name of a region that has sources on both sides of the edge to the brighter side.

    Returns:
        The patches, and the sources `found` outside, that stay. Such a source that has lost its
        name counts as one that no region names, unless it may be an artefact.
    """
    kept = list[Direction]()
    room = MAX_OUTSIDE - sum(each.is_from_search for each in (*known, *found))
    for each in found:
        inside = sum(patch.flux for patch in patches if patch.region == each.name)
        flux = flux_of(each, band, np.linspace(*band)).mean()
        if flux > inside or not inside:
            patches = [patch for patch in patches if patch.region != each.name]
            kept.append(each)
        elif flux > MAX_ARTEFACT * inside and room >= 0:
            names = (other.name for other in (*known, *found, *kept))
            kept.append(replace(each, name=unused_name(OUTSIDE_PREFIX, names)))
    return patches, kept


def find_outside_sources(
    samples: Samples,
    image: ImageGeometry,
    band: Span,
    known: Sequence[Direction],
    solved: int,
    regions: Sequence[SkyCircle],
    invert: Imager,
) -> list[Direction]:
    """Find the bright sources around an image that are still in a sample of its residuals.

    Args:
        samples: Of the residual visibilities.
        image: The image of the pass.
        band: That of the gains, in Hz.
        known: The directions that there are already.
        solved: How many of those had gains of their own when they were subtracted.
        regions: As for `Search`.
        invert: Makes the coarse images.
    """
    if len(samples) < FEWEST_SAMPLES:
        return []
    search = Search(Pursuit(samples, image, band, invert), known=known, regions=regions)
    unsolved = (flux_of(e, band, np.array(band)).mean() for e in known[solved:] if not e.inside)
    search.floor = MAX_ARTEFACT * float(max(unsolved, default=0))
    for _ in range(ROUNDS):
        before = len(search.outside)
        if not search.go_deeper() or len(search.outside) == before:
            break
    if search.outside:
        search.refit()
    return search.sources()


def apparent_flux(
    samples: Samples, image: ImageGeometry, points: Floats, l: float, m: float
) -> float:
    """Return the flux that the search would find at (l, m) if the sky had only these `points`.

    Each of them is a row of l, m and flux.
    """
    uvw, weights = samples["uvw"], even_weights(samples, image)
    waves = (phasors(uvw @ np.subtract(towards(*at), towards(l, m))) for at in points[:, :2])
    return float(points[:, 2] @ [np.average(each.real, weights=weights) for each in waves])


def _reach_of(peak: Peak) -> float:
    return max(abs(peak.l), abs(peak.m))
