"""A table of gains, and the correction of data by it: V / (g_p conj(g_q))."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk
from skyfacet.science.calibration import Flag, Intervals
from skyfacet.science.calibration.gain_sums import Locator

SOLUTION = np.dtype([("gain", "<c8"), ("snr", "<f4"), ("flag", "u1")])
"""Of one antenna in one interval. A flagged gain is 1."""

_PLACED = np.dtype([*SOLUTION.descr, ("place", "<f4", 2)])


def solved_type(centred: bool) -> np.dtype[np.void]:
    """Of a solution as it is stored. One that is yet to be centred has its antenna's place."""
    return _PLACED if centred else SOLUTION


class GainTable:
    """Only the intervals that a chunk falls in need be at hand, and only one at a time."""

    def __init__(self, intervals: Intervals, row: Callable[[int], NDArray[np.void]]) -> None:
        """`row` gives an interval's solutions."""
        self.intervals, self.row = intervals, row
        self._locator = Locator(intervals)

    def correct(self, chunk: Chunk) -> Chunk:
        """Samples with no good solution get weight 0. Other weights stay as they are.

        So a density and a PSF hold for any gains. The chunk still counts as the stored one.
        """
        sampling, weights = chunk.sampling, chunk.weights
        assert sampling.antennas is not None
        times = self._locator.times(sampling)
        order = np.argsort(times, kind="stable")
        groups = np.split(order, np.flatnonzero(np.diff(times[order])) + 1)
        corrected = np.empty(sampling.shape, np.complex64)
        for band, channels in self._locator.bands(sampling):
            factors = np.zeros((len(times), 1), np.complex64)
            for rows in groups:
                if band >= 0 and (time := int(times[rows[0]])) >= 0:
                    factors[rows, 0] = self._factors(band, time, sampling.antennas[rows])
            with np.errstate(invalid="ignore"):  # a flagged sample need not be finite
                np.multiply(chunk.visibilities[:, channels], factors, out=corrected[:, channels])
            if not factors.all():
                if weights is chunk.weights:
                    weights = np.broadcast_to(weights, sampling.shape).copy()
                weights[:, channels] *= factors != 0
        return replace(chunk, visibilities=corrected, weights=weights, whole=chunk.tally)

    def _factors(self, band: int, time: int, pairs: NDArray[np.integer]) -> NDArray[np.complex128]:
        solutions = self.row(band * len(self.intervals.times) + time).take(pairs)
        first, second = solutions["gain"].astype(np.complex128).T
        return (solutions["flag"] == Flag.GOOD).all(axis=1) / (first * second.conj())
