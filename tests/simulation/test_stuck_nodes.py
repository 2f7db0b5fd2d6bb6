"""A node that answers every ping, but cannot work or lead, stops no run. Times are virtual."""

import time

import pytest

from skyfacet.service.app import list_nodes
from skyfacet.workers.gridder import Gridder
from tests.simulation.runtime.world import this_thread
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_sick_nodes import before

HANGS = "has a disk that hangs"


def completes_soon(desk: Desk, id: str) -> None:
    desk.submit("invert", id, facets=4)
    desk.wait(lambda: desk.judge.latest[id].finished, 60)
    desk._check_image(desk.completed(id), "invert")


def a_disk_hangs(desk: Desk, leads: bool) -> None:
    sick = desk.leader if leads else desk.followers[0]
    desk.sickness.strike(sick, HANGS)
    completes_soon(desk, "run")
    assert desk.leader != sick
    [shown] = (each for each in desk._ask(list_nodes) if each.set_aside)
    assert shown.name == sick and "scratch folder" in shown.set_aside
    desk.sickness.heal(sick)
    desk.wait(lambda: not desk.set_aside, 30)
    desk.wait(lambda: sum(f"{sick}/" in each.name for each in desk.cluster.processes()) == 2, 30)
    completes_soon(desk, "later")


@pytest.mark.parametrize("leads", [False, True])
def test_a_run_goes_on_without_a_node_whose_disk_hangs(leads: bool) -> None:
    play(a_disk_hangs, 3, leads)


def every_disk_hangs(desk: Desk) -> None:
    leader, workers = desk.leader, [each for each in desk.cluster.processes() if "/" in each.name]
    for name in desk.cluster.nodes:
        desk.sickness.strike(name, HANGS)
    time.sleep(200)
    for name in desk.cluster.nodes:
        desk.sickness.heal(name)
    completes_soon(desk, "run")
    assert desk.leader == leader and all(each.alive for each in workers)


def test_no_worker_is_lost_while_every_disk_hangs() -> None:
    play(every_disk_hangs, 3)


def the_leader_reaches_no_router(desk: Desk) -> None:
    """Its head and its catalog are within reach, and so are the workers for all other callers."""
    first = desk.leader
    desk.cluster.runtime.loss_of = lambda _: (
        "request" if this_thread().process.machine.name == first else None
    )
    completes_soon(desk, "run")
    assert desk.leader != first


def test_a_leader_that_cannot_call_the_workers_gives_way() -> None:
    play(the_leader_reaches_no_router, [{"cores": 0}] * 2 + [{"may_lead": False}] * 2)


def units_hang(desk: Desk) -> None:
    def hang(*_: object) -> None:
        while is_hanging:
            time.sleep(1)

    is_hanging = True
    before(Gridder, "grid", hang)
    id = desk.submit("invert", "run", facets=4)
    time.sleep(50)
    assert desk.status(id).waiting is None
    time.sleep(30)
    waiting = desk.status(id).waiting
    assert waiting.code == "stalled" and waiting.reason.startswith("It waits for the gridders")
    is_hanging = False
    assert desk.completed(id).waiting is None


def test_a_run_that_stands_still_says_so() -> None:
    play(units_hang, 2)
