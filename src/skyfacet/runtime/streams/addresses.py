"""Where a worker is found, and how the two ends of a connection prove who they are.

A worker listens only on a Unix socket with an abstract name, which the kernel removes when the
worker ends. Callers on its machine connect there. Others connect to its node's `router`, whose
`host:port` follows an `@` at the end of the worker's name. So a name is all that a caller needs.
"""

import hmac
import os
import socket
import struct
from typing import NamedTuple

ROUTE_BYTES = 32
DIRECT, ROUTED = b"d", b"r"
"""The first byte on a worker's socket: a caller's own connection, or one that the router passes."""

BACKLOG = 4096

_CREDENTIALS = struct.Struct("iII")  # process, user and group


class Tokens(NamedTuple):
    """The values by which one worker is reached. Only holders of the secret can derive them.

    They depend on its name, so no other worker, such as a later one at that port, accepts them.
    """

    route: bytes  # names its socket, and is sent in the clear
    caller: bytes  # a caller's greeting
    callee: bytes  # the worker's answer to that

    @classmethod
    def of(cls, secret: bytes, name: str) -> "Tokens":
        texts = (f"{purpose} {name}".encode() for purpose in cls._fields)
        return cls(*(hmac.digest(secret, text, "sha256") for text in texts))


def router_of(name: str) -> tuple[str, int] | None:
    """Return the address of a worker's router, or None if only its own machine can call it."""
    host, _, port = name.partition("@")[2].rpartition(":")
    return (host, int(port)) if host else None


def listen(secret: bytes, name: str) -> socket.socket:
    """Open the socket on which the named worker will serve. Calls wait there until it does."""
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(_socket_name(Tokens.of(secret, name).route))
    listener.listen(BACKLOG)
    return listener


def connect_locally(route: bytes) -> socket.socket | None:
    """Connect to a worker of this user on this machine, or return None if there is none.

    Raises `OSError` if there is one, but too many connections are waiting for it.
    """
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    failure = connection.connect_ex(_socket_name(route))
    if not failure and is_own_user(connection):
        return connection
    connection.close()
    if failure and not isinstance(error := OSError(failure, os.strerror(failure)), ConnectionError):
        raise error
    return None


def is_own_user(connection: socket.socket) -> bool:
    """Return whether a Unix socket's other end is this user's. Anyone may use an abstract name."""
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    return bool(_CREDENTIALS.unpack(credentials)[1] == os.geteuid())


def _socket_name(route: bytes) -> str:
    return f"\0skyfacet-{route.hex()}"
