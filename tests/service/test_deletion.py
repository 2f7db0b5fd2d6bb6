from dataclasses import replace
from functools import partial

import pytest

from skyfacet.api.schemas import NewInvert
from skyfacet.catalog import MAX_KEYS
from skyfacet.client.models import Model, upload_model
from skyfacet.errors import ConflictError, NotFoundError, UnavailableError
from skyfacet.service import listing
from skyfacet.state import runs
from skyfacet.state.records import Observation, decode
from skyfacet.state.upkeep.deletion import Deletion
from tests.support.index import bring_index_up_to_date
from tests.support.plans import one_pass, plan_of
from tests.support.service import SIMULATION

IMAGE = SIMULATION.image
INVERT = NewInvert(owner="tester", observation="obs", image=IMAGE)


@pytest.fixture
def client(service):
    service.add_node()
    service.simulate()
    return service.client


def before_commit(service, monkeypatch, of, act):
    """Let `act` come between the checks of some request and its commit."""
    commit = service.catalog.commit

    def overtaken(expect, put, delete=()):
        if any(key.startswith(of) for key in put):
            monkeypatch.undo()
            act()
        return commit(expect, put, delete)

    monkeypatch.setattr(service.catalog, "commit", overtaken)


def test_nothing_goes_while_a_run_needs_it_and_all_can_go_after(service, client):
    observation = client.observation("obs")
    model = upload_model(client, Model(IMAGE, SIMULATION.model), SIMULATION.pointing, None)
    run = client.pause(client.predict("obs", model).id).id
    for delete, what in [(client.delete_model, model), (client.delete_run, run)]:
        with pytest.raises(ConflictError):
            delete(what)
    client.cancel(run)
    with pytest.raises(ConflictError, match=run):  # it may have predicted some chunks
        client.delete_observation(observation)
    for _ in range(2):
        client.delete_model(model), client.delete_run(run), client.delete_observation(observation)
    assert (
        client.runs() == client.runs(recent=True) == client.observations() == client.models() == []
    )
    deletion = Deletion(service.catalog, service.store)
    for place in deletion.list_deleted_folders():
        deletion.empty(place)
    assert (list(service.store.keys("")), deletion.list_deleted_folders()) == ([], [])


def test_a_run_of_several_steps_holds_every_observation_in_it_and_its_model(service, client):
    observations = client.observation("obs"), service.simulate("second")
    model = upload_model(client, Model(IMAGE, SIMULATION.model), SIMULATION.pointing, None)
    run = client.invert(["obs", "second"], IMAGE, channels_out=2, psf=True, subtract=model)
    assert client.users.holdings()["tester"] > len(run.steps) * 4 * IMAGE.size**2
    deletions = [partial(client.delete_observation, each) for each in observations]
    for delete in [*deletions, partial(client.delete_model, model)]:
        with pytest.raises(ConflictError, match=f"{run.id} needs"):
            delete()
    client.cancel(run.id)
    for delete in deletions:
        delete()
    assert client.status(run.id).state == "cancelled"


def test_a_run_may_need_more_observations_than_one_commit_can_name(service, client):
    observation = client.observation("obs")
    record = decode(Observation, service.catalog.get("observations/obs").value)
    names = [f"copy{number}" for number in range(MAX_KEYS + 1)]
    copies = [replace(record, name=name, id=name) for name in names]
    view = replace(record, members=(record, *copies))
    runs.Runs(service.catalog, service.store).submit(one_pass("wide", view, plan_of()))
    with pytest.raises(ConflictError, match="needs"):
        client.delete_observation(observation)


def test_a_submission_that_overtakes_a_deletion_stops_it(service, client, monkeypatch):
    before_commit(service, monkeypatch, "trash/", lambda: client.submit("a", INVERT))
    with pytest.raises(ConflictError, match="needs"):
        client.delete_observation(client.observation("obs"))
    assert client.observation("obs").state == "sealed"


def test_a_deletion_that_overtakes_a_submission_stops_it(service, client, monkeypatch):
    observation = client.observation("obs")
    before_commit(service, monkeypatch, "queue/", lambda: client.delete_observation(observation))
    with pytest.raises(ConflictError, match="deleted"):
        client.submit("a", INVERT)
    assert client.runs() == []


def test_late_repeats_neither_revive_a_run_nor_delete_a_namesake(service, client):
    client.delete_run(client.cancel(client.submit("a", INVERT).id).id)
    with pytest.raises(ConflictError):
        client.submit("a", INVERT)
    old = client.observation("obs")
    client.delete_observation(old)
    new = service.simulate()
    client.delete_observation(old)
    assert client.observations() == [new]


def test_emptying_that_is_cut_short_shows_nothing_and_is_taken_up(service, client, monkeypatch):
    client.delete_observation(client.observation("obs"))
    deletion, delete = Deletion(service.catalog, service.store), service.store.delete

    def once(key):
        delete(key)
        raise UnavailableError("The store is away.")

    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(service.store, "delete", once)
        deletion.empty(*deletion.list_deleted_folders())
    with pytest.raises(NotFoundError):
        client.chunk("obs", 1)
    assert list(service.store.keys(""))
    deletion.empty(*deletion.list_deleted_folders())
    assert not list(service.store.keys(""))


def test_recent_runs_are_listed_without_reading_the_old_ones(service, client, monkeypatch):
    monkeypatch.setattr(listing, "RECENT_RUNS", 2)
    ids = [client.submit(f"r{number}", INVERT).id for number in range(7)]
    for id in ids[1:]:
        client.cancel(id)
    bring_index_up_to_date(runs.Runs(service.catalog, service.store))
    assert [run.id for run in client.runs(recent=True)] == ["r0", "r5", "r6"]
    client.delete_run("r6")
    service.catalog.commit({}, {"runs/r1": b"not to be read"})
    assert [run.id for run in client.runs(recent=True)] == ["r0", "r4", "r5"]


def test_a_run_keeps_its_place_through_a_pause_even_if_an_old_version_queued_it(service, client):
    client.submit("a", INVERT)
    service.catalog.commit({}, {"queue/a": b""})
    client.submit("b", INVERT)
    paused = client.pause("a")
    assert (paused.state, paused.paused, client.resume("a").paused) == ("queued", True, False)
    assert runs.Runs(service.catalog, service.store).waiting() == ["a", "b"]
    client.cancel("b")
    with pytest.raises(ConflictError):
        client.delete_observation(client.observation("obs"))
