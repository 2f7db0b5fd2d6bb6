"""The runtime in which each worker is a Ray actor."""

import gc
import inspect
from concurrent.futures import Future
from functools import cache, partial
from typing import Any

import ray
from ray.actor import ActorHandle
from ray.exceptions import RayError, RayTaskError
from threadpoolctl import threadpool_limits

from skyfacet import allocator
from skyfacet.logs import log_to_stderr
from skyfacet.runtime import (
    DEFAULT_POOL,
    NODE_LABEL,
    Method,
    P,
    Role,
    T,
    TransportError,
    pool_of,
    use,
)
from skyfacet.state.backends import open_store
from skyfacet.state.identity import IdentifiedStore


class RayRuntime:
    """A `Runtime` for a process that is attached to Ray. Its workers open the given store."""

    def __init__(self, store_url: str, identity: str) -> None:
        self._store = store_url, identity
        self._handles: dict[str, ActorHandle] = {}

    @classmethod
    def attach(cls, head: str, host: str, store_url: str, identity: str) -> "RayRuntime":
        """Attach this process, which runs at the address `host`, to the Ray head at `head`."""
        ray.init(address=head, _node_ip_address=host, log_to_driver=False)
        return cls(store_url, identity)

    def nodes(self) -> dict[str, str]:
        alive = (each for each in ray.nodes() if each["Alive"])
        return {each["NodeID"]: each["Labels"].get(NODE_LABEL) for each in alive}

    def start(self, role: type[Role], name: str, node_id: str, memory: int) -> None:
        place = {"label_selector": {"ray.io/node-id": node_id}, "resources": {role.ROLE: 1}}
        try:
            actor = _actor_class(role).options(name=name, **place)
            self._handles[name] = actor.remote(*self._store, memory)
        except RayError as error:
            raise TransportError(str(error)) from error

    def send(self, name: str, method: Method[P, T], *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        outcome = Future[T]()
        try:
            if (handle := self._handles.get(name)) is None:
                handle = self._handles[name] = ray.get_actor(name)
            reply = getattr(handle, method.__name__).remote(*args, **kwargs).future()
        except (ValueError, RayError) as error:  # Ray no longer knows the name
            outcome.set_exception(TransportError(str(error)))
        else:
            reply.add_done_callback(partial(_pass_on, outcome))
        return outcome

    def kill(self, name: str) -> None:
        ray.kill(self._handles.pop(name))

    def forget_peers(self) -> None:
        self._handles.clear()


def _pass_on(outcome: Future[T], reply: Future[T]) -> None:
    error = reply.exception()
    if error is None:
        outcome.set_result(reply.result())
    elif isinstance(error, RayTaskError):
        outcome.set_exception(error.cause)
    else:
        outcome.set_exception(TransportError(str(error)))


@cache
def _actor_class(role: Any) -> Any:
    """Derive a Ray actor from a role. It keeps the role's name, which titles its process."""

    def set_up(self: Any, store_url: str, identity: str, memory: int) -> None:
        log_to_stderr("INFO", role.ROLE)
        allocator.reuse_buffers()
        threadpool_limits(1)
        use(RayRuntime(store_url, identity))
        store = open_store(store_url, create=False, cache_puts=role.CACHE_PUTS)
        role.__init__(self, IdentifiedStore(store, lambda: identity), memory)
        gc.freeze()  # or tidying would walk all the libraries, and hold up a run's next step

    methods = {
        name: ray.method(concurrency_group=pool_of(method))(method)
        for name, method in inspect.getmembers(role, inspect.isfunction)
        if pool_of(method) != DEFAULT_POOL
    }
    pools = dict(role.THREAD_POOLS)
    threads: Any = {"max_concurrency": pools.pop(DEFAULT_POOL), "concurrency_groups": pools}
    actor = type(role.__name__, (role,), {**methods, "__init__": set_up})
    return ray.remote(num_cpus=0, **threads)(actor)
