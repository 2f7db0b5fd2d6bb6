"""A real site on one machine, made by the documented commands, with TLS and no test hooks.

Each of its machines is a network namespace, so call `tests.faults.sandbox.enter` first.
"""

import argparse
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import httpx
import msgspec
import psutil

from benchmarks import setting
from benchmarks.commands import SKYFACET
from skyfacet.client import Client
from skyfacet.network.certificates import Keys
from skyfacet.site import secrets_file
from tests.faults.network import Host, Network
from tests.faults.servers import Server, kill
from tests.support.clusters import ROLES
from tests.support.servers import wait_until

_PORT = 7400
_DISK_GB = 16  # of each OSD, which takes only what is written
_STARTING_SECONDS = 300

T = TypeVar("T")


class Site:
    """Every machine has an API and workers, and with Ceph an OSD, as in the true cluster.

    Attributes:
        machines: Those that have workers. One more only leads.
        hosts: All of them.
        client: The administrator's, whose address is also in this process's environment.
    """

    def __init__(self, root: Path, arguments: argparse.Namespace, redundancy: str | None) -> None:
        """Take Ceph's redundancy, or None for a store that is a folder."""
        self._root, self._arguments, self._file = root, arguments, root / "site.toml"
        network = Network()
        self.machines = [network.add(f"machine{number}") for number in range(arguments.nodes)]
        self._leader, self._servers = network.add("leader"), list[Server]()
        self.hosts = [self._leader, *self.machines]
        names = [each.address for each in self.machines]
        members = _voters([self._leader, *self.machines])
        self._tables = {"members": [each.address for each in members], "apis": names}
        if redundancy:
            ceph = {"monitors": _voters(names[::-1]), "osds": names, "redundancy": redundancy}
            disks = {"disk_gb": _DISK_GB, "reserve_disk": False, "osd_memory_gb": 1}
            self._tables["ceph"] = ceph | disks
        self._storing = [self._leader, *self.machines] if redundancy else members
        self.keys = Keys(root / "keys")

    def start(self) -> None:
        self._file.write_bytes(msgspec.toml.encode(self._tables))
        self._command("keys")
        for host in self._storing:
            disk = self._root / f"{host.name}-disk"
            self._run(host, disk, "site", "serve", self._file, host.address, disk, "--bootstrap")
        preparing = subprocess.Popen([*SKYFACET, "site", "prepare", self._file])
        self._await(lambda: preparing.poll() is not None)
        if preparing.returncode:
            raise SystemExit("The site could not be prepared.")
        urls = ",".join(f"https://{each.address}:{_PORT}" for each in self.machines)
        os.environ.update(secrets_file.read(self.keys))
        os.environ.update(SKYFACET_URL=urls, SKYFACET_CA_FILE=str(self.keys.ca))
        flags = self._command("flags").split()
        if "ceph" not in self._tables:
            (store := self._root / "store").mkdir()
            flags.append(f"--store={store}")
        self._run_node(self._leader, *flags, "--cores=0", "--no-api")
        for host in self.machines:
            self._run_node(host, *flags, *self._worker_flags())
        self.client = Client(patience=_STARTING_SECONDS)
        workers = setting.local_cores(self._arguments) + len(self.machines)
        self._await(lambda: len(self.processes("gridder", "facet_worker")) == workers)
        self._await(lambda: len(self.client.nodes()) > len(self.machines))

    def stop(self) -> None:
        kill(self.processes())

    def processes(self, *roles: str) -> list[psutil.Process]:
        """List all its processes, or those that have any of these `ROLES`."""
        found = [each for server in self._servers for each in server.processes()]
        if not roles:
            return found
        return [each for each in found if any(ROLES[role] in command_of(each) for role in roles)]

    @property
    def catalog_metrics(self) -> list[str]:
        """The text that each member of etcd gives to Prometheus."""
        tls = self.keys.client_context()
        urls = (f"https://{each}:2379/metrics" for each in self._tables["members"])
        return [httpx.get(url, verify=tls, trust_env=False).text for url in urls]

    def _await(self, condition: Callable[[], bool]) -> None:
        """Wait for something, but give up with its log if a machine's program has ended."""

        def holds() -> bool:
            for server in self._servers:
                if not server.processes():
                    raise SystemExit(server.disk.with_suffix(".log").read_text()[-2000:])
            time.sleep(0.5)  # since listing processes is slow
            return condition()

        wait_until(holds, _STARTING_SECONDS)

    def _worker_flags(self) -> list[str]:
        arguments = self._arguments
        return [
            f"--cores={setting.local_cores(arguments) // arguments.nodes}",
            f"--gridder-memory={int(arguments.gridder_memory)}",
            f"--facet-memory={int(arguments.facet_memory)}",
            f"--tls-cert={self.keys.certificate}",
            f"--tls-key={self.keys.key}",
            "--no-lead",
            *["--cache-size=0"] * getattr(arguments, "no_cache", False),
        ]

    def _run_node(self, host: Host, *flags: str) -> None:
        disk = self._root / host.name
        own = f"--name={host.name}", f"--host={host.address}", f"--scratch={disk}"
        self._run(host, disk, "node", *own, f"--port-base={_PORT}", *flags)

    def _run(self, host: Host, disk: Path, *words: object) -> None:
        self._servers.append(server := Server(disk, [*SKYFACET, *words], host))
        server.start()

    def _command(self, verb: str) -> str:
        return subprocess.check_output([*SKYFACET, "site", verb, self._file], text=True)


def _voters(machines: list[T]) -> list[T]:
    """A new site is refused unless it has five, if it has the machines for so many."""
    return machines[: 5 if len(machines) >= 5 else 3]


def command_of(process: psutil.Process) -> str:
    """Return a process's command line, or nothing if it has ended."""
    try:
        return " ".join(process.cmdline())
    except psutil.Error:
        return ""


@contextmanager
def running(arguments: argparse.Namespace, redundancy: str | None = None) -> Iterator[Site]:
    """Start a site in a temporary folder. It and its users get a core for each gridder."""
    with setting.scratch(arguments) as root, setting.confined(setting.local_cores(arguments)):
        site = Site(root, arguments, redundancy)
        try:
            site.start()
            yield site
        finally:
            site.stop()
