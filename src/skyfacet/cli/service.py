"""Finding the service for a command, or running it within the command when there is none.

With no cluster to be found, the command serves the API itself, from the catalog and store in
SKYFACET_HOME; any number of commands can do that at once. A command that also needs workers
starts a temporary cluster, unless another command has: then it shares that one, and takes over
when that one stops. A cluster that `up` started is never replaced, only waited for.
"""

import logging
import os
import secrets
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from skyfacet.client import Address, Client
from skyfacet.client.address import default_home, users_token
from skyfacet.client.display import aside
from skyfacet.errors import ConflictError
from skyfacet.node.processes import in_use, lock_folder
from skyfacet.system.machine import make_private_folder

_TEMPORARY = "temporary"
"""The folder that is locked while the local cluster is a temporary one, started by a command."""

_CORES_PER_NODE = 8
_MAX_NODES = 4


def cluster_exists() -> bool:
    return bool(os.environ.get("SKYFACET_URL")) or in_use(default_home())


def service_exists() -> bool:
    """Return whether a cluster is running that will outlast this command."""
    home = default_home()
    if os.environ.get("SKYFACET_URL"):
        return True
    # Asked twice, in case a temporary cluster stops between the questions.
    return in_use(home) and not in_use(home / _TEMPORARY) and in_use(home)


@contextmanager
def connect() -> Iterator[Client]:
    """Yield a client for a command that needs no workers, serving the API itself if no cluster is
    up.
    """
    with ExitStack() as stack:
        address = (
            None if service_exists() else stack.enter_context(_serve_api_locally(default_home()))
        )
        yield stack.enter_context(Client(locate=address))


@contextmanager
def connect_with_workers() -> Iterator[tuple[Client, Callable[[], None]]]:
    """Yield a client, and a function that starts temporary workers if no cluster is running.

    Call it before a submit, and in a wait.
    """
    if service_exists():
        with Client() as client:
            yield client, lambda: None
        return
    with (
        _serve_api_locally(default_home()) as address,
        _TemporaryCluster(default_home()) as workers,
    ):

        def locate() -> Address:
            if workers.wanted:  # a request may have failed because a shared cluster stopped
                workers.ensure()
            return address

        with Client(locate=locate) as client:
            yield client, workers.ensure


@contextmanager
def _serve_api_locally(home: Path) -> Iterator[Address]:
    from skyfacet.service.app import create_app
    from skyfacet.service.server import serving
    from skyfacet.state.backends import open_catalog
    from skyfacet.state.cluster.identity import open_cluster_store
    from skyfacet.state.upkeep.deletion import Deletion

    make_private_folder(home)
    catalog = open_catalog(f"sqlite://{home / 'catalog.sqlite'}")
    token = secrets.token_urlsafe()
    objects = open_cluster_store(str(home / "store"), catalog)
    objects.check()
    logging.getLogger("skyfacet.service.traffic").disabled = True  # the client says what failed
    with serving(create_app(catalog, objects, token)) as url:
        yield Address((url,), users_token() or token)
    deletion = Deletion(catalog, objects)
    for place in deletion.list_deleted_folders():  # no coordinator may ever come to do it
        deletion.empty(place)


class _TemporaryCluster(ExitStack):
    """A local cluster that a command starts for itself, whenever no other is running."""

    def __init__(self, home: Path) -> None:
        super().__init__()
        self._home = home
        self.wanted = False

    def ensure(self) -> None:
        from skyfacet.node.local import temporary_cluster
        from skyfacet.system.machine import usable_cores

        self.wanted = True
        # The cluster dies with the thread that starts it.
        if in_use(self._home) or threading.current_thread() is not threading.main_thread():
            return
        self.close()
        nodes = min(max(usable_cores() // _CORES_PER_NODE, 1), _MAX_NODES)
        with suppress(ConflictError), ExitStack() as starting:
            starting.enter_context(
                lock_folder(self._home / _TEMPORARY, "Another command came first.")
            )
            aside("Starting a local cluster for this command; `skyfacet up` keeps one running.")
            starting.enter_context(temporary_cluster(self._home, nodes=nodes, must_work=True))
            self.push(starting.pop_all())
