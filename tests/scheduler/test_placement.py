from dataclasses import replace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from skyfacet.planning import PlanOptions, WorkerResources, make_plan
from skyfacet.planning.memory import MIB, PROCESS_BYTES, facet_worker_bytes
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.placement import (
    MAX_RUNS,
    FacetMemoryDemand,
    admit_runs,
    assign_facets_to_workers,
    can_start_run,
    leader_worker_to_spare,
)
from skyfacet.simulate import Simulation


def worker(name: str, room: int) -> Worker:
    return Worker(name, name, PROCESS_BYTES + room)


def wanting(facets: int, held: dict[Worker, int] | None = None) -> FacetMemoryDemand:
    return FacetMemoryDemand(10, 5, range(facets), held or {})


A, B = worker("a", 45), worker("b", 45)


@given(st.lists(st.integers(0, 200), max_size=6), st.integers(1, 40), st.integers(0, 5))
def test_facets_are_placed_in_blocks_within_caps_whenever_they_fit(rooms, facets, taken) -> None:
    workers = [worker(str(index), room) for index, room in enumerate(rooms)]
    other = wanting(0, dict.fromkeys(workers[:1], taken))
    free = {each: each.memory - PROCESS_BYTES - other.bytes_on(each) for each in workers}
    homes = assign_facets_to_workers(wanting(facets), [other], workers)
    assert (homes is not None) == (sum(max(0, (n - 5) // 10) for n in free.values()) >= facets)
    if homes:
        assert [facet for block in homes.values() for facet in block] == list(range(facets))
        assert all(10 * len(block) + 5 <= free[each] for each, block in homes.items())


def test_lost_facets_go_to_the_emptiest_worker() -> None:
    assert assign_facets_to_workers(wanting(2), [], [A, B]) == {A: range(1), B: range(1, 2)}
    assert assign_facets_to_workers(wanting(2, {A: 2}), [], [A, B]) == {B: range(2)}


def test_one_worker_more_or_fewer_moves_only_the_facets_that_it_must() -> None:
    workers = [worker(f"w{number}", 45) for number in range(8)]

    def hosts(present: list[Worker], last: dict[int, Worker]) -> dict[int, Worker]:
        homes = assign_facets_to_workers(replace(wanting(8), last_homes=last), [], present)
        assert sorted(facet for own in homes.values() for facet in own) == list(range(8))
        assert {len(own) for own in homes.values()} == ({1} if len(present) == 8 else {1, 2})
        return {facet: host for host, own in homes.items() for facet in own}

    first = hosts(workers, {})
    fewer = hosts(workers[:3] + workers[4:], first)
    again = hosts([*workers[:3], worker("zz", 45), *workers[4:]], fewer)
    assert len(fewer.items() - first.items()) == len(again.items() - fewer.items()) == 1


def among_small_workers(memories: list[int], shunned: int = 0) -> list[int]:
    """Place 64 facets on these workers and on 100 of 1,000 MiB. Return the counts on these."""
    workers = [
        Worker(f"w{n}", f"n{n}", size * MIB) for n, size in enumerate(memories + [1000] * 100)
    ]
    demand = FacetMemoryDemand(100 * MIB, MIB, range(64), {}, workers[:shunned])
    homes = assign_facets_to_workers(demand, [], workers)
    return [len(homes.get(each, ())) for each in workers[: len(memories)]]


def test_facets_stay_off_small_machines_while_far_larger_ones_can_take_them() -> None:
    assert among_small_workers([12_000] * 16) == [4] * 16
    assert among_small_workers([12_000] * 16, shunned=8) == [0] * 8 + [8] * 8


def test_a_large_machine_takes_only_its_share_and_a_slightly_larger_one_no_more_than_others():
    assert among_small_workers([12_000, 4000, 3900]) == [12, 4, 1]


def test_a_shunned_worker_is_the_last_resort() -> None:
    assert assign_facets_to_workers(FacetMemoryDemand(10, 5, range(5), {}, {A}), [], [A, B]) == {
        A: range(1),
        B: range(1, 5),
    }


def test_nothing_overtakes_a_run_that_waits_for_memory() -> None:
    queue = {"first": wanting(4), "large": wanting(8), "small": wanting(1)}
    assert list(admit_runs(queue, [A, B]).homes) == ["first"]


def test_nothing_waits_behind_a_run_that_can_never_fit() -> None:
    assert list(admit_runs({"vast": wanting(9), "small": wanting(1)}, [A, B]).homes) == ["small"]


def test_only_so_many_runs_are_active() -> None:
    queue = {str(index): replace(wanting(1), owner=str(index)) for index in range(MAX_RUNS + 3)}
    assert len(admit_runs(queue, [worker("vast", 10**6)]).homes) == MAX_RUNS


def test_each_owner_leaves_places_for_the_next() -> None:
    runs = [(owner, index) for owner in "abcd" for index in range(MAX_RUNS)]
    queue = {f"{owner}{index}": replace(wanting(1), owner=owner) for owner, index in runs}
    assert "".join(run[0] for run in admit_runs(queue, [worker("vast", 10**6)]).homes) == "aaaabbcd"


def test_runs_that_hold_each_others_memory_do_not_wait_for_ever() -> None:
    queue = {"old": wanting(3, {A: 3}), "new": wanting(3, {B: 3})}
    assert admit_runs(queue, [A, B]).suspend is None
    assert admit_runs(queue, [A, B], overdue=queue).suspend == "new"


def test_a_run_that_no_longer_fits_keeps_its_facets_until_another_waits() -> None:
    stranded = {"stranded": wanting(4, {A: 4})}
    assert admit_runs(stranded, [A], overdue=stranded).suspend is None
    assert admit_runs(stranded | {"next": wanting(1)}, [A], overdue=stranded).suspend == "stranded"


def test_a_run_that_has_lost_a_worker_is_not_kept_behind_one_that_waits_for_it() -> None:
    queue = {"early": wanting(8), "hurt": wanting(2, {A: 2})}
    assert admit_runs(queue, [A, B]).homes == {"hurt": {B: range(2)}}


def test_an_overdue_run_with_none_behind_it_gives_up_its_outboxes() -> None:
    queue = {"whole": wanting(0, {A: 2}), "hurt": wanting(2, {A: 1})}
    assert admit_runs(queue, [A]).suspend is None
    assert admit_runs(queue, [A], overdue=["hurt"]).suspend == "hurt"


@given(
    st.lists(st.tuples(st.integers(1, 6), st.integers(0, 3), st.booleans()), max_size=11),
    st.integers(1, 2),
)
def test_every_run_that_fits_alone_ends(runs, survivors) -> None:
    """Runs end only while no active run lacks facets, as such a run can fill every outbox."""
    workers, sizes, queue, active = [A, B][:survivors], {}, {}, set()
    for index, (facets, kept, alone) in enumerate(runs):
        name, sizes[str(index)] = str(index), facets
        held = {A: min(kept, facets)}
        room = A.memory - PROCESS_BYTES - sum(each.bytes_on(A) for each in queue.values())
        if not kept or wanting(0, held).bytes_on(A) > room:
            held = {}
        queue[name] = replace(wanting(facets - held.get(A, 0), held), alone=alone)
        if kept:
            active.add(name)
    for _ in range(100):
        admission = admit_runs(queue, workers, {name for name in active if queue[name].homeless})
        for name, homes in admission.homes.items():
            queue[name] = queue[name].housed(homes)
            active.add(name)
        if name := admission.suspend:
            queue[name] = replace(queue[name], homeless=range(sizes[name]), held={})
            active.remove(name)
        elif active and not any(queue[name].homeless for name in active):
            del queue[active.pop()]
    assert not any(assign_facets_to_workers(wanting(sizes[name]), (), workers) for name in queue)


def placed_alone(demand: FacetMemoryDemand, nodes: int, cap: int) -> tuple[int, bool]:
    """Return the bytes of the busiest worker, and whether the leader was given facets."""
    workers = [Worker(str(index), str(index), cap) for index in range(nodes)]
    homes = assign_facets_to_workers(
        replace(demand, shunned=leader_worker_to_spare(demand, workers, "0")), [], workers
    )
    assert homes
    return PROCESS_BYTES + max(map(demand.housed(homes).bytes_on, workers)), workers[0] in homes


@given(st.integers(1, 70), st.integers(1, 100), st.integers(0, 100))
def test_the_plan_counts_the_facets_that_sparing_the_leader_gives_to_others(nodes, facets, spare):
    cap = PROCESS_BYTES + (1 + -(-facets // nodes) * 10 + spare) * MIB
    busiest, _ = placed_alone(FacetMemoryDemand(10 * MIB, MIB, range(facets), {}), nodes, cap)
    assert busiest == facet_worker_bytes(facets, WorkerResources(1, nodes, cap, cap), 10 * MIB, MIB)


@pytest.mark.parametrize(
    ("nodes", "each", "leads"), [(63, 2, False), (64, 1, True), (65, 1, False)]
)
def test_sparing_the_leader_does_not_double_one_hosts_work(nodes, each, leads):
    demand = FacetMemoryDemand(MIB, 0, range(64), {})
    assert placed_alone(demand, nodes, 9500 * MIB) == (PROCESS_BYTES + each * MIB, leads)


@pytest.mark.parametrize(("size", "leader_has_facets"), [(65536, True), (8192, False)])
def test_64_facets_on_32_nodes_stay_within_their_plan(size, leader_has_facets):
    simulation = Simulation("karoo", 7, antennas=64, dumps=2, hours=0.001, channels=64, size=size)
    resources = WorkerResources(128, 32, 64_000 * MIB, 9500 * MIB)
    plan = make_plan(simulation.image, simulation.footprints(), resources, PlanOptions(facets=64))
    demand = FacetMemoryDemand(plan.facet_bytes, plan.overhead_bytes, range(64), {})
    assert placed_alone(demand, 32, 9500 * MIB) == (plan.facet_worker_bytes, leader_has_facets)


@pytest.mark.parametrize("small", [False, True])
def test_a_suspect_waits_to_be_alone_as_any_run_waits_for_memory(small) -> None:
    suspect, quick = replace(wanting(1), alone=True, small=small), replace(wanting(1), small=True)
    queue = {"active": wanting(0, {A: 1}), "suspect": suspect, "large": wanting(1), "quick": quick}
    admission = admit_runs(queue, [A, B])
    assert (list(admission.homes), admission.blocked) == ([] if small else ["quick"], ["suspect"])
    assert not can_start_run(suspect, [queue["active"]], [A, B])  # so that one makes way in time
    assert can_start_run(suspect, [], [A, B])


def test_nothing_overtakes_a_suspect_that_waits_only_for_small_runs_or_is_on_trial() -> None:
    suspect, quick = replace(wanting(1), alone=True), replace(wanting(1), small=True)
    waiting = {"active": quick.housed({A: [0]}), "suspect": suspect, "quick": quick}
    assert not admit_runs(waiting, [A, B]).homes
    assert list(admit_runs({"suspect": suspect, "quick": quick}, [A, B]).homes) == ["suspect"]
