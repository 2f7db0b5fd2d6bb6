"""Drawing a list of sources as a model image that has the same visibilities.

A source between pixels is drawn as a windowed sinc, 48 pixels wide. Its visibilities are then right
to 1e-7 over the inner 80% of the uv grid. Spectra become a polynomial in frequency.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from scipy.special import i0

from skyfacet.data.directions import direction_cosines, north_at
from skyfacet.data.sky import (
    HALF_POWER,
    SAFE_FIELD_DEGREES,
    SMALLEST_IMAGE,
    ImageGeometry,
    Pointing,
)
from skyfacet.data.spectra import MAX_TERMS, TaylorTerms, fit_terms
from skyfacet.errors import BadInputError
from skyfacet.formats.source_lists import ListedSource

Floats = NDArray[np.float64]

_HALF_WIDTH = 25  # pixels
_PASSED = 0.4  # the greatest frequency that is drawn accurately, in turns for each pixel
_SIGMAS = 6.0  # beyond which a Gaussian is left out
_SMOOTH = 1.6  # pixels: a Gaussian of so many sigmas can be sampled as it is
_SPECTRAL_ERROR = 1e-7
_FREQUENCIES = 64


def geometry_for(
    sources: Sequence[ListedSource], pointing: Pointing, longest: float
) -> ImageGeometry:
    """Choose an image that holds the sources, with pixels fine enough to draw them accurately.

    Args:
        sources: The list.
        pointing: The phase centre.
        longest: The length of the longest baseline, w included, in wavelengths.
    """
    l, m, drop = _cosines(sources, pointing)
    widths = _SIGMAS * _sigmas(sources).max(axis=0)
    reaches = np.maximum(np.abs(l), np.abs(m)) + widths
    # Away from the phase centre, w shortens a baseline's fringes by up to the factor n.
    pixel = min(_PASSED * max(1 + drop.min(), 0.1) / max(longest, 1), 1e-3)
    half = max(math.ceil(reaches.max() / pixel) + _HALF_WIDTH + 2, SMALLEST_IMAGE // 2)
    if drop.min() <= -1 or 2 * half * pixel > math.radians(SAFE_FIELD_DEGREES):
        farthest = sources[int(np.argmax(np.where(drop <= -1, np.inf, reaches)))]
        raise BadInputError(
            f"The source {farthest.name} is too far from the phase centre for one image: "
            "predict it from a list of its own, with --centre near it."
        )
    return ImageGeometry(2 * half, pixel)


class DrawnSources:
    """A model image of some sources, which is drawn a region at a time.

    Args:
        sources: The list.
        geometry: The image, which must hold every source. One within 25 pixels of its edge is drawn
            with a narrower sinc, and so less accurately unless it lies on a pixel.
        pointing: The phase centre, the band and the Stokes parameter.
    """

    def __init__(
        self, sources: Sequence[ListedSource], geometry: ImageGeometry, pointing: Pointing
    ) -> None:
        l, m, drop = _cosines(sources, pointing)
        self._places = geometry.size / 2 + np.column_stack([m, -l]) / geometry.pixel  # y, x
        margins = np.minimum(self._places, geometry.size - 1 - self._places)
        if len(outside := np.flatnonzero((margins.min(axis=1) < -0.5) | (drop <= -1))):
            raise BadInputError(
                f"{len(outside):,} of the sources, such as {sources[outside[0]].name}, lie outside "
                "the image: make it larger, or remove them from the list."
            )
        self._half_widths = np.clip(np.floor(margins) + 1, 1, _HALF_WIDTH)  # [source, 2]
        self._sigmas = _sigmas(sources).T / geometry.pixel  # [source, (major, minor)]
        self._angles = [
            each.angle + (north_at(each.direction, pointing.direction) if each.own_north else 0)
            for each in sources
        ]
        self._reaches = np.ceil(_HALF_WIDTH + _SIGMAS * self._sigmas.max(axis=1))[:, None]
        self._size = geometry.size
        self.terms, self._fluxes = _fit_spectra(sources, pointing)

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
            offsets = (
                np.arange(lows[index, k], highs[index, k]) - self._places[index, k] for k in (0, 1)
            )
            shape = self._shape(index, *offsets)
            out[:, top:bottom, left:right] += self._fluxes[:, index, None, None] * shape
        return out if self.terms else out[0]

    def _shape(self, index: int, y: Floats, x: Floats) -> Floats:
        """Draw a source of 1 Jy as [y, x], at these offsets from it in pixels."""
        sigmas, angle = self._sigmas[index], self._angles[index]
        axes = np.array([[math.cos(angle), -math.sin(angle)], [math.sin(angle), math.cos(angle)]])
        if sigmas.min() >= _SMOOTH:
            major, minor = (np.add.outer(a * y, b * x) for a, b in axes / sigmas[:, None])
            return np.exp(-(major**2 + minor**2) / 2) / (math.tau * sigmas.prod())
        (along, first), (across, second) = map(_as_points, sigmas)
        points = (along[:, None, None] * axes[0] + across[:, None] * axes[1]).reshape(-1, 2)
        rows, columns = (
            _sinc(offsets - points[:, k, None], self._half_widths[index, k])
            for k, offsets in enumerate((y, x))
        )
        return (rows.T * np.outer(first, second).ravel()) @ columns


def _as_points(sigma: float) -> tuple[Floats, Floats]:
    """Return the offsets and fluxes of points that stand for a Gaussian along one axis.

    They are so close that its aliases, which their spacing causes, miss the accurate frequencies.
    """
    if not sigma:
        return np.zeros(1), np.ones(1)
    step = 1 / (math.sqrt(2) * _PASSED + 1 / sigma)
    count = math.ceil(_SIGMAS * sigma / step)
    offsets = np.linspace(-step * count, step * count, 2 * count + 1, dtype=np.float64)
    fluxes = np.exp(-((offsets / sigma) ** 2) / 2)
    return offsets, fluxes / fluxes.sum()


def _sinc(offsets: Floats, half_width: float) -> Floats:
    """Evaluate a sinc in Kaiser's window, at offsets in pixels."""
    inside = (1 - (offsets / half_width) ** 2).clip(0)
    steepness = 0.97 * math.tau * (0.5 - _PASSED) * half_width
    return np.sinc(offsets) * i0(steepness * np.sqrt(inside)) / i0(steepness) * (inside > 0)


def _fit_spectra(
    sources: Sequence[ListedSource], pointing: Pointing
) -> tuple[TaylorTerms | None, Floats]:
    """Fit the fewest terms that give the sources' spectra, and return them as [term, source]."""
    nodes = np.cos(np.linspace(0, math.pi, _FREQUENCIES))
    frequencies = (pointing.frequency + nodes * pointing.bandwidth / 2).clip(1)
    with np.errstate(over="ignore"):
        spectra = np.column_stack([each.flux(pointing.stokes, frequencies) for each in sources])
    if not np.isfinite(spectra).all():
        raise BadInputError("A source's spectrum overflows in this band: check its SpectralIndex.")
    for count in range(1, MAX_TERMS + 1):
        terms = TaylorTerms(pointing.frequency, count)
        fluxes = fit_terms(spectra, frequencies, terms)
        misfits = np.linalg.norm(terms.powers(frequencies).T @ fluxes - spectra, axis=1)
        if misfits.max() <= _SPECTRAL_ERROR * np.linalg.norm(spectra, axis=1).max():
            break
    return terms if count > 1 else None, fluxes


def _cosines(sources: Sequence[ListedSource], pointing: Pointing) -> Floats:
    ra, dec = np.transpose([each.direction for each in sources])
    return direction_cosines(ra, dec, pointing.direction)


def _sigmas(sources: Sequence[ListedSource]) -> Floats:
    """Return the Gaussians' standard deviations in radians, as [(major, minor), source]."""
    return np.transpose([(each.major, each.minor) for each in sources]) / math.sqrt(2 * HALF_POWER)
