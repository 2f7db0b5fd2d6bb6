"""`delete --older-than` takes only what is old, whichever one clock is wrong."""

import time
from dataclasses import replace
from types import SimpleNamespace

import pytest

from skyfacet.cli import queue
from skyfacet.client.models import Model, upload_model
from skyfacet.errors import ConflictError
from skyfacet.state.cluster.nodes import all_nodes, report
from skyfacet.state.records import encode
from skyfacet.state.runs import Runs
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


def recorded(service, like, id, age=0.0, owner="tester", **settings):
    """Record a run that ended `age` seconds before another, and whose request had `settings`."""
    run = Runs(service.catalog, service.store).get(like)
    provenance = replace(run.provenance, settings=settings)
    run = replace(run, id=id, owner=owner, finished=run.finished - age, provenance=provenance)
    service.catalog.commit({}, {f"runs/{id}": encode(run)})


def test_an_old_model_stays_while_a_run_that_used_it_does(service):
    service.simulate()
    client, later = service.client, time.time() + DAY
    run = client.cancel(client.predict("obs", Model(SIMULATION.image, SIMULATION.model)).id)
    [model] = client.models()
    recorded(service, run.id, "bobs", owner="bob", model=model.id)
    client.delete_run(run.id)
    assert not list(queue._old_targets(client, later, None, False))
    client.delete_run("bobs")
    assert len(list(queue._old_targets(client, later, None, False))) == 1


@pytest.mark.parametrize("setting", ["model", "subtract", "gains", "parent", "nightly_gains"])
def test_an_old_run_stays_while_a_run_that_used_its_results_does(service, setting):
    service.simulate()
    client = service.client
    ended = client.cancel(client.invert("obs", SIMULATION.image).id)
    for id, used, age in [("a", None, DAY), ("b", "a", DAY), ("idle", "a", DAY), ("new", "b", 0)]:
        forms = {"parent": {"run": used, "cycle": 1}, "nightly_gains": {"obs": used}}
        recorded(service, ended.id, id, age, **{setting: used and forms.get(setting, used)})
    targets = queue._old_targets(client, ended.finished - 1, ended.owner, False)
    assert [name for name, _ in targets] == ["run idle"]
    for _, remove in queue._old_targets(client, ended.finished + 1, ended.owner, False):
        remove()  # each before those that it used, or it would be refused
    assert not client.runs()


def test_what_a_run_has_used_since_it_was_listed_as_old_is_kept(service):
    service.simulate()
    client = service.client
    old = client.cancel(client.invert("obs", SIMULATION.image).id)
    targets = list(queue._old_targets(client, time.time() + DAY, old.owner, True))
    recorded(service, old.id, "new", subtract=old.id)
    assert [name for name, _ in targets] == [f"run {old.id}", "observation obs"]
    for _, remove in targets:
        with pytest.raises(ConflictError, match="has used"):
            remove()
