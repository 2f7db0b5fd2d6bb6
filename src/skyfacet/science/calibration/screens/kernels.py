"""The short kernels by which a screen is applied, which err by some parts in a thousand.

All are for signals whose rates are within `REACH` turns for each cell. They are kept apart from
the transform's kernels, since they define what a stored screen takes from the data.
"""

from functools import cache

import numpy as np
from numpy.polynomial import chebyshev, legendre, polynomial
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.science.calibration.screens._native import ALONG, LANES, POWERS, SUPPORT

OVERSAMPLING = 1.5
REACH = 0.5 / OVERSAMPLING

_BETA = 0.99 * np.pi * SUPPORT * (1 - REACH)
_RIDGE = 1e-7
_OFFSETS = chebyshev.chebpts1(32)  # of a point from the middle of its cell, in half cells


def correction(rates: Floats) -> Floats:
    """Return what a signal must be multiplied by before the kernel between cells reads it."""
    root = np.sqrt((_BETA**2 - (np.pi * SUPPORT * rates) ** 2).clip(1))
    return root / _BETA * np.exp(_BETA - root)


@cache
def native_kernels() -> NDArray[np.float32]:
    """Return the polynomials of the native loops, as [2, power, lane], highest first.

    The first gives a point's weights along u, v and w, and its phasor between planes. The second
    gives the weights along a ray, each twice.
    """
    out = np.zeros((2, POWERS, LANES), np.float32)
    out[0, :, : 3 * SUPPORT] = np.tile(_best_weights(SUPPORT, is_corrected=True), 3)
    turn = polynomial.polyfit(_OFFSETS, np.exp(-1j * np.pi * REACH * (_OFFSETS + 1)), POWERS - 1)
    out[0, :, 3 * SUPPORT], out[0, :, 3 * SUPPORT + 1] = turn.real, turn.imag
    out[1] = _best_weights(ALONG, is_corrected=False).repeat(2, axis=1)
    return out[:, ::-1].copy()


@cache
def tap_fit(taps: int, count: int) -> tuple[NDArray[np.float32], NDArray[np.complex64]]:
    """Return so many nodes from -1/2 to 1/2, and the fit of shifts to a function's values there.

    The shifts are by whole cells, about the middle tap. The fit is [tap, node].
    """
    nodes, shares = np.divide(legendre.leggauss(count), 2)
    shifts = np.exp(2j * np.pi / OVERSAMPLING * np.outer(nodes, np.arange(taps) - taps // 2))
    weighted = shifts.conj().T * shares
    fit = np.linalg.solve(weighted @ shifts + _RIDGE * np.eye(taps), weighted)
    return nodes.astype(np.float32), np.ascontiguousarray(fit, np.complex64)


def _best_weights(support: int, is_corrected: bool) -> Floats:
    """Return the weights of least error, as [power, tap] polynomials in the offset."""
    rates, cells = np.linspace(-REACH, REACH, 65), np.arange(support) - (support - 1) / 2
    responses = np.exp(2j * np.pi * np.outer(rates, cells))
    if is_corrected:
        responses *= correction(rates)[:, None]
    best = np.linalg.lstsq(responses, np.exp(1j * np.pi * np.outer(rates, _OFFSETS)))[0].real
    return polynomial.polyfit(_OFFSETS, best.T, POWERS - 1)
