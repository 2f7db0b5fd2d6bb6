"""Calling a function in another process, so that it can be stopped at any moment.

A thread cannot be killed, and it shares its interpreter lock and its memory with every other
request. So work whose cost a user chooses, such as planning or minor cycles, runs in a child.

A *fork server* imports the libraries once, and forks a child for each socket that it is handed.
It kills the child when the other end of that socket closes. The caller therefore stops a child by
closing a socket, and a caller that crashes leaves nothing running. The standard library's fork
server would import the main module again in every child, and kills no child of a dead caller.

A child's crash may be the fault of its work, and an outside kill is not. The server sees how each
child ended, and reports a crash through a pipe that it was handed with the socket.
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
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from functools import partial
from io import FileIO
from pathlib import Path
from typing import Any, NoReturn, Self, TypeVar

import psutil

from skyfacet.errors import UnavailableError
from skyfacet.system.forking import IdleThread
from skyfacet.system.tether import command_that_dies_with_parent

T = TypeVar("T")

POLL_SECONDS = 0.1
"""How often a caller that waits for a result is asked whether it still wants it."""

BIRTH_SECONDS = 30.0
"""A fork server that makes no child for so long is replaced. The next is allowed twice as long."""

_PR_SET_PDEATHSIG = 1
_MAX_TIME_STEP = 1.0  # seconds; a longer gap between two polls means that the node was paused
_ENDED = "The process that did the work ended unexpectedly."

OUTSIDE_SIGNALS = signal.SIGKILL, signal.SIGTERM, signal.SIGHUP, signal.SIGINT, signal.SIGQUIT


class StoppedError(Exception):
    """The caller no longer wanted the result, and the child process was killed."""


class DeadlineError(Exception):
    """The call took longer than it was allowed, and the child process was killed."""


class ChildDiedError(Exception):
    """The child process crashed, or something else killed it."""


class ChildCrashedError(ChildDiedError):
    """The child process ended by itself, while it was doing the work."""


class ChildKilledError(ChildDiedError):
    """Another process killed the child or its fork server, which says nothing about the work."""


class _Allowance:
    """The time that a caller will still wait. Time in which it is paused is not counted."""

    def __init__(self, seconds: float, wanted: Callable[[], bool]) -> None:
        self._seconds, self._wanted, self._last = seconds, wanted, time.monotonic()

    def wait_for(self, connection: socket.socket, event: int) -> None:
        while not _is_ready(connection, event, POLL_SECONDS):
            now = time.monotonic()
            self._seconds -= min(now - self._last, _MAX_TIME_STEP)
            self._last = now
            if not self._wanted():
                raise StoppedError
            if self._seconds <= 0:
                raise DeadlineError


def _is_ready(connection: socket.socket, event: int, seconds: float) -> bool:
    poller = select.poll()
    poller.register(connection, event)
    return bool(poller.poll(1000 * seconds))


def _send(connection: socket.socket, message: bytes, allowance: _Allowance | None = None) -> None:
    for part in (len(message).to_bytes(8), message):
        rest = memoryview(part)
        while rest:
            if allowance:
                allowance.wait_for(connection, select.POLLOUT)
            rest = rest[connection.send(rest) :]


def _receive(connection: socket.socket, allowance: _Allowance | None = None) -> bytearray:
    def read(size: int) -> bytearray:
        rest = memoryview(data := bytearray(size))
        while rest:
            if allowance:
                allowance.wait_for(connection, select.POLLIN)
            if not (count := connection.recv_into(rest)):
                raise EOFError
            rest = rest[count:]
        return data

    return read(int.from_bytes(read(8)))


class Child:
    """A child process that runs function calls one after another. Closing it kills it."""

    def __init__(
        self, connection: socket.socket, crashes: int, seconds: float, give_up: Callable[[], None]
    ) -> None:
        """Call `give_up` unless the child is born within so many seconds of its first call.

        `crashes` is the pipe on which the server reports a crash.
        """
        self._connection, self._birth, self._give_up = connection, seconds, give_up
        self._pid = 0  # until it is born
        connection.setblocking(False)
        os.set_blocking(crashes, False)
        self._crashes, self._memory_kills = FileIO(crashes), kills_for_memory()
        for each in (connection, self._crashes):
            weakref.finalize(self, each.close)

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
            self._await_birth(wanted)
            allowance = _Allowance(seconds, wanted)
            _send(self._connection, pickle.dumps(work, pickle.HIGHEST_PROTOCOL), allowance)
            result, error = pickle.loads(_receive(self._connection, allowance))
        except (EOFError, OSError):
            death = self._cause_of_death()
            self.close()
            raise death from None
        except BaseException:
            self.close()
            raise
        if error:
            raise error
        return result

    @property
    def usable(self) -> bool:
        """Whether the child process is alive and its connection is open."""
        return self._connection.fileno() >= 0 and not _is_ready(
            self._connection, select.POLLRDHUP, 0
        )

    def cpu_seconds(self) -> float:
        """Return the processor time that it has used, or 0 unless it is alive."""
        with suppress(psutil.Error):
            return sum(psutil.Process(self._pid).cpu_times()[:2]) if self._pid else 0.0
        return 0.0

    def close(self) -> None:
        self._connection.close()
        self._crashes.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _cause_of_death(self) -> ChildDiedError:
        """The kernel's kill for want of memory counts as a crash: the work may have caused it."""
        is_unknown = not self._pid or self._crashes.closed
        if not is_unknown and self._crashes.read(1):
            return ChildCrashedError(_ENDED)
        if is_unknown or kills_for_memory() != self._memory_kills:
            return ChildDiedError(_ENDED)
        return ChildKilledError("Something killed the process that did the work.")

    def _await_birth(self, wanted: Callable[[], bool]) -> None:
        if self._connection.fileno() < 0:
            raise EOFError
        if not self._pid:
            try:
                self._pid = int(_receive(self._connection, _Allowance(self._birth, wanted)))
            except DeadlineError:
                self._give_up()
                raise ChildDiedError("The process that should do the work did not start.") from None


class ForkServer:
    """A server that forks child processes with their libraries already imported.

    It starts when first needed, and again if it dies or stops answering. Threads may share one.
    """

    def __init__(self, *modules: str) -> None:
        """Name the modules to import once, so that a new child is ready within milliseconds."""
        self._modules = modules
        self._lock = threading.Lock()
        self._server: tuple[subprocess.Popen[bytes], socket.socket] | None = None
        self._birth_seconds = BIRTH_SECONDS

    def start(self) -> None:
        """Begin importing now, without waiting, so that the first child is ready sooner."""
        with self._lock:
            self._control_socket()

    def fork(self, memory: int = 0) -> Child:
        """Start a child process that may allocate `memory` more bytes, or any amount if
        that is 0.
        """
        try:
            with self._lock, ExitStack() as ends:
                ours, theirs = map(ends.enter_context, socket.socketpair())
                crashes, reports = (ends.enter_context(FileIO(each)) for each in os.pipe())
                try:
                    handed = theirs.fileno(), reports.fileno()
                    socket.send_fds(self._control_socket(), [b"%d" % memory], handed)
                except TimeoutError:  # its queue is full
                    self._end_server()
                    raise
                give_up = partial(self._give_up, self._server)
                return Child(ours.dup(), os.dup(crashes.fileno()), self._birth_seconds, give_up)
        except OSError as error:
            raise UnavailableError(f"Cannot start a process ({error}): try again.") from error

    def _give_up(self, server: object) -> None:
        with self._lock:
            if self._server is server:
                self._end_server()
                self._birth_seconds *= 2  # in case its imports are only slow

    def _end_server(self) -> None:
        if self._server:
            self._server[0].kill()
            self._server[1].close()
            with suppress(subprocess.TimeoutExpired):
                self._server[0].wait(1)
        self._server = None

    def _control_socket(self) -> socket.socket:
        if self._server is None or self._server[0].poll() is not None:
            self._end_server()
            ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with theirs:
                command = [sys.executable, "-P", "-m", __name__, *self._modules]
                process = _start_to_die_with_us(command, theirs.fileno())
            ours.settimeout(self._birth_seconds)
            self._server = process, ours
        return self._server[1]


def _start_to_die_with_us(command: list[str], stdin: int) -> subprocess.Popen[bytes]:
    """Start a process that the kernel kills when this one ends, even if it is paused.

    The kernel does that when the starting thread ends, so it gets one that lasts as long as it.
    """
    started = Future[subprocess.Popen[bytes]]()

    def start_and_outlast() -> None:
        try:
            tethered = command_that_dies_with_parent(command)
            started.set_result(process := subprocess.Popen(tethered, stdin=stdin, process_group=0))
        except Exception as error:
            started.set_exception(error)
        else:
            with suppress(ChildProcessError):
                os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)

    try:
        IdleThread(target=start_and_outlast, daemon=True).start()
    except RuntimeError as error:
        raise OSError(str(error)) from None
    return started.result()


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
    # By socket: the process id, a pipe from it, and the pipe for reporting its crash.
    children: dict[int, tuple[int, int, int]] = {}
    while True:
        ready = {descriptor for descriptor, _ in poller.poll()}
        for peer, (pid, lifeline, reports) in list(children.items()):
            if ready & {peer, lifeline}:  # the caller has hung up, or the child has died
                os.kill(pid, signal.SIGKILL)
                if -os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) not in OUTSIDE_SIGNALS:
                    with suppress(BrokenPipeError):
                        os.write(reports, b"!")  # before the caller sees the socket close
                os.close(reports)
                del children[peer]
                for descriptor in (peer, lifeline):
                    poller.unregister(descriptor)
                    os.close(descriptor)
        if control.fileno() in ready:
            memory, descriptors, *_ = socket.recv_fds(control, 32, 2)
            if len(descriptors) < 2:
                return  # the caller has ended, and the kernel kills the children with this process
            (peer, reports), server = descriptors, os.getpid()
            lifeline, held_by_child = os.pipe()
            if (pid := os.fork()) == 0:
                control.close()
                for other, (_, *pipes) in children.items():
                    for descriptor in (other, *pipes):
                        os.close(descriptor)
                _run_child(socket.socket(fileno=peer), int(memory), server)
            os.close(held_by_child)
            children[peer] = pid, lifeline, reports
            poller.register(peer, select.POLLRDHUP)
            poller.register(lifeline, select.POLLIN)


def _run_child(connection: socket.socket, memory: int, server: int) -> NoReturn:
    try:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        _limit_memory(memory)
        connection.setblocking(True)
        _send(connection, b"%d" % os.getpid())
        while os.getppid() == server:
            _send(connection, _run_pickled_call(_receive(connection)))
    except (EOFError, ConnectionError):
        pass
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def kills_for_memory() -> str:
    """Return the kernel's count of the processes that it has killed for want of memory."""
    with suppress(OSError):
        return Path("/proc/vmstat").read_text().partition("oom_kill ")[2].partition("\n")[0]
    return ""


def _limit_memory(memory: int) -> None:
    """Limit this process to `memory` more bytes, beyond which allocating raises `MemoryError`."""
    with suppress(OSError):  # if the machine runs out first, the kernel should choose this process
        Path("/proc/self/oom_score_adj").write_text("1000")
    if memory:
        mapped = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
        with suppress(ValueError):  # the site's own limit is lower
            resource.setrlimit(resource.RLIMIT_AS, (mapped + memory, mapped + memory))


def _run_pickled_call(request: bytearray) -> bytes:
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
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    for module in sys.argv[1:]:
        importlib.import_module(module)
    gc.freeze()  # or each child's first collection would copy every page of the modules
    _serve_forks(socket.socket(fileno=sys.stdin.fileno()))
    os._exit(0)
