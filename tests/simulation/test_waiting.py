"""A leader that cannot lead gives way, and no run waits for what will never come."""

import threading
import time
from dataclasses import replace
from unittest.mock import Mock

import pytest

from skyfacet import runtime
from skyfacet.node import engine, supervisor
from skyfacet.node.dismissals import STUCK_SECONDS
from skyfacet.node.membership import NodeProcessStatus
from skyfacet.runtime import PendingCalls
from skyfacet.state.records import Drain, encode
from skyfacet.state.runs import Runs
from skyfacet.store.memory import MemoryStore
from skyfacet.workers.facet_worker import FacetWorker
from tests.simulation.runtime.world import this_thread
from tests.simulation.scenarios import Desk, play

GIB = 2**30


def a_leader_cannot_start(desk: Desk, broken: str, how: str) -> None:
    cluster, sick = desk.cluster, desk.leader
    launch = cluster._launch

    def failing(name, spec):
        is_broken = name == broken and this_thread().process.machine.name == sick
        if is_broken and how == "raises":
            raise OSError("Read-only file system")
        process, check = launch(name, spec)
        if is_broken:
            process.kill()
        return process, check

    cluster._launch = failing
    cluster.nodes[sick].processes[broken].kill()
    desk.completed(desk.submit("invert", "run"))
    assert desk.leader != sick


@pytest.mark.parametrize(("broken", "how"), [("coordinator", "raises"), ("raylet", "dies")])
def test_a_leader_that_has_no_coordinator_gives_way(broken, how):
    play(a_leader_cannot_start, 3, broken, how)


def every_start_is_slow(desk: Desk) -> None:
    coordinate = desk.cluster._coordinate
    desk.cluster._coordinate = lambda *each: time.sleep(58) or coordinate(*each)
    desk.cluster.nodes[desk.leader].processes["coordinator"].kill()
    id = desk.submit("invert", "run")
    desk.wait(lambda: desk.judge.latest[id].finished, 600)


def test_a_leader_that_is_only_slow_to_start_keeps_its_place():
    play(every_start_is_slow, 3)


def a_node_comes_back_with_no_cores(desk: Desk) -> None:
    node = desk.cluster.nodes[desk.leader]
    node.settings = replace(node.settings, cores=0)
    node.supervisor.kill()  # and it is started again
    time.sleep(40)
    raylet = node.processes["raylet"]
    time.sleep(2 * STUCK_SECONDS)
    assert raylet.alive


def test_a_node_with_no_cores_awaits_no_workers_of_its_earlier_life():
    play(a_node_comes_back_with_no_cores, [{}, {"may_lead": False}])


def the_only_large_gridder_is_drained(desk: Desk) -> None:
    runs, large = desk.judge.runs, desk.followers[0]
    plan = Runs.plan
    Runs.plan = lambda self, run: replace(plan(self, run), gridder_bytes=3 * GIB)
    Runs.plan_header = Runs.plan
    runs.amend(desk.submit("invert", "run"), paused=True)
    time.sleep(10)
    runs.catalog.commit({}, {f"drains/{large}": encode(Drain())})
    time.sleep(10)
    runs.amend("run", paused=False)
    time.sleep(30)
    live = desk.status("run").live
    assert not live.placement and "--gridder-memory" in live.waiting_for


def test_a_run_that_no_gridder_can_take_holds_no_memory():
    large = {"may_lead": False, "gridder_memory": 4 * GIB}
    play(the_only_large_gridder_is_drained, [{"gridder_memory": 2 * GIB}, large])


def test_a_node_makes_its_folder_of_logs_again(tmp_path, monkeypatch):
    monkeypatch.setenv("SKYFACET_TOKEN", "a" * 32)
    folders = engine.RayFolders(tmp_path, tmp_path, tmp_path / "logs")
    folders.prepare()
    (tmp_path / "logs" / "ray").rmdir()
    stopping = threading.Event()
    tended = Mock(tend=lambda _: stopping.set() or NodeProcessStatus())
    member = Mock(term=None, store_went_back=False)
    supervisor._supervise(tended, member, folders, stopping)
    assert (folders.session / "logs").is_dir()


def test_a_new_coordinator_may_adopt_a_worker_that_its_peers_had_given_up(monkeypatch):
    calls = PendingCalls()
    monkeypatch.setattr(runtime, "current", lambda: calls)
    worker = FacetWorker(MemoryStore(), GIB)
    worker.give_up_on(["adopted"])
    worker.introduce(2, ["lost"])
    assert [calls.begin(name).done() for name in ("adopted", "lost")] == [False, True]
