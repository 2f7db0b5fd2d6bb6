"""The memory of a process that handles many chunks, on Linux with glibc."""

import ctypes
import mmap
from contextlib import suppress
from pathlib import Path
from typing import Any

ONE_ARENA = {"MALLOC_ARENA_MAX": "1"}
"""With an arena for each thread, a worker keeps every thread's peak. This must be in the
environment, because Ray starts its threads before any of our code runs."""

PAGE = mmap.PAGESIZE

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_MMAP_MAX = -1, -3, -4


def reuse_buffers(most: int = 64 << 20) -> None:
    """Keep freed buffers for the next chunk, which would otherwise fault in fresh pages."""
    with suppress(AttributeError):  # another C library has its own habits
        mallopt = ctypes.CDLL(None).mallopt
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        mallopt(_M_TRIM_THRESHOLD, most)


def keep_large_buffers(most: int = 512 << 20) -> None:
    """The same for buffers of any size, which glibc would map afresh each time from 32 MB up."""
    reuse_buffers(most)
    with suppress(AttributeError):
        ctypes.CDLL(None).mallopt(_M_MMAP_MAX, 0)


def return_memory() -> None:
    with suppress(AttributeError):
        ctypes.CDLL(None).malloc_trim(0)


def drop_pages(array: Any) -> None:
    """Give back the whole pages of a NumPy array of bytes whose contents do not matter."""
    skipped = -array.ctypes.data % PAGE
    if (size := (len(array) - skipped) // PAGE * PAGE) > 0:
        start = ctypes.c_void_p(array.ctypes.data + skipped)
        ctypes.CDLL(None).madvise(start, ctypes.c_size_t(size), mmap.MADV_DONTNEED)


def reset_peak_memory() -> None:
    with suppress(OSError):  # some sandboxes refuse; the peak then covers earlier runs too
        Path("/proc/self/clear_refs").write_text("5")


def peak_memory() -> int:
    """The most resident bytes since the last reset."""
    status = Path("/proc/self/status").read_text()
    return 1024 * int(status.partition("VmHWM:")[2].split()[0])
