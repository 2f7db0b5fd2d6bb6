"""On real nodes, a worker plans a run that was accepted by a sample."""

import signal

import pytest

from skyfacet import reference
from skyfacet.admission import sampling
from skyfacet.admission import submission as admission
from skyfacet.api.schemas import NewInvert
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.state.cluster.users import CLUSTER
from tests.coordinator.test_cancelling import true_image
from tests.support.cancelling import beside_a_source, push
from tests.support.clusters import await_end, local_cluster, tree, wait_for


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("planning"), 2, 1) as up:
        yield up


def test_it_outlives_the_worker_and_the_leader_that_began_its_plan(
    cluster, client, runs, monkeypatch
):
    """The image needs a spare plan too."""
    samples, values, weights = beside_a_source(1.1)
    push(client, "vast", samples, values, weights, chunks=40)
    monkeypatch.setattr(sampling, "MANY_CHUNKS", 8)
    monkeypatch.setattr(sampling, "SAMPLE_CHUNKS", 8)
    new = NewInvert(owner=client.owner, observation="vast", image=samples.image)
    hosts = [cluster.process(node, "facet_worker") for node in cluster.nodes()]
    coordinator = cluster.process(cluster.leader().node, "coordinator")

    api = Context(runs.catalog, runs.store, Limits())
    assert admission.submit(api, "run", new, CLUSTER).provisional
    host = wait_for(lambda: next((each for each in hosts if each.children()), None), "a planner")
    family = tree(host)
    coordinator.send_signal(signal.SIGKILL)
    host.send_signal(signal.SIGKILL)
    await_end(family)

    status = client.wait("run")
    assert [step.name for step in status.steps] == ["coarse-image", "image"]
    assert (status.chunks, status.warnings, client.verify("run")) == (40, [], [])
    pixels, true = true_image(samples, values, weights)
    assert reference.error(client.image("run")[pixels], true) <= 1e-6
