"""The transport for large answers, against a server that fails in each way that a node can."""

import os
import socket
import ssl
import threading
from contextlib import contextmanager, suppress
from http.client import parse_headers

import httpx
import pytest

from skyfacet.client.transfers import BulkTransport
from tests.support.servers import make_keys

BODY = os.urandom(3 * 2**20 + 5)
WHOLE = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\nX-Note: a\r\n\r\n" % len(BODY) + BODY


@contextmanager
def server(*connections: list[bytes], tls: ssl.SSLContext | None = None):
    """Give each connection in turn its answers, and close it. Yield the URL and the requests."""
    heard = list[bytes]()

    def serve() -> None:
        for answers in connections:
            peer, _ = listener.accept()
            with suppress(OSError), tls.wrap_socket(peer, True) if tls else peer as peer:
                for answer in answers:
                    heard.append(peer.recv(2**16))
                    peer.sendall(answer)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        (thread := threading.Thread(target=serve, daemon=True)).start()
        yield f"http{'s' * bool(tls)}://127.0.0.1:{listener.getsockname()[1]}", heard
        thread.join(60)


def client(tls: ssl.SSLContext | None = None, timeout: float = 60) -> httpx.Client:
    return httpx.Client(transport=BulkTransport(tls), timeout=timeout, trust_env=False)


def test_a_connection_is_used_again_and_is_replaced_once_it_has_been_closed(monkeypatch):
    monkeypatch.setattr(BulkTransport._close_old_connections, "__defaults__", (600,))
    with server([WHOLE, WHOLE], [WHOLE]) as (url, heard), client() as http:
        for _ in range(3):
            answer = http.get(f"{url}/a?b=c")
            assert answer.content == BODY and answer.headers["x-note"] == "a"
    assert len(heard) == 3 and heard[0].startswith(b"GET /a?b=c HTTP/1.1\r\n")
    assert heard[0].lower().count(b"host:") == 1


@pytest.mark.parametrize("answer", [b"", b"nonsense\r\n", WHOLE[:1000], WHOLE[:-1]], ids=len)
def test_an_answer_that_is_cut_short_is_no_answer(answer):
    with server([answer]) as (url, _), client() as http, pytest.raises(httpx.ReadError):
        http.get(url)


def test_silence_and_absence_are_told_apart():
    with server() as (url, _), client(timeout=0.5) as http, pytest.raises(httpx.TimeoutException):
        http.get(url)
    with socket.socket() as unheard, client() as http, pytest.raises(httpx.ConnectError):
        unheard.bind(("127.0.0.1", 0))
        http.get(f"http://127.0.0.1:{unheard.getsockname()[1]}")


def test_nothing_is_sent_to_a_listener_that_is_refused():
    def refuse(_):
        raise PermissionError("Another user listens.")

    with server([WHOLE]) as (url, heard), client() as http, pytest.raises(httpx.ConnectError):
        http.get(url, extensions={"vet": refuse})
    assert not any(heard)


def test_a_certificate_must_be_trusted_and_for_that_name(tmp_path):
    keys, tls = make_keys(tmp_path), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys.certificate, keys.key)
    trusting = ssl.create_default_context(cafile=keys.ca)
    with server([WHOLE], [WHOLE], [WHOLE], tls=tls) as (url, heard), client(trusting) as http:
        assert http.get(url).content == BODY
        for other, named in ((client(ssl.create_default_context()), url), (http, _by_name(url))):
            with pytest.raises(httpx.ConnectError, match="CERTIFICATE_VERIFY_FAILED"):
                other.get(named)
    assert len(heard) == 1


def _by_name(url: str) -> str:
    return url.replace("127.0.0.1", "localhost")


def echo(listener: socket.socket, tls: ssl.SSLContext | None, connections: int) -> None:
    """Answer one request of each connection with its body, and close the connection unasked."""
    for _ in range(connections):
        peer, _ = listener.accept()
        with tls.wrap_socket(peer, True) if tls else peer as peer, peer.makefile("rb") as file:
            file.readline()
            body = file.read(int(parse_headers(file)["Content-Length"]))
            peer.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body) + body)


@pytest.mark.parametrize("is_secure", [False, True])
def test_a_body_is_sent_whole_and_again_if_its_connection_was_closed(is_secure, tmp_path):
    keys, tls = make_keys(tmp_path), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys.certificate, keys.key)
    trusting = ssl.create_default_context(cafile=keys.ca)
    pieces, length = [memoryview(BODY)[:7], memoryview(BODY)[7:]], str(len(BODY))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        serving = listener, tls if is_secure else None, 2
        threading.Thread(target=echo, args=serving, daemon=True).start()
        url = f"http{'s' * is_secure}://127.0.0.1:{listener.getsockname()[1]}"
        with client(trusting if is_secure else None) as own:
            for _ in range(2):
                answer = own.put(url, content=pieces, headers={"Content-Length": length})
                assert answer.content == BODY


def test_a_refusal_is_heard_although_the_body_could_not_be_sent():
    refusal, body = b"HTTP/1.1 413 Too Large\r\nContent-Length: 2\r\n\r\nno", 20 * BODY
    with server([refusal]) as (url, _), client() as own:
        assert own.put(url, content=body).status_code == 413
