"""`delete --older-than` takes only what is old, whichever one clock is wrong."""

import time
from dataclasses import replace
from types import SimpleNamespace
from unittest import mock

import pytest

from skyfacet.cli import queue
from skyfacet.client.models import Model, upload_model
from skyfacet.state.cluster.nodes import all_nodes, report
from tests.support.service import NEW, SIMULATION, TOKEN, running_service

DAY = 86400


@pytest.fixture
def service(tmp_path, monkeypatch):
    with running_service(tmp_path) as service:
        monkeypatch.setenv("SKYFACET_URL", service.url)
        monkeypatch.setenv("SKYFACET_TOKEN", TOKEN)
        service.add_node("n0"), service.add_node("n1")
        yield service


def set_clocks(service, *times):
    for node, seen in zip(all_nodes(service.catalog), times, strict=True):
        report(service.catalog, replace(node, seen=seen))


def delete_old(service):
    queue.delete(older_than="30d", with_observations=True, owner="tester")
    queue.delete(older_than="30d")
    return [len(each()) for each in (service.client.observations, service.client.runs)]


@pytest.mark.parametrize("wrong", ["a node's is slow", "the user's is fast"])
def test_no_one_clock_gets_new_data_deleted(service, monkeypatch, wrong):
    client, now = service.client, time.time()
    served = now - 40 * DAY if "slow" in wrong else now
    set_clocks(service, now, served)
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: served)
        service.simulate(), service.simulate("unused")
        client.cancel(client.invert("obs", SIMULATION.image).id)
        upload_model(client, Model(SIMULATION.image, SIMULATION.model), SIMULATION.pointing, None)
    set_clocks(service, now, now)
    if "fast" in wrong:
        monkeypatch.setattr(queue, "time", SimpleNamespace(time=lambda: now + 40 * DAY))
    assert delete_old(service) == [2, 1] and client.models()

    set_clocks(service, now + 40 * DAY, now + 40 * DAY)  # when it is true, they go
    monkeypatch.setattr(queue, "time", SimpleNamespace(time=lambda: now + 40 * DAY))
    assert delete_old(service) == [0, 0] and not client.models()


def test_an_observations_age_counts_from_its_sealing(service, monkeypatch):
    now = time.time()
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: now - 40 * DAY)
        ingest = service.client.open("obs", NEW)
        service.client.put_chunk(ingest, 0, SIMULATION.chunk(0))
    service.client.seal(ingest, 1)
    assert delete_old(service) == [1, 0]


def test_an_old_ingest_that_is_sealed_during_the_command_is_kept(service, monkeypatch):
    now, client = time.time(), service.client
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: now - 40 * DAY)
        ingest = client.open("obs", NEW)
        client.put_chunk(ingest, 0, SIMULATION.chunk(0))
    targets = list(queue._old_targets(client, now - 30 * DAY, ingest.owner, True))
    client.seal(ingest, 1)
    for _, remove in targets:
        remove()
    assert len(client.observations()) == 1


def test_an_old_model_stays_while_a_run_that_used_it_does(service):
    service.simulate()
    client = service.client
    run = client.predict("obs", Model(SIMULATION.image, SIMULATION.model))
    with mock.patch.object(client, "runs", lambda: [run.model_copy(update={"owner": "bob"})]):
        assert not list(queue._old_targets(client, time.time() + DAY, None, False))
    with mock.patch.object(client, "runs", list):
        assert len(list(queue._old_targets(client, time.time() + DAY, None, False))) == 1


@pytest.mark.parametrize("setting", ["model", "subtract", "gains", "parent"])
def test_an_old_run_stays_while_a_run_that_used_its_results_does(service, setting):
    service.simulate()
    client = service.client
    ended = client.cancel(client.invert("obs", SIMULATION.image).id)

    def run(id, used, age):
        used = {"run": used, "cycle": 1} if used and setting == "parent" else used
        provenance = ended.provenance.model_copy(update={"settings": {setting: used}})
        changes = {"id": id, "finished": ended.finished - age, "provenance": provenance}
        return ended.model_copy(update=changes)

    runs = [run("a", None, DAY), run("b", "a", DAY), run("idle", "a", DAY), run("new", "b", 0)]
    with mock.patch.object(client, "runs", lambda: runs):
        targets = queue._old_targets(client, ended.finished - 1, ended.owner, False)
        assert [name for name, _ in targets] == ["run idle"]
