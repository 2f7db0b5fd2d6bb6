"""Outliers among residual visibilities, such as interference that nobody has flagged.

Each rule gives an *excess*, which is 1 at the threshold, and an outlier's share falls evenly from 1
to 0 around that. Rules that must all hold give their least excess, and alternatives their greatest.
So the shares are continuous in the residuals, and a model's rounding decides nothing.

An image multiplies the residual by its share and keeps the weight, so the PSF, the density and the
counts are those of the stored weights, exactly. A solve multiplies the weight. A share depends only
on the stored chunk, the gains, and the model of one block of one neighbourhood, so neither a fault
nor the plan changes it. See docs/calibration.md.
"""

from collections.abc import Callable, Sequence

import numpy as np
import scipy
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from skyfacet.data.levels import NEAREST, NEIGHBOURS, row_medians
from skyfacet.science.calibration.gains.directions import Spared
from skyfacet.science.calibration.residuals.loudness import Expected, levels_of, median_sizes
from skyfacet.science.calibration.residuals.sweep import Limits, Rows

_KEPT, _GONE = 0.8, 1.2  # the excesses at which a share leaves 1, and reaches 0

_LARGEST = float(np.finfo(np.float32).max)

_LONG_BURST = 4  # dumps, which are most of the nearest rows
_NO_GAP = 1.5  # dumps: the sky may change freely during a longer pause

_SAME_BASELINE = 1.0  # metres, which is less than any antenna's width
_ROWS_FOR_LINE = 4  # fewer may lie on one by chance

_TOO_LARGE_FOR_GAINS = 2.5
"""A wrong gain can leave a row's residual at twice the model. Gains must be solved from such a row,
although an image is better without it."""


def find_limits(
    block: Rows,
    has_model: bool,
    uvw: NDArray[np.float64],
    threshold: float,
    times: NDArray[np.float64] | None = None,
    antennas: NDArray[np.integer] | None = None,
    levels: Callable[[], NDArray[np.float32]] | None = None,
    expected: Expected | None = None,
    levels_hold: bool = False,
) -> tuple[Limits, NDArray[np.float32]]:
    """Find how far a sample may stand out from its row, and the rows that stand out from others.

    Returns the rule that a sweep applies to each sample, and the `median_sizes` of the rows.

    Args:
        block: The rows. A sample of weight 0 is never an outlier.
        has_model: Without one, whole rows are not judged.
        uvw: [row, 3], metres.
        threshold: In medians of |residual| sqrt(weight).
        times: [row], by which the redundant baselines of one dump are recognised.
        antennas: [row, 2], by which a baseline is followed through a long burst.
        levels: Gives these rows' `Chunk.levels`, by which they are judged too if they are few.
        expected: What the pass that solved the gains has measured.
        levels_hold: Whether the model is no worse than that pass's, so that few rows can be judged
            by its levels alone.
    """
    weights, model = block.weights, block.model
    medians = median_sizes(block.glimpse.residuals, block.glimpse.weights)
    typical, high = np.full((2, len(medians)), np.inf, np.float32)
    weighted = np.flatnonzero(medians > 0)
    places = uvw[:, :2] * np.where(uvw[:, 1:2] < 0, -1, 1)
    if len(weighted):
        dumps = None if times is None else times[weighted]
        groups, firsts, votes = _redundant_groups(places[weighted], dumps, medians[weighted])
        voters = places[weighted[firsts]]
        order = np.lexsort((firsts, np.hypot(*voters.T)))
        voters, votes, ranks = voters[order], votes[order], np.argsort(order)[groups]
        for level, percentile in ((typical, 50), (high, 75)):
            level[weighted] = scipy.ndimage.percentile_filter(votes, percentile, NEIGHBOURS)[ranks]
    scales = _ratio(np.ones(1), threshold * np.maximum(medians, typical)).clip(max=_LARGEST)
    limits = Limits((_KEPT, _GONE), scales.astype(np.float32), *np.ones((3, len(scales)), "f4"))
    if not (has_model and len(weighted)):
        return limits, medians

    rows, lasting = _ratio(medians, threshold * high), np.zeros(len(medians))
    if len(suspects := np.flatnonzero(rows > _KEPT)):
        counts = range(1, min(NEAREST, len(voters)) + 1)
        _, nearest = scipy.spatial.KDTree(voters).query(places[suspects], counts)
        near = medians[suspects] / (threshold * np.median(votes[nearest], axis=1))
        rows[suspects] = np.minimum(rows[suspects], near)
    are_few = len(weighted) < NEIGHBOURS
    if levels and are_few:
        data = np.abs(np.where(weights > 0, block.residuals + model, 0)) * np.sqrt(weights)
        loud = _loud_in_chunk(medians, row_medians(data, weights > 0), levels(), threshold)
        rows = np.maximum(rows, loud)
    if times is not None and antennas is not None:
        tracks = antennas[weighted], times[weighted]
        lasting[weighted] = _long_bursts(medians[weighted], *tracks, threshold)
    either = np.maximum(rows, lasting)
    suspects = np.flatnonzero(either > _KEPT)
    too_large = _above_model(medians[suspects], model[suspects], weights[suspects])
    # A lesser burst may be a jump in a gain, which images must show until it has been solved for.
    everywhere = np.minimum(either[suspects], too_large)
    limits.caps[suspects] = _share(everywhere)
    rows[suspects] = np.maximum(rows[suspects], everywhere)
    if expected:
        ratios = levels_of(medians, block.weight_totals) / expected.levels
        raised = np.minimum(*ratios.T) / threshold
        still = np.minimum(raised, expected.loudness / threshold) * expected.inflation
        if times is not None and (still > _KEPT).any():
            # A jet makes every antenna loud while a fan beam lies along it, but smoothly.
            fan = np.flatnonzero((still > _KEPT) & _have_fan_beam(places, times))
            too_large = _above_model(medians[fan], model[fan], weights[fan])
            roughness = _roughness(block.residuals[fan], weights[fan]) if len(fan) else medians[:0]
            rough = still[fan] * _ratio(roughness, medians[fan])
            still[fan] = np.minimum(still[fan], np.max([lasting[fan], too_large, rough], axis=0))
        rows = np.maximum(rows, np.maximum(still, raised * (levels_hold and are_few)))
        # In a solve such rows count by the inverse of their variance, so they still get gains.
        suspects = np.flatnonzero(still > _KEPT)
        limits.factors[suspects] = (_KEPT / still[suspects]) ** 2
    return limits._replace(images=_share(rows)), medians


def spared_limits(
    spared: Sequence[Spared], times: NDArray[np.float64], frequencies: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return the size in Jy up to which residuals are sky. The two arrays are broadcast."""
    limits = np.zeros(np.broadcast_shapes(times.shape, frequencies.shape))
    for each in spared:
        bins = np.searchsorted(each.edges, times if each.axis == "time" else frequencies)
        np.maximum(limits, np.take([0, *each.limits, 0], bins), out=limits)
    return limits


def spared_shares(
    residuals: NDArray[np.complex64], limits: NDArray[np.float64]
) -> NDArray[np.float32]:
    """Return the shares of some residuals that images keep as sky, even if they stand out."""
    return _share(_ratio(np.abs(residuals), limits)) * (limits > 0)


def _share(excess: NDArray[np.floating]) -> NDArray[np.float32]:
    return np.asarray(((_GONE - excess) / (_GONE - _KEPT)).clip(0, 1), np.float32)


def _ratio(top: NDArray[np.floating], bottom: NDArray[np.floating]) -> NDArray[np.float64]:
    """Divide sizes, taking 0 over 0 to be 0, and any other over 0 to be vast."""
    return top / np.maximum(bottom, 1e-100, dtype=float)


def _above_model(
    medians: NDArray[np.float32], model: NDArray[np.complex64], weights: NDArray[np.float32]
) -> NDArray[np.float64]:
    """Return the excess of some rows over what a wrong gain could leave of their model."""
    squares = np.abs(model).astype(float) ** 2  # since the weights may be huge
    powers = (squares * weights).sum(axis=1) / (weights > 0).sum(axis=1)
    return _ratio(medians, _TOO_LARGE_FOR_GAINS * np.sqrt(powers))


def _roughness(
    residuals: NDArray[np.complex64], weights: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Return the `median_sizes` of the noise that would give rows their second differences."""
    if residuals.shape[1] < 3:
        return np.zeros(len(residuals), np.float32)
    least = sliding_window_view(weights, 3, axis=1).min(axis=2)
    return median_sizes(np.diff(residuals, 2) / np.float32(6**0.5), least)


def _have_fan_beam(places: NDArray[np.float64], times: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Return which rows lie on one line with all of their dump's, as on an east-west array."""
    _, dumps, counts = np.unique(times, return_inverse=True, return_counts=True)
    u, v = (each - (np.bincount(dumps, each) / counts)[dumps] for each in places.T)
    uu, vv, uv = (np.bincount(dumps, each) / counts for each in (u * u, v * v, u * v))
    across = (uu + vv - np.hypot(uu - vv, 2 * uv)) / 2  # the least variance in any direction
    return np.asarray((counts >= _ROWS_FOR_LINE) & (across < _SAME_BASELINE**2))[dumps]


def _loud_in_chunk(
    residuals: NDArray[np.float32],
    corrected: NDArray[np.float32],
    levels: NDArray[np.float32],
    threshold: float,
) -> NDArray[np.float64]:
    """Return by how much rows and their residuals stand out from their whole chunk's stored data.

    The first two arguments are the rows' medians, and the `levels` are corrected by the usual gain.
    A row's own gain is never what makes it stand out.
    """
    stored, usual, rough, usual_rough = levels.astype(np.float64).T
    own_gain = np.divide(corrected, stored, np.zeros_like(stored), where=stored > 0)
    limit, rough_limit = threshold * np.maximum(own_gain, 1) * [usual, usual_rough]
    large = np.minimum(_ratio(stored, threshold * usual), _ratio(residuals, limit))
    rougher = _ratio(np.minimum(rough * own_gain, residuals), rough_limit)
    # A residual far above the roughness is sky that the model lacks, which the neighbours may have.
    return np.maximum(large, np.minimum(rougher, _ratio(threshold * rough * own_gain, residuals)))


def _long_bursts(
    medians: NDArray[np.float32],
    antennas: NDArray[np.integer],
    times: NDArray[np.float64],
    threshold: float,
) -> NDArray[np.float64]:
    """Return the excess of rows in a long run of raised dumps of one baseline, with an abrupt end.

    Such rows are each other's nearest neighbours, as are those on a ridge of real sky. But the sky
    changes smoothly along a track: it cannot leap from two quiet dumps to a level that it keeps.
    """
    found, pairs = np.zeros(len(medians)), antennas.astype(np.int64) @ [1, 2**32]
    ordered, reach = np.sort(pairs), _LONG_BURST + 1
    if not (ordered[reach:] == ordered[:-reach]).any():  # no baseline has so many dumps here
        return found
    raised = _ratio(medians, threshold * np.quantile(medians, [0.25]))
    if np.count_nonzero(raised > _KEPT) < _LONG_BURST:
        return found
    forwards = np.lexsort((times, pairs))
    for order in (forwards, forwards[::-1]):
        follows = np.r_[False, np.diff(pairs[order]) == 0]
        level, when, high, joined = (  # with the windows' rows apart, which NumPy reduces faster
            np.array([each[first : len(each) - reach + first] for first in range(reach + 1)]).T
            for each in (medians[order].astype(float), times[order], raised[order], follows)
        )
        # A smooth flank is steep only if the rows beyond it differ much more among themselves.
        evenness = level[:, 2:].min(axis=1) / level[:, 2:].max(axis=1)
        abrupt = level[:, 2] * evenness**2 / (threshold * level[:, :2].max(axis=1))
        steps = np.abs(np.diff(when, axis=1))
        unbroken = joined[:, 1:].all(axis=1) & (steps[:, 1] <= _NO_GAP * steps[:, 2:].min(axis=1))
        starts = np.min([abrupt, 1 / high[:, 1], high[:, 2:].min(axis=1)], axis=0) * unbroken
        carried = _carried_on(np.pad(starts, (2, _LONG_BURST - 1)), raised[order] * follows)
        found[order] = np.maximum(found[order], carried)
    return found


def _carried_on(starts: NDArray[np.float64], limits: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return x, where x[i] = max(starts[i], min(x[i - 1], limits[i])). Both arrays are changed."""
    reach = 1
    while reach < len(starts) and limits.max() > _KEPT:
        starts[reach:] = np.maximum(starts[reach:], np.minimum(starts[:-reach], limits[reach:]))
        limits[reach:] = np.minimum(limits[reach:], limits[:-reach])
        reach *= 2
    return starts


def _redundant_groups(
    places: NDArray[np.float64], times: NDArray[np.float64] | None, medians: NDArray[np.float32]
) -> tuple[NDArray[np.intp], NDArray[np.intp], NDArray[np.float32]]:
    """Return the number of each row's group, and each group's first row and middle median.

    The redundant baselines of one dump make a group, which counts as one neighbour, or else they
    would all vouch for a burst that they share. That takes enough other dumps to compare them with.
    """
    if times is None or len(np.unique(times)) < NEAREST:
        return np.arange(len(places)), np.arange(len(places)), medians
    u, v = np.round(places / _SAME_BASELINE).T
    keys = np.array([np.where(v == 0, np.abs(u), u), v, times])
    order = np.lexsort((medians, *keys))
    begins = np.r_[True, np.diff(keys[:, order]).any(axis=0)]
    groups, starts = np.empty_like(order), np.flatnonzero(begins)
    groups[order] = np.cumsum(begins) - 1
    middles = order[starts + np.diff(starts, append=len(order)) // 2]
    return groups, np.minimum.reduceat(order, starts), medians[middles]
