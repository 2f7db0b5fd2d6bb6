"""Holding each worker to its cap, so that the kernel never has to choose a victim."""

import logging
from contextlib import suppress

import psutil

from skyfacet.cluster.processes import children_of

log = logging.getLogger(__name__)


class MemoryCaps:
    """Ray titles a worker's process `ray::Class` or `ray::Class.method`, which gives its role."""

    def __init__(self, gridder: int, facet: int) -> None:
        self._caps = {"ray::Gridder": gridder, "ray::FacetWorker": facet}
        self._killed: set[int] = set()  # a large process takes a while to go
        self.workers = 0
        self.kills = 0
        self.overflowed = 0
        """The process id of the last facet worker that was killed."""

    def enforce(self, raylet: int | None) -> None:
        pids = set(children_of(raylet)) if raylet else set()
        self._killed &= pids
        workers = 0
        for pid in pids - self._killed:
            with suppress(psutil.Error):
                workers += self._is_worker_within_cap(psutil.Process(pid))
        self.workers = workers

    def _is_worker_within_cap(self, process: psutil.Process) -> bool:
        role = " ".join(process.cmdline()).strip().split(".")[0]
        if role not in self._caps:
            return False
        resident, cap = process.memory_info().rss, self._caps[role]
        if resident <= cap:
            return True
        process.kill()
        self._killed.add(process.pid)
        self.kills += 1
        if role == "ray::FacetWorker":
            self.overflowed = process.pid
        log.error("killed %s %d: it held %d bytes, capped at %d", role, process.pid, resident, cap)
        return False
