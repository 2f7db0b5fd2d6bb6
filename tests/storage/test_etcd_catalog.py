"""Members die, pause and lose their disks under load, and no answer is ever wrong."""

import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import httpx
import pytest

from skyfacet.errors import UnavailableError
from skyfacet.storage.backends import open_catalog
from skyfacet.storage.catalog import ABSENT, Entry
from tests.support.servers import EtcdCluster, wait_until


@pytest.fixture
def cluster(tmp_path) -> Iterator[EtcdCluster]:
    with EtcdCluster(tmp_path) as cluster:
        yield cluster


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
        entries = open_catalog(f"etcd://{member.client}").scan("receipts/")
        receipts = {key: int(entry.value) for key, entry in entries.items()}
        assert sorted(receipts.values()) == list(range(1, len(receipts) + 1))
        assert load.acknowledged.items() <= receipts.items()
        assert load.refused.isdisjoint(receipts)


def test_a_commit_whose_reply_is_lost_is_not_reported_as_refused(etcd, monkeypatch):
    catalog, post = open_catalog(f"{etcd.url}/{uuid.uuid4()}"), httpx.Client.post

    def lose_the_first_reply(client: httpx.Client, url: str, **options) -> httpx.Response:
        response = post(client, url, **options)
        if url.endswith("/txn"):
            monkeypatch.undo()
            raise httpx.ReadError("reset")
        return response

    monkeypatch.setattr(httpx.Client, "post", lose_the_first_reply)
    with pytest.raises(UnavailableError):
        catalog.commit({"a": ABSENT}, {"a": b"1"})
    assert catalog.get("a").value == b"1"


def test_the_leader_is_paused_and_then_killed(cluster):
    with checked_load(cluster) as load:
        with cluster.leader().paused():
            load.advance()
        cluster.wait_until_whole()
        leader = cluster.leader()
        leader.kill()
        load.advance()
        leader.start()


def test_every_member_is_killed_at_once(cluster):
    with checked_load(cluster):
        for server in cluster.servers:
            server.kill()
        for server in cluster.servers:
            server.start()


def test_a_rolled_back_member_is_replaced(cluster):
    def identity() -> str:
        return cluster.members[0].call("maintenance/status")["header"]["member_id"]

    old = identity()
    with checked_load(cluster) as load:
        with cluster.servers[0].rolled_back():
            load.advance()
        load.advance()
        cluster.servers[0].start()
        cluster.wait_until_whole()
        assert identity() != old
        with cluster.servers[1].paused():  # so the new member must be voting
            load.advance()


def test_an_emptied_member_cannot_help_a_lagging_one_to_forget(cluster):
    emptied, lagging, informed = cluster.servers
    with checked_load(cluster) as load:
        lagging.kill()
        load.advance()
        emptied.wipe()
        informed.kill()
        emptied.start()
        lagging.start()
        with pytest.raises(UnavailableError):
            open_catalog(cluster.url).get("counter")
        informed.start()
