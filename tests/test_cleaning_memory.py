"""Joined cleaning on many threads stays within its plan's memory, round after round."""

import pytest

from skyfacet.client import Cleaning, Client, RunOptions
from skyfacet.simulate import Simulation
from tests.support.clusters import local_cluster

SKY = {"antennas": 60, "dumps": 8, "channels": 16, "field": 2.0, "sources": 60, "noise": 0.3}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    home = tmp_path_factory.mktemp("cluster")
    with local_cluster(home, nodes=1, cores_per_node=8), Client(home=home) as client:
        yield client


@pytest.mark.parametrize("size", [1024, 2400])
def test_eight_threads_stay_within_the_plan(client, size: int) -> None:
    """The first has seven idle threads to help it, and the last has boxes for them all."""
    name, options = f"sky-{size}", SKY | {"size": size}
    client.simulate("standin", name, seed=1, options=options)
    cleaning = Cleaning(nmiter=3, spectral_terms=4, sub_bands=8, multiscale=True, niter=20_000)
    image = Simulation("standin", 1, **options).image
    run = client.wait(client.invert(name, image, RunOptions(facets=1), cleaning=cleaning).id)
    steps = [each.statistics for each in run.steps]
    assert sum(each.get("iterations", 0) > 0 for each in steps) == 3
    most = max(each["facet_worker_reserved_bytes"] for each in steps)
    assert 0 < max(each["facet_worker_peak_bytes"] for each in steps) <= most
