"""Choosing the copies of the model that a unit may read, while some of them are away."""

from collections.abc import Set
from functools import lru_cache

from skyfacet.planning.shards import Shards

COPIES_OFFERED = 2
"""A gridder is told of so many copies of each term, so that it can go on if one is lost."""


@lru_cache(maxsize=64)
def shards_to_read(shards: Shards, first_copy: int, away: frozenset[int]) -> frozenset[int]:
    """Return the shards to offer to a unit, or none if every copy of some term is `away`."""
    chosen = list[int]()
    for shard in shards.serving_unit(first_copy):
        serving = [each for each in shards.copies_of(shard) if each not in away]
        if not serving:
            return frozenset()
        chosen += serving[:COPIES_OFFERED]
    return frozenset(chosen)


def spare_copies(shards: Shards, homeless: Set[int], left_out: Set[int] = frozenset()) -> list[int]:
    """Return those of the `homeless` shards without which every term would still have a copy."""

    def is_needed(shard: int) -> bool:
        copies = set(shards.copies_of(shard)) - left_out
        return copies <= homeless and shard == min(copies)

    return [each for each in sorted(homeless) if each in shards.serving and not is_needed(each)]
