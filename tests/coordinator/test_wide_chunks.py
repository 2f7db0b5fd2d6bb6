"""Passes over chunks that are cut between units, on a real cluster."""

import signal
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from skyfacet import reference
from skyfacet.client import Client, Selection
from skyfacet.client.results import all_predicted
from skyfacet.data.parts import ChunkPart
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.errors import DamagedError
from skyfacet.planning import Plan, PlanOptions, WorkerResources, make_plan
from skyfacet.planning.parts import SplitChunks
from skyfacet.service.app import create_app
from skyfacet.service.routes import predictions
from skyfacet.service.server import serving
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.chunks.sources import whole_source
from skyfacet.state.chunks.views import View
from skyfacet.state.predictions.parcels import split_parcel
from skyfacet.store import write
from tests.support.clusters import local_cluster
from tests.support.passes import LONG, Service, model_of
from tests.support.plans import GIB, observe, simulation_of


@pytest.fixture(scope="module")
def service(tmp_path_factory) -> Iterator[Service]:
    with local_cluster(tmp_path_factory.mktemp("home"), nodes=2) as cluster:
        cluster.await_engine(cluster.nodes())
        yield Service(cluster)


def scattered_plan(source=None) -> Plan:
    """Each chunk is in several parts, which are dealt to 60 units at random."""
    simulation = simulation_of(LONG)
    source = source or simulation
    whole = source.footprints()
    limit = np.median(whole["rows"] * whole["channels"]) / 3
    split = SplitChunks.cut(whole, source.sampling, lambda f: f["rows"] * f["channels"] > limit)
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


@pytest.mark.parametrize(("kind", "victim"), [("invert", "facet_worker"), ("predict", "gridder")])
def test_parts_of_shifted_chunks_are_right_although_a_worker_dies(service, kind, victim) -> None:
    """The new centre is due north, so the baselines turn about the u axis alone."""
    simulation, stored = simulation_of(LONG), observe(service.cluster.catalog, service.store, LONG)
    (east, north), step = stored.pointing.direction, 0.1
    selection = Selection(centre=(east, north + step))
    view = View.choose([stored], [whole_source(service.store, stored)], selection)
    shifted = replace(view.observation, table=write(service.store, "models/picks", view.picks))
    id = service.submit(kind, plan=scattered_plan(view), observation=shifted, held=True)
    service.streaming(id)
    service.worker(victim).send_signal(signal.SIGKILL)
    assert service.ended(id).state == "complete"

    blocks, turns, image = [], [], simulation.image
    rotation = Rotation.from_euler("x", step).as_matrix()
    for chunk in map(simulation.chunk, range(simulation.chunk_count)):
        old, frequencies = chunk.sampling.uvw, chunk.sampling.frequencies
        new = old @ rotation.T
        turns.append(np.exp(2j * np.pi * np.outer((old - new)[:, 2], frequencies) / SPEED_OF_LIGHT))
        blocks.append((new, frequencies, chunk.visibilities * turns[-1], chunk.weights))
    with Client(home=service.cluster.home) as client:
        if kind == "invert":
            ours, right = client.image(id), reference.invert_blocks(blocks, image.size, image.pixel)
        else:
            ours = np.concatenate([each.visibilities.ravel() for each in client.visibilities(id)])
            each = reference.predict_blocks((b[:2] for b in blocks), model_of(LONG), image.pixel)
            right = np.concatenate([(v / t).ravel() for v, t in zip(each, turns, strict=True)])
    assert reference.error(ours, right) <= 1e-6


def test_a_receipt_in_the_catalog_is_small_however_many_chunks_it_has(service: Service) -> None:
    plan = scattered_plan()
    run = service.checked(service.submit("predict", plan=plan))
    receipts = service.cluster.catalog.scan(f"predicted/{run.id}/")
    assert len(receipts) == plan.unit_count
    assert np.diff(plan.edges).max() >= 8  # naming these alone would take more than the limit
    assert max(len(each.value) for each in receipts.values()) < 420


def test_a_predicted_chunk_is_absent_until_all_its_parts_are_written(service: Service) -> None:
    plan = scattered_plan()
    run = service.checked(service.submit("predict", plan=plan))
    lost = next(each for each in plan.unit_chunks_and_parts(0) if isinstance(each, ChunkPart)).chunk
    [first, *_] = service.cluster.catalog.scan(f"predicted/{run.id}/")
    service.cluster.catalog.commit({}, {}, [first])  # as before that unit was committed
    everything = set(range(run.observation.accepted.chunks))
    assert service.runs.predicted(run) == sorted(everything - set(plan.unit(0).tolist()))
    assert service.runs.predicted_chunk(run, lost) is None


@pytest.mark.parametrize("most", [1, 2**25])
def test_parcels_hold_the_same_chunks_and_end_where_they_are_full_or_one_is_absent(
    service: Service, monkeypatch, most: int
) -> None:
    monkeypatch.setattr(predictions, "CHUNK_COST", most)
    run = service.checked(service.submit("predict", plan=scattered_plan()))
    indices = service.runs.predicted(run)[::-1]
    app = create_app(service.cluster.catalog, service.runs.store, "token")
    with serving(app) as url, Client(url, "token") as client:
        alone = [encode_chunk(client.predicted_chunk(run.id, index)) for index in indices]
        assert list(map(encode_chunk, all_predicted(client, run.id, indices))) == alone
        parcel = list(split_parcel(client.predicted_parcel(run.id, indices)))
        assert len(parcel) == (1 if most == 1 else len(indices))
        [first, *_] = service.cluster.catalog.scan(f"predicted/{run.id}/")
        service.cluster.catalog.commit({}, {}, [first])
        [absent, *_] = set(indices) - set(service.runs.predicted(run))
        with pytest.raises(DamagedError, match=f"lacks chunk {absent}"):
            list(all_predicted(client, run.id, [*service.runs.predicted(run), absent]))
