"""Shutting out the nodes of an earlier format, when a catalog is upgraded.

Their code cannot be changed, and reads the format only as it starts. Any that can be heard must be
stopped first. One that is frozen or cut off wakes to find keys that it obeys, and cannot get past:

key             read by                 what it finds there
leader          its coordinator         another version, so it has been deposed
store/mark      all that use the store  a mark that no store has, so its store is an old copy
expired-fences  format 4's commands     a word in place of numbers, so none can be fenced
fences/NAME     format 3's requests     that a command needs for ever, which they cannot wait for

Nodes of format 5 and later shut themselves out: see `versions.FormatFencedCatalog`.
"""

import time

from skyfacet.catalog import ABSENT, MAX_KEYS, Catalog, Change
from skyfacet.errors import UnavailableError
from skyfacet.state.cluster.nodes import LEADER, NODES, is_earlier
from skyfacet.state.cluster.users import CLUSTER, Users

SILENCE_SECONDS = 10.0
"""An earlier version's node reports every 4 s, so one that is silent for this long has stopped."""

UNREACHABLE_MARKS = (
    f"identity/upgrade-this-node.{2**63}.format5",
    f"identity/upgrade-this-node.{2**63}.first",
)
"""Marks that no store has. The first is named, and format 4 passes over only the one it named."""


def shutting_out_earlier_nodes(catalog: Catalog) -> Change:
    """Return what the commit of an upgrade must also do, or raise if an earlier node is running."""
    leader = catalog.get(LEADER)
    put = {LEADER: leader.value} if leader else {}
    if _has_silent_nodes(catalog):
        put["expired-fences"] = b"upgraded"
        keys = [f"fences/{user.name}" for user in (CLUSTER, *Users(catalog).all())]
        for first in range(0, len(keys), MAX_KEYS):
            catalog.commit({}, dict.fromkeys(keys[first : first + MAX_KEYS], b"inf"))
    return {LEADER: leader.version if leader else ABSENT}, put, []


def _has_silent_nodes(catalog: Catalog) -> bool:
    """Watch any earlier nodes that have not left, and raise if one of them still reports."""

    def reports() -> set[tuple[str, int]]:
        entries = catalog.scan(NODES).items()
        return {(key, each.version) for key, each in entries if is_earlier(each.value)}

    if before := reports():
        time.sleep(SILENCE_SECONDS)
        if running := sorted(key.removeprefix(NODES) for key, _ in reports() - before):
            raise UnavailableError(
                f"An earlier version of Skyfacet is running on {', '.join(running[:5])}, so "
                "nothing has been upgraded: stop every such node.",
                SILENCE_SECONDS,
            )
    return bool(before)
