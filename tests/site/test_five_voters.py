"""Five real members or monitors, and their OSDs, go on without one machine, and forget nothing."""

import subprocess
import sys
from collections.abc import Iterable
from contextlib import ExitStack

import pytest

from skyfacet.errors import BadInputError
from skyfacet.site import layout, positions
from skyfacet.site.ceph_admission import sole_absentees
from skyfacet.site.ceph_logs import Log, is_disputed
from skyfacet.site.description import Site
from skyfacet.site.disks import UNCOUNTED, Disk
from skyfacet.state.backends import open_store
from skyfacet.store import find_damage
from tests.faults import sandbox
from tests.site.test_ceph_disks import disk_of, put_objects
from tests.site.test_etcd_restarts import assert_stays_unavailable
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
    """Until each has had a count witnessed that is later than its present one."""
    goals = {each.directory: Disk.of_etcd(each.directory).record.count for each in members}
    wait_until(lambda: all(Disk.of_etcd(at).record.witnessed > n for at, n in goals.items()))


def test_four_members_serve_after_a_power_cut_but_only_with_the_one_that_remembers(tmp_path):
    with EtcdCluster(tmp_path, size=5) as cluster, checked_load(cluster) as load:
        informed, old, away, *lagging = cluster.servers
        await_witnesses(*cluster.servers)
        cut_power(lagging)
        with old.last_moments_lost():
            load.advance()
            cut_power([informed, old, away])
        for server in (old, *lagging):
            server.start()
        with informed.started_slowly("etcd"):
            wait_until(lambda: informed.has_logged("The disk is current"))
            assert_stays_unavailable(cluster)
        load.advance()
        away.start()


def test_four_members_wait_for_the_fifth_if_it_may_have_the_only_disk_that_remembers(tmp_path):
    with EtcdCluster(tmp_path, size=5) as cluster, checked_load(cluster) as load:
        informed, old, emptied, *lagging = cluster.servers
        await_witnesses(*cluster.servers)
        cut_power(lagging)
        await_witnesses(old)
        with old.snapshot_restored():
            load.advance()
            cut_power([informed, old, emptied])
        emptied.wipe()
        for server in (old, emptied, *lagging):
            server.start()
        wait_until(lambda: all(each.has_logged("The disk is current") for each in lagging))
        assert_stays_unavailable(cluster)
        informed.start()


def test_a_stopped_members_promise_is_the_term_in_which_it_voted(tmp_path, monkeypatch):
    with EtcdCluster(tmp_path, size=1) as cluster:
        term = int(cluster.members[0].call("maintenance/status")["raftTerm"])
    monkeypatch.setattr(positions, "of_etcd", lambda _: (term - 1, 1))  # no entry followed the vote
    assert positions.promise_of_etcd(cluster.servers[0].directory / "member") == (term, 1)


def test_the_store_serves_after_a_power_cut_with_one_machine_away_and_one_rolled_back(tmp_path):
    with Ceph(tmp_path, osds=4, monitors=5) as ceph:
        wait_until(lambda: UNCOUNTED not in {disk_of(m).record.witnessed for m in ceph.monitors})
        with ceph.monitors[1].last_moments_lost(), ceph.osds[1].last_moments_lost():
            ceph.admin.monitor_command("config-key set", key="later", val="kept")
            refs = put_objects(ceph)
            cut_power(ceph.monitors + ceph.osds)
        assert positions.promise_of_monitor(disk_of(ceph.monitors[2]).folder) > (0,)
        for server in ceph.monitors[1:] + ceph.osds[1:]:
            server.start()
        wait_until(lambda: "Only 4 of Ceph's monitors vote" in ceph.site.problems(ceph.keys))
        wait_until(lambda: list(find_damage(open_store(ceph.url), refs)) == [])
        assert ceph.admin.monitor_command("config-key dump", key="later") == {"later": "kept"}


def test_a_site_of_three_grows_to_five_with_its_data_in_place(tmp_path):
    if reason := sandbox.obstacle():
        pytest.skip(reason)
    command = [sys.executable, "-m", "tests.faults.absences", tmp_path / "site", "--rounds=0"]
    printed = subprocess.check_output(command, cwd=REPOSITORY, text=True)
    assert "has grown" in printed and "were kept" in printed


def test_an_osd_gives_up_only_one_of_those_that_were_up_with_it():
    assert sole_absentees({0: {1, 8}, 1: {0, 8}, 2: {0, 1, 8, 9}, 3: {0}}) == {0: 8, 1: 8}


def test_no_osd_of_a_code_is_given_up_while_its_log_could_show_a_rollback():
    def disputed(*logs: Log) -> bool:
        return is_disputed({osd: {"1.0": log} for osd, log in enumerate(logs)}, data_parts=2)

    short, sure = Log(5, (5, 1), (5, 1)), Log(5, (5, 2), (5, 2))
    assert disputed(short, short, sure)
    assert not disputed(short, sure, sure) and not disputed(sure, sure, sure)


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
