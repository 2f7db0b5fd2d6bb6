"""Finding the workers that have crashed, which are the only ones whose work may be to blame.

Workers are the raylet's children, and Ray does not say how one ended, so the kernel is asked.
"""

import logging
import os
import time
from collections.abc import Collection
from contextlib import suppress

from skyfacet.system.exit_status import ExitWatch, watch_exit
from skyfacet.system.killable import OUTSIDE_SIGNALS, kills_for_memory

log = logging.getLogger(__name__)

_DYING_SECONDS = 30.0  # that a large process may take to go, once the kernel has chosen it
_REPORTED_SECONDS = 120.0  # after which the id of a crashed process may be another worker's


class CrashWatch:
    """The part of a supervisor that sees how each worker ends."""

    def __init__(self) -> None:
        self._crashed: dict[int, float] = {}  # when, by process id
        self._watched: dict[int, ExitWatch | None] = {}  # None while the kernel will not say
        self._dismissed: set[int] = set()
        self._memory_kills, self._short_of_memory_until = kills_for_memory(), 0.0

    @property
    def crashed(self) -> tuple[int, ...]:
        """The ids of the processes that have lately crashed, or have run out of memory."""
        since = time.monotonic() - _REPORTED_SECONDS
        self._crashed = {pid: when for pid, when in self._crashed.items() if when > since}
        return tuple(self._crashed)

    def update(
        self, processes: Collection[int], dismissed: Collection[int], overflowed: Collection[int]
    ) -> None:
        """Note which of the processes have ended since the last call, and how.

        Args:
            processes: The ids of the raylet's present children.
            dismissed: Those that the supervisor has killed, but not for their memory.
            overflowed: Those that it has killed for passing their caps.
        """
        self.note_memory_kills(has_workers=bool(self._watched))
        self._dismissed = {*self._dismissed.intersection(self._watched), *dismissed}
        self.note_overflows(overflowed)
        for pid in processes:
            self._watched[pid] = self._watched.get(pid) or watch_exit(pid)
        for pid in self._watched.keys() - set(processes):
            watch, code = self._watched[pid], None
            if watch:
                with suppress(OSError):
                    if (status := watch.status()) is None:
                        continue
                    code = os.waitstatus_to_exitcode(status)
                watch.close()
            del self._watched[pid]
            self.note_end(pid, code, pid in self._dismissed)

    def note_memory_kills(self, has_workers: bool) -> None:
        """See whether the kernel has just killed anything for want of memory."""
        if has_workers and (count := kills_for_memory()) != self._memory_kills:
            self._memory_kills = count
            self._short_of_memory_until = time.monotonic() + _DYING_SECONDS

    def note_overflows(self, pids: Collection[int]) -> None:
        self._crashed |= dict.fromkeys(pids, time.monotonic())

    def note_end(self, pid: int, code: int | None, was_dismissed: bool) -> None:
        """Take a worker's exit code, or None if the kernel will not say.

        An end that nothing explains is a crash, and so is the kernel's kill for want of memory.
        """
        if code is None:
            has_crashed = not was_dismissed
        elif -code in OUTSIDE_SIGNALS:
            has_crashed = not was_dismissed and time.monotonic() < self._short_of_memory_until
        else:
            has_crashed = code != 0
        if has_crashed:
            self._crashed[pid] = time.monotonic()
        elif code and not was_dismissed and pid not in self._crashed:
            log.info("Process %d was ended by signal %d, for which no work is blamed", pid, -code)
