"""Finding bright sources outside the image, and fitting their positions and spectra.

A pass keeps a random sample of its residual visibilities, of a size that does not depend on the
data. The short baselines among them make a coarse image of twice the field. Each bright peak is
then fitted by direct sum, with ever longer baselines. See docs/calibration.md.
"""

import math
from collections.abc import Callable, Sequence
from contextlib import suppress

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data import linear
from skyfacet.data.chunks import Sampling
from skyfacet.data.sky import SMALLEST_IMAGE, SPEED_OF_LIGHT, ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.science.calibration import MAX_OUTSIDE, OUTSIDE_PREFIX, SkyCircle, Span
from skyfacet.science.calibration.chain import (
    SPECTRUM_TERMS,
    Floats,
    Visibilities,
    band_position,
    flux_of,
    towards,
)
from skyfacet.science.calibration.directions import Direction, PointSource, unused_name
from skyfacet.science.calibration.patches import cosines_of

SAMPLES = 2**18
"""The most samples that are kept of short baselines, and the most of long ones."""

SAMPLE = np.dtype(
    [("rank", "<f8"), ("uvw", "<f8", 3), ("frequency", "<f8"), ("value", "<c16"), ("weight", "<f8")]
)
"""The record of one sample, with uvw in wavelengths. Those of the lowest rank are kept."""

SEARCH_PIXELS = 768

_WIDTH = 2.1  # of the search, in widths of the image
_WIDEST = 1.0  # radians, beyond which the corners come too near the horizon
_SHORT = 0.3  # cycles for each pixel of the search: the longest baseline that is imaged
_MIN_SIGMAS = 8.0
_MIN_SIGMAS_IN_REGION = 5.0
_MAX_SIDELOBE = 0.1  # a peak below this fraction of the brightest that remains may be its sidelobe
_MAX_ARTEFACT = 0.03  # of a source that was subtracted without gains of its own
_KEEP_AWAY = 8  # pixels of the search, around a source that is known
_MAX_RIVALS = 16  # the brighter peaks whose sidelobes are taken from a new one
_ROUNDS = 3
_STEPS = 4  # of a fit, with the baselines up to one length
_LONGER = 3.0  # from one length to the next

Samples = NDArray[np.void]
Imager = Callable[[Floats, Visibilities, Floats, ImageGeometry], NDArray[np.floating]]
"""A function that makes a dirty image from uvw in wavelengths, visibilities and weights."""


def search_geometry(image: ImageGeometry, most: int = SEARCH_PIXELS) -> ImageGeometry:
    """Return the pixels of the coarse image in which sources are looked for."""
    size, field = min(most, 2 * image.size), image.size * image.pixel
    return ImageGeometry(size, max(min(_WIDTH * field, _WIDEST), field) / size)


def draw_sample(
    sampling: Sampling,
    residuals: Visibilities,
    weights: NDArray[np.float32],
    image: ImageGeometry,
    visibilities: int,
) -> Samples:
    """Draw a block's share of the sample. The same block always gives the same samples.

    Args:
        sampling: The block's coordinates.
        residuals: [row, channel], Jy.
        weights: [row, channel].
        image: The image of the pass.
        visibilities: How many there are in the whole pass.
    """
    rate = SAMPLES / visibilities
    oversampled = max((search_geometry(image).pixel / image.pixel / 4) ** 2, 2) * rate
    seed = sampling.window, sampling.first_channel, *sampling.uvw[0].copy().view(np.uint64).tolist()
    random = np.random.default_rng(seed)
    count = random.binomial(residuals.size, min(oversampled, 1))
    places = random.choice(residuals.size, count, replace=False, shuffle=False)
    rows, channels = np.divmod(places, residuals.shape[1])
    samples = np.empty(count, SAMPLE)
    samples["rank"] = random.random(count) * min(oversampled, 1)
    samples["frequency"] = sampling.frequencies[channels]
    samples["uvw"] = sampling.uvw[rows] * (samples["frequency"] / SPEED_OF_LIGHT)[:, None]
    samples["value"], samples["weight"] = residuals[rows, channels], weights[rows, channels]
    wanted = (samples["rank"] < rate) | _is_short(samples, search_geometry(image))
    return samples.compress(wanted & (samples["weight"] > 0))


def trim_sample(samples: Samples, image: ImageGeometry) -> Samples:
    """Keep the samples of lowest rank, in that order, whatever order they came in."""
    order = np.argsort(samples["rank"])
    short = _is_short(samples, search_geometry(image))[order]
    return samples.take(np.concatenate([order[short][:SAMPLES], order[~short][:SAMPLES]]))


def _is_short(samples: Samples, search: ImageGeometry) -> NDArray[np.bool_]:
    return _lengths(samples) * search.pixel < _SHORT


def _lengths(samples: Samples) -> Floats:
    return np.hypot(*samples["uvw"][:, :2].T)


def _phasors(turns: Floats) -> Visibilities:
    """Return exp(2 pi i turns), ten times as fast as NumPy's complex exponential."""
    angles = ((turns - np.rint(turns)) * math.tau).astype(np.float32)
    out = np.empty(angles.shape, np.complex64)
    out.real, out.imag = np.cos(angles), np.sin(angles)
    return out


def is_outside(image: ImageGeometry, l: float, m: float) -> bool:
    """Return whether a place is over a pixel beyond the outermost ones, where no model reaches."""
    return max(abs(l / image.pixel - 0.5), abs(m / image.pixel + 0.5)) > image.size / 2 + 0.5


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
        regions: Where the user expects sources, which then get the regions' names.
        invert: Makes the coarse image. If it lacks the memory, as it may where w is large, the
            search is made with fewer pixels and shorter baselines.
    """
    pixels = search_geometry(image).size
    while pixels >= SMALLEST_IMAGE:
        with suppress(BadInputError):
            search = search_geometry(image, pixels)
            return _search(samples.copy(), image, search, band, known, solved, regions, invert)
        pixels = pixels // 3 * 2
    return []


def _search(
    samples: Samples,
    image: ImageGeometry,
    search: ImageGeometry,
    band: Span,
    known: Sequence[Direction],
    solved: int,
    regions: Sequence[SkyCircle],
    invert: Imager,
) -> list[Direction]:
    """Find sources in one coarse image, and subtract each from the samples."""
    found = list(known)
    short = np.flatnonzero(_is_short(samples, search))
    if len(short) < 100:
        return []
    samples["weight"] = _even_weights(samples, search)
    uvw, weights = samples["uvw"][short], samples["weight"][short]
    fluxes = (
        flux_of(each, band, np.array(band)).mean() for each in known[solved:] if not each.inside
    )
    unsolved = float(max(fluxes, default=0))
    for _ in range(_ROUNDS):
        pixels = invert(uvw, samples["value"][short].astype(np.complex64), weights, search)
        noise, before = 1.4826 * float(np.median(np.abs(pixels))), len(found)
        floor, brightest = _MAX_ARTEFACT * unsolved, float(pixels.max())
        brighter, others = list[tuple[float, float]](), np.zeros(len(short), np.complex64)
        for l, m, height in _peaks(pixels, search, _MIN_SIGMAS_IN_REGION * noise):
            count = sum(not each.inside for each in found)
            named = (
                r.name for r in regions if math.hypot(l - r.l, m - r.m) < r.radius + search.pixel
            )
            name = next((each for each in named if all(each != d.name for d in found)), None)
            nearest = min((math.hypot(l - d.l, m - d.m) for d in found), default=math.inf)
            if not is_outside(image, l, m) or nearest < _KEEP_AWAY * search.pixel:
                floor = max(floor, _MAX_SIDELOBE * height)
                brighter.append((l, m))
                continue
            least = _MIN_SIGMAS_IN_REGION * noise if name else max(_MIN_SIGMAS * noise, floor)
            if height < least or (count >= MAX_OUTSIDE and not name):
                continue
            # It may be a sidelobe of a source that has just been subtracted, or of one that the
            # model still lacks. Those of a regular array or a snapshot can be nearly as high.
            for place in brighter[:_MAX_RIVALS]:
                wave = _phasors(uvw @ towards(*place))
                left = (samples["value"][short] - others) * wave.conj()
                others += wave * np.average(left.real, weights=weights)
            brighter.clear()
            there = (samples["value"][short] - others) * _phasors(-uvw @ towards(l, m))
            if np.average(there.real, weights=weights) < max(least, height / 2):
                continue
            point = _fit_and_subtract(samples, l, m, image, search, band)
            if point:
                found.append(
                    Direction(
                        name or unused_name(OUTSIDE_PREFIX, (d.name for d in found)),
                        point.l,
                        point.m,
                        (point,),
                    )
                )
        # Only a bright source can have hidden others among its sidelobes.
        if len(found) == before or brightest < 4 * _MIN_SIGMAS * noise:
            break
    return found[len(known) :]


def apparent_flux(
    samples: Samples, image: ImageGeometry, points: Floats, l: float, m: float
) -> float:
    """Return the flux that the search would find at (l, m) if the sky had only these `points`.

    Each of them is a row of l, m and flux.
    """
    uvw, weights = samples["uvw"], _even_weights(samples, search_geometry(image))
    waves = (_phasors(uvw @ np.subtract(towards(*at), towards(l, m))) for at in points[:, :2])
    return float(points[:, 2] @ [np.average(each.real, weights=weights) for each in waves])


def _even_weights(samples: Samples, search: ImageGeometry) -> Floats:
    """Weight down crowded parts of the uv plane, where a compact core would blur the search."""
    u, v, _ = samples["uvw"].T * np.where(samples["uvw"][:, 1] < 0, -1, 1)
    cells = np.floor(np.array([u, v]) * search.pixel * 64).astype(np.int64)
    keys = np.unique(cells[0] * 2**32 + cells[1], return_inverse=True)[1]
    sums = np.bincount(keys, samples["weight"])
    return samples["weight"] / (1 + sums[keys] / (2 * np.median(sums)))


def _peaks(pixels: NDArray, search: ImageGeometry, least: float) -> list[list[float]]:
    """List the (l, m, height) of the highest local maxima, the highest first."""
    y, x = np.nonzero((pixels > least) & (pixels == scipy.ndimage.maximum_filter(pixels, 5)))
    order = np.argsort(-pixels[y, x], kind="stable")[:200]
    return np.transpose([*cosines_of(search, y, x), pixels[y, x]])[order].tolist()


def _fit_and_subtract(
    samples: Samples, l: float, m: float, image: ImageGeometry, search: ImageGeometry, band: Span
) -> PointSource | None:
    """Fit a point source near (l, m) by the Gauss-Newton method, and subtract it."""
    lengths, place = _lengths(samples), np.array([l, m])
    powers = np.vander(band_position(band, samples["frequency"]), SPECTRUM_TERMS, True)
    limit, spectrum = _SHORT / search.pixel, np.zeros(SPECTRUM_TERMS)
    while limit < _LONGER * lengths.max() or not spectrum.any():
        own = np.flatnonzero(lengths < limit)
        uvw, values, weights = (samples[name][own] for name in ("uvw", "value", "weight"))
        weighted = powers[own].T * weights
        inverse = linear.pinv(weighted @ powers[own], rcond=1e-7, hermitian=True)
        slopes = math.tau * (uvw[:, :2] - uvw[:, 2:] * place / (1 + towards(*place)[2]))
        for _ in range(_STEPS):
            turned = values * _phasors(-uvw @ towards(*place))
            spectrum = inverse @ (weighted @ turned.real)
            flux = (powers @ spectrum)[own]
            normal = (slopes.T * (weights * flux**2)) @ slopes
            step = linear.lstsq(normal, (weights * flux * turned.imag) @ slopes, rcond=1e-6)
            place = place + step
            if math.hypot(*step) * limit < 1e-3:
                break
        if not (spectrum.any() and math.hypot(*(place - (l, m))) < 3 * search.pixel):
            return None
        limit *= _LONGER
    if not is_outside(image, *place):
        return None
    samples["value"] -= (powers @ spectrum) * _phasors(samples["uvw"] @ towards(*place))
    return PointSource(float(place[0]), float(place[1]), tuple(spectrum.tolist()))
