"""What the Ceph backend does beyond the contract in test_store.py, against a real cluster."""

import errno
import itertools
import os
import subprocess
import sys
import threading
import time
import uuid
from collections import Counter
from subprocess import PIPE

import msgspec
import pytest

from skyfacet.errors import BadInputError, NotFoundError, UnavailableError
from skyfacet.site import ceph_keys
from skyfacet.state.backends import open_store
from skyfacet.store import Checksummed, ceph_placement, checksum
from skyfacet.store import ceph as backend
from skyfacet.store.ceph import STRIPE_BYTES
from skyfacet.store.ceph_placement import TABLE_ENTRY, TABLE_OBJECT, ObjectNameChooser, Osd, Table
from skyfacet.store.rados import Pool
from tests.support.ceph import Ceph, plain_store
from tests.support.servers import wait_until

ASKING_TWICE = """
import contextlib, sys
from skyfacet.store.ceph import connect
admin = connect([sys.argv[1]], "admin", sys.argv[2], 2)

def ask_until_answered():
    while True:
        with contextlib.suppress(OSError):
            for _ in range(500):
                assert "osds" in admin.monitor_command("osd dump")
            return admin.manager_command("osd df")["nodes"]

ask_until_answered()
input("answered\\n")
with contextlib.suppress(OSError):
    sys.exit(admin.manager_command("osd df"))
print("timed out", flush=True)
ask_until_answered()
"""

EXITING_SLOWLY = """
import ctypes, sys
libc = ctypes.CDLL(None)
libc.on_exit(libc.sleep, None)  # for as many seconds as the status, after the library's destructors
from skyfacet.store.ceph import connect
connect([sys.argv[1]], "admin", sys.argv[2], 20).osd(0, "version")
sys.exit(3)
"""


def stripes(ceph: Ceph, containing: str) -> list[str]:
    """The names in the data pool, as Ceph's own tool lists them."""
    settings = ceph.monitors[0].directory / "ceph.conf"
    names = subprocess.check_output(["rados", "-c", settings, "-p", "skyfacet", "ls"], text=True)
    return [name for name in names.split() if containing in name]


def published_table(ceph: Ceph) -> Table:
    value = ceph.admin.pool("skyfacet-index").entry(TABLE_OBJECT, TABLE_ENTRY)
    return msgspec.msgpack.decode(value, type=Table) if value else Table()


def test_ranges_cross_stripes_and_parts_and_a_delete_leaves_no_stripe(ceph):
    store, data = plain_store(ceph), os.urandom(17 * STRIPE_BYTES + 5)  # past Ceph's own limit
    cuts = [0, 7, STRIPE_BYTES, STRIPE_BYTES + 1, 3 * STRIPE_BYTES - 2, len(data)]
    for _ in range(2):  # as after a lost acknowledgement
        store.put("striped", *(memoryview(data)[a:b] for a, b in itertools.pairwise(cuts)))
    assert checksum(store.get("striped")) == checksum(data)
    for start, length in itertools.product([*cuts, len(data) + 9], (0, 3, 2 * STRIPE_BYTES + 1)):
        for route in (store, store.alternative()):
            assert checksum(route.get("striped", length, start)) == checksum(data[start:][:length])
    assert len(stripes(ceph, "/striped#")) == 18
    store.delete("striped")
    assert not stripes(ceph, "/striped#") and not list(store.keys(""))


@pytest.mark.parametrize("size", [10_000, STRIPE_BYTES + 1])
def test_an_object_that_is_put_twice_is_stored_once(ceph, monkeypatch, size):
    store, write, names = plain_store(ceph), Pool.write, []
    monkeypatch.setattr(Pool, "write", lambda *call: (names.append(call[1]), write(*call)))
    for _ in range(2):
        store.put(f"twice{size}", bytes(size))
    assert len(names) == 2  # since a large one is not even sent again
    assert len(stripes(ceph, f"/twice{size}#")) == -(-size // STRIPE_BYTES)
    assert store.get(f"twice{size}") == bytes(size)


def test_on_a_full_link_stripes_take_turns_and_are_not_sent_twice(ceph, monkeypatch):
    store, write, link, crowds = plain_store(ceph), Pool.write, threading.Lock(), [0]

    def write_slowly(pool, name, data):
        crowds.append(crowds[-1] + 1)
        with link:
            time.sleep(1)
            write(pool, name, data)
            crowds.append(crowds[-1] - 1)

    monkeypatch.setattr(Pool, "write", write_slowly)
    monkeypatch.setattr(backend, "BACKLOG_SECONDS", 0.4)
    store.put("slow", data := bytes(3 * STRIPE_BYTES))
    assert max(crowds) == 1
    with pytest.raises(UnavailableError, match="link"):
        store.alternative().put("slow", data)
    store.delete("slow")


def test_what_a_crashed_writer_left_is_absent_but_listed_and_can_be_deleted(ceph, monkeypatch):
    store, write = plain_store(ceph), Pool.write

    def write_and_crash(pool, name, data):
        write(pool, name, data)
        raise SystemExit

    monkeypatch.setattr(Pool, "write", write_and_crash)
    with pytest.raises(SystemExit):
        store.put("run/crashed", bytes(10_000))
    with pytest.raises(NotFoundError):
        store.get("run/crashed")
    assert list(store.keys("run/")) == ["run/crashed"] and stripes(ceph, "/crashed#")
    store.delete("run/crashed")
    assert not stripes(ceph, "/crashed#")


@pytest.mark.parametrize("deleter_crashes", [False, True])
def test_a_put_that_a_delete_overtakes_is_not_acknowledged(ceph, monkeypatch, deleter_crashes):
    store, write, discard = plain_store(ceph), Pool.write, backend._delete_superseded_uploads

    def write_and_be_deleted(pool, name, data):
        write(pool, name, data)
        with monkeypatch.context() as patch:
            patch.setattr(
                backend,
                "_delete_superseded_uploads",
                (lambda *_: None) if deleter_crashes else discard,
            )
            store.delete("overtaken")

    monkeypatch.setattr(Pool, "write", write_and_be_deleted)
    with pytest.raises(UnavailableError):
        store.put("overtaken", bytes(10_000))
    assert not list(store.keys("")) and not stripes(ceph, "/overtaken#")


def test_a_listing_is_whole_when_a_shard_has_more_than_a_page(ceph):
    index, entries = ceph.admin.pool("skyfacet-index"), {f"p/{i:04d}": b"" for i in range(2500)}
    index.update("paged", entries | {"o": b"", "q": b""})
    assert index.entries("paged", "p/") == entries


def test_stripes_go_where_the_writer_means_them_to(ceph, monkeypatch):
    """Ceph itself is asked where each name is."""
    wait_until(lambda: (groups := published_table(ceph).groups) and all(groups))
    monkeypatch.setattr(ceph_placement, "_is_local", ceph.site.osds[1].__eq__)
    for local_writes, primaries in ((True, {ceph.number_of(ceph.osds[1])}), (False, {0, 1, 2})):
        store = plain_store(ceph, prefix := uuid.uuid4().hex, local_writes=local_writes)
        for number in range(40):
            store.put(f"placed{number}", bytes(5000))
        places = (
            ceph.admin.monitor_command("osd map", pool="skyfacet", object=name)
            for name in stripes(ceph, prefix)
        )
        assert {place["acting_primary"] for place in places} == primaries


def test_every_read_comes_from_the_primary_copy(ceph, monkeypatch):
    """Any other aborts its OSD if it is damaged. The OSDs are asked what they have served."""
    wait_until(lambda: (groups := published_table(ceph).groups) and all(groups))
    monkeypatch.setattr(ceph_placement, "_is_local", ceph.site.osds[1].__eq__)
    store, size, count = plain_store(ceph, prefix := uuid.uuid4().hex), 100_000, 30
    for number in range(count):
        store.put(f"near{number}", bytes(size))
    for number in range(1000):  # a copy serves an object only once later writes show it is settled
        store.put(f"later{number}", bytes(5000))
    primaries = Counter(
        ceph.admin.monitor_command("osd map", pool="skyfacet", object=name)["acting_primary"]
        for name in stripes(ceph, f"{prefix}/near")
    )

    def served() -> Counter[int]:
        counts = {osd: ceph.admin.osd(osd, "perf dump")["osd"] for osd in range(3)}
        return Counter({osd: each["op_r_out_bytes"] for osd, each in counts.items()})

    for route in (store, store.alternative()):
        before = served()
        for number in range(count):
            route.get(f"near{number}")
        assert {osd: round(each / size) for osd, each in (served() - before).items()} == primaries


def test_a_remembered_index_entry_outlasts_neither_a_delete_nor_its_time(ceph, monkeypatch):
    reader, writer = plain_store(ceph, "remembered"), plain_store(ceph, "remembered")
    writer.put("object", b"rotten" * 1000)
    assert reader.get("object", 5, 1) == b"otten"
    writer.delete("object")
    with pytest.raises(NotFoundError):
        reader.get("object", 5, 1)
    monkeypatch.setattr(backend, "ENTRY_SECONDS", 0)
    for data in (b"rotten", b"mended"):
        writer.put("object", data * 1000)
        assert reader.get("object", 5, 1) == data[1:]


@pytest.mark.parametrize("others_are_answered", [False, True])
def test_a_session_is_replaced_once_it_is_silent_for_a_whole_timeout(
    ceph, monkeypatch, others_are_answered
):
    store = plain_store(ceph, timeout=17.0 + others_are_answered)  # for a session of its own
    store.put("kept", b"data")

    def time_out(*_):
        if others_are_answered:
            store.health()
        raise OSError(errno.ETIMEDOUT, "Connection timed out")

    with store._session() as before, monkeypatch.context() as patch:
        patch.setattr(Pool, "update", time_out)
        with pytest.raises(UnavailableError):
            store.put("lost", b"data")
    with store._session() as after:
        assert (after is before) == others_are_answered
    del before
    assert store.get("kept") == b"data"


def test_a_managers_late_answer_is_not_taken_for_that_of_a_later_question(ceph):
    manager = ceph.servers[ceph.site.monitors[0], "manager"]
    monitors, keyring = ceph.site.monitor_addresses, ceph_keys.admin_keyring(ceph.keys)
    command = [sys.executable, "-c", ASKING_TWICE, *monitors, keyring]
    with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, text=True) as asker:
        assert asker.stdout.readline() == "answered\n"
        with manager.paused():
            print(file=asker.stdin, flush=True)
            assert asker.stdout.readline() == "timed out\n"
        assert asker.wait() == 0
    ceph.wait_until_whole()


def test_cephs_threads_do_not_crash_a_process_that_is_slow_to_exit(ceph):
    monitors, keyring = ceph.site.monitor_addresses, ceph_keys.admin_keyring(ceph.keys)
    assert subprocess.call([sys.executable, "-c", EXITING_SLOWLY, *monitors, keyring]) == 3


def test_names_avoid_slow_machines_first_and_crowded_ones_next(monkeypatch):
    monkeypatch.setattr(ceph_placement, "_is_local", "0".__eq__)
    osds = {number: Osd(f"host{number}", str(number), number == 5) for number in range(6)}
    placement = ObjectNameChooser(Table(osds, [*map(list, itertools.permutations(osds, 3))]), True)

    def used(avoid=()) -> Counter[int]:
        drawn = itertools.count()
        names = [f"stem{placement.choose('stem', drawn, avoid)}" for _ in range(100)]
        return Counter(osd for name in names for osd in placement.osds_of(name))

    assert used()[0] == 100 and set(used()) == {0, 1, 2, 3, 4}
    assert set(used(avoid={0, 1, 2})) == {3, 4, 5}


def test_names_keep_off_a_starved_machine_unless_that_would_crowd_a_disk():
    osds = {number: Osd(f"host{number}", str(number), number == 5) for number in range(6)}
    placement = ObjectNameChooser(Table(osds, [*map(list, itertools.permutations(osds, 3))]), False)

    def used(*slow: str) -> set[int]:
        drawn = itertools.count()
        names = [f"stem{placement.choose('stem', drawn, slow=slow)}" for _ in range(100)]
        return {osd for name in names for osd in placement.osds_of(name)}

    assert used("0", "host1") == {2, 3, 4}
    assert used("0", "1", "2") == {0, 1, 2, 3, 4}


def test_a_wrong_key_or_pool_is_an_outage_and_never_a_missing_object(ceph, tmp_path):
    forged = tmp_path / "forged"
    forged.write_text(ceph_keys.section("client.skyfacet", ceph_keys.new_secret()))
    place, _, query = ceph.url.partition("?")
    for url in (f"{place}?keyring={forged}", f"{place}-other?{query}"):
        with pytest.raises(UnavailableError):
            open_store(url).get("object")
    for url in (place, f"{place}?keyring=/absent", f"ceph://host/pool?{query}", ceph.url + "&x=1"):
        with pytest.raises(BadInputError):
            open_store(url)


def test_monitors_may_be_given_by_name():
    assert backend.mon_host(["localhost:3300", "127.0.0.2:1"]) == "v2:127.0.0.1:3300,v2:127.0.0.2:1"


def test_the_nodes_key_cannot_administer_the_cluster(ceph):
    keyring = ceph_keys.node_keyring(ceph.keys)
    node = backend.connect(ceph.site.monitor_addresses, "skyfacet", keyring, 10)
    for command, arguments in (("auth ls", {}), ("osd down", {"ids": ["0"]})):
        with pytest.raises(PermissionError):
            node.monitor_command(command, **arguments)


@pytest.mark.parametrize(("is_quick", "count"), [(True, 2), (False, 5)])
def test_an_upload_has_longer_stripes_only_on_a_quick_link(ceph, monkeypatch, is_quick, count):
    monkeypatch.setattr(backend.TypicalRequestTime, "link_is_quick", is_quick)
    store, data = plain_store(ceph, name := uuid.uuid4().hex), os.urandom(4 * STRIPE_BYTES + 9)
    upload = Checksummed(data)
    upload.checksum = checksum(data)
    store.put("upload", upload)
    assert len(stripes(ceph, f"{name}/upload")) == count and store.get("upload") == data
    assert store.get("upload", 8, len(data) - 12) == data[-12:-4]
