"""The OSDs that will not come back with what they held, and the placement groups that await them.

Ceph keeps a group *down* if it was last active only on OSDs that are away, since they may have
taken writes. But Skyfacet acknowledges none on fewer than `SAFE_COPIES` OSDs. So if fewer machines
than that are missing from a group's past, an OSD that is up has all that counts.
"""

from collections.abc import Collection, Mapping
from typing import Any

from skyfacet.store.ceph_maps import SAFE_COPIES
from skyfacet.store.rados import Connection

LOST = "skyfacet/lost/"
"""In the monitors' own keys: the OSDs that nobody should wait for."""


def give_up(admin: Connection, number: int) -> None:
    """Say that an OSD will not come back with what it held."""
    admin.monitor_command("config-key set", key=f"{LOST}{number}", val="1")


def given_up(admin: Connection) -> set[int]:
    keys = admin.monitor_command("config-key dump", key=LOST)
    return {int(key.removeprefix(LOST)) for key in keys}


def is_drained(admin: Connection, number: int) -> bool:
    """Whether no object depends on an OSD."""
    answer = admin.manager_command("osd safe-to-destroy", ids=[str(number)])
    return number in answer["safe_to_destroy"]


def missed_by(admin: Connection, group: Mapping[str, Any]) -> set[int]:
    """Return the OSDs that a group has had since it was last clean, and that are down."""
    found = admin.osd(group["acting_primary"], "pg", pgid=group["pgid"], cmd="query")
    stages = found["recovery_state"]
    return {osd for stage in stages for osd in stage.get("down_osds_we_would_probe", ())}


def needless(missed: Collection[set[int]], lost: set[int], hosts: Mapping[int, str]) -> set[int]:
    """Return the OSDs that Ceph may be told are lost, given those that each down group misses.

    That frees every group which misses them, even one whose last copy is on an OSD that is merely
    away, because Ceph forgets a set of OSDs once the group has been active on a part of it.
    """

    def has_a_copy(away: set[int]) -> bool:
        return away <= lost and len({hosts.get(each, each) for each in away}) < SAFE_COPIES

    needed = set[int]().union(*(away for away in missed if not has_a_copy(away)))
    return set[int]().union(*missed) - needed
