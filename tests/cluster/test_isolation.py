"""No one run, record or misconfigured node may stop the others, on a real cluster."""

from collections.abc import Iterator

import pytest

from skyfacet.client import Client
from tests.support.clusters import LocalCluster, local_cluster, wait_for
from tests.support.commands import Shell
from tests.support.passes import Service
from tests.support.plans import TINY


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with local_cluster(tmp_path_factory.mktemp("isolation")) as running:
        yield running


def test_a_threshold_that_overflows_harms_nothing(cluster: LocalCluster, client: Client) -> None:
    fence, options = cluster.fence(), {"antennas": 30, "channels": 4, "size": 64, "noise": 1000}
    client.simulate("demo", "loud", options=options)
    command = "invert loud --size 64 --scale 112.5asec --niter 10 --auto-threshold 1e308 --detach"
    id = Shell(cluster.home, cluster.home).run(command).strip()
    assert Service(cluster).ended(id).state == "complete"
    assert client.status(id).state == "complete"
    assert cluster.fence() == fence


def test_unreadable_records_do_not_stop_the_coordinator(cluster, client) -> None:
    service, fence = Service(cluster), cluster.fence()
    kinds = "runs", "queue", "sweep", "nodes", "users", "drains", "models", "uploads"
    keys = [f"{kind}/bad" for kind in kinds]
    cluster.catalog.commit({}, dict.fromkeys([*keys, "standing"], b"not JSON"))
    id = service.submit("invert", TINY)
    service.checked(id, TINY)
    wait_for(lambda: id not in service.runs.unswept(), "the sound run to be swept")
    assert cluster.fence() == fence
    assert client.cancel("bad").state == "cancelled"
    cluster.catalog.commit({}, {}, keys)
