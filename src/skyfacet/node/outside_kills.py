"""Counting the workers that another program has killed, for whose deaths no work is to blame.

Workers are the raylet's children, and Ray does not say how one ended, so the kernel is asked.
"""

import logging
import os
import time
from collections.abc import Collection

from skyfacet.system.exit_status import ExitWatch, watch_exit
from skyfacet.system.killable import OUTSIDE_SIGNALS, kills_for_memory

log = logging.getLogger(__name__)

_DYING_SECONDS = 30.0  # that a large process may take to go, once the kernel has chosen it


class OutsideKills:
    """The part of a supervisor that sees how each worker ends."""

    def __init__(self) -> None:
        self.count = 0
        self._watched: dict[int, ExitWatch] = {}  # by process id
        self._memory_kills, self._short_of_memory_until = kills_for_memory(), 0.0

    def update(self, workers: Collection[int], killed_here: Collection[int]) -> None:
        """Take the process ids of the living workers, and of any that the supervisor has killed."""
        self.note_memory_kills(has_workers=bool(self._watched))
        for pid in set(workers) - self._watched.keys():
            if watch := watch_exit(pid):
                self._watched[pid] = watch
        for pid, watch in list(self._watched.items()):
            try:
                status = 0 if pid in killed_here else watch.status()
            except OSError:
                status = None if pid in workers else 0
            if status is None:
                continue
            self._watched.pop(pid).close()
            self.note_end(pid, os.waitstatus_to_exitcode(status))

    def note_memory_kills(self, has_workers: bool) -> None:
        """See whether the kernel has just killed anything for want of memory."""
        if has_workers and (count := kills_for_memory()) != self._memory_kills:
            self._memory_kills = count
            self._short_of_memory_until = time.monotonic() + _DYING_SECONDS

    def note_end(self, pid: int, code: int) -> None:
        """Take the exit code of a worker that its supervisor did not kill.

        The kernel's kill for want of memory does not count, since the work may have caused it.
        """
        if -code in OUTSIDE_SIGNALS and time.monotonic() >= self._short_of_memory_until:
            log.warning("Another program killed the worker with process id %d", pid)
            self.count += 1
