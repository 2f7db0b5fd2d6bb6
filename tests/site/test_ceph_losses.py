"""Ceph comes back unaided when the OSDs that it waits for are being removed, or were replaced."""

from unittest.mock import Mock

import msgspec
import pytest

from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.site import ceph_losses
from skyfacet.site.description import Site
from skyfacet.state.backends import open_store
from skyfacet.store import find_damage
from skyfacet.store.ceph import _IndexEntry
from tests.site.test_ceph_disks import assert_all_kept, is_up, put_objects
from tests.site.test_five_voters import cut_power
from tests.support.ceph import Ceph, plain_store
from tests.support.servers import wait_until


@pytest.mark.parametrize(
    ("missed", "expected"),
    [
        ({"1.0": {1, 2}}, {1, 2}),
        ({"1.0": {1, 2, 3}}, {1, 2, 3}),  # it never had all three at once, as if two share a rack
        ({"1.0": {1, 2}, "1.1": {2, 3}}, {1, 2, 3}),
        ({"1.f": {1, 2, 3}}, set()),
        ({"1.0": {1, 2}, "1.1": {1, 2, 4}}, set()),  # 4 is merely away
        ({"1.0": {1, 2}, "1.1": {3, 4}}, {1, 2}),
    ],
)
def test_an_osd_is_called_lost_only_if_each_of_its_groups_has_a_copy_that_is_up(
    monkeypatch, missed, expected
):
    def query(*_: object, pgid: str, cmd: str) -> dict:
        past = {"first": "5", "last": "9"}
        stage = {"down_osds_we_would_probe": list(missed[pgid]), "past_intervals": [past]}
        return {"recovery_state": [{}, stage]}

    monkeypatch.setattr(ceph_losses, "_held_by", lambda _, lost, epoch: ["1.f"] * (epoch == 9))
    groups = [{"pgid": name, "acting_primary": 0} for name in missed]
    waits = [ceph_losses.wait_of(Mock(osd=query), each, frozenset({1, 2, 3})) for each in groups]
    assert ceph_losses.needless(waits) == expected


def test_the_third_copy_serves_after_the_two_that_stopped_last_come_back_empty(tmp_path):
    with Ceph(tmp_path) as ceph:
        refs, (first, *last) = put_objects(ceph), ceph.osds
        whole = ceph.admin.monitor_command("osd dump")
        first.stop()

        def are_active_on_two() -> bool:
            states = ceph.admin.monitor_command("status")["pgmap"]["pgs_by_state"]
            return all(each["state_name"].startswith("active+undersized") for each in states)

        wait_until(are_active_on_two)
        epochs = whole["epoch"], ceph.admin.monitor_command("osd stat")["epoch"]
        held = [len(ceph_losses._held_by(ceph.admin, frozenset({0, 1, 2}), n)) for n in epochs]
        assert held == [sum(pool["pg_num"] for pool in whole["pools"]), 0]
        for osd in last:
            osd.wipe()
        for osd in ceph.osds:
            osd.start()
        assert_all_kept(ceph, refs)


@pytest.mark.parametrize(
    ("unfound", "unheard", "more", "missed"),
    [
        (["kept#first.7", "new#only.0"], "1(2)", False, {1}),
        (["kept#first.7", "kept#second.7"], "1(2)", False, None),
        (["new#only.0"], "4(2)", False, None),  # 4 is merely away
        (["new#only.0"], "1(2)", True, None),
        (["index.12"], "1", False, None),
    ],
)
def test_unfound_stripes_are_given_up_only_if_no_object_has_any(unfound, unheard, more, missed):
    entry = msgspec.msgpack.encode(_IndexEntry(9, b"", "second", 9, [7]))
    index = Mock(entry=lambda _, key: entry if key == "kept" else None)
    osds = [{"osd": "3(0)", "status": "already probed"}, {"osd": unheard, "status": "osd is down"}]
    found = {"objects": [{"oid": {"oid": name}} for name in unfound], "more": more}
    found |= {"available_might_have_unfound": True, "might_have_unfound": osds}
    admin, group = Mock(osd=Mock(return_value=found)), {"pgid": "1.0", "acting_primary": 0}
    wait = ceph_losses.wait_for_torn_writes(admin, index, group, {1, 2})
    assert (wait and wait.missed) == missed


def test_a_coded_site_heals_although_a_write_that_never_finished_is_lost(tmp_path):
    with Ceph(tmp_path, osds=4, redundancy="2+2") as ceph:
        refs, (first, _, *last) = put_objects(ceph), ceph.osds
        first.stop()
        wait_until(lambda: not is_up(ceph, first))
        data = ceph.site.connect(ceph.keys, 120).pool(ceph.site.pool)
        data.write("torn#upload.0", memoryview(bytes(2**16)))
        for osd in last:
            osd.wipe()
        for osd in (first, *last):
            osd.start()
        wait_until(lambda: not ceph.site.problems(ceph.keys), 300)
        assert_all_kept(ceph, refs)


def test_an_osd_that_is_being_removed_returns_from_a_power_cut(tmp_path):
    with Ceph(tmp_path, osds=4) as ceph:
        refs, leaving, host = put_objects(ceph), ceph.osds[-1], ceph.site.osds[-1]
        ceph.site = msgspec.structs.replace(ceph.site, osds=ceph.site.osds[:-1])
        leaving.arguments = ceph.site.launchers(host, tmp_path / host, ceph.keys, [])["osd"]
        ceph.admin.monitor_command("osd set", key="nobackfill")
        name = f"osd.{ceph.number_of(leaving)}"
        ceph.admin.monitor_command("osd crush reweight", name=name, weight=0.0)
        cut_power(ceph.osds)
        for osd in ceph.osds:
            osd.start()
        wait_until(lambda: list(find_damage(open_store(ceph.url), refs)) == [])
        assert is_up(ceph, leaving) and leaving.has_logged("it still holds data")


def test_no_osd_waits_for_one_that_lost_its_disk_while_it_was_being_removed(tmp_path):
    with Ceph(tmp_path, osds=4) as ceph:
        refs, (*kept, host) = put_objects(ceph), ceph.site.osds
        cut_power(ceph.osds)
        for osd in ceph.osds[:-1]:
            osd.start()
        smaller = msgspec.structs.replace(ceph.site, osds=kept)
        site = Site(ceph.site.monitors, keys=str(ceph.keys.folder), ceph=smaller)
        with pytest.raises(BadInputError, match="no server to run"):
            site.serve(host, tmp_path / "empty", bootstrap=False, trust_disk=False)
        wait_until(lambda: list(find_damage(open_store(ceph.url), refs)) == [])


def test_a_small_object_is_acknowledged_on_as_many_copies_as_a_large_one(tmp_path):
    with Ceph(tmp_path, osds=4, redundancy="4") as ceph:
        store = plain_store(ceph, timeout=3)
        wait_until(lambda: store.put("before", b"small") is None)
        ceph.osds[0].stop()
        wait_until(lambda: not is_up(ceph, ceph.osds[0]))
        wait_until(lambda: store.get("before"))
        with pytest.raises(UnavailableError, match="to hold every copy"):
            store.put("later", b"small")
