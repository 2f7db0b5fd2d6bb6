"""Finding an OSD that has forgotten writes, from the logs on stopped disks.

With a code, Ceph takes a write that one part lacks for unfinished, and undoes it on the others. But
once all the parts have a write, each notes that it will never be undone. An OSD that lacks such a
write has therefore been rolled back. The code follows the encodings of Ceph 16 to 20.
"""

import struct
from collections import defaultdict
from collections.abc import Mapping
from itertools import permutations
from pathlib import Path
from typing import NamedTuple

from skyfacet.site import ceph_database

Version = tuple[int, int]
"""An entry of a log: the epoch of its map, and its number."""

_INFO_VERSIONS = range(32, 35)  # the later ones only add fields at the end
_NO_SHARD = 255


class Log(NamedTuple):
    """One OSD's log of one placement group."""

    started: int  # the epoch in which the group last became active with this OSD
    last: Version
    final: Version  # nothing up to this will be undone
    is_filling: bool = False  # it lacks objects, and so may call any write final at once


def read(folder: Path, only_parts: bool) -> dict[str, Log]:
    """Return a stopped OSD's log of each placement group, or of each that has a code.

    Raises:
        ValueError: if a value is not understood.
    """
    tool = "ceph-kvstore-tool", "bluestore-kv", str(folder)
    names = "._info", "._fastinfo", ".can_rollback_to"
    parts = defaultdict[str, dict[str, bytes]](dict)
    for key, value in ceph_database.values(tool, "P", names):
        part, _, name = key.rpartition(".")
        parts[part][name] = value
    try:
        logs = sorted(filter(None, (_decode(part, only_parts) for part in parts.values())))
    except (struct.error, LookupError) as error:
        raise ValueError(f"a placement group's record is incomplete: {error!r}") from None
    return dict(logs)  # the latest, if it still has another part of the same group


def leads(logs: Mapping[int, Mapping[str, Log]]) -> list[tuple[int, int]]:
    """Return each pair of OSDs of which the first has writes that the second lacks.

    That proves nothing, since the writes may have been under way. Nor is a pair listed if each
    lacks some of the other's.
    """
    ahead = {
        (one, other)
        for (one, its), (other, theirs) in permutations(logs.items(), 2)
        if any(its[group].last > theirs[group].last for group in its.keys() & theirs.keys())
    }
    return [(one, other) for one, other in ahead if (other, one) not in ahead]


def forgetful(logs: Mapping[int, Mapping[str, Log]], data_parts: int) -> set[int]:
    """Return the OSDs that lack a write which others that were active with them call final.

    There must be enough of those to go on without it, and one must not be filling.
    """
    groups = defaultdict[str, dict[int, Log]](dict)
    for osd, found in logs.items():
        for group, log in found.items():
            groups[group][osd] = log
    old = set()
    for parts in groups.values():
        started = max(log.started for log in parts.values())
        active = {osd: log for osd, log in parts.items() if log.started == started}
        for osd, log in active.items():
            witnesses = [each for each in active.values() if log.last < each.final]
            if len(witnesses) >= data_parts and not all(each.is_filling for each in witnesses):
                old.add(osd)
    return old


def _decode(part: Mapping[str, bytes], only_parts: bool) -> tuple[str, Log] | None:
    info = part["_info"]

    def number(at: int) -> int:
        return struct.unpack_from("<I", info, at)[0]

    def after_frame(at: int) -> int:
        return at + 6 + number(at + 2)

    if info[0] not in _INFO_VERSIONS:
        raise ValueError(f"an encoding has the unknown version {info[0]}")
    at = after_frame(after_frame(after_frame(59)))  # an object's name, statistics and history
    at += 4 + 16 * number(at)  # purged snapshots
    shard = after_frame(at + 12)
    if only_parts and info[shard] == _NO_SHARD:
        return None
    # Backfill has reached the greatest object: one with no name, and this flag after its hash.
    is_backfilled = number(shard + 7) == number(shard + 11) == 0 and info[shard + 27]
    pool, seed = struct.unpack_from("<QI", info, 7)
    recent = part.get("_fastinfo", bytes(30))
    last, complete = _version(info, 23), _version(info, 35)
    if _version(recent, 6) > last:
        last, complete = _version(recent, 6), _version(recent, 18)
    final = _version(part.get("can_rollback_to", bytes(12)), 0)
    return f"{pool}.{seed:x}", Log(number(at), last, final, complete < last or not is_backfilled)


def _version(value: bytes, at: int) -> Version:
    number, epoch = struct.unpack_from("<QI", value, at)
    return epoch, number
