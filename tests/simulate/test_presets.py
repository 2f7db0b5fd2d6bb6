"""Each preset's stated figures, measured here from its rows rather than taken from `describe`."""

import math

import numpy as np
import pytest

from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.errors import BadInputError
from skyfacet.simulate import Simulation

SEEDS = [0, 1, 2**40 + 7]


def measure(simulation):
    """(density ratio, w depth, reach, max|w| / max|u|), which must bear out `describe`."""
    rng, tracks = np.random.default_rng(5), simulation.tracks
    uvw = tracks.uvw(rng.integers(tracks.rows, size=10**6))
    lengths = np.hypot(uvw[:, 0], uvw[:, 1])
    top = simulation.frequencies.max()
    radii = lengths * rng.choice(simulation.frequencies, len(uvw)) / (lengths.max() * top)
    ratio = np.mean(radii < 1 / 32) * 32**2 / (np.mean(radii > 0.5) / 0.75)
    # A sample misses the rare extremes of w, which come in the first and the last dump.
    first = np.arange(tracks.rows_per_dump)
    extremes = [uvw, tracks.uvw(first), tracks.uvw(tracks.rows - 1 - first)]
    u, _, w = np.abs(np.concatenate(extremes)).max(axis=0) * top / SPEED_OF_LIGHT
    field = simulation.image.size * simulation.image.pixel
    depth = w * (1 - math.sqrt(1 - field**2 / 2))
    reach = lengths.max() * top / SPEED_OF_LIGHT * 2 * simulation.image.pixel

    described = simulation.describe()
    assert described["density_ratio"] == pytest.approx(ratio, rel=0.12)
    assert described["w_depth"] == pytest.approx(depth, rel=0.005)
    assert described["reach"] == pytest.approx(reach, rel=0.02)
    return ratio, depth, reach, w / u


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    ("preset", "options", "size", "visibilities"),
    [
        ("standin", {}, 8192, 19900 * 1600 * 64),
        ("karoo", {"dumps": 1}, 65536, 1999000 * 16000),
        ("karoo", {"dumps": 1560}, 65536, 1999000 * 16000 * 1560),
        ("karoo", {"antennas": 100, "channels": 64, "dumps": 8, "size": 2048}, 2048, 4950 * 512),
    ],
)
def test_standin_and_karoo(preset, options, size, visibilities, seed):
    simulation = Simulation(preset, seed, **options)
    ratio, depth, reach, _ = measure(simulation)
    assert (simulation.image.size, simulation.visibilities) == (size, visibilities)
    assert 44 < ratio < 56
    assert depth >= (200 if size == 65536 else 30)
    assert 0.8 <= reach < 1
    assert np.ptp(simulation.frequencies) / simulation.frequencies.mean() >= 0.3
    assert simulation.interval * simulation.tracks.dumps == pytest.approx(4 * 3600)


@pytest.mark.parametrize("preset", ["karoo", "wedge"])
def test_the_true_run_has_a_weight_for_each_sample_and_a_tenth_flagged(preset):
    simulation = Simulation(preset, 1, dumps=2)
    weights = simulation.receivers.weights(np.arange(0, 40000, 7), slice(None))
    assert np.mean(weights == 0) == pytest.approx(0.1, abs=0.01)
    assert np.mean(weights[:, 1:] != weights[:, :-1]) > 0.8
    assert 0 < np.mean(~weights.any(axis=0)) < 0.05
    assert 0 < np.mean(~weights.any(axis=1)) < 0.05


@pytest.mark.parametrize("options", [{}, {"size": 2048}])
@pytest.mark.parametrize("seed", SEEDS[1:])
def test_wedge(seed, options):
    simulation, karoo = Simulation("wedge", seed, **options), Simulation("karoo", seed, dumps=1)
    size, field = simulation.image.size, simulation.image.size * simulation.image.pixel
    u, v, w = simulation.tracks.uvw(np.arange(simulation.tracks.rows)).T
    share = np.ptp(np.arctan(v / u)) / np.pi
    assert share < 0.013
    assert simulation.visibilities / share / size**2 == pytest.approx(11600, rel=0.2)
    top = simulation.frequencies.max() / SPEED_OF_LIGHT
    assert np.abs(w).max() * top * (1 - math.sqrt(1 - field**2 / 2)) >= 30
    assert 0.8 <= np.hypot(u, v).max() * top * 2 * simulation.image.pixel < 1
    spacing, true_spacing = (np.diff(s.frequencies[:2]) * s.image.size for s in (simulation, karoo))
    assert spacing == pytest.approx(true_spacing)
    assert options or (size == 4096 and 2e9 <= simulation.visibilities < 2.1e9)


@pytest.mark.parametrize("seed", SEEDS)
def test_cored(seed):
    simulation = Simulation("cored", seed)
    ratio, _, reach, _ = measure(simulation)
    assert ratio >= 1e4
    assert 0.8 <= reach < 1
    assert simulation.image.size == 4096
    assert 5e8 <= simulation.visibilities < 5.2e8
    distances = np.hypot(*simulation.tracks.antennas.T)
    assert np.mean(distances < distances.max() / 20) > 0.6


@pytest.mark.parametrize("seed", SEEDS)
def test_wide(seed):
    simulation = Simulation("wide", seed)
    _, _, reach, w_over_u = measure(simulation)
    assert w_over_u >= 1
    assert 0.8 <= reach < 1
    assert simulation.image.size == 4096
    assert math.degrees(4096 * simulation.image.pixel) >= 30
    assert 2e8 <= simulation.visibilities < 2.1e8


@pytest.mark.parametrize(
    ("preset", "seed", "options", "advice"),
    [
        ("huge", 0, {}, "choose from demo"),
        ("demo", -1, {}, "0 or more"),
        ("demo", 0, {"colour": 1}, "choose from antennas"),
        ("demo", 0, {"dumps": 2.5}, "whole number"),
        ("demo", 0, {"antennas": 1e9}, "from 3 to 4096"),
        ("demo", 0, {"noise": math.nan}, "number from 0"),
        ("demo", 0, {"size": 101}, "use 102"),
    ],
)
def test_bad_input_says_what_would_work(preset, seed, options, advice):
    with pytest.raises(BadInputError, match=advice):
        Simulation(preset, seed, **options)
