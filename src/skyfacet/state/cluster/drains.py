"""Nodes that an admin has taken out of work. The record outlives the node, and any restart.

An admin asks, the coordinator moves the work and says when it has, and a leader then stands down.
Nothing here bears on an answer: a node that is stopped too early is only one more fault.
"""

from collections.abc import Collection, Iterable
from functools import partial

from skyfacet.catalog import ABSENT, Catalog
from skyfacet.state.cluster.nodes import LEADER
from skyfacet.state.cluster.versions import FORMAT_VERSION
from skyfacet.state.records import Drain, Node, decode, decode_readable_entries, encode

DRAINS = "drains/"
_LAST_DRAIN = "last-drain"


def last_drain_request(catalog: Catalog) -> int:
    """Return a number that changes with each new drain."""
    return entry.version if (entry := catalog.get(_LAST_DRAIN)) else ABSENT


def request_drain(catalog: Catalog, node: str, after: int | None = None) -> bool:
    """Record that a node is to be drained of work, and return whether that is new.

    Nothing is recorded if another drain has come since `last_drain_request` gave `after`.
    """
    expect = {DRAINS + node: ABSENT} | ({} if after is None else {_LAST_DRAIN: after})
    return catalog.commit(expect, {DRAINS + node: encode(Drain()), _LAST_DRAIN: b""}) is not None


def end_drain(catalog: Catalog, node: str) -> None:
    catalog.commit({}, {}, [DRAINS + node])


def all_drains(catalog: Catalog) -> dict[str, tuple[Drain, int]]:
    """Return each draining node's record and its version in the catalog, by the node's name."""
    entries = catalog.scan(DRAINS)
    return {
        key.removeprefix(DRAINS): (drain, entries[key].version)
        for key, drain in decode_readable_entries(entries, partial(decode, Drain)).items()
    }


def advance_drain(catalog: Catalog, node: str, drain: Drain, version: int, fence: int) -> bool:
    """Record the progress of a node's drain, as the coordinator.

    Returns False if the drain was ended meanwhile, or another coordinator has been elected.
    """
    key = DRAINS + node
    return catalog.commit({key: version, LEADER: fence}, {key: encode(drain)}) is not None


def possible_next_leaders(live: Iterable[Node], drained: Collection[str]) -> list[Node]:
    """List the nodes that could take over from a leader that is being drained.

    One of an earlier format may still report, but its coordinator refuses the upgraded catalog.
    """
    able = (n for n in live if n.may_lead and n.reaches_store and n.format >= FORMAT_VERSION)
    return [n for n in able if n.name not in drained]
