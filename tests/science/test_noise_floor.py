"""An automatic threshold stops at the noise, and a run reports the noise that its image has."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.operations import residual
from skyfacet.science.calibration.safeguards import thermal_warning
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.science.deconvolution import (
    Cleaning,
    ResidualStatistics,
    choose_minor_cycle_limits,
    cleaning_noise,
    reported_noise,
)
from skyfacet.science.deconvolution.minor_cycles import sky_free_deviation
from tests.support.random_skies import NOISE, Case, Source

PLACES = np.random.default_rng(7).uniform(-54, 54, (40, 2))
CROWD = tuple(Source(*e, flux) for e, flux in zip(PLACES, np.geomspace(2, 0.05, 40), strict=True))
CROWDED = Case(7, CROWD, "Y", 30)
AUTOMATIC = Cleaning(auto_mask=5, auto_threshold=1)


@pytest.mark.parametrize("factor", [1, 30, 0], ids=["known", "far too high", "unknown"])
def test_a_small_crowded_image_is_cleaned_to_its_noise_whatever_the_thermal(factor, monkeypatch):
    estimate = residual.image_noise
    monkeypatch.setattr(residual, "image_noise", lambda *given: factor * estimate(*given) or None)
    cleaning = Cleaning(niter=10**6, nmiter=18, auto_mask=5, auto_threshold=0.7)
    run = CROWDED.service.clean(**CROWDED.request, cleaning=cleaning)
    found = run.history.outcomes[-1].statistics
    assert 0.6 * NOISE < found["rms"] < NOISE  # with no floor it is 0.03
    assert found["noise"] == pytest.approx(NOISE, rel=0.15)
    assert found["dynamic_range"] == pytest.approx(run.image.max() / NOISE, rel=0.15)
    assert CROWDED.errors(run).image < 1.1 and not run.history.warnings


def test_errors_that_the_model_has_absorbed_count_in_the_reported_noise():
    case = replace(CROWDED, degrees=4)
    run = case.service.clean(**case.request, cleaning=FINAL_CLEANING)
    found, error = run.history.outcomes[-1].statistics, case.errors(run).image * NOISE
    assert found["rms"] < error / 3 and found["noise"] == pytest.approx(error, rel=0.25)
    assert "image's noise is" in thermal_warning(found, {"thermal_noise": NOISE})


@pytest.mark.parametrize("factor", [-1, -0.1], ids=["as bright", "fainter"])
def test_negative_sources_are_not_reported_as_noise(factor):
    sky = tuple(e._replace(flux=e.flux * (factor if n % 2 else 1)) for n, e in enumerate(CROWD))
    case = replace(CROWDED, sources=sky)
    run = case.service.clean(**case.request, cleaning=FINAL_CLEANING)
    found = run.history.outcomes[-1].statistics
    assert found["noise"] == pytest.approx(case.errors(run).image * NOISE, rel=0.15)
    assert thermal_warning(found, {"thermal_noise": NOISE}) is None


def test_a_sky_of_both_signs_that_fills_the_image_is_not_reported_as_noise():
    survey = ResidualStatistics(0.8, 4, 4, 1, brightest=900, faintest=-700, restored_noise=60)
    assert reported_noise([survey], 1, "I") == 1


@pytest.mark.parametrize("sign", [1, -1], ids=["emission", "absorption"])
def test_sources_on_most_of_the_pixels_are_not_taken_for_noise(sign):
    pixels = np.random.default_rng(0).normal(size=(128, 128)).astype(np.float32)
    pixels[:100] += sign * 50
    assert sky_free_deviation(pixels) == pytest.approx(1, rel=0.1)
    assert sky_free_deviation(pixels[:100]) == np.inf


@pytest.mark.parametrize(
    ("restored", "thermal", "noise"),
    [(50, 1, 1), (1, 50, 1), (1, None, 1), (np.inf, 1, 1), (np.inf, None, 0.7), (0.5, 0.5, 0.7)],
)
def test_the_floor_is_the_lower_of_the_estimates_that_there_are(restored, thermal, noise):
    survey = ResidualStatistics(0.7, 4, 4, 1, restored_noise=restored)
    assert cleaning_noise([survey], thermal) == noise


@pytest.mark.parametrize(
    ("peak", "sidelobe", "threshold", "last"),
    [(5.2, 0, 1, True), (5.2, 0.15, 1, True), (6, 0.3, 2.7, False), (10, 0, 2, False)],
)
def test_a_peak_just_above_the_mask_costs_no_further_major_cycle(peak, sidelobe, threshold, last):
    surveys = [ResidualStatistics(1.0, peak, peak, 1, restored_noise=1.0)]
    limits = choose_minor_cycle_limits(AUTOMATIC, surveys, sidelobe, 10**6, 1.02, thermal=1.0)
    assert (limits.threshold, limits.last) == (pytest.approx(threshold), last)


def test_a_residual_far_below_the_noise_gives_up_only_what_is_surely_sky():
    surveys = [ResidualStatistics(0.7, 6, 6, 1, restored_noise=1.0)]
    limits = choose_minor_cycle_limits(AUTOMATIC, surveys, 0, 10**6, 1.0, thermal=1.0)
    assert (limits.mask_level, limits.threshold, limits.last) == (5, 3, True)


@pytest.mark.parametrize(
    ("left", "restored", "thermal", "stokes", "noise"),
    [
        (0.7, 0.8, 1, "I", 1),
        (1, 1, 1.3, "I", 1),
        (0.7, 1, 30, "I", 1),
        (0.9, 4, 1, "I", 4),
        (0.9, 4, 1, "Q", 1),
    ],
    ids=["fitted", "thermal too high", "and far too high", "errors", "sky of both signs"],
)
def test_the_reported_noise_is_the_images(left, restored, thermal, stokes, noise):
    survey = ResidualStatistics(left, 4, 4, 1, restored_noise=restored)
    assert reported_noise([survey], thermal, stokes) == noise
