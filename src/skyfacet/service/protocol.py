"""HTTP/1.1 on one connection, as the ASGI application sees it. `httptools` parses the heads.

No ASGI server lets an application ask the kernel whether its client has left, or have a body read
straight into its own memory. Fences need the first, and ingests the second. This one needs little
else, since every request's body has a Content-Length. See journal/own-http-server.md.
"""

import asyncio
import logging
import re
import select
import socket
import threading
from contextlib import suppress
from email.utils import formatdate
from functools import partial
from http.client import responses
from typing import Any
from urllib.parse import unquote

import httptools
from starlette.responses import PlainTextResponse
from starlette.types import ASGIApp, Message, Scope

from skyfacet.network.progress import acknowledged_bytes

log = logging.getLogger(__name__)

MAX_HEAD_BYTES = 2**17
"""The most bytes in a request's line and headers. No more than this is read ahead, either."""

IDLE_SECONDS = 30.0
"""How long a connection may be silent between requests. Clients keep theirs for less."""

READ_BYTES = 2**18
"""Read at a time, so that a body is still in the processor's cache when it is checksummed."""

_PIECE_BYTES, _PIECE_SECONDS = 2**20, 0.05
_END_OF_HEAD = b"\r\n\r\n"
_CONTROL = re.compile(rb"[\x00-\x08\x0a-\x1f\x7f]")


class _Head:
    """A request's line and headers, as the parser finds them."""

    def __init__(self) -> None:
        self.target, self.headers = b"", list[tuple[bytes, bytes]]()
        self.method, self.version, self.keeps_alive = "", "", False
        self._parser: Any = httptools.HttpRequestParser(self)

    def feed(self, data: bytearray) -> None:
        with suppress(httptools.HttpParserUpgrade):  # it is answered as an ordinary request
            self._parser.feed_data(data)

    def on_url(self, piece: bytes) -> None:
        self.target += piece

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers.append((name.lower(), value.rstrip(b" \t")))

    def on_headers_complete(self) -> None:
        self.method = self._parser.get_method().decode()
        self.version = self._parser.get_http_version()
        self.keeps_alive = self.version == "1.1" and self._parser.should_keep_alive()

    def close(self) -> None:
        self._parser = None  # which refers back to this


class Connection(asyncio.BufferedProtocol):
    """One connection, whose requests are answered in turn.

    Each request finds these in its scope's `state`:

    disconnected    a `threading.Event`, which is set once the connection has closed
    closed          the same, for the event loop
    has_left        the method of that name
    acknowledged    a function that counts the bytes which have reached the client
    receive_into    see `_Exchange.receive_into`
    report_progress see `_Exchange.report_progress`
    """

    def __init__(self, peer: socket.socket, scratch: memoryview) -> None:
        """Bytes with no buffer of their own pass through `scratch`, which connections may share."""
        self.disconnected, self.closed = threading.Event(), asyncio.Event()
        self.unread = bytearray()
        self.transport: asyncio.Transport
        self.changed = asyncio.Event()  # bytes have arrived, or an answer or the connection ended
        self.writable = asyncio.Event()
        self._descriptor, self._scratch = peer.fileno(), scratch
        self.acknowledged = partial(acknowledged_bytes, peer)
        self._exchange: _Exchange | None = None
        self._user: str | None = None

    async def serve(self, app: ASGIApp, answering: set[asyncio.Task[None]]) -> None:
        """Answer requests until the connection has closed.

        Each has a task in `answering`, which outlives the connection until it has seen that.
        """
        with suppress(TimeoutError, ConnectionError):
            while True:
                try:
                    exchange, answer = _Exchange(self, await self._read_head()), app
                except (httptools.HttpParserError, ValueError):
                    exchange = _Exchange(self, None)
                    answer = PlainTextResponse("This is not valid HTTP.", 400)
                self._exchange = exchange
                answering.add(task := asyncio.create_task(exchange.run(answer)))
                task.add_done_callback(answering.discard)
                await exchange.ended.wait()
                self.user()  # while the request can still tell
                self._exchange = None
                if exchange.must_close:
                    break
                await self._discard(exchange.unreceived)
                if not exchange.keeps_alive:
                    break
        await self._close()

    async def _close(self) -> None:
        """Send what is left for as long as the client reads it. It may be a view of a chunk."""
        self.transport.close()
        reached = -1
        while not self.closed.is_set() and reached < (reached := self.acknowledged()):
            with suppress(TimeoutError):
                await asyncio.wait_for(self.closed.wait(), IDLE_SECONDS)
        if not self.closed.is_set():
            self.transport.abort()
        await self.closed.wait()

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
        if self._exchange and (user := self._exchange.scope.get("user")):
            self._user = user.name
        return self._user

    async def read_more(self) -> None:
        """Wait until something has `changed`."""
        self.changed.clear()
        if not self.transport.is_closing():
            self.transport.resume_reading()
        await self.changed.wait()

    async def _read_between_requests(self) -> None:
        if self.closed.is_set():
            raise ConnectionError
        async with asyncio.timeout(IDLE_SECONDS):
            await self.read_more()

    async def _read_head(self) -> _Head:
        head, parsed = _Head(), 0
        try:
            while not (head.method or self.transport.is_closing()):
                if parsed == len(self.unread):
                    await self._read_between_requests()
                end = self.unread.find(_END_OF_HEAD, max(parsed - len(_END_OF_HEAD) + 1, 0))
                stop = len(self.unread) if end < 0 else end + len(_END_OF_HEAD)
                if stop > MAX_HEAD_BYTES:
                    raise ConnectionError
                head.feed(self.unread[parsed:stop])
                if head.method and end < 0:
                    raise ValueError("The head's lines do not end as they must.")
                parsed = stop
        finally:
            head.close()
        if self.transport.is_closing():
            raise ConnectionError
        del self.unread[:parsed]
        return head

    async def _discard(self, size: int) -> None:
        while size > len(self.unread):
            size -= len(self.unread)
            self.unread.clear()
            await self._read_between_requests()
        del self.unread[:size]

    def connection_made(self, transport: Any) -> None:
        self.transport = transport
        self.writable.set()

    def get_buffer(self, sizehint: int) -> memoryview:
        return (self._exchange and self._exchange.place_for_next_bytes()) or self._scratch

    def buffer_updated(self, nbytes: int) -> None:
        if self._exchange and self._exchange.place_for_next_bytes():
            self._exchange.note_placed(nbytes)
            return
        self.unread += self._scratch[:nbytes]
        if len(self.unread) > MAX_HEAD_BYTES:
            self.transport.pause_reading()
        self.changed.set()

    def pause_writing(self) -> None:
        self.writable.clear()

    def resume_writing(self) -> None:
        self.writable.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self.disconnected.set()
        for event in self.closed, self.changed, self.writable:
            event.set()
        if self._exchange:
            self._exchange.ended.set()


class _Exchange:
    """One request and its answer."""

    def __init__(self, connection: Connection, head: _Head | None) -> None:
        """Without a `head`, the request could not be parsed, and can only be refused."""
        self._connection = connection
        self.ended = asyncio.Event()  # the answer is whole, or never will be
        headers = dict(head.headers if head else ())
        self.scope: Scope = self._scope_of(head) if head else {"type": "http", "method": ""}
        self.unreceived = int(headers.get(b"content-length", 0))  # still to leave the connection
        self.keeps_alive, self.must_close = bool(head and head.keeps_alive), head is None
        self._is_chunked = b"transfer-encoding" in headers
        if self._is_chunked:  # it will be refused, and needs time to read why
            self.unreceived, self.keeps_alive = MAX_HEAD_BYTES, False
        self._awaits_leave = headers.get(b"expect", b"").lower() == b"100-continue"
        self._wants_progress = b"progress" in headers.get(b"connection", b"").lower()
        self._has_whole_body = self._has_begun_answer = self._sends_chunks = False
        self._unsent: int | None = None  # of the answer's body, if it has a Content-Length
        self._buffer: memoryview | None = None  # from the first byte that is yet to be announced
        self._placed = 0  # bytes of that
        self._timer: asyncio.TimerHandle | None = None

    def _scope_of(self, head: _Head) -> Scope:
        connection, url = self._connection, httptools.parse_url(head.target)
        about, path = connection.transport.get_extra_info, url.path or b"/"
        return {
            "type": "http",
            "asgi": {"version": "3.0", "spec_version": "2.3"},
            "http_version": head.version,
            "method": head.method,
            "scheme": "https" if about("sslcontext") else "http",
            "path": unquote(path.decode("ascii")),
            "raw_path": path,
            "query_string": url.query or b"",
            "headers": head.headers,
            "server": (address := about("sockname")) and address[:2],
            "client": (address := about("peername")) and address[:2],
            "state": {
                "disconnected": connection.disconnected,
                "closed": connection.closed,
                "has_left": connection.has_left,
                "acknowledged": connection.acknowledged,
                "receive_into": self.receive_into,
                "report_progress": self.report_progress,
            },
        }

    async def run(self, app: ASGIApp) -> None:
        """Have the application answer. If it leaves that unfinished, the connection is closed."""
        try:
            await app(self.scope, self._receive, self._send)
        except Exception:
            log.exception("A request met an unexpected error")
        finally:
            if not self.ended.is_set():
                self.must_close = True
                if not self._connection.writable.is_set():  # so it is not being read
                    self._connection.transport.abort()
            self._end()

    def receive_into(self, buffer: memoryview) -> None:
        """Have the body read into a buffer of its size, of which views are then received.

        Call it before receiving any. Otherwise each piece is copied twice, and wakes every layer
        of the application.
        """
        early = self._take_unread()
        buffer[: len(early)] = early
        self._buffer, self._placed = buffer, len(early)

    def report_progress(self) -> None:
        """Tell the client that its answer is being worked on, if it has asked to be told.

        It asks in the header Connection, which no proxy passes on. Some would take this for the
        answer.
        """
        transport = self._connection.transport
        is_due = self._wants_progress and self._connection.writable.is_set()
        if is_due and not (self._has_begun_answer or self.ended.is_set() or transport.is_closing()):
            transport.write(b"HTTP/1.1 102 Processing\r\n\r\n")

    def place_for_next_bytes(self) -> memoryview | None:
        """Return where the next bytes to arrive belong, if they are of a body that has a buffer."""
        if self._buffer is None:
            return None
        return self._buffer[self._placed : self._placed + min(self.unreceived, READ_BYTES)]

    def note_placed(self, size: int) -> None:
        self._placed += size
        self.unreceived -= size
        announce = self._connection.changed.set
        if self._placed >= _PIECE_BYTES or not self.unreceived:
            announce()
        elif not self._timer:  # the application must still see a slow sender's progress
            self._timer = asyncio.get_running_loop().call_later(_PIECE_SECONDS, announce)

    def _take_unread(self) -> bytes:
        unread = self._connection.unread
        taken = bytes(unread[: self.unreceived])
        del unread[: len(taken)]
        self.unreceived -= len(taken)
        return taken

    def _take_placed(self, buffer: memoryview) -> memoryview:
        if self._timer:
            self._timer.cancel()
        taken, self._buffer = buffer[: self._placed], buffer[self._placed :]
        self._placed, self._timer = 0, None
        return taken

    async def _receive(self) -> Message:
        connection = self._connection
        if self._awaits_leave and not connection.transport.is_closing():
            connection.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        self._awaits_leave = False
        while not (self.ended.is_set() or connection.closed.is_set()):
            if self._has_whole_body:
                await self.ended.wait()
                break
            if self._is_chunked:
                self._has_whole_body = True
                return {"type": "http.request", "body": b""}
            body = self._take_unread() if self._buffer is None else self._take_placed(self._buffer)
            if body or not self.unreceived:
                self._has_whole_body = not self.unreceived
                return {"type": "http.request", "body": body, "more_body": bool(self.unreceived)}
            await connection.read_more()
        return {"type": "http.disconnect"}

    async def _send(self, message: Message) -> None:
        transport = self._connection.transport
        await self._connection.writable.wait()
        if self.ended.is_set() or transport.is_closing():
            return
        if not self._has_begun_answer:
            transport.write(self._answer_head(message["status"], message.get("headers", [])))
            return
        if self.scope["method"] != "HEAD" and (body := message.get("body")):
            if self._unsent is not None:
                self._unsent -= len(body)
            transport.write(b"%x\r\n%s\r\n" % (len(body), body) if self._sends_chunks else body)
        if not message.get("more_body"):
            if self._sends_chunks:
                transport.write(b"0\r\n\r\n")
            self.must_close |= bool(self._unsent)
            self._end()

    def _answer_head(self, status: int, headers: list[tuple[bytes, bytes]]) -> bytes:
        lines = [b"%s: %s" % (name, value) for name, value in headers]
        if any(map(_CONTROL.search, lines)):
            raise ValueError("A header of the answer has a control character.")
        named = {name.lower(): value for name, value in headers}
        if status in (204, 304) or self.scope["method"] == "HEAD":
            self._unsent = 0
        elif b"content-length" in named:
            self._unsent = int(named[b"content-length"])
        elif self.scope["http_version"] == "1.1":  # for 1.0, closing marks the end
            self._sends_chunks = True
            lines.append(b"transfer-encoding: chunked")
        self.must_close |= self._awaits_leave  # the body may now come, or not
        if named.get(b"connection") == b"close":
            self.must_close = True
        elif self.must_close or not self.keeps_alive:
            lines.append(b"connection: close")
        self._has_begun_answer, self._awaits_leave = True, False
        first = f"HTTP/1.1 {status} {responses.get(status, '')}\r\ndate: {formatdate(usegmt=True)}"
        return b"\r\n".join([first.encode(), *lines, b"", b""])

    def _end(self) -> None:
        if not self.ended.is_set():
            self._connection.changed.set()
        self._buffer = None  # since the scope outlives the request, and must not keep its body
        self.ended.set()
