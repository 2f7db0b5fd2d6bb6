"""The runtime in which each worker is a fork of one process on this machine, with no Ray."""

import math
import secrets
import socket
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from skyfacet.runtime import TransportError, WorkerRole
from skyfacet.runtime.streams.addresses import WorkerDirectory
from skyfacet.runtime.streams.calls import Streams


@dataclass(frozen=True)
class WorkerToStart:
    """What a fork must know to become a worker."""

    role: type[WorkerRole]
    name: str
    node: str
    memory: int  # bytes


class EmbeddedRuntime(Streams):
    """A `Runtime` whose nodes are shares of this machine, and last as long as it does.

    Args:
        directory: By which its workers find each other.
        fence: The coordinator's.
        nodes: Their names.
        fork: Has a worker started, to serve on the given socket. It need not wait for that.
        kill: Has the named workers killed. No other coordinator can want them.
    """

    most_processes = math.inf

    def __init__(
        self,
        directory: WorkerDirectory,
        fence: int,
        nodes: Iterable[str],
        fork: Callable[[WorkerToStart, socket.socket], None],
        kill: Callable[[list[str]], None],
    ) -> None:
        super().__init__(directory, fence)
        self._nodes = {secrets.token_hex(): name for name in nodes}
        self._fork, self._kill = fork, kill

    def nodes(self) -> dict[str, str]:
        return dict(self._nodes)

    def start(self, role: type[WorkerRole], name: str, node_id: str, memory: int) -> None:
        try:
            with self.directory.listen(name) as listener:  # calls wait there for the fork
                self._fork(WorkerToStart(role, name, self._nodes[node_id], memory), listener)
        except OSError as error:
            raise TransportError(str(error)) from error

    def launch_processes(self, node_id: str, count: int) -> None:
        """None are owed: a fork that dies fails its first call at once, and is replaced."""

    def give_up(self, names: Iterable[str], only: bool = False) -> None:
        super().give_up(names := list(names), only)
        self._kill(names)
