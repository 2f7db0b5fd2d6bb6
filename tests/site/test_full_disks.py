"""A voter whose disk is full waits for room, and no replacement of voters lowers the quorum."""

import mmap
import os
import resource
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import httpx
import psutil
import pytest

from skyfacet.errors import BadInputError, DamagedError, UnavailableError
from skyfacet.network.certificates import Keys
from skyfacet.site import ceph_keys, etcd_backup, positions
from skyfacet.site.ceph_rekeying import take_keyring
from skyfacet.site.disks import Disk
from skyfacet.site.seats import Seats
from skyfacet.state.backends import open_catalog
from tests.site.test_ceph_disks import disk_of
from tests.site.test_etcd_restarts import (
    assert_stays_unavailable,
    identity,
    last_member_as_learner,
)
from tests.support.catalog_load import checked_load
from tests.support.ceph import Ceph
from tests.support.servers import EtcdCluster, Server, wait_until


@contextmanager
def without_room(*servers: Server) -> Iterator[None]:
    """No file can grow beyond its first sectors, as under a quota that has run out."""

    def limit(size: int) -> None:
        for server in servers:
            launcher = psutil.Process(server.process.pid)
            for each in (launcher, *launcher.children()):
                with suppress(psutil.NoSuchProcess):
                    each.rlimit(resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    limit(1024)
    yield
    limit(resource.RLIM_INFINITY)


def holds_for_a_while(condition: Callable[[], object]) -> None:
    for _ in range(50):
        assert condition()
        time.sleep(0.2)


def says_full(cluster: EtcdCluster, index: int) -> bool:
    said = cluster.members[index].testimony()
    return bool(said and "The disk is full" in said.waits)


def test_members_whose_disks_fill_keep_their_seats_and_two_of_five_acknowledge_nothing(tmp_path):
    with EtcdCluster(tmp_path, size=5) as cluster, checked_load(cluster) as load:
        seats = cluster.members[4].membership()
        with without_room(cluster.servers[0]), without_room(cluster.servers[1]):
            wait_until(lambda: says_full(cluster, 0) and says_full(cluster, 1))
            holds_for_a_while(lambda: cluster.members[4].membership() == seats)
            load.advance()
            with without_room(cluster.servers[2]):
                wait_until(lambda: says_full(cluster, 2))
                assert_stays_unavailable(cluster)
                for server in cluster.servers[3:]:
                    server.wipe()
        for server in cluster.servers[3:]:
            server.start()
        cluster.wait_until_whole()
        assert [identity(cluster, n) for n in range(3)] == [
            seats[member.peer_url].id for member in cluster.members[:3]
        ]


def test_the_others_do_not_start_without_a_full_disk_that_alone_remembers(tmp_path):
    with EtcdCluster(tmp_path) as cluster, checked_load(cluster) as load:
        old, lagging, full = cluster.servers
        lagging.kill()
        with old.last_moments_lost():
            load.advance()
            full.kill()
        full.start()
        with without_room(full):
            old.start()
            lagging.start()
            wait_until(lambda: says_full(cluster, 2))
            assert_stays_unavailable(cluster)


def test_two_members_that_are_being_replaced_leave_a_quorum_of_three(tmp_path):
    with EtcdCluster(tmp_path, size=5) as cluster, checked_load(cluster):
        *_, third, first, second = cluster.servers
        guide = cluster.members[0]
        with last_member_as_learner(cluster):
            pass  # its machine is lost while it catches up
        first.wipe()
        with first.started_slowly("etcd"):
            wait_until(lambda: first.has_logged("rejoins as a learner"))
            wait_until(lambda: guide.membership().get(cluster.members[3].peer_url))
            with third.paused():
                assert_stays_unavailable(cluster)
        wait_until(cluster.members[3].has_quorum)
        second.start()
        cluster.wait_until_whole()
        wait_until(lambda: guide.counts_on(cluster.members))


def test_a_learner_that_was_evicted_before_it_started_joins_again(tmp_path):
    with EtcdCluster(tmp_path) as cluster:
        guide, url, server = cluster.members[0], cluster.members[2].peer_url, cluster.servers[2]
        seats = Seats(guide.call, [each.peer_url for each in cluster.members])
        server.wipe()
        with server.started_slowly("etcd"):
            wait_until(lambda: (seat := seats.by_url().get(url)) and seat.is_learner)
            with suppress(httpx.HTTPError):
                seats.evict(seats.by_url()[url])
        cluster.wait_until_whole()


def test_a_learner_whose_empty_log_is_for_another_seat_joins_again(tmp_path):
    with EtcdCluster(tmp_path) as cluster:
        guide, member, server = cluster.members[0], cluster.members[2], cluster.servers[2]
        seats = Seats(guide.call, [each.peer_url for each in cluster.members])
        with last_member_as_learner(cluster):
            pass
        [log] = server.directory.glob("member/wal/*.wal")
        with log.open("r+b") as file, mmap.mmap(file.fileno(), 0) as records:
            first_entry = list(positions._records(records))[3].start - 8
        os.truncate(log, first_entry)  # as if it had lost its power before it heard the leader
        (server.directory / "member/snap/db").unlink()
        wait_until(lambda: seats.vacate(member.peer_url) and seats.add_learner(member.peer_url))
        server.start()
        cluster.wait_until_whole()


def test_a_restored_catalog_takes_no_commit_until_most_members_have_it(tmp_path):
    with EtcdCluster(tmp_path) as cluster:
        etcd_backup.back_up(cluster.members, tmp_path / "backup")
        for server in cluster.servers:
            server.stop()
        cluster.restore(tmp_path / "backup", 0)
        cluster.servers[0].start()
        with cluster.servers[1].started_slowly("etcd"):
            wait_until(cluster.members[0].has_quorum)
            with pytest.raises(UnavailableError, match="have yet to copy it"):
                open_catalog(cluster.url).commit({}, {"early": b""})
        wait_until(lambda: open_catalog(cluster.url).commit({}, {"late": b""}))


def test_a_monitor_keeps_a_full_disk_and_replaces_an_unreadable_one(tmp_path):
    with Ceph(tmp_path, monitors=3) as ceph:
        monitor = ceph.monitors[2]
        files = disk_of(monitor).record.files
        with without_room(monitor):
            wait_until(lambda: "The disk is full" in str(ceph.site.waits(ceph.keys)))
            holds_for_a_while(lambda: not disk_of(monitor).predecessors())
        ceph.wait_until_whole()
        assert disk_of(monitor).record.files == files
        monitor.kill()
        with max(monitor.directory.glob("data/store.db/MANIFEST-*")).open("r+b") as manifest:
            manifest.seek(20)
            manifest.write(b"\xaa" * 8)
        monitor.start()
        ceph.wait_until_whole()
        assert disk_of(monitor).record.files != files
        monitor.kill()
        (monitor.directory / "data/keyring").write_bytes(b"\xaa" * 100)
        monitor.start()
        ceph.wait_until_whole()


def test_one_damaged_copy_of_a_monitors_key_is_not_taken_for_an_earlier_key(tmp_path):
    ceph_keys.complete(keys := Keys(tmp_path))
    keyring = ceph_keys.monitor_keyring(keys)
    damaged = keyring.replace(ceph_keys.first_secret(keyring), ceph_keys.new_secret(), 1)
    (tmp_path / "keyring").write_text(damaged)
    take_keyring(tmp_path, keyring)  # which has no database to change
    assert (tmp_path / "keyring").read_text() == keyring


@pytest.mark.parametrize("exists", [True, False])
def test_a_monitor_without_its_key_cannot_tell_whether_its_secrets_are_old(tmp_path, exists):
    ceph_keys.complete(keys := Keys(tmp_path))
    if exists:
        (tmp_path / "keyring").touch()
    with pytest.raises(DamagedError):
        take_keyring(tmp_path, ceph_keys.monitor_keyring(keys))


def test_a_monitors_key_that_is_cut_short_is_not_taken_for_an_earlier_key(tmp_path):
    ceph_keys.complete(keys := Keys(tmp_path))
    keyring = ceph_keys.monitor_keyring(keys)
    secret = ceph_keys.first_secret(keyring)
    for length in range(keyring.index(secret) + len(secret)):
        (tmp_path / "keyring").write_text(keyring[:length])
        with pytest.raises(DamagedError, match="keyring is damaged"):
            take_keyring(tmp_path, keyring)


@pytest.mark.parametrize(
    ("file", "read"),
    [
        (ceph_keys.admin_keyring, ceph_keys.monitor_keyring),
        (ceph_keys.node_keyring, ceph_keys.is_node_key_sound),
    ],
)
def test_a_sites_keyring_that_is_cut_short_is_not_taken_for_a_new_key(tmp_path, file, read):
    ceph_keys.complete(keys := Keys(tmp_path))
    whole = file(keys).read_text()
    for length in range(len(whole)):
        file(keys).write_text(whole[:length])
        for use in read, ceph_keys.complete:
            with pytest.raises(BadInputError, match="keyring is cut short"):
                use(keys)


def test_a_disk_lacks_room_unless_a_second_copy_would_fit(tmp_path):
    disk = Disk.of_etcd(tmp_path)
    disk.folder.mkdir()
    assert not disk.lack_of_room() and "The disk is full" in disk.lack_of_room(share=1.0)
    with (disk.folder / "db").open("wb") as database:
        database.truncate(psutil.disk_usage(str(tmp_path)).total)
    assert "The disk is full" in disk.lack_of_room()
