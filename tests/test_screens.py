"""Screens through the service, on the simulator's ionosphere and under faults."""

import numpy as np
import pytest

from skyfacet.client import Client, RunOptions
from skyfacet.simulate import Simulation
from tests.support.clusters import kill_as_steps_begin, local_cluster

SKY = {"antennas": 100, "dumps": 4, "channels": 4, "size": 256, "sources": 100}
SKY |= {"ionosphere": 15, "noise": 0.03}
IMAGE = Simulation("dishes", 1, **SKY).image
FOUR = RunOptions(facets=4, checkpoint_seconds=0.5)


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    home = tmp_path_factory.mktemp("home")
    with local_cluster(home, nodes=2) as cluster, Client(home=home) as client:
        client.simulate("dishes", "sky", seed=1, options=SKY)
        yield cluster, client


def test_the_image_is_the_same_when_workers_and_the_leader_die(service):
    cluster, client = service
    calm = client.wait(client.selfcal("sky", IMAGE, FOUR).id)
    steps = [each.name for each in calm.steps if each.statistics.get("screens")]
    assert len(steps) > 3 and not calm.warnings and not client.verify(calm.id)
    again = client.selfcal("sky", IMAGE, FOUR).id
    roles = dict(zip(steps, ["gridder", "facet_worker", "coordinator"], strict=False))
    kill_as_steps_begin(cluster, client, again, roles)
    client.wait(again)
    assert np.abs(client.image(again) - client.image(calm.id)).max() < calm.cycles[-1].noise
