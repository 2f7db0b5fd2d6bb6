"""What a run says of steady sources behind an ionosphere."""

from dataclasses import replace
from functools import cached_property

import numpy as np
import pytest

from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.science.calibration.safeguards import PEAKS_ARE_LOW, scattering_warning
from skyfacet.science.calibration.samples import SAMPLE
from skyfacet.science.calibration.sources.coarse_images import coarse_image
from skyfacet.science.calibration.sources.pursuit import Pursuit
from skyfacet.science.calibration.sources.scattering import LOSS, losses_in_sample, typical_loss
from skyfacet.science.transients import light_curves
from skyfacet.science.transients.faint_flares import find_flares
from skyfacet.science.transients.variables import clear_changes, sampled_loss
from skyfacet.workflows.selfcal.surveying import HAS_TRANSIENTS
from tests.support.line_skies import LineSky
from tests.support.random_skies import NOISE, PIXEL, Source
from tests.support.screens import ScreenedCase

POINTS = tuple(Source(x, y, 0.3) for x in (-35, 0, 35) for y in (-30, 30))
PLACES = np.array([(-each.x * PIXEL, each.y * PIXEL) for each in POINTS])
APART = np.radians([[0, 0], [1, 0], [0, 1]])


class Refracted(LineSky):
    """Its steady sources each wander by 0.1 pixels, and by 0.6 in three dumps."""

    @cached_property
    def targets(self):
        return {}

    def _visibilities(self, blob):
        dice = np.random.default_rng([self.seed, int(100 * abs(blob.x))])
        sizes = PIXEL * np.where(abs(np.arange(self.dumps) - 9) < 2, 0.6, 0.1)
        shifts = sizes[:, None, None] * dice.normal(size=(self.dumps, 1, 2))
        paths = (self._uvw[..., :2] * shifts).sum(axis=-1, keepdims=True)
        turns = paths * self.frequencies / SPEED_OF_LIGHT
        return super()._visibilities(blob) * np.exp(2j * np.pi * turns)


def sample_of(case: ScreenedCase, share: float = 1.0) -> np.ndarray:
    """Return all of a case's data, less this share of its sky as it is without an ionosphere."""
    chunk = case.observe()[2]
    at, plain = chunk.sampling, replace(case, screen=0)
    model = share * sum(plain._visibilities(e, at.uvw, at.frequencies, None) for e in case.sources)
    samples = np.zeros(model.shape, SAMPLE)
    samples["uvw"] = at.uvw[:, None] * (at.frequencies / SPEED_OF_LIGHT)[:, None]
    samples["time"], samples["antennas"] = at.times[:, None], at.antennas[:, None]
    samples["value"], samples["weight"] = chunk.visibilities - model, 1 / NOISE**2
    samples["run"]["model"], samples["frequency"] = model, at.frequencies
    return samples.ravel()


def behind(kind: str, degrees: float, sources=POINTS) -> ScreenedCase:
    return ScreenedCase(1, sources, "cored", 48, 16, 2, kind=kind, screen=degrees)


def measured(shares, errors) -> np.ndarray:
    """Return [time] losses and errors as those of three sources, by both formulae."""
    losses = np.empty((len(shares), 3, 2), LOSS)
    losses["share"], losses["error"] = (np.reshape(each, (-1, 1, 1)) for each in (shares, errors))
    return losses


def faint_sample(seed: int, degrees: float) -> tuple[np.ndarray, np.ndarray]:
    """Return four dumps' residuals of 12 points, and their places.

    One of the 60 antennas sees the first at 8 sigmas in a dump, and the last at 0.7.
    """
    dice, (first, second) = np.random.default_rng(seed), np.triu_indices(60, 1)
    places, fluxes = dice.uniform(-0.01, 0.01, (12, 2)), 1 / np.arange(1, 13)
    samples = np.zeros((4, len(first)), SAMPLE)
    samples["uvw"][..., :2] = dice.normal(0, 3e3, (*samples.shape, 2))
    samples["time"], samples["antennas"] = np.arange(4)[:, None], np.c_[first, second]
    waves = fluxes * np.exp(2j * np.pi * samples["uvw"][..., :2] @ places.T)
    phases = np.radians(degrees) * dice.normal(size=(4, 60, 12))
    model = waves.sum(axis=-1) * np.exp(-(np.radians(degrees) ** 2))
    seen = (waves * np.exp(1j * (phases[:, first] - phases[:, second]))).sum(axis=-1)
    samples["value"] = seen - model + dice.normal(size=(*samples.shape, 2)) @ [1, 1j]
    samples["run"]["model"], samples["weight"] = model, 1
    return samples.ravel(), places


def faint_loss(seed: int, degrees: float) -> float | None:
    samples, places = faint_sample(seed, degrees)
    return typical_loss(losses_in_sample(samples, places, np.arange(5) - 0.5), places)


def test_noise_on_faint_sources_is_never_taken_for_a_loss():
    assert not any(faint_loss(seed, 0) for seed in range(100))


def test_but_their_true_loss_is_found_in_that_noise():
    found = [faint_loss(seed, 25) or 0 for seed in range(20)]
    assert min(found) > 0.03 and np.mean(found) == pytest.approx(0.17, abs=0.04)


def test_the_errors_of_the_losses_are_their_scatter():
    skies = (faint_sample(seed, 0) for seed in range(100))
    losses = np.vstack([losses_in_sample(*each, np.arange(5) - 0.5)[:, :3] for each in skies])
    ratios = losses["share"].std(axis=0) / np.sqrt(np.mean(losses["error"] ** 2, axis=0))
    assert ratios[:, 1] == pytest.approx(1, abs=0.15) and ratios[0, 0] == pytest.approx(1, abs=0.15)


def test_a_sample_shows_what_sources_lose_of_their_peaks():
    kept = np.exp(-(np.radians(20) ** 2))
    lost = sampled_loss(sample_of(behind("screen", 20), kept), PLACES)
    assert lost == pytest.approx(1 - kept, abs=0.03)


@pytest.mark.parametrize("width", [0, 8])
def test_neither_noise_nor_a_sources_size_counts_as_a_loss(width):
    sky = tuple(each._replace(width=width) for each in POINTS)
    assert abs(sampled_loss(sample_of(behind("screen", 0, sky), 0.9), PLACES)) < 0.01


def test_a_source_that_its_shifts_dim_is_no_variable():
    assert not clear_changes(sample_of(behind("shifts", 20)), PLACES, False).any()


def test_a_source_that_is_dimmed_less_than_the_others_is_no_flare():
    curves = 1 + 0.003 * np.random.default_rng(1).normal(size=(5, 24))
    curves[:, 9] = 0.6, 1, 0.55, 0.65, 0.6
    fit = np.full(curves.shape, 1e5), np.zeros((4, 24), bool)
    assert not light_curves._flaring_excess(curves, curves, *fit).any()
    curves[:, 9] /= 0.6
    assert np.argwhere(light_curves._flaring_excess(curves, curves, *fit)).tolist() == [[0, 9]]


def test_a_slow_trend_hides_no_brief_flare_and_is_none_itself():
    curves = 1 + 0.001 * np.random.default_rng(2).normal(size=(5, 24))
    curves[1] += 0.006 * np.sin(np.linspace(0, 2 * np.pi, 24))
    fit = np.full(curves.shape, 1e6), np.zeros((4, 24), bool)
    assert not light_curves._flaring_excess(curves, curves, *fit).any()
    curves[1, 9] += 0.03
    assert np.argwhere(light_curves._flaring_excess(curves, curves, *fit)).tolist() == [[0, 9]]


@pytest.mark.parametrize(("dimmed", "flares"), [(0, 1), (1, 1), (2, 0)])
def test_light_that_several_sources_have_lost_is_no_flare(dimmed, flares):
    case = replace(behind("screen", 0), layout="Y")
    sample = sample_of(case)
    sky = Pursuit(sample.copy(), case.request["image"], case.band, coarse_image)
    change = 0.3 * sky.wave(17 * PIXEL, 0) - sum(0.26 * sky.wave(*e) for e in PLACES[:dimmed])
    sample = sky.samples
    sample["value"] += change * (sample["time"] == np.unique(sample["time"])[5])
    assert len(find_flares(Pursuit(sample, sky.image, case.band, coarse_image), [])) == flares


@pytest.mark.parametrize(
    ("seed", "degrees"), [(1045, 10), (2005, 25)], ids=["lands on a direction", "spares one source"]
)
def test_a_storm_of_three_dumps_makes_no_flare(seed, degrees):
    case = ScreenedCase.of(seed, degrees)
    run = case.service.selfcal(**case.request)
    assert not any(each.statistics.get("transients") for each in run.history.outcomes)


def test_a_spell_of_bad_dumps_counts_in_full():
    losses = np.r_[0.02, 0.03, 0.02, 0.7, 0.5, 0.6, 0.03, 0.02, 0.04, 0.04]
    assert typical_loss(measured(losses, 0.6 * losses), APART) == pytest.approx(0.2)


def test_so_it_does_for_the_sources_whose_errors_it_has_raised():
    spell = np.arange(10) < 3
    spared, hit = measured(np.full(10, 0.02), 0.01), measured(0.02 + 0.4 * spell, 0.01 + spell / 2)
    losses, places = np.hstack([spared, hit, hit]), np.tile(APART, (3, 1))
    assert typical_loss(losses, places) == pytest.approx(0.14)


def test_the_peaks_of_one_disk_are_behind_no_ionosphere_however_wide_the_image():
    losses = measured(np.full(10, 0.2), 0.01)[:, [0, 1, 2, 0]]
    losses[:, 3] = np.nan, np.nan  # of the only source that is far from the others
    assert typical_loss(losses, np.vstack([APART / 1000, [0.1, 0]])) is None


def test_an_image_without_gains_has_lost_what_they_would_have_saved_too():
    solve = {"peaks_lost": 0.025, "phase_rms": 15}
    assert scattering_warning([solve]) is None
    assert "has no gains" in scattering_warning([solve], has_gains=False)
    assert scattering_warning([solve | {"peaks_lost": 0.002}], has_gains=False) is None


def test_a_large_loss_counts_although_it_scatters_widely():
    swings = np.resize([-0.3, 0.3], 16)
    assert typical_loss(measured(0.35 + swings, 0.3), APART) == pytest.approx(0.35)
    assert typical_loss(measured(0.1 + swings, 0.3), APART) is None


def test_the_last_solve_to_measure_the_loss_decides_on_the_warning():
    assert "12%" in scattering_warning([{"peaks_lost": 0.01}, {"peaks_lost": 0.12}, {}])
    assert scattering_warning([{"peaks_lost": 0.12}, {"peaks_lost": 0.01}, {}]) is None


def test_a_source_that_an_ionosphere_moves_for_a_dump_is_no_flare():
    sky = Refracted(5, flare=True, channels=4)
    assert not sky.service.selfcal(image=sky.image).history.warnings.count(HAS_TRANSIENTS)


def test_nor_is_it_if_all_the_sources_move_by_a_beam():
    case = ScreenedCase.of(15, 25)
    run = case.service.selfcal(**case.request)
    assert not any(each.statistics.get("transients") for each in run.history.outcomes)


def test_a_run_whose_sources_have_lost_a_tenth_of_their_peaks_says_so():
    case = ScreenedCase.of(4, 25)
    run = case.service.selfcal(**case.request)
    assert case.peaks_lost(run) > 0.09
    assert any(each.startswith(PEAKS_ARE_LOW) for each in run.history.warnings)
