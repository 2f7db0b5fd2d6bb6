"""What the cluster asks of facets: checkpoints, few slots, and subgrids in any order."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.planning import PlanOptions
from skyfacet.transform import (
    FacetAccumulator,
    FacetModel,
    cut_contributions,
    join_contributions,
)
from tests.support.samples import BOUND, Samples, band, geometry, inverted, noise

SAMPLES = Samples.scattered(geometry(100, 15), 600, band(3), w_depth=6)
FACET = 8  # the last, which overhangs the image


@pytest.fixture(scope="module")
def layout():
    layout = SAMPLES.plan(PlanOptions(facets=9)).layout
    layout = replace(layout, plane_slabs=5, subgrid_tiles=8)
    assert layout.plane_count > 3
    return layout


@pytest.fixture(scope="module")
def gridded(layout):
    return inverted(layout, [SAMPLES.chunk()])


@pytest.fixture(scope="module")
def unit(gridded):
    return gridded[0]


@pytest.fixture(scope="module")
def shuffled(layout, gridded):
    """(subgrid, contribution) in an order that keeps changing plane."""
    unit, images = gridded
    return [
        (unit.subgrids[i], cut_contributions(layout, unit.subgrids[i], images[i], [FACET])[0])
        for i in np.random.default_rng(0).permutation(len(unit.subgrids))
    ]


def _error(layout, accumulator):
    chunk, image = SAMPLES.chunk(), SAMPLES.image
    data = SAMPLES.uvw, SAMPLES.frequencies, chunk.visibilities, chunk.weights
    wanted = reference.invert(*data, image.size, image.pixel)[layout.facet_region(FACET)]
    return reference.error(accumulator.finish(chunk.weight_sum), wanted)


@pytest.mark.parametrize("slots", [1, 2, 100])
def test_subgrids_may_come_in_any_order(layout, shuffled, slots):
    accumulator = FacetAccumulator(layout, FACET, slots)
    for subgrid, contribution in shuffled:
        accumulator.add([subgrid], [contribution])
    assert _error(layout, accumulator) <= BOUND


def test_a_checkpoint_restores_and_the_original_goes_on(layout, shuffled):
    early, late = (list(zip(*half, strict=True)) for half in (shuffled[::2], shuffled[1::2]))
    original = FacetAccumulator(layout, FACET, 2)
    original.add(*early)
    checkpoint = original.current_pixels().copy()
    checkpoint.flags.writeable = False
    for accumulator in (original, FacetAccumulator(layout, FACET, 1, checkpoint)):
        assert _error(layout, accumulator) > 0.1
        accumulator.add(*late)
        assert _error(layout, accumulator) <= BOUND


def test_pixels_of_another_shape_are_refused(layout):
    with pytest.raises(ValueError, match="pixels"):
        FacetAccumulator(layout, FACET, 1, np.zeros((1, 1)))
    with pytest.raises(ValueError, match="pixels"):
        FacetModel(layout, FACET, np.zeros((1, 1)), 1)


def test_a_model_gives_the_same_contributions_with_one_slot(layout, shuffled):
    subgrids = [subgrid for subgrid, _ in shuffled]
    pixels = noise(100, 100).real[layout.facet_region(FACET)]
    together = FacetModel(layout, FACET, pixels, 100).extract(subgrids)
    cramped = FacetModel(layout, FACET, pixels, 1)
    for subgrid, wanted in zip(subgrids, together, strict=True):
        cramped.prepare(0)
        np.testing.assert_array_equal(cramped.extract([subgrid])[0], wanted)


def test_a_contribution_does_not_depend_on_which_others_are_cut(layout, unit, gridded):
    subgrid, image, some = unit.subgrids[0], gridded[1][0], [8, 6, 1, 7, 3, 3]
    every = cut_contributions(layout, subgrid, image, range(9))
    assert reference.error(cut_contributions(layout, subgrid, image, some), every[some]) < 1e-14
    assert every[0].nbytes == layout.contribution_bytes(subgrid)
    with pytest.raises(ValueError, match="every facet"):
        join_contributions(layout, subgrid, every[1:])


@pytest.mark.parametrize(("degrees", "w_depth"), [(0.01, 1), (5, 30), (60, 3000)])
def test_the_corner_facet_of_65536_pixels(degrees, w_depth):
    """Phases reach 1e5 radians. One facet is enough, as none depends on another."""
    samples = Samples.scattered(geometry(65536, degrees), 2, band(1), w_depth=w_depth)
    layout, chunk = (
        samples.plan(PlanOptions(facets=1024), facet_workers=1024).layout,
        samples.chunk(),
    )
    (unit, images), accumulator = inverted(layout, [chunk]), FacetAccumulator(layout, 0, 1)
    for i, subgrid in enumerate(unit.subgrids):
        accumulator.add([subgrid], cut_contributions(layout, subgrid, images[i], [0]))
    pixels = tuple(np.meshgrid(*[np.linspace(0, layout.facet_size - 1, 50, dtype=int)] * 2))
    data = samples.uvw, samples.frequencies, chunk.visibilities, chunk.weights
    wanted = reference.direct_invert(*data, 65536, samples.image.pixel, *pixels)
    assert reference.error(accumulator.finish(chunk.weight_sum)[pixels], wanted) <= BOUND
