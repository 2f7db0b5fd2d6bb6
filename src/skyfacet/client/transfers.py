"""Moving large bodies between a socket and the caller's own memory, with no copy.

httpx's own transport parses and copies every 16 to 64 KB in Python, which held a client to a
quarter of a 10 Gbit/s link however many threads it had. With TLS it also copies all that is left of
a piece after sending each record. See journal/exports.md and journal/checking-uploads.md.
"""

import http.client
import io
import socket
import ssl
import time
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar

import httpx

from skyfacet.network.progress import acknowledged_bytes
from skyfacet.system import allocator

T = TypeVar("T")

_IDLE_SECONDS = 5.0  # for which a connection is kept, well within the service's own limit
_LOOK_SECONDS = 0.25  # between looks at the progress of a transfer that is waiting


class _Link(io.RawIOBase):
    """A socket as `http.client` uses it, which times out only if no byte moves either way."""

    def __init__(self, connection: socket.socket) -> None:
        self.socket = connection
        self.timeout = 0.0
        self.watch: Callable[[bool], None] = lambda has_moved: None
        self._early = b""  # of an answer that came before the body was sent
        connection.settimeout(_LOOK_SECONDS)

    def sendall(self, data: bytes | memoryview) -> None:
        rest = memoryview(data)
        while rest:
            rest = rest[self._patiently(self.socket.send, rest) :]

    def has_answer(self) -> bool:
        """Return at once whether any of the answer has come."""
        self.socket.setblocking(False)
        try:
            with suppress(BlockingIOError, ssl.SSLWantReadError):
                self._early = self._early or self.socket.recv(1)
        finally:
            self.socket.settimeout(_LOOK_SECONDS)
        return bool(self._early)

    def makefile(self, mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        if self._early:
            buffer[:1], self._early = self._early, b""
            return 1
        return self._patiently(self.socket.recv_into, buffer)

    def close(self) -> None:
        """Do nothing, since each answer closes its file. The transport closes `socket`."""

    def _patiently(self, transfer: Callable[[Any], T], data: Any) -> T:
        silent, before = 0.0, None
        while True:
            try:
                done = transfer(data)
            except TimeoutError:
                now = acknowledged_bytes(self.socket)
            else:
                self.watch(True)
                return done
            has_moved, before = before not in (None, now), now
            silent = 0.0 if has_moved else silent + _LOOK_SECONDS
            self.watch(has_moved)
            if silent >= self.timeout:
                raise TimeoutError("timed out")


class BulkTransport(httpx.BaseTransport):
    """A transport for requests whose bodies, if any, have a known length, and can be sent again.

    Safe to share between threads.

    A request's extension `vet` is called with each new socket before anything is sent on it.
    Its `watch` is told several times a second whether bytes have moved, and may raise to end it.
    """

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        """Speak TLS with these settings, or without them plain HTTP."""
        self._tls = tls
        self._idle = defaultdict[bytes, deque[tuple[_Link, float]]](deque)

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        if request.url.scheme != ("https" if self._tls else "http") or not request.url.host:
            raise httpx.UnsupportedProtocol(f"{request.url} is no address of a service.")
        idle = self._idle[request.url.netloc]
        self._close_old_connections()
        with suppress(IndexError, _ClosedWhileIdleError):
            return self._exchange(idle.pop()[0], request, is_new=False)
        return self._exchange(self._connect(request), request, is_new=True)

    def close(self) -> None:
        self._close_old_connections(seconds=0.0)

    def _connect(self, request: httpx.Request) -> _Link:
        host, seconds = request.url.raw_host.decode(), request.extensions["timeout"]["connect"]
        port = request.url.port or (http.client.HTTPS_PORT if self._tls else http.client.HTTP_PORT)
        vet: Callable[[socket.socket], None] = request.extensions.get("vet", lambda _: None)
        connection = http.client.HTTPConnection(host, port, seconds)
        try:
            connection.connect()
            vet(connection.sock)
            if self._tls:
                connection.sock = self._tls.wrap_socket(connection.sock, server_hostname=host)
        except OSError as error:
            connection.close()
            kind = httpx.ConnectTimeout if isinstance(error, TimeoutError) else httpx.ConnectError
            raise kind(str(error)) from error
        return _Link(connection.sock)

    def _exchange(self, link: _Link, request: httpx.Request, is_new: bool) -> httpx.Response:
        answer, connection = None, http.client.HTTPConnection("")  # the request names its host
        connection.sock = link
        try:
            link.timeout = request.extensions["timeout"]["read"]
            link.watch = request.extensions.get("watch", lambda has_moved: None)
            path, headers = request.url.raw_path.decode(), dict(request.headers)
            connection.request(request.method, path, headers=headers)
            is_whole = _send_body(link, request)
            with connection.getresponse() as answer:
                stream = httpx.ByteStream(_read_body(answer))
        except BaseException as error:
            link.socket.close()
            if isinstance(error, TimeoutError):
                raise httpx.ReadTimeout(str(error)) from error
            if isinstance(error, OSError | http.client.HTTPException):
                kind = _ClosedWhileIdleError if not is_new and answer is None else httpx.ReadError
                raise kind(str(error)) from error
            if isinstance(error, ValueError):  # a header that cannot be sent
                raise httpx.LocalProtocolError("A header is not valid.") from None
            raise
        link.watch = lambda has_moved: None  # which may hold the body
        if is_whole and connection.sock:  # or else the service has asked for it to be closed
            self._idle[request.url.netloc].append((link, time.monotonic()))
        else:
            link.socket.close()
        headers_as_sent = [
            (name.encode("latin-1"), value.encode("latin-1")) for name, value in answer.getheaders()
        ]
        return httpx.Response(answer.status, headers=headers_as_sent, stream=stream)

    def _close_old_connections(self, seconds: float = _IDLE_SECONDS) -> None:
        for idle in list(self._idle.values()):
            with suppress(IndexError):
                while time.monotonic() - idle[0][1] >= seconds:
                    idle.popleft()[0].socket.close()


def _send_body(link: _Link, request: httpx.Request) -> bool:
    """Send it in full packets, not one for each of TLS's records. Return whether all was sent.

    A slow link is spared the rest of a body that has already been refused.
    """
    assert isinstance(request.stream, httpx.SyncByteStream)
    if not int(request.headers.get("Content-Length", 0)):
        return True
    slow_from = time.monotonic() + _LOOK_SECONDS
    with suppress(ConnectionError, ssl.SSLEOFError):  # a service that closed it may have said why
        link.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        for piece in request.stream:
            if time.monotonic() >= slow_from and link.has_answer():
                return False
            link.sendall(piece)
        link.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        return True
    return False


def _read_body(answer: http.client.HTTPResponse) -> bytes:
    if (size := answer.length or 0) < allocator.HUGE_PAGE:
        return answer.read()
    body, unfilled = allocator.bytes_to_fill(size)
    if answer.readinto(unfilled) < size:
        raise http.client.IncompleteRead(b"", size)
    return body


class _ClosedWhileIdleError(Exception):
    """The other end has closed a connection that was kept, so a new one is worth trying."""
