"""Turning Stokes Q and U from the frame of the feeds to that of the sky.

A dish on an alt-azimuth mount has its first receptor at the position angle chi, from north through
east, which is the parallactic angle plus the receptor's own. For linear and circular feeds alike,

    Q = Q' cos(2 chi) - U' sin(2 chi)        U = U' cos(2 chi) + Q' sin(2 chi)

where Q' and U' are the stored visibilities (Hamaker, Bregman and Sault 1996, A&AS 117, 137).
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk
from skyfacet.data.contents import Contents
from skyfacet.data.directions import uvw_axes
from skyfacet.data.sky import Direction, Stokes

_MJD_ZERO = 2400000.5
_SAMPLES_IN_CACHE = 2**14


def change_of_north(old: Direction, new: Direction) -> float:
    """Return the radians by which a position angle grows as it is carried along a great circle."""
    east = math.remainder(new[0] - old[0], math.tau) / 2
    mean, half = (new[1] + old[1]) / 2, (new[1] - old[1]) / 2
    return 2 * math.atan2(math.sin(east) * math.sin(mean), math.cos(east) * math.cos(half))


class FeedRotation:
    """How the feeds of one observation turned on the sky, while they pointed at `aim` in J2000.

    All antennas are given the angle of the array's middle. UTC is taken for UT1, which errs by less
    than a second, and aberration and refraction are left out. Angles run from the north at `north`,
    or else at `aim`.
    """

    def __init__(self, contents: Contents, aim: Direction, north: Direction | None = None) -> None:
        from erfa import WGS84, ufunc

        assert contents.site and contents.feed_angle is not None
        self._feed_angle = contents.feed_angle + change_of_north(aim, north or aim)
        self._longitude, self._latitude, *_ = ufunc.gc2gd(WGS84, contents.site)
        self._axes, self._middle = uvw_axes(aim), sum(contents.times) / 2 / 86400

    def zenith(self, times: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return the zenith's (l, m, n) about the aim as [3, time], for seconds since MJD 0."""
        from erfa import ufunc

        around = ufunc.era00(_MJD_ZERO, times / 86400) + self._longitude
        days, places = np.unique(np.rint(times / 86400 - self._middle), return_inverse=True)
        to_dates = ufunc.c2i06a(_MJD_ZERO, self._middle + days)  # the pole moves 3e-7 in a day
        return self._axes @ ufunc.trxp(to_dates[places], ufunc.s2c(around, self._latitude)).T

    def angles(self, times: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return chi, in radians."""
        distinct, places = np.unique(times, return_inverse=True)
        east, north, _ = self.zenith(distinct)
        return (np.arctan2(east, north) + self._feed_angle)[places]

    def on_sky(self, stokes: Stokes, stored: Mapping[Stokes, Chunk], visibilities: bool) -> Chunk:
        """Return a chunk of Q or U in the sky's frame, given the `stored` chunks of both.

        A sample takes the lesser of its two weights. The tally is that of the stored `stokes`.
        """
        own, other = stored[stokes], stored["U" if stokes == "Q" else "Q"]
        weights = np.minimum(own.weights, other.weights)
        chunk = replace(own, weights=weights, whole=own.tally)
        if not visibilities:
            return chunk
        assert own.sampling.times is not None, "ingest checks every chunk against the contents"
        twice = self.angles(own.sampling.times)[:, None] * (-2 if stokes == "Q" else 2)
        cosines, sines = np.cos(twice), np.sin(twice)
        out = np.empty(own.sampling.shape, own.visibilities.dtype)
        # In double precision, since the terms may all but cancel.
        with np.errstate(invalid="ignore", over="ignore"):  # a flagged sample need not be finite
            for rows in _in_cache(*out.shape):
                first, second = (_parts(each.visibilities[rows]) for each in (own, other))
                _parts(out[rows])[:] = first * cosines[rows] + second * sines[rows]
        return replace(chunk, visibilities=out)


def _in_cache(rows: int, channels: int) -> Iterator[slice]:
    step = max(1, _SAMPLES_IN_CACHE // channels)
    return (slice(first, first + step) for first in range(0, rows, step))


def _parts(visibilities: NDArray[np.complexfloating]) -> NDArray[np.floating]:
    return np.ascontiguousarray(visibilities).view(visibilities.real.dtype)
