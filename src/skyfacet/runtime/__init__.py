"""The runtime: how worker processes are started, called and killed.

There are two implementations. `ray` runs workers as Ray actors. `simulated` runs a whole cluster
in one process, in virtual time. The product takes its clock, random numbers, threads and locks
from the standard library, and the simulated runtime replaces those while it is in use. So code
needs to do nothing special to be simulated.
"""

from collections.abc import Callable, Mapping
from concurrent.futures import Future
from typing import Any, ClassVar, Concatenate, ParamSpec, Protocol, TypeVar

from skyfacet.store import Store

T = TypeVar("T")
P = ParamSpec("P")
F = TypeVar("F", bound=Callable[..., Any])

Method = Callable[Concatenate[Any, P], T]
"""A method of a worker's class, such as `Gridder.grid`. Its signature gives a call its types."""

DEFAULT_POOL = "work"
NODE_LABEL = "skyfacet/node"
"""The label by which a node tells the runtime its name."""


class TransportError(Exception):
    """A request or its reply was lost. The worker may or may not have carried the request out."""


class Role(Protocol):
    """A kind of worker. The runtime makes one instance in each process that it starts."""

    ROLE: ClassVar[str]
    """The name of the role in logs, and of the resource that a node offers for it."""
    THREAD_POOLS: ClassVar[Mapping[str, int]]
    """The number of threads in each pool that serves calls: see `served_by`."""
    CACHE_PUTS: ClassVar[bool]
    """Whether the objects that it writes should stay in the page cache."""

    def __init__(self, store: Store, memory: int) -> None: ...


class Runtime(Protocol):
    """Safe to share between threads. Only `send` may be called from an event loop."""

    def nodes(self) -> dict[str, str]:
        """Return the name of each live node, by an id that changes whenever the node rejoins."""

    def start(self, role: type[Role], name: str, node_id: str, memory: int) -> None:
        """Start a worker with a cap of `memory` bytes. It ends when the calling process does.

        Raises `TransportError` if the request was not accepted.
        """

    def send(self, name: str, method: Method[P, T], *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        """Call a worker. The future gets its result, its exception, or `TransportError`.

        Calls may overtake each other, and a call to a paused worker may never be answered.
        """

    def kill(self, name: str) -> None:
        """Ask for a worker to be killed. One that cannot be reached may run on for a while."""

    def forget_peers(self) -> None:
        """Close this worker's connections to other workers."""


def served_by(pool: str) -> Callable[[F], F]:
    """Serve a worker's method from a separate pool of threads, so that work cannot delay it."""

    def mark(method: F) -> F:
        vars(method)["thread_pool"] = pool
        return method

    return mark


def pool_of(method: Callable[..., Any]) -> str:
    """Return the name of the pool of threads that serves a worker's method."""
    return getattr(method, "thread_pool", DEFAULT_POOL)


_current: Runtime | None = None


def use(runtime: Runtime) -> None:
    """Choose the runtime of this process."""
    global _current
    _current = runtime


def current() -> Runtime:
    """Return the runtime of this process."""
    assert _current, "No runtime has been chosen for this process."
    return _current
