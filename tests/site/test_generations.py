"""Of several restores, real members serve the one that the site's file names, and erase none."""

import os
import shutil
import time
from pathlib import Path
from unittest import mock

import psutil
import pytest

from skyfacet.cli import site as site_commands
from skyfacet.errors import BadInputError
from skyfacet.site import etcd_backup, generations
from skyfacet.site.description import Site
from skyfacet.site.disks import Disk
from skyfacet.site.etcd import Member
from skyfacet.state.backends import open_catalog
from tests.site.test_backup import receipts
from tests.support.servers import EtcdCluster, wait_until

HOUR = 3600 * 10**9


@pytest.fixture
def stopped(tmp_path):
    """A stopped cluster that has a receipt, and a backup from before it."""
    with EtcdCluster(tmp_path) as cluster:
        etcd_backup.back_up(cluster.members, tmp_path / "backup")
        open_catalog(cluster.url).commit({}, {"receipts/later": b""})
        for server in cluster.servers:
            server.kill()
        yield cluster, tmp_path / "backup"


def clock_off_by(nanoseconds: int):
    return mock.patch("time.time_ns", return_value=time.time_ns() + nanoseconds)


def use(cluster: EtcdCluster, *indices: int, receipt: str = "since") -> None:
    """Start just these members, and commit a receipt."""
    servers = [cluster.servers[index] for index in indices]
    for server in servers:
        server.start()
    wait_until(lambda: all(cluster.members[index].has_quorum() for index in indices))
    wait_until(lambda: open_catalog(cluster.url).commit({}, {f"receipts/{receipt}": b""}))
    wait_until(lambda: not any(Disk.of_etcd(each.directory).is_only_copy for each in servers))


def use_and_stop(cluster: EtcdCluster, *indices: int, receipt: str = "since") -> None:
    use(cluster, *indices, receipt=receipt)
    for index in indices:
        cluster.servers[index].kill()


def restart(cluster: EtcdCluster) -> None:
    for server in cluster.servers:
        server.kill()
        server.directory.with_suffix(".log").unlink()
    for server in cluster.servers:
        server.start()


def assert_serves(cluster: EtcdCluster, *names: str) -> None:
    restart(cluster)
    cluster.wait_until_whole()
    assert receipts(cluster) == [{f"receipts/{name}" for name in names}] * 3


def contents(folder: Path) -> dict[Path, int]:
    return {path: hash(path.read_bytes()) for path in folder.rglob("*") if path.is_file()}


def test_a_restore_replaces_the_generation_in_the_sites_file_and_nothing_else(tmp_path):
    real, link = tmp_path / "real.toml", tmp_path / "site.toml"
    real.write_text(text := '# Ours\nmembers = ["a"]\n')
    real.chmod(0o644)
    link.symlink_to(real)
    for number in (1, 2):
        generation = generations.following(Site.read(link).generation)
        generations.write_into(link, generation)
        assert f"--generation={generation}" in Site.read(link).launchers("a", tmp_path)["etcd"]
        assert generations.number_of(generation) == number
        assert real.read_text().partition("\n")[2] == text and real.stat().st_mode & 0o777 == 0o644
    real.write_text(f'generation = "latest"\n{text}')
    with pytest.raises(BadInputError, match="generation"):
        Site.read(link)


def test_a_file_with_a_byte_order_mark_and_a_rack_called_generation_survives_a_restore(tmp_path):
    file = tmp_path / "site.toml"
    file.write_text('members = ["a"]\r\n[racks]\r\ngeneration = ["a"]\r\n', "utf-8-sig")
    generations.write_into(file, "1-a")
    site = Site.read(file)
    assert (site.generation, site.racks) == ("1-a", {"generation": ["a"]})


@pytest.mark.parametrize("generation", ["", "1-a"])
def test_status_fails_and_says_so_if_the_members_have_another_generation(
    tmp_path, capsys, monkeypatch, generation
):
    monkeypatch.setattr(os, "umask", mock.Mock())
    (file := tmp_path / "site.toml").write_text('members = ["a"]')
    site_commands.keys(file)
    said = mock.Mock(return_value=mock.Mock(generation=generation))
    with (
        mock.patch.multiple(Member, has_quorum=mock.Mock(), counts_on=mock.Mock(), testimony=said),
        pytest.raises(SystemExit) as end,
    ):
        site_commands.status(file)
    assert end.value.code == ('generation "1-a"' in capsys.readouterr().out) == bool(generation)


def test_a_second_restore_on_an_empty_disk_and_a_slow_clock_wins_and_the_first_is_kept(stopped):
    cluster, file = stopped
    cluster.restore(file, 1)
    use_and_stop(cluster, 0, 1, 2)
    cluster.servers[0].wipe()
    with clock_off_by(-HOUR):
        cluster.restore(file, 0)
    assert_serves(cluster)
    assert len(list(cluster.servers[2].directory.glob("replaced-*/wal"))) == 2


@pytest.mark.parametrize("choice", ["gives it up", "repeats it"])
def test_an_abandoned_restore_never_serves_and_waits_for_the_operator_who(stopped, choice):
    """Its machine was away during the restore that is in use, and so has its own site's file."""
    cluster, file = stopped
    abandoned = cluster.servers[0]
    with clock_off_by(HOUR):
        cluster.restore(file, 0, 0)
    kept = cluster.restore(file, 1, 2).generation
    abandoned.start()
    wait_until(lambda: abandoned.has_logged("on most members"))
    assert not cluster.members[0].has_quorum()
    abandoned.kill()
    use(cluster, 1, 2)
    before = contents(abandoned.directory)
    abandoned.start()
    wait_until(lambda: abandoned.has_logged("has another generation"))
    assert not cluster.members[0].has_quorum() and open_catalog(cluster.url).get("receipts/since")
    cluster.give_generation(kept, 0)
    restart(cluster)
    wait_until(lambda: open_catalog(cluster.url).get("receipts/since"))
    assert abandoned.has_logged("The disk is of generation")
    assert contents(abandoned.directory) == before
    if choice == "repeats it":
        for server in cluster.servers:
            server.kill()
        cluster.restore(file, 0)
        assert_serves(cluster)
    else:
        abandoned.wipe()
        assert_serves(cluster, "since")


def test_of_two_restores_that_cannot_hear_each_other_only_the_third_members_serves(stopped):
    """Even if the operator has vouched for the other, which stops as soon as it hears of this."""
    cluster, file = stopped
    rival = cluster.servers[0]
    cluster.restore(file, 0, 0)
    cluster.restore(file, 1, 2)
    rival.start("--trust-disk")
    wait_until(cluster.members[0].has_quorum)
    (launcher := psutil.Process(rival.process.pid)).suspend()  # its etcd serves on
    for server in cluster.servers[1:]:
        server.start()
    wait_until(cluster.members[2].has_quorum)
    assert cluster.members[2].counts_on(cluster.members[1:])
    launcher.resume()
    wait_until(lambda: rival.has_logged("has another generation"))
    assert not cluster.members[0].has_quorum()
    wait_until(lambda: all(member.has_quorum() for member in cluster.members[1:]))


def test_a_restore_that_most_have_copied_serves_on_when_it_meets_another(stopped, tmp_path):
    """Even if the thread of its launcher that tends etcd has not run since they copied it."""
    cluster, file = stopped
    rival, restored, copier = cluster.servers
    cluster.restore(file, 0, 0)
    cluster.restore(file, 1, 2)
    (tmp_path / "sitecustomize.py").write_text(
        "import skyfacet.site.witness\nskyfacet.site.witness.RETRY_SECONDS = 3600"
    )
    restored.variables["PYTHONPATH"] = str(tmp_path)
    restored.start("--trust-disk")
    copier.start()
    wait_until(cluster.members[2].has_quorum)
    rival.start()
    wait_until(lambda: rival.has_logged("has another generation"))
    wait_until(lambda: not Disk.of_etcd(restored.directory).is_only_copy)
    wait_until(lambda: open_catalog(cluster.url).commit({}, {"receipts/since": b""}))


def test_two_current_disks_start_beside_an_old_one_from_a_restore_on_a_fast_clock(stopped):
    cluster, file = stopped
    with clock_off_by(HOUR):
        cluster.restore(file, 0)
    use_and_stop(cluster, 0, 2)
    cluster.servers[2].wipe()
    cluster.restore(file, 1)
    use_and_stop(cluster, 1, 2, receipt="last")
    assert_serves(cluster, "last")
    assert not any(server.has_logged("is old") for server in cluster.servers[1:])
    assert list(cluster.servers[0].directory.glob("replaced-*/wal"))


def test_an_abandoned_disk_replaces_nothing_though_its_machine_has_since_joined(stopped):
    cluster, file = stopped
    first = cluster.servers[0]
    cluster.restore(file, 0)
    unmounted = first.directory.rename(file.with_name("unmounted"))
    cluster.restore(file, 1)
    use_and_stop(cluster, 0, 1, 2)
    first.wipe()
    unmounted.rename(first.directory)
    assert_serves(cluster, "since")


@pytest.mark.parametrize("slip", ["was not copied", "was put back"])
def test_the_replaced_catalog_is_not_served_if_the_sites_file(stopped, slip):
    cluster, file = stopped
    restored, *others = cluster.servers
    generation = cluster.restore(file, 0, 0).generation
    if slip == "was put back":
        cluster.give_generation("", 0)
    restart(cluster)
    wait_until(lambda: restored.has_logged(" generation "))
    wait_until(lambda: all(each.has_logged("so it waits") for each in others))
    time.sleep(4)
    assert not any(each.has_logged("is current") for each in cluster.servers)
    assert not any(member.has_quorum() for member in cluster.members)
    cluster.give_generation(generation, 0, 1, 2)
    assert_serves(cluster)


def test_a_member_that_missed_a_restore_is_found_old_without_the_restorer(tmp_path):
    with EtcdCluster(tmp_path, 5) as cluster:
        restorer, *others, absent = cluster.servers
        etcd_backup.back_up(cluster.members, file := tmp_path / "backup")
        for server in cluster.servers:
            server.kill()
        cluster.restore(file, 0)
        for server in (restorer, *others):
            server.start()
        wait_until(lambda: all(member.has_quorum() for member in cluster.members[:4]))
        restorer.kill()
        absent.start()
        wait_until(lambda: absent.has_logged("is current") or absent.has_logged("is old"))
        assert not absent.has_logged("is current")
        wait_until(cluster.members[4].has_quorum)


def test_a_restored_disk_may_be_moved_before_its_first_start(stopped):
    cluster, file = stopped
    directory = cluster.servers[0].directory
    cluster.restore(file, 0)
    shutil.copytree(directory.rename(file.with_name("elsewhere")), directory)
    assert_serves(cluster)
    wait_until(lambda: not Disk.of_etcd(directory).record.is_restored)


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
