"""A table of gains, and the correction of data by it: V / (g_p conj(g_q))."""

from collections.abc import Callable
from dataclasses import replace
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk
from skyfacet.science.calibration import Flag, SolutionIntervals
from skyfacet.science.calibration.gain_sums import IntervalLocator

SOLUTION = np.dtype([("gain", "<c8"), ("snr", "<f4"), ("flag", "u1")])
"""The record of one antenna's gain, signal to noise and flag in one interval. A flagged gain is
1."""

_SOLUTIONS_AT_ONCE = 2**18

_PLACED = np.dtype([*SOLUTION.descr, ("place", "<f4", 2)])


def solution_dtype(centred: bool) -> np.dtype[np.void]:
    """Return the dtype of a stored gain solution.

    One that is yet to be centred has its antenna's place.
    """
    return _PLACED if centred else SOLUTION


class GainTable:
    """A table of antenna gains that corrects chunks, loading only the intervals that it needs."""

    def __init__(
        self, intervals: SolutionIntervals, row: Callable[[int], NDArray[np.void]]
    ) -> None:
        """Take the table's axes, and a function `row` that loads one interval's solutions."""
        self.intervals, self.row = intervals, row
        self._locator = IntervalLocator(intervals)
        kept = max(1, _SOLUTIONS_AT_ONCE // len(intervals.antennas))
        self._inverses = lru_cache(kept)(self._reciprocal_gains)

    def correct(self, chunk: Chunk) -> Chunk:
        """Divide a chunk's visibilities by the gains.

        Samples with no good solution get weight 0.

        Other weights stay as they are, so a density and a PSF hold for any gains. The chunk keeps
        its tally. If one band holds all its channels, the correction is left in its `factors`.
        """
        sampling, weights = chunk.sampling, chunk.weights
        assert sampling.antennas is not None
        times = self._locator.times(sampling)
        runs = [
            (channels, self._row_corrections(band, times, sampling.antennas))
            for band, channels in self._locator.bands(sampling)
        ]
        if len(runs) == 1:
            [(_, factors)] = runs
            weights = weights if factors.all() else weights * (factors != 0)[:, None]
            return replace(chunk, weights=weights, factors=factors, whole=chunk.tally)
        widths = [channels.stop - channels.start for channels, _ in runs]
        each = np.column_stack([factors for _, factors in runs]).repeat(widths, axis=1)
        weights = weights if all(own.all() for _, own in runs) else weights * (each != 0)
        with np.errstate(invalid="ignore"):  # a flagged sample need not be finite
            each *= chunk.visibilities
        return replace(chunk, visibilities=each, weights=weights, whole=chunk.tally)

    def _row_corrections(
        self, band: int, times: NDArray[np.intp], pairs: NDArray[np.integer]
    ) -> NDArray[np.complex64]:
        """Return 1 / (g_p conj(g_q)) for each row in one band, or 0 if either has no good gain."""
        factors = np.zeros(len(times), np.complex64)
        wanted = np.unique(times[times >= 0]) if band >= 0 else times[:0]
        step = max(1, _SOLUTIONS_AT_ONCE // len(self.intervals.antennas))
        for first in range(0, len(wanted), step):
            some = wanted[first : first + step]
            rows = np.flatnonzero((some[0] <= times) & (times <= some[-1]))
            intervals = (band * len(self.intervals.times) + some).tolist()
            table = np.stack([self._inverses(interval) for interval in intervals])
            p, q = table[some.searchsorted(times[rows]), pairs[rows].T]
            factors[rows] = p * q.conj()
        return factors

    def _reciprocal_gains(self, interval: int) -> NDArray[np.complex128]:
        """Return 1 / g for each antenna in one solution interval, or 0 where its gain
        is flagged.
        """
        solutions = self.row(interval)
        return (solutions["flag"] == Flag.GOOD) / solutions["gain"].astype(np.complex128)
