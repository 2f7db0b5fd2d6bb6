"""A restart and a lost machine together are survived, and an old disk never votes."""

import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager

import psutil
import pytest

from skyfacet.errors import UnavailableError
from skyfacet.site import positions
from skyfacet.site.disks import Disk
from skyfacet.site.etcd import Member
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
    goal = Disk.of_etcd(server.directory).record.count + counts
    wait_until(lambda: Disk.of_etcd(server.directory).record.count >= goal)


def assert_stays_unavailable(cluster: EtcdCluster) -> None:
    for _ in range(2):  # 12 s, which is several elections
        with pytest.raises(UnavailableError):
            open_catalog(cluster.url).get("counter")


@pytest.mark.parametrize("how", ["stop", "kill"])
def test_a_machine_is_lost_at_any_moment_of_a_restart(cluster, how):
    restarted, lost, _ = cluster.servers
    original = identity(cluster, 0)
    with checked_load(cluster) as load:
        for delay in (None, 0.5, 1.0, 2.0):  # None: before the restarted member is back
            let_count(restarted, 2)
            restarted.kill() if how == "kill" else restarted.stop()
            if delay is None:
                lost.wipe()
            restarted.start()
            if delay is None:
                wait_until(lambda: restarted.has_logged("so it waits for `serve`"))
            else:
                time.sleep(delay)
                lost.wipe()
            lost.start()  # with an empty disk, which can only join two members that have a quorum
            cluster.wait_until_whole()
            load.advance()
    assert identity(cluster, 0) == original


def test_two_that_return_from_a_power_cut_wait_for_the_third_or_for_an_operator(cluster):
    *survivors, lost = cluster.servers
    with checked_load(cluster) as load:
        for server in cluster.servers:
            server.kill()
        lost.wipe()
        for server in survivors:
            server.start()
        awaited = f"waits for `serve` on 127.0.0.1 (port {cluster.members[2].witness_port})."
        wait_until(lambda: all(server.has_logged(awaited) for server in survivors))
        assert_stays_unavailable(cluster)
        for server in survivors:
            server.stop()
            server.start("--trust-disk")
        load.advance()
        lost.start()


def test_a_launcher_that_kept_running_restarts_its_member_beside_a_lost_machine(cluster):
    crashed, lost, _ = cluster.servers
    with checked_load(cluster) as load:
        lost.wipe()
        [etcd] = psutil.Process(crashed.process.pid).children()
        etcd.kill()
        load.advance()
        lost.start()


def test_a_snapshot_of_a_stopped_site_cannot_help_a_lagging_member_to_forget(cluster):
    old, lagging, informed = cluster.servers
    with checked_load(cluster) as load:
        for server in cluster.servers:
            server.stop()
        with old.snapshot_restored():
            old.start("--trust-disk")
            informed.start("--trust-disk")
            load.advance()
            let_count(old, 3)
            informed.kill()
        old.start()
        lagging.start()
        assert_stays_unavailable(cluster)
        informed.start()


@pytest.mark.parametrize("roll_back", [Server.rolled_back, Server.snapshot_restored])
@pytest.mark.parametrize("witness", ["heard_more", "was_already_down"])
def test_an_old_disk_cannot_help_a_lagging_member_to_forget(cluster, roll_back, witness):
    old, lagging, informed = cluster.servers
    original = identity(cluster, 0)
    with checked_load(cluster) as load:
        if witness == "was_already_down":
            lagging.kill()
            let_count(old, 4)
        with roll_back(old):
            let_count(old, 3)
            lagging.kill()
            load.advance()
            informed.kill()
        old.start()
        lagging.start()
        assert_stays_unavailable(cluster)
        assert old.directory.joinpath("member/wal").exists()
        informed.start()
    assert identity(cluster, 0) != original
    wait_until(lambda: not Disk.of_etcd(old.directory).predecessors())


def test_a_snapshot_from_after_the_last_count_cannot_help_a_lagging_member_to_forget(cluster):
    old, lagging, informed = cluster.servers
    with checked_load(cluster) as load:
        lagging.kill()
        with old.last_moments_lost():
            load.advance()
            informed.kill()
        old.start()
        lagging.start()
        with informed.started_slowly("etcd"):
            assert_stays_unavailable(cluster)


def test_the_most_advanced_disk_does_not_hold_up_the_others_if_etcd_cannot_use_it(cluster):
    broken, lagging, _ = cluster.servers
    with checked_load(cluster) as load:
        lagging.kill()
        load.advance()
        for server in cluster.servers:
            server.kill()
        (broken.directory / "member/snap/db").write_bytes(b"not a database" * 4096)
        for server in cluster.servers:
            server.start()


def last_index(member: Member) -> int:
    return int(member.call("maintenance/status")["raftIndex"])


def promote(cluster: EtcdCluster, learner: str) -> None:
    guide, *_, new = cluster.members
    wait_until(lambda: new.has_quorum() or guide.call("cluster/member/promote", ID=learner))
    wait_until(new.has_quorum)


@contextmanager
def last_member_as_learner(cluster: EtcdCluster, *options: str) -> Iterator[str]:
    """Replace the last member as its launcher would, but do not promote it. Yields its ID."""
    guide, member, server = cluster.members[0], cluster.members[-1], cluster.servers[-1]
    old, disk = identity(cluster, -1), Disk.of_etcd(server.directory)
    server.wipe()
    url = member.peer_url
    wait_until(lambda: url not in guide.membership() or guide.call("cluster/member/remove", ID=old))
    learner = {"peerURLs": [url], "isLearner": True}
    wait_until(lambda: url in guide.membership() or guide.call("cluster/member/add", **learner))
    disk.adopt(disk.record.count + 1000)
    urls = [each.peer_url for each in cluster.members]
    etcd = member.start(server.directory, urls, "--initial-cluster-state=existing", *options)
    try:
        wait_until(lambda: last_index(member) == last_index(guide))
        yield identity(cluster, -1)
    finally:
        etcd.kill()
        etcd.wait()


@pytest.mark.parametrize("is_promoted", [False, True])
def test_the_voters_do_not_wait_for_a_learner_after_a_power_cut(cluster, is_promoted):
    open_catalog(cluster.url).commit({}, {"kept": b""})
    with last_member_as_learner(cluster) as learner:
        if is_promoted:
            promote(cluster, learner)
        for server in cluster.servers:
            server.kill()
    for server in cluster.servers:
        server.start()
    cluster.wait_until_whole()
    assert open_catalog(cluster.url).get("kept") and identity(cluster, -1) == learner


@pytest.mark.parametrize("snapshot_count", [1, 10000])
def test_a_disk_is_a_voters_once_a_commit_may_have_depended_on_it(cluster, snapshot_count):
    folders = [server.directory / "member" for server in cluster.servers]
    with last_member_as_learner(cluster, f"--snapshot-count={snapshot_count}") as learner:
        assert list(map(positions.is_learner, folders)) == [False, False, True]
        promote(cluster, learner)
        wait_until(lambda: cluster.members[-1].call("kv/put", key="Lw=="))
        assert not positions.is_learner(folders[-1])


def test_a_restored_disk_is_a_voters_although_its_log_ends_as_it_is_added(tmp_path):
    with EtcdCluster(tmp_path, size=1) as cluster:
        [member], keys = cluster.members, cluster.keys
        tls = f"--cacert={keys.ca}", f"--cert={keys.certificate}", f"--key={keys.key}"
        save = "snapshot", "save", tmp_path / "backup", f"--endpoints=https://{member.client}"
        subprocess.run(["etcdctl", *save, *tls], check=True)
    restore = "snapshot", "restore", tmp_path / "backup", f"--data-dir={tmp_path / 'new'}"
    subprocess.run(["etcdctl", *restore], check=True)
    assert not positions.is_learner(tmp_path / "new/member")


def test_a_replaced_member_makes_up_for_another_that_is_lost_in_a_power_cut(cluster):
    lost, _, replaced = cluster.servers
    open_catalog(cluster.url).commit({}, {"kept": b""})
    replaced.wipe()
    replaced.start()
    cluster.wait_until_whole()
    wait_until(lambda: (said := cluster.members[2].testimony()) and said.position is not None)
    for server in cluster.servers:
        server.kill()
    lost.wipe()
    for server in cluster.servers:
        server.start()
    cluster.wait_until_whole()
    assert open_catalog(cluster.url).get("kept")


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


def test_an_empty_member_of_five_rejoins_while_another_is_away(tmp_path):
    with EtcdCluster(tmp_path, size=5) as cluster, checked_load(cluster) as load:
        *_, third, emptied, away = cluster.servers
        away.kill()
        emptied.wipe()
        emptied.start()
        wait_until(cluster.members[3].has_quorum)
        with third.paused():  # so the new member must be voting
            load.advance()
        away.start()


def test_two_snapshots_of_five_cannot_help_two_lagging_members_to_forget(tmp_path):
    with EtcdCluster(tmp_path, size=5) as cluster, checked_load(cluster) as load:
        informed, seen, unseen, *lagging = cluster.servers
        for server in lagging:
            server.kill()
        with seen.snapshot_restored(), unseen.last_moments_lost():
            load.advance()
            let_count(seen, 3)
            informed.kill()
        for server in (seen, unseen, *lagging):
            server.start()
        with informed.started_slowly("etcd"):
            assert_stays_unavailable(cluster)


def test_a_stopped_members_position_is_the_one_that_etcd_reported(tmp_path):
    with EtcdCluster(tmp_path, size=1) as cluster:
        [server], [member] = cluster.servers, cluster.members
        for _ in range(70):  # more than one file of the log
            open_catalog(cluster.url).commit({}, {"large": bytes(2**20)})
        status = member.call("maintenance/status")
    reported = int(status["raftTerm"]), int(status["raftIndex"])
    assert positions.of_etcd(server.directory / "member") == reported
