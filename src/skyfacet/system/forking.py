"""Running a function in a fork, which starts in milliseconds with every library imported."""

import ctypes
import gc
import os
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable, Collection
from pathlib import Path
from typing import NoReturn

from skyfacet.system.tether import signal_when_parent_dies

_PR_SET_NAME = 15
_PF_EXITING, _PF_SIGNALED = 0x4, 0x400
_POLL_SECONDS = 0.001


class IdleThread(threading.Thread):
    """A thread that only waits for the kernel, and so holds no lock that a fork could need."""


def may_fork() -> bool:
    """Return whether no other thread, of Python or of a library, can be holding a lock."""
    idle = sum(isinstance(each, IdleThread) for each in threading.enumerate())
    return len(os.listdir("/proc/self/task")) - idle == 1  # noqa: PTH208


class Fork:
    """A child process that runs a function, with the methods of `subprocess.Popen` for ending it.

    It dies with the thread that makes it, which must be the only one: see `may_fork`.
    """

    def __init__(self, name: str, run: Callable[[], object], keep: Collection[int] = ()) -> None:
        """Start the process.

        Args:
            name: What `top` calls it, in up to 15 characters.
            run: All that it does. Its status is 0 if this returns, and 1 if this raises.
            keep: The descriptors that it needs, beside the standard three. It lets the others go.
        """
        gc.freeze()  # or its first collection would copy every page of the modules
        parent = os.getpid()
        self.returncode: int | None = None
        self.pid = os.fork()
        if self.pid == 0:
            _become_child(parent, name, run, keep)

    def poll(self) -> int | None:
        if self.returncode is None and (ended := os.waitpid(self.pid, os.WNOHANG))[0]:
            self.returncode = os.waitstatus_to_exitcode(ended[1])
        return self.returncode

    def wait(self, timeout: float) -> int:
        deadline = time.monotonic() + timeout
        while (status := self.poll()) is None:
            if time.monotonic() >= deadline:
                raise subprocess.TimeoutExpired(str(self.pid), timeout)
            time.sleep(_POLL_SECONDS)
        return status

    def is_dying(self) -> bool:
        """Return whether it has begun to end. Its sockets close before it can be waited for."""
        if self.returncode is not None:
            return True
        fields = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()
        return bool(int(fields[6]) & (_PF_EXITING | _PF_SIGNALED))

    def send_signal(self, number: int) -> None:
        if self.returncode is None:  # until it is waited for, its id is its own
            os.kill(self.pid, number)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)


def name_process(name: str) -> None:
    """Choose what `top` calls this process, in up to 15 characters."""
    ctypes.CDLL(None).prctl(_PR_SET_NAME, name.encode())


def _become_child(
    parent: int, name: str, run: Callable[[], object], keep: Collection[int]
) -> NoReturn:
    status = 1
    try:
        signal_when_parent_dies(signal.SIGKILL)
        if os.getppid() == parent:
            name_process(name)
            _let_go_of_descriptors({0, 1, 2, *keep})
            run()
            status = 0
    except BaseException:
        traceback.print_exc()
        sys.stderr.flush()
    finally:
        os._exit(status)


def _let_go_of_descriptors(kept: set[int]) -> None:
    """Point the others at /dev/null. Their numbers stay taken, since objects still have them."""
    nothing = os.open(os.devnull, os.O_RDWR)
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - kept - {nothing}:  # noqa: PTH208
        os.dup2(nothing, descriptor, inheritable=False)
    os.close(nothing)
