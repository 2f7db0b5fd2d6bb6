"""A restart and a lost machine together are survived, and an old disk never votes."""

import json
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from skyfacet.errors import UnavailableError
from skyfacet.site.etcd_disk import MISSED_COUNTS, Disk, Evidence, Verdict, judge
from skyfacet.state.backends import open_catalog
from tests.support.catalog_load import checked_load
from tests.support.servers import EtcdCluster, Server, wait_until


@pytest.fixture
def cluster(tmp_path) -> Iterator[EtcdCluster]:
    with EtcdCluster(tmp_path) as cluster:
        yield cluster


def identity(cluster: EtcdCluster, index: int) -> str:
    return cluster.members[index].call("maintenance/status")["header"]["member_id"]


def let_count(server: Server, counts: int) -> None:
    goal = Disk(server.directory).record.count + counts
    wait_until(lambda: Disk(server.directory).record.count >= goal)


def reboot(server: Server) -> None:
    """Make a stopped server's disk look as it does after its machine has been booted again."""
    path = server.directory / "member/launcher.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"mount": "an earlier boot"}))


@contextmanager
def snapshot_restored(server: Server) -> Iterator[None]:
    """As `Server.rolled_back`, but by a snapshot of the whole disk, which keeps the inodes."""

    def files() -> list:
        return [p for p in server.directory.rglob("*") if p.is_file() and p.suffix != ".anchor"]

    with server.paused():
        snapshot = {path: path.read_bytes() for path in files()}
    yield
    server.kill()
    for path in set(files()) - snapshot.keys():
        path.unlink()
    for path, data in snapshot.items():
        path.write_bytes(data)
    reboot(server)


def assert_stays_unavailable(cluster: EtcdCluster) -> None:
    for _ in range(2):  # 12 s, which is several elections
        with pytest.raises(UnavailableError):
            open_catalog(cluster.url).get("counter")


@pytest.mark.parametrize("how", ["stop", "kill", "reboot"])
def test_a_machine_is_lost_at_any_moment_of_a_restart(cluster, how):
    restarted, lost, _ = cluster.servers
    original = identity(cluster, 0)
    with checked_load(cluster) as load:
        for delay in (None, 0.5, 1.0, 2.0):  # None: before the restarted member is back
            let_count(restarted, 2)
            restarted.kill() if how == "kill" else restarted.stop()
            if how == "reboot":
                reboot(restarted)
            if delay is None:
                lost.wipe()
            restarted.start()
            if delay is not None:
                time.sleep(delay)
                lost.wipe()
            wait_until(cluster.members[0].has_quorum)
            load.advance()
            lost.start()
            cluster.wait_until_whole()
    assert identity(cluster, 0) == original


def test_two_return_from_a_power_cut_without_the_third(cluster):
    with checked_load(cluster) as load:
        let_count(cluster.servers[0], 2)
        for server in cluster.servers:
            server.kill()
        for server in cluster.servers[:2]:
            reboot(server)
            server.start()
        load.advance()
        cluster.servers[2].wipe()
        cluster.servers[2].start()


@pytest.mark.parametrize("roll_back", [Server.rolled_back, snapshot_restored])
@pytest.mark.parametrize("witness", ["heard_more", "was_already_down"])
def test_an_old_disk_cannot_help_a_lagging_member_to_forget(cluster, roll_back, witness):
    old, lagging, informed = cluster.servers
    original = identity(cluster, 0)
    with checked_load(cluster) as load:
        if witness == "was_already_down":
            lagging.kill()
            let_count(old, MISSED_COUNTS + 1)
        with roll_back(old):
            let_count(old, 3)
            lagging.kill()
            load.advance()
            informed.kill()
        old.start()
        lagging.start()
        assert_stays_unavailable(cluster)
        informed.start()
    assert identity(cluster, 0) != original


def test_an_operator_can_vouch_for_a_disk_that_was_moved(cluster):
    moved, lost, _ = cluster.servers
    with checked_load(cluster) as load:
        moved.stop()
        lost.wipe()
        elsewhere = moved.directory.rename(moved.directory.with_name("elsewhere"))
        shutil.copytree(elsewhere, moved.directory)
        moved.start()
        assert_stays_unavailable(cluster)
        moved.stop()
        moved.start("--trust-disk")
        load.advance()
        lost.start()


def test_a_member_whose_log_is_unreadable_is_replaced(cluster):
    server, original = cluster.servers[0], identity(cluster, 0)
    with checked_load(cluster):
        server.kill()
        with next(server.directory.glob("member/wal/*.wal")).open("r+b") as log:
            log.seek(64)
            log.write(b"\xa5" * 512)
        server.start()
    assert identity(cluster, 0) != original


def test_a_forgotten_bootstrap_flag_does_not_let_an_empty_disk_vote(cluster):
    server, original = cluster.servers[0], identity(cluster, 0)
    with checked_load(cluster):
        let_count(server, 2)
        server.wipe()
        server.start("--bootstrap")
    assert identity(cluster, 0) != original


@pytest.mark.parametrize(
    ("stayed_mounted", "heard", "members", "verdict"),
    [
        (True, [], 3, Verdict.CURRENT),
        (True, [101], 3, Verdict.OLD),
        (False, [], 1, Verdict.CURRENT),
        (False, [], 3, Verdict.UNPROVEN),
        (False, [99], 3, Verdict.CURRENT),
        (False, [50], 3, Verdict.UNPROVEN),
        (False, [50, 60], 3, Verdict.CURRENT),
        (False, [100, 101], 3, Verdict.OLD),
        (False, [50, 60], 5, Verdict.UNPROVEN),
        (False, [50, 60, 70], 5, Verdict.CURRENT),
    ],
)
def test_verdicts(stayed_mounted, heard, members, verdict):
    assert judge(Evidence(100, True, stayed_mounted), heard, members) is verdict
    assert judge(Evidence(100, False, stayed_mounted), heard, members) is Verdict.OLD
