"""The catalog and the store of a cluster, from one file that says which machine runs what.

    python -m deploy.site serve|prepare|repair|flags --help

deploy/site.example.toml describes the file. Every machine is given the same one.
"""

import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec
import typer

from deploy import seaweed
from skyfacet.cluster.tether import tethered
from skyfacet.errors import UnavailableError
from skyfacet.storage.s3_store import S3Store

RESTART_SECONDS = 1.0

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


class Site(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    members: list[str]
    masters: list[str]
    volumes: list[str]
    gateways: list[str]
    bucket: str = "skyfacet"
    copies: int = 2
    volume_mb: int = 1024
    etcd_port: int = 2379
    seaweed_port: int = 5300

    def __post_init__(self) -> None:
        if not (self.members and self.masters and self.gateways):
            raise ValueError("Name at least one member, one master and one gateway")
        if len(self.volumes) < self.copies:
            raise ValueError(f"Name at least {self.copies} volumes, one for each copy")

    @classmethod
    def read(cls, path: Path) -> "Site":
        try:
            return msgspec.toml.decode(path.read_bytes(), type=cls)
        except (OSError, msgspec.DecodeError) as error:
            raise typer.BadParameter(f"{path}: {error}") from None

    @property
    def catalog(self) -> str:
        return "etcd://" + ",".join(f"{host}:{self.etcd_port}" for host in self.members)

    @property
    def store(self) -> str:
        return f"s3://{self.bucket}?endpoint={','.join(map(self.endpoint, self.gateways))}"

    @property
    def master_addresses(self) -> str:
        return ",".join(f"{host}:{self.seaweed_port}" for host in self.masters)

    def endpoint(self, host: str) -> str:
        return f"http://{host}:{self._s3_port}"

    def filer(self, host: str) -> str:
        return f"{host}:{self.seaweed_port + 2}"

    def launchers(self, host: str, directory: Path) -> dict[str, list[object]]:
        """The module and arguments of each server that `host` runs, by role."""

        def weed(role: str, address: str, *options: str) -> list[object]:
            masters = f"--masters={self.master_addresses}"
            return ["deploy.seaweed", role, directory / role, address, masters, *options]

        found: dict[str, list[object]] = {}
        if host in self.members:
            members = [f"{each}:{self.etcd_port}:{self.etcd_port + 1}" for each in self.members]
            found["etcd"] = ["deploy.etcd", directory / "etcd", self.members.index(host), *members]
        if host in self.masters:
            layout = f"--copies={self.copies}", f"--volume-mb={self.volume_mb}"
            found["master"] = weed("master", f"{host}:{self.seaweed_port}", *layout)
        if host in self.volumes:
            found["volume"] = weed("volume", f"{host}:{self.seaweed_port + 1}")
        if host in self.gateways:
            options = f"--s3-port={self._s3_port}", f"--etcd={self._member_for(host)}"
            found["gateway"] = weed("gateway", self.filer(host), *options)
        return found

    def _member_for(self, gateway: str) -> str:
        """Only one. A gateway takes its members in turn, and keeps asking one that has gone silent.

        If each had all of them, the loss of any one machine would stall every gateway.
        """
        in_turn = self.members[self.gateways.index(gateway) % len(self.members)]
        return f"{gateway if gateway in self.members else in_turn}:{self.etcd_port}"

    @property
    def _s3_port(self) -> int:
        return self.seaweed_port + 3


@dataclass
class Server:
    role: str
    launcher: list[object]
    process: subprocess.Popen[bytes] | None = None

    def keep_running(self, *options: str) -> None:
        if self.process and self.process.poll() is None:
            return
        print(f"Starting {self.role}", file=sys.stderr)
        command = [sys.executable, "-m", *map(str, self.launcher), *options]
        self.process = subprocess.Popen(tethered(command))


@app.command()
def serve(site: Path, host: str, directory: Path, bootstrap: bool = False) -> None:
    """Keep HOST's servers running, with their data in DIRECTORY. They die with this process.

    Give --bootstrap only at the very first start of a new cluster.
    """
    launchers = Site.read(site).launchers(host, directory.absolute())
    if not launchers:
        raise typer.BadParameter(f"{site} gives {host} no server to run.")
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    servers = {role: Server(role, launcher) for role, launcher in launchers.items()}
    if bootstrap and "etcd" in servers:
        servers["etcd"].keep_running("--bootstrap")
    while True:
        for server in servers.values():
            server.keep_running()
        time.sleep(RESTART_SECONDS)


@app.command()
def prepare(site: Path) -> None:
    """Make the bucket. Run once, after every gateway has been started and before any node."""
    found = Site.read(site)
    filers = [found.filer(host) for host in found.gateways]
    seaweed.prepare(found.bucket, filers, found.master_addresses, found.copies)
    for host in found.gateways:
        try:
            S3Store(found.bucket, "", [found.endpoint(host)]).put("ready", b"yes")
        except UnavailableError:
            # One that was asked for the bucket too early remembers that there was none.
            sys.exit(f"The bucket is made, but {host} cannot write to it: restart `serve` there.")


@app.command()
def repair(site: Path) -> None:
    """Restore every object's copies, after a machine has lost or rolled back its disk."""
    seaweed.repair(Site.read(site).master_addresses)


@app.command()
def flags(site: Path) -> None:
    """Print the flags that tell `skyfacet node` where the catalog and the store are."""
    found = Site.read(site)
    print(f"--catalog={found.catalog} --store={found.store}")


if __name__ == "__main__":
    app()
