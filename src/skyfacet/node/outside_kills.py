"""Counting the workers that another program has killed, for whose deaths no work is to blame.

Workers are the raylet's children, and Ray does not say how one ended. From Linux 6.15 on, a
descriptor of the process does. With an older kernel every death may be a crash.
"""

import fcntl
import logging
import os
import struct
import time
from collections.abc import Collection
from contextlib import suppress

from skyfacet.system.killable import OUTSIDE_SIGNALS, kills_for_memory

log = logging.getLogger(__name__)

_PIDFD_GET_INFO, _PIDFD_INFO_EXIT = 0xC040FF0B, 1 << 3
_INFO = struct.Struct("Q52xi")  # what is known, and the wait status
_DYING_SECONDS = 30.0  # that a large process may take to go, once the kernel has chosen it


def wait_status(descriptor: int) -> int | None:
    """Return how a process ended, or None until it has been reaped.

    Raises:
        OSError: The kernel cannot say.
    """
    answer = fcntl.ioctl(descriptor, _PIDFD_GET_INFO, _INFO.pack(_PIDFD_INFO_EXIT, 0))
    known, status = _INFO.unpack(answer)
    return status if known & _PIDFD_INFO_EXIT else None


class OutsideKills:
    """The part of a supervisor that sees how each worker ends."""

    def __init__(self) -> None:
        self.count = 0
        self._watched: dict[int, int] = {}  # a descriptor for each process id
        self._memory_kills, self._short_of_memory_until = kills_for_memory(), 0.0

    def update(self, workers: Collection[int], killed_here: Collection[int]) -> None:
        """Take the process ids of the living workers, and of any that the supervisor has killed.

        The kernel's kill for want of memory does not count, since the work may have caused it.
        """
        if self._watched and (count := kills_for_memory()) != self._memory_kills:
            self._memory_kills = count
            self._short_of_memory_until = time.monotonic() + _DYING_SECONDS
        for pid in set(workers) - self._watched.keys():
            with suppress(OSError, AttributeError):  # some builds of Python lack this call
                self._watched[pid] = os.pidfd_open(pid)
        for pid, descriptor in list(self._watched.items()):
            try:
                status = 0 if pid in killed_here else wait_status(descriptor)
            except OSError:
                status = None if pid in workers else 0
            if status is None:
                continue
            os.close(self._watched.pop(pid))
            is_for_memory = time.monotonic() < self._short_of_memory_until
            if -os.waitstatus_to_exitcode(status) in OUTSIDE_SIGNALS and not is_for_memory:
                log.warning("Another program killed the worker with process id %d", pid)
                self.count += 1
