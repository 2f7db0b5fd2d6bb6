"""Fitting a polynomial to each pixel's spectrum, so that lines in unknown places have no say.

The spectrum is given in a few bins of channels, in which a broad line stands above the noise. A
fit by least absolute deviations finds the bins that are far from the rest. Those are then left out,
with their neighbours, of a fit by least squares. So are the bins in which a pixel nearby has a
clear line, since its faint outskirts and sidelobes would pass for continuum.

A polynomial of high order can bend through a broad line, and that first fit then finds nothing. So
it gives way to a fit without some parts of the band, if one is far closer to most of the bins. That
is least trimmed squares (Rousseeuw 1984, JASA 79, 871), over the shapes that lines have.
"""

from collections.abc import Iterator
from itertools import combinations

import numpy as np
import scipy
from numpy.typing import NDArray

Floats = NDArray[np.float64]

MAX_BINS = 64

REACH = 12
"""The pixels, which are about three beams, over which a clear line is taken to have outskirts."""

_PIXELS_AT_ONCE = 2048
_ABSOLUTE_ROUNDS, _CLIPPING_ROUNDS = 10, 3
_LINE, _CLEAR_LINE = 3.0, 6.0  # sigmas, from which a bin is taken for one
_SIGMAS_PER_DEVIATION = 1.4826
_LEFT_OUT = 1e-9  # the weight of such a bin, which keeps the fit determined
_PARTS = 16  # of the band, of which trial fits leave some out
_ODDS = 1e4  # by which such a fit must be likelier than the first


def polynomials(frequencies: Floats, order: int) -> Floats:
    """Return Legendre's polynomials over the span of ascending frequencies, as [plane, term]."""
    across = 2 * (frequencies - frequencies[0]) / (frequencies[-1] - frequencies[0]) - 1
    return np.polynomial.legendre.legvander(across, order)


def fit_continuum(bins: NDArray[np.floating], basis: Floats, counts: Floats) -> Floats:
    """Fit each pixel's spectrum, and return the coefficients as [term, y, x].

    Args:
        bins: [bin, y, x], each the mean of some planes. If it is [bin, pixel], none has neighbours.
        basis: [bin, term], the mean of the polynomials over those planes.
        counts: [bin], how many planes each has.
    """
    roots, pixels = np.sqrt(counts), bins.reshape(len(bins), -1).T
    basis, out = roots[:, None] * basis, np.empty((len(pixels), basis.shape[1]))
    batches = [slice(e, e + _PIXELS_AT_ONCE) for e in range(0, len(pixels), _PIXELS_AT_ONCE)]
    lines, clear = np.zeros((2, *pixels.shape), bool)
    if len(basis) >= 2 * basis.shape[1] + 2:  # enough to tell a line from the rest
        for own in batches:
            lines[own], clear[own] = find_lines(roots * pixels[own], basis)
    if bins.ndim == 3:
        image = clear.reshape(*bins.shape[1:], -1)
        scipy.ndimage.maximum_filter(image, 2 * REACH + 1, output=image, axes=(0, 1))
    for own in batches:
        wider = lines[own] | clear[own]
        left_out = np.where(wider.mean(axis=1, keepdims=True) < 0.5, wider, lines[own])
        out[own] = _fit(roots * pixels[own], basis, np.where(left_out, _LEFT_OUT, 1.0))[0]
    return out.T.reshape(-1, *bins.shape[1:])


def find_lines(spectra: Floats, basis: Floats) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return which [pixel, bin] values may hold a line, and which clearly do."""
    _, misses = _fit(spectra, basis, np.ones_like(spectra))
    for _ in range(_ABSOLUTE_ROUNDS):
        least = 0.01 * misses.mean(axis=1, keepdims=True) + np.finfo(float).tiny
        _, misses = _fit(spectra, basis, least / np.maximum(misses, least))
    if basis.shape[1] > 2:  # a straight line cannot bend
        misses = _closest_to_most(spectra, basis, misses)
    middle = sum(basis.shape) // 2  # as so many misses are nil in a fit like that
    for left in reversed(range(_CLIPPING_ROUNDS)):
        sigma = _SIGMAS_PER_DEVIATION * np.partition(misses, middle, axis=1)[:, middle, None]
        high = np.pad(misses > _LINE * sigma, [(0, 0), (1, 1)])
        lines = high[:, 2:] | high[:, 1:-1] | high[:, :-2]
        if left:
            _, misses = _fit(spectra, basis, np.where(lines, _LEFT_OUT, 1.0))
    return lines, misses > _CLEAR_LINE * sigma


def _closest_to_most(spectra: Floats, basis: Floats, misses: Floats) -> Floats:
    """Return a fit's misses, or those of one that is clearly closer to most of the bins."""
    count, terms = basis.shape
    kept = count - (count - 1) // 4

    def trimmed(own: Floats) -> Floats:
        return np.square(np.partition(own, kept - 1, axis=1)[:, :kept]).sum(axis=1)

    best, least = misses.copy(), np.full(len(misses), np.inf)
    for used in _trial_bins(count):
        if used.sum() > terms:
            own = np.abs(spectra - spectra[:, used] @ np.linalg.pinv(basis[used]).T @ basis.T)
            closer = (found := trimmed(own)) < least
            best[closer], least[closer] = own[closer], found[closer]
    for _ in range(_CLIPPING_ROUNDS):
        is_far = best > np.partition(best, kept - 1, axis=1)[:, kept - 1, None]
        _, best = _fit(spectra, basis, np.where(is_far, _LEFT_OUT, 1.0))
    is_clear = trimmed(best) * _ODDS ** (2 / (kept - terms)) < trimmed(misses)
    return np.where(is_clear[:, None], best, misses)


def _trial_bins(count: int) -> Iterator[NDArray[np.bool_]]:
    """Yield masks that leave out one broad run of bins, or two narrower ones."""
    parts = np.arange(count) * min(count, _PARTS) // count
    total = parts[-1] + 1
    broad = (total - 1) // 4 + (count > total) * 2
    for runs, width in (1, broad), (2, (broad + 1) // 2):
        for starts in combinations(range(total - width + 1), runs):
            yield ~np.isin(parts, np.add.outer(starts, range(width)))


def _fit(spectra: Floats, basis: Floats, weights: Floats) -> tuple[NDArray[np.floating], Floats]:
    """Fit [pixel, bin] values that have equal noise. Returns [pixel, term], and each one's miss."""
    terms = basis.shape[1]
    products = (basis[:, :, None] * basis[:, None, :]).reshape(len(basis), -1)
    normal = (weights @ products).reshape(-1, terms, terms)
    found = np.linalg.solve(normal, ((weights * spectra) @ basis)[..., None])[..., 0]
    return found, np.abs(spectra - found @ basis.T)
