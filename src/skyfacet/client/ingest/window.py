"""How many of an ingest's uploads may be under way at once, in all its processes together.

Uploads that share a full link all end late together, and until then nothing is durable. So the
window is as wide as it can be without making them much slower than they are alone.
"""

import fcntl
import math
import os
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import astuple, dataclass
from pathlib import Path
from typing import Self

QUICK_SECONDS = 5.0
"""An upload may always take so long."""

SLOWDOWN = 2.0
"""It may also take this many times as long as the quickest, as it does far from the service."""

NARROWEST = 2

_LOOK_SECONDS = 0.01, 0.2  # at a full window: at first, and at most
_LAYOUT = struct.Struct("qdd")


@dataclass
class _State:
    under_way: int = 0
    width: float = NARROWEST
    least_seconds_per_sample: float = math.inf

    def note(self, samples: int, seconds: float, company: int) -> None:
        """Learn from an upload during which up to `company` were under way, itself included."""
        self.least_seconds_per_sample = min(self.least_seconds_per_sample, seconds / samples)
        allowed = max(QUICK_SECONDS, SLOWDOWN * self.least_seconds_per_sample * samples)
        fitting = company * allowed / seconds
        self.width = max(NARROWEST, fitting, self.width if seconds <= allowed else self.width / 2)


@dataclass(frozen=True)
class UploadWindow:
    """A window that threads may share, and that may be pickled for processes on this machine."""

    path: Path
    inode: int

    @classmethod
    @contextmanager
    def opened(cls) -> Iterator[Self]:
        """Yield a new window. Its state is in a file that has no name, so nothing is left."""
        with os.fdopen(os.memfd_create("uploads"), "wb", buffering=0) as file:
            file.write(_LAYOUT.pack(*astuple(_State())))
            yield cls(
                Path(f"/proc/{os.getpid()}/fd/{file.fileno()}"), os.fstat(file.fileno()).st_ino
            )

    @contextmanager
    def turn(self, samples: int) -> Iterator[None]:
        """Wait for room for an upload of so many samples, which the block then makes."""
        with self.path.open("r+b", buffering=0) as file:
            if os.fstat(file.fileno()).st_ino != self.inode:
                raise FileNotFoundError(self.path)  # a thread has outlived its ingest
            pause = _LOOK_SECONDS[0]
            while not (company := _enter(file.fileno())):
                time.sleep(pause)
                pause = min(1.2 * pause, _LOOK_SECONDS[1])
            began = time.monotonic()
            try:
                yield
            finally:
                with _locked(file.fileno()) as state:
                    seconds = max(time.monotonic() - began, 1e-6)
                    state.note(max(samples, 1), seconds, max(company, state.under_way))
                    state.under_way -= 1


def _enter(descriptor: int) -> int:
    """Take a place and return how many are then taken, or return 0 if there is none."""
    with _locked(descriptor) as state:
        if state.under_way >= round(state.width):
            return 0
        state.under_way += 1
        return state.under_way


@contextmanager
def _locked(descriptor: int) -> Iterator[_State]:
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    try:
        yield (state := _State(*_LAYOUT.unpack(os.pread(descriptor, _LAYOUT.size, 0))))
        os.pwrite(descriptor, _LAYOUT.pack(*astuple(state)), 0)
    finally:
        fcntl.flock(descriptor, fcntl.LOCK_UN)
