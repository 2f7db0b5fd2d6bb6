"""The HTTP server, as clients other than Skyfacet's speak to it."""

import queue
import socket
from contextlib import contextmanager, suppress

import httpx
import pytest
from fastapi import FastAPI, Request
from fastapi.responses import Response, StreamingResponse

from skyfacet.service import protocol
from skyfacet.service.server import serving

GET = b"GET /word?text=%s HTTP/1.1\r\nHost: test\r\n\r\n"
CLOSINGS = queue.Queue()


@pytest.fixture(scope="module")
def url():
    app = FastAPI()

    @app.api_route("/word", methods=["GET", "HEAD", "PUT"])
    def word(text: str) -> str:
        return text

    @app.put("/length")
    async def length(request: Request) -> int:
        return len(await request.body())

    @app.get("/list")
    def listing(breaks: bool) -> StreamingResponse:
        def pieces():
            yield from (b"a", b"", b"b" * 300)
            assert not breaks

        return StreamingResponse(pieces())

    @app.get("/large")
    def large(request: Request) -> Response:
        CLOSINGS.put(request.state.disconnected)
        return Response(bytes(2**26))

    with serving(app) as url:
        yield url


@contextmanager
def connected(url):
    with socket.create_connection(("127.0.0.1", httpx.URL(url).port), timeout=60) as peer:
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        yield peer


def read_until(peer, ending=None):
    """What arrives up to this ending, or until the connection closes."""
    heard = b""
    with suppress(ConnectionError):
        while not (ending and heard.endswith(ending)) and (more := peer.recv(2**16)):
            heard += more
    return heard


@pytest.mark.parametrize("step", [1, 3, 10**6])
def test_requests_in_a_row_are_answered_in_order_and_an_unread_body_is_never_one(url, step):
    hidden = GET % b"hidden"
    unread = b"PUT /word?text=second HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % len(hidden)
    sent = GET % b"first" + unread + hidden + b"\r\n" + GET % b"third"
    with connected(url) as peer:
        for at in range(0, len(sent), step):
            peer.sendall(sent[at : at + step])
        heard = read_until(peer, b'"third"')
    assert heard.split(b'"')[1::2] == [b"first", b"second", b"third"]


@pytest.mark.parametrize(
    "head",
    [
        b"nonsense\r\n",
        b"GET /\xff HTTP/1.1\r\n\r\n",
        b"GET /word?text=a HTTP/1.1\nHost: test\n\n",
        b"PUT /length HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
        b"PUT /length HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n",
        b"PUT /length HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
    ],
)
def test_a_malformed_head_is_refused_and_nothing_behind_it_is_answered(url, head):
    with connected(url) as peer:
        peer.sendall(head + GET % b"behind")
        heard = read_until(peer)
    assert heard.startswith(b"HTTP/1.1 400") and b"behind" not in heard


def test_an_endless_head_closes_its_connection(url):
    with connected(url) as peer:
        with suppress(ConnectionError):
            peer.sendall(b"GET /word HTTP/1.1\r\nLong: " + b"a" * protocol.MAX_HEAD_BYTES)
        assert read_until(peer) == b""


def test_a_silent_connection_is_closed(url, monkeypatch):
    monkeypatch.setattr(protocol, "IDLE_SECONDS", 0.05)
    with connected(url) as peer:
        assert read_until(peer) == b""


def test_so_is_one_whose_answer_is_never_read(url, monkeypatch):
    with connected(url) as peer:
        peer.sendall(b"GET /large HTTP/1.1\r\n\r\n")
        closed = CLOSINGS.get(timeout=60)
        monkeypatch.setattr(protocol, "IDLE_SECONDS", 0.05)  # once the request has come
        assert closed.wait(120)


def test_a_client_that_asks_leave_to_send_its_body_gets_it(url):
    with connected(url) as peer:
        peer.sendall(b"PUT /length HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 7\r\n\r\n")
        assert read_until(peer, b"\r\n\r\n") == b"HTTP/1.1 100 Continue\r\n\r\n"
        peer.sendall(bytes(7))
        assert read_until(peer, b"\r\n\r\n7").startswith(b"HTTP/1.1 200")


def test_long_bodies_answers_without_one_and_streams_share_a_connection(url):
    with httpx.Client(base_url=url, timeout=60, trust_env=False) as http:
        assert http.put("/length", content=bytes(5 * 2**20)).json() == 5 * 2**20
        assert http.head("/word?text=a").content == b""
        assert http.get("/list?breaks=0").content == b"a" + b"b" * 300
        with pytest.raises(httpx.RemoteProtocolError):  # it must not pass for a shorter list
            http.get("/list?breaks=1")


def test_a_client_of_http_1_0_reads_a_stream_until_the_connection_closes(url):
    with connected(url) as peer:
        peer.sendall(b"GET /list?breaks=0 HTTP/1.0\r\n\r\n")
        assert read_until(peer).endswith(b"\r\n\r\na" + b"b" * 300)
