"""Backing up and restoring the catalog and the store, by the commands in docs/runbook.md."""

import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import psutil
import pytest
from astropy.io import fits

from skyfacet.errors import ConflictError, DamagedError, UnavailableError
from skyfacet.site import etcd_backup
from skyfacet.site.disks import Disk
from skyfacet.site.witness import key_of
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.runs import Runs
from skyfacet.state.users import User, Users
from skyfacet.store.memory import MemoryStore
from tests.support.catalog_load import checked_load
from tests.support.plans import observe, one_pass, plan_of
from tests.support.servers import EtcdCluster, etcd_url, wait_until
from tests.support.site import RunningSite

SIMULATE = "simulate demo --set antennas=30 --set channels=4 --set size=64 --name"
IMAGE = "--size 64 --scale 112.5asec"


def restore_and_start(cluster: EtcdCluster, file) -> None:
    restored, *others = cluster.servers
    etcd_backup.restore(file, restored.directory, 0, cluster.members)
    restored.start()
    wait_until(cluster.members[0].has_quorum)
    for server in others:
        server.start()
    cluster.wait_until_whole()


def receipts(cluster: EtcdCluster) -> list[set[str]]:
    return [set(open_catalog(etcd_url([each])).scan("receipts/")) for each in cluster.members]


def test_a_backup_under_load_replaces_even_disks_that_survived(tmp_path):
    file = tmp_path / "backup"
    with EtcdCluster(tmp_path) as cluster:
        survivor = open_catalog(cluster.url)
        survivor.commit({}, {"leader": b"old", "nodes/a": b"", "runs/1": b"kept"})
        with checked_load(cluster) as load:
            before = set(load.acknowledged)
            etcd_backup.back_up(cluster.members, file)
        assert file.stat().st_mode & 0o077 == 0
        survivor.commit({}, {"runs/2": b"later"})
        with pytest.raises(ConflictError, match="Stop `serve`"):
            etcd_backup.restore(file, cluster.servers[0].directory, 0, cluster.members)
        for server in cluster.servers:
            server.kill()
        restore_and_start(cluster, file)

        first, *others = receipts(cluster)
        assert before <= first and others == [first, first]
        catalog = open_catalog(cluster.url)
        assert list(catalog.get_many(["leader", "nodes/a", "runs/1", "runs/2"])) == ["runs/1"]
        with pytest.raises(UnavailableError, match="restored"):
            survivor.commit({}, {"runs/1": b"from a process that outlived the restore"})
        assert catalog.get("runs/1").value == b"kept"


def test_a_restore_tells_the_runs_whatever_has_become_of_the_store(tmp_path):
    file, store = tmp_path / "backup", MemoryStore()
    with EtcdCluster(tmp_path) as cluster:
        catalog = open_catalog(cluster.url)
        Runs(catalog, store).submit(one_pass("run", observe(catalog, store), plan_of()))
        etcd_backup.back_up(cluster.members, file)
        for server in cluster.servers:
            server.kill()
        restore_and_start(cluster, file)
        [warning] = Runs(open_catalog(cluster.url), store).get("run").warnings
        assert "restored from a backup" in warning


def test_a_restore_names_the_admins_that_it_brings_back_and_ends_every_token(tmp_path):
    with EtcdCluster(tmp_path, 1) as cluster:
        users, [server] = Users(open_catalog(cluster.url)), cluster.servers
        before = [users.add(User("ann")), users.add(User("eve", admin=True))]
        for user in before:
            users.issue(user.name, "")
        etcd_backup.back_up(cluster.members, file := tmp_path / "backup")
        users.remove("eve")
        server.kill()
        assert etcd_backup.restore(file, server.directory, 0, cluster.members) == ["eve"]
        server.start()
        cluster.wait_until_whole()
        assert Users(open_catalog(cluster.url)).all() == before


@pytest.mark.parametrize("lateness", [0, 4])
def test_old_disks_serve_nothing_when_every_member_is_started_at_once(tmp_path, lateness):
    """The restored member may be the slowest to start, here by `lateness` seconds."""
    file = tmp_path / "backup"
    with EtcdCluster(tmp_path) as cluster:
        etcd_backup.back_up(cluster.members, file)
        open_catalog(cluster.url).commit({}, {"receipts/later": b""})
        for server in cluster.servers:
            server.kill()
        restored, *others = cluster.servers
        etcd_backup.restore(file, restored.directory, 0, cluster.members)
        for server in others:
            server.start()
        deadline = time.monotonic() + lateness
        while time.monotonic() < deadline:
            assert not any(member.has_quorum() for member in cluster.members[1:])
            time.sleep(0.1)
        restored.start()
        cluster.wait_until_whole()
        assert receipts(cluster) == [set()] * 3


def test_old_disks_that_are_started_first_wait_for_the_restored_one(tmp_path):
    file = tmp_path / "backup"
    with EtcdCluster(tmp_path) as cluster:
        etcd_backup.back_up(cluster.members, file)
        open_catalog(cluster.url).commit({}, {"receipts/later": b""})
        for server in cluster.servers:
            server.kill()
        etcd_backup.restore(file, cluster.servers[0].directory, 0, cluster.members)
        for server in cluster.servers[1:]:
            server.start()
        wait_until(lambda: all(server.has_logged("so it waits") for server in cluster.servers[1:]))
        for _ in range(3):  # 18 s, and they once gave up waiting after 10 s
            with pytest.raises(UnavailableError):
                open_catalog(cluster.url).get("receipts/later")
        cluster.servers[0].start()
        wait_until(lambda: receipts(cluster) == [set()] * 3)


@pytest.fixture
def stopped(tmp_path):
    """A stopped cluster that has a receipt, and a backup from before it."""
    with EtcdCluster(tmp_path) as cluster:
        etcd_backup.back_up(cluster.members, tmp_path / "backup")
        open_catalog(cluster.url).commit({}, {"receipts/later": b""})
        for server in cluster.servers:
            server.kill()
        yield cluster, tmp_path / "backup"


def restore_on_a_slow_clock(cluster: EtcdCluster, file) -> None:
    """Restore on the first member, whose clock has not yet reached an earlier restore's."""
    ahead = time.time_ns() // 10**6 + 10**9
    for server in cluster.servers:
        if (disk := Disk.of_etcd(server.directory)).has_data():
            disk.adopt(ahead)
            disk.note(dict.fromkeys(disk.record.heard, ahead))
    etcd_backup.restore(file, cluster.servers[0].directory, 0, cluster.members)


def assert_serves_the_backup(cluster: EtcdCluster) -> None:
    for server in cluster.servers:
        server.start()
    cluster.wait_until_whole()
    assert receipts(cluster) == [set()] * 3
    wait_until(lambda: not Disk.of_etcd(cluster.servers[0].directory).record.is_restored)


def test_a_restore_on_a_slow_clock_replaces_the_catalog(stopped):
    restore_on_a_slow_clock(*stopped)
    assert_serves_the_backup(stopped[0])


def test_a_repeated_restore_is_no_later_than_its_clock(stopped):
    cluster, file = stopped
    for _ in range(2):
        etcd_backup.restore(file, directory := cluster.servers[0].directory, 0, cluster.members)
    disk = Disk.of_etcd(directory)
    assert disk.take_voucher() and disk.record.count <= time.time_ns() // 10**6


def test_two_restores_on_slow_clocks_are_told_apart(stopped):
    cluster, file = stopped
    origins = set()
    for index, server in enumerate(cluster.servers):
        Disk.of_etcd(server.directory).adopt(10**15)
        etcd_backup.restore(file, server.directory, index, cluster.members)
        (disk := Disk.of_etcd(server.directory)).take_voucher()
        origins.add(disk.record.origin)
    assert len(origins) > 1


def test_an_abandoned_restore_waits_though_it_seems_later_than_the_one_that_serves(stopped):
    cluster, file = stopped
    abandoned, *others = cluster.servers
    etcd_backup.restore(file, others[0].directory, 1, cluster.members)
    etcd_backup.restore(file, abandoned.directory, 0, cluster.members)
    for server in others:
        server.start()
    wait_until(lambda: all(member.has_quorum() for member in cluster.members[1:]))
    open_catalog(cluster.url).commit({}, {"receipts/since": b""})
    abandoned.start()
    wait_until(lambda: abandoned.has_logged("was restored from a backup"))
    assert cluster.members[0].testimony() is None
    assert open_catalog(cluster.url).get("receipts/since")


def restore_ahead(cluster: EtcdCluster, file, index: int) -> None:
    """Restore on a member whose clock is an hour fast."""
    with mock.patch("time.time_ns", return_value=time.time_ns() + 3600 * 10**9):
        etcd_backup.restore(file, cluster.servers[index].directory, index, cluster.members)


def use_and_stop(cluster: EtcdCluster, *indices: int) -> None:
    """Start just these members, and commit a receipt."""
    servers = [cluster.servers[index] for index in indices]
    for server in servers:
        server.start()
    wait_until(lambda: all(cluster.members[index].has_quorum() for index in indices))
    wait_until(lambda: open_catalog(cluster.url).commit({}, {"receipts/since": b""}))
    wait_until(lambda: not any(Disk.of_etcd(each.directory).is_only_copy for each in servers))
    for server in servers:
        server.stop()


@pytest.mark.parametrize("choice", ["gives it up", "repeats it"])
def test_an_abandoned_restore_on_a_fast_clock_waits_for_the_operator_who(stopped, choice):
    cluster, file = stopped
    abandoned, *others = cluster.servers
    for _ in range(2):
        restore_ahead(cluster, file, 0)
    etcd_backup.restore(file, others[0].directory, 1, cluster.members)
    use_and_stop(cluster, 1, 2)
    abandoned.start()
    wait_until(cluster.members[0].has_quorum)
    for server in others:
        server.start()
    disks = [server.directory for server in cluster.servers]
    wait_until(lambda: any(Disk.of_etcd(each).record.condemned for each in disks))
    wait_until(lambda: all(each.has_logged("so it waits") for each in others), 30)
    assert [Disk.of_etcd(each).record.condemned for each in disks[1:]] == [False, False]
    wait_until(lambda: abandoned.has_logged("was restored from a backup"))
    for server in cluster.servers:
        server.kill()
    if choice == "repeats it":
        etcd_backup.restore(file, abandoned.directory, 0, cluster.members)
        assert_serves_the_backup(cluster)
    else:
        abandoned.wipe()
        for server in cluster.servers:
            server.start()
        cluster.wait_until_whole()
        assert receipts(cluster) == [{"receipts/since"}] * 3


def test_a_member_from_an_earlier_restore_on_a_fast_clock_joins_the_one_in_use(stopped):
    cluster, file = stopped
    restorer, absent, lost = cluster.servers
    restore_ahead(cluster, file, 1)
    use_and_stop(cluster, 1, 2)
    lost.wipe()
    etcd_backup.restore(file, restorer.directory, 0, cluster.members)
    for server in (restorer, lost):
        server.start()
    wait_until(cluster.members[2].has_quorum)
    wait_until(lambda: open_catalog(cluster.url).commit({}, {"receipts/last": b""}))
    absent.start()
    cluster.wait_until_whole()
    assert receipts(cluster) == [{"receipts/last"}] * 3


def start_and_stop_once_the_first_waits(cluster: EtcdCluster) -> None:
    """Check that the first member's restore waits for the operator, and condemns no other disk."""
    for server in cluster.servers:
        server.start()
    disks = [server.directory for server in cluster.servers]
    wait_until(lambda: any(Disk.of_etcd(each).record.condemned for each in disks))
    assert not any(Disk.of_etcd(each).record.condemned for each in disks[1:])
    wait_until(lambda: cluster.servers[0].has_logged("was restored from a backup"))
    for server in cluster.servers:
        server.stop()


def test_an_abandoned_restore_waits_though_its_machine_has_since_joined_the_one_in_use(stopped):
    cluster, file = stopped
    first = cluster.servers[0]
    for index in (1, 0):
        etcd_backup.restore(file, cluster.servers[index].directory, index, cluster.members)
    unmounted = first.directory.rename(file.with_name("unmounted"))
    use_and_stop(cluster, 0, 1, 2)
    joined = first.directory.rename(file.with_name("joined"))
    unmounted.rename(first.directory)
    start_and_stop_once_the_first_waits(cluster)
    first.wipe()
    joined.rename(first.directory)
    for server in cluster.servers:
        server.start()
    cluster.wait_until_whole()
    assert receipts(cluster) == [{"receipts/since"}] * 3


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/old-disk-of-an-earlier-restore-wins.md"
)
def test_two_current_disks_start_beside_an_old_one_from_a_restore_on_a_fast_clock(stopped):
    cluster, file = stopped
    old, current, third = cluster.servers
    restore_ahead(cluster, file, 0)
    use_and_stop(cluster, 0, 2)
    third.wipe()
    etcd_backup.restore(file, current.directory, 1, cluster.members)
    use_and_stop(cluster, 1, 2)
    for server in (old, third):
        server.start()
    wait_until(lambda: cluster.members[0].testimony() and cluster.members[2].testimony())
    current.directory.with_suffix(".log").unlink()
    current.start()
    wait_until(lambda: current.has_logged("The disk is"))
    assert current.has_logged("The disk is current")


def test_a_new_member_keeps_a_restored_catalog_whose_origin_its_guide_does_not_know(stopped):
    cluster, file = stopped
    _, new, restorer = cluster.servers
    etcd_backup.restore(file, restorer.directory, 2, cluster.members)
    use_and_stop(cluster, 0, 2)
    new.wipe()
    for index in (0, 2):  # the guide is as an earlier version left it, and nobody knows the new one
        record = Disk.of_etcd(cluster.servers[index].directory).record
        heard = record.heard.copy()
        heard.pop(key_of((cluster.members[1].host, cluster.members[1].witness_port)), None)
        changed = msgspec.structs.replace(record, heard=heard, origin=record.origin if index else 0)
        path = cluster.servers[index].directory / "member/launcher.json"
        path.write_bytes(msgspec.json.encode(changed))
    for server in cluster.servers:
        server.start()
    wait_until(lambda: Disk.of_etcd(new.directory).record.count)
    assert Disk.of_etcd(new.directory).record.count > record.origin
    cluster.wait_until_whole()
    assert receipts(cluster) == [{"receipts/since"}] * 3


def test_a_second_restore_on_a_new_disk_once_repeated_replaces_the_first_which_is_kept(stopped):
    cluster, file = stopped
    etcd_backup.restore(file, cluster.servers[1].directory, 1, cluster.members)
    use_and_stop(cluster, 0, 1, 2)
    cluster.servers[0].wipe()
    etcd_backup.restore(file, cluster.servers[0].directory, 0, cluster.members)
    start_and_stop_once_the_first_waits(cluster)
    etcd_backup.restore(file, cluster.servers[0].directory, 0, cluster.members)
    assert_serves_the_backup(cluster)
    assert len(list(cluster.servers[2].directory.glob("replaced-*/wal"))) == 2


def restore_on_two_and_start_the_earlier(cluster: EtcdCluster, file) -> EtcdCluster:
    for index in (0, 1):
        etcd_backup.restore(file, cluster.servers[index].directory, index, cluster.members)
    cluster.servers[0].start()
    wait_until(cluster.members[0].has_quorum)
    return cluster


def test_a_member_copies_the_later_of_two_restores_that_cannot_hear_each_other(stopped):
    cluster = restore_on_two_and_start_the_earlier(*stopped)
    earlier, later, third = cluster.servers
    psutil.Process(earlier.process.pid).suspend()  # its etcd serves on
    later.start()
    wait_until(cluster.members[1].has_quorum)
    third.start()
    wait_until(cluster.members[2].has_quorum)
    assert cluster.members[2].counts_on(cluster.members[1:])


def test_a_member_that_missed_a_restore_is_found_old_without_the_restorer(tmp_path):
    with EtcdCluster(tmp_path, 5) as cluster:
        restorer, *others, absent = cluster.servers
        etcd_backup.back_up(cluster.members, file := tmp_path / "backup")
        for server in cluster.servers:
            server.kill()
        etcd_backup.restore(file, restorer.directory, 0, cluster.members)
        for server in (restorer, *others):
            server.start()
        wait_until(lambda: all(member.has_quorum() for member in cluster.members[:4]))
        restorer.kill()
        absent.start()
        wait_until(lambda: absent.has_logged("is current") or absent.has_logged("is old"))
        assert not absent.has_logged("is current")
        wait_until(cluster.members[4].has_quorum)


def test_the_later_of_two_restores_wins_though_the_earlier_is_started_first(stopped):
    cluster = restore_on_two_and_start_the_earlier(*stopped)
    earlier, later, _ = cluster.servers
    later.start()
    wait_until(lambda: any(each.has_logged("was restored from a") for each in (earlier, later)))
    assert not later.has_logged("was restored from a")


def test_a_restored_disk_may_be_moved_before_its_first_start(stopped):
    cluster, file = stopped
    directory = cluster.servers[0].directory
    etcd_backup.restore(file, directory, 0, cluster.members)
    shutil.copytree(directory.rename(file.with_name("elsewhere")), directory)
    assert_serves_the_backup(cluster)


def test_a_restored_disk_that_seems_old_is_kept_and_a_second_restore_succeeds(stopped):
    cluster, file = stopped
    restored, *others = cluster.servers
    restored.wipe()
    restore_on_a_slow_clock(cluster, file)
    for server in others:
        server.start()
    wait_until(lambda: all(member.testimony() for member in cluster.members[1:]))
    restored.start()
    wait_until(lambda: restored.has_logged("was restored from a backup"))
    assert not any(member.has_quorum() for member in cluster.members)
    assert cluster.members[0].testimony() is None  # which the old disks need for their proof
    assert Disk.of_etcd(restored.directory).is_only_copy
    for server in cluster.servers:
        server.kill()
    etcd_backup.restore(file, restored.directory, 0, cluster.members)
    assert_serves_the_backup(cluster)


@pytest.mark.skipif(os.geteuid() != 0, reason="Only root can give files away.")
def test_what_root_restores_belongs_to_the_owner_of_the_directory(stopped, tmp_path):
    cluster, file = stopped
    (tmp_path / "service").mkdir()
    os.chown(tmp_path / "service", 54321, 54321)
    etcd_backup.restore(file, tmp_path / "service/etcd", 0, cluster.members)
    disk = Disk.of_etcd(tmp_path / "service/etcd")
    voucher = Path("/dev/shm", disk.record.voucher)
    owners = {path.stat().st_uid for path in (voucher, *(tmp_path / "service").rglob("*"))}
    voucher.unlink()
    assert owners == {54321} and not disk.is_old([])


def test_the_catalog_is_rebuilt_from_the_one_disk_that_is_left(tmp_path):
    file = tmp_path / "backup"
    with EtcdCluster(tmp_path) as cluster:
        with checked_load(cluster) as load:
            pass
        cluster.servers[1].wipe()
        cluster.servers[2].wipe()
        cluster.servers[0].stop()
        with pytest.raises(UnavailableError, match="--from-disk"):
            etcd_backup.back_up(cluster.members, file)
        etcd_backup.back_up_disk(cluster.servers[0].directory, cluster.keys, file)

        damaged = tmp_path / "damaged"
        damaged.write_bytes(file.read_bytes()[:-4096])
        with pytest.raises(DamagedError):
            etcd_backup.restore(damaged, cluster.servers[0].directory, 0, cluster.members)
        assert (cluster.servers[0].directory / "member/wal").exists()

        restore_and_start(cluster, file)
        assert all(load.acknowledged.keys() <= found for found in receipts(cluster))


def test_a_disk_that_is_known_to_be_old_is_backed_up_only_on_request(tmp_path):
    file = tmp_path / "backup"
    with EtcdCluster(tmp_path, size=1) as cluster:
        [server] = cluster.servers
        with server.rolled_back():
            open_catalog(cluster.url).commit({}, {"receipts/later": b""})
        server.start()
        wait_until(lambda: Disk.of_etcd(server.directory).record.condemned)
        server.stop()
        with pytest.raises(DamagedError, match="old disk"):
            etcd_backup.back_up_disk(server.directory, cluster.keys, file)
        assert not file.exists()
        etcd_backup.back_up_disk(server.directory, cluster.keys, file, trust_disk=True)
        assert file.exists()


def test_a_site_works_again_after_losing_every_copy_of_its_catalog(tmp_path):
    with RunningSite(tmp_path) as site, site.client() as client:
        shell = site.shell
        shell.run(f"{SIMULATE} early")
        kept, deleted = (shell.run(f"invert early {IMAGE} --detach").strip() for _ in range(2))
        shell.run(f"wait {deleted}")
        shell.run(f"wait {kept}")
        shell.run(f"export {kept} -o before.fits")
        unfinished = shell.run(f"invert early {IMAGE} --detach").strip()
        site.run("backup", tmp_path / "backup")

        shell.run(f"wait {unfinished}")
        client.delete_run(deleted)
        shell.run(f"{SIMULATE} late")
        catalog = open_catalog(site.site.catalog)
        wait_until(lambda: not catalog.scan("trash/") and not catalog.scan("sweep/"))
        site.__exit__()
        for machine in site.machines[:3]:
            shutil.rmtree(machine.directory / "etcd")

        site.run("restore", site.hosts[1], site.machines[1].directory, tmp_path / "backup")
        for machine in site.machines:
            machine.start()
        site.wait_for_storage()
        site.start_nodes()

        assert client.verify(kept) == []
        assert "lost" in " ".join(client.verify(deleted))
        scrub = [sys.executable, "-m", "skyfacet", "scrub", *site.run("flags").split()]
        found = subprocess.run(scrub, env=os.environ | site.secrets, capture_output=True, text=True)
        assert found.returncode and set(re.findall(r"(?m)^(.*?):", found.stdout)) == {
            f"Run {deleted}"
        }
        assert "late" in shell.refusal(f"invert late {IMAGE}")
        shell.run(f"{SIMULATE} late")
        shell.run(f"wait {unfinished}")
        shell.run(f"export {unfinished} -o resumed.fits")
        shell.run(f"invert late {IMAGE} -o again.fits")
        expected = fits.getdata(tmp_path / "before.fits")
        for name in ("resumed.fits", "again.fits"):
            assert np.abs(fits.getdata(tmp_path / name) - expected).max() < 1e-6 * expected.max()


def test_ceph_is_mended_while_it_is_used_and_then_restored_on_empty_disks(tmp_path):
    with RunningSite(tmp_path) as site, site.client() as client:
        shell, flags = site.shell, site.run("flags").strip()
        shell.run(f"{SIMULATE} early")
        shell.run(f"invert early {IMAGE} -o before.fits")
        unfinished = shell.run(f"invert early {IMAGE} --detach").strip()
        site.run("backup", tmp_path / "catalog")
        shell.run(f"copy {flags} --to objects")
        shell.run(f"wait {unfinished}")

        shell.run(f"{SIMULATE} late")
        store = open_store(flags.partition("--store=")[2])
        for key in store.keys(f"observations/{client.observation('early').id}/"):
            if "/chunks/" not in key or key.split("/")[-1].startswith("0-"):
                store.delete(key)
        shell.run(f"copy {flags} --from objects early")
        shell.run(f"scrub {flags} --read-all")
        shell.run(f"invert late {IMAGE} -o late.fits")

        site.__exit__()
        for machine in site.machines:
            shutil.rmtree(machine.directory)
            machine.start("--bootstrap")
        site.wait_for_storage()
        site.run("prepare")
        site.__exit__()
        site.run("restore", site.hosts[0], site.machines[0].directory, tmp_path / "catalog")
        for machine in site.machines:
            machine.start()
        site.wait_for_storage()
        for words in (f"copy {flags} --from objects", f"scrub {flags} --trust-store"):
            line = [sys.executable, "-m", "skyfacet", *words.split()]
            found = subprocess.run(line, cwd=tmp_path, capture_output=True, text=True)
            assert set(re.findall(r"(?m)^(.*?):", found.stdout)) <= {f"Run {unfinished}"}
        site.start_nodes()

        shell.run(f"wait {unfinished}")
        shell.run(f"export {unfinished} -o resumed.fits")
        shell.run(f"scrub {flags} --read-all")
        expected = fits.getdata(tmp_path / "before.fits")
        for name in ("resumed.fits", "late.fits"):
            assert np.abs(fits.getdata(tmp_path / name) - expected).max() < 1e-6 * expected.max()
