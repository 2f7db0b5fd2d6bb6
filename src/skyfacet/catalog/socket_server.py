"""Serving one process's catalog to others on the same machine: see `socket_client`.

One event loop answers every read itself, since a read of a local file takes less time than waking
a thread. Commits wait for the disk in threads, where they share an fsync. No lock is held while a
client is spoken to, so a paused client holds up nobody.
"""

import asyncio
import socket
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, closing, contextmanager, suppress
from pathlib import Path

import msgspec
from anyio.from_thread import start_blocking_portal

from skyfacet.catalog import Catalog, Prefix
from skyfacet.catalog.socket_client import (
    LENGTH,
    Commit,
    Get,
    Page,
    Reply,
    Request,
    Scan,
    Versions,
    frame_message,
    short_address,
)
from skyfacet.errors import UnavailableError

_COMMITS_AT_ONCE = 256


@contextmanager
def serve_catalog(catalog: Catalog, path: Path) -> Iterator[str]:
    """Serve a catalog on a Unix socket that only this user can open, from a background thread.

    Yields the URL that clients open.
    """
    path = path.absolute()
    path.unlink(missing_ok=True)
    with (
        socket.socket(socket.AF_UNIX) as listener,
        ThreadPoolExecutor(_COMMITS_AT_ONCE, "commit") as threads,
        start_blocking_portal(backend_options={"use_uvloop": True}) as portal,
    ):
        with short_address(path) as address:
            listener.bind(address)
        path.chmod(0o600)  # before listening, so nobody else can ever have connected
        try:
            with portal.wrap_async_context_manager(_Server(catalog, threads).serving(listener)):
                yield f"unix://{path}"
        finally:
            path.unlink(missing_ok=True)


class _Server:
    def __init__(self, catalog: Catalog, threads: ThreadPoolExecutor) -> None:
        self._catalog = catalog
        self._threads = threads
        self._requests = msgspec.msgpack.Decoder(Request)

    @asynccontextmanager
    async def serving(self, listener: socket.socket) -> AsyncIterator[None]:
        backlog = socket.SOMAXCONN
        with closing(
            await asyncio.start_unix_server(self._serve_connection, sock=listener, backlog=backlog)
        ):
            yield

    async def _serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Answer one client's requests until it disconnects or the server stops."""
        endings = OSError, EOFError, msgspec.DecodeError, asyncio.CancelledError
        with closing(writer), suppress(*endings):
            while True:
                (size,) = LENGTH.unpack(await reader.readexactly(LENGTH.size))
                request = self._requests.decode(await reader.readexactly(size))
                writer.write(frame_message(await self._answer(request)))
                await writer.drain()

    async def _answer(self, request: Request) -> Reply:
        try:
            match request:
                case Get(keys):
                    return Reply(entries=self._catalog.get_many(keys))
                case Scan(prefix):
                    return Reply(entries=self._catalog.scan(prefix))
                case Page(prefix, after, limit):
                    return Reply(entries=self._catalog.page(prefix, after, limit))
                case Versions(prefix):
                    return Reply(versions=self._catalog.versions(prefix))
                case Commit(expect, put, keys, prefixes):
                    delete = [*keys, *map(Prefix, prefixes)]
                    commit = self._threads.submit(self._catalog.commit, expect, put, delete)
                    return Reply(version=await asyncio.wrap_future(commit))
        except UnavailableError as error:
            return Reply(failure=str(error))
