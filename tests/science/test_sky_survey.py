"""The survey for sources outside the image, lines and flares, and the runs that it guides."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.operations import SkySurvey
from skyfacet.operations.base import Input
from skyfacet.science.calibration.gains.directions import SurveyedSky
from tests.science.test_no_harm import BRIGHT, FAINT
from tests.support.random_skies import PIXEL, Case, Source

REGULAR = {"layout": "east-west", "antennas": 14, "dumps": 10, "channels": 4}


def surveyed(case: Case) -> SurveyedSky:
    steps = case.service.unfinished(("model-1-1", "survey-gains"), **case.request).steps
    [dirty] = (each for each in steps if each.name == "dirty")
    return Input(None, dirty.manifest).read(case.service.store).surveyed


def places(sources) -> np.ndarray:
    return np.array([(-each.l, each.m) for each in sources]) / PIXEL


@pytest.mark.parametrize("seed", [820061, 832289, 834023])
def test_a_flare_that_outshines_the_sky_is_not_put_on_a_sidelobe(seed):
    case = replace(Case.random(seed), degrees=30.0)
    [true] = (each[:2] for each in case.sources if each.dump is not None)
    found = [each for each in surveyed(case).transients if each.axis == "time"]
    assert places(found) == pytest.approx(np.array([true]), abs=0.7)


@pytest.mark.parametrize("place", [(64.5, 20), (120, -90), (-70, -480)])
@pytest.mark.parametrize("array", [{}, REGULAR], ids=["compact", "grating lobes"])
def test_a_source_outside_is_found_once_and_none_of_its_aliases(place, array):
    sky = surveyed(Case(1, (*BRIGHT, Source(*place, 8)), degrees=20, **array))
    assert places(sky.outside) == pytest.approx(np.array([place]), abs=0.3)
    assert not sky.transients


@pytest.mark.parametrize(
    "changes",
    [{}, REGULAR, {"interference": 100}, {"sources": (*BRIGHT, Source(5, 9, 10, 12)), **REGULAR}],
    ids=["compact", "grating lobes", "interference", "diffuse"],
)
def test_nothing_is_found_in_a_steady_sky_within_the_image(changes):
    sky = surveyed(replace(Case(2, BRIGHT, degrees=30, amplitude=0.1), **changes))
    assert not sky.outside and not sky.transients


@pytest.mark.parametrize("place", [(63.1, 20), (5, -64.2), (62.5, -20), (-63.8, 63)])
def test_a_point_that_is_surely_off_the_last_pixels_counts_as_outside(place):
    sky = surveyed(Case(1, (*FAINT, Source(*place, 8))))
    assert places(sky.outside) == pytest.approx(np.array([place]), abs=0.01)


@pytest.mark.parametrize("degrees", [0, 3, 10])
def test_points_on_the_last_pixels_stay_inside_wherever_errors_seem_to_put_them(degrees):
    sky = Source(63, 63, 8), Source(-64, -64, 6), Source(63, -64, 5), Source(20.5, 63, 4)
    assert not surveyed(Case(1, (*FAINT, *sky), degrees=degrees, steady=0.5)).outside


def test_a_resolved_source_between_the_last_pixels_is_left_to_the_model():
    assert not surveyed(Case(1, (*FAINT, Source(62.5, -20, 8, width=1)))).outside


def test_a_jet_that_an_east_west_array_sees_only_briefly_is_no_flare():
    jet = (Source(5 + t * np.cos(1), -8 + t * np.sin(1), 20 / 41) for t in np.linspace(-40, 40, 41))
    array = {"layout": "east-west", "antennas": 12, "dumps": 48, "hours": 12, "channels": 4}
    assert not surveyed(Case(3, (*BRIGHT, *jet), degrees=15, **array)).transients
    assert surveyed(Case(3, (*BRIGHT, Source(5, -8, 0.5, dump=9)), degrees=15, **array)).transients


def test_the_speckles_of_random_phases_are_no_sources():
    assert not surveyed(Case(13, (*BRIGHT, Source(300, 170, 40)), antennas=24, degrees=150)).outside


@pytest.mark.parametrize(("when", "axis"), [({"channel": 9}, "frequency"), ({"dump": 9}, "time")])
def test_a_line_or_a_flare_is_found_with_its_flux(when, axis):
    sky = surveyed(Case(3, (*FAINT, Source(20, 10, 0.3, **when)), channels=16, interference=30))
    [found] = sky.transients
    assert found.axis == axis and found.fluxes == pytest.approx([16 * 0.3], rel=0.02)
    assert places([found]) == pytest.approx(np.array([(20, 10)]), abs=0.05) and not sky.outside


def test_a_flare_is_not_put_on_a_sidelobe_that_errors_have_raised_above_it():
    brightest = max(surveyed(Case.random(33033)).transients, key=lambda each: each.fluxes)
    assert places([brightest]) == pytest.approx(np.array([(24, -35.2)]), abs=1)  # a beam is 5


@pytest.mark.parametrize("missing", [0, 0.1])
def test_a_flare_is_found_that_shows_only_without_the_steady_sky(missing):
    [found] = surveyed(replace(Case.random(60005), missing=missing)).transients
    assert found.fluxes == pytest.approx([0.56], rel=0.15)


def test_what_errors_scatter_in_one_dump_is_no_faint_flare():
    assert not surveyed(Case.random(820007)).transients


def test_a_survey_goes_on_from_its_checkpoints():
    case = Case(1, (*BRIGHT, Source(120, -90, 8)))
    sky, service = surveyed(case), case.service
    survey = SkySurvey(solver=service.workflow(**case.request).stages[0].solver)
    assert service.run(survey, restarts=True).read(service.store).surveyed == sky


@pytest.mark.parametrize("degrees", [0, 30])
def test_beside_a_far_source_the_image_reaches_the_noise(degrees):
    case = Case(13, (*FAINT, Source(300, 170, 5)), degrees=degrees)
    assert case.errors(case.service.selfcal(**case.request)).image < 1.2


def test_a_source_that_is_subtracted_on_the_edge_is_restored():
    case = Case(4, (*FAINT, Source(63.6, 20, 2)))
    run = case.service.selfcal(**case.request)
    assert run.image[84, 127] > 1.8 and case.errors(run).image < 1.3


def test_gains_are_solved_with_a_line_in_the_model():
    case = Case.random(700015)
    run = case.service.selfcal(**case.request)
    assert case.trial(run).is_near and "spectral line" in run.history.warnings[0]


def test_a_flare_that_the_survey_found_is_not_rejected_as_outliers():
    case = Case.random(810006)
    assert not case.trial(case.service.selfcal(**case.request)).harms
