"""Calls from one worker to another, which tell a busy peer from one that cannot be reached."""

import time
from concurrent.futures import Future, wait
from copy import copy
from typing import Any, Generic, Protocol

import numpy as np
from numpy.typing import NDArray

from skyfacet import runtime
from skyfacet.operations.contributions import ContributionMessage
from skyfacet.runtime import ForgottenError, Method, P, T, TransportError
from skyfacet.runtime.shared_memory import SharedMemoryReply
from skyfacet.scheduler.messages import FacetIncarnation, PeerUnreachableError, Worker
from skyfacet.state.images import Region
from skyfacet.store import Ref
from skyfacet.transform import Subgrid
from skyfacet.workers.actor import WorkerActor

MESSAGE_BYTES = 4 << 20
"""The target size of a reply: enough to hide the cost of a call, and little enough to copy
cheaply."""

LARGEST_MESSAGE = 16 << 20
"""The same for a facet worker that has so much room for each of its pulls. Its threads share the
GIL, so a few hundred calls a second are all that it can make."""

PULLS = 16
"""The most units that one job pulls at once, so that a silent gridder does not hold up the
others."""

COPIES = 3
"""How many copies of a message exist at once while Ray receives it."""

QUIET_SECONDS = 2
PING_SECONDS = 10
MAX_PINGS = 60
SLOWEST_LINK = 1e5  # bytes/s


class GridderPeerMethods(Protocol):
    """The methods of a gridder that facet workers may call, to fetch contributions."""

    def cut(self, job: str, attempt: int, shards: list[int], start: int) -> ContributionMessage: ...

    def cut_logged(
        self, job: str, attempt: int, shards: list[int], start: int
    ) -> ContributionMessage: ...


class FacetWorkerPeerMethods(Protocol):
    """The methods of a facet worker that other workers may call."""

    def ping(self) -> int: ...

    def margin(self, tile: Ref, part: Region) -> NDArray[np.floating[Any]] | None: ...

    def extract(
        self, job: str, facets: list[FacetIncarnation], subgrids: list[Subgrid]
    ) -> list[NDArray[np.complex128]]: ...


class PeerCall(Generic[T]):
    """A pending call from one worker to another, whose reply should have about `size` bytes."""

    def __init__(
        self, peer: Worker, size: int, method: Method[P, T], *args: P.args, **kwargs: P.kwargs
    ) -> None:
        self.peer = peer
        self.size = size
        self._times = times = [time.monotonic()]
        send, self._buffers = runtime.current().send, runtime.current().reply_buffers
        # A call with a buffer is served by the common threads, which must not wait for a disk.
        buffers = (
            None if method.__name__ == GridderPeerMethods.cut_logged.__name__ else self._buffers
        )
        self._buffer = buffers.take(peer.name) if buffers else None
        self._reply: Future[Any]
        if self._buffer:
            request = self._buffer.address, method.__name__, args, kwargs
            self._reply = send(peer.name, WorkerActor.reply_in_buffer, *request)
        else:
            self._reply = send(peer.name, method, *args, **kwargs)
        # Were the callback to refer to us, the reply's arrays would wait for the cycle collector.
        self._reply.add_done_callback(lambda _: times.append(time.monotonic()))

    @property
    def seconds(self) -> float:
        return self._times[-1] - self._times[0]

    def result(self) -> T:
        """Wait for the reply, or the peer's exception, for as long as the peer answers pings."""
        for _ in range(MAX_PINGS + int(self.size / SLOWEST_LINK / QUIET_SECONDS)):
            if _reply_arrives_within(self._reply, QUIET_SECONDS):
                error = self._reply.exception()
                if error is None:
                    return self._unpacked(self._reply.result())
                if not isinstance(error, TransportError):
                    raise copy(error)  # the original would tie our caller's frame in a cycle
                raise PeerUnreachableError(self.peer, isinstance(error, ForgottenError))
            ping = runtime.current().send(self.peer.name, FacetWorkerPeerMethods.ping)
            if not (_reply_arrives_within(ping, PING_SECONDS) and not ping.exception()):
                break
        raise PeerUnreachableError(self.peer)

    def _unpacked(self, reply: T | SharedMemoryReply) -> T:
        buffer, self._buffer = self._buffer, None
        if not isinstance(reply, SharedMemoryReply):
            if buffer and self._buffers:
                self._buffers.stop_offering(self.peer.name)
            return reply
        assert buffer and self._buffers, "a result may be taken only once"
        value: T = self._buffers.open(buffer, reply)
        return value


def _reply_arrives_within(reply: Future[Any], seconds: int) -> bool:
    """Return whether a reply arrives within `seconds`.

    It waits a second at a time, so that a pause of this process is not held against the peer.
    """
    return any(wait([reply], timeout=1).done for _ in range(seconds))
