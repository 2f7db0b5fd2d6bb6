"""Each way of gridding a row, forced in turn, on the samplings that are hardest for rays."""

from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given

from skyfacet import reference
from skyfacet.data.chunks import Chunk
from skyfacet.planning import PlanOptions
from skyfacet.transform import FacetAccumulator, Unit, _native, cut_contributions
from skyfacet.transform.layout import MARGIN_CELLS, MARGIN_SLABS
from tests.support.geometries import examples, problems
from tests.support.methods import METHODS, forced, methods_used
from tests.support.samples import (
    BOUND,
    Samples,
    assert_within,
    band,
    finished_image,
    geometry,
    inverted,
    noise,
)

SPREAD = Samples.scattered(geometry(64, 20), 150, band(40), w_depth=3)
DIRECTIONS = np.array([[1, 0, 0], [0, 1, 0], [1, 1, 0], [1, -1, 0], [1, 1, 1], [-1, 0.46, 0.1]])
LENGTHS = np.linspace(-1, 1, 25)[:, None, None] * np.abs(SPREAD.uvw[:, 0]).max()

CASES = {
    "every direction": SPREAD,
    "at the origin": replace(SPREAD, uvw=np.r_[SPREAD.uvw * 0.01, np.zeros((2, 3))]),
    "axes and diagonals": replace(SPREAD, uvw=(LENGTHS * DIRECTIONS).reshape(-1, 3)),
    "a narrow wedge": replace(SPREAD, uvw=SPREAD.uvw * 0.05 + LENGTHS[-1] * [-0.5, 0.9, 0.2]),
    "leaving the grid": replace(SPREAD, uvw=SPREAD.uvw * 1.4),
    "w as large as u": Samples.scattered(geometry(64, 55), 150, band(40), w_depth=12),
    "uneven channels": replace(
        SPREAD, frequencies=1e9 * np.random.default_rng(0).uniform(1, 1.4, 50)
    ),
    "far from the origin": Samples.scattered(geometry(700, 3), 60, band(60, 0.04), w_depth=2),
    "long rows": Samples.scattered(geometry(400, 3), 12, band(1300, 0.6), w_depth=9),
}


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("case", CASES)
def test_the_hard_places(case, method):
    samples = CASES[case]
    with forced(method):
        unit = Unit(samples.plan().layout, [samples.chunk().sampling], "predict")
        assert method in methods_used(unit)
        assert_within(samples.errors())
        weights = noise(*samples.shape, seed=1).real.clip(0).astype(np.float32)
        assert samples.invert_error(weights=weights) <= BOUND


@pytest.mark.parametrize("name", _native.instruction_sets())
@pytest.mark.parametrize("method", ["rays", "lattices"])
@pytest.mark.parametrize("facets", [4, 9])
def test_instruction_sets(name, method, facets):
    _native.use_instruction_set(name)
    try:
        with forced(method):
            assert_within(CASES["leaving the grid"].errors(PlanOptions(facets=facets)))
    finally:
        _native.use_instruction_set(_native.instruction_sets()[-1])


@pytest.mark.parametrize("method", ["rays", "lattices"])
@examples(15)
@given(problems())
def test_any_geometry_meets_its_accuracy_with_a_margin(method, problem):
    samples, options = problem
    with forced(method):
        assert_within(samples.errors(options), options.accuracy / 2)


@pytest.mark.parametrize("method", ["rays", "lattices"])
@examples(25)
@given(problems())
def test_towers_stay_within_the_margins_that_facets_allow_for(method, problem):
    samples, options = problem
    layout = samples.plan(options).layout
    with forced(method):
        unit = Unit(layout, [samples.chunk().sampling], "predict")
    margins, sizes = np.array([MARGIN_CELLS, MARGIN_CELLS, MARGIN_SLABS]), [16, 16, 1]
    for towers in unit._towers:
        axes = [1, 0, 2] if towers.swapped else [0, 1, 2]
        assert (np.take(towers.low, axes) >= (layout.low - margins) // sizes).all()
        assert (np.take(towers.high, axes) <= (layout.high + margins) // sizes).all()


def test_dense_rows_take_a_lattice_and_sparse_ones_do_not():
    for rows, wanted in ((30_000, {"lattices"}), (30, {"rays"})):
        samples = Samples.scattered(geometry(256, 2), rows, band(64), w_depth=0.1)
        samples = replace(samples, uvw=samples.uvw * 0.02 + np.abs(samples.uvw).max(axis=0) / 3)
        unit = Unit(samples.plan().layout, [samples.chunk().sampling], "predict")
        assert methods_used(unit) == wanted


@pytest.mark.parametrize("method", METHODS)
def test_a_unit_with_little_memory_gives_the_same_in_several_batches(method):
    samples = Samples.scattered(geometry(64, 10), 60_000, band(16), reach=0.2, w_depth=0.5)
    layout, parts = samples.plan().layout, np.array_split(np.abs(samples.uvw), 40)
    members = [replace(samples, uvw=uvw).chunk(seed) for seed, uvw in enumerate(parts)]
    samplings = [chunk.sampling for chunk in members]

    def residual(memory: int) -> tuple[Unit, list]:
        unit = Unit(layout, samplings, "both", memory=memory)
        pairs = zip(members, unit.predict(model), strict=True)
        return unit, unit.invert(replace(a, visibilities=a.visibilities - b) for a, b in pairs)

    with forced(method):
        ample, model = inverted(layout, members)
        model = [1e-6 * image for image in model]
        pairs = zip(members, Unit(layout, samplings, "predict").predict(model), strict=True)
        _, wanted = inverted(
            layout, [replace(a, visibilities=a.visibilities - b) for a, b in pairs]
        )
        tight, images = residual(2**23 if method == "lattices" else 2**20)
        assert method in methods_used(tight) & methods_used(ample)
    assert len(tight._tower_batches) > 1
    if method == "lattices":  # whose layers, and so whose errors, are those of each batch's rays
        whole = (finished_image(layout, tight, each) for each in (images, wanted))
        assert reference.error(*whole) <= 2e-7
        with forced(method):
            predicted = Unit(layout, samplings, "subtract", memory=2**23).predict(model)
            pairs = zip(members, predicted, strict=True)
            differences = [replace(a, visibilities=a.visibilities - b) for a, b in pairs]
            wanted = Unit(layout, samplings, "invert", memory=2**23).invert(differences)
    for image, other in zip(images, wanted, strict=True):
        assert (
            np.abs(image - other).max()
            <= (3e-8 if method == "lattices" else 1e-11) * np.abs(other).max()
        )


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("descending", [False, True])
def test_neighbouring_sub_bands_are_gridded_as_one_and_counted_apart(method, descending):
    samples = replace(CASES["leaving the grid"], frequencies=band(60)[:: -1 if descending else 1])
    layout, whole = samples.plan().layout, samples.chunk()
    whole = replace(whole, weights=np.abs(noise(*samples.shape)).astype(np.float32))
    cuts = [slice(0, 20), slice(20, 45), slice(45, 60)]
    parts = [
        Chunk(
            replace(whole.sampling, frequencies=samples.frequencies[cut]),
            whole.visibilities[:, cut],
            whole.weights[:, cut],
        )
        for cut in cuts
    ]
    with forced(method):
        (one, wanted), (joined, images) = inverted(layout, [whole]), inverted(layout, parts)
        (predicted,) = Unit(layout, [whole.sampling], "predict").predict(wanted)
        pieces = list(Unit(layout, [each.sampling for each in parts], "predict").predict(wanted))
    assert len(joined._sets) == 1
    assert (joined.tally.chunks, joined.tally.off_grid) == (3, one.tally.off_grid)
    assert joined.tally.gridded_weight == pytest.approx(one.tally.gridded_weight, rel=1e-14)
    for image, other in zip(images, wanted, strict=True):
        assert np.abs(image - other).max() <= 1e-12 * np.abs(other).max()
    assert reference.error(np.hstack(pieces), predicted) <= 1e-7


@pytest.mark.parametrize("method", METHODS)
def test_a_chunks_factors_are_applied_as_it_is_gridded(method):
    samples = replace(CASES["leaving the grid"], frequencies=band(43))
    factors = noise(len(samples.uvw), seed=2).astype(np.complex64)
    layout, chunk = samples.plan().layout, replace(samples.chunk(), factors=factors)
    with forced(method):
        (_, images), (_, wanted) = (
            inverted(layout, [chunk]),
            inverted(layout, [chunk.with_gain_factors_applied()]),
        )
    for image, other in zip(images, wanted, strict=True):
        assert reference.error(image, other) <= 2e-7


@pytest.mark.parametrize("method", ["rays", "lattices"])
@pytest.mark.parametrize(("degrees", "w_depth"), [(2, 200), (30, 3000)])
def test_the_corner_facet_of_65536_pixels(method, degrees, w_depth):
    """Steps lie 1e5 from the origin. One facet is enough, as none depends on another."""
    samples = Samples.scattered(geometry(65536, degrees), 9, band(200, 0.002), w_depth=w_depth)
    corner = np.abs(samples.uvw).max(axis=0) * [1, -0.7, 1]
    samples = replace(samples, uvw=corner + 2e-4 * samples.uvw)
    layout, chunk = (
        samples.plan(PlanOptions(facets=1024), facet_workers=1024).layout,
        samples.chunk(),
    )
    with forced(method):
        unit, images = inverted(layout, [chunk])
        assert methods_used(unit) == {method}
    facet = FacetAccumulator(layout, 0, 1)
    for subgrid, image in zip(unit.subgrids, images, strict=True):
        facet.add([subgrid], cut_contributions(layout, subgrid, image, [0]))
    pixels = tuple(np.meshgrid(*[np.linspace(0, layout.facet_size - 1, 30, dtype=int)] * 2))
    data = samples.uvw, samples.frequencies, chunk.visibilities, chunk.weights
    wanted = reference.direct_invert(*data, 65536, samples.image.pixel, *pixels)
    assert reference.error(facet.finish(chunk.weight_sum)[pixels], wanted) <= BOUND
