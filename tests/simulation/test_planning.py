"""Workers plan vast runs and make spare plans, whatever is lost meanwhile."""

import time
from collections.abc import Callable

import pytest

from skyfacet.admission import planning
from skyfacet.admission.spares import SpareOrder
from skyfacet.coordinator.run_queue import RETRY_SECONDS
from skyfacet.errors import ConflictError, UnavailableError
from skyfacet.operations import Invert
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.workers.errands import MakePlans
from tests.simulation.episode import treat_as_vast
from tests.simulation.runtime.world import this_thread
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_errands import before_each

PLANNING_SECONDS = 60


def plan_slowly(desk: Desk, fault: str = "none") -> list[str]:
    """Have each plan take a minute, and the first meet a fault. Return who has begun one."""
    planners, world = list[str](), desk.cluster.world

    def begin(_: MakePlans) -> None:
        planners.append((worker := this_thread().process).name)
        coordinator = desk.cluster.nodes[desk.leader].processes["coordinator"]
        victim = {"worker": worker, "leader": coordinator}.get(fault)
        if victim and len(planners) == 1:
            world.after(PLANNING_SECONDS / 2, victim.kill)
        if fault == "error" and len(planners) == 1:
            raise OSError("Too many open files")
        time.sleep(PLANNING_SECONDS)

    before_each(MakePlans, begin)
    return planners


def count_calls(owner: object, name: str, change: Callable = lambda result, _: result) -> list[int]:
    real, calls = getattr(owner, name), list[int]()

    def call(*arguments: object) -> object:
        calls.append(1)
        return change(real(*arguments), len(calls))

    setattr(owner, name, call)
    return calls


def a_vast_run_meets(desk: Desk, fault: str) -> None:
    treat_as_vast()
    planners, made = plan_slowly(desk, fault), count_calls(planning, "make_plans")
    id = desk.submit("invert", "run")
    desk.wait(lambda: planners)
    status = desk.status(id)
    assert status.state == "queued" and status.live.waiting_for.startswith("its plan")
    assert desk.completed(id).chunks == len(desk._chunks)
    assert len(planners) == 1 + (fault != "none") and len(made) == 1
    assert all("FacetWorker" in name for name in planners)


@pytest.mark.parametrize("fault", ["none", "worker", "leader", "error"])
def test_a_run_is_planned_once_by_a_worker_whatever_is_lost(fault: str) -> None:
    play(a_vast_run_meets, 3, fault)


def a_read_fails_while_planning(desk: Desk) -> None:
    treat_as_vast()

    def fail_at_first(submission, count: int):
        if count == 1:
            raise UnavailableError("The catalog does not answer.")
        return submission

    tries = count_calls(planning, "build_submission", fail_at_first)
    id = desk.submit("invert", "run")
    desk.wait(lambda: tries)
    time.sleep(RETRY_SECONDS / 2)
    assert len(tries) == 2 and desk.completed(id)


def test_a_read_that_fails_does_not_make_planning_rest() -> None:
    play(a_read_fails_while_planning, 3)


def one_node_cannot_plan(desk: Desk) -> None:
    treat_as_vast()
    tries = list[str]()

    def begin(_: MakePlans) -> None:
        tries.append(this_thread().process.machine.name)
        if tries[-1] == tries[0]:
            raise OSError("No space left on device")
        if len(tries) == 2:
            raise UnavailableError("The catalog does not answer.")

    before_each(MakePlans, begin)
    id = desk.submit("invert", "run")
    desk.wait(lambda: tries)
    time.sleep(RETRY_SECONDS / 2)
    assert tries[1:] == [tries[1]] * 2 and desk.completed(id)


def test_a_node_that_cannot_plan_is_passed_over_at_once() -> None:
    play(one_node_cannot_plan, 2)


def a_run_is_deleted_with_its_inputs(desk: Desk) -> None:
    treat_as_vast()
    planners, made = plan_slowly(desk), count_calls(planning, "make_plans")
    id, observation = desk.submit("predict", "run"), desk.judge.runs.get("run").observation.id
    desk.wait(lambda: planners)

    def delete_inputs() -> None:
        desk._ask(lambda api: api.deletion.delete_model("model", CLUSTER))
        desk._ask(lambda api: api.deletion.delete_observation("obs", observation, CLUSTER))

    with pytest.raises(ConflictError):
        delete_inputs()
    desk._ask(lambda api: api.runs.cancel(id))
    desk._ask(lambda api: api.deletion.delete_run(id, CLUSTER))
    delete_inputs()
    time.sleep(3 * PLANNING_SECONDS)
    assert not made and not list(desk.cluster.store.contents.keys("runs/"))


def test_a_cancelled_run_is_planned_no_further_and_its_inputs_can_then_be_deleted() -> None:
    play(a_run_is_deleted_with_its_inputs, 2)


def miss_the_accuracy_once() -> list[int]:
    """Return a list that has an entry for each pass of an invert that has come to its end."""

    def missing(result, count: int):
        return result._replace(statistics=result.statistics | {"accuracy": 1e-4 * (count == 1)})

    return count_calls(Invert, "conclude", missing)


def an_image_misses(desk: Desk, fault: str) -> None:
    planners, passes = plan_slowly(desk, fault), miss_the_accuracy_once()
    if fault == "no room":
        SpareOrder.fulfil = lambda *_: None
    id = desk.submit("invert", "run")
    desk.wait(lambda: planners)
    assert not desk.status(id).products and desk.status(id).progress < 1
    if fault == "pause":
        desk._ask(lambda api: api.runs.amend(id, paused=True))
        time.sleep(3 * PLANNING_SECONDS)
        assert desk.judge.runs.get(id).held
        desk._ask(lambda api: api.runs.amend(id, paused=False))
    status = desk.completed(id)
    names = ["image"] if fault == "no room" else ["coarse-image", "image"]
    assert [step.name for step in status.steps] == names and len(passes) == len(names)
    assert bool(status.warnings) == (fault == "no room")
    assert desk.judge.runs.verify(desk.judge.runs.get(id)) == []


@pytest.mark.parametrize("fault", ["worker", "leader", "pause", "no room"])
def test_a_pass_that_waits_for_a_spare_plan_is_not_done_again(fault: str) -> None:
    play(an_image_misses, 3, fault)
