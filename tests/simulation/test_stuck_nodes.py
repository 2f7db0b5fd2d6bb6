"""A node that answers every ping, but cannot work or lead, stops no run. Times are virtual."""

import time
from functools import wraps
from typing import Any

import pytest

from skyfacet.coordinator.passes import base
from skyfacet.errors import UnavailableError
from skyfacet.service.app import list_nodes
from skyfacet.state.cluster.identity import identity_key
from skyfacet.workers.actor import WorkerActor
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder
from tests.simulation.cluster import STORE_IDENTITY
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


def a_unit_reads_slowly(desk: Desk) -> None:
    def read_for_long(self: Gridder, *arguments: Any) -> Any:
        for _ in range(90):
            time.sleep(10)
            self._store.get(identity_key(STORE_IDENTITY))
        return grid(self, *arguments)

    def grid_first_slowly(self: Gridder, *arguments: Any) -> Any:
        return (grid if arguments[-1] else read_for_long)(self, *arguments)

    grid, Gridder.grid = Gridder.grid, wraps(Gridder.grid)(grid_first_slowly)
    id, workers = desk.submit("invert", "run", facets=4), desk.cluster.processes()
    time.sleep(850)
    assert all(each.alive for each in workers if "/" in each.name)
    desk.completed(id)


def test_a_unit_has_no_deadline_while_its_reads_go_on() -> None:
    play(a_unit_reads_slowly, 1)


def a_save_is_crowded_out(desk: Desk) -> None:
    def save(*_: object) -> None:
        events.append("save")
        if events.count("save") == 1:
            raise UnavailableError("The store did not answer in time.")
        time.sleep(100)
        events.append("saved")

    def grid(*_: object) -> None:
        events.append("grid")
        time.sleep(5 * events.count("grid"))

    events: list[str] = []
    before(Gridder, "grid", grid)
    before(FacetWorker, "save", save)
    desk.completed(desk.submit("invert", "run", facets=1, checkpoint_seconds=1))
    assert events[events.index("save") :][:4] == ["save", "save", "saved", "grid"], events


def test_the_stream_gives_way_to_a_checkpoint_that_has_timed_out() -> None:
    play(a_save_is_crowded_out, 2)


def the_store_bears_few_units(desk: Desk) -> None:
    """A unit times out if over four have begun about the same time."""

    @wraps(grid := Gridder.grid)
    def grid_unless_crowded(*arguments: Any) -> Any:
        begun.append(world.now)
        time.sleep(20)
        if sum(when > world.now - 39 for when in begun) > 4:
            raise UnavailableError("The store did not answer in time.")
        return grid(*arguments)

    world, begun, Gridder.grid = desk.cluster.world, list[float](), grid_unless_crowded
    desk._check_image(desk.completed(desk.submit("invert", "run", facets=4)), "invert")


def test_a_store_that_times_out_under_load_is_given_less_until_the_run_ends() -> None:
    play(the_store_bears_few_units, 4)


def every_link_is_slow(desk: Desk) -> None:
    def count(_: object, size: int, __: float) -> None:
        probes.append(size)

    probes: list[int] = []
    before(Gridder, "grid", lambda *_: time.sleep(20))
    before(WorkerActor, "time_exchanges", count)
    for node in desk.cluster.nodes.values():
        desk.cluster.network.slow(node.machine, 0.15, 1e9)
    workers, began = [e for e in desk.cluster.processes() if "/" in e.name], desk.cluster.world.now
    status = desk.completed(desk.submit("invert", "run", facets=4))
    assert all(each.alive for each in workers) and not status.statistics["facets_moved"]
    assert len(probes) < 0.4 * len(desk.cluster.nodes) * (desk.cluster.world.now - began)


def test_links_that_are_all_slow_are_seldom_timed_and_cost_no_worker() -> None:
    play(every_link_is_slow, 4)


def a_save_is_slow(desk: Desk) -> None:
    @wraps(finish := FacetWorker.finish)
    def finish_slowly(self: FacetWorker, *arguments: Any) -> Any:
        for _ in range(10):
            time.sleep(10)
            self._store.get(identity_key(STORE_IDENTITY))
        return finish(self, *arguments)

    base.PATIENCE, FacetWorker.finish = base.PATIENCE / 20, finish_slowly
    workers = [each for each in desk.cluster.processes() if "/" in each.name]
    desk.submit("invert", "run", facets=1)
    time.sleep(90)
    assert all(each.alive for each in workers)


@pytest.mark.xfail(strict=True, reason="journal/bugs/slow-links-everywhere-stop-a-run.md")
def test_a_facet_has_no_deadline_while_its_requests_are_answered() -> None:
    play(a_save_is_slow, 1)
