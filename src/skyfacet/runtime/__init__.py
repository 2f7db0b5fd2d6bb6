"""The runtime: how worker processes are started and called.

`ray` starts the workers of a cluster, and `embedded` those of a command that has none. Both call
them over `streams`. The tests run a whole cluster in one process, in virtual time. The product
takes its clock, random numbers, threads and locks from the standard library, and the simulated
runtime replaces those while it is in use. So code needs to do nothing special to be simulated.
"""

import os
import threading
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from pathlib import Path
from typing import Any, ClassVar, Concatenate, ParamSpec, Protocol, TypeVar

from skyfacet.store import Store

T = TypeVar("T")
P = ParamSpec("P")
F = TypeVar("F", bound=Callable[..., Any])

Method = Callable[Concatenate[Any, P], T]
"""A method of a worker's class, such as `Gridder.grid`. Its signature gives a call its types."""

DEFAULT_POOL = "work"
CONTROL_POOL = "control"
_NAME_TAG = "skyfacet-worker:"
NODE_LABEL = "skyfacet/node"
"""The label by which a node tells the runtime its name."""


class TransportError(Exception):
    """A request or its reply was lost. The worker may or may not have carried the request out."""


class FencedError(Exception):
    """The worker has heard from a later coordinator, and did not carry the request out."""


class WorkerRole(Protocol):
    """The interface of a kind of worker, such as a gridder.

    The runtime makes one instance in each process that it starts.
    """

    ROLE: ClassVar[str]
    """The name of the role in logs, and of the resource that a node offers for it."""
    THREAD_POOLS: ClassVar[Mapping[str, int]]
    """The number of threads in each pool that serves calls: see `served_by_thread_pool`."""
    CACHE_PUTS: ClassVar[bool]
    """Whether the objects that this kind of worker writes should stay in the page cache."""

    def __init__(self, store: Store, memory: int) -> None: ...


class Runtime(Protocol):
    """The interface for starting and calling worker processes.

    Safe to share between threads. Only `send` may be called from an event loop.
    """

    @property
    def most_processes(self) -> float:
        """How many nodes and workers there may be in all, while this machine leads."""

    def nodes(self) -> dict[str, str]:
        """Return the name of each live node, by an id that changes whenever the node rejoins."""

    def start(self, role: type[WorkerRole], name: str, node_id: str, memory: int) -> None:
        """Start a worker with a cap of `memory` bytes. It outlives the calling process.

        Raises `TransportError` if the request was not accepted.
        """

    def launch_processes(self, node_id: str, count: int) -> None:
        """Have a node launch processes for workers whose first ones died while starting."""

    def send(self, name: str, method: Method[P, T], *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        """Call a worker. The future gets its result, its exception, or `TransportError`.

        Any process that knows its name can call it, whichever started it.
        Calls may overtake each other, and a call to a paused worker may never be answered. A
        coordinator's calls carry its fence, and get `FencedError` once a later one has called.
        """

    def bytes_from(self, name: str) -> int:
        """Return a count that changes while a worker's replies are arriving over the network."""

    def give_up(self, names: Iterable[str], only: bool = False) -> None:
        """Fail this process's calls to these workers, now and in future, with `TransportError`.

        With `only`, any others that were given up may be called again.
        """


class FencedWorker:
    """A wrapper that makes a worker obey only the latest coordinator that has called it.

    Calls of the control pool are short, and include all that free something. They hold the lock
    throughout, so none from an earlier coordinator can take effect after a later one's first call.
    """

    def __init__(self, worker: Any) -> None:
        self._worker, self._fence, self._lock = worker, 0, threading.Lock()

    def call(self, fence: int | None, method: str, *args: Any, **kwargs: Any) -> Any:
        """Call the named method. `fence` is the calling coordinator's, or None for a peer."""
        bound = getattr(self._worker, method)
        if fence is not None:
            with self._lock:
                if fence < self._fence:
                    raise FencedError
                self._fence = fence
                if thread_pool_of(bound) == CONTROL_POOL:
                    return bound(*args, **kwargs)
        return bound(*args, **kwargs)


class PendingCalls:
    """One process's unanswered calls, by worker, so that they can be given up."""

    MAX_REMEMBERED = 10_000

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._open: dict[Future[Any], str] = {}
        self._given_up: dict[str, None] = {}

    def begin(self, name: str) -> Future[Any]:
        """Return the future of a new call. It has failed already if the worker was given up."""
        outcome = Future[Any]()
        with self._lock:
            wanted = name not in self._given_up
            self._open[outcome] = name
        if not wanted:
            self.settle(outcome, None, _given_up(name))
        return outcome

    def settle(self, outcome: Future[Any], result: object, error: BaseException | None) -> None:
        """End a call with its result or its error, unless it has ended already."""
        with self._lock:
            self._open.pop(outcome, None)
        with suppress(InvalidStateError):
            outcome.set_exception(error) if error else outcome.set_result(result)

    def give_up(self, names: Iterable[str], only: bool = False) -> None:
        with self._lock:
            self._given_up = ({} if only else self._given_up) | dict.fromkeys(names)
            doomed = [each for each in self._open.items() if each[1] in self._given_up]
            while len(self._given_up) > self.MAX_REMEMBERED:
                del self._given_up[next(iter(self._given_up))]
        for outcome, name in doomed:
            self.settle(outcome, None, _given_up(name))


def _given_up(name: str) -> TransportError:
    return TransportError(f"The coordinator has retired {name}.")


def name_this_process(name: str) -> None:
    """Publish a worker's name to its supervisor, as a file in memory that needs no room on any
    disk.
    """
    os.memfd_create(f"{_NAME_TAG}{name}")


def name_of_process(pid: int) -> str | None:
    """Return the name that a process has given itself with `name_this_process`, if any."""
    with suppress(OSError):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                _, tag, name = str(descriptor.readlink()).partition(f"/memfd:{_NAME_TAG}")
                if tag:
                    return name.removesuffix(" (deleted)")
    return None


def served_by_thread_pool(pool: str) -> Callable[[F], F]:
    """Serve a worker's method from a separate pool of threads, so that work cannot delay it."""

    def mark(method: F) -> F:
        vars(method)["thread_pool"] = pool
        return method

    return mark


def thread_pool_of(method: Callable[..., Any] | None) -> str:
    """Return the name of the pool of threads that serves a worker's method."""
    return getattr(method, "thread_pool", DEFAULT_POOL)


_current: Runtime | None = None


def use(runtime: Runtime) -> None:
    """Set the runtime through which this process starts and calls workers."""
    global _current
    _current = runtime


def current() -> Runtime:
    """Return the runtime through which this process starts and calls workers."""
    assert _current, "No runtime has been chosen for this process."
    return _current
