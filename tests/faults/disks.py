"""Restart a site's machines on current, old and empty disks, while others are behind or late.

    python -m tests.faults.disks FOLDER --seed 1 --restarts 100

Three machines each run etcd, a monitor and an OSD, and a spare runs an OSD. One disk of the three
is spoilt in each round. The site must come back unaided once all the machines have, with every
commit and object that it acknowledged.
"""

import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
import typer

from skyfacet.site.description import Site
from tests.faults import sandbox
from tests.faults.network import Network
from tests.faults.servers import Server, back_up, empty, kill, paused, stop
from tests.faults.writers import Writers, wait_until_whole
from tests.support.servers import put_back_in_place

UNSEEN_SECONDS = 3
"""A snapshot that is younger than this at a power cut is beyond the launchers' proof."""


class Machines:
    """The site, and two writers that note what it acknowledges."""

    def __init__(self, root: Path) -> None:
        network, file = Network(), root / "site.toml"
        hosts = [network.add(name) for name in "abcd"]
        names = [host.address for host in hosts]
        ceph = {"monitors": names[:3], "osds": names, "disk_gb": 4, "reserve_disk": False}
        file.write_bytes(msgspec.toml.encode({"members": names[:3], "ceph": ceph}))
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
        wait_until_whole(self.site)
        self.writers = Writers(self.site)

    def check(self) -> None:
        self.writers.advance()
        wait_until_whole(self.site)
        self.writers.check(self.site.etcd)


def one_round(machines: Machines, draw: random.Random) -> tuple[int, str]:
    """Return how many machines were restarted, and what was done."""
    *voters, spare = machines.servers
    spoilt, lagging, informed = draw.sample(voters, 3)
    disk = draw.choice(["current", "empty", "backup", "snapshot", "snapshot"])
    is_cold, is_behind = draw.random() < 0.4, draw.random() < 0.8
    end, lateness = draw.choice([stop, cut_power]), draw.choice([0, 12, 20])
    if is_cold:  # the disk is copied during a stop for maintenance
        stop([spoilt])
    with paused(spoilt.processes()):
        spoil = prepare_to_spoil(disk, spoilt.disk)
    spoilt.start()
    machines.check()
    if is_behind:
        end([lagging])
    machines.writers.advance()
    time.sleep(UNSEEN_SECONDS)
    end(machines.servers)
    spoil()
    for server in draw.sample([spoilt, lagging], 2):
        server.start()
    time.sleep(lateness)
    informed.start()
    spare.start()
    machines.check()
    done = f"{spoilt.name}: {disk}, cold={is_cold}; {lagging.name}: behind={is_behind}; "
    return 3 + is_cold, done + f"{informed.name}: {lateness} s late; {end.__name__}"


def prepare_to_spoil(kind: str, disk: Path) -> Callable[[], None]:
    if kind == "backup":
        return back_up(disk)
    if kind == "snapshot":
        empty(copy := disk.with_suffix(".snapshot"))
        subprocess.run(["cp", "-aT", disk, copy], check=True)
        return lambda: put_back_in_place(copy, disk)
    return lambda: empty(disk) if kind == "empty" else None


def cut_power(servers: list[Server]) -> None:
    kill([each for server in servers for each in server.processes()])
    for server in servers:
        server.kill()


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
        cut_power(machines.servers)
    for each in folder.iterdir():
        shutil.rmtree(each, ignore_errors=True)
    print(machines.writers.summary())


if __name__ == "__main__":
    typer.run(main)
