"""Flares of steady sources, whose own gains would otherwise take them."""

from functools import cached_property

import numpy as np
import pytest

from skyfacet.science.calibration import antenna_sums, samples
from skyfacet.science.calibration.directions import Transient
from skyfacet.science.calibration.selfcal import Strategy
from tests.support.line_skies import LineSky
from tests.support.random_skies import PIXEL


def flares_of(sky: LineSky, **request) -> list[Transient]:
    run = sky.service.selfcal(image=sky.image, **request)
    assert any(each.statistics.get("directions") for each in run.history.outcomes)
    return [e.source for e in run.history.outcomes[-1].result.read(sky.service.store).transients]


def assert_is_true(flare: Transient, sky: LineSky) -> None:
    truth = sky.targets["flare"]
    assert (-flare.l / PIXEL, flare.m / PIXEL) == pytest.approx((truth.x, truth.y), abs=0.5)
    assert flare.fluxes == pytest.approx(truth.flux[truth.flux > 0], abs=0.12 * truth.flux.max())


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
