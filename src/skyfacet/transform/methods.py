"""Choose how each row of a unit is gridded: channel by channel, or along its ray.

A row goes channel by channel if it has more than 3 steps for each channel, or points nearly along
w. Any other goes along its ray, and each tower then takes its dense rays through lattices.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform.layout import Layout
from skyfacet.transform.points import SWAPPED_AXES, PointRows
from skyfacet.transform.rays import END_STEPS, RAY, trace_rays
from skyfacet.transform.rows import RowSet

MAX_STEPS_PER_CHANNEL = 3.0
"""The most steps along its ray, for each channel, above which a row is gridded channel by
channel."""

MIN_RAY_CHANNELS = int(2 * END_STEPS / MAX_STEPS_PER_CHANNEL)

_MAX_SLOPE = 2.4
"""One radial axis serves the whole unit if no ray is steeper against it. Two need more towers."""


@dataclass(frozen=True)
class GriddingMethods:
    """The rows of a work unit, divided into those gridded channel by channel and along their rays.

    Rows without samples are in neither.
    """

    points: list[list[PointRows]]  # for each set of rows
    rays: NDArray[np.void]  # [ray] of `RAY`, set after set
    swapped: NDArray[np.bool_]  # [ray], whether it runs along v
    edges: NDArray[np.intp]  # the rays of set i are rays[edges[i] : edges[i + 1]]


def choose_methods(layout: Layout, sets: Sequence[RowSet]) -> GriddingMethods:
    """Choose for each row the quicker way to grid it: channel by channel, or along its ray."""
    fewest = math.inf if layout.fine else MIN_RAY_CHANNELS
    candidates = [np.flatnonzero(each.counts >= fewest) for each in sets]
    rays, swapped, chosen = _trace_candidate_rays(layout, sets, candidates)
    edges = chosen.searchsorted(np.cumsum([0, *map(len, candidates)]))
    if len(chosen) < len(rays):
        rays, swapped = rays.take(chosen), swapped[chosen]

    # The other rows go to the same towers as the rays around them.
    sides = np.unique(swapped).tolist() or [False]
    points = []
    for rows, first, stop in zip(sets, edges[:-1], edges[1:], strict=True):
        left = rows.counts > 0
        left[rays["row"][first:stop]] = False
        along_v = len(sides) > 1 and np.abs(rows.rates[:, 1]) > np.abs(rows.rates[:, 0])
        shares = zip(sides, (left & np.logical_not(along_v), left & along_v), strict=False)
        points.append([PointRows(rows, own, side) for side, own in shares if own.any()])
    return GriddingMethods(points, rays, swapped, edges)


def _trace_candidate_rays(
    layout: Layout, sets: Sequence[RowSet], candidates: Sequence[NDArray[np.intp]]
) -> tuple[NDArray[np.void], NDArray[np.bool_], NDArray[np.intp]]:
    """Return the candidates' rays, whether each runs along v, and which are worth using."""
    pairs = [(each, rows) for each, rows in zip(sets, candidates, strict=True) if len(rows)]
    if not pairs:
        return np.empty(0, RAY), np.empty(0, bool), np.empty(0, np.intp)
    rates = np.concatenate([each.rates.T.take(rows, axis=1) for each, rows in pairs], axis=1)
    counts = np.concatenate([each.counts[rows] for each, rows in pairs])
    lowest = np.concatenate([np.full(len(rows), each.waves[0]) for each, rows in pairs])
    highest = np.concatenate([each.waves[each.counts[rows] - 1] for each, rows in pairs])

    lengths = np.abs(rates[:2])
    swapped = lengths[1] > lengths[0]
    usual = int(2 * np.count_nonzero(swapped) > len(swapped))
    if (lengths[1 - usual] <= _MAX_SLOPE * lengths[usual]).all():
        swapped[:] = usual
    rates = np.where(swapped, rates[SWAPPED_AXES], rates)
    rays, usable = trace_rays(layout, rates, lowest, highest)
    rays["row"], rays["channels"] = np.concatenate(candidates), counts
    rays["sign"] = np.concatenate([each.signs[rows] for each, rows in pairs])
    worthwhile = rays["stop"] - rays["first"] <= MAX_STEPS_PER_CHANNEL * counts
    return rays, swapped, np.flatnonzero(usable & worthwhile)
