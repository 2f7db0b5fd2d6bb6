"""The catalog's records of which nodes there are, and which of them are alive.

Machines' clocks may disagree by any amount, so a report's age is counted in beats of the leader's
lease. The beat stops while the catalog is out of reach, so an outage makes no node look dead.
"""

import time
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace
from functools import partial
from statistics import median_high

from skyfacet.catalog import Catalog, delete_all
from skyfacet.errors import UnreadableError
from skyfacet.state.cluster import versions
from skyfacet.state.records import (
    Leader,
    Lease,
    Node,
    Roster,
    decode,
    decode_readable_entries,
    encode,
)

LEADER = "leader"
LEASE = "lease"
NODES = "nodes/"
ROSTERS = "rosters/"
_STOPPED = "stopped/"

LIVE_BEATS = 15
"""A node counts as alive until its last report is this many beats of the leader's lease old."""

RESTART_BEATS = 300
"""A node that has stopped cleanly is expected back for this many."""


def report(catalog: Catalog, node: Node) -> None:
    catalog.commit({}, {NODES + node.name: encode(node)}, [_STOPPED + node.name])


def withdraw(catalog: Catalog, name: str) -> None:
    catalog.commit({}, {}, [NODES + name, ROSTERS + name])


def leave(catalog: Catalog, name: str) -> None:
    """Withdraw a node that has workers, and note that it may only be restarting."""
    expected = restarting_nodes(catalog)
    gone = [key for key in catalog.versions(_STOPPED) if key.removeprefix(_STOPPED) not in expected]
    delete_all(catalog, gone)
    since = {_STOPPED + name: encode(lease_beat(catalog))}
    catalog.commit({}, since, [NODES + name, ROSTERS + name])


def restarting_nodes(catalog: Catalog) -> list[str]:
    """Name the nodes that have stopped cleanly of late, and are not back yet."""
    beat = lease_beat(catalog)
    stopped = decode_readable_entries(catalog.scan(_STOPPED), partial(decode, int))
    recent = (key for key, since in stopped.items() if abs(beat - since) <= RESTART_BEATS)
    return [key.removeprefix(_STOPPED) for key in recent]


def forget_nodes(catalog: Catalog) -> None:
    """Forget the nodes of a cluster that has ended, none of which will come back."""
    prefixes = NODES, ROSTERS, _STOPPED
    delete_all(catalog, [key for each in prefixes for key in catalog.versions(each)])


def all_nodes(catalog: Catalog) -> list[Node]:
    """List the nodes that have reported and have not shut down cleanly, in order of name."""
    return list(decode_readable_entries(catalog.scan(NODES), _decode_node).values())


def _decode_node(record: bytes) -> Node:
    """Decode a report. One of an earlier version loses its URL, so that no client goes there."""
    node = decode(Node, record)
    return replace(node, url=None) if is_earlier(record) else node


def is_earlier(record: bytes) -> bool:
    """Tell whether a node's report is from a version with an earlier format."""
    if b'"format":' not in record:  # as before format 4
        return True
    with suppress(UnreadableError):
        return decode(Node, record).format < versions.FORMAT_VERSION
    return False


def lease_beat(catalog: Catalog) -> int:
    lease = decode_readable_entries(catalog.get_many([LEASE]), partial(decode, Lease)).get(LEASE)
    return lease.beat if lease else 0


def is_led(catalog: Catalog) -> bool:
    """Tell whether a node has taken the lease and has not released it. It may have died since."""
    lease = decode_readable_entries(catalog.get_many([LEASE]), partial(decode, Lease)).get(LEASE)
    return lease is not None and not lease.released


def leader_of(catalog: Catalog) -> Leader | None:
    """Return the record of the current leader, or None if there is none that can be read."""
    return decode_readable_entries(catalog.get_many([LEADER]), partial(decode, Leader)).get(LEADER)


def live_nodes(catalog: Catalog) -> list[Node]:
    beat = lease_beat(catalog)
    return [node for node in all_nodes(catalog) if beat - node.beat <= LIVE_BEATS]


def cluster_time(catalog: Catalog) -> float:
    """Return the Unix time with which to date something that may be deleted for its age.

    It is never earlier than half of the nodes' clocks, so one that is slow makes nothing look old.
    """
    nodes = live_nodes(catalog)
    if len(nodes) < 2:  # The time is at least that of any node's last report.
        nodes = all_nodes(catalog)
    return max(time.time(), median_high([node.seen for node in nodes] or [0.0]))


def all_rosters(catalog: Catalog) -> dict[str, Roster]:
    """Return the roster of workers that each node should be running, by the node's name."""
    rosters = decode_readable_entries(catalog.scan(ROSTERS), partial(decode, Roster))
    return {key.removeprefix(ROSTERS): roster for key, roster in rosters.items()}


def raylets_of_session(rosters: Mapping[str, Roster], leader: Leader) -> dict[str, str]:
    """Return the node of each raylet that had workers since the last cold start, by its id.

    A leader that has just been deposed is left out, since it may be silent.
    """
    return {
        raylet: node
        for node, roster in rosters.items()
        if roster.epoch >= leader.session
        and (node != leader.deposed or roster.epoch == leader.epoch)
        for raylet in roster.workers.values()
    }


def write_rosters(catalog: Catalog, fence: int, rosters: Mapping[str, Roster]) -> bool:
    """Replace these nodes' rosters of workers. Return False if the caller has been deposed."""
    put = {ROSTERS + node: encode(roster) for node, roster in rosters.items()}
    return catalog.commit({LEADER: fence}, put) is not None


def worker_name(
    node: str, role: str, fence: int, serial: int, raylet: str = "", router: str | None = None
) -> str:
    """Return a worker's name, which is also its address: see `runtime.streams.addresses`.

    Args:
        node: Its node's name.
        role: Its class's name.
        fence: That of the coordinator that starts it.
        serial: Its number among that coordinator's workers.
        raylet: The random id of its raylet, which tells it from a worker of a cluster's copy.
        router: The `host:port` at which other machines call it, if there are any.
    """
    name = f"{node}/{role}/{raylet[:12]}/{fence}.{serial}"
    return f"{name}@{router}" if router else name


def is_dismissed(worker: str, roster: Roster) -> bool:
    """Return whether a worker should be killed: it is older than its node's roster, and
    not on it.
    """
    fence, serial = map(int, worker.partition("@")[0].rpartition("/")[2].split("."))
    return (fence, serial) <= (roster.fence, roster.serial) and worker not in roster.workers
