import shutil
import socket
import time
from contextlib import ExitStack
from urllib.parse import urlsplit

import pytest
from prometheus_client.parser import text_string_to_metric_families

from skyfacet.api.schemas import CHECKSUM_HEADER
from skyfacet.service.limits import MIB, Limits
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.store import checksum
from tests.support.servers import wait_until
from tests.support.service import NEW, SIMULATION, TOKEN, running_service

ANY_CHECKSUM = f"{CHECKSUM_HEADER}: {'0' * 32}"


def stall_upload(service, size):
    """The service asks for the body only once it has made room for it."""
    headers = f"Content-Length: {size}", ANY_CHECKSUM, "Expect: 100-continue"
    peer = service.begin_request("PUT /observations/obs/chunks/1", *headers)
    assert peer.recv(100).split()[1] == b"100"
    return peer


def uploads_that_have_ended(service):
    """A request is counted only after it has given back its room."""
    return sum(
        sample.value
        for family in text_string_to_metric_families(service.http.get("/metrics").text)
        for sample in family.samples
        if sample.name == "skyfacet_api_requests_total" and "/chunks/" in sample.labels["route"]
    )


def test_uploads_beyond_the_budget_are_told_to_retry_and_other_calls_go_on(tmp_path):
    limits = Limits(upload_bytes=64 * MIB, wait_seconds=0.5, stall_seconds=600)
    with running_service(tmp_path, limits) as service:
        observation = service.client.open("obs", NEW)
        with ExitStack() as stalled:
            for _ in range(64):  # more than there are threads for ordinary calls
                stalled.enter_context(stall_upload(service, MIB))
            refusal = service.put_chunk("obs", 0)
            assert (refusal.status_code, refusal.headers["Retry-After"]) == (429, "1")
            assert service.client.observation("obs") == observation
            assert service.client.received("obs") == []
        wait_until(lambda: uploads_that_have_ended(service) == 65)
        assert service.put_chunk("obs", 0).status_code == 204
        assert service.client.received("obs") == [0]


def test_a_stalled_sender_loses_its_room(tmp_path):
    limits = Limits(upload_bytes=MIB, wait_seconds=50, stall_seconds=1)
    with running_service(tmp_path, limits) as service:
        service.client.open("obs", NEW)
        with stall_upload(service, MIB) as peer:
            assert service.put_chunk("obs", 0).status_code == 204
            assert peer.recv(100).split()[1] == b"408"


@pytest.mark.parametrize(
    ("limits", "status"),
    [
        (Limits(download_bytes=MIB, wait_seconds=0.2, stall_seconds=600), 429),
        (Limits(download_bytes=MIB, wait_seconds=50, stall_seconds=2), 200),
    ],
)
def test_a_stalled_reader_holds_room_for_a_while_only(tmp_path, limits, status):
    with running_service(tmp_path, limits) as service:
        service.add_large_chunk("obs")
        with service.begin_request("GET /observations/obs/chunks/0") as peer:
            assert peer.recv(100).split()[1] == b"200"
            assert service.http.get("/observations/obs/chunks/0").status_code == status


def test_a_chunk_that_the_store_cannot_keep_is_not_acknowledged(service, tmp_path):
    service.client.open("obs", NEW)
    shutil.rmtree(tmp_path / "store")
    (tmp_path / "store").touch()
    refusal = service.put_chunk("obs", 0)
    assert refusal.status_code == 503
    assert int(refusal.headers["Retry-After"]) >= 1
    assert service.client.received("obs") == []


@pytest.mark.parametrize("first", [0, 1000, None])
def test_a_body_arrives_whole_however_it_is_cut_and_so_does_the_request_behind_it(service, first):
    """With `first` bytes of the body in the same packet as the head, or all."""
    service.client.open("obs", NEW)
    bodies = [b"".join(encode_chunk(SIMULATION.chunk(index))) for index in range(2)]
    heads = [
        f"PUT /observations/obs/chunks/{index} HTTP/1.1\r\nHost: test\r\nContent-Length: "
        f"{len(body)}\r\nAuthorization: Bearer {TOKEN}\r\n"
        f"{CHECKSUM_HEADER}: {checksum(body)}\r\n\r\n"
        for index, body in enumerate(bodies)
    ]
    both = b"".join(head.encode() + body for head, body in zip(heads, bodies, strict=True))
    cut, answers = len(both) if first is None else len(heads[0]) + first, b""
    with socket.create_connection(("127.0.0.1", urlsplit(service.url).port), timeout=60) as peer:
        for piece in (both[:cut], both[cut : cut + 77], both[cut + 77 :]):
            peer.sendall(piece)
            time.sleep(0.2)  # usually long enough for the route to have begun
        while answers.count(b"\r\n\r\n") < 2 and (more := peer.recv(1000)):
            answers += more
    assert answers.count(b"HTTP/1.1 204") == 2
    service.client.seal(service.client.observation("obs"), 2)
    assert [service.http.get(f"/observations/obs/chunks/{i}").content for i in (0, 1)] == bodies
