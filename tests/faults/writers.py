"""Two writers that go straight to a site's catalog and store, and note what those acknowledge."""

import os
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress

from skyfacet.errors import UnavailableError
from skyfacet.site.description import Site
from skyfacet.site.etcd import Member
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.store import Ref, find_damage, write
from tests.support.servers import etcd_url, wait_until


class Writers:
    """They begin at once, and go on until the process ends."""

    def __init__(self, site: Site, namespace: str = "") -> None:
        self.commits, self.objects, self._namespace = list[str](), list[Ref](), namespace
        self.connect(site)
        for step in (self._commit, self._put):
            threading.Thread(target=_repeat, args=[step], daemon=True).start()

    def connect(self, site: Site) -> None:
        """Use the site's present members and monitors, as a node does once it is restarted."""
        self._catalog = open_catalog(etcd_url(site.etcd, self._namespace))
        self._store = open_store(site.ceph.url(site.tls, self._namespace))

    def advance(self) -> None:
        commits, objects = len(self.commits) + 5, len(self.objects) + 5
        wait_until(lambda: len(self.commits) > commits and len(self.objects) > objects, 300)

    def check(self, members: Iterable[Member]) -> None:
        """Assert that each of these members has every commit, and the store every object."""
        commits, objects = set(self.commits), self.objects[:]
        for member in members:
            url = etcd_url([member], self._namespace)
            found = _persist(lambda: open_catalog(url).scan("kept/"))  # noqa: B023
            assert commits <= found.keys(), f"{member.host} has lost commits"
        assert not _persist(lambda: list(find_damage(self._store, objects))), "objects are lost"

    def summary(self) -> str:
        return f"All {len(self.commits)} commits and {len(self.objects)} objects were kept."

    def _commit(self) -> None:
        self._catalog.commit({}, {(key := f"kept/{os.urandom(8).hex()}"): b""})
        self.commits.append(key)

    def _put(self) -> None:
        self.objects.append(write(self._store, f"kept/{os.urandom(8).hex()}", os.urandom(5000)))


def wait_until_whole(site: Site) -> None:
    wait_until(lambda: all(member.has_quorum() for member in site.etcd), 300)
    wait_until(lambda: not site.ceph.problems(site.tls), 300)


def _repeat(step: Callable[[], None]) -> None:
    while True:
        with suppress(UnavailableError):
            step()
        time.sleep(0.2)


def _persist(read: Callable[[], object]):
    found = []
    wait_until(lambda: not found.append(read()), 300)
    return found[0]
