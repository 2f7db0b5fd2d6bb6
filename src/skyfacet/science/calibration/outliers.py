"""Outliers among residual visibilities, such as interference that nobody has flagged.

An outlier's residual is set to 0, as though the sample agreed with the model, and its weight stays.
So the PSF, the density and the counts are those of the stored weights, exactly. The decision
depends only on the stored chunk, and on the model of one block of one neighbourhood, so neither a
fault nor the plan changes it. See docs/calibration.md.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import scipy
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from skyfacet.data.levels import NEAREST, NEIGHBOURS, row_medians

_CHANNELS_FOR_MEDIAN = 128

_LONG_BURST = 4  # dumps, which are most of the nearest rows
_NO_GAP = 1.5  # dumps: the sky may change freely during a longer pause

_SAME_BASELINE = 1.0  # metres, which is less than any antenna's width

_TOO_LARGE_FOR_GAINS = 2.5
"""A wrong gain can leave a row's residual at twice the model. Gains must be solved from such a row,
although an image is better without it."""


class Outliers(NamedTuple):
    """The outliers in a block of rows."""

    samples: NDArray[np.bool_]  # [row, channel], left out of both gains and images
    rows: NDArray[np.bool_]  # [row], left out of images as well


def find_outliers(
    residuals: NDArray[np.complex64],
    weights: NDArray[np.float32],
    model: NDArray[np.complex64] | None,
    uvw: NDArray[np.float64],
    threshold: float,
    times: NDArray[np.float64] | None = None,
    antennas: NDArray[np.integer] | None = None,
    levels: Callable[[], NDArray[np.float32]] | None = None,
) -> Outliers:
    """Find samples that stand out from their row, and rows that stand out from their neighbours.

    Args:
        residuals: [row, channel], Jy, all finite.
        weights: [row, channel]. A sample of weight 0 is never an outlier.
        model: [row, channel], Jy. Without one, whole rows are not judged.
        uvw: [row, 3], metres.
        threshold: In medians of |residual| sqrt(weight).
        times: [row], by which the redundant baselines of one dump are recognised.
        antennas: [row, 2], by which a baseline is followed through a long burst.
        levels: Gives these rows' `Chunk.levels`, by which they are judged too if they are few.
    """
    sizes = np.abs(residuals) * np.sqrt(weights)
    stride = -(-sizes.shape[1] // _CHANNELS_FOR_MEDIAN)
    medians = row_medians(sizes[:, ::stride], weights[:, ::stride] > 0)
    typical, high = np.full((2, len(sizes)), np.inf, np.float32)
    weighted = np.flatnonzero(medians > 0)
    places = uvw[:, :2] * np.where(uvw[:, 1:2] < 0, -1, 1)
    if len(weighted):
        dumps = None if times is None else times[weighted]
        groups, middles = _redundant_groups(places[weighted], dumps, medians[weighted])
        voters = weighted[middles]
        order = np.lexsort((voters, np.hypot(*places[voters].T)))
        voters, ranks = voters[order], np.argsort(order)[groups]
        for level, percentile in ((typical, 50), (high, 75)):
            near = scipy.ndimage.percentile_filter(medians[voters], percentile, NEIGHBOURS)
            level[weighted] = near[ranks]
    samples = sizes > threshold * np.maximum(medians, typical)[:, None]
    rows = (medians > threshold * high) & (model is not None)
    if model is not None and len(suspects := np.flatnonzero(rows)):
        count = min(NEAREST, len(voters))
        _, nearest = scipy.spatial.KDTree(places[voters]).query(
            places[suspects], range(1, count + 1)
        )
        rows[suspects] = medians[suspects] > threshold * np.median(medians[voters][nearest], axis=1)
    if model is not None:
        if levels and 0 < len(weighted) < NEIGHBOURS:
            data = np.abs(np.where(weights > 0, residuals + model, 0)) * np.sqrt(weights)
            rows |= _loud_in_chunk(medians, row_medians(data, weights > 0), levels(), threshold)
        lasting = np.zeros_like(rows)
        if times is not None and antennas is not None and len(weighted):
            tracks = antennas[weighted], times[weighted]
            lasting[weighted] = _long_bursts(medians[weighted], *tracks, threshold)
        suspects = np.flatnonzero(rows | lasting)
        used = weights[suspects] > 0
        squares = np.abs(model[suspects]).astype(float) ** 2  # since the weights may be huge
        powers = (squares * weights[suspects]).sum(axis=1) / used.sum(axis=1)
        too_large = medians[suspects] > _TOO_LARGE_FOR_GAINS * np.sqrt(powers)
        samples[suspects] |= used & too_large[:, None]
        rows[suspects] |= too_large  # a lesser one may be a jump in a gain, which images must show
    return Outliers(samples, rows)


def _loud_in_chunk(
    residuals: NDArray[np.float32],
    corrected: NDArray[np.float32],
    levels: NDArray[np.float32],
    threshold: float,
) -> NDArray[np.bool_]:
    """Return which rows stand out from the stored data of their whole chunk, as do their residuals.

    The first two arguments are the rows' medians, and the `levels` are corrected by the usual gain.
    A row's own gain is never what makes it stand out.
    """
    stored, usual, rough, usual_rough = levels.astype(np.float64).T
    own_gain = np.divide(corrected, stored, np.zeros_like(stored), where=stored > 0)
    limit, rough_limit = threshold * np.maximum(own_gain, 1) * [usual, usual_rough]
    is_large = (stored > threshold * usual) & (residuals > limit)
    is_rough = (rough * own_gain > rough_limit) & (residuals > rough_limit)
    # A residual far above the roughness is sky that the model lacks, which the neighbours may have.
    return is_large | is_rough & (residuals < threshold * rough * own_gain)


def _long_bursts(
    medians: NDArray[np.float32],
    antennas: NDArray[np.integer],
    times: NDArray[np.float64],
    threshold: float,
) -> NDArray[np.bool_]:
    """Return which rows are in a long run of raised dumps of one baseline, with an abrupt end.

    Such rows are each other's nearest neighbours, as are those on a ridge of real sky. But the sky
    changes smoothly along a track: it cannot leap from two quiet dumps to a level that it keeps.
    """
    found, raised = np.zeros(len(medians), bool), medians > threshold * np.quantile(medians, 0.25)
    if np.count_nonzero(raised) < _LONG_BURST or len(medians) < _LONG_BURST + 2:
        return found
    order = np.lexsort((times, *antennas.T))
    raised, begins = raised[order], np.r_[True, np.diff(antennas[order], axis=0).any(axis=1)]
    runs = np.cumsum(begins | np.diff(raised, prepend=False))
    for way in (slice(None), slice(None, None, -1)):
        level, when, run, baseline, high = (
            sliding_window_view(each[way], 2 + _LONG_BURST)
            for each in (medians[order], times[order], runs, np.cumsum(begins), raised)
        )
        at = (
            high[:, 2]
            & ~high[:, 1]
            & (run[:, 2] == run[:, -1])
            & (baseline[:, 0] == baseline[:, 2])
        )
        level, steps = level[at], np.abs(np.diff(when[at], axis=1))
        # A smooth flank is steep only if the rows beyond it differ much more among themselves.
        evenness = level[:, 2:].min(axis=1) / level[:, 2:].max(axis=1)
        abrupt = level[:, 2] * evenness**2 > threshold * level[:, :2].max(axis=1)
        abrupt &= steps[:, 1] <= _NO_GAP * steps[:, 2:].min(axis=1)
        found[order] |= np.isin(runs, run[at, 2][abrupt])
    return found


def _redundant_groups(
    places: NDArray[np.float64], times: NDArray[np.float64] | None, medians: NDArray[np.float32]
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the number of each row's group, and the row that has each group's middle median.

    The redundant baselines of one dump make a group, which counts as one neighbour, or else they
    would all vouch for a burst that they share. That takes enough other dumps to compare them with.
    """
    if times is None or len(np.unique(times)) < NEAREST:
        return np.arange(len(places)), np.arange(len(places))
    u, v = np.round(places / _SAME_BASELINE).T
    keys = np.array([np.where(v == 0, np.abs(u), u), v, times])
    order = np.lexsort((medians, *keys))
    begins = np.r_[True, np.diff(keys[:, order]).any(axis=0)]
    groups, starts = np.empty_like(order), np.flatnonzero(begins)
    groups[order] = np.cumsum(begins) - 1
    return groups, order[starts + np.diff(starts, append=len(order)) // 2]
