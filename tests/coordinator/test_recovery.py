"""Work in memory outlives the leader, and a lost facet is rebuilt from the gridders' logs.

No checkpoint is taken, so whatever is not done again must have been adopted or replayed.
"""

import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from skyfacet.workers.unit_log import has_room
from tests.support.clusters import LocalCluster, local_cluster, signal_all, wait_for
from tests.support.passes import Service

NEVER = 1e6


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with local_cluster(tmp_path_factory.mktemp("recovery"), nodes=3) as cluster:
        yield cluster


@pytest.fixture
def service(cluster: LocalCluster) -> Service:
    return when_ready(cluster)


@pytest.fixture
def untroubled(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Service]:
    """A cluster of its own. A leader that has lost several heads or coordinators in quick
    succession, as in the other tests, rightly gives up the next head's state.

    Its leader stays, so that only the coordinator that met a silent head can go on with the pass.
    It would otherwise give way after 20 s, in which a busy machine may not start a coordinator.
    """
    monkeypatch.setenv("SKYFACET_TEST_LEADER_STAYS", "1")
    with local_cluster(tmp_path, nodes=3) as cluster:
        yield when_ready(cluster)


def when_ready(cluster: LocalCluster) -> Service:
    cluster.await_engine(["node0", "node1", "node2"])
    cluster.await_standby()
    return Service(cluster)


def begin(service: Service, kind: str) -> tuple[str, dict[str, list[int]]]:
    """Return a run that is a fifth done, and where its facets are."""
    id = service.submit(kind, checkpoint_seconds=NEVER, held=True)
    service.streaming(id)
    live = wait_for(lambda: (live := service.runs.live(id)).streamed > 0.2 and live, "a fifth")
    assert live.streamed < 0.9, "A fault would race the end of this pass."
    return id, live.placement


def resumed(service: Service, id: str, fence: int) -> None:
    """Wait until a later coordinator than that of `fence` reports on the run."""
    wait_for(lambda: service.cluster.fence() != fence, "another coordinator")
    stale = service.runs.live(id)
    wait_for(lambda: service.runs.live(id) != stale, "its report")


@pytest.mark.parametrize("kind", ["invert", "predict"])
@pytest.mark.parametrize("role", ["coordinator", "head"])
def test_every_facet_outlives_the_coordinator_and_the_head(service, kind, role):
    cluster, (id, _) = service.cluster, begin(service, kind)
    fence = cluster.fence()
    cluster.process(cluster.leader().node, role).kill()
    resumed(service, id, fence)
    figures = service.checked(id).statistics
    assert figures["facets_adopted"] == 4 and figures["units_adopted"] > 0
    assert figures["gridded_visibilities"] < service.runs.get(id).observation.accepted.visibilities


@pytest.mark.parametrize("kind", ["invert", "predict"])
def test_the_other_nodes_facets_outlive_a_frozen_leader_and_its_waking(service, kind):
    cluster, (id, placement) = service.cluster, begin(service, kind)
    fence, leader = cluster.fence(), cluster.leader().node
    frozen = cluster.processes(leader)
    signal_all(frozen, signal.SIGSTOP)
    try:
        resumed(service, id, fence)
    finally:
        signal_all(frozen, signal.SIGCONT)
    figures = service.checked(id).statistics
    assert figures["facets_adopted"] == 4 - len(placement.get(leader, ()))


def test_a_pass_goes_on_before_the_new_head_answers(untroubled):
    service = untroubled
    cluster, (id, _) = service.cluster, begin(service, "invert")
    fence, old = cluster.fence(), cluster.process(node := cluster.leader().node, "head")
    old.kill()
    new = wait_for(lambda: set(cluster.processes(node, "head")) - {old}, "a new head")
    signal_all(new, signal.SIGSTOP)
    try:
        resumed(service, id, fence)
        assert [each.status() for each in new] == ["stopped"]
    finally:
        signal_all(new, signal.SIGCONT)
    assert service.checked(id).statistics["facets_adopted"] == 4


def test_a_lost_facet_is_rebuilt_from_the_logs(service):
    if not has_room(str(service.cluster.home), 2**30):
        pytest.skip("The disk is too full for gridders to keep logs.")
    id, placement = begin(service, "invert")
    service.cluster.process(next(iter(placement)), "facet_worker").kill()
    figures = service.checked(id).statistics
    assert figures["units_from_logs"] > 0
