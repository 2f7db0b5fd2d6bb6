"""A copy between stores makes the target whole, and harms nothing that is there."""

import pytest

from skyfacet.client.models import Model, upload_model
from skyfacet.errors import BadInputError, NotFoundError
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.cluster.identity import OldStoreError, establish_store, open_cluster_store
from skyfacet.state.observations import Observations
from skyfacet.state.runs import Runs
from skyfacet.state.upkeep.copying import copy_store
from skyfacet.state.upkeep.deletion import Deletion
from skyfacet.state.upkeep.scrub import last_scrub, scrub
from skyfacet.store.memory import MemoryStore
from tests.state.test_earlier_homes import unpack
from tests.state.test_scrub import delete_when_read
from tests.support.service import NEW, SIMULATION, running_service


class Site:
    """A catalog and its store, as commit 30df955 left them, with runs of every kind."""

    def __init__(self, folder):
        self.shell, self.url = unpack(folder, "30df955"), str(folder / "home/store")
        self.flags = f"--catalog sqlite://{folder}/home/catalog.sqlite --store {self.url}"
        self.catalog, self.store = open_catalog(self.flags.split()[1]), open_store(self.url)


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


@pytest.fixture
def service(tmp_path, monkeypatch):
    """It has a sealed observation, a model, and an open observation with one full page."""
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 2)
    with running_service(tmp_path) as running:
        running.store.put("identity/ours", b"ours")
        running.catalog.commit({}, {"store": b"ours"})
        running.simulate()
        running.client.open("open", NEW)
        for index in range(3):
            assert running.put_chunk("open", index).status_code == 204
        model = Model(SIMULATION.image, SIMULATION.model)
        upload_model(running.client, model, SIMULATION.pointing, None)
        yield running


def copy(catalog, source, target, *names) -> str:
    found: list[str] = []
    assert bool(copy_store(catalog, source, target, found.append, names)[1]) == bool(found)
    return "\n".join(found)


def backup_of(site) -> MemoryStore:
    backup = MemoryStore()
    assert copy(site.catalog, site.store, backup) == ""
    return backup


def contents(store) -> dict[str, bytes]:
    keys = (key for top in ("observations/", "models/", "runs/") for key in store.keys(top))
    return {key: bytes(store.get(key)) for key in keys}


def spoilt(data: bytes, place: int = -1) -> bytes:
    changed = bytearray(data)
    changed[place] ^= 1
    return bytes(changed)


def is_whole(catalog, store) -> bool:
    return not scrub(catalog, store, True, print).damaged


def test_each_object_is_mended_when_it_is_lost_or_spoilt(service):
    backup, before = backup_of(service), contents(service.store)
    assert contents(backup) == before
    for key, data in before.items():
        service.store.delete(key)
        assert copy(service.catalog, backup, service.store) == ""
        assert contents(service.store) == before
        service.store.put(key, spoilt(data))
        assert copy(service.catalog, backup, service.store) == ""
        assert contents(service.store) == before


def test_a_damaged_backup_replaces_nothing_and_fills_no_gap(service):
    backup, before = backup_of(service), contents(service.store)
    for key, data in before.items():
        backup.put(key, spoilt(data))
    assert copy(service.catalog, backup, service.store) == ""
    assert contents(service.store) == before
    for key in (key for key in before if "/chunks/" in key or key.startswith("models/")):
        service.store.delete(key)
        assert f"damaged {key}" in copy(service.catalog, backup, service.store)
        assert key not in contents(service.store)
        service.store.put(key, before[key])


@pytest.mark.parametrize("indices", [[0, 1], [1, 2]], ids=["in one page", "in two"])
def test_an_object_is_put_together_from_the_chunks_that_each_store_has(service, indices):
    folder = f"observations/{service.client.open('pair', NEW).id}/"
    data = b"".join(part for index in indices for part in encode_chunk(SIMULATION.chunk(index)))
    Observations(service.catalog, service.store).accept_several("pair", indices, data)
    [key] = service.store.keys(f"{folder}chunks/")
    backup = backup_of(service)
    backup.put(key, spoilt(data, 0))
    service.store.put(key, spoilt(data))
    assert copy(service.catalog, backup, service.store) == ""
    assert is_whole(service.catalog, service.store)


def test_what_is_newer_than_the_backup_stays_and_what_was_deleted_stays_away(service):
    backup, sealed = backup_of(service), service.client.observation("obs")
    service.client.delete_observation(sealed)
    Deletion(service.catalog, service.store).empty(f"observations/{sealed.id}/")
    service.simulate()
    assert service.put_chunk("open", 3).status_code == 204
    before = contents(service.store)
    assert copy(service.catalog, backup, service.store) == ""
    assert contents(service.store) == before


def test_what_vanishes_during_a_backup_is_passed_over(service, monkeypatch):
    get = delete_when_read(service, monkeypatch)
    assert is_whole(service.catalog, backup_of(service)) and service.store.get is get


def test_chunks_are_saved_though_their_table_is_lost(service):
    for key in contents(service.store):
        if "/table/" in key or "/spare/" in key:
            service.store.delete(key)
    backup = MemoryStore()
    assert "Observation obs: " in copy(service.catalog, service.store, backup)
    assert contents(backup) == contents(service.store)


def test_a_repeat_writes_only_what_is_left(site, monkeypatch):
    backup, written = backup_of(site), []
    backup.delete(key := max(backup.keys("runs/")))
    put = backup.put
    monkeypatch.setattr(backup, "put", lambda *given: (written.append(given[0]), put(*given)))
    assert copy(site.catalog, site.store, backup) == "" and written == [key]


def test_a_run_is_mended_though_each_store_lacks_one_of_its_manifests(site):
    backup = backup_of(site)
    run = next(run for run in Runs(site.catalog, backup).all() if run.kind == "selfcal")
    first, *_, last = (step.manifest.key for step in run.steps if step.manifest)
    backup.delete(last)
    site.store.put(first, b"spoilt")
    assert copy(site.catalog, backup, site.store, run.id) == ""
    assert is_whole(site.catalog, site.store)
    with pytest.raises(NotFoundError, match="no observation, model or run typo"):
        copy(site.catalog, backup, site.store, "typo")


def test_what_only_a_runs_workflow_names_is_mended(site):
    backup = backup_of(site)
    assert contents(backup).items() >= contents(site.store).items()  # its tables gain spares
    for key in site.store.keys("runs/paused-selfcal/"):
        if "/plan-" in key:
            site.store.put(key, b"spoilt")
    assert copy(site.catalog, backup, site.store) == ""
    assert contents(site.store) == contents(backup)


def test_what_only_a_runs_workflow_names_is_missed(site):
    for key in [key for key in site.store.keys("runs/paused-selfcal/") if "/plan-" in key]:
        data = bytes(site.store.get(key))
        site.store.delete(key)
        assert key in copy(site.catalog, site.store, MemoryStore(), "paused-selfcal")
        assert not is_whole(site.catalog, site.store)
        site.store.put(key, data)


def test_a_regrouped_copy_is_saved_before_anything_names_its_chunks(service):
    observations = Observations(service.catalog, service.store)
    service.catalog.commit(*observations.reservation("copy", "ann", observations.get("obs"), "run"))
    service.store.put(f"observations/{observations.get('copy').id}/chunks/0/0-ab", b"chunks")
    assert contents(backup_of(service)) == contents(service.store)


def test_a_mended_store_stays_current_and_a_restored_one_must_be_trusted(site, tmp_path):
    open_cluster_store(site.url, site.catalog).mark(lasting=True)
    site.shell.run(f"copy {site.flags} --to backup")
    marks, before = set(site.store.keys("identity/")), contents(site.store)
    site.store.delete(min(before))
    site.shell.run(f"copy {site.flags} --from backup")
    site.shell.run(f"scrub {site.flags} --read-all")
    assert set(site.store.keys("identity/")) >= marks

    new = open_store(tmp_path / "new")
    flags = site.flags.replace(site.url, str(tmp_path / "new"))
    site.shell.run(f"copy {flags} --from backup")
    assert contents(new).items() >= before.items()
    assert "old copy" in site.shell.refusal(f"copy {flags} --to backup")
    site.shell.run(f"scrub {flags} --trust-store --read-all")
    with pytest.raises(OldStoreError):
        open_cluster_store(site.url, site.catalog).check()


def test_a_whole_copy_that_the_nodes_would_refuse_fails_its_scrub(site, tmp_path):
    open_cluster_store(site.url, site.catalog).mark(lasting=True)
    site.shell.run(f"copy {site.flags} --to backup")
    flags = site.flags.replace(site.url, str(tmp_path / "backup"))
    assert "old copy" in site.shell.refusal(f"scrub {flags}")
    assert last_scrub(site.catalog) is None


def test_another_catalogs_store_is_neither_read_nor_written(site, tmp_path):
    establish_store(str(tmp_path / "other"), open_catalog(f"sqlite://{tmp_path}/other.sqlite"))
    keys = set((other := open_store(tmp_path / "other")).keys(""))
    for stores in [(site.store, other), (other, site.store)]:
        with pytest.raises(BadInputError, match="catalog's"):
            copy(site.catalog, *stores)
    assert set(other.keys("")) == keys


def test_what_is_deleted_while_the_store_is_mended_does_not_come_back(service, monkeypatch):
    backup, deletion = backup_of(service), Deletion(service.catalog, service.store)
    observation, get = service.client.observation("obs"), service.store.get

    def deleting_first(key, *more):
        monkeypatch.undo()
        service.client.delete_observation(observation)
        deletion.empty(f"observations/{observation.id}/")
        return get(key, *more)

    def once_it_is_known(key, *more):
        return (deleting_first if observation.id in key else get)(key, *more)

    monkeypatch.setattr(service.store, "get", once_it_is_known)
    copy_store(service.catalog, backup, service.store, print, ["obs"], mends=True)
    assert not list(service.store.keys(f"observations/{observation.id}/"))
    assert list(backup.keys(f"observations/{observation.id}/"))
