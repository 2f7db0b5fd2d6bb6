"""Directions that short baselines cannot tell apart. See journal/bugs/crowded-sky-diverges.md."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.science.calibration.solving.overlaps import overshoot
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.deconvolution.continued_psf import continued_psf
from tests.support.random_skies import Case, Source, has_diverged


def asked_and_taken(skies: np.ndarray, errors: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the steps for one antenna that sees these [part, baseline] skies with these errors."""
    normal = skies.conj() @ skies.T
    asked = (normal @ errors / normal.diagonal()).reshape(1, 1, -1, 1)
    common = np.reshape((normal @ errors).sum() / normal.sum(), (1, 1, 1))
    packed = (normal.real + normal.imag)[None, None]
    too_much = overshoot(asked, common, packed, packed.diagonal(axis1=2, axis2=3))
    return asked.ravel(), (asked - too_much).ravel()


def test_parts_that_baselines_tell_apart_keep_their_whole_steps():
    errors = np.array([0.1, -0.2j, 0.05, 0])
    asked, taken = asked_and_taken(np.fft.fft(np.eye(16))[:4] * np.c_[[3, 5, 1, 0.2]], errors)
    assert taken == pytest.approx(errors) and asked == pytest.approx(errors)


def test_parts_that_overlap_lower_the_misfit_together():
    """The antenna lies outside a core, and one source outshines the others."""
    dice = np.random.default_rng(1)
    turns = dice.random((9, 1)) + dice.random((9, 90)) * (np.arange(90) < 40)
    skies = np.exp(2j * np.pi * turns) * np.c_[[2, 10, *[0.5] * 7]]
    errors = 0.01 / skies[:, -1]
    asked, taken = asked_and_taken(skies, errors)
    before, alone, together = (np.linalg.norm((errors - e) @ skies) for e in (0, asked, taken))
    assert together < before / 2 and alone > 3 * before


def test_a_small_array_solves_as_fast_as_if_its_parts_did_not_overlap():
    case = Case.random(34086279)
    assert case.errors(case.service.selfcal(**case.request)).image < 2.75  # 2.90 by short steps


def test_a_steady_sky_on_an_array_with_a_core_does_not_diverge():
    cells = np.random.default_rng([0, 9]).permutation(np.indices((4, 4)).reshape(2, -1).T - 1.5)
    fluxes = 10, *np.geomspace(2, 0.5, 11)
    sky = tuple(Source(*29 * cell, flux) for cell, flux in zip(cells, fluxes, strict=False))
    case = Case(0, sky, "compact", 48, 6, 4, degrees=15, amplitude=0.05)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and not has_diverged(run)
    assert case.noise_over_thermal(run) < 1.5  # and 3.4 if each part takes its whole step


def test_the_common_gains_do_not_follow_the_remnant_of_two_neighbours():
    sky = Source(4.03, 29.1, 7.36), Source(18.73, 29.1, 6.96)
    case = Case(0, sky, "cored", 20, 12, degrees=15, amplitude=0.05)
    run = case.service.selfcal(**case.request)
    assert max(each.statistics.get("amplitude_rms", 0) for each in run.history.outcomes) < 0.07
    assert not has_diverged(run)


def test_a_part_that_was_weighted_down_does_not_drown_the_steps_of_the_others():
    """The rest of the sky holds a line, whose channel had almost no weight in its step."""
    normal = np.array([[400, 6, 3], [6, 1, 0.2], [3, 0.2, 1]])
    fitted = normal.diagonal() * [1e-5, 1, 1]
    asked = 0.01 / np.sqrt(fitted).reshape(1, 1, -1, 1) + 0j  # the noise of each
    too_much = overshoot(asked, np.zeros((1, 1, 1)), normal[None, None], fitted[None, None])
    assert (np.abs(too_much) < np.abs(asked)).all()


def test_a_run_says_if_no_empty_sky_is_left_to_show_its_errors():
    sky = Source(5, 3, 3), Source(-8, -9, 2), Source(12, -12, 1), Source(-12, 12, 1)
    case = Case(0, sky, "cored", 200, 2, 4, size=48, degrees=15)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and any("no empty sky" in each for each in run.history.warnings)


def test_the_image_keeps_nothing_that_was_fitted_to_the_holes_of_a_sample():
    """The sample has 13 of the 47 parts of the uv plane. Its model made the error 2.83."""
    case = Case.crowded(34086022)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and any(each.data.thin for each in run.history.outcomes)
    assert case.errors(run).image < 2.1  # 2.36 with no gains, and 1.72 with the true ones


def test_cleaning_does_not_overshoot_a_pedestal_of_many_short_baselines():
    """With the PSF's pedestal cut off, the residual's mean swung, and the run ended at 7.9."""
    case = Case.crowded(77053102)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and not has_diverged(run) and case.noise_over_thermal(run) < 1.3


def test_a_sky_that_sources_fill_ends_a_few_times_above_the_noise():
    """A limit, in docs/limits.md. It has 4.3 times the noise, and an error of 18 sigmas for 71."""
    case = Case.crowded(61842018)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and case.noise_over_thermal(run) < 6 and case.errors(run).image < 25


def test_a_pedestal_is_continued_so_that_a_smooth_model_gets_its_true_image():
    distances = np.hypot(*np.indices((256, 256)) - 128)
    whole = np.float32(1 / np.hypot(1, distances / 2))
    continued = np.fft.fftshift(continued_psf(whole[64:-64, 64:-64], 256))
    overlaps = np.outer(*[128 - np.abs(np.arange(256) - 128)] * 2)
    assert 0.9 < np.vdot(overlaps, continued) / np.vdot(overlaps, whole) < 1.1  # 0.8 if it is cut


def test_a_run_says_if_a_crowded_sky_has_passed_for_noise():
    places = np.random.default_rng(0).uniform(-20, 20, (20, 2))
    case = Case(0, tuple(Source(*each, 1) for each in places), "cored", 200, 2, 4, size=48)
    cleaned = case.service.clean(**case.request, cleaning=Cleaning(niter=1000, auto_mask=5))
    for run in cleaned, case.service.selfcal(**case.request):
        assert not run.model.any() and any("took them for noise" in e for e in run.history.warnings)
    empty = replace(case, sources=(Source(0, 0, 0),))
    assert not any("took them" in e for e in empty.service.selfcal(**case.request).history.warnings)
