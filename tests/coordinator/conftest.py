"""For the modules that start a `cluster` of their own."""

from collections.abc import Iterator

import pytest

from skyfacet.client import Client
from skyfacet.state.backends import open_store
from skyfacet.state.runs import Runs
from tests.support.clusters import LocalCluster


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[Client]:
    cluster.await_engine(cluster.nodes())
    with Client(home=cluster.home) as connected:
        yield connected


@pytest.fixture
def runs(cluster: LocalCluster) -> Runs:
    return Runs(cluster.catalog, open_store(str(cluster.home / "store")))
