"""Restart a site's machines on current, old and empty disks, while others are behind or late.

    python -m tests.faults.disks FOLDER --seed 1 --restarts 100

Three machines each run etcd, a monitor and an OSD. One disk is spoilt in each round. The site must
come back unaided once all three machines have, with every commit and object that it acknowledged.
"""

import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
import typer

from skyfacet.errors import UnavailableError
from skyfacet.site.description import Site
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.store import Ref, find_damage, write
from tests.faults import sandbox
from tests.faults.network import Network
from tests.faults.servers import Server, back_up, empty, kill, paused
from tests.support.servers import etcd_url, put_back_in_place, wait_until

UNSEEN_SECONDS = 3
"""A snapshot that is younger than this at a power cut is beyond the launchers' proof."""


class Machines:
    """The site, and two writers that note what it acknowledges."""

    def __init__(self, root: Path) -> None:
        network, file = Network(), root / "site.toml"
        hosts = [network.add(name) for name in "abc"]
        names = [host.address for host in hosts]
        ceph = {"monitors": names, "osds": names, "disk_gb": 4, "reserve_disk": False}
        file.write_bytes(msgspec.toml.encode({"members": names, "ceph": ceph}))
        self.site = Site.read(file)
        self.site.make_keys(root / "authority.key", 1)
        serve = sys.executable, "-m", "skyfacet", "site", "serve", file
        self.servers = [
            Server(root / host.name, [*serve, host.address, root / host.name], host)
            for host in hosts
        ]
        for server in self.servers:
            server.start("--bootstrap")
        self.site.ceph.prepare(self.site.tls)
        self.wait_until_whole()
        self.commits, self.objects = list[str](), list[Ref]()
        self._catalog = open_catalog(self.site.catalog)
        self._store = open_store(self.site.ceph.url(self.site.tls))
        for step in (self._commit, self._put):
            threading.Thread(target=_repeat, args=[step], daemon=True).start()

    def advance(self) -> None:
        commits, objects = len(self.commits) + 5, len(self.objects) + 5
        wait_until(lambda: len(self.commits) > commits and len(self.objects) > objects, 300)

    def wait_until_whole(self) -> None:
        wait_until(lambda: all(member.has_quorum() for member in self.site.etcd), 300)
        wait_until(lambda: not self.site.ceph.problems(self.site.tls), 300)

    def check(self) -> None:
        self.advance()
        self.wait_until_whole()
        commits, objects = set(self.commits), self.objects[:]
        for member in self.site.etcd:
            found = _persist(lambda: open_catalog(etcd_url([member])).scan("kept/"))  # noqa: B023
            assert commits <= found.keys(), f"{member.host} has lost commits"
        assert not _persist(lambda: list(find_damage(self._store, objects))), "objects are lost"

    def _commit(self) -> None:
        self._catalog.commit({}, {(key := f"kept/{os.urandom(8).hex()}"): b""})
        self.commits.append(key)

    def _put(self) -> None:
        self.objects.append(write(self._store, f"kept/{os.urandom(8).hex()}", os.urandom(5000)))


def one_round(machines: Machines, draw: random.Random) -> tuple[int, str]:
    """Return how many machines were restarted, and what was done."""
    spoilt, lagging, informed = draw.sample(machines.servers, 3)
    disk = draw.choice(["current", "empty", "backup", "snapshot", "snapshot"])
    is_cold, is_behind = draw.random() < 0.4, draw.random() < 0.8
    end, lateness = draw.choice([_stop, _cut_power]), draw.choice([0, 12, 20])
    if is_cold:  # the disk is copied during a stop for maintenance
        _stop([spoilt])
    with paused(spoilt.processes()):
        spoil = _prepare(disk, spoilt.disk)
    spoilt.start()
    machines.check()
    if is_behind:
        end([lagging])
    machines.advance()
    time.sleep(UNSEEN_SECONDS)
    end(machines.servers)
    spoil()
    for server in draw.sample([spoilt, lagging], 2):
        server.start()
    time.sleep(lateness)
    informed.start()
    machines.check()
    done = f"{spoilt.name}: {disk}, cold={is_cold}; {lagging.name}: behind={is_behind}; "
    return 3 + is_cold, done + f"{informed.name}: {lateness} s late; {end.__name__}"


def _prepare(kind: str, disk: Path) -> Callable[[], None]:
    if kind == "backup":
        return back_up(disk)
    if kind == "snapshot":
        empty(copy := disk.with_suffix(".snapshot"))
        subprocess.run(["cp", "-aT", disk, copy], check=True)
        return lambda: put_back_in_place(copy, disk)
    return lambda: empty(disk) if kind == "empty" else None


def _cut_power(servers: list[Server]) -> None:
    kill([each for server in servers for each in server.processes()])
    for server in servers:
        server.kill()


def _stop(servers: list[Server]) -> None:
    for server in servers:
        for serve in server.processes()[:1]:
            serve.terminate()
    wait_until(lambda: not any(server.processes() for server in servers))


def _repeat(step: Callable[[], None]) -> None:
    while True:
        with suppress(UnavailableError):
            step()
        time.sleep(0.2)


def _persist(read: Callable[[], object]):
    found = []
    wait_until(lambda: not found.append(read()), 300)
    return found[0]


def main(folder: Path, seed: int = 1, restarts: int = 100) -> None:
    """The servers' logs are left in FOLDER, which must be new."""
    sandbox.enter()
    folder.mkdir()
    machines, draw, done = Machines(folder.absolute()), random.Random(seed), 0
    try:
        while done < restarts:
            count, description = one_round(machines, draw)
            print(f"{(done := done + count)} restarts. {description}", flush=True)
    finally:
        _cut_power(machines.servers)
    for each in folder.iterdir():
        shutil.rmtree(each, ignore_errors=True)
    print(f"All {len(machines.commits)} commits and {len(machines.objects)} objects were kept.")


if __name__ == "__main__":
    typer.run(main)
