"""Whole self-calibrations of skies that change, and of skies with transmitters."""

import pytest

from tests.support.changing_skies import ChangingCase


@pytest.mark.parametrize("seed", [6, 7, 14], ids=["one channel", "one dump", "on the ground"])
def test_a_transmitter_stays_out_of_the_image(seed):
    case = ChangingCase.of("transmitter", seed)
    noise, flux = case.noise_and_flux(case.selfcal())
    assert noise < 1.1 and flux < 0.01


def test_a_flare_stays_in_the_image_while_a_transmitter_stays_out():
    case = ChangingCase.of("beside", 7)
    noise, flux = case.noise_and_flux(case.selfcal())
    assert noise < 1.2 and flux < 0.01
