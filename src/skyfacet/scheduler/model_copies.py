"""Choosing the copies of the model that a unit may read, while some of them are away."""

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
