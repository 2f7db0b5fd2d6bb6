"""Faint flares, which gains would otherwise take, and most of all on a steady source."""

from dataclasses import replace
from functools import cached_property

import numpy as np
import pytest

from skyfacet.errors import BadInputError
from skyfacet.science.calibration import samples
from skyfacet.science.calibration.gains.directions import Transient
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.science.calibration.solving import antenna_sums
from skyfacet.science.transients import sparse_flares
from skyfacet.science.transients.points import fluxes_of
from tests.support.line_skies import LIMITS, LineSky
from tests.support.random_skies import PIXEL


@pytest.fixture
def crowded(monkeypatch):
    """Leave flares to the solves, as a sky with too many sources for the survey's fit does."""
    monkeypatch.setattr(sparse_flares, "_MOST_SOURCES", 0)


def flares_of(sky: LineSky, **request) -> list[Transient]:
    run = sky.service.selfcal(image=sky.image, **request)
    assert any(each.statistics.get("directions") for each in run.history.outcomes)
    return [e.source for e in run.history.outcomes[-1].result.read(sky.service.store).transients]


def assert_is_true(flare: Transient, sky: LineSky) -> None:
    truth = sky.targets["flare"]
    assert (-flare.l / PIXEL, flare.m / PIXEL) == pytest.approx((truth.x, truth.y), abs=0.5)
    assert abs(fluxes_of(flare, sky.times) - truth.flux[:, 0]).max() < 0.12 * truth.flux.max()


def error_of_flux(sky: LineSky, **request) -> float:
    run = sky.service.selfcal(image=sky.image, **request)
    return abs(sky.error_of("flare", sky.service.residuals(run)))


def test_a_flare_is_measured_in_data_whose_sample_is_too_small_to_show_it(monkeypatch):
    monkeypatch.setattr(samples, "SAMPLES", 64)
    monkeypatch.setattr(antenna_sums, "BLOCK_SOLUTIONS", 32 * 16)
    sky = LineSky(4, flare=True, dumps=32, channels=4, host=2)

    [flare] = flares_of(sky, options={"facets": 4})

    assert_is_true(flare, sky)


def test_a_flare_is_given_to_the_right_one_of_two_sources_that_share_their_gains():
    sky = LineSky(1, flare=True, channels=8, host=0)

    [flare] = flares_of(sky)

    assert_is_true(flare, sky)


def test_a_flare_is_found_on_a_brighter_source_that_has_no_gains_of_its_own():
    sky = LineSky(1, flare=True, channels=8, host=3)

    [flare] = flares_of(sky, strategy=Strategy(directions=2))

    assert_is_true(flare, sky)


def test_an_east_west_array_gives_a_flare_to_the_right_source(crowded):
    sky = LineSky(895220, flare=True, channels=8, host=2, east_west=True)

    [flare], truth = flares_of(sky), sky.targets["flare"]

    assert (-flare.l / PIXEL, flare.m / PIXEL) == pytest.approx((truth.x, truth.y), abs=3)


def test_neighbours_in_a_fan_beam_get_no_false_flare():
    assert len(flares_of(LineSky(901027, flare=True, channels=8, east_west=True))) == 1


def test_the_common_gains_give_back_a_flare_of_the_brightest_source():
    sky = LineSky(4, flare=True, channels=8, host=0)

    assert error_of_flux(sky, strategy=Strategy(directions=0)) < 0.04


class Faint(LineSky):
    """A flare of 0.02 Jy."""

    @cached_property
    def targets(self):
        flare = super().targets["flare"]
        return {"flare": flare._replace(flux=0.02 * flare.flux / flare.flux.max())}


@pytest.mark.parametrize("seed", [61843011, 61843017], ids=["its wings", "all of it"])
def test_the_antennas_own_errors_hide_nothing_of_a_faint_flare(crowded, seed):
    """Each lost a fifth, when the other sources had the gains' mean as the rest of the sky does."""
    assert error_of_flux(Faint(seed, flare=True, channels=8, host=0)) < LIMITS["flare"]


class PartlyFlagged(Faint):
    """During the flare, three antennas are flagged."""

    @cached_property
    def _observation(self):
        new, chunks = super()._observation
        lit = self.times[self.targets["flare"].flux[:, 0] > 0]
        for each in chunks:
            rows = each.sampling
            is_flagged = np.isin(rows.times, lit) & (rows.antennas < 3).any(axis=1)
            each.weights[is_flagged] = 0
        return new, chunks


def test_flagged_antennas_are_not_taken_for_interference_that_hides_a_flare(crowded):
    sky = PartlyFlagged(8104, flare=True, channels=8, host=0)

    assert error_of_flux(sky) < LIMITS["flare"]  # and 0.12 if the flare is missed


class ThinlyFlagged(PartlyFlagged):
    """During the flare, 7% of the other samples are flagged too."""

    @cached_property
    def _observation(self):
        new, chunks = super()._observation
        lit, dice = self.times[self.targets["flare"].flux[:, 0] > 0], np.random.default_rng(0)

        def flagged(chunk):
            is_lit = np.isin(chunk.sampling.times, lit)[:, None]
            is_flagged = is_lit & (dice.random(chunk.sampling.shape) < 0.07)
            return replace(chunk, weights=chunk.weights * ~is_flagged)

        return new, list(map(flagged, chunks))


def test_nor_are_a_few_more_flagged_samples(crowded):
    sky = ThinlyFlagged(9201, flare=True, channels=8, host=0)

    assert error_of_flux(sky) < LIMITS["flare"]


def test_a_flare_is_measured_again_as_few_gains_give_it_back(crowded):
    assert error_of_flux(LineSky(11, flare=True, antennas=14, channels=8)) < LIMITS["flare"]


def test_a_flare_gains_the_faint_dumps_that_its_first_measure_lacked(crowded):
    assert error_of_flux(LineSky(902007, flare=True, antennas=14, channels=8)) < 0.04


def test_a_small_sample_shows_a_flare_by_the_channels_beside_its_own(monkeypatch):
    monkeypatch.setattr(samples, "SAMPLES", 4096)

    assert error_of_flux(LineSky(1, flare=True, channels=64)) < 0.04


@pytest.mark.parametrize(
    ("seed", "host", "antennas"),
    [(902451, None, 8), (902373, 1, 14)],
)
def test_a_flare_keeps_its_flux_on_few_antennas(seed, host, antennas):
    sky = LineSky(seed, flare=True, antennas=antennas, channels=8, host=host)

    assert error_of_flux(sky) < LIMITS["flare"]


def test_a_flare_keeps_its_flux_beside_sources_with_errors_of_their_own():
    sky = LineSky(902427, flare=True, directions=True, channels=8, host=0)

    assert error_of_flux(sky) < LIMITS["flare"]


def test_a_flare_that_the_sample_all_but_misses_keeps_most_of_its_flux(monkeypatch):
    """A limit, in docs/limits.md. It loses 23%."""
    monkeypatch.setattr(samples, "SAMPLES", 256)

    assert error_of_flux(LineSky(1, flare=True, channels=4)) < 0.27


@pytest.mark.parametrize(("sources", "factor"), [(10, 1.3), (1, 0.8)], ids=["all-gains", "fading"])
def test_other_changes_of_brightness_are_no_flares(sources, factor):
    class Changing(LineSky):
        @cached_property
        def targets(self):
            return {}

        @cached_property
        def continuum(self):
            blobs, curve = super().continuum, np.where(np.arange(self.dumps) == 5, factor, 1)
            changed = [each._replace(flux=np.outer(curve, each.flux)) for each in blobs[:sources]]
            return changed + blobs[sources:]

    assert not flares_of(Changing(2, flare=True, dumps=16, channels=4))


class WideBandSky(LineSky):
    frequencies = np.linspace(1e9, 1.42e9, 128)  # which can be thinned


@pytest.mark.parametrize(("seed", "host"), [(906002, None), (906000, 0)])
def test_a_flare_keeps_its_flux_under_the_least_limit_on_reads(seed, host):
    sky = WideBandSky(seed, flare=True, channels=128, antennas=24, dumps=16, host=host)
    with pytest.raises(BadInputError, match=r"give --max-reads 6\.3 or more"):
        sky.service.workflow(image=sky.image, strategy=Strategy(max_reads=6))
    run = sky.service.selfcal(image=sky.image, strategy=Strategy(max_reads=6.3))
    assert run.reads <= 6.3
    assert abs(sky.error_of("flare", sky.service.residuals(run))) < LIMITS["flare"]


def test_a_run_says_if_its_limit_left_no_reads_to_seek_a_flare(monkeypatch):
    monkeypatch.setattr("skyfacet.admission.workflows.selfcal.least_reads", lambda _: 0)
    sky = WideBandSky(906002, flare=True, channels=128, antennas=24, dumps=16)
    run = sky.service.selfcal(image=sky.image, strategy=Strategy(max_reads=3))
    assert run.reads <= 3 and any("may have a faint flare" in e for e in run.history.warnings)


def test_the_final_model_keeps_no_part_of_a_faint_flare():
    assert error_of_flux(LineSky(2005, flare=True, channels=4)) < 0.02  # 0.032 in the cycles' model
