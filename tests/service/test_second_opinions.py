"""An API says that the store is damaged only if another node agrees, or there is no other."""

import socket
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace

import httpx
import pytest

from skyfacet.errors import UnavailableError
from skyfacet.service import second_opinions
from skyfacet.service.app import create_app
from skyfacet.service.limits import REQUESTER
from skyfacet.service.routes import results
from skyfacet.service.server import serving
from skyfacet.state.cluster.nodes import LEASE, LIVE_BEATS
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.records import Lease, encode
from skyfacet.state.upkeep.deletion import Deletion
from tests.support.service import NEW, SIMULATION, TOKEN

CHUNK = "/observations/obs/chunks/0"
FAULTS = {
    "flipped": lambda data: memoryview(bytes(data[:-1]) + bytes([data[-1] ^ 1])) if data else data,
    "short": lambda data: data[:-1],
}


class Misreading:
    """A sound store, as one node sees it."""

    def __init__(self, store, part, fault="flipped"):
        self._store, self._part, self._fault = store, part, fault

    def __getattr__(self, name):
        return getattr(self._store, name)

    def get(self, key, *span):
        if self._part not in key:
            return self._store.get(key, *span)
        if self._fault == "away":
            raise UnavailableError("The store is out of reach.")
        if self._fault == "missing":
            return self._store.get(f"{key}-absent")
        return FAULTS[self._fault](self._store.get(key, *span))


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr(second_opinions, "ANSWER_SECONDS", 60)
    monkeypatch.setattr(second_opinions, "CONNECT_SECONDS", 60)


@pytest.fixture
def node(service):
    """Give a function that starts a node's API, over a store that holds `obs`."""

    def start(name, store=service.store, token=TOKEN):
        url = stack.enter_context(serving(create_app(service.catalog, store, token, node=name)))
        service.add_node(name, url=url)
        http = httpx.Client(base_url=url, headers=service.http.headers, timeout=60, trust_env=False)
        return replace(service, url=url, http=stack.enter_context(http))

    observation = service.client.open("obs", NEW)
    service.put_chunk("obs", 0).raise_for_status()
    service.client.seal(observation, 1)
    with ExitStack() as stack:
        yield start


@contextmanager
def port(listens):
    with socket.socket() as held:
        held.bind(("127.0.0.1", 0))
        if listens:
            held.listen()
        yield held, f"http://127.0.0.1:{held.getsockname()[1]}"


def damage(service, part="/chunks/", fault="flipped"):
    [key] = (key for key in service.store.keys("observations/") if part in key)
    data = service.store.get(key)
    service.store.delete(key)
    if fault != "missing":
        service.store.put(key, FAULTS[fault](data))
    return key


@pytest.mark.parametrize("fault", [*FAULTS, "missing"])
@pytest.mark.parametrize("part", ["/chunks/", "/table/0-", "/table/"])
def test_a_node_that_alone_misreads_does_not_answer_that_the_store_is_damaged(
    service, node, part, fault
):
    sound = node("sound")
    answer = node("sick", Misreading(service.store, part, fault)).http.get(CHUNK)
    assert answer.status_code == 503 and sound.url in answer.json()["message"]


def test_a_node_that_alone_misreads_does_not_call_a_table_beyond_repair(service, node):
    node("sound")
    answer = node("sick", Misreading(service.store, "observations/")).put_chunk("obs", 0)
    assert answer.status_code == 503 and "finds it sound" in answer.json()["message"]


@pytest.mark.parametrize("fault", [*FAULTS, "missing"])
@pytest.mark.parametrize("part", ["/chunks/", "/table/0-"])
@pytest.mark.parametrize("nodes", [1, 2])
def test_real_damage_is_reported(service, node, nodes, part, fault):
    key, [first, *_] = damage(service, part, fault), [node(f"n{n}") for n in range(nodes)]
    answer = first.http.get(CHUNK)
    assert answer.status_code == 500
    assert answer.json()["message"].endswith(f"{key}: restore it or make it again.")


@pytest.mark.parametrize("other", ["refusing", "silent", "stranger", "itself"])
def test_damage_that_no_other_node_can_be_asked_about_is_named_but_not_affirmed(
    service, node, other
):
    key, own = damage(service), node("own")
    with port(listens=other == "silent") as (_, url):
        if other == "stranger":
            node("other", token="another cluster's")
        else:
            service.add_node("other", url=own.url if other == "itself" else url)
        if other == "silent":
            service.catalog.commit({}, {LEASE: encode(Lease(beat=LIVE_BEATS + 1))})
        answer = own.http.get(CHUNK)
    assert answer.status_code == 503
    assert key in answer.text and "no other can yet confirm" in answer.text


def test_a_misreading_node_with_no_peer_does_not_report_damage(service, node):
    own = node("own", Misreading(service.store, "/chunks/"))
    with port(listens=False) as (_, url):
        service.add_node("other", url=url)
        assert own.http.get(CHUNK).status_code == 503


def test_damage_waits_for_a_node_that_cannot_tell_yet(service, node):
    node("other", Misreading(service.store, "/chunks/", "away"))
    answer = node("sick", Misreading(service.store, "/chunks/")).http.get(CHUNK)
    assert answer.status_code == 503 and "/chunks/" in answer.text


def test_whoever_holds_a_nodes_port_gets_no_token_and_holds_nobody_up(service, node, monkeypatch):
    monkeypatch.setattr(second_opinions, "ANSWER_SECONDS", 0.5)
    key, own = damage(service), node("own")
    with port(listens=True) as (listener, url):
        service.add_node("other", url=url)
        assert own.http.get(CHUNK).status_code == 503
        listener.setblocking(False)
        with suppress(BlockingIOError), listener.accept()[0] as peer:  # if it was asked in time
            sent = peer.recv(2**16).decode()
            assert TOKEN not in sent and key not in sent


@pytest.mark.parametrize("question", ["", "forged", TOKEN])
def test_only_a_node_may_ask_for_a_second_opinion(service, question):
    headers = {second_opinions.QUESTION_HEADER: question}
    assert service.http.get(second_opinions.PATH, headers=headers).status_code == 401


@pytest.fixture
def stolen(service, node, monkeypatch):
    """Give a question that a stranger got at the port of node `other`, and that node."""
    questions = []

    async def squatter(node, headers, seconds):
        questions.append(headers)
        return second_opinions.DAMAGED

    other, sick = node("other"), node("sick", Misreading(service.store, "/chunks/"))
    monkeypatch.setattr(second_opinions, "_opinion_of", squatter)
    answer = sick.http.get(CHUNK)
    return questions[0], other, answer


def replay(question, node):
    return httpx.get(node.url + second_opinions.PATH, headers=question, trust_env=False).status_code


def test_a_stranger_cannot_confirm_a_misreading(stolen):
    assert stolen[2].status_code == 503 and "no other can yet confirm" in stolen[2].text


def test_a_question_is_answered_only_once_and_at_its_own_address(stolen, node):
    question, other, _ = stolen
    assert [replay(question, each) for each in (node("third"), other, other)] == [401, 204, 401]


def test_a_question_expires_by_the_beat_of_the_lease(service, stolen):
    service.catalog.commit({}, {LEASE: encode(Lease(beat=LIVE_BEATS))})
    assert replay(*stolen[:2]) == 401


def test_a_second_opinion_is_charged_to_the_user_who_caused_it(service, node, monkeypatch):
    users = []

    def verify(context, id, rows):
        users.append(REQUESTER.get().user)
        return ["It is damaged."], True

    monkeypatch.setattr(results, "_verify", verify)
    node("other")
    node("own").http.post("/runs/run/verify").raise_for_status()
    assert users == [CLUSTER.name] * 2


def test_a_run_that_has_no_result_yet_is_not_called_damaged(service, node, monkeypatch):
    async def finds_it_complete(*question):
        raise UnavailableError("Another node finds it sound.")

    service.add_node()
    service.simulate("simulated")
    run = service.client.invert("simulated", SIMULATION.image).id
    monkeypatch.setattr(second_opinions.SecondOpinions, "_ask", finds_it_complete)
    answer = service.http.post(f"/runs/{run}/verify")
    assert answer.status_code == 200 and "has no result" in answer.json()["problems"][0]


@pytest.mark.parametrize("misreading", [*FAULTS, "missing"])
@pytest.mark.parametrize("fault", ["flipped", "missing"])
def test_a_node_that_alone_misreads_a_mended_chunk_does_not_call_it_lost(
    service, node, fault, misreading
):
    damage(service, fault=fault)
    sound = node("sound")
    sound.put_chunk("obs", 0).raise_for_status()  # the node that ingested it would overwrite it
    answer = node("sick", Misreading(service.store, "-replaces-", misreading)).http.get(CHUNK)
    assert answer.status_code == 503 and sound.url in answer.json()["message"]
    damage(service, "-replaces-")
    assert sound.http.get(CHUNK).status_code == 500


def test_a_node_that_alone_misreads_a_spare_does_not_call_a_table_beyond_repair(service, node):
    damage(service, "/table/0-")
    node("sound")
    sick = Misreading(Misreading(service.store, "/chunks/"), "/spare/0-")
    answer = node("sick", sick).put_chunk("obs", 0)
    assert answer.status_code == 503 and "finds it sound" in answer.json()["message"]


@pytest.mark.parametrize("is_real", [False, True])
def test_verifying_lists_problems_only_if_another_node_finds_some(
    service, node, monkeypatch, is_real
):
    def verify(context, id, rows):
        assert (id, rows) == ("run", True)
        return ["It is damaged."] * (is_real or isinstance(context.store, Misreading)), True

    monkeypatch.setattr(results, "_verify", verify)
    node("sound")
    answer = node("sick", Misreading(service.store, "runs/")).http.post("/runs/run/verify?rows=1")
    assert answer.status_code == (200 if is_real else 503)
    assert answer.json().get("problems") == (["It is damaged."] if is_real else None)


@pytest.mark.parametrize("part", ["/table/", "/chunks/"])
def test_a_read_that_a_deletion_overtakes_finds_nothing(service, node, part):
    deletion, id = Deletion(service.catalog, service.store), service.client.observation("obs").id

    class Overtaken(Misreading):
        def get(self, key, *span):
            if part in key and not service.catalog.get(f"deleted/observations/{id}/"):
                deletion.delete_observation("obs", id, CLUSTER)
                deletion.empty(f"observations/{id}/")
            return self._store.get(key, *span)

    assert node("a", Overtaken(service.store, part)).http.get(CHUNK).status_code == 404
