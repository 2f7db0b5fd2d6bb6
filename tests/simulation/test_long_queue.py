"""A long queue is served in its order, although only its front has the coordinator's attention."""

import time
from dataclasses import replace

import pytest

from skyfacet.coordinator import queue_watch
from skyfacet.coordinator.run_queue import RunQueue
from skyfacet.coordinator.steps import StepRunner
from skyfacet.state import changes
from skyfacet.state.index import Index
from skyfacet.state.records import Drain, encode
from tests.simulation.scenarios import Desk, play


def a_long_queue_loses_its_leader(desk: Desk) -> None:
    queue_watch.SHORT_QUEUE, runs, lengths = 0, desk.judge.runs, list[int]()
    enqueue, needs = RunQueue.enqueue, StepRunner._memory_needs_of

    def counting(queue, *more, **keywords):
        enqueue(queue, *more, **keywords)
        lengths.append(sum(not id.startswith("vast") for id in queue.entries))

    def inflated(runner, run):
        demand, gridder_bytes = needs(runner, run)
        return replace(demand, facet_bytes=2**50) if "vast" in run.id else demand, gridder_bytes

    RunQueue.enqueue, StepRunner._memory_needs_of = counting, inflated
    drains = {f"drains/{name}": encode(Drain()) for name in desk.cluster.nodes}
    runs.catalog.commit({}, drains)
    time.sleep(5)
    vast = [desk.submit("invert", f"vast{number}") for number in range(3)]
    ids = [desk.submit("invert", f"run{number}") for number in range(14)]
    runs.amend(ids[0], paused=True)
    runs.amend(ids[-1], priority="high")
    time.sleep(5)
    assert runs.standing().waiting == (ids[-1], *vast, *ids[1:-1])
    assert [desk.status(id).waiting.code for id in (ids[0], ids[5])] == ["paused", "turn"]
    runs.catalog.commit({}, {}, list(drains))
    desk.completed(ids[3])
    desk.cluster.nodes[desk.leader].processes["coordinator"].kill()
    started = {id: desk.completed(id).started for id in ids[1:]}
    assert min(started, key=started.get) == ids[-1] and started[ids[1]] < started[ids[-2]]
    assert max(lengths) <= 2 * 4 + queue_watch.NEXT_RUNS  # four may just have ended
    assert {desk.status(id).waiting.code for id in vast} == {"nodes"}
    runs.amend(ids[0], paused=False)
    desk.completed(ids[0])
    desk.wait(lambda: not (runs.unswept() or changes.changed_records(runs.catalog)))
    assert Index(runs).view().total("ann")["complete"] == len(ids)


def test_runs_that_can_never_start_hold_up_none_behind_them():
    play(a_long_queue_loses_its_leader, 2)


def a_run_changes_with_no_mark(desk: Desk) -> None:
    del changes._KIND_OF["kept"], changes._KIND_OF["runs"]
    desk.completed(desk.submit("clean", "run"))


def test_a_change_that_is_not_marked_is_caught():
    with pytest.raises(AssertionError, match="The quotas count"):
        play(a_run_changes_with_no_mark, 1)
