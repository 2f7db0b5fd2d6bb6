"""Draining nodes of a real cluster under running passes, as an operator sees it."""

import json
import signal
from collections.abc import Iterator

import httpx
import pytest

from skyfacet.client import Client
from skyfacet.system.logs import FORMAT
from tests.support.clusters import local_cluster, signal_all, wait_for
from tests.support.commands import Shell
from tests.support.metrics import samples
from tests.support.passes import Service


@pytest.fixture
def service(tmp_path, monkeypatch) -> Iterator[Service]:
    monkeypatch.setenv(FORMAT, "json")
    with local_cluster(tmp_path) as cluster:
        cluster.await_engine(cluster.nodes())
        yield Service(cluster)


@pytest.fixture
def client(service) -> Iterator[Client]:
    with Client(home=service.cluster.home) as client:
        yield client


def begin(service: Service, kind: str) -> str:
    """An invert has work worth saving by then, and no checkpoint."""
    id = service.submit(kind, checkpoint_seconds=1e6, held=True)
    service.streaming(id)
    return id


def drain_and_kill(service: Service, client: Client, node: str, run: str) -> None:
    client.drain(node)
    client.await_drain(node)
    signal_all(service.cluster.processes(node), signal.SIGKILL)
    assert not client.status(run).ended, "The run ended before the drain."


def test_a_drained_node_is_killed_at_no_cost_and_comes_back_drained(service, client):
    cluster = service.cluster
    shell, leader = Shell(cluster.home, cluster.home), cluster.leader()
    (node,) = cluster.nodes().keys() - {leader.node}
    first = cluster.nodes()[node].pid
    id = begin(service, "invert")
    drain_and_kill(service, client, node, id)
    counts = service.checked(id).statistics
    assert (counts["facets_moved"], counts["checkpoints"]) == (2, 2)
    assert counts["units_replayed"] == counts["facets_restored"] == 0
    plan = service.runs.plan(service.runs.get(id))
    with_moved_facets = plan.facet_worker_bytes + 2 * plan.facet_bytes
    assert counts["facet_worker_peak_bytes"] <= counts["facet_worker_reserved_bytes"]
    assert counts["facet_worker_reserved_bytes"] == with_moved_facets

    wait_for(lambda: cluster.nodes()[node].pid != first, "the restart")
    assert cluster.await_engine(cluster.nodes()) == leader
    assert shell.run(f"drain {node} --wait") == f"Node {node} is drained.\n"
    assert "drained" in shell.run("nodes")
    assert "--force" in shell.refusal(f"drain {leader.node}")
    id = begin(service, "predict")
    assert list(service.runs.live(id).placement) == [leader.node]
    assert not [each for each in events(cluster.home / "nodes" / node) if each.get("run") == id]

    shell.run(f"undrain {node}")
    service.checked(id)
    id = begin(service, "predict")
    assert node in service.runs.live(id).placement
    drain_and_kill(service, client, node, id)
    assert service.checked(id).statistics["facets_moved"] == 2


def test_a_drained_leader_saves_every_facet_and_hands_over(service, client):
    cluster = service.cluster
    before = cluster.leader()
    id = begin(service, "invert")
    streamed = service.runs.live(id).streamed
    drain_and_kill(service, client, before.node, id)
    after, run = cluster.leader(), service.runs.get(id)
    assert after.node != before.node
    assert run.progress >= streamed - 1e-9 and len(run.checkpoints) == 4
    assert len({each.units for each in run.checkpoints.values()}) == 1

    url, headers = cluster.nodes()[after.node].url, {"Authorization": f"Bearer {cluster.token}"}
    found = samples(httpx.get(f"{url}/metrics", headers=headers, trust_env=False).text)
    assert found["leader_epoch",] == before.epoch + 1
    assert found["node_state", before.node, "drained"] == found["runs", "running"] == 1
    assert (
        0
        < found["node_memory_available_bytes", after.node]
        < found["node_memory_bytes", after.node]
    )
    assert found["run_progress", id] >= run.progress
    assert service.checked(id).statistics["facets_restored"] == 4
    assert cluster.leader() == after

    told = {(each.get("role"), each.get("epoch"), each.get("run")) for each in events(cluster.home)}
    for role in ("coordinator", "gridder", "facet_worker"):
        assert {(role, before.epoch, id), (role, after.epoch, id)} <= told
    assert {("supervisor", after.epoch, None), ("api", None, None)} <= told
    assert {each["node"] for each in events(cluster.home)} == set(cluster.nodes())
    assert cluster.token not in "".join(lines(cluster.home))


def lines(folder) -> list[str]:
    files = (path for path in folder.glob("**/logs/**/*") if path.is_file())
    return [line for path in files for line in path.read_text(errors="replace").splitlines()]


def events(folder) -> list[dict]:
    return [json.loads(line) for line in lines(folder) if line.startswith('{"level"')]
