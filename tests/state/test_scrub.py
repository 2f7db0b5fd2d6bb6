"""A scrub finds every object that is lost or spoilt, and blames nothing else."""

import pytest

from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client.models import Model, upload_model
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.cluster.versions import FORMAT_VERSION
from skyfacet.state.runs import Runs
from skyfacet.state.upkeep.deletion import Deletion
from skyfacet.state.upkeep.scrub import scrub
from tests.support.measurement_sets import build
from tests.support.metrics import samples
from tests.support.service import NEW, SIMULATION, running_service


@pytest.fixture
def service(tmp_path, monkeypatch):
    """It has a sealed observation, a model, and an open observation with one full page."""
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 2)
    with running_service(tmp_path) as running:
        running.catalog.commit({}, {"format": b"%d" % FORMAT_VERSION})
        running.simulate()
        running.client.open("open", NEW)
        for index in range(3):
            assert running.put_chunk("open", index).status_code == 204
        model = Model(SIMULATION.image, SIMULATION.model)
        upload_model(running.client, model, SIMULATION.pointing, None)
        yield running


def problems(service, read_all: bool) -> str:
    found: list[str] = []
    outcome = scrub(service.catalog, service.store, read_all, found.append)
    assert bool(outcome.damaged) == bool(found)
    return "\n".join(found)


def test_each_object_is_missed_when_it_is_lost_or_spoilt(service):
    assert problems(service, False) == problems(service, True) == ""
    keys = [*service.store.keys("observations/"), *service.store.keys("models/")]
    assert len(keys) > 8
    for key in keys:
        data = bytes(service.store.get(key))
        service.store.delete(key)
        assert f"lost {key}" in problems(service, False)
        for spoilt in (bytes([data[0] ^ 1]) + data[1:], data[:-1] + bytes([data[-1] ^ 1])):
            service.store.put(key, spoilt)
            assert f"damaged {key}" in problems(service, True)
        assert samples(service.http.get("/metrics").text)["scrub_damaged",] == 1
        service.store.put(key, data)


def test_a_chunk_that_was_sent_again_is_whole(service):
    folder = f"observations/{service.client.observation('open').id}/chunks/"
    service.store.delete(min(service.store.keys(folder)))
    assert "Observation open" in problems(service, False)
    assert service.put_chunk("open", 0).status_code == 204
    assert problems(service, False) == problems(service, True) == ""


def delete_when_read(service, monkeypatch):
    """Delete the sealed observation once its table is read, and return the store's own `get`."""
    get, sealed = service.store.get, service.client.observation("obs")

    def delete_and_get(key, *arguments):
        if f"{sealed.id}/table/" in key:
            monkeypatch.setattr(service.store, "get", get)
            service.client.delete_observation(sealed)
            Deletion(service.catalog, service.store).empty(f"observations/{sealed.id}/")
        return get(key, *arguments)

    monkeypatch.setattr(service.store, "get", delete_and_get)
    return get


def test_what_is_deleted_during_a_scrub_is_not_damaged(service, monkeypatch):
    get = delete_when_read(service, monkeypatch)
    assert problems(service, False) == "" and service.store.get is get


def test_a_lost_declaration_is_missed(service, tmp_path):
    service.client.ingest([build(tmp_path / "a.ms")], "files", processes=1)
    [key] = (key for key in service.store.keys("observations/") if "/senders/" in key)
    service.store.delete(key)
    assert f"Observation files: The store has lost {key}" in problems(service, False)


@pytest.mark.parametrize("key", ["observations/obs", "models/any", "runs/any"])
def test_an_unreadable_record_is_damage_and_stops_no_other_check(service, key):
    service.catalog.commit({}, {key: b"{"})
    folder = f"observations/{service.client.observation('open').id}/chunks/"
    service.store.delete(min(service.store.keys(folder)))
    found = problems(service, False)
    assert f" {key.partition('/')[2]}: " in found and "Observation open: " in found


def test_a_run_that_has_not_ended_is_checked(service):
    service.add_node()
    run = Runs(service.catalog, service.store).get(
        service.client.invert("obs", SIMULATION.image).id
    )
    assert problems(service, True) == ""
    service.store.delete(run.step.plan.key)
    assert f"Run {run.id}: The store has lost {run.step.plan.key}" in problems(service, False)


def test_each_object_that_a_queued_selfcal_will_need_is_missed(service):
    service.add_node()
    id = service.client.selfcal("obs", SIMULATION.image).id
    assert problems(service, True) == ""
    for key in list(service.store.keys(f"runs/{id}/")):
        data = bytes(service.store.get(key))
        service.store.delete(key)
        assert f"lost {key}" in problems(service, False)
        service.store.put(key, data)
    service.client.cancel(id)
    Runs(service.catalog, service.store).sweep(id)
    assert problems(service, True) == ""


def test_a_users_options_are_not_taken_for_an_object(service):
    options = {"key": 1, "size": 128, "checksum": 1}
    recipe = SimulationRecipe(preset="demo", seed=0, options=options)
    observation = service.client.open("odd", NEW.model_copy(update={"recipe": recipe}))
    service.client.put_chunk(observation, 0, SIMULATION.chunk(0))
    service.client.seal(observation, 1)
    service.add_node()
    id, runs = (
        service.client.invert("odd", SIMULATION.image).id,
        Runs(service.catalog, service.store),
    )
    assert runs.get(id).step.plan in runs.referenced_objects(runs.cancel(id))
    assert problems(service, True) == ""
    service.client.delete_run(id)
    Deletion(service.catalog, service.store).empty(f"runs/{id}/")
    assert not list(service.store.keys("runs/"))
