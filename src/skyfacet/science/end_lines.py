"""Keeping the wing of a line that touches an end of the band out of a fitted polynomial.

A polynomial that is fitted to the last bins takes that wing, and with it a part of the line. One
that lacks them swings widely. So the wing is inferred from the rest of the line, which is matched
to simple profiles. See journal/bugs/fit-order-dims-a-line-at-the-bands-end.md.
"""

from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

_SHAPES = {2: 1.0, 4: 0.3, 16: 0.3}  # the prior of each power p, in a profile exp(-|x|^p)
_WIDTHS = 14  # of profiles, from under a bin to a quarter of the band
_TOLERANCE = 0.04  # of a bright line's height, by which it may differ from a profile
_WING = 0.3  # of a profile's peak: if the last bin has more, it is much like a polynomial
_SIGMAS_OF_WING, _SIGMAS_OF_PEAK = 5.0, 6.0  # that a line needs, by which of those is in that bin
_SIGMAS_OF_TRIAL, _TRIAL_STEP = 4.0, 8  # that it needs in a first match, to every few profiles
_PIXELS_AT_ONCE = 128


class _Match(NamedTuple):
    """Fits of a polynomial and one profile, to spectra in sigmas."""

    heights: Floats  # [pixel, profile]
    precisions: Floats  # of those
    gains: Floats  # [pixel, profile], by which each lowers chi squared
    left: Floats  # [pixel], the least chi squared


def lines_at_start(misses: Floats, basis: Floats, weights: Floats, sigmas: Floats) -> Floats:
    """Return the [pixel, bin] profile of any clear line that touches the first bins, or else 0.

    Args:
        misses: [pixel, bin], the spectra less their polynomials, with equal noise in each bin.
        basis: [bin, term], the polynomials. The first is a constant, scaled as the bins are.
        weights: [pixel, bin], 1 where those were fitted, and next to 0 where a line was left out.
        sigmas: [pixel], the noise of a bin, which must be positive.
    """
    count, lines = len(basis), np.zeros_like(misses)
    profiles, priors = _profiles(count)
    has_wing, profiles = profiles[:, 0] < _WING, profiles * basis[:, 0]
    misses, is_left_out = misses / sigmas[:, None], weights < 1
    is_near = np.logical_and.accumulate(is_left_out | (np.arange(count) < count / 4 + 1), axis=1)
    tolerant = np.where(is_near, 1 / (1 + (_TOLERANCE * misses) ** 2).clip(max=1e9), weights)
    freedoms = np.maximum((is_near | ~is_left_out).sum(axis=1) - basis.shape[1] - 3, 1)
    # A profile must beat leaving those bins out, each of which costs 2 by Akaike's criterion.
    rivals = (weights * misses**2).sum(axis=1) + 2 * (is_near & is_left_out).sum(axis=1)

    trials = _match(misses, basis, tolerant, profiles[::_TRIAL_STEP])
    likely = np.flatnonzero(trials.gains.max(axis=1) > _SIGMAS_OF_TRIAL**2)
    for own in np.split(likely, range(_PIXELS_AT_ONCE, len(likely), _PIXELS_AT_ONCE)):
        heights, precisions, gains, left = _match(misses[own], basis, tolerant[own], profiles)
        gains /= np.maximum(left / freedoms[own], 1)[:, None]
        best = gains.max(axis=1)
        # The posterior, if lines of every magnitude are as likely.
        odds = np.exp((gains - best[:, None]) / 2) * priors / np.sqrt(precisions)
        odds /= 1 + np.abs(heights)
        odds /= odds.sum(axis=1, keepdims=True)
        needed = np.where(odds @ has_wing > 0.5, _SIGMAS_OF_WING, _SIGMAS_OF_PEAK)
        is_taken = (best > needed**2) & (left < rivals[own])
        lines[own] = (odds * heights) @ profiles * is_taken[:, None]
    return lines * sigmas[:, None]


def _match(spectra: Floats, basis: Floats, weights: Floats, profiles: Floats) -> _Match:
    """Fit [pixel, bin] values with a polynomial and each of the [profile, bin] shapes in turn."""
    weighted = weights[:, None, :] * basis.T
    to_terms = np.linalg.solve(np.linalg.cholesky(weighted @ basis), weighted)  # orthonormal ones
    overlaps, smooth = to_terms @ profiles.T, to_terms @ spectra[..., None]
    precisions = (weights @ profiles.T**2 - (overlaps**2).sum(axis=1)).clip(1e-12)
    pulls = (weights * spectra) @ profiles.T - (overlaps * smooth).sum(axis=1)
    gains = pulls**2 / precisions
    left = (weights * spectra**2).sum(axis=1) - (smooth**2).sum(axis=(1, 2)) - gains.max(axis=1)
    return _Match(pulls / precisions, precisions, gains, left)


@cache
def _profiles(count: int) -> tuple[Floats, Floats]:
    """Return [profile, bin] lines of height 1 that reach the first bins, and each one's prior."""
    rows, priors = [], []
    for power, prior in _SHAPES.items():
        reach, step = (2.5, 1 / 6) if power == 2 else (1.5, 1 / 8)  # in half widths
        for half_width in np.geomspace(0.4, count / 8 + 0.5, _WIDTHS):
            for middle in np.arange(0, reach * half_width + 1, step * half_width):
                exponents = np.abs((np.arange(count) - middle) / half_width) ** power
                if (row := 0.5 ** exponents.clip(max=60)).max() > _WING:
                    rows.append(row / row.max())
                    priors.append(prior)
    return np.array(rows), np.array(priors)
