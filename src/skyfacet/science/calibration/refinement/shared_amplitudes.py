"""The amplitude that all the antennas share, which is the sky's unless the data show otherwise.

A source that brightens asks every antenna for the same change of gain. True gains show in every
part of the sky alike, so G takes only the change on which the parts agree. What a direction has
beyond that is its light curve. Likewise a line asks every antenna for the same change in a few
channels, and the bandpass takes none of it. See journal/changing-skies.md.
"""

from collections.abc import Sequence

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.linear import lstsq
from skyfacet.science.calibration.gains.chain import BandpassBins, Floats
from skyfacet.science.calibration.refinement.newton import (
    SIGNIFICANT_SIGMAS,
    Complex,
    chi_squares,
    weighted_mean,
)
from skyfacet.science.calibration.solving.shrinkage import shrink
from skyfacet.science.continuum import find_lines, polynomials

_LEAST_VARIANCE = 1e-12  # of a log amplitude: an exact model leaves rounding
_UNKNOWN = 1e50  # such a variance, if nothing limits it
_LEAST_REST = 0.01  # of a direction's power, whose points leave some thousandths of it
_MOST_LEAKED = 0.2  # of the light curve of a source that rules the sky: see `_leak`
_BINS_FOR_A_SHAPE = 8  # in a fit that is to show which of them hold a line
_MOST_ORDERS = 2
_WIDEST_WING = 4  # bins
_NARROW = 5  # bins: a median over so many takes out what a line leaves in single antennas


def shared_change(amplitudes: Floats, precisions: Floats) -> Floats:
    """Return how the antennas' mean log amplitude changes with time, as [interval, 1, term].

    Args:
        amplitudes: [interval, antenna, term], logarithms.
        precisions: [interval, antenna, term, term].
    """
    means = weighted_mean(amplitudes, precisions, 1) - weighted_mean(amplitudes, precisions, (0, 1))
    return means * precisions[..., 0].any(axis=(1, 2), keepdims=True)


def light_curve(amplitudes: Floats, precisions: Floats) -> Floats:
    """Return as much of a direction's `shared_change` as is significant."""
    return shrink(shared_change(amplitudes, precisions), _pooled(precisions))


def agreed_change(parts: Sequence[Floats], precisions: Sequence[Floats], own: Floats) -> Floats:
    """Return the `shared_change` that is the gains' own, since the parts of the sky agree on it.

    Args:
        parts: The log amplitudes that would fit the rest of the sky, and then each direction.
        precisions: Theirs.
        own: What the antennas' log amplitudes do not share, whose mean by chance is the gains'.
    """
    pooled = np.array([_pooled(each)[:, 0] for each in _without_remnant(precisions)])
    if not pooled.any():
        return np.zeros_like(own[:, :1])
    axes = np.linalg.cholesky(pooled.mean(axis=(0, 1)))
    axes /= axes[0, 0]  # so the first is the mean over the band, and their noises are independent
    inverse = np.linalg.inv(axes)
    curves = np.array([shared_change(*each)[:, 0] for each in zip(parts, precisions, strict=True)])
    weights = np.einsum("ki,ptij,kj->kpt", inverse, pooled, inverse)
    chances = np.var(own @ axes, axis=0).mean(axis=0) / max(own.shape[1] - 1, 1)
    agreed = map(_agreed, np.moveaxis(curves @ axes, 2, 0), weights, chances)
    change, powers = np.transpose([*agreed]), pooled[..., 0, 0].sum(axis=1)
    brightest = 1 + powers[1:].argmax()
    change -= _leak(curves[brightest] @ axes - change, change, powers[brightest] / powers.sum())
    return (change @ inverse)[:, None]


def agreed_level(parts: Sequence[Floats], precisions: Sequence[Floats]) -> Floats:
    """Return the gains' own [term] mean log amplitude in one of many blocks of intervals.

    That is the median of what the parts clearly ask. Fewer than three are joined by 0, which is the
    mean of all blocks. Of two middle values it is the lesser. The arguments are as above.
    """
    votes = []
    for own, its in zip(parts, _without_remnant(precisions), strict=True):
        if not its.any():
            continue
        mean = weighted_mean(own, its, (0, 1))
        sigmas = np.sqrt(chi_squares(mean, _pooled(its).sum(axis=0, keepdims=True)))
        votes.append(mean[0, 0] * (sigmas[0, 0] > SIGNIFICANT_SIGMAS))
    votes += [np.zeros(parts[0].shape[-1])] * (len(votes) < 3)
    low, high = np.sort(votes, axis=0)[[(len(votes) - 1) // 2, len(votes) // 2]]
    return np.clip(0, low, high)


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


def _agreed(curves: Floats, precisions: Floats, chance: float) -> Floats:
    """Average [part, interval] curves and steady gains, each for as much as another agrees with it.

    The gains vary as much as two parts surely do, or by the variance `chance`, but no more than the
    steadiest part may. The first part has no gains of its own, so it counts in full unless two
    others agree against it.
    """
    curves = np.vstack([curves, np.zeros_like(curves[0])])
    noises = np.vstack([1 / precisions.clip(1e-100), np.zeros_like(curves[0])])
    weights = 1 / (noises[:, None] + noises + _LEAST_VARIANCE)
    counts, totals = np.count_nonzero(weights > 1e-50, axis=2), weights.sum(axis=2)
    excess = ((weights * (curves[:, None] - curves) ** 2).sum(axis=2) - counts) / totals
    doubts = SIGNIFICANT_SIGMAS * np.sqrt(2 * counts) / totals
    is_told = (counts > 1) & ~np.eye(len(curves), dtype=bool)
    least = np.where(is_told, excess - doubts, 0).clip(0)  # the variance of each pair's difference
    most = np.where(is_told, excess.clip(0) + doubts, _UNKNOWN)
    variances = most.min(axis=1)
    variances[-1] = min(max(np.sort(least[-1])[-2], chance), variances[-1])
    variances[:-1] = np.minimum(variances[:-1], most[:-1, -1] - min(chance, variances[-1])).clip(0)
    variances[0] = np.where(is_told[0], least[0] - variances, _UNKNOWN).min().clip(0)
    follows_gains = (is_told & (least == 0) & (least[-1] > 0))[:-1, :-1].any(axis=1)
    variances[:-1] *= ~(follows_gains & (least[-1, :-1] > 0))  # two have the same clear change
    weights = 1 / (noises + variances[:, None] + _LEAST_VARIANCE)
    return np.asarray((weights * curves).sum(axis=0) / weights.sum(axis=0))


def _leak(curve: Floats, agreed: Floats, share: float) -> Floats:
    """Return the part of an agreed [interval, term] change that may be a bright source's `curve`.

    The first models were made while the gains held that curve, and keep a little of it as faint
    artefacts. So all the fainter sources seem to share that little. `share` is the bright one's of
    the sky's power.
    """
    slope = curve[:, 0] @ agreed[:, 0] / (curve[:, 0] @ curve[:, 0] or 1)
    return np.asarray(curve * np.clip(slope, 0, _MOST_LEAKED * share))


def _without_remnant(precisions: Sequence[Floats]) -> list[Floats]:
    """Give the rest of the sky no say if it is so faint that it may be a remnant of a direction."""
    rest, *others = (each[..., 0, 0].sum() for each in precisions)
    return [precisions[0] * (rest > _LEAST_REST * max(others)), *precisions[1:]]


def _pooled(precisions: Floats) -> Floats:
    """A shared amplitude shows at both ends of a baseline, which is in two antennas' sums."""
    return 2 * precisions.sum(axis=1, keepdims=True)
