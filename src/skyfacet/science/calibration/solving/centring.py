"""Measuring the shift in the sky's position that gains fitted to a displaced model would hide.

Moving the sky by s = (l, m) turns each baseline by 2 pi u.s, and gains can do the same. So the
gains follow the model and the model follows the gains, and both stay wherever they began. But u
grows with frequency and a gain does not, which leaves a slope in phase across the band:

    slope_p = 2 pi place_p . s        in radians for each unit of f / f_middle

for an antenna at place_p, in wavelengths. Each interval gives every antenna's slope and place. One
s is fitted to all of them, and its turn is taken out of the gains as they are read.
"""

import math
from typing import NamedTuple

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data import linear
from skyfacet.science.calibration.solving.gain_sums import BaselineSums

MIN_EXPLAINED = 0.5
"""The fraction of the phase slopes' power that a shift of the sky must explain to be believed."""

FARTHEST = 1.0
"""The largest believable shift of the sky, as the rms phase that it gives a baseline, in
radians."""

MAX_SHIFT = 0.235
"""A shift of a tenth of a beam, in the same measure."""

_TRIAL_SHIFTS = np.linspace(-10, 10, 41)  # as an antenna's rms phase in radians: some four beams
_RIDGE = 1e-9  # only differences between antennas are measured

Floats = NDArray[np.float64]


class PhaseSlopeSums(NamedTuple):
    """Sums for fitting a shift of the sky to the antennas' slopes of phase across the band.

    They are weighted products over baselines, and add from one solution interval to the next.

    u and v are the differences of places, and t is that of slopes.
    """

    uu: float = 0
    uv: float = 0
    ut: float = 0
    vv: float = 0
    vt: float = 0
    tt: float = 0
    weight: float = 0

    def shift(self) -> tuple[float, float]:
        """Return the true sky's offset (l, m) from the model, or zeros if the fit is in doubt."""
        pull = np.array([self.ut, self.vt])
        turns = linear.lstsq([[self.uu, self.uv], [self.uv, self.vv]], pull, rcond=1e-6)
        explained = turns @ pull
        if not MIN_EXPLAINED * self.tt < explained < FARTHEST**2 * self.weight:
            return 0.0, 0.0
        return float(turns[0] / math.tau), float(turns[1] / math.tau)


def fit_phase_slopes(
    sums: BaselineSums, gains: NDArray[np.complex128]
) -> tuple[Floats, PhaseSlopeSums]:
    """Estimate each antenna's position, as [antenna, (u, v)], and fit the phase slopes to it.

    Unused gains must be 0.
    """
    assert sums.moments is not None
    second, first = np.tril_indices(len(gains))
    products, moments = gains[first] * gains[second].conj(), sums.moments
    squares = np.abs(products) ** 2

    def solve_per_antenna(weights: Floats, pulls: Floats) -> Floats:
        """Solve by least squares for a value x at each antenna, from the differences x_p - x_q.

        `weights` are the baselines' weights, and `pulls` are the weights times the differences.
        """
        normal, totals = np.zeros((len(gains),) * 2), np.zeros((len(gains), pulls.shape[1]))
        normal[first, second] = normal[second, first] = -weights
        diagonal = -normal.sum(axis=1)
        np.fill_diagonal(normal, diagonal + (_RIDGE * diagonal.max() or 1))
        np.add.at(totals, first, pulls)
        np.subtract.at(totals, second, pulls)
        return scipy.linalg.solve(normal, totals, assume_a="pos")

    # Gains of phase alone leave out how much brighter the data are than the model.
    brightness = np.vdot(products, sums.cross).real / (squares @ sums.power or 1)
    weights = abs(brightness) * squares * moments["breadth"]
    places = solve_per_antenna(squares * sums.power, squares[:, None] * moments["place"])
    slopes = solve_per_antenna(weights, (moments["tilt"] * products.conj()).imag[:, None])
    both = np.hstack([places, slopes])
    differences = both[first] - both[second]
    gram = (differences.T * weights) @ differences
    return places, PhaseSlopeSums._make(map(float, [*gram[np.triu_indices(3)], weights.sum()]))


def shift_in_phases(phases: Floats, places: Floats, used: NDArray[np.bool_]) -> Floats:
    """Find the part of some gains' phases that only moves the sky, even if they have wrapped.

    Args:
        phases: [interval, antenna], in radians.
        places: [(u, v), interval, antenna], in any unit.
        used: [interval, antenna].

    Returns:
        That part, in radians, for each phase that is used.
    """
    if not used.any():
        return np.zeros(0)
    middles = (places * used).sum(axis=2, keepdims=True) / used.sum(axis=1, keepdims=True).clip(1)
    places = (places - middles) * used
    variances, axes = np.linalg.eigh(places[:, used] @ places[:, used].T / used.sum())
    scales = (variances > _RIDGE * variances.max()) / np.sqrt(variances.clip(1e-300))
    first, second = places = np.tensordot((axes * scales).T, places, 1)  # each has an rms of 1
    gains, along = np.exp(1j * phases) * used, np.exp(-1j * second[..., None] * _TRIAL_SHIFTS)
    sums = (np.einsum("ta,tas->ts", gains * np.exp(-1j * first * x), along) for x in _TRIAL_SHIFTS)
    peaks = np.array([(np.abs(each) ** 2).sum(axis=0) for each in sums])
    best = _TRIAL_SHIFTS[[*np.unravel_index(peaks.argmax(), peaks.shape)]]
    best *= peaks.max() * MIN_EXPLAINED > (np.abs(gains.sum(axis=1)) ** 2).sum()
    gains *= np.exp(-1j * np.tensordot(best, places, 1))
    left = np.angle(gains * gains.sum(axis=1, keepdims=True).conj())[used]
    return (best + places[:, used] @ left / used.sum()) @ places[:, used]


def gains_for_shifted_model(gains: NDArray, places: NDArray, shift: tuple[float, float]) -> NDArray:
    """Return the gains that the solve would have found, had the model been moved by `shift`."""
    return gains * np.exp(-1j * math.tau * (places @ shift))
