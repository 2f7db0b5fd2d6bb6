"""Shrinking chunks' footprints by leaving out the outlying rows that a pass will not use.

A footprint is made at ingest, around all of a chunk's rows. One row with a wild uvw, which is off
the grid or flagged, would have the planner provide for a box that is nearly empty, or refuse the
run. So the few chunks that reach much further than the rest are read again.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling, folded_extent, spread_over_bands
from skyfacet.data.neighbourhoods import WILD
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.errors import DamagedError
from skyfacet.transform.rows import wild_rows

FAR = 3.0
"""How many times beyond the grid's edge, or the usual depth in w, a chunk must reach to be
suspect."""

MAX_READS = 1024
"""The most suspect chunks that are read, apart from those with a wild w, which all are."""

_TYPICAL_CHUNKS = 10_000
_CHUNKS_IN_CACHE = 2**13


def trim_outlier_rows(
    image: ImageGeometry,
    footprints: NDArray[np.void],
    sampling: Callable[[int], Sampling],
    chunk: Callable[[int], Chunk] | None = None,
) -> NDArray[np.void]:
    """Shrink the footprints of chunks whose outlying rows the pass will leave out.

    Give `chunk` for any pass but a predict, which alone has to reach flagged rows.
    """
    edge = 0.5 / image.pixel
    breadth, depth = _largest_coordinates(footprints, edge)
    typical = depth[:: len(depth) // _TYPICAL_CHUNKS + 1]
    needed = min(edge, float(np.quantile(typical, 0.75, method="lower")))
    suspects = np.flatnonzero((depth > FAR * needed) | (breadth > FAR * edge))
    trimmed = footprints.copy() if len(suspects) else footprints
    reads = MAX_READS + np.count_nonzero(depth > WILD * edge)
    for index in suspects[np.argsort(-depth[suspects])][:reads].tolist():
        if depth[index] <= FAR * needed and breadth[index] <= FAR * edge:
            continue
        own = trimmed[index : index + 1]
        with suppress(DamagedError):  # the run will fail, naming the chunk
            where = sampling(index)
            wanted = _on_grid(where, image)
            own[:] = _footprint(where, wanted)
            if chunk and _largest_coordinates(own, edge)[1][0] > FAR * needed:
                own[:] = _footprint(where, _gridded(where, wanted, image, partial(chunk, index)))
            needed = max(needed, float(_largest_coordinates(own, edge)[1][0]))
    return trimmed


def _gridded(
    sampling: Sampling, on_grid: NDArray[np.bool_], image: ImageGeometry, chunk: Callable[[], Chunk]
) -> NDArray[np.bool_]:
    """Return a mask of the rows that a gridder will not skip, by the rule of `wild_rows`."""
    wanted = on_grid & (True if sampling.weighted_rows is None else sampling.weighted_rows)
    wild = wanted & wild_rows(sampling.uvw, sampling.frequencies.max() / SPEED_OF_LIGHT, image)
    return wanted & (~wild | chunk().weights.any(axis=1)) if wild.any() else wanted


def _largest_coordinates(
    footprints: NDArray[np.void], edge: float
) -> tuple[NDArray[np.float32], ...]:
    """Return each footprint's largest |u| or |v|, and its largest |w|.

    Both are 0 if it is off the grid.
    """
    breadth, depth = np.empty((2, len(footprints)), np.float32)
    for own in (slice(i, i + _CHUNKS_IN_CACHE) for i in range(0, len(depth), _CHUNKS_IN_CACHE)):
        low, high = footprints["low"][own].T, footprints["high"][own].T
        touches = (np.maximum(low[0], low[1]) < edge) & (np.minimum(high[0], high[1]) > -edge)
        u, v, w = (np.where(touches, np.maximum(-low[axis], high[axis]), 0) for axis in range(3))
        breadth[own], depth[own] = np.maximum(u, v), w
    return breadth, depth


def _on_grid(sampling: Sampling, image: ImageGeometry) -> NDArray[np.bool_]:
    """Return a mask of the rows that have a sample on the uv grid, or within rounding of it."""
    waves = sampling.frequencies.min() / SPEED_OF_LIGHT
    return np.abs(sampling.uvw[:, :2]).max(axis=1) * waves * image.pixel < 0.5 + 1e-9


def _footprint(sampling: Sampling, wanted: NDArray[np.bool_]) -> NDArray[np.void]:
    return spread_over_bands(folded_extent(sampling.uvw, wanted), [sampling.frequencies])[0]
