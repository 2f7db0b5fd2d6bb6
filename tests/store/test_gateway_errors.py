"""A gateway's own errors say nothing about the objects behind it."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from skyfacet.errors import NotFoundError
from skyfacet.store.s3 import S3Store
from tests.support.servers import CREDENTIALS

OBJECT = b"visibilities"


class FixedAnswer(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        status, body = self.server.answer
        self.send_response(status)
        self.send_header("ETag", '"1"')
        self.send_header("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


@contextmanager
def gateway(status: int, body: bytes) -> Iterator[str]:
    with ThreadingHTTPServer(("127.0.0.1", 0), FixedAnswer) as server:
        server.answer = status, body
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("status", [503, 404])
def test_a_read_leaves_a_proxy_that_has_no_backend(status, monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    monkeypatch.setattr("random.randrange", lambda _: 0)  # so that it begins with the first
    with gateway(status, b"There is no backend.") as broken, gateway(200, OBJECT) as sound:
        assert S3Store("bucket", "", [broken, sound]).get("key") == OBJECT


def test_a_key_is_missing_if_the_server_itself_says_so(monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    answer = b"<Error><Code>NoSuchKey</Code></Error>"
    with gateway(404, answer) as sound, pytest.raises(NotFoundError):
        S3Store("bucket", "", [sound]).get("key")
