"""Contributions that are made from a list of components, against those cut from a whole facet."""

from collections.abc import Iterator

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.planning import PlanOptions
from skyfacet.transform import FacetModel, Layout, Unit, join_contributions
from skyfacet.transform.coarse import COARSE_KERNELS
from skyfacet.transform.components import ComponentSummer, FacetComponents, _native
from tests.support.samples import Samples, band, geometry

SIZE = 380  # so that the last facets overhang


def predicted(layout: Layout, samples: Samples, model: np.ndarray, is_listed: bool) -> np.ndarray:
    pixels = [model[layout.facet_region(each)] for each in range(layout.facet_count)]
    lists = [FacetComponents.of(layout, *each) for each in enumerate(pixels)]
    wholes = [] if is_listed else [FacetModel(layout, *each, 99) for each in enumerate(pixels)]
    unit = Unit(layout, [samples.chunk().sampling], "predict")

    def images() -> Iterator[np.ndarray]:
        for subgrid in unit.model_subgrids:
            summed = map(ComponentSummer(layout, subgrid).contribution, range(len(lists)), lists)
            cut = (each.extract([subgrid])[0] for each in wholes)
            yield join_contributions(layout, subgrid, summed if is_listed else cut)

    [found] = unit.predict(images(), lambda shape: np.empty(shape, complex))
    return found


def models(layout: Layout) -> Iterator[np.ndarray]:
    """Yield a source in a corner of the image, one where facets meet, and many of 3 by 3 pixels."""
    for place in (SIZE - 1, SIZE - 2), (layout.facet_size - 1,) * 2:
        model = np.zeros((SIZE, SIZE), np.float32)
        model[np.minimum(place[0], SIZE - 1), np.minimum(place[1], SIZE - 1)] = 1
        yield model
    rng = np.random.default_rng(7)
    sources = np.kron(rng.random((SIZE // 3 + 1,) * 2) < 0.02, np.ones((3, 3)))[:SIZE, :SIZE]
    yield (sources * rng.normal(size=sources.shape)).astype(np.float32)


@pytest.mark.parametrize("tolerance", [0, *sorted(COARSE_KERNELS)[:2]])
@pytest.mark.parametrize(("degrees", "depth", "facets"), [(3, 3, 4), (30, 10, 9), (30, 10, 64)])
def test_a_list_adds_little_to_a_kernels_error(degrees, depth, facets, tolerance):
    samples = Samples.scattered(geometry(SIZE, degrees), 600, band(1), reach=0.85, w_depth=depth)
    layout = samples.plan(PlanOptions(facets=facets)).layout.coarsened(tolerance)
    for model in models(layout):
        both = (predicted(layout, samples, model, is_listed) for is_listed in (True, False))
        assert reference.error(*both) < (0.2 * tolerance or 1e-8)


@pytest.mark.parametrize("name", _native.instruction_sets())
@pytest.mark.parametrize("tolerance", [0, max(COARSE_KERNELS)])
def test_every_instruction_set_agrees(name, tolerance):
    samples = Samples.scattered(geometry(SIZE, 3), 50, band(1))
    layout = samples.plan(PlanOptions(facets=16)).layout.coarsened(tolerance)
    *_, model = models(layout)
    wanted = predicted(layout, samples, model, is_listed=True)
    _native.use_instruction_set(name)
    try:
        assert reference.error(predicted(layout, samples, model, is_listed=True), wanted) < 1e-8
    finally:
        _native.use_instruction_set(_native.instruction_sets()[-1])


@pytest.mark.parametrize("bad", [np.nan, np.inf])
def test_a_pixel_that_is_not_finite_is_never_hidden(bad):
    samples = Samples.scattered(geometry(SIZE, 3), 50, band(1))
    layout = samples.plan(PlanOptions(facets=4)).layout
    [subgrid, *_] = Unit(layout, [samples.chunk().sampling], "predict").subgrids
    pixels = np.zeros((layout.facet_size,) * 2)
    pixels[3, 4] = bad
    found = ComponentSummer(layout, subgrid).contribution(0, FacetComponents.of(layout, 0, pixels))
    assert not np.isfinite(found).any()


def test_a_component_outside_the_grid_is_refused():
    pixels, grid = np.full((2, _native.TOGETHER), 20, np.float32), np.empty((16, 16), complex)
    with pytest.raises(ValueError, match="outside"):
        _native.spread(pixels, pixels.astype(float), (0, 1, 0), (0, 1, 0), 0, np.ones((9, 8)), grid)
