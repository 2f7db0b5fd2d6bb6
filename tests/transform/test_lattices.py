"""Lattices where they are hardest: in too little memory, in crowds, and in either precision."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.planning import PlanOptions
from skyfacet.transform import Unit, lattices, rays
from tests.support.methods import forced, methods_used
from tests.support.samples import BOUND, Samples, band, geometry, inverted, noise

SPREAD = Samples.scattered(geometry(512, 2), 1500, band(200, 0.6), w_depth=2)
LONGEST = np.abs(SPREAD.uvw).max(axis=0)
WEDGE = replace(SPREAD, uvw=SPREAD.uvw * [0.4, 0.1, 1] + LONGEST * [0.55, 0.15, 0])
CORNER = np.array([0]), np.array([0])


@pytest.mark.parametrize(("share", "wanted"), [(0.4, {"lattices"}), (0.0, {"rays"})])
def test_a_tower_whose_cells_do_not_fit_gives_the_same(share, wanted):
    """With some room it is transformed several times, and with none its steps are spread."""
    layout, chunk = WEDGE.plan().layout, WEDGE.chunk()
    with forced("lattices"):
        unit = Unit(layout, [chunk.sampling], "both")
        unit._volume.fill(np.nan)
        images = unit.invert([chunk])
        used = np.count_nonzero(~np.isnan(unit._volume))
        (predicted,) = unit.predict(images)

        tight = Unit(layout, [chunk.sampling], "both")
        tight._volume = tight._volume[: int(share * used)]
        assert methods_used(tight) == wanted
        assert reference.error(next(tight.predict(images)), predicted) <= BOUND
        for image, other in zip(tight.invert([chunk]), images, strict=True):
            # Without lattices the padding differs, where no taper is promised.
            assert not share or reference.error(image, other) <= 1e-12


def test_rounding_does_not_grow_with_the_rays_on_one_node():
    """There are also more of them than one patch holds."""
    few = Samples.scattered(geometry(32, 2), 150_000, band(12, 0.05), w_depth=0.1)
    samples = replace(few, uvw=1e-3 * few.uvw + np.abs(few.uvw).max(axis=0) / 2)
    values = samples.visibilities_of(CORNER, [1.0]).astype(np.complex64)
    weights = np.ones((len(values), 1), np.float32)
    with forced("lattices"):
        image = samples.invert(values, weights)
    data = samples.uvw, samples.frequencies, values, weights
    assert reference.error(image, reference.invert(*data, 32, samples.image.pixel)) <= BOUND


@pytest.mark.parametrize(("accuracy", "is_single"), [(1e-6, True), (8e-7, False), (3e-7, False)])
def test_a_plan_finer_than_the_default_has_nodes_in_double_precision(accuracy, is_single):
    options = PlanOptions(accuracy=accuracy)
    assert lattices.is_single(WEDGE.plan(options).layout) == is_single
    with forced("lattices"):
        assert WEDGE.sources_error(CORNER, options=options) <= 0.6 * accuracy


@pytest.mark.parametrize("method", ["rays", "lattices"])
@pytest.mark.parametrize("scale", [1e-30, 1e30])
def test_weighted_samples_beyond_single_precision(method, scale):
    layout, chunk = WEDGE.plan().layout, WEDGE.chunk()
    weights = (10 ** noise(len(WEDGE.uvw), 1, seed=3).real).astype(np.float32)
    factor = np.float32(2.0 ** np.round(np.log2(scale)))
    scaled = replace(chunk, visibilities=chunk.visibilities * factor, weights=weights * factor)
    with forced(method):
        _, wanted = inverted(layout, [replace(chunk, weights=weights)])
        _, images = inverted(layout, [scaled])
    for image, other in zip(images, wanted, strict=True):
        assert reference.error(image / float(factor) ** 2, other) <= 2e-7


@pytest.mark.parametrize("supports", [(8, 8), (10, 9), (12, 9)])
@pytest.mark.parametrize("w_depth", [0.1, 4, 12, 20, 60])
def test_the_layers_of_its_own_rays_serve_a_lattice_of_any_depth(w_depth, supports):
    """Its taps reach past both ends of a thin tower, and past one end at a time of a deep one."""
    samples = replace(WEDGE, uvw=WEDGE.uvw * [1, 1, w_depth / 2])
    with forced("lattices"):
        assert samples.sources_error(CORNER, options=PlanOptions(supports=supports)) <= BOUND


@pytest.mark.parametrize("method", ["rays", "lattices"])
def test_far_rays_may_have_any_number_of_steps_in_a_tile(monkeypatch, method):
    monkeypatch.setattr(rays, "_MULTIPLES", {0: 1})
    with forced(method):
        unit = Unit(SPREAD.plan().layout, [SPREAD.chunk().sampling], "both")
        assert len(set(unit._methods.rays["density"] % 8)) == 8
        assert SPREAD.sources_error(CORNER) <= BOUND


def test_samples_take_the_memory_that_a_models_images_do_not_need():
    layout = WEDGE.plan().layout
    chunks = [WEDGE.chunk().sampling.take(np.arange(n, 1500, 10)) for n in range(10)]
    whole = Unit(layout, chunks, "both")
    images = sum(16 * np.prod(layout.image_shape(each)) for each in whole.subgrids)
    little = whole._stores.nbytes // 3
    tight, roomier, ample = (
        Unit(layout, chunks, "both", memory=little, model_memory=each)
        for each in (images, images + little, 2 * whole.store_bytes)
    )
    assert tight.store_bytes <= little < roomier.store_bytes <= 2 * little
    assert tight.keeps_model and roomier.keeps_model and not ample.keeps_model
