"""The functions of the direction of which the logarithm of a screen is a sum.

    log E(l, m, f) = x^2 sum_k A_k b_k(l, m) + i / x sum_k P_k b_k(l, m)        x = f / f_middle

Amplitudes go with frequency as those of an error of pointing do, and phases as the ionosphere's.
The b are the cosines and sines that repeat over twice the field's width. Stored tables depend on
their number and their order.
"""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.science.calibration.screens._native import NODES, TAPS
from skyfacet.science.calibration.screens.kernels import tap_fit

_AMPLITUDE_RINGS, _PHASE_RINGS = 3, 5  # half cycles across the field


def _waves(rings: int) -> NDArray[np.int64]:
    """Return one of each pair of opposite waves, as [wave, (l, m)] in half cycles, from 0."""
    every = ((i, j) for i in range(rings + 1) for j in range(-rings, rings + 1))
    return np.array([each for each in every if each >= (0, 0) and np.hypot(*each) <= rings])


def _rings(rings: int) -> NDArray[np.int64]:
    own = np.rint(np.hypot(*_waves(rings).T)).astype(np.int64)
    return np.r_[own, own[1:]]


RINGS = np.r_[_rings(_AMPLITUDE_RINGS), _rings(_PHASE_RINGS)]
"""For each mode, its nearest whole number of half cycles across the field."""

MODES = len(RINGS)
IS_PHASE = np.arange(MODES) >= len(_rings(_AMPLITUDE_RINGS))


def modes_at(places: Floats) -> Floats:
    """Return b at [place, (l, m)], in widths of the field from its middle, as [mode, place]."""
    phases = (np.pi * _waves(rings) @ places.T for rings in (_AMPLITUDE_RINGS, _PHASE_RINGS))
    return np.vstack([part for each in phases for part in (np.cos(each), np.sin(each[1:]))])


def frequency_factors(ratios: Floats) -> Floats:
    """Return the factors of the amplitude and the phase at [frequency] values of x, as [..., 2]."""
    return np.stack([ratios**2, 1 / ratios], axis=-1)


@cache
def as_series() -> tuple[NDArray[np.int32], NDArray[np.float32]]:
    """Write each mode as a cos(pi k x) + b sin(pi k x), where x is l or else m, in widths.

    Returns:
        k as [axis, mode], to which the phases add the amplitudes' number of values of k. Then
        [axis, mode, (a, b), node], at the nodes along the other axis.
    """
    kinds = [_waves(rings) for rings in (_AMPLITUDE_RINGS, _PHASE_RINGS)]
    waves = np.vstack([part for each in kinds for part in (each, each[1:])]).T
    is_sine = np.concatenate([np.arange(2 * len(each) - 1) >= len(each) for each in kinds])
    angles = np.pi * (waves[::-1, :, None] * tap_fit(TAPS, NODES)[0] - is_sine[:, None] / 2)
    factors = np.stack([np.cos(angles), -np.sign(waves)[..., None] * np.sin(angles)], axis=2)
    orders = np.abs(waves) + IS_PHASE * (_AMPLITUDE_RINGS + 1)
    return orders.astype(np.int32, order="C"), factors.astype(np.float32, order="C")
