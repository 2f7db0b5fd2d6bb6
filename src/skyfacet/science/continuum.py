"""Fitting a polynomial to each pixel's spectrum, so that lines in unknown places have no say.

The spectrum is given in a few bins of channels, in which a broad line stands above the noise. A
fit by least absolute deviations finds the bins that are far from the rest. Those are then left out,
with their neighbours, of a fit by least squares. So are the bins in which a pixel nearby has a
clear line, since its faint outskirts and sidelobes would pass for continuum.

A polynomial of high order can bend through a broad line, and that first fit then finds nothing. So
it gives way to a fit without some parts of the band, if one is far closer to most of the bins. That
is least trimmed squares (Rousseeuw 1984, JASA 79, 871), over the shapes that lines have.

Without the bins at an end of the band, or many in a row, a polynomial swings there, and its own
noise passes for a line. So such bins go back into the fit, unless they stand clear of that too.
Any wing of a line that they hold is first taken from them: see `end_lines`.
"""

from collections.abc import Iterator
from itertools import combinations

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.end_lines import lines_at_start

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
_MOST_LEVERAGE = 1.0  # the fit's variance at a bin that it lacks, over that of the bin itself
_OVERSHOOT = 4  # how many more times such a miss counts: see `_cost_of_lines`
_MOST_OVERSHOOT = 20.0  # times what is left of the line that is to explain it
_LIKELY_LINE = 2.0  # sigmas of a loose fit's miss at the band's end
_MOST_LIKENESS = 0.9
_TINY = np.finfo(float).tiny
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
    sigmas = typical = broad = np.zeros(len(pixels))
    likeness = np.zeros(len(pixels))
    if len(basis) >= 2 * basis.shape[1] + 2:  # enough to tell a line from the rest
        for own in batches:
            lines[own], clear[own], sigmas[own] = _lines_and_noise(roots * pixels[own], basis)
            likeness[own] = _likeness_of_bins(roots * pixels[own], basis, lines[own])
    if bins.ndim == 3:
        image = clear.reshape(*bins.shape[1:], -1)
        scipy.ndimage.maximum_filter(image, 2 * REACH + 1, output=image, axes=(0, 1))
        typical = _typical_nearby(sigmas.reshape(bins.shape[1:])).ravel()
        alike = scipy.ndimage.uniform_filter(likeness.reshape(bins.shape[1:]), 2 * REACH + 1)
        alike = alike.ravel().clip(0, _MOST_LIKENESS)
        broad = typical * (1 + alike) / (1 - alike)
    for own in batches:
        wider = lines[own] | clear[own]
        left_out = np.where(wider.mean(axis=1, keepdims=True) < 0.5, wider, lines[own])
        spectra, noise = roots * pixels[own], typical[own]
        weights = _steady_weights(spectra, basis, left_out, np.maximum(sigmas[own], noise))
        for way in slice(None), slice(None, None, -1):  # from either end
            near = np.flatnonzero(left_out[:, way][:, :2].any(axis=1) & (noise > 0))
            misses = spectra[near] - _fit(spectra[near], basis, weights[near])[0] @ basis.T
            given = misses[:, way], basis[way], weights[near, way], broad[near]
            spectra[near, way] -= lines_at_start(*given)
        out[own] = _fit(spectra, basis, weights)[0]
    return out.T.reshape(-1, *bins.shape[1:])


def _likeness_of_bins(spectra: Floats, basis: Floats, lines: NDArray[np.bool_]) -> Floats:
    """Return each pixel's correlation between the noise of neighbouring bins, outside its lines.

    Smoothed noise, as after a Hanning window, looks like a broad line, and its fit hides a part of
    it. So a profile must stand further above it. Independent bins give under 0, by that fit.
    """
    found = _fit(spectra, basis, np.where(lines, _LEFT_OUT, 1.0))[0]
    misses = (spectra - found @ basis.T) * ~lines
    return (misses[:, 1:] * misses[:, :-1]).sum(axis=1) / ((misses**2).sum(axis=1) + _TINY)


def _typical_nearby(sigmas: Floats) -> Floats:
    """Return the geometric mean about each pixel, since a few bins tell its own noise poorly."""
    is_known, size = sigmas > 0, 2 * REACH + 1
    logs = scipy.ndimage.uniform_filter(np.log(np.where(is_known, sigmas, 1.0)), size)
    shares = scipy.ndimage.uniform_filter(is_known.astype(float), size)
    return np.exp(logs / np.where(is_known, shares, np.inf)) * is_known


def _steady_weights(
    spectra: Floats, basis: Floats, left_out: NDArray[np.bool_], sigmas: Floats
) -> Floats:
    """Weigh some bins out, but take back any where the fit is loose and no line is clear.

    They go back one at a time, as each may show that the next holds a line. A loose fit is about as
    close to any of them, so the first is that which leaves the least to be explained by lines:
    the likeliest, if it holds only noise. If the band's end may hold a line, the bins further in
    are offered too, since they may steady the fit without it.
    """
    weights, active = np.where(left_out, _LEFT_OUT, 1.0), np.flatnonzero(left_out.any(axis=1))
    while len(active):
        own = weights[active]
        covariances = np.linalg.inv(_normal(basis, own))
        leverages = np.abs(covariances.reshape(len(own), -1) @ _products(basis).T)
        misses = spectra[active] - _fit(spectra[active], basis, own)[0] @ basis.T
        noise = sigmas[active, None] * np.sqrt(1 + leverages)
        is_doubted = (own < 1) & (leverages > _MOST_LEVERAGE)
        is_unclear = ~_in_clear_lines(np.abs(misses) * (own < 1), noise)
        ends = is_doubted & is_unclear & (np.abs(misses) > _LIKELY_LINE * noise)
        ends[:, 1:-1] = False
        is_doubted |= scipy.ndimage.binary_propagation(ends, np.ones((1, 3), bool), own < 1)
        is_doubted &= is_unclear
        pixels, bins = is_doubted.nonzero()
        pulls = (misses / (1 + leverages))[is_doubted, None] * basis[bins]
        changes = np.einsum("pij,pj->pi", covariances[pixels], pulls) @ basis.T
        lines = _cost_of_lines(misses[pixels] - changes, sigmas[active[pixels]], own[pixels] < 1)
        own_misfit = (misses[is_doubted] / (noise[is_doubted] + _TINY)) ** 2 / 2
        unexplained = np.full(own.shape, np.inf)
        unexplained[is_doubted] = own_misfit + lines
        active = active[has_doubts := is_doubted.any(axis=1)]
        weights[active, unexplained[has_doubts].argmin(axis=1)] = 1
    return weights


def _cost_of_lines(misses: Floats, sigmas: Floats, left_out: NDArray[np.bool_]) -> Floats:
    """Return how unlikely [pixel, bin] misses are, as a logarithm, with Cauchy's long tails.

    A fit that has climbed a line overshoots the band's end. So a miss there that is opposite to a
    line in that half of the band is less likely than any other, unless that line is so faint
    that it may be noise, and the miss dwarfs it.
    """
    floor = 2 * sigmas[:, None] ** 2 + _TINY
    costs = np.log(floor + misses**2) - np.log(floor)
    total = costs.sum(axis=1)
    is_lower = np.arange(misses.shape[1]) < misses.shape[1] / 2
    for end, half in (0, is_lower), (-1, is_lower[::-1]):
        is_opposite = left_out & half & (misses * misses[:, [end]] < 0)
        opposite = costs.max(axis=1, where=is_opposite, initial=0)
        is_explained = costs[:, end] - opposite < 2 * np.log(_MOST_OVERSHOOT)
        is_explained |= opposite > np.log1p(_LINE**2 / 2)
        total += _OVERSHOOT * np.minimum(costs[:, end], opposite) * is_explained
    return total


def _in_clear_lines(misses: Floats, noise: Floats) -> NDArray[np.bool_]:
    """Return which [pixel, bin] values stand clear of their noise, or are the wings of such."""
    along, cores = np.ones((1, 3), bool), misses > _CLEAR_LINE * noise
    faintest = misses.min(axis=1, where=cores, initial=np.inf, keepdims=True)
    wings = scipy.ndimage.binary_propagation(cores, along, (noise < misses) & (misses < faintest))
    return np.asarray(wings | scipy.ndimage.binary_dilation(cores, along))


def find_lines(spectra: Floats, basis: Floats) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return which [pixel, bin] values may hold a line, and which clearly do."""
    return _lines_and_noise(spectra, basis)[:2]


def _lines_and_noise(
    spectra: Floats, basis: Floats
) -> tuple[NDArray[np.bool_], NDArray[np.bool_], Floats]:
    _, misses = _fit(spectra, basis, np.ones_like(spectra))
    for _ in range(_ABSOLUTE_ROUNDS):
        least = 0.01 * misses.mean(axis=1, keepdims=True) + _TINY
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
    return lines, misses > _CLEAR_LINE * sigma, sigma[:, 0]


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
    normal = _normal(basis, weights)
    found = np.linalg.solve(normal, ((weights * spectra) @ basis)[..., None])[..., 0]
    return found, np.abs(spectra - found @ basis.T)


def _normal(basis: Floats, weights: Floats) -> Floats:
    """Return each pixel's normal matrix."""
    return (weights @ _products(basis)).reshape(-1, basis.shape[1], basis.shape[1])


def _products(basis: Floats) -> Floats:
    return (basis[:, :, None] * basis[:, None, :]).reshape(len(basis), -1)
