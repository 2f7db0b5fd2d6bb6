"""The amplitude that all the antennas' bandpasses share, which a line must not pass for.

A line asks every antenna for the same change in a few channels, and the bandpass takes none of it.
See journal/changing-skies.md.
"""

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.linear import lstsq
from skyfacet.science.calibration.gains.chain import BandpassBins, Floats
from skyfacet.science.calibration.refinement.newton import (
    Complex,
)
from skyfacet.science.calibration.solving.shrinkage import shrink
from skyfacet.science.continuum import find_lines, polynomials

_BINS_FOR_A_SHAPE = 8  # in a fit that is to show which of them hold a line
_MOST_ORDERS = 2
_WIDEST_WING = 4  # bins
_NARROW = 5  # bins: a median over so many takes out what a line leaves in single antennas


def shared_bandpass(means: Floats, own: Complex, precisions: Floats, bins: BandpassBins) -> Floats:
    """Return the [bin] log amplitude that the antennas' bandpasses share.

    By chance it has a little of each ripple that they have. Whatever else one antenna could see
    is kept too, unless it is in only a few bins, and not worst at a window's end, as a filter is.

    Args:
        means: [bin], the mean log amplitude that would fit the data.
        own: [antenna, bin], likewise the logarithms, less their mean.
        precisions: [antenna, bin], of their real and of their imaginary parts.
        bins: Those of the bandpass.
    """
    pooled, shared = 2 * precisions.sum(axis=0), np.zeros_like(means)
    present = pooled > 0
    for window in bins.windows:
        if len(used := window[present[window]]) < _BINS_FOR_A_SHAPE:
            continue
        most, roots = len(used) // _BINS_FOR_A_SHAPE, np.sqrt(pooled[used])
        smooth = roots[:, None] * polynomials(bins.middles[used], min(most, _MOST_ORDERS))
        sigmas = own[:, used] * np.sqrt(precisions[:, used])
        ripples = _ripples(sigmas)[:, : most - 1]
        basis, values = np.hstack([np.linalg.qr(smooth)[0], ripples]), roots * means[used]
        runs = scipy.ndimage.label(find_lines(values[None], basis)[0][0])[0]
        misses = np.abs(values - basis @ lstsq(basis[runs == 0], values[runs == 0], rcond=1e-6))
        edges = [runs[end] for end in (0, -1) if misses[end] == misses[runs == runs[end]].max()]
        is_free = _beyond_wings(~np.isin(runs, [0, *edges]), values, basis)
        shared[used] = basis @ lstsq(basis[is_free], values[is_free], rcond=1e-6) / roots
        pooled[used] *= is_free
    typical = pooled / (2 * len(own))
    rest = shrink((means - shared)[:, None, None], typical[:, None, None, None])
    shared += bins.bridged(rest[:, 0].T, pooled > 0)[0]
    return np.asarray(bins.bridged(shared[None], present)[0])


def _beyond_wings(lines: NDArray[np.bool_], values: Floats, basis: Floats) -> NDArray[np.bool_]:
    """Return the bins that are neither in these `lines` nor in their wings, nor next to either.

    A wing is too faint to be found by itself, but ripples that were fitted to it would go on into
    its line. It lasts while the fit misses it by a sigma, in the same sense as the line's core.
    """
    is_free = ~scipy.ndimage.binary_dilation(lines)
    for _ in range(_WIDEST_WING * int(is_free.any())):
        misses = values - basis @ lstsq(basis[is_free], values[is_free], rcond=1e-6)
        sigma = max(float(np.sqrt(np.mean(misses[is_free] ** 2))), 1)
        for is_off in misses > sigma, misses < -sigma:
            lines = lines | (is_off & scipy.ndimage.binary_dilation(lines & is_off))
        if (wider := scipy.ndimage.binary_dilation(lines)).mean() > 0.5:
            break
        is_free = ~wider
    return is_free


def _ripples(sigmas: Complex) -> Floats:
    """Return the [bin, shape] principal components of [antenna, bin] values, beyond their noise."""
    parts = scipy.ndimage.median_filter(np.vstack([sigmas.real, sigmas.imag]), _NARROW, axes=1)
    _, sizes, shapes = np.linalg.svd(parts, full_matrices=False)
    return shapes[sizes > np.sqrt(parts.shape).sum() * _NARROW**0.25].T  # Marchenko and Pastur
