"""What a command, its keeper and the keeper's forks tell each other."""

import pickle
import socket
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

TEMPORARY = "temporary"
"""The folder of a home that is locked while its workers are a command's, and not a cluster's."""

START_SECONDS = 180.0
_LARGEST = 2**16


@dataclass(frozen=True)
class Serve:
    """The command's order for one more process of a home's API, on the socket that goes with it.

    Nothing is touched before the first.
    """

    home: Path
    token: str


@dataclass(frozen=True)
class Work:
    """The command's order to start a coordinator and workers, unless the home has some.

    What is None is chosen to suit the machine.
    """

    nodes: int | None = None
    cores_per_node: int | None = None


@dataclass(frozen=True)
class Stop:
    """The command's order to end everything."""

    tidy: bool  # first remove what has been deleted, however long that takes


@dataclass(frozen=True)
class Answer:
    """The outcome of an order. It comes again whenever a process is replaced."""

    order: type[Serve | Work]
    error: Exception | None = None


@dataclass(frozen=True)
class FailedBirth:
    """A worker's word that it could not even start, and why."""

    reason: str


class Line(socket.socket):
    """One end of a connection that carries whole values. Threads and forks may all send on it."""

    @classmethod
    def pair(cls) -> tuple[Self, Self]:
        near, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
        return cls.of(near.detach()), cls.of(far.detach())

    @classmethod
    def of(cls, descriptor: int) -> Self:
        line = cls(fileno=descriptor)
        line.setblocking(True)  # whatever default timeout the process has
        return line

    def tell(self, message: object, descriptors: Sequence[int] = ()) -> None:
        socket.send_fds(self, [pickle.dumps(message)], descriptors)

    def hear(self) -> tuple[Any, list[int]]:
        """Wait for a value and its descriptors. The value is None once the far end has closed."""
        try:
            data, descriptors, *_ = socket.recv_fds(self, _LARGEST, 1)
        except ConnectionError:
            return None, []
        return pickle.loads(data) if data else None, descriptors
