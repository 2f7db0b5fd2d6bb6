"""A plane's clean that is steered by its PSF ends as one with exact passes does."""

from dataclasses import replace

import numpy as np
import pytest
import scipy

from skyfacet import reference
from skyfacet.data.sky import ImageGeometry
from skyfacet.operations import Invert
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting
from skyfacet.workflows.clean import Clean
from skyfacet.workflows.cube import steering
from tests.support.random_skies import NOISE, PIXEL, Case, Source

DEEP = Cleaning(auto_mask=5, auto_threshold=1, spectral_terms=1)


@pytest.fixture(autouse=True)
def every_clean_is_steered(monkeypatch):
    monkeypatch.setattr(steering, "MIN_VISIBILITIES", 0)
    monkeypatch.setattr(Clean, "cleaner", steering.SteeredClean.cleaner)
    monkeypatch.setattr(Clean, "image", ImageGeometry(128, PIXEL), raising=False)


def case_of(brightest: float, antennas: int = 150, scheme: str = "briggs") -> Case:
    places = np.random.default_rng(5).uniform(-56, 56, (12, 2))
    fluxes = np.geomspace(brightest, 0.02, 12)
    sky = tuple(map(Source, *places.T, fluxes))
    return Case(5, sky, antennas=antennas, dumps=10, channels=2, weighting=Weighting(scheme))


def passes_of(run) -> int:
    return sum(isinstance(each.operation, Invert) for each in run.history.outcomes)


def error_of_residual(case: Case, run) -> float:
    whole = case.observe()[2]
    weights = np.broadcast_to(whole.weights, whole.visibilities.shape)
    data = [(whole.sampling.uvw, whole.sampling.frequencies, whole.visibilities, weights)]
    data = list(reference.weighted(data, case.size, PIXEL, case.weighting.scheme))
    left = reference.minus_model(data, run.model.astype(float), PIXEL)
    true, dirty = (reference.invert_blocks(each, case.size, PIXEL) for each in (left, data))
    found = case.service.pixels(run.history.latest("image").result)
    return np.abs(found - true).max() / dirty.max()


@pytest.mark.parametrize("brightest", [0.2, 3])
def test_fewer_passes_give_the_same_image_and_an_exact_residual(brightest):
    case = case_of(brightest)
    exact = case.service.clean(**case.request, cleaning=replace(DEEP, exact_cycles=True))
    run = case.service.clean(**case.request, cleaning=DEEP)
    assert passes_of(run) < passes_of(exact) and not run.history.warnings
    assert np.std(run.image - exact.image) < 0.1 * NOISE
    assert error_of_residual(case, run) < 1e-6


def test_a_psf_with_high_sidelobes_does_not_make_a_clean_diverge():
    case = case_of(3, 60, "natural")
    run = case.service.clean(**case.request, cleaning=DEEP)
    assert not run.history.warnings and case.errors(run).image < 1.1
    assert error_of_residual(case, run) < 1e-6


@pytest.mark.parametrize("cycles", [1, 2])
def test_a_clean_that_stops_early_has_an_exact_residual_too(cycles):
    case = case_of(0.3)
    run = case.service.clean(**case.request, cleaning=replace(DEEP, nmiter=cycles))
    assert run.history.latest("image").name == "exact-residual"
    assert error_of_residual(case, run) < 1e-6


def test_an_estimate_is_the_residual_less_the_psf_at_each_new_component(monkeypatch):
    monkeypatch.setattr(steering, "boxes", lambda *given, cut=steering.boxes: cut(*given, 50))
    case = case_of(0.3)
    run = case.service.clean(**case.request, cleaning=replace(DEEP, nmiter=1))
    steps = {each.name: each.result for each in run.history.outcomes}
    psf, dirty, found = (case.service.pixels(steps[e]) for e in ("psf", "dirty", "estimate"))
    taken = scipy.signal.fftconvolve(run.model, psf)[64:192, 64:192]
    assert np.abs(found - (dirty - taken)).max() < 1e-6 * dirty.max()
