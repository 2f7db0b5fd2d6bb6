"""Members die, pause and lose their disks under load, and no answer is ever wrong."""

import uuid
from collections.abc import Iterator

import httpx
import pytest

from skyfacet.catalog import ABSENT, tentatively
from skyfacet.errors import UnavailableError
from skyfacet.state.backends import open_catalog
from tests.support.catalog_load import checked_load
from tests.support.servers import EtcdCluster, etcd_url


@pytest.fixture
def cluster(tmp_path) -> Iterator[EtcdCluster]:
    with EtcdCluster(tmp_path) as cluster:
        yield cluster


def test_a_commit_whose_reply_is_lost_is_not_reported_as_refused(etcd, monkeypatch):
    catalog, post = open_catalog(etcd.url_of(uuid.uuid4().hex)), httpx.Client.post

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


def test_a_member_that_is_cut_off_confirms_no_comparison(cluster):
    """For a second or two, it does not know that the others may have gone on without it."""
    catalog = open_catalog(etcd_url(cluster.members[:1], ""))
    version = catalog.commit({}, {"a": b"1"})
    _, second, third = cluster.servers
    with second.paused(), third.paused(), tentatively(), pytest.raises(UnavailableError):
        catalog.commit({"a": version}, {})
