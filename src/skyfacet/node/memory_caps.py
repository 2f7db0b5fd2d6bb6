"""Holding each worker to its cap, so that the kernel never has to choose a victim."""

import logging
from contextlib import suppress

import psutil

from skyfacet.node.processes import children_of

log = logging.getLogger(__name__)


class MemoryLimitEnforcer:
    """The part of a supervisor that kills workers which pass their memory limits.

    Ray titles a worker's process `ray::Class` or `ray::Class.method`, which gives its role.
    """

    def __init__(self, gridder: int, facet: int) -> None:
        self._caps = {"ray::Gridder": gridder, "ray::FacetWorker": facet}
        self.killed: set[int] = set()  # a large process takes a while to go
        self.workers: set[int] = set()  # their process ids
        self.kills = 0
        self.overflowed = 0
        """The process id of the last facet worker that was killed."""
        self.gridder_resident = self.facet_resident = 0
        """Bytes that the largest worker of each role held, when last looked at."""

    def enforce(self, raylet: int | None) -> None:
        pids = set(children_of(raylet)) if raylet else set()
        self.killed &= pids
        self.workers = set()
        sizes: dict[str, list[int]] = {role: [] for role in self._caps}
        for pid in pids - self.killed:
            with suppress(psutil.Error):
                self._check_worker_memory(psutil.Process(pid), sizes)
        self.gridder_resident, self.facet_resident = (max(s, default=0) for s in sizes.values())

    def _check_worker_memory(self, process: psutil.Process, sizes: dict[str, list[int]]) -> None:
        """Record a worker's resident memory, or kill it if that is over its limit."""
        role = " ".join(process.cmdline()).strip().split(".")[0]
        if role not in self._caps:
            return
        resident, cap = process.memory_info().rss, self._caps[role]
        if resident <= cap:
            sizes[role].append(resident)
            self.workers.add(process.pid)
            return
        process.kill()
        self.killed.add(process.pid)
        self.kills += 1
        if role == "ray::FacetWorker":
            self.overflowed = process.pid
        log.error("killed %s %d: it held %d bytes, capped at %d", role, process.pid, resident, cap)
