"""Self-calibration of sources that change amid other emission, and of steady ones like them."""

from dataclasses import replace

import numpy as np
import pytest

from tests.science.test_no_harm import open_bug
from tests.support.changing_skies import Change, ChangingCase
from tests.support.random_skies import Source


def core_in_a_halo(swing: float) -> ChangingCase:
    faint = Source(-33, 40, 0.1), Source(12, 47, 0.08), Source(3, -50, 0.05)
    change = Change(0, "time", tuple(swing * np.sin(np.linspace(0, 8, 12))))
    sky = Source(27.8, 6.6, 3), Source(27.7, 6.6, 6, 20), *faint
    return ChangingCase(1, sky, antennas=32, dumps=12, degrees=15, amplitude=0.05, change=change)


def test_the_core_of_a_halo_keeps_its_changes():
    case = core_in_a_halo(0.3)
    run = case.selfcal()
    assert run.has_gains and case.share_kept(run) == pytest.approx(1, abs=0.04)


def test_a_source_that_trebles_keeps_its_light_curve():
    case = ChangingCase.of("variable", 716)
    run = case.selfcal()
    assert case.share_kept(run) > 0.97 and case.noise_and_flux(run)[0] < 1.1


@open_bug("gains-flatten-a-variable-source")
def test_a_source_of_several_beams_keeps_its_changes():
    case = ChangingCase.of("variable", 2)
    first, second, *others = case.sources
    case = replace(case, sources=(first, second._replace(width=14), *others))
    assert case.share_kept(case.selfcal()) == pytest.approx(1, abs=0.07)


@open_bug("gains-flatten-a-variable-source")
def test_a_bright_ramp_is_given_back_by_the_model():
    case = ChangingCase.of("variable", 733)
    assert case.share_kept(case.selfcal()) == pytest.approx(1, abs=0.07)


def test_the_cycles_go_on_until_a_light_curve_is_measured():
    case = ChangingCase.of("variable", 608)
    run = case.selfcal()
    assert case.share_kept(run) > 0.97 and case.noise_and_flux(run)[0] < 1.1
