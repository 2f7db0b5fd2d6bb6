"""The search for delays that wrap across the band."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import (
    FAST_TERMS,
    Floats,
)
from skyfacet.science.calibration.refinement.drowning import is_mostly_outliers
from skyfacet.science.calibration.refinement.newton import SIGNIFICANT_SIGMAS, Complex, Step
from skyfacet.science.calibration.solving import antenna_sums as columns
from skyfacet.science.calibration.solving.stefcal import WEAKEST

_TRIAL_DELAYS = np.linspace(-20, 20, 81)  # as the phase at the band's edge, in radians
_FAVOUR = 1 - 0.003 * np.abs(_TRIAL_DELAYS)
"""Few channels give a delay aliases, whose peaks differ only by the 1% that these trials' spacing
loses. The smallest must win, since the bins' middles misplace the others."""
_NEWTON_REACH = 1.5  # of those
_MANY_DELAYS = 0.03  # of the solutions
_DELAY_SIGMAS = 5.5
_SIGNAL_SIGMAS = 3.5
DELAY_CHANCE = 10.0  # more than the choice of the best delay adds to a chi squared of noise


class DelaySearch(NamedTuple):
    """What the search has found. Arrays are [interval, antenna]."""

    steps: Complex  # and [term]: of the logarithm, to the best phase and delay
    jumps: NDArray[np.bool_]  # where those replace Newton's steps
    hinted: NDArray[np.bool_]  # where they are worth trying on a flagged gain
    alive: NDArray[np.bool_]  # where the antenna clearly has a signal at a large delay
    signals: Floats  # the chi squared of the peak beyond chance, for the `doubted` solutions


def search_delays(sums: Floats, whole: Step, doubted: NDArray[np.bool_]) -> DelaySearch:
    """Find the delays that wrap across the band, where Newton's method would go astray.

    An interval that is mostly outliers is judged by its own noise. Its other rows hold the same
    flare, which some delay would always seem to fit, and would then scatter.
    """
    binned = sums[..., columns.BINNED_REAL] + 1j * sums[..., columns.BINNED_IMAGINARY]
    middles = (np.arange(columns.DELAY_BINS) + 0.5) * 2 / columns.DELAY_BINS - 1
    turned = binned @ np.exp(-1j * np.outer(middles, _TRIAL_DELAYS))
    best = (np.abs(turned) * _FAVOUR).argmax(axis=-1)
    peaks = np.take_along_axis(turned, best[..., None], axis=-1)[..., 0]
    nearby = np.abs(turned[..., np.abs(_TRIAL_DELAYS) <= _NEWTON_REACH]).max(axis=-1)
    power = sums[..., columns.BINNED_POWER]
    variances = np.where(is_mostly_outliers(sums), whole.noises[:, None], whole.noise)
    noise = np.sqrt(variances * power.clip(1e-300))
    clear = np.abs(peaks) > _DELAY_SIGMAS * noise
    jumps = clear & (np.abs(peaks) - nearby > noise)
    strong = jumps & (np.abs(peaks) > WEAKEST * whole.scale * power)
    signals = _chi_squares_of_peaks(peaks, binned) * doubted
    sigmas = np.abs(peaks) * np.sqrt(whole.sensitivities) / power.clip(1e-300)
    strong &= (sigmas > _DELAY_SIGMAS) | (signals > _DELAY_SIGMAS**2)
    if jumps.mean() > _MANY_DELAYS:  # they spoil their partners' amplitudes and curves too
        jumps = np.abs(peaks) > SIGNIFICANT_SIGMAS * noise
    phases = np.stack([np.angle(peaks), _TRIAL_DELAYS[best], 0 * power], axis=-1)
    steps = 1j * phases + np.eye(FAST_TERMS)[0] * math.log(whole.scale)
    # Dead antennas would fit each other's noise, so the flagged ones must show a signal together.
    hinted = (sigmas > SIGNIFICANT_SIGMAS) & _hold_a_signal(binned[doubted])
    return DelaySearch(steps, jumps, hinted, strong, signals - DELAY_CHANCE)


def _hold_a_signal(binned: Complex) -> bool:
    """Return whether [solution, bin] sums are like their neighbours, as most delays leave them."""
    products = (binned[:, 1:] * binned[:, :-1].conj()).real
    return bool(products.sum() > _SIGNAL_SIGMAS * np.linalg.norm(products))


def _chi_squares_of_peaks(peaks: Complex, binned: Complex) -> Floats:
    """Judge the peaks of a search for delays by the scatter that they leave among the bins.

    An antenna's own noise cannot judge them, since a delayed signal is a misfit and counts as that.
    The result is the chi squared that noise of any size would pass as seldom, at one delay.
    """
    count = np.count_nonzero(binned, axis=-1)
    shares = np.abs(peaks) ** 2 / (count * (np.abs(binned) ** 2).sum(axis=-1)).clip(1e-300)
    return -2 * (count - 2).clip(0) * np.log((1 - shares).clip(1e-6))
