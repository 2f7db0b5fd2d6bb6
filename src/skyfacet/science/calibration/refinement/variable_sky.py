"""Recognising a flare or a line in the sums, so that no fast term follows it."""

import math

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration import Flag
from skyfacet.science.calibration.gains.chain import (
    FAST_TERMS,
    Floats,
)
from skyfacet.science.calibration.refinement.newton import (
    SIGNIFICANT_SIGMAS,
    Complex,
    Step,
    chi_squares,
    weighted_mean,
)
from skyfacet.science.calibration.solving import antenna_sums as columns

_ORDERLY = 0.5  # the coherence of phases with errors of 48 degrees
_FLARING = 1.2  # times the brightness of most intervals
_SCRAMBLED = 0.25  # of the model's power: a sky that random phases scatter leaves about all of it
_LOUD = 2.5  # times the level, and the misfit, of most intervals
_VARYING = 0.5  # rms, of a source's mean brightness: a turning beam gives a few tenths of this
_FADED = 0.25  # of that brightness
_ONLY_PHASES = 1 / 3  # the most of a change that may show in amplitudes, if phases are its cause


def drowned_by_outliers(sums: Floats, flags: NDArray[np.uint8]) -> NDArray[np.bool_]:
    """Return the solutions that have no data only because most of their interval is outliers.

    That may be a flare, which a flag would take out of every image, even that of the outliers.
    """
    lost = (flags == Flag.NO_DATA) & (sums[..., columns.WEIGHT] > 0)
    return lost & is_mostly_outliers(sums) & (flags == Flag.GOOD).any(axis=0)


def is_mostly_outliers(sums: Floats) -> NDArray[np.bool_]:
    """Return, as [interval, 1], which have kept under half the usual rows for their weight."""
    rows, weights = sums[..., columns.ROWS].sum(axis=1), sums[..., columns.WEIGHT].sum(axis=1)
    return np.asarray(2 * rows * weights.sum() < weights * rows.sum())[:, None]


def following_a_flare(
    sums: Floats, old: Complex, good: NDArray[np.bool_], levels: Floats
) -> NDArray[np.bool_]:
    """Return the solutions whose phases have moved a flare onto the model's brightest source.

    They look random, unlike those of most intervals, and their data are brighter than in most.
    So may a true glitch, but its phases restore the steady sky, which these leave as a misfit.
    A transmitter draws the phases just as a flare does.

    Args:
        sums: [interval, antenna, column], for the whole sky.
        old: [interval, antenna], the logarithms of the gains that left them.
        good: [interval, antenna].
        levels: Likewise, of the residuals. They show a misfit that was left out as outliers.
    """
    counts, present = good.sum(axis=1).clip(1), good.any(axis=1)
    if not present.any():
        return good
    totals = (sums * good[..., None]).sum(axis=1)
    excess = totals[:, columns.REAL.start] / totals[:, columns.POWER.start].clip(1e-300)
    misfits = totals[:, columns.SCATTER] / totals[:, columns.POWER_SQUARES].clip(1e-300) - excess**2
    sizes = np.sqrt((1 + excess) ** 2 + misfits.clip(0))  # of the data, which no phase changes
    scales = sizes * np.exp(2 * (old.real * good).sum(axis=1) / counts)
    coherences = np.abs((np.exp(1j * old.imag) * good).sum(axis=1) / counts) ** 2
    scale, coherence, misfit = np.median(
        np.array([scales, coherences, misfits])[:, present], axis=1
    )
    is_random = (2 * coherences < coherence) & (coherence > _ORDERLY)
    loudness = (levels * good).sum(axis=1) / counts
    is_loud = (loudness > _LOUD * np.median(loudness[present])) & (misfits > _LOUD * misfit)
    is_flare = (scales > _FLARING * scale) & (is_loud | (misfits > misfit + _SCRAMBLED))
    return good & (is_random & is_flare)[:, None]


def only_decorrelates(sums: Floats, good: NDArray[np.bool_]) -> bool:
    """Return whether a part of the sky keeps its power on each baseline while it seems to fade.

    Errors of phase do that, if their size changes with time. A flare's power goes with its
    brightness, and noise or other sources only make the power change more.
    """
    totals = (sums * good[..., None]).sum(axis=1)
    totals = totals[totals[:, columns.POWER_SQUARES] > 0]
    if not len(totals):
        return False
    brightness = 1 + totals[:, columns.REAL.start] / totals[:, columns.POWER.start]
    powers = totals[:, columns.SCATTER] / totals[:, columns.POWER_SQUARES] + 2 * brightness - 1
    return bool(powers.std() < _ONLY_PHASES * (brightness**2).std())


def never_fades(step: Step, precisions: Floats) -> bool:
    """Return whether a part of the sky keeps a good share of its brightness in every interval."""
    return bool((1 + weighted_mean(step.linear.real, precisions, 1)[..., 0] > _FADED).all())


def sky_varies(step: Step, precisions: Floats, decorrelates: bool) -> bool:
    """Return whether all the antennas see a part of the sky come and go, in time or frequency.

    Errors differ between antennas, so that is the sky's own doing. Where such a source is absent
    its phases are random, and gains that followed them would take it out of the image.
    If it only `decorrelates`, its changes with time do not count.
    """
    common = weighted_mean(step.linear.real, precisions, 1)
    pooled = precisions.sum(axis=1, keepdims=True) / 2  # each baseline is in two antennas' sums
    if decorrelates:
        common[..., 0] = weighted_mean(common, pooled, 0)[..., 0]
    freedom = FAST_TERMS * np.count_nonzero(pooled[..., 0, 0])
    chance = freedom + SIGNIFICANT_SIGMAS * math.sqrt(2 * freedom)
    return bool(chi_squares(common, pooled).sum() - chance > _VARYING**2 * pooled[..., 0, 0].sum())
