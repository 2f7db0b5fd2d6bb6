"""Grow a site from three voters to five, and then restart it while one machine stays away.

    python -m tests.faults.absences FOLDER --seed 1 --rounds 10
    python -m tests.faults.absences FOLDER --founder EARLIER/.venv/bin/python --redundancy 2+2

Each of five machines runs etcd, a monitor and an OSD. In a round, one goes silent, and a second
restarts on a current, empty, copied or rolled-back disk, either alone or with all the rest. If
alone, the site must serve again unaided before the first returns. Otherwise it must serve nothing
until the first is replaced by a machine with an empty disk. It must keep all that it acknowledged.
"""

import random
import subprocess
import sys
import time
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from skyfacet.site.description import Site
from tests.faults import sandbox
from tests.faults.disks import cut_power, prepare_to_spoil
from tests.faults.network import Network
from tests.faults.servers import Server, as_if_used, empty, paused, stop
from tests.faults.writers import Writers
from tests.support.servers import wait_until

AWAY_SECONDS = 30


class Machines:
    """The site, which begins with three voters, and two writers that note what it acknowledges."""

    def __init__(self, root: Path, founder: str, redundancy: str) -> None:
        network, self._file, self._redundancy = Network(), root / "site.toml", redundancy
        serve = founder, "-m", "skyfacet", "site", "serve", self._file
        self.servers = [
            Server(root / host.name, [*serve, host.address, root / host.name], host)
            for host in (network.add(f"host-{name}") for name in "abcde")
        ]
        self._describe(voters=3)
        assert self._succeeds("keys", founder)
        for server in self.servers:
            as_if_used(server.disk)
            server.start("--bootstrap")
        assert self._succeeds("prepare", founder) and self._succeeds("prepare")
        self.writers = Writers(self.site)
        self.check()

    def grow(self) -> None:
        """Follow "Changing the number of members" in docs/storage.md, while the writers go on."""
        self._describe(voters=5)
        assert self._succeeds("keys") and not self._succeeds("status")
        for servers in (self.servers[3:], *([each] for each in self.servers[:3])):
            stop(servers)
            for server in servers:
                server.command[0] = sys.executable
                server.start()
            self.check()
        self.writers.connect(self.site)

    def check(self) -> None:
        self.writers.advance()
        wait_until(lambda: self._succeeds("status"), 300)
        self.writers.check(self.site.etcd)

    def _describe(self, voters: int) -> None:
        names = [server.host.address for server in self.servers]
        ceph = {"monitors": names[:voters], "osds": names, "redundancy": self._redundancy}
        ceph |= {"disk_gb": 4, "osd_memory_gb": 1, "reserve_disk": False}
        self._file.write_bytes(msgspec.toml.encode({"members": names[:voters], "ceph": ceph}))
        self.site = Site.read(self._file)

    def _succeeds(self, command: str, python: str = sys.executable) -> bool:
        with self._file.with_suffix(".log").open("ab") as log:
            line = [python, "-m", "skyfacet", "site", command, self._file]
            return subprocess.call(line, stdout=log, stderr=log) == 0


def one_round(machines: Machines, draw: random.Random) -> str:
    """Return what was done, and how soon the site served again."""
    away, spoilt, *others = draw.sample(machines.servers, 5)
    disk = draw.choice(["current", "empty", "backup", "snapshot", "snapshot"])
    end = draw.choice([stop, cut_power, cut_power])
    restarted = [spoilt, *others] if draw.random() < 0.7 else [spoilt]
    done = f"{end.__name__} of {len(restarted) + 1}; {away.name}: away; {spoilt.name}: {disk}"
    with paused(spoilt.processes()):
        spoil = prepare_to_spoil(disk, spoilt.disk)
    machines.writers.advance()
    end([away, *restarted])
    sandbox.run("ip", "link", "set", "dev", away.host.name, "down")
    spoil()
    began = time.monotonic()
    for server in draw.sample(restarted, len(restarted)):
        server.start()
    members = [member for member in machines.site.etcd if member.host != away.host.address]
    if len(restarted) > 1:
        time.sleep(AWAY_SECONDS)
        assert not any(member.has_quorum() for member in members), "a late disk was given up"
        empty(away.disk)
        sandbox.run("ip", "link", "set", "dev", away.host.name, "up")
        began = time.monotonic()
        away.start()
    wait_until(lambda: all(member.has_quorum() for member in members), 300)
    machines.writers.advance()
    machines.writers.check(members)
    seconds = time.monotonic() - began
    sandbox.run("ip", "link", "set", "dev", away.host.name, "up")
    away.start()
    machines.check()
    return f"{done}; all was read and more was written after {seconds:.0f} s"


def main(
    folder: Path,
    seed: int = 1,
    rounds: int = 10,
    redundancy: str = "3",
    founder: Annotated[
        Path, typer.Option(help="A Python whose Skyfacet makes the site of three.")
    ] = Path(sys.executable),
) -> None:
    """The servers' logs are left in FOLDER, which must be new."""
    sandbox.enter()
    folder.mkdir()
    machines = Machines(folder.absolute(), str(founder.absolute()), redundancy)
    machines.grow()
    print("The site has grown to five voters.", flush=True)
    draw = random.Random(seed)
    for _ in range(rounds):
        print(one_round(machines, draw), flush=True)
    cut_power(machines.servers)
    for server in machines.servers:
        empty(server.disk)
    print(machines.writers.summary())


if __name__ == "__main__":
    typer.run(main)
