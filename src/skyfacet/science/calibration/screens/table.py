"""A table of screens, which looks up those of each row."""

from bisect import bisect_right
from collections.abc import Callable, Sequence
from functools import cached_property, lru_cache
from itertools import accumulate, takewhile
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.data.directions import PhaseShift
from skyfacet.data.sky import Pointing
from skyfacet.science.calibration import SolutionIntervals
from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.science.calibration.gains.directions import Chain
from skyfacet.science.calibration.screens import modes
from skyfacet.science.calibration.screens.cells import Points
from skyfacet.science.calibration.screens.lookahead import Lookahead
from skyfacet.science.calibration.screens.modes import MODES
from skyfacet.science.calibration.screens.sky import points_of
from skyfacet.science.calibration.screens.taps import Effects, Rows, ScreenedSky, Singles
from skyfacet.science.calibration.solving.gain_sums import find_times

_WHOLE_TABLE_BYTES, _FEW_TILES_BYTES = 128 * 2**20, 16 * 2**20
ROWS_AT_ONCE = 2**13
_SAMPLED = 7  # places across the field


def tile_cache_bytes(intervals: SolutionIntervals) -> int:
    """Return the memory for the tiles of screens, and likewise for those of their chain.

    A unit goes through the intervals in turn, so a cache of a part of a table would hardly be hit.
    """
    is_small = 4 * MODES * intervals.solutions <= _WHOLE_TABLE_BYTES
    return _WHOLE_TABLE_BYTES if is_small else _FEW_TILES_BYTES


class ScreenTable:
    """The screens of a chain of gains, and the sky that they act on.

    Args:
        chain: It must have a screen.
        intervals: Its axes.
        read: Reads one of the screen's tiles, by its number.
        sizes: The bytes of each of those.
        data: What it is to correct, if that may have another phase centre than it was solved with.
    """

    is_own: Callable[[Sampling], bool] | None = None
    """Tells the chunks that it serves, if a unit may have others too."""

    def __init__(
        self,
        chain: Chain,
        intervals: SolutionIntervals,
        read: Callable[[int], bytes | bytearray | memoryview],
        sizes: Sequence[int],
        data: Pointing | None = None,
    ) -> None:
        assert chain.screen
        self.screen, self._chain, self._read = chain.screen, chain, read
        self._times, self._antennas = np.transpose(intervals.times), len(intervals.antennas)
        [self._band] = intervals.bands
        solved = sizes[self.screen.sky_tiles :]
        self._starts = [0, *accumulate(size // (4 * MODES * self._antennas) for size in solved)]
        kept = max(tile_cache_bytes(intervals) // max(solved, default=1), 1)
        self._tile = lru_cache(kept)(self._read_tile)
        has_moved = data and chain.centre and data.direction != chain.centre
        self._shift = PhaseShift(data.direction, chain.centre) if has_moved else None  # type: ignore[union-attr, arg-type]

    @cached_property
    def sky(self) -> ScreenedSky:
        return ScreenedSky(self.screen, self.points(), self._band)

    def points(self) -> Points:
        """Read the sky that the screens act on."""
        tiles = (np.frombuffer(self._read(each), "<f4") for each in range(self.screen.sky_tiles))
        pixels = np.concatenate([np.empty(0, "<f4"), *tiles]).reshape(-1, 2 + self.screen.terms)
        return points_of(self.screen, pixels, self._chain.directions)

    @property
    def places(self) -> Floats:
        """Where other programs are given the screens, as [place, (l, m)]: on an even grid."""
        field, steps = self.screen.field, np.indices((_SAMPLED,) * 2).reshape(2, -1).T
        return (steps - _SAMPLED // 2) * field.size / _SAMPLED * field.pixel

    def at(self, time: float) -> Singles:
        """Return the [antenna, mode] coefficients at some seconds since MJD 0, or else zeros."""
        return self._row(int(find_times(self._times, np.array([time]))[0]))

    def evaluate(self, time: float, frequencies: Floats, places: Floats) -> NDArray[np.complex128]:
        """Return the screens' gains, as [frequency, antenna, place].

        Args:
            time: Seconds since MJD 0.
            frequencies: [frequency], Hz.
            places: [place, (l, m)], within the field.
        """
        field, (low, high) = self.screen.field, self._band
        values, coefficients = modes.modes_at(places / (field.size * field.pixel)), self.at(time)
        parts = [coefficients[:, own] @ values[own] for own in (~modes.IS_PHASE, modes.IS_PHASE)]
        factors = modes.frequency_factors(2 * frequencies / (low + high)) * [1, 1j]
        return np.exp(np.tensordot(factors, parts, 1))

    def rows_of(self, sampling: Sampling) -> Rows:
        """Look up the screens of each row's antennas, about the phase centre of their solve."""
        sampling = self._shift.sampling(sampling) if self._shift else sampling
        assert sampling.times is not None and sampling.antennas is not None
        intervals = find_times(self._times, sampling.times).astype(np.int64)
        wanted = intervals[:, None] * self._antennas + sampling.antennas
        distinct, places = np.unique(wanted, return_inverse=True)
        intervals, antennas = np.divmod(distinct, self._antennas)
        intervals, starts = np.unique(intervals, return_index=True)
        groups = zip(intervals.tolist(), np.split(antennas, starts[1:]), strict=True)
        coefficients = np.concatenate([self._row(n)[own] for n, own in groups])
        return Rows(sampling.uvw, sampling.frequencies, places.reshape(-1, 2), coefficients)

    def with_effect(
        self, model: NDArray[Any], sampling: Sampling, ahead: Lookahead | None = None
    ) -> NDArray[Any]:
        """Return [row, channel] values plus what the screens add to their sky's, in Jy.

        Args:
            model: Those values, which it leaves as they are.
            sampling: Where they lie.
            ahead: The samplings that will be asked for, which saves time and changes nothing.
        """
        is_apart = self._shift or model.dtype != np.complex64
        out = np.zeros(model.shape, np.complex64) if is_apart else model.copy("C")
        for rows in (slice(i, i + ROWS_AT_ONCE) for i in range(0, len(out), ROWS_AT_ONCE)):
            own = sampling if len(out) <= ROWS_AT_ONCE else sampling.take(rows)
            effects, index = (ahead or Lookahead([])).find(own, self.screen, self._effects)
            effects.add_to(index, out[rows])
        out = self._shift.undo(out, sampling) if self._shift else out
        return model + out if is_apart else out

    def _effects(self, samplings: Sequence[Sampling]) -> Effects:
        own = takewhile(self.is_own, samplings) if self.is_own else samplings
        small = takewhile(lambda each: len(each.uvw) <= ROWS_AT_ONCE, own)
        return Effects(self.sky, map(self.rows_of, small))

    def _row(self, interval: int) -> Singles:
        if interval < 0 or not self.screen.is_solved:
            return np.zeros((self._antennas, MODES), np.float32)
        index = bisect_right(self._starts, interval) - 1
        return self._tile(index)[interval - self._starts[index]]

    def _read_tile(self, index: int) -> Singles:
        tile = np.frombuffer(self._read(self.screen.sky_tiles + index), "<f4")
        return tile.reshape(-1, self._antennas, MODES)
