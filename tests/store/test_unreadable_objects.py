"""One object that a remote store can never read is damage, and no outage."""

import os
import re
import threading
from contextlib import nullcontext, suppress
from functools import partial
from types import SimpleNamespace
from unittest import mock

import pytest
from obstore.exceptions import GenericError
from obstore.store import MemoryStore

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import DamagedError, SuspectObjectError, UnavailableError
from skyfacet.site.ceph_watch import read_around_bad_copies
from skyfacet.state.backends import open_store
from skyfacet.state.chunks.objects import Section, StoredChunk
from skyfacet.state.chunks.table import spare_key
from skyfacet.state.observations import Observations
from skyfacet.state.upkeep.probes import is_damaged
from skyfacet.store import Ref, find_damage, hedged, mend, read, s3, write
from skyfacet.store.ceph import CephStore, _decode, _shard, index_pool
from tests.faults.data import POINTING
from tests.support.ceph import Ceph
from tests.support.encoded_chunks import encoded, noise_chunk
from tests.support.servers import Server, wait_until


class BucketWithALostVolume:
    """It answers every read of the keys in `lost` with an error, and serves all the others."""

    def __init__(self):
        self._bucket, self.lost, self.is_down = MemoryStore(), set(), False

    def __getattr__(self, name):
        return getattr(self._bucket, name)

    def get(self, key, **options):
        if key in self.lost or self.is_down:
            raise GenericError("500 Internal Server Error: InternalError")
        try:
            return self._bucket.get(key, **options)
        except GenericError as error:  # in S3's words, since the range starts past the end
            raise GenericError("416 InvalidRange") from error

    def put(self, key, *data, **options):
        """An object that is written again goes to another volume."""
        self._bucket.put(key, *data, **options)
        self.lost.discard(key)


def test_a_lasting_error_in_one_object_on_s3_is_damage(monkeypatch):
    bucket = BucketWithALostVolume()
    monkeypatch.setattr(s3, "_connect", lambda *_: bucket)
    store = s3.S3Store("bucket", "", [], timeout=0.1)
    lost, sound = (write(store, key, b"data") for key in ("a/lost", "a/sound"))
    bucket.lost.add(lost.key)
    assert read(store, sound) == b"data"
    [problem] = find_damage(store, [lost, sound])
    assert lost.key in problem


def test_nothing_is_given_up_for_an_error_on_s3_which_may_be_a_server_that_is_away(monkeypatch):
    bucket = BucketWithALostVolume()
    monkeypatch.setattr(s3, "_connect", lambda *_: bucket)
    store = s3.S3Store("bucket", "", [], timeout=0.1)
    lost = write(store, "a/lost", b"data")
    bucket.lost.add(lost.key)
    with pytest.raises(SuspectObjectError, match=lost.key):
        read(store, lost)
    assert is_damaged(store, lost) is None
    assert len(list(find_damage(store, [lost], read_all=False))) == 1
    bucket.is_down = True
    with pytest.raises(UnavailableError, match="out of reach"):
        list(find_damage(store, [lost]))
    assert list(store.keys("")) == [lost.key]


def test_an_object_on_s3_is_named_although_its_error_comes_after_the_deadline(monkeypatch):
    bucket, ended = BucketWithALostVolume(), threading.Event()
    monkeypatch.setattr(s3, "_connect", lambda *_: bucket)
    direct = s3.S3Store("bucket", "", [], timeout=0.1)
    lost = write(direct, "a/lost", b"data")
    monkeypatch.setattr(s3, "_download", lambda *_: ended.wait())  # as SeaweedFS does for 13 s
    monkeypatch.setattr(hedged, "MIN_DEADLINE_SECONDS", 0.1)
    monkeypatch.setattr(hedged, "DEADLINE_FACTOR", 0)
    monkeypatch.setattr(hedged, "HEALTH_SECONDS", 60)
    try:
        [problem] = find_damage(hedged.HedgedStore(direct, direct.alternative()), [lost])
    finally:
        ended.set()
    assert lost.key in problem


def test_a_chunk_in_an_object_that_keeps_failing_on_s3_can_be_sent_again(monkeypatch):
    bucket = BucketWithALostVolume()
    monkeypatch.setattr(s3, "_connect", lambda *_: bucket)
    store = s3.S3Store("bucket", "", [], timeout=0.1)
    lost = write(store, "a/lost", b"data")
    chunk = StoredChunk(lost.key, 0, lost.checksum, [lost.size], [lost.checksum])
    bucket.lost.add(lost.key)
    chunk.repair(store, b"data")
    assert chunk.read(store, Section.COORDINATES, Section.COORDINATES) == [b"data"]
    assert not chunk.damage(store)


@pytest.mark.parametrize("part", [r"/table/0-", r"/table/\w+$"], ids=["page", "list"])
@pytest.mark.parametrize("has_spare", [True, False])
def test_a_table_that_keeps_failing_on_s3_is_mended_from_its_spare(monkeypatch, part, has_spare):
    bucket, catalog, data = BucketWithALostVolume(), MemoryCatalog(), encoded(noise_chunk(0))
    monkeypatch.setattr(s3, "_connect", lambda *_: bucket)
    store = s3.S3Store("bucket", "", [], timeout=0.1)
    observations = Observations(catalog, store)
    observations.open("obs", "ann", POINTING, "source")
    observations.accept("obs", 0, data)
    observations.seal("obs", 1)
    [key] = (key for key in store.keys("") if re.search(part, key))
    bucket.lost.add(key)
    if not has_spare:
        store.delete(spare_key(key))
    observations = Observations(catalog, store)
    # Its server may only be away, so nobody may be told that the table is beyond repair.
    with nullcontext() if has_spare else pytest.raises(SuspectObjectError):
        observations.accept("obs", 0, data)
        assert not list(observations.find_damage("obs", read_all=True))


@pytest.mark.xfail(
    strict=True, raises=SuspectObjectError, reason="journal/bugs/bad-sector-hangs-run.md"
)
def test_a_run_need_not_wait_for_an_object_that_is_gone_from_s3(monkeypatch):
    bucket = BucketWithALostVolume()
    monkeypatch.setattr(s3, "_connect", lambda *_: bucket)
    store = s3.S3Store("bucket", "", [], timeout=0.1)
    lost = write(store, "a/lost", b"data")
    bucket.lost.add(lost.key)
    with pytest.raises(DamagedError):
        read(store, lost)


def spoil(osd: Server, marker: bytes) -> None:
    """Flip a bit wherever a stopped OSD's disk holds these bytes."""
    with (osd.directory / "data/block").open("r+b", buffering=0) as file, suppress(OSError):
        at = 0
        while True:  # until there are no more data
            at = os.lseek(file.fileno(), at, os.SEEK_DATA)
            found = os.pread(file.fileno(), 2**24 + len(marker), at).find(marker)
            if found >= 0:
                os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), at + found)
                os.fsync(file.fileno())
            at += 2**24 if found < 0 else found + 1


def spoil_every_copy(ceph: Ceph, marker: bytes) -> None:
    for osd in ceph.osds:
        osd.stop()
        spoil(osd, marker)
    for osd in ceph.osds:
        osd.start()
    ceph.wait_until_whole()


@pytest.mark.parametrize(("redundancy", "osds"), [("3", 3), ("2+2", 4)])
def test_an_object_with_no_sound_copy_on_ceph_is_damage(tmp_path, redundancy, osds):
    with Ceph(tmp_path, osds, redundancy=redundancy) as ceph:
        store, block = open_store(ceph.url), os.urandom(2**16)
        data = block + bytes(2**16) + block * 6  # so the code's first parity holds it too
        lost, sound = write(store, "a/lost", data), write(store, "a/sound", os.urandom(2**19))
        spoil_every_copy(ceph, block[5000:5032])
        wait_until(lambda: is_damaged(store, lost))
        with pytest.raises(DamagedError, match=lost.key):
            read(store, lost)
        [problem] = find_damage(store, [lost, sound])
        assert lost.key in problem
        mend(store, lost, data)
        assert read(store, lost) == data
        store.delete(lost.key)
        assert list(store.keys("a/")) == [sound.key]


def test_one_bad_copy_is_passed_over_beside_an_object_with_no_sound_copy(tmp_path):
    with Ceph(tmp_path) as ceph:
        store, pool = open_store(ceph.url), ceph.site.pool
        index, by_group = ceph.admin.pool(index_pool(pool)), dict[str, tuple[Ref, bytes]]()
        while True:  # until two objects share a placement group
            second = write(store, f"a/{len(by_group)}", data := os.urandom(2**16))
            [stripe] = _decode(index.entry(_shard(second.key), second.key)).stripes(second.key)
            place = ceph.admin.monitor_command("osd map", pool=pool, object=stripe)
            first, lost = by_group.setdefault(place["pgid"], (second, data))
            if first != second:
                break
        for osd in ceph.osds:
            osd.stop()
            spoil(osd, lost[5000:5032])
            if ceph.number_of(osd) == place["up_primary"]:
                spoil(osd, data[5000:5032])
        for osd in ceph.osds:
            osd.start()
        ceph.wait_until_whole()
        wait_until(lambda: is_damaged(store, first))
        wait_until(lambda: is_damaged(store, second) is not None)
        assert read(store, second) == data and is_damaged(store, first)

        def affinities() -> list[float]:
            return [e["primary_affinity"] for e in ceph.admin.monitor_command("osd dump")["osds"]]

        assert sorted(affinities()) == [0, 1, 1]
        primary = ceph.admin.monitor_command("osd map", pool=pool, object=stripe)["acting_primary"]
        ask = partial(ceph.admin.osd, primary, "pg", pgid=place["pgid"])
        # The new primary tries every copy again, and until then has nothing to give up.
        wait_until(lambda: ask(cmd="list_unfound")["objects"])
        ask(cmd="mark_unfound_lost", mulcmd="delete")
        wait_until(lambda: affinities() == [1, 1, 1])
        wait_until(lambda: read(store, second) == data)


@pytest.mark.parametrize(("stripe", "loses_the_lead"), [("a%2f3#0.0", False), ("a%2f4#0.0", True)])
def test_a_read_of_the_unfound_object_itself_takes_the_lead_from_nobody(stripe, loses_the_lead):
    request = {
        "description": f"osd_op(client.4134.0:29 1.f 1:f0b720ce:::{stripe}:head [read 0~65536])",
        "type_data": {"flag_point": "waiting for clean to repair"},
    }
    group = {"pgid": "1.f", "acting_primary": 1, "state": "active+recovery_unfound"}
    admin = mock.Mock()
    admin.monitor_command.return_value = {"pgmap": {"unfound_objects": 1}}
    admin.manager_command.return_value = {"pg_stats": [group]}
    admin.osd.return_value = {"ops": [request], "objects": [{"oid": {"oid": "a/3#0.0"}}]}
    read_around_bad_copies(admin)
    demotion = mock.call("osd primary-affinity", id=1, weight=0.0)
    assert (demotion in admin.monitor_command.call_args_list) == loses_the_lead


def stop_watchers(ceph: Ceph) -> None:
    """Make it like a cluster that Skyfacet did not start."""
    for (_, role), server in ceph.servers.items():
        if role == "watch":
            server.kill()


def test_a_chunk_with_no_sound_copy_on_a_foreign_ceph_can_be_sent_again(tmp_path):
    with Ceph(tmp_path) as ceph:
        stop_watchers(ceph)
        store, data = open_store(ceph.url), os.urandom(2**16)
        lost = write(store, "a/lost", data)
        chunk = StoredChunk(lost.key, 0, lost.checksum, [lost.size], [lost.checksum])
        spoil_every_copy(ceph, data[5000:5032])
        wait_until(lambda: chunk.repair(store, data) is None)
        wait_until(lambda: chunk.read(store, Section.COORDINATES, Section.COORDINATES) == [data])


@pytest.mark.xfail(
    strict=True, raises=SuspectObjectError, reason="journal/bugs/bad-sector-hangs-run.md"
)
def test_a_run_need_not_wait_for_an_object_with_no_sound_copy_on_a_foreign_ceph(tmp_path):
    with Ceph(tmp_path) as ceph:
        stop_watchers(ceph)
        store, data = open_store(ceph.url), os.urandom(2**16)
        lost, verdicts = write(store, "a/lost", data), list[Exception]()
        spoil_every_copy(ceph, data[5000:5032])

        def has_a_verdict() -> bool:
            try:
                read(store, lost)
            except (DamagedError, SuspectObjectError) as error:
                verdicts.append(error)
            return bool(verdicts)

        wait_until(has_a_verdict)
    with pytest.raises(DamagedError):
        raise verdicts[0]


def test_an_object_whose_sound_copy_is_on_an_absent_osd_is_no_damage(tmp_path):
    with Ceph(tmp_path) as ceph:
        store, data = open_store(ceph.url), os.urandom(2**19)
        ref, (absent, *others) = write(store, "a/kept", data), ceph.osds
        for osd in ceph.osds:
            osd.stop()
        for osd in others:
            spoil(osd, data[5000:5032])
            osd.start()

        def has_been_tried() -> bool:
            assert is_damaged(store, ref) is None
            return any(osd.has_logged("bad crc32c") for osd in others)

        wait_until(has_been_tried)
        absent.start()
        wait_until(lambda: read(store, ref) == data)


@pytest.mark.parametrize("state", ["undersized+peered", "down", "stale+active+clean"])
def test_no_object_is_suspect_while_a_placement_group_is_out_of_service(state):
    groups = [{"state_name": "active+recovery_unfound+degraded"}]
    connection = SimpleNamespace(monitor_command=lambda _: {"pgmap": {"pgs_by_state": groups}})
    store = mock.Mock(_session=lambda: nullcontext(SimpleNamespace(connection=connection)))
    CephStore.require_working(store)
    groups.append({"state_name": state})  # although the probe falls in another, and succeeds
    with pytest.raises(UnavailableError):
        CephStore.require_working(store)
