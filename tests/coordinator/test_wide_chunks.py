"""Passes over chunks that are cut between units, on a real cluster."""

import signal
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.parts import ChunkPart
from skyfacet.planning import Plan, PlanOptions, WorkerResources, make_plan
from skyfacet.planning.parts import SplitChunks
from tests.support.clusters import local_cluster
from tests.support.passes import LONG, Service
from tests.support.plans import GIB, simulation_of


@pytest.fixture(scope="module")
def service(tmp_path_factory) -> Iterator[Service]:
    with local_cluster(tmp_path_factory.mktemp("home"), nodes=2) as cluster:
        cluster.await_engine(cluster.nodes())
        yield Service(cluster)


def scattered_plan() -> Plan:
    """Each chunk is in several parts, which are dealt to 60 units at random."""
    simulation = simulation_of(LONG)
    whole = simulation.footprints()
    limit = np.median(whole["rows"] * whole["channels"]) / 3
    split = SplitChunks.cut(whole, simulation.sampling, lambda f: f["rows"] * f["channels"] > limit)
    plan = make_plan(
        simulation.image, split.footprints, WorkerResources(2, 2, GIB, GIB), PlanOptions(facets=4)
    )
    order, units = np.random.default_rng(0).permutation(plan.chunks), 60
    edges = np.linspace(0, len(order), units + 1).astype(np.int64)
    ones = np.ones(units, np.int64)
    return split.named_in(replace(plan, chunks=order, edges=edges, costs=1.0 * ones, sizes=ones))


@pytest.mark.parametrize("kind", ["invert", "predict"])
def test_each_part_is_counted_once_although_a_gridder_dies(service: Service, kind: str) -> None:
    id = service.submit(kind, plan=scattered_plan(), held=True)
    service.streaming(id)
    service.worker("gridder").send_signal(signal.SIGKILL)
    run = service.checked(id)
    accepted = run.observation.accepted
    for counted in service.runs.manifest(run).counted:
        assert (counted.chunks, counted.visibilities) == (accepted.chunks, accepted.visibilities)


def test_a_receipt_in_the_catalog_is_small_however_many_chunks_it_has(service: Service) -> None:
    plan = scattered_plan()
    run = service.checked(service.submit("predict", plan=plan))
    receipts = service.cluster.catalog.scan(f"predicted/{run.id}/")
    assert len(receipts) == plan.unit_count
    assert np.diff(plan.edges).max() >= 8  # naming these alone would take more than the limit
    assert max(len(each.value) for each in receipts.values()) < 350


def test_a_predicted_chunk_is_absent_until_all_its_parts_are_written(service: Service) -> None:
    plan = scattered_plan()
    run = service.checked(service.submit("predict", plan=plan))
    lost = next(each for each in plan.unit_chunks_and_parts(0) if isinstance(each, ChunkPart)).chunk
    [first, *_] = service.cluster.catalog.scan(f"predicted/{run.id}/")
    service.cluster.catalog.commit({}, {}, [first])  # as before that unit was committed
    everything = set(range(run.observation.accepted.chunks))
    assert service.runs.predicted(run) == sorted(everything - set(plan.unit(0).tolist()))
    assert service.runs.predicted_chunk(run, lost) is None
