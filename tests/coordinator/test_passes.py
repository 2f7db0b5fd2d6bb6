"""Whole passes on a real cluster, with faults, checked against the independent reference."""

import signal
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import pytest

from skyfacet.state.backends import open_catalog
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.observations import Observations
from skyfacet.state.records import SimulationSpec
from skyfacet.state.runs import Runs
from tests.support.clusters import LocalCluster, local_cluster, signal_all, tree, wait_for
from tests.support.passes import (
    LONG,
    Service,
)
from tests.support.plans import TINY, observe, plan_of, simulation_of


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with local_cluster(tmp_path_factory.mktemp("passes")) as cluster:
        yield cluster


@pytest.fixture
def service(shared_cluster: LocalCluster) -> Service:
    shared_cluster.await_engine(shared_cluster.nodes())
    return Service(shared_cluster)


def test_runs_share_the_cluster_and_leave_only_results(service: Service) -> None:
    long = service.submit("invert", held=True)
    service.under_way(long)
    small = [service.submit(kind, TINY) for kind in ("invert", "predict")]
    small_ends = [service.checked(id, TINY).finished for id in small]
    run = service.checked(long)
    assert max(small_ends) < run.finished
    plan = service.runs.plan(run)
    doing = "busy", "awaiting_store", "awaiting_facets", "between_units"
    shares = {each: run.statistics[f"gridder_{each}_fraction"] for each in doing}
    assert sum(shares.values()) == pytest.approx(1)
    assert (shares["awaiting_facets"] > 0) == (run.kind == "predict")
    assert 0 < run.statistics["gridder_peak_bytes"] <= plan.gridder_bytes
    assert 0 < run.statistics["facet_worker_peak_bytes"] <= plan.facet_worker_bytes
    assert service.runs.live(long) is None
    wait_for(lambda: long not in service.runs.unswept(), "the sweep")
    tiles = service.runs.manifest(run).image.tiles
    kept = {ref.key for ref in (run.workflow, run.step.plan, run.step.manifest, *tiles)}
    assert set(service.store.keys(f"runs/{long}/")) == kept


@pytest.mark.parametrize("kind", ["invert", "predict"])
def test_a_pause_frees_the_workers_and_no_unit_is_done_twice(service: Service, kind: str) -> None:
    id = service.submit(kind, checkpoint_seconds=1e6, held=True)
    service.streaming(id)
    streamed = service.runs.live(id).streamed
    service.runs.amend(id, paused=True)
    wait_for(lambda: not service.runs.live(id).placement, "the pause")
    saved = service.runs.get(id).progress
    assert saved >= streamed - 1e-9
    service.checked(service.submit("invert", TINY), TINY)
    assert service.runs.get(id).progress == saved < 1
    service.runs.amend(id, paused=False)
    run = service.checked(id)
    assert run.statistics["gridded_visibilities"] < run.observation.accepted.visibilities


def test_a_small_run_is_lent_a_gridder_by_one_with_long_units(service: Service) -> None:
    plan = plan_of(LONG, units=4)
    observation, tiny = observe(service.cluster.catalog, service.store, LONG), plan_of()
    with service.gridders_stopped():
        long = service.submit("invert", LONG, replace(plan, costs=60 * plan.costs), observation)
        wait_for(lambda: service.runs.live(long), "the long run")
        small = service.submit("predict", TINY, tiny)
        wait_for(lambda: service.runs.live(small), "the small run")
    service.checked(small, TINY)
    assert service.checked(long).statistics["units_called_off"]


def test_a_large_run_makes_way_for_a_small_one_and_then_finishes(service: Service) -> None:
    room = min(node.facet_memory for node in service.cluster.nodes().values())
    plan = plan_of(LONG)
    plan = replace(plan, facet_bytes=int(0.4 * room), overhead_bytes=0)
    large = service.submit("invert", plan=plan, checkpoint_seconds=1e6, held=True)
    service.streaming(large)
    small = service.submit("invert", TINY, replace(plan_of(units=4), facet_bytes=plan.facet_bytes))
    wait_for(lambda: service.runs.standing().waiting == (small,), "the small run to wait")
    small_finished = service.checked(small, TINY).finished
    assert 0 < service.runs.get(large).progress < 1, "It must save its work as it makes way."
    assert small_finished < service.checked(large).finished


@pytest.mark.parametrize("kind", ["invert", "predict"])
@pytest.mark.parametrize("role", ["gridder", "facet_worker"])
def test_a_killed_worker_costs_only_time(service: Service, kind: str, role: str) -> None:
    victim = service.worker(role)
    id = service.submit(kind, held=True)
    service.under_way(id)
    victim.kill()
    run = service.checked(id)
    if kind == "invert":
        assert run.statistics["facets_restored"] == (2 if role == "facet_worker" else 0)


@pytest.mark.parametrize(("kind", "role"), [("invert", "facet_worker"), ("predict", "gridder")])
def test_a_paused_worker_is_routed_around_and_replaced(
    service: Service, kind: str, role: str
) -> None:
    victim = service.worker(role)
    id = service.submit(kind, held=True)
    service.under_way(id)
    victim.suspend()
    service.checked(id)
    wait_for(lambda: service.worker(role).pid != victim.pid, "a replacement")


def test_a_cancelled_run_stops_and_the_next_goes_on(service: Service) -> None:
    id = service.submit("predict", held=True)
    service.under_way(id)
    cancelled = service.runs.cancel(id)
    readable = service.runs.predicted(cancelled)
    service.checked(service.submit("invert", TINY), TINY)
    assert service.runs.get(id) == cancelled
    assert service.runs.predicted(cancelled) == readable


def test_a_damaged_chunk_fails_its_run_by_name(service: Service) -> None:
    observations = Observations(service.cluster.catalog, service.store)
    simulation = simulation_of(TINY)
    opened = observations.open("rotten", "tester", simulation.pointing, "rotten")
    for index in range(simulation.chunk_count):
        observations.accept("rotten", index, b"".join(encode_chunk(simulation.chunk(index))))
    key = next(key for key in service.store.keys("observations/") if opened.id in key)
    observation = observations.seal("rotten", simulation.chunk_count)
    (service.cluster.home / "store" / key).write_bytes(b"rot")
    doomed = service.submit("invert", TINY, observation=observation)
    service.checked(service.submit("invert", TINY), TINY)
    run = service.ended(doomed)
    assert (run.state, run.step.manifest) == ("failed", None)
    assert key in run.error


@pytest.mark.parametrize(("kind", "results"), [("invert", "tiles"), ("predict", "predicted")])
def test_a_run_waits_for_a_store_that_refuses_writes(
    service: Service, kind: str, results: str
) -> None:
    id = f"refused-{kind}"
    obstacle = service.cluster.home / "store" / "runs" / id / results
    obstacle.parent.mkdir(parents=True)
    obstacle.touch()
    service.submit(kind, TINY, id=id)
    wait_for(lambda: getattr(service.runs.live(id), "waiting_for", "") == "the store", "a report")
    assert service.runs.get(id).state == "running"
    obstacle.unlink()
    service.checked(id, TINY)


def test_a_run_that_does_not_fit_waits_and_says_so(service: Service) -> None:
    vast = service.submit("invert", TINY, replace(plan_of(), facet_bytes=2**50))
    service.checked(service.submit("invert", TINY), TINY)
    assert "memory" in wait_for(lambda: service.runs.live(vast), "a report").waiting_for
    assert service.runs.get(vast).state == "queued"
    service.runs.cancel(vast)


def test_a_run_whose_facets_never_fit_fails_and_spares_the_others(tmp_path: Path) -> None:
    vast = SimulationSpec(TINY.preset, 3, TINY.options | {"size": 5000})
    understated = replace(plan_of(vast, units=2, facets=16), facet_bytes=1, overhead_bytes=1)
    with local_cluster(tmp_path, nodes=1, facet_memory=400 << 20) as cluster:
        service = Service(cluster)
        before = service.submit("invert")
        doomed = service.submit("predict", vast, understated)
        after = service.submit("invert", TINY)
        run = service.ended(doomed)
        assert run.state == "failed"
        assert "cap of 400 MiB" in run.error
        service.checked(before)
        service.checked(after, TINY)


CRASH = """
import os, sys

def crash(event, arguments):
    if event == "os.mkdir" and "runs/doomed/tiles" in str(arguments[0]):
        os.abort()

sys.addaudithook(crash)
"""


def test_a_run_that_always_crashes_its_facet_workers_fails_and_spares_the_others(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "sitecustomize.py").write_text(CRASH)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with local_cluster(tmp_path / "home") as cluster:
        service = Service(cluster)
        service.submit("invert", TINY, id="doomed")
        beside = service.submit("invert")
        run = service.ended("doomed")
        assert run.state == "failed"
        assert "facet workers die every time" in run.error
        service.checked(beside)


def test_a_killed_cluster_resumes_on_fewer_nodes_from_what_is_sound(tmp_path: Path) -> None:
    with local_cluster(tmp_path) as cluster:
        service = Service(cluster)
        ids = [service.submit(kind, held=True) for kind in ("invert", "predict")]
        for id in ids:
            service.under_way(id)
        everything = tree(cluster.up)
        signal_all(everything, signal.SIGKILL)
    service.runs = Runs(open_catalog(f"sqlite:///{tmp_path}/catalog.sqlite"), service.store)
    invert, predict = map(service.runs.get, ids)
    assert invert.state == predict.state == "running"
    first = service.runs.predicted(predict)[0]
    readable = bytes(service.runs.predicted_chunk(predict, first))
    rotten = [ref.key for ref in (*invert.checkpoints[0].copies, invert.checkpoints[1].copies[0])]
    for key in rotten:
        (tmp_path / "store" / key).write_bytes(b"rot")

    with local_cluster(tmp_path, nodes=1, cores_per_node=2) as cluster:
        service = Service(cluster)
        invert, predict = map(service.checked, ids)
        assert invert.statistics["facets_restored"] == 3
        assert invert.statistics["facets_adopted"] == 0  # so those three came from the store
        assert len(invert.warnings) == len(rotten)
        assert all(key in " ".join(invert.warnings) for key in rotten)
        assert predict.statistics["gridded_visibilities"] < simulation_of(LONG).visibilities
        assert bytes(service.runs.predicted_chunk(predict, first)) == readable


def test_a_run_planned_for_larger_gridders_waits_aside_and_the_next_cluster_gets_them(
    tmp_path: Path,
) -> None:
    greedy = replace(plan_of(TINY), gridder_bytes=12_500 * 2**20)  # above any derived cap
    with local_cluster(tmp_path, nodes=1) as cluster:
        service = Service(cluster)
        waiting = service.submit("invert", TINY, greedy)
        live = wait_for(lambda: service.runs.live(waiting), "a reason")
        assert "--gridder-memory" in live.waiting_for
        service.checked(service.submit("invert", TINY), TINY)
        assert service.runs.get(waiting).state == "queued"
    with local_cluster(tmp_path, nodes=1) as cluster:
        Service(cluster).checked(waiting, TINY)
