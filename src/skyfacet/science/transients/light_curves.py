"""Flares of the sources that have gains of their own, from a solve's sums over all its data.

Such gains can take the whole of a flare, as an amplitude that all the antennas share. But a change
of the true gains shows in every part of the sky, and a flare in one. See journal/line-science.md.
"""

from collections.abc import Sequence

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.calibration import Flag
from skyfacet.science.calibration.gains.chain import FAST_TERMS, Floats
from skyfacet.science.calibration.gains.gain_table import logarithms_of
from skyfacet.science.calibration.residuals.loudness import mean_levels
from skyfacet.science.calibration.solving import antenna_sums as columns
from skyfacet.science.calibration.solving.antenna_sums import parts_of
from skyfacet.science.calibration.sources.scattering import losses_of_directions
from skyfacet.science.transients.faint_flares import CLEAR, FEWEST_BINS, LIT, LOUD

_LEAST_VARIANCE = 1e-10  # of a brightness: an exact model leaves rounding
_TREND = 9  # intervals, whose median a flare of up to four leaves alone
_MOST_KEPT = 0.9  # of a row's usual samples: an interval with fewer has had interference
_NEARLY_ALL, _RAISED = 0.95, 1.04
"""So has one that keeps under this share, if its level is this many times the usual. Interference
in a twentieth of the samples raises their median by so much, and flags do not raise it."""
MOST_FILLED = 0.25
"""A flare's mean over its peak. A longer rise is left to its direction's light curve, since the
model holds so much of it that subtracting it too would spoil the next solve."""

Mask = NDArray[np.bool_]


def without_flares(
    sums: Floats, old: NDArray[np.void], inside: list[bool], known: Floats, elsewhere: Mask
) -> tuple[Floats, Floats]:
    """Find the directions' flares in one block of intervals.

    The first arguments are as for `refine_fast_terms`, and the rest from `FlareHosts.subtracted`.

    Returns:
        The sums as if those flares had been subtracted whole, and how much more that takes than is
        known: [direction, interval], as a share of each one's model.
    """
    more, taken = np.zeros(known.shape), np.zeros(known.shape)
    used = (old["flag"] == Flag.GOOD) & (sums[..., columns.ROWS] > 0)
    present = np.flatnonzero(used.any(axis=1))
    if not any(inside) or len(present) < FEWEST_BINS:
        return sums, more
    seen, variances, gains, common_gains = _brightness(sums, old, used, present)
    curves, is_known = seen * gains, known[:, present] != 0
    levels = np.median(curves, axis=1, keepdims=True).clip(1e-30)
    weights = (levels / gains) ** 2 / variances * np.c_[[True, *inside]]
    weights[0, is_known.any(axis=0)] = 0  # the rest of the model holds that very flare
    weights[:, elsewhere[present]] = 0  # what is left of that flare would pass for another
    common = seen * common_gains  # without any light curves that the directions' own gains hold
    common /= np.median(common, axis=1, keepdims=True).clip(1e-30)
    excess = _flaring_excess(curves / levels, common, weights, is_known)
    is_brief = excess.mean(axis=1) <= MOST_FILLED * excess.max(axis=1)
    excess *= np.c_[is_brief | is_known.any(axis=1)]
    fluxes = _fluxes(sums[present])
    janskys = fluxes * seen[1:] * excess / (1 + excess)
    scattered = _scattered_light(sums[present], old[present], inside, fluxes)
    excess *= is_known | ((janskys >= scattered) & ~_are_drowned(sums[present], janskys))
    more[:, present] = excess * levels[1:] / np.median(common_gains[1:], axis=1, keepdims=True)
    taken[:, present] = seen[1:] * excess / (1 + excess)
    return _less(sums, taken) if excess.any() else sums, more


def _fluxes(sums: Floats) -> Floats:
    """Return the Jy of each direction's model, as [direction, 1]."""
    powers = parts_of(sums)[:, :, 1:-1, columns.POWER.start].sum(axis=1).T
    return np.median(powers / sums[..., columns.WEIGHT].sum(axis=1), axis=1, keepdims=True) ** 0.5


def _scattered_light(
    sums: Floats, old: NDArray[np.void], inside: list[bool], fluxes: Floats
) -> Floats:
    """Return the Jy that phases take from the directions in each interval, beyond the usual.

    That light lands all over the image, so any source may rise by a part of it.
    """
    losses = np.nan_to_num(losses_of_directions(sums, old, inside)["share"][..., -1])
    janskys = losses @ fluxes[inside, 0]
    return np.asarray(janskys - np.median(janskys)).clip(0)


def _are_drowned(sums: Floats, rises: Floats) -> Mask:
    """Return which [direction, interval] rises would leave most of a loud interval's power.

    Gains that follow a transmitter turn a part of it into the model's brightest source. And where
    interference has raised the limit on outliers, a line that is rejected elsewhere gets through.
    The rises are in Jy, in the data as the old gains correct them.
    """
    totals = sums.sum(axis=1)
    weighted, janskys = mean_levels(totals[:, columns.LEVELS]).T
    # Samples for each row, since flagged antennas and lower weights are no sign of interference.
    kept = totals[:, columns.WEIGHT] / totals[:, columns.ROWS]
    kept *= (janskys / weighted.clip(1e-100)) ** 2
    least = np.where(janskys > _RAISED * np.median(janskys), _NEARLY_ALL, _MOST_KEPT)
    is_loud = (janskys > LOUD * np.median(janskys)) | (kept < least * np.median(kept))
    return np.asarray(is_loud & (janskys > 2**0.5 * rises))


def _brightness(
    sums: Floats, old: NDArray[np.void], used: Mask, present: NDArray[np.intp]
) -> Sequence[Floats]:
    """Return the corrected data over the model, its variance, and the power of the old gains.

    That power is of all a part's gains, and then of the common ones alone. Each is [part of the
    sky, interval that is `present`], from the solutions that are `used`. Each part weights the
    antennas in its own way, so even the common gains have another mean in each.
    """
    parts = np.moveaxis(parts_of(sums)[present, :, :-1], 2, 0) * used[present, :, None]
    totals = parts.sum(axis=2)
    power = totals[..., columns.POWER.start].clip(1e-100)
    excess = totals[..., columns.REAL.start] / power
    scatter = totals[..., columns.SCATTER] - excess**2 * totals[..., columns.POWER_SQUARES]
    variances = np.where(power > 1e-100, scatter / power**2, np.inf).clip(_LEAST_VARIANCE)
    logarithms = np.moveaxis(logarithms_of(old[present], len(parts) - 1).real, 2, 0)
    logarithms[1:] += logarithms[0]
    powers = parts[..., columns.POWER][..., :FAST_TERMS]
    means = ((each * powers).sum(axis=(2, 3)) / power for each in (logarithms, logarithms[0]))
    usual = np.median(variances, axis=1, keepdims=True)  # few baselines can agree by chance
    return 1 + excess, np.maximum(variances, usual), *(np.exp(2 * each) for each in means)


def _flaring_excess(curves: Floats, steady: Floats, weights: Floats, known: Mask) -> Floats:
    """Return the share by which each direction outshines the other parts, where that is a flare.

    Args:
        curves: [part, interval], the brightness of uncorrected data, over its median.
        steady: Likewise, as far as each part has no light curve of its own.
        weights: Their inverse variances.
        known: [direction, interval], where a flare has been subtracted.
    """
    others, sigmas = _against_others(curves, weights, steady)
    # Of two parts, one may have faded or the other flared. The gains' own steadiness decides it.
    common = (curves * weights).sum(axis=0) / weights.sum(axis=0).clip(1e-300)
    steadiness = np.minimum(1 / (_spread(common - 1) ** 2 + _LEAST_VARIANCE), weights.max(axis=0))
    votes = np.vstack([curves, np.ones_like(common)]), np.vstack([weights, steadiness])
    oddest = np.abs(_against_others(*votes, votes[0])[1][:-1]).argmax(axis=0)
    rises = (curves - others) * (weights > 0)
    sigmas = np.minimum(sigmas, _over_scatter(rises))[1:]
    # Errors of phase dim some parts more than others, but raise none above its own usual level.
    sigmas *= (curves - 1 > 1 - others)[1:]
    sigmas *= oddest == np.arange(1, len(curves))[:, None]
    lit = scipy.ndimage.binary_propagation(
        known | (sigmas > CLEAR), np.ones((1, 3)), known | (sigmas > LIT)
    )
    lit &= np.minimum.reduce([curves, others, weights])[1:] > 0
    return np.divide(curves[1:], others[1:], out=np.ones(lit.shape), where=lit) - 1


def _against_others(curves: Floats, weights: Floats, steady: Floats) -> tuple[Floats, Floats]:
    """Return the `steady` mean of all the parts but each one, and its sigmas above that."""
    but_one = 1 - np.eye(len(curves))
    theirs = but_one @ weights
    others = but_one @ (weights * steady) / theirs.clip(1e-300)
    return others, (curves - others) * np.sqrt(weights * theirs / (weights + theirs).clip(1e-300))


def _over_scatter(rises: Floats) -> Floats:
    """Return [part, interval] rises in units of their own scatter, about 0 or about a slow trend.

    Errors of the model leave such a trend as the baselines turn, and it hides no brief flare.
    """
    sigmas = rises / _spread(rises).clip(1e-30)
    if rises.shape[1] < 2 * _TREND:
        return sigmas
    local = rises - scipy.ndimage.median_filter(rises, (1, _TREND), mode="mirror")
    scatter = _spread(np.diff(rises)) / 2**0.5
    return np.maximum(sigmas, np.minimum(rises, local) / scatter.clip(1e-30))


def _spread(values: Floats) -> Floats:
    return 1.4826 * np.median(np.abs(values), axis=-1, keepdims=True)


def _less(sums: Floats, shares: Floats) -> Floats:
    """Return the sums of residuals that lack these [direction, interval] shares of each source."""
    parts = parts_of(sums := sums.copy())
    own, shares = parts[:, :, 1:-1], shares.T[:, None]
    was = own[..., columns.REAL.start] / own[..., columns.POWER.start].clip(1e-100)
    scatter = own[..., columns.SCATTER]
    scatter += shares * (shares - 2 * was) * own[..., columns.POWER_SQUARES]
    scatter.clip(0, out=scatter)
    taken = shares[..., None] * own[..., columns.POWER][..., :FAST_TERMS]
    own[..., columns.REAL] -= taken
    parts[:, :, -1, columns.REAL] -= taken.sum(axis=2)
    return sums
