"""Calls from one worker to another, which tell a busy peer from one that cannot be reached."""

import time
from concurrent.futures import Future, wait
from copy import copy
from functools import cache
from typing import Any

import ray
from ray.actor import ActorHandle
from ray.exceptions import RayError, RayTaskError

from skyfacet.cluster.messages import UnreachableError, Worker

MESSAGE_BYTES = 4 << 20
"""What a reply should hold: enough to hide the cost of a call, little enough to copy cheaply."""

COPIES = 3
"""Of a message that exist at once while Ray receives it."""

QUIET_SECONDS = 2
PING_SECONDS = 10
MOST_PINGS = 60
SLOWEST_LINK = 1e5  # bytes/s


@cache
def _handle(name: str) -> ActorHandle:
    return ray.get_actor(name)


def forget_peers() -> None:
    _handle.cache_clear()


class PeerCall:
    """A call that is under way, whose reply is expected to hold about `size` bytes."""

    def __init__(self, peer: Worker, method: str, *arguments: object, size: int) -> None:
        self.peer = peer
        self.size = size
        self._times = times = [time.monotonic()]
        self._reply = self._send(method, *arguments)
        # Were the callback to refer to us, the reply's arrays would wait for the cycle collector.
        self._reply.add_done_callback(lambda _: times.append(time.monotonic()))

    @property
    def seconds(self) -> float:
        return self._times[-1] - self._times[0]

    def result(self) -> Any:
        """The reply, or the peer's own exception. We wait only while the peer answers pings."""
        for _ in range(MOST_PINGS + int(self.size / SLOWEST_LINK / QUIET_SECONDS)):
            if _arrives(self._reply, QUIET_SECONDS):
                error = self._reply.exception()
                if error is None:
                    return self._reply.result()
                if isinstance(error, RayTaskError):
                    raise copy(error.cause)  # the original would tie our caller's frame in a cycle
                break
            ping = self._send("ping")
            if not (_arrives(ping, PING_SECONDS) and not ping.exception()):
                break
        raise UnreachableError(self.peer)

    def _send(self, method: str, *arguments: object) -> Future[Any]:
        try:
            return getattr(_handle(self.peer.name), method).remote(*arguments).future()
        except (ValueError, RayError):  # Ray no longer knows the name
            raise UnreachableError(self.peer) from None


def _arrives(reply: Future[Any], seconds: int) -> bool:
    """Waits a second at a time, so that a pause of this process is not held against the peer."""
    return any(wait([reply], timeout=1).done for _ in range(seconds))
