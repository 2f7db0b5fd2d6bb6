"""Where a worker is found, and how the two ends of a connection prove who they are.

A worker listens only on a Unix socket, in a folder that no other user can open. Callers that share
that folder connect there. Others connect to its node's `router`, whose `host:port` follows an `@`
at the end of the worker's name. So a name is all that a caller needs.
"""

import hmac
import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

ROUTE_BYTES = 32
DIRECT, ROUTED = b"d", b"r"
"""The first byte on a worker's socket: a caller's own connection, or one that the router passes."""

BACKLOG = 4096

SOCKETS_VARIABLE = "SKYFACET_WORKER_SOCKETS"
"""By which a supervisor tells its processes the `WorkerDirectory.folder`."""

EACH_NODE = "{node}"


class Tokens(NamedTuple):
    """The values by which one worker is reached. Only holders of the secret can derive them.

    They depend on its name, so no other worker, such as a later one at that port, accepts them.
    """

    route: bytes  # names its socket, and is sent in the clear
    caller: bytes  # a caller's greeting
    callee: bytes  # the worker's answer to that


@dataclass(frozen=True)
class WorkerDirectory:
    """What a process must know to find any worker by its name.

    Attributes:
        secret: The same for all that call each other. Whoever has it can run any code in them.
        folder: Where this node's workers have their sockets. If other nodes' can be reached too,
            `EACH_NODE` in it stands for a node's name, with which a worker's begins.
    """

    secret: bytes = field(repr=False)
    folder: str

    def tokens(self, name: str) -> Tokens:
        texts = (f"{purpose} {name}".encode() for purpose in Tokens._fields)
        return Tokens(*(hmac.digest(self.secret, text, "sha256") for text in texts))

    def folder_of(self, name: str) -> Path:
        before, found, after = self.folder.rpartition(f"/{EACH_NODE}/")
        return Path(f"{before}/{name.partition('/')[0]}/{after}" if found else self.folder)

    def listen(self, name: str) -> socket.socket:
        """Open the socket on which the named worker will serve. Calls wait there until it does."""
        with _short_path(self.folder_of(name), self.tokens(name).route) as path:
            listener = socket.socket(socket.AF_UNIX)
            listener.bind(path)
        listener.listen(BACKLOG)
        return listener


def router_of(name: str) -> tuple[str, int] | None:
    """Return the address of a worker's router, or None if only its own machine can call it."""
    host, _, port = name.partition("@")[2].rpartition(":")
    return (host, int(port)) if host else None


def connect_locally(folder: Path, route: bytes) -> socket.socket | None:
    """Connect to a worker whose socket is in this folder, or return None if none listens there.

    Raises `OSError` if one does, but too many connections are waiting for it.
    """
    with (
        suppress(FileNotFoundError, ConnectionError),
        _short_path(folder, route) as path,
        socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as connection,
    ):
        connection.connect(path)
        return socket.socket(fileno=connection.detach())
    return None


@contextmanager
def _short_path(folder: Path, route: bytes) -> Iterator[str]:
    """Yield a socket's path, which may have only 107 bytes wherever its folder is."""
    handle = os.open(folder, os.O_PATH | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{handle}/{route.hex()}"
    finally:
        os.close(handle)
