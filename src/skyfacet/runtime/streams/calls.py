"""A process's calls to workers, and its serving of its own worker, over kept connections."""

import pickle
import socket
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from functools import cached_property, partial
from itertools import count
from pathlib import Path
from typing import Any

from skyfacet.network.progress import received_bytes
from skyfacet.runtime import Method, P, PendingCalls, T, TransportError, WorkerRole
from skyfacet.runtime.streams.addresses import (
    DIRECT,
    Tokens,
    WorkerDirectory,
    connect_locally,
    router_of,
)
from skyfacet.runtime.streams.channels import Channel, avoid_pacing
from skyfacet.runtime.streams.framing import Message
from skyfacet.runtime.streams.links import Link
from skyfacet.runtime.streams.poller import Poller, Pollers
from skyfacet.runtime.streams.server import Server


class Streams:
    """The `send` and `give_up` of a `Runtime`, whose subclasses add a way to start workers.

    It has threads, so make it after any fork. Safe to share between threads.

    Args:
        directory: By which workers are found.
        fence: A coordinator's, which goes with each of its calls; None in a worker.
        keys: The folder of this machine's `Keys`. Without it, routers are called in the
            clear. Calls by a Unix socket never need TLS.
    """

    def __init__(
        self, directory: WorkerDirectory, fence: int | None = None, keys: Path | None = None
    ) -> None:
        self.directory, self._fence, self._keys = directory, fence, keys
        self._pollers, self._pending, self._numbers = Pollers(), PendingCalls(), count()
        self._links: dict[str, _ToWorker] = {}
        self._starting: dict[str, Future[Any]] = {}
        self._dialling = threading.Lock()
        self.server: Server | None = None

    def serve(self, listener: socket.socket, name: str, worker: WorkerRole) -> None:
        """Serve a worker's methods from now on, each in its pool of threads, and return at once.

        Args:
            listener: From `WorkerDirectory.listen`, with the same name.
            name: The worker's.
            worker: It obeys only the latest coordinator. It must not change an array that it has
                returned, since that is sent from where it lies.
        """
        if self._keys and router_of(name):
            self._tls  # noqa: B018  so that the poller's thread need not import it
        secure = partial(self._secure, is_caller=False)
        tokens = self.directory.tokens(name)
        self.server = Server(self._pollers, listener, tokens, worker, secure)

    def expect(self, name: str, started: Future[Any]) -> None:
        """Hold the calls to a worker until it has `started` to listen, or has failed to."""
        self._starting[name] = started
        started.add_done_callback(lambda _: started.exception() or self._starting.pop(name, None))

    def send(self, name: str, method: Method[P, T], *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        parts = method.__name__.encode(), pickle.dumps((self._fence, args, kwargs))
        request = Message(next(self._numbers), [memoryview(part) for part in parts])
        outcome: Future[T] = self._pending.begin(name)
        if started := self._starting.get(name):
            started.add_done_callback(partial(self._transmit, name, request, outcome))
        else:
            self._transmit(name, request, outcome)
        return outcome

    def bytes_from(self, name: str) -> int:
        link = self._links.get(name)
        return link.received_bytes() if link else 0

    def give_up(self, names: Iterable[str], only: bool = False) -> None:
        self._pending.give_up(names := list(names), only)
        for name in names:
            self._starting.pop(name, None)
            if link := self._links.get(name):
                link.close("the worker was given up")

    def close(self) -> None:
        """Stop serving, and fail every call. The worker's calls that have begun are left to end."""
        self._pollers.close()
        self.give_up([*self._links, *self._starting])
        if self.server:
            self.server.close()

    def _transmit(
        self, name: str, request: Message, outcome: Future[Any], started: Future[Any] | None = None
    ) -> None:
        if started and (failure := started.exception()):
            self._pending.settle(outcome, None, TransportError(str(failure)))
        elif not outcome.done():
            try:
                link = self._links.get(name) or self._dial(name)
            except OSError as error:
                self._pending.settle(outcome, None, _broken(name, str(error)))
            else:
                link.call(request, outcome)

    def _dial(self, name: str) -> "_ToWorker":
        """Begin to connect. The link takes calls at once, and sends them when it can."""
        with self._dialling:
            if link := self._links.get(name):
                return link
            if self._pollers.first.is_closed:
                raise ConnectionError("this process has stopped calling")
            tokens = self.directory.tokens(name)
            if local := connect_locally(self.directory.folder_of(name), tokens.route):
                channel, preamble = Channel(local), DIRECT
            elif router := router_of(name):
                channel, preamble = self._secure(socket.socket(), is_caller=True), tokens.route
                avoid_pacing(channel.socket)
                channel.socket.connect_ex(router)  # any failure shows in the first write
            else:
                raise ConnectionError("it does not listen")
            forget = partial(self._links.pop, name, None)
            poller = self._pollers.deal()
            link = _ToWorker(poller, channel, name, tokens, preamble, self._pending, forget)
            self._links[name] = link
            return link

    def _secure(self, connection: socket.socket, is_caller: bool) -> Channel:
        return self._tls(connection, is_caller=is_caller) if self._keys else Channel(connection)

    @cached_property
    def _tls(self) -> Callable[..., Channel]:
        from skyfacet.runtime.streams import tls  # slow, and one machine has no use for it

        assert self._keys
        return partial(tls.TlsChannel, context=tls.mutual_context(self._keys))


class _ToWorker(Link):
    def __init__(
        self,
        poller: Poller,
        channel: Channel,
        name: str,
        tokens: Tokens,
        preamble: bytes,
        pending: PendingCalls,
        forget: Callable[[], object],
    ) -> None:
        super().__init__(poller, channel, tokens.callee, preamble, tokens.caller)
        self._name, self._settle, self._forget = name, pending.settle, forget
        self._outcomes: dict[int, Future[Any]] = {}
        self._reason = "it has closed"

    def call(self, request: Message, outcome: Future[Any]) -> None:
        self._outcomes[request.call] = outcome
        self.send(request.pieces())
        if self.is_closed:  # perhaps before the call was noted
            self._fail_calls()

    def received_bytes(self) -> int:
        with self._lock:
            return received_bytes(self._channel.socket)

    def on_message(self, message: Message) -> None:
        if outcome := self._outcomes.pop(message.call, None):
            try:
                result, error = pickle.loads(message.parts[0], buffers=message.parts[1:])
            except Exception as failure:
                result, error = None, failure
            self._settle(outcome, result, error)

    def on_close(self, reason: str) -> None:
        self._reason = reason
        self._forget()
        self._fail_calls()

    def _fail_calls(self) -> None:
        for number in list(self._outcomes):
            if outcome := self._outcomes.pop(number, None):
                self._settle(outcome, None, _broken(self._name, self._reason))


def _broken(name: str, reason: str) -> TransportError:
    return TransportError(f"The connection to {name} failed: {reason}.")
