"""Ceph comes back unaided when the OSDs that it waits for are being removed, or were replaced."""

import msgspec
import pytest

from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.site.ceph_losses import needless
from skyfacet.site.description import Site
from skyfacet.state.backends import open_store
from skyfacet.store import find_damage
from tests.site.test_ceph_disks import assert_all_kept, is_up, put_objects
from tests.site.test_five_voters import cut_power
from tests.support.ceph import Ceph, plain_store
from tests.support.servers import wait_until


@pytest.mark.parametrize(
    ("missed", "expected"),
    [
        ([{1, 2}], {1, 2}),
        ([{1, 2, 7}], {1, 2, 7}),  # 7 is a later disk of the same machine as 1
        ([{1, 2}, {2, 3}], {1, 2, 3}),
        ([{1, 2, 3}], set()),
        ([{1, 2}, {1, 2, 4}], set()),  # 4 is merely away
        ([{1, 2}, {3, 4}], {1, 2}),
    ],
)
def test_an_osd_is_called_lost_only_if_each_of_its_groups_has_a_copy_that_is_up(missed, expected):
    hosts = {1: "a", 2: "b", 3: "c", 4: "d", 7: "a"}
    assert needless(missed, {1, 2, 3, 7}, hosts) == expected


def test_the_third_copy_serves_after_the_two_that_stopped_last_come_back_empty(tmp_path):
    with Ceph(tmp_path) as ceph:
        refs, (first, *last) = put_objects(ceph), ceph.osds
        first.stop()

        def are_active_on_two() -> bool:
            states = ceph.admin.monitor_command("status")["pgmap"]["pgs_by_state"]
            return all(each["state_name"].startswith("active+undersized") for each in states)

        wait_until(are_active_on_two)
        for osd in last:
            osd.wipe()
        for osd in ceph.osds:
            osd.start()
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
