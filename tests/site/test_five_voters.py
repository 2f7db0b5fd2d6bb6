"""Five real members or monitors, and their OSDs, give up no disk that is merely late."""

import subprocess
import sys
import time
from collections.abc import Iterable
from contextlib import ExitStack

import pytest

from skyfacet.errors import BadInputError
from skyfacet.site import layout
from skyfacet.site.description import Site
from skyfacet.state.backends import open_store
from skyfacet.store import find_damage
from tests.faults import sandbox
from tests.site.test_ceph_disks import is_up, let_count, put_objects
from tests.site.test_etcd_restarts import assert_stays_unavailable
from tests.site.test_etcd_restarts import let_count as let_member_count
from tests.site.test_racks import FOUR_RACKS, read
from tests.support.catalog_load import checked_load
from tests.support.ceph import Ceph
from tests.support.servers import REPOSITORY, EtcdCluster, Server, wait_until


def cut_power(servers: Iterable[Server]) -> None:
    with ExitStack() as stack:
        for server in servers:
            stack.enter_context(server.paused())
            stack.callback(server.kill)


def await_witnesses(*members: Server) -> None:
    """Until each has counted on for long enough that the others have heard it."""
    for each in members:
        let_member_count(each, 3)


def test_the_first_quorum_after_a_power_cut_has_the_one_member_that_remembers(tmp_path):
    with EtcdCluster(tmp_path, size=5) as cluster, checked_load(cluster) as load:
        informed, old, away, *lagging = cluster.servers
        await_witnesses(*cluster.servers)
        cut_power(lagging)
        with old.last_moments_lost():
            load.advance()
            cut_power([informed, old, away])
        away.wipe()
        for server in (old, away, *lagging):
            server.start()
        with informed.started_slowly("etcd"):
            wait_until(lambda: informed.has_logged("The disk is current"))
            assert_stays_unavailable(cluster)
        load.advance()


@pytest.mark.parametrize("second_disk", ["emptied", "rolled back"])
def test_four_members_wait_for_a_late_fifth_which_alone_remembers(tmp_path, second_disk):
    with EtcdCluster(tmp_path, size=5) as cluster, checked_load(cluster) as load:
        late, old, second, *lagging = cluster.servers
        await_witnesses(*cluster.servers)
        cut_power(lagging)
        await_witnesses(old)
        with old.snapshot_restored(), second.snapshot_restored():
            load.advance()
            cut_power([late, old, second])
        if second_disk == "emptied":
            second.wipe()
        for server in (old, second, *lagging):
            server.start()
        awaited = f"waits for `serve` on 127.0.0.1 (port {cluster.members[0].witness_port})."
        wait_until(lambda: (said := cluster.members[-1].testimony()) and awaited in said.waits)
        for _ in range(2):
            assert_stays_unavailable(cluster)
        assert not any(member.testimony().count for member in cluster.members[1:])
        late.start()


def test_the_store_waits_for_a_late_machine_whose_disks_alone_remember(tmp_path):
    def all_wait_for(late: str, count: int) -> None:
        wait_until(lambda: sum(late in each for each in ceph.site.waits(ceph.keys)) == count)
        time.sleep(15)  # an earlier release gave the late one up after 10 s

    with Ceph(tmp_path, osds=3, monitors=5) as ceph:
        late, old, emptied = ceph.osds
        let_count(old)
        with ceph.monitors[1].last_moments_lost(), old.last_moments_lost():
            ceph.through_elections("config-key set", key="later", val="kept")
            refs = put_objects(ceph)
            cut_power(ceph.monitors + ceph.osds)
        emptied.wipe()
        for server in (*ceph.monitors[1:], old, emptied):
            server.start()
        all_wait_for(f"waits for `serve` on {ceph.site.monitors[0]} (", 4)
        assert ceph.site.problems(ceph.keys) == ["Ceph's monitors have no quorum"]
        ceph.monitors[0].start()
        all_wait_for(f"osd.{ceph.number_of(late)} on", 1)
        assert not is_up(ceph, old)
        late.start()
        wait_until(lambda: list(find_damage(open_store(ceph.url), refs)) == [])
        assert ceph.through_elections("config-key dump", key="later") == {"later": "kept"}


def test_a_site_of_three_grows_to_five_with_its_data_in_place(tmp_path):
    if reason := sandbox.obstacle():
        pytest.skip(reason)
    command = [sys.executable, "-m", "tests.faults.absences", tmp_path / "site", "--rounds=0"]
    printed = subprocess.check_output(command, cwd=REPOSITORY, text=True)
    assert "has grown" in printed and "were kept" in printed


def test_a_new_site_of_five_machines_needs_five_voters_but_an_existing_one_starts(
    tmp_path, monkeypatch
):
    def claim(*_: object) -> None:
        raise InterruptedError

    monkeypatch.setattr(Site, "_claim", claim)
    site = read(tmp_path)
    with pytest.raises(BadInputError, match="Name five members and five monitors"):
        site.serve("a", tmp_path, bootstrap=True, trust_disk=False)
    with pytest.raises(InterruptedError):
        site.serve("a", tmp_path, bootstrap=False, trust_disk=False)
    (tmp_path / "etcd").mkdir()
    with pytest.raises(InterruptedError):
        site.serve("a", tmp_path, bootstrap=True, trust_disk=False)


def test_five_voters_are_spread_as_widely_as_the_racks_allow(tmp_path):
    def lack(racks: dict[str, list[str]], monitors: str) -> str:
        return layout.lack_of_voters(read(tmp_path, racks, "abcdf", monitors))

    five_racks = FOUR_RACKS | {"r2": ["b"], "r5": ["f"]}
    assert "at most 1 of the monitors in the rack r1" in lack(five_racks, "abcde")
    assert not lack(five_racks, "bcdef") and not lack(FOUR_RACKS, "abcde")
    assert not layout.lack_of_voters(read(tmp_path, osds="abcd"))
