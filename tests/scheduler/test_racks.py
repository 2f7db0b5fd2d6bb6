"""Facets, copies of the model and the nodes that watch each other are spread over racks."""

import random
from collections import Counter
from dataclasses import replace

import pytest

from skyfacet.planning.shards import Shards
from skyfacet.scheduler.attention import CLOSE_NODES, Attention
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.placement import FacetMemoryDemand, assign_facets_to_workers
from skyfacet.scheduler.residual import ResidualSchedule
from tests.scheduler.test_schedules import plan
from tests.support.plans import GIB


def in_racks(nodes: int, shuffled: bool = False) -> set[Worker]:
    racks = [f"rack{number // 40}" for number in range(nodes)]
    if shuffled:
        random.Random(0).shuffle(racks)
    return {Worker(f"w{n:03}", f"n{n:03}", 16 * GIB, rack) for n, rack in enumerate(racks)}


def test_whole_facets_are_shared_evenly_among_the_racks() -> None:
    homes = assign_facets_to_workers(FacetMemoryDemand(GIB, 0, range(64), {}), (), in_racks(480))
    assert set(Counter(host.rack for host in homes).values()) == {5, 6}


@pytest.mark.parametrize("shuffled", [False, True])
def test_no_rack_has_both_copies_of_a_term_even_after_losses(shuffled: bool) -> None:
    shards, workers = Shards(64, sub_bands=6, terms=3, copies=2), in_racks(500, shuffled)
    own = replace(plan(2), facet_bytes=5 * GIB, overhead_bytes=2 * GIB)
    schedule = ResidualSchedule(own, (), 300.0, 0.0, shards)
    rack = {each for each in workers if each.rack == "rack3"}
    for lost in [set(), *({each} for each in sorted(workers - rack)[::50]), rack]:
        workers -= lost
        for worker in lost:
            schedule.worker_lost(worker, 0.0)
        demand = replace(schedule.demand(0.0), by_plane=not lost)
        schedule.place(assign_facets_to_workers(demand, (), workers))
        for term in shards.serving_unit(0):
            first, second = (schedule.facets.current[e].host.rack for e in shards.copies_of(term))
            assert first != second


def test_each_node_of_a_large_cluster_is_watched_from_another_rack() -> None:
    attention, workers = Attention(), in_racks(500)
    attention.update(workers, workers)
    assert set(attention.neighbours.values()) == workers
    assert all(watcher.rack != watched.rack for watcher, watched in attention.neighbours.items())
    attention.update(in_racks(CLOSE_NODES), set())
    assert not attention.neighbours
