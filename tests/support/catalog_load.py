"""Clients that keep an etcd cluster busy, and check every answer and what is left at the end."""

import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from skyfacet.catalog import ABSENT, Entry
from skyfacet.errors import UnavailableError
from skyfacet.state.backends import open_catalog
from tests.support.servers import EtcdCluster, etcd_url, wait_until


class Load:
    """Clients that race to count, each commit leaving a receipt under a key of its own."""

    def __init__(self, url: str) -> None:
        self.url = url
        self.acknowledged: dict[str, int] = {}
        self.refused: set[str] = set()
        self.highest = 0
        self.stop = threading.Event()

    def run(self) -> None:
        catalog = open_catalog(self.url)
        while not self.stop.wait(0.01):
            with suppress(UnavailableError):
                floor = self.highest
                entry = catalog.get("counter") or Entry(b"0", ABSENT)
                assert int(entry.value) >= floor, "a stale read"
                value, receipt = int(entry.value) + 1, f"receipts/{uuid.uuid4()}"
                put = dict.fromkeys(["counter", receipt], b"%d" % value)
                if catalog.commit({"counter": entry.version}, put) is None:
                    self.refused.add(receipt)
                else:
                    self.acknowledged[receipt] = value
                    self.highest = max(self.highest, value)

    def advance(self) -> None:
        goal = len(self.acknowledged) + 20
        wait_until(lambda: len(self.acknowledged) >= goal)


@contextmanager
def checked_load(cluster: EtcdCluster) -> Iterator[Load]:
    load = Load(cluster.url)
    with ThreadPoolExecutor(3) as pool:
        clients = [pool.submit(load.run) for _ in range(3)]
        try:
            load.advance()
            yield load
            load.advance()
        finally:
            load.stop.set()
    for client in clients:
        client.result()
    cluster.wait_until_whole()
    for member in cluster.members:
        entries = open_catalog(etcd_url([member])).scan("receipts/")
        receipts = {key: int(entry.value) for key, entry in entries.items()}
        assert sorted(receipts.values()) == list(range(1, len(receipts) + 1))
        assert load.acknowledged.items() <= receipts.items()
        assert load.refused.isdisjoint(receipts)
