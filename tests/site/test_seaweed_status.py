"""With SeaweedFS, a site's status succeeds only while every object has all of its copies."""

import os
import shutil

import pytest

from skyfacet.errors import NotFoundError, UnavailableError
from skyfacet.site import seaweed, seaweed_copies
from skyfacet.state.backends import open_store
from tests.support.servers import wait_until
from tests.support.site import RunningSite


@pytest.fixture
def running(tmp_path, monkeypatch) -> RunningSite:
    """A site without nodes, which is not yet started."""
    running = RunningSite(tmp_path, "seaweed")
    running.nodes = running.urls = []
    for name, value in running.secrets.items():
        monkeypatch.setenv(name, value)
    return running


def test_status_names_a_dead_server_a_missing_object_or_copy_and_a_lost_volume(running, tmp_path):
    site = running.site

    def problems() -> str:
        return " ".join(site.seaweed.problems(site.tls))

    def restart_with_empty_volumes(machines) -> None:
        for machine in machines:
            machine.stop()
            assert "does not answer" in problems()
            shutil.rmtree(machine.directory / "volume")
        for machine in machines:
            machine.start()

    def fill() -> None:
        for _ in range(30):
            open_store(site.seaweed.url(site.tls)).put(os.urandom(8).hex(), os.urandom(50_000))

    with running:
        fill()
        wait_until(lambda: not problems())
        first, earlier = running.machines[0], tmp_path / "earlier"
        shutil.copytree(first.directory / "volume", earlier)
        fill()
        first.stop()
        shutil.rmtree(first.directory / "volume")
        earlier.rename(first.directory / "volume")
        first.start()
        wait_until(lambda: "lack a copy" in problems())
        numbers = [file.stem.rpartition("_")[2] for file in first.directory.glob("volume/*.dat")]
        mark = f"volume.mark -readonly -node {running.hosts[0]}:5301 -volumeId"
        marks = (f"{mark} {number}" for number in numbers)  # as a nearly full disk does
        seaweed._shell(f"{running.hosts[0]}:5300", site.tls.folder, "lock", *marks, "unlock")
        assert "lack a copy" in problems()
        restart_with_empty_volumes(running.machines[:1])
        wait_until(lambda: "lack a copy" in problems())
        restart_with_empty_volumes(running.machines)
        wait_until(lambda: "No server has" in problems())
        with pytest.raises(UnavailableError, match="No server has"):
            site.seaweed.repair(site.tls)


def test_a_volume_that_no_server_has_is_given_up_only_on_request(running):
    site, keys = running.site.seaweed, running.keys
    with running, seaweed_copies.client(keys, 60) as http:
        store, volume_of = open_store(site.url(keys)), dict[str, int]()
        while len(set(volume_of.values())) < 2:
            store.put(key := os.urandom(8).hex(), bytes(50_000))
            entry = seaweed_copies._entry(
                http, f"https://{site._filer}", f"/buckets/skyfacet/{key}"
            )
            volume_of[key] = entry["chunks"][0]["fid"]["volume_id"]
        lost = volume_of.pop(key)
        running.machines[-1].stop()
        with pytest.raises(UnavailableError, match="nothing is given up"):
            site.drop_lost_volumes(keys)
        running.machines[-1].start()
        running.wait_for_storage()
        for server in seaweed_copies.holdings(http, site._volume_addresses)[lost]:
            delete = f"volume.delete -volumeId {lost} -node {server}"
            seaweed._shell(site._master_addresses, keys.folder, "lock", delete, "unlock")

        assert "Giving up lost volumes" in running.attempt("repair", "--after-restore").stderr
        assert key in store.keys("")
        running.run("repair", "--after-restore", "--drop-lost-volumes")
        running.run("status")
        with pytest.raises(NotFoundError):
            store.get(key)
        assert all(store.get(each) == bytes(50_000) for each in volume_of)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/seaweed-status-hides-lost-copies.md"
)
def test_status_names_an_object_that_no_copy_has(running):
    site, keys = running.site.seaweed, running.keys
    with running, seaweed_copies.client(keys, 60) as http:
        open_store(site.url(keys)).put("lost", bytes(50_000))
        entry = seaweed_copies._entry(http, f"https://{site._filer}", "/buckets/skyfacet/lost")
        [chunk] = entry["chunks"]
        holders = seaweed_copies.holdings(http, site._volume_addresses)[chunk["fid"]["volume_id"]]
        http.delete(f"https://{min(holders)}/{chunk['file_id']}").raise_for_status()
        wait_until(lambda: not site._absent_servers(http))
        assert site.problems(keys)
