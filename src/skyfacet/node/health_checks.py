"""Health checks of a node's processes.

A check never blocks, and says whether it has seen a sign of life since it was last asked.
"""

import socket
import time
from collections.abc import Callable
from pathlib import Path

HealthCheck = Callable[[], bool]

HTTP_GREETING = b"GET /health HTTP/1.0\r\n\r\n"
GRPC_GREETING = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"  # with empty settings

_REST_SECONDS = 2.0


class ServerReplyCheck:
    """A health check that passes when a server on this machine has answered a greeting, however
    late.

    Connecting is not enough: the kernel accepts connections on behalf of a paused process.
    """

    def __init__(self, host: str, port: int, greeting: bytes) -> None:
        self._address = (host, port)
        self._greeting = greeting
        self._connection: socket.socket | None = None
        self._rest_until = 0.0

    def __call__(self) -> bool:
        if time.monotonic() < self._rest_until:
            return False
        try:
            if self._connection is None:
                self._connection = socket.create_connection(self._address, timeout=0.1)
                self._connection.sendall(self._greeting)
                self._connection.setblocking(False)
            answered = bool(self._connection.recv(4096))
        except BlockingIOError:
            return False
        except OSError:
            answered = False
        self.close()
        if answered:
            self._rest_until = time.monotonic() + _REST_SECONDS
        return answered

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    __del__ = close


class FileModifiedCheck:
    """A health check that passes when a file's time of modification has changed, in either
    direction.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._modified = self._read()

    def __call__(self) -> bool:
        previous, self._modified = self._modified, self._read()
        return self._modified != previous

    def _read(self) -> int | None:
        try:
            return self._path.stat().st_mtime_ns
        except FileNotFoundError:
            return None
