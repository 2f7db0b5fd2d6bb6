"""A node's one port for calls to all of its workers.

A caller's first bytes are a worker's route. The router passes the socket itself to that worker,
and forgets it. So TLS ends in the worker, no data pass through here, and connections that are
made outlast any trouble of the router's.
"""

import socket
from contextlib import suppress
from functools import partial
from pathlib import Path

from skyfacet.runtime.streams.addresses import BACKLOG, ROUTE_BYTES, ROUTED, connect_locally
from skyfacet.runtime.streams.channels import avoid_pacing
from skyfacet.runtime.streams.lobby import Lobby
from skyfacet.runtime.streams.poller import Poller


class Router:
    """A listener that hands each connection to its worker, in a thread, until it is closed."""

    def __init__(self, host: str, port: int, folder: Path) -> None:
        """Listen at `host:port`, for the workers whose sockets are in `folder`."""
        listener = socket.create_server((host, port), backlog=BACKLOG)
        avoid_pacing(listener)
        self.port: int = listener.getsockname()[1]
        self._poller = Poller()
        self._lobby = Lobby(self._poller, listener, partial(_pass_on, folder))
        self._lobby.open()

    def close(self) -> None:
        self._poller.close()
        self._lobby.close()


def _pass_on(folder: Path, connection: socket.socket) -> bool:
    route = connection.recv(ROUTE_BYTES)  # a caller sends it in one packet
    with suppress(OSError):  # the caller finds its connection closed
        if len(route) == ROUTE_BYTES and (worker := connect_locally(folder, route)):
            with worker:
                socket.send_fds(worker, [ROUTED], [connection.fileno()])
    return False
