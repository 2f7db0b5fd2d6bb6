"""Backing up and restoring the catalog and the store, by the commands in docs/runbook.md."""

import contextvars
import os
import re
import shutil
import subprocess
import sys
import time

import numpy as np
import pytest
from astropy.io import fits

from skyfacet.catalog import IS_TENTATIVE
from skyfacet.errors import BadInputError, ConflictError, DamagedError, UnavailableError
from skyfacet.site import etcd_backup
from skyfacet.site.disks import Disk
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.cluster.users import User, Users
from skyfacet.state.cluster.versions import FORMAT_VERSION
from skyfacet.state.runs import Runs
from skyfacet.store.memory import MemoryStore
from tests.support.catalog_load import checked_load
from tests.support.plans import observe, one_pass, plan_of
from tests.support.servers import EtcdCluster, etcd_url, wait_until
from tests.support.site import RunningSite

SIMULATE = "simulate demo --set antennas=30 --set channels=4 --set size=64 --name"
IMAGE = "--size 64 --scale 112.5asec"


def restore_and_start(cluster: EtcdCluster, file) -> None:
    cluster.restore(file, 0)
    for server in cluster.servers:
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
        tentative = contextvars.copy_context()  # which is sent with no read before it
        tentative.run(IS_TENTATIVE.set, True)
        with pytest.raises(UnavailableError, match="restored"):
            tentative.run(survivor.commit, {}, {"runs/1": b"likewise"})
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


@pytest.mark.parametrize("step", [-1, 1])
def test_a_restore_writes_no_record_into_a_catalog_of_another_format(tmp_path, step):
    file, store, number = tmp_path / "backup", MemoryStore(), b"%d" % (FORMAT_VERSION + step)
    with EtcdCluster(tmp_path, 1) as cluster:
        catalog, [server] = open_catalog(cluster.url), cluster.servers
        Runs(catalog, store).submit(one_pass("run", observe(catalog, store), plan_of()))
        catalog.commit({}, {"format": number, "store": b"identity"})
        etcd_backup.back_up(cluster.members, file)
        server.kill()
        if step > 0:
            with pytest.raises(BadInputError, match="later version"):
                cluster.restore(file, 0)
            assert not list(server.directory.glob("replaced-*"))
        else:
            assert cluster.restore(file, 0).is_upgraded
            server.start()
            cluster.wait_until_whole()
            assert int(open_catalog(cluster.url).get("format").value) == FORMAT_VERSION


def test_a_restore_names_the_admins_that_it_brings_back_and_ends_every_token(tmp_path, capfd):
    with EtcdCluster(tmp_path, 1) as cluster:
        users, [server] = Users(open_catalog(cluster.url)), cluster.servers
        before = [users.add(User("ann")), users.add(User("eve", admin=True))]
        for user in before:
            users.issue(user.name, "")
        etcd_backup.back_up(cluster.members, file := tmp_path / "backup")
        users.remove("eve")
        server.kill()
        assert cluster.restore(file, 0).admins == ["eve"]
        assert not capfd.readouterr().err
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
        cluster.restore(file, 0)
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
        cluster.restore(file, 0)
        for server in cluster.servers[1:]:
            server.start()
        wait_until(lambda: all(server.has_logged("so it waits") for server in cluster.servers[1:]))
        for _ in range(3):  # 18 s, and they once gave up waiting after 10 s
            with pytest.raises(UnavailableError):
                open_catalog(cluster.url).get("receipts/later")
        cluster.servers[0].start()
        wait_until(lambda: receipts(cluster) == [set()] * 3)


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
        etcd_backup.back_up_disk(cluster.servers[0].directory, file)

        damaged = tmp_path / "damaged"
        damaged.write_bytes(file.read_bytes()[:-4096])
        with pytest.raises(DamagedError):
            etcd_backup.restore(damaged, cluster.servers[0].directory, 0, cluster.members)
        assert (cluster.servers[0].directory / "member/wal").exists()

        restore_and_start(cluster, file)
        assert all(load.acknowledged.keys() <= found for found in receipts(cluster))


def test_a_backup_of_a_disk_says_nothing_to_the_members_that_run(tmp_path):
    with EtcdCluster(tmp_path) as cluster, checked_load(cluster) as load:
        stopped, *others = cluster.servers
        for _ in range(20):  # so that its log takes a while to replay
            load.advance()
        stopped.kill()
        load.advance()
        logs = [each.directory.with_suffix(".log") for each in others]
        before = [each.read_text().count("established TCP streaming") for each in logs]
        etcd_backup.back_up_disk(stopped.directory, tmp_path / "backup")
        assert [each.read_text().count("established TCP streaming") for each in logs] == before
        stopped.start()


def test_a_backup_of_a_full_catalog_is_restored_within_etcds_own_folder(tmp_path):
    """That folder may be a mount point, which can be neither renamed nor renamed into."""
    file = tmp_path / "backup"
    with EtcdCluster(tmp_path, 1) as cluster:
        [server], [member] = cluster.servers, cluster.members
        open_catalog(cluster.url).commit({}, {"kept": b""})
        me = member.call("maintenance/status")["header"]["member_id"]
        member.call("maintenance/alarm", action="ACTIVATE", alarm="NOSPACE", memberID=me)
        etcd_backup.back_up(cluster.members, file)
        server.stop()
        (server.directory / "set-aside-1").mkdir()
        folder = server.directory.stat().st_ino
        restore_and_start(cluster, file)
        wait_until(lambda: open_catalog(cluster.url).commit({}, {"later": b""}))
        assert open_catalog(cluster.url).get("kept") and server.directory.stat().st_ino == folder
        assert len(list(server.directory.glob("replaced-*"))) == 2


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
            etcd_backup.back_up_disk(server.directory, file)
        assert not file.exists()
        etcd_backup.back_up_disk(server.directory, file, trust_disk=True)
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
