"""Memory that an idle gridder keeps faulted in, so that a short pass does not wait for pages."""

from collections.abc import Callable

import numpy as np

from skyfacet.planning.memory import IO_BYTES, MAX_SCRATCH, MIB
from skyfacet.system import allocator
from skyfacet.system.machine import address_room
from skyfacet.transform import Layout, Workspace
from skyfacet.transform.towers import scratch_bytes

SMALLEST_CAP = 1024 * MIB
"""The least memory at which a gridder keeps scratch ready. At twice this it keeps samples' too."""

SCRATCH_BYTES = 256 * MIB
STORE_BYTES = 256 * MIB  # for samples: as much as a short pass is planned with
HEAP_BYTES = IO_BYTES + 64 * MIB  # less than any plan allows for chunks and messages
_STEP = 16 * MIB
_STORE_ADDRESSES = 4096 * MIB

faults_in = True
"""Whether pages that no pass has used are touched too. A command's own gridders do not wait for
later runs, and on 32 cores theirs would take 19 GB. See journal/whole-commands-on-32-cores.md."""


class GridderMemoryReserve:
    """The memory that a gridder keeps ready between passes.

    Only the holder of its core may use it.
    """

    def __init__(self, cap: int) -> None:
        self._steps = range(0, SCRATCH_BYTES * (cap >= SMALLEST_CAP), _STEP)
        if self._steps:
            allocator.reuse_buffers(HEAP_BYTES + 4 * _STEP)
        self._store_bytes = STORE_BYTES * (cap >= 2 * SMALLEST_CAP)
        self._workspace, self._sample_bytes = Workspace(), cap
        if address_room() is None:  # addresses are free, and with these it seldom has to move
            self._workspace.scratch(MAX_SCRATCH)
            self._workspace.store(min(cap, _STORE_ADDRESSES))

    def workspace(self, layout: Layout, sample_bytes: int) -> Workspace:
        """Return the gridder's workspace, trimmed to the memory that this layout's plan
        counts on.
        """
        allocator.drop_pages(self._workspace.scratch(0)[scratch_bytes(layout) :])
        allocator.drop_pages(self._workspace.store(0)[sample_bytes:])
        if sample_bytes > self._sample_bytes:  # the last unit had more room for other things
            allocator.return_memory()
        self._sample_bytes = sample_bytes
        return self._workspace

    def restore(self, idle: Callable[[], bool]) -> None:
        """Return spare memory to the system, and touch the reserve's pages while the gridder is
        idle.
        """
        scratch, store, buffers = self._workspace.scratch(0), self._workspace.store(0), []
        allocator.drop_pages(scratch[self._steps.stop :])
        allocator.drop_pages(store[self._store_bytes :])
        for start in self._steps if faults_in else ():
            if not idle():
                return
            scratch[start : start + _STEP : allocator.PAGE] = 0
            store[: self._store_bytes][start : start + _STEP : allocator.PAGE] = 0
            if start < HEAP_BYTES:
                buffers.append(np.ones(_STEP, np.uint8))
        allocator.return_memory()  # the buffers are freed after this, and so stay in the heap
