"""One connection between a caller and a worker, which carries many calls at once.

Any thread sends what the socket takes at once, and leaves the rest to the poller's. So no thread
ever waits for a slow peer.
"""

import hmac
import threading
from collections import deque
from collections.abc import Callable
from itertools import islice

from skyfacet.network.progress import acknowledged_bytes
from skyfacet.runtime.streams.channels import Channel
from skyfacet.runtime.streams.framing import Message, MessageReader
from skyfacet.runtime.streams.poller import Poller

_PIECES_AT_ONCE = 256


class Link:
    """One end of a connection. It takes no message before it has heard the right greeting.

    Subclasses override `on_greeting`, `on_message` and `on_close`, which must never wait. They are
    called with no lock held, and the first two by the poller's thread.
    """

    def __init__(
        self,
        poller: Poller,
        channel: Channel,
        greeting: bytes,
        preamble: bytes = b"",
        opening: bytes = b"",
    ) -> None:
        """Make a link, which does nothing until its first `send`.

        Args:
            poller: Which is to watch it.
            channel: Its bytes.
            greeting: What the peer must send first.
            preamble: What it sends before the channel's own bytes, and so before any TLS.
            opening: What it then sends before any message.
        """
        self.is_closed = False
        self._poller, self._channel, self._preamble = poller, channel, preamble
        self._greeting, self._heard = greeting, bytearray()
        self._reader = MessageReader()
        self._lock = threading.Lock()  # of the channel, and of all below
        self._unsent = deque([memoryview(opening)] if opening else [])
        self._queued, self._written = len(opening), 0  # bytes, in all
        self._ends = deque[tuple[int, Callable[[], None]]]()  # of messages, with whom to tell
        self._watches_room: bool | None = None

    def on_greeting(self) -> None:
        """Note that the peer has proved who it is."""

    def on_message(self, message: Message) -> None:
        raise NotImplementedError

    def on_close(self, reason: str) -> None:
        raise NotImplementedError

    def send(self, pieces: list[memoryview], when_gone: Callable[[], None] | None = None) -> None:
        """Send bytes, which must not change until `when_gone` is called, if only by closing."""
        with self._lock:
            self._unsent += pieces
            self._queued += sum(map(len, pieces))
            if when_gone:
                self._ends.append((self._queued, when_gone))
        self._flush(unless_full=True)

    def progress(self) -> int:
        """Return a number that rises for as long as the peer is taking our bytes."""
        with self._lock:
            return self._written + acknowledged_bytes(self._channel.socket)

    def close(self, reason: str) -> None:
        with self._lock:
            was_closed, self.is_closed = self.is_closed, True
            self._poller.ignore(self._channel.socket)
            self._channel.socket.close()
            self._reader = MessageReader()  # without a message that had begun to arrive
        self._flush()
        if not was_closed:
            self.on_close(reason)

    def _on_ready(self) -> None:
        try:
            if len(self._heard) < len(self._greeting):
                self._hear_greeting()
            elif message := self._read_message():
                self.on_message(message)
        except (OSError, MemoryError) as error:
            self.close(str(error) or repr(error))
        if self._unsent or self._watches_room or self._channel.awaits_room:
            self._flush()

    def _hear_greeting(self) -> None:
        space = memoryview(bytearray(len(self._greeting) - len(self._heard)))
        with self._lock:
            if not (self.is_closed or self._preamble):
                self._heard += space[: self._channel.read(space)]
        if len(self._heard) == len(self._greeting):
            if not hmac.compare_digest(self._heard, self._greeting):
                self._heard.clear()
                raise ConnectionError("the peer's greeting is wrong")
            self.on_greeting()

    def _read_message(self) -> Message | None:
        """Read no further than one message's end, so that links take turns.

        A message ends with a record of TLS, so all that follows it is still in the socket.
        """
        with self._lock:
            while not self.is_closed:
                wanted = len(self._reader.space)
                count = self._channel.read(self._reader.space)
                if (message := self._reader.filled(count)) or count < wanted:
                    self._channel.await_bytes(len(self._reader.space))
                    return message
        return None

    def _flush(self, unless_full: bool = False) -> None:
        failure, gone = None, []
        with self._lock:
            if self.is_closed:
                self._unsent.clear()
                self._written = self._queued
            elif not (unless_full and self._watches_room):
                try:
                    self._write()
                except OSError as error:
                    failure = str(error)
            while self._ends and self._ends[0][0] <= self._written:
                gone.append(self._ends.popleft()[1])
        for tell in gone:
            tell()
        if failure is not None:
            self.close(failure)

    def _write(self) -> None:
        channel, unsent = self._channel, self._unsent
        if self._preamble:
            sent = Channel.write(channel, [memoryview(self._preamble)])
            self._preamble = self._preamble[sent:]
        while unsent and not self._preamble:
            pieces = list(islice(unsent, _PIECES_AT_ONCE))
            count = left = channel.write(pieces)
            self._written += count
            while unsent and len(unsent[0]) <= left:
                left -= len(unsent.popleft())
            if count < sum(map(len, pieces)):
                unsent[0] = unsent[0][left:]
                break
        if channel.awaits_room != self._watches_room:
            self._watches_room = channel.awaits_room
            self._poller.watch(channel.socket, self._on_ready, channel.awaits_room)
