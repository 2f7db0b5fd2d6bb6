"""Cleaning through the service: against the true sky, against WSClean, and under faults."""

import math

import numpy as np
import pytest
from astropy.io import fits
from astropy.table import QTable
from astropy.wcs import WCS

from skyfacet import reference
from skyfacet.client import Cleaning, Client, ImageGeometry, RunOptions
from skyfacet.client.client import RunEndedError
from skyfacet.client.models import Model
from skyfacet.client.results import RemoteImage
from skyfacet.data.selection import Selection
from skyfacet.errors import ConflictError
from skyfacet.formats.ms import write_simulation
from skyfacet.scheduler.placement import MAX_RUNS
from skyfacet.science.weighting import Weighting
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_store
from skyfacet.state.runs import Runs
from tests.support.clusters import kill_as_steps_begin, killable_children, local_cluster, wait_for
from tests.support.commands import Shell
from tests.support.wsclean import wsclean

pytestmark = pytest.mark.filterwarnings("ignore::astropy.wcs.FITSFixedWarning")

SIZE = 768
OPTIONS = {"antennas": 40, "dumps": 24, "channels": 8, "size": SIZE, "field": 2.0, "reach": 0.45}
SIMULATION = Simulation("standin", 3, **OPTIONS, sources=12, extended=0, noise=0.3)
IMAGE: ImageGeometry = SIMULATION.image
SIXTEEN = RunOptions(facets=16, checkpoint_seconds=0.5)
DEEP = Cleaning(auto_threshold=1, auto_mask=5)
SKY = SIMULATION.model(slice(0, SIZE), slice(0, SIZE))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("home"), nodes=2) as cluster:
        with Client(home=cluster.home) as client:
            options = OPTIONS | {"sources": 12, "extended": 0, "noise": 0.3}
            client.simulate("standin", "points", seed=3, options=options)
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(home=cluster.home) as client:
        yield client


def submit(client, cleaning=DEEP, options=SIXTEEN, **keywords):
    weighting = Weighting("briggs", 0.0)
    return client.invert(
        "points", IMAGE, options, weighting=weighting, cleaning=cleaning, **keywords
    ).id


def near(image, y, x, reach=6):
    return image[max(y - reach, 0) : y + reach + 1, max(x - reach, 0) : x + reach + 1]


def test_each_source_is_found_once_and_the_same_when_workers_and_the_leader_die(cluster, client):
    run = submit(client)
    wait_for(lambda: "model-1" in client.status(run).products, "a first model")
    client.pause(run)
    with pytest.raises(ConflictError, match="has no result"):
        client.predict("points", run)
    client.resume(run)
    run = client.wait(run)
    assert not client.verify(run.id) and not run.warnings
    assert 1 < sum(step.kind == "model" for step in run.steps) < DEEP.nmiter
    assert sum(step.share for step in run.steps) == pytest.approx(1)
    noise, model = run.steps[-1].statistics["noise"], client.image(run.id, "model")
    assert noise < 2 * 0.3 / math.sqrt(SIMULATION.visibilities)

    sources, places = client.sources(run.id), np.argwhere(SKY)
    assert any(y % 192 in (0, 191) and 0 < y < SIZE - 1 for y, _ in places), "none is on a seam"
    assert len(sources) == len(places)
    for y, x in places:
        (row,) = sources[np.hypot(sources["y"] - y, sources["x"] - x) < 1]
        assert row["flux"].value == pytest.approx(SKY[y, x], rel=0.005, abs=8 * noise)
        assert near(model, y, x).sum() == pytest.approx(SKY[y, x], rel=0.005, abs=8 * noise)

    again = submit(client)
    roles = {"model-1": "facet_worker", "model-2": "coordinator"}
    seen = kill_as_steps_begin(cluster, client, again, roles)
    client.wait(again)
    assert seen == sorted(seen)
    assert np.abs(client.image(again) - client.image(run.id)).max() < noise


def test_an_image_opened_during_a_run_stays_that_of_one_cycle(client):
    run = submit(client)
    wait_for(lambda: "model-1" in client.status(run).products, "a first model")
    client.pause(run)
    early = RemoteImage(client, run, "residual")
    corner, whole = (slice(0, 20), slice(0, 20)), early.region(slice(None), slice(None))
    client.resume(run)
    client.wait(run)
    assert not np.array_equal(client.image(run, "residual"), whole)
    np.testing.assert_array_equal(early._patch(0, 0)[corner], whole[corner])
    np.testing.assert_array_equal(early.region(slice(None), slice(None)), whole)


def test_an_overflowing_model_fails_and_a_dirty_image_as_a_model_warns(client):
    model = Model.from_array(np.full((SIZE, SIZE), 1e36, np.float32), IMAGE.pixel / 100)
    with pytest.raises(RunEndedError, match="overflow"):
        client.wait(client.predict("points", model).id)
    dirty = client.wait(client.invert("points", IMAGE).id)
    [warning] = client.wait(client.predict("points", dirty.id).id).warnings
    assert "Jy/beam" in warning


def test_nothing_is_cleaned_outside_a_mask_or_beyond_the_iterations(client):
    mask = np.zeros((SIZE, SIZE), np.float32)
    mask[:400] = 1
    cleaning = Cleaning(niter=150, negative=False)
    run = client.wait(submit(client, cleaning, mask=Model.from_array(mask, IMAGE.pixel)))
    model = client.image(run.id, "model")
    assert SKY[400:].max() > 0.1 * SKY.max() and not model[400:].any()
    assert model.min() == 0 < model.max()
    assert 100 < sum(step.statistics.get("iterations", 0) for step in run.steps) <= 150


def test_a_bright_source_outside_the_mask_is_not_taken_for_divergence(client):
    y, x = np.unravel_index(SKY.argmax(), SKY.shape)
    mask = np.ones((SIZE, SIZE), np.float32)
    near(mask, y, x, 20)[:] = 0
    cleaning = Cleaning(nmiter=3)
    run = client.wait(submit(client, cleaning, mask=Model.from_array(mask, IMAGE.pixel)))
    assert not (run.warnings or any(step.discarded for step in run.steps))


@pytest.mark.parametrize(("terms", "facets"), [(1, 16), (None, 4)], ids=["flat", "spectral"])
def test_model_and_residual_stay_in_the_workers_and_within_the_plan(cluster, client, terms, facets):
    """Joined cleaning would merge 16 such small facets into 4, and so read their tiles."""
    cluster.await_engine(cluster.nodes())
    cleaning = Cleaning(nmiter=2, spectral_terms=terms)
    run = client.wait(submit(client, cleaning, RunOptions(facets=facets)))
    # A busy machine may make a worker look slow, and so move facets before some of the steps.
    assert 0 in [step.statistics.get("tiles_read") for step in run.steps[4:]]
    runs = Runs(cluster.catalog, open_store(str(cluster.home / "store")))
    record = runs.get(run.id)
    most = max(runs.plan(record, step).facet_worker_bytes for step in record.steps)
    for step in record.steps:
        assert 0 < step.statistics["facet_worker_peak_bytes"] <= most


@pytest.mark.parametrize("multiscale", ["", "-multiscale"], ids=["Hogbom", "multiscale"])
def test_fluxes_and_residual_agree_with_wsclean(cluster, tmp_path, multiscale):
    size = 384
    options = OPTIONS | {"size": size, "extended": 2 * bool(multiscale), "noise": 0.3}
    simulation = Simulation("standin", 4, **options)
    pixel, sky = simulation.image.pixel, simulation.model(slice(0, size), slice(0, size))
    write_simulation(simulation, tmp_path / "obs.ms")
    shared = f"-niter 100000 -mgain 0.8 -auto-mask 5 -auto-threshold 1 {multiscale}"
    wsclean(tmp_path, size, pixel, f"-weight briggs 0 -weighting-rank-filter 0 {shared} obs.ms")
    shell, name = Shell(cluster.home, tmp_path), f"beside{multiscale}"
    shell.run(f"ingest obs.ms --name {name}")
    geometry = f"--size {size} --scale {pixel!r}rad --facets 4"
    flags = f" {shared}".replace(" -", " --")
    shell.run(f"invert {name} {geometry} --weight briggs:0 {flags} -o ours-image.fits")

    def both(product):
        return (fits.getdata(tmp_path / f"{w}-{product}.fits")[0, 0] for w in ("ours", "theirs"))

    for product in ("dirty", "psf"):
        assert reference.error(*both(product)) < 1e-4
    ours, theirs = both("residual")
    assert ours.std() == pytest.approx(theirs.std(), rel=0.03)
    noise, (ours, theirs) = float(theirs.std()), both("model")
    assert ours.sum() == pytest.approx(theirs.sum(), rel=0.02)
    assert fits.getval(tmp_path / "ours-model.fits", "BUNIT") == "JY/PIXEL"
    y, x = np.unravel_index(sky.argmax(), sky.shape)
    assert near(ours, y, x).sum() == pytest.approx(near(theirs, y, x).sum(), rel=0.01)
    # WSClean restores a source in a corner to twice its own model, so the edges are left out.
    ours, theirs = (each[16:-16, 16:-16] for each in both("image"))
    assert ours.max() == pytest.approx(theirs.max(), rel=0.01, abs=5 * noise)

    catalogue = QTable.read(tmp_path / "ours-catalogue.ecsv")
    listed = catalogue["position"][~catalogue["resolved"]][0]
    wcs = WCS(fits.getheader(tmp_path / "theirs-image.fits")).celestial
    assert listed.separation(wcs.pixel_to_world(x, y)).rad < 0.2 * pixel


def test_cancelling_stops_endless_minor_cycles_and_they_hold_up_no_other_user(cluster, client):
    def cleaning_processes():
        everything = [each for node in cluster.nodes() for each in cluster.processes(node)]
        return killable_children(everything, "radler")

    endless = Cleaning(niter=10**15, gain=1e-12, spectral_terms=1, multiscale=True)
    with Client(home=cluster.home, owner="mallory") as mallory:
        sparse = Selection(channels=(0, 1), dumps=(0, 1))  # so that radler is used
        runs = [submit(mallory, endless, selection=sparse) for _ in range(MAX_RUNS)]
        wait_for(cleaning_processes, "minor cycles to begin")
        honest = submit(client, Cleaning(niter=100, nmiter=1))
        wait_for(lambda: client.status(honest).state == "complete", "another user's cleaning")
        workers = [cluster.process(node, "facet_worker") for node in cluster.nodes()]
        assert cleaning_processes()
        for run in runs:
            mallory.cancel(run)
    wait_for(lambda: not cleaning_processes(), "the minor cycles to be killed")
    assert all(worker.is_running() for worker in workers)


@pytest.mark.parametrize("terms", [None, 1], ids=["Clark", "Hogbom"])
def test_the_same_holds_for_minor_cycles_in_threads(cluster, client, terms):
    workers = [cluster.process(node, "facet_worker") for node in cluster.nodes()]

    def busy():
        return max(worker.cpu_percent(0.5) for worker in workers) > 10

    def is_cleaning(run):
        status = mallory.status(run)
        return status.state == "running" and "dirty" in status.products

    endless = Cleaning(niter=10**15, gain=1e-12, spectral_terms=terms)
    with Client(home=cluster.home, owner="mallory") as mallory:
        runs = [submit(mallory, endless) for _ in range(2)]
        wait_for(lambda: all(map(is_cleaning, runs)) and busy(), "minor cycles to begin")
        honest = submit(client, Cleaning(niter=100, nmiter=1))
        wait_for(lambda: client.status(honest).state == "complete", "another user's cleaning")
        assert not any("model-1" in mallory.status(run).products for run in runs)
        for run in runs:
            mallory.cancel(run)
    wait_for(lambda: not busy(), "the minor cycles to stop")
    assert all(worker.is_running() for worker in workers)
