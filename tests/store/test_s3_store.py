"""The S3 client leaves a gateway that fails, and a spoilt upload replaces nothing."""

import os
import ssl
import threading
import time
import uuid
from collections import Counter, deque
from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

import pytest
from obstore.exceptions import GenericError

from skyfacet.errors import UnavailableError
from skyfacet.state.backends import open_store
from skyfacet.store import Ref, Store, exists, read, s3, write
from skyfacet.store.s3 import S3Store
from tests.support.clusters import wait_for
from tests.support.servers import S3Service

OBJECTS = 20


@pytest.fixture
def cluster(tmp_path) -> Iterator[S3Service]:
    with S3Service(tmp_path, gateways=2) as cluster:
        yield cluster


def fill(store: Store) -> list[Ref]:
    return [write(store, f"objects/{uuid.uuid4()}", os.urandom(100_000)) for _ in range(OBJECTS)]


def check(store: Store, refs: list[Ref]) -> None:
    for ref in refs:
        read(store, ref)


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


def test_a_missing_bucket_or_a_wrong_key_is_not_a_lost_object(s3_service, monkeypatch):
    with pytest.raises(UnavailableError):
        S3Store("no-such-bucket", "", s3_service.endpoints, timeout=1, ca=s3_service.keys.ca).get(
            "ready"
        )
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(UnavailableError):
        S3Store("skyfacet", "", s3_service.endpoints, timeout=1, ca=s3_service.keys.ca).get("ready")


def test_a_slow_upload_in_parts_that_is_spoilt_on_its_way_replaces_nothing(s3_service, monkeypatch):
    monkeypatch.setattr(s3, "LARGEST_SINGLE_PUT", 0)
    sound, data, named = open_store(s3_service.url), os.urandom(s3.PART_BYTES + 100), []
    key, trust = uuid.uuid4().hex, ssl.create_default_context(cafile=s3_service.keys.ca)

    class SpoilingProxy(BaseHTTPRequestHandler):
        def forward(self):
            body = self.rfile.read(size := int(self.headers.get("Content-Length", 0)))
            if len(body) < size:  # the sender has given up, and the gateway would wait for more
                return
            if self.command == "POST" and key in self.path and not named:  # the upload begins
                named.append(write(sound, key, data))
            gateway = HTTPSConnection(
                s3_service.endpoints[0].removeprefix("https://"), context=trust
            )
            sent = bytes(len(body)) if self.command == "PUT" and key in self.path else body
            gateway.request(self.command, self.path, sent, dict(self.headers))
            with gateway.getresponse() as answer, suppress(ConnectionError):
                self.send_response(answer.status)
                for name in filter(answer.getheader, ("ETag", "x-amz-checksum-sha256")):
                    self.send_header(name, answer.getheader(name))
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
    s3_service, monkeypatch
):
    monkeypatch.setattr(s3, "LARGEST_SINGLE_PUT", 0)
    store, key, data, named = open_store(s3_service.url), uuid.uuid4().hex, os.urandom(100), []
    store.put(uuid.uuid4().hex, data)  # the first put also tries the server's conditions

    def zeros(*_):
        monkeypatch.undo()
        named.append(write(store, key, data))
        yield bytes(len(data))

    monkeypatch.setattr(s3, "_pieces", zeros)
    store.put(key, data)
    assert read(store, named[0]) == data


def test_an_upload_in_parts_that_changes_in_memory_is_not_completed(s3_service, monkeypatch):
    monkeypatch.setattr(s3, "LARGEST_SINGLE_PUT", 0)
    store = S3Store("skyfacet", "", s3_service.endpoints, ca=s3_service.keys.ca)
    key, memory, real = uuid.uuid4().hex, bytearray(s3.PART_BYTES + 1), s3._pieces
    store.put(uuid.uuid4().hex, b"first")

    def pieces(*args):
        memory[-1] = 1
        return real(*args)

    monkeypatch.setattr(s3, "_pieces", pieces)
    with pytest.raises(UnavailableError):
        store.put(key, memory)
    assert not exists(store, key)
    assert read(store, write(store, key, memory)) == memory


@pytest.mark.parametrize("in_parts", [False, True])
@pytest.mark.parametrize("server", ["ignores it", "says so"])
def test_a_server_that_takes_no_condition_is_only_read(s3_service, monkeypatch, in_parts, server):
    """There, a spoilt repeat whose writer died would have replaced the named object."""
    monkeypatch.setattr(s3, "LARGEST_SINGLE_PUT", 0 if in_parts else 100)
    sound, store = (
        S3Store("skyfacet", "", s3_service.endpoints, ca=s3_service.keys.ca) for _ in "ab"
    )
    named, real = write(sound, uuid.uuid4().hex, b"sound"), s3.Bucket.put
    plain = s3._connect("skyfacet", "", s3_service.endpoints[0], s3_service.keys.ca, 20, 1)

    def put(bucket, key, body, **options):
        if server == "says so":
            raise GenericError("501 Not Implemented: NotImplemented")
        real(plain, key, b"wrong")

    monkeypatch.setattr(s3.Bucket, "put", put)
    monkeypatch.setattr(s3, "holds", lambda *_: False)  # it looked before the first put ended
    with pytest.raises(UnavailableError, match="If-None-Match"):
        store.put(named.key, b"sound")
    assert read(store, named) == b"sound"


class StrictS3(BaseHTTPRequestHandler):
    """Uploads as S3 defines them. The server's `meddle(call)` may give an answer in their place."""

    def serve(self):
        body, url = self.rfile.read(int(self.headers.get("Content-Length", 0))), urlsplit(self.path)
        query, server = parse_qs(url.query, keep_blank_values=True), self.server
        names = {"PUT": "part", "POST": "complete", "DELETE": "abort"}
        call = names[self.command] if "uploadId" in query else "uploads" in query and "begin"
        call = call or self.command
        is_conditional, answer = "If-None-Match" in self.headers, (200, "<R><ETag>e</ETag></R>")
        if is_tested := "probes" not in url.path:
            server.calls.append((call, self.headers))
        if is_conditional and call not in ("complete", "PUT"):
            answer = 501, "<Error><Code>NotImplemented</Code></Error>"
        elif is_tested and (meddled := server.meddle(call)):
            answer = meddled
        elif call == "begin":
            server.parts[url.path], answer = {}, (200, "<R><UploadId>a/b+=</UploadId></R>")
        elif call == "part":
            server.parts.get(url.path, {})[int(query["partNumber"][0])] = body
        elif call == "abort":
            del server.parts[url.path]
        elif is_conditional and url.path in server.objects:
            answer = 412, "<Error><Code>PreconditionFailed</Code></Error>"
        elif call == "complete":
            server.objects[url.path] = [x for _, x in sorted(server.parts.pop(url.path).items())]
        elif call == "PUT":
            server.objects[url.path] = [body]
        elif call == "GET" and is_tested:
            answer = 404, "<Error><Code>NoSuchKey</Code></Error>"
        else:
            answer = 200, "<DeleteResult><Deleted><Key>k</Key></Deleted></DeleteResult>"
        with suppress(ConnectionError):
            self.send_response(answer[0])
            self.send_header("ETag", '"e"')
            self.send_header("Content-Length", str(len(answer[1])))
            self.end_headers()
            self.wfile.write(answer[1].encode())

    do_GET = do_PUT = do_POST = do_DELETE = serve


@pytest.fixture
def strict(monkeypatch):
    """A server, whose `store(timeout)` is a new client that uploads over 4 bytes in parts."""
    monkeypatch.setattr(s3, "LARGEST_SINGLE_PUT", 4)
    monkeypatch.setattr(s3, "PART_BYTES", 4)
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.setenv(name, "mock")
    with ThreadingHTTPServer(("127.0.0.1", 0), StrictS3) as server:
        server.parts, server.objects, server.calls, server.meddle = {}, {}, [], lambda call: None
        url = f"http://127.0.0.1:{server.server_port}"
        server.store = lambda timeout=20: S3Store("b", "p", [url], timeout)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


def test_an_upload_in_parts_has_no_header_that_s3_does_not_define(strict):
    strict.store().put("a", b"0", b"", b"123", b"456789", b"ab")
    assert strict.objects["/b/p/a"] == [b"0123", b"4567", b"89ab"]
    assert not strict.parts


@pytest.mark.parametrize(("failing", "status"), [("part", 500), ("complete", 200)])
def test_a_failed_upload_is_not_taken_for_stored(strict, failing, status):
    strict.meddle = {failing: (status, "<Error><Code>InternalError</Code></Error>")}.get
    with pytest.raises(UnavailableError):
        strict.store(timeout=1).put("a", b"0123456789")
    assert "/b/p/a" not in strict.objects
    assert failing == "complete" or not strict.parts


def test_a_part_that_is_told_to_slow_down_is_repeated_by_itself(strict):
    refusals = deque([None, None, None, (503, "<Error><Code>SlowDown</Code></Error>")] * 3)
    strict.meddle = lambda call: call == "part" and refusals and refusals.popleft()
    strict.store().put("a", data := os.urandom(80))
    assert b"".join(strict.objects["/b/p/a"]) == data
    calls = Counter(call for call, _ in strict.calls)
    assert (calls["begin"], calls["part"]) == (1, 20 + 3)


def test_objects_of_every_size_follow_the_same_settings(strict, monkeypatch):
    monkeypatch.setenv("AWS_SERVER_SIDE_ENCRYPTION", "aws:kms")
    monkeypatch.setenv("AWS_SSE_KMS_KEY_ID", "the-key")
    monkeypatch.setenv("AWS_PROFILE", "absent")
    for size in 3, 10:
        strict.store().put(f"a{size}", bytes(size))
    keys = {
        call: sent["x-amz-server-side-encryption-aws-kms-key-id"] for call, sent in strict.calls
    }
    assert keys["PUT"] == keys["begin"] == "the-key"


def test_an_upload_that_is_too_slow_for_a_working_gateway_is_given_longer(strict):
    strict.meddle = lambda call: time.sleep(1.5 * (call == "PUT"))
    store = strict.store(timeout=1)

    def is_stored():
        with suppress(UnavailableError):
            store.put(uuid.uuid4().hex, b"abc")
            return True
        return False

    wait_for(is_stored, "the timeout to grow", 60)
