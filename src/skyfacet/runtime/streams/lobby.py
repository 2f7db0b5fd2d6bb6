"""Accepting connections from anyone, so that strangers can neither stall nor exhaust a process."""

import resource
import socket
import threading
from collections.abc import Callable, Hashable
from functools import partial

from skyfacet.runtime.streams.poller import Poller

PATIENCE = 10.0
"""The seconds in which a new connection must prove itself."""

MOST_WAITING = 4096


class Lobby:
    """The connections to one listener that have yet to prove themselves.

    They are closed when they are late, and the oldest when they are too many. Any thread may
    have one `leave`.
    """

    def __init__(
        self, poller: Poller, listener: socket.socket, hear: Callable[[socket.socket], bool]
    ) -> None:
        """Make a lobby that is not yet open.

        Args:
            poller: Which is to watch the sockets.
            listener: A socket that listens.
            hear: Takes the first bytes of a new connection, and returns whether it has kept that
                socket. If it raises `BlockingIOError`, it is called again when more have come.
        """
        self._poller, self._listener, self._hear = poller, listener, hear
        self._waiting: dict[Hashable, tuple[float, Callable[[], None]]] = {}  # oldest first
        self._most = min(MOST_WAITING, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4)
        self._is_resting, self._lock = False, threading.Lock()
        listener.setblocking(False)

    def open(self) -> None:
        """Start accepting."""
        self._poller.watch(self._listener, self._accept)
        self._poller.on_tick.append(self._tick)

    def enter(self, guest: Hashable, close: Callable[[], None]) -> None:
        """Have a connection closed, unless it leaves in time."""
        with self._lock:
            self._waiting[guest] = self._poller.seconds + PATIENCE, close
        self._turn_away(beyond=self._most)

    def leave(self, guest: Hashable) -> None:
        with self._lock:
            self._waiting.pop(guest, None)

    def close(self) -> None:
        """Close the listener and all that wait. The poller must have been closed."""
        self._listener.close()
        self._turn_away(beyond=0)

    def _accept(self) -> None:
        try:
            connection, _ = self._listener.accept()
        except (BlockingIOError, ConnectionError):
            return
        except OSError:  # out of files, and the listener would stay readable
            self._poller.ignore(self._listener)
            self._is_resting = True
            return
        connection.setblocking(False)
        self._listen_to(connection)

    def _listen_to(self, connection: socket.socket) -> None:
        self._poller.ignore(connection)
        try:
            is_kept = self._hear(connection)
        except BlockingIOError:
            self._poller.watch(connection, partial(self._listen_to, connection))
            if connection not in self._waiting:
                self.enter(connection, partial(self._drop, connection))
            return
        except OSError:
            is_kept = False
        self.leave(connection)
        if not is_kept:
            connection.close()

    def _drop(self, connection: socket.socket) -> None:
        self._poller.ignore(connection)
        connection.close()

    def _tick(self) -> None:
        self._turn_away(beyond=self._most)
        if self._is_resting:
            self._poller.watch(self._listener, self._accept)
            self._is_resting = False

    def _turn_away(self, beyond: int) -> None:
        """Close those that are late, and the oldest until only so many wait."""
        leaving: list[Hashable] = []
        with self._lock:
            for guest, (due, _) in self._waiting.items():
                if len(self._waiting) - len(leaving) <= beyond and due >= self._poller.seconds:
                    break
                leaving.append(guest)
            closers = [self._waiting.pop(guest)[1] for guest in leaving]
        for close in closers:
            close()
