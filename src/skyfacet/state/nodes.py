"""Which nodes there are, and which of them are alive.

Machines' clocks may disagree by any amount, so a report's age is counted in beats of the leader's
lease. The beat stops while the catalog is out of reach, so an outage makes no node look dead.
"""

from functools import partial

from skyfacet.catalog import Catalog
from skyfacet.state.records import Lease, Node, decode, encode, readable

LEADER = "leader"
LEASE = "lease"
NODES = "nodes/"

LIVE_BEATS = 15
"""A node is alive until its last report is this many beats, or about as many seconds, old."""


def report(catalog: Catalog, node: Node) -> None:
    catalog.commit({}, {NODES + node.name: encode(node)})


def withdraw(catalog: Catalog, name: str) -> None:
    catalog.commit({}, {}, [NODES + name])


def all_nodes(catalog: Catalog) -> list[Node]:
    """Every node that has reported and has not left in good order, by name."""
    return list(readable(catalog.scan(NODES), partial(decode, Node)).values())


def lease_beat(catalog: Catalog) -> int:
    entry = catalog.get(LEASE)
    return decode(Lease, entry.value).beat if entry else 0


def live_nodes(catalog: Catalog) -> list[Node]:
    beat = lease_beat(catalog)
    return [node for node in all_nodes(catalog) if beat - node.beat <= LIVE_BEATS]
