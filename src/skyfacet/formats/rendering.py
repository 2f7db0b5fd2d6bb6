"""Drawing a list of sources as a model image that has the same visibilities.

A point between pixels is spread over the nearest ones, by the interpolation that best keeps its
fringes on the data's baselines. The error of that, and of the fit of the spectra, is measured, and
a list is refused if it would be drawn wrongly. Those errors are shares of the fluxes, so
sources that cancel are drawn more finely, and a drawing is tried on some of the data's own samples.
"""

import math
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import reduce
from itertools import product
from typing import Any, NamedTuple

import numpy as np
import scipy
from numpy.polynomial import polynomial
from numpy.typing import NDArray

from skyfacet.data import linear
from skyfacet.data.chunks import Sampling
from skyfacet.data.contents import LOWEST_FREQUENCY
from skyfacet.data.directions import PhaseShift, direction_cosines, rotation_between
from skyfacet.data.listed import MAX_SUMMED, MOST_PLACES, ListDrawing, ListedSource
from skyfacet.data.sky import (
    DIRECTION_ROUNDING,
    HALF_POWER,
    SAFE_FIELD_DEGREES,
    SMALLEST_IMAGE,
    SPEED_OF_LIGHT,
    Direction,
    ImageGeometry,
    Pointing,
)
from skyfacet.data.spectra import (
    MAX_CURVATURE,
    MAX_INDEX,
    MAX_TERMS,
    TaylorTerms,
    frequencies_across,
)
from skyfacet.errors import BadInputError
from skyfacet.science.weighting import Weighting
from skyfacet.science.weighting.factors import taper_factors
from skyfacet.transform.direct import add_sources, unit_visibilities

Floats = NDArray[np.float64]

_HALF_WIDTH = 25  # pixels: the room that a chosen image leaves around each source
_PASSED = 0.4  # the fastest fringe on a chosen image, in turns for each pixel
_SHARPNESS = 2.5  # an interpolation's half width, times the gap from its fastest fringe to 0.5
_MAX_HALF_WIDTH = 128
_SIGMAS = 7.0  # beyond which a Gaussian is left out: 5e-12 of it, which shows if it is resolved out
_SMOOTH = 0.96  # a Gaussian's sigma times the frequency of its nearest alias, if that is harmless
_PIXEL_ERROR = 2e-7  # of each pixel's own visibilities, which large weights magnify
_ON_PIXEL = 1e-8  # pixels
_DRAWING_ERROR = 5e-7
_SPECTRAL_ERROR = 1e-7
_PROBED_ERROR, _REFUSED_ERROR = 3e-7, 1e-6  # that is aimed at, and that is too much
_MAX_CANCELLATION = 10  # how many times larger than the spectra their terms may be
_BEYOND_BAND = np.geomspace(1e-6, 10, 113)  # shares of its ends, at which the spectra are tried
_NEIGHBOURS = 16  # among which one may outshine a source
_POINTS_AT_ONCE = 2**12
_PROBES = 6, 8  # the lengths and the angles of the baselines on which a list is tried
_SHORTEST_PROBE = 1e-4  # of the longest baseline
_SPARE = 3  # how many times fainter than their fluxes the sources of a usual drawing may be
FINEST = 1e-5
"""The least fineness, which is the least share of its fluxes at which a list is held to 1e-6."""


class Baselines(NamedTuple):
    """Bounds on the baselines for which a model must be right, in wavelengths."""

    reach: float  # on |u| and |v|
    depth: float  # on |w|
    longest: float  # on |(u, v, w)|
    probes: Floats = np.empty((0, 5))  # some of them, as in `ImagingLimits`

    def shifted(self, shift: PhaseShift) -> "Baselines":
        """Return the bounds about another phase centre."""
        u, v, w = np.abs(shift.uvw(np.diag([self.reach, self.reach, self.depth]))).sum(axis=0)
        probes = np.c_[shift.uvw(self.probes[:, :3]), self.probes[:, 3:]]
        return Baselines(min(max(u, v), self.longest), min(w, self.longest), self.longest, probes)

    def weighted(self, weighting: Weighting) -> "Baselines":
        """Have each probe count for what a run's uv limits and taper leave of it."""
        probes = self.probes.copy()
        radii = np.hypot(*probes.T[:2])
        metres = np.linalg.norm(probes[:, :3], axis=1) * SPEED_OF_LIGHT / probes[:, 3]
        for lengths, (least, most) in (radii, weighting.uv_range), (metres, weighting.uvw_range):
            probes[:, 4] *= (least <= lengths) & (lengths <= most)
        probes[:, 4] *= taper_factors(weighting, radii**2) ** 2  # as in the squares of an image
        return self._replace(probes=probes)

    def fastest_fringe(self, radius: float, pixel: float) -> float:
        """Bound the turns for each pixel along l or m, within `radius` of the phase centre."""
        n = math.sqrt(max(1 - radius**2, 0.01))
        rate = min(self.reach + self.depth * radius / n, self.longest / n)
        return pixel * (rate + math.sqrt(self.depth))  # the w term's curvature spreads a fringe


def fineness_for(sources: Sequence[ListedSource], pointing: Pointing, longest: float) -> float:
    """Return the share of the usual errors that a drawing may have, since its sources cancel.

    They are summed directly on baselines of several lengths, up to `longest` wavelengths.
    """
    lengths, angles = _PROBES
    radii = np.geomspace(_SHORTEST_PROBE, 1, lengths) * longest
    uv = np.outer(radii, np.exp(1j * np.arange(1, angles + 1))).ravel()
    frequencies = frequencies_across(*_band(pointing))
    frequencies = frequencies[[0, len(frequencies) // 2, -1]]
    uvw = np.column_stack([uv.real, uv.imag, 0 * uv.real]) * SPEED_OF_LIGHT / frequencies.max()
    probes = Sampling(uvw, frequencies, np.arange(len(uvw), dtype=np.int64))
    found = np.zeros(probes.shape, np.complex64)
    with np.errstate(all="ignore"):  # a spectrum that overflows is refused when it is fitted
        add_sources(found, probes, sources, pointing, pixel=0)
        fluxes = np.linalg.norm([each.flux(pointing.stokes, frequencies) for each in sources])
        left = np.linalg.norm(found) / len(uv) ** 0.5 / fluxes
    return float(max(_SPARE * left, FINEST)) if _SPARE * left < 1 else 1.0


def _widening(fineness: float) -> float:
    """Return how many times more digits than usual a drawing of this fineness has."""
    return 1 + math.log(fineness) / math.log(_SPECTRAL_ERROR)


def geometry_for(
    sources: Sequence[ListedSource], pointing: Pointing, longest: float, fineness: float = 1.0
) -> ImageGeometry:
    """Choose an image that holds the sources, with pixels fine enough to draw them accurately.

    Args:
        sources: The list.
        pointing: The phase centre.
        longest: The length of the longest baseline, w included, in wavelengths.
        fineness: See `fineness_for`.
    """
    l, m, drop = _cosines(sources, pointing)
    widths = _SIGMAS * _sigmas(sources).max(axis=0)
    reaches = np.maximum(np.abs(l), np.abs(m)) + widths
    # Away from the phase centre, w shortens a baseline's fringes by up to the factor n.
    pixel = min(_PASSED * max(1 + drop.min(), 0.1) / max(longest, 1), 1e-3)
    room = _HALF_WIDTH * _widening(fineness)
    half = max(math.ceil(reaches.max() / pixel + room) + 2, SMALLEST_IMAGE // 2)
    if drop.min() <= -1 or 2 * half * pixel > math.radians(SAFE_FIELD_DEGREES):
        farthest = sources[int(np.argmax(np.where(drop <= -1, np.inf, reaches)))]
        raise BadInputError(
            f"The source {farthest.name} is too far from the phase centre for one image: "
            "predict it from a list of its own, with --centre near it."
        )
    return ImageGeometry(2 * half, pixel)


def draw(
    sources: Sequence[ListedSource],
    image: ImageGeometry | None,
    pointing: Pointing,
    baselines: Baselines,
    fineness: float,
) -> "DrawnSources":
    """Draw sources on an image, or on one that suits them, as finely as the probes demand.

    It begins with as much of `fineness` as an edge or a wide band allows.

    Raises:
        BadInputError: If the visibilities would not be right to 1e-6.
    """

    def at(fineness: float) -> DrawnSources:
        geometry = image or geometry_for(sources, pointing, baselines.longest, fineness)
        return DrawnSources(sources, geometry, pointing, baselines, fineness)

    while True:
        try:
            best = at(fineness)
            break
        except BadInputError:
            if fineness == 1:
                raise
            fineness = min(10 * fineness, 1)
    least = best.error_on_probes()
    while least > _PROBED_ERROR and fineness > FINEST:
        with suppress(BadInputError):
            finer = at(fineness := max(fineness / 10, FINEST))
            if (error := finer.error_on_probes()) < 0.9 * least:
                best, least = finer, error
    if least > _REFUSED_ERROR:
        raise BadInputError(
            f"The sources cancel so far on these baselines that pixels would err by {least:.0e}: "
            f"leave more room at the image's edge, or give at most {MAX_SUMMED} sources at a time."
        )
    return best


class DrawnSources:
    """A model image of some sources, which is drawn a region at a time.

    Args:
        sources: The list.
        geometry: The image, which must hold every source.
        pointing: The phase centre, the band and the Stokes parameter.
        baselines: Those on which the visibilities must be right.
        fineness: See `fineness_for`.

    Raises:
        BadInputError: If the visibilities would not be right to 1e-6.
    """

    def __init__(
        self,
        sources: Sequence[ListedSource],
        geometry: ImageGeometry,
        pointing: Pointing,
        baselines: Baselines,
        fineness: float = 1.0,
    ) -> None:
        self._widening = _widening(fineness)
        l, m, drop = _cosines(sources, pointing)
        self._places = geometry.size / 2 + np.column_stack([m, -l]) / geometry.pixel  # y, x
        nearest = np.rint(self._places)
        rounding = max(DIRECTION_ROUNDING / geometry.pixel, _ON_PIXEL)
        on_pixel = np.abs(self._places - nearest) <= rounding
        self._places[on_pixel] = nearest[on_pixel]
        margins = np.minimum(self._places, geometry.size - 1 - self._places)
        if len(outside := np.flatnonzero((margins.min(axis=1) < -0.5) | (drop <= -1))):
            raise BadInputError(
                f"{len(outside):,} of the sources, such as {sources[outside[0]].name}, lie outside "
                "the image: make it larger, or remove them from the list."
            )
        self._sigmas = _sigmas(sources).T / geometry.pixel  # [source, (major, minor)]
        self._angles = [each.angle for each in sources]
        self._projections = [
            _Projection(each.direction, pointing.direction, geometry.pixel)
            if each.own_north and (each.major or each.minor)
            else _Flat()
            for each in sources
        ]
        widths, self._size = _SIGMAS * self._sigmas.max(axis=1), geometry.size
        radius = (np.hypot(l, m) + (widths + _HALF_WIDTH * self._widening) * geometry.pixel).max()
        self._passed = min(baselines.fastest_fringe(radius, geometry.pixel), 0.5)
        self._interpolation = _Interpolation(self._passed, geometry.size, fineness)
        # Near an edge, all of a point's pixels may lie to one side of it.
        taps, whole = self._interpolation.width, on_pixel.all(axis=1) & (widths == 0)
        spreads = np.where(margins < widths[:, None] + taps / 2, taps, taps / 2)
        self._reaches = np.ceil(spreads + widths[:, None]) * ~whole[:, None]
        self.terms, self._fluxes, strengths = _fit_spectra(sources, pointing, fineness)
        self.geometry, self._sky = geometry, (sources, pointing, baselines)
        self._radius, self._strengths = min(float(radius), 1.0), strengths
        self._bounds = self._errors()
        errors = self._bounds * strengths
        if np.linalg.norm(errors) > _DRAWING_ERROR * np.linalg.norm(strengths):
            worst = int(errors.argmax())
            raise self._refusal(sources[worst].name, geometry, baselines)

    def record(self) -> ListDrawing:
        """Describe the drawing for its later users, who have only its pixels."""
        lit = np.flatnonzero(self._strengths)
        if len(lit) > MOST_PLACES:
            places, strengths = self._places[lit], self._strengths[lit]
            nearest = scipy.spatial.KDTree(places).query(places, _NEIGHBOURS)[1]
            brightest = strengths[nearest].max(axis=1)
            lit = lit[np.argsort(strengths / brightest)[:MOST_PLACES]]
        sources = (self._sky[0][each] for each in lit.tolist())
        stated = tuple(
            (float(e.direction[0]), float(e.direction[1]), float(e.major)) for e in sources
        )
        fastest = float(self._passed) if self._reaches[self._strengths > 0].any() else None
        return ListDrawing(stated, self._band_held(), fastest, self._radius)

    def _band_held(self) -> tuple[float, float] | None:
        """Return the data's band, widened as far as the spectra are right. None is any band."""
        sources, pointing, _ = self._sky
        if not any(any(e.terms) and e.terms_of == pointing.stokes for e in sources):
            return None
        low, high = _band(pointing)
        hertz = np.r_[low / (1 + _BEYOND_BAND), high * (1 + _BEYOND_BAND)]
        powers = self.terms.powers(hertz) if self.terms else np.ones((1, len(hertz)))
        misses, squares = np.zeros((2, len(hertz)))
        with np.errstate(all="ignore"):
            for each, terms in zip(sources, self._fluxes.T, strict=True):
                squares += (true := each.flux(pointing.stokes, hertz)) ** 2
                misses += (terms @ powers - true) ** 2
            holds = (misses - _DRAWING_ERROR**2 * squares <= 0).reshape(2, -1)
        below, above = (np.cumprod(holds, axis=1) * _BEYOND_BAND).max(axis=1).clip(1e-9).tolist()
        return low / (1 + below), high * (1 + above)

    def error_on_probes(self) -> float:
        """Measure the relative error on the baselines' probes. It is 0 for a usual list."""
        sources, pointing, baselines = self._sky
        u, v, w = np.abs(baselines.probes.T[:3])
        reach = min(baselines.reach, 0.5 / self.geometry.pixel)
        probes = baselines.probes[(np.maximum(u, v) <= reach) & (w <= baselines.depth)]
        uvw, hertz, counts = probes[:, :3], probes[:, 3], probes[:, 4]
        if not counts.any():
            return 0.0

        def rms(values: NDArray[Any]) -> float:
            return math.sqrt(np.average(np.abs(values) ** 2, weights=counts))

        def each_source() -> Iterator[tuple[NDArray[Any], NDArray[Any]]]:
            for each in sources:
                shape = unit_visibilities(each, pointing.direction, uvw)
                yield each.flux(pointing.stokes, hertz), shape

        parts = (np.array([flux * shape, flux**2, abs(flux)]) for flux, shape in each_source())
        true, squares, sizes = reduce(np.add, parts)
        if _SPARE * rms(true) >= rms(sizes):
            return 0.0
        powers = self.terms.powers(hertz) if self.terms else np.ones((1, len(hertz)))
        misses, unmeasured = np.zeros(len(hertz), complex), np.zeros(len(hertz))
        for index, (flux, shape) in enumerate(each_source()):
            misses += (self._fluxes[:, index] @ powers - flux) * shape
            if not self._is_smooth(index):
                misses += flux * self._misses(index, uvw)
            unmeasured += (flux * self._unmeasured_error(index)) ** 2
        error = math.hypot(rms(misses), rms(unmeasured**0.5)) / max(rms(true), FINEST * rms(sizes))
        is_usual = _SPARE * rms(true) >= rms(np.sqrt(squares))  # as with random phases
        return 0.0 if is_usual and error <= _DRAWING_ERROR + _SPECTRAL_ERROR else error

    def _misses(self, index: int, uvw: Floats) -> NDArray[Any]:
        """Return the errors of the interpolation of a source of 1 Jy, at [probe, 3] wavelengths.

        Its fringes are taken as products of those along the two axes, which hardly changes that.
        """
        place, reaches, pixel = self._places[index], self._reaches[index], self.geometry.pixel

        def turns(y: Any, x: Any) -> Floats:
            l, m = np.broadcast_arrays((self._size / 2 - x) * pixel, (y - self._size / 2) * pixel)
            drop = -(l**2 + m**2) / (1 + np.sqrt(np.maximum(1 - l**2 - m**2, 0)))
            return np.stack([l, m, drop], axis=-1) @ uvw.T

        lows, highs = np.floor(place - reaches).clip(0), np.ceil(place + reaches) + 1
        y, x = (
            np.arange(int(a), min(int(b), self._size)) for a, b in zip(lows, highs, strict=True)
        )
        (points, fluxes), middle = self._points(index), turns(*place)
        up, across = (
            np.exp(2j * np.pi * e) for e in (turns(y, place[1]), turns(place[0], x) - middle)
        )
        wanted = turns(points[:, 0], place[1]) + turns(place[0], points[:, 1]) - middle
        drawn = np.sum(up * (self._shape(index, y, x) @ across), axis=0)
        return drawn - fluxes @ np.exp(2j * np.pi * wanted)

    def _unmeasured_error(self, index: int) -> float:
        """Bound a Gaussian's aliases, and what an edge cuts from a smooth one, as shares of it."""
        if not self._is_smooth(index):
            return math.exp(-2 * math.pi**2 * self._widening) * bool(self._sigmas[index].any())
        sigma = self._sigmas[index].min() * self._projections[index].foreshortening
        return math.exp(-2 * (math.pi * sigma * (1 - self._passed)) ** 2) + self._bounds[index]

    def _errors(self) -> Floats:
        """Return the error of each source's visibilities, as a share of its flux."""
        errors, extended = np.zeros(len(self._places)), self._sigmas.any(axis=1)
        errors[~extended] = self._interpolation.errors(self._places[~extended])
        for index in np.flatnonzero(extended).tolist():
            place = self._places[index]
            if self._is_smooth(index):
                axes = self._axes(index) * self._sigmas[index, :, None]
                sigmas = np.linalg.norm(self._projections[index].to_image(axes), axis=0)
                errors[index] = scipy.special.ndtr(
                    -np.array([place + 0.5, self._size - 0.5 - place]) / sigmas
                ).sum()
            else:
                points, fluxes = self._points(index)
                errors[index] = self._interpolation.errors(points) @ fluxes
        return errors

    def _refusal(self, name: str, geometry: ImageGeometry, baselines: Baselines) -> BadInputError:
        if self._passed <= 0.49 and self._interpolation.width < self._size:
            return BadInputError(
                f"The source {name} is too near the image's edge to be drawn accurately: "
                "make the image larger, or remove it from the list."
            )
        arcseconds = math.degrees(geometry.pixel) * 3600
        fastest = baselines.fastest_fringe(geometry.size * geometry.pixel / 2**0.5, geometry.pixel)
        return BadInputError(
            f"The source {name} lies between pixels, which are too few or too coarse to draw it on "
            f"the longest baselines: give a larger image with a scale of at most "
            f"{arcseconds * min(_PASSED / fastest, 1):.3g}asec, or leave those baselines out."
        )

    def read(self, y: slice, x: slice) -> Floats | None:
        """Draw a region as [y, x], or as [term, y, x] if there are `terms`. None is all zeros."""
        starts, stops = np.array([[y.start, x.start], [y.stop, x.stop]])
        lows = np.maximum(np.floor(self._places - self._reaches), starts).astype(int)
        highs = np.minimum(np.ceil(self._places + self._reaches) + 1, stops).astype(int)
        if not len(near := np.flatnonzero((lows < highs).all(axis=1))):
            return None
        out = np.zeros((len(self._fluxes), *(stops - starts)))
        for index in near.tolist():
            (top, left), (bottom, right) = lows[index] - starts, highs[index] - starts
            pixels = (np.arange(lows[index, k], highs[index, k]) for k in (0, 1))
            shape = self._shape(index, *pixels)
            out[:, top:bottom, left:right] += self._fluxes[:, index, None, None] * shape
        return out if self.terms else out[0]

    def _shape(self, index: int, y: NDArray[np.intp], x: NDArray[np.intp]) -> Floats:
        """Draw a source of 1 Jy as [y, x], on these consecutive rows and columns."""
        if not self._reaches[index].any():
            return np.ones((1, 1))
        if self._is_smooth(index):
            sigmas, (y0, x0) = self._sigmas[index], self._places[index]
            scaled = self._axes(index) / sigmas[:, None]
            rows, columns, areas = self._projections[index].to_source(y[:, None] - y0, x - x0)
            major, minor = (a * rows + b * columns for a, b in scaled)
            return areas * np.exp(-(major**2 + minor**2) / 2) / (math.tau * sigmas.prod())
        points, fluxes = self._points(index)
        rows, columns = map(self._interpolation.weights_on, points.T, (y, x))
        return (rows.T * fluxes) @ columns

    def _is_smooth(self, index: int) -> bool:
        """Return whether a source is a Gaussian so wide that it can be sampled as it is."""
        sigma = self._sigmas[index].min() * self._projections[index].foreshortening
        return bool(sigma * (1 - self._passed) >= _SMOOTH * math.sqrt(self._widening))

    def _axes(self, index: int) -> Floats:
        """Return the directions of a source's axes, as [(major, minor), (y, x)]."""
        cos, sin = math.cos(self._angles[index]), math.sin(self._angles[index])
        return np.array([[cos, -sin], [sin, cos]])

    def _points(self, index: int) -> tuple[Floats, Floats]:
        """Return the places [point, (y, x)] and the fluxes of points that stand for a source."""
        major, minor = self._axes(index)
        (along, first), (across, second) = (
            _as_points(sigma, self._passed, self._widening) for sigma in self._sigmas[index]
        )
        offsets = (along[:, None, None] * major + across[:, None] * minor).reshape(-1, 2)
        places = self._places[index] + self._projections[index].to_image(offsets)
        return places, np.outer(first, second).ravel()


class _Flat:
    """The offsets in pixels within a Gaussian that lies in the image's plane, as WSClean's do."""

    foreshortening = 1.0

    def to_image(self, offsets: Floats) -> Floats:
        """Turn offsets [point, (y, x)] in the source's plane into offsets in the image."""
        return offsets

    def to_source(self, y: Floats, x: Floats) -> tuple[Floats, Floats, Floats | float]:
        """Turn offsets in the image into y and x in the source's plane, and pixels' areas there."""
        return y, x, 1.0


class _Projection(_Flat):
    """Those within a Gaussian that faces the observer, which the image turns and foreshortens."""

    def __init__(self, source: Direction, centre: Direction, pixel: float) -> None:
        self._rotation, self._pixel = rotation_between(source, centre), pixel
        self.foreshortening = self._rotation[2, 2]

    def to_image(self, offsets: Floats) -> Floats:
        l, m, _ = self._rotation @ self._chord((0, 0, 1), *offsets.T)
        return np.column_stack([m, -l]) / self._pixel

    def to_source(self, y: Floats, x: Floats) -> tuple[Floats, Floats, Floats]:
        chord = self._chord(self._rotation[:, 2], y, x)
        l, m, drop = np.tensordot(self._rotation.T, chord, 1)
        return m / self._pixel, -l / self._pixel, (1 + drop) / (self.foreshortening + chord[2])

    def _chord(self, start: Sequence[float] | Floats, y: Floats, x: Floats) -> Floats:
        """Return the change in (l, m, n) from `start` to these offsets in pixels, as [3, ...]."""
        (l0, m0, n0), l, m = start, -x * self._pixel, y * self._pixel
        loss = np.minimum(l * (2 * l0 + l) + m * (2 * m0 + m), 0.99 * n0**2)  # of n squared
        return np.array(np.broadcast_arrays(l, m, -loss / (n0 + np.sqrt(n0**2 - loss))))


class _Interpolation:
    """The weights that spread a point over pixels along one axis, and keep its fringes.

    They are a least-squares fit, on the pixels that are nearest to the point within the image.
    Far from an edge they are much like a windowed sinc.

    Args:
        passed: The fastest fringe to keep, in turns for each pixel.
        size: The image's width in pixels.
        fineness: See `fineness_for`.
    """

    def __init__(self, passed: float, size: int, fineness: float) -> None:
        half = math.ceil(_SHARPNESS / max(0.5 - passed, _SHARPNESS / _MAX_HALF_WIDTH))
        half = math.ceil(max(half, _HALF_WIDTH) * _widening(fineness))
        self.width, self._size = min(2 * half, size), size
        self._rates = math.tau * passed * np.cos(np.linspace(0, math.pi / 2, 2 * self.width))
        self._fringes = self._fringes_of(np.arange(self.width, dtype=float))
        self._left, singular, self._right = np.linalg.svd(self._fringes.T, full_matrices=False)
        damping = len(self._rates) * (fineness * _PIXEL_ERROR / 10) ** 2
        self._gains = singular / (singular**2 + damping)

    def weights_on(self, places: Floats, pixels: NDArray[np.intp]) -> Floats:
        """Return the weights of points at `places` on these pixels, as [point, pixel]."""
        firsts, weights, _ = self._fit(places)
        columns = pixels - firsts[:, None]
        inside = (columns >= 0) & (columns < self.width)
        return np.take_along_axis(weights, columns * inside, axis=1) * inside

    def errors(self, places: Floats) -> Floats:
        """Return the greatest error of the fringes of points at [point, (y, x)]."""
        flat, out = places.ravel(), np.zeros(places.size)
        between = np.flatnonzero((flat != np.rint(flat)) | (flat < 0) | (flat >= self._size))
        for start in range(0, len(between), _POINTS_AT_ONCE):
            some = between[start : start + _POINTS_AT_ONCE]
            _, weights, wanted = self._fit(flat[some])
            misses = np.hypot(*np.split(weights @ self._fringes - wanted, 2, axis=1)).max(axis=1)
            out[some] = misses + _PIXEL_ERROR * (np.linalg.norm(weights, axis=1) - 1).clip(0)
        return out.reshape(-1, 2).sum(axis=1)

    def _fit(self, places: Floats) -> tuple[NDArray[np.intp], Floats, Floats]:
        """Return each point's first pixel, its weights from there on, and its true fringes."""
        firsts = (np.floor(places) + 1 - self.width // 2).clip(0, self._size - self.width)
        wanted = self._fringes_of(places - firsts)
        # What is fitted is the change from the nearest pixel, so a point on a pixel stays there.
        nearest = np.rint(places - firsts).clip(0, self.width - 1).astype(int)
        weights = ((wanted - self._fringes[nearest]) @ self._left * self._gains) @ self._right
        weights[np.arange(len(places)), nearest] += 1
        return firsts.astype(np.intp), weights, wanted

    def _fringes_of(self, places: Floats) -> Floats:
        """Return the cosines and then the sines of points' phases, as [point, 2 * rate]."""
        phases = np.outer(places, self._rates)
        return np.hstack([np.cos(phases), np.sin(phases)])


def _as_points(sigma: float, passed: float, widening: float) -> tuple[Floats, Floats]:
    """Return the offsets and fluxes of points that stand for a Gaussian along one axis.

    They are so close that its aliases, which their spacing causes, miss the fringes up to `passed`.
    """
    if not sigma:
        return np.zeros(1), np.ones(1)
    step = 1 / (math.sqrt(2) * passed + math.sqrt(widening) / sigma)
    count = math.ceil(_SIGMAS * sigma / step)
    offsets = np.linspace(-step * count, step * count, 2 * count + 1, dtype=np.float64)
    fluxes = np.exp(-((offsets / sigma) ** 2) / 2)
    return offsets, fluxes / fluxes.sum()


def _band(pointing: Pointing) -> tuple[float, float]:
    half = abs(pointing.bandwidth) / 2
    low, high = (max(pointing.frequency + each, LOWEST_FREQUENCY) for each in (-half, half))
    return low, high


def _fit_spectra(
    sources: Sequence[ListedSource], pointing: Pointing, fineness: float
) -> tuple[TaylorTerms | None, Floats, Floats]:
    """Fit the fewest terms that give the sources' spectra, in an ordinary polynomial if one will.

    Returns:
        The form, the terms as [term, source], and each source's greatest |flux| in the band.
    """
    low, high = _band(pointing)
    frequencies = frequencies_across(low, high)
    with np.errstate(over="ignore"):
        spectra = np.column_stack([each.flux(pointing.stokes, frequencies) for each in sources])
    if not np.isfinite(spectra).all():
        raise BadInputError("A source's spectrum overflows in this band: check its SpectralIndex.")
    # A steep spectrum's faint end may be imaged alone, so errors are judged by the flux at each
    # frequency if possible. Terms that are expanded about that end do not cancel there.
    sizes = np.linalg.norm(spectra, axis=1)
    middle, slope, bend = math.sqrt(low * high), 0.0, 0.0
    if sizes.all() and low < high:
        _, slope, bend = polynomial.polyfit(np.log(frequencies / middle), np.log(sizes), 2)
    index = float(np.clip(slope, -MAX_INDEX, MAX_INDEX))
    shared = TaylorTerms(middle, 2, logarithmic=True, index=index)
    forms = (
        TaylorTerms((low + high) / 2, 1),
        TaylorTerms(float(frequencies[sizes.argmin()]), 1, logarithmic=True),
        TaylorTerms(middle, 1, logarithmic=True),
        shared,
        replace(shared, curvature=float(np.clip(bend, -MAX_CURVATURE, 0))),
    )
    # Only a polynomial can pass through 0, where no error is small beside the flux.
    polynomials = [not each.logarithmic for each in sources]
    floors = 0.0, *([np.median(np.linalg.norm(spectra[:, polynomials], axis=1))] * any(polynomials))
    for floor, form, count in product(floors, forms, range(1, MAX_TERMS + 1)):
        terms, units = (
            replace(form, count=max(count, form.count)),
            np.maximum(sizes, floor)[:, None],
        )
        units[units == 0] = sizes.max() or 1
        powers, wanted = terms.powers(frequencies).T / units, spectra / units
        scales = np.linalg.norm(powers, axis=0).clip(np.finfo(float).tiny)
        fluxes = linear.lstsq(powers / scales, wanted) / scales[:, None]
        misfit = np.linalg.norm(powers @ fluxes - wanted, axis=1).max()
        summed = np.sqrt(powers**2 @ (fluxes**2).sum(axis=1)).max()
        if misfit <= fineness * _SPECTRAL_ERROR and summed <= _MAX_CANCELLATION:
            return terms if terms.count > 1 else None, fluxes, np.abs(spectra).max(axis=0)
    raise BadInputError(
        f"The sources' spectra change too much from {low / 1e6:.6g} to {high / 1e6:.6g} MHz to be "
        "fitted accurately: check their SpectralIndex, or ingest parts of the band apart."
    )


def _cosines(sources: Sequence[ListedSource], pointing: Pointing) -> Floats:
    ra, dec = np.transpose([each.direction for each in sources])
    return direction_cosines(ra, dec, pointing.direction)


def _sigmas(sources: Sequence[ListedSource]) -> Floats:
    """Return the Gaussians' standard deviations in radians, as [(major, minor), source]."""
    return np.transpose([(each.major, each.minor) for each in sources]) / math.sqrt(2 * HALF_POWER)
