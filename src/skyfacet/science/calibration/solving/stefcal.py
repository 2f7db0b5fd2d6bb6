"""The gains of one interval, from its sums, by StEFCal (Salvini and Wijnholds 2014).

They minimise sum W |V_pq - g_p conj(g_q) M_pq|^2. With the others held still, the best g_p is

    g_p = sum_q X_pq g_q / sum_q Y_pq |g_q|^2

or only its phase. Both are products of a packed matrix and a vector, so nothing is unpacked.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.calibration import Calibration, Flag, GainSummary
from skyfacet.science.calibration.gains.gain_table import solution_dtype
from skyfacet.science.calibration.solving.centring import PhaseSlopeSums, fit_phase_slopes
from skyfacet.science.calibration.solving.gain_sums import BaselineSums

_BASELINES = 4  # that an antenna needs, unless the user says otherwise
MAX_ITERATIONS = 1000
SETTLED = 1e-9  # a relative step that ends the iteration
CONVERGED = 1e-5  # and one that is good enough, if it does not end
WEAKEST = 1 / 3
"""The fraction of the median amplitude below which a gain is flagged, as it would amplify noise."""
_LARGEST = float(np.finfo(np.float32).max)

Gains = NDArray[np.complex128]


class SolveStatistics(NamedTuple):
    """Statistics of a gain solve, as sums over good solutions that add across intervals."""

    solutions: float = 0
    good: float = 0
    power: float = 0
    misfit_before: float = 0
    misfit_after: float = 0
    phase_squares: float = 0
    logarithms: float = 0
    logarithm_squares: float = 0
    snrs: float = 0  # of flagged solutions too
    misfit_phases: float = 0  # with the gains' phases alone
    measurements: float = 0  # two for each baseline, less one for each interval's scale
    unknowns: float = 0  # phases; there are as many amplitudes again, if those are solved for
    model_power: float = 0  # as `power`, but without the fitted scale
    slopes: PhaseSlopeSums = PhaseSlopeSums()

    @classmethod
    def total(cls, fits: Iterable["SolveStatistics"]) -> "SolveStatistics":
        *numbers, slopes = zip(cls(), *fits, strict=True)
        total = cls._make([*map(math.fsum, numbers), PhaseSlopeSums()])
        return total._replace(slopes=PhaseSlopeSums(*map(math.fsum, zip(*slopes, strict=True))))

    @property
    def scale(self) -> float:
        """The brightness of the data over that of the model, if the gains' mean amplitude is 1."""
        if not self.power:
            return 1.0
        return math.sqrt(self.power / self.model_power) * math.exp(2 * self.logarithms / self.good)

    def summary(self) -> GainSummary:
        good, power = self.good or 1, self.power or 1
        mean = self.logarithms / good
        unknowns = self.unknowns or 1
        left_by_phases = self.misfit_phases / max(self.measurements - unknowns, 1) or math.inf
        left_by_both = self.misfit_after / max(self.measurements - 2 * unknowns, 1) or math.inf
        by_phases = max(self.misfit_before - self.misfit_phases, 0) / unknowns
        by_amplitudes = max(self.misfit_phases - self.misfit_after, 0) / unknowns
        share = 1 - left_by_both / left_by_phases if left_by_both < left_by_phases else 0.0
        return GainSummary(
            solutions=int(self.solutions),
            flagged=int(self.solutions - self.good),
            misfit_before=self.misfit_before / power,
            misfit_after=self.misfit_after / power,
            phase_rms=math.degrees(math.sqrt(self.phase_squares / good)),
            amplitude_rms=math.sqrt(max(self.logarithm_squares / good - mean**2, 0)),
            mean_amplitude=math.exp(mean),
            snr=self.snrs / (self.solutions or 1),
            shift=self.slopes.shift(),
            phase_significance=by_phases / left_by_phases,
            amplitude_significance=by_amplitudes / left_by_both,
            amplitude_share=share,
        )


def solve(
    sums: BaselineSums, calibration: Calibration, reference: int
) -> tuple[NDArray[np.void], SolveStatistics]:
    """Solve for each antenna's gain in one interval, and return the solutions and their fit.

    If the reference antenna is flagged, the next good one takes its place.
    """
    if calibration.balanced:
        sums = _cap_baseline_weights(sums)
    flags, baselines = flag_poorly_connected(sums.power, calibration.min_baselines or _BASELINES)
    used = flags == Flag.GOOD
    gains, steps = _iterate(sums, used, calibration.mode == "phase")
    misfit = _Misfit(sums)

    # The noise is judged from the scatter of the baselines, so weights need only be relative,
    # and sky that the model lacks counts as noise.
    unknowns = used.sum() if calibration.mode == "phase" else 2 * used.sum() - 1
    noise = math.sqrt(misfit(gains, used) / max(2 * baselines - unknowns, 1))
    spread = noise * np.abs(gains) * np.sqrt(_real_packed_matvec(sums.power, np.abs(gains) ** 2))
    snr = _safe_divide((gains.conj() * _packed_matvec(sums.cross, gains)).real, spread)

    faint = used & (snr < calibration.min_snr)  # these may be dead, and so set no standard
    weakest = WEAKEST * np.median(np.abs(gains[used & ~faint])) if (used & ~faint).any() else 0
    flags[used & (np.abs(gains) <= weakest)] = Flag.WEAK
    flags[faint] = Flag.LOW_SNR
    flags[used & ~((steps <= CONVERGED) & (np.abs(gains) < _LARGEST))] = (
        Flag.NOT_CONVERGED
    )  # or NaN
    good = flags == Flag.GOOD
    reference = int(reference + np.roll(good, -reference).argmax()) % len(gains)
    gains *= _unit_modulus(gains[reference]).conj()

    solutions, slopes = (
        np.empty(len(gains), solution_dtype(sums.moments is not None)),
        PhaseSlopeSums(),
    )
    if sums.moments is not None:
        places, slopes = fit_phase_slopes(sums, gains * good)
        solutions["place"] = (places - places[reference]) * good[:, None]
    solutions["gain"], solutions["flag"] = np.where(good, gains, 1), flags
    solutions["snr"] = snr
    phases, logarithms = np.angle(gains[good] * gains[good].sum().conj()), np.log(abs(gains[good]))
    return solutions, SolveStatistics(
        solutions=(flags != Flag.NO_DATA).sum(),
        good=good.sum(),
        power=misfit.fitted_power(gains, good),
        misfit_before=misfit(np.ones_like(gains), good),
        misfit_after=misfit(gains, good),
        phase_squares=phases @ phases,
        logarithms=logarithms.sum(),
        logarithm_squares=logarithms @ logarithms,
        snrs=float(snr.sum()),
        misfit_phases=misfit(_unit_modulus(gains), good),
        measurements=max(2 * _sum_over_baselines((sums.power > 0).astype(float), good) - 1, 0),
        unknowns=max(good.sum() - 1, 0),
        model_power=_sum_over_baselines(sums.power, np.abs(gains * good) ** 2),
        slopes=slopes,
    )


def _cap_baseline_weights(sums: BaselineSums) -> BaselineSums:
    """Cap each baseline's weight in the solve at the median baseline's.

    A baseline counts as the square of its flux, so the short ones of an extended sky would outweigh
    all the others, and theirs is the flux that an unfinished model lacks.
    """
    present = sums.power[sums.power > 0]
    if not present.size:
        return sums
    return sums.weighted(_safe_divide(np.minimum(sums.power, np.median(present)), sums.power))


def flag_poorly_connected(power: NDArray, fewest: int) -> tuple[NDArray[np.uint8], float]:
    """Flag antennas until all the rest have enough baselines among them.

    `power` is packed as in `BaselineSums`, and is 0 for a baseline that has no data.
    Returns each antenna's flag, and the number of baselines that remain.
    """
    present = (power > 0).astype(float)
    counts = _real_packed_matvec(present, np.ones(math.isqrt(2 * len(present))))
    flags = np.where(counts, Flag.GOOD, Flag.NO_DATA).astype(np.uint8)
    while (lacking := (flags == Flag.GOOD) & (counts < fewest)).any():
        flags[lacking] = Flag.FEW_BASELINES
        counts = _real_packed_matvec(present, flags == Flag.GOOD)
    return flags, _sum_over_baselines(present, flags == Flag.GOOD)


def _iterate(
    sums: BaselineSums, used: NDArray[np.bool_], phase: bool
) -> tuple[Gains, NDArray[np.float64]]:
    """Run StEFCal's iterations, and return the gains and the relative size of their last steps.

    The gain of an antenna that is not used is 0.
    """
    gains = used.astype(complex)
    for iteration in range(MAX_ITERATIONS):
        best = _packed_matvec(sums.cross, gains) * used
        best = (
            _unit_modulus(best)
            if phase
            else _safe_divide(best, _real_packed_matvec(sums.power, np.abs(gains) ** 2))
        )
        steps = _safe_divide(np.abs(best - gains), np.maximum(np.abs(best), np.abs(gains)))
        if steps.max() <= SETTLED:
            break
        if iteration % 2:  # or else it may swing between two answers for ever
            best = _unit_modulus(best + gains) if phase else (best + gains) / 2
        gains = best
    return gains, steps


class _Misfit:
    """The misfit of gains to the data: sum |X - s g_p conj(g_q) Y|^2 / Y over baselines.

    The positive scale s is fitted. Phases alone cannot make up for a model that is too bright or
    too faint, and that difference must not be taken for noise.
    """

    def __init__(self, sums: BaselineSums) -> None:
        self._sums, self._squares = sums, np.abs(sums.cross) ** 2
        np.divide(self._squares, sums.power, out=self._squares, where=sums.power > 0)

    def __call__(self, gains: Gains, antennas: NDArray[np.bool_]) -> float:
        data = _sum_over_baselines(self._squares, antennas)
        left = data - self.fitted_power(gains, antennas)
        return max(left, data * 1e-14)  # no less than its own rounding

    def fitted_power(self, gains: Gains, antennas: NDArray[np.bool_]) -> float:
        """Return the power in the model, once it has been multiplied by the gains and the scale."""
        gains = gains * antennas
        shared = max(np.vdot(gains, _packed_matvec(self._sums.cross, gains)).real / 2, 0)
        model = _sum_over_baselines(self._sums.power, np.abs(gains) ** 2)
        return float(shared / model * shared) if model else 0.0


def _packed_matvec(packed: NDArray[np.complex128], vector: Gains) -> Gains:
    return scipy.linalg.blas.zhpmv(len(vector), 1, packed, vector)


def _real_packed_matvec(packed: NDArray[np.float64], vector: NDArray) -> NDArray[np.float64]:
    return scipy.linalg.blas.dspmv(len(vector), 1, packed, vector)


def _sum_over_baselines(packed: NDArray[np.float64], factors: NDArray) -> float:
    """Sum a packed matrix over baselines, each multiplied by the factors of its two antennas."""
    return float(factors @ _real_packed_matvec(packed, factors)) / 2


def _safe_divide(top: NDArray, bottom: NDArray) -> NDArray:
    """Divide two arrays, giving 0 where there is nothing to divide by."""
    return np.divide(top, bottom, out=np.zeros_like(top), where=bottom > 0)


def _unit_modulus(values: NDArray) -> Gains:
    return _safe_divide(values, np.abs(values))
