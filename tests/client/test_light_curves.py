"""Which users of a self-calibration's gains see a variable source change, and which its mean."""

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.client import Client
from skyfacet.client.ingest import open_files
from skyfacet.data.selection import Selection
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.formats.ms import write_simulation
from skyfacet.science.calibration.gains.chain import towards
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.simulate import Simulation
from skyfacet.state.artifacts import StoredGains
from skyfacet.state.gains import for_other_runs
from skyfacet.state.records import decode, encode
from tests.support.clusters import local_cluster
from tests.support.measurement_sets import edit

ANTENNAS = 24
SKY = Simulation("demo", 1, antennas=ANTENNAS, dumps=4, channels=4, size=128, flagged=0)
IMAGE = SKY.image
VARIABLE, STEADY = (20, -30), {(-35, 12): 2.0, (5, 40): 1.5}  # pixels, and Jy
NIGHTS = {"monday": 3.6, "tuesday": 2.4}  # Jy


def fringe(main, place, night=SKY):
    pixel = night.image.pixel
    paths = main.getcol("UVW") @ towards(-place[0] * pixel, place[1] * pixel)
    return np.exp(2j * np.pi * np.outer(paths, night.frequencies / SPEED_OF_LIGHT))


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder, dice = tmp_path_factory.mktemp("nights"), np.random.default_rng(1)
    for day, (name, flux) in enumerate(NIGHTS.items()):
        write_simulation(SKY, folder / f"{name}.ms")
        with edit(folder / f"{name}.ms") as main:
            sky = sum(jy * fringe(main, at) for at, jy in (STEADY | {VARIABLE: flux}).items())
            gains = np.exp(0.3j * dice.normal(size=ANTENNAS))
            sky *= (gains[main.getcol("ANTENNA1")] * gains[main.getcol("ANTENNA2")].conj())[:, None]
            noise = dice.normal(size=(*sky.shape, 4, 2)) @ [0.1, 0.1j]
            main.putcol("DATA", sky[..., None] * [1, 0, 0, 1] + noise)
            for column in ("TIME", "TIME_CENTROID"):
                main.putcol(column, main.getcol(column) + 86164 * day)
    return folder


@pytest.fixture(scope="module")
def client(folder):
    with local_cluster(folder / "home", nodes=1) as up, Client(home=up.home) as client:
        for name in NIGHTS:
            client.ingest(open_files([folder / f"{name}.ms"]), name)
        yield client


@pytest.fixture(scope="module")
def solved(client):
    return client.wait(client.selfcal(list(NIGHTS), IMAGE, strategy=Strategy(outliers=0)).id).id


def exported_image(client, folder, run, nights, **choices):
    """Image a run's exported column by direct sum, with the weights that were ingested."""
    paths, parts = [folder / f"{name}.ms" for name in nights], []
    client.export_corrected(run, paths, "OUT", **choices)
    for name, path in zip(nights, paths, strict=True):
        with edit(path) as main:
            values = main.getcol("OUT")[..., [0, -1]].mean(axis=-1)
        chunks = (client.chunk(name, n) for n in range(client.observation(name).accepted.chunks))
        for each in chunks:
            at, own = each.sampling, np.broadcast_to(each.weights, each.sampling.shape)
            data = values[at.rows, at.first_channel :][:, : at.shape[1]]
            image = reference.invert(at.uvw, at.frequencies, data, own, IMAGE.size, IMAGE.pixel)
            parts.append((image, own.sum(dtype=float)))
    return np.average([e[0] for e in parts], axis=0, weights=[e[1] for e in parts])


def flux_in(image):
    return np.asarray(image)[IMAGE.size // 2 + VARIABLE[1], IMAGE.size // 2 + VARIABLE[0]]


@pytest.mark.parametrize(
    ("nights", "dumps", "excess"),
    [
        (["monday"], None, 0.6),
        (["tuesday"], (0, 4), -0.6),
        (list(NIGHTS), None, 0),
        (list(NIGHTS), (0, 8), 0),
    ],
)
def test_an_image_has_the_flux_of_its_own_times_and_so_has_its_export(
    client, folder, solved, nights, dumps, excess
):
    choices = {"gains": solved, "subtract": solved, "selection": Selection(dumps=dumps)}
    run = client.wait(client.invert(nights, IMAGE, **choices).id)
    image = client.image(run.id)
    assert run.description.leaves_changes == bool(excess)
    assert flux_in(image) == pytest.approx(excess, abs=0.04)
    exported = exported_image(client, folder, run.id, nights, residual=True)
    np.testing.assert_allclose(exported, image, atol=5e-6)


def test_a_selfcals_residual_is_its_own(client, folder, solved):
    left = exported_image(client, folder, solved, list(NIGHTS), residual=True)
    np.testing.assert_allclose(left, client.image(solved, "residual"), atol=5e-6)


def test_data_that_are_not_peeled_or_are_those_of_snapshots_keep_the_changes(
    client, folder, solved
):
    snapshots = client.wait(client.invert(list(NIGHTS), IMAGE, gains=solved, intervals_out=2).id).id
    for run, peel in (solved, False), (snapshots, True):
        images = (exported_image(client, folder, run, [each], peel=peel) for each in NIGHTS)
        monday, tuesday = map(flux_in, images)
        assert monday - tuesday == pytest.approx(1.2, rel=0.07)


def test_a_selfcals_corrected_data_are_those_that_it_imaged(client, folder, solved):
    dirty = client.image(client.wait(client.invert(list(NIGHTS), IMAGE, gains=solved).id).id)
    assert reference.error(dirty, exported_image(client, folder, solved, list(NIGHTS))) <= 1e-6


def test_the_gains_of_the_whole_field_have_no_part_of_the_change(client, solved):
    table = client.gain_table(solved)
    gains = table.evaluate(np.mean(table.intervals.times, axis=1), SKY.frequencies)
    assert np.abs(gains).mean(axis=(1, 2)) == pytest.approx(1, abs=0.005)  # or else 10% off


def test_no_light_curve_is_taken_from_the_gains_of_an_earlier_release(client, solved):
    info, pointing = client.gains_info(solved), client.observation("monday").pointing
    now = encode(StoredGains(info.solving, info.summary, (), chain=info.chain))
    earlier = now.replace(b'"has_light_curves":true,', b"")
    chains = (for_other_runs(decode(StoredGains, each), pointing).chain for each in (now, earlier))
    assert [each.leaves_changes for each in chains] == [True, False]


@pytest.mark.parametrize("seed", [1, 2])
def test_the_brightest_source_keeps_a_loud_flare(client, folder, seed):
    shape = {"dumps": 12, "channels": 8, "size": 128, "field": 1, "reach": 0.5, "bandwidth": 0.03}
    night, dice = Simulation("demo", 1, antennas=ANTENNAS, **shape), np.random.default_rng(seed)
    write_simulation(night, path := folder / f"flare{seed}.ms")
    with edit(path) as main:
        dumps = np.unique(main.getcol("TIME"), return_inverse=True)[1]
        fluxes = STEADY | {VARIABLE: np.where(dumps // 2 == 3, 6, 3)[:, None]}
        sky = sum(jy * fringe(main, at, night) for at, jy in fluxes.items())
        gains = np.exp(dice.normal(size=(12, ANTENNAS, 2)) @ [0.05, 0.35j])
        first, second = (gains[dumps, main.getcol(f"ANTENNA{k}"), None] for k in (1, 2))
        noise = dice.normal(size=(*sky.shape, 4, 2)) @ [0.1, 0.1j]
        main.putcol("DATA", (sky * first * second.conj())[..., None] * [1, 0, 0, 1] + noise)
    client.ingest(open_files([path]), path.stem)
    run = client.wait(client.selfcal(path.stem, night.image).id).id

    snapshots = client.invert(path.stem, night.image, gains=run, subtract=run, intervals_out=6).id

    client.wait(snapshots)
    pixel = 64 + VARIABLE[1], 64 + VARIABLE[0]
    curve = [client.image(snapshots, f"t{k:04}-image")[pixel] for k in range(6)]
    assert curve[3] - np.median(curve) == pytest.approx(3, rel=0.15)
    client.export_corrected(run, path, "OUT")
    with edit(path) as main:
        steady = sum(jy * fringe(main, at, night) for at, jy in STEADY.items())
        seen = ((main.getcol("OUT")[..., 0] - steady) / fringe(main, VARIABLE, night)).real
    curve = [np.nanmean(seen[dumps // 2 == k]) for k in range(6)]
    assert curve[3] - np.median(curve) == pytest.approx(3, rel=0.15)
