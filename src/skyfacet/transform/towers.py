"""W-towers: from the samples in one subgrid to its image, and back.

Samples are gridded onto layers of w. The subgrid's image is the sum over its layers k of

    exp(2 pi i height(k) z(X, Y)) * (the 2-D transform of layer k),

at `order` points in each quantum of the padded facets, with heights measured from its w-plane.

Layers are 1 / (s max|n - 1|) apart. At the default accuracy, s is 1.875 for a kernel of 8 taps
along w, and 1.5625 for one of 9, which suits data that are very sparse or deep in w. Along u and v
the kernel has 8 taps on a grid oversampled about twice, or 10 at 1.5 times, which suits sparse
data. With 12 at 1.5 times it lets in no more of a source outside the image than 10 do at twice.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform import _native
from skyfacet.transform._native import GROUP, TILE
from skyfacet.transform.kernel import Kernel
from skyfacet.transform.lattices import lattice_kernel
from skyfacet.transform.layout import MARGIN_CELLS, MARGIN_SLABS, FourierBinRange, Layout, Subgrid
from skyfacet.transform.points import PointRows

Image = NDArray[np.complex128]
Terms = NDArray[np.float64]

MAX_TO_SORT = 2**49
"""Tracks times the tiles and slabs of their box: a run's place and track share one word."""


@dataclass(frozen=True)
class TowerSamples:
    """The samples that go into w-towers: rows gridded channel by channel, and rays."""

    points: Sequence[PointRows]
    rays: NDArray[np.void]

    def survey(self, survey: _native.Survey) -> NDArray[np.int64]:
        """Add these samples to a survey of bounding boxes, and return its boxes."""
        for rows in self.points:
            rows.survey(survey)
        survey.add_rays(self.rays)
        return survey.boxes()


@dataclass(frozen=True)
class WTower:
    """A w-tower: the stack of w layers of one subgrid, shrunk to the box around its samples."""

    index: int  # of its subgrid, among those of its `WTowers`
    position: tuple[int, int, int]  # its column, row and plane among them, each from 0
    box: tuple[range, range, range]  # tiles along the radial axis, tiles across it, and slabs


def whole_survey() -> _native.Survey:
    """Make a native survey that finds one bounding box around all the samples that it is given."""
    return _native.Survey((0, 0, 0), (1, 1, 1), (1, 1, 1))


def largest_tower(layout: Layout) -> tuple[Subgrid, range, range]:
    """Return the subgrid of the largest tower that a unit can have, and its tiles along u and v."""
    spans = (
        (layout.high[axis] + MARGIN_CELLS) // TILE - (layout.low[axis] - MARGIN_CELLS) // TILE + 1
        for axis in range(2)
    )
    u, v = (range(min(tiles, layout.subgrid_tiles)) for tiles in spans)
    slabs = range(layout.low[2] - MARGIN_SLABS, layout.low[2] + layout.plane_slabs + MARGIN_SLABS)
    return layout.subgrid(0, u, v, slabs), u, v


def scratch_bytes(layout: Layout) -> int:
    """Return an upper bound on the scratch memory for transforming any w-tower of this layout.

    A small tower touches only its start.
    """
    subgrid, u, v = largest_tower(layout)
    slabs = range(layout.plane_slabs + 2 * MARGIN_SLABS)
    return max(
        _scratch_bytes(layout, (subgrid.x, subgrid.y), (u, v, slabs)),
        _scratch_bytes(layout, (subgrid.y, subgrid.x), (v, u, slabs)),
    )


class Workspace:
    """Buffers that a gridder reuses from unit to unit, since fresh pages cost a tenth of a pass."""

    def __init__(self) -> None:
        self._scratch = self._store = np.empty(0, np.uint8)
        self._parent: Workspace | None = None

    def scratch(self, size: int) -> NDArray[np.uint8]:
        """Return the reusable buffer for w-towers, uninitialised and of at least `size` bytes."""
        if self._parent:
            return self._parent.scratch(size)
        if len(self._scratch) < size:
            self._scratch = _aligned_bytes(size)
        return self._scratch

    def store(self, size: int) -> NDArray[np.uint8]:
        """Return the reusable buffer for samples, uninitialised and of at least `size` bytes."""
        if len(self._store) < size:
            self._store = _aligned_bytes(size)
        return self._store

    def beyond(self, size: int) -> "Workspace":
        """Return a workspace with the same scratch, and the samples' buffer after `size` bytes.

        Units that take turns may share scratch, but each keeps its own samples meanwhile.
        """
        rest = Workspace()
        rest._parent, rest._store = self, self._store[-(-size // 64) * 64 :]
        return rest


class WTowers:
    """The w-towers of a work unit: the box around its samples, cut along u and v, and by w-plane.

    Only towers that hold samples exist.

    Args:
        layout: The grid, with its w-planes and the greatest width of a subgrid.
        contents: All that they will hold, in any of the unit's batches.
        planes: The w-planes to use. Margins that lie beyond them join the nearest.
        swapped: Whether u and v are exchanged in `contents`. In the images they never are.

    Attributes:
        merged_steps: How many steps they have taken through lattices so far.
    """

    def __init__(
        self, layout: Layout, contents: TowerSamples, planes: range, swapped: bool
    ) -> None:
        self.layout, self.swapped, self._planes = layout, swapped, planes
        self.merged_steps = 0
        _, self.low, self.high = contents.survey(whole_survey())[0].tolist()
        tiles = [self.high[axis] - self.low[axis] + 1 for axis in range(2)]
        counts = [math.ceil(each / layout.subgrid_tiles) for each in tiles]
        self.origin = self.low[0], self.low[1], layout.low[2] + planes.start * layout.plane_slabs
        along, across = (math.ceil(each / count) for each, count in zip(tiles, counts, strict=True))
        self.size = along, across, layout.plane_slabs
        self.count = counts[0], counts[1], len(planes)

        self._indices: dict[tuple[int, int, int], int] = {}
        self.whole = self.around(contents)
        self.subgrids = [self._subgrid(tower) for tower in self.whole]
        self.scratch_bytes = max(
            _scratch_bytes(layout, self.bands(tower), tower.box) for tower in self.whole
        )

    @property
    def volume_size(self) -> int:
        """The most doubles that the cells of any of these towers' lattices could take."""
        boxes = (tower.box for tower in self.whole)
        depth = 2 * GROUP
        return max(
            2 * TILE**2 * (len(u) + 1) * (len(v) + 3) * (len(w) + depth) for u, v, w in boxes
        )

    def around(self, contents: TowerSamples) -> list[WTower]:
        """Return the towers that hold any of these contents, each shrunk to fit them."""
        towers = []
        survey = _native.Survey(self.origin, self.size, self.count)
        for (column, row, plane), low, high in contents.survey(survey).tolist():
            index = self._indices.setdefault((column, row, plane), len(self._indices))
            along, across, slabs = (range(a, b + 1) for a, b in zip(low, high, strict=True))
            towers.append(WTower(index, (column, row, plane), (along, across, slabs)))
        return towers

    def bands(self, tower: WTower) -> tuple[FourierBinRange, FourierBinRange]:
        """Return the bands of a tower's subgrid, along its radial axis and across it."""
        subgrid = self.subgrids[tower.index]
        return (subgrid.y, subgrid.x) if self.swapped else (subgrid.x, subgrid.y)

    def _subgrid(self, tower: WTower) -> Subgrid:
        along, across, slabs = tower.box
        u, v = (across, along) if self.swapped else (along, across)
        return self.layout.subgrid(self._planes[tower.position[2]], u, v, slabs)


class SortedBatch:
    """A batch of a work unit's samples, sorted by the w-tower that each falls in.

    `volume` is room for the cells that a tower's lattices reach. With too little of it, a tower is
    transformed several times, or more of its steps are spread one by one.
    """

    def __init__(
        self,
        towers: WTowers,
        contents: TowerSamples,
        store: NDArray[np.float64],
        volume: NDArray[np.float64],
        workspace: Workspace,
    ) -> None:
        self._towers, self._store, self._volume = towers, store, volume
        self._lattice = lattice_kernel(towers.layout)
        self._scratch = workspace.scratch(towers.scratch_bytes)
        layout, rays = towers.layout, contents.rays
        kernels = _kernel_terms(layout.kernel, layout.w_kernel)
        track_count = sum(rows.track_count for rows in contents.points)
        self._tracks = _native.Tracks(*kernels, layout.turns_per_cell, track_count)
        for rows in contents.points:
            rows.join(self._tracks, store)
        self._sort_runs()
        self._rays = rays.take(np.argsort(rays["across"] + 8.0 * rays["density"]))

    def grid(self, tower: WTower) -> Image:
        """Make the [y, x] image of the batch's samples in one tower."""
        along, across = (band.order for band in self._towers.bands(tower))
        quanta = self._towers.layout.covered_quanta
        image = np.empty((quanta * across, quanta * along), np.complex128)
        self._transform_tower(self._tracks.grid, tower, image)
        return image.T if self._towers.swapped else image

    def degrid(self, tower: WTower, image: Image, reference: float = 0.0) -> None:
        """Give the tower's samples their values from its [y, x] image: the adjoint of `grid`.

        With a `reference`, in wavelengths for each metre, this is a step of Horner's rule. The rays
        then also keep their old values, times (waves / reference - 1).
        """
        image = image.T if self._towers.swapped else image
        self._transform_tower(self._tracks.degrid, tower, image, reference)

    def _transform_tower(
        self, step: Callable[..., int], tower: WTower, image: Image, reference: float = 0.0
    ) -> None:
        layout, bands, slabs = self._towers.layout, self._towers.bands(tower), tower.box[2]
        along, across = (_image_points(layout, band) for band in bands)
        z = layout.w_screen(across, along).evaluate([1, 0])
        height = layout.first_layer_height(slabs[0], self._towers.subgrids[tower.index].plane)
        points = self._runs, self._bases[5], self._edges(tower)
        place = *_axes(layout, bands, tower.box), slabs[0]
        means = self._scratch, self._lattice, self._volume, reference
        merged = step(*points, self._rays, self._store, *place, z, height, image, *means)
        self._towers.merged_steps += merged

    def _sort_runs(self) -> None:
        """Cut the tracks into runs, and sort those by tower, strip, slab and tile.

        A run's key has six digits, each of which is a table along one axis.
        """
        towers = self._towers
        places = list(map(np.arange, towers.low, np.add(towers.high, 1)))
        positions = [
            np.clip((place - origin) // size, 0, count - 1)
            for place, origin, size, count in zip(
                places, towers.origin, towers.size, towers.count, strict=True
            )
        ]
        self._within = [np.arange(len(each)) - each.searchsorted(each) for each in positions]
        digits = [*positions[::-1], self._within[0], self._within[2], self._within[1]]
        self._bases = [int(digit.max()) + 1 for digit in digits]
        shift = self._tracks.key_shift
        if math.prod(self._bases) << shift >= 2**64:
            raise OverflowError("a unit has too many rows in too large a box to be sorted")
        tables = [np.zeros(len(each), np.uint64) for each in places]
        for place, (digit, axis) in enumerate(zip(digits, (2, 1, 0, 0, 2, 1), strict=True)):
            tables[axis] += digit.astype(np.uint64) * (math.prod(self._bases[place + 1 :]) << shift)
        self._runs = self._tracks.cut(tables[0], tables[1], tables[2], tuple(towers.low))
        self._runs.sort()

    def _edges(self, tower: WTower) -> NDArray[np.int64]:
        """Find where each [strip, slab] of a w-tower starts among the sorted samples, and where
        they end.
        """
        strips, slabs = (
            self._within[axis][tower.box[axis][0] - self._towers.low[axis]]
            + np.arange(len(tower.box[axis]) + extra)
            for axis, extra in ((0, 0), (2, 1))
        )
        number = int(np.ravel_multi_index(tower.position[::-1], self._bases[:3]))
        offsets = (np.add.outer(strips * self._bases[4], slabs) * self._bases[5]).view(np.uint64)
        keys = offsets + number * math.prod(self._bases[3:])
        return np.searchsorted(self._runs, keys << self._tracks.key_shift)


def _scratch_bytes(layout: Layout, bands: Sequence[FourierBinRange], box: Sequence[range]) -> int:
    width, height = (layout.covered_quanta * band.order for band in bands)
    along, across = _axes(layout, bands, box)
    return _native.scratch_bytes(along, across, width, height, len(box[2]))


def _axes(
    layout: Layout, bands: Sequence[FourierBinRange], box: Sequence[range]
) -> list[tuple[int, int, int]]:
    pairs = zip(box[:2], bands, strict=True)
    return [(tiles.start, len(tiles), layout.period * band.order) for tiles, band in pairs]


def _image_points(layout: Layout, band: FourierBinRange) -> NDArray[np.float64]:
    """Return the pixel positions at which a subgrid's image is sampled."""
    half = layout.covered_quanta * band.order // 2
    return layout.centre_pixel + np.arange(-half, half) * (layout.quantum / band.order)


@lru_cache(maxsize=16)
def _kernel_terms(across: Kernel, up: Kernel) -> tuple[Terms, Terms, Terms]:
    return across.polynomial_coefficients, up.polynomial_coefficients, up.cubic_pieces


def _aligned_bytes(size: int) -> NDArray[np.uint8]:
    """Allocate bytes that start on a cache line, as whole vectors must."""
    array = np.empty(size + 64, np.uint8)
    return array[-array.ctypes.data % 64 :][:size]
