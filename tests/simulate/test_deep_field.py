"""The realistic presets hold the effects that they claim, and the judge of images can fail."""

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data.sky import SPEED_OF_LIGHT, Beam
from skyfacet.errors import BadInputError
from skyfacet.formats.ms import write_simulation
from skyfacet.formats.recordings import open_chunked_file
from skyfacet.science.weighting import NATURAL
from skyfacet.simulate import Simulation
from tests.support.true_sky import FlatSky, TrueSky
from tests.support.weighted import blocks_of

SMALL = {"antennas": 16, "dumps": 8, "channels": 40, "size": 256, "sources": 30}
QUIET = SMALL | {"noise": 0, "flagged": 0, "interference": 0, "feed_phase": 0}


def samples(simulation):
    return np.concatenate([dump.visibilities for dump in simulation.dumps()])


def test_visibilities_are_the_sum_of_the_spectra_times_the_true_gains():
    simulation = Simulation("stations", 1, **QUIET, ionosphere=0, extended=0, diffuse=0)
    sources, frequencies, image = simulation.field.sources, simulation.frequencies, simulation.image
    l, m = (128 - sources["x"]) * image.pixel, (sources["y"] - 128) * image.pixel
    directions = np.stack([l, m, np.sqrt(1 - l**2 - m**2) - 1]) / SPEED_OF_LIGHT
    for dump, gains in zip(simulation.dumps(), simulation.gains(), strict=True):
        phasors = np.exp(2j * np.pi * (dump.uvw @ directions)[:, None] * frequencies[:, None])
        expected = (phasors * simulation.field.spectra(frequencies)).sum(axis=2)
        expected *= gains.T[dump.antenna1] * gains.T[dump.antenna2].conj()
        assert reference.error(dump.visibilities, expected) < 2e-5


def test_the_ionosphere_has_the_stated_strength_and_closes_on_one_source():
    alone = QUIET | {"sources": 0, "extended": 0, "diffuse": 0, "outside": 0, "bright": 1}
    still, moving = (
        Simulation("stations", 2, **alone, dead=0, ionosphere=degrees) for degrees in (0, 10)
    )
    phases = np.angle(samples(moving) / samples(still))
    assert 1 < np.degrees(phases.std()) < 60
    assert np.allclose(phases * still.frequencies, phases[:, :1] * still.frequencies[0], atol=2e4)
    assert np.allclose(phases[0] + phases[15], phases[1], atol=1e-4)  # antennas 0, 1 and 2


def test_a_test_pattern_has_the_same_sky_behind_an_ionosphere():
    alone = {"antennas": 16, "channels": 256, "dumps": 2, "size": 256, "sources": 1}
    still, moving = (Simulation("karoo", 2, **alone, flagged=0, ionosphere=e) for e in (0, 10))
    ratios = samples(moving) / samples(still)
    dispersions = np.angle(ratios) * still.frequencies / still.preset.frequency
    assert np.allclose(np.abs(ratios), 1, atol=1e-5) and 1 < np.degrees(dispersions.std()) < 60
    assert np.allclose(dispersions, dispersions[:, :1], rtol=3e-3, atol=1e-5)
    assert np.allclose(ratios[0] * ratios[15], ratios[1], atol=1e-4)  # antennas 0, 1 and 2


def test_interference_is_not_flagged_and_a_dead_antenna_sees_nothing():
    options = SMALL | {"flagged": 0, "dumps": 60}
    clean, spoilt = (Simulation("dishes", 3, **options, interference=each) for each in (0, 0.02))
    assert np.mean(samples(clean) != samples(spoilt)) == pytest.approx(0.02, rel=0.3)
    dump = next(clean.dumps())
    dead = np.isin([dump.antenna1, dump.antenna2], clean.dead_antennas).any(axis=0)
    assert dump.weights.all() and dump.visibilities[dead].real.std() == pytest.approx(0.1, rel=0.2)


def test_unequal_windows_and_circular_feeds_survive_a_measurement_set(tmp_path):
    simulation = Simulation("stations", 4, **SMALL, circular=1)
    write_simulation(simulation, tmp_path / "a.ms")
    contents = open_chunked_file(tmp_path / "a.ms").description.contents
    assert len({len(window.frequencies) for window in contents.windows}) == 3
    assert contents.windows == simulation.windows and contents.dish == 35
    assert np.ptp(np.diff(contents.dumps)) > simulation.interval


def test_the_true_fluxes_are_those_that_the_visibilities_hold():
    options = {"antennas": 40, "dumps": 24, "channels": 8, "size": 128, "sources": 0, "noise": 1e-6}
    options |= {"bright": 2, "extended": 0, "diffuse": 0, "dynamic_range": 1e6, "flagged": 0}
    simulation = Simulation("faint", 5, **options)
    truth, pixel = TrueSky(simulation, NATURAL), simulation.image.pixel
    for source, flux in zip(truth.sources, truth.fluxes, strict=True):
        parts = [
            reference.direct_invert(*block, 128, pixel, [source["y"]], [source["x"]])
            * block[3].sum()
            for block in blocks_of(simulation)
        ]
        weight = sum(block[3].sum() for block in blocks_of(simulation))
        assert sum(parts)[0] / weight == pytest.approx(flux, rel=0.1)


@pytest.mark.parametrize(
    ("spoil", "missed"),
    [
        (lambda sky, noise: sky + noise, []),
        (lambda sky, noise: 1.02 * sky + noise, []),
        (lambda sky, noise: 1.05 * sky + noise, ["error", "artefact", "bright_flux"]),
        (lambda sky, noise: sky + 1.3 * noise, ["error"]),
        (lambda sky, noise: sky, ["too little noise"]),
        (lambda sky, noise: np.roll(sky, 2, axis=0) + noise, ["position"]),
    ],
)
def test_the_judge_finds_each_kind_of_fault(spoil, missed):
    simulation = Simulation("dishes", 6, **SMALL | {"sources": 200})
    truth, pixel = TrueSky(simulation, NATURAL), simulation.image.pixel
    beam = Beam(5 * pixel, 4 * pixel, 0.5)
    noise = truth.thermal * np.random.default_rng(0).standard_normal((256, 256))
    assert truth.judge(spoil(truth.image(beam), noise), beam).misses == missed


def test_the_judge_lets_each_point_be_refracted_only_if_it_is_told_to():
    simulation = Simulation("karoo", 1, antennas=16, channels=8, size=256, sources=20)
    sky, beam = FlatSky(simulation, 1e-4), Beam(*[3 * simulation.image.pixel] * 2, 0)
    shifts = np.random.default_rng(0).normal(0, 0.2, (20, 2))
    image = sky.image(beam, shifts) + np.random.default_rng(1).normal(0, 1e-4, (256, 256))
    assert "artefact" in sky.judge(image, beam).misses
    assert not sky.judge(image, beam, refracted=True).misses
    assert sky.judge(0.9 * image, beam, refracted=True).bright_flux == pytest.approx(-0.1, abs=0.01)


def test_the_test_pattern_refuses_the_options_of_a_deep_field():
    with pytest.raises(BadInputError, match="only for dishes"):
        Simulation("standin", 1, bright=1)


def test_only_a_smooth_ionosphere_does_little_but_move_a_source():
    def beyond_a_shift(kilometres):
        alone = QUIET | {"sources": 0, "extended": 0, "diffuse": 0, "outside": 0, "bright": 1}
        still, moving = (
            next(Simulation("dishes", 2, **alone, dead=0, **ionosphere).dumps())
            for ionosphere in ({"ionosphere": 0}, {"ionosphere_scale": kilometres})
        )
        phases = np.angle(moving.visibilities / still.visibilities)[:, 0]
        return np.linalg.lstsq(still.uvw[:, :2], phases)[1][0] / (phases @ phases)

    assert beyond_a_shift(0.5) > 10 * beyond_a_shift(50)
