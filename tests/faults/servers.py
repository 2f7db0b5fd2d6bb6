"""A program with its own disk and log, which can be killed and started again from any thread."""

import os
import shutil
import signal
import subprocess
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from skyfacet.system.tether import command_that_dies_with_parent
from tests.faults.network import CLIENTS, Host
from tests.support.clusters import await_end, family_of, signal_all, tree
from tests.support.servers import REPOSITORY, wait_until

_parent = ThreadPoolExecutor(1, "parent")
"""A tethered process dies with the thread that started it, so a lasting thread starts all."""


@dataclass
class Server:
    disk: Path
    command: list[object]
    host: Host = CLIENTS
    environment: Mapping[str, str] = field(default_factory=dict)
    log: Path | None = None  # by default beside the disk
    lock: threading.RLock = field(default_factory=threading.RLock)
    """Held by whoever needs the server to stay down."""
    _process: subprocess.Popen[bytes] | None = None

    @property
    def name(self) -> str:
        return self.disk.name

    def start(self, *arguments: str, **environment: str) -> None:
        """Unless it is running."""
        command = [*self.host.prefix, *map(str, self.command), *arguments]
        with self.lock, (self.log or self.disk.with_suffix(".log")).open("ab") as log:
            if self._process is None or self._process.poll() is not None:
                self._process = _parent.submit(
                    subprocess.Popen,
                    command_that_dies_with_parent(["/usr/bin/env", *command]),
                    cwd=REPOSITORY,
                    env={**os.environ, **self.environment, **environment},
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                ).result()

    def processes(self) -> list[psutil.Process]:
        """With the program itself first."""
        return family_of(self._process) if self._process else []

    def kill(self) -> None:
        kill(self.processes())
        if self._process:
            with suppress(subprocess.TimeoutExpired):  # another fault has started it again
                self._process.wait(5)


def family(pid: int) -> list[psutil.Process]:
    try:
        return tree(psutil.Process(pid))
    except psutil.NoSuchProcess:
        return []


def kill(processes: list[psutil.Process]) -> None:
    """All are stopped first, so that none lives to see another die."""
    signal_all(processes, signal.SIGSTOP)
    signal_all(processes, signal.SIGKILL)
    await_end(processes)


def stop(servers: list[Server]) -> None:
    """As a service manager does."""
    for server in servers:
        for serve in server.processes()[:1]:
            serve.terminate()
    wait_until(lambda: not any(server.processes() for server in servers))


@contextmanager
def paused(processes: Iterable[psutil.Process]) -> Iterator[None]:
    processes = list(processes)
    signal_all(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_all(processes, signal.SIGCONT)


def empty(disk: Path) -> None:
    shutil.rmtree(disk, ignore_errors=True)


def as_if_used(disk: Path) -> None:
    """Let a large site begin with three voters, to stand for one that an earlier release made."""
    (disk / "watch").mkdir(parents=True)


def back_up(disk: Path) -> Callable[[], None]:
    """Copy a disk. Returns a function that puts the copy in its place."""
    copy = disk.with_suffix(".backup")
    empty(copy)
    subprocess.run(["cp", "-a", disk, copy], stderr=subprocess.DEVNULL)  # files come and go

    def roll_back() -> None:
        empty(disk)
        subprocess.run(["cp", "-aT", copy, disk], stderr=subprocess.DEVNULL)

    return roll_back
