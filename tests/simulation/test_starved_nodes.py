"""A node whose cores are starved holds no run back, and spoils no answer. Times are virtual."""

import time
from functools import wraps
from typing import Any

import pytest

from skyfacet.operations import MinorCycle
from skyfacet.scheduler.messages import FacetIncarnation
from skyfacet.scheduler.speeds import FIRST_HOLD
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_second_opinions import here
from tests.simulation.test_sick_nodes import before

FOR_EVER = 300.0


def starve(nodes: set[str]) -> list[str]:
    """Slow down whichever nodes are in this set. The list gains each node that loads a facet."""

    @wraps(probe := FacetWorker.time_test_calculation)
    def timed(self: FacetWorker) -> float:
        return probe(self) * (12 if here() in nodes else 1)

    def crawl(*_: Any) -> None:
        time.sleep(FOR_EVER * (here() in nodes))

    def note_host(_: object, __: FacetIncarnation, ___: object) -> None:
        hosts.append(here())

    FacetWorker.time_test_calculation, hosts = timed, list[str]()
    for method in "save", "finish":
        before(FacetWorker, method, crawl)
    for method in "restore", "load":
        before(FacetWorker, method, note_host)
    for method in "grid", "predict":
        before(Gridder, method, crawl)
        before(Gridder, method, lambda *_: time.sleep(30))
    return hosts


def a_host_is_starved_in_a_pass(desk: Desk, kind: str) -> None:
    hosts, began = starve(starved := set[str]()), desk.cluster.world.now
    id = desk.submit(kind, "run", facets=4, checkpoint_seconds=1000)
    desk.wait(lambda: hosts)
    time.sleep(10)
    starved.add(next(each for each in hosts if each != desk.leader))
    status = desk.completed(id)
    assert status.statistics["facets_moved"] == 1 and desk.cluster.world.now < began + FOR_EVER
    if kind != "predict":
        desk._check_image(status, kind)
        return
    seen: dict[int, Any] = {}
    for index in range(len(desk._chunks)):
        desk._read_predicted(id, index, seen)
    assert len(seen) == len(desk._chunks)


@pytest.mark.parametrize("kind", ["invert", "residual", "predict"])
def test_a_pass_leaves_a_starved_host_though_every_node_has_a_facet(kind: str) -> None:
    play(a_host_is_starved_in_a_pass, 4, kind)


def a_host_is_starved_in_a_round(desk: Desk) -> None:
    def clean_slowly(*_: object) -> None:
        if not starved and here() != desk.leader:
            starved.add(here())
        time.sleep(FOR_EVER * (here() in starved))

    starve(starved := set[str]())
    before(MinorCycle, "finish", clean_slowly)
    id = desk.submit("clean", "run", facets=4)
    desk.wait(lambda: starved)
    done = desk.judge.latest[id].steps_done
    desk.wait(lambda: desk.judge.latest[id].steps_done > done, FOR_EVER / 10)
    desk._check_image(desk.completed(id), "clean")


def test_a_round_of_minor_cycles_leaves_a_starved_host() -> None:
    play(a_host_is_starved_in_a_round, 4)


def a_node_is_starved_for_a_while(desk: Desk) -> None:
    hosts = starve(starved := {sick := desk.followers[0]})
    time.sleep(10)
    desk._check_image(desk.completed(desk.submit("briggs", "first", facets=4)), "briggs")
    assert sick not in hosts
    starved.clear()
    time.sleep(FIRST_HOLD + 5)
    desk.completed(desk.submit("invert", "second", facets=4))
    assert sick in hosts


def test_a_slow_node_gets_no_facet_in_later_steps_until_it_has_recovered() -> None:
    play(a_node_is_starved_for_a_while, 4)
