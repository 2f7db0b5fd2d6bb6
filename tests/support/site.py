"""A whole site on loopback addresses, started by the commands in docs/operations.md."""

import os
import random
import subprocess
import sys
from pathlib import Path

import psutil

from skyfacet.client import Client
from skyfacet.site import secrets_file
from skyfacet.site.description import Site
from tests.support.clusters import family_of
from tests.support.commands import Shell
from tests.support.servers import REPOSITORY, Server, fetch, reserve_ports, wait_until

_PORTS_OF_A_NODE = 24
_SITE = """members = {voters}
apis = {voters}
[ceph]
monitors = {voters}
osds = {hosts}
disk_gb = 4
reserve_disk = false
"""


class RunningSite:
    """A context manager for four storage machines and two nodes, each with its own address.

    The last machine is the spare, and runs only an OSD.
    """

    def __init__(self, root: Path) -> None:
        draw = random.SystemRandom()
        network = f"127.{draw.randrange(1, 255)}.{draw.randrange(255)}"
        self.root, self.hosts = root, [f"{network}.{number}" for number in (1, 2, 3, 4)]
        self.file = root / "site.toml"
        self.file.write_text(_SITE.format(hosts=self.hosts, voters=self.hosts[:3]))
        self.run("keys")
        self.site = Site.read(self.file)
        self.keys, self.secrets = self.site.tls, secrets_file.read(self.site.tls)
        self.machines = [
            Server(
                root / f"disk{i}", ["skyfacet", "site", "serve", self.file, host, root / f"disk{i}"]
            )
            for i, host in enumerate(self.hosts)
        ]
        # Ray listens on every address, so the nodes' ports must differ from other tests'.
        count = 2 * _PORTS_OF_A_NODE
        first = reserve_ports(range(23000, 29000, count), range(count))
        ports = dict(zip(self.hosts, (first, first + _PORTS_OF_A_NODE), strict=False))
        self.nodes = [self._node(host, port) for host, port in ports.items()]
        self.urls = [f"https://{host}:{port}" for host, port in ports.items()]
        self.user_variables = {
            "SKYFACET_URL": ",".join(self.urls),
            "SKYFACET_TOKEN": self.secrets["SKYFACET_TOKEN"],
            "SKYFACET_CA_FILE": str(self.keys.ca),
        }
        self.shell = Shell(root / "home", root, **self.user_variables)

    def __enter__(self) -> "RunningSite":
        try:
            for machine in self.machines:
                machine.start("--bootstrap")
            self.wait_for_storage()
            self.run("prepare")
            self.start_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        os.environ.pop("SKYFACET_CA_FILE", None)  # or later tests would need a file that has gone
        for server in self.nodes + self.machines:
            server.kill()

    def attempt(self, command: str, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Run `skyfacet site COMMAND site.toml ARGUMENTS`."""
        line = [sys.executable, "-m", "skyfacet", "site", command, self.file, *map(str, arguments)]
        return subprocess.run(line, cwd=REPOSITORY, capture_output=True, text=True, timeout=300)

    def run(self, command: str, *arguments: object) -> str:
        done = self.attempt(command, *arguments)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def wait_for_storage(self) -> None:
        wait_until(lambda: self.attempt("status").returncode == 0)

    def start_nodes(self) -> None:
        for node in self.nodes:
            node.start()
        wait_until(lambda: all(fetch(f"{url}/health", self.keys) for url in self.urls))

    def client(self) -> Client:
        os.environ["SKYFACET_CA_FILE"] = str(self.keys.ca)
        return Client(",".join(self.urls), self.secrets["SKYFACET_TOKEN"])

    def processes(self) -> list[psutil.Process]:
        launchers = [server.process for server in self.nodes + self.machines if server.process]
        return [each for launcher in launchers for each in family_of(launcher)]

    def _node(self, host: str, port: int) -> Server:
        scratch = self.root / f"node{port}"
        scratch.mkdir(mode=0o755)  # as a service manager makes it
        command = ["skyfacet", "node", *self.run("flags").split(), f"--name={scratch.name}"]
        command += [f"--host={host}", f"--port-base={port}", f"--scratch={scratch}", "--cores=1"]
        command += ["--gridder-memory=1000MiB", "--facet-memory=1000MiB"]
        command += [f"--tls-cert={self.keys.certificate}", f"--tls-key={self.keys.key}"]
        return Server(scratch, command, variables=self.secrets)
