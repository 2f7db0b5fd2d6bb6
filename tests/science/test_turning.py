"""The fit of a shift of the sky to phases, beside the plain fit, for many kinds of error."""

from dataclasses import replace

import numpy as np
import pytest
import scipy

from skyfacet.api.schemas import RunOptions
from skyfacet.science.calibration.refinement.sky_shift import turning_refutes, turning_shift
from skyfacet.science.calibration.refinement.turning import likeliest_shift
from skyfacet.science.calibration.solving import antenna_sums
from tests.support.random_skies import Case

INTERVALS, ANTENNAS = SHAPE = 60, 20
GROUND = np.random.default_rng(0).normal(size=(ANTENNAS, 2)) @ [1, 1j]
GROUND -= GROUND.mean()


def places_over(hours: float) -> np.ndarray:
    turned = np.outer(np.exp(2j * np.pi * np.linspace(0, hours / 24, INTERVALS)), GROUND)
    return np.array([turned.real, turned.imag])


def errors(kind: str, dice: np.random.Generator) -> np.ndarray:
    white, steady = dice.normal(size=SHAPE), dice.normal(size=ANTENNAS)
    walk = dice.normal(size=SHAPE).cumsum(axis=0) / INTERVALS**0.5
    smooth = scipy.ndimage.gaussian_filter1d(dice.normal(size=(180, ANTENNAS)), 10, axis=0)
    tilts = np.outer(walk[:, 0], GROUND.real) + np.outer(walk[:, 1], GROUND.imag)
    return {
        "independent": white,
        "half steady": white + steady,
        "steady and drifting": steady + 0.3 * walk,
        "drifting": walk,
        "smooth": smooth[60:120],
        "steady and tilting": steady + 0.3 * tilts + 0.03 * white,
    }[kind]


def scatter_over_plain_fit(kind: str, hours: float, missing: float = 0.0) -> float:
    dice, places, ours, plain = np.random.default_rng(1), places_over(hours), [], []
    for _ in range(50):
        phases, used = errors(kind, dice), dice.random(SHAPE) >= missing
        ours.append(likeliest_shift(phases, 1.0 * used, places)[0])
        plain.append(np.linalg.lstsq(places[:, used].T, phases[used])[0])
    return float(np.linalg.norm(ours) / np.linalg.norm(plain))


@pytest.mark.parametrize("missing", [0, 0.3])
@pytest.mark.parametrize("kind", ["half steady", "steady and drifting"])
def test_a_long_track_tells_steady_errors_from_a_shift(kind, missing):
    assert scatter_over_plain_fit(kind, 9, missing) < 0.4


@pytest.mark.parametrize("hours", [0, 0.3, 2, 9])
@pytest.mark.parametrize("kind", ["independent", "drifting", "smooth", "steady and tilting"])
def test_it_is_about_as_good_as_the_plain_fit_where_turning_cannot_help(kind, hours):
    assert scatter_over_plain_fit(kind, hours) < 1.2


@pytest.mark.parametrize(
    ("radians", "moved"),
    [(0.005, False), (0.1, True), (0.5, False)],
    ids=["insignificant", "real", "of another source"],
)
def test_which_shifts_are_taken_out_of_phases_that_wrap(radians, moved):
    dice, patterns = np.random.default_rng(2), places_over(9)[..., None] * [1, 0, 0]
    phases = radians * patterns[0]
    phases[..., 0] += np.pi * (np.arange(ANTENNAS) == 0) + 0.2 * dice.normal(size=SHAPE)
    precisions = np.tile(1e4 * np.eye(3), (*SHAPE, 1, 1))
    found = turning_shift(np.angle(np.exp(1j * phases)), precisions, patterns)
    assert found.any() == moved
    assert (found - moved * radians * patterns[0])[..., 0].std() < 0.03


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("precision", [0, 1e4])
@pytest.mark.parametrize("intervals", [1, 2, INTERVALS])
def test_perfect_or_flagged_gains_move_nothing(intervals, precision):
    patterns = places_over(9)[:, :intervals, :, None] * [1, 0, 0]
    precisions = np.tile(precision * np.eye(3), (intervals, ANTENNAS, 1, 1))
    assert not turning_shift(0 * patterns[0], precisions, patterns).any()


def is_refuted(by_phases: float, by_delays: float, clocks: float) -> bool:
    """Let noisy phases and delays show these two shifts, beside errors of the clocks."""
    dice, patterns = np.random.default_rng(3), places_over(9)[..., None] * [1, 0.2, 0]
    phases = patterns[0] * [by_phases, by_delays, 0]
    phases += dice.normal(size=phases.shape) * [0.2, 0.001, 0]
    phases[..., 1] += clocks * dice.normal(size=ANTENNAS) + clocks * dice.normal(size=SHAPE)
    precisions = np.tile(1e4 * np.eye(3), (*SHAPE, 1, 1))
    return turning_refutes(by_delays * patterns[0], phases, precisions, patterns)


@pytest.mark.parametrize("radians", [0.1, 0.5])
def test_phases_refute_rough_delays_however_far_those_would_move_the_sky(radians):
    assert is_refuted(0, radians, clocks=0.1)
    assert not is_refuted(radians, radians, clocks=0.1)


def test_phases_do_not_refute_far_sharper_delays():
    assert not is_refuted(0.05, 0.1, clocks=0)


@pytest.mark.parametrize(
    ("centred", "clocks", "moved"), [(False, 1, False), (True, 1, True), (True, 1e-3, False)]
)
def test_only_a_sky_that_was_moved_and_that_no_delays_hold_follows_a_doubtful_shift(
    centred, clocks, moved
):
    dice, patterns = np.random.default_rng(4), places_over(0)[..., None] * [1, 0.01, 0]
    phases = dice.normal(size=(*SHAPE, 3)) * [0, clocks, 0]
    phases[..., 0] = 0.5 * dice.normal(size=ANTENNAS)
    for term in (0, 1):  # so that the errors hold no shift by chance
        design, values = patterns[..., term].reshape(2, -1).T, phases[..., term].ravel()
        phases[..., term] -= (design @ np.linalg.lstsq(design, values)[0]).reshape(SHAPE)
    precisions = np.tile(1e4 * np.eye(3), (*SHAPE, 1, 1))
    phases[..., 0] += 0.1 * patterns[0, ..., 0]
    assert turning_shift(phases, precisions, patterns, centred).any() == moved


def test_what_the_first_model_lacks_does_not_move_the_sky_of_an_east_west_array():
    case = Case.random(903497)
    assert case.errors(case.service.selfcal(**case.request)).position < 0.06  # or 0.10 to 0.16


def test_phases_that_are_out_by_chance_do_not_keep_the_sky_from_its_place():
    case = Case.random(881090)
    assert case.errors(case.service.selfcal(**case.request)).position < 0.07  # or 0.14


def test_steady_errors_in_a_narrow_band_do_not_move_the_sky():
    case = Case.random(33033)
    case = replace(case, sources=tuple(each for each in case.sources if each.dump is None))
    found = case.errors(case.service.selfcal(**case.request))
    assert found.position < 0.04 and found.image < 8  # the plain fit gives 0.10 and 21.6


def test_a_source_outside_does_not_pull_the_sky_back_from_its_place():
    case = Case.random(861059)
    assert case.errors(case.service.selfcal(**case.request)).image < 1.5  # or it swings, to 3.0


def test_a_table_of_several_blocks_places_the_sky_too(monkeypatch):
    monkeypatch.setattr(antenna_sums, "BLOCK_SOLUTIONS", 160)
    case = Case.random(883397)
    found = case.errors(case.service.selfcal(**case.request, options=RunOptions(facets=4)))
    assert found.position < 0.03 and found.image < 2  # or 0.06 and 3.4
