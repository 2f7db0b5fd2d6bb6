"""What the keeper's forks do with a home's catalog and store, which it never opens itself.

A connection to SQLite must not cross a fork.
"""

import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from skyfacet.catalog import Catalog
from skyfacet.embedded.messages import Answer, Line, Serve, Work
from skyfacet.errors import SkyfacetError
from skyfacet.node.home import catalog_url, forget_last_cluster, outdate_backups, store_url
from skyfacet.node.processes import in_use
from skyfacet.service.app import create_app
from skyfacet.service.limits import Limits
from skyfacet.service.server import serve_on
from skyfacet.state.backends import open_catalog
from skyfacet.state.cluster.identity import IdentifiedStore, open_cluster_store
from skyfacet.state.runs import Runs
from skyfacet.state.upkeep.deletion import SWEEP_SECONDS, Deletion
from skyfacet.system import allocator


def open_home(home: Path) -> tuple[Catalog, IdentifiedStore]:
    catalog = open_catalog(catalog_url(home))
    return catalog, open_cluster_store(store_url(home), catalog)


@contextmanager
def passing_on_refusals(command: Line, order: type[Serve | Work]) -> Iterator[None]:
    """Tell the command why its order failed, if the user can put that right."""
    try:
        yield
    except (SkyfacetError, OSError) as error:
        command.tell(Answer(order, error))
        raise


def serve_api(order: Serve, listener: socket.socket, command: Line) -> None:
    """Serve a home's API until this process is killed."""
    with passing_on_refusals(command, Serve):
        catalog, store = open_home(order.home)
        store.check()
    allocator.keep_large_buffers(Limits().upload_bytes)
    with suppress(SkyfacetError):  # no coordinator may have lasted long enough to do it
        Deletion(catalog, store).free_names()
    app = create_app(catalog, store, order.token, has_engine=partial(in_use, order.home))
    command.tell(Answer(Serve))
    serve_on(app, listener)


def retire_nodes(home: Path) -> None:
    """Record that a home's coordinator and workers have ended. Hold its lock meanwhile."""
    catalog, store = open_home(home)
    forget_last_cluster(catalog)
    outdate_backups(store)


def tidy(home: Path) -> None:
    """Remove what has been deleted, and what ended runs have left behind.

    No coordinator may ever last long enough to do it.
    """
    catalog, store = open_home(home)
    runs, deletion = Runs(catalog, store), Deletion(catalog, store)
    for place in deletion.list_deleted_folders():
        deletion.empty(place)
    for id in runs.unswept():
        with suppress(SkyfacetError):  # so that one run holds up no other
            if (runs.get(id).finished or 0) < time.time() - SWEEP_SECONDS:
                deletion.sweep_run(id)
