"""Fitting a polynomial to each pixel's spectrum, so that lines in unknown places have no say.

The spectrum is given in a few bins of channels, in which a broad line stands above the noise. A
fit by least absolute deviations finds the bins that are far from the rest. Those are then left out,
with their neighbours, of a fit by least squares.
"""

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

MAX_BINS = 64

_PIXELS_AT_ONCE = 2048
_ABSOLUTE_ROUNDS, _CLIPPING_ROUNDS = 10, 3
_LINE = 3.0  # sigmas, from which a bin is taken for a line
_SIGMAS_PER_DEVIATION = 1.4826
_LEFT_OUT = 1e-9  # the weight of such a bin, which keeps the fit determined


def polynomials(frequencies: Floats, order: int) -> Floats:
    """Return Legendre's polynomials over the span of ascending frequencies, as [plane, term]."""
    across = 2 * (frequencies - frequencies[0]) / (frequencies[-1] - frequencies[0]) - 1
    return np.polynomial.legendre.legvander(across, order)


def fit_continuum(bins: NDArray[np.floating], basis: Floats, counts: Floats) -> Floats:
    """Fit each pixel's spectrum, and return the coefficients as [term, pixel].

    Args:
        bins: [bin, pixel], each the mean of some planes.
        basis: [bin, term], the mean of the polynomials over those planes.
        counts: [bin], how many planes each has.
    """
    roots, out = np.sqrt(counts)[:, None], np.empty((basis.shape[1], bins.shape[1]))
    for first in range(0, bins.shape[1], _PIXELS_AT_ONCE):
        own = slice(first, first + _PIXELS_AT_ONCE)
        out[:, own] = _robust_fit((roots * bins[:, own]).T.copy(), roots * basis).T
    return out


def _robust_fit(spectra: Floats, basis: Floats) -> NDArray[np.floating]:
    """Fit [pixel, bin] values that have equal noise, and return [pixel, term]."""
    terms = basis.shape[1]
    products = (basis[:, :, None] * basis[:, None, :]).reshape(len(basis), -1)

    def fit(weights: Floats) -> tuple[NDArray[np.floating], Floats]:
        normal = (weights @ products).reshape(-1, terms, terms)
        found = np.linalg.solve(normal, ((weights * spectra) @ basis)[..., None])[..., 0]
        return found, np.abs(spectra - found @ basis.T)

    found, misses = fit(np.ones_like(spectra))
    if len(basis) < 2 * terms + 2:  # too few to tell a line from the rest
        return found
    for _ in range(_ABSOLUTE_ROUNDS):
        least = 0.01 * misses.mean(axis=1, keepdims=True) + np.finfo(float).tiny
        found, misses = fit(least / np.maximum(misses, least))
    middle = (len(basis) + terms) // 2  # as so many misses are nil in a fit like that
    for _ in range(_CLIPPING_ROUNDS):
        sigma = _SIGMAS_PER_DEVIATION * np.partition(misses, middle, axis=1)[:, middle, None]
        lines = np.pad(misses > _LINE * sigma, [(0, 0), (1, 1)])
        found, misses = fit(np.where(lines[:, 2:] | lines[:, 1:-1] | lines[:, :-2], _LEFT_OUT, 1.0))
    return found
