"""Killing the workers that the coordinator has given up.

Only a worker's own supervisor kills it, on the word of a roster in the catalog. A deposed
coordinator cannot write a roster, so it cannot kill anything when it wakes.
"""

import logging
import os
import signal
from contextlib import suppress

from skyfacet.node.processes import children_of
from skyfacet.runtime import name_of_process
from skyfacet.state.nodes import is_dismissed
from skyfacet.state.records import Roster

log = logging.getLogger(__name__)


class Dismissals:
    def __init__(self) -> None:
        self._names: dict[int, str | None] = {}  # of the raylet's children, by process id

    def enforce(self, raylet: int | None, roster: Roster | None) -> None:
        """Kill each child of the process `raylet` that `roster` has dismissed."""
        children = children_of(raylet) if raylet else []
        self._names = {pid: self._names.get(pid) or name_of_process(pid) for pid in children}
        for pid, name in list(self._names.items()):
            if name and roster and is_dismissed(name, roster):
                log.info("killing %s, which the coordinator has retired", name)
                del self._names[pid]
                kill(pid)


def kill(pid: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)
