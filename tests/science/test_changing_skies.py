"""Whole self-calibrations of skies that change, and of skies with transmitters."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.science.calibration import antenna_sums
from tests.support.changing_skies import Change, ChangingCase
from tests.support.random_skies import Source


@pytest.mark.parametrize("seed", [6, 7, 14], ids=["one channel", "one dump", "on the ground"])
def test_a_transmitter_stays_out_of_the_image(seed):
    case = ChangingCase.of("transmitter", seed)
    noise, flux = case.noise_and_flux(case.selfcal())
    assert noise < 1.1 and flux < 0.01


def test_a_flare_stays_in_the_image_while_a_transmitter_stays_out():
    case = ChangingCase.of("beside", 7)
    noise, flux = case.noise_and_flux(case.selfcal())
    assert noise < 1.2 and flux < 0.01


@pytest.mark.parametrize("seed", [10, 12, 3], ids=["flickering", "slow", "eclipsed"])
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/bandpass-fills-an-absorption-line.md"
)
def test_a_line_on_a_fainter_source_keeps_its_depth():
    case = ChangingCase.of("absorption", 15)
    assert case.share_kept(case.selfcal()) == pytest.approx(1, abs=0.05)
