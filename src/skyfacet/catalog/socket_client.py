"""A client of a catalog that another process on this machine serves: see `socket_server`.

A call is one request and one reply, each a length and then MessagePack. Connections are kept,
because on a busy machine every system call may cost a wait for the GIL and another for a core.
"""

import os
import socket
import struct
import weakref
from collections import deque
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from skyfacet.catalog import Entry, check_commit, check_keys, prefixes_in
from skyfacet.errors import UnavailableError

TIMEOUT_SECONDS = 30.0
LENGTH = struct.Struct("<Q")

_IDLE_CONNECTIONS = 4  # each is also an open file of the server's
_PIECE = 2**18


class Get(msgspec.Struct, tag=True):
    keys: list[str]


class Scan(msgspec.Struct, tag=True):
    prefix: str


class Page(msgspec.Struct, tag=True):
    prefix: str
    after: str
    limit: int


class Versions(msgspec.Struct, tag=True):
    prefix: str


class Commit(msgspec.Struct, tag=True):
    expect: dict[str, int]
    put: dict[str, bytes]
    delete: set[str]
    prefixes: tuple[str, ...] = ()


class Reply(msgspec.Struct):
    entries: dict[str, Entry] = {}
    versions: dict[str, int] = {}
    version: int | None = None
    failure: str | None = None


Request = Get | Scan | Page | Versions | Commit


class SocketCatalog:
    """A client of a catalog that is served over a Unix socket.

    A forked process must open its own.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._idle = deque[socket.socket]()
        weakref.finalize(self, _close_all, self._idle).atexit = False

    def get(self, key: str) -> Entry | None:
        return self.get_many([key]).get(key)

    def get_many(self, keys: Collection[str]) -> dict[str, Entry]:
        check_keys(keys)
        return self._call(Get(list(keys))).entries

    def scan(self, prefix: str) -> dict[str, Entry]:
        return self._call(Scan(prefix)).entries

    def page(self, prefix: str, after: str, limit: int) -> dict[str, Entry]:
        return self._call(Page(prefix, after, limit)).entries

    def versions(self, prefix: str) -> dict[str, int]:
        return self._call(Versions(prefix)).versions

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Iterable[str] = ()
    ) -> int | None:
        delete = set(delete)
        check_commit(expect, put, delete)
        prefixes = prefixes_in(delete)
        return self._call(Commit(dict(expect), dict(put), delete - {*prefixes}, prefixes)).version

    def _call(self, request: Request) -> Reply:
        try:
            reply = msgspec.msgpack.decode(self._exchange(frame_message(request)), type=Reply)
        except (OSError, msgspec.DecodeError) as error:
            raise UnavailableError(
                f"The catalog at {self._path} does not answer: check that the cluster is up."
            ) from error
        if reply.failure:
            raise UnavailableError(reply.failure)
        return reply

    def _exchange(self, request: bytes) -> memoryview:
        """Send a request over the socket, and return the reply.

        A request is sent again only if it was not taken whole, so no commit is made twice.
        """
        while peer := self._take_idle():
            with suppress(BrokenPipeError), self._using_connection(peer):  # its server has ended
                peer.sendall(request)
                return _receive(peer)
        with self._using_connection(socket.socket(socket.AF_UNIX)) as peer:
            peer.settimeout(TIMEOUT_SECONDS)
            with short_address(self._path) as address:
                peer.connect(address)
            peer.sendall(request)
            return _receive(peer)

    def _take_idle(self) -> socket.socket | None:
        with suppress(IndexError):
            return self._idle.pop()
        return None

    @contextmanager
    def _using_connection(self, peer: socket.socket) -> Iterator[socket.socket]:
        """Use a connection, then return it to the pool, or close it after any failure.

        A late reply may yet come on a failed connection, and the next caller must not receive it.
        """
        try:
            yield peer
        except BaseException:
            peer.close()
            raise
        if len(self._idle) < _IDLE_CONNECTIONS:
            self._idle.append(peer)
        else:
            peer.close()


def frame_message(message: msgspec.Struct) -> bytes:
    data = msgspec.msgpack.encode(message)
    return LENGTH.pack(len(data)) + data


@contextmanager
def short_address(path: Path) -> Iterator[str]:
    """Yield a short alias of a Unix socket's path, because an address may have only 107 bytes."""
    folder = os.open(path.parent, os.O_PATH)
    try:
        yield f"/proc/self/fd/{folder}/{path.name}"
    finally:
        os.close(folder)


def _receive(peer: socket.socket) -> memoryview:
    data = bytearray()
    while len(data) < LENGTH.size or len(data) < LENGTH.size + LENGTH.unpack_from(data)[0]:
        if not (piece := peer.recv(_PIECE)):
            raise ConnectionResetError
        data += piece
    return memoryview(data)[LENGTH.size :]


def _close_all(peers: Iterable[socket.socket]) -> None:
    for peer in peers:
        peer.close()
