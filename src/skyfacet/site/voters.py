"""When a voter, etcd's or Ceph's, may start from its disk, given what the other launchers say.

Whatever the voters decide, a commit or an election, is on the disks of a majority. It is undone
only if a majority that has no such disk runs. Two rules prevent that:

1. A voter waits until enough of the others answer: `is_complete`, or `can_spare_one`.
2. While there is no quorum, only the bare majority with the latest disks starts: `goes_first`.

journal/five-voters.md has the argument, and tests/site/test_voters.py tries every order of starts.
"""

import zlib
from collections.abc import Collection, Mapping

import msgspec

from skyfacet.site.disks import UNCOUNTED
from skyfacet.site.positions import Position

FULL_VOTERS = 5
"""With this many, a decision is still on one disk after another is away and a third rolled back."""

LATE_SECONDS = 10.0
"""How long servers wait for a machine that they can spare. With it, their proof is stronger."""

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
    promise: Position | None = None  # see `positions`. None from earlier versions
    has_ended: bool = False  # it has no position only because its server ended, maybe for good

    @property
    def is_voting(self) -> bool:
        """Whether its server runs, and is no learner."""
        return self.count is not None and self.position is not None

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


def can_spare_one(answers: Collection[Testimony], voters: int, heard: int, witnessed: int) -> bool:
    """Whether a voter may do without the one launcher that is silent, as after a power cut.

    Two of the disks that answer took part in every decision, so one rollback loses nothing. But two
    could, or a rollback and an empty disk. So a second disk must also show that this one's past
    went as far as it says. Without that, the others had gone, and it may have done anything since.

    Args:
        answers: Those of the other launchers.
        voters: How many the site's file names.
        heard: The highest count that one of those launchers has heard from this voter.
        witnessed: What `last_witnessed` last gave, before this voter stopped.
    """
    return (
        voters >= FULL_VOTERS
        and len(answers) == voters - 2
        and all(each.promise is not None for each in answers)
        and heard >= witnessed != UNCOUNTED
    )


def last_witnessed(before: int, heard: Collection[int], voters: int) -> int:
    """Return a running voter's last count that all who voted with it, a majority, had heard.

    It is UNCOUNTED until all but one of five or more have voted together, because the site's file
    names new voters before they have joined, and until then two may be a majority.

    Args:
        before: What this last gave.
        heard: This voter's count, as each of the others that are voting now has heard it.
        voters: How many the site's file names.
    """
    if voters < FULL_VOTERS:
        return UNCOUNTED
    needed = voters - 2 if before == UNCOUNTED else voters // 2
    return max(before, min(heard)) if len(heard) >= needed else before


def goes_first(
    index: int, promise: Position, position: Position, answers: Mapping[int, Testimony], voters: int
) -> bool:
    """Whether a voter belongs to the bare majority that starts while there is no quorum.

    That is those already running, and then those with the latest promises and logs. A disk that has
    forgotten a decision ranks below all that remember it, so it cannot take the place of the last.
    """
    has_promises = all(each.promise is not None for each in answers.values())

    def is_ahead(other: int, said: Testimony) -> bool:
        if said.position is None:
            # Beside a silent voter, this may be the only disk that remembers: it keeps its place.
            return said.has_ended and len(answers) < voters - 1
        theirs = (said.promise or ()) if has_promises else promise
        return said.is_voting or (theirs, said.position, other) > (promise, position, index)

    return sum(is_ahead(*each) for each in answers.items()) <= voters // 2
