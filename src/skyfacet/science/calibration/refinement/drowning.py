"""The intervals that a flare or a transmitter drowns, which take the gains of their neighbours."""

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration import Flag
from skyfacet.science.calibration.gains.chain import (
    Floats,
)
from skyfacet.science.calibration.refinement.newton import (
    Complex,
)
from skyfacet.science.calibration.solving import antenna_sums as columns

_ORDERLY = 0.5  # the coherence of phases with errors of 48 degrees
_FLARING = 1.2  # times the brightness of most intervals
_SCRAMBLED = 0.25  # of the model's power: a sky that random phases scatter leaves about all of it
_LOUD = 2.5  # times the level, and the misfit, of most intervals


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
