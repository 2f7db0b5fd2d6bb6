"""One process's catalog, served to others on the same machine over a Unix socket.

A call is one connection, one MessagePack request and one reply. The server takes no lock while
it talks to a client, so a paused client holds up nobody.
"""

import os
import socket
import socketserver
import threading
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec

from skyfacet.errors import UnavailableError
from skyfacet.storage.catalog import Catalog, Entry, check_commit

TIMEOUT_SECONDS = 30.0


class _Get(msgspec.Struct, tag=True):
    key: str


class _Scan(msgspec.Struct, tag=True):
    prefix: str


class _Commit(msgspec.Struct, tag=True):
    expect: dict[str, int]
    put: dict[str, bytes]
    delete: set[str]


class _Reply(msgspec.Struct):
    entry: Entry | None = None
    entries: dict[str, Entry] = {}
    version: int | None = None
    failure: str | None = None


_Request = _Get | _Scan | _Commit


class SocketCatalog:
    def __init__(self, path: Path) -> None:
        self._path = path

    def get(self, key: str) -> Entry | None:
        return self._call(_Get(key)).entry

    def scan(self, prefix: str) -> dict[str, Entry]:
        return self._call(_Scan(prefix)).entries

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Iterable[str] = ()
    ) -> int | None:
        delete = set(delete)
        check_commit(expect, put, delete)
        return self._call(_Commit(dict(expect), dict(put), delete)).version

    def _call(self, request: _Request) -> _Reply:
        try:
            with socket.socket(socket.AF_UNIX) as peer, _short_address(self._path) as address:
                peer.settimeout(TIMEOUT_SECONDS)
                peer.connect(address)
                _send(peer, request)
                reply = _receive(peer, _Reply)
        except (OSError, msgspec.DecodeError) as error:
            raise UnavailableError(
                f"The catalog at {self._path} does not answer: check that the cluster is up."
            ) from error
        if reply.failure:
            raise UnavailableError(reply.failure)
        return reply


@contextmanager
def serve_catalog(catalog: Catalog, path: Path) -> Iterator[str]:
    """Serve from background threads, to this user alone. Yields the URL that clients open."""
    path = path.absolute()
    path.unlink(missing_ok=True)
    with _Server(catalog, path) as server:
        threading.Thread(target=server.serve_forever, args=[0.1], daemon=True).start()
        try:
            yield f"unix://{path}"
        finally:
            server.shutdown()
            path.unlink(missing_ok=True)


class _Server(socketserver.ThreadingUnixStreamServer):
    daemon_threads = True
    request_queue_size = socket.SOMAXCONN

    def __init__(self, catalog: Catalog, path: Path) -> None:
        super().__init__(str(path), socketserver.BaseRequestHandler, bind_and_activate=False)
        self._catalog = catalog
        with _short_address(path) as address:
            self.socket.bind(address)
        path.chmod(0o600)  # before listening, so nobody else can ever have connected
        self.server_activate()

    def finish_request(self, request: Any, client_address: Any) -> None:
        request.settimeout(TIMEOUT_SECONDS)
        with suppress(OSError, msgspec.DecodeError):  # the client died or was paused
            _send(request, self._answer(_receive(request, _Request)))

    def _answer(self, request: _Request) -> _Reply:
        try:
            match request:
                case _Get(key):
                    return _Reply(entry=self._catalog.get(key))
                case _Scan(prefix):
                    return _Reply(entries=self._catalog.scan(prefix))
                case _Commit(expect, put, delete):
                    return _Reply(version=self._catalog.commit(expect, put, delete))
        except UnavailableError as error:
            return _Reply(failure=str(error))


def _send(peer: socket.socket, message: msgspec.Struct) -> None:
    peer.sendall(msgspec.msgpack.encode(message))
    peer.shutdown(socket.SHUT_WR)


def _receive(peer: socket.socket, kind: Any) -> Any:
    with peer.makefile("rb") as stream:
        return msgspec.msgpack.decode(stream.read(), type=kind)


@contextmanager
def _short_address(path: Path) -> Iterator[str]:
    """A socket's address is limited to 107 bytes, and the folder's path may be longer."""
    folder = os.open(path.parent, os.O_PATH)
    try:
        yield f"/proc/self/fd/{folder}/{path.name}"
    finally:
        os.close(folder)
