"""Whole self-calibrations of skies that change, and of skies with transmitters."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.science.calibration.gains.gain_table import chain_dtype, take_out_light_curves
from skyfacet.science.calibration.solving import antenna_sums
from skyfacet.workflows.selfcal.comparison import FLARE_IN_DOUBT
from skyfacet.workflows.selfcal.surveying import HAS_TRANSIENTS
from tests.support.changing_skies import Change, ChangingCase, Transmitter, Weather
from tests.support.random_skies import Source


@pytest.mark.parametrize("seed", [6, 7, 14], ids=["one channel", "one dump", "on the ground"])
def test_a_transmitter_stays_out_of_the_image(seed):
    case = ChangingCase.of("transmitter", seed)
    noise, flux = case.noise_and_flux(case.selfcal())
    assert noise < 1.1 and flux < 0.01


def test_a_steady_transmitter_makes_no_sources_for_the_gains_to_lose():
    case = ChangingCase.of("transmitter", 109)
    run = case.selfcal()
    assert run.has_gains and case.noise_and_flux(run)[0] < 3  # as without it, and not 70


@pytest.mark.parametrize("seed", [210, 301, 103], ids=["by chance", "by gains", "as a flare"])
def test_a_transmitter_in_half_of_the_band_does_not_pass_for_sky(seed):
    case = ChangingCase.of("transmitter", seed)
    run = case.selfcal()
    assert case.noise_and_flux(run)[0] < 1.2 and HAS_TRANSIENTS not in run.history.warnings


def test_a_transmitter_in_one_dump_of_a_y_stays_out_of_the_image():
    case = ChangingCase.of("transmitter", 402)
    assert case.noise_and_flux(case.selfcal())[0] < 1.2


def test_a_steady_transmitter_does_not_cost_a_run_its_slight_gains():
    case = ChangingCase.of("transmitter", 319)
    assert case.noise_and_flux(case.selfcal())[0] < 5  # it has 3.5 without the transmitter


def test_a_resolved_flare_on_twelve_antennas_stays_in_the_image():
    sky = Source(20, -30, 1.5), Source(-35, 12, 0.6), Source(-20, -30, 0.5, 3.5, dump=10)
    run = ChangingCase(1, sky, antennas=12, dumps=24, degrees=25).selfcal()
    assert run.image[34, 44] > 0.2  # of 0.27 Jy/beam


@pytest.mark.parametrize("antennas", [10, 32])
def test_a_flare_in_bad_weather_is_not_taken_for_a_transmitter(antennas):
    sky = Source(20, -30, 2), Source(-35, 12, 0.6), Source(-20, -30, 0.6, dump=10)
    spell = Weather(range(9, 12), 40)
    case = ChangingCase(1, sky, antennas=antennas, degrees=10, weather=spell)
    run = case.selfcal()
    assert run.has_gains and case.noise_and_flux(run)[0] < 2
    assert run.image[34, 44] == pytest.approx(0.6, rel=0.07)


@pytest.mark.parametrize("lines", [0, 1])
def test_a_transmitter_in_the_model_of_cleaning_alone_does_not_vouch_for_itself(lines):
    burst = Transmitter("wandering", 400 * (1 + lines), range(5, 6), range(8))
    sky = Source(20, -30, 3), Source(-35, 12, 0.5), *[Source(-20, -30, 0.5, 3, channel=3)] * lines
    case = ChangingCase(8, sky, "Y", 10, degrees=4, transmitters=(burst,))
    assert case.noise_and_flux(case.selfcal())[0] < (2 if lines else 1.2)  # or over 150


def test_a_resolved_flare_on_many_antennas_is_not_taken_for_a_point():
    sky = Source(20, -30, 3), Source(-35, 12, 0.5), Source(-20, -30, 1.1, 5, dump=10)
    case = ChangingCase(2, sky, antennas=27, degrees=25)
    run = case.selfcal()
    assert run.has_gains and HAS_TRANSIENTS not in run.history.warnings
    assert case.noise_and_flux(run)[1] < 0.07


@pytest.mark.parametrize("idle", [0, 12])
def test_a_burst_that_the_data_cannot_tell_from_a_flare_stays_with_a_warning(idle):
    sky = Source(20, -30, 0.03), Source(-20, -30, 0.5, 3.5, dump=10)
    run = ChangingCase(3, sky, antennas=12, dumps=24, degrees=25, idle=idle).selfcal()
    assert run.image[34, 44] > 0.15 and run.history.warnings.count(FLARE_IN_DOUBT) == 1


@pytest.mark.parametrize("seed", [204, 13], ids=["a dump of 12 antennas", "steady on 12 antennas"])
def test_a_transmitter_is_never_taken_for_a_flare_or_a_line(seed):
    assert HAS_TRANSIENTS not in ChangingCase.of("transmitter", seed).selfcal().history.warnings


@pytest.mark.parametrize("seed", [1, 2], ids=["by a peak", "by its gains"])
def test_a_transmitter_is_not_taken_for_a_second_flare(seed):
    sky = Source(20, -30, 1.5), Source(-35, 12, 0.6), Source(5, 40, 0.3)
    faults = {"degrees": 18, "steady": 0.9, "band": (1.38e9, 1.42e9)}
    burst = Transmitter("wandering", 55, range(24, 27), range(16))
    sky += (Source(-20, -30, 6 / 36, dump=10),)
    case = ChangingCase(seed, sky, dumps=36, channels=16, transmitters=(burst,), **faults)
    noise, flux = case.noise_and_flux(case.selfcal())
    assert noise < 1.1 and flux < 0.01


def test_a_lasting_transmitter_that_six_antennas_hear_does_bounded_harm():
    """A limit, in docs/limits.md. It leaves 21 times the noise."""
    sky = Source(20, -30, 1), Source(-35, 12, 0.4), Source(5, 40, 0.2)
    lasting = Transmitter("local", 100, range(5, 25), range(16))
    shape = {"antennas": 24, "dumps": 36, "channels": 16, "band": (1.38e9, 1.42e9)}
    case = ChangingCase(1, sky, "cored", degrees=18, transmitters=(lasting,), **shape)
    assert case.noise_and_flux(case.selfcal())[0] < 25


def test_a_line_of_many_sources_stays_in_the_image():
    places = np.random.default_rng(1).uniform(-50, 50, (12, 2))
    sky = Source(20, -30, 1), *(Source(x, y, 0.15, channel=7) for x, y in places)
    case = ChangingCase(1, sky, "Y", 27, dumps=36, channels=16, degrees=15)
    assert case.noise_and_flux(case.selfcal())[1] < 0.1  # their artefacts, and not 0.6


def test_a_flare_stays_in_the_image_while_a_transmitter_stays_out():
    case = ChangingCase.of("beside", 7)
    noise, flux = case.noise_and_flux(case.selfcal())
    assert noise < 1.2 and flux < 0.01


@pytest.mark.parametrize(
    "seed", [10, 12, 3, 102], ids=["flickering", "slow", "eclipsed", "true amplitudes"]
)
def test_a_variable_source_keeps_its_changes_and_its_mean(seed):
    case = ChangingCase.of("variable", seed)
    run = case.selfcal()
    noise, flux = case.noise_and_flux(run)
    assert case.share_kept(run) == pytest.approx(1, abs=0.04) and noise < 1.1 and flux < 0.01


@pytest.mark.parametrize(("drift", "others"), [(0, (0.15, 0.05)), (0.05, (0.8, 0.5))])
def test_the_brightest_source_keeps_a_change_that_spans_blocks(drift, others, monkeypatch):
    monkeypatch.setattr(antenna_sums, "BLOCK_SOLUTIONS", 32 * 6)
    sky = Source(20, -30, 2), Source(-35, 12, others[0]), Source(5, 40, others[1])
    ramp = Change(0, "time", tuple(np.linspace(-0.4, 0.4, 24)))
    case = ChangingCase(1, sky, antennas=32, dumps=24, degrees=15, change=ramp, drift=drift)
    run = case.selfcal()
    assert case.share_kept(run) == pytest.approx(1, abs=0.05)
    assert case.noise_and_flux(run)[0] < 1.1


@pytest.mark.parametrize("seed", [9, 13], ids=["deep", "shallow"])
def test_the_bandpass_leaves_an_absorption_line_its_depth(seed):
    case = replace(ChangingCase.of("absorption", seed), antennas=32)
    assert case.share_kept(case.selfcal()) == pytest.approx(1, abs=0.05)


def test_the_brightest_source_keeps_a_deep_eclipse():
    case = ChangingCase.of("variable", 105)
    assert case.share_kept(case.selfcal()) == pytest.approx(1, abs=0.07)


def test_taking_out_a_light_curve_leaves_amplitudes_whose_mean_is_nothing():
    solutions = np.zeros((1, 4), chain_dtype(1))
    solutions["snr"], own = 10, np.array([0.03, -0.01, -0.01, -0.01])
    solutions["directions"][0, :, 0, 0] = own + 0.2
    take_out_light_curves(solutions, [True])
    assert solutions["directions"][0, :, 0, 0] == pytest.approx(own, abs=1e-6)


def test_a_line_near_the_end_of_the_band_is_not_taken_for_its_filter():
    dip = -0.1 * np.exp(-(((np.arange(48) - 4) / 1.5) ** 2) / 2)
    sky = Source(20, -30, 3), Source(-35, 12, 0.9), Source(5, 40, 0.4)
    shape = {"channels": 48, "band": (1.44e9, 1.45e9), "degrees": 15, "amplitude": 0.05}
    case = ChangingCase(1, sky, change=Change(0, "frequency", tuple(dip)), **shape)
    assert case.share_kept(case.selfcal()) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize(
    "seed",
    [210, 313, 323, 320],
    ids=["beside a brighter", "beside an extended", "flaring beside an extended", "trebling"],
)
def test_a_variable_source_keeps_its_changes_and_the_run_its_gains(seed):
    case = ChangingCase.of("variable", seed)
    run = case.selfcal()
    assert run.has_gains and case.noise_and_flux(run)[0] < 1.2
    assert case.share_kept(run) == pytest.approx(1, abs=0.07)


def test_a_ramp_is_given_back_before_the_cycles_end():
    case = ChangingCase.of("variable", 301)
    assert case.share_kept(case.selfcal()) == pytest.approx(1, abs=0.07)


def test_the_mean_of_a_flare_is_not_judged_to_be_lost():
    case = ChangingCase.of("variable", 401)
    run = case.selfcal()
    assert HAS_TRANSIENTS in run.history.warnings
    assert run.has_gains and case.noise_and_flux(run)[0] < 1.2


@pytest.mark.parametrize(("seed", "least"), [(2, 0.89), (401, 0.84)])
def test_a_faint_line_on_the_shared_ripple_of_few_antennas_keeps_most_of_its_depth(seed, least):
    case = ChangingCase.of("absorption", seed)
    assert least < case.share_kept(case.selfcal()) < 1.05


def test_without_a_ripple_a_faint_line_keeps_what_the_true_gains_keep():
    case = replace(ChangingCase.of("absorption", 401), antennas=128, dumps=2, ripple=0)
    assert case.share_kept(case.selfcal()) == pytest.approx(
        case.share_kept_by_true_gains(), abs=0.03
    )
