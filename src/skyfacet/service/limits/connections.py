"""The connections of one API process. When there are too many, whoever has the most loses some.

Refusing new connections would let anyone shut the API by opening idle ones, with no token.
"""

import asyncio
import select
import socket
import sys
import threading
import time
from collections import defaultdict
from contextlib import suppress
from functools import partial
from typing import Any

import uvicorn
from starlette.types import ASGIApp, Message, Receive, Scope, Send
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol, RequestResponseCycle

from skyfacet.system.machine import raise_file_limit

MAX_CONNECTIONS = 2000
"""The most open connections. Each may buffer some hundred kilobytes before any budget has seen
it."""

MAX_HEAD_BYTES = 2**17
"""The most bytes in a request's line and headers, which the parser would otherwise collect for
ever."""

MAX_PIPELINED = 16
"""The most requests that may wait behind another on one connection."""

_PIECE_BYTES, _PIECE_SECONDS = 2**20, 0.05
_READ_BYTES = 2**18  # at a time, so that the parser's copy stays in the processor's cache
_MAX_ACCEPTED_AT_ONCE = 64
_REST_FACTOR = 2  # times as long as a batch took, since much of its work comes in later turns
_MAX_REST_SECONDS = 1.0  # or a process that froze during a batch would stay deaf after it woke


class _PlacedBody:
    """A request's body, which goes straight into a buffer and is announced in long pieces.

    Otherwise each piece would be copied three times, and would wake every layer of the application.
    """

    def __init__(self, cycle: RequestResponseCycle, buffer: memoryview) -> None:
        self.cycle, self._buffer = cycle, buffer
        self._taken = self._filled = 0
        self._timer: asyncio.TimerHandle | None = None
        self.add(cycle.body)
        cycle.body.clear()

    def add(self, piece: bytes | bytearray) -> None:
        self._buffer[self._filled : self._filled + len(piece)] = piece
        self.advance(len(piece))

    def unfilled(self) -> memoryview:
        return self._buffer[self._filled : self._filled + _READ_BYTES]

    def advance(self, size: int) -> None:
        """Note that so many more bytes are in their place."""
        self._filled += size
        if self._filled - self._taken >= _PIECE_BYTES:
            self.cycle.message_event.set()
        elif size and not self._timer:  # the application must still see a slow sender's progress
            announce = self.cycle.message_event.set
            self._timer = asyncio.get_running_loop().call_later(_PIECE_SECONDS, announce)

    def take(self) -> memoryview:
        """Return the part of the buffer that has been filled since the last call."""
        if self._timer:
            self._timer.cancel()
        start, self._taken, self._timer = self._taken, self._filled, None
        return self._buffer[start : self._filled]


class _Connection(HttpToolsProtocol):
    """One HTTP connection, which tells its requests when the client has disconnected.

    Each request finds `state["disconnected"]`, a `threading.Event`, `state["closed"]`, which is
    the same for the event loop, and `state["has_left"]`. Before it reads any of its body, it may
    give `state["receive_into"]` a buffer of that size, and then receives views of the buffer.
    """

    def __init__(self, server: uvicorn.Server, peer: socket.socket) -> None:
        self.disconnected = threading.Event()
        self._descriptor = peer.fileno()
        self.closed = asyncio.Event()
        state = {"disconnected": self.disconnected, "has_left": self.has_left}
        super().__init__(server.config, server.server_state, state | {"closed": self.closed})
        self.app = partial(self._answer, self.app)
        self._user: str | None = None
        self._head_bytes: int | None = 0  # None while a body arrives
        self._placed: _PlacedBody | None = None
        self._is_in_place = False  # the bytes that are being parsed

    async def _answer(self, app: ASGIApp, scope: Scope, receive: Receive, send: Send) -> None:
        placed = None

        def receive_into(buffer: memoryview) -> None:
            nonlocal placed
            if self.cycle.scope["state"] is scope["state"]:  # or else it has all arrived
                placed = self._placed = _PlacedBody(self.cycle, buffer)

        async def receive_in_place() -> Message:
            message = await receive()
            if placed and message["type"] == "http.request":
                message["body"] = placed.take()
            return message

        scope["state"]["receive_into"] = receive_into
        try:
            await app(scope, receive_in_place, send)
        finally:
            if self._placed is placed:
                self._placed = None
            placed = None  # since the scope outlives the request, and must not keep its body

    def has_left(self) -> bool:
        """Return whether the client has closed the connection. Any thread may ask.

        It asks the kernel, since the event loop of a process that has just woken may not know yet.
        """
        poll = select.poll()
        poll.register(self._descriptor, select.POLLRDHUP)
        # The event is set before the descriptor is closed, and so before it can be another's.
        return bool(poll.poll(0)) or self.disconnected.is_set()

    def user(self) -> str | None:
        """Return the last user who authenticated on this connection, or None if nobody has."""
        if self.scope and (user := self.scope.get("user")):
            self._user = user.name  # type: ignore[attr-defined]
        return self._user

    def place_for_next_bytes(self) -> memoryview | None:
        """Return where the next bytes to arrive belong, if they are of a body that has a buffer."""
        if (placed := self._placed) and placed.cycle is self.cycle and self.cycle.more_body:
            return placed.unfilled() or None
        return None

    def received_in_place(self, data: memoryview) -> None:
        """Take bytes that have been read into `place_for_next_bytes`. The parser counts them."""
        self._is_in_place = True
        try:
            self.data_received(data)
        finally:
            self._is_in_place = False

    def data_received(self, data: bytes | memoryview) -> None:
        if self._head_bytes is not None:
            self._head_bytes += len(data)
        super().data_received(data)
        if (self._head_bytes or 0) > MAX_HEAD_BYTES or len(self.pipeline) > MAX_PIPELINED:
            self.transport.abort()

    def on_message_begin(self) -> None:
        self.user()  # before the last request's scope is replaced
        super().on_message_begin()

    def on_headers_complete(self) -> None:
        # Chunked bodies are refused, but their trailers would be collected like headers.
        chunked = any(name == b"transfer-encoding" for name, _ in self.headers)
        self._head_bytes = 0 if chunked else None
        super().on_headers_complete()

    def on_body(self, body: bytes) -> None:
        if self._placed and self._placed.cycle is self.cycle:
            if self._is_in_place:
                self._placed.advance(len(body))
            else:
                self._placed.add(body)
        else:
            super().on_body(body)

    def on_message_complete(self) -> None:
        self._head_bytes = 0
        super().on_message_complete()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.disconnected.set()
        self.closed.set()


class _Reader(asyncio.BufferedProtocol):
    """Has the event loop read and decrypt a connection's uploads straight into their buffers.

    It lends buffers only to a protocol that is not an `asyncio.Protocol`, as uvicorn's is.
    """

    def __init__(self, connection: _Connection, scratch: memoryview) -> None:
        """All other bytes pass through `scratch`, which the loop's connections may share."""
        self._connection, self._scratch = connection, scratch

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._connection.place_for_next_bytes() or self._scratch

    def buffer_updated(self, nbytes: int) -> None:
        if place := self._connection.place_for_next_bytes():
            self._connection.received_in_place(place[:nbytes])
        else:
            self._connection.data_received(self._scratch[:nbytes])

    def connection_made(self, transport: Any) -> None:
        self._connection.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._connection.connection_lost(exc)

    def pause_writing(self) -> None:
        self._connection.pause_writing()

    def resume_writing(self) -> None:
        self._connection.resume_writing()


class Server(uvicorn.Server):
    """A uvicorn server that limits its open connections, counting those still in a TLS
    handshake.
    """

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        await super().startup([])
        assert sockets
        self._listener = sockets[0]
        self._listener.setblocking(False)
        self._open: dict[asyncio.Task[None], _Connection] = {}  # oldest first
        self._limit = min(MAX_CONNECTIONS, raise_file_limit() // 2)
        self._batch, self._scratch = 1, memoryview(bytearray(_READ_BYTES))
        self._listen()

    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        asyncio.get_running_loop().remove_reader(self._listener.fileno())
        await super().shutdown(sockets)

    def _listen(self) -> None:
        if not self.should_exit:
            asyncio.get_running_loop().add_reader(self._listener.fileno(), self._accept)

    def _accept(self) -> None:
        """Accept one connection, so that sibling processes get their turns, or more during a
        backlog.

        It rests after a full batch. A request takes many turns of the event loop, and in a flood
        it would otherwise wait behind a batch in each.
        """
        began = time.monotonic()
        for _ in range(self._batch):
            try:
                peer, _ = self._listener.accept()
            except OSError:
                self._batch = 1
                return
            if len(self._open) >= self._limit:
                self._close_excess_connections()
            connection = _Connection(self, peer)
            task = asyncio.create_task(self._serve_connection(peer, connection))
            self._open[task] = connection
            task.add_done_callback(partial(self._forget, peer, connection))
        if self._batch == _MAX_ACCEPTED_AT_ONCE:
            (loop := asyncio.get_running_loop()).remove_reader(self._listener.fileno())
            rest = _REST_FACTOR * (time.monotonic() - began)
            loop.call_later(min(rest, _MAX_REST_SECONDS), self._listen)
        self._batch = min(2 * self._batch, _MAX_ACCEPTED_AT_ONCE) if self._has_backlog() else 1

    def _has_backlog(self) -> bool:
        """Return whether more connections wait to be accepted than a few clients would open at
        once. Linux only.
        """
        info = self._listener.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)
        return int.from_bytes(info[24:28], sys.byteorder) > _MAX_ACCEPTED_AT_ONCE  # tcpi_unacked

    async def _serve_connection(self, peer: socket.socket, connection: _Connection) -> None:
        loop = asyncio.get_running_loop()
        with suppress(OSError):  # the peer left, or failed at TLS
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            transport, _ = await loop.connect_accepted_socket(
                lambda: _Reader(connection, self._scratch), peer, ssl=self.config.ssl
            )
            try:
                await connection.closed.wait()
            finally:
                transport.abort()

    def _forget(
        self, peer: socket.socket, connection: _Connection, task: asyncio.Task[Any]
    ) -> None:
        self._open.pop(task, None)
        connection.disconnected.set()
        peer.close()

    def _close_excess_connections(self) -> None:
        """Close a tenth of the connections, always the oldest of the user who has the most.

        All unauthenticated clients count as one user.
        """
        by_user = defaultdict[str | None, list[asyncio.Task[None]]](list)
        for task, connection in reversed(self._open.items()):
            by_user[connection.user()].append(task)
        for _ in range(self._limit // 10):
            oldest = max(by_user.values(), key=len).pop()
            del self._open[oldest]
            oldest.cancel()
