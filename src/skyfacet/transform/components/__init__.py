"""A facet of a sparse model as a list of its pixels, from which anyone can make contributions.

A contribution holds some Fourier bins of a facet's model, after its pixels have been corrected for
the kernel, divided by the window and multiplied by a w-screen. `FacetModel` transforms the whole
facet once, and cuts those bins out. For few pixels it costs less to sum them for each subgrid, by
spreading them on a small grid, transforming that, and dividing by the taper. Then only the list
need travel. See journal/listed-components.md.
"""

import math
from dataclasses import dataclass
from functools import cache, lru_cache
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform._native import PrunedTransform
from skyfacet.transform.components import _native
from skyfacet.transform.kernel import Kernel
from skyfacet.transform.layout import Faceting, Layout, Subgrid, fast_size

COMPONENT_BYTES = 24

_EXACT, _FINE, _COARSE = Kernel(12, 2.0), Kernel(12, 1.5), Kernel(8, 1.5)

_LEAST_CELLS = 96
"""Across a padded facet. The kernel's error is a ghost of a pixel, as far from it as the kernel is
wide. On a coarser grid that would reach to where the window is far greater."""


@dataclass(frozen=True)
class FacetComponents:
    """The pixels of one facet of a model that are not zero, row by row.

    Attributes:
        pixels: [(y, x), component], from the corner of the padded facet.
        values: [(flux, depth), component]. A flux has been divided by the window and the kernel's
            taper. A depth is the w-screen's phase, in turns for each slab.
    """

    pixels: NDArray[np.float32]
    values: NDArray[np.float64]

    @classmethod
    def of(cls, layout: Layout, facet: int, model: NDArray[np.floating]) -> Self:
        """List a facet's [y, x] model, which is in Jy/pixel."""
        places = np.array(np.divmod(np.flatnonzero(model != 0), model.shape[1]))
        fluxes = np.pad(model[*places].astype(float), (0, -places.shape[1] % _native.TOGETHER))
        places = np.pad(places, ((0, 0), (0, len(fluxes) - places.shape[1])))
        y, x = (own + e.start for own, e in zip(places, layout.facet_region(facet), strict=True))
        places += layout.margin_quanta * layout.quantum
        depths = _depths(layout, y, x)
        fluxes *= np.polyval(layout.w_kernel.correction_terms, depths)
        for along, own in zip((y, x), places, strict=True):
            turns = (along - layout.centre_pixel) / layout.grid_cells_across
            fluxes *= layout.kernel.correction(turns) / layout.facet_window(layout.padded_size)[own]
        return cls(places.astype(np.float32), np.array([fluxes, depths]))

    def copy(self) -> Self:
        return type(self)(self.pixels.copy(), self.values.copy())


class ComponentSummer:
    """A maker of one subgrid's contributions, from the components of any facets."""

    def __init__(self, layout: Layout, subgrid: Subgrid) -> None:
        tolerance = layout.tolerance
        kernel = _COARSE if tolerance > 1e-4 else _FINE if tolerance else _EXACT
        self._taps, self._height = _taps_of(kernel), layout.plane_height(subgrid.plane)
        self._y, self._x = y, x = [_axis(layout, e.bins, kernel) for e in (subgrid.y, subgrid.x)]
        self._correction = np.outer(y.correction, x.correction.repeat(2))
        self._grid = np.empty((y.cells, x.cells), np.complex128)
        self._half = np.empty((y.cells, subgrid.x.bins), np.complex128)
        self._shape = subgrid.y.bins, subgrid.x.bins
        self._turns = [  # for each pixel, which put a band's middle bin at zero frequency
            [-(first + band.bins // 2) / layout.padded_size for first in band.first_bins]
            for band in (subgrid.y, subgrid.x)
        ]

    def contribution(self, facet: int, components: FacetComponents) -> NDArray[np.complex128]:
        """Return the [ky, kx] bins that `FacetModel.extract` would, but for a slight error."""
        if not components.pixels.size:
            return np.zeros(self._shape, np.complex128)
        y, x, out = self._y, self._x, np.empty(self._shape, np.complex128)
        listed = components.pixels, components.values
        row, column = divmod(facet, len(self._turns[1]))
        mappings = (self._turns[0][row], *y.mapping), (self._turns[1][column], *x.mapping)
        _native.spread(*listed, *mappings, -self._height, self._taps, self._grid)
        x.transform.to_grid(self._grid, self._half)
        y.transform.to_grid(self._half.T, out.T)
        out.view(np.float64)[:] *= self._correction
        return out


class _Axis(NamedTuple):
    mapping: tuple[float, float]  # the scale and the shift of `_native.spread`
    cells: int  # of the fine grid, which components can reach
    transform: PrunedTransform
    correction: NDArray[np.float64]  # [bin]


@lru_cache(maxsize=64)
def _axis(faceting: Faceting, bins: int, kernel: Kernel) -> _Axis:
    """Lay a fine grid across a padded facet, for a band of so many bins."""
    size = int(fast_size(max(kernel.oversampling * bins, _LEAST_CELLS)))
    margin = size * faceting.margin_quanta / faceting.padded_quanta
    first, middle = math.floor(margin - kernel.support / 2), bins // 2
    cells = np.arange(first, size - first + 1)
    transform = PrunedTransform(size, first, np.exp(-2j * np.pi * (middle * cells % size) / size))
    mapping = size / faceting.padded_size, -first
    correction = kernel.correction((np.arange(bins) - middle) / size)
    return _Axis(mapping, len(cells), transform, correction)


@cache
def _taps_of(kernel: Kernel) -> NDArray[np.float64]:
    return kernel.polynomials(kernel.support + 1)


def _depths(faceting: Faceting, y: NDArray[np.integer], x: NDArray[np.integer]) -> NDArray:
    """Return what `Faceting.w_screen` has at these pixels of the image."""
    image = faceting.image
    squares = sum(((along - image.size / 2) * image.pixel) ** 2 for along in (y, x))
    below_one = squares / (1 + np.sqrt(1 - squares))
    return (below_one / image.max_abs_n_minus_one - 0.5) / faceting.w_oversampling
