"""Serving one worker's methods to the callers that prove themselves."""

import pickle
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from skyfacet.runtime import FencedWorker, WorkerRole, thread_pool_of
from skyfacet.runtime.streams.addresses import DIRECT, Tokens
from skyfacet.runtime.streams.channels import Channel
from skyfacet.runtime.streams.framing import Message
from skyfacet.runtime.streams.links import Link
from skyfacet.runtime.streams.lobby import Lobby
from skyfacet.runtime.streams.poller import Pollers
from skyfacet.runtime.streams.pools import ServingPool


class Server:
    """The serving half of a worker's process."""

    def __init__(
        self,
        pollers: Pollers,
        listener: socket.socket,
        tokens: Tokens,
        worker: WorkerRole,
        secure: Callable[[socket.socket], Channel],
    ) -> None:
        """Start serving. `secure` makes the channel of a connection from another machine."""
        self.pollers, self.tokens, self.links = pollers, tokens, set[Link]()
        poller = pollers.first
        self._role, self._worker, self._secure = type(worker), FencedWorker(worker), secure
        self.pools = {
            name: ServingPool(name, threads, lambda: poller.seconds)
            for name, threads in worker.THREAD_POOLS.items()
        }
        poller.on_tick += (pool.close_stalled_links for pool in self.pools.values())
        self.lobby = Lobby(poller, listener, self._hear)
        self.lobby.open()

    def close(self) -> None:
        """Close its sockets. The pollers must have been closed."""
        self.lobby.close()
        for link in list(self.links):
            link.close("the worker has stopped serving")

    def submit(self, link: Link, request: Message) -> None:
        method = str(request.parts[0], "ascii")
        pool = self.pools[thread_pool_of(getattr(self._role, method, None))]
        pool.submit(link, partial(self._answer, method, request))

    def _hear(self, connection: socket.socket) -> bool:
        size = socket.CMSG_LEN(4)  # `socket.recv_fds` would drop the flag
        kind, rights, *_ = connection.recvmsg(1, size, socket.MSG_CMSG_CLOEXEC)
        if rights and len(file := memoryview(rights[0][2]).cast("i")):
            _FromCaller(self, self._secure(socket.socket(fileno=file[0])))
        elif kind == DIRECT:
            _FromCaller(self, Channel(connection))
            return True
        return False

    def _answer(self, method: str, request: Message) -> list[memoryview]:
        arrays: list[pickle.PickleBuffer] = []
        try:
            fence, args, kwargs = pickle.loads(request.parts[1])
            result = self._worker.call(fence, method, *args, **kwargs)
            pickled = pickle.dumps((result, None), 5, buffer_callback=arrays.append)
        except BaseException as error:  # whatever it is, the caller must hear
            pickled, arrays = _pickled_failure(error), []
        parts = [memoryview(pickled), *(array.raw() for array in arrays)]
        return Message(request.call, parts).pieces()


class _FromCaller(Link):
    def __init__(self, server: Server, channel: Channel) -> None:
        super().__init__(server.pollers.deal(), channel, server.tokens.caller)
        self._server = server
        server.links.add(self)
        server.lobby.enter(self, partial(self.close, "it did not greet in time"))
        self.send([])

    def on_greeting(self) -> None:
        self._server.lobby.leave(self)
        self.send([memoryview(self._server.tokens.callee)])

    def on_message(self, message: Message) -> None:
        try:
            self._server.submit(self, message)
        except RuntimeError as error:  # no thread can be started
            self.close(str(error))

    def on_close(self, reason: str) -> None:
        self._server.links.discard(self)
        self._server.lobby.leave(self)


def _pickled_failure(error: BaseException) -> bytes:
    """Pickle an exception, or else a plain one that describes it."""
    with suppress(Exception):
        if isinstance(error, Exception) and pickle.loads(pickled := pickle.dumps((None, error))):
            return pickled
    return pickle.dumps((None, RuntimeError(f"{type(error).__name__}: {error}")))
