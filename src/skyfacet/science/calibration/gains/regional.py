"""Uploaded gains for several directions, as a part that all of them share and a factor for each.

    V_pq = a_p a_q sum_d F_pq,d M_pq,d        a_p a_q F_pq,d = the feeds' mean of g_p,d conj(g_q,d)

M_d is the model of the region of direction d. If data are to be divided, a is an antenna's rms
amplitude over the directions, and its gains are flagged in all the directions if they are in one.
So every region has the same weights, and one PSF holds for the whole image. In a predict a is 1,
and each direction keeps its own flags.
"""

import math
from collections.abc import Callable, Collection, Iterable
from functools import lru_cache
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.data.solutions import RADIANS_PER_TEC, SolutionAxes
from skyfacet.errors import BadInputError
from skyfacet.science.calibration import Flag, SolutionIntervals, Span
from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.science.calibration.gains.dead import SURELY_DEAD, WeakGains, are_below
from skyfacet.science.calibration.gains.gain_table import SOLUTION, GainTable

CACHE_BYTES = 128 * 2**20

MOST_BETWEEN_FEEDS = math.radians(60)
"""By which the phase between an antenna's feeds may differ from the others'. The mean of a
baseline's two gains is then at least half of either, and so data may be divided by it."""

_LARGEST = 1e9  # amplitude, and its inverse. Single precision holds a baseline's data and weights
_LIMITS = {"phase": 1e8, "TEC": 1e6, "clock": 1.0}  # radians, TECU and seconds


def check_values(axes: SolutionAxes, pieces: Iterable[tuple[int, Floats]]) -> None:
    """Raise unless each direction has some gain, and all the gains can be computed.

    Args:
        axes: Those of the values.
        pieces: Runs of values, each with the place of its first among all. The rest are 0.
    """
    parts, has_gain = axes.shape[-1], np.zeros(len(axes.directions), bool)
    for start, piece in pieces:
        values = piece[: axes.size - start]
        for part, (name, most) in zip(range(1, parts), _LIMITS.items(), strict=False):
            if (found := np.abs(values[(part - start) % parts :: parts]).max(initial=0)) > most:
                raise BadInputError(
                    f"These gains have a {name} of {found:.3g}, where {most:g} is the most: "
                    "flag that solution, or correct its unit."
                )
        first = -start % parts
        good = np.flatnonzero(_are_unflagged(values[first::parts, None]))
        has_gain[(start + first + parts * good) // math.prod(axes.shape)] = True
    if not has_gain.all():
        raise BadInputError(
            f"Direction {has_gain.argmin()} has only flagged gains: solve again, or leave it out."
        )


class RegionalGains:
    """The gains of each region.

    Args:
        axes: Those of the values.
        values: Loads those of one direction, as `axes` describes them.
        divisors: The directions by which data will be divided. A predict has none.

    Attributes:
        common: The amplitudes and the flags that all the directions share.
    """

    def __init__(
        self, axes: SolutionAxes, values: Callable[[int], Floats], divisors: Collection[int]
    ) -> None:
        self._axes, self._values = axes, values
        self._edges = np.array(axes.time_edges), np.array(axes.band_edges)
        self._amplitudes = (
            self._common_amplitudes(divisors) if divisors else np.ones(axes.shape[:3], np.float32)
        )
        self._table = lru_cache(max(1, CACHE_BYTES // (8 * math.prod(axes.shape))))(self._load)
        spans = _spans_between(axes.time_edges), _spans_between(axes.band_edges)
        self.common = GainTable(SolutionIntervals(*spans, axes.antennas), self._common_row)

    def factors(self, region: int, sampling: Sampling) -> NDArray[np.complex128]:
        """Return F as [row, channel], or as [row, 1] if that is the same. It is 1 if flagged."""
        assert sampling.times is not None and sampling.antennas is not None
        times, bands = map(places_between, self._edges, (sampling.times, sampling.frequencies))
        bands, of_channels = np.unique(bands, return_inverse=True)
        channels = of_channels if len(bands) > 1 else slice(None)
        p, q = (self._table(region)[times[:, None], bands, e[:, None]] for e in sampling.antennas.T)
        products = p[..., 0] * q[..., 0].conj()  # [row, band, feed]
        is_flagged = products[..., 0] == 0
        if self._axes.has_slopes:
            slopes, hertz = (p[..., 1] - q[..., 1])[:, channels], sampling.frequencies[:, None]
            phases = slopes.real * (RADIANS_PER_TEC / hertz) + slopes.imag * (math.tau * hertz)
            turned = (products[:, channels] * np.exp(1j * phases)).mean(axis=-1)
            return np.where(is_flagged[:, channels], 1, turned)
        return np.where(is_flagged, 1, products.mean(axis=-1))[:, channels]

    def _load(self, region: int) -> NDArray[np.complex128]:
        """Return g / a, and then any TEC + i clock, as [time, band, antenna, feed, part]."""
        table, common = self._values(region).view(complex), self._amplitudes[..., None]
        good = (common > 0) & _are_unflagged(table[..., 0].real)[..., None]
        sizes = np.where(good, table[..., 0].real, 0) / np.where(good, common, 1)
        table[..., 0] = sizes * np.exp(1j * table[..., 0].imag)
        return table

    def _common_amplitudes(self, divisors: Collection[int]) -> NDArray[np.float32]:
        """Return a as [time, band, antenna], and 0 where it is flagged."""
        axes = self._axes
        squares, good = np.zeros(axes.shape[:3]), np.ones(axes.shape[:3], bool)
        noisy = list(axes.noisy)
        weak = WeakGains(axes.shape[:3]) if noisy else None
        for direction in range(len(axes.directions)):
            values = self._values(direction)
            sizes = np.abs(values[..., 0]).clip(max=_LARGEST)
            good &= _are_unflagged(sizes)
            squares += (sizes**2).mean(axis=-1)
            if direction in divisors:
                good &= ~are_below(SURELY_DEAD, sizes, axis=2).any(axis=-1)
            if axes.feeds == 2:
                good &= self._have_like_feeds(values)
            if weak:
                weak.add(sizes, direction in divisors)
        if weak:
            good[..., noisy] &= ~weak.dead_if_noisy()[..., noisy]
        return (good * np.sqrt(squares / len(axes.directions))).astype(np.float32)

    def _have_like_feeds(self, values: Floats) -> NDArray[np.bool_]:
        """Return where the feeds' phases are near enough, given one direction's values."""
        between = values[..., 0, 1:] - values[..., 1, 1:]
        phases, edges = between[..., 0], self._edges[1]
        if self._axes.has_slopes:
            hertz = (edges[1:, None] + edges[:-1, None]) / 2
            phases += between[..., 1] * RADIANS_PER_TEC / hertz + between[..., 2] * math.tau * hertz
        turns = np.exp(1j * phases) * np.sign(values[..., 0]).prod(axis=-1)
        return (
            np.abs(np.angle(turns * turns.sum(axis=-1, keepdims=True).conj())) < MOST_BETWEEN_FEEDS
        )

    def _common_row(self, interval: int) -> NDArray[np.void]:
        band, time = divmod(interval, len(self._amplitudes))
        sizes = self._amplitudes[time, band]
        row = np.zeros(len(sizes), SOLUTION)
        row["gain"] = np.where(sizes > 0, sizes, 1)
        row["flag"] = np.where(sizes > 0, Flag.GOOD, Flag.NO_DATA)
        return row


def places_between(edges: Floats, values: Floats) -> NDArray[np.intp]:
    """Return the time or the band of the solutions for each value, given the edges of those."""
    return edges.searchsorted(values, "right").clip(1, len(edges) - 1) - 1


def _are_unflagged(amplitudes: Floats) -> NDArray[np.bool_]:
    """Return where all of the [..., feed] amplitudes can be applied."""
    sizes = np.abs(amplitudes)
    return np.asarray(((sizes > 1 / _LARGEST) & (sizes < _LARGEST)).all(axis=-1))


def _spans_between(edges: tuple[float, ...]) -> tuple[Span, ...]:
    return tuple((low, math.nextafter(high, low)) for low, high in pairwise(edges))
