"""The catalog and the store of a cluster, from one file that says which machine runs what.

    python -m deploy.site keys|serve|prepare|flags|status|repair|backup|restore --help

deploy/site.example.toml describes the file. Every machine is given the same one, and the same
folder of keys.
"""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path
from typing import Annotated, Protocol

import msgspec
import typer

from deploy import etcd_backup, secrets_file
from deploy.ceph_site import CephSite
from deploy.etcd import STOP_SECONDS, Member
from deploy.seaweed_site import SeaweedSite
from skyfacet.certificates import Authority, Keys
from skyfacet.errors import BadInputError, SkyfacetError
from skyfacet.node.tether import command_that_dies_with_parent

RESTART_SECONDS = 1.0

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


class StoreSite(Protocol):
    """What a site needs from the table that describes its store."""

    def hosts(self) -> set[str]:
        """Every machine that runs one of its servers."""

    def make_keys(self, keys: Keys) -> None:
        """Add to the folder whichever keys of its own it lacks."""

    def url(self, keys: Keys) -> str:
        """The value of `skyfacet node --store`."""

    def launchers(
        self, host: str, directory: Path, keys: Keys, members: Sequence[Member]
    ) -> dict[str, list[object]]:
        """The module and arguments of each server that `host` runs, by role."""

    def prepare(self, keys: Keys) -> None:
        """Make a new store ready for its first object."""

    def problems(self, keys: Keys) -> list[str]:
        """A sentence for each reason why no further machine should be stopped now."""

    def repair(self, keys: Keys) -> None:
        """Restore every object's copies."""

    def reconcile(self, keys: Keys) -> None:
        """Put right whatever the store keeps in etcd, after etcd was restored from a backup."""


class Site(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    members: list[str]
    apis: list[str] = []
    keys: str = "keys"
    etcd_port: int = 2379
    ceph: CephSite | None = None
    seaweed: SeaweedSite | None = None

    def __post_init__(self) -> None:
        if not self.members:
            raise ValueError("Name at least one member")
        if self.ceph and self.seaweed:
            raise ValueError("Give one store, [ceph] or [seaweed]")

    @classmethod
    def read(cls, path: Path) -> "Site":
        try:
            site = msgspec.toml.decode(path.read_bytes(), type=cls)
        except (OSError, msgspec.DecodeError) as error:
            raise typer.BadParameter(f"{path}: {error}") from None
        return msgspec.structs.replace(site, keys=str(path.absolute().parent / site.keys))

    @property
    def store(self) -> StoreSite | None:
        """None if the site has a store that is run by others."""
        return self.ceph or self.seaweed

    @property
    def tls(self) -> Keys:
        return Keys(Path(self.keys))

    @property
    def etcd(self) -> list[Member]:
        port = self.etcd_port
        return [Member(host, port, port + 1, port + 2, self.tls) for host in self.members]

    @property
    def catalog(self) -> str:
        addresses, keys = ",".join(member.client for member in self.etcd), self.tls
        return f"etcd://{addresses}?ca={keys.ca}&cert={keys.certificate}&key={keys.key}"

    def launchers(self, host: str, directory: Path) -> dict[str, list[object]]:
        """The module and arguments of each server that `host` runs, by role."""
        found: dict[str, list[object]] = {}
        if host in self.members:
            place = directory / "etcd", self.members.index(host)
            found["etcd"] = ["deploy.etcd", *place, *self.etcd, f"--keys={self.keys}"]
        if self.store:
            found |= self.store.launchers(host, directory, self.tls, self.etcd)
        return found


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
        self.process = subprocess.Popen(command_that_dies_with_parent(command))

    def stop(self) -> None:
        if self.process:
            self.process.terminate()
            with suppress(subprocess.TimeoutExpired):
                self.process.wait(STOP_SECONDS + 1)


@app.command()
def keys(
    site: Path,
    authority: Annotated[
        Path | None, typer.Option(help="The authority's key. Default: authority.key beside SITE.")
    ] = None,
    days: Annotated[int, typer.Option(min=1, help="How long the certificate lasts.")] = 3650,
) -> None:
    """Make the site's certificate authority, certificate and secrets.

    Run it again to renew the certificate or to add a machine: the rest is kept.
    """
    found, authority = Site.read(site), authority or site.with_name("authority.key")
    if found.tls.ca.exists() and not authority.exists():
        raise BadInputError(
            f"{authority} is missing: bring it back, or remove {found.tls.ca} to make a new "
            "authority, which every machine must then be given at once."
        )
    hosts = {*found.members, *found.apis, *(found.store.hosts() if found.store else ())}
    issuer = Authority.load_or_create(authority)
    issuer.issue(found.tls.folder, {*hosts, "127.0.0.1"}, timedelta(days=days))
    secrets_file.complete(found.tls)
    if found.store:
        found.store.make_keys(found.tls)
    print(f"Copy {found.keys} to every machine, privately. No machine needs {authority}.")


@app.command()
def serve(
    site: Path,
    host: str,
    directory: Path,
    bootstrap: Annotated[bool, typer.Option(help="Only at a new cluster's first start.")] = False,
    trust_disk: Annotated[bool, typer.Option(help="Only as the runbook says.")] = False,
) -> None:
    """Keep HOST's servers running, with their data in DIRECTORY. They die with this process."""
    launchers = _open(site).launchers(host, directory.absolute())
    if not launchers:
        raise typer.BadParameter(f"{site} gives {host} no server to run.")
    directory.mkdir(parents=True, exist_ok=True)
    directory.chmod(0o700)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    servers = {role: Server(role, launcher) for role, launcher in launchers.items()}
    etcd, once = servers.get("etcd"), ["--bootstrap"] * bootstrap + ["--trust-disk"] * trust_disk
    with suppress(KeyboardInterrupt):
        if etcd:
            etcd.keep_running(*once)
        if bootstrap and "monitor" in servers:
            servers["monitor"].keep_running("--bootstrap")
        while True:
            for server in servers.values():
                server.keep_running()
            time.sleep(RESTART_SECONDS)
    if etcd:
        etcd.stop()  # so that a leader hands over, and no commit waits for an election


@app.command()
def prepare(site: Path) -> None:
    """Make the store ready. Run once, after `serve` has started everywhere and before any node."""
    found = _open(site)
    if found.store:
        found.store.prepare(found.tls)


@app.command()
def flags(site: Path) -> None:
    """Print the flags that tell `skyfacet node` where the catalog and the store are."""
    found = Site.read(site)
    store = [f"--store={found.store.url(found.tls)}"] if found.store else []
    print(f"--catalog={found.catalog}", *store)


@app.command()
def status(site: Path) -> None:
    """Say how the catalog and the store are. Exits 0 only if one more machine may be stopped."""
    found = _open(site)
    members = found.etcd
    voting = [member for member in members if member.has_quorum()]
    for member in members:
        if member in voting:
            print(f"{member.host}: votes")
        elif member.testimony():
            print(f"{member.host}: is starting, catching up or without a quorum; see its log")
        else:
            print(f"{member.host}: does not answer")
    problems = found.store.problems(found.tls) if found.store else []
    for problem in problems:
        print(problem)
    sys.exit(voting != members or bool(problems))


@app.command()
def repair(
    site: Path,
    after_restore: Annotated[bool, typer.Option(help="Once, before any node starts.")] = False,
) -> None:
    """Restore every object's copies, after a machine has lost or rolled back its disk."""
    found = _open(site)
    if found.store:
        found.store.repair(found.tls)
        if after_restore:
            found.store.reconcile(found.tls)


@app.command()
def backup(
    site: Path,
    file: Path,
    from_disk: Annotated[
        Path | None,
        typer.Option(help="With no quorum: the DIRECTORY of a stopped `serve` on this machine."),
    ] = None,
) -> None:
    """Save the catalog in FILE, while the site runs."""
    found = _open(site)
    if from_disk:
        etcd_backup.back_up_disk(from_disk / "etcd", found.tls, file)
    else:
        etcd_backup.back_up(found.etcd, file)
    print(f"Saved the catalog in {file}.")


@app.command()
def restore(site: Path, host: str, directory: Path, file: Path) -> None:
    """Start the catalog again from the backup in FILE. Run on one member, with the site stopped."""
    found = _open(site)
    if host not in found.members:
        raise typer.BadParameter(f"{host} is not one of the members in {site}.")
    etcd_backup.restore(file, directory.absolute() / "etcd", found.members.index(host), found.etcd)
    print("Restored. Start `serve` here, and elsewhere only once `status` says that it votes.")


def _open(path: Path) -> Site:
    """Read the site's file and its secrets, which must be private."""
    site = Site.read(path)
    for file in (site.tls.key, secrets_file.path_of(site.tls)):
        if not file.exists():
            raise BadInputError(f"{file} is missing: run `python -m deploy.site keys`, or copy it.")
        if file.stat().st_mode & 0o007:
            raise BadInputError(f"Every user can read {file}: replace it, as SECURITY.md says.")
    secrets_file.export_store_secrets(site.tls)
    return site


if __name__ == "__main__":
    os.umask(0o077)
    try:
        app()
    except (SkyfacetError, OSError) as error:
        sys.exit(str(error))
