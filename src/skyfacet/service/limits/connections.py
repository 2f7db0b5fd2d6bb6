"""The connections of one API process. When there are too many, whoever has the most loses some.

Refusing new connections would let anyone shut the API by opening idle ones, with no token.
"""

import asyncio
import socket
import ssl
import sys
import time
from collections import defaultdict
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from functools import partial
from typing import Any

from starlette.types import ASGIApp

from skyfacet.service.protocol import READ_BYTES, Connection
from skyfacet.system.machine import raise_file_limit

MAX_CONNECTIONS = 2000
"""The most open connections. Each may buffer some hundred kilobytes before any budget has seen
it."""

_PARTING_SECONDS = 2.0  # for the requests that are under way when it stops
_MAX_ACCEPTED_AT_ONCE = 64
_REST_FACTOR = 2  # times as long as a batch took, since much of its work comes in later turns
_MAX_REST_SECONDS = 1.0  # or a process that froze during a batch would stay deaf after it woke

_DAY = 86400.0  # for TLS to end, since a connection judges that by its progress


class Server:
    """An HTTP server that limits its open connections, counting those still in a TLS handshake."""

    def __init__(
        self, app: ASGIApp, listener: socket.socket, tls: ssl.SSLContext | None = None
    ) -> None:
        self._app, self._listener, self._tls = app, listener, tls
        self.connections: dict[asyncio.Task[None], Connection] = {}  # oldest first
        self._answering = set[asyncio.Task[None]]()
        self._stopped = Future[None]()
        self._limit = min(MAX_CONNECTIONS, raise_file_limit() // 2)
        self._batch, self._scratch = 1, memoryview(bytearray(READ_BYTES))

    async def serve(self) -> None:
        """Serve until `stop` is called."""
        self._listener.setblocking(False)
        self._listen()
        await asyncio.wrap_future(self._stopped)
        asyncio.get_running_loop().remove_reader(self._listener.fileno())
        if self._answering:
            await asyncio.wait(self._answering, timeout=_PARTING_SECONDS)
        for task in self.connections:
            task.cancel()
        await asyncio.gather(*self.connections, return_exceptions=True)

    def stop(self) -> None:
        """Have `serve` return. Any thread may call it."""
        with suppress(InvalidStateError):
            self._stopped.set_result(None)

    def _listen(self) -> None:
        if not self._stopped.done():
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
            if len(self.connections) >= self._limit:
                self._close_excess_connections()
            connection = Connection(peer, self._scratch)
            task = asyncio.create_task(self._serve_connection(peer, connection))
            self.connections[task] = connection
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

    async def _serve_connection(self, peer: socket.socket, connection: Connection) -> None:
        loop = asyncio.get_running_loop()
        with suppress(OSError):  # the peer left, or failed at TLS
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            transport, _ = await loop.connect_accepted_socket(
                lambda: connection,
                peer,
                ssl=self._tls,
                ssl_shutdown_timeout=_DAY if self._tls else None,
            )
            try:
                await connection.serve(self._app, self._answering)
            finally:
                transport.abort()

    def _forget(self, peer: socket.socket, connection: Connection, task: asyncio.Task[Any]) -> None:
        self.connections.pop(task, None)
        connection.disconnected.set()
        peer.close()

    def _close_excess_connections(self) -> None:
        """Close a tenth of the connections, always the oldest of the user who has the most.

        All unauthenticated clients count as one user.
        """
        by_user = defaultdict[str | None, list[asyncio.Task[None]]](list)
        for task, connection in reversed(self.connections.items()):
            by_user[connection.user()].append(task)
        for _ in range(self._limit // 10):
            oldest = max(by_user.values(), key=len).pop()
            del self.connections[oldest]
            oldest.cancel()
