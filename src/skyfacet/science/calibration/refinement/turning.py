"""Telling a shift of the sky from the antennas' own errors of phase, by the Earth's turning.

    phase_p(t) = place_p(t) . shift + error_p(t)

In any one interval the two cannot be told apart. But the places turn with the Earth, and steady
errors do not. So each antenna's track is split into modes, its mean and cosines in time, and each
mode counts by the inverse of the errors' variance in it. That is generalised least squares, with
variances measured from what the fit leaves. It becomes the plain fit if the errors are independent,
or if the track is too short to turn. See journal/steady-errors.md.
"""

import math

import numpy as np
import scipy

from skyfacet.data.linear import pinv
from skyfacet.science.calibration.gains.chain import Floats

_MODES = 16
_TURNING_MODES = 3  # mean, slope and curve: the rest of a smooth error only repeats its two ends
_TILT_SHARE = 0.5  # of the variance of tilts, whose two samples a mode are often high by chance
_ITERATIONS = 8
_LEAST_VARIANCE = 1e-12


def likeliest_shift(phases: Floats, weights: Floats, places: Floats) -> tuple[Floats, float]:
    """Fit a shift of the sky to the antennas' phases.

    Args:
        phases: [interval, antenna], in radians, with no wraps from one interval to the next.
        weights: [interval, antenna], roughly the inverse of each phase's variance, or 0.
        places: [(u, v), interval, antenna], in any unit.

    Returns:
        The radians of phase for each unit of u and of v, and how many sigmas that is from none.
    """
    modes = _modes_in_time(np.array([*places, phases]), weights)
    design, values = modes[:2], modes[2]
    tilts = design.reshape(-1, values.shape[1]).T / (np.linalg.norm(design) or 1)
    freedom = max(np.count_nonzero(weights.any(axis=0)) - 1, 1)
    normals = np.einsum("ima,jma->mij", design, design)
    pulls = np.einsum("ima,ma->mi", design, values)
    trust = np.ones(len(values))
    for _ in range(_ITERATIONS):
        covariance = pinv(np.tensordot(trust, normals, 1), rcond=1e-6, hermitian=True)
        shift = covariance @ (trust @ pulls)
        chi_squared = trust @ pulls @ shift
        left, absorbed = values - np.tensordot(shift, design, 1), np.tensordot(normals, covariance)
        apart = ((left**2).sum(axis=1) + absorbed) / freedom
        # The atmosphere tilts the whole array at once, which more antennas do not average out.
        together = ((left @ tilts) ** 2).sum(axis=1) + absorbed / 2
        variances = np.maximum(_falling(apart), _TILT_SHARE * _falling(together))
        trust = 1 / variances.clip(max(variances[:_TURNING_MODES][-1], _LEAST_VARIANCE))
    return shift, math.sqrt(max(chi_squared, 0))


def _modes_in_time(values: Floats, weights: Floats) -> Floats:
    """Turn [..., interval, antenna] values into [..., mode, antenna].

    They are scaled by the roots of the weights, and lack what an interval's antennas share.
    """
    steady = np.zeros_like(values[..., :1, :])
    by_interval, by_antenna = (weights.sum(axis, keepdims=True).clip(1e-300) for axis in (1, 0))
    for _ in range(_ITERATIONS):  # with gaps, each of the two means depends on the other
        shared = (weights * (values - steady)).sum(axis=-1, keepdims=True) / by_interval
        steady = (weights * (values - shared)).sum(axis=-2, keepdims=True) / by_antenna
    cosines = scipy.fft.dct(np.sqrt(weights) * (values - shared - steady), axis=-2, norm="ortho")
    return np.concatenate([np.sqrt(by_antenna) * steady, cosines[..., 1:_MODES, :]], axis=-2)


def _falling(powers: Floats) -> Floats:
    """Return the nearest spectrum that never rises. It pools the modes whose errors are alike."""
    return scipy.optimize.isotonic_regression(powers, increasing=False).x
