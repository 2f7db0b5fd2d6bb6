"""The sums over the residuals R from which screens are refined.

With J_k the derivative of a baseline's visibility by the k-th coefficient of one of its antennas,

    gradient_k = sum W Re(conj(R) J_k)        power = sum W |M|^2

for each antenna and interval, where M is the sky beyond the directions. The baselines are dealt
into two halves, which are summed apart: their difference measures the noise of a gradient.

One normal matrix, sum W Re(conj(J_k) J_l) for each unit of power, serves all the antennas. It is
made from a few samples of the whole pass.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.science.calibration import GainSolveSetup, Span
from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.residuals.subtraction import Block
from skyfacet.science.calibration.residuals.sweep import Singles, Swept
from skyfacet.science.calibration.screens.modes import MODES
from skyfacet.science.calibration.screens.table import ScreenTable
from skyfacet.science.calibration.screens.taps import Gradients
from skyfacet.science.calibration.solving.antenna_sums import POWER, weights_beside
from skyfacet.science.calibration.solving.gain_sums import IntervalLocator, weights_for_solving

COLUMNS = MODES + 1
"""The `gradients` of one half of an antenna's baselines, and then their power."""

_NORMAL_SAMPLES = 2**14
_SHORTEST_CYCLES = 4.0, 8.0  # across the field, of baselines that count at all, and in full
_BALANCE = 4.0  # a row counts for no more than one with this many times the typical power


class ScreenTerms(NamedTuple):
    """A unit's sums, for some of the antennas and intervals."""

    halves: NDArray[np.int64]  # 2 x (interval x antennas + antenna) + half, ascending and distinct
    sums: Singles  # [half, column]
    normal: Floats | None  # [column, column]: the last element is the power that it was made from


class UnitScreenSums:
    """One work unit's contributions to the sums for screens.

    Args:
        solving: The settings and intervals of the new table.
        table: The screens by which the residuals have been corrected.
        typical_power: That of the sky beyond the directions, in Jy^2.
        visibilities: How many the whole pass has.
        lines: Frequencies that have no say, in Hz.
    """

    def __init__(
        self,
        solving: GainSolveSetup,
        table: ScreenTable,
        typical_power: float,
        visibilities: int,
        lines: Sequence[Span] = (),
    ) -> None:
        self._solving, self._table, self._lines = solving, table, lines
        self._locator, self._most_power = (
            IntervalLocator(solving.intervals),
            _BALANCE * typical_power,
        )
        self._stride = max(visibilities // _NORMAL_SAMPLES, 1)
        self._slots = np.zeros(2 * solving.intervals.solutions, np.int32)  # from 1; 0 is none yet
        self._pool, self._count = np.zeros((1, COLUMNS), np.float32), 0
        self._gradients = Gradients(table.sky)
        self._drawn, self._drawn_power = (
            [np.empty(0, np.int64)],
            0.0,
        )  # slots, for the normal matrix

    def add(self, block: Block, swept: Swept) -> None:
        """Add a block that has been swept for the sums of a chain."""
        sampling, gains = block.sampling, block.rows.gains
        assert gains and swept.sums and sampling.antennas is not None
        heard = weights_beside(self._lines, block.rows.weights, sampling)
        weights = np.array(
            weights_for_solving(self._solving, heard, sampling), np.float32, order="C"
        )
        weights.ravel()[swept.places] *= swept.shares
        totals, powers = swept.sums.weights[:, 0], swept.sums.parts[0, :, POWER.start].astype(float)
        intervals = self._locator.times(sampling)
        used = gains.are_good & (intervals >= 0) & (powers > 0) & np.not_equal(*sampling.antennas.T)
        factors = np.minimum(self._most_power * totals / np.where(used, powers, 1), 1)
        factors *= self._taper(sampling)
        used &= factors > 0
        weights *= factors.astype(np.float32)[:, None]
        powers *= factors
        solutions = intervals[:, None] * np.int64(len(self._solving.intervals.antennas))
        halves = 2 * (solutions + sampling.antennas) + _half_of(sampling.antennas)[:, None]
        if not used.any():
            return
        rows = slice(None) if used.all() else np.flatnonzero(used)
        own, weights, powers = sampling.take(rows), weights[rows], powers[rows]
        self._add_rows(own, swept.residuals[rows] * weights, powers, halves[rows])
        self._draw_for_normal(own, weights, powers)
        if self._gradients.is_full:
            self._gradients.add_to(self._pool[:, :-1])

    def terms(self) -> ScreenTerms:
        self._gradients.add_to(self._pool[:, :-1])
        halves, derivatives = np.flatnonzero(self._slots), self._pool[np.concatenate(self._drawn)]
        normal = derivatives.T.astype(float) @ derivatives
        normal[-1, -1] = self._drawn_power
        return ScreenTerms(
            halves, self._pool[self._slots[halves]], normal if normal[-1, -1] else None
        )

    def _taper(self, sampling: Sampling) -> Floats:
        """Return [row] factors that leave out baselines whose fringes are about as wide as a mode.

        On those all the sky adds up in one mode, whose steps would then be far too long.
        """
        field, waves = self._table.screen.field, sampling.frequencies.mean() / SPEED_OF_LIGHT
        cycles = np.hypot(*sampling.uvw[:, :2].T) * waves * field.size * field.pixel
        return np.interp(cycles, _SHORTEST_CYCLES, [0.0, 1.0])

    def _add_rows(
        self, sampling: Sampling, residuals: Visibilities, powers: Floats, halves: NDArray[np.int64]
    ) -> None:
        new = np.unique(halves[self._slots[halves] == 0])
        self._slots[new] = self._new_slots(len(new))
        slots = self._slots[halves]
        self._gradients.add(self._table.rows_of(sampling), residuals, slots)
        np.add.at(self._pool[:, -1], slots.ravel(), powers.repeat(2).astype(np.float32))

    def _new_slots(self, count: int) -> NDArray[np.int64]:
        self._count += count
        if self._count >= len(self._pool):
            self._pool.resize((self._count * 9 // 8 + 1, COLUMNS), refcheck=False)
        return np.arange(self._count - count, self._count) + 1

    def _draw_for_normal(self, sampling: Sampling, weights: Singles, powers: Floats) -> None:
        """Find J at the samples that are drawn, as the gradients of residuals of 1 and of i."""
        firsts = (_mixed(sampling.rows) - sampling.first_channel) % self._stride
        near = np.flatnonzero(firsts < weights.shape[1])
        is_drawn = (np.arange(weights.shape[1]) - firsts[near, None]) % self._stride == 0
        rows, channels = np.nonzero(is_drawn & (weights[near] > 0))
        if not len(rows := near[rows]):
            return
        roots, twice = np.sqrt(weights[rows, channels]), sampling.take(rows.repeat(2))
        residuals, places = np.zeros(twice.shape, np.complex64), np.arange(2 * len(rows))
        residuals[places, channels.repeat(2)] = np.outer(roots, [1, 1j]).ravel()
        self._drawn.append(slots := self._new_slots(len(places)))
        self._gradients.add(self._table.rows_of(twice), residuals, np.outer(slots, [1, 0]))
        self._drawn_power += roots**2 @ (powers[rows] / weights[rows].sum(axis=1, dtype=float))


def _half_of(antennas: NDArray[np.integer]) -> NDArray[np.int64]:
    """Deal [row, 2] baselines into halves, at random but always alike."""
    first, second = np.sort(antennas, axis=1).T.astype(np.int64)
    return _mixed(first << 20 | second) % 2


def _mixed(numbers: NDArray[np.integer]) -> NDArray[np.int64]:
    """Return a number of 48 bits that seems random, for each of these."""
    state = (numbers.astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
    state = (state ^ (state >> np.uint64(31))) * np.uint64(0xBF58476D1CE4E5B9)
    return (state >> np.uint64(16)).astype(np.int64)
