"""The workers check a predict's results and read checkpoints back, and the leader need not."""

import time
from collections.abc import Callable

import pytest

from skyfacet.coordinator import patrol
from skyfacet.coordinator.passes import map as map_pass
from skyfacet.workers.errands import FindLosses, ReadBack
from skyfacet.workers.gridder import Gridder
from tests.simulation.runtime.world import this_thread
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_lost_results import ended, lose_after_the_last_receipts
from tests.simulation.test_sick_nodes import before


def before_each(kind: type, watch: Callable[..., object]) -> None:
    """Show every errand of a kind to `watch`, on the worker that is about to do it."""
    real = kind.__call__
    kind.__call__ = lambda errand, *means: (watch(errand), real(errand, *means))[1]


def check_as_if_large() -> list[tuple[str, int]]:
    """Make an errand of each unit. The list is given the node and the unit of each one."""
    map_pass.UNITS_CHECKED_AT_ONCE = map_pass.UNITS_IN_AN_ERRAND = 1
    seen = list[tuple[str, int]]()

    def note(errand: FindLosses) -> None:
        seen.extend((this_thread().process.machine.name, unit) for unit in errand.receipts)

    before_each(FindLosses, note)
    return seen


def a_predict_ends(desk: Desk, fault: str) -> None:
    seen, asked_by_leader, faults = check_as_if_large(), [], [fault]
    before(map_pass.ReceiptPass, "_lost_object", lambda *_: asked_by_leader.append(1))

    def fail_once(*_: object) -> None:
        match faults and faults.pop():
            case "worker":
                desk.cluster.world.after(0, this_thread().process.kill)
            case "leader":
                coordinator = desk.cluster.nodes[desk.leader].processes["coordinator"]
                desk.cluster.world.after(0, coordinator.kill)
            case "error":
                raise MemoryError
        time.sleep(1)

    before_each(FindLosses, fail_once)
    desk.completed(id := desk.submit("predict", "run"))
    units = desk.judge.runs.plan(desk.judge.runs.get(id)).unit_count
    assert len(asked_by_leader) == (fault == "error")
    assert len({unit for _, unit in seen}) == units - len(asked_by_leader)
    assert len({node for node, _ in seen}) == 3


@pytest.mark.parametrize("fault", ["none", "worker", "leader", "error"])
def test_every_result_of_a_predict_is_asked_for_by_the_workers(fault: str) -> None:
    play(a_predict_ends, 3, fault)


def a_large_predict_loses(desk: Desk, part: str) -> None:
    seen, lost = check_as_if_large(), lose_after_the_last_receipts(desk, part)
    status = ended(desk, desk.submit("predict", "run"))
    assert seen and status.state == "failed" and lost[0] in status.error


@pytest.mark.parametrize("part", ["/indices/", "/predicted/"])
def test_a_loss_that_a_worker_finds_fails_the_predict(part: str) -> None:
    play(a_large_predict_loses, 2, part)


def the_workers_miss_results(desk: Desk) -> None:
    check_as_if_large()
    FindLosses.__call__ = lambda errand, *_: list(errand.receipts)
    desk.completed(desk.submit("predict", "run"))


def test_no_result_is_called_lost_on_a_workers_word() -> None:
    play(the_workers_miss_results, 2)


def a_run_is_paused(desk: Desk) -> None:
    before(Gridder, "grid", lambda *_: time.sleep(3))
    by_workers, by_leader = set(), []
    before_each(ReadBack, lambda errand: by_workers.add(errand.ref))
    patrol.is_damaged = lambda _, ref: by_leader.append(ref)
    id = desk.submit("invert", "run", facets=4, checkpoint_seconds=1)
    desk.wait(lambda: desk.status(id).progress)
    desk._ask(lambda api: api.runs.amend(id, paused=True))
    time.sleep(4 * patrol.ROUND_SECONDS)
    saved = desk.judge.runs.get(id).checkpoints.values()
    assert {copy for each in saved for copy in each.copies} == by_workers != set()
    assert not by_leader


def test_the_leader_reads_no_sound_checkpoint_back() -> None:
    play(a_run_is_paused, 3)
