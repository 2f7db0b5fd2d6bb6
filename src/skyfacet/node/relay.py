"""A fixed local address for Ray's head, which itself moves from node to node.

A raylet and its workers are told the head's address once, when they start. So they are given
this relay's. It copies bytes and knows nothing of them: TLS and Ray's token pass through it.
"""

import asyncio
import math
import os
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from skyfacet.system.machine import LOOPBACK, loopback_sockets, raise_file_limit

_DIAL_SECONDS = 2.0
_REDIAL_SECONDS = 0.05
_HOLD_SECONDS = 10.0
"""A connection is held this long for a head that is starting, which spares Ray its back-off."""

MAX_CONNECTIONS = 2000
"""The most connections, of which a node's own processes need a few each. Each takes two files."""

_BLOCK = 1 << 16


@dataclass
class _Client:
    port: int
    answered: bool = False  # by the head


class RayHeadRelay:
    """A local TCP proxy to wherever Ray's head is now, which runs in a thread until it
    is closed.
    """

    def __init__(self, port: int) -> None:
        self._listener = socket.create_server((LOOPBACK, port), backlog=1024)
        self.address = f"{LOOPBACK}:{self._listener.getsockname()[1]}"
        self._target: tuple[str, int] | None = None  # the head's address and epoch
        self._heard: tuple[tuple[str, int] | None, float] = None, -math.inf
        self._connections: dict[asyncio.Task[None], _Client] = {}  # oldest first
        self._limit = min(MAX_CONNECTIONS, raise_file_limit() // 4)
        self._loop, self._closing = asyncio.new_event_loop(), asyncio.Event()
        self._thread = threading.Thread(
            target=self._loop.run_until_complete, args=[self._serve()], daemon=True
        )
        self._thread.start()

    def point_at(self, head: str, epoch: int) -> None:
        """Relay to this `host:port`, and cut every connection to the head of an earlier epoch."""
        if self._target != (head, epoch):
            self._target = head, epoch
            self._loop.call_soon_threadsafe(self._cut)

    @property
    def silence(self) -> float:
        """The seconds since Ray's present head last sent anything. It is infinite at first."""
        target, when = self._heard
        return time.monotonic() - when if target == self._target else math.inf

    def close(self) -> None:
        self._loop.call_soon_threadsafe(self._closing.set)
        self._thread.join()
        self._loop.close()

    def _cut(self) -> None:
        for connection in self._connections:
            connection.cancel()

    async def _serve(self) -> None:
        async with await asyncio.start_server(self._accept, sock=self._listener):
            await self._closing.wait()
            self._cut()
            await asyncio.gather(*self._connections, return_exceptions=True)

    def _accept(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if len(self._connections) >= self._limit:
            self._close_excess_connections()
        client = _Client((writer.get_extra_info("peername") or ("", 0))[1])
        connection = self._loop.create_task(self._relay(reader, writer, client))
        self._connections[connection] = client
        connection.add_done_callback(lambda _: self._connections.pop(connection, None))
        connection.add_done_callback(lambda _: writer.transport.abort())

    def _close_excess_connections(self) -> None:
        """Close half of the connections: other users' first, and then those that sit idle."""
        port = self._listener.getsockname()[1]
        ends = (each for each in loopback_sockets() if each.peer_port == port)
        ours = {each.port for each in ends if each.owner == os.geteuid()}
        worth = {task: (x.port in ours, x.answered) for task, x in self._connections.items()}
        for connection in sorted(worth, key=worth.__getitem__)[: self._limit // 2]:
            del self._connections[connection]
            connection.cancel()

    async def _relay(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, client: _Client
    ) -> None:
        if (target := self._target) is None:
            return
        with suppress(OSError):  # which includes a timeout
            async with asyncio.timeout(_HOLD_SECONDS):
                head_reader, head_writer = await _dial(target[0])

            def heard() -> None:
                self._heard, client.answered = (target, time.monotonic()), True

            copies = [
                asyncio.create_task(self._copy(reader, head_writer, lambda: None)),
                asyncio.create_task(self._copy(head_reader, writer, heard)),
            ]
            try:
                await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)
            finally:
                head_writer.transport.abort()
                for copy in copies:
                    copy.cancel()

    async def _copy(
        self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, heard: Callable[[], None]
    ) -> None:
        with suppress(OSError):
            while data := await source.read(_BLOCK):
                heard()
                sink.write(data)
                await sink.drain()


async def _dial(address: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    host, port = address.rsplit(":", 1)
    while True:
        with suppress(OSError):
            async with asyncio.timeout(_DIAL_SECONDS):
                return await asyncio.open_connection(host, int(port))
        await asyncio.sleep(_REDIAL_SECONDS)
