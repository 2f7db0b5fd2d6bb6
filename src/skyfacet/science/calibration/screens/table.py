"""A table of screens, which looks up those of each row."""

from bisect import bisect_right
from collections.abc import Callable, Sequence
from functools import cached_property, lru_cache
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.data.directions import PhaseShift
from skyfacet.data.sky import Pointing
from skyfacet.science.calibration import SolutionIntervals
from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.gains.directions import Chain
from skyfacet.science.calibration.screens import modes
from skyfacet.science.calibration.screens.cells import Points
from skyfacet.science.calibration.screens.modes import MODES
from skyfacet.science.calibration.screens.sky import points_of
from skyfacet.science.calibration.screens.taps import ScreenedSky, Singles
from skyfacet.science.calibration.solving.gain_sums import find_times

SCREEN_CACHE_BYTES = 64 * 2**20
"""The most memory for the tiles of the coefficients."""

ROWS_AT_ONCE = 2**12
_SAMPLED = 7  # places across the field


class ScreenTable:
    """The screens of a chain of gains, and the sky that they act on.

    Args:
        chain: It must have a screen.
        intervals: Its axes.
        read: Reads one of the screen's tiles, by its number.
        sizes: The bytes of each of those.
        data: What it is to correct, if that may have another phase centre than it was solved with.
    """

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
        self._tile = lru_cache(max(SCREEN_CACHE_BYTES // max(solved, default=1), 1))(
            self._read_tile
        )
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
        """Where other programs are given the screens, as [place, (l, m)]: on an even grid.

        They also have the common gains at its middle, so four close places there leave those
        next to none of the field.
        """
        field, steps = (
            self.screen.field,
            np.indices((_SAMPLED,) * 2).reshape(2, -1).T - _SAMPLED // 2,
        )
        around = 2 * np.array([(1, 0), (0, 1), (-1, 0), (0, -1)])
        return np.vstack([steps[steps.any(axis=1)] * field.size / _SAMPLED, around]) * field.pixel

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

    def of_rows(self, sampling: Sampling) -> tuple[NDArray[np.intp], Singles]:
        """Return each row's two places among some coefficients, and those, as [screen, mode]."""
        assert sampling.times is not None and sampling.antennas is not None
        intervals = find_times(self._times, sampling.times).astype(np.int64)
        wanted = intervals[:, None] * self._antennas + sampling.antennas
        distinct, places = np.unique(wanted, return_inverse=True)
        intervals, antennas = np.divmod(distinct, self._antennas)
        intervals, starts = np.unique(intervals, return_index=True)
        groups = zip(intervals.tolist(), np.split(antennas, starts[1:]), strict=True)
        return places.reshape(-1, 2), np.concatenate([self._row(n)[own] for n, own in groups])

    def effect(self, sampling: Sampling) -> Visibilities:
        """Return what the screens add to the visibilities of their sky, as [row, channel] in Jy."""
        own, parts = self._shift.sampling(sampling) if self._shift else sampling, []
        for first in range(0, len(own.uvw), ROWS_AT_ONCE):
            rows = own.take(slice(first, first + ROWS_AT_ONCE))
            parts.append(self.sky.effect(rows.uvw, rows.frequencies, *self.of_rows(rows)))
        effect = np.concatenate(parts) if len(parts) > 1 else parts[0]
        return self._shift.undo(effect, sampling) if self._shift else effect

    def _row(self, interval: int) -> Singles:
        if interval < 0 or not self.screen.is_solved:
            return np.zeros((self._antennas, MODES), np.float32)
        index = bisect_right(self._starts, interval) - 1
        return self._tile(index)[interval - self._starts[index]]

    def _read_tile(self, index: int) -> Singles:
        tile = np.frombuffer(self._read(self.screen.sky_tiles + index), "<f4")
        return tile.reshape(-1, self._antennas, MODES)
