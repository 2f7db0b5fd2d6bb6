"""Few antennas: a very short baseline, faint interference, and a limit on the baselines' length."""

from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

from skyfacet.science.calibration.refinement import sky_shift
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.science.weighting import NATURAL
from tests.support.random_skies import Case


@pytest.mark.parametrize("multiscale", [False, True])
@pytest.mark.parametrize("terms", [1, None], ids=["one band", "joined"])
def test_cleaning_converges_though_a_baseline_does_not_resolve_the_image(terms, multiscale):
    case = replace(Case.random(907026), interference=0)
    cleaning = replace(FINAL_CLEANING, spectral_terms=terms, multiscale=multiscale)
    assert case.errors(case.service.clean(**case.request, cleaning=cleaning)).image < 2


@pytest.mark.parametrize(
    "case",
    [Case.random(907026), replace(Case.random(908400), interference=10)],
    ids=["a very short baseline", "slight false gains"],
)
def test_faint_interference_leads_to_no_harm(case):
    assert not case.trial(case.service.selfcal(**case.request)).harms


def test_a_limit_on_baselines_does_not_move_the_antennas(monkeypatch):
    case, places = replace(Case.random(907248), dumps=30), sky_shift.antenna_places
    stop = Mock(side_effect=InterruptedError)

    def first_places(weighting):
        with pytest.raises(InterruptedError):
            case.service.selfcal(**case.request | {"weighting": weighting})
        return places(*stop.call_args.args)

    monkeypatch.setattr(sky_shift, "antenna_places", stop)
    limited, whole = first_places(case.weighting), first_places(NATURAL)
    assert np.median(np.abs(limited - whole)) < 1e-4 * whole.std()


FAR = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/four-baselines-get-no-gains.md"
)


@pytest.mark.parametrize("most", [13, pytest.param(2.2, marks=FAR)])
def test_antennas_with_two_or_three_baselines_keep_their_gains(most):
    """Cleaning alone has 18.5 sigmas, and the true gains 1.48."""
    case = Case.random(907248)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and case.errors(run).image < most


def test_nor_does_interference_lead_to_harm():
    case = replace(Case.random(908400), interference=10)
    run = case.service.selfcal(**case.request)
    assert not case.trial(run).harms
