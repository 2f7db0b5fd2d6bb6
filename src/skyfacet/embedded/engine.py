"""The keeper's care of a coordinator and its workers, which start and end together."""

import os
import secrets
import shutil
import socket
import stat
import tempfile
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from skyfacet.embedded.leader import KillWorkers, StartWorker, lead
from skyfacet.embedded.messages import TEMPORARY, Line, Work
from skyfacet.embedded.workers import NodeWorkers
from skyfacet.node.health_checks import FileModifiedCheck
from skyfacet.node.home import catalog_url, store_url
from skyfacet.node.processes import LaunchSpec, ManagedProcess, lock_folder
from skyfacet.runtime.streams.addresses import WorkerDirectory
from skyfacet.state.backends import NODE_CATALOG, NODE_STORE
from skyfacet.system.forking import Fork
from skyfacet.system.machine import UNIT_LOG

_MEMORY = "/dev/shm"  # for the workers' sockets, which then need no room on any disk
_WITNESS = "witness"  # a file beside them, whose loss shows that they have been cleared away


class Engine:
    """A home's coordinator and workers. If the coordinator ends, all start again.

    Runs then go on from their checkpoints, as after a cluster's cold start.
    """

    def __init__(self, order: Work, home: Path, log: Path, command: Line, locks: ExitStack) -> None:
        """Lock the home until `locks` closes, or raise `ConflictError`, and start the coordinator.

        That will answer the `command`. Messages go to this process's `log`.
        """
        self._home, self._command, self._scratch = home, command, home / TEMPORARY / "run"
        self._heartbeat = home / TEMPORARY / "lock"  # touching it needs no room on the disk
        self._order = order
        self._nodes: dict[str, NodeWorkers] = {}
        self.line, self._far_end = Line.pair()
        check = partial(FileModifiedCheck, self._heartbeat)
        self.coordinator = ManagedProcess("coordinator", log.parent, {}, check)
        self.coordinator.log_path, self._launch = log, LaunchSpec(self._fork_coordinator)
        os.environ[UNIT_LOG] = os.environ.get(UNIT_LOG) or str(self._scratch)
        os.environ |= {NODE_CATALOG: catalog_url(home), NODE_STORE: store_url(home)}
        with ExitStack() as taken:
            for folder in home / TEMPORARY, home:
                taken.enter_context(lock_folder(folder, "Another command came first."))
            taken.callback(shutil.rmtree, self._scratch, ignore_errors=True)
            self._sockets = _SocketFolder(home)
            taken.callback(self._sockets.remove)
            self.coordinator.match_launch_spec(self._launch)
            locks.push(taken.pop_all())

    @property
    def processes(self) -> list[ManagedProcess | Fork]:
        workers = (each for node in self._nodes.values() for each in node.processes)
        return [self.coordinator, *workers]

    def hear(self) -> None:
        """Do what the coordinator has asked on `line`."""
        match self.line.hear():
            case StartWorker(node=node) as request, [descriptor]:
                if node.name not in self._nodes:
                    self._nodes[node.name] = NodeWorkers(node.gridder_memory, node.facet_memory)
                with socket.socket(fileno=descriptor) as listener:
                    self._nodes[node.name].start(request, self._directory, listener, self._command)
            case KillWorkers(names), _:
                for workers in self._nodes.values():
                    for name in names:
                        workers.dismiss(name)

    def tend(self) -> None:
        """Replace a coordinator that has died or hangs, and tell it how its workers are."""
        if not self._sockets.is_intact():  # as after a logout, or the end of another batch job
            self.coordinator.stop()
        self.coordinator.match_launch_spec(self._launch)
        if self.coordinator.pid is None:
            self._nodes = {}  # so they are strays, which the keeper kills
        conditions = {name: workers.tend() for name, workers in self._nodes.items()}
        with suppress(BlockingIOError):  # it is paused
            self.line.tell(conditions)

    def _fork_coordinator(self) -> Fork:
        """Start one with a new line, secret and folder, which nothing of the last can reach."""
        for end in self.line, self._far_end:
            end.close()
        self.line, self._far_end = Line.pair()
        self.line.setblocking(False)
        self._nodes = {}
        self._directory = WorkerDirectory(secrets.token_bytes(32), self._sockets.renew())
        shutil.rmtree(self._scratch, ignore_errors=True)
        with suppress(OSError):  # the gridders can do without their logs
            self._scratch.mkdir()
        lines = self._far_end, self._command
        work = partial(lead, self._order, self._home, self._directory, self._heartbeat, *lines)
        return Fork("coordinator", work, [each.fileno() for each in lines])


class _SocketFolder:
    """The private folder for a locked home's sockets, which other programs may clear away."""

    def __init__(self, home: Path) -> None:
        self._parent = Path(_MEMORY if os.access(_MEMORY, os.W_OK) else tempfile.gettempdir())
        found = home.stat()
        self._prefix, self._path = f"skyfacet-{found.st_dev}-{found.st_ino}-", ""

    def renew(self) -> str:
        """Make an empty one, whose name nobody can foresee, and return its path."""
        self.remove()
        self._path = tempfile.mkdtemp(prefix=self._prefix, dir=self._parent)
        Path(self._path, _WITNESS).touch()
        return self._path

    def is_intact(self) -> bool:
        with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
            return Path(self._path, _WITNESS).lstat().st_uid == os.geteuid()
        return False

    def remove(self) -> None:
        """Remove it, and any that a killed command left, but nothing of another account's."""
        for each in self._parent.glob(f"{self._prefix}*"):
            with suppress(FileNotFoundError):
                if (found := each.lstat()).st_uid == os.geteuid() and stat.S_ISDIR(found.st_mode):
                    shutil.rmtree(each, ignore_errors=True)
