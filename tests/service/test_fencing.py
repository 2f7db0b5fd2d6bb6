"""No request takes effect after its sender has gone on, or has lost the right to make it."""

import ctypes
import json
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from types import SimpleNamespace
from urllib.parse import urlsplit

import httpx
import pytest

from skyfacet.api.commands import FENCE_HEADER, FENCES_PATH
from skyfacet.api.schemas import CHECKSUM_HEADER
from skyfacet.api.user_schemas import UserSettings
from skyfacet.client import Client
from skyfacet.errors import ConflictError, ForbiddenError, UnauthorisedError, UnavailableError
from skyfacet.service import connections, fencing
from skyfacet.service.app import create_app
from skyfacet.service.server import serving
from skyfacet.state.chunk_format import encode_chunk
from skyfacet.store import checksum
from tests.support.service import NEW, SIMULATION, SMALL, TOKEN

SECONDS = 60


class FreezingCatalog:
    """A catalog that stops once, just before it commits or reads a key with this prefix."""

    def __init__(self, catalog, prefix, reading):
        self._catalog, self._prefix, self._reading = catalog, prefix, reading
        self.frozen, self.woken = threading.Event(), threading.Event()

    def __getattr__(self, name):
        return getattr(self._catalog, name)

    def get(self, key):
        self._freeze([key] if self._reading else [])
        return self._catalog.get(key)

    def commit(self, expect, put, delete=()):
        self._freeze([*put, *delete])
        return self._catalog.commit(expect, put, delete)

    def _freeze(self, keys):
        if any(key.startswith(self._prefix) for key in keys) and not self.frozen.is_set():
            self.frozen.set()
            assert self.woken.wait(SECONDS)


@contextmanager
def freezing_node(service, prefix, reading=False):
    """Yield a second node and its `frozen` event. On leaving, it wakes and ends that request."""
    catalog, ended = FreezingCatalog(service.catalog, prefix, reading), threading.Event()
    app = create_app(catalog, service.store, TOKEN)

    async def watched(scope, receive, send):
        await app(scope, receive, send)
        if catalog.woken.is_set():
            ended.set()

    with serving(watched) as url:
        try:
            yield replace(service, url=url), catalog.frozen
        finally:
            catalog.woken.set()
        assert ended.wait(SECONDS)


class LosingWire(httpx.HTTPTransport):
    """A network that holds back the first request to a path, and never tells of its close."""

    def __init__(self, ending, error=None):
        super().__init__()
        self._ending, self._held = ending, None
        self._error = error or httpx.ReadTimeout("held back")

    def handle_request(self, request):
        if self._held is None and request.method != "GET" and self._ending in request.url.path:
            self._held = request
            raise self._error
        return super().handle_request(request)

    def deliver(self):
        with httpx.HTTPTransport() as transport:
            return transport.handle_request(self._held).status_code


def send(node, line, body=b"", *headers):
    headers = f"Content-Length: {len(body)}", "Content-Type: application/json", *headers
    peer = node.begin_request(line, *headers)
    peer.sendall(body)
    return peer


@pytest.fixture
def run(service):
    service.add_node()
    service.simulate()
    return service.client.invert("obs", SIMULATION.image).id


STREAMED = json.dumps(
    {"owner": "a", "recipe": {"preset": "standin", "seed": 1, "options": SMALL}}
).encode()


@pytest.mark.parametrize(
    ("line", "body", "prefix"),
    [
        ("POST /runs/{run}/pause", b"", "runs/"),
        ("POST /runs/{run}/cancel", b"", "runs/"),
        ("PUT /users/bob", b"{}", "users/"),
        ("PATCH /users/ann", b'{"admin": true}', "users/"),
        ("DELETE /users/ann", b"", "users/"),
        ("PUT /nodes/node0/drain?force=true", b"", "drains/"),
        ("PUT /observations/new", NEW.model_dump_json().encode(), "observations/"),
        ("PUT /observations/new/streamed", STREAMED, "observations/"),
        ("DELETE /observations/open", b"", "observations/"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_node_that_froze_just_before_its_commit_does_nothing(service, run, line, body, prefix):
    """The sender speaks plain HTTP, and its later command is refused and about another thing."""
    service.user("ann"), service.client.open("open", NEW)
    before = service.contents()
    with freezing_node(service, prefix) as (node, frozen):
        with send(node, line.format(run=run), body):
            assert frozen.wait(SECONDS)
        assert service.http.delete("/runs/unknown").status_code == 404
    assert service.contents() == before


def test_a_command_is_dropped_if_its_sender_left_before_it_began(service, run):
    ann = service.user("ann", admin=True).connection.locate().token
    with (
        freezing_node(service, "users/", reading=True) as (node, frozen),
        node.begin_request(f"POST /runs/{run}/pause", token=ann),
    ):
        assert frozen.wait(SECONDS)
    assert not service.client.status(run).paused


def test_a_refused_deletion_that_arrives_late_on_an_open_connection_does_nothing(service, run):
    wire = LosingWire(f"/runs/{run}")
    with Client(service.url, TOKEN, transport=wire) as client, pytest.raises(ConflictError):
        client.delete_run(run)
    service.catalog.commit({}, {}, [f"queue/{run}"])  # it ends, but not by the user's command
    record = json.loads(service.catalog.get(f"runs/{run}").value) | {"state": "failed"}
    service.catalog.commit({}, {f"runs/{run}": json.dumps(record).encode()})
    assert wire.deliver() == 412
    assert service.client.status(run).state == "failed"


@pytest.mark.parametrize("later", ["a command of another process", "a read of the same client"])
def test_a_command_that_was_given_up_cannot_follow(service, run, later):
    wire = LosingWire("/pause")
    with Client(service.url, TOKEN, patience=0, transport=wire) as client:
        with pytest.raises(UnavailableError):
            client.pause(run)
        assert not (client.status if "read" in later else service.client.resume)(run).paused
    assert wire.deliver() == 412
    assert not service.client.status(run).paused


NO_NODE_CAN_TELL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/refused-delete-happens-later.md"
)


@NO_NODE_CAN_TELL
def test_a_command_without_a_fence_that_a_proxy_delivers_late_cannot_follow(service, run):
    wire, headers = LosingWire("/pause"), service.http.headers
    with httpx.Client(transport=wire, headers=headers) as plain, pytest.raises(httpx.ReadTimeout):
        plain.post(f"{service.url}/runs/{run}/pause")
    service.http.post(f"/runs/{run}/resume").raise_for_status()
    wire.deliver()
    assert not service.client.status(run).paused


@NO_NODE_CAN_TELL
def test_a_killed_clients_command_that_a_proxy_delivers_late_cannot_follow_a_read(service, run):
    wire = LosingWire("/pause", KeyboardInterrupt())
    with Client(service.url, TOKEN, transport=wire) as killed:  # so it does nothing more until then
        with pytest.raises(KeyboardInterrupt):
            killed.pause(run)
        seen = service.client.status(run).paused
        wire.deliver()
        assert service.client.status(run).paused == seen


@pytest.mark.parametrize("header", ["Via", "Forwarded", "X-Forwarded-For", "X-Real-IP"])
def test_a_proxy_that_shows_itself_cannot_deliver_a_command_late(service, run, header):
    wire, headers = LosingWire("/pause"), {**service.http.headers, header: "a-proxy"}
    with httpx.Client(base_url=service.url, transport=wire, headers=headers) as plain:
        with pytest.raises(httpx.ReadTimeout):
            plain.post(f"/runs/{run}/pause")
        service.http.post(f"/runs/{run}/resume").raise_for_status()
        assert wire.deliver() == 412
        assert not plain.get(f"/runs/{run}").json()["paused"]
        fence = plain.post(f"/runs/{run}/pause").headers[FENCE_HEADER]
        assert plain.post(f"/runs/{run}/pause", headers={FENCE_HEADER: fence}).json()["paused"]


def test_a_client_that_is_interrupted_fences_its_command_off_as_it_closes(service, run):
    wire = LosingWire("/pause", KeyboardInterrupt())
    with pytest.raises(KeyboardInterrupt), Client(service.url, TOKEN, transport=wire) as client:
        client.pause(run)
    assert wire.deliver() == 412


def test_the_command_of_a_killed_process_cannot_follow_anothers_read(service, run):
    with freezing_node(service, "runs/") as (node, frozen):
        with send(node, f"POST /runs/{run}/pause"):
            assert frozen.wait(SECONDS)
        service.client.status(run)
    assert not service.client.status(run).paused


def test_a_command_that_outlived_one_read_cannot_follow_the_next(service, run):
    """Its sender still waits at the first read, and has gone by the second."""
    reads, commit = [], service.catalog.commit

    def commit_after_a_read(expect, put, delete=()):
        if f"runs/{run}" in put:
            if reads:
                peer.close()
            reads.append(service.client.status(run).paused)
        return commit(expect, put, delete)

    with freezing_node(service, "runs/") as (node, frozen):
        service.catalog.commit = commit_after_a_read
        peer = send(node, f"POST /runs/{run}/pause")
        assert frozen.wait(SECONDS)
    assert reads == [False, False] and not service.client.status(run).paused


@pytest.mark.parametrize("other", ["GET /runs/{}", "DELETE /runs/unknown", "POST /fences?path=/a"])
def test_requests_give_way_to_a_command_that_they_have_held_up(service, run, monkeypatch, other):
    """Another begins just before each try of the commit, and is quicker unless it waits."""
    commit, may_commit, committed = (
        service.catalog.commit,
        threading.Semaphore(0),
        threading.Event(),
    )

    def give_way(seconds):
        may_commit.release()
        assert committed.wait(SECONDS)

    def commit_after_a_read(expect, put, delete=()):
        if f"runs/{run}" not in put:
            return commit(expect, put, delete)
        reads.append(threads.submit(service.http.request, *other.format(run).split()))
        reads[-1].add_done_callback(lambda _: may_commit.release())
        assert may_commit.acquire(timeout=SECONDS) and len(reads) < 3
        if version := commit(expect, put, delete):
            committed.set()
        return version

    monkeypatch.setattr(fencing, "time", SimpleNamespace(sleep=give_way))
    with ThreadPoolExecutor(2) as threads:
        reads, service.catalog.commit = [], commit_after_a_read
        answer = service.http.post(f"/runs/{run}/pause", timeout=SECONDS)
    assert answer.json()["paused"]


def refuse_commits(service, monkeypatch):
    def refuse(*change):
        raise UnavailableError("The disk is full.")

    monkeypatch.setattr(service.catalog, "commit", refuse)


def test_reads_need_no_write_once_the_users_commands_have_ended(service, run, monkeypatch):
    service.client.pause(run)
    assert service.http.delete(f"/runs/{run}").status_code == 409
    for _ in range(2):
        with monkeypatch.context() as patch:
            refuse_commits(service, patch)
            assert service.http.get(f"/runs/{run}").json()["paused"]
            assert service.http.post(f"/runs/{run}/resume").status_code == 503
            assert service.http.get(f"/runs/{run}").json()["paused"]
        service.http.post(FENCES_PATH, params={"path": f"/runs/{run}"}).raise_for_status()


def test_no_read_is_answered_that_cannot_fence_a_command_off(service, run, monkeypatch):
    ann = service.user("ann")
    with freezing_node(service, "runs/") as (node, frozen), monkeypatch.context() as patch:
        with send(node, f"POST /runs/{run}/pause"):
            assert frozen.wait(SECONDS)
        refuse_commits(service, patch)
        assert service.http.get(f"/runs/{run}").status_code == 503
        assert not ann.status(run).paused


def from_afar(node, line, token, version="1.1"):
    """Send a request from an address that is not the node's own, and return the socket."""
    address = "127.0.0.1", urlsplit(node.url).port
    peer = socket.create_connection(address, SECONDS, source_address=("127.0.0.2", 0))
    head = f"{line} HTTP/{version}\r\nHost: test\r\nAuthorization: Bearer {token}\r\n\r\n"
    peer.sendall(head.encode())
    return peer


def fall_silent(peer):
    """Drop every packet to a socket, as a partition or a power cut does."""
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    so_attach_filter, program = 26, struct.pack("HP", 1, ctypes.addressof(drop_all))
    peer.setsockopt(socket.SOL_SOCKET, so_attach_filter, program)


@pytest.mark.parametrize("later", ["GET /runs/{}", "POST /runs/{}/resume", "DELETE /runs/unknown"])
@pytest.mark.parametrize("reading", [False, True], ids=["about to commit", "not yet begun"])
def test_a_plain_command_whose_close_was_lost_cannot_follow(
    service, run, monkeypatch, later, reading
):
    ann = service.user("ann", admin=True).connection.locate().token
    with (
        ExitStack() as stack,
        freezing_node(service, "users/" if reading else "runs/", reading) as (node, frozen),
    ):
        peer = stack.enter_context(from_afar(node, f"POST /runs/{run}/pause", ann))
        assert frozen.wait(SECONDS)
        fall_silent(peer)
        monkeypatch.setattr(connections, "PROBE_SECONDS", 0.2)
        service.http.request(*later.format(run).split(), headers={"Authorization": f"Bearer {ann}"})
    assert not service.client.status(run).paused


def hold_up(service, run, monkeypatch, reads):
    """Let so many reads each come just before a commit, and return a list of those to come."""
    commit, left = service.catalog.commit, list(range(reads))

    def commit_after_a_read(expect, put, delete=()):
        if f"runs/{run}" in put and left:
            left.pop()
            service.client.status(run)
        return commit(expect, put, delete)

    monkeypatch.setattr(fencing, "MAX_YIELD_SECONDS", 0.001)
    monkeypatch.setattr(service.catalog, "commit", commit_after_a_read)
    return left


@pytest.mark.parametrize("reads", [0, 8, 9, 24, 30])
def test_a_sender_who_waits_gets_a_whole_answer_however_often_it_is_probed(
    service, run, monkeypatch, reads
):
    left = hold_up(service, run, monkeypatch, reads)
    transport = httpx.HTTPTransport(local_address="127.0.0.2")
    with httpx.Client(transport=transport, headers=service.http.headers, timeout=SECONDS) as plain:
        for verb in ("pause", "resume"):
            assert plain.post(f"{service.url}/runs/{run}/{verb}").json()["paused"] == (
                verb == "pause"
            )
    assert not left


@pytest.mark.parametrize(("reads", "status"), [(8, b"200"), (9, b"503")])
def test_http_1_0_gets_no_interim_response(service, run, monkeypatch, reads, status):
    hold_up(service, run, monkeypatch, reads)
    with from_afar(service, f"POST /runs/{run}/pause", TOKEN, "1.0") as peer:
        assert peer.makefile("rb").readline().split()[:2] == [b"HTTP/1.1", status]
    assert service.client.status(run).paused == (status == b"200")


def test_a_late_chunk_without_an_id_stays_out_of_a_later_ingest(service):
    service.client.open("obs", NEW)
    body = b"".join(encode_chunk(SIMULATION.chunk(0)))
    with freezing_node(service, "observations/", reading=True) as (node, frozen):
        header = f"{CHECKSUM_HEADER}: {checksum(body)}"
        with send(node, "PUT /observations/obs/chunks/0", body, header):
            assert frozen.wait(SECONDS)
        service.client.abandon("obs")
        service.client.open("obs", NEW)
    assert service.client.received("obs") == []


@pytest.mark.parametrize("fenced", [True, False])
def test_a_command_whose_sender_still_waits_survives_the_users_other_commands(service, run, fenced):
    with ThreadPoolExecutor(1) as threads, freezing_node(service, "runs/") as (node, frozen):
        if fenced:
            answer = threads.submit(Client(f"{node.url},{service.url}", TOKEN).pause, run)
        else:
            answer = threads.submit(service.http.post, f"{node.url}/runs/{run}/pause")
        assert frozen.wait(SECONDS)
        service.client.prioritise(run, "low")
    answer.result()
    status = service.client.status(run)
    assert (status.paused, status.priority) == (True, "low")


def test_many_concurrent_commands_about_one_thing_all_succeed(service):
    def issue(number):
        if number % 2:
            return service.client.users.issue("ann").id
        return service.http.post("/users/ann/tokens", json={}).raise_for_status().json()["id"]

    service.client.users.add("ann")
    with ThreadPoolExecutor(20) as threads:
        issued = set(threads.map(issue, range(40)))
    assert len(issued) == 40
    assert issued <= {token.id for token in service.client.users.tokens("ann")}


def test_an_upload_takes_no_fence_and_is_held_up_by_none(service):
    ann = service.user("ann")
    ingest = ann.open("obs", NEW)
    before = service.catalog.versions("fences/")
    ann.put_chunk(ingest, 0, SIMULATION.chunk(0))
    assert service.catalog.versions("fences/") == before


@pytest.mark.parametrize("loss", ["revoked", "removed", "demoted"])
@pytest.mark.parametrize("act", ["issue", "upload"])
def test_a_request_under_way_commits_nothing_once_its_right_has_gone(service, loss, act):
    users, ingest = service.client.users, service.user("ann").open("obs", NEW)
    token = service.user("eve", admin=True).connection.locate().token
    prefix = "users/" if act == "issue" else "chunks/"
    with ThreadPoolExecutor(1) as threads, freezing_node(service, prefix) as (node, frozen):
        eve = Client(node.url, token, patience=0)
        if act == "issue":
            answer = threads.submit(eve.users.issue, "ann")
        else:
            answer = threads.submit(eve.put_chunk, ingest, 0, SIMULATION.chunk(0))
        assert frozen.wait(SECONDS)
        if loss == "revoked":
            users.revoke("eve", users.tokens("eve")[0].id)
        elif loss == "removed":
            users.remove("eve")
        else:
            users.change("eve", UserSettings(admin=False))
    assert isinstance(answer.exception(), UnauthorisedError | ForbiddenError | UnavailableError)
    assert len(users.tokens("ann")) == 1
    assert service.client.received("obs") == []


def test_commands_about_different_things_do_not_refuse_each_other(service):
    paths = [f"/users/user{number}" for number in range(160)]
    fences = {path: service.http.post(FENCES_PATH, params={"path": path}).text for path in paths}
    for path, fence in fences.items():
        assert service.http.put(path, json={}, headers={FENCE_HEADER: fence}).is_success
