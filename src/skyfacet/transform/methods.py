"""Choose how each row of a unit is gridded: channel by channel, or along its ray."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform.layout import Layout
from skyfacet.transform.points import SWAPPED_AXES, PointRows
from skyfacet.transform.rays import END_STEPS, RAY, trace_rays
from skyfacet.transform.rows import ChunkRows

MAX_STEPS_PER_CHANNEL = 3.0
"""A row with more is quicker to grid channel by channel."""

MIN_RAY_CHANNELS = int(2 * END_STEPS / MAX_STEPS_PER_CHANNEL)

_MAX_SLOPE = 2.4
"""One radial axis serves the whole unit if no ray is steeper against it. Two need more towers."""


@dataclass(frozen=True)
class Methods:
    """The rows of a unit, divided between the two methods. Rows without samples are in neither."""

    points: list[list[PointRows]]  # for each chunk
    rays: NDArray[np.void]  # [ray] of `RAY`, chunk after chunk
    swapped: NDArray[np.bool_]  # [ray], whether it runs along v
    edges: NDArray[np.intp]  # the rays of chunk i are rays[edges[i] : edges[i + 1]]


def choose_methods(layout: Layout, chunks: Sequence[ChunkRows]) -> Methods:
    """Grid each row along its ray wherever that is quicker."""
    candidates = [np.flatnonzero(chunk.counts >= MIN_RAY_CHANNELS) for chunk in chunks]
    rays, swapped, chosen = np.empty(0, RAY), np.empty(0, bool), np.empty(0, bool)
    axis: int | None = 0
    if any(map(len, candidates)):
        rays, swapped, chosen, axis = _trace(layout, chunks, candidates)
    ends = np.cumsum([len(rows) for rows in candidates], dtype=np.intp)
    edges = np.r_[0, chosen.cumsum()][np.r_[0, ends]]
    rays, swapped = rays[chosen], swapped[chosen]

    points = []
    for chunk, first, stop in zip(chunks, edges[:-1], edges[1:], strict=True):
        left = chunk.counts > 0
        left[rays["row"][first:stop]] = False
        if not len(rays) or axis is not None:
            sides = {bool(len(rays) and axis): left}
        else:
            along_v = np.abs(chunk.rates[:, 1]) > np.abs(chunk.rates[:, 0])
            sides = {False: left & ~along_v, True: left & along_v}
        points.append(
            [
                PointRows(chunk, np.flatnonzero(own), side)
                for side, own in sides.items()
                if own.any()
            ]
        )
    return Methods(points, rays, swapped, edges)


def _trace(
    layout: Layout, chunks: Sequence[ChunkRows], candidates: Sequence[NDArray[np.intp]]
) -> tuple[NDArray[np.void], NDArray[np.bool_], NDArray[np.bool_], int | None]:
    """Trace the candidates' rays.

    Returns:
        The rays, whether each runs along v, whether each is worth using, and the radial axis that
        all of them share, if there is one.
    """
    pairs = list(zip(chunks, candidates, strict=True))
    rates = np.concatenate([chunk.rates[rows].T for chunk, rows in pairs], axis=1)
    counts = np.concatenate([chunk.counts[rows] for chunk, rows in pairs])
    lowest = np.repeat([chunk.waves[0] for chunk in chunks], [len(rows) for rows in candidates])
    highest = np.concatenate([chunk.waves[chunk.counts[rows] - 1] for chunk, rows in pairs])

    lengths = np.abs(rates[:2])
    swapped = lengths[1] > lengths[0]
    axis: int | None = int(swapped.mean() > 0.5)
    if axis is not None and (lengths[1 - axis] <= _MAX_SLOPE * lengths[axis]).all():
        swapped[:] = axis
    else:
        axis = None
    rays, usable = trace_rays(
        layout, np.where(swapped, rates[SWAPPED_AXES], rates), lowest, highest
    )
    rays["row"], rays["channels"] = np.concatenate(candidates), counts
    rays["sign"] = np.concatenate([chunk.signs[rows] for chunk, rows in pairs])
    chosen = usable & (rays["stop"] - rays["first"] <= MAX_STEPS_PER_CHANNEL * counts)
    return rays, swapped, chosen, axis
