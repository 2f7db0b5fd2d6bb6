"""Runs of several steps on a real cluster: weights, the PSF and residuals, with faults."""

import time
from collections.abc import Iterator
from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from skyfacet import __version__, reference
from skyfacet.client import Client, RunOptions, Weighting
from skyfacet.client.client import RunEndedError
from skyfacet.client.models import Model
from skyfacet.errors import BadInputError, ConflictError, DamagedError, NotFoundError
from skyfacet.operations import operation_of
from skyfacet.operations.base import Job
from skyfacet.planning import Plan
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import write_tile
from skyfacet.state.records import SimulationSpec
from skyfacet.state.runs import Runs
from tests.support.clusters import (
    LocalCluster,
    kill_coordinator_and_facet_workers,
    local_cluster,
    saved_in,
    wait_for,
)
from tests.support.plans import observe, one_pass, plan_of, simulation_of
from tests.support.weighted import true_products

CORED = SimulationSpec("cored", 4, {"antennas": 40, "channels": 64, "dumps": 8, "size": 256})
LONG = SimulationSpec("standin", 2, {"antennas": 30, "channels": 320, "dumps": 24, "size": 512})
SKY = simulation_of(CORED)
PIXEL = SKY.image.pixel
BRIGGS = Weighting("briggs", 0.0)


def noise(size: int) -> np.ndarray:
    return np.random.default_rng(0).normal(size=(size, size)).astype(np.float32)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with local_cluster(tmp_path_factory.mktemp("steps")) as up:
        with Client(home=up.home) as client:
            client.simulate(CORED.preset, "sky", seed=CORED.seed, options=CORED.options)
        yield up


def assert_right(client: Client, runs: Runs, id: str, true: dict[str, np.ndarray]) -> None:
    status, run = client.wait(id, timeout=400), runs.get(id)
    assert client.verify(id) == []
    for product in status.products:
        assert reference.error(client.image(id, product), true[product]) <= 1e-6
    for step in run.steps:
        manifest = client.manifest(id, step.name)
        assert {each.exact_weight_sum for each in manifest.counted} == {
            str(run.observation.accepted.weight_sum)
        }


@pytest.mark.parametrize(
    ("weighting", "subtracts"),
    [
        (Weighting("uniform"), False),
        (Weighting("briggs", 0.5, taper=3 * PIXEL, min_uvw_metres=25, max_uv=0.301 / PIXEL), True),
        (Weighting(taper=6 * PIXEL, min_uv=0.0203 / PIXEL), False),
        (Weighting(), True),
    ],
)
def test_every_product_matches_the_reference(client, runs, weighting, subtracts) -> None:
    pixels = noise(SKY.image.size) if subtracts else None
    model = Model(SKY.image, lambda y, x: pixels[y, x]) if subtracts else None
    options = RunOptions(facets=9)
    id = client.invert("sky", SKY.image, options, weighting=weighting, psf=True, subtract=model).id
    assert_right(client, runs, id, true_products(SKY, weighting, pixels))

    status, run = client.status(id), runs.get(id)
    assert status.products == ["psf", "image"]
    assert len(status.steps) == 2 + weighting.needs_density
    assert client.manifest(id).image.beam == client.manifest(id, "psf").image.beam is not None
    assert not [key for key in runs.store.keys(f"runs/{id}/") if "/predicted/" in key]
    for step in run.steps:
        plan = runs.plan(run, step)
        assert 0 < step.statistics["gridder_peak_bytes"] <= plan.gridder_bytes
        assert 0 < step.statistics["facet_worker_peak_bytes"] <= plan.facet_worker_bytes


def test_a_result_says_how_it_was_made(client: Client) -> None:
    first = client.wait(client.invert("sky", SKY.image).id)
    assert [step.name for step in first.steps] == first.products == ["image"]
    with pytest.raises(NotFoundError, match="no product psf"):
        client.image(first.id, "psf")
    with pytest.raises(BadInputError, match="--size 256"):
        client.invert(
            "sky", replace(SKY.image, size=128), cleaning=Cleaning(), continue_from=first.id
        )

    id = client.invert("sky", SKY.image, weighting=BRIGGS, psf=True, subtract=first.id).id
    provenance = client.wait(id).provenance
    assert provenance.version == __version__
    assert provenance.settings["weighting"]["scheme"] == "briggs"
    assert provenance.inputs.keys() == {"observation sky", f"model {first.id}"}
    psf = client.open_image(id, "psf")
    assert psf.attrs == {"run": id, "product": "psf"} | provenance.model_dump()
    assert psf.image.attrs["wcs"]["BMAJ"] == np.degrees(client.manifest(id).image.beam.major)


@pytest.mark.parametrize("scheme", ["natural", "briggs"])
def test_limits_that_leave_nothing_fail_plainly(client: Client, scheme) -> None:
    run = client.invert("sky", SKY.image, weighting=Weighting(scheme, min_uvw_metres=1e9))
    with pytest.raises(RunEndedError, match="wider uv limits"):
        client.wait(run.id)


@cache
def true_long_products() -> dict[str, np.ndarray]:
    return true_products(simulation_of(LONG), BRIGGS, noise(512))


def submit(
    runs: Runs, id: str, recipe: SimulationSpec, plan: Plan, checkpoint_seconds, **wishes
) -> None:
    """A residual, straight to the catalog, so that the test can choose its plan."""
    observation, image = observe(runs.catalog, runs.store, recipe), plan.layout.image
    tile = write_tile(runs.store, "models", noise(image.size), image.size, "float32")
    model = StoredImage(image, observation.pointing, image.size, "float32", (tile,))
    runs.submit(one_pass(id, observation, plan, None, "me", checkpoint_seconds, model, **wishes))


def submit_long(runs: Runs, id: str) -> None:
    submit(runs, id, LONG, plan_of(LONG), 0.05, weighting=BRIGGS, psf=True)


def await_facets_on_both_nodes(cluster, runs: Runs, id: str, killed: list) -> None:
    """Otherwise the next step may begin on one node, and its kill would find no facets."""
    node = cluster.leader().node
    wait_for(lambda: set(cluster.processes(node, "facet_worker")) - set(killed), "a new worker")
    replaced = time.time()
    wait_for(
        lambda: (live := runs.live(id)) and live.updated > replaced and len(live.placement) == 2,
        "the new worker to take facets",
    )


@pytest.mark.parametrize(
    ("roles", "restored"), [(("gridder", "facet_worker"), 2), (("coordinator",), 4)]
)
def test_kills_in_every_step_cost_only_time(cluster, client, runs, roles, restored) -> None:
    id, seen = roles[0], list[float]()
    cluster.holds.hold(id)
    submit_long(runs, id)
    for step in ("density", "psf", "image"):
        run = saved_in(runs, id, step, seen)
        victims = [cluster.process(cluster.leader().node, role) for role in roles]
        for victim in victims:
            victim.kill()
        assert run.overall_progress(0) < run.progress < run.overall_progress(1)
        with pytest.raises(ConflictError):
            runs.manifest(run)
        if "facet_worker" in roles:
            await_facets_on_both_nodes(cluster, runs, id, victims)
        cluster.holds.release_step(id)
    cluster.holds.release(id)
    assert_right(client, runs, id, true_long_products())
    assert seen == sorted(seen)
    run = runs.get(id)
    assert [step.statistics["facets_restored"] for step in run.steps] == [restored] * 3

    wait_for(lambda: id not in runs.unswept(), "the sweep")
    assert runs.verify(run) == []
    assert not [key for key in runs.store.keys(f"runs/{id}/") if "checkpoints" in key]


def test_a_new_coordinator_restores_every_step_from_its_checkpoints(cluster, client, runs) -> None:
    id, seen = "restored", list[float]()
    cluster.holds.hold(id)
    submit_long(runs, id)
    for step in ("density", "psf", "image"):
        saved_in(runs, id, step, seen)
        kill_coordinator_and_facet_workers(cluster)
        cluster.holds.release_step(id)
    cluster.holds.release(id)
    assert_right(client, runs, id, true_long_products())
    assert seen == sorted(seen)
    for step in runs.get(id).steps:
        assert (step.statistics["facets_restored"], step.statistics["facets_adopted"]) == (4, 0)


def test_a_residual_survives_a_kill_while_its_tiles_are_written(cluster, client, runs) -> None:
    """Units are replayed for the lost facets, with the models of those that have finished."""
    recipe = SimulationSpec(
        "standin", 5, {"antennas": 20, "channels": 64, "dumps": 8, "size": 1024}
    )
    victim = cluster.process(cluster.leader().node, "facet_worker")
    submit(runs, "late", recipe, plan_of(recipe, units=4, facets=16), checkpoint_seconds=300)
    tiles = cluster.home / "store" / "runs" / "late" / "tiles"
    while not (tiles.exists() or runs.get("late").finished):
        time.sleep(0.001)
    victim.kill()
    assert_right(
        client, runs, "late", true_products(simulation_of(recipe), Weighting(), noise(1024))
    )


def test_a_damaged_tile_of_density_is_named_and_never_used(cluster, client, runs) -> None:
    id = client.wait(client.invert("sky", SKY.image, weighting=BRIGGS).id).id
    key = runs.manifest(runs.get(id), "density").density.tiles[0].key
    (cluster.home / "store" / key).write_bytes(b"rot")
    assert [key in problem for problem in client.verify(id)] == [True]
    run, plan = runs.get(id), runs.plan(runs.get(id))
    job = Job("", id, run.observation, plan.layout, 1, 1, 0, 0, operation_of(run.step))
    with pytest.raises(DamagedError, match=key):
        list(
            map(
                job.operation.chunk_preparer(job, runs.store),
                map(SKY.chunk, range(SKY.chunk_count)),
            )
        )


def test_a_run_cancelled_in_its_last_step_keeps_the_products_before(client, runs) -> None:
    submit_long(runs, "halted")
    saved_in(runs, "halted", "image", [])
    assert client.cancel("halted").products == ["psf"]
    wait_for(lambda: "halted" not in runs.unswept(), "the sweep")
    assert reference.error(client.image("halted", "psf"), true_long_products()["psf"]) <= 1e-6
    with pytest.raises(ConflictError):
        client.image("halted")


def waiting_for(client: Client, id: str) -> str:
    return getattr(client.status(id).live, "waiting_for", "")


def test_a_paused_run_says_so_however_briefly_it_was_resumed(client, runs) -> None:
    submit_long(runs, "fitful")
    for _ in range(4):
        client.pause("fitful")
        wait_for(lambda: "resume" in waiting_for(client, "fitful"), "a pause", 30)
        client.resume("fitful")
    client.cancel("fitful")


def test_pauses_in_every_step_lose_nothing_and_deleting_leaves_nothing(
    cluster, client, runs
) -> None:
    cluster.holds.hold("rested")
    submit_long(runs, "rested")
    for step in ("density", "psf", "image"):
        saved_in(runs, "rested", step, [])
        streamed = client.pause("rested").progress
        wait_for(lambda: "resume" in waiting_for(client, "rested"), "a pause")
        status, run = client.status("rested"), runs.get("rested")
        assert (status.state, status.paused) == ("queued", True)
        assert status.progress >= streamed
        assert len({each.units for each in run.checkpoints.values()}) <= 1
        with pytest.raises(ConflictError):
            client.delete_observation(client.observation(status.observation))
        cluster.holds.release_step("rested")
        client.resume("rested")
        assert "resume" not in waiting_for(client, "rested")
    cluster.holds.release("rested")
    assert_right(client, runs, "rested", true_long_products())
    client.delete_run("rested")
    wait_for(lambda: not list(runs.store.keys("runs/rested/")), "its space to be freed")
