"""The size of the residuals, as a refinement measures it for the passes that follow.

A row's *levels* are the median of |R| sqrt(W), and that over the root of its mean weight. Data are
loud only if both are high, so neither honest weights nor weights on another scale make them so.
Their logarithms are summed for each antenna and interval, and for each length of baseline. No plan
changes those sums, and a later pass knows them before it reads a row. See docs/calibration.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.levels import row_medians
from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.gains.directions import UsualLevels

LEVEL_SUMS = 3
"""The sums over some rows: their number, and the logarithm of each of their two levels."""

LENGTHS = 2 ** (np.arange(112) / 4)
"""The upper edges of the bins of length in the uv plane, in metres."""

_CHANNELS_FOR_MEDIAN = 128
_ROWS_FOR_MEAN = 32  # a bin of fewer takes in the shorter ones, which see no less of the sky


class Expected(NamedTuple):
    """What the pass that solved the gains found of data like some rows."""

    levels: Floats  # [row, 2], the usual ones at their lengths
    loudness: Floats  # [row], of the louder antenna in their interval, over that of all the data
    inflation: float  # as in `UsualLevels`


def median_step(channels: int) -> int:
    """Return how many channels apart those are that give the median of a row of this many."""
    return -(-channels // _CHANNELS_FOR_MEDIAN)


def median_sizes(residuals: Visibilities, weights: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return each row's median of |R| sqrt(W), or 0 if it has no weight."""
    some = np.s_[:, :: median_step(residuals.shape[1])]
    return row_medians(np.abs(residuals[some]) * np.sqrt(weights[some]), weights[some] > 0)


def levels_of(medians: NDArray[np.float32], weight_totals: Floats) -> Floats:
    """Return the [row, 2] levels of rows with these `median_sizes` and `Rows.weight_totals`."""
    totals, counts = weight_totals
    mean = totals / counts.clip(1)
    return np.column_stack([medians, medians / np.sqrt(mean.clip(1e-300))])


def level_terms(levels: Floats) -> Floats:
    """Return what each row adds to the `LEVEL_SUMS`, which is nothing if it has no level."""
    known = (np.isfinite(levels) & (levels > 0)).all(axis=1, keepdims=True)
    return np.hstack([known, np.log(np.where(known, levels, 1))])


def sums_by_length(uvw: Floats, terms: Floats) -> Floats:
    """Add up some rows' `level_terms` in each bin of `LENGTHS`."""
    bins = LENGTHS[:-1].searchsorted(np.hypot(*uvw[:, :2].T))
    return np.column_stack([np.bincount(bins, each, len(LENGTHS)) for each in terms.T])


def mean_levels(sums: Floats) -> Floats:
    """Return the geometric means, [..., 2], of [..., LEVEL_SUMS] sums, or 0 for those of no row."""
    return np.exp(sums[..., 1:] / sums[..., :1].clip(1e-300)) * (sums[..., :1] > 0)


def median_levels(levels: Floats) -> Floats:
    """Return the medians, [2], of those [..., 2] levels that are known, or 0 if none is."""
    known = levels[levels[..., 0] > 0]
    return np.median(known, axis=0) if len(known) else np.zeros(2)


def usual_levels(
    sums: Floats, medians: Floats, unit: float, weight_scale: float = 1.0
) -> UsualLevels:
    """Describe a pass's residuals.

    Args:
        sums: Its `sums_by_length`.
        medians: The `median_levels` of its antennas and intervals.
        unit: How many times as bright its new gains make the data.
        weight_scale: By which it multiplied the stored weights.
    """
    filled = np.flatnonzero(sums[:, 0])
    totals = np.cumsum([np.zeros(LEVEL_SUMS), *sums[filled]], axis=0)
    firsts = totals[:, 0].searchsorted(totals[1:, 0] - _ROWS_FOR_MEAN, side="right").clip(1) - 1
    units = unit / np.sqrt([weight_scale, 1])
    weighted, plain = (units * mean_levels(totals[1:] - totals[firsts])).T.tolist()
    overall, metres = mean_levels(totals[-1]), tuple(LENGTHS[filled].tolist())
    inflation = max(float((overall / medians).min()), 1.0) if medians.all() else 1.0
    return UsualLevels(tuple(overall.tolist()), metres, (tuple(weighted), tuple(plain)), inflation)


def expected(usual: UsualLevels, uvw: Floats, antennas: NDArray[np.float32]) -> Expected:
    """Look up some rows, whose antennas had these levels, [row, antenna, 2], in their intervals."""
    metres = np.hypot(*uvw[:, :2].T)
    levels = np.column_stack([np.interp(metres, usual.metres, each) for each in usual.by_length])
    of_antennas = np.minimum(*(antennas / usual.overall).T)  # NumPy is slow to reduce rows of 2
    return Expected(levels, np.maximum(*of_antennas), usual.inflation)
