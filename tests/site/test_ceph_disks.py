"""An old disk neither votes among Ceph's monitors nor answers as an OSD."""

import itertools
import os
import signal
from contextlib import ExitStack, nullcontext, suppress
from unittest.mock import Mock

import psutil
import pytest

from skyfacet.site.ceph import OsdLauncher, _make_osd
from skyfacet.site.ceph_admission import Admission, starting_together
from skyfacet.site.ceph_logs import Log, forgetful, leads
from skyfacet.site.ceph_site import CephSite, bucket_name
from skyfacet.site.disks import Disk, Verdict
from skyfacet.state.backends import open_store
from skyfacet.store import Ref, find_damage, write
from skyfacet.store.ceph_maps import ClusterMaps
from skyfacet.store.rados import Pool
from tests.support.ceph import Ceph, plain_store
from tests.support.servers import Server, wait_until


def disk_of(server: Server) -> Disk:
    return Disk(server.directory / "data", "kv_backend")


def let_count(server: Server) -> None:
    goal = disk_of(server).record.count + 3
    wait_until(lambda: disk_of(server).record.count >= goal)


def has_daemon(server: Server) -> bool:
    return bool(psutil.Process(server.process.pid).children())


def is_up(ceph: Ceph, osd: Server) -> bool:
    return "up" in ceph.osd_states()[ceph.number_of(osd)]


def put_objects(ceph: Ceph, folder: str = "kept") -> list[Ref]:
    store, refs = open_store(ceph.url), list[Ref]()
    for number in range(20):
        key = f"{folder}/{number}"
        wait_until(lambda: not refs.append(write(store, key, os.urandom(9000))))  # noqa: B023
    return refs


def assert_all_kept(ceph: Ceph, refs: list[Ref]) -> None:
    ceph.wait_until_whole()
    wait_until(lambda: list(find_damage(open_store(ceph.url), refs)) == [])


@pytest.mark.usefixtures("hasty_writer")
def test_an_old_osd_cannot_help_a_lagging_one_to_forget(tmp_path):
    with Ceph(tmp_path) as ceph:
        old, lagging, informed = ceph.osds
        original = (old.directory / "data/fsid").read_text()
        with old.snapshot_restored():
            lagging.kill()
            refs = put_objects(ceph)
            let_count(old)
            informed.kill()
        old.start()
        lagging.start()
        wait_until(lambda: old.has_logged("The disk is old") or has_daemon(old))
        wait_until(lambda: lagging.has_logged("waits for those that were up with it"))
        lagging.kill()
        lagging.start("--trust-disk")
        wait_until(lambda: is_up(ceph, lagging) and has_daemon(lagging))
        let_count(lagging)
        assert not has_daemon(old) and not disk_of(old).predecessors()
        informed.start()
        wait_until(lambda: disk_of(old).predecessors())
        assert_all_kept(ceph, refs)
        wait_until(lambda: not disk_of(old).predecessors())
        assert (old.directory / "data/fsid").read_text() != original
        assert len(ceph.osd_states()) == 3


@pytest.mark.parametrize("lagging_one", ["kill", "stop"])
@pytest.mark.usefixtures("hasty_writer")
def test_an_osds_snapshot_from_after_the_last_count_cannot_help_another_to_forget(
    tmp_path, lagging_one
):
    with Ceph(tmp_path) as ceph:
        old, lagging, informed = ceph.osds
        getattr(lagging, lagging_one)()
        wait_until(lambda: not is_up(ceph, lagging))
        let_count(old)
        with old.last_moments_lost():
            refs = put_objects(ceph)
            informed.kill()
        old.start()
        lagging.start()
        with informed.started_slowly("ceph-osd"):
            for _ in range(5):
                let_count(old)
        assert_all_kept(ceph, refs)
        assert old.has_logged(f"were up with it: osd.{ceph.number_of(informed)} on")


@pytest.mark.usefixtures("hasty_writer")
def test_an_osds_last_snapshot_cannot_undo_writes_whose_other_holder_stalls_as_it_starts(tmp_path):
    with Ceph(tmp_path) as ceph:
        old, lagging, informed = ceph.osds
        lagging.stop()
        wait_until(lambda: not is_up(ceph, lagging))
        with old.last_moments_lost():
            refs = put_objects(ceph)
            informed.kill()
        informed.start()
        wait_until(lambda: informed.has_logged("waits for those that were up with it"))
        key = f"skyfacet/ready/{ceph.number_of(informed)}"
        with informed.paused():
            old.start()
            lagging.start()
            wait_until(lambda: old.has_logged("waits for those that were up with it"))
            goal = disk_of(old).record.count + 8

            def has_had_its_chance() -> bool:
                """Say that `informed` is ready, as its launcher did just before the stall."""
                sign = f"{disk_of(informed).record.epoch} {os.urandom(4).hex()}"
                ceph.admin.monitor_command("config-key set", key=key, val=sign)
                return disk_of(old).record.count >= goal

            wait_until(has_had_its_chance)
        ceph.wait_until_whole()
        assert list(find_damage(open_store(ceph.url), refs)) == []


def test_an_osds_last_snapshot_cannot_undo_writes_whose_other_holder_fails_as_it_comes_up(tmp_path):
    with Ceph(tmp_path, osds=4) as ceph:
        old, lagging, informed, _ = ceph.osds
        command = ceph.admin.monitor_command
        lagging.stop()
        wait_until(lambda: not is_up(ceph, lagging))
        let_count(old)
        with old.last_moments_lost():
            refs = put_objects(ceph)
            command("osd set", key="noup")  # which prolongs the moment after it has been let in
        epoch = command("osd stat")["epoch"]
        old.start()
        wait_until(lambda: disk_of(old).record.epoch > epoch)  # it is no longer held
        informed.kill()
        command("osd down", ids=[str(ceph.number_of(informed))])
        command("osd unset", key="noup")
        lagging.start()
        put_objects(ceph, "later")
        informed.start()
        ceph.wait_until_whole()
        assert list(find_damage(open_store(ceph.url), refs)) == []


def test_an_osd_goes_first_only_if_it_lacks_none_of_the_others_writes():
    def logs(*numbers: int) -> dict[str, Log]:
        return {f"1.{group}": Log(5, (5, last), (0, 0)) for group, last in enumerate(numbers)}

    assert leads({0: logs(1, 2), 1: logs(2, 2, 9)}) == [(1, 0)]
    assert leads({0: logs(1, 2), 1: logs(2, 1)}) == leads({0: logs(1), 1: logs(1), 2: {}}) == []


def test_an_osds_last_snapshot_cannot_undo_the_writes_of_a_code(tmp_path):
    with Ceph(tmp_path, osds=4, redundancy="2+2") as ceph:
        with ceph.osds[0].last_moments_lost():
            refs = put_objects(ceph)
            ceph.admin.monitor_command("osd set", key="nodown")  # it is back before it is missed
        ceph.osds[0].start()
        let_count(ceph.osds[0])
        assert_all_kept(ceph, refs)


@pytest.mark.parametrize("is_rolled_back", [True, False])
@pytest.mark.usefixtures("hasty_writer")
def test_an_osds_last_snapshot_cannot_undo_the_writes_of_a_code_that_lacks_a_part(
    tmp_path, is_rolled_back
):
    """One that has only crashed, in the middle of writes, keeps its disk and comes up unaided."""
    with Ceph(tmp_path, osds=4, redundancy="2+2") as ceph:
        old, absent = ceph.osds[:2]
        number = ceph.number_of(old)
        absent.stop()

        def all_go_on_without_it() -> bool:
            listed = ceph.admin.manager_command("pg ls-by-pool", poolstr=ceph.site.pool)
            states = [set(each["state"].split("+")) for each in listed["pg_stats"]]
            return all({"active", "undersized"} <= each for each in states)

        wait_until(all_go_on_without_it)
        with old.last_moments_lost() if is_rolled_back else nullcontext():
            refs = put_objects(ceph)
            pool = ceph.site.connect(ceph.keys, 2).pool(ceph.site.pool)
            with old.paused():
                for name in "abc":
                    with suppress(TimeoutError):
                        pool.write(name, memoryview(b"unfinished"))
                old.kill()
        old.start()
        wait_until(lambda: has_daemon(old))
        wait_until(lambda: old.has_logged("is old") or "up" in ceph.osd_states()[number])
        absent.start()
        ceph.wait_until_whole()
        assert list(find_damage(open_store(ceph.url), refs)) == []
        assert old.has_logged("is old") == is_rolled_back


@pytest.mark.parametrize("rolled_back", [1, 2])
def test_an_osds_last_snapshot_cannot_undo_the_writes_of_a_code_after_a_power_cut(
    tmp_path, rolled_back
):
    with Ceph(tmp_path, osds=4, redundancy="2+2") as ceph:
        with ExitStack() as snapshots:
            for osd in ceph.osds[:rolled_back]:
                snapshots.enter_context(osd.last_moments_lost())
            refs = put_objects(ceph)
            ceph.admin.monitor_command("osd set", key="nodown")  # they all end at once
            for osd in ceph.osds:
                osd.kill()
        for osd in ceph.osds:
            osd.start()
        ceph.wait_until_whole()
        assert list(find_damage(open_store(ceph.url), refs)) == []


def test_only_the_lack_of_a_write_that_enough_others_call_final_shows_a_rollback():
    def old(*logs: Log) -> set[int]:
        return forgetful({osd: {"1.0": log} for osd, log in enumerate(logs)}, data_parts=2)

    short, unsure, sure = Log(5, (5, 1), (5, 1)), Log(5, (5, 2), (5, 1)), Log(5, (5, 2), (5, 2))
    assert old(short, sure, sure, sure) == {0}
    assert not old(short, unsure, unsure, unsure)  # the power failed during the write
    assert not old(short, sure, unsure, unsure) and not old(short, sure)  # one is being filled
    assert not old(short._replace(started=3), sure, sure, sure)  # it was away
    assert old(short, short, sure, sure) == {0, 1}
    filling = sure._replace(is_filling=True)
    assert not old(short, filling, filling) and not old(short, filling, filling, unsure)
    assert old(short, filling, sure) == {0}


def test_a_coded_stripe_is_final_as_soon_as_its_writer_goes_on(tmp_path, monkeypatch):
    """The power fails at that moment, and one disk goes back to before the stripe."""
    with Ceph(tmp_path, osds=4, redundancy="2+2") as ceph:
        store, data, touch, touched = plain_store(ceph, "a"), os.urandom(9000), Pool.touch, Mock()
        daemons = [each for osd in ceph.osds for each in psutil.Process(osd.process.pid).children()]

        def cut_power(*_) -> bool:
            for daemon in daemons:
                daemon.send_signal(signal.SIGSTOP)
            return True

        put_objects(ceph)
        ceph.admin.monitor_command("osd set", key="nodown")  # they all end at once
        monkeypatch.setattr(ClusterMaps, "is_current", cut_power)
        monkeypatch.setattr(Pool, "touch", lambda pool, name: (touch(pool, name), touched(name)))
        monkeypatch.setattr("skyfacet.store.ceph._set_entry", set_entry := Mock())
        with ceph.osds[0].last_moments_lost():
            store.put("last", data)
            for osd in ceph.osds:
                osd.kill()
        for osd in ceph.osds:
            osd.start()
        ceph.wait_until_whole()
        found = memoryview(bytearray(len(data)))
        [stripe] = set_entry.call_args.args[2].stripes("a/last")
        ceph.admin.pool(ceph.site.pool).read_into(stripe, 0, found)
        assert found == data
        touched.assert_called_once_with(stripe)  # without which it survives only by luck


@pytest.mark.parametrize("remedy", ["an empty disk", "the runbook's command"])
def test_after_a_power_cut_the_osds_wait_for_a_lost_one_until_it_is_given_up(tmp_path, remedy):
    with Ceph(tmp_path) as ceph:
        refs, (lost, *others) = put_objects(ceph), ceph.osds
        number = ceph.number_of(lost)
        with others[0].paused(), others[1].paused():
            lost.wipe()
            for osd in others:
                osd.kill()
        for osd in others:
            osd.start()
        wait_until(lambda: all(osd.has_logged(f"with it: osd.{number} on") for osd in others))
        assert not any(is_up(ceph, osd) for osd in others)
        if remedy == "an empty disk":
            lost.start()
        else:
            ceph.admin.monitor_command("config-key set", key=f"skyfacet/lost/{number}", val="1")
        wait_until(lambda: list(find_damage(open_store(ceph.url), refs)) == [])


def test_osds_that_wait_for_each_other_start_together_and_before_a_lagging_one():
    assert starting_together(0, {0: {1}}) == set()
    assert starting_together(0, {0: {1}, 1: {0, 2}}) == set()
    awaited = {0: {1}, 1: {0}, 2: {0, 1}}
    assert [starting_together(each, awaited) for each in awaited] == [{0, 1}, {0, 1}, set()]


def test_osds_do_not_serve_under_three_monitors_that_were_rolled_back_together(tmp_path):
    with Ceph(tmp_path, monitors=3) as ceph:
        osd = ceph.osds[0]
        with ExitStack() as snapshots:
            for monitor in ceph.monitors:
                monitor.stop()
            for monitor in ceph.monitors:
                snapshots.enter_context(monitor.snapshot_restored())
                monitor.start()
            let_count(osd)
            osd.stop()
        for monitor in ceph.monitors:
            monitor.start()
        wait_until(lambda: "monitors" not in str(ceph.site.problems(ceph.keys)))
        osd.start()
        wait_until(lambda: osd.process.poll() is not None)
        assert osd.has_logged("The monitor's disk is older") and not disk_of(osd).record.condemned


@pytest.mark.parametrize("counts", [("100", "90"), ("100", "90", "100"), ("90", "100", "100")])
def test_one_late_count_does_not_make_several_monitors_look_rolled_back(
    tmp_path, monkeypatch, counts
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "data").mkdir()
    (tmp_path / "data/fsid").write_text("an-osd")
    Disk.of_ceph(tmp_path).count_up(witnessed=100)
    keys = {
        f"skyfacet/count/an-osd{end}": n
        for end, n in zip(("", "/again", "/third"), counts, strict=False)
    }
    site, admin = CephSite(list("abc"), list("abc"), 2), Mock(monitor_command=lambda *_, **__: keys)
    assert not OsdLauncher(site, "a", admin)._monitor_has_forgotten()


def test_osds_do_not_serve_under_a_lone_monitor_that_was_rolled_back(tmp_path):
    with Ceph(tmp_path) as ceph:
        [monitor], osd = ceph.monitors, ceph.osds[0]
        with monitor.snapshot_restored():
            let_count(osd)
        monitor.start()
        wait_until(lambda: osd.process.poll() is not None)
        osd.start()
        wait_until(lambda: osd.process.poll() is not None)
        assert osd.has_logged("The monitor's disk is older") and not disk_of(osd).record.condemned


@pytest.mark.parametrize("request_number", range(20, 28))
@pytest.mark.parametrize("monitors", ["a", "abc"])
def test_a_count_that_is_sent_again_cannot_hide_the_monitors_rollback(
    tmp_path, monkeypatch, monitors, request_number
):
    keys, snapshot, requests = dict[str, str](), dict[str, str](), itertools.count()

    def monitor_command(prefix, key="", val=""):
        if (number := next(requests)) == 10:
            snapshot.update(keys)
        elif number == request_number:  # the client sends it to the monitor that comes back
            keys.update(snapshot)
        assert number < 50, "the OSD was not stopped"
        if prefix == "config-key set":
            keys[key] = val
        return {"epoch": 1} if prefix == "osd stat" else dict(keys)

    monkeypatch.chdir(tmp_path)
    (tmp_path / "data").mkdir()
    (tmp_path / "data/fsid").write_text("an-osd")
    site, admin = CephSite(list(monitors), list("abc"), 2), Mock(monitor_command=monitor_command)
    admission, ended = Mock(review=lambda _: False), Mock(wait=lambda _: False)
    OsdLauncher(site, "a", admin)._keep_count(admission, ended)
    assert next(requests) > request_number


@pytest.mark.parametrize("trust_disk", [False, True])
@pytest.mark.parametrize(
    ("monitors", "osds", "count", "verdict"),
    [
        ("a", [], None, "never heard of this OSD"),
        ("abc", [], None, "never heard of this OSD"),
        ("a", [], "50", "disk is older"),
        ("a", [{"uuid": "an-osd"}], None, "disk is older"),
        ("a", [], "100", None),
    ],
    ids=["made later", "founded anew", "forgotten", "not yet counted", "removed"],
)
def test_an_osd_gives_its_disk_up_only_to_monitors_that_remember_it(
    tmp_path, monkeypatch, monitors, osds, count, verdict, trust_disk
):
    keys = {"skyfacet/count/an-osd": count} if count else {}
    answers = {"osd dump": {"fsid": "same", "osds": osds}, "config-key dump": keys}
    admin = Mock(monitor_command=lambda prefix, **_: answers[prefix])
    monkeypatch.chdir(tmp_path)
    (tmp_path / "data").mkdir()
    for name, text in {"kv_backend": "", "ceph_fsid": "same", "fsid": "an-osd"}.items():
        (tmp_path / "data" / name).write_text(text)
    Disk.of_ceph(tmp_path).count_up(witnessed=100)
    launcher = OsdLauncher(CephSite(list(monitors), ["a", "b", "c"], 2), "a", admin)
    if not verdict:
        assert launcher._verdict(trust_disk) is Verdict.OLD
    elif trust_disk and osds:
        assert launcher._verdict(trust_disk) is Verdict.CURRENT
    else:
        with pytest.raises(SystemExit, match=verdict):
            launcher._verdict(trust_disk)


@pytest.mark.parametrize("has_counted", [False, True])
@pytest.mark.parametrize("monitors", ["a", "abc"])
def test_a_new_osd_that_loses_power_at_once_does_not_blame_the_monitors(
    tmp_path, monkeypatch, monitors, has_counted
):
    keys = {"skyfacet/count/removed": "100"}

    def monitor_command(prefix, key="", val=""):
        if prefix == "config-key set":
            keys[key] = val
            raise SystemExit  # the power fails after its first count
        found = {name: value for name, value in keys.items() if name.startswith(key)}
        return {"fsid": "same", "osds": []} if prefix == "osd dump" else found

    def make_osd(_admin, data, _site, identity="new"):
        data.mkdir()
        for name, text in {
            "kv_backend": "",
            "ceph_fsid": "same",
            "fsid": identity,
            "whoami": "0",
        }.items():
            (data / name).write_text(text)

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("skyfacet.site.ceph._make_osd", make_osd)
    for name in ("_fetch_key", "_await_own_name", "_take_place", "Admission", "signal"):
        monkeypatch.setattr(f"skyfacet.site.ceph.{name}", Mock())
    site, admin = CephSite(list(monitors), list("abc"), 2), Mock(monitor_command=monitor_command)
    make_osd(admin, tmp_path / "data", site, "removed")
    Disk.of_ceph(tmp_path).count_up(witnessed=100)
    launcher = OsdLauncher(site, "a", admin)
    launcher.prove_or_replace_disk(trust_disk=False)
    if has_counted:
        with pytest.raises(SystemExit):
            launcher.run()
    assert not OsdLauncher(site, "a", admin)._monitor_has_forgotten()


def test_an_osd_whose_logs_cannot_be_read_withdraws_those_of_its_last_start(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    site, admin = CephSite(["a"], ["a", "b", "c", "d"], 2, "2+2"), Mock()
    Admission(site, "a", admin, 7, Disk.of_ceph(tmp_path)).begin(is_held=True)
    admin.monitor_command.assert_called_with("config-key set", b"{}", key="skyfacet/logs/7")


def test_osds_that_were_all_copied_wait_until_an_operator_vouches_for_them(tmp_path):
    with Ceph(tmp_path) as ceph:
        refs = put_objects(ceph)
        for osd in ceph.osds:
            osd.kill()
            with osd.rolled_back():
                pass
        for osd in ceph.osds:
            osd.start()
        wait_until(lambda: all(osd.has_logged("or is a copy") for osd in ceph.osds))
        let_count(ceph.monitors[0])
        for osd in ceph.osds:
            osd.kill()
            assert not disk_of(osd).predecessors()
            osd.start("--trust-disk")
        assert_all_kept(ceph, refs)


@pytest.mark.parametrize("disk", ["snapshot", "empty, with --bootstrap"])
def test_an_old_monitor_cannot_help_a_lagging_one_to_forget(tmp_path, disk):
    with Ceph(tmp_path, monitors=3) as ceph:
        old, lagging, informed = ceph.monitors
        lagging.kill()
        with old.snapshot_restored():
            ceph.through_elections("config-key set", key="later", val="kept")
            let_count(old)
            informed.kill()
        if disk == "snapshot":
            old.start()
        else:
            old.wipe()
            old.start("--bootstrap")
        lagging.start()
        for _ in range(2):
            assert ceph.site.problems(ceph.keys) == ["Ceph's monitors have no quorum"]
        assert not has_daemon(old)
        informed.start()
        ceph.wait_until_whole()
        assert ceph.through_elections("config-key dump", key="later") == {"later": "kept"}
        wait_until(lambda: not disk_of(old).predecessors())


def test_a_monitors_snapshot_from_after_the_last_count_cannot_help_another_to_forget(tmp_path):
    with Ceph(tmp_path, monitors=3) as ceph:
        old, lagging, informed = ceph.monitors
        lagging.kill()
        with old.last_moments_lost():
            ceph.through_elections("config-key set", key="later", val="kept")
            informed.kill()
        old.start()
        lagging.start()
        with informed.started_slowly("ceph-mon"):
            wait_until(lambda: has_daemon(informed) and (has_daemon(old) or has_daemon(lagging)))
            for _ in range(3):
                assert ceph.site.problems(ceph.keys) == ["Ceph's monitors have no quorum"]
        ceph.wait_until_whole()
        assert ceph.through_elections("config-key dump", key="later") == {"later": "kept"}


def test_disks_from_before_there_were_records_still_start(tmp_path):
    with Ceph(tmp_path, monitors=3) as ceph:
        refs, servers = put_objects(ceph), ceph.monitors + ceph.osds
        for osd in ceph.osds:
            osd.stop()
        for key in ceph.admin.monitor_command("config-key dump", key="skyfacet/count/"):
            ceph.admin.monitor_command("config-key rm", key=key)
        for server in servers:
            server.kill()
            for file in server.directory.glob("data/launcher.*"):
                file.unlink()
        for server in servers:
            server.start()
        wait_until(lambda: all(map(has_daemon, servers)))
        assert_all_kept(ceph, refs)
        assert not any(server.has_logged("is old") for server in ceph.osds)


def test_a_monitor_that_is_replaced_may_have_another_address(tmp_path):
    with Ceph(tmp_path, monitors=3) as ceph:
        replaced, host = ceph.monitors[2], ceph.site.monitors[2]
        name, port = bucket_name(host), ceph.site.port
        earlier = f"{host.rpartition('.')[0]}.250:{port}"  # as if its name had meant that until now

        def address_in_map() -> str:
            [own] = (x for x in ceph.through_elections("mon dump")["mons"] if x["name"] == name)
            return own["public_addrs"]["addrvec"][0]["addr"]

        def is_moved() -> bool:
            """Ceph answers before it commits the change, and may then lose it in an election."""
            if address_in_map() == earlier:
                return True
            ceph.through_elections("mon set-addrs", name=name, addrs=f"[v2:{earlier}]")
            return False

        replaced.wipe()
        wait_until(lambda: "Only 2 of Ceph's monitors vote" in ceph.site.problems(ceph.keys))
        wait_until(is_moved)
        replaced.start()
        ceph.wait_until_whole()
        assert address_in_map() == f"{host}:{port}"


def test_an_osd_without_room_does_not_try_to_reserve_it(tmp_path):
    site = CephSite(["a"], ["a", "b", "c"], disk_gb=1e9)
    with pytest.raises(SystemExit, match="room for `disk_gb`"):
        _make_osd(None, tmp_path / "data", site)  # it must not get as far as the monitors
    assert not list(tmp_path.iterdir())
