"""The geometry that gridders and facets share. The planner chooses it; see docs/transform.md.

Every length on the image is a whole number of one `quantum` of pixels: a facet is 4 quanta, a
padded facet 6 (8 for the finest kernel), and the period of the grid's transform `period` quanta.
A subgrid of `order` j samples the image j times in each quantum, so its samples fall on the edge of
every padded facet whatever j is, and each subgrid may have a size of its own.

With X and Y in pixels from the middle of the facets, a sample at (a, b, t), in cells of u and v
and layers of w, adds to the image in proportion to

    exp(2 pi i ((a X + b Y) / cells + t z(X, Y)))

A contribution has j bins for each quantum of a padded facet. Each subgrid takes the smallest order
that holds its own samples, with a margin on each side for half the window's main lobe, half the
kernel, and the smear of its tower. A layer's w-screen shifts its samples by the slope of z, which
differs little within one facet. So each facet has a band of its own, which follows that shift for
the tower's middle layer. See journal/shifted-bands.md.
"""

import math
from dataclasses import dataclass, field, replace
from functools import lru_cache
from typing import Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import ConflictError
from skyfacet.transform._native import GROUP, TILE, Screen
from skyfacet.transform.coarse import COARSE_KERNELS
from skyfacet.transform.kernel import Kernel

FORMAT_VERSION = 3
"""Raise this with any change to what a plan, a contribution or a checkpoint means. A run outlives
an upgrade, and pixels summed under one kernel would be silently wrong under another."""

FACET_QUANTA = 4

Places = tuple[tuple[float, float], ...]  # (l, m)

MARGIN_CELLS = 32
MARGIN_SLABS = 24
"""How far the steps of rays can lie beyond the samples that they stand for."""

_FAST_SIZES = np.unique(
    [
        2**two * 3**three * 5**five * 7**seven
        for two in range(25)
        for three in range(5)
        for five in range(4)
        for seven in range(2)
    ]
)


def fast_size(least: ArrayLike) -> NDArray[np.int64]:
    """Return the smallest length, no less than `least`, for which an FFT is efficient."""
    return _FAST_SIZES[np.searchsorted(_FAST_SIZES, least)]


@lru_cache(maxsize=128)  # every facet and most subgrids ask for one of a few
def kaiser_bessel_window(bins: int, points: int) -> NDArray[np.float64]:
    beta = np.pi * bins / 2
    across = np.arange(points) * (2 / points) - 1
    window: NDArray[np.float64] = np.i0(beta * np.sqrt(1 - across**2)) / np.i0(beta)
    window.flags.writeable = False
    return window


@dataclass(frozen=True)
class FourierBinRange:
    """A subgrid's range of Fourier bins along one axis."""

    first_bins: tuple[int, ...]  # for each row or column of facets
    order: int
    bins: int  # `order` for each quantum of a padded facet


@dataclass(frozen=True)
class Subgrid:
    """A rectangle of the uv grid on one w-plane, which a gridder transforms by itself."""

    plane: int
    y: FourierBinRange
    x: FourierBinRange
    image_plane: int = 0  # the sub-band that it is gridded into, or the model's term that it holds
    region: int | None = None  # whose pixels alone it is for, if not all: see `regions`


@dataclass(frozen=True)
class Faceting:
    """How the image is cut into facets, and how finely u, v and w are gridded."""

    image: ImageGeometry
    facets_per_axis: int
    quantum: int  # pixels
    period: int  # quanta
    support: int  # of the kernel along u and v
    w_support: int
    w_oversampling: float
    window_bins: int  # the width of the facet window's main lobe
    format_version: int  # of the code that planned it
    fine: bool = field(default=False, kw_only=True)
    """Whether it serves a result that all but cancels. Rays are then too coarse to be used."""
    margin_quanta: int = field(default=1, kw_only=True)
    """The padding on each side of a facet. With more, the window magnifies rounding by less."""
    tolerance: float = field(default=0.0, kw_only=True)
    """That of its kernel among `COARSE_KERNELS`, or 0 if it has the kernel of its plan."""
    directions: Places = field(default=(), kw_only=True)
    """Those that have gains of their own, and divide the image into `regions`."""

    def check_format_version(self) -> None:
        if self.format_version != FORMAT_VERSION:
            raise ConflictError(
                "This run was planned by another version of Skyfacet: submit it again."
            )

    @property
    def facet_count(self) -> int:
        return self.facets_per_axis**2

    @property
    def facet_size(self) -> int:
        return FACET_QUANTA * self.quantum

    @property
    def padded_quanta(self) -> int:
        return FACET_QUANTA + 2 * self.margin_quanta

    @property
    def padded_size(self) -> int:
        return self.padded_quanta * self.quantum

    @property
    def covered_quanta(self) -> int:
        """The width of all the facets and their outer padding, in units of `quantum` pixels."""
        return FACET_QUANTA * self.facets_per_axis + 2 * self.margin_quanta

    @property
    def grid_cells_across(self) -> int:
        """The number of cells across the whole oversampled uv grid, which is never held
        in memory.
        """
        return self.period * self.quantum

    @property
    def centre_pixel(self) -> int:
        """The pixel at the centre of the array of facets.

        The last facet may overhang the image, so it can exceed size/2.
        """
        return self.facets_per_axis * self.facet_size // 2

    @property
    def kernel(self) -> Kernel:
        return Kernel(self.support, self.period / (FACET_QUANTA * self.facets_per_axis))

    @property
    def w_kernel(self) -> Kernel:
        return Kernel(self.w_support, self.w_oversampling)

    @property
    def cells_per_wavelength(self) -> NDArray[np.float64]:
        """The factors that convert (u, v, w) in wavelengths to cells and slabs of the grid.

        The signs are those of l and m against x and y.
        """
        across = self.grid_cells_across * self.image.pixel
        return np.array([across, -across, self.w_oversampling * self.image.max_abs_n_minus_one])

    @property
    def turns_per_cell(self) -> tuple[float, float, float]:
        """The phase, in turns for each cell along each axis, that shifts the origin to the phase
        centre.
        """
        shift = (self.centre_pixel - self.image.size // 2) / self.grid_cells_across
        return shift, shift, 0.5 / self.w_oversampling

    @property
    def max_direction_cosine(self) -> float:
        """The greatest |l| or |m| in the padding of any facet."""
        last = 2 * self.centre_pixel + self.margin_quanta * self.quantum
        return (last - self.image.size // 2) * self.image.pixel

    @property
    def uv_spread_per_w_layer(self) -> float:
        """The cells by which the w term spreads a sample along u or v, for each layer of w."""
        slope = self.max_direction_cosine / math.sqrt(1 - 2 * self.max_direction_cosine**2)
        across, _, up = self.cells_per_wavelength
        return float(slope * across / up)

    def facet_region(self, facet: int) -> tuple[slice, slice]:
        """Return the slices [y, x] of the image that a facet covers.

        Facets are numbered row by row.
        """
        y, x = (
            slice(i * self.facet_size, min((i + 1) * self.facet_size, self.image.size))
            for i in divmod(facet, self.facets_per_axis)
        )
        return y, x

    def w_screen(self, y: NDArray[np.number], x: NDArray[np.number], height: float = 1) -> Screen:
        """Return the w-screen for a plane at `height`: the phase height * z[y, x], in turns."""
        y_squared, x_squared = (
            ((along - self.image.size / 2) * self.image.pixel) ** 2 for along in (y, x)
        )
        scale = height / self.w_oversampling
        return Screen(y_squared, x_squared, scale / self.image.max_abs_n_minus_one, scale / 2)

    def facet_window(self, points: int) -> NDArray[np.float64]:
        """Return the facets' Kaiser-Bessel window at evenly spaced points across a padded facet."""
        return kaiser_bessel_window(self.window_bins, points)

    def contribution_spread_cells(
        self, slabs: ArrayLike, height: ArrayLike = 0
    ) -> NDArray[np.float64]:
        """Return the cells by which a tower's samples spread in a contribution, on each side.

        Args:
            slabs: From the tower's middle to its top.
            height: The slabs between its middle and its w-plane.
        """
        one_bin, most = self.period / self.padded_quanta, self.uv_spread_per_w_layer
        from_tower = (np.asarray(slabs) + self.w_support / 2) * most
        # Under the window, a chirp reaches about one bin further than its shifts do.
        from_height = np.minimum(np.abs(height) * _shifts(self)[1] + one_bin, np.abs(height) * most)
        return np.asarray(
            (self.support + self.window_bins * one_bin) / 2 + from_tower + from_height
        )

    def fourier_bin_range(
        self, low: float, high: float, slabs: float, height: float
    ) -> FourierBinRange:
        """Return the bins that hold the contributions of samples between two cell positions.

        Their tower reaches `slabs` from its middle, which is `height` above its w-plane.
        """
        spread = self.contribution_spread_cells(slabs, height)
        order = int(fast_size((high - low + 2 * spread + 2) / self.period))
        bins, scale = self.padded_quanta * order, self.padded_quanta / self.period
        middles = (((low + high) / 2 + height * shift) * scale for shift in _shifts(self)[0])
        return FourierBinRange(tuple(round(each - (bins - 1) / 2) for each in middles), order, bins)

    def image_shape(self, subgrid: Subgrid) -> tuple[int, int]:
        return self.covered_quanta * subgrid.y.order, self.covered_quanta * subgrid.x.order

    def contribution_bytes(self, subgrid: Subgrid) -> int:
        return 16 * subgrid.y.bins * subgrid.x.bins


@lru_cache(maxsize=64)
def _shifts(faceting: Faceting) -> tuple[list[float], float]:
    """Find the cells by which each slab of height shifts a sample, as a facet sees it.

    Returns:
        The shift for each row or column of facets, and the most by which a pixel's differs from it.
    """
    starts = np.arange(faceting.facets_per_axis) * faceting.facet_size - faceting.image.size / 2
    margin = faceting.margin_quanta * faceting.quantum
    ends = np.add.outer([-margin, faceting.facet_size + margin], starts) * faceting.image.pixel
    other = np.array([0, faceting.max_direction_cosine])[:, None, None]
    across, _, up = faceting.cells_per_wavelength
    shifts = ends / np.sqrt(1 - ends**2 - other**2) * (across / up)
    least, most = shifts.min(axis=(0, 1)), shifts.max(axis=(0, 1))
    return ((least + most) / 2).tolist(), float((most - least).max() / 2)


@dataclass(frozen=True)
class Layout(Faceting):
    """The geometry of a pass: its facets, and the used part of the grid in w-planes and
    subgrids.
    """

    low: tuple[int, int, int]  # the least and greatest (cell of u, cell of v, slab) with samples
    high: tuple[int, int, int]
    plane_slabs: int  # slabs that share a w-plane
    subgrid_tiles: int  # the most tiles across a subgrid

    @property
    def subgrid_cells(self) -> int:
        return self.subgrid_tiles * TILE

    @property
    def plane_count(self) -> int:
        return (self.high[2] - self.low[2]) // self.plane_slabs + 1

    def coarsened(self, tolerance: float) -> Self:
        """Return the same facets and w-planes, with the coarsest kernel within a tolerance.

        Subgrids keep their width in wavelengths, so the plan's units and memory still serve. A
        layout is unchanged if it is `fine` or already coarse, or if no kernel is within that.
        """
        within = max((each for each in COARSE_KERNELS if each <= tolerance), default=0.0)
        if not within or self.fine or self.tolerance:
            return self
        kernel = COARSE_KERNELS[within]
        period = max(kernel.oversampling * FACET_QUANTA * self.facets_per_axis, self.covered_quanta)
        coarse = replace(
            self,
            period=int(fast_size(period)),
            support=kernel.support,
            w_support=GROUP,
            w_oversampling=kernel.w_oversampling,
            window_bins=kernel.window_bins,
            tolerance=within,
        )
        scales = coarse.cells_per_wavelength / self.cells_per_wavelength
        starts = np.array([0, 0, 0.5])  # slabs are centred on their numbers
        u, v, slab = (math.floor(each) for each in (self.low - starts) * scales + starts)
        ends = (self.high - starts + 1) * scales + starts
        last_u, last_v, last_slab = (math.ceil(each) - 1 for each in ends)
        return replace(
            coarse,
            low=(u, v, slab),
            high=(last_u, last_v, last_slab),
            plane_slabs=math.ceil((last_slab - slab + 1) / self.plane_count),
            subgrid_tiles=max(math.floor(self.subgrid_tiles * scales[0]), 1),
        )

    def plane_height(self, plane: int) -> float:
        """Return a w-plane's position along w, in slabs. It lies in the middle of its own."""
        return self.low[2] + plane * self.plane_slabs + (self.plane_slabs - 1) / 2

    def first_layer_height(self, slab: int, plane: int) -> float:
        """Return how far above a w-plane the lowest layer lies that a slab's samples are gridded
        onto.
        """
        return slab - (self.w_support - 1) / 2 - self.plane_height(plane)

    def subgrid(self, plane: int, tiles_u: range, tiles_v: range, slabs: range) -> Subgrid:
        """Return the smallest subgrid that holds the contributions of samples in these tiles and
        slabs.
        """
        height = (slabs[0] + slabs[-1]) / 2 - self.plane_height(plane)
        y, x = (
            self.fourier_bin_range(tiles.start * TILE, tiles.stop * TILE, len(slabs) / 2, height)
            for tiles in (tiles_v, tiles_u)
        )
        return Subgrid(plane, y, x)

    def spectrum_bins(self, axis: int) -> range:
        """Return the bins of a facet's spectrum, along u (0) or v (1), that the observation can
        reach.
        """
        bleed = self.contribution_spread_cells(self.plane_slabs / 2 + MARGIN_SLABS) + MARGIN_CELLS
        scale = self.padded_quanta / self.period
        first = math.floor((self.low[axis] - bleed) * scale)
        stop = math.ceil((self.high[axis] + 1 + bleed) * scale) + 1
        return range(first, min(stop, first + self.padded_size))

    @property
    def spectrum_shape(self) -> tuple[int, int]:
        """The shape of a facet's spectrum on one w-plane, widened so that its FFT can be done in
        place.
        """
        return len(self.spectrum_bins(1)), max(len(self.spectrum_bins(0)), self.facet_size)
