"""Turning a process that a runtime has started into a worker."""

import gc
import socket
from typing import cast

from threadpoolctl import threadpool_limits

from skyfacet.runtime import Runtime, WorkerRole, name_this_process, use
from skyfacet.runtime.streams.calls import Streams
from skyfacet.state.backends import open_store
from skyfacet.state.cluster.identity import IdentifiedStore
from skyfacet.system import allocator
from skyfacet.system.exit_status import offer_exit_status
from skyfacet.system.logs import log_to_stderr


def become_worker(
    streams: Streams,
    listener: socket.socket,
    role: type[WorkerRole],
    name: str,
    store_url: str,
    identity: str,
    memory: int,
) -> None:
    """Make this process's one worker, start serving it in threads, and return.

    Args:
        streams: Through which it is called, and calls its peers.
        listener: Its socket, from `WorkerDirectory.listen`.
        role: Its class.
        name: By which it is called, and by which its supervisor knows it.
        store_url: Of the store that it opens.
        identity: Which that store must have.
        memory: Its cap, bytes.
    """
    name_this_process(name)
    offer_exit_status()
    log_to_stderr("INFO", role.ROLE)
    allocator.reuse_buffers()
    threadpool_limits(1)
    use(cast(Runtime, streams))  # a worker only calls, and starts nothing
    store = open_store(store_url, create=False, cache_puts=role.CACHE_PUTS, local_writes=True)
    streams.serve(listener, name, role(IdentifiedStore(store, lambda: identity), memory))
    gc.freeze()  # or tidying would walk all the libraries, and hold up a run's next step
