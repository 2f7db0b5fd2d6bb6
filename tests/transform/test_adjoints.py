"""Each step of predict is the adjoint of its step of invert, for any input at all."""

import numpy as np
from hypothesis import given

from skyfacet.transform import (
    FacetAccumulator,
    FacetModel,
    Unit,
    cut_contributions,
    join_contributions,
)
from tests.support.geometries import examples, problems
from tests.support.samples import assert_adjoint, inverted, noise

SINGLE, DOUBLE = 2e-7, 1e-11


def _check(applied, y, x, adjoint, tolerance, part=np.asarray):
    """With lists of arrays for A x, y, x and A* y."""
    forward, backward = (
        np.concatenate([(np.conj(a) * b).astype(complex).ravel() for a, b in zip(*p, strict=True)])
        for p in ((applied, y), (x, adjoint))
    )
    scale = np.linalg.norm(forward) + np.linalg.norm(backward)
    assert_adjoint(part(forward.sum()), part(backward.sum()), scale, tolerance)


@examples(25)
@given(problems())
def test_grid_and_degrid(problem):
    samples, options = problem
    layout, chunk = samples.plan(options).layout, samples.chunk()
    invert, gridded = inverted(layout, [chunk])
    predict = Unit(layout, [chunk.sampling], "predict")
    assert invert.subgrids == predict.subgrids
    images = [noise(*image.shape, seed=i + 1) for i, image in enumerate(gridded)]
    _check(gridded, images, [chunk.visibilities], list(predict.predict(images)), SINGLE, np.real)


@examples(25)
@given(problems())
def test_cut_and_join(problem):
    samples, options = problem
    layout = samples.plan(options).layout
    unit, images = inverted(layout, [samples.chunk()])
    subgrid, image = unit.subgrids[0], noise(*images[0].shape)
    cut = cut_contributions(layout, subgrid, image, range(layout.facet_count))
    others = noise(*cut.shape, seed=1)
    _check(cut, others, [image], [join_contributions(layout, subgrid, others)], DOUBLE)


@examples(25)
@given(problems())
def test_add_and_extract(problem):
    samples, options = problem
    layout = samples.plan(options).layout
    subgrids = Unit(layout, [samples.chunk().sampling], "invert").subgrids[:20]
    contributions = [noise(s.y.bins, s.x.bins, seed=i + 1) for i, s in enumerate(subgrids)]
    for facet in (0, layout.facet_count - 1):
        accumulator = FacetAccumulator(layout, facet, 2)
        accumulator.add(subgrids, contributions)
        pixels = accumulator.finish(1.0)
        model = noise(*pixels.shape).real
        extracted = FacetModel(layout, facet, model, 2).extract(subgrids)
        _check([pixels], [model], contributions, extracted, SINGLE, np.real)
