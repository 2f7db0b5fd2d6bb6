"""The threads that wait for a process's sockets."""

import logging
import os
import select
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress

log = logging.getLogger(__name__)

TICK_SECONDS = 0.5

MOST_THREADS, CONNECTIONS_IN_TURN = 4, 16
"""Connections are dealt to so many threads, so many at a time. OpenSSL needs no GIL, so they shake
hands and decrypt side by side."""

Handler = Callable[[], None]
"""Called when a socket is ready, and sometimes when it is not. It must never wait."""


class Poller:
    """A thread that calls a handler for each socket that is ready, until it is closed."""

    def __init__(self) -> None:
        self.seconds = 0.0
        """A clock in steps of a tick, which stands still while this process is paused."""
        self.on_tick: list[Callable[[], None]] = []
        self._epoll, self._handlers = select.epoll(), dict[int, Handler]()
        self._closing = os.eventfd(0)
        self._epoll.register(self._closing, select.EPOLLIN)
        self._thread = threading.Thread(target=self._run, name="streams", daemon=True)
        self._thread.start()

    def watch(self, watched: socket.socket, handler: Handler, writable: bool = False) -> None:
        """Have `handler` called whenever this socket is readable, or `writable` if so asked."""
        is_new = watched.fileno() not in self._handlers
        self._handlers[watched.fileno()] = handler
        change = self._epoll.register if is_new else self._epoll.modify
        with suppress(ValueError):  # the poller is closed
            change(watched, select.EPOLLIN | select.EPOLLOUT * writable)

    def ignore(self, watched: socket.socket) -> None:
        """Stop watching a socket. Do this before closing it."""
        if self._handlers.pop(watched.fileno(), None):
            with suppress(ValueError, FileNotFoundError):
                self._epoll.unregister(watched)

    @property
    def is_closed(self) -> bool:
        return self._epoll.closed

    def close(self) -> None:
        if self.is_closed:
            return
        os.eventfd_write(self._closing, 1)
        self._thread.join()
        self._epoll.close()
        os.close(self._closing)

    def _run(self) -> None:
        due = time.monotonic() + TICK_SECONDS
        while True:
            for file, _ in self._epoll.poll(max(due - time.monotonic(), 0)):
                if file == self._closing:
                    return
                _call(self._handlers.get(file))
            if (now := time.monotonic()) >= due:
                self.seconds, due = self.seconds + TICK_SECONDS, now + TICK_SECONDS
                for chore in self.on_tick:
                    _call(chore)


class Pollers:
    """A process's pollers. Any beyond the `first` are started when they get connections."""

    def __init__(self) -> None:
        self.first = Poller()
        self._all, self._dealt, self._lock = [self.first], 0, threading.Lock()

    def deal(self) -> Poller:
        """Return the poller for a new connection."""
        with self._lock:
            index, self._dealt = self._dealt // CONNECTIONS_IN_TURN % MOST_THREADS, self._dealt + 1
            if index >= len(self._all) and not self.first.is_closed:
                with suppress(OSError, RuntimeError):  # out of files or threads
                    self._all.append(Poller())
            return self._all[index % len(self._all)]

    def close(self) -> None:
        for poller in self._all:
            poller.close()


def _call(handler: Handler | None) -> None:
    try:
        if handler:
            handler()
    except Exception:  # without this thread, the process could neither call nor answer
        log.exception("Handling a connection failed")
