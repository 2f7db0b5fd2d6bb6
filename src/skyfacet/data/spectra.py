"""The frequency axis of images: a model's polynomial in frequency, and an image's sub-bands.

Every command loads these types, so NumPy, which is slow to load, is imported only where it is used.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import TYPE_CHECKING, Literal, Self

from skyfacet.data.planes import Alignment
from skyfacet.data.sky import Beam, Pointing
from skyfacet.errors import BadInputError

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import ArrayLike, NDArray

USUAL_INDEX = -0.7
"""The spectral index that a source is taken to have, if its own is not known."""

MAX_TERMS = 16
MAX_STEPS = 64
MAX_INDEX = 4.0  # which spans pulsars and dust
MAX_CURVATURE = 1.0  # which spans the spectra that peak most sharply
MAX_SUB_BANDS = 32

MOMENTS = 6
"""How many moments of frequency describe a sub-band's weights, counting their sum as the first."""

IndexCurve = Literal["beam", "parabola"]
"""How the power laws curve that gave a map of spectral indices. Formats up to 5 have parabolas."""

_TERMS_FOR_STEPS = 4  # more would swing between them
_WIDEST_PIECE = 1.25  # the ratio of its edges, so that its moments serve for any smooth function
_HALF_WIDTH_IN_RMS = math.sqrt(3)  # of evenly spread weights
_MOST_GROWTH = 8.0  # of a polynomial's terms, from a reference that is off its weights' middle
_NARROW = 0.005, 0.06  # rms widths, as shares of the frequency, for which 1 and 2 points will do


@dataclass(frozen=True)
class ModelPlanes:
    """What the planes that a model's spectrum was read from say of their frequencies."""

    span: tuple[float, float]  # Hz, of the lowest and the highest
    step: float  # Hz between them, where they are closest
    frame: str = ""  # as FITS names it. Without one, they are taken to be in the data's
    alignment: Alignment | None = None  # which a run adds, if its data are in another frame


@dataclass(frozen=True)
class TaylorTerms:
    """The form of a model's spectrum: I(f) = sum over k of M[k] (f / reference - 1)^k.

    This is the ordinary polynomial of WSClean's source lists. Each M[k] is an image in Jy/pixel.

    Two other forms serve for uploaded models that no such polynomial fits. If it is `logarithmic`,
    M[k] is multiplied by exp(index x + curvature x^2) x^k, where x = ln(f / reference). If it has
    `edges`, M[k] alone holds from the edge k to the next, and the outer two also beyond.

    f is the frequency that the data have stored, unless its `planes` state another frame.
    """

    reference: float  # Hz
    count: int
    logarithmic: bool = False
    edges: tuple[float, ...] = ()  # Hz, ascending
    index: float = 0.0  # of a power law that all the logarithmic terms share
    curvature: float = 0.0  # of that power law
    planes: ModelPlanes | None = None

    def __post_init__(self) -> None:
        most = MAX_STEPS if self.edges else MAX_TERMS
        if not 1 <= self.count <= most:
            raise BadInputError(f"Give a model's spectrum 1 to {most} terms.")
        if not 0 < self.reference < math.inf:
            raise BadInputError("Give a model's reference frequency as a positive number of hertz.")
        ascending = all(a < b for a, b in pairwise((0, *self.edges, math.inf)))
        if self.edges and (self.logarithmic or len(self.edges) != self.count + 1 or not ascending):
            raise BadInputError("Give ascending edges, one more than the terms, and no logarithm.")
        modest = abs(self.index) <= MAX_INDEX and -MAX_CURVATURE <= self.curvature <= 0
        if (self.index or self.curvature) and not (self.logarithmic and self.count > 1 and modest):
            raise BadInputError(
                f"Give an index within {MAX_INDEX:g} of 0 and a curvature from {-MAX_CURVATURE:g} "
                "to 0, and only with several logarithmic terms."
            )

    @property
    def is_ordinary(self) -> bool:
        return not (self.logarithmic or self.edges or self.alignment)

    @property
    def alignment(self) -> Alignment | None:
        return self.planes.alignment if self.planes else None

    @property
    def ordinary_count(self) -> int:
        """The terms of the ordinary polynomial that stands for it where the model is changed."""
        if self.index or self.curvature:
            return MAX_TERMS
        return min(self.count, _TERMS_FOR_STEPS) if self.edges else self.count

    def powers(self, frequencies: ArrayLike) -> NDArray[np.float64]:
        """Return the factor of each term at these frequencies in Hz, as [term, channel].

        With an alignment it is that of a typical time. `doppler.term_factors` has each row's own.
        """
        import numpy as np

        hertz = np.asarray(frequencies, float) * (self.alignment.factor if self.alignment else 1)
        if self.edges:
            return np.eye(self.count)[:, band_of(self.edges, hertz)]
        ratios = hertz / self.reference
        offsets = np.log(ratios) if self.logarithmic else ratios - 1
        shared = ratios ** (self.index + self.curvature * offsets)
        return np.vander(offsets, self.count, increasing=True).T * shared

    def mean_powers(self, bands: Sequence[ImagedBand]) -> NDArray[np.float64]:
        """Return the mean of each term's factor over each band's weights, as [band, term]."""
        import numpy as np

        moments = np.array([band.moments for band in bands])
        out = np.empty((len(bands), self.count))
        for row, band, own in zip(out, bands, moments, strict=True):
            ratio = band.middle / self.reference
            for term in range(self.count):
                coefficients = np.polynomial.polynomial.polypow([ratio - 1, ratio], term)[:MOMENTS]
                row[term] = coefficients @ own[: len(coefficients)]
        return out

    def conversion_to(
        self, other: TaylorTerms, band: tuple[float, float] | None = None
    ) -> NDArray[np.float64]:
        """Return the matrix that gives the same spectrum in ordinary terms, as [other's, own].

        If those are fewer, the highest powers are dropped. A form that is not ordinary is fitted
        over a `band`, between two frequencies in Hz.
        """
        import numpy as np

        if not self.is_ordinary:
            assert band
            count = min(self.ordinary_count, other.count) if band[0] < band[1] else 1
            frequencies = frequencies_across(*band)
            form = TaylorTerms(other.reference, count)
            fitted = fit_terms(self.powers(frequencies).T, frequencies, form)
            return np.pad(fitted, [(0, other.count - count), (0, 0)])
        ratio, size = other.reference / self.reference, max(self.count, other.count)
        out = np.zeros((size, self.count))
        for term in range(self.count):
            out[: term + 1, term] = np.polynomial.polynomial.polypow([ratio - 1, ratio], term)
        return out[: other.count]


@dataclass(frozen=True)
class ImagedBand:
    """One sub-band of an image, and how the imaging weights are spread over its frequencies."""

    low: float  # Hz
    high: float
    weight: float  # the sum of the imaging weights
    moments: tuple[float, ...]  # the means of (f / middle - 1)^k by those weights, from k = 0
    beam: Beam | None = None  # if it has been restored

    @classmethod
    def even(cls, middle: float, width: float) -> Self:
        """Return a band whose weights are spread evenly over its frequencies."""
        moments = ((width / middle / 2) ** k / (k + 1) * (k % 2 == 0) for k in range(MOMENTS))
        return cls(middle - width / 2, middle + width / 2, 1.0, tuple(moments))

    @property
    def middle(self) -> float:
        return (self.low + self.high) / 2

    @property
    def frequency(self) -> float:
        """The mean frequency by the imaging weights, in Hz."""
        return self.middle * (1 + self.moments[1])

    @property
    def spread(self) -> float:
        """The rms of the frequency about that mean, in Hz."""
        return self.middle * math.sqrt(max(self.moments[2] - self.moments[1] ** 2, 0))

    def quadrature(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return up to three frequencies in Hz, and shares, that stand for the band's weights.

        This is Gauss's quadrature, by the method of Golub and Welsch: the mean of a smooth function
        over them is its mean over the band.
        """
        import numpy as np

        _, _, m2, m3, m4, m5 = TaylorTerms(self.frequency, MOMENTS).mean_powers([self])[0]
        width = math.sqrt(max(m2, 0))
        if width < _NARROW[0]:
            return np.array([self.frequency]), np.ones(1)
        m3, m4, m5 = m3 / width**3, m4 / width**4, m5 / width**5
        middle, beside = [0.0, m3], [1.0]
        if width >= _NARROW[1] and (spread := m4 - m3**2 - 1) > 1e-4:  # or there are two channels
            middle.append((m5 - 2 * m3 * m4 + m3**3) / spread)
            beside.append(math.sqrt(spread))
        offsets, vectors = np.linalg.eigh(np.diag(middle) + np.diag(beside, -1))
        return self.frequency * (1 + width * offsets), vectors[0] ** 2


def piece_edges(pointing: Pointing) -> tuple[float, ...]:
    """Return the edges in Hz of the pieces in which an image of one band describes its weights."""
    middle = max(pointing.frequency, 1.0)
    half = min(abs(pointing.bandwidth) / 2, 0.99 * middle)
    ratio = (middle + half) / (middle - half)
    count, reach = 1, _WIDEST_PIECE
    while reach < ratio:  # no logarithm, by whose last digit gridders might count differently
        count, reach = count + 1, reach * _WIDEST_PIECE
    return tuple((middle - half) * ratio ** (k / count) for k in range(count + 1))


def weighted_bands(bands: Sequence[ImagedBand], pointing: Pointing) -> list[ImagedBand]:
    """Return the bands that have any weight, or else the whole band with even weights."""
    weighted = [band for band in bands if band.weight]
    return weighted or [ImagedBand.even(pointing.frequency, pointing.bandwidth)]


def imaged_bands(edges: Sequence[float], sums: Sequence[float]) -> tuple[ImagedBand, ...]:
    """Describe the sub-bands between `edges`, given the `band_sums` of a pass's tally."""
    import numpy as np

    rows = np.reshape(sums, (-1, MOMENTS)) if sums else np.zeros((len(edges) - 1, MOMENTS))
    bands = []
    for (low, high), row in zip(pairwise(edges), rows, strict=True):
        moments = row / row[0] if row[0] else np.eye(MOMENTS)[0]
        bands.append(ImagedBand(low, high, float(row[0]), tuple(moments.tolist())))
    return tuple(bands)


def weight_shares(bands: Sequence[ImagedBand]) -> NDArray[np.float64]:
    """Return each sub-band's share of the whole band's weight, or zeros if there is none."""
    import numpy as np

    weights = np.array([band.weight for band in bands])
    return weights / (weights.sum() or 1)


def quadrature_of(bands: Sequence[ImagedBand]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return frequencies in Hz, with shares, whose mean of a spectrum is that of a whole image."""
    import numpy as np

    frequencies, shares = zip(*(band.quadrature() for band in bands), strict=True)
    of_bands = np.repeat(weight_shares(bands), list(map(len, shares)))
    return np.concatenate(frequencies), np.concatenate(shares) * of_bands


def flux_frequency(bands: Sequence[ImagedBand]) -> float:
    """Return the frequency in Hz at which a usual source has the flux that an image shows."""
    frequencies, shares = quadrature_of(bands)
    return float(shares @ frequencies**USUAL_INDEX) ** (1 / USUAL_INDEX)


def weighted_span(bands: Sequence[ImagedBand]) -> tuple[float, float]:
    """Return about the lowest and the highest frequency in Hz that have weight in some bands."""
    reaches = [(each.frequency, _HALF_WIDTH_IN_RMS * each.spread) for each in bands]
    return min(mean - half for mean, half in reaches), max(mean + half for mean, half in reaches)


def suitable_reference(
    bands: Sequence[ImagedBand], count: int, preferred: Sequence[float]
) -> float:
    """Choose the frequency in Hz about which to keep a polynomial that is fitted to some bands.

    Far from the weights, its `count` terms would be far larger than their sum, which single
    precision would then lose. So it is the mean by weight, unless one of the `preferred` is near.
    """
    shares = weight_shares(bands)
    mean = float(shares @ [each.frequency for each in bands])
    squares = [(each.frequency - mean) ** 2 + each.spread**2 for each in bands]
    half_width = _HALF_WIDTH_IN_RMS * math.sqrt(shares @ squares)
    # At a distance d, the terms of the highest power grow by (1 + 2 d / half_width)^(count - 1).
    reach = half_width * (_MOST_GROWTH ** (1 / (count - 1)) - 1) / 2 if count > 1 else math.inf
    return next((each for each in preferred if abs(each - mean) <= reach), mean)


def band_of(edges: Sequence[float], frequencies: NDArray[np.floating]) -> NDArray[np.intp]:
    """Return the sub-band of each frequency. One beyond the outer edges joins the nearest."""
    import numpy as np

    return np.searchsorted(edges[1:-1], frequencies, side="right")


def even_band_edges(frequencies: ArrayLike, count: int) -> tuple[float, ...]:
    """Divide channels into at most `count` sub-bands, each with nearly as many as the others.

    Args:
        frequencies: [channel], Hz, in any order. Those that repeat count once.
        count: How many sub-bands are wanted.

    Returns:
        The edges in Hz, ascending, or none if there would be only one sub-band. Inner edges lie
        halfway between two channels.
    """
    import numpy as np

    channels = np.unique(np.asarray(frequencies, float))
    groups = np.array_split(channels, max(min(count, len(channels)), 1))
    inner = [float(below[-1] + above[0]) / 2 for below, above in pairwise(groups)]
    return (float(channels[0]), *inner, float(channels[-1])) if inner else ()


def frequencies_across(low: float, high: float) -> NDArray[np.float64]:
    """Return frequencies in Hz at which to fit spectra, so that the fit holds between them too.

    They crowd towards the ends, as Chebyshev's nodes do, in both frequency and its logarithm.
    """
    import numpy as np

    shares = (1 - np.cos(np.linspace(0, math.pi, 2 * MAX_TERMS))) / 2
    return np.r_[low + (high - low) * shares, low * (high / low) ** shares]


def fit_terms(
    planes: NDArray[np.floating], frequencies: ArrayLike, terms: TaylorTerms
) -> NDArray[np.float64]:
    """Fit a spectrum to every pixel, by least squares.

    Args:
        planes: [plane, ...], the model at each frequency.
        frequencies: [plane], Hz.
        terms: The form to fit. With as many terms as planes, the fit passes through them all.

    Returns:
        [term, ...], in the planes' unit.
    """
    import numpy as np

    # In a narrow band the higher powers are so small that they would be taken for rounding.
    powers = terms.powers(frequencies)
    scales = np.abs(powers).max(axis=1, keepdims=True)
    scales[scales == 0] = 1
    return np.tensordot(np.linalg.pinv((powers / scales).T) / scales, planes, 1)
