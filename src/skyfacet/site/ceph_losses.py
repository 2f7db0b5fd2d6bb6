"""The OSDs that will not come back with what they held, and the placement groups that await them.

Ceph keeps a group *down* if it was last active only on OSDs that are away, since they may have
taken writes. But Skyfacet acknowledges none on fewer than `SAFE_COPIES` OSDs. So unless that many
of the OSDs that it had at one time are lost, one that is up has all that counts.
"""

import errno
import re
import subprocess
from collections.abc import Collection, Mapping
from functools import lru_cache
from tempfile import NamedTemporaryFile
from typing import Any, NamedTuple

from skyfacet.store.ceph import is_leftover
from skyfacet.store.ceph_maps import SAFE_COPIES
from skyfacet.store.rados import Connection, Pool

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


class Wait(NamedTuple):
    """What a group that is down waits for."""

    missed: frozenset[int]  # the OSDs that it has had since it was last clean, and that are down
    has_a_copy: bool  # they are all given up, and every acknowledged write is on another


def wait_of(admin: Connection, group: Mapping[str, Any], lost: frozenset[int]) -> Wait:
    name = group["pgid"]
    found = admin.osd(group["acting_primary"], "pg", pgid=name, cmd="query")
    stages = found["recovery_state"]
    missed = frozenset(osd for each in stages for osd in each.get("down_osds_we_would_probe", ()))
    if not missed <= lost or len(missed) < SAFE_COPIES:
        return Wait(missed, missed <= lost)
    pasts = [past for each in stages for past in each.get("past_intervals", ())]
    epochs = [n for past in pasts for n in range(int(past["first"]), int(past["last"]) + 1)]
    return Wait(missed, bool(epochs) and all(name not in _held_by(admin, lost, n) for n in epochs))


@lru_cache(4096)
def _held_by(admin: Connection, lost: frozenset[int], epoch: int) -> frozenset[str]:
    """Return the groups that had `SAFE_COPIES` of these OSDs, or more, in an earlier map."""
    with NamedTemporaryFile(buffering=0) as file:
        file.write(admin.monitor_command("osd getmap", epoch=epoch))
        command = ["osdmaptool", file.name, "--test-map-pgs-dump-all"]
        listed = subprocess.run(command, capture_output=True, text=True).stdout
    if not (groups := re.findall(r"(?m)^(\d+\.[0-9a-f]+) .* acting \(\[(.*?)\]", listed)):
        raise OSError(errno.EIO, f"osdmaptool lists no placement group in epoch {epoch}")
    names = set(map(str, lost))
    return frozenset(
        name for name, osds in groups if len(names & {*osds.split(",")}) >= SAFE_COPIES
    )


def wait_for_torn_writes(
    admin: Connection, index: Pool, group: Mapping[str, Any], lost: Collection[int]
) -> Wait | None:
    """Return what a group misses, if all its unfound stripes are of puts that never finished.

    A coded pool takes a write on fewer parts than Skyfacet acknowledges, so a loss that every
    stored object survives can leave such a stripe beyond repair.
    """
    found = admin.osd(group["acting_primary"], "pg", pgid=group["pgid"], cmd="list_unfound")
    stripes = [each["oid"]["oid"] for each in found["objects"]]
    if found["more"] or not (stripes and found["available_might_have_unfound"]):
        return None
    # Ceph itself gives nothing up while an OSD that is up may have it.
    unheard = (each for each in found["might_have_unfound"] if each["status"] == "osd is down")
    missed = frozenset(int(each["osd"].partition("(")[0]) for each in unheard)
    if missed.issubset(lost) and all(is_leftover(index, each) for each in stripes):
        return Wait(missed, has_a_copy=True)
    return None


def needless(waits: Collection[Wait]) -> set[int]:
    """Return the OSDs that Ceph may be told are lost, given what each down group waits for.

    That frees every group which misses them, even one whose last copy is on an OSD that is merely
    away, because Ceph forgets a set of OSDs once the group has been active on a part of it.
    """
    needed = {osd for each in waits if not each.has_a_copy for osd in each.missed}
    return {osd for each in waits for osd in each.missed} - needed
