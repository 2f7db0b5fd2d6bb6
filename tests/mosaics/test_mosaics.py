"""Mosaics of seven unequal pointings on a real cluster, against the true sky."""

import math
import signal

import numpy as np
import pytest
from astropy.io import fits

from skyfacet.api.schemas import NewMosaic, RunOptions
from skyfacet.client import Client, Selection
from skyfacet.client.client import RunEndedError
from skyfacet.client.notebook import Cluster
from skyfacet.errors import BadInputError, ConflictError, ForbiddenError
from skyfacet.science.deconvolution import Cleaning
from tests.support.clusters import local_cluster, wait_for
from tests.support.commands import Shell
from tests.support.survey_skies import PIXEL, SurveySky

SKY = SurveySky(1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("mosaics"), 1, 2) as up:
        yield up


@pytest.fixture(scope="module")
def client(cluster):
    with Client(home=cluster.home) as client:
        SKY.ingest(client)
        yield client


@pytest.fixture(scope="module")
def runs(client):
    return SKY.image(client)


def require_true(errors):
    assert errors["overlaps"] < 0.03 and errors["rim"] < 0.03, errors
    assert abs(errors["noise"]) < 0.05 and abs(errors["stated noise"]) < 0.07, errors


def test_fluxes_are_true_and_the_noise_is_the_least_possible(cluster, client, runs, tmp_path):
    shell = Shell(cluster.home, tmp_path)
    assert "7 pointings" in shell.run(f"mosaic {' '.join(runs)} -o m.fits")
    beams, run = [client.manifest(each).image.beam for each in runs], client.runs()[-1]
    require_true(SKY.errors(tmp_path / "m.fits", tmp_path / "m-weight.fits", beams))

    pixels, weights = (fits.getdata(tmp_path / each) for each in ("m.fits", "m-weight.fits"))
    assert np.array_equal(np.isnan(pixels), weights == 0) and np.isnan(pixels[0, 0, 0, 0])
    assert not run.warnings and "is sound" in shell.run(f"verify {run.id}")
    for route in ("coverage", "outline", "activity", "manifest", "fits-header", "planes"):
        assert client._request("GET", f"/runs/{run.id}/{route}").json()
    (tmp_path / "m.toml").write_text(shell.run(f"settings {run.id}"))
    again = shell.run(f"mosaic {' '.join(runs)} --settings m.toml --detach").strip()
    shell.run(f"export {client.wait(again).id} -o again.fits")
    assert np.array_equal(fits.getdata(tmp_path / "again-weight.fits"), weights)


def test_the_exported_noise_of_a_deep_clean_is_the_thermal_noise(client, runs, tmp_path):
    ratios = []
    for run, field in zip(runs, SKY.fields, strict=True):
        [path] = client.export(run, tmp_path / "a.fits", ["noise"])
        thermal = field.noise / math.sqrt(len(field.uvw) * len(SKY.hertz))
        ratios.append(fits.getdata(path).mean() / thermal)
    assert abs(np.mean(ratios) - 1) < 0.025, ratios  # or 3 to 4% low


def test_the_catalogues_noise_after_a_deep_clean_is_the_thermal_noise(client, runs):
    ratios = []
    for run, field in zip(runs, SKY.fields, strict=True):
        thermal = field.noise / math.sqrt(len(field.uvw) * len(SKY.hertz))
        ratios.append(np.median(client.sources(run)["noise"].value) / thermal)
    assert abs(np.mean(ratios) - 1) < 0.025, ratios


def test_a_clean_that_fits_the_noise_lowers_no_estimate_of_it(client, runs, tmp_path):
    field, first = SKY.fields[0], client.status(runs[0])
    name, image = first.observations[0].name, client.manifest(first.id).image.geometry
    deep = Cleaning(niter=100_000, nmiter=10, auto_threshold=1)
    run = client.wait(client.invert(name, image, cleaning=deep).id)
    thermal = field.noise / math.sqrt(len(field.uvw) * len(SKY.hertz))
    assert run.steps[-1].statistics["residual_noise"] < 0.7 * thermal

    [path] = client.export(run.id, tmp_path / "a.fits", ["noise"])
    assert np.median(fits.getdata(path)) == pytest.approx(thermal, rel=0.05)
    assert np.median(client.sources(run.id)["noise"].value) == pytest.approx(thermal, rel=0.05)
    mosaics = (client.wait(client.mosaic([each, runs[1]]).id) for each in (run.id, first.id))
    weights = [client.image(each.id, "weight").sum() for each in mosaics]
    assert weights[0] == pytest.approx(weights[1], rel=0.1)


def test_faint_sources_at_the_rim_of_a_wide_band_are_not_brightened(client, tmp_path):
    sky = SurveySky(4, bandwidth=0.5)
    sky.fields, sky.spectra = sky.fields[:1], sky.spectra * 3 * sky.fields[0].noise
    sky.ingest(client)
    [run], seen = sky.image(client), sky.fields[0].power(sky.places, sky.hertz).mean(axis=1)
    rim = (seen > 0.1) & (seen < 0.2)
    catalogue = client.sources(run, "auto")
    rows = catalogue[sky.places[rim].match_to_catalog_sky(catalogue["position"])[0]]
    [path] = client.export(run, tmp_path / "a.fits", ["pb"])
    mosaic = client.image(client.wait(client.mosaic(run).id).id)

    peaks = tuple(np.rint(rows[axis]).astype(int) for axis in "yx")
    true = np.average(sky.fields[0].power(sky.places, sky.hertz), 1, sky.spectra)[rim]
    used = [client.image(run)[peaks] / each[peaks] for each in (fits.getdata(path)[0, 0], mosaic)]
    assert (true / [rows["beam"], *used]).mean(axis=1) == pytest.approx(1, abs=0.03)  # or 1.1


def test_tiles_leave_no_seams_and_a_smaller_mosaic_is_a_part_of_a_larger(client, runs):
    notebook, where = Cluster(client), {"scale": "22asec", "centre": "0h00m30s -55d10m00s"}
    whole = notebook.mosaic(runs, 400, **where).wait()
    part = notebook.mosaic(runs[::-1], 300, height=100, facets=25, **where).wait()
    for product, tolerance in ("image", 1e-5), ("weight", 1e-4):
        expected = client.image(whole.id, product)[150:250, 50:350]
        atol = tolerance * np.nanmax(expected)
        np.testing.assert_allclose(client.image(part.id, product), expected, rtol=0, atol=atol)


def test_each_plane_of_a_cube_has_its_own_beams_and_noise(cluster, client, tmp_path):
    sky = SurveySky(3, bandwidth=0.005)  # so narrow that a plane's flat spectrum is right
    sky.ingest(client)
    cubes = sky.image(client, channels_out=2, cube=True, rest_frequency=1.42e9)
    Shell(cluster.home, tmp_path).run(f"mosaic {' '.join(cubes)} --facets 4 -o m.fits")
    run = client.runs()[-1].id
    client.export_planes(run, tmp_path / "m.fits", ["image", "weight"])
    for plane in range(2):
        files = [tmp_path / f"m-000{plane}-{each}.fits" for each in ("image", "weight")]
        beams = [client.manifest(each, f"000{plane}-image").image.beam for each in cubes]
        require_true(sky.errors(*files, beams, slice(4 * plane, 4 * plane + 4)))
    with fits.open(tmp_path / "m-cube-image.fits") as file:
        assert file[0].header["RESTFRQ"] == 1.42e9 and np.diff(file["BEAMS"].data["BMAJ"]) < 0
        assert np.array_equal(client.spectrum(run, 200, 320), file[0].data[0, :, 320, 200])
    assert np.isnan(client.spectrum(run, 0, 0)).all() and client.verify(run) == []
    assert (tmp_path / "m-cube-weight.fits").exists()


def test_kills_change_no_pixel_and_no_input_can_be_deleted_meanwhile(cluster, client, runs):
    client.users.add("bob")
    new = NewMosaic(owner="bob", runs=runs, options=RunOptions(facets=64))
    with Client(cluster.urls[0], client.users.issue("bob").token) as bob:
        bob.wait(bob.submit("calm", new).id)
        cluster.holds.hold("struck")
        bob.submit("struck", new)
        with pytest.raises(ConflictError, match="Run struck needs run"):
            client.delete_run(runs[3])
        with pytest.raises(ForbiddenError):
            bob.delete_run(runs[3])
        seen = [0.0]

        def has_saved_more():
            tiles = bob.status("struck").steps[1].progress
            assert seen[-1] <= tiles < 1
            return tiles > seen[-1] and tiles

        for role in ("gridder", "coordinator"):
            seen.append(wait_for(has_saved_more, "another tile"))
            cluster.process(cluster.leader().node, role).send_signal(signal.SIGKILL)
        cluster.holds.release("struck")
        bob.wait("struck")
        for product in ("image", "weight"):
            calm, struck = (bob.manifest(each, product).image for each in ("calm", "struck"))
            assert struck == calm
        assert bob.verify("struck") == []

        [folder] = cluster.home.rglob("runs/calm")
        tile = max(
            folder.glob("planes/*/*"), key=lambda path: path.stat().st_size == 4 * calm.tile**2
        )
        tile.unlink()
        assert tile.name in " ".join(bob.verify("calm"))
        bob.delete_run("calm")
    wait_for(lambda: not any(each.is_file() for each in folder.rglob("*")), "the deletion")
    assert [client.verify(each) for each in runs] == [[]] * 7


def test_a_dirty_image_needs_no_observation_and_comes_back_unchanged_from_no_beam(client):
    other = SurveySky(2)
    del other.fields[1:]
    [name] = other.ingest(client)
    [run] = other.image(client, cleaning=None, psf=True)
    client.delete_observation(client.observation(name))
    mosaic = client.wait(client.mosaic(run, primary_beam="none").id).id
    np.testing.assert_allclose(client.image(mosaic), client.image(run), atol=1e-5)
    assert "finer --scale" in client.wait(client.mosaic(run, pixel=3 * PIXEL).id).warnings[0]


def test_wide_bands_whose_middles_differ_by_3_per_cent_are_refused(client):
    options = {"antennas": 12, "dumps": 2, "channels": 16, "size": 64, "bandwidth": 0.5}
    client.simulate("dishes", "wide", options=options, processes=1)
    runs = [
        client.invert("wide", SKY.fields[0].image, psf=True, selection=Selection(None, channels)).id
        for channels in ((0, 15), (1, 16))
    ]
    with pytest.raises(BadInputError, match="different bands"):
        client.mosaic([client.wait(each).id for each in runs])


def test_bad_requests_are_refused_in_a_sentence(cluster, client, runs, tmp_path):
    def imaged(**request):
        return client.wait(client.invert(f"{SKY.name}-0", SKY.fields[0].image, **request).id).id

    mosaic = client.wait(client.mosaic(runs[:1]).id).id
    cases = {
        "no restoring beam": ([runs[0], imaged()], {}),
        "different bands": ([runs[0], imaged(psf=True, selection=Selection(None, (0, 4)))], {}),
        "same data": ([*runs[:2], imaged(psf=True, selection=Selection((0,)))], {}),
        "one by one": ([imaged(channels_out=2)], {}),
        "several intervals": ([imaged(intervals_out=2)], {}),
        "is a mosaic": ([runs[0], mosaic], {}),
        "too far": (runs, {"centre": (3.0, 0.9)}),
        "None of these": (runs, {"centre": (0.2, -0.9), "size": 64}),
        "too many tiles": (runs, {"pixel": 1e-9}),
        "positive angle": (runs, {"pixel": 0.0}),
        "must be even": (runs, {"size": 101}),
        "leave out --cube": (runs, {"cube": True}),
        "and --rest-frequency": (runs, {"rest_frequency": 1e9}),
        "Give the beam as": (runs, {"primary_beam": "beam.fits"}),
    }
    before = len(client.runs())
    for sentence, (named, request) in cases.items():
        with pytest.raises(BadInputError, match=sentence):
            client.mosaic(named, **request)
    with pytest.raises(BadInputError, match="is a mosaic"):
        client.predict(f"{SKY.name}-0", mosaic)
    shell = Shell(cluster.home, tmp_path)
    assert "only once" in shell.refusal(f"mosaic {runs[0]} {runs[0]} -o m.fits")
    assert "nothing" in shell.refusal(f"mosaic {runs[0]} nothing -o m.fits")
    assert len(client.runs()) == before and not list(tmp_path.iterdir())

    corner = math.radians(0.3 + 1.9), math.radians(-55 + 1.1)
    with pytest.raises(RunEndedError, match="No pointing's primary beam"):
        client.wait(client.mosaic(runs[:1], size=32, centre=corner).id)
