"""The form of a chain of gains: a fast term, a slow bandpass, and a fast term for each direction.

    V_pq = g_p conj(g_q) [M_pq + sum_d (E_pd conj(E_qd) - inside_d) S_d,pq]
    g_p(t, f) = G_p(t, f) B_p(f)

M is the model image's visibility and S_d that of one bright source. A source inside the image is
in M already, so only the effect of its own gains E is added. The logarithm of a fast term, G or E,
has three complex coefficients in each solution interval: see `fast_basis`. Real parts are
amplitudes and imaginary parts are phases. See docs/calibration.md.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.linear import lstsq
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.directions import Direction, PointSource

FAST_TERMS = 3
SPECTRUM_TERMS = 6
"""The terms in the spectrum of a source outside the image, which the primary beam bends sharply."""

_PARALLEL = 0.1  # radians, rms: the beam of such baselines is ten times as long as it is wide

Floats = NDArray[np.float64]
Visibilities = NDArray[np.complex64]


def band_position(band: Span, frequencies: Floats) -> Floats:
    """Return each frequency's place in a band, from -1 at its lowest to 1 at its highest."""
    low, high = band
    return (2 * frequencies - low - high) / ((high - low) or math.inf)


def fast_basis(band: Span, frequencies: Floats) -> Floats:
    """Return the three functions of frequency that make a fast term, as [term, channel].

    They are 1, x and x^2 f_middle / f, for x = `band_position`. Together they make any mixture of a
    constant, a clock's delay (f) and the ionosphere's dispersion (1 / f), exactly.
    """
    x = band_position(band, frequencies)
    return np.array([np.ones_like(x), x, x * x * sum(band) / 2 / frequencies])


def towards(l: float, m: float) -> Floats:
    """Return (l, m, n - 1), whose product with uvw is a source's path difference."""
    squared = l * l + m * m
    return np.array([l, m, -squared / (1 + math.sqrt(max(1 - squared, 0)))])


def lie_in_a_line(uv: NDArray) -> NDArray[np.bool_]:
    """Return whether each set of [..., point, (u, v)] lies on a line through the origin."""
    least, most = np.linalg.eigvalsh(uv.swapaxes(-1, -2) @ uv).T
    return np.asarray(least < _PARALLEL**2 * most)


def spectra_of(points: Sequence[PointSource], band: Span, frequencies: Floats) -> Floats:
    """Return each point's flux in Jy, as [point, channel]."""
    x = band_position(band, frequencies)
    return np.reshape([np.polyval(each.spectrum[::-1], x) for each in points], (-1, len(x)))


def fitted_spectra(fluxes: Floats) -> Floats:
    """Return the [point, power] spectra of [point, frequency] Jy at even steps across a band."""
    powers = np.vander(np.linspace(-1, 1, fluxes.shape[1]), SPECTRUM_TERMS, increasing=True)
    return lstsq(powers, fluxes.T).T


def flux_of(direction: Direction, band: Span, frequencies: Floats) -> Floats:
    """Return the apparent flux in Jy at some frequencies in Hz, within the gains' `band`."""
    return spectra_of(direction.points, band, frequencies).sum(axis=0)


def paths_of(points: Sequence[PointSource], uvw: Floats) -> Floats:
    """Return each point's path difference in metres, as [row, point]."""
    return uvw @ np.reshape([towards(each.l, each.m) for each in points], (-1, 3)).T


class BandpassBins:
    """The bins of channels in which a bandpass is solved, numbered across all spectral windows."""

    def __init__(self, windows: tuple[tuple[Span, ...], ...]) -> None:
        self._spans = np.reshape([span for window in windows for span in window], (-1, 2))
        self.middles: Floats = self._spans.mean(axis=1)
        counts, own = [len(window) for window in windows], np.arange(len(self._spans))
        ends = np.cumsum(counts, dtype=int)
        self.windows = np.split(own, ends[:-1])
        self._below = np.maximum(own - 1, np.repeat(ends - counts, counts))
        self._above = np.minimum(own + 1, np.repeat(ends - 1, counts))

    def __len__(self) -> int:
        return len(self._spans)

    def of(self, frequencies: Floats) -> NDArray[np.intp]:
        """Return the bin that holds each frequency, or else the nearest."""
        return np.searchsorted((self._spans[:-1, 1] + self._spans[1:, 0]) / 2, frequencies)

    def offsets(self, frequencies: Floats) -> Floats:
        """Return each frequency's distance from the middle of its bin, in Hz."""
        bins = self.of(frequencies)
        return frequencies.clip(*self._spans[bins].T) - self.middles[bins]

    def bridged(self, logarithms: NDArray, known: NDArray[np.bool_]) -> NDArray:
        """Interpolate an [antenna, bin] bandpass over the bins that are not `known`, such as a
        line's. Each window stands alone, and its last known bin holds to its edge."""
        out = logarithms.copy()
        for bins in self.windows:
            ends, gaps = bins[known[bins]], bins[~known[bins]]
            if len(ends) and len(gaps):
                places = np.interp(self.middles[gaps], self.middles[ends], np.arange(len(ends)))
                below, above = ends[np.floor(places).astype(int)], ends[np.ceil(places).astype(int)]
                out[:, gaps] = out[:, below] + (out[:, above] - out[:, below]) * (places % 1)
        return out

    def with_slopes(self, logarithms: NDArray[np.complex64]) -> NDArray[np.complex64]:
        """Give a bandpass's [antenna, bin] logarithms a last axis, of value and slope per hertz.

        The slope is that between the neighbouring bins of the same window.
        """
        widths = (self.middles[self._above] - self.middles[self._below]).clip(1)
        slopes = (logarithms[:, self._above] - logarithms[:, self._below]) / widths
        return np.stack([logarithms, slopes], axis=-1, dtype=np.complex64)
