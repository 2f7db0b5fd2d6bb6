"""What a local cluster and a command's own engine both do with a home whose lock they hold."""

import math
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from threading import Thread

from skyfacet.catalog import Catalog
from skyfacet.errors import ConflictError, DamagedError, SkyfacetError, UnavailableError
from skyfacet.node.membership import read_view
from skyfacet.node.tls import Tls
from skyfacet.planning import Plan
from skyfacet.planning.memory import SLACK
from skyfacet.state.cluster.identity import IdentifiedStore
from skyfacet.state.cluster.nodes import LEASE, forget_nodes
from skyfacet.state.records import Lease, encode
from skyfacet.state.runs import Runs
from skyfacet.store import read
from skyfacet.system.machine import affordable_cores, memory_caps, usable_cores, usable_memory
from skyfacet.workflows import workflow_of

_MARKING_SECONDS = 2.0


@dataclass(frozen=True)
class LocalSettings:
    """The settings of a cluster on one machine.

    Any that is None is derived, or is in the home folder.
    """

    nodes: int = 4
    cores_per_node: int | None = None
    port: int | None = None  # of the first node's API
    gridder_memory: int | None = None
    facet_memory: int | None = None
    store: str | None = None
    catalog: str | None = None
    tls: Tls | None = None


def catalog_url(home: Path) -> str:
    return f"sqlite://{home / 'catalog.sqlite'}"


def store_url(home: Path) -> str:
    return str(home / "store")


def forget_last_cluster(catalog: Catalog) -> None:
    """Forget the nodes that last used a home, and release their lease. All of them have ended."""
    forget_nodes(catalog)
    if lease := read_view(catalog).lease:  # neither its holder nor a standby is left to wait for
        catalog.commit({}, {LEASE: encode(Lease(lease.beat, released=True))})


def outdate_backups(store: IdentifiedStore) -> None:
    """Mark the store twice, so that even a backup of a moment ago is known if it is restored."""

    def mark_twice() -> None:
        with suppress(SkyfacetError):
            store.mark()
            store.mark()

    marking = Thread(target=mark_twice, daemon=True)  # the store may hang
    marking.start()
    marking.join(_MARKING_SECONDS)


def choose_node_resources(settings: LocalSettings, runs: Runs) -> tuple[int, int, int]:
    """Choose each local node's cores, and the memory limits of its gridders and facet worker.

    A run keeps its plan for life, and may have been planned for a cluster with fewer, larger
    gridders. Unless the user says otherwise, this one gets gridders that can finish it.
    """
    memory = usable_memory() // settings.nodes
    given = settings.gridder_memory, settings.facet_memory
    share = usable_cores() // settings.nodes
    cores = settings.cores_per_node or affordable_cores(memory, share, *given)
    gridder, facet = memory_caps(memory, cores, *given)
    needed = 0
    with suppress(UnavailableError):
        for id in runs.waiting():
            with suppress(DamagedError, ConflictError):  # the coordinator will deal with that run
                if (run := runs.get(id)).must_begin_again or run.provisional:
                    continue  # it will be planned for this cluster
                ahead = workflow_of(runs.store, run).replay(run.steps[:-1]).forecast
                for ref in {step.data.plan for step in ahead}:
                    plan = Plan.decode(bytes(read(runs.store, ref)))
                    needed = max(needed, math.ceil(plan.gridder_bytes / SLACK))
    if settings.gridder_memory or needed <= gridder:
        return cores, gridder, facet
    cores = settings.cores_per_node or max(cores * gridder // needed, 1)
    return cores, *memory_caps(memory, cores, needed, settings.facet_memory)
