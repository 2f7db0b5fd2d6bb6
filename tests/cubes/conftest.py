"""One small cluster for every test of cubes, with a noisy sky that has flags."""

import pytest

from skyfacet.client import Client
from tests.cubes.truth import OPTIONS
from tests.support.clusters import local_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cubes"), 1, 2) as up:
        with Client(home=up.home) as client:
            client.simulate("standin", "sky", seed=5, options=OPTIONS)
        yield up


@pytest.fixture
def client(cluster):
    with Client(home=cluster.home) as client:
        yield client
