"""SeaweedFS never gives out a volume's number or a needle's key twice, whatever disks are lost."""

import os
import uuid
from contextlib import ExitStack

import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.site import seaweed, seaweed_copies, seaweed_numbers
from skyfacet.state.backends import open_store
from skyfacet.state.identity import OldStoreError, open_cluster_store
from skyfacet.store import read, write
from tests.support.servers import Seaweed, Server, wait_until


def numbers(server: Server) -> set[int]:
    return {int(file.stem.rpartition("_")[2]) for file in server.directory.glob("*.dat")}


def grow(cluster: Seaweed, options: str) -> bool:
    with seaweed_copies.client(cluster.keys, 120) as http:
        return http.get(f"https://{cluster.masters}/vol/grow?count=1&{options}").is_success


@pytest.mark.parametrize("disk", ["empty", "rolled back"])
def test_a_master_makes_no_volume_until_it_knows_every_number(tmp_path, disk):
    with Seaweed(tmp_path, volumes=3) as cluster:
        store = open_store(cluster.url)
        ref = write(store, "early", b"early")
        away = min(cluster.volumes, key=lambda server: len(numbers(server)))
        others = [server for server in cluster.volumes if server is not away]
        with cluster.master.rolled_back():
            assert grow(cluster, f"replication=000&dataNode={away.arguments[3]}")
            away.kill()
        if disk == "empty":
            cluster.master.wipe()
        highest, before = max(numbers(away)), list(map(numbers, others))
        cluster.master.start()
        wait_until(lambda: len(seaweed._volume_servers(cluster.masters, cluster.keys.folder)) == 2)
        with seaweed_copies.client(cluster.keys, 120) as http:  # this needs a new volume
            assert http.put(
                f"https://{cluster.filers[0]}/new?collection=new", content=b"1"
            ).is_error
        group = seaweed._group(cluster.filers[0])
        spare = f"volume.grow -collection={group}_skyfacet"  # as a master does now and then
        seaweed._shell(cluster.masters, cluster.keys.folder, spare)
        assert list(map(numbers, others)) == before
        wait_until(lambda: read(store, ref))

        away.start()
        cluster.wait_until_whole()
        assert grow(cluster, "replication=001&collection=later")
        assert max(set().union(*map(numbers, cluster.volumes))) > highest


def test_a_master_counts_on_from_a_server_that_answered_but_has_not_joined(tmp_path):
    with Seaweed(tmp_path) as cluster:
        highest = max(numbers(cluster.volumes[0]))
        for server in cluster.volumes:
            server.kill()
        cluster.master.wipe()
        cluster.master.directory.with_suffix(".log").unlink()
        cluster.master.start()
        cluster.volumes[0].start()
        wait_until(lambda: cluster.master.has_logged(f"from ['{cluster.volumes[1].arguments[3]}']"))
        cluster.volumes[0].kill()
        cluster.volumes[1].wipe()
        cluster.volumes[1].start()
        wait_until(lambda: grow(cluster, "replication=000"))
        assert min(numbers(cluster.volumes[1])) > highest


def test_no_key_is_given_out_again_after_every_disk_is_rolled_back(tmp_path):
    """Or else to delete an object that the disks have lost would delete a new one."""
    with Seaweed(tmp_path) as cluster:
        store, servers = open_store(cluster.url), [cluster.master, *cluster.volumes]

        def fill() -> None:
            for _ in range(20):
                write(store, uuid.uuid4().hex, os.urandom(1000))

        with ExitStack() as stack:
            for server in servers:
                stack.enter_context(server.rolled_back())
            fill()
        for server in servers:
            server.start()
        cluster.wait_until_whole()
        wait_until(lambda: fill() is None)
        with seaweed_copies.client(cluster.keys, 60) as http:
            files = list(seaweed_copies.files(http, f"https://{cluster.filers[0]}", "/buckets"))
    keys = [chunk["fid"]["file_key"] for file in files for chunk in file.get("chunks") or []]
    assert len(set(keys)) == len(keys) > 40


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/seaweed-restored-folders-delete-new-data.md",
)
def test_a_node_refuses_volumes_that_are_all_older_than_their_names(tmp_path):
    with Seaweed(tmp_path) as cluster:
        store = open_cluster_store(cluster.url, MemoryCatalog())
        store.mark(lasting=True)
        with ExitStack() as stack:
            for server in cluster.volumes:
                stack.enter_context(server.rolled_back())
            write(store, "later", os.urandom(10_000))
            store.mark()
        wait_until(lambda: cluster.volume_servers_known() == 0)
        for server in cluster.volumes:
            server.start()
        cluster.wait_until_whole()
        wait_until(lambda: all(map(open_store(cluster.url).get, ["ready", "identity/founder"])))
        with pytest.raises(OldStoreError):
            store.check()


def test_a_half_written_snapshot_is_dropped_and_a_number_is_never_lowered(tmp_path):
    seaweed_numbers.count_on_from(7, tmp_path)
    [file] = tmp_path.glob("snapshot/*")
    written = file.read_bytes()
    (tmp_path / "snapshot/1_9.ss").write_bytes(written[:-5])
    seaweed_numbers.count_on_from(3, tmp_path)
    assert list(tmp_path.glob("snapshot/*")) == [file]
    assert file.read_bytes() == written
