"""Failing over between equivalent servers, using each for as long as it works."""

import random
import time
import traceback
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

from tenacity import (
    Retrying,
    retry_if_exception_type,
    stop_after_attempt,
    stop_after_delay,
    wait_random_exponential,
)

from skyfacet.errors import UnavailableError

Server = TypeVar("Server")
T = TypeVar("T")


class Failover(Generic[Server]):
    """A list of equivalent servers that moves on to the next when a request to one fails.

    A request fails by raising `UnavailableError`. Safe to share between threads.
    """

    def __init__(self, servers: Sequence[Server], patience: float) -> None:
        self._servers = servers
        self._patience = patience
        self._current = random.randrange(len(servers))  # spreads the processes over the servers
        self._waiting: dict[object, tuple[int, float]] = {}  # each request's server, and its start

    def leave_slow_server(self) -> None:
        """Switch to the server that has kept its requests waiting for the shortest time."""
        count, now = len(self._servers), time.monotonic()
        ages = [0.0] * count
        for index, started in list(self._waiting.values()):
            ages[index] = max(ages[index], now - started)
        in_turn = [(self._current + step) % count for step in range(count)]
        self._current = min(in_turn, key=ages.__getitem__)

    def once(self, request: Callable[[Server], T]) -> T:
        """Send a request to the current server only.

        If it fails, the next request goes to another.
        """
        index, token = self._current, object()
        self._waiting[token] = index, time.monotonic()
        try:
            return request(self._servers[index])
        except UnavailableError:
            if self._current == index:
                self._current = (index + 1) % len(self._servers)
            raise
        finally:
            del self._waiting[token]

    def repeat(self, request: Callable[[Server], T]) -> T:
        """Send a request to each server in turn until one answers, or all have failed and time is
        up.
        """
        retrying = Retrying(
            retry=retry_if_exception_type(UnavailableError),
            stop=stop_after_attempt(len(self._servers)) & stop_after_delay(self._patience),
            wait=wait_random_exponential(multiplier=0.02, max=0.5),
            reraise=True,
        )
        try:
            return retrying(self.once, request)
        except UnavailableError as error:
            # Tenacity's frames refer to the error, and that cycle would keep the request's bytes.
            traceback.clear_frames(error.__traceback__)
            raise
