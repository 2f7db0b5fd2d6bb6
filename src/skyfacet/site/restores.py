"""Which of two catalogs gives way, when etcd's members hold disks from different restores.

A restore is named by its first count, its *origin*, which comes from a clock. So origins alone
decide only against a catalog that never reached most of the members. One that did is *in use*, and
gives way only to a restore that is known to have followed it, or to a majority that runs another.
journal/bugs/abandoned-restore-wipes-the-later-one.md has the argument.
"""

from collections import Counter
from collections.abc import Collection, Sequence

import msgspec

from skyfacet.site.disks import Record


class Standing(msgspec.Struct, frozen=True):
    """What one member knows of the catalog on its disk. Members are named by their keys."""

    member: int
    count: int
    origin: int  # see `Record`
    follows: int | None  # see `Record`
    outdated: frozenset[int]  # a restored disk's: the members whose disks it was to replace
    has_majority: bool  # most of the present members are known to have held this catalog
    is_in_use: bool  # never without an origin, since a founded catalog precedes every restore

    @classmethod
    def of(cls, record: Record, member: int, members: Sequence[int]) -> "Standing":
        origin, heard = record.origin, record.heard_by_key(members)
        is_restorer = record.follows is not None
        holders = {member, *(key for key in members if heard.get(key, 0) > origin)}
        outdated = frozenset(key for key in members if is_restorer and heard.get(key, 0) >= origin)
        has_majority = origin > 0 and len(holders) > len(members) // 2
        is_in_use = has_majority or (is_restorer and not record.is_restored)
        facts = outdated, has_majority, is_in_use
        return cls(member, record.count, origin, record.follows, *facts)

    def gives_way_to(self, other: "Standing") -> bool:
        """Whether the other member's word is enough to give up this disk's catalog."""
        if other.origin in (0, self.origin):
            return False
        # Without an origin, this may be an earlier version's copy of that very catalog.
        if other.origin <= (self.origin or self.count):
            return other.is_in_use and not self.is_in_use and self._may_be_abandoned_for(other)
        if self.is_in_use:
            return self.member in other.outdated and not other._may_be_abandoned_for(self)
        return self.member in other.outdated or other.has_majority

    def _may_be_abandoned_for(self, other: "Standing") -> bool:
        """Whether this disk was restored over one that had not held or met that catalog.

        That its machine has held that catalog proves nothing: it may have done so afterwards.
        """
        return self.follows not in (None, other.origin)


def successors(
    mine: Standing, others: Collection[Standing], running: Collection[Standing], members: int
) -> set[int]:
    """Return the origins of the catalogs to which a disk gives way.

    Args:
        mine: The disk's standing.
        others: Those of the other members that answer.
        running: Those among them whose disks are proved.
        members: How many members the site has.
    """
    found = {each.origin for each in others if mine.gives_way_to(each)}
    if mine.origin:
        votes = Counter(each.origin for each in running)
        found |= {origin for origin in votes if votes[origin] > members // 2} - {0, mine.origin}
    return found
