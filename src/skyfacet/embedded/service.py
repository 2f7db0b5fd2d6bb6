"""A command's hold on its own service. It imports little, so that the keeper can start early."""

import os
import secrets
import signal
import socket
import subprocess
import threading
from collections.abc import Sequence
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from pathlib import Path

from skyfacet.embedded.messages import START_SECONDS, Answer, FailedBirth, Line, Serve, Stop, Work
from skyfacet.errors import SkyfacetError, UnavailableError
from skyfacet.node.processes import ONE_BLAS_THREAD, in_use, python_module
from skyfacet.system.allocator import ONE_ARENA
from skyfacet.system.forking import IdleThread
from skyfacet.system.killable import OUTSIDE_SIGNALS
from skyfacet.system.machine import LOOPBACK, address_room, make_private_folder

_STOP_SECONDS = 4.0
_FAILED_BIRTHS = 3  # of workers, after which the command gives up


class EmbeddedService:
    """The API of one home, and workers on demand, until `close` or the end of this process.

    Its keeper is replaced if it is killed, and serves at the same URLs. Threads may share this.
    """

    def __init__(self, home: Path, will_work: bool = False, libraries: Sequence[str] = ()) -> None:
        """Start the keeper, without waiting. With `will_work`, it imports the workers' code too.

        Until workers are wanted, it then imports `libraries`, which each would have to later.
        """
        self._libraries = libraries
        self.home, self.token, self._will_work = home, secrets.token_urlsafe(), will_work
        self._listeners = [_listen()]  # one for each process of the API
        self._lock, self._is_closed = threading.Lock(), False
        self._keeper: tuple[subprocess.Popen[bytes], Line] | None = None
        self._orders: dict[type, tuple[Serve | Work, Future[None]]] = {}  # the latest of each kind
        self._failure: Exception | None = None
        self._failed_births: list[FailedBirth] = []
        started = threading.Event()
        self._watcher = IdleThread(target=self._keep_running, args=[started], daemon=True)
        self._watcher.start()
        started.wait()  # or it would wait its turn behind this thread's imports

    @property
    def urls(self) -> tuple[str, ...]:
        """Those of the API's processes. A request to one that is still starting waits for it."""
        return tuple(f"http://{LOOPBACK}:{each.getsockname()[1]}" for each in self._listeners)

    def serve(self, processes: int = 1) -> None:
        """Return once the API answers at its first URL, or raise why the home cannot be served.

        It will have at least so many `processes`, since one can take in only about 0.5 GB/s.
        """
        make_private_folder(self.home)
        self._order(order := Serve(self.home, self.token), again=False)
        with self._lock:  # only now, or they would all race to set up a new home
            while len(self._listeners) < processes:
                self._listeners.append(listener := _listen())
                self._tell(order, listener)

    def ensure_workers(self, nodes: int | None = None, cores_per_node: int | None = None) -> None:
        """Start workers, unless another command or a cluster has some in this home.

        By default they take the whole machine.
        """
        address_room()  # or they would fail with no word of why
        if len(self._failed_births) >= _FAILED_BIRTHS:
            reason = self._failed_births[-1].reason.rstrip(".")
            raise SkyfacetError(
                f"The command's workers cannot start ({reason}): check this shell's `ulimit -a`."
            )
        if not in_use(self.home):
            self._order(Work(nodes, cores_per_node), again=True)

    def close(self, tidy: bool = True) -> None:
        """End every process. With `tidy`, first remove from the store what has been deleted."""
        with self._lock:
            self._is_closed = True
            self._tell(Stop(tidy))
        try:
            if self._keeper and Serve in self._orders:
                self._keeper[0].send_signal(signal.SIGCONT)
                self._watcher.join(None if tidy else _STOP_SECONDS)
        finally:
            if self._keeper:
                self._keeper[0].kill()
            self._stop_listening()

    def _stop_listening(self) -> None:
        for each in self._listeners:
            each.close()

    def _order(self, order: Serve | Work, again: bool) -> None:
        with self._lock:
            if self._failure:
                raise self._failure
            _, outcome = self._orders.get(type(order), (None, None))
            if outcome is None or (again and outcome.done()):
                self._orders[type(order)] = order, (outcome := Future())
                self._give(order)
        try:
            outcome.result(START_SECONDS)
        except TimeoutError:
            raise self._did_not_start() from None

    def _give(self, order: Serve | Work) -> None:
        for listener in self._listeners if isinstance(order, Serve) else [None]:
            self._tell(order, listener)

    def _tell(self, order: object, listener: socket.socket | None = None) -> None:
        with suppress(OSError):  # it has died, and the next will be told
            if self._keeper:
                self._keeper[1].tell(order, [listener.fileno()] if listener else [])

    def _keep_running(self, started: threading.Event) -> None:
        """Run one keeper after another. They die with this thread, so it starts them all."""
        try:
            while keeper := self._start_keeper():
                started.set()
                process, line = keeper
                with line:
                    while answer := line.hear()[0]:
                        self._settle(answer)
                if -process.wait() not in OUTSIDE_SIGNALS:
                    raise self._did_not_start()
        except (OSError, UnavailableError) as error:
            with self._lock:
                self._failure = error
            for kind in Serve, Work:
                self._settle(Answer(kind, error))
            self._stop_listening()
        finally:
            started.set()

    def _start_keeper(self) -> tuple[subprocess.Popen[bytes], Line] | None:
        with self._lock:
            if self._is_closed:
                return None
            line, theirs = Line.pair()
            handed = [theirs.fileno()]
            with theirs:
                process = subprocess.Popen(
                    python_module(
                        "skyfacet.embedded",
                        os.getpid(),
                        *handed,
                        int(self._will_work),
                        *self._libraries,
                    ),
                    env=os.environ | ONE_BLAS_THREAD | ONE_ARENA,
                    stdin=subprocess.DEVNULL,
                    stdout=subprocess.DEVNULL,
                    pass_fds=handed,
                    process_group=0,  # so that Ctrl-C reaches only the command
                )
            self._keeper = process, line
            for order, outcome in self._orders.values():
                if isinstance(order, Serve) or not outcome.done():
                    self._give(order)
            return self._keeper

    def _settle(self, answer: Answer | FailedBirth) -> None:
        if isinstance(answer, FailedBirth):
            self._failed_births.append(answer)
        elif found := self._orders.get(answer.order):
            with suppress(InvalidStateError):
                found[1].set_exception(answer.error) if answer.error else found[1].set_result(None)

    def _did_not_start(self) -> UnavailableError:
        return UnavailableError(f"The command's own service failed: see {self.home / 'logs'}.")


def _listen() -> socket.socket:
    return socket.create_server((LOOPBACK, 0), backlog=socket.SOMAXCONN)
