"""Keeping child processes running, and leaving none behind. Linux only.

Nothing on a node holds state worth saving, so children are always stopped with SIGKILL: the path
that a crash takes is then the path that is used every day.
"""

import ctypes
import fcntl
import logging
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol, TextIO

import psutil

from skyfacet.errors import ConflictError
from skyfacet.node.health_checks import HealthCheck
from skyfacet.system.forking import Fork
from skyfacet.system.machine import make_private_folder
from skyfacet.system.tether import command_that_dies_with_parent

log = logging.getLogger(__name__)

ONE_BLAS_THREAD = {f"{library}_NUM_THREADS": "1" for library in ("OMP", "OPENBLAS", "MKL")}

_PR_SET_CHILD_SUBREAPER = 36
_KERNEL_LISTS_CHILDREN = Path("/proc/thread-self/children").exists()
STARTUP_SECONDS = 60.0
_STEADY_SECONDS = 10.0  # a process that has lasted this long is not in a crash loop
_FIRST_PAUSE, _LONGEST_PAUSE = 0.5, 8.0
_LONGEST_STEP = 1.0


@dataclass(frozen=True)
class LaunchSpec:
    command: list[str] | Callable[[], Fork]  # a function that forks writes to its caller's log
    term: int = 0  # the epoch or fence that the process serves; a new one means a new process
    variables: Mapping[str, str] = field(default_factory=dict)  # beside the keeper's environment


class Child(Protocol):
    @property
    def pid(self) -> int | None: ...


class ManagedProcess:
    """A child process that is restarted, with back-off, if it exits or hangs."""

    def __init__(
        self,
        name: str,
        logs: Path,
        environment: Mapping[str, str],
        new_health_check: Callable[[], HealthCheck] | None = None,
        patience: float = 15.0,
        once_per_term: bool = False,
        spare: Callable[[LaunchSpec], subprocess.Popen[bytes] | None] = lambda _: None,
    ) -> None:
        """Describe the process, which counts as hung if its health check fails for `patience`
        seconds. `spare` may give a process that is running already, in place of a new one.
        """
        self.name = name
        self.failures = 0  # in quick succession
        self.answered = False  # the present process has shown a sign of life
        self.log_path = logs / f"{name}.log"
        self._environment = environment
        self._new_health_check = new_health_check or (lambda: lambda: True)
        self.patience = patience
        self._once_per_term, self._spare = once_per_term, spare
        self._process: subprocess.Popen[bytes] | Fork | None = None
        self._launch: LaunchSpec | None = None
        self._not_before = self._checked = self._age = self._silence = 0.0

    @property
    def pid(self) -> int | None:
        return self._process.pid if self._process else None

    @property
    def is_starting(self) -> bool:
        return self._process is not None and not self.answered

    @property
    def healthy_term(self) -> int | None:
        """The term for which the present process was started, once it has passed a health check."""
        return self._launch.term if self._launch and self.answered else None

    @property
    def ended_term(self) -> int | None:
        """The term (epoch) whose process has ended, once it is time to start another,
        or else None.
        """
        ended = self._process is None and time.monotonic() >= self._not_before
        return self._launch.term if self._launch and ended else None

    def match_launch_spec(self, launch: LaunchSpec | None) -> None:
        """Start, restart or stop the process so that it matches `launch`, where None means no
        process.

        Call this often, always from one long-lived thread.
        """
        if launch != self._launch:
            self.stop()
        elif self._process is not None and (trouble := self._trouble(self._process)):
            self.stop()
            pause = min(_FIRST_PAUSE * 2 ** min(self.failures, 10), _LONGEST_PAUSE)
            self._not_before = time.monotonic() + pause
            self.failures += 1
            log.warning("%s %s; see %s", self.name, trouble, self.log_path)
        if launch is None or self._process is not None:
            return
        rested = time.monotonic() >= self._not_before
        if launch != self._launch or (rested and not self._once_per_term):
            self._start(launch)

    def ask_to_stop(self) -> None:
        if self._process is not None:
            self._process.send_signal(signal.SIGTERM)
            self._process.send_signal(signal.SIGCONT)

    def stop(self, grace: float = 0.0) -> None:
        """Kill the process, unless it ends within `grace` seconds."""
        process, self._process, self.answered = self._process, None, False
        if process is not None:
            with suppress(subprocess.TimeoutExpired):
                process.wait(grace)
            process.kill()
            with suppress(subprocess.TimeoutExpired):  # stuck in the kernel: now it is a stray
                process.wait(2.0)

    def _start(self, launch: LaunchSpec) -> None:
        self._health_check = self._new_health_check()
        command = launch.command
        if callable(command):
            self._process = command()
        else:
            environment = {**self._environment, **launch.variables}
            self._process = self._spare(launch) or start_child(command, environment, self.log_path)
        self._launch = launch
        self._checked, self._age, self._silence = time.monotonic(), 0.0, 0.0
        log.info("started %s as process %d", self.name, self._process.pid)

    def _trouble(self, process: subprocess.Popen[bytes] | Fork) -> str | None:
        if (status := process.poll()) is not None:
            return f"ended with status {status}"
        # If this process was paused, the child probably was too, and is not to blame.
        now = time.monotonic()
        elapsed, self._checked = min(now - self._checked, _LONGEST_STEP), now
        self._age += elapsed
        self._silence += elapsed
        if self._health_check():
            self.answered, self._silence = True, 0.0
            if self._age > _STEADY_SECONDS:
                self.failures = 0
        if self._silence > (self.patience if self.answered else STARTUP_SECONDS):
            return f"gave no sign of life for {self._silence:.0f} s"
        return None


def start_child(
    command: list[str], environment: Mapping[str, str], log: Path, stdin: int = subprocess.DEVNULL
) -> subprocess.Popen[bytes]:
    """Start a process that writes to the end of `log`, and dies with the calling thread."""
    log.parent.mkdir(parents=True, exist_ok=True)
    with log.open("ab") as output:
        return subprocess.Popen(
            command_that_dies_with_parent(command),
            env=environment,
            stdin=stdin,
            stdout=output,
            stderr=output,
            process_group=0,  # so that Ctrl-C reaches only the parent
        )


def python_module(module: str, *arguments: object) -> list[str]:
    """Return the command that runs a Python module, without importing from the working folder."""
    return [sys.executable, "-P", "-m", module, *map(str, arguments)]


def children_of(pid: int) -> list[int]:
    """List a process's children: at least those that its main thread started or adopted."""
    try:
        if not _KERNEL_LISTS_CHILDREN:  # psutil reads every process on the machine
            return [child.pid for child in psutil.Process(pid).children()]
        return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))
    except (FileNotFoundError, ProcessLookupError, psutil.NoSuchProcess):
        return []


def kill_child_of(parent: int, pid: int) -> None:
    """Kill another process's child, unless its id has passed to a stranger since it was listed."""
    with suppress(psutil.NoSuchProcess):
        if (process := psutil.Process(pid)).ppid() == parent:
            process.kill()  # which checks that it is still the same process


def kill_unmanaged_children(managed_processes: Iterable[Child] = ()) -> bool:
    """Kill and reap each child of this process that is not managed.

    Return True if there was any.
    """
    strays = set(children_of(os.getpid())) - {managed.pid for managed in managed_processes}
    for pid in strays:
        with suppress(ProcessLookupError, ChildProcessError):
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, os.WNOHANG)
    return bool(strays)


def kill_all_children() -> None:
    """Kill and reap this process's children, and any orphans that come to it meanwhile."""
    deadline = time.monotonic() + 10.0
    while kill_unmanaged_children() and time.monotonic() < deadline:
        time.sleep(0.002)


def adopt_orphans() -> None:
    """Make this process the parent of any descendant that loses its own."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)


@contextmanager
def adopt_and_kill_descendants() -> Iterator[threading.Event]:
    """Adopt this process's orphaned descendants, and kill all descendants when the block ends.

    Orphans become its children. The event is set by Ctrl-C, SIGTERM or a hang-up.
    """
    adopt_orphans()
    stopping = threading.Event()
    signals = [signal.SIGINT, signal.SIGTERM]
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # as it is under nohup
        signals.append(signal.SIGHUP)
    for number in signals:
        # In a thread, because the handler may interrupt code that holds the event's lock.
        signal.signal(number, lambda *_: threading.Thread(target=stopping.set).start())
    try:
        yield stopping
    finally:
        kill_all_children()


@contextmanager
def lock_folder(folder: Path, refusal: str) -> Iterator[None]:
    """Close a folder to other users, and lock it until the block or the process ends.

    If it is locked already, this raises `ConflictError(refusal)`.
    """
    make_private_folder(folder)
    with (folder / "lock").open("a") as lock:
        deadline = time.monotonic() + 1.0  # the holder may be dying, or only looking
        while not _try_lock(lock, fcntl.LOCK_EX):
            if time.monotonic() > deadline:
                raise ConflictError(refusal)
            time.sleep(0.05)
        yield


def in_use(folder: Path) -> bool:
    try:
        with (folder / "lock").open() as lock:
            return not _try_lock(lock, fcntl.LOCK_SH)
    except FileNotFoundError:
        return False


def _try_lock(file: TextIO, mode: int) -> bool:
    try:
        fcntl.flock(file, mode | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
