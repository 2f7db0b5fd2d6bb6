"""The proof that a disk is current, without any server."""

import json
import shutil
from types import SimpleNamespace
from unittest import mock

import pytest

from skyfacet.site import ceph, etcd, witness
from skyfacet.site.ceph_admission import Admission
from skyfacet.site.ceph_site import CephSite, bucket_name
from skyfacet.site.disks import UNCOUNTED, Disk, DiskReplacedError, Verdict


@pytest.fixture
def disk(tmp_path) -> Disk:
    (tmp_path / "data").mkdir()
    (tmp_path / "data/kv_backend").write_text("rocksdb")
    disk = Disk.of_ceph(tmp_path)
    disk.adopt(100)
    return disk


def reopened(disk: Disk) -> Disk:
    return Disk.of_ceph(disk.folder.parent)


@pytest.mark.parametrize(
    ("heard", "is_complete", "verdict"),
    [
        ([], False, Verdict.UNPROVEN),
        ([100], False, Verdict.UNPROVEN),
        ([101], False, Verdict.OLD),
        ([], True, Verdict.CURRENT),
        ([50, 100], True, Verdict.CURRENT),
        ([100, 101], True, Verdict.OLD),
    ],
)
def test_verdicts(disk, heard, is_complete, verdict):
    assert disk.judge(heard, is_complete=is_complete) is verdict
    is_remembered = reopened(disk).judge([], is_complete=True) is Verdict.OLD
    assert is_remembered == (verdict is Verdict.OLD)


@pytest.mark.parametrize(
    ("proved", "waiting", "voters", "is_complete"),
    [
        (0, 0, 1, True),
        (0, 0, 3, False),
        (1, 0, 3, False),
        (0, 2, 3, True),
        (2, 0, 5, False),
        (2, 1, 5, False),  # the third may be the second old disk
        (3, 0, 5, True),
        (0, 4, 5, True),
    ],
)
def test_how_many_witnesses_are_enough(proved, waiting, voters, is_complete):
    answers = [witness.Testimony(1, {})] * proved + [witness.Testimony(None, {})] * waiting
    assert witness.is_complete(answers, voters) == is_complete


def test_a_copy_is_old(disk):
    shutil.copytree(disk.folder.rename(disk.folder.with_name("original")), disk.folder)
    assert reopened(disk).judge([], is_complete=True) is Verdict.OLD


def test_a_disk_that_is_rolled_back_under_its_launcher_is_old(disk):
    record = disk.folder / "launcher.json"
    snapshot = record.read_bytes()
    disk.count_up()
    record.write_bytes(snapshot)
    disk.count_up()
    assert reopened(disk).judge([], is_complete=True) is Verdict.OLD


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/snapshot-after-the-last-count.md"
)
def test_a_snapshot_from_after_the_last_count_is_old(disk):
    """Other voters make up for this, so only a site of one machine loses by it."""
    heard, data = disk.count_up(), disk.folder / "kv_backend"
    snapshot = data.read_bytes()
    data.write_bytes(snapshot + b", and an acknowledged write just before the power failed")
    data.write_bytes(snapshot)
    assert reopened(disk).judge([heard], is_complete=True) is Verdict.OLD


def test_a_snapshot_does_not_bring_back_a_used_voucher(disk):
    assert not disk.take_voucher()
    disk.leave_voucher()
    snapshot = reopened(disk)
    assert disk.take_voucher() and not snapshot.take_voucher()


def test_an_old_disk_is_set_aside_whole(disk):
    disk.set_aside()
    [kept] = disk.predecessors()
    assert not disk.has_data() and (kept / "kv_backend").read_text() == "rocksdb"


def test_a_record_that_outgrew_its_sector_can_be_read_after_it_shrinks(disk):
    disk.note({2**32 + key: 10**12 for key in range(20)})
    (disk.folder / "kv_backend").unlink()
    disk.note_catalog("1-a")
    assert reopened(disk).record == disk.record and not disk.record.heard


def test_the_record_of_an_earlier_version_is_understood(disk):
    record = disk.folder / "launcher.json"
    earlier = {"files": disk.record.files, "mount": "boot/31/64768", "count": 7, "heard": {"1": 9}}
    record.write_text(json.dumps(earlier | {"condemned": False}).ljust(512))
    assert reopened(disk).judge([7], is_complete=True) is Verdict.CURRENT


@pytest.mark.parametrize(("heard", "verdict"), [(UNCOUNTED, Verdict.CURRENT), (0, Verdict.OLD)])
def test_a_disk_with_no_record_is_current_only_if_no_witness_has_heard_of_one(disk, heard, verdict):
    for file in disk.folder.glob("launcher.*"):
        file.unlink()
    assert reopened(disk).judge([heard], is_complete=True) is verdict


def test_a_disk_that_is_mounted_after_its_launcher_has_started_is_judged_afresh(disk):
    disk.note({1: 7})
    away = disk.folder.rename(disk.folder.with_name("unmounted"))
    early = reopened(disk)
    assert early.judge([100], is_complete=True) is Verdict.OLD
    away.rename(disk.folder)
    early.note({2: 9})
    assert reopened(disk).record.heard == {1: 7, 2: 9}
    for each in (early, reopened(disk)):
        assert each.judge([100], is_complete=True) is Verdict.CURRENT
    assert early.judge([101], is_complete=True) is Verdict.OLD


@pytest.mark.parametrize(
    "weights",
    [{3: 0}, {2: 0, 3: 0}, {3: 0, 4: 1}],
    ids=["being removed", "being removed beside its predecessor", "replaced"],
)
def test_an_osd_takes_its_share_back_only_from_another_disk(weights):
    host = {"id": -2, "name": bucket_name("a"), "children": list(weights)}
    osds = [{"id": n, "name": f"osd.{n}", "crush_weight": w} for n, w in (weights | {9: 1}).items()]
    tree, sent = {"nodes": [host, *osds]}, []

    def command(name, /, **_):
        sent.append(name)
        return tree

    site = CephSite(["a"], ["a", "b", "c"], 10)
    with mock.patch.object(ceph, "give_up"):
        ceph._take_place(SimpleNamespace(monitor_command=command), 3, "a", site)
    assert ("osd crush add" in sent) == any(weights.values())


def test_a_count_stays_with_its_machine_when_the_list_of_members_changes(disk):
    a, b, c, d = ((name, 2381) for name in "abcd")
    disk.note({0: 1100, 1: 100})  # by their places, as an earlier version kept them
    disk.note({1: 101}, list(map(witness.key_of, (a, b, c))))
    heard = reopened(disk).record.heard_by_key(list(map(witness.key_of, (b, c, d))))
    testimony = witness.Testimony(1, {}, None, heard)
    assert [testimony.count_of(*each) for each in ((0, b), (2, d))] == [101, UNCOUNTED]
    assert witness.Testimony(1, {0: 7}).count_of(0, b) == 7  # from an earlier version's launcher


def test_a_launcher_writes_nothing_on_a_disk_that_is_mounted_over_its_own(disk, tmp_path):
    away = disk.folder.rename(tmp_path / "unmounted")
    disk.folder.mkdir()
    (stand_in := reopened(disk)).adopt(0)
    disk.folder.rename(tmp_path / "hidden")
    away.rename(disk.folder)
    with pytest.raises(OSError, match="Another disk"):
        stand_in.count_up()
    assert stand_in.record.condemned  # which stops its server
    assert reopened(disk).judge([100], is_complete=True) is Verdict.CURRENT


@pytest.mark.parametrize(("acting", "is_served"), [([], False), ([0], True)])
def test_no_osd_waits_for_a_report_of_a_group_that_its_last_primary_has_let_go(
    disk, acting, is_served
):
    admin = SimpleNamespace(monitor_command=lambda *_, **__: {"acting": acting})
    admission = Admission(CephSite(["a"], ["a", "b", "c"], 10), "a", admin, 3, disk)
    group = {"pgid": "1.0", "state": "stale+active+remapped", "acting_primary": 0}
    assert admission._is_served(group, {0}) == is_served


@pytest.mark.parametrize(("heard_of_me", "kept"), [(100, 1), (101, 0)])
def test_an_old_disk_does_not_guess_whose_counts_it_kept_by_place(disk, heard_of_me, kept):
    disk.note({1: 2011})
    addresses, voter = [("b", 1), ("d", 1)], witness.Witness.__new__(witness.Witness)
    voter._disk, voter._me, voter._others = disk, (0, addresses[0]), {1: addresses[1]}
    voter._keys, voter._generation = list(map(witness.key_of, addresses)), ""
    voter._askers = SimpleNamespace(map=lambda *_: [witness.Testimony(None, {0: heard_of_me})])
    voter._ask_all()
    assert len(disk.record.heard) == kept and not voter._has_places


def test_a_members_launcher_ends_once_another_disk_is_mounted(tmp_path):
    launcher = mock.Mock(
        **{"run_once.side_effect": [DiskReplacedError("Another"), KeyboardInterrupt]}
    )
    with (
        mock.patch.object(etcd, "Launcher", return_value=launcher),
        mock.patch("signal.signal"),
        mock.patch("os.umask"),
        mock.patch("logging.basicConfig"),
        pytest.raises(SystemExit, match="Another"),
    ):
        etcd.main(tmp_path, 0, [], tmp_path)
