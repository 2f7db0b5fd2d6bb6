"""What a request stored and never named is swept, and nothing else ever is."""

import pytest

from skyfacet.errors import ConflictError, UnavailableError
from skyfacet.state.upkeep.deletion import Deletion
from skyfacet.state.upkeep.intents import collect_idle_intents
from skyfacet.state.upkeep.scrub import scrub
from tests.support.service import NEW, SIMULATION

REGROUP = {"kind": "regroup", "owner": "ann", "observation": "obs", "name": "copy"}


@pytest.fixture(autouse=True)
def observation(service):
    service.add_node()
    return service.simulate()


def collect(service, seen):
    return collect_idle_intents(service.catalog, service.store, seen)


def before_commit_of(service, prefix, happen):
    """Let something happen once, just before a key with this prefix is written."""
    commit, due = service.catalog.commit, [happen]

    def watched(expect, put, delete=()):
        if due and any(key.startswith(prefix) for key in put):
            due.pop()()
        return commit(expect, put, delete)

    service.catalog.commit = watched


def submit(service, id="run"):
    return service.http.put(f"/runs/{id}", json=REGROUP).status_code


def submit_in_vain(service):
    def fail():
        raise UnavailableError("The catalog is away.")

    before_commit_of(service, "runs/", fail)
    assert submit(service) == 503


def problems(service):
    scrub(service.catalog, service.store, True, (found := []).append)
    return found


def test_a_submission_that_failed_to_commit_leaves_nothing(service):
    _, before = service.contents()
    submit_in_vain(service)
    seen = collect(service, {})
    assert len(seen) == 2 and service.contents()[1] != before
    assert collect(service, seen) == {} and service.contents()[1] == before
    assert submit(service, "another") == 200


def test_a_submission_that_wakes_after_its_sweep_commits_nothing(service):
    before_commit_of(service, "runs/", lambda: collect(service, collect(service, {})))
    assert submit(service) == 409
    assert service.client.runs() == [] and len(service.client.observations()) == 1


@pytest.mark.parametrize("frozen_at", ["contents", "workflow", "opening"])
def test_a_request_that_writes_after_its_sweep_leaves_nothing(service, frozen_at):
    (_, before), put = service.contents(), service.store.put

    def put_late(key, *parts):
        if frozen_at in key or frozen_at == "opening":
            collect(service, collect(service, {}))
        put(key, *parts)

    service.store.put = put_late
    if frozen_at == "opening":
        with pytest.raises(ConflictError):
            service.client.open("late", NEW.model_copy(update={"contents": SIMULATION.contents}))
    else:
        assert submit(service) == 409
    collect(service, collect(service, {}))
    deletion = Deletion(service.catalog, service.store)
    for place in deletion.list_deleted_folders():
        deletion.empty(place)
    assert service.contents()[1] == before and not problems(service)


def test_a_sweeper_that_wakes_after_the_submission_deletes_nothing(service):
    submit_in_vain(service)
    before_commit_of(service, "deleted/", lambda: submit(service))
    assert collect(service, collect(service, {})) == {}
    assert service.client.status("run").state == "queued" and not problems(service)
    assert not service.catalog.scan("deleted/")


def test_an_intent_that_a_restored_catalog_brings_back_costs_no_data(service, observation):
    _, before = service.contents()
    intent = f"intents/observations/{observation.id}/"
    service.catalog.commit({}, {intent: b""}, ["observations/obs"])
    assert collect(service, collect(service, {})) == {}
    assert service.contents()[1] == before
