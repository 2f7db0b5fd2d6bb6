"""Calling a function in another process, so that it can be stopped at any moment.

A thread cannot be killed, and it shares its interpreter lock and its memory with every other
request. So work whose cost a user chooses, such as planning or minor cycles, runs in a child.

A *fork server* imports the libraries once, and forks a child for each socket that it is handed.
It kills the child when the other end of that socket closes. The caller therefore stops a child by
closing a socket, and a caller that crashes leaves nothing running. The standard library's fork
server would import the main module again in every child, and kills no child of a dead caller.
"""

import ctypes
import gc
import importlib
import os
import pickle
import resource
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NoReturn, Self, TypeVar

from skyfacet.errors import UnavailableError

T = TypeVar("T")

POLL_SECONDS = 0.1
"""How often a caller that waits for a result is asked whether it still wants it."""

_PR_SET_PDEATHSIG = 1
_MAX_TIME_STEP = 1.0  # seconds; a longer gap between two polls means that the node was paused


class StoppedError(Exception):
    """The caller no longer wanted the result, and the child process was killed."""


class DeadlineError(Exception):
    """The call took longer than it was allowed, and the child process was killed."""


class ChildDiedError(Exception):
    """The child process crashed, or something else killed it."""


class Child:
    """A child process that runs function calls one after another. Closing it kills it."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def call(self, work: Callable[[], T], seconds: float, wanted: Callable[[], bool]) -> T:
        """Return what `work` returns in the child, or raise what it raises.

        Args:
            work: A function that can be pickled, as can its result.
            seconds: How long it may take. Time in which this process is paused is not counted.
            wanted: Asked several times a second. The child is killed once it returns False.

        Raises:
            StoppedError, DeadlineError, ChildDiedError: The child is then closed.
        """
        try:
            self._connection.send_bytes(pickle.dumps(work, pickle.HIGHEST_PROTOCOL))
            self._await_answer(seconds, wanted)
            result, error = pickle.loads(self._connection.recv_bytes())
        except (EOFError, OSError):
            self.close()
            raise ChildDiedError("The process that did the work ended unexpectedly.") from None
        except BaseException:
            self.close()
            raise
        if error:
            raise error
        return result

    @property
    def usable(self) -> bool:
        """Whether the child process is alive and its connection is open.

        Between calls, only its death makes its socket readable.
        """
        return not (self._connection.closed or self._connection.poll())

    def close(self) -> None:
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _await_answer(self, seconds: float, wanted: Callable[[], bool]) -> None:
        last = time.monotonic()
        while not self._connection.poll(POLL_SECONDS):
            now = time.monotonic()
            seconds, last = seconds - min(now - last, _MAX_TIME_STEP), now
            if not wanted():
                raise StoppedError
            if seconds <= 0:
                raise DeadlineError


class ForkServer:
    """A server that forks child processes with their libraries already imported.

    It starts when first needed, and again if it dies. Threads may share one.
    """

    def __init__(self, *modules: str) -> None:
        """Name the modules to import once, so that a new child is ready within milliseconds."""
        self._modules = modules
        self._lock = threading.Lock()
        self._server: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    def start(self) -> None:
        """Begin importing now, without waiting, so that the first child is ready sooner."""
        with self._lock:
            self._control_socket()

    def fork(self, memory: int = 0) -> Child:
        """Start a child process that may allocate `memory` more bytes, or any amount if
        that is 0.
        """
        try:
            ours, theirs = socket.socketpair()
            with self._lock, ours, theirs:
                socket.send_fds(self._control_socket(), [b"%d" % memory], [theirs.fileno()])
                ours.setblocking(True)
                return Child(Connection(ours.detach()))
        except OSError as error:
            raise UnavailableError(f"Cannot start a process ({error}): try again.") from error

    def _control_socket(self) -> socket.socket:
        if self._server is None or self._server[0].poll() is not None:
            if self._server:
                self._server[1].close()
            ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with theirs:
                command = [sys.executable, "-P", "-m", __name__, *self._modules]
                process = subprocess.Popen(command, stdin=theirs.fileno(), process_group=0)
            self._server = process, ours
        return self._server[1]


def call_with_scratch(folder: str, work: Callable[[], T]) -> T:
    """Call `work` with its temporary files in `folder`, for the caller to delete after a kill."""
    tempfile.tempdir = folder
    return work()


def _serve_forks(control: socket.socket) -> None:
    """Run the fork server's loop: fork a child for each socket received, and kill it when that
    closes.

    The server has one thread, which is what makes forking safe.
    """
    poller = select.poll()
    poller.register(control, select.POLLIN)
    children: dict[int, tuple[int, int]] = {}  # by socket: the process id, and a pipe from it
    while True:
        ready = {descriptor for descriptor, _ in poller.poll()}
        for peer, (pid, lifeline) in list(children.items()):
            if ready & {peer, lifeline}:  # the caller has hung up, or the child has died
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
                del children[peer]
                for descriptor in (peer, lifeline):
                    poller.unregister(descriptor)
                    os.close(descriptor)
        if control.fileno() in ready:
            memory, descriptors, *_ = socket.recv_fds(control, 32, 1)
            if not descriptors:
                return  # the caller has ended, and the kernel kills the children with this process
            peer, server = descriptors[0], os.getpid()
            lifeline, held_by_child = os.pipe()
            if (pid := os.fork()) == 0:
                control.close()
                for other, (_, other_lifeline) in children.items():
                    os.close(other)
                    os.close(other_lifeline)
                _run_child(Connection(peer), int(memory), server)
            os.close(held_by_child)
            children[peer] = pid, lifeline
            poller.register(peer, select.POLLRDHUP)
            poller.register(lifeline, select.POLLIN)


def _run_child(connection: Connection, memory: int, server: int) -> NoReturn:
    try:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        _limit_memory(memory)
        while os.getppid() == server:
            connection.send_bytes(_run_pickled_call(connection.recv_bytes()))
    except (EOFError, ConnectionError):
        pass
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def _limit_memory(memory: int) -> None:
    """Limit this process to `memory` more bytes, beyond which allocating raises `MemoryError`."""
    with suppress(OSError):  # if the machine runs out first, the kernel should choose this process
        Path("/proc/self/oom_score_adj").write_text("1000")
    if memory:
        mapped = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
        with suppress(ValueError):  # the site's own limit is lower
            resource.setrlimit(resource.RLIMIT_AS, (mapped + memory, mapped + memory))


def _run_pickled_call(request: bytes) -> bytes:
    """Run a pickled call, and return the pickled pair of its result and its exception."""
    outcome: tuple[Any, Exception | None]
    try:
        outcome = pickle.loads(request)(), None
    except MemoryError:
        outcome = None, MemoryError()  # NumPy's subclass cannot be unpickled
    except Exception as error:
        error.add_note("".join(["In the child:\n", *traceback.format_tb(error.__traceback__)]))
        outcome = None, error
    return pickle.dumps(outcome, pickle.HIGHEST_PROTOCOL)


if __name__ == "__main__":
    for module in sys.argv[1:]:
        importlib.import_module(module)
    gc.freeze()  # or each child's first collection would copy every page of the modules
    _serve_forks(socket.socket(fileno=sys.stdin.fileno()))
    os._exit(0)
