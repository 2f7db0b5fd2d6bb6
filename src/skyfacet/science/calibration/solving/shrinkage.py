"""Shrinking noisy estimates towards 0, as far as their own scatter says that they are noise.

An estimate with precision H, of a value drawn from a spread with covariance S, is best replaced by
(1 + S H)^-1 S H times itself (Wiener's filter). S is measured from all the estimates together, as
what their scatter has beyond their noise, and is taken to be 0 unless that is significant. This is
done for long averages first, and then for ever shorter ones of what is left. So an error that is
constant is found even if no single interval can see it, and data with no errors get exactly 0.
"""

import math

import numpy as np
from numpy.typing import NDArray

from skyfacet.data import linear
from skyfacet.science.calibration.solving.stacks import inverted, solved

_SCALE_RATIO = 6  # between the lengths of one average and the next
MIN_VARIANCE = 1.0  # relative to the noise: a spread must double the scatter to be believed
_CHANCE = 8.0  # and pass that by this over the root of the number of estimates
_FEW_ANTENNAS = 128
_ALONE = 36.0  # the chi squared at which one estimate is believed, whatever the others say

Floats = NDArray[np.float64]


def shrink(estimates: Floats, precisions: Floats, least: float = MIN_VARIANCE) -> Floats:
    """Return the most likely true values of noisy estimates, in the same shape.

    Args:
        estimates: [interval, antenna, term], along time or frequency.
        precisions: [interval, antenna, term, term], the inverse of their noise's covariance. Where
            it is 0, the value comes from the neighbouring intervals.
        least: The smallest variance that is believed, beyond chance, over that of the noise.
    """
    count, fitted = len(estimates), np.zeros_like(estimates)
    if not precisions.any():
        return fitted
    levels = math.ceil(math.log(count, _SCALE_RATIO))
    for parts in np.unique(np.geomspace(1, count, levels + 1).round().astype(int)):
        edges = count * np.arange(parts + 1) // parts
        pulls = np.add.reduceat(times(precisions, estimates - fitted), edges[:-1])
        pooled = np.add.reduceat(precisions, edges[:-1])
        if (spread := _significant_spread(pooled, pulls, least)).any():
            fitted += _filtered(spread, pooled, pulls).repeat(np.diff(edges), axis=0)
    pulls = times(precisions, estimates - fitted)
    squares = (pulls * (estimates - fitted)).sum(axis=-1)
    if (alone := squares > _ALONE).any():
        typical = np.linalg.inv(precisions.mean(axis=(0, 1)))
        spreads = typical * squares[alone, None, None]
        fitted[alone] += _filtered(spreads, precisions[alone], pulls[alone])
    return fitted


def least_common_variance(antennas: int) -> float:
    """Return the `least` of `shrink` for the phases that all directions share.

    False phases spoil an image less the more antennas there are to average them out, but true ones
    that are missed dim it as much on any array. See journal/dimming.md.
    """
    return MIN_VARIANCE * min(_FEW_ANTENNAS / antennas, 1)


def times(matrices: NDArray, vectors: NDArray) -> NDArray:
    """Multiply [..., i, j] matrices by [..., j] vectors."""
    return np.einsum("...ij,...j->...i", matrices, vectors)


def _filtered(spread: Floats, precisions: Floats, pulls: Floats) -> Floats:
    matrices = np.eye(pulls.shape[-1]) + spread @ precisions
    return solved(matrices, times(spread, pulls)[..., None])[..., 0]


def _significant_spread(precisions: Floats, pulls: Floats, least: float) -> Floats:
    """Estimate the covariance S of the true values, by the method of moments.

    A pull z = H x has the covariance H S H + H. Each is divided by H plus the mean of H, so that no
    estimate counts for much more than a typical one.
    """
    used, terms = precisions[..., 0, 0] > 0, pulls.shape[-1]
    precisions, pulls, count = precisions[used], pulls[used], int(used.sum())
    whiten = np.linalg.inv(np.linalg.cholesky(precisions.mean(axis=0)))
    whitened = precisions.reshape(count, -1) @ np.kron(whiten, whiten).T
    limits = inverted(whitened.reshape(precisions.shape) + np.eye(terms))
    shares, values = np.eye(terms) - limits, times(limits, pulls @ whiten.T)
    excess = values.T @ values - (shares @ limits).sum(axis=0)
    flat = shares.reshape(count, -1)
    response = (flat.T @ flat).reshape((terms,) * 4).swapaxes(1, 2).reshape(terms**2, -1)
    spread = linear.lstsq(response, excess.ravel(), rcond=1e-6).reshape(terms, terms)
    variances, axes = np.linalg.eigh(spread)
    variances *= variances > least + _CHANCE / math.sqrt(count)
    return whiten.T @ (axes * variances) @ axes.T @ whiten
