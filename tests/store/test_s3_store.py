"""SeaweedFS's servers die and lose their disks, and no acknowledged object goes with them."""

import os
import shutil
import ssl
import subprocess
import threading
import uuid
from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from obstore.exceptions import GenericError

from skyfacet.errors import UnavailableError
from skyfacet.site.seaweed import _recover
from skyfacet.state.backends import open_store
from skyfacet.store import Ref, Store, exists, read, s3, write
from skyfacet.store.s3 import S3Store
from tests.support.servers import EtcdCluster, Seaweed, Server, wait_until

OBJECTS = 20


@pytest.fixture
def cluster(tmp_path) -> Iterator[Seaweed]:
    with EtcdCluster(tmp_path, 1) as etcd, Seaweed(tmp_path, gateways=2, etcd=etcd) as cluster:
        yield cluster


def fill(store: Store) -> list[Ref]:
    return [write(store, f"objects/{uuid.uuid4()}", os.urandom(100_000)) for _ in range(OBJECTS)]


def check(store: Store, refs: list[Ref]) -> None:
    for ref in refs:
        read(store, ref)


def empty_caches(cluster: Seaweed, store: Store) -> None:
    for gateway in cluster.gateways:
        gateway.kill()
        gateway.start()
    wait_until(lambda: store.get("ready"))


def syncs_while_filling(store: Store, server: Server) -> int:
    command = ["strace", "-f", "-e", "trace=fsync", f"-p{server.process.pid}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            if "attached" not in tracer.stderr.readline():
                pytest.skip("this user may not trace processes")
            fill(store)
        finally:
            tracer.terminate()
        return tracer.stderr.read().count("fsync(")


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_every_gateway_has_both_copies_synced(cluster):
    stores = [
        S3Store("skyfacet", "", [endpoint], ca=cluster.keys.ca) for endpoint in cluster.endpoints
    ]
    for store in stores:
        for volume in cluster.volumes:
            assert syncs_while_filling(store, volume) >= OBJECTS
    cluster.gateways[1].wipe()
    cluster.gateways[1].start()
    cluster.wait_until_whole()
    assert syncs_while_filling(stores[1], cluster.volumes[0]) >= OBJECTS


def test_a_paused_or_dead_gateway_is_left_for_another(cluster):
    store = S3Store("skyfacet", "", cluster.endpoints, timeout=3, ca=cluster.keys.ca)
    refs = fill(store)
    first, second = cluster.gateways
    with first.paused():
        refs += fill(store)
    second.kill()
    check(store, refs + fill(store))
    first.kill()
    with pytest.raises(UnavailableError):
        store.get(refs[0].key)


@pytest.mark.parametrize("disk", ["empty", "rolled back"])
def test_a_volume_server_is_replaced(cluster, disk):
    store = open_store(cluster.url)
    replaced, other = cluster.volumes
    refs = fill(store)
    with replaced.rolled_back():
        refs += fill(store)
    if disk == "empty":
        replaced.wipe()
    check(store, refs)
    wait_until(lambda: cluster.volume_servers_known() == 1)
    replaced.start()
    cluster.wait_until_whole()
    check(store, refs)
    cluster.administer("repair", cluster.filers[0], "--copies=2")
    refs += fill(store)
    other.wipe()
    empty_caches(cluster, store)
    check(store, refs)


def test_volumes_that_a_power_cut_left_empty_or_torn_do_not_stop_their_servers(cluster):
    store = open_store(cluster.url)
    refs = fill(store)
    for server in cluster.volumes:
        server.kill()
        for data in server.directory.glob("*.dat"):
            with data.open("ab") as file:
                file.write(b"\xf0" * 4096)
        (server.directory / "999.dat").touch()
    wait_until(lambda: cluster.volume_servers_known() == 0)
    for server in cluster.volumes:
        server.start()
    cluster.wait_until_whole()
    empty_caches(cluster, store)
    check(store, refs + fill(store))


def test_the_kernel_syncs_volumes_whatever_a_gateway_asks(cluster, tmp_path):
    (tmp_path / "trial").touch()
    if (
        not shutil.which("chattr")
        or subprocess.run(["chattr", "+S", tmp_path / "trial"]).returncode
    ):
        pytest.skip("this file system has no synchronous files")
    files = [data for server in cluster.volumes for data in server.directory.glob("*.dat")]
    listing = subprocess.check_output(["lsattr", *files], text=True).splitlines()
    assert files
    assert all("S" in line.split()[0] for line in listing)


def test_a_missing_bucket_or_a_wrong_key_is_not_a_lost_object(seaweed, monkeypatch):
    with pytest.raises(UnavailableError):
        S3Store("no-such-bucket", "", seaweed.endpoints, timeout=1, ca=seaweed.keys.ca).get("ready")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(UnavailableError):
        S3Store("skyfacet", "", seaweed.endpoints, timeout=1, ca=seaweed.keys.ca).get("ready")


def test_a_slow_upload_in_parts_that_is_spoilt_on_its_way_replaces_nothing(seaweed, monkeypatch):
    monkeypatch.setattr(s3, "LARGEST_SINGLE_PUT", 0)
    sound, data, named = open_store(seaweed.url), os.urandom(s3.PART_BYTES + 100), []
    key, trust = uuid.uuid4().hex, ssl.create_default_context(cafile=seaweed.keys.ca)

    class SpoilingProxy(BaseHTTPRequestHandler):
        def forward(self):
            body = self.rfile.read(size := int(self.headers.get("Content-Length", 0)))
            if len(body) < size:  # the sender has given up, and the gateway would wait for more
                return
            if self.command == "POST" and not named:  # the upload begins
                named.append(write(sound, key, data))
            gateway = HTTPSConnection(seaweed.endpoints[0].removeprefix("https://"), context=trust)
            sent = bytes(len(body)) if self.command == "PUT" else body
            gateway.request(self.command, self.path, sent, dict(self.headers))
            with gateway.getresponse() as answer, suppress(ConnectionError):
                self.send_response(answer.status)
                self.send_header("ETag", answer.getheader("ETag", ""))
                self.end_headers()
                self.wfile.write(answer.read())
            gateway.close()

        do_GET = do_PUT = do_POST = do_DELETE = forward

    with ThreadingHTTPServer(("127.0.0.1", 0), SpoilingProxy) as proxy:
        proxy.daemon_threads = False  # so that none outlasts the test
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with suppress(UnavailableError):
            S3Store("skyfacet", "", [f"http://127.0.0.1:{proxy.server_port}"]).put(key, data)
        proxy.shutdown()
    assert read(sound, named[0]) == data


def test_a_slow_upload_in_parts_that_is_spoilt_before_it_is_hashed_replaces_nothing(
    seaweed, monkeypatch
):
    monkeypatch.setattr(s3, "LARGEST_SINGLE_PUT", 0)
    store, key, data, named = open_store(seaweed.url), uuid.uuid4().hex, os.urandom(100), []

    def put_zeros(bucket, key, _, **options):
        monkeypatch.undo()
        named.append(write(store, key, data))
        bucket.put(key, iter([bytes(len(data))]), **options)

    monkeypatch.setattr(s3.Bucket, "put", put_zeros)
    store.put(key, data)
    assert read(store, named[0]) == data


def test_an_upload_in_parts_is_checked_on_a_server_that_takes_no_condition(seaweed, monkeypatch):
    monkeypatch.setattr(s3, "LARGEST_SINGLE_PUT", 0)
    store = S3Store("skyfacet", "", seaweed.endpoints, ca=seaweed.keys.ca)
    key, memory, real = uuid.uuid4().hex, bytearray(s3.PART_BYTES + 1), s3.Bucket.put

    def put(bucket, *args, **options):
        if bucket.client_options.get("default_headers"):
            raise GenericError("501 Not Implemented: NotImplemented")
        memory[-1] = 1
        return real(bucket, *args, **options)

    monkeypatch.setattr(s3.Bucket, "put", put)
    with pytest.raises(UnavailableError):
        store.put(key, memory)
    assert not exists(store, key)
    assert read(store, write(store, key, memory)) == memory


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_a_volume_whose_index_met_a_full_disk_is_copied_with_all_that_it_acknowledged(cluster):
    store, (full, lost) = open_store(cluster.url), cluster.volumes
    refs = fill(store)
    indices = [f"-P{index}" for index in full.directory.glob("*.idx")]
    command = ["strace", "-f", "--inject=pwrite64:error=ENOSPC", *indices, f"-p{full.process.pid}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            if "attached" not in tracer.stderr.readline():
                pytest.skip("this user may not trace processes")
            while not full.has_logged("no space left"):
                with suppress(UnavailableError):
                    refs.append(write(store, f"objects/{uuid.uuid4()}", os.urandom(100_000)))
        finally:
            tracer.terminate()
            tracer.communicate()
    for index in full.directory.glob("*.idx"):  # a real disk takes the start of an entry
        with index.open("ab") as file:
            file.write(bytes(5))
    wait_until(lambda: full.process.poll() is not None)
    assert lost.process.poll() is None
    lost.wipe()
    wait_until(lambda: cluster.volume_servers_known() == 0)
    for server in cluster.volumes:  # as `serve` does
        server.start()
    cluster.wait_until_whole()
    cluster.administer("repair", cluster.filers[0], "--copies=2")
    full.wipe()
    empty_caches(cluster, store)
    check(store, refs)


def test_a_volume_server_does_not_start_with_an_index_that_it_could_not_rebuild(seaweed, tmp_path):
    fill(open_store(seaweed.url))
    largest = max(seaweed.volumes[0].directory.glob("*.dat"), key=lambda file: file.stat().st_size)
    shutil.copy(largest, tmp_path)
    (index := tmp_path / f"{largest.stem}.idx").symlink_to("/dev/full")
    with pytest.raises(SystemExit, match="free some room"):
        _recover(tmp_path)
    index.unlink()
    _recover(tmp_path)
    assert index.stat().st_size
