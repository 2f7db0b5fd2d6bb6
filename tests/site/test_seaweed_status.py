"""With SeaweedFS, a site's status succeeds only while every object has all of its copies."""

import os
import shutil

import pytest

from skyfacet.errors import UnavailableError
from skyfacet.site import seaweed
from skyfacet.state.backends import open_store
from tests.support.servers import wait_until
from tests.support.site import RunningSite


def test_status_names_a_dead_server_a_missing_object_or_copy_and_a_lost_volume(
    tmp_path, monkeypatch
):
    running = RunningSite(tmp_path, "seaweed")
    running.nodes = running.urls = []
    for name, value in running.secrets.items():
        monkeypatch.setenv(name, value)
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
