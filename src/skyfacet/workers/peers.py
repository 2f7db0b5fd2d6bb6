"""Calls from one worker to another, which tell a busy peer from one that cannot be reached."""

import time
from concurrent.futures import Future, wait
from copy import copy
from functools import partial
from typing import Any, Generic, NamedTuple, Protocol

from skyfacet import runtime
from skyfacet.operations.base import Job
from skyfacet.operations.contributions import ContributionMessage, Stack
from skyfacet.runtime import Method, P, T, TransportError
from skyfacet.scheduler.messages import FacetIncarnation, PeerUnreachableError, Worker
from skyfacet.state.images import Region, TilePixels
from skyfacet.store import Ref
from skyfacet.transform import Subgrid
from skyfacet.transform.components import FacetComponents
from skyfacet.workers.tile_cache import CacheKey

MESSAGE_BYTES = 4 << 20
"""The target size of a reply: enough to hide the cost of a call, and little enough for a socket's
buffer."""

LARGEST_MESSAGE = 16 << 20
"""The same for a facet worker that has so much room for each of its pulls. Its threads share the
GIL, so a few hundred calls a second are all that it can make."""

PULLS = 16
"""The most units that one job pulls at once, so that a silent gridder does not hold up the
others."""

QUIET_SECONDS = 2
PING_SECONDS = 10
MAX_PINGS = 60
SLOWEST_LINK = 1e5  # bytes/s


ListedTerms = dict[tuple[int, int], FacetComponents]
"""The components of the sparse parts of a model, by facet and term."""


class ModelMessage(NamedTuple):
    """What some shards have of a model, for some subgrids."""

    stacks: list[Stack]  # for each subgrid, of those shards that are not listed, in order
    listed: ListedTerms  # all that the others hold, so they need never be asked again


class GridderPeerMethods(Protocol):
    """The methods of a gridder that facet workers may call, to fetch contributions."""

    def cut(self, job: str, attempt: int, shards: list[int], start: int) -> ContributionMessage: ...

    def cut_logged(
        self, job: str, attempt: int, shards: list[int], start: int
    ) -> ContributionMessage: ...


class FacetWorkerPeerMethods(Protocol):
    """The methods of a facet worker that other workers may call."""

    def ping(self) -> int: ...

    def margin(self, tile: Ref, part: Region) -> TilePixels | None: ...

    def fetch_margin(
        self, job: Job, key: CacheKey, tile: Ref, part: Region
    ) -> TilePixels | None: ...

    def extract(
        self, job: str, facets: list[FacetIncarnation], subgrids: list[Subgrid]
    ) -> ModelMessage: ...


class PeerCall(Generic[T]):
    """A pending call from one worker to another, whose reply should have about `size` bytes.

    The method must change nothing, since the call may be made twice.
    """

    REPEATS = 1
    """How often a call is made again if its connection fails. That connection may have been kept
    through an outage that is long over, or have been closed while this process was paused."""

    def __init__(
        self, peer: Worker, size: int, method: Method[P, T], *args: P.args, **kwargs: P.kwargs
    ) -> None:
        self.peer = peer
        self.size = size
        self._send = partial(runtime.current().send, peer.name, method, *args, **kwargs)
        self._ask()

    @property
    def seconds(self) -> float:
        return self._times[-1] - self._times[0]

    def result(self) -> T:
        """Wait for the reply, or the peer's exception, for as long as the peer answers pings."""
        repeats = 0
        for _ in range(MAX_PINGS + int(self.size / SLOWEST_LINK / QUIET_SECONDS)):
            if not _reply_arrives_within(self._reply, QUIET_SECONDS):
                if not self._peer_answers():
                    break
            elif (error := self._reply.exception()) is None:
                return self._reply.result()
            elif not isinstance(error, TransportError):
                raise copy(error)  # the original would tie our caller's frame in a cycle
            elif repeats == self.REPEATS:
                break
            else:
                repeats += 1
                self._ask()
        raise PeerUnreachableError(self.peer)

    def _peer_answers(self) -> bool:
        """Ping the peer. Its answer comes behind its other replies, so wait while those flow."""
        calls, name = runtime.current(), self.peer.name
        ping, received = calls.send(name, FacetWorkerPeerMethods.ping), calls.bytes_from(name)
        while not _reply_arrives_within(ping, PING_SECONDS):
            before, received = received, calls.bytes_from(name)
            if received <= before:
                return False
        return not ping.exception()

    def _ask(self) -> None:
        self._times = times = [time.monotonic()]
        self._reply: Future[T] = self._send()
        # Were the callback to refer to us, the reply's arrays would wait for the cycle collector.
        self._reply.add_done_callback(lambda _: times.append(time.monotonic()))


def _reply_arrives_within(reply: Future[Any], seconds: int) -> bool:
    """Return whether a reply arrives within `seconds`.

    It waits a second at a time, so that a pause of this process is not held against the peer.
    """
    return any(wait([reply], timeout=1).done for _ in range(seconds))
