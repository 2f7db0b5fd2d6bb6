"""Chunks and units as the planner sees them: regions of the grid, with counts of what is inside.

A region is bounded twice over, by a box in (u, v, w) and by a box in polar coordinates. The first
fits a broad unit of sparse data, and the second a narrow wedge that runs diagonally.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.spectra import band_of
from skyfacet.errors import BadInputError
from skyfacet.system.threads import on_several_cores
from skyfacet.transform._native import BLOCK, TILE
from skyfacet.transform.layout import Faceting
from skyfacet.transform.methods import MAX_STEPS_PER_CHANNEL
from skyfacet.transform.rays import END_STEPS, OVERSAMPLING
from skyfacet.transform.rows import MAX_JOINED_SAMPLES

MAX_SLABS = 2**16

U, V, SLAB, RADIUS, DIRECTION, SLOPE, SUB_BAND = range(7)
"""The axes of a region. All are in cells, but for slabs of w, the direction of
`chunks.polar_coordinates`, the slope, which is in slabs for each cell of radius, and the numbers
of the image's sub-bands."""

AXES = 7

Floats = NDArray[np.float64]

THREADS = 6
"""The most that work on one vast table at once. See journal/planning-on-several-cores.md."""

_COUNTS = 8
_BLOCK = 2**16  # footprints converted at a time, so that a vast table needs little scratch
_STEEPEST = 1e4


@dataclass(frozen=True)
class UvBoundingBoxes:
    """Bounding boxes of chunks or work units on the uv grid, with counts of what each holds.

    The last axis of every array is the region.

    Merging regions takes the greatest of their `bounds`, and the sum of their `counts`.
    """

    bounds: NDArray[np.floating]  # [2 * AXES, box]: `-low` and then `high`
    counts: NDArray[np.floating]  # [count, box], as the properties below name them

    def __len__(self) -> int:
        return self.bounds.shape[-1]

    @property
    def low(self) -> NDArray[np.floating]:
        """Each box's lower bounds, as [axis, box].

        Cells and slabs are whole numbers, and both ends are included.
        """
        return -self.bounds[:AXES]

    @property
    def high(self) -> NDArray[np.floating]:
        return self.bounds[AXES:]

    @property
    def spans(self) -> NDArray[np.floating]:
        """The length of each box along each axis, as [axis, box]."""
        return self.bounds[AXES:] + self.bounds[:AXES]

    @property
    def visibilities(self) -> NDArray[np.floating]:
        return self.counts[0]

    @property
    def rows(self) -> NDArray[np.floating]:
        """The number of rows in each box, where a row counts once for each chunk that it is in."""
        return self.counts[1]

    @property
    def points(self) -> NDArray[np.floating]:
        """The number of samples in each box that are expected to be gridded one by one."""
        return self.counts[2]

    @property
    def steps(self) -> NDArray[np.floating]:
        """The expected number of steps along the rays of each box's rows that are
        gridded as rays.
        """
        return self.counts[3]

    @property
    def track_cells(self) -> NDArray[np.floating]:
        """The total length of each box's uv tracks in cells: |du| + |dv| across the band, over all
        rows.
        """
        return self.counts[4]

    @property
    def chunk_area(self) -> NDArray[np.floating]:
        """The cells of the uv plane that the typical row's chunk covers."""
        return self.counts[5] / np.maximum(self.rows, 1)

    @property
    def chunks(self) -> NDArray[np.floating]:
        return self.counts[6]

    @property
    def sub_bands(self) -> NDArray[np.floating]:
        """The most sub-bands that each box has samples in."""
        return np.minimum(self.bounds[AXES + SUB_BAND] + self.bounds[SUB_BAND] + 1, self.counts[7])

    @property
    def may_have_rays(self) -> NDArray[np.bool_]:
        """Whether each box might have rows that are gridded as rays.

        Even where none are expected, short rows or joined sub-bands can make some.
        """
        return (self.steps > 0) | (self.visibilities > 4 * self.rows)

    def middles(self, axis: int) -> NDArray[np.floating]:
        return (self.bounds[AXES + axis] - self.bounds[axis]) / 2

    def take(self, indices: NDArray[np.integer]) -> Self:
        return type(self)(self.bounds.take(indices, axis=-1), self.counts.take(indices, axis=-1))

    def thinned(self, most: int) -> Self:
        """Return at most `most` evenly spaced boxes."""
        return self.take(np.linspace(0, len(self) - 1, min(most, len(self))).astype(int))

    def scaled(self, factors: Floats | float) -> Self:
        """Return the same boxes, with their counts multiplied by `factors`."""
        return type(self)(self.bounds, self.counts * factors)

    def merged(self, order: NDArray[np.integer], starts: NDArray[np.integer]) -> Self:
        """Merge groups of boxes into one each.

        `starts` gives where each group begins in `order`.
        """
        places, fields = order.astype(np.intp, copy=False), len(self.bounds)

        def merge(field: int) -> NDArray[np.floating]:
            if field < fields:
                return np.maximum.reduceat(self.bounds[field].take(places), starts)
            return np.add.reduceat(self.counts[field - fields].take(places), starts, dtype=float)

        threads = THREADS if len(order) > _BLOCK else 1
        rows = list(on_several_cores(merge, range(fields + len(self.counts)), threads))
        return type(self)(np.array(rows[:fields], float), np.array(rows[fields:]))


def chunk_boxes(
    faceting: Faceting,
    footprints: NDArray[np.void],
    chunks: NDArray[np.integer] | None = None,
    band_edges: Sequence[float] = (),
) -> UvBoundingBoxes:
    """Convert chunks' footprints, in wavelengths, to bounding boxes in cells of the grid.

    Args:
        faceting: The grid.
        footprints: [box] of `FOOTPRINT`.
        chunks: [box], how many chunks each stands for, if not one.
        band_edges: Those of the image's sub-bands, in Hz.
    """
    count = len(footprints)
    boxes = UvBoundingBoxes(
        np.empty((2 * AXES, count), np.float32), np.empty((_COUNTS, count), np.float32)
    )

    def fill(first: int) -> None:
        own = slice(first, first + _BLOCK)
        block = _footprints_to_boxes(
            faceting, footprints[own], 1 if chunks is None else chunks[own], band_edges
        )
        boxes.bounds[:, own], boxes.counts[:, own] = block.bounds, block.counts

    list(on_several_cores(fill, range(0, count, _BLOCK), THREADS))
    return boxes


def slope_across(directions: NDArray[np.floating]) -> NDArray[np.floating]:
    """Return the cells that a ray moves sideways for each cell along its main axis, from 0 to 1."""
    return np.abs(directions - 2 * np.rint(directions / 2))


def steps_per_cell(
    faceting: Faceting, directions: NDArray[np.floating], slopes: NDArray[np.floating]
) -> Floats:
    """Estimate how many steps a ray is resampled to, for each cell of its length."""
    rate = (1.04 + slope_across(directions)) / faceting.kernel.oversampling
    rate = rate + 2 * np.minimum(np.abs(slopes), 1) / faceting.w_oversampling
    return np.maximum(OVERSAMPLING * rate + BLOCK / TILE / 2, 1)  # it is rounded up


def _sub_bands_per_ray(footprints: NDArray[np.void]) -> Floats:
    """Estimate how many sub-bands of each chunk's rows will share a ray.

    Consecutive chunks with the same bounds on direction and slope have the same rows. A cut between
    units parts some of them.
    """
    directions, slopes = footprints["directions"][:, 0], footprints["slopes"][:, 1]
    differs = (directions[1:] != directions[:-1]) | (slopes[1:] != slopes[:-1])
    runs = np.r_[0, differs.cumsum()]
    fitting = MAX_JOINED_SAMPLES / (footprints["rows"] * footprints["channels"].astype(float))
    return np.minimum(np.bincount(runs)[runs], fitting).clip(1) ** 0.7


def _footprints_to_boxes(
    faceting: Faceting,
    footprints: NDArray[np.void],
    chunks: NDArray[np.integer] | int,
    band_edges: Sequence[float],
) -> UvBoundingBoxes:
    ends = np.stack([footprints["low"].T, footprints["high"].T]).astype(np.float64, order="C")
    if not np.isfinite(ends).all():
        raise BadInputError("Some uvw coordinates are not finite: repair or remove those rows.")
    scales = faceting.cells_per_wavelength
    ends *= scales[:, None]
    ends[:, SLAB] += 0.5
    low, high = np.floor(np.minimum(*ends) - 1e-6), np.floor(np.maximum(*ends) + 1e-6)
    edge = faceting.grid_cells_across // 2 + 1
    # With an odd number of cells, the grid begins in the middle of the cell at -edge.
    on_grid = ((low[:2] < edge) & (high[:2] >= -((faceting.grid_cells_across + 1) // 2))).all(
        axis=0
    )
    low, high = low * on_grid, high * on_grid
    if max(-low[SLAB].min(), high[SLAB].max()) > MAX_SLABS:
        raise BadInputError(
            "The baselines reach too far in w for a field this wide: "
            "image a smaller field, or check the uvw coordinates."
        )
    low[:2], high[:2] = low[:2].clip(-edge, edge), high[:2].clip(-edge, edge)
    inner = np.maximum(low[:2], -high[:2] - 1).max(axis=0).clip(0)
    outer = np.maximum(-low[:2], high[:2] + 1).max(axis=0)
    directions = footprints["directions"].T * on_grid
    slopes = (footprints["slopes"].T * (scales[SLAB] / scales[U])).clip(-_STEEPEST, _STEEPEST)
    slopes *= on_grid

    rows, channels = footprints["rows"].astype(float), footprints["channels"].astype(float)
    track = np.minimum(footprints["track"] * scales[U], 2 * outer) * on_grid
    direction, slope = directions.mean(axis=0), slopes.mean(axis=0)
    along = track / (1 + slope_across(direction))
    end_steps = 2 * END_STEPS / _sub_bands_per_ray(footprints)
    steps = along * steps_per_cell(faceting, direction, slope) + end_steps
    # Rows' lengths vary within a chunk, so near the limit it has some of each kind.
    rays = (2.5 * (1.2 - steps / (MAX_STEPS_PER_CHANNEL * channels))).clip(0, 1)
    rays *= (end_steps <= MAX_STEPS_PER_CHANNEL * channels) & (not faceting.fine)
    area = np.minimum(
        (high[:2] - low[:2] + 1).prod(axis=0),
        (outer - inner) * ((directions[1] - directions[0]) * (outer + inner) / 2 + TILE),
    )
    contents = [(1 - rays) * channels * on_grid, rays * steps * on_grid, track, area]
    counts = rows * np.array([channels, np.ones_like(rows), *contents])
    bands = band_of(band_edges, footprints["hertz"]).T
    lows = [*low, inner, directions[0], slopes[0], bands[0]]
    highs = [*high, outer, directions[1], slopes[1], bands[1]]
    return UvBoundingBoxes(
        np.vstack([np.negative(lows), highs]),
        np.vstack([counts, rows * 0 + chunks, bands[1] - bands[0] + 1]),
    )
