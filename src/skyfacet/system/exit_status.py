"""Learning how a descendant ended, although only its parent can wait for it.

From Linux 6.15 on, a descriptor of the process says. An older kernel tells only a tracer, and every
thread ends with its process's status. So the process starts an idle thread, and that alone is
traced. It takes no signals, so nothing else in the process ever waits for the tracer.
"""

import ctypes
import fcntl
import os
import re
import signal
import struct
import threading
from contextlib import suppress
from pathlib import Path
from typing import Protocol

_PIDFD_GET_INFO, _PIDFD_INFO_EXIT = 0xC040FF0B, 1 << 3
_INFO = struct.Struct("Q52xi")  # what is known, and the wait status
_PTRACE_SEIZE, _WAIT_FOR_THREADS = 0x4206, 0x40000000
_THREAD_NAME = b"exit-status"


class ExitWatch(Protocol):
    """A watch on one process. Close it once it is no longer wanted."""

    def status(self) -> int | None:
        """Return the wait status, or None until there is one. Raise `OSError` if none will come."""

    def close(self) -> None: ...


def offer_exit_status() -> None:
    """Let this process's ancestors `watch_exit` it."""
    if not _descriptors_tell():
        threads, thread = ctypes.CDLL(None), ctypes.c_ulong()
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        # Its code is not Python's, since it may stay stopped, and must then hold no lock.
        if threads.pthread_create(ctypes.byref(thread), None, threads.pause, None) == 0:
            threads.pthread_setname_np(thread, _THREAD_NAME)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def watch_exit(pid: int) -> ExitWatch | None:
    """Begin to watch a process, unless it has gone or has yet to `offer_exit_status`."""
    with suppress(OSError, AttributeError):  # some builds of Python lack `pidfd_open`
        if _descriptors_tell():
            return _Descriptor(pid)
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                if (thread / "comm").read_bytes().strip() == _THREAD_NAME:
                    return _TracedThread(int(thread.name))
    return None


def _descriptors_tell() -> bool:
    return tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (6, 15)


class _Descriptor:
    def __init__(self, pid: int) -> None:
        self._descriptor = os.pidfd_open(pid)

    def status(self) -> int | None:
        answer = fcntl.ioctl(self._descriptor, _PIDFD_GET_INFO, _INFO.pack(_PIDFD_INFO_EXIT, 0))
        known, status = _INFO.unpack(answer)
        return status if known & _PIDFD_INFO_EXIT else None

    def close(self) -> None:
        os.close(self._descriptor)


class _TracedThread:
    def __init__(self, id: int) -> None:
        self._status: int | None = None
        self._tried = threading.Event()
        self._tracer = threading.Thread(target=self._trace, args=(id,), name="tracer", daemon=True)
        try:
            self._tracer.start()
        except RuntimeError as error:
            raise OSError(str(error)) from None
        self._tried.wait()

    def _trace(self, id: int) -> None:
        ctypes.CDLL(None).ptrace(_PTRACE_SEIZE, id, None, None)
        self._tried.set()
        with suppress(ChildProcessError):  # the machine forbids tracing
            while os.WIFSTOPPED(status := os.waitpid(id, _WAIT_FOR_THREADS)[1]):
                pass
            self._status = status

    def status(self) -> int | None:
        if not self._tracer.is_alive() and self._status is None:
            raise PermissionError
        return self._status

    def close(self) -> None:
        """The tracer ends with the process."""
