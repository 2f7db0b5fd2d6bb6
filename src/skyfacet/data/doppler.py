"""How far the Earth's motion shifts each row's channels, and which planes they then fall in.

A frame that moves at v through the barycentre sees, from the direction n, a frequency in proportion
to 1 + v.n / c. As in casacore, the slowing of the Earth's clocks, a steady 4.6 m/s, is left out.
The velocities are those of ERFA, on which astropy's rest. Astropy's own classes would fetch tables
of the Earth's rotation, which matter here by 0.03 m/s.
"""

import math
from collections.abc import Iterator
from dataclasses import replace
from functools import lru_cache
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.planes import Alignment, PlaneAxes, Track
from skyfacet.data.sky import SPEED_OF_LIGHT, TOPOCENTRIC, Direction, Site
from skyfacet.data.spectra import TaylorTerms

Floats = NDArray[np.float64]

KNOWN_FRAMES = TOPOCENTRIC, "GEOCENTR", "BARYCENT", "LSRK"

MOST_PLANES_OF_A_SAMPLE = 3
"""Its weight goes to two, and rows that are shifted almost alike may take it into a third."""

_SOLAR_APEX = math.radians(270.959542), math.radians(30.004667)  # 18h, +30 degrees of 1900
_SOLAR_SPEED = 20e3  # m/s, which with that defines LSRK
_STEP = 300.0  # seconds. A straight line between velocities so far apart errs by 0.03 m/s
_MJD_ZERO = 2400000.5
_ROUNDING = 1e-7  # a share of a channel, below which it is none
_ON_A_GRID = 0.01  # of a channel


def factors(track: Track, frame: str, direction: Direction, times: Floats) -> Floats:
    """Return the frequency in `frame` over the stored one, at times in seconds since MJD 0, UTC."""
    steps = np.unique(times // _STEP)
    knots = _STEP * np.union1d(steps, steps + 1)
    wanted, own = (
        np.array([_seen_in(each, track.site, direction, time) for time in knots.tolist()])
        for each in (frame, track.frame)
    )
    return np.interp(times, knots, wanted / own)


def row_factors(alignment: Alignment, times: Floats) -> Floats:
    """Return each row's `factors`. Its time tells which observation it is of."""
    out = np.full(len(times), np.nan)
    for track in alignment.tracks:
        if (own := (track.first <= times) & (times <= track.last)).any():
            out[own] = factors(track, alignment.frame, alignment.direction, times[own])
    assert not np.isnan(out).any(), "ingest checks every row's time against the contents"
    return out


def term_factors(
    terms: TaylorTerms, frequencies: Floats, times: Floats | None
) -> Iterator[tuple[int, Floats]]:
    """Yield each of a model's terms that these samples have, with its [row or 1, channel] factor.

    The highest comes first. In another frame than the data's, a channel takes its share of each
    plane that it overlaps, as it gives its weight to a cube's.
    """
    if not (alignment := terms.alignment):
        powers = terms.powers(frequencies)
        yield from ((k, powers[k, None]) for k in np.flatnonzero(powers.any(axis=1))[::-1].tolist())
        return
    assert times is not None, "only data that have contents are aligned"
    distinct, rows = np.unique(row_factors(alignment, times), return_inverse=True)
    if not terms.edges:
        shifted = np.outer(distinct, frequencies)
        powers = replace(terms, planes=None).powers(shifted.ravel()).reshape(-1, *shifted.shape)
        yield from ((k, powers[k][rows]) for k in reversed(range(terms.count)))
        return
    widths = _widths(alignment, frequencies)[:, None]
    for term, ends in reversed(list(enumerate(pairwise((0, *terms.edges[1:-1], math.inf))))):
        if (shares := _shares(ends, frequencies, widths, distinct)).any():
            yield term, shares.T[rows]


def _widths(alignment: Alignment, channels: Floats) -> Floats:
    """Return the spacing of each channel's window.

    Where windows overlap, it is that of the one on whose grid the most of these channels lie.
    """
    widths, best = np.full(len(channels), float(alignment.spacing)), np.full(len(channels), -1)
    for low, high, step in alignment.windows:
        inside = (low - step / 2 < channels) & (channels < high + step / 2)
        places = (channels[inside] - low) / step
        matches = np.count_nonzero(abs(places - places.round()) < _ON_A_GRID)
        own = inside & (matches > best)
        widths[own], best[own] = step, matches
    return widths


def _shares(
    ends: tuple[float, float], channels: Floats, width: float | Floats, shifts: Floats
) -> Floats:
    """Return the part of each channel that lies between two frequencies, as [channel, shift]."""
    below, within = (np.clip(e / shifts - channels[:, None], -width / 2, width / 2) for e in ends)
    shares: Floats = (within - below) / width
    shares[shares < _ROUNDING] = 0
    return shares


class ChannelShares:
    """The share of each sample's weight that each sub-band of an aligned cube gets.

    It is the part of the sample's channel that lies in the sub-band, once it has been shifted.
    """

    def __init__(self, axes: PlaneAxes) -> None:
        assert axes.alignment
        self._alignment, self._spacing = axes.alignment, axes.alignment.spacing
        _, middles, widths = np.transpose(axes.bands)
        self._lows, self._highs = middles - widths / 2, middles + widths / 2

    def shifts(self, times: Floats) -> NDArray[np.intp]:
        """Number the rows, so that those with one number are shifted alike to within a channel."""
        beyond = row_factors(self._alignment, times) - self._alignment.factor
        return np.floor(beyond * (self._highs[-1] / self._spacing)).astype(np.intp)

    def by_band(
        self, frequencies: Floats, times: Floats
    ) -> Iterator[tuple[int, NDArray[np.intp], Floats]]:
        """Yield each sub-band that rows reach, its channels and their [channel, row] shares."""
        order, half = frequencies.argsort(kind="stable"), self._spacing / 2
        distinct, rows = np.unique(row_factors(self._alignment, times), return_inverse=True)
        starts = frequencies[order].searchsorted(self._lows / distinct[-1] - half)
        stops = frequencies[order].searchsorted(self._highs / distinct[0] + half)
        for band in np.flatnonzero(starts < stops).tolist():
            channels, ends = (
                order[starts[band] : stops[band]],
                (self._lows[band], self._highs[band]),
            )
            shares = _shares(ends, frequencies[channels], self._spacing, distinct)
            if (reached := shares.any(axis=1)).any():
                yield band, channels[reached], shares[reached][:, rows]


@lru_cache(2**14)
def _seen_in(frame: str, site: Site | None, direction: Direction, time: float) -> float:
    """Return the frequency in this frame of a wave whose barycentric frequency is 1."""
    return 1 + float(_velocity(frame, site, time) @ _towards(direction))


def _velocity(frame: str, site: Site | None, time: float) -> Floats:
    """Return a frame's velocity through the barycentre, over that of light, on the ICRS axes."""
    if frame == "BARYCENT":
        return np.zeros(3)
    if frame == "LSRK":
        return -_SOLAR_SPEED / SPEED_OF_LIGHT * _towards(_SOLAR_APEX)
    from erfa import WGS84, ufunc  # which does not warn of years whose leap seconds are unknown

    date = _MJD_ZERO, time / 86400
    if frame == "GEOCENTR":  # this takes UTC for TDB, and so errs by 0.4 m/s
        return ufunc.apcg13(*date)["v"]
    *place, _ = ufunc.gc2gd(WGS84, site)
    return ufunc.apco13(*date, 0, *place, *[0] * 6)[0]["v"]


def _towards(direction: Direction) -> Floats:
    east, north = direction
    return np.array(
        [math.cos(north) * math.cos(east), math.cos(north) * math.sin(east), math.sin(north)]
    )
