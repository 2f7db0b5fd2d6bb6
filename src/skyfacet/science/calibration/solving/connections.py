"""Which baselines have data in each interval, for a refinement that must count them.

Its other sums are for each antenna, and cannot tell one baseline in many dumps from many baselines.
"""

import math

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration import Flag
from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.science.calibration.solving.stefcal import flag_poorly_connected

Marks = NDArray[np.int64]
"""Baselines that have data, each as its bit among those of all the intervals, ascending."""

_WORD = 32  # bits, so that double precision holds each word exactly


def bits_per_interval(antennas: int) -> int:
    return _WORD * math.ceil(antennas * (antennas + 1) / 2 / _WORD)


def marks_of(intervals: NDArray[np.intp], pairs: NDArray[np.integer], antennas: int) -> Marks:
    """Mark some rows, which lie in these [row] intervals and join these [row, 2] antennas."""
    low, high = np.sort(pairs.astype(np.int64), axis=1).T
    return np.unique(intervals * bits_per_interval(antennas) + low + high * (high + 1) // 2)


class Connections:
    """One bit for each baseline in some `intervals`, packed as for `BaselineSums`."""

    def __init__(self, intervals: range, antennas: int) -> None:
        self._intervals, self._antennas = intervals, antennas
        self._words = np.zeros((len(intervals), bits_per_interval(antennas) // _WORD), "<u4")

    @staticmethod
    def within(marks: Marks, intervals: range, antennas: int) -> Marks:
        """Return those of some marks that lie in these intervals."""
        ends = np.multiply([intervals.start, intervals.stop], bits_per_interval(antennas))
        return marks[slice(*marks.searchsorted(ends))]

    def add(self, marks: Marks) -> None:
        words, bits = np.divmod(marks - self._intervals.start * _WORD * self._words.shape[1], _WORD)
        np.bitwise_or.at(self._words.reshape(-1), words, (1 << bits).astype(np.uint32))

    def saved(self) -> Floats:
        return self._words.ravel().astype(np.float64)

    def load(self, saved: Floats) -> None:
        self._words[:] = saved.reshape(self._words.shape)

    @property
    def saved_size(self) -> int:
        return self._words.size

    def lacking(self, intervals: range, fewest: int) -> NDArray[np.bool_]:
        """Return which [interval, antenna] a plain solve would flag for too few baselines."""
        count, first = self._antennas * (self._antennas + 1) // 2, self._intervals.start
        rows = (self._words[each - first].view(np.uint8) for each in intervals)
        present = (np.unpackbits(row, count=count, bitorder="little") for row in rows)
        return np.array(
            [flag_poorly_connected(e, fewest)[0] == Flag.FEW_BASELINES for e in present]
        )
