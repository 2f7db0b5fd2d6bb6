"""The form of a chain of gains: a fast term, a slow bandpass, and a fast term for each direction.

    V_pq = g_p conj(g_q) [M_pq + sum_d (E_pd conj(E_qd) - inside_d) S_d,pq]
    g_p(t, f) = G_p(t, f) B_p(f)

M is the model image's visibility and S_d that of one bright source. A source inside the image is
in M already, so only the effect of its own gains E is added. The logarithm of a fast term, G or E,
has three complex coefficients in each solution interval: see `fast_basis`. Real parts are
amplitudes and imaginary parts are phases. See docs/calibration.md.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import count

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration import BRIGHT_PREFIX, Span

FAST_TERMS = 3
SPECTRUM_TERMS = 6
"""The terms in the spectrum of a source outside the image, which the primary beam bends sharply."""

Floats = NDArray[np.float64]
Visibilities = NDArray[np.complex64]


@dataclass(frozen=True)
class PointSource:
    """A point source, whose flux in Jy is a polynomial in `band_position`."""

    l: float
    m: float
    spectrum: tuple[float, ...]  # lowest power first


@dataclass(frozen=True)
class Direction:
    """A bright source, or a group of them, that has gains of its own."""

    name: str
    l: float
    m: float
    points: tuple[PointSource, ...]
    patches: tuple[tuple[int, int], ...] = ()
    """The (y, x) of the patches of the model image that the points stand for. A source outside the
    image has none."""

    @property
    def inside(self) -> bool:
        return bool(self.patches)

    @property
    def is_automatic(self) -> bool:
        """Whether it was chosen for its brightness in the model, and not by a user's region."""
        return self.name.startswith(BRIGHT_PREFIX)

    def flux(self, band: Span, frequencies: Floats) -> Floats:
        """Return the apparent flux in Jy at some frequencies in Hz, within the gains' `band`."""
        return self.spectra(band, frequencies).sum(axis=0)

    def spectra(self, band: Span, frequencies: Floats) -> Floats:
        """Return each point's flux in Jy, as [point, channel]."""
        x = band_position(band, frequencies)
        fluxes = [np.polyval(point.spectrum[::-1], x) for point in self.points]
        return np.reshape(fluxes, (-1, len(x)))

    def paths(self, uvw: Floats) -> Floats:
        """Return each point's path difference in metres, as [row, point]."""
        return uvw @ np.reshape([towards(point.l, point.m) for point in self.points], (-1, 3)).T


@dataclass(frozen=True)
class Chain:
    """What a table with a whole chain of gains holds besides its tiles."""

    directions: tuple[Direction, ...] = ()
    columns: tuple[int, ...] = ()
    """Where the first directions' gains are among the tiles' terms, of which G is number 0. The
    other directions are new, and their gains are 1."""
    offsets: tuple[tuple[float, ...], ...] = ()
    """[column, term], the mean log amplitudes of G and each E, which reading takes out. So the
    sky keeps its flux scale and its spectrum."""
    typical_power: float = 0.0  # the geometric mean of |M|^2 over the rows, in Jy^2

    @property
    def solved(self) -> int:
        return len(self.columns)


def unused_name(prefix: str, names: Iterable[str]) -> str:
    """Return the prefix with the lowest number that makes a new name."""
    taken = set(names)
    return next(name for number in count(1) if (name := f"{prefix}{number}") not in taken)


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


class BandpassBins:
    """The bins of channels in which a bandpass is solved, numbered across all spectral windows."""

    def __init__(self, windows: tuple[tuple[Span, ...], ...]) -> None:
        self._spans = np.reshape([span for window in windows for span in window], (-1, 2))
        self.middles: Floats = self._spans.mean(axis=1)
        counts, own = [len(window) for window in windows], np.arange(len(self._spans))
        ends = np.cumsum(counts, dtype=int)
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

    def with_slopes(self, logarithms: NDArray[np.complex64]) -> NDArray[np.complex64]:
        """Give a bandpass's [antenna, bin] logarithms a last axis, of value and slope per hertz.

        The slope is that between the neighbouring bins of the same window.
        """
        widths = (self.middles[self._above] - self.middles[self._below]).clip(1)
        slopes = (logarithms[:, self._above] - logarithms[:, self._below]) / widths
        return np.stack([logarithms, slopes], axis=-1, dtype=np.complex64)
