"""The stretches of time in which an antenna has no signal, though the live ones have.

One interval seldom shows that by itself, but an outage lasts. So each solution gives the odds that
its antenna is alive rather than dead, and those of the intervals around it add to them.
"""

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.science.calibration.solving.stefcal import WEAKEST

_FREEDOM = 2  # of a complex mean, and so the chi squared of noise
_ALIVE = 2 * WEAKEST  # of the usual amplitude: a clear signal is then silent below `WEAKEST`
_CHANGE = 2.0  # the log odds against an antenna's dying, and against its coming back
_FAINTEST = 6.0  # the chi squared of the least signal that could take back a flag
_PLAIN = 36.0  # and one that is signal enough, however much more the others have
_CLEAR = 12.0  # one that noise passes once in 400 times
_MARGIN = 1.0  # the log odds that take back a flag: less would let each pass take a few by chance
_ROUNDS = 4


def find_silent(
    chi_squares: Floats, sensitivities: Floats, flagged: NDArray[np.bool_], variances: Floats
) -> NDArray[np.bool_]:
    """Return which solutions lie in a silent stretch.

    The usual signal is that of the solutions which are neither flagged nor silent, so the two are
    found in turn. None adds much more to it than the median one, or a wild one could silence all.

    Args:
        chi_squares: [interval, antenna], of the data's mean along the model, whatever its phase.
        sensitivities: [interval, antenna], what a gain of 1 would add to that, or 0 without data.
        flagged: [interval, antenna], for lack of a signal. These must show one even if the usual
            signal is too faint to be missed, since it may be that no antenna is alive.
        variances: [interval, antenna], as measured, over that of the quiet antennas. A flagged one
            must show so much more signal, since its noise would count for more than it should.
    """
    present = sensitivities > 0
    alive, least = present, (_FAINTEST * variances).clip(_FAINTEST, _PLAIN) * (flagged & present)
    for _ in range(_ROUNDS):
        usual = _usual_power(*(each[alive & ~flagged] for each in (chi_squares, sensitivities)))
        signals = (_ALIVE**2 * usual * sensitivities).clip(least, _PLAIN)
        odds = _with_neighbours(_log_odds(chi_squares, signals), flagged)
        alive = present & (odds > _MARGIN * flagged)
    return present & ~alive


def _usual_power(chi_squares: Floats, sensitivities: Floats) -> float:
    """Return the mean square of some solutions' gains, without their noise."""
    if not len(signals := chi_squares - _FREEDOM):
        return 0.0
    most = _CLEAR + 2 * max(np.median(signals / sensitivities), 0) * sensitivities
    return np.minimum(signals, most).sum() / sensitivities.sum()


def _log_odds(chi_squares: Floats, signals: Floats) -> Floats:
    """Return those of a signal of this chi squared against none: Rice's law over Rayleigh's."""
    product = np.sqrt(chi_squares * signals)
    return np.log(scipy.special.i0e(product)) + product - signals / 2


def _with_neighbours(odds: Floats, flagged: NDArray[np.bool_]) -> Floats:
    """Add to [interval, antenna] log odds those of each antenna's likeliest past and future.

    This is Viterbi's method, in both directions. Only an unflagged end is presumed to be alive.
    """
    earlier, later = _CHANGE * np.array([~flagged, ~flagged])
    for carried, own in ((earlier, odds), (later[::-1], odds[::-1])):
        for time in range(1, len(odds)):
            carried[time] = (carried[time - 1] + own[time - 1]).clip(-_CHANGE, _CHANGE)
    return earlier + odds + later
