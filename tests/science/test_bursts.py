"""Whole runs whose bursts of one dump may be flares or transmitters."""

from dataclasses import replace

import pytest

from skyfacet.workflows.selfcal import comparison
from tests.science.test_no_harm import open_bug
from tests.support.changing_skies import ChangingCase, Transmitter
from tests.support.random_skies import Source

FAINT_SKY = Source(20, -30, 0.1), Source(-35, 12, 0.04)


def with_burst(case: ChangingCase, signal: str, sigmas: float) -> ChangingCase:
    burst = Transmitter(signal, sigmas, range(21, 22), range(8))
    return replace(case, dumps=24, transmitters=(burst,))


def test_an_undecided_transmitter_costs_neither_the_gains_nor_a_true_flare():
    sky = *FAINT_SKY, Source(-20, -30, 0.1, dump=1)
    case = with_burst(ChangingCase(0, sky, "cored", 14, degrees=15), "nearby", 345)
    run = case.selfcal()
    assert run.has_gains and case.noise_and_flux(run)[0] < 1.2
    assert run.image[34, 44] == pytest.approx(0.1, rel=0.05)
    assert comparison.FLARE_IN_DOUBT not in run.history.warnings


def test_the_survey_takes_no_transmitter_for_a_flare_beside_a_faint_sky():
    sky = *FAINT_SKY, Source(-20, -30, 0.25, dump=11)
    case = with_burst(ChangingCase(10, sky, "cored", 14, degrees=4), "wandering", 123)
    run = case.selfcal()
    assert case.noise_and_flux(run)[0] < 1.2
    assert run.image[34, 44] == pytest.approx(0.25, rel=0.05)


def test_a_transmitter_whose_phases_fit_a_place_by_chance_does_bounded_harm():
    """A limit, in docs/limits.md. It leaves 79 times the noise."""
    sky = *FAINT_SKY, Source(-20, -30, 0.1, 3.5, dump=11)
    case = with_burst(ChangingCase(45, sky, "compact", 16, degrees=4), "wandering", 201)
    assert case.noise_and_flux(case.selfcal())[0] < 90


@pytest.fixture(scope="module")
def with_very_bad_gains():
    sky = *FAINT_SKY, Source(-20, -30, 0.25, 3.5, dump=11)
    return ChangingCase(4009, sky, "compact", 8, 24, degrees=45).selfcal()


@open_bug("flare-is-deleted-as-interference")
def test_a_flare_with_very_bad_gains_in_a_faint_field_stays_in_the_image(with_very_bad_gains):
    assert with_very_bad_gains.image[34, 44] > 0.05


def test_such_a_flare_is_not_left_out_in_silence(with_very_bad_gains):
    run = with_very_bad_gains
    assert run.image[34, 44] > 0.05 or comparison.BURST_LEFT_OUT in run.history.warnings
