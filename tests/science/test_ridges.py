"""Faint flares on east-west arrays, which a steady model would take, and jets like them."""

import math

import numpy as np
import pytest

from skyfacet.science.transients import sparse_flares
from skyfacet.workflows.selfcal.surveying import HAS_STRIP, HAS_TRANSIENTS
from tests.support.line_skies import LIMITS, LineSky
from tests.support.random_skies import PIXEL, Case, Source


def east_west(seed: int, **shape) -> LineSky:
    return LineSky(seed, flare=True, channels=8, east_west=True, **shape)


def with_jet(seed: int) -> Case:
    dice = np.random.default_rng(seed)
    angle, half = dice.uniform(-0.8, 0.8), int(dice.uniform(10, 50))
    flux = 10 ** dice.uniform(-0.7, 0.2) / 2 / half
    jet = (Source(k * math.sin(angle) - 15, k * math.cos(angle), flux) for k in range(-half, half))
    sources = Source(10, 5, 2), Source(-35, 30, 1), Source(40, -38, 0.5), *jet
    return Case(seed, sources, "east-west", int(dice.uniform(12, 32)), 24, 4, degrees=15)


@pytest.mark.parametrize(
    ("sky", "facets", "fits_jointly"),
    [
        pytest.param(east_west(901004), 4, False, id="found once the model has half of it"),
        pytest.param(east_west(901501), 1, False, id="across a bright source"),
        pytest.param(east_west(901025, host=1), 1, False, id="on a bright source"),
        pytest.param(east_west(901516, host=1), 1, True, id="taken by early gains"),
        pytest.param(east_west(901028, dumps=8), 1, True, id="an hour between dumps"),
    ],
)
def test_subtracting_the_model_leaves_a_flare_whole(sky, facets, fits_jointly, monkeypatch):
    if not fits_jointly:  # as in a sky with too many sources for it
        monkeypatch.setattr(sparse_flares, "_MOST_SOURCES", 0)

    run = sky.service.selfcal(image=sky.image, options={"facets": facets})

    assert abs(sky.error_of("flare", sky.service.residuals(run))) < LIMITS["flare"]
    assert_flare_is_placed(sky, run)


@pytest.fixture(scope="module")
def on_six_antennas():
    sky = east_west(905100, antennas=6, host=0)
    return sky, sky.service.selfcal(image=sky.image, options={"facets": 1})


def test_a_flare_is_found_on_six_antennas(on_six_antennas):
    assert_flare_is_placed(*on_six_antennas)


def test_a_flare_is_left_whole_on_six_antennas(on_six_antennas):
    sky, run = on_six_antennas
    assert abs(sky.error_of("flare", sky.service.residuals(run))) < LIMITS["flare"]


def assert_flare_is_placed(sky, run):
    [found] = run.history.outcomes[-1].result.read(sky.service.store).transients
    flare, truth = found.source, sky.targets["flare"]
    reach = flare.strip.ends[1] / PIXEL if flare.strip else 0.5
    assert math.dist((-flare.l / PIXEL, flare.m / PIXEL), truth[:2]) < reach


def test_one_flare_is_not_found_twice():
    sky = east_west(902441, host=2)

    run = sky.service.selfcal(image=sky.image)

    assert len(run.history.outcomes[-1].result.read(sky.service.store).transients) == 1


@pytest.mark.parametrize(
    "case",
    [with_jet(901104), with_jet(905217), Case.random(901104), Case.random(901228)],
    ids=["jet", "faint jet", "errors that later gains mend", "errors of five antennas"],
)
def test_steady_sky_is_not_left_as_a_flare(case):
    run = case.service.selfcal(**case.request)

    assert not {HAS_STRIP, HAS_TRANSIENTS} & set(run.history.warnings)
    assert case.errors(run).image < 2
