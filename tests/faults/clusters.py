"""Real clusters to apply faults to. Each is a context manager, and leaves nothing running."""

import os
import secrets
import shutil
import signal
import sys
import tempfile
from abc import ABC, abstractmethod
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, Self

import httpx
import msgspec
import psutil

import skyfacet
from skyfacet.client.address import Address, LocalCluster, Locator
from skyfacet.node.settings import Ports
from skyfacet.site import secrets_file
from skyfacet.site.ceph_site import CephSite
from skyfacet.site.etcd import Member
from skyfacet.state.backends import open_store
from skyfacet.store import Store
from tests.audit.outsider import survivors
from tests.faults import sandbox
from tests.faults.inside import hooks
from tests.faults.network import ADDRESSES, CLIENTS, Network
from tests.faults.servers import Server, family, kill
from tests.support.clusters import ROLES, signal_all
from tests.support.servers import (
    CREDENTIALS,
    REPOSITORY,
    S3Service,
    etcd_url,
    fetch,
    make_keys,
    wait_until,
)

Kind = Literal["plain", "up", "directory", "ceph", "s3"]

PORT = 7400
WORKER_PORTS = f"{PORT + 4}-{PORT + 99}"
ROUTER_PORT = Ports.above(PORT, 1).router
STORE_SIZE = "32g"
_GATEWAY_PORTS = 8333, 8334
_SOURCES = Path(skyfacet.__file__).parents[1]


@dataclass(frozen=True)
class Setup:
    kind: Kind = "directory"
    nodes: int = 3
    cores: int = 1  # of each node
    gridder_memory: str = "900MiB"
    facet_memory: str = "3GiB"
    chunk_delay: float = 0.0  # seconds added to a gridder's every read: long runs at little cost
    bug: str = ""  # one of `inside.bugs`
    vast: bool = False  # see `hooks.work_as_if_vast`
    vast_planes: bool = False  # see `hooks.make_planes_as_if_vast`
    tight: bool = False  # see `hoarder`
    upgrades: bool = False  # the operator upgrades the nodes in turn, and does not just drain them


class Cluster(ABC):
    locate: Locator
    store: Store
    """The harness's own way in, which the hooks do not slow."""
    direct_store_url: str  # of that way in
    catalog_url: str
    launchers: list[Server]
    """What must be started for every node to run."""

    def __init__(self, root: Path, setup: Setup) -> None:
        self.root, self.setup = root, setup
        self.names = [f"node{index}" for index in range(setup.nodes)]
        self.control = root / "control"
        self.control.mkdir(parents=True)
        (self.control / "chunk-delay").write_text(str(setup.chunk_delay))
        (self.control / "vast").write_text(str(int(setup.vast)))
        (self.control / "vast-planes").write_text(str(int(setup.vast_planes)))
        self.backends: list[Server] = []

    def __enter__(self) -> Self:
        try:
            self._start_backends()
            self.start_nodes()
            wait_until(self._is_formed)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        kill([each for server in self.launchers + self.backends for each in server.processes()])

    @abstractmethod
    def _start_backends(self) -> None: ...

    @abstractmethod
    def node_processes(self, node: str) -> list[psutil.Process]:
        """With the supervisor first."""

    def processes(self, role: str) -> list[tuple[str, psutil.Process]]:
        """Each process of a role, with its node's name."""
        nodes = {name: self.node_processes(name) for name in self.names}
        if role == "supervisor":
            return [(name, processes[0]) for name, processes in nodes.items() if processes]
        return [
            (name, each) for name in nodes for each in nodes[name] if has_command(each, ROLES[role])
        ]

    def shut_down(self) -> list[str]:
        """Stop the cluster as a user would, if it has a way. Return the processes that are left."""
        return []

    def leader(self) -> str | None:
        """A node that believes that it leads."""
        return next((name for name, _ in self.processes("head")), None)

    def kill_nodes(self) -> None:
        kill([each for launcher in self.launchers for each in launcher.processes()])

    def start_nodes(self) -> None:
        for launcher in self.launchers:
            launcher.start()

    def _is_formed(self) -> bool:
        answering = all(httpx.get(f"{url}/health", trust_env=False) for url in self.locate().urls)
        return answering and len(self.processes("facet_worker")) == self.setup.nodes

    def _skyfacet(self, *arguments: object) -> list[object]:
        setup = self.setup
        caps = f"--gridder-memory={setup.gridder_memory}", f"--facet-memory={setup.facet_memory}"
        return [sys.executable, "-m", "skyfacet", *arguments, *caps]

    def _environment(self, store: str, catalog: str) -> dict[str, str]:
        """The nodes run the same code as the harness, with the hooks inside."""
        return {
            "PYTHONPATH": _python_path(_SOURCES),
            "OPENBLAS_NUM_THREADS": "1",
            hooks.CONTROL: str(self.control),
            hooks.BACKENDS: f"{store} {catalog}",
            hooks.BUG: self.setup.bug,
        }


class UpCluster(Cluster):
    """`skyfacet up`: SQLite and a folder, on loopback. It needs no sandbox.

    The kind `plain` has nothing of the harness inside its processes.
    """

    def __init__(self, root: Path, setup: Setup) -> None:
        super().__init__(root, setup)
        self.home = root / "home"
        self.locate = LocalCluster(self.home)
        self.direct_store_url = str(self.home / "store")
        self.store = open_store(self.direct_store_url)
        self.catalog_url = f"sqlite://{self.home}/catalog.sqlite"
        command = self._skyfacet("up", f"--nodes={setup.nodes}", f"--cores-per-node={setup.cores}")
        environment = self._environment(
            "store.directory.DirectoryStore", "catalog.socket_client.SocketCatalog"
        )
        environment = {} if setup.kind == "plain" else environment
        environment["SKYFACET_HOME"] = str(self.home)
        self.launchers = [Server(self.home, command, environment=environment)]

    def node_processes(self, node: str) -> list[psutil.Process]:
        everything = self.launchers[0].processes()
        found = [each for each in everything if has_command(each, f'"name":"{node}"')]
        return family(found[0].pid) if found else []

    def shut_down(self) -> list[str]:
        signal_all(self.launchers[0].processes()[:1], signal.SIGTERM)
        return survivors(self.home, 20)

    def _start_backends(self) -> None:
        """`up` is its own."""


class NetworkCluster(Cluster):
    """`skyfacet node` and three etcd members, each on its own host. Call `sandbox.enter` first.

    The store's disk is a tmpfs, so that it can be filled. Nodes see a directory store through a
    mount of their own, so that it can be taken from them.
    """

    def __init__(self, root: Path, setup: Setup) -> None:
        super().__init__(root, setup)
        self.network = Network()
        self.store_disk, self.mount_point = root / "disk", root / "store"
        self.store_disk.mkdir()
        sandbox.run("mount", "-t", "tmpfs", "-o", f"size={STORE_SIZE}", "store", self.store_disk)
        self.keys = make_keys(root, *ADDRESSES)
        self._lay_out_etcd()
        self.ceph: list[Server] = []
        self.gateways: list[Server] = []  # of S3
        lay_out = {"ceph": self._lay_out_ceph, "s3": self._lay_out_s3}
        self.store_url = lay_out.get(setup.kind, self._mount_store)()
        self.store_servers = self.ceph + self.gateways
        self.direct_store_url = self.store_url if self.store_servers else str(self.store_disk)
        self.store = open_store(self.direct_store_url)
        self.backends = self.etcd + self.store_servers
        token = secrets.token_hex(16)
        self.nodes = {name: self._node(name, token) for name in self.names}
        self.launchers = list(self.nodes.values())
        urls = tuple(f"http://{node.host.address}:{PORT}" for node in self.launchers)
        self.locate = Address(urls, token)

    def node_processes(self, node: str) -> list[psutil.Process]:
        return self.nodes[node].processes()

    def make_build(self) -> Path:
        """Copy the sources, add a module that makes them another build, and return their folder."""
        folder = Path(tempfile.mkdtemp(prefix="build-", dir=self.root))
        shutil.copytree(_SOURCES / "skyfacet", folder / "skyfacet")
        (folder / "skyfacet" / "patch.py").write_text(f"NAME = {folder.name!r}\n")
        return folder

    def restart_with(self, sources: Path, name: str) -> None:
        """Restart a node, which runs these sources from now on."""
        node = self.nodes[name]
        with node.lock:
            node.kill()
            node.environment = {**node.environment, "PYTHONPATH": _python_path(sources)}
            node.start()

    def etcd_leader(self) -> Server:
        for server, member in zip(self.etcd, self._members, strict=True):
            with suppress(httpx.HTTPError):
                status = member.call("maintenance/status")
                if status.get("leader") == status["header"]["member_id"]:
                    return server
        return self.etcd[0]

    def await_etcd(self) -> None:
        """Until all three vote again."""

        def votes(member: Member) -> bool:
            return member.has_quorum() and not member.call("maintenance/status").get("isLearner")

        wait_until(lambda: all(map(votes, self._members)))

    def await_store(self) -> None:
        """Until every server of the store is back, and it has every copy."""
        if self.ceph:
            wait_until(lambda: not self._ceph_site.problems(self.keys), 300)
        if self.gateways:
            wait_until(lambda: all(fetch(url, self.keys) for url in self._s3.endpoints))

    def _start_backends(self) -> None:
        for server in self.etcd:
            server.start("--bootstrap")
        self.await_etcd()
        if self.ceph:
            for server in self.ceph:
                server.start("--bootstrap")
            self._ceph_site.prepare(self.keys)
        if self.gateways:
            self._s3.start_objects()
            for server in self.gateways:
                server.start()
        self.await_store()

    def _lay_out_s3(self) -> str:
        """Two gateways, each on its own host. The objects behind them suffer no faults."""
        os.environ.update(CREDENTIALS)
        self._s3 = S3Service(self.store_disk, gateways=0, host=CLIENTS.address)
        self._s3.keys = self.keys
        for index, port in enumerate(_GATEWAY_PORTS):
            host = self.network.add(f"gateway{index}")
            command = [sys.executable, "-m", *self._s3.gateway(host.address, port).arguments]
            self.gateways.append(Server(self.root / host.name, command, host))
            self._s3.endpoints.append(f"https://{host.address}:{port}")
        return self._s3.url_of("")

    def _lay_out_ceph(self) -> str:
        """Four machines, each run by the site's own launcher. Nodes talk to all of them."""
        hosts = [self.network.add(f"ceph{index}") for index in range(4)]
        addresses, file = [host.address for host in hosts], self.root / "site.toml"
        self._ceph_site = CephSite(addresses[:3], addresses, disk_gb=8, reserve_disk=False)
        self._ceph_site.make_keys(self.keys)
        secrets_file.complete(self.keys)
        members = [member.host for member in self._members]
        file.write_bytes(msgspec.toml.encode({"members": members, "ceph": self._ceph_site}))
        for host in hosts:
            disk = self.root / host.name
            command = [sys.executable, "-m", "skyfacet", "site", "serve", file, host.address, disk]
            self.ceph.append(Server(disk, command, host))
        return self._ceph_site.url(self.keys)

    def _lay_out_etcd(self) -> None:
        hosts = [self.network.add(f"etcd{index}") for index in range(3)]
        self._members = [Member(host.address, 2379, 2380, 2381, self.keys) for host in hosts]
        specs = [*self._members, f"--keys={self.keys.folder}"]
        self._etcd_addresses = ",".join(member.client for member in self._members)
        self.catalog_url = etcd_url(self._members)
        self.etcd = []
        for index, host in enumerate(hosts):
            disk = self.root / host.name
            command = [sys.executable, "-m", "skyfacet.site.etcd", disk, index, *specs]
            self.etcd.append(Server(disk, command, host))

    def _mount_store(self) -> str:
        self.mount_point.mkdir()
        sandbox.run("mount", "--bind", self.store_disk, self.mount_point)
        return str(self.mount_point)

    def _node(self, name: str, token: str) -> Server:
        host, disk = self.network.add(name), self.root / name
        command = self._skyfacet("node", f"--catalog={self.catalog_url}", f"--name={name}")
        command += [f"--store={self.store_url}", f"--host={host.address}", f"--scratch={disk}"]
        command += [f"--port-base={PORT}", f"--cores={self.setup.cores}"]
        remote = {"ceph": "store.ceph.CephStore", "s3": "store.s3.S3Store"}
        store = remote.get(self.setup.kind, "store.directory.DirectoryStore")
        environment = self._environment(store, "catalog.etcd.EtcdCatalog")
        environment |= {"SKYFACET_TOKEN": token, "SKYFACET_ENGINE_SECRET": token[::-1]}
        return Server(disk, command, host, environment | {hooks.NODE: name})


def _python_path(sources: Path) -> str:
    return os.pathsep.join(map(str, (Path(hooks.__file__).parent, sources, REPOSITORY)))


def make_cluster(root: Path, setup: Setup) -> Cluster:
    return (UpCluster if setup.kind in ("plain", "up") else NetworkCluster)(root.absolute(), setup)


def has_command(process: psutil.Process, text: str) -> bool:
    with suppress(psutil.Error):
        return text in " ".join(process.cmdline())
    return False
