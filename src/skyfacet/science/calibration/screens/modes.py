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
from skyfacet.science.calibration.screens.kernels import nodes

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


def at_nodes(coefficients: NDArray[np.float32]) -> NDArray[np.float32]:
    """Evaluate [screen, mode] coefficients, as [screen, (amplitude, phase), node, node]."""
    side = len(nodes())
    out = np.empty((len(coefficients), 2, side * side), np.float32)
    for part, (modes, values) in enumerate(_at_nodes()):
        np.matmul(coefficients[:, modes], values, out=out[:, part])
    return out.reshape(-1, 2, side, side)


def from_nodes(derivatives: NDArray[np.float32]) -> NDArray[np.float32]:
    """Turn derivatives by the values `at_nodes` into those by the [screen, mode] coefficients."""
    flat = derivatives.reshape(len(derivatives), 2, len(nodes()) ** 2)
    return np.hstack([flat[:, part] @ values.T for part, (_, values) in enumerate(_at_nodes())])


@cache
def _at_nodes() -> list[tuple[slice, NDArray[np.float32]]]:
    places = np.stack(np.meshgrid(nodes(), nodes(), indexing="ij"), axis=-1).reshape(-1, 2)
    values, first_phase = modes_at(places).astype(np.float32), int(IS_PHASE.argmax())
    return [(each, values[each]) for each in (slice(first_phase), slice(first_phase, None))]
