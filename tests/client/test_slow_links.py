"""A transfer or a plan that is slow goes on for as long as it advances, and is not begun again."""

import signal
import socket
import threading
import time
import timeit
from contextlib import ExitStack, contextmanager, suppress
from functools import partial

import httpx
import pytest
from fastapi import FastAPI

from skyfacet.api.schemas import CHECKSUM_HEADER
from skyfacet.client import Client
from skyfacet.client.connection import RetryPolicy
from skyfacet.client.transfers import BulkTransport
from skyfacet.errors import UnavailableError
from skyfacet.service.access.gatekeeper import Gatekeeper
from skyfacet.service.limits import Budget, Limits
from skyfacet.service.limits.children import ChildProcessPool
from skyfacet.service.server import serving
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.cluster.users import CLUSTER, Credential
from skyfacet.store import checksum
from tests.support.service import NEW, SIMULATION, TOKEN, running_service

SILENCE = 6.0  # seconds that are allowed. Everything here takes over twice as long.
SETUP = f"import time; until = time.monotonic() + {2.5 * SILENCE}"


@contextmanager
def slow_link(url, allowance):
    """Yield the URL of a relay that passes `allowance()` bytes each way, 20 times a second."""

    def carry(source, target):
        with suppress(OSError):
            while data := source.recv(allowance()):
                target.sendall(data)
                time.sleep(0.05)
            target.shutdown(socket.SHUT_WR)

    def accept():
        with suppress(OSError):
            while True:
                near, far = (stack.enter_context(each) for each in (listener.accept()[0], narrow()))
                far.connect(("127.0.0.1", httpx.URL(url).port))
                for ends in (near, far), (far, near):
                    threading.Thread(target=carry, args=ends, daemon=True).start()

    def narrow():
        made = socket.socket()
        made.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        return made

    with ExitStack() as stack:
        listener = stack.enter_context(narrow())
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        threading.Thread(target=accept, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def bulk_client(url):
    headers = {"Authorization": f"Bearer {TOKEN}"}
    return httpx.Client(
        transport=BulkTransport(None), base_url=url, headers=headers, timeout=SILENCE
    )


def slow_at_first():
    """An allowance of 10 kB/s, until that has lasted far longer than a silence may."""
    until = time.monotonic() + 2.5 * SILENCE
    return lambda: 500 if time.monotonic() < until else 2**16


def test_an_upload_that_trickles_is_stored_at_its_first_try(tmp_path):
    chunks = [SIMULATION.chunk(index) for index in range(2)]
    body = b"".join(part for chunk in chunks for part in encode_chunk(chunk))
    assert len(body) > 10_000 * 2.5 * SILENCE
    with running_service(tmp_path, Limits(stall_seconds=SILENCE)) as service:
        path = f"/observations/obs/chunks?id={service.client.open('obs', NEW).id}&index=0&index=1"
        with slow_link(service.url, slow_at_first()) as url, bulk_client(url) as http:
            http.put(path, content=body, headers={CHECKSUM_HEADER: checksum(body)})
        assert service.client.received("obs") == [0, 1]


def test_a_download_that_trickles_is_not_cut_off(tmp_path):
    with running_service(tmp_path, Limits(stall_seconds=SILENCE)) as service:
        service.add_large_chunk("obs")
        with socket.socket() as peer:
            peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**13)
            peer.connect(("127.0.0.1", httpx.URL(service.url).port))
            head = f"Authorization: Bearer {TOKEN}\r\nConnection: close"
            peer.sendall(f"GET /observations/obs/chunks/0 HTTP/1.1\r\n{head}\r\n\r\n".encode())
            heard = bytearray()
            for _ in range(round(2.5 * SILENCE / 0.05)):
                heard += peer.recv(1000)
                time.sleep(0.05)
            while more := peer.recv(2**20):
                heard += more
        assert heard.endswith(service.http.get("/observations/obs/chunks/0").content)


def test_a_slow_link_is_spared_the_rest_of_a_refused_upload(service):
    drawn = []

    def pieces():
        for _ in range(4000):
            time.sleep(0.01)
            drawn.append(None)
            yield bytes(1000)

    with bulk_client(service.url) as http:
        headers = {"Content-Length": "4000000", "Authorization": "Bearer wrong"}
        answer = http.put("/observations/a/chunks/0", content=pieces(), headers=headers, timeout=60)
        assert answer.status_code == 401 and len(drawn) < 4000
        assert http.get("/health", timeout=60).status_code == 204


@contextmanager
def planner(work):
    """Yield a client of a service whose `POST /plans` does some work, and a list of its tries."""

    class Anyone:
        async def identify(self, *_):
            return Credential(CLUSTER, TOKEN, 0)

    app, budget, tries = FastAPI(), Budget("planning", 2, 4, 1.0), []

    @app.post("/plans")
    async def plan():
        tries.append(None)
        return await budget.run(work)

    app.add_middleware(Gatekeeper, callers=Anyone(), limits=Limits())
    with serving(app) as url, Client(url, TOKEN, patience=0) as client:
        yield partial(client.connection.request, "POST", "/plans", RetryPolicy(SILENCE, 1)), tries


@pytest.fixture(scope="module")
def children():
    pool = ChildProcessPool(Limits())
    pool.call(int, deadline=True)  # which waits for its imports
    return pool


@pytest.mark.parametrize("in_child", [False, True])
def test_a_plan_is_awaited_for_as_long_as_it_is_being_computed(children, in_child):
    work = partial(timeit.timeit, "while time.monotonic() < until: pass", SETUP, number=1)
    with planner(partial(children.call, work, True) if in_child else work) as (ask, tries):
        assert ask().json() > 2 * SILENCE
    assert len(tries) == 1


def test_a_plan_whose_process_is_paused_is_taken_for_silence(children):
    pause = partial(signal.raise_signal, signal.SIGSTOP)
    with planner(partial(children.call, pause, True)) as (ask, _), pytest.raises(UnavailableError):
        ask()
