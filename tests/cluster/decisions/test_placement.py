from hypothesis import given
from hypothesis import strategies as st

from skyfacet.cluster.decisions.placement import MOST_RUNS, Demand, admit, place
from skyfacet.cluster.messages import Worker
from skyfacet.planning.memory import PROCESS_BYTES


def worker(name: str, room: int) -> Worker:
    return Worker(name, name, PROCESS_BYTES + room)


def wanting(facets: int, held: dict[Worker, int] | None = None) -> Demand:
    return Demand(10, 5, range(facets), held or {})


A, B = worker("a", 45), worker("b", 45)


@given(st.lists(st.integers(0, 200), max_size=6), st.integers(1, 40), st.integers(0, 5))
def test_facets_are_placed_in_blocks_within_caps_whenever_they_fit(rooms, facets, taken) -> None:
    workers = [worker(str(index), room) for index, room in enumerate(rooms)]
    other = wanting(0, dict.fromkeys(workers[:1], taken))
    free = {each: each.memory - PROCESS_BYTES - other.bytes_on(each) for each in workers}
    homes = place(wanting(facets), [other], workers)
    assert (homes is not None) == (sum(max(0, (n - 5) // 10) for n in free.values()) >= facets)
    if homes:
        assert [facet for block in homes.values() for facet in block] == list(range(facets))
        assert all(10 * len(block) + 5 <= free[each] for each, block in homes.items())


def test_lost_facets_go_to_the_emptiest_worker() -> None:
    assert place(wanting(2), [], [A, B]) == {A: range(1), B: range(1, 2)}
    assert place(wanting(2, {A: 2}), [], [A, B]) == {B: range(2)}


def test_a_shunned_worker_is_the_last_resort() -> None:
    assert place(Demand(10, 5, range(5), {}, {A}), [], [A, B]) == {A: range(1), B: range(1, 5)}


def test_nothing_overtakes_a_run_that_waits_for_memory() -> None:
    queue = {"first": wanting(4), "large": wanting(8), "small": wanting(1)}
    assert list(admit(queue, [A, B]).homes) == ["first"]


def test_nothing_waits_behind_a_run_that_can_never_fit() -> None:
    assert list(admit({"vast": wanting(9), "small": wanting(1)}, [A, B]).homes) == ["small"]


def test_only_so_many_runs_are_active() -> None:
    queue = {str(index): wanting(1) for index in range(MOST_RUNS + 3)}
    assert len(admit(queue, [worker("vast", 10**6)]).homes) == MOST_RUNS


def test_runs_that_hold_each_others_memory_do_not_wait_for_ever() -> None:
    queue = {"old": wanting(3, {A: 3}), "new": wanting(3, {B: 3})}
    assert admit(queue, [A, B]).suspend is None
    assert admit(queue, [A, B], overdue=queue).suspend == "new"


def test_a_run_that_no_longer_fits_keeps_its_facets_until_another_waits() -> None:
    stranded = {"stranded": wanting(4, {A: 4})}
    assert admit(stranded, [A], overdue=stranded).suspend is None
    assert admit(stranded | {"next": wanting(1)}, [A], overdue=stranded).suspend == "stranded"
