"""The keeper: a process with one thread, which imports the service once and forks its parts."""

import logging
import math
import os
import select
import socket
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import TYPE_CHECKING

import skyfacet.catalog.sqlite
import skyfacet.store.directory  # noqa: F401  (or each fork would import these)
from skyfacet.embedded import home
from skyfacet.embedded.messages import Answer, Line, Serve, Stop, Work
from skyfacet.errors import ConflictError, SkyfacetError, UnavailableError
from skyfacet.node.health_checks import HTTP_GREETING, ServerReplyCheck
from skyfacet.node.logs import trim_logs
from skyfacet.node.processes import (
    LaunchSpec,
    ManagedProcess,
    adopt_orphans,
    kill_all_children,
    kill_unmanaged_children,
)
from skyfacet.state.cluster.builds import own_build
from skyfacet.system.forking import Fork
from skyfacet.system.logs import log_to_stderr
from skyfacet.system.machine import raise_file_limit

if TYPE_CHECKING:
    from skyfacet.embedded.engine import Engine

log = logging.getLogger(__name__)

_TICK_SECONDS = 0.25
_TRIM_SECONDS = 30.0
_FAILING = 3  # processes of one kind lost in quick succession, of which none had started well


class Keeper:
    """The parent of a command's APIs, coordinator and workers, which obeys that command."""

    def __init__(self, command: Line, will_work: bool, libraries: Sequence[str]) -> None:
        self._command = command
        self._preparations = _preparations(libraries) if will_work else iter(())
        self._home = self._log = Path()
        self._apis: dict[ManagedProcess, LaunchSpec] = {}
        self._engine: Engine | None = None
        self._locks = ExitStack()
        self._trimmed = -math.inf

    def run(self) -> None:
        """Obey the command, and tend the processes, until it says to stop or has gone."""
        adopt_orphans()
        raise_file_limit()
        os.umask(0o077)
        tended = time.monotonic()
        while True:
            poller = select.poll()
            for line in [self._command, *([self._engine.line] if self._engine else ())]:
                poller.register(line, select.POLLIN)
            if not poller.poll(0) and self._apis and next(self._preparations, None):
                continue
            ready = dict(poller.poll(max(0, 1000 * (tended + _TICK_SECONDS - time.monotonic()))))
            if self._engine and self._engine.line.fileno() in ready:
                self._engine.hear()
            if self._command.fileno() in ready:
                match self._command.hear():
                    case Serve() as order, [descriptor]:
                        self._serve(order, socket.socket(fileno=descriptor))
                    case Work() as order, _:
                        self._work(order)
                    case order, _:
                        return self._stop(order or Stop(tidy=False))
            if time.monotonic() >= tended + _TICK_SECONDS:
                self._tend()
                tended = time.monotonic()

    def _serve(self, order: Serve, listener: socket.socket) -> None:
        self._home, self._log = order.home, order.home / "logs" / "commands.log"
        _log_to(self._log)
        host, port = listener.getsockname()
        check = partial(ServerReplyCheck, host, port, HTTP_GREETING)
        serve = partial(home.serve_api, order, listener, self._command)
        kept = listener.fileno(), self._command.fileno()
        api = ManagedProcess("api", self._log.parent, {}, check, patience=20.0)
        api.log_path = self._log
        self._apis[api] = LaunchSpec(partial(Fork, "api", serve, kept))
        with suppress(OSError), home.passing_on_refusals(self._command, Serve):
            api.match_launch_spec(self._apis[api])

    def _work(self, order: Work) -> None:
        from skyfacet.embedded.engine import Engine

        self._preparations = iter(())  # which would now keep the workers' forks waiting
        try:
            if not self._engine:
                self._engine = Engine(order, self._home, self._log, self._command, self._locks)
        except ConflictError:  # another command or a cluster came first, and has workers
            self._command.tell(Answer(Work))
        except (SkyfacetError, OSError) as error:
            self._command.tell(Answer(Work, error))

    def _tend(self) -> None:
        if not self._apis:
            return
        try:
            for api, launch in self._apis.items():
                api.match_launch_spec(launch)
            if self._engine:
                self._engine.tend()
        except OSError as error:  # out of memory or processes, perhaps not for long
            log.error("cannot start a process: %s", error)
        kill_unmanaged_children([*self._apis, *(self._engine.processes if self._engine else ())])
        failed = UnavailableError(f"The command's own service failed: see {self._log}.")
        if all(api.failures >= _FAILING and api.pid is None for api in self._apis):
            self._command.tell(Answer(Serve, failed))
        if self._engine and self._engine.coordinator.failures >= _FAILING:
            self._command.tell(Answer(Work, failed))
        if time.monotonic() - self._trimmed > _TRIM_SECONDS:
            trim_logs([self._log])
            self._trimmed = time.monotonic()

    def _stop(self, order: Stop) -> None:
        """Kill every child, as a crash would, and then leave the home in order."""
        kill_all_children()
        with self._locks:
            if self._engine:
                _call_in_fork(partial(home.retire_nodes, self._home))
        if self._apis and order.tidy:
            _call_in_fork(partial(home.tidy, self._home))


def _preparations(libraries: Sequence[str]) -> Iterator[object]:
    """Do what the forks would each have to, a little at a time, so that no order waits long."""
    yield import_module("skyfacet.embedded.engine")
    yield own_build()
    yield from map(import_module, libraries)


def _call_in_fork(work: Callable[[], None]) -> None:
    with suppress(OSError):  # the next command will do it
        os.waitpid(Fork("tidying", work).pid, 0)


def _log_to(path: Path) -> None:
    """Send this process's and its forks' messages to a file, or nowhere if the disk is full."""
    try:
        path.parent.mkdir(exist_ok=True)
        file = path.open("ab")
    except OSError:
        file = Path(os.devnull).open("ab")  # noqa: SIM115
    with file:
        os.dup2(file.fileno(), 2)
    log_to_stderr("INFO", "keeper")
