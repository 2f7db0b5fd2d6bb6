"""Spreading work over racks, since a whole rack may be lost at once."""

from collections import defaultdict
from collections.abc import Mapping
from functools import lru_cache
from itertools import count

from skyfacet.planning.shards import Shards
from skyfacet.scheduler.messages import Worker

_TRIES = 16  # exchanges for each term. In one rack none helps, and trying all would take seconds.


@lru_cache(maxsize=8)
def places_across_racks(workers: frozenset[Worker]) -> Mapping[Worker, int]:
    """Number the workers in an order that takes one from each rack in turn."""
    turns = defaultdict[str, "count[int]"](count)
    in_turn = sorted((next(turns[worker.rack]), worker) for worker in sorted(workers))
    return {worker: place for place, (_, worker) in enumerate(in_turn)}


def separate_copies(shards: Shards, new: dict[int, Worker], old: Mapping[int, Worker]) -> None:
    """Let terms of the model exchange their `new` hosts, so that fewer copies share a rack.

    A node with no rack counts as one by itself. `old` has the hosts of the shards that stay.
    """

    def rivals(shard: int, host: Worker) -> int:
        others = (new.get(each) or old.get(each) for each in shards.copies_of(shard)[1:])
        return sum(
            (each.node == host.node) + (bool(host.rack) and each.rack == host.rack)
            for each in others
            if each
        )

    terms = [shard for shard in new if shard in shards.serving] if shards.copies > 1 else []
    for place, shard in enumerate(terms):
        for other in (terms[place + 1 :] + terms[:place])[:: 1 + len(terms) // _TRIES]:
            here, there = new[shard], new[other]
            if not (before := rivals(shard, here)):
                break
            before += rivals(other, there)
            new[shard], new[other] = there, here
            if rivals(shard, there) + rivals(other, here) >= before:
                new[shard], new[other] = here, there
