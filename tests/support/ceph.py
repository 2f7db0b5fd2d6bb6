"""A real Ceph cluster on loopback addresses, started by the site's launchers."""

import random
import shutil
import uuid
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Any

from skyfacet.site import ceph_keys
from skyfacet.site.ceph_site import CephSite
from skyfacet.store.ceph import CephStore
from skyfacet.store.rados import Connection
from tests.support.servers import Server, make_keys, wait_until


class Ceph:
    """A context manager. `url` opens it as a store. Monitors and OSDs have separate machines."""

    def __init__(self, root: Path, osds: int = 3, monitors: int = 1, **settings: Any) -> None:
        draw = random.SystemRandom()
        network = f"127.{draw.randrange(1, 255)}.{draw.randrange(255)}"
        hosts = [f"{network}.{number + 1}" for number in range(monitors + osds)]
        small = {"disk_gb": 4, "osd_memory_gb": 1, "reserve_disk": False}
        self.site = CephSite(hosts[:monitors], hosts[monitors:], **small | settings)
        self.root, self.keys = root, make_keys(root, *hosts)
        self.site.make_keys(self.keys)
        self.servers = {
            (host, role): Server(root / host / role, arguments)
            for host in hosts
            for role, arguments in self.site.launchers(host, root / host, self.keys, []).items()
        }
        self.monitors = [self.servers[host, "monitor"] for host in self.site.monitors]
        self.osds = [self.servers[host, "osd"] for host in self.site.osds]
        self.url = self.url_of("")

    def __enter__(self) -> "Ceph":
        try:
            for server in self.monitors:
                server.start("--bootstrap")
            wait_until(self.has_quorum)
            for server in self.servers.values():
                if not server.process:
                    server.start()
            self.site.prepare(self.keys)
            self.wait_until_whole()
        except BaseException:
            self._kill()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self._kill()
        for server in self.osds:
            shutil.rmtree(server.directory, ignore_errors=True)

    def url_of(self, prefix: str) -> str:
        return self.site.url(self.keys, prefix)

    @cached_property
    def admin(self) -> Connection:
        return self.site.connect(self.keys, 20)

    def through_elections(self, command: str, **arguments: object) -> Any:
        """Send a command that is safe to repeat until it is answered, as the launchers do.

        Use it when a monitor has just left or joined. The others then answer nothing until they
        have elected a leader, which on a busy machine may take several tries.
        """
        answers = list[Any]()

        def is_answered() -> bool:
            with suppress(TimeoutError):
                answers.append(self.admin.monitor_command(command, **arguments))
            return bool(answers)

        wait_until(is_answered)
        return answers[0]

    def number_of(self, osd: Server) -> int:
        return int((osd.directory / "data" / "whoami").read_text())

    def osd_states(self) -> dict[int, list[str]]:
        return {osd["osd"]: osd["state"] for osd in self.admin.monitor_command("osd dump")["osds"]}

    def wait_until_whole(self) -> None:
        wait_until(lambda: not self.site.problems(self.keys))

    def has_quorum(self) -> bool:
        try:
            return bool(self.admin)
        except OSError:
            return False

    def _kill(self) -> None:
        for server in self.servers.values():
            server.kill()


def plain_store(ceph: Ceph, prefix: str = "", **options) -> CephStore:
    """A store that makes no second attempts."""
    keyring, site = ceph_keys.node_keyring(ceph.keys), ceph.site
    prefix = prefix or uuid.uuid4().hex
    return CephStore(site.monitor_addresses, site.pool, prefix, "skyfacet", keyring, **options)
