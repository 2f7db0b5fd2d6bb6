"""When a voter, etcd's or Ceph's, may start from its disk, given what the other launchers say.

Whatever the voters decide, a commit or an election, is on the disks of a majority. It is undone
only if a majority that has no such disk runs. Two rules prevent that:

1. A voter waits until enough of the others answer: `is_complete`.
2. While there is no quorum, only the bare majority with the latest disks starts: `goes_first`.

No lapse of time relaxes either, since a disk that is late may be the only one that remembers.
journal/five-voters.md has the argument, and tests/site/test_voters.py tries every order of starts.
"""

import zlib
from collections.abc import Collection, Mapping

import msgspec

from skyfacet.site.disks import UNCOUNTED
from skyfacet.site.positions import Position

Address = tuple[str, int]


class Testimony(msgspec.Struct, frozen=True):
    """What a launcher tells the others."""

    count: int | None  # None until its disk is proved, or an old disk could coach its own witness
    heard: dict[int, int]  # by each voter's place in its own list, for earlier versions
    position: Position | None = None  # None if no quorum should wait for this voter
    heard_from: dict[int, int] | None = None  # by `key_of`, which no change of the list affects
    founders: int | None = None  # see `Record`. None for an empty disk, or from earlier versions
    generation: str = ""  # of its site's file
    origin: int = 0  # see `Record`
    waits: str = ""  # why its server is not running, in words for the operator

    def rules_out(self, founders: int) -> bool:
        """Whether it has a cluster already, which is not the one that these voters are founding."""
        has_disk = any(each is not None for each in (self.count, self.position, self.founders))
        return has_disk and self.founders != founders

    def count_of(self, index: int, address: Address) -> int:
        """Return the highest count that it has heard from a voter."""
        if self.heard_from is None:
            return self.heard.get(index, UNCOUNTED)
        return self.heard_from.get(key_of(address), UNCOUNTED)


def key_of(address: Address) -> int:
    """Return the number under which a voter's count is kept, which is no place in any list."""
    return 2**32 + zlib.crc32("{}:{}".format(*address).encode())


def is_complete(answers: Collection[Testimony], voters: int) -> bool:
    """Whether one of these witnesses must have been there for the last thing that a voter did.

    It did that with a majority. While only a minority of the disks are old or empty, that majority
    has a current disk, but it could be anybody's. So all the others must answer, or else a majority
    whose own disks are proved.
    """
    proved = sum(each.count is not None for each in answers)
    return len(answers) == voters - 1 or proved > voters // 2


def goes_first(
    index: int, position: Position, answers: Mapping[int, Testimony], voters: int
) -> bool:
    """Whether a voter belongs to the bare majority that starts while there is no quorum.

    That is those that have started, and then those with the latest logs. It can agree on nothing
    without all of its members, and so not without the best of the disks.
    """
    ahead = sum(
        said.count is not None or (said.position, other) > (position, index)
        for other, said in answers.items()
        if said.position is not None
    )
    return ahead <= voters // 2
