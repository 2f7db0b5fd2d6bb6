"""Killing the workers that the coordinator has given up.

Only a worker's own supervisor kills it, on the word of a roster in the catalog. A deposed
coordinator cannot write a roster, so it cannot kill anything when it wakes.
"""

import logging
import time
from collections.abc import Collection

from skyfacet.node.processes import children_of, kill_child_of
from skyfacet.runtime import name_of_process
from skyfacet.state.cluster.nodes import is_dismissed
from skyfacet.state.records import Roster

log = logging.getLogger(__name__)


STUCK_SECONDS = 100.0
"""A raylet that has not started a worker of the roster in so long is taken never to."""

LAUNCH_SECONDS = 3.0
"""A raylet has launched a process for a worker within this time of its joining the roster."""

_AGENTS = 2  # the children of a raylet that are not workers


class DismissedWorkerKiller:
    """The part of a supervisor that kills worker processes which are no longer on the node's
    roster.
    """

    def __init__(self) -> None:
        self._raylet: int | None = None
        self._checked = time.monotonic()
        self._awaited: dict[str, float] = {}  # the seconds since each worker joined the roster
        self._seen: set[str] = set()
        self._names: dict[int, str | None] = {}  # of the raylet's children, by process id
        self.killed: set[int] = set()  # those of them that it has killed

    def enforce(self, raylet: int | None, roster: Roster | None) -> None:
        """Kill each worker, a child of the process `raylet`, that has been removed from
        `roster`.
        """
        children = children_of(raylet) if raylet else []
        self._names = {pid: self._names.get(pid) or name_of_process(pid) for pid in children}
        self._count_waits(raylet, roster)
        self.killed.intersection_update(children)
        for pid, name in self.workers.items():
            if roster and is_dismissed(name, roster):
                self.kill(pid, "which the coordinator has retired")

    def kill(self, pid: int, why: str) -> None:
        """Kill one of the `workers`."""
        if self._raylet:
            log.info("killing %s, %s", self._names.pop(pid), why)
            self.killed.add(pid)
            kill_child_of(self._raylet, pid)

    @property
    def workers(self) -> dict[int, str]:
        """The names of those children that are workers, by process id."""
        return {pid: name for pid, name in self._names.items() if name}

    @property
    def children(self) -> Collection[int]:
        """The process ids of the raylet's children, when they were last looked at."""
        return self._names.keys()

    @property
    def raylet_is_stuck(self) -> bool:
        return any(
            self._awaited[name] > STUCK_SECONDS for name in self._awaited.keys() - self._seen
        )

    @property
    def failed_starts(self) -> int:
        """How many workers of the roster have no process, and have never had one with their name.

        The raylet does not notice for a minute that a process has died while it was starting.
        """
        unseen = self._awaited.keys() - self._seen
        overdue = sum(self._awaited[name] > LAUNCH_SECONDS for name in unseen)
        starting = max(0, sum(name is None for name in self._names.values()) - _AGENTS)
        return max(0, overdue - starting)

    def _count_waits(self, raylet: int | None, roster: Roster | None) -> None:
        before, self._checked = self._checked, time.monotonic()
        elapsed = min(self._checked - before, 1.0)  # this process may have been paused
        waited, self._raylet = self._awaited if raylet == self._raylet else {}, raylet
        wanted = roster.workers if roster else ()
        self._awaited = {name: waited.get(name, 0.0) + elapsed for name in wanted}
        self._seen = self._awaited.keys() & {*self._seen, *self._names.values()}
