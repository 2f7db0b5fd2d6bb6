"""Holding each worker to its cap, so that the kernel never has to choose a victim."""

import logging
from collections.abc import Mapping
from contextlib import suppress

import psutil

from skyfacet.node.processes import children_of

log = logging.getLogger(__name__)

_RAYS = "ray::"


class MemoryLimitEnforcer:
    """The part of a supervisor that kills workers which pass their memory limits."""

    def __init__(self, gridder: int, facet: int) -> None:
        self._caps = {"Gridder": gridder, "FacetWorker": facet}
        self.killed: set[int] = set()  # a large process takes a while to go
        self.workers: set[int] = set()  # their process ids
        self.kills = 0
        self.overflowed = 0
        """The process id of the last facet worker that was killed."""
        self.gridder_resident = self.facet_resident = 0
        """Bytes that the largest worker of each role held, when last looked at."""

    def enforce(self, raylet: int | None) -> None:
        """Look at the workers among a raylet's children."""
        self.enforce_on({pid: _title_of(pid) for pid in (children_of(raylet) if raylet else ())})

    def enforce_on(self, titles: Mapping[int, str]) -> None:
        """Look at these processes, each given with its title, such as `Gridder`."""
        self.killed &= titles.keys()
        self.workers = set()
        sizes: dict[str, list[int]] = {role: [] for role in self._caps}
        for pid in titles.keys() - self.killed:
            with suppress(psutil.Error):
                if titles[pid].removeprefix(_RAYS) in self._caps:
                    self._check_worker_memory(psutil.Process(pid), titles[pid], sizes)
        self.gridder_resident, self.facet_resident = (max(s, default=0) for s in sizes.values())

    def _check_worker_memory(
        self, process: psutil.Process, title: str, sizes: dict[str, list[int]]
    ) -> None:
        """Record a worker's resident memory, or kill it if that is over its limit."""
        role = title.removeprefix(_RAYS)
        resident, cap = process.memory_info().rss, self._caps[role]
        if resident <= cap:
            sizes[role].append(resident)
            self.workers.add(process.pid)
            return
        process.kill()
        self.killed.add(process.pid)
        self.kills += 1
        if role == "FacetWorker":
            self.overflowed = process.pid
        log.error("killed %s %d: it held %d bytes, capped at %d", title, process.pid, resident, cap)


def _title_of(pid: int) -> str:
    """Ray calls a worker's process `ray::Class` or `ray::Class.method`."""
    with suppress(psutil.Error):
        return " ".join(psutil.Process(pid).cmdline()).strip().split(".")[0]
    return ""
