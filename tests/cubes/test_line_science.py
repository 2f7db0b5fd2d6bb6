"""A self-calibration and one more command, held to the aims for lines and flares."""

from functools import cached_property

import numpy as np
import pytest

from benchmarks.line_science import misses, trial
from skyfacet.science.calibration import samples
from tests.support.line_skies import LIMITS, LineSky


@pytest.mark.parametrize(
    "sky",
    [
        LineSky(11, dumps=12, channels=40),
        LineSky(12, flare=True, dumps=16, channels=8),
        LineSky(1, flare=True, channels=8, host=3),
    ],
    ids=["named-lines", "faint-flare", "flaring-star"],
)
def test_planes_reach_the_noise_and_keep_their_fluxes(client, sky):
    found = dict(trial(client, sky, named=not sky.flare, cleaning=None))

    assert {"dirty", "dynspec"} <= found.keys()
    assert not any(map(misses, found.values())), found


@pytest.mark.parametrize("sample", [samples.SAMPLES, 64])
def test_a_line_that_is_neither_named_nor_fitted_keeps_its_flux(sample, monkeypatch):
    monkeypatch.setattr(samples, "SAMPLES", sample)  # a small one imitates large data
    sky = LineSky(11, antennas=20, dumps=12, channels=24)

    residuals = sky.service.residuals(sky.service.selfcal(image=sky.image))

    assert abs(sky.error_of("galaxy", residuals)) < LIMITS["galaxy"]


class FaintLines(LineSky):
    @cached_property
    def targets(self):
        return {name: each._replace(flux=each.flux / 5) for name, each in super().targets.items()}


def test_a_line_that_hardly_raises_its_channels_power_loses_little_in_large_data(monkeypatch):
    """A limit, in docs/limits.md. It loses 5.5%."""
    monkeypatch.setattr(samples, "SAMPLES", 64)
    sky = FaintLines(11, antennas=32, dumps=12, channels=24)

    residuals = sky.service.residuals(sky.service.selfcal(image=sky.image))

    assert abs(sky.error_of("galaxy", residuals)) < 0.07


class NoisyChannels(LineSky):
    """It has no line, and three channels whose weights are too high."""

    @cached_property
    def targets(self):
        return {}

    @cached_property
    def _noise(self):
        return super()._noise * np.where(abs(np.arange(self.channels) - 7) < 2, 1.2, 1)


def test_noisy_channels_are_imaged_and_not_taken_for_a_line(monkeypatch):
    monkeypatch.setattr(samples, "SAMPLES", 64)
    sky = NoisyChannels(3, antennas=20, dumps=12, channels=24)

    history = sky.service.selfcal(image=sky.image).history

    assert history.has("residual-suspects") and not history.has("psf-continuum")


def test_cubes_and_spectra_subtract_a_continuum_that_lacks_unnamed_lines(client):
    found = dict(trial(client, LineSky(11, dumps=12, channels=40), named=False, cleaning=None))

    assert not any(map(misses, found.values())), found


class TwoFlares(LineSky):
    """It also has a flare that the first survey finds, at another time and place."""

    @cached_property
    def targets(self):
        faint = super().targets["flare"]
        lit = np.roll(faint.flux == faint.flux.max(), self.dumps // 2)
        x, y = self._places[11]
        bright = faint._replace(x=x, y=y, flux=3 * self.continuum[0].flux.max() * lit)
        return {"flare": faint, "bright": bright}


def test_a_faint_flare_keeps_its_flux_beside_a_bright_one(client):
    sky = TwoFlares(1, flare=True, channels=8)

    _, errors = next(trial(client, sky, named=False, cleaning=None))

    assert max(abs(errors["flare"]), abs(errors["bright"])) < LIMITS["flare"]


def test_a_faint_flare_keeps_its_flux_on_an_east_west_array(client):
    sky = LineSky(901030, flare=True, channels=8, east_west=True)

    _, errors = next(trial(client, sky, named=False, cleaning=None))

    assert abs(errors["flare"]) < LIMITS["flare"]
