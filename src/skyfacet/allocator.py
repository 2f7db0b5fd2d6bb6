"""The memory of a process that handles many chunks, on Linux with glibc."""

import ctypes
from contextlib import suppress
from pathlib import Path

ONE_ARENA = {"MALLOC_ARENA_MAX": "1"}
"""With an arena for each thread, a worker keeps every thread's peak. This must be in the
environment, because Ray starts its threads before any of our code runs."""

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


def reuse_buffers() -> None:
    """Keep freed buffers for the next chunk, which would otherwise fault in fresh pages."""
    with suppress(AttributeError):  # another C library has its own habits
        mallopt = ctypes.CDLL(None).mallopt
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        mallopt(_M_TRIM_THRESHOLD, 64 << 20)


def return_memory() -> None:
    with suppress(AttributeError):
        ctypes.CDLL(None).malloc_trim(0)


def reset_peak_memory() -> None:
    with suppress(OSError):  # some sandboxes refuse; the peak then covers earlier runs too
        Path("/proc/self/clear_refs").write_text("5")


def peak_memory() -> int:
    """The most resident bytes since the last reset."""
    status = Path("/proc/self/status").read_text()
    return 1024 * int(status.partition("VmHWM:")[2].split()[0])
