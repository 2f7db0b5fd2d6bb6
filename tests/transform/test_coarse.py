"""The kernels of passes that need not be exact, against the reference."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data.chunks import Chunk
from skyfacet.data.spectra import TaylorTerms
from skyfacet.planning import PlanOptions, WorkerResources, make_plan
from skyfacet.planning.request import ExtraPassWork
from skyfacet.simulate import Simulation
from skyfacet.transform import Layout, Unit
from skyfacet.transform.coarse import COARSE_KERNELS, STEERING
from tests.support.methods import METHODS, forced
from tests.support.samples import GIB, Samples, band, finished_image, geometry, inverted, noise
from tests.transform.test_spectra import degridded, spectral_model, true_visibilities

CASES = {
    "narrow field": Samples.scattered(geometry(128, 0.1), 200, band(300), w_depth=0.01),
    "long rays": Samples.scattered(geometry(512, 1), 60, band(600, 0.6), reach=0.9),
    "wide field": Samples.scattered(geometry(128, 40), 300, band(40, 0.6), w_depth=30),
    "off the grid": Samples.scattered(geometry(64, 5), 99, band(300, 0.5)[::-1], 1.5),
}


def image_of(layout: Layout, chunk: Chunk) -> np.ndarray:
    return finished_image(layout, *inverted(layout, [chunk]))


def errors_of(samples: Samples, layout: Layout) -> dict[str, float]:
    size, pixel, chunk = samples.image.size, samples.image.pixel, samples.chunk()
    corner, errors = np.pad([[1.0]], (0, size - 1)), {}
    for name, model in {"corner": corner, "dense": noise(size, size).real}.items():
        wanted = reference.predict(samples.uvw, samples.frequencies, model, pixel)
        (found,) = degridded(layout, Unit(layout, [chunk.sampling], "predict"), model[None])
        errors[f"predict {name}"] = reference.error(found, wanted)
        values = wanted.astype(np.complex64)
        data = samples.uvw, samples.frequencies, values, chunk.weights
        image = image_of(layout, replace(chunk, visibilities=values))
        errors[f"invert {name}"] = reference.error(image, reference.invert(*data, size, pixel))
    return errors


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("tolerance", sorted(COARSE_KERNELS.keys() - {STEERING}))
@pytest.mark.parametrize("case", CASES)
def test_a_coarse_kernel_errs_by_no_more_than_it_says(case, tolerance, method) -> None:
    layout = CASES[case].plan().layout.coarsened(tolerance)
    with forced(method):
        errors = errors_of(CASES[case], layout)
    assert tolerance / 100 < max(errors.values()) <= layout.tolerance == tolerance, errors


@pytest.mark.parametrize("tolerance", sorted(COARSE_KERNELS))
@pytest.mark.parametrize("power", [1, 2, 3, 5])
def test_nor_does_it_for_a_high_term_on_rays_of_any_length(power, tolerance) -> None:
    samples = Samples.scattered(geometry(256, 1), 300, band(200, 0.7), reach=0.98, seed=power)
    samples = replace(samples, uvw=samples.uvw * np.geomspace(0.01, 1, 300)[:, None])
    pixels, terms = spectral_model(samples, power + 1, "corner")
    pixels[:-1] = 0
    layout = samples.plan().layout.coarsened(tolerance)
    with forced("rays"):
        unit = Unit(layout, [samples.chunk().sampling], "predict", terms=terms)
        (found,) = degridded(layout, unit, pixels)
    assert reference.error(found, true_visibilities(samples, pixels, terms)) <= tolerance


def test_the_coarsest_kernel_within_a_tolerance_is_taken() -> None:
    layout, finest = CASES["long rays"].plan().layout, min(COARSE_KERNELS)
    assert layout.coarsened(0) == layout.coarsened(0.99 * finest) == layout
    assert layout.coarsened(1.5 * finest).tolerance == finest
    assert (coarse := layout.coarsened(1)).tolerance == STEERING
    assert coarse.coarsened(1) == coarse


def test_a_plan_for_a_result_that_cancels_keeps_its_kernel() -> None:
    options = PlanOptions(duties=ExtraPassWork(finer_accuracy=1e-8))
    layout = CASES["narrow field"].plan(options).layout
    assert layout.coarsened(STEERING) == layout


@pytest.mark.parametrize(
    ("width", "tolerance", "degridded_terms"),
    [(0.06, STEERING, 2), (0.3, STEERING, 3), (0.06, STEERING / 2, 3)],
)
@pytest.mark.parametrize("memory", [2**30, 2**18])
def test_steering_leaves_out_the_last_term_in_a_narrow_band(
    width, tolerance, degridded_terms, memory
) -> None:
    samples = Samples.scattered(geometry(128, 2), 200, band(200, width), reach=0.9)
    pixels, terms = noise(3, 128, 128).real, TaylorTerms(1.2e9, 3)
    layout, whole = samples.plan().layout.coarsened(tolerance), samples.chunk().sampling
    halves = whole.take(slice(100)), whole.take(slice(100, None))
    unit = Unit(layout, halves, "predict", memory=memory, terms=terms)

    found = np.vstack(list(degridded(layout, unit, pixels)))

    assert unit.degridded_terms == degridded_terms
    assert reference.error(found, true_visibilities(samples, pixels, terms)) <= layout.tolerance


@pytest.mark.parametrize("preset", ["standin", "cored", "wide"])
@pytest.mark.parametrize("size", [256, 1024])
@pytest.mark.parametrize("tolerance", [min(COARSE_KERNELS), STEERING])
def test_a_coarse_pass_fits_in_the_plan_for_an_exact_one(preset, size, tolerance) -> None:
    simulation = Simulation(preset, 3, antennas=30, channels=128, dumps=8, size=size)
    plan = make_plan(simulation.image, simulation.footprints(), WorkerResources(8, 2, GIB, GIB))
    layout = plan.layout.coarsened(tolerance)
    assert layout.plane_count <= plan.layout.plane_count
    for index in range(plan.unit_count):
        unit = Unit(layout, map(simulation.sampling, plan.unit(index)), "invert")
        images = sum(16 * np.prod(layout.image_shape(each)) for each in unit.subgrids)
        assert images <= plan.unit_image_bytes
