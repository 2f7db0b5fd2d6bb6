"""A whole site in racks, each machine in a network namespace. Call `sandbox.enter` first."""

import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import msgspec

from skyfacet.site import secrets_file
from skyfacet.site.ceph_site import bucket_name, osd_hosts
from skyfacet.site.description import Site
from tests.faults import sandbox
from tests.faults.clusters import NetworkCluster, Setup
from tests.faults.servers import Server, as_if_used, empty, kill, stop
from tests.support.servers import wait_until

HEALING_SECONDS = 600


@dataclass(frozen=True)
class Layout:
    racks: int
    machines: int  # that store
    redundancy: str
    founder: str = ""
    """A Python whose Skyfacet makes the site, without racks. If empty, it has them at once."""
    voters: int = 3  # members of etcd, and as many monitors


class RackedCluster(NetworkCluster):
    """Storage machines and nodes are dealt to the racks in turn.

    The members of etcd begin with the first machine, and the monitors with the second.
    """

    def __init__(self, root: Path, setup: Setup, layout: Layout) -> None:
        self.layout, self._file = layout, root / "site.toml"
        self.racks: dict[str, list[Server]] = {f"r{n}": [] for n in range(layout.racks)}
        super().__init__(root, setup)
        for number, node in enumerate(self.launchers):
            node.command.append(f"--rack={self._place(number, node)}")

    def site_command(self, command: str, python: str = sys.executable) -> bool:
        """Run `skyfacet site COMMAND`, and return whether it succeeded."""
        with (self.root / "site.log").open("ab") as log:
            line = [python, "-m", "skyfacet", "site", command, self._file]
            return subprocess.call(line, stdout=log, stderr=log) == 0

    def await_store(self) -> None:
        def is_healthy() -> bool:
            return not self.site.ceph.problems(self.keys) and self.site_command("status")

        wait_until(is_healthy, HEALING_SECONDS)

    def found(self) -> None:
        for server in self.ceph:
            as_if_used(server.disk)
            server.start("--bootstrap")
        assert self.site_command("prepare", self.layout.founder or sys.executable)
        self.await_store()

    def upgrade(self) -> None:
        """Restart one storage machine at a time with this release."""
        for server in self.ceph:
            stop([server])
            server.command[0] = sys.executable
            server.start()
            self.await_store()

    def gain_racks(self) -> None:
        self._describe(has_racks=True)
        assert not self.site_command("status") and self.site_command("prepare")
        self.await_store()

    def destroy(self, rack: str) -> None:
        """Its links go first, so that no peer is told of a closed connection."""
        servers = self.racks[rack]
        self._set_links(rack, "down")
        kill([each for server in servers for each in server.processes()])
        for server in servers:
            server.kill()
            empty(server.disk)

    def replace(self, rack: str) -> None:
        self._set_links(rack, "up")
        for server in self.racks[rack]:
            server.start()

    def await_rebuilding(self, rack: str) -> None:
        """Until the other racks hold every copy or part of the data."""
        admin = self.site.ceph.connect(self.keys, 20)
        lost = {bucket_name(server.host.address) for server in self.racks[rack]}
        left = {number for number, host in osd_hosts(admin).items() if host not in lost}

        def is_rebuilt() -> bool:
            try:
                listed = admin.manager_command("pg ls-by-pool", poolstr=self.site.ceph.pool)
            except OSError:
                return False
            return all(
                "clean" in group["state"] and len(left & {*group["acting"]}) == self.site.ceph.width
                for group in listed["pg_stats"]
            )

        wait_until(is_rebuilt, HEALING_SECONDS)
        admin.close_when_unused()

    def _start_backends(self) -> None:
        """`found` does that, so that an earlier release can use the site first."""

    def _lay_out_etcd(self) -> None:
        self.etcd = []  # `serve` runs it

    def _lay_out_ceph(self) -> str:
        serve = self.layout.founder or sys.executable, "-m", "skyfacet", "site", "serve", self._file
        for number in range(self.layout.machines):
            host = self.network.add(f"store{number}")
            disk = self.root / host.name
            self.ceph.append(server := Server(disk, [*serve, host.address, disk], host))
            self._place(number, server)
        self._describe(has_racks=not self.layout.founder)
        self.site.ceph.make_keys(self.keys)
        secrets_file.complete(self.keys)
        self.catalog_url = self.site.catalog
        return self.site.ceph.url(self.keys)

    def _describe(self, has_racks: bool) -> None:
        names = [server.host.address for server in self.ceph]
        members, monitors = names[: self.layout.voters], names[1:][: self.layout.voters]
        ceph = {"monitors": monitors, "osds": names, "redundancy": self.layout.redundancy}
        ceph |= {"disk_gb": 8, "osd_memory_gb": 1, "reserve_disk": False}
        racks = {
            rack: [each.host.address for each in inside] for rack, inside in self.racks.items()
        }
        tables = {"members": members, "ceph": ceph} | ({"racks": racks} if has_racks else {})
        self._file.write_bytes(msgspec.toml.encode(tables))
        self.site = Site.read(self._file)

    def _place(self, number: int, server: Server) -> str:
        self.racks[rack := f"r{number % self.layout.racks}"].append(server)
        return rack

    def _set_links(self, rack: str, state: str) -> None:
        for server in self.racks[rack]:
            sandbox.run("ip", "link", "set", "dev", server.host.name, state)
