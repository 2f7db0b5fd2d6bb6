from fractions import Fraction

import numpy as np
import pytest
from astropy.coordinates import EarthLocation, SkyCoord
from astropy.time import Time
from astropy.utils import iers

from skyfacet import reference
from skyfacet.data.chunks import Tally, footprints
from skyfacet.reference import error
from skyfacet.simulate import PRESETS, Simulation

SMALL = {"antennas": 40, "channels": 100, "dumps": 6, "size": 256}
EVERYWHERE = slice(None), slice(None)


def chunks_of(simulation):
    return [simulation.chunk(index) for index in range(simulation.chunk_count)]


def assert_same_footprint(stated, sampling):
    (true,) = footprints(sampling.uvw, [sampling.frequencies])
    assert (stated["rows"], stated["channels"]) == sampling.shape
    np.testing.assert_allclose(stated["low"], true["low"], rtol=3e-7)
    np.testing.assert_allclose(stated["high"], true["high"], rtol=3e-7)
    assert stated["track"] == pytest.approx(true["track"], rel=0.25)


@pytest.mark.parametrize("preset", PRESETS)
def test_chunks_hold_each_sample_of_the_dumps_once(preset):
    simulation = Simulation(preset, 3, **SMALL)
    dumps = list(simulation.dumps())
    uvw = np.concatenate([dump.uvw for dump in dumps])
    visibilities = np.concatenate([dump.visibilities for dump in dumps])
    weights = np.broadcast_to(np.concatenate([dump.weights for dump in dumps]), visibilities.shape)
    assert np.all(np.diff(np.concatenate([dump.time for dump in dumps])) >= 0)

    seen, tally = np.zeros(visibilities.shape), Tally()
    for chunk, footprint in zip(chunks_of(simulation), simulation.footprints(), strict=True):
        chunk.check()
        sampling = chunk.sampling
        band = slice(sampling.first_channel, sampling.first_channel + sampling.shape[1])
        np.add.at(seen[:, band], sampling.rows, 1)
        assert np.array_equal(sampling.uvw, uvw[sampling.rows])
        assert np.array_equal(sampling.frequencies, simulation.frequencies[band])
        assert np.all(chunk.weights == weights[sampling.rows, band])
        assert error(chunk.visibilities, visibilities[sampling.rows, band]) < 2e-7
        assert_same_footprint(footprint, sampling)
        tally += Tally(1, chunk.visibilities.size, Fraction(chunk.weight_sum))
    assert np.all(seen == 1)
    assert tally == simulation.tally()


def test_a_chunk_depends_on_the_seed_and_nothing_else():
    first, second, other = (Simulation("cored", seed, **SMALL) for seed in (1, 1, 2))
    assert np.array_equal(chunks_of(first)[2].visibilities, second.chunk(2).visibilities)
    assert not np.array_equal(first.antenna_positions, other.antenna_positions)
    with pytest.raises(IndexError):
        first.chunk(first.chunk_count)


@pytest.mark.parametrize("preset", PRESETS)
def test_the_smallest_observation(preset):
    simulation = Simulation(preset, 0, antennas=3, channels=1, dumps=1, size=32, sources=0)
    assert sum(chunk.visibilities.size for chunk in chunks_of(simulation)) == 3
    assert simulation.footprints()["rows"].sum() == 3
    assert simulation.model(*EVERYWHERE).shape == (32, 32)


@pytest.mark.parametrize("options", [{"dumps": 2}, {"antennas": 300, "dumps": 700, "size": 32768}])
def test_karoo_chunks_are_small_in_area_and_true_to_their_footprints(options):
    simulation = Simulation("karoo", 4, **options)
    table = simulation.footprints()
    assert (table["rows"].astype(int) * table["channels"]).sum() == simulation.visibilities
    field = simulation.image.size * simulation.image.pixel
    assert (table["high"] - table["low"])[:, :2].max() * field < 3000
    for index in range(0, len(table), 67):
        assert_same_footprint(table[index], simulation.sampling(index))


@pytest.mark.parametrize(
    "options", [{"dumps": 3, "size": 16384}, {"antennas": 200, "dumps": 220, "size": 8192}]
)
def test_squares_hold_each_row_once_and_within_its_footprint(options):
    simulation = Simulation("karoo", 4, channels=256, bandwidth=0.005, **options)
    table = simulation.footprints()
    field = simulation.image.size * simulation.image.pixel
    assert (table["high"] - table["low"])[:, :2].max() * field < 400
    assert table["rows"].max() > 4000  # so some squares are shared between chunks
    seen = np.zeros(simulation.tracks.rows, np.int8)
    for index, stated in enumerate(table):
        sampling = simulation.sampling(index)
        np.add.at(seen, sampling.rows, 1)
        (true,) = footprints(sampling.uvw, [sampling.frequencies])
        assert stated["rows"] == true["rows"]
        assert np.all((stated["low"] <= true["low"]) & (true["high"] <= stated["high"]))
    assert np.all(seen == 1)


@pytest.mark.parametrize("preset", ["karoo", "wide"])
def test_point_sources_match_the_direct_sum_to_one_rounding(preset):
    simulation = Simulation(preset, 5, dumps=2, extended=0, noise=0)
    image = simulation.image
    for index in (0, simulation.chunk_count // 2, simulation.chunk_count - 1):
        chunk = simulation.chunk(index)
        uvw, frequencies = chunk.sampling.uvw[-300:], chunk.sampling.frequencies
        exact = reference.direct_predict(
            uvw, frequencies, image.size, image.pixel, *simulation.sky.points
        )
        assert error(chunk.visibilities[-300:], exact) < 6e-8


def test_karoo_images_as_the_closed_form_says():
    simulation = Simulation("karoo", 6, **SMALL)
    geometry = simulation.image.size, simulation.image.pixel
    blocks = [
        (chunk.sampling.uvw, chunk.sampling.frequencies, chunk.visibilities, chunk.weights)
        for chunk in chunks_of(simulation)
    ]
    image = reference.invert_blocks(blocks, *geometry)
    y, x, _ = sources = simulation.sky.points
    assert {(0, 0), (0, 255), (255, 0), (255, 255), (64, 127)} <= set(zip(y, x, strict=True))
    y, x = np.hstack([[y, x], np.random.default_rng(0).integers(256, size=(2, 50))])
    uvw = simulation.tracks.uvw(np.arange(simulation.tracks.rows))
    closed = reference.closed_form_invert(uvw, simulation.frequencies, sources, *geometry, y, x)
    assert error(image[y, x], closed) < 1e-8


@pytest.mark.parametrize(("preset", "field"), [("demo", 2), ("standin", 2), ("wide", 20)])
def test_the_model_predicts_extended_sources(preset, field):
    options = {"antennas": 20, "channels": 160, "dumps": 3, "size": 512}
    simulation = Simulation(preset, 7, **options, field=field, sources=0, noise=0)
    dump = next(simulation.dumps())
    model = simulation.model(*EVERYWHERE)
    predicted = reference.predict(dump.uvw, simulation.frequencies, model, simulation.image.pixel)
    assert error(dump.visibilities, predicted) < (1e-3 if field == 2 else 1e-2)
    assert np.array_equal(simulation.model(slice(200, 330), slice(0, 257)), model[200:330, :257])


def test_noise_follows_the_weights_and_flags_hide_interference():
    simulation = Simulation("cored", 8, dumps=2, sources=0, extended=0, noise=3)
    dumps = list(simulation.dumps())[::2]
    values = np.concatenate([dump.visibilities for dump in dumps])
    weights = np.concatenate([dump.weights for dump in dumps])
    kept = weights > 0
    assert 1 - kept.mean() == pytest.approx(0.1, abs=0.005)
    assert weights.max() > 30 * weights[kept].min()
    assert np.abs(values[~kept]).min() > 500
    whitened = values[kept] * np.sqrt(weights[kept])
    assert (whitened.real.std(), whitened.imag.std()) == pytest.approx((3, 3), rel=0.01)
    assert abs(whitened.mean(dtype=complex)) < 4 * 3 / np.sqrt(kept.sum())


def test_uvw_follow_from_the_antennas_the_time_and_the_pointing():
    simulation = Simulation("wide", 9, **SMALL)
    field = SkyCoord(
        simulation.pointing.right_ascension, simulation.pointing.declination, unit="rad"
    )
    antennas = EarthLocation.from_geocentric(*simulation.antenna_positions.T, unit="m")
    for dump in simulation.dumps():
        with iers.conf.set_temp("auto_download", False):
            positions, _ = antennas.get_gcrs_posvel(Time(dump.time[0] / 86400, format="mjd"))
        axes = field.spherical.unit_vectors()
        uvw = np.column_stack([positions.dot(axes[k]).value for k in ("lon", "lat", "distance")])
        assert error(dump.uvw, uvw[dump.antenna2] - uvw[dump.antenna1]) < 3e-4
