"""Each facet's band of a subgrid, which follows the height of its tower above the w-plane."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.planning import PlanOptions
from skyfacet.planning.faceting import SUPPORTS, WIDER_SUPPORTS
from skyfacet.transform._native import TILE
from tests.support.samples import BOUND, Samples, band, finished_image, geometry, inverted


def error_at_a_corner_of_a_tower(seed: int, tolerance: float = 0.0) -> float:
    """Of the image of one sample, where the band has least to spare, at every pixel."""
    dice = np.random.default_rng(seed)
    image = geometry(int(dice.choice([256, 300, 384])), dice.choice([0.5, 5, 20, 45]))
    whole = Samples.scattered(image, 200, band(1), w_depth=dice.choice([5, 20, 80]))
    supports = SUPPORTS[dice.integers(len(SUPPORTS))]
    supports = WIDER_SUPPORTS[seed % 2] if seed % 5 == 0 else supports
    options = PlanOptions(facets=int(dice.choice([4, 9, 16, 64])), supports=supports)
    layout = whole.plan(options).layout
    cells, slabs = layout.grid_cells_across // 2, max(-layout.low[2], layout.high[2])
    bounds = {"low": (-cells, -cells, -slabs), "high": (cells, cells, slabs)}
    layout = replace(layout, **bounds, plane_slabs=2 * slabs + 1, subgrid_tiles=64)
    layout, steps = layout.coarsened(tolerance), np.array([TILE, TILE, 1])
    most = layout.high // steps - 2
    ends = np.sort(dice.integers(most * [-1, 0, -1], most, (2, 3)), axis=0)
    ends[:, 2] = ends[0, 2], min(ends[1, 2], ends[0, 2] + dice.choice([0, 3, 20]))
    corners = np.array([ends[0] * steps + 0.01, (ends[1] + 1) * steps - 0.01]) - [0, 0, 0.5]
    cells = np.where(dice.random(3) < 0.5, corners, corners[::-1])
    uvw = cells / layout.cells_per_wavelength * SPEED_OF_LIGHT / whole.frequencies[0]
    chunk = replace(whole, uvw=uvw).chunk()
    chunk = replace(chunk, visibilities=np.array([[2], [0]], np.complex64))
    found = finished_image(layout, *inverted(layout, [chunk]))
    data = uvw, whole.frequencies, chunk.visibilities, chunk.weights, image.size, image.pixel
    return float(np.abs(found - reference.invert(*data)).max())


@pytest.mark.parametrize("seed", [*range(20), 59, 397])
def test_a_sample_at_the_edge_of_its_band_is_right_however_high_its_tower(seed):
    assert error_at_a_corner_of_a_tower(seed) <= BOUND
    assert error_at_a_corner_of_a_tower(seed, 2e-4) <= 2e-4


def test_a_thin_tower_far_from_its_plane_has_a_far_smaller_subgrid_than_a_deep_one():
    whole = Samples.scattered(geometry(1024, 3), 200, band(1), w_depth=100)
    layout = whole.plan(PlanOptions(facets=64)).layout
    middle, tiles = round(layout.plane_height(0)), range(16)
    thin, deep = (
        layout.subgrid(0, tiles, tiles, range(middle + first, middle + 100)) for first in (90, -100)
    )
    assert thin.x.order < 0.7 * deep.x.order
