"""What a work unit adds to the facets, and the messages in which that travels.

A unit gives each facet contributions to its pixels, which are cut from the unit's subgrid images,
and may give it other sums too: those of a solver, of a density, or a sample of the data. Both are
plain values. So they can wait in an outbox or in a log, and a facet's ledger counts them together.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally
from skyfacet.planning.shards import Holding
from skyfacet.transform import Layout, Subgrid, cut_contributions


class Stack(Protocol):
    """Some facets' contributions to one subgrid: a [facet, ky, kx] array, or a packed one."""

    @property
    def nbytes(self) -> int: ...

    def __getitem__(self, place: int, /) -> NDArray[np.complex128]: ...


Pack = Callable[[Sequence[int], NDArray[np.complex128]], Stack]
"""Gives these facets' [facet, ky, kx] contributions the form in which they are sent."""


def as_doubles(facets: Sequence[int], stack: NDArray[np.complex128]) -> Stack:
    return stack


@dataclass(frozen=True)
class ContributionMessage:
    """One message from a gridder. A facet is known by its place among those that were asked for."""

    tally: Tally  # of the whole unit
    subgrids: list[Subgrid]  # some consecutive ones of the unit's
    contributions: list[Stack]  # for each of them
    sums: list[Any]  # [facet], only in the last message to main shards
    last: bool


class FacetShare(NamedTuple):
    """What one work unit adds to one facet."""

    subgrids: Sequence[Subgrid] = ()
    contributions: Sequence[NDArray[np.complex128]] = ()  # [ky, kx], for each subgrid
    sums: Any = None  # the facet's own of `Gridding.sums`

    @classmethod
    def of(cls, messages: Sequence[ContributionMessage], place: int) -> Self:
        """Take from a unit's messages the share of the facet at this place in them."""
        return cls(
            [each for message in messages for each in message.subgrids],
            [each[place] for message in messages for each in message.contributions],
            messages[-1].sums[place] if messages[-1].sums else None,
        )


@dataclass(frozen=True)
class Gridding:
    """The result of one work unit, which its gridder keeps until every facet has its share."""

    layout: Layout
    tally: Tally
    subgrids: Sequence[Subgrid] = ()
    images: Sequence[NDArray[np.complex128]] = ()  # [y, x], for each subgrid
    sums: Sequence[Any] = ()
    """What the unit adds to each facet besides pixels, if anything. Each is None, has `nbytes`, or
    is a tuple of such values. No accumulator may change it, since it may be sent again."""

    @property
    def nbytes(self) -> int:
        return sum(map(bytes_in, (*self.images, *self.sums)))

    @property
    def facet_bytes(self) -> int:
        """The most bytes that one facet pulls."""
        largest_sums = max(map(bytes_in, self.sums), default=0)
        return sum(map(self.layout.contribution_bytes, self.subgrids)) + largest_sums

    def cut(
        self,
        facets: Sequence[int],
        start: int,
        holding: Holding,
        message_bytes: int,
        pack: Pack = as_doubles,
    ) -> ContributionMessage:
        """Cut the next message for one shard of each of some facets.

        Args:
            facets: Their indices.
            start: How many subgrids those shards have had.
            holding: What each of them holds. It gets only the subgrids of its own sub-bands.
            message_bytes: The message ends with the subgrid that brings it to this size.
            pack: Which each subgrid's contributions go through.
        """
        own = [i for i, each in enumerate(self.subgrids) if each.image_plane in holding.sub_bands]
        subgrids, stacks, size = [], [], 0
        for index in own[start:]:
            subgrids.append(self.subgrids[index])
            stack = cut_contributions(self.layout, subgrids[-1], self.images[index], facets)
            stacks.append(pack(facets, stack))
            if (size := size + stacks[-1].nbytes) >= message_bytes:
                break
        last = start + len(subgrids) == len(own)
        has_sums = last and holding.is_main and self.sums
        sums = [self.sums[facet] for facet in facets] if has_sums else []
        return ContributionMessage(self.tally, subgrids, stacks, sums, last)


def bytes_in(value: Any) -> int:
    """Return the size of an array, or of the arrays in nested tuples."""
    if isinstance(value, tuple):
        return sum(map(bytes_in, value))
    return 0 if value is None else int(value.nbytes)
