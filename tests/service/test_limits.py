import shutil
from contextlib import ExitStack

import pytest
from prometheus_client.parser import text_string_to_metric_families

from skyfacet.api.schemas import CHECKSUM_HEADER
from skyfacet.service.limits import MIB, Limits
from tests.support.servers import wait_until
from tests.support.service import NEW, running_service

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
