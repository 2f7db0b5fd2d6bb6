"""Facets, copies of the model and the nodes that watch each other are spread over racks."""

import random
from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from skyfacet.planning.shards import Shards
from skyfacet.scheduler.attention import CLOSE_NODES, Attention
from skyfacet.scheduler.failures.table import FailureTable
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.placement import FacetMemoryDemand, admit_runs, assign_facets_to_workers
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


def test_a_pass_does_without_the_copies_for_which_lost_racks_leave_no_room() -> None:
    shards, workers = Shards(64, sub_bands=6, terms=3, copies=2), in_racks(440)
    own = replace(plan(2), facet_bytes=5 * GIB, overhead_bytes=2 * GIB)
    schedule = ResidualSchedule(own, (), 300.0, 0.0, shards)
    for rack in ("none", "rack3"):
        for worker in [each for each in workers if each.rack == rack]:
            workers.remove(worker)
            schedule.worker_lost(worker, 0.0)
        demand = replace(schedule.demand(0.0), by_plane=True)
        schedule.place(admit_runs({"run": demand}, workers).homes["run"])
        for shard in list(schedule.facets.away):
            schedule.on_facet_loaded(schedule.facets.current[shard], np.zeros(2, bool))
    assert len(schedule.facets.left_out) == shards.count - 2 * len(workers) == 32
    read = {each.facet for own in schedule.model_hosts(0).values() for each in own}
    assert all(read.intersection(shards.copies_of(term)) for term in shards.serving)
    assert not schedule.lacks_model


@pytest.mark.parametrize("are_silent_together", [True, False])
def test_a_rack_whose_nodes_are_given_up_in_turn_quarantines_no_run(are_silent_together) -> None:
    table, quarantined = FailureTable(), []
    for now in (3.0, 6.0, 9.0, 12.0):
        heard = 0.0 if are_silent_together else now - 1
        quarantined += table.report_crash(f"node{now}", now, {"run": (0.5, now)}, heard)
    assert bool(quarantined) != are_silent_together


def test_a_small_run_keeps_off_the_hosts_of_a_large_ones_model() -> None:
    shards, workers = Shards(64, sub_bands=6, terms=3, copies=2), in_racks(500)
    large = FacetMemoryDemand(5 * GIB, 2 * GIB, range(shards.count), {}, by_plane=True)
    homes = assign_facets_to_workers(large, (), workers)
    small = FacetMemoryDemand(GIB // 8, 0, range(16), {})
    for worker in assign_facets_to_workers(small, [large.housed(homes)], workers):
        assert not any(each in shards.serving for each in homes[worker])
