"""Whatever one user or a stranger sends, another user is still served."""

import logging
import math
import resource
import socket
import struct
from contextlib import ExitStack
from dataclasses import replace
from urllib.parse import urlsplit

import httpx
import numpy as np
import psutil
import pytest

from skyfacet.api.schemas import CHECKSUM_HEADER, NewObservation
from skyfacet.api.user_schemas import UserSettings
from skyfacet.data.contents import MAX_DUMPS, Contents, Window
from skyfacet.data.merging import FileSetDescription, SourceFile
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, ForbiddenError
from skyfacet.service.limits import MIB, Limits
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.observations import Observations, senders
from skyfacet.state.observations.senders import MAX_CHANNELS
from skyfacet.state.records import encode
from skyfacet.store import checksum, write
from tests.support.clusters import killable_children, tree, wait_for
from tests.support.service import NEW, SIMULATION, SMALL, running_service

ANY_CHECKSUM = f"{CHECKSUM_HEADER}: {'0' * 32}"
NO_TIMEOUTS = Limits(stall_seconds=600, wait_seconds=0.3)
CHUNK = b"".join(encode_chunk(SIMULATION.chunk(0)))
SLOW_RECIPE = {"antennas": 2000, "channels": 2000, "dumps": 4000}  # minutes to add up


class Caller:
    """A user who sends each request once, so that a refusal is seen."""

    def __init__(self, service, name, **settings):
        service.client.users.add(name, UserSettings(**settings))
        self.token = service.client.users.issue(name).token
        self._service = service

    def request(self, method, path, content=None, **more):
        headers = {"Authorization": f"Bearer {self.token}"}
        headers |= {CHECKSUM_HEADER: checksum(content)} if content else {}
        return self._service.http.request(method, path, headers=headers, content=content, **more)

    def open(self, name, **changes):
        return self.request("PUT", f"/observations/{name}", json=NEW.model_dump() | changes)

    def stream(self, name, preset="standin", options=SMALL, **more):
        return self.request(
            "PUT", f"/observations/{name}/streamed", json=recipe(preset, options), **more
        )

    def begin(self, line, *headers):
        return self._service.begin_request(line, *headers, token=self.token)

    def announce(self, line, size):
        """The socket, and the status of the first answer, which is 100 if room was reserved."""
        peer = self.begin(line, f"Content-Length: {size}", ANY_CHECKSUM, "Expect: 100-continue")
        return peer, int(peer.recv(100).split()[1])


def recipe(preset, options):
    return {"owner": "x", "recipe": {"preset": preset, "seed": 1, "options": options}}


def busy_planners():
    children = killable_children(tree(psutil.Process()), "skyfacet.service")
    return [each for each in children if _is_busy(each)]


def _is_busy(process):
    try:
        return process.cpu_percent(0.2) > 0
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize("path", ["PUT /observations/obs/chunks/0", "PUT /observations/obs/chunks"])
def test_nothing_is_reserved_for_an_upload_that_will_be_refused(service, path):
    ann, bob = Caller(service, "ann", max_bytes=MIB), Caller(service, "bob")
    path += "?index=0" if path.endswith("chunks") else ""
    assert ann.open("obs").is_success
    tile = "POST /models/m/tiles?tile=32&dtype=float32"
    assert ann.request(*tile.split(), bytes(4096)).is_success
    for caller, line, status in [
        (bob, path, 403),
        (bob, path.replace("/obs/", "/absent/"), 404),
        (ann, path, 403),
        (bob, tile, 403),
    ]:
        peer, answer = caller.announce(line, 4096 if line == tile else 64 * MIB)
        peer.close()
        assert answer == status


def test_uploads_that_send_nothing_do_not_stop_another_users_ingest(tmp_path):
    with running_service(tmp_path, NO_TIMEOUTS) as service, ExitStack() as stalled:
        mallory, ann = Caller(service, "mallory"), Caller(service, "ann")
        mallory.open("bait"), ann.open("obs")
        for index in range(4):
            line = f"PUT /observations/bait/chunks/{index}"
            stalled.enter_context(mallory.announce(line, 128 * MIB)[0])
        assert ann.request("PUT", "/observations/obs/chunks/0", CHUNK).status_code == 204


def test_slow_json_bodies_hold_only_their_senders_share(tmp_path):
    with running_service(tmp_path, NO_TIMEOUTS) as service, ExitStack() as stalled:
        mallory, ann = Caller(service, "mallory"), Caller(service, "ann")
        answers = [mallory.announce("PUT /observations/a", 8 * MIB) for _ in range(4)]
        for peer, _ in answers:
            stalled.enter_context(peer)
        assert [status for _, status in answers] == [100, 429, 429, 429]
        assert ann.open("obs").is_success


def test_a_slow_reader_holds_only_their_own_share_of_downloads(tmp_path):
    with running_service(tmp_path, replace(NO_TIMEOUTS, download_bytes=MIB)) as service:
        service.add_large_chunk("obs")
        mallory, ann = Caller(service, "mallory"), Caller(service, "ann")
        with mallory.begin("GET /observations/obs/chunks/0") as peer:
            assert peer.recv(100).split()[1] == b"200"
            assert mallory.request("GET", "/observations/obs/chunks/0").status_code == 429
            assert ann.request("GET", "/observations/obs/chunks/0").status_code == 200


@pytest.mark.parametrize("sends", ["nothing", "half a request", "a request with a token"])
def test_idle_connections_make_way_for_another_user(tmp_path, sends):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with running_service(tmp_path) as service, ExitStack() as idle:
        mallory, ann = Caller(service, "mallory"), Caller(service, "ann")
        earlier = idle.enter_context(ann.begin("GET /health"))
        assert earlier.recv(1000).split()[1] == b"204"
        for _ in range(2100):
            if sends == "a request with a token":
                peer = mallory.begin("GET /health")
                peer.recv(1000)
            else:
                peer = socket.create_connection(("127.0.0.1", urlsplit(service.url).port))
                peer.sendall(b"GET / HTTP/1.1\r\nHo" if sends != "nothing" else b"")
            peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            idle.enter_context(peer)
        headers = {"Authorization": f"Bearer {ann.token}"}
        assert httpx.get(f"{service.url}/whoami", headers=headers, trust_env=False).is_success
        earlier.sendall(b"GET /health HTTP/1.1\r\nHost: test\r\n\r\n")
        assert earlier.recv(1000).split()[1] == b"401"  # and so it is still open


def test_a_simulation_that_would_take_hours_to_add_is_refused_at_once(service):
    vast = {"antennas": 4096, "channels": 16000, "dumps": 20000}
    answer = Caller(service, "mallory").stream("big", "cored", vast, timeout=20)
    assert (answer.status_code, answer.json()["error"]) == (400, "bad_input")


def test_planning_holds_one_users_share_and_is_killed_when_its_client_leaves(tmp_path):
    with running_service(tmp_path, replace(NO_TIMEOUTS, plans=1), killable=True) as service:
        mallory, ann = Caller(service, "mallory"), Caller(service, "ann")
        assert ann.stream("first").is_success
        body = httpx.Request("PUT", "/", json=recipe("cored", SLOW_RECIPE)).content
        headers = f"Content-Length: {len(body)}", "Content-Type: application/json"
        with mallory.begin("PUT /observations/slow/streamed", *headers) as peer:
            peer.sendall(body)
            wait_for(busy_planners, "planning to begin")
            assert mallory.stream("another").status_code == 429
            assert ann.stream("second").is_success
        wait_for(lambda: mallory.stream("another").is_success, "the share to be free", 30)
        wait_for(lambda: not busy_planners(), "planning to be killed", 30)
        assert "slow" not in {each.name for each in service.client.observations()}


def test_a_plan_is_killed_to_give_a_newcomer_a_turn(tmp_path, monkeypatch):
    monkeypatch.setattr("skyfacet.service.context.SLOT_SHARES", 1)
    limits = replace(NO_TIMEOUTS, plans=1, wait_seconds=0.01)
    with running_service(tmp_path, limits, killable=True) as service:
        mallory, ann = Caller(service, "mallory"), Caller(service, "ann")
        body = httpx.Request("PUT", "/", json=recipe("cored", SLOW_RECIPE)).content
        headers = f"Content-Length: {len(body)}", "Content-Type: application/json"
        with mallory.begin("PUT /observations/slow/streamed", *headers) as peer:
            peer.sendall(body)
            wait_for(busy_planners, "planning to begin")
            assert ann.stream("first").is_success
            assert peer.recv(100).split()[1] == b"429"
            wait_for(lambda: not busy_planners(), "planning to be killed")


@pytest.mark.parametrize(
    ("limit", "word"), [({"plan_seconds": 1}, "seconds"), ({"plan_bytes": 32 * MIB}, "memory")]
)
def test_planning_has_a_deadline_and_a_memory_limit(tmp_path, limit, word):
    with running_service(tmp_path, Limits(**limit), killable=True) as service:
        answer = Caller(service, "mallory").stream("slow", "cored", SLOW_RECIPE)
        assert answer.status_code == 400
        assert word in answer.json()["message"]


def write_costly_declarations(service, name, count):
    """Put a log in place that this API has not read, as if it had come through another node.

    Each entry is small, but merging it goes through all the channels and dumps of the first.
    """
    observation = Observations(service.catalog, service.store).get(name)
    channels, dumps = np.arange(1.0, MAX_CHANNELS), np.arange(float(MAX_DUMPS))
    wide = Window(0, tuple(channels.tolist()), (1.0,) * len(channels))
    first = Contents((wide,), (0, MAX_DUMPS - 1), tuple(dumps.tolist()), ("a",))
    others = Contents((Window(1, (0.5,), (1.0,)),), (0, 0), (0,), ("a",))
    for place in range(count):
        files = (SourceFile("file", str(place), 1),)
        data = encode(FileSetDescription(observation.pointing, others if place else first, files))
        entry = senders._Declaration(place, "", write(service.store, f"hostile/{place}", data))
        service.catalog.commit({}, {senders._key(observation.id, place): encode(entry)})


def test_reading_a_costly_log_of_senders_is_killed_when_its_client_leaves(tmp_path):
    with running_service(tmp_path, NO_TIMEOUTS, killable=True) as service:
        mallory, ann = Caller(service, "mallory"), Caller(service, "ann")
        for caller, name, count in ((mallory, "costly", 1024), (ann, "modest", 3)):
            assert caller.open(name, senders=1024).is_success
            write_costly_declarations(service, name, count)
        with mallory.begin("GET /observations/costly/progress"):
            wait_for(busy_planners, "the replay to begin in a child")
            progress = ann.request("GET", "/observations/modest/progress", timeout=60).json()
            assert [each["first_chunk"] for each in progress["deliveries"]] == [0, 1, 2]
        wait_for(lambda: not busy_planners(), "the replay to be killed", 30)


@pytest.mark.parametrize("limit", ["MAX_DECLARED_WINDOWS", "MAX_NAME_CHARACTERS"])
def test_what_senders_make_an_api_hold_is_bounded_in_all(service, monkeypatch, limit):
    monkeypatch.setattr(senders, limit, 2)
    observations = Observations(service.catalog, service.store)
    observations.open("many", "mallory", NEW.pointing, "", senders=3)
    contents = Contents((Window(0, (1.0,), (1.0,)),), (0, 0), (0,), ("a",))

    def declare(sender):
        files = (SourceFile("", str(sender), 1),)
        observations.declare("many", sender, "", FileSetDescription(NEW.pointing, contents, files))

    declare(0)
    declare(1)
    with pytest.raises(BadInputError, match=r"windows|names"):
        declare(2)


def test_a_quota_of_one_byte_lets_nothing_be_stored(service):
    service.add_node(), service.simulate()
    mallory = Caller(service, "mallory", max_bytes=1)
    before = service.contents()
    empty_model = {"geometry": vars(SIMULATION.image), "pointing": vars(SIMULATION.pointing)}
    empty_model |= {"tile": 128, "dtype": "float32", "tiles": [None]}
    answers = [
        mallory.open("a"),
        mallory.stream("b"),
        mallory.request("PUT", "/models/c", json=empty_model),
        mallory.request("POST", "/models/d/tiles?tile=1&dtype=float32", bytes(4)),
    ]
    assert [each.status_code for each in answers] == [403] * 4
    assert service.contents() == before


def test_tiles_count_against_the_quota_before_they_are_committed(service):
    mallory = Caller(service, "mallory", max_bytes=3 * MIB)
    tiles = (np.full((512, 512), value, "<f4").tobytes() for value in range(6))
    path = "/models/m/tiles?tile=512&dtype=float32"
    assert [mallory.request("POST", path, each).status_code for each in tiles][-3:] == [403] * 3


def test_a_user_without_a_quota_has_only_a_share_of_the_catalog(tmp_path):
    with running_service(tmp_path, Limits(catalog_bytes=20_000)) as service:
        mallory = Caller(service, "mallory")
        bloated = {"preset": "x", "seed": 0, "options": {f"{n:99}": 1.0 for n in range(70_000)}}
        assert mallory.open("bloated", recipe=bloated).status_code == 400
        assert [mallory.open(f"obs{n}").status_code for n in range(100)][-1] == 403
        assert sum(len(each.value) for each in service.catalog.scan("obs").values()) <= 20_000
        assert mallory.open("obs0").is_success  # resuming stores nothing more
        assert Caller(service, "ann").open("own").is_success


def test_a_refused_run_leaves_nothing_in_the_store(service, monkeypatch):
    service.add_node(), service.simulate()
    before = service.contents()
    monkeypatch.setattr("skyfacet.state.runs.LARGEST_RECORD", 100)
    with pytest.raises(BadInputError, match="too many parts"):
        service.client.invert("obs", SIMULATION.image)
    assert service.contents() == before


def test_another_users_control_characters_never_reach_a_client(service):
    text = "a\x1b]0;title\x07\x9b2J\r\n\x7f\u202e\\u001b é"
    pointing = replace(SIMULATION.pointing, telescope=text)
    service.client.open("obs", NewObservation(owner=text, pointing=pointing, fingerprint=text))
    seen = service.client.observation("obs")
    for each in (seen.pointing.telescope, seen.owner, seen.fingerprint):
        assert each.isprintable() and each.endswith("\\u001b é")
    with pytest.raises(ForbiddenError) as refusal:
        service.user("ann").abandon("obs")
    assert str(refusal.value).isprintable()


def test_absurd_numbers_get_a_sentence():
    with pytest.raises(BadInputError, match=r"^.{,200}$"):
        ImageGeometry(10**400, 1e-6)
    for change in ({"declination": math.nan}, {"start": 1e300}):
        with pytest.raises(BadInputError):
            replace(SIMULATION.pointing, **change)


def test_the_text_log_says_who_deleted_what_in_a_line_of_bounded_length(service, caplog):
    ann = Caller(service, "ann")
    ann.open("obs")
    with caplog.at_level(logging.INFO, "skyfacet"):
        ann.request("DELETE", "/observations/obs")
        ann.request("DELETE", f"/observations/{'x' * 30000}")
        wait_for(lambda: sum("DELETE" in each for each in caplog.messages) == 2, "both lines", 10)
    assert "DELETE '/observations/obs' by ann answered 204" in caplog.messages
    assert max(map(len, caplog.messages)) < 400


def test_a_request_with_an_endless_head_is_cut_off(service):
    peer = socket.create_connection(("127.0.0.1", urlsplit(service.url).port), timeout=30)
    with peer, pytest.raises(ConnectionError):
        peer.sendall(b"GET / HTTP/1.1\r\n")
        for number in range(2000):
            peer.sendall(b"Header-%d: %b\r\n" % (number, b"x" * 50_000))
