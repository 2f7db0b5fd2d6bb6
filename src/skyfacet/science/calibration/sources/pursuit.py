"""Matching pursuit: point sources are fitted to a sample by direct sum, and subtracted from it.

The short baselines make a coarse image, and each of its peaks is fitted with ever longer ones.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from functools import cache, cached_property, partial
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from skyfacet.data import linear
from skyfacet.data.sky import SMALLEST_IMAGE, ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.chain import (
    SPECTRUM_TERMS,
    Floats,
    Visibilities,
    band_position,
    towards,
)
from skyfacet.science.calibration.gains.directions import PointSource
from skyfacet.science.calibration.gains.extrapolation import with_only_sure_terms
from skyfacet.science.calibration.samples import (
    SEARCH_PIXELS,
    SHORT,
    Samples,
    even_weights,
    lengths_of,
    median_of,
    search_geometry,
    taken,
)
from skyfacet.science.calibration.sources._native import moments, wave
from skyfacet.science.calibration.sources.patches import cosines_of
from skyfacet.science.deconvolution.filters import highest_near
from skyfacet.system.threads import at_once, side_by_side

T = TypeVar("T")

FEWEST_SAMPLES = 32
"""With fewer than this, nothing is imaged or fitted."""

_MAX_PEAKS = 100  # of one coarse image
_LOUD = 3.5  # medians of the residuals: a larger one is weighted down, as interference may be
_SAMPLES_FOR_SIDELOBES = 2**14  # which give them to 1% of their source
_STEPS = 4  # of a fit, with the baselines up to one length
_LONGER = 3.0  # from one length to the next
_BLOCK = 2**16  # samples, which one thread takes at a time
_PARTS = 4  # of equal weight
_LEAST_IN_PART = 0.4  # of a source's mean flux: a turning beam takes away a few tenths

Imager = Callable[[Floats, Visibilities, Floats, ImageGeometry], NDArray[np.floating]]
"""A function that makes a dirty image from uvw in wavelengths, visibilities and weights."""


class Peak(NamedTuple):
    """A local maximum of a coarse image, between its pixels."""

    l: float
    m: float
    height: float  # Jy/beam
    noise: float  # of that image, with its sidelobes
    pixel: float  # of that image, in radians


class Pursuit:
    """A sample, in order of baseline length, less the sources that have been subtracted.

    Attributes:
        samples: As they were given.
        left: [sample], what is left of their values, in Jy.
        weights: [sample], by which neither a compact core nor interference rules a fit.
    """

    def __init__(self, samples: Samples, image: ImageGeometry, band: Span, invert: Imager) -> None:
        self.image, self.band, self.invert = image, band, invert
        lengths = lengths_of(samples)
        if not np.diff(lengths[order := np.argsort(lengths)]).all():  # the fast sort is not stable
            order = np.argsort(lengths, kind="stable")
        self.samples = samples = taken(samples, order)
        self.left, self._lengths = samples["value"].copy(), lengths[order]
        self._even, self._uvw, self._roots, (frequencies, self._channels) = at_once(
            partial(even_weights, samples, image),
            partial(np.asfortranarray, samples["uvw"]),
            partial(np.sqrt, samples["weight"]),
            partial(_numbered, samples["frequency"]),
        )
        self._in_channels = np.bincount(self._channels, self._even)
        self._powers = np.vander(band_position(band, frequencies), SPECTRUM_TERMS, True)
        self.ignore(False)

    def ignore(self, some: NDArray[np.bool_] | bool) -> None:
        """Give just these samples no say in any fit. Sources are still subtracted from them."""
        self._ignored = some
        self._weigh()

    def peaks(self, width: float, sigmas: float) -> list[Peak]:
        """Image so many widths of the image, and list the peaks above so many sigmas.

        If w is too long for that, it is done with shorter baselines.
        """
        self._weigh()
        most = SEARCH_PIXELS
        while most >= SMALLEST_IMAGE:
            search = search_geometry(self.image, width, most)
            short = slice(self._lengths.searchsorted(SHORT / search.pixel))
            if np.count_nonzero(self.weights[short]) < FEWEST_SAMPLES:
                break
            with suppress(BadInputError):
                own = self._uvw[short], self.left[short], self.weights[short]
                return _peaks_of(self.invert(*own, search), search, sigmas)
            most = search.size // 3 * 2
        return []

    def fit(self, l: float, m: float, reach: float) -> PointSource | None:
        """Fit a point within a few times `reach` radians of (l, m), by the Gauss-Newton method."""
        place, limit, count = np.array([l, m]), SHORT / reach, 0
        while count < len(self.left):
            count = int(self._lengths.searchsorted(limit))
            slopes = _slopes(place)
            for _ in range(_STEPS):
                weight, seen, pulls, products = self._moments(place, count)
                if not weight:
                    break
                if seen <= 0:
                    return None
                inverse = linear.pinv(slopes @ products @ slopes.T, rcond=1e-6, hermitian=True)
                step = inverse @ (slopes @ pulls) * (weight / seen)
                place = place + step
                if math.hypot(*step) * min(limit, self._lengths[-1]) < 1e-3:
                    break
            if not math.dist(place, (l, m)) < 3 * max(reach, SHORT / self._lengths[-1]):
                return None
            limit *= _LONGER
        l, m = place.tolist()
        sums, weights = self._sums_by_channel(l, m)
        # A polynomial could do anything in an ignored channel, so that is given the mean flux.
        sums, weights = (np.where(weights > 0, each, each.mean()) for each in (sums, weights))
        normal = self._powers.T * weights @ self._powers
        return PointSource(l, m, tuple(linear.lstsq(normal, sums @ self._powers, 1e-7).tolist()))

    def uncertainty(self, point: PointSource) -> Floats:
        """Return the standard errors of l and m, for a point that is not yet subtracted.

        All the samples of an antenna share its errors of phase, so only antennas are independent.
        """
        slopes = (_slopes(np.array([point.l, point.m])) @ self._uvw.T).T
        weighted = slopes.T * self.weights
        phases = (self.left * self.wave(point.l, point.m).conj()).imag / self.flux_of(point)
        pulls = linear.pinv(weighted @ slopes, rcond=1e-6, hermitian=True) @ (weighted * phases)
        antennas = self.samples["antennas"].ravel()
        return np.array([math.hypot(*np.bincount(antennas, each.repeat(2))) for each in pulls])

    def subtract(self, point: PointSource) -> None:
        fluxes, place = np.float32(self._powers @ point.spectrum), towards(point.l, point.m)

        def subtract(some: slice) -> None:
            self.left[some] -= fluxes.take(self._channels[some]) * wave(self._uvw[some], place)

        _in_blocks(subtract, len(self.left))

    def refit(self, point: PointSource) -> PointSource:
        """Fit a point that has been subtracted again, now that others have been too."""
        self.subtract(point.scaled(-1))
        point = self.fit(point.l, point.m, self.image.pixel) or point
        self.subtract(point)
        return point

    def for_whole_band(self, point: PointSource) -> PointSource:
        """Give a subtracted point a spectrum that also holds where the sample has no channels."""
        weights, seen = np.bincount(self._channels, self.weights), self.seen_at(point.l, point.m)
        variance = float(np.sum((self.weights * seen) ** 2, dtype=float) / (weights.sum() or 1))
        normal = self._powers.T * weights @ self._powers
        spectrum = with_only_sure_terms(np.array(point.spectrum), normal, variance)
        return PointSource(point.l, point.m, tuple(spectrum.tolist()))

    def without_sidelobes(self, peaks: list[Peak], point: PointSource) -> list[Peak]:
        """Return some peaks as they would have been had a point been subtracted before."""
        flux, own = self.flux_of(point), towards(point.l, point.m)

        @cache
        def imaged(pixel: float) -> tuple[Floats, Floats]:
            count = int(self._lengths.searchsorted(SHORT / pixel))
            some = slice(0, count, -(-count // _SAMPLES_FOR_SIDELOBES))
            shares = self.weights[some] / (self.weights[some].sum() or 1)
            return np.asfortranarray(self._uvw[some]), shares

        def lowered(peak: Peak) -> Peak:
            uvw, shares = imaged(peak.pixel)
            sidelobe = shares @ wave(uvw, own - towards(peak.l, peak.m)).real
            return peak._replace(height=peak.height - flux * float(sidelobe))

        return list(map(lowered, peaks))

    def is_steady(self, point: PointSource) -> bool:
        """Return whether every part of the observation sees a point that is not yet subtracted.

        The sidelobes and grating lobes of another source turn about it with the Earth. Where those
        of a few times cross they make a peak, an alias, which the other times do not see.
        """
        return self._is_in_all_parts(point, self._dumps)

    def is_compact(self, point: PointSource, share: float = _LEAST_IN_PART) -> bool:
        """Return whether baselines of all lengths see this share of it, unlike diffuse emission."""
        return self._is_in_all_parts(point, np.arange(len(self.left)), share)

    def flux_of(self, point: PointSource) -> float:
        """Return a point's mean flux over the sample, in Jy."""
        return float(np.average(self._powers @ point.spectrum, weights=self._in_channels))

    def wave(self, l: float, m: float) -> Visibilities:
        """Return the [sample] visibilities of a point of 1 Jy."""
        return wave(self._uvw, towards(l, m))

    def seen_at(self, l: float, m: float) -> NDArray[np.float32]:
        """Return the flux that each sample has left towards a place, in Jy."""
        return (self.left * self.wave(l, m).conj()).real

    def sizes(self) -> Floats:
        """Return the size of what is left of each sample, in proportion to its noise."""
        return np.abs(self.left) * self._roots

    @cached_property
    def _dumps(self) -> NDArray[np.intp]:
        return _numbered(self.samples["time"])[1]

    def _moments(self, place: Floats, count: int) -> tuple[float, float, Floats, Floats]:
        """Return the `moments` of so many of the shortest baselines, towards (l, m)."""

        def of(some: slice) -> Floats:
            return moments(self._uvw[some], towards(*place), self.left[some], self.weights[some])

        sums = sum(_in_blocks(of, count), np.zeros(14))
        return sums[0], sums[1], sums[2:5], sums[5:].reshape(3, 3)

    def _sums_by_channel(self, l: float, m: float) -> Floats:
        """Return the weighted fluxes towards a place, and the weights, as [2, channel]."""

        def of(some: slice) -> list[NDArray]:
            seen = (self.left[some] * wave(self._uvw[some], -towards(l, m))).real
            terms = self.weights[some] * seen, self.weights[some]
            return [np.bincount(self._channels[some], each, len(self._powers)) for each in terms]

        return np.asarray(np.sum(_in_blocks(of, len(self.left)), axis=0))

    def _is_in_all_parts(
        self, point: PointSource, ranks: NDArray[np.intp], share: float = _LEAST_IN_PART
    ) -> bool:
        shares = np.bincount(ranks, self.weights) / self.weights.sum()
        parts = ((shares.cumsum() - shares / 2) * _PARTS).astype(int)[ranks]
        sums = np.bincount(parts, self.weights * self.seen_at(point.l, point.m))
        least = share * self.flux_of(point) * np.bincount(parts, self.weights)
        return bool((sums >= least).all())

    def _weigh(self) -> None:
        sizes = self.sizes()
        self.weights = self._even / (sizes / (_LOUD * median_of(sizes) or np.inf)).clip(1) ** 2
        self.weights[self._ignored] = 0


def _in_blocks(work: Callable[[slice], T], count: int) -> list[T]:
    return side_by_side(work, (slice(n, min(n + _BLOCK, count)) for n in range(0, count, _BLOCK)))


def _numbered(values: Floats) -> tuple[Floats, NDArray[np.intp]]:
    """Return the distinct values, which are few, and the place of each value among them."""
    distinct = np.unique(values)
    return distinct, distinct.searchsorted(values)


def _slopes(place: Floats) -> Floats:
    """Return how the phase of a point changes with its l and m, as [2, (u, v, w)]."""
    return np.asarray(math.tau * np.column_stack([np.eye(2), -place / (1 + towards(*place)[2])]))


def _peaks_of(pixels: NDArray, search: ImageGeometry, sigmas: float) -> list[Peak]:
    """List the highest local maxima, each at the top of the paraboloid through its neighbours."""
    highest, deviation = at_once(lambda: highest_near(pixels, 2), lambda: median_of(abs(pixels)))
    noise = 1.4826 * deviation
    places = np.flatnonzero((pixels > sigmas * noise) & (pixels == highest))
    places = places[np.argsort(-pixels.ravel()[places], kind="stable")[:_MAX_PEAKS]]
    if not len(places):
        return []
    (y, x), last = np.divmod(places, len(pixels)), len(pixels) - 1
    rows, columns = (last - np.abs(last - np.abs(each + np.c_[-1:2])) for each in (y, x))
    near = pixels[rows[:, None], columns].astype(float)  # [3, 3, peak], mirrored at the edges
    slopes = np.array([near[2, 1] - near[0, 1], near[1, 2] - near[1, 0]]).T / 2
    twists = (near[0, 0] + near[2, 2] - near[0, 2] - near[2, 0]) / 4
    curves = np.array([[[1, -2, 1] @ near[:, 1], twists], [twists, [1, -2, 1] @ near[1]]]).T
    steps = (linear.pinv(-curves, rcond=1e-2) @ slopes[..., None])[..., 0].clip(-1, 1)
    heights = near[1, 1] + (slopes * steps).sum(axis=1).clip(0) / 2
    found = np.transpose([*cosines_of(search, y + steps[:, 0], x + steps[:, 1]), heights])
    return [Peak(l, m, height, noise, search.pixel) for l, m, height in found.tolist()]
