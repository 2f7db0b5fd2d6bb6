"""The workers for which runs are planned.

A run keeps the `Cluster` that accepted it. Whenever it is planned, it is planned for that one, so
the nodes that are away just then change neither what it computes nor whether it can.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import astuple

from skyfacet.catalog import Catalog
from skyfacet.errors import UnavailableError
from skyfacet.planning import WorkerResources
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.state.cluster.drains import all_drains
from skyfacet.state.cluster.nodes import all_nodes, live_nodes, restarting_nodes
from skyfacet.state.records import Node, Run

Cluster = tuple[WorkerResources, ...]
"""The sets of workers that a run may be planned for, from the best to the last resort."""

_FEW_NODES, _MOST_LEFT_OUT = 0.1, 0.34
"""The share of the workers that any plan may be too large for, and one that fits no other way."""


def present_cluster(catalog: Catalog) -> Cluster:
    """Return the workers of the live nodes, and then those of all the nodes that may come back.

    Who is here changes by the second, which is no ground for a final refusal.
    """
    known, drained = [node for node in all_nodes(catalog) if node.cores], all_drains(catalog)
    if not known:
        raise UnavailableError("No node with cores has joined the cluster yet: start one.")
    live = [node for node in live_nodes(catalog) if node.can_work and node.name not in drained]
    *better, last = (
        _resources(nodes, left_out)
        for nodes in (live or known, known)
        for left_out in (_FEW_NODES, _MOST_LEFT_OUT)
    )
    return *dict.fromkeys(each for each in better if each != last), last


@contextmanager
def minding_restarts(catalog: Catalog) -> Iterator[Callable[[], None]]:
    """Turn a lack of memory into `UnavailableError` if a node restarts, or has meanwhile.

    Yields:
        A function that raises the same, for a lack of memory that is no error.
    """
    before = None
    with suppress(UnavailableError):  # which must not hide a mistake in the request
        before = present_cluster(catalog)[-1]

    def require_whole() -> None:
        if (away := restarting_nodes(catalog)) or present_cluster(catalog)[-1] != before:
            raise UnavailableError(
                f"The cluster lacks the memory for this run while {away[0] if away else 'a node'} "
                "restarts: try again when that is back, or five minutes after it stopped."
            )

    try:
        yield require_whole
    except TooLittleMemoryError:
        require_whole()
        raise


def accepting_cluster(run: Run) -> Cluster:
    """Return the cluster that accepted a run. It is empty for one of format 4."""
    return tuple(WorkerResources(*each) for each in run.accepted_by)


def as_recorded(cluster: Cluster) -> tuple[tuple[int, ...], ...]:
    return tuple(map(astuple, cluster))


def _resources(nodes: list[Node], left_out: float) -> WorkerResources:
    """Return the workers and memory that these nodes offer to a plan.

    The smallest workers of each kind do not count, up to the share `left_out` of them. The
    coordinator gives those only the work that they have room for.
    """
    gridders = sorted(node.gridder_memory for node in nodes for _ in range(node.cores))
    hosts = sorted(node.facet_memory for node in nodes)
    gridder, host = (caps[int(left_out * len(caps))] for caps in (gridders, hosts))
    return WorkerResources(
        gridders=len(gridders) - gridders.index(gridder),
        facet_workers=len(hosts) - hosts.index(host),
        gridder_memory=gridder,
        facet_memory=host,
    )
