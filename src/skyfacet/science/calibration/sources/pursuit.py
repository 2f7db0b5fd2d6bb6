"""Matching pursuit: point sources are fitted to a sample by direct sum, and subtracted from it.

The short baselines make a coarse image, and each of its peaks is fitted with ever longer ones.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from functools import reduce
from typing import NamedTuple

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
    phasors,
    search_geometry,
)
from skyfacet.science.calibration.sources.patches import cosines_of

FEWEST_SAMPLES = 32
"""With fewer than this, nothing is imaged or fitted."""

_MAX_PEAKS = 100  # of one coarse image
_LOUD = 3.5  # medians of the residuals: a larger one is weighted down, as interference may be
_SAMPLES_FOR_SIDELOBES = 2**14  # which give them to 1% of their source
_STEPS = 4  # of a fit, with the baselines up to one length
_LONGER = 3.0  # from one length to the next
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
        self.samples = samples = samples.take(np.argsort(lengths_of(samples), kind="stable"))
        self.left, self._uvw = samples["value"].copy(), np.asfortranarray(samples["uvw"])
        self._lengths, self._even = lengths_of(samples), even_weights(samples, image)
        frequencies, self._channels = np.unique(samples["frequency"], return_inverse=True)
        self._powers = np.vander(band_position(band, frequencies), SPECTRUM_TERMS, True)
        self.ignore(False)

    def ignore(self, some: NDArray[np.bool_] | bool) -> None:
        """Give just these samples no say in any fit. Sources are still subtracted from them."""
        self._ignored = some
        self._weigh()

    def peaks(self, width: float, sigmas: float) -> list[Peak]:
        """Image so many widths of the image, and list the peaks above so many sigmas.

        If that lacks the memory, as it may where w is large, it is done with shorter baselines.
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
            uvw, weights = self._uvw[:count], self.weights[:count]
            slopes = _slopes(uvw, place)
            weighted = slopes.T * weights
            inverse = linear.pinv(weighted @ slopes, rcond=1e-6, hermitian=True)
            for _ in range(_STEPS * bool(weights.any())):
                turned = self.left[:count] * phasors(uvw @ -towards(*place))
                flux = weights @ turned.real.astype(float) / weights.sum()
                if flux <= 0:
                    return None
                step = inverse @ (weighted @ turned.imag.astype(float)) / flux
                place = place + step
                if math.hypot(*step) * min(limit, self._lengths[-1]) < 1e-3:
                    break
            if not math.dist(place, (l, m)) < 3 * max(reach, SHORT / self._lengths[-1]):
                return None
            limit *= _LONGER
        l, m = place.tolist()
        sums = np.bincount(self._channels, self.weights * self.seen_at(l, m))
        weights = np.bincount(self._channels, self.weights)
        # A polynomial could do anything in an ignored channel, so that is given the mean flux.
        sums, weights = (np.where(weights > 0, each, each.mean()) for each in (sums, weights))
        normal = self._powers.T * weights @ self._powers
        return PointSource(l, m, tuple(linear.lstsq(normal, sums @ self._powers, 1e-7).tolist()))

    def uncertainty(self, point: PointSource) -> Floats:
        """Return the standard errors of l and m, for a point that is not yet subtracted.

        All the samples of an antenna share its errors of phase, so only antennas are independent.
        """
        slopes = _slopes(self._uvw, np.array([point.l, point.m]))
        weighted = slopes.T * self.weights
        phases = (self.left * self.wave(point.l, point.m).conj()).imag / self.flux_of(point)
        pulls = linear.pinv(weighted @ slopes, rcond=1e-6, hermitian=True) @ (weighted * phases)
        antennas = self.samples["antennas"].ravel()
        return np.array([math.hypot(*np.bincount(antennas, each.repeat(2))) for each in pulls])

    def subtract(self, point: PointSource) -> None:
        fluxes = np.float32(self._powers @ point.spectrum)
        self.left -= fluxes.take(self._channels) * self.wave(point.l, point.m)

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
        flux, lower = self.flux_of(point), []
        for peak in peaks:
            count = int(self._lengths.searchsorted(SHORT / peak.pixel))
            some = slice(0, count, -(-count // _SAMPLES_FOR_SIDELOBES))
            wave = phasors(self._uvw[some] @ (towards(point.l, point.m) - towards(peak.l, peak.m)))
            sidelobe = flux * float(
                self.weights[some] @ wave.real / (self.weights[some].sum() or 1)
            )
            lower.append(peak._replace(height=peak.height - sidelobe))
        return lower

    def is_steady(self, point: PointSource) -> bool:
        """Return whether every part of the observation sees a point that is not yet subtracted.

        The sidelobes and grating lobes of another source turn about it with the Earth. Where those
        of a few times cross they make a peak, an alias, which the other times do not see.
        """
        return self._is_in_all_parts(point, np.unique(self.samples["time"], return_inverse=True)[1])

    def is_compact(self, point: PointSource, share: float = _LEAST_IN_PART) -> bool:
        """Return whether baselines of all lengths see this share of it, unlike diffuse emission."""
        return self._is_in_all_parts(point, np.arange(len(self.left)), share)

    def flux_of(self, point: PointSource) -> float:
        """Return a point's mean flux over the sample, in Jy."""
        weights = np.bincount(self._channels, self._even)
        return float(np.average(self._powers @ point.spectrum, weights=weights))

    def wave(self, l: float, m: float) -> Visibilities:
        """Return the [sample] visibilities of a point of 1 Jy."""
        return phasors(self._uvw @ towards(l, m))

    def seen_at(self, l: float, m: float) -> NDArray[np.float32]:
        """Return the flux that each sample has left towards a place, in Jy."""
        return (self.left * self.wave(l, m).conj()).real

    def sizes(self) -> Floats:
        """Return the size of what is left of each sample, in proportion to its noise."""
        return np.abs(self.left) * np.sqrt(self.samples["weight"])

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
        self.weights = self._even / (sizes / (_LOUD * np.median(sizes) or np.inf)).clip(1) ** 2
        self.weights[self._ignored] = 0


def _slopes(uvw: Floats, place: Floats) -> Floats:
    """Return how the phase of a point changes with its l and m, as [sample, 2]."""
    return (math.tau * np.c_[np.eye(2), -place / (1 + towards(*place)[2])] @ uvw.T).T


def _peaks_of(pixels: NDArray, search: ImageGeometry, sigmas: float) -> list[Peak]:
    """List the highest local maxima, each at the top of the paraboloid through its neighbours."""
    noise = 1.4826 * float(np.median(np.abs(pixels)))
    highest = np.pad(pixels, 2, "edge")
    for _ in "yx":
        highest = reduce(np.maximum, (highest[n : n + len(pixels)] for n in range(5))).T
    is_peak = (pixels > sigmas * noise) & (pixels == highest)
    places, padded, peaks = np.argwhere(is_peak), np.pad(pixels, 1, "reflect"), []
    for y, x in places[np.argsort(-pixels[*places.T], kind="stable")[:_MAX_PEAKS]]:
        near = padded[y : y + 3, x : x + 3].astype(float)
        slope = np.array([near[2, 1] - near[0, 1], near[1, 2] - near[1, 0]]) / 2
        twist = (near[0, 0] + near[2, 2] - near[0, 2] - near[2, 0]) / 4
        curve = np.array([[near[:, 1] @ [1, -2, 1], twist], [twist, near[1] @ [1, -2, 1]]])
        step = linear.lstsq(-curve, slope, rcond=1e-2).clip(-1, 1)
        l, m = cosines_of(search, y + step[0], x + step[1])
        peaks.append(Peak(l, m, near[1, 1] + max(slope @ step, 0) / 2, noise, search.pixel))
    return peaks
