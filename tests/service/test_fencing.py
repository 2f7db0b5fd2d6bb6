"""No request takes effect after its sender has gone on, or has lost the right to make it."""

import json
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from types import SimpleNamespace

import httpx
import pytest

from skyfacet.api.commands import FENCE_HEADER, FENCES_PATH, is_command, needs_fence
from skyfacet.api.schemas import CHECKSUM_HEADER
from skyfacet.api.user_schemas import UserSettings
from skyfacet.client import Client
from skyfacet.errors import ConflictError, ForbiddenError, UnauthorisedError, UnavailableError
from skyfacet.service.access import fencing
from skyfacet.service.app import create_app
from skyfacet.service.server import serving
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.cluster.fences import EXPIRY_KEY, STEPS, age_fences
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
def freezing_node(service, prefix, reading=False, serves_until=lambda: None):
    """Yield a second node and its `frozen` event. On leaving, it wakes and ends that request.

    It stops once `serves_until` has returned.
    """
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
        serves_until()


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


def fence_for(node, line, token=TOKEN):
    """The header that this command needs, if any."""
    method, path = line.partition("?")[0].split()
    if not needs_fence(method, path, has_id=False):
        return []
    headers = {"Authorization": f"Bearer {token}"}
    taken = node.http.post(FENCES_PATH, params={"path": path}, headers=headers)
    return [f"{FENCE_HEADER}: {taken.raise_for_status().text}"]


def send(node, line, body=b"", *headers):
    headers = f"Content-Length: {len(body)}", "Content-Type: application/json", *headers
    peer = node.begin_request(line, *headers, *fence_for(node, line))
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
    line = f"POST /runs/{run}/pause"
    with (
        freezing_node(service, "users/", reading=True) as (node, frozen),
        node.begin_request(line, *fence_for(service, line, ann), token=ann),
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


def test_a_command_without_a_fence_that_a_proxy_delivers_late_cannot_follow(service, run):
    wire, headers = LosingWire("/pause"), service.http.headers
    with httpx.Client(transport=wire, headers=headers) as plain, pytest.raises(httpx.ReadTimeout):
        plain.post(f"{service.url}/runs/{run}/pause")
    service.http.post(f"/runs/{run}/resume").raise_for_status()
    assert wire.deliver() == 428
    assert not service.client.status(run).paused


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/refused-delete-happens-later.md"
)
def test_a_killed_clients_command_that_a_proxy_delivers_late_cannot_follow_a_read(service, run):
    wire = LosingWire("/pause", KeyboardInterrupt())
    with Client(service.url, TOKEN, transport=wire) as killed:  # so it does nothing more until then
        with pytest.raises(KeyboardInterrupt):
            killed.pause(run)
        seen = service.client.status(run).paused
        wire.deliver()
        assert service.client.status(run).paused == seen


CREATIONS = {
    "PUT /runs/{id}",
    "PUT /models/{model}",
    "PUT /models/{model}/gains",
    "PUT /observations/{name}",
    "PUT /observations/{name}/streamed",
}
OF_ONE_INGEST = {"POST /observations/{name}/seal", "PUT /observations/{name}/senders/{sender}"}


@pytest.mark.parametrize("query", ["", "?id=", "?id=one"])
def test_every_command_without_a_fence_gets_428_unless_it_can_only_add(service, query):
    before, let_in = service.contents(), set()
    for route, methods in service.http.get("/openapi.json").json()["paths"].items():
        path = re.sub(r"{\w+}", "0", route)
        for method in (each.upper() for each in methods if is_command(each.upper(), path)):
            answer = service.http.request(method, path + query, auth=None)
            if answer.status_code == 428:
                assert FENCE_HEADER in answer.text and "Retry-After" not in answer.headers
            else:
                let_in.add(f"{method} {route}")
    assert let_in == CREATIONS | (OF_ONE_INGEST if query == "?id=one" else set())
    assert service.contents() == before


def let_minutes_pass(catalog, minutes):
    """Do what the nodes do in that time."""
    for _ in range(minutes * STEPS):
        age_fences(catalog, catalog.get(EXPIRY_KEY))


@pytest.mark.parametrize(("minutes", "status"), [(1, 200), (2, 412)])
def test_a_killed_clients_command_is_void_once_its_fence_has_expired(service, run, minutes, status):
    wire = LosingWire("/pause", KeyboardInterrupt())
    with Client(service.url, TOKEN, transport=wire) as killed:
        with pytest.raises(KeyboardInterrupt):
            killed.pause(run)
        let_minutes_pass(service.catalog, minutes)
        assert wire.deliver() == status
        assert service.client.status(run).paused == (status == 200)


@pytest.mark.parametrize("minutes", [1, 2])
def test_a_fence_expires_at_a_node_that_froze_just_before_its_commit(service, run, minutes):
    with ExitStack() as stack, freezing_node(service, "runs/") as (node, frozen):
        stack.enter_context(send(node, f"POST /runs/{run}/pause"))
        assert frozen.wait(SECONDS)
        let_minutes_pass(service.catalog, minutes)
    assert service.client.status(run).paused == (minutes == 1)


@pytest.mark.parametrize("is_taken", [True, False])
def test_the_refusal_of_an_expired_or_invented_fence_gives_a_good_one(service, is_taken):
    def add(fence):
        return service.http.put("/users/ann", json={}, headers={FENCE_HEADER: fence})

    fence = service.http.post(FENCES_PATH, params={"path": "/users/ann"}).text if is_taken else "0"
    let_minutes_pass(service.catalog, 2 * is_taken)
    refusal = add(fence)
    assert refusal.status_code == add(fence).status_code == 412
    assert add(refusal.headers[FENCE_HEADER]).is_success


@pytest.mark.parametrize("named", ["{path}", "{path}?id={id}", "{url}{path}?id={id}"])
def test_a_new_fence_voids_an_abandon_however_its_path_is_written(service, named):
    path, id = "/observations/open", service.client.open("open", NEW).id
    params = {"path": named.format(url=service.url, path=path, id=id)}
    fence = service.http.post(FENCES_PATH, params=params).text
    refusal = service.http.post(f"{path}/seal", json={"chunks": 5}, headers={FENCE_HEADER: fence})
    held_back = {FENCE_HEADER: refusal.headers.get(FENCE_HEADER, fence)}  # as after any 412
    service.http.post(FENCES_PATH, params=params).raise_for_status()
    assert service.http.delete(f"{path}?id={id}", headers=held_back).status_code == 412


@pytest.mark.parametrize("named", ["observations/open", "node0:7400/runs/a", ""])
def test_no_fence_is_given_for_what_is_no_path(service, named):
    assert service.http.post(FENCES_PATH, params={"path": named}).status_code == 400


def test_a_seal_may_take_longer_than_a_fence_lasts(service):
    ingest = service.client.open("obs", NEW)
    service.client.put_chunk(ingest, 0, SIMULATION.chunk(0))
    with (
        ThreadPoolExecutor(1) as threads,
        freezing_node(service, "observations/") as (node, frozen),
    ):
        answer = threads.submit(Client(node.url, TOKEN, patience=0).seal, ingest, 1)
        assert frozen.wait(SECONDS)
        let_minutes_pass(service.catalog, 5)
    assert answer.result().state == "sealed"


def test_fences_are_good_in_a_copy_of_a_catalog_that_had_higher_versions(service, run):
    service.catalog.commit({}, {EXPIRY_KEY: b"1000000"})
    assert Client(service.url, TOKEN, patience=0).pause(run).paused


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


@pytest.mark.parametrize("later", ["POST /fences?path=/runs/{}", "POST /runs/{}/resume"])
@pytest.mark.parametrize("reading", [False, True], ids=["about to commit", "not yet begun"])
def test_a_plain_command_whose_close_was_lost_cannot_follow(service, run, later, reading):
    ann, line = service.user("ann", admin=True).connection.locate().token, f"POST /runs/{run}/pause"
    with (
        ExitStack() as stack,  # the connection is still open when the node wakes
        freezing_node(service, "users/" if reading else "runs/", reading) as (node, frozen),
    ):
        stack.enter_context(node.begin_request(line, *fence_for(service, line, ann), token=ann))
        assert frozen.wait(SECONDS)
        service.http.request(*later.format(run).split(), headers={"Authorization": f"Bearer {ann}"})
    assert not service.client.status(run).paused


def test_a_sender_who_waits_succeeds_however_many_reads_hold_it_up(service, run, monkeypatch):
    commit, left = service.catalog.commit, list(range(30))

    def commit_after_a_read(expect, put, delete=()):
        if f"runs/{run}" in put and left:
            left.pop()
            service.client.status(run)
        return commit(expect, put, delete)

    monkeypatch.setattr(fencing, "YIELD_SECONDS", 0.001)
    monkeypatch.setattr(service.catalog, "commit", commit_after_a_read)
    assert service.http.post(f"/runs/{run}/pause").json()["paused"]
    assert not left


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
    freezing = freezing_node(service, "runs/", serves_until=lambda: answer.result())
    with ThreadPoolExecutor(1) as threads, freezing as (node, frozen):
        if fenced:
            answer = threads.submit(Client(f"{node.url},{service.url}", TOKEN).pause, run)
        else:
            answer = threads.submit(service.http.post, f"{node.url}/runs/{run}/pause")
        assert frozen.wait(SECONDS)
        service.client.prioritise(run, "low")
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


def test_opening_an_ingest_voids_a_late_abandon_but_no_other_senders_opening(service):
    def fence(**shared):
        taken = service.http.post(FENCES_PATH, params={"path": "/observations/obs"} | shared)
        return {FENCE_HEADER: taken.text}

    def open_with(headers):
        return service.http.put("/observations/obs", json=NEW.model_dump(), headers=headers)

    abandoning, opening = fence(), fence(shared=True)
    opened = service.client.open("obs", NEW)
    assert open_with(opening).status_code == 200
    late = service.http.delete(f"/observations/obs?id={opened.id}", headers=abandoning)
    assert late.status_code == 412
    service.client.abandon("obs")
    assert open_with(opening).status_code == 412
    assert service.client.observations() == []


def test_an_opening_that_got_no_answer_is_void_once_it_has_been_repeated(service):
    wire = LosingWire("/observations/obs")
    with Client(service.url, TOKEN, transport=wire) as client:
        client.open("obs", NEW)
    assert wire.deliver() == 412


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
