import json
import math
import os
import socket
import threading
import time
from contextlib import ExitStack, nullcontext
from itertools import count

import httpx
import numpy as np
import pytest

from skyfacet.api.schemas import NewObservation
from skyfacet.client import Client, connection, new_id, persistence
from skyfacet.client.client import RunEndedError
from skyfacet.errors import BadInputError, DamagedError, UnauthorisedError, UnavailableError
from tests.support.service import NEW, SIMULATION, SMALL, TOKEN, running_service


class Wire(httpx.HTTPTransport):
    """A real transport, on which `meddle(request, response)` sees every exchange."""

    def __init__(self, meddle):
        super().__init__()
        self._meddle = meddle

    def handle_request(self, request):
        response = super().handle_request(request)
        response.read()
        return self._meddle(request, response) or response


def url_of(listener):
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_dead_and_paused_nodes_are_passed_over(service):
    with socket.socket() as dead, socket.create_server(("127.0.0.1", 0)) as paused:
        dead.bind(("127.0.0.1", 0))
        with Client(f"{url_of(dead)}, {url_of(paused)},{service.url}", TOKEN) as client:
            assert client.runs() == []
        with Client(url_of(dead), TOKEN, patience=0.2) as client, pytest.raises(UnavailableError):
            client.runs()


@pytest.mark.parametrize(
    ("call", "arguments"), [("models", ()), ("received", ["obs"]), ("drain", ["node"])]
)
def test_listings_and_commands_leave_a_silent_node_after_three_seconds(call, arguments):
    waits = []

    def stay_silent(request):
        waits.append(request.extensions["timeout"]["read"])
        raise httpx.ReadTimeout("silent")

    transport = httpx.MockTransport(stay_silent)
    client = Client("http://a:1", TOKEN, transport=transport, patience=0.01)
    with client, pytest.raises(UnavailableError):
        getattr(client, call)(*arguments)
    assert waits[0] == 3


def test_many_paused_nodes_in_a_row_cost_the_wait_for_one(service):
    asked = []

    class Recording(httpx.HTTPTransport):
        def handle_request(self, request):
            asked.extend([request.url.port] * (request.url.path == "/runs"))
            return super().handle_request(request)

    with ExitStack() as stack:
        paused = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(8)]
        urls = ",".join([*map(url_of, paused), service.url])
        with Client(urls, TOKEN, transport=Recording()) as client:
            assert client.runs() == []
        assert len(set(asked)) < 4


@pytest.mark.filterwarnings("ignore")  # of forking beside threads
def test_a_forked_process_does_not_use_its_parents_socket(service):
    def port():
        answer = client.connection.request("GET", "/health")
        return answer.extensions["network_stream"].get_extra_info("client_addr")[1]

    with Client(service.url, TOKEN) as client:
        own = port()
        if (child := os.fork()) == 0:
            try:
                os._exit(port() == own)
            finally:
                os._exit(2)
        assert os.waitpid(child, 0)[1] == 0
        assert client.runs() == []


def test_a_wrong_token_is_not_retried(service):
    seen = []
    wire = Wire(lambda request, response: seen.append(response.status_code))
    with Client(service.url, "wrong", transport=wire) as client, pytest.raises(UnauthorisedError):
        client.runs()
    assert seen == [401]


def test_a_refusal_that_is_not_ours_ends_an_upload_with_its_cause(monkeypatch):
    def refuse_uploads(request):
        return httpx.Response(400 if request.method == "PUT" else 401, text="<b>Too\x1b long</b>")

    monkeypatch.setattr(persistence, "REBUFFED_SECONDS", 0)
    transport = httpx.MockTransport(refuse_uploads)
    cause = pytest.raises(UnavailableError, match=r"HTTP 400 \(Too long\)")
    with Client("http://a:1", TOKEN, transport=transport) as client, cause:
        client.connection.request("PUT", "/large", connection.BULK, body=[b"x"])


def test_an_address_that_refuses_everything_is_given_up_with_its_cause():
    transport = httpx.MockTransport(lambda _: httpx.Response(400, text="Too long"))
    cause = pytest.raises(UnavailableError, match=r"HTTP 400 \(Too long\)")
    with Client("http://a:1", TOKEN, patience=0.01, transport=transport) as client, cause:
        client.connection.request("PUT", "/large", connection.BULK, body=[b"x"])


def test_an_upload_outwaits_a_proxy_that_has_no_backend(monkeypatch):
    uploads = []

    def proxy(request):
        uploads.extend([request] * (request.method == "PUT"))
        return httpx.Response(204 if len(uploads) > persistence.TRIES_AT_A_FAULT + 1 else 404)

    monkeypatch.setattr(persistence, "REBUFFED_SECONDS", 0)
    with Client("http://a:1", TOKEN, transport=httpx.MockTransport(proxy)) as client:
        assert client.connection.request("PUT", "/large", connection.BULK, body=[b"x"]).is_success


def test_an_upload_that_a_living_node_always_cuts_off_ends_with_its_cause(monkeypatch):
    def cut_uploads(request):
        if request.method == "PUT":
            raise httpx.ReadError("reset")
        return httpx.Response(401)

    monkeypatch.setattr(persistence, "REBUFFED_SECONDS", 0)
    cause = pytest.raises(UnavailableError, match=r"cuts this upload off \(reset\)")
    with Client("http://a:1", TOKEN, transport=httpx.MockTransport(cut_uploads)) as client, cause:
        client.connection.request("PUT", "/large", connection.BULK, body=[b"x"])


def test_uploads_are_spread_over_the_nodes_that_the_first_names(service, tmp_path):
    ports = set()

    def note(request, response):
        if request.method == "PUT" and request.url.path.endswith("/chunks"):
            ports.add(request.url.port)

    with running_service(tmp_path) as other, Client(service.url, TOKEN, transport=Wire(note)) as c:
        service.add_node(url=other.url)
        c.simulate("standin", "obs", options=SMALL | {"channels": 2000})
    assert len(ports) == 2


def test_an_upload_that_hangs_is_repeated_at_another_node_which_then_gets_the_rest(service):
    other, sent = service.url.replace("127.0.0.1", "localhost"), []
    released = threading.Event()

    def hold_the_first(request, response):
        if "/chunks/" in request.url.path:
            sent.append(request.url.host)
            if len(sent) == 1:
                released.wait()

    with Client(f"{service.url},{other}", TOKEN, transport=Wire(hold_the_first)) as client:
        new = NewObservation(owner=client.owner, pointing=SIMULATION.pointing, fingerprint="test")
        observation = client.open("obs", new)
        for index in range(3):
            client.put_chunk(observation, index, SIMULATION.chunk(index))
        released.set()
        assert client.received("obs") == [0, 1, 2]
    assert len(sent) == 4 and sent[0] not in sent[1:]


def test_uploads_that_a_full_link_makes_slow_are_sent_only_once():
    sent, body = [], [bytes(24 * 2**20)]

    def slowly(request):
        if int(request.headers.get("Content-Length", 0)) > 1:
            sent.append(request.extensions["timeout"]["read"])
            time.sleep(2.5)
        return httpx.Response(204)

    with Client("http://a:1,http://b:1", TOKEN, transport=httpx.MockTransport(slowly)) as client:
        for _ in range(8):  # which say nothing of the link's rate
            client.connection.request("PUT", "/small", connection.BULK, body=[b"x"])
        for _ in range(2):
            client.connection.request("PUT", "/large", connection.BULK, body=body)
    assert len(sent) == 2 and min(sent) > 2 * connection.BULK.timeout


@pytest.mark.parametrize("is_alive", [True, False])
def test_a_late_first_upload_is_repeated_only_if_its_node_is_silent(service, is_alive):
    other, sent = service.url.replace("127.0.0.1", "localhost"), []

    def delay_the_first(request, response):
        if request.method == "PUT":
            sent.append(request.url.host)
            time.sleep(4 * (len(sent) == 1))
            return httpx.Response(204)
        if not is_alive:
            raise httpx.ReadTimeout("silent")
        return response

    with Client(f"{service.url},{other}", TOKEN, transport=Wire(delay_the_first)) as client:
        client.connection.request("PUT", "/large", connection.BULK, body=[bytes(2**19)])
    assert len(sent) == 2 - is_alive


def test_a_silent_node_is_noticed_however_large_the_first_upload(monkeypatch):
    monkeypatch.setattr("skyfacet.client.pace._UNIT_BYTES", 1)  # so it might take days
    sent, repeated = [], threading.Event()

    def freeze_the_first(request):
        if request.method != "PUT":
            raise httpx.ReadTimeout("silent")
        sent.append(request.url.host)
        repeated.wait(20) if len(sent) == 1 else repeated.set()
        return httpx.Response(204)

    transport = httpx.MockTransport(freeze_the_first)
    with Client("http://a:1,http://b:1", TOKEN, transport=transport) as client:
        client.connection.request("PUT", "/large", connection.BULK, body=[bytes(2**19)])
    assert sorted(sent) == ["a", "b"]


def test_a_connection_that_only_asks_for_a_sign_of_life_is_checked_for_strangers(tmp_path):
    """It stays in the pool, so the next request would send the token over it."""
    checks, asked = {}, threading.Event()

    def note(request):
        checks[request.method] = request.extensions.get("trace")
        asked.wait(20) if request.method == "PUT" else asked.set()
        return httpx.Response(204)

    (tmp_path / "cluster.json").write_text(json.dumps({"urls": ["http://a:1"]}))
    with Client(token=TOKEN, home=tmp_path, transport=httpx.MockTransport(note)) as client:
        client.connection.request("PUT", "/large", connection.BULK, body=[bytes(2**19)])
    assert checks == dict.fromkeys(["PUT", "GET"], connection._refuse_strangers)


def test_a_lost_answer_to_a_submit_makes_one_run(service):
    service.add_node()
    service.simulate()
    answers = []

    def lose_the_first(request, response):
        if request.method == "PUT":
            answers.append(response.status_code)
            if len(answers) == 1:
                raise httpx.ReadError("lost")

    with Client(service.url, TOKEN, transport=Wire(lose_the_first)) as client:
        run = client.invert("obs", SIMULATION.image)
    assert answers == [200, 200]
    assert service.client.runs() == [run]


def test_a_download_that_is_changed_on_its_way_is_fetched_again(service):
    service.simulate()
    tries = []

    def flip_a_bit_once(request, response):
        tries.append(request)
        if len(tries) == 1:
            body = bytearray(response.content)
            body[len(body) // 2] ^= 1
            return httpx.Response(200, headers=response.headers, content=bytes(body))
        return None

    with Client(service.url, TOKEN, transport=Wire(flip_a_bit_once)) as client:
        chunk = client.chunk("obs", 0)
    assert len(tries) == 2
    assert np.array_equal(chunk.visibilities, SIMULATION.chunk(0).visibilities)


def test_a_refusal_is_retried_until_there_is_room(service):
    service.simulate()
    statuses = []

    def bring_a_node(request, response):
        if request.method == "PUT":
            statuses.append(response.status_code)
            service.add_node()

    with Client(service.url, TOKEN, transport=Wire(bring_a_node)) as client:
        client.invert("obs", SIMULATION.image)
    assert statuses == [503, 200]


def test_a_wait_outlasts_a_restart_on_another_port(tmp_path):
    def announce(service):
        (tmp_path / "draft").write_text(json.dumps({"urls": [service.url]}))
        (tmp_path / "draft").replace(tmp_path / "cluster.json")

    noticed, endings = threading.Event(), []

    def wait():
        with pytest.raises(RunEndedError) as ending:
            client.wait(run, watch=lambda status: None if status else noticed.set())
        endings.append(ending.value.status.state)

    with Client(token=TOKEN, home=tmp_path, patience=0.2) as client:
        with running_service(tmp_path) as service:
            service.add_node()
            service.simulate()
            run = service.client.invert("obs", SIMULATION.image).id
            announce(service)
            waiter = threading.Thread(target=wait, daemon=True)
            waiter.start()
        (tmp_path / "cluster.json").unlink()
        assert noticed.wait(60)
        with running_service(tmp_path) as service:
            announce(service)
            service.client.cancel(run)
            waiter.join(60)
    assert endings == ["cancelled"]


def test_ids_sort_by_time(monkeypatch):
    ids = []
    for seconds in (0, 1, 31, 32, 1e6, 1e9):
        monkeypatch.setattr("time.time", lambda seconds=seconds: 1.8e9 + seconds)
        ids.append(new_id())
    assert ids == sorted(set(ids))
    assert new_id() != new_id()


@pytest.mark.parametrize("url", ["https://a:1,b:1", "b:1,https://a:1", "HTTPS://a:1"])
def test_a_client_that_is_given_https_speaks_nothing_else(url):
    schemes = set()

    def refuse(request):
        schemes.add(request.url.scheme)
        raise httpx.ConnectError("refused")

    with Client(url, TOKEN, patience=0, transport=httpx.MockTransport(refuse)) as client:
        client.connection.learn(["http://c:1"])
        for _ in range(3):
            with pytest.raises(UnavailableError):
                client.runs()
    assert schemes == {"https"}
    with pytest.raises(BadInputError, match="every node or for none"):
        Client(f"{url},http://c:1", TOKEN)


def test_a_user_is_told_once_why_an_upload_keeps_being_refused(service, monkeypatch, caplog):
    def put_once_there_is_room(key, *parts):
        if refusals and refusals.pop():
            raise UnavailableError("The store is full.", 0.0)
        put(key, *parts)

    put, refusals = service.store.put, [True, True]
    observation = service.client.open("obs", NEW)
    monkeypatch.setattr(service.store, "put", put_once_there_is_room)
    monkeypatch.setattr(connection, "QUIET_SECONDS", 0.0)
    service.client.put_chunk(observation, 0, SIMULATION.chunk(0))
    said = [each.getMessage() for each in caplog.records if each.name == connection.__name__]
    assert said == ["Still trying. The store is full."]


def test_verifying_a_large_run_is_given_the_time_to_read_it(service):
    """It once gave up after the time of any other request, and began again."""

    def enlarge(request, response):
        if request.url.path.endswith("/verify"):
            timeouts.append(request.extensions["timeout"]["read"])
        elif request.method == "GET" and request.url.path.endswith(run):
            return httpx.Response(200, json=response.json() | {"stored_bytes": 10**12})
        return None

    service.add_node()
    service.simulate()
    run, timeouts = service.client.invert("obs", SIMULATION.image).id, []
    with Client(service.url, TOKEN, transport=Wire(enlarge)) as client:
        client.verify(run)
    assert timeouts and min(timeouts) > 10**12 / 100e6


@pytest.mark.parametrize("misreading", [["127.0.0.1"], ["127.0.0.1", "localhost"]])
def test_damage_is_believed_only_when_a_second_node_finds_it(service, misreading):
    other, asked = service.url.replace("127.0.0.1", "localhost"), []

    def misread(request, response):
        asked.append(request.url.host)
        damaged = httpx.Response(500, json={"error": "damaged", "message": "It is damaged."})
        return damaged if request.url.host in misreading else response

    outcome = pytest.raises(DamagedError) if misreading[1:] else nullcontext()
    with Client(f"{service.url},{other}", TOKEN, transport=Wire(misread)) as client, outcome:
        client.runs()
    assert asked == ["127.0.0.1", "localhost"]


@pytest.mark.parametrize("silences", [2, math.inf])
def test_one_node_that_repeats_itself_is_no_second_opinion(service, silences):
    other, tries = service.url.replace("127.0.0.1", "localhost"), count(1)

    def misread(request, response):
        if request.url.host == "127.0.0.1":
            return httpx.Response(500, json={"error": "damaged", "message": "It is damaged."})
        if next(tries) <= silences:
            raise httpx.ConnectError("It is away.")
        return response

    is_gone = silences == math.inf  # real damage is still reported in the end
    outcome = pytest.raises(DamagedError) if is_gone else nullcontext()
    urls, patience = f"{service.url},{other}", 1 if is_gone else 600
    with Client(urls, TOKEN, transport=Wire(misread), patience=patience) as client, outcome:
        client.runs()


def test_a_run_is_condemned_only_when_a_second_node_finds_damage(service):
    def misread(request, response):
        if request.url.path.endswith("/verify"):
            problems = ["It is damaged."] * (request.url.host == "127.0.0.1")
            return httpx.Response(200, json={"problems": problems})
        return response

    service.client.simulate("faint", "obs", options=SMALL)
    service.add_node()
    run = service.client.invert("obs", SIMULATION.image).id
    urls = f"{service.url},{service.url.replace('127.0.0.1', 'localhost')}"
    with Client(urls, TOKEN, transport=Wire(misread)) as client:
        assert client.verify(run) == []
