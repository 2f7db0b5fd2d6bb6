"""A site: which machine runs which servers of the catalog and the store.

Every machine is given the same file, which templates/site.toml describes, and the same keys.
"""

import errno
import hashlib
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

import msgspec

from skyfacet.errors import BadInputError, ConflictError
from skyfacet.network.certificates import Authority, Keys
from skyfacet.node.processes import python_module
from skyfacet.site import ceph_keys, layout, secrets_file
from skyfacet.site.ceph_site import CephSite
from skyfacet.site.etcd import STOP_SECONDS, Member
from skyfacet.site.generations import Generation
from skyfacet.site.releases import PROGRAM_OF_ROLE
from skyfacet.system.tether import command_that_dies_with_parent

RESTART_SECONDS = 1.0

_WITH_PROVED_DISKS = {"etcd", "monitor", "osd"}


class Site(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    members: list[str]
    apis: list[str] = []
    keys: str = "keys"
    etcd_port: int = 2379
    generation: Generation = ""
    ceph: CephSite | None = None
    """None if the store is run by others."""
    racks: dict[str, list[str]] = {}

    def __post_init__(self) -> None:
        if not self.members:
            raise ValueError("Name at least one member")

    @classmethod
    def read(cls, path: Path) -> "Site":
        try:
            tables = msgspec.toml.decode(path.read_text("utf-8-sig"))
            if "seaweed" in tables:
                raise ValueError(
                    "It names SeaweedFS, which Skyfacet no longer runs: copy the store with "
                    'the earlier release, as "Leaving SeaweedFS" in docs/runbook.md says.'
                )
            site = layout.checked(msgspec.convert(tables, cls))
        except (OSError, ValueError, msgspec.DecodeError) as error:
            raise BadInputError(f"{path}: {error}") from None
        return msgspec.structs.replace(site, keys=str(path.absolute().parent / site.keys))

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
            options = f"--keys={self.keys}", f"--generation={self.generation}"
            found["etcd"] = ["skyfacet.site.etcd", *place, *self.etcd, *options]
        if self.ceph:
            found |= self.ceph.launchers(host, directory, self.tls, self.etcd)
        return found

    @classmethod
    def open(cls, path: Path) -> "Site":
        """Read the site's file and its secrets, which must be private."""
        os.umask(0o077)
        site = cls.read(path)
        for file in (site.tls.key, secrets_file.path_of(site.tls)):
            if not file.exists():
                raise BadInputError(f"{file} is missing: run `skyfacet site keys`, or copy it.")
            if file.stat().st_mode & 0o007:
                raise BadInputError(f"Every user can read {file}: replace it, as SECURITY.md says.")
        return site

    def make_keys(self, authority: Path, days: int) -> None:
        """Issue a new certificate, and make whichever other keys and secrets are missing."""
        secrets_file.require_whole(self.tls)
        if self.tls.ca.exists() and not authority.exists():
            raise BadInputError(
                f"{authority} is missing: bring it back, or remove {self.tls.ca} to make a new "
                "authority, and follow SECURITY.md as if the old one had leaked."
            )
        issuer = Authority.load_or_create(authority)
        if self.tls.ca.exists() and not issuer.is_trusted_by(self.tls):
            raise BadInputError(
                f"{authority} is not the key of {self.tls.ca}, and may be one that was replaced: "
                "bring the right one back, or replace all the keys as SECURITY.md says."
            )
        admin = ceph_keys.admin_keyring(self.tls)
        if not self.tls.ca.exists():  # all is new, and whoever had the old folder had this too
            admin.unlink(missing_ok=True)
        elif self.ceph and not admin.exists():
            raise BadInputError(
                f"{admin} is missing: copy it from a storage machine, or replace all the keys as "
                "SECURITY.md says."
            )
        if self.ceph:
            self.ceph.make_keys(self.tls)
        hosts = {*self.members, *self.apis, *(self.ceph.hosts() if self.ceph else ())}
        issuer.issue(self.tls.folder, {*hosts, "127.0.0.1"}, timedelta(days=days))
        secrets_file.complete(self.tls)

    def serve(self, host: str, directory: Path, *, bootstrap: bool, trust_disk: bool) -> None:
        """Keep the servers of `host` running until this process is interrupted."""
        launchers = self.launchers(host, directory.absolute())
        if not launchers:
            if self._may_have_had_osd(launchers):
                with self._claim(host):
                    print(f"Waiting to tell Ceph that {host} has no OSD", file=sys.stderr)
                    self._give_up_osds_of(host)
            raise BadInputError(f"The site's file gives {host} no server to run.")
        if bootstrap and self.ceph and self.ceph.lack_of_a_spare():
            raise BadInputError(self.ceph.lack_of_a_spare())
        is_new = bootstrap and not any((directory / role).exists() for role in launchers)
        if is_new and layout.lack_of_voters(self):
            raise BadInputError(layout.lack_of_voters(self))
        for role in sorted(launchers.keys() & PROGRAM_OF_ROLE):
            PROGRAM_OF_ROLE[role].release()
        claim = self._claim(host)
        directory.mkdir(parents=True, exist_ok=True)
        directory.chmod(0o700)
        if self._may_have_had_osd(launchers) and not bootstrap:
            threading.Thread(target=self._give_up_osds_of, args=[host], daemon=True).start()
        servers = {role: Server(role, launcher) for role, launcher in launchers.items()}
        with suppress(KeyboardInterrupt):
            for role in servers.keys() & _WITH_PROVED_DISKS:
                founds = bootstrap and role != "osd"
                servers[role].keep_running(
                    *["--bootstrap"] * founds, *["--trust-disk"] * trust_disk
                )
            while True:
                for server in servers.values():
                    server.keep_running()
                time.sleep(RESTART_SECONDS)
        # So that etcd's leader hands over, and the witnesses hear each disk's last count.
        _stop([servers[role] for role in servers.keys() & _WITH_PROVED_DISKS])
        claim.close()

    def _may_have_had_osd(self, launchers: Collection[str]) -> bool:
        """Whether this may be a machine that lost its disk while its OSD was being removed."""
        return "osd" not in launchers and ceph_keys.admin_keyring(self.tls).exists()

    def _give_up_osds_of(self, host: str) -> None:
        if self.ceph:
            self.ceph.give_up_osds_of(host, self.tls)

    def _claim(self, host: str) -> socket.socket:
        """Make sure that this is `host`'s only `serve`, for as long as the socket stays open.

        An OSD takes the place of its machine's earlier one before it listens on any port.
        """
        try:
            socket.create_server((host, 0)).close()
        except OSError:
            raise BadInputError(
                f"{host} is not an address of this machine: give this machine's name in the site."
            ) from None
        name = hashlib.sha256(f"{host} {self.members} {self.etcd_port}".encode()).hexdigest()
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0skyfacet-serve-{name}")  # no file, so it ends with this process
        except OSError as error:
            claim.close()
            if error.errno != errno.EADDRINUSE:
                raise
            raise ConflictError(f"`serve` is already running for {host}: stop it first.") from None
        return claim


@dataclass
class Server:
    role: str
    launcher: list[object]
    process: subprocess.Popen[bytes] | None = None

    def keep_running(self, *options: str) -> None:
        if self.process and self.process.poll() is None:
            return
        print(f"Starting {self.role}", file=sys.stderr)
        command = python_module(*map(str, self.launcher), *options)
        self.process = subprocess.Popen(command_that_dies_with_parent(command))


def _stop(servers: Sequence[Server]) -> None:
    processes = [server.process for server in servers if server.process]
    deadline = time.monotonic() + STOP_SECONDS + 1
    for process in processes:
        process.terminate()
    for process in processes:
        with suppress(subprocess.TimeoutExpired):
            process.wait(max(deadline - time.monotonic(), 0))
