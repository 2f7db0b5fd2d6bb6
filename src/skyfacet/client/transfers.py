"""Moving large bodies between a socket and the caller's own memory, with no copy.

httpx's own transport parses and copies every 16 to 64 KB in Python, which held a client to a
quarter of a 10 Gbit/s link however many threads it had. With TLS it also copies all that is left of
a piece after sending each record. See journal/exports.md and journal/checking-uploads.md.
"""

import http.client
import socket
import ssl
import time
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress

import httpx

from skyfacet.system import allocator

_IDLE_SECONDS = 5.0  # for which a connection is kept, well within the service's own limit


class BulkTransport(httpx.BaseTransport):
    """A transport for requests whose bodies, if any, have a known length, and can be sent again.

    Safe to share between threads.

    A request's extension `vet` is called with each new socket before anything is sent on it.
    """

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        """Speak TLS with these settings, or without them plain HTTP."""
        self._tls = tls
        self._idle = defaultdict[bytes, deque[tuple[http.client.HTTPConnection, float]]](deque)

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

    def _connect(self, request: httpx.Request) -> http.client.HTTPConnection:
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
        return connection

    def _exchange(
        self, connection: http.client.HTTPConnection, request: httpx.Request, is_new: bool
    ) -> httpx.Response:
        answer = None
        try:
            connection.sock.settimeout(request.extensions["timeout"]["read"])
            path, headers = request.url.raw_path.decode(), dict(request.headers)
            connection.request(request.method, path, headers=headers)
            _send_body(connection.sock, request)
            with connection.getresponse() as answer:
                stream = httpx.ByteStream(_read_body(answer))
        except BaseException as error:
            connection.close()
            if isinstance(error, TimeoutError):
                raise httpx.ReadTimeout(str(error)) from error
            if isinstance(error, OSError | http.client.HTTPException):
                kind = _ClosedWhileIdleError if not is_new and answer is None else httpx.ReadError
                raise kind(str(error)) from error
            if isinstance(error, ValueError):  # a header that cannot be sent
                raise httpx.LocalProtocolError("A header is not valid.") from None
            raise
        if connection.sock:  # or else the service has asked for it to be closed
            self._idle[request.url.netloc].append((connection, time.monotonic()))
        headers_as_sent = [
            (name.encode("latin-1"), value.encode("latin-1")) for name, value in answer.getheaders()
        ]
        return httpx.Response(answer.status, headers=headers_as_sent, stream=stream)

    def _close_old_connections(self, seconds: float = _IDLE_SECONDS) -> None:
        for idle in list(self._idle.values()):
            with suppress(IndexError):
                while time.monotonic() - idle[0][1] >= seconds:
                    idle.popleft()[0].close()


def _send_body(link: socket.socket, request: httpx.Request) -> None:
    """Send it in full packets, and not in one for each of TLS's records."""
    assert isinstance(request.stream, httpx.SyncByteStream)
    if int(request.headers.get("Content-Length", 0)):
        # A service that has closed the connection may have said why.
        with suppress(ConnectionError, ssl.SSLEOFError):
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            for piece in request.stream:
                link.sendall(piece)
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)


def _read_body(answer: http.client.HTTPResponse) -> bytes:
    if (size := answer.length or 0) < allocator.HUGE_PAGE:
        return answer.read()
    body, unfilled = allocator.bytes_to_fill(size)
    if answer.readinto(unfilled) < size:
        raise http.client.IncompleteRead(b"", size)
    return body


class _ClosedWhileIdleError(Exception):
    """The other end has closed a connection that was kept, so a new one is worth trying."""
