"""A put to Ceph is acknowledged only once every copy has it."""

import os

import pytest

from skyfacet.errors import UnavailableError
from skyfacet.store.ceph import _decode, _shard
from skyfacet.store.rados import Pool
from tests.support.ceph import Ceph, plain_store
from tests.support.servers import wait_until


def holders(ceph: Ceph, stripe: str) -> list[int]:
    return ceph.admin.monitor_command("osd map", pool="skyfacet", object=stripe)["acting"]


def stop(ceph: Ceph, number: int) -> None:
    next(osd for osd in ceph.osds if ceph.number_of(osd) == number).stop()
    wait_until(lambda: "up" not in ceph.osd_states()[number])


def test_stripes_avoid_a_machine_that_is_away_or_leaves_during_the_put(tmp_path, monkeypatch):
    with Ceph(tmp_path, osds=4, rebuild_after_seconds=3600) as ceph:
        store, data, write = plain_store(ceph, "a"), os.urandom(9000), Pool.write

        def lose_a_holder_and_write(pool, name, data):
            monkeypatch.undo()
            stop(ceph, holders(ceph, name)[1])
            write(pool, name, data)

        monkeypatch.setattr(Pool, "write", lose_a_holder_and_write)
        for key in map(str, range(30)):
            store.put(key, data)
            entry = ceph.admin.pool("skyfacet-index").entry(_shard(f"a/{key}"), f"a/{key}")
            [stripe] = _decode(entry).stripes(f"a/{key}")
            assert len(holders(ceph, stripe)) == 3 and store.get(key) == data
        index = ceph.admin.monitor_command("osd pool get", pool="skyfacet-index", var="all")
        assert (index["size"], index["min_size"]) == (4, 3) and not ceph.site.advice(ceph.keys)


def test_without_a_spare_machine_writes_wait_and_reads_go_on(tmp_path):
    with Ceph(tmp_path) as ceph:
        store, objects = plain_store(ceph, timeout=3), {"inline": b"x", "striped": bytes(9000)}
        wait_until(lambda: store.put("earlier", bytes(9000)) is None)
        stop(ceph, ceph.number_of(ceph.osds[0]))
        wait_until(lambda: store.get("earlier") == bytes(9000) and list(store.keys("")))
        for key, data in objects.items():
            with pytest.raises(UnavailableError, match="Writes wait"):
                store.put(key, data)
        assert "add a machine" in ceph.site.advice(ceph.keys)[0]
        ceph.osds[0].start()
        wait_until(lambda: all(store.put(*each) is None for each in objects.items()))
        assert {key: store.get(key) for key in objects} == objects
