"""Plain cleans that have diverged, or stopped far above the noise."""

from dataclasses import replace

import numpy as np
import pytest
import scipy

from benchmarks.edge_points import OFFSETS, with_edge_point
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.deconvolution.restoring import beam_pixels
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.simulate import Simulation
from tests.support.inline_runs import Finished, InlineService
from tests.support.jets import jet
from tests.support.random_skies import NOISE, PIXEL
from tests.support.true_sky import FlatSky

DEEP = replace(FINAL_CLEANING, mgain=0.8)
INSIDE = [-20.5, -8.3, -1.5, -3.3, -0.3]
BRIGGS, UNIFORM = Weighting("briggs", 0), Weighting("uniform")


def thermal_noise(run: Finished) -> float:
    return run.history.latest("image").statistics["thermal_noise"]


@pytest.mark.parametrize(
    ("seed", "weighting", "multiscale", "most"),
    [
        (931041, UNIFORM, False, 1.35),  # it is 6.0 without the fit
        (931021, UNIFORM, True, 2.05),  # a limit, in docs/limits.md: it is 1.86
        (931014, BRIGGS, False, 1.75),  # likewise, and 1.58
    ],
    ids=["high sidelobes", "multiscale on one band", "on the last pixel"],
)
def test_a_very_bright_point_is_fitted_between_pixels(seed, weighting, multiscale, most):
    case = replace(with_edge_point(seed, INSIDE, degrees=0), weighting=weighting)
    cleaning = replace(DEEP, multiscale=multiscale, spectral_terms=1)
    run = case.service.clean(**case.request, cleaning=cleaning)
    assert case.errors(run).image * NOISE < most * thermal_noise(run)


def test_a_point_beside_the_edge_is_restored_without_the_ripples_of_its_lopsided_kernel():
    case = replace(with_edge_point(931023, INSIDE, degrees=0), weighting=BRIGGS)
    run = case.service.clean(**case.request, cleaning=replace(FINAL_CLEANING, spectral_terms=1))
    assert case.errors(run).image * NOISE < 1.15 * thermal_noise(run)  # or 1.5
    drawn = scipy.signal.fftconvolve(np.float64(run.model), beam_pixels(run.beam, PIXEL), "same")
    residual = case.service.pixels(run.history.latest("image").result)
    beside = np.s_[:, -24:]  # the beam is narrow, so a bright point further in is rightly redrawn
    assert np.abs(run.image - residual - drawn)[beside].max() < 1e-6 * run.image.max()


def test_deep_rounds_do_not_diverge_on_four_dumps_of_a_line_of_antennas():
    case = replace(with_edge_point(931050, INSIDE, degrees=0), weighting=NATURAL, dumps=4)
    run = case.service.clean(**case.request, cleaning=replace(FINAL_CLEANING, spectral_terms=1))
    assert not run.history.warnings and case.errors(run).image < 2  # or 4.5


def test_the_sidelobes_of_a_jet_on_ten_antennas_are_not_cleaned_as_sources():
    case = jet(40, "Y", dumps=12)
    run = case.service.clean(**case.request, cleaning=replace(DEEP, spectral_terms=1))
    assert run.model.sum() > 13.3 and case.errors(run).image < 3  # or 12.0 of 14 Jy, and 8.3


def test_a_jets_own_sidelobes_let_the_automatic_mask_open_a_little():
    """A limit, in docs/limits.md. Only 2.0 of its 14 Jy are cleaned."""
    case = jet(130, "east-west", dumps=12)
    run = case.service.clean(**case.request, cleaning=replace(DEEP, spectral_terms=1))
    assert run.model.sum() > 1.8


@pytest.fixture(scope="module")
def error_with_grating_lobes():
    case = with_edge_point(904374, OFFSETS, degrees=0)
    return case.errors(case.service.clean(**case.request, cleaning=FINAL_CLEANING)).image


def test_a_first_round_that_raises_the_noise_does_not_end_the_clean(error_with_grating_lobes):
    assert error_with_grating_lobes < 150  # or 521


def test_grating_lobes_beyond_the_psfs_edge_do_bounded_harm(error_with_grating_lobes):
    """A limit, in docs/limits.md. It is 119, and a PSF of twice the width gives 9.9."""
    assert error_with_grating_lobes < 135


def cleaned_towards_the_horizon(seed: int, cleaning: Cleaning, **sky) -> tuple[Finished, float]:
    """Return the run, and its image's error over the thermal noise."""
    sky = {"size": 192, "field": 36, "sources": 30, "extended": 2, "dumps": 16} | sky
    simulation = Simulation("wide", seed, antennas=40, channels=8, **sky)
    chunks = map(simulation.chunk, range(simulation.chunk_count))
    service = InlineService(simulation.pointing, simulation.contents, chunks)
    run = service.clean(image=simulation.image, cleaning=cleaning)
    return run, FlatSky(simulation, thermal_noise(run)).judge(run.image, run.beam).error


@pytest.mark.parametrize(
    ("seed", "terms", "most"), [(14, None, 1.2), (9, 1, 1.5)], ids=["joined", "one band"]
)
def test_gaussians_do_not_diverge_in_a_field_that_reaches_towards_the_horizon(seed, terms, most):
    cleaning = replace(DEEP, multiscale=True, spectral_terms=terms)
    run, error = cleaned_towards_the_horizon(seed, cleaning)
    assert not run.history.warnings
    assert error < most  # or 7.4 and 18; points alone give 1.0 and 1.4


def test_points_do_not_diverge_in_a_snapshot_whose_field_holds_the_horizon():
    run, error = cleaned_towards_the_horizon(2, DEEP, field=40, dumps=2)
    assert not any("diverged" in each for each in run.history.warnings)
    assert error < 1.3  # or 2.8


def test_a_snapshot_is_cleaned_to_its_threshold_although_the_minor_cycles_misjudge_it():
    run, _ = cleaned_towards_the_horizon(
        3, Cleaning(niter=10**6, threshold=0.054), field=40, dumps=2
    )
    assert not run.history.warnings
    assert run.history.outcomes[-1].statistics["peak"] < 1.25 * 0.054  # or 2.8 times
