"""The keeper's care of the workers: forking them, holding them to their caps, and reaping them."""

import logging
import os
import socket
import threading
from dataclasses import dataclass
from functools import partial

from skyfacet.embedded.leader import StartWorker
from skyfacet.embedded.messages import FailedBirth, Line
from skyfacet.node.crashes import CrashWatch
from skyfacet.node.membership import NodeProcessStatus
from skyfacet.node.memory_caps import MemoryLimitEnforcer
from skyfacet.runtime.streams.addresses import WorkerDirectory
from skyfacet.runtime.streams.calls import Streams
from skyfacet.runtime.streams.worker import become_worker
from skyfacet.system.forking import Fork
from skyfacet.system.logs import identify
from skyfacet.workers import reserve

log = logging.getLogger(__name__)

_NICENESS = 5  # so that the coordinator and the API get a turn when every core is busy


@dataclass
class _Worker:
    process: Fork
    role: str  # its class's name
    is_dismissed: bool = False


class NodeWorkers:
    """The forks that are one node's workers."""

    def __init__(self, gridder_memory: int, facet_memory: int) -> None:
        self._caps = MemoryLimitEnforcer(gridder_memory, facet_memory)
        self._crashes = CrashWatch()
        self._workers: dict[str, _Worker] = {}  # by name

    @property
    def processes(self) -> list[Fork]:
        return [worker.process for worker in self._workers.values()]

    def start(
        self,
        request: StartWorker,
        directory: WorkerDirectory,
        listener: socket.socket,
        command: Line,
    ) -> None:
        """Fork a worker. If that fails, so does the first call on its socket."""
        role, work = request.worker.role, partial(_work, request, directory, listener, command)
        try:
            process = Fork(role.ROLE, work, [listener.fileno(), command.fileno()])
        except OSError as error:
            log.error("cannot start a process: %s", error)
        else:
            self._workers[request.worker.name] = _Worker(process, role.__name__)

    def dismiss(self, name: str) -> None:
        """Kill a worker that the coordinator has given up, unless it is dying already."""
        if (worker := self._workers.get(name)) and not worker.process.is_dying():
            worker.is_dismissed = True
            worker.process.kill()

    def tend(self) -> NodeProcessStatus:
        """Reap the workers that have ended, kill those over their caps, and return their state."""
        self._crashes.note_memory_kills(has_workers=bool(self._workers))
        for name, worker in list(self._workers.items()):
            if (code := worker.process.poll()) is not None:
                del self._workers[name]
                self._crashes.note_end(worker.process.pid, code, worker.is_dismissed)
        caps = self._caps
        caps.enforce_on({each.process.pid: each.role for each in self._workers.values()})
        self._crashes.note_overflows(caps.killed)
        return NodeProcessStatus(
            workers=len(caps.workers),
            crashed=self._crashes.crashed,
            memory_kills=caps.kills,
            overflowed=caps.overflowed,
            gridder_resident=caps.gridder_resident,
            facet_resident=caps.facet_resident,
        )


def _work(
    request: StartWorker, directory: WorkerDirectory, listener: socket.socket, command: Line
) -> None:
    os.nice(_NICENESS)
    reserve.faults_in = False
    new, store = request.worker, request.node.store
    identify(node=new.node)
    try:
        become_worker(
            Streams(directory), listener, new.role, new.name, store, request.identity, new.memory
        )
    except Exception as error:
        command.tell(FailedBirth(f"{type(error).__name__}: {error}"[:200]))
        raise
    threading.Event().wait()
