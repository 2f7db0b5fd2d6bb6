"""The joint fit that finds flares on few antennas, and the search for faint lines, on samples."""

from functools import cached_property

import numpy as np
import pytest

from skyfacet.science.calibration.samples import Samples, draw_sample
from skyfacet.science.calibration.sources.coarse_images import coarse_image
from skyfacet.science.calibration.sources.pursuit import Pursuit
from skyfacet.science.transients.faint_lines import find_faint_lines
from skyfacet.science.transients.points import fluxes_of
from skyfacet.science.transients.sparse_flares import find_sparse_flares
from tests.support.line_skies import LineSky


def sample_of(sky: LineSky) -> Samples:
    def drawn(chunk):
        def look_up(rows, channels):
            return chunk.visibilities[rows, channels], np.ones(len(rows), np.float32)

        return draw_sample(chunk.sampling, look_up, sky.image, 1)

    return np.concatenate([drawn(each) for each in sky._observation[1]])


def flares_in(sample: Samples, sky: LineSky):
    band = tuple(sky.frequencies[[0, -1]])
    return find_sparse_flares(Pursuit(sample, sky.image, band, coarse_image))[0]


def test_six_antennas_measure_a_flare_of_a_fortieth_of_its_source_through_wrong_gains():
    sky = LineSky(902456, flare=True, antennas=6, channels=8, host=0)

    [flare], truth = flares_in(sample_of(sky), sky), sky.targets["flare"].flux[:, 0]

    assert fluxes_of(flare, sky.times) == pytest.approx(truth, abs=0.15 * truth.max())


def test_a_flare_is_measured_through_a_wrong_bandpass():
    sky = LineSky(902450, flare=True, antennas=8, channels=8, host=3)
    sample, truth = sample_of(sky), sky.targets["flare"].flux[:, 0]
    bandpass = np.exp(np.random.default_rng(1).normal(size=(8, 8, 2)) @ [0.03, 0.05j])
    first, second = bandpass[
        sample["antennas"].T, sky.frequencies.searchsorted(sample["frequency"])
    ]
    sample["value"] *= first * second.conj()

    [flare] = flares_in(sample, sky)

    assert fluxes_of(flare, sky.times) == pytest.approx(truth, abs=0.1 * truth.max())


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/unfound-flares-lose-flux.md"
)
def test_few_antennas_find_a_flare_beside_sources_with_errors_of_their_own():
    sky = LineSky(902451, flare=True, directions=True, antennas=8, channels=8)

    assert flares_in(sample_of(sky), sky)


@pytest.mark.parametrize("trouble", ["fading", "all-gains", "one-antenna", "interference"])
def test_a_dump_in_other_trouble_has_no_flare(trouble):
    class Steady(LineSky):
        @cached_property
        def targets(self):
            return {}

        @cached_property
        def continuum(self):
            first, *rest = super().continuum
            fades = (np.arange(self.dumps) == 5) & (trouble == "fading")
            return [first._replace(flux=np.outer(1 - 0.2 * fades, first.flux)), *rest]

    sky = Steady(2, antennas=8, dumps=16, channels=4)
    sample, dice = sample_of(sky), np.random.default_rng(1)
    dump = sample["time"] == sky.times[5]
    own = dump & (sample["antennas"][:, 0] == 0)
    if trouble == "all-gains":
        sample["value"][dump] *= 1.3
    elif trouble == "one-antenna":
        sample["value"][own] *= 0.5j
    elif trouble == "interference":
        sample["value"][own] += 0.3 * np.exp(2j * np.pi * dice.random(own.sum()))

    assert not flares_in(sample, sky)


def test_the_channels_of_lines_are_found_and_few_others():
    sky = LineSky(3, antennas=20, dumps=12, channels=48, perfect=True)

    lines = find_faint_lines(sample_of(sky), sky.image)

    found = np.searchsorted(np.ravel(lines), sky.frequencies) % 2 == 1
    assert found.mean() < 0.45
    for each in sky.targets.values():
        assert each.flux[found].sum() / each.flux.sum() > 0.97


def test_noise_and_a_sloping_continuum_have_no_lines():
    sky = LineSky(3, antennas=20, dumps=12, channels=48)
    sample = sample_of(sky)
    noise = np.random.default_rng(1).normal(size=(len(sample), 2)) @ [1, 1j]
    sample["value"] = noise + np.interp(sample["frequency"], sky.frequencies[[0, -1]], [0, 5])

    assert not find_faint_lines(sample, sky.image)
