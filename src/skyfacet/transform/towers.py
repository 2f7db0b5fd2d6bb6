"""W-towers: from the samples in one subgrid to its image, and back.

The subgrid's image is the sum over its layers k of

    exp(2 pi i height(k) z(X, Y)) * (the 2-D transform of layer k),

at `order` points in each quantum of the padded facets. Only a few layers exist at a time: the
samples are gridded a storey at a time, and finished layers join the sum by Horner's rule.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform import _native
from skyfacet.transform._native import BEFORE, SUPPORT, TILE
from skyfacet.transform.fourier import PrunedTransform
from skyfacet.transform.layout import Band, Layout, Subgrid

Image = NDArray[np.complex128]


@dataclass(frozen=True)
class Storey:
    """The runs of a few neighbouring slabs, sorted by tile and then by slab."""

    runs: NDArray[np.uint64]
    first_layer: int
    last_layer: int


@dataclass(frozen=True)
class Tower:
    subgrid: Subgrid
    tiles_u: range
    tiles_v: range
    storeys: list[Storey]
    layers: list[tuple[int, slice]]  # those with samples, ascending, and the rows that they fill


def grid_tower(layout: Layout, tracks: _native.Tracks, tower: Tower) -> Image:
    """The subgrid's image, [y, x]."""
    site = _Site(layout, tower)
    total = np.zeros(site.z.shape, np.complex128)
    storeys = list(reversed(tower.storeys))
    below = tower.layers[0][0] - 1
    for layer, rows in tower.layers:
        while storeys and storeys[-1].first_layer <= layer:
            tracks.grid(storeys.pop().runs, site.ring, tower.tiles_u.start, tower.tiles_v.start)
        cells = site.ring[layer % len(site.ring)]
        site.along_u.to_image(cells[rows], site.half[:, rows].T)
        cells[rows] = 0
        step = site.step(layer - below)
        for block, values in site.along_v.blocks_to_image(site.half[:, rows], rows.start):
            total[block] *= step[block]
            site.along_v.add_points(values, total[block])
        below = layer
    total *= site.phases(below)
    return np.ascontiguousarray(total.T)


def degrid_tower(layout: Layout, tracks: _native.Tracks, tower: Tower, image: Image) -> None:
    """Give the tower's samples their values from its image: the adjoint of `grid_tower`."""
    site = _Site(layout, tower)
    below = tower.layers[0][0] - 1
    field = site.phases(below).conj()
    field *= image.T
    storeys = list(reversed(tower.storeys))
    for layer, rows in tower.layers:
        field *= site.step(layer - below)
        site.along_v.to_grid(field, site.half[:, rows], rows.start)
        site.along_u.to_grid(site.half[:, rows].T, site.ring[layer % len(site.ring), rows])
        while storeys and storeys[-1].last_layer <= layer:
            tracks.degrid(storeys.pop().runs, site.ring, tower.tiles_u.start, tower.tiles_v.start)
        below = layer


class _Site:
    """The scratch arrays, transforms and screens of one tower. Its images are [x, y]."""

    def __init__(self, layout: Layout, tower: Tower) -> None:
        self._layout, self._tower = layout, tower
        subgrid = tower.subgrid
        self._x, self._y = (_points(layout, band) for band in (subgrid.x, subgrid.y))
        self.along_u = PrunedTransform(layout.period * subgrid.x.order, self._x)
        self.along_v = PrunedTransform(layout.period * subgrid.y.order, self._y)
        x, y = (
            layout.middle + np.array(points) * (layout.quantum / band.order)
            for points, band in ((self._x, subgrid.x), (self._y, subgrid.y))
        )
        self.z = layout.screen(x, y)
        self._one_step = _native.phasors(self.z, -1)

        rows, columns = (
            len(tiles) * TILE + SUPPORT - 1 for tiles in (tower.tiles_v, tower.tiles_u)
        )
        depth = max(storey.last_layer - storey.first_layer + 1 for storey in tower.storeys)
        self.ring = np.zeros((depth, rows, columns), np.complex128)
        self.half = np.empty((len(x), rows), np.complex128)  # [x, v]

    def step(self, layers: int) -> Image:
        return self._one_step if layers == 1 else _native.phasors(self.z, -layers)

    def phases(self, layer: int) -> Image:
        """The layer's screen, times the phase of the subgrid's corner cell."""
        tower = self._tower
        turns = self.z * self._layout.layer_height(layer, tower.subgrid.plane)
        turns += self.along_u.turns(tower.tiles_u.start * TILE - BEFORE)[:, None]
        turns += self.along_v.turns(tower.tiles_v.start * TILE - BEFORE)
        return _native.phasors(turns)


def _points(layout: Layout, band: Band) -> range:
    """Where a subgrid's image is sampled, in steps of quantum/order pixels from X = 0."""
    half = layout.covered_quanta * band.order // 2
    return range(-half, half)
