"""Tuning glibc's memory allocator for a process that handles many large arrays."""

import ctypes
import mmap
import threading
from contextlib import suppress
from pathlib import Path
from typing import Any

ONE_ARENA = {"MALLOC_ARENA_MAX": "1"}
"""The environment that makes malloc use one arena, so a worker does not keep every thread's peak.
It must be set before the process starts, because Ray starts threads before any of our code runs."""

PAGE, HUGE_PAGE = mmap.PAGESIZE, 2**21

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_MMAP_MAX = -1, -3, -4
_NEVER = -1  # as a threshold for trimming
_WRITABLE = 0x200  # PyBUF_WRITE


def reuse_buffers(most: int = 64 << 20, largest: int = 32 << 20) -> None:
    """Make malloc keep up to `most` freed bytes, so that the next chunk needs no fresh pages.

    Buffers of `largest` bytes or more are unmapped. Before glibc 2.35 that cannot be raised.
    """
    with suppress(AttributeError):  # another C library has its own habits
        mallopt = ctypes.CDLL(None).mallopt
        mallopt(_M_MMAP_THRESHOLD, largest)
        mallopt(_M_TRIM_THRESHOLD, most)


def keep_large_buffers(most: int = 512 << 20) -> None:
    """Make malloc reuse freed buffers of any size, even those of 32 MB and more that it would
    unmap.
    """
    reuse_buffers(most)
    with suppress(AttributeError):
        ctypes.CDLL(None).mallopt(_M_MMAP_MAX, 0)


class BufferReuse:
    """Has malloc keep all freed buffers of up to `largest` bytes, while any thread is within it.

    It suits work that makes and frees many large arrays, whose fresh pages would cost more than
    their arithmetic. Memory then stays at the work's peak. When the last thread leaves, it is
    returned, and `reuse_buffers` holds again.
    """

    def __init__(self, largest: int) -> None:
        self._largest, self._users, self._lock = largest, 0, threading.Lock()

    def __enter__(self) -> None:
        with self._lock:
            self._users += 1
            reuse_buffers(_NEVER, self._largest)

    def __exit__(self, *_: object) -> None:
        with self._lock:
            self._users -= 1
            if not self._users:
                reuse_buffers()
                return_memory()


def return_memory() -> None:
    with suppress(AttributeError):
        ctypes.CDLL(None).malloc_trim(0)


def drop_pages(array: Any) -> None:
    """Return to the system the memory pages of a byte array whose contents no longer matter."""
    skipped = -array.ctypes.data % PAGE
    if (size := (len(array) - skipped) // PAGE * PAGE) > 0:
        start = ctypes.c_void_p(array.ctypes.data + skipped)
        ctypes.CDLL(None).madvise(start, ctypes.c_size_t(size), mmap.MADV_DONTNEED)


def bytes_to_fill(size: int) -> tuple[bytes, memoryview]:
    """Return new bytes, and a view through which to fill them before anyone else sees them.

    They are in huge pages if the system allows, since small ones cost more to fault in than to
    fill. Keep the bytes for as long as the view is used. `size` must be at least a `HUGE_PAGE`.
    """
    data = bytes(size)  # whose pages have not been touched yet
    start = ctypes.c_void_p.from_buffer_copy(ctypes.c_char_p(data)).value or 0
    skipped = -start % PAGE
    with suppress(AttributeError):
        pages = ctypes.c_void_p(start + skipped), ctypes.c_size_t((size - skipped) // PAGE * PAGE)
        ctypes.CDLL(None).madvise(*pages, mmap.MADV_HUGEPAGE)
    view = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_void_p, ctypes.c_ssize_t, ctypes.c_int)
    return data, view(("PyMemoryView_FromMemory", ctypes.pythonapi))(start, size, _WRITABLE)


def reset_peak_memory() -> None:
    with suppress(OSError):  # some sandboxes refuse; the peak then covers earlier runs too
        Path("/proc/self/clear_refs").write_text("5")


def peak_memory() -> int:
    """Return this process's peak resident memory in bytes, since `reset_peak_memory`."""
    status = Path("/proc/self/status").read_text()
    return 1024 * int(status.partition("VmHWM:")[2].split()[0])
