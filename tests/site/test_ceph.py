"""A Ceph cluster from the site's launchers keeps what it acknowledged, and mends itself."""

import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from types import SimpleNamespace

import psutil
import pytest

from skyfacet.errors import UnavailableError
from skyfacet.site import ceph_keys, ceph_watch
from skyfacet.site.ceph_site import bucket_name
from skyfacet.site.ceph_watch import outlier
from skyfacet.state.backends import open_store
from skyfacet.store import Ref, Store, find_damage, write
from skyfacet.store import ceph as backend
from skyfacet.store.ceph import CephStore, _shard
from tests.support.ceph import Ceph
from tests.support.servers import _is_running, wait_until

SERVING = """
import sys
from skyfacet.site.description import Server
Server("manager", sys.argv[1:]).keep_running()
input()
"""


@contextmanager
def writing(store: Store) -> Iterator[list[Ref]]:
    """Put objects until the block ends, and then check every one that was acknowledged."""
    acknowledged, done = [], threading.Event()

    def keep_writing(writer: int) -> None:
        while not done.wait(0.1):
            with suppress(UnavailableError):
                data = os.urandom((100, 20_000, 300_000)[writer])
                acknowledged.append(write(store, f"load/{os.urandom(8).hex()}", data))

    with ThreadPoolExecutor() as threads:
        writers = [threads.submit(keep_writing, writer) for writer in range(3)]
        try:
            wait_until(lambda: len(acknowledged) > 50)
            yield acknowledged
        finally:
            done.set()
    assert [writer.result() for writer in writers] == [None] * 3
    assert not list(find_damage(store, acknowledged))


def wait_for_more(acknowledged: list[Ref]) -> None:
    before = len(acknowledged)
    wait_until(lambda: len(acknowledged) > before + 50)


def is_whole_without(ceph: Ceph, lost: int) -> bool:
    """Whether every placement group is clean on the OSDs that remain, or complete on them all."""
    groups = ceph.admin.manager_command("pg dump", dumpcontents=["pgs_brief"])["pg_stats"]
    left = {number for number, states in ceph.osd_states().items() if "up" in states}
    at_rest = {"active", "undersized", "degraded"}  # the index has a fourth copy
    return all(
        lost not in group["acting"]
        and (
            "clean" in group["state"]
            or (set(group["acting"]) == left and set(group["state"].split("+")) <= at_rest)
        )
        for group in groups
    )


@pytest.mark.parametrize(("redundancy", "machines"), [("3", 5), ("2+2", 6)])
def test_machines_destroyed_in_turn_lose_nothing_and_rejoin_empty(tmp_path, redundancy, machines):
    """Three disks go in all, which is more than the objects could survive without rebuilding."""
    with Ceph(tmp_path, machines, redundancy=redundancy, rebuild_after_seconds=5) as ceph:
        store = open_store(ceph.url)
        with writing(store) as acknowledged:
            for osd in ceph.osds[:2]:
                number = ceph.number_of(osd)
                osd.wipe()
                wait_until(lambda: store.health().missing_copies)
                wait_for_more(acknowledged)
                wait_until(lambda: is_whole_without(ceph, number), 300)  # noqa: B023
            assert store.health().servers_down == 2
            ceph.osds[2].wipe()
            for osd in ceph.osds[:3]:
                osd.start()
            wait_until(lambda: not store.health().servers_down, 300)
        assert len(ceph.osd_states()) == machines
        wait_until(lambda: store.health().missing_copies == 0)


def test_empty_monitors_found_no_cluster_and_catch_up_with_a_quorum(tmp_path):
    with Ceph(tmp_path, monitors=3) as ceph, writing(open_store(ceph.url)) as acknowledged:
        for monitor in ceph.monitors:
            monitor.wipe()
            monitor.start()
            wait_until((monitor.directory / "data").exists)
            wait_until(lambda: not ceph.site.problems(ceph.keys))
            wait_for_more(acknowledged)
        for server in ceph.servers.values():
            server.kill()
        kept = tmp_path / "kept"
        ceph.monitors[0].directory.rename(kept)
        ceph.monitors[1].wipe()
        for monitor in ceph.monitors[:2]:
            monitor.start()
        time.sleep(8)
        assert ceph.site.problems(ceph.keys) == ["Ceph's monitors have no quorum"]
        ceph.monitors[0].wipe()
        kept.rename(ceph.monitors[0].directory)
        for server in ceph.servers.values():
            if server is not ceph.monitors[1]:
                server.start()
        ceph.wait_until_whole()
        wait_for_more(acknowledged)


def test_a_slow_machine_is_fenced_and_let_back_and_deadlines_hold(tmp_path):
    with Ceph(tmp_path, osds=4) as ceph, writing(open_store(ceph.url)) as acknowledged:
        slow, number = ceph.osds[0], ceph.number_of(ceph.osds[0])

        def is_fenced_after_a_stutter() -> bool:
            with slow.paused():  # too briefly for Ceph's own heartbeats to notice
                time.sleep(1.5)
            time.sleep(0.02)
            return "noup" in ceph.osd_states()[number]

        deadline = time.monotonic() + 120
        while not is_fenced_after_a_stutter():
            assert time.monotonic() < deadline
        wait_until(lambda: "up" not in ceph.osd_states()[number])
        ceph_watch.fence(ceph.admin, other := ceph.number_of(ceph.osds[1]))
        assert "noup" not in ceph.osd_states()[other]
        wait_for_more(acknowledged)
        wait_until(lambda: "up" in ceph.osd_states()[number])

        keyring = ceph_keys.node_keyring(ceph.keys)
        hasty = CephStore(
            ceph.site.monitor_addresses, "skyfacet", "", "skyfacet", keyring, timeout=2
        )
        hasty.put("object", bytes(10_000))
        with ExitStack() as stack:
            for osd in ceph.osds:
                stack.enter_context(osd.paused())
            for call in (hasty.put, hasty.get, hasty.delete, lambda _: list(hasty.keys(""))):
                with pytest.raises(UnavailableError, match="timed out"):
                    call("object")
        wait_for_more(acknowledged)


def test_a_client_with_one_request_hears_that_its_osd_is_down_before_the_deadline(tmp_path):
    with Ceph(tmp_path, osds=4) as ceph, ThreadPoolExecutor() as threads:
        keyring, monitors = ceph_keys.node_keyring(ceph.keys), ceph.site.monitor_addresses
        store = CephStore(monitors, "skyfacet", "", "skyfacet", keyring, timeout=9)
        store.put("key", b"x")
        place = ceph.admin.monitor_command("osd map", pool="skyfacet-index", object=_shard("key"))
        [silent] = (osd for osd in ceph.osds if ceph.number_of(osd) == place["acting_primary"])
        with silent.paused():
            put = threads.submit(store.put, "key", b"x")
            time.sleep(0.5)
            ceph.admin.monitor_command("osd down", ids=[str(place["acting_primary"])])
            put.result()


def test_a_full_pool_refuses_writes_still_reads_and_reuses_deleted_space(tmp_path):
    with Ceph(tmp_path, disk_gb=2) as ceph:
        store, data, refs = open_store(ceph.url), os.urandom(10_000_000), []
        with pytest.raises(UnavailableError, match="full"):
            while True:
                refs.append(write(store, f"filling/{len(refs)}", data))
                time.sleep(0.1)  # an OSD looks at its space once a second, and these are tiny
        with pytest.raises(UnavailableError, match="full"):
            open_store(ceph.url).put("small", b"x")
        assert len(refs) > 40 and not list(find_damage(store, refs))
        wait_until(lambda: store.health().free_bytes < 50e6)
        for key in list(store.keys("filling/")):
            store.delete(key)
        wait_until(lambda: store.put("after", data) is None, 30)
        assert store.health().servers_down == 0


def test_a_store_whose_monitors_are_away_cannot_be_overfilled(tmp_path, monkeypatch):
    with Ceph(tmp_path) as ceph:
        keyring, monitors = ceph_keys.node_keyring(ceph.keys), ceph.site.monitor_addresses
        monkeypatch.setattr(backend, "FRESH_SECONDS", 3600)

        def client(timeout: int) -> CephStore:  # those with the same timeout share a session
            return CephStore(monitors, "skyfacet", "", "skyfacet", keyring, timeout=timeout)

        trusting, cautious = client(3), client(4)  # the second has not yet asked about room
        wait_until(lambda: trusting.put("kept", bytes(10_000)) is None)
        wait_until(lambda: cautious.get("kept"))
        with trusting._session() as session:  # it knows every group, as after a while of writing
            known = session.maps.current()
            assert all(known.is_whole("skyfacet", str(number)) for number in range(10_000))
        limits = ceph.admin.osd(0, "config get", var="osd_failsafe_full_ratio")
        assert (1 - float(limits["osd_failsafe_full_ratio"])) * ceph.site.disk_gb >= 1
        with ceph.monitors[0].paused():
            with pytest.raises(UnavailableError, match="no quorum"):
                cautious.put("refused", bytes(10_000))
            for number in range(3):
                ceph.admin.osd(number, "injectfull", type="failsafe", count=-1)
            with pytest.raises(UnavailableError, match="timed out"):
                trusting.put("dropped", bytes(10_000))
            wait_until(lambda: cautious.get("kept") == bytes(10_000))
            wait_until(lambda: cautious.delete("kept") is None)


def test_status_takes_no_word_for_a_daemon_that_has_stopped_or_a_disk_that_is_gone(tmp_path):
    with Ceph(tmp_path, monitors=3) as ceph:
        manager = [server for (_, role), server in ceph.servers.items() if role == "manager"]
        for servers, complaint in ((ceph.osds, "OSDs are up"), (manager, "no fresh report")):
            with ExitStack() as stack:
                for server in servers:
                    stack.enter_context(server.paused())
                assert complaint in " ".join(ceph.site.problems(ceph.keys))
            ceph.wait_until_whole()
        ceph.monitors[2].kill()
        assert "monitors" in ceph.site.problems(ceph.keys)[0]
        for osd in ceph.osds:
            osd.kill()
        for osd in ceph.osds:
            osd.wipe()
            osd.start()
        wait_until(lambda: sum("up" in each for each in ceph.osd_states().values()) >= 3)
        wait_until(lambda: "160 of Ceph's placement" in " ".join(ceph.site.problems(ceph.keys)))


def test_a_manager_that_was_deposed_does_not_outlive_a_serve_that_is_killed(tmp_path):
    with Ceph(tmp_path) as ceph:
        manager = ceph.servers[ceph.site.monitors[0], "manager"]

        def active() -> int:
            found = ceph.admin.monitor_command("mgr dump")
            return found["available"] and found["active_gid"]

        seen = {False, active()}
        manager.kill()
        command = [sys.executable, "-c", SERVING, *map(str, manager.arguments)]
        with subprocess.Popen(command, stdin=subprocess.PIPE) as serve:
            wait_until(lambda: active() not in seen)
            seen.add(active())
            ceph.admin.monitor_command("mgr fail")
            wait_until(lambda: active() not in seen)
            family = psutil.Process(serve.pid).children(recursive=True)
            serve.kill()
        try:
            wait_until(lambda: not any(map(_is_running, family)), 30)
        finally:
            for each in filter(_is_running, family):
                each.kill()


def test_a_machine_that_is_catching_up_after_a_restart_is_not_fenced(monkeypatch):
    fenced, osds = [], [{"osd": number, "up": 1, "up_from": 1} for number in range(4)]
    answers = {"osd dump": {"osds": osds}, "osd tree": {"nodes": []}, "config-key dump": {}}
    admin = SimpleNamespace(monitor_command=lambda prefix, **_: answers[prefix])
    clock, prober = SimpleNamespace(now=0.0), ceph_watch.Prober(admin, "a", 0)
    monkeypatch.setattr(ceph_watch, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(ceph_watch, "fence", lambda _, number: fenced.append(clock.now))
    for clock.now in range(100):
        osds[3]["up_from"] = 1 if clock.now < 50 else 2
        monkeypatch.setattr(prober, "_measure", lambda: {1: 0.01, 2: 0.01, 3: clock.now >= 50})
        prober.round()
    assert fenced[0] == 50 + ceph_watch.CATCH_UP_SECONDS


def test_only_one_far_slower_peer_is_an_outlier():
    assert outlier({1: 0.01, 2: 0.02, 3: 0.9}) == 3
    assert outlier({1: 0.001, 2: 0.001, 3: 0.1}) is None  # it is quick enough
    assert outlier({1: 0.4, 2: 0.7, 3: 2.0}) is None  # all are busy
    assert outlier({1: 0.01, 2: 3.0, 3: 4.0}) is None  # the prober's own link is slow
    assert outlier({1: 0.01, 2: 3.0}) is None


class FakeMonitor:
    """Four machines with one OSD each, and the monitors' keys."""

    def __init__(self) -> None:
        self.keys: dict[str, str] = {}
        self.writes = 0

    def monitor_command(self, command: str, key: str = "", val: str = ""):
        self.writes += command == "config-key set"
        self.keys |= {key: val} if command == "config-key set" else {}
        hosts = [{"type": "host", "name": bucket_name(f"m{i}"), "children": [i]} for i in range(4)]
        return {
            "osd tree": {"nodes": hosts},
            "osd dump": {
                "osds": [{"osd": i, "up": 1, "up_from": 1, "state": []} for i in range(4)]
            },
            "config-key dump": {k: v for k, v in self.keys.items() if k.startswith(key)},
        }.get(command)


def test_probes_shrink_only_while_every_peer_is_slow(monkeypatch):
    def size_after(*seconds: float) -> int:
        monkeypatch.setattr(prober, "_measure", lambda: dict(enumerate(seconds)))
        for _ in range(10):
            prober.round()
        prober._probe(0)
        return sizes[-1]

    admin, sizes = FakeMonitor(), []
    admin.osd = lambda _, __, payload, **___: sizes.append(len(payload))
    prober = ceph_watch.Prober(admin, "m0", 1)
    assert size_after(0.01, 0.01, 0.5, 0.5) == ceph_watch.PROBE_BYTES
    assert size_after(0.5, 0.5, 0.5, 0.5) == ceph_watch.LEAST_PROBE_BYTES
    assert size_after(0.01, 0.01, 0.01, 0.01) == ceph_watch.PROBE_BYTES


@pytest.mark.parametrize(
    ("rate", "probe", "rounds"),
    [
        (1e6, 0.9, ceph_watch.SLOW_ROUNDS),
        (300e6, 0.9, ceph_watch.BUSY_SLOW_ROUNDS),
        (300e6, ceph_watch.STUCK_SECONDS, ceph_watch.SLOW_ROUNDS),
    ],
)
def test_a_machine_whose_link_is_full_must_be_slow_for_much_longer(
    monkeypatch, rate, probe, rounds
):
    admin, fenced, now = FakeMonitor(), [], 0.0
    monkeypatch.setattr(ceph_watch, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(ceph_watch, "_bytes_carried", lambda: rate * now)
    monkeypatch.setattr(ceph_watch, "fence", lambda _, number: fenced.append(number))
    prober, traffic = ceph_watch.Prober(admin, "m0", 1), ceph_watch.Traffic(admin, "m3")
    seconds = dict.fromkeys(range(4), 0.01)
    monkeypatch.setattr(prober, "_measure", lambda: seconds)
    for _ in range(ceph_watch.CATCH_UP_SECONDS + 1):
        now += 1
        traffic.report()
        prober.round()
    seconds[3], since = probe, now
    while not fenced and now < 100:
        now += 1
        traffic.report()
        prober.round()
    assert (fenced, now - since, admin.writes) == ([3], rounds, 1)
