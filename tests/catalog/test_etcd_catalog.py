"""Members die, pause and lose their disks under load, and no answer is ever wrong."""

import subprocess
import uuid
from collections.abc import Iterator
from types import SimpleNamespace

import httpx
import pytest

from skyfacet.catalog import ABSENT, Catalog, tentatively
from skyfacet.catalog.etcd import EtcdCatalog
from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.state import runs
from skyfacet.state.backends import open_catalog
from tests.support.catalog_load import checked_load
from tests.support.servers import HOST, EtcdCluster, etcd_url, reserve_port, wait_until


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


@pytest.fixture
def stock(tmp_path) -> Iterator[Catalog]:
    """One etcd with its default limits, as a site may already have."""
    clients, peers = (f"http://{HOST}:{reserve_port()}" for _ in range(2))
    command = ["etcd", f"--data-dir={tmp_path}/etcd", f"--initial-cluster=default={peers}"]
    command += [f"--listen-client-urls={clients}", f"--advertise-client-urls={clients}"]
    command += [f"--listen-peer-urls={peers}", f"--initial-advertise-peer-urls={peers}"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
        try:
            catalog = EtcdCatalog([clients.removeprefix("http://")], "test")
            wait_until(lambda: catalog.get("a") is None)
            yield catalog
        finally:
            server.kill()


def test_a_commit_that_a_stock_etcd_can_never_take_is_no_outage(stock):
    for size in 1_700_000, 5_000_000:  # etcd refuses the first, and gRPC the second
        with pytest.raises(BadInputError, match="--max-request-bytes"):
            stock.commit({}, {"a": bytes(size)})
    assert stock.get("a") is None


def test_a_run_is_refused_if_its_record_could_outgrow_the_sites_etcd(stock, etcd, monkeypatch):
    monkeypatch.setattr(runs, "encode", lambda run: b"")
    run = SimpleNamespace(id="a", workflow=SimpleNamespace(size=10**6))
    submission, roomy = (
        runs.Submission(run, None, {}, 1),
        open_catalog(etcd.url_of(uuid.uuid4().hex)),
    )
    with pytest.raises(BadInputError, match="--max-request-bytes"):
        submission.require_room_to_grow(stock)
    submission.require_room_to_grow(roomy)
    assert roomy.scan("") == {}
