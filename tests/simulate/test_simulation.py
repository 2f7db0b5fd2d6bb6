from fractions import Fraction

import numpy as np
import pytest
from astropy.coordinates import EarthLocation, SkyCoord
from astropy.time import Time
from astropy.utils import iers

from skyfacet import reference
from skyfacet.data import ordering
from skyfacet.data.chunks import Tally, footprints
from skyfacet.reference import error
from skyfacet.simulate import PRESETS, Simulation, blocks
from skyfacet.simulate.arrays import Tracks

SMALL = {"antennas": 40, "channels": 100, "dumps": 6, "size": 256}
EVERYWHERE = slice(None), slice(None)


def chunks_of(simulation):
    return [simulation.chunk(index) for index in range(simulation.chunk_count)]


def assert_same_footprint(stated, sampling):
    (true,) = footprints(sampling.uvw, [sampling.frequencies])
    assert stated == true[list(stated.dtype.names)]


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
        earlier = simulation.windows[: sampling.window]
        first = sampling.first_channel + sum(len(window.frequencies) for window in earlier)
        band = slice(first, first + sampling.shape[1])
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


@pytest.mark.parametrize("preset", [name for name in PRESETS if not PRESETS[name].is_realistic])
def test_the_smallest_observation(preset):
    simulation = Simulation(
        preset, 0, antennas=3, channels=1, dumps=1, size=32, sources=0, directions=1
    )
    assert sum(chunk.visibilities.size for chunk in chunks_of(simulation)) == 3
    assert simulation.footprints()["rows"].sum() == 3
    assert simulation.model(*EVERYWHERE).shape == (32, 32)


@pytest.mark.parametrize("looked_up", [False, True])
@pytest.mark.parametrize("preset", ["karoo", "cored", "wide", "wedge"])
def test_generated_chunks_are_those_that_ingest_cuts_from_the_dumps(monkeypatch, preset, looked_up):
    monkeypatch.setattr(ordering, "MAX_BLOCK_ROWS", 1 if looked_up else 50_000)
    monkeypatch.setattr(blocks, "_CACHED_ROWS", 1)
    simulation = Simulation(preset, 4, antennas=200, channels=256, dumps=5, bandwidth=0.01)
    dumps, frequencies = list(simulation.dumps()), simulation.frequencies
    uvw = np.concatenate([dump.uvw for dump in dumps])
    _, counts = np.unique(np.concatenate([dump.time for dump in dumps]), return_counts=True)
    expected, starts = [], np.cumsum([0, *counts])
    for block in ordering.dump_blocks(counts, len(frequencies)):
        first, stop = starts[block.start], starts[block.stop]
        expected += [first + rows for rows in ordering.group_rows(uvw[first:stop], frequencies)]

    summaries = np.concatenate(list(simulation.summaries()))
    assert simulation.chunk_count == len(summaries) == len(expected)
    for rows, summary, chunk in zip(expected, summaries, chunks_of(simulation), strict=True):
        assert np.array_equal(chunk.sampling.rows, rows)
        assert_same_footprint(summary["footprint"], chunk.sampling)
        assert summary["weight_sum"] == chunk.weight_sum
        assert tuple(summary["times"]) == (chunk.sampling.times.min(), chunk.sampling.times.max())


def test_true_karoo_chunks_are_found_without_sorting_their_dumps():
    simulation = Simulation("karoo", 4, dumps=9)
    first, last = (simulation.block_summaries(block)["footprint"] for block in (0, 8))
    for footprints_, offset in ((first, 0), (last, simulation.chunk_count - len(last))):
        assert (footprints_["rows"].astype(int) @ footprints_["channels"]) == 1999000 * 16000
        field = simulation.image.size * simulation.image.pixel
        assert (footprints_["high"] - footprints_["low"])[:, :2].max() * field < 3200
        for index in range(0, len(footprints_), 61):
            assert_same_footprint(footprints_[index], simulation.sampling(offset + index))


@pytest.mark.parametrize("preset", ["karoo", "wide"])
def test_point_sources_match_the_direct_sum_to_one_rounding(preset):
    simulation = Simulation(preset, 5, dumps=2, extended=0, noise=0, flagged=0)
    image = simulation.image
    for index in (0, simulation.chunk_count // 2, simulation.chunk_count - 1):
        chunk = simulation.chunk(index)
        uvw, frequencies = chunk.sampling.uvw[-300:], chunk.sampling.frequencies
        exact = reference.direct_predict(
            uvw, frequencies, image.size, image.pixel, *simulation.sky.points
        )
        assert error(chunk.visibilities[-300:], exact) < 6e-8


def test_karoo_images_as_the_closed_form_says():
    simulation = Simulation("karoo", 6, **SMALL, w_depth=30, flagged=0.4)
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
    weights = simulation.periodic_weights(np.arange(simulation.tracks.rows))
    assert not weights[1].all()
    closed = reference.closed_form_invert(
        uvw, simulation.frequencies, sources, *geometry, y, x, *weights
    )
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


def test_a_simulation_that_is_made_again_sorts_no_block_to_count_its_chunks(monkeypatch):
    monkeypatch.setattr(blocks, "_CACHED_ROWS", 1)
    monkeypatch.setattr(ordering, "MAX_BLOCK_ROWS", 1)
    options = {"antennas": 400, "dumps": 3, "channels": 512, "size": 256}
    first = Simulation("karoo", 5, **options)
    last = first.sampling(first.chunk_count - 1)
    other = Simulation("karoo", 6, **options)
    assert not np.array_equal(other.sampling(other.chunk_count - 1).uvw[:1], last.uvw[:1])
    assert Simulation("karoo", 5, **options).chunk_count == first.chunk_count
    monkeypatch.setattr(blocks.ordering, "group_edges", None)
    again = Simulation("karoo", 5, **options)
    np.testing.assert_array_equal(again.sampling(again.chunk_count - 1).uvw, last.uvw)


def test_blocks_whose_ranges_are_not_kept_are_counted_only_once_too(monkeypatch):
    monkeypatch.setattr(blocks, "_CACHED_ROWS", 1)
    monkeypatch.setattr(blocks, "_KEPT_KEY_RANGES", 1)
    monkeypatch.setattr(ordering, "MAX_BLOCK_ROWS", 1)
    options = {"antennas": 100, "dumps": 3, "channels": 512, "size": 256}
    count = Simulation("karoo", 7, **options).chunk_count
    monkeypatch.setattr(blocks.ordering, "group_edges", None)
    assert Simulation("karoo", 7, **options).chunk_count == count


def test_an_array_that_is_designed_again_is_the_same_and_is_not_measured(monkeypatch):
    first, other = (Simulation("demo", seed).tracks.antennas for seed in (8, 9))
    monkeypatch.setattr(Tracks, "density_ratio", None)
    assert np.array_equal(Simulation("demo", 8).tracks.antennas, first)
    assert not np.array_equal(first, other)
