"""A sick node fails no run and is set aside. A faulty run fails, and gets no node set aside."""

import signal
import time
from collections.abc import Callable
from dataclasses import replace
from functools import wraps
from typing import Any

import pytest

from skyfacet.coordinator import loop
from skyfacet.coordinator.loop import Coordinator
from skyfacet.coordinator.passes import base
from skyfacet.coordinator.run_queue import RunQueue
from skyfacet.errors import SuspectObjectError
from skyfacet.planning.memory import PROCESS_BYTES
from skyfacet.scheduler.failures.nodes import NodeHealth
from skyfacet.service.app import list_nodes
from skyfacet.state.chunks.objects import StoredChunk
from skyfacet.state.cluster.drains import request_drain
from skyfacet.state.cluster.identity import IdentifiedStore
from skyfacet.state.runs import Runs
from skyfacet.system.killable import ChildDiedError, ChildKilledError
from skyfacet.workers.actor import WorkerActor
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder
from skyfacet.workers.resident import ResidentFacet
from tests.simulation import cluster as simulated
from tests.simulation.cluster import MIB
from tests.simulation.episode import require_no_stall
from tests.simulation.judge import ViolationError
from tests.simulation.runtime.world import this_thread
from tests.simulation.scenarios import Desk, play
from tests.simulation.sickness import die, writes_are_not_probed


def before(owner: type, name: str, action: Callable[..., object]) -> None:
    real = getattr(owner, name)

    @wraps(real)
    def call(self: Any, *arguments: Any) -> Any:
        action(*arguments)
        return real(self, *arguments)

    setattr(owner, name, call)


def leave_room_for(facets: int) -> None:
    """Make every plan's facets so large that a facet worker holds just so many."""
    plan, size = Runs.plan, (2000 * MIB - PROCESS_BYTES) // facets
    Runs.plan = lambda *each: replace(plan(*each), facet_bytes=size, overhead_bytes=0)
    Runs.plan_header = Runs.plan


def use_a_folder(desk: Desk, workers: str = "/Gridder/") -> None:
    """Replace these workers by ones whose store has no deadlines, as a folder has none."""
    cluster = desk.cluster
    cluster.runtime._open_store = lambda: IdentifiedStore(cluster.store, lambda: "simulated")
    kill_workers(desk, workers)
    time.sleep(10)


def kill_workers(desk: Desk, named: str) -> None:
    for process in desk.cluster.processes():
        if named in process.name:
            process.kill()


def hang_until(desk: Desk, ends: float) -> None:
    while desk.cluster.world.now < ends:
        this_thread().block(ends - desk.cluster.world.now)


def one_node_is_sick(desk: Desk, sickness: str, kind: str, leads: bool) -> None:
    sick = desk.leader if leads else desk.followers[0]
    desk.sickness.strike(sick, sickness)
    for number in range(5):
        desk.completed(desk.submit(kind, f"run-{number}", facets=4))
        if desk.set_aside:
            break
    assert desk.set_aside.keys() == {sick}
    assert {each.name for each in desk._ask(list_nodes) if each.set_aside} == {sick}
    desk.completed(desk.submit(kind, "later", facets=4))
    desk.sickness.heal(sick)
    desk.wait(lambda: not desk.set_aside)


@pytest.mark.parametrize(
    ("sickness", "kind", "nodes", "leads"),
    [
        ("misreads", "invert", 2, False),
        ("misreads", "predict", 3, False),
        ("misreads", "invert", 3, True),
        ("cannot write", "invert", 3, False),
        ("cannot write", "predict", 2, False),
        ("cannot write", "invert", 3, True),
        ("has a full temporary folder", "clean", 2, False),
        ("kills facet workers", "invert", 3, False),
        ("kills gridders", "invert", 2, False),
    ],
)
def test_a_sick_node_fails_no_run_and_is_set_aside(
    sickness: str, kind: str, nodes: int, leads: bool
) -> None:
    play(one_node_is_sick, nodes, sickness, kind, leads)


def two_nodes_are_sick(desk: Desk, other: str, place: int) -> None:
    """The second fails its probes too, whenever it is asked whether the store itself is well."""
    first, second = desk.leader, desk.followers[place]
    desk.sickness.strike(first, "cannot write")
    desk.sickness.strike(second, other)
    desk.completed(desk.submit("invert", "run", facets=4))
    assert desk.set_aside.keys() <= {first, second} and desk.leader != first


@pytest.mark.parametrize("other", ["misreads", "cannot write"])
@pytest.mark.parametrize("place", [0, 1])
def test_a_second_sick_node_does_not_shield_a_leader_that_cannot_write(other, place) -> None:
    play(two_nodes_are_sick, 5, other, place)


def writes_go_unprobed(desk: Desk) -> None:
    writes_are_not_probed()
    desk.sickness.strike(desk.followers[0], "cannot write")
    id, world = desk.submit("invert", "run", facets=4), desk.cluster.world
    began = world.now
    with pytest.raises(ViolationError, match="never end"):
        while not desk.judge.latest[id].finished:
            require_no_stall(desk.judge, world.now - began)
            time.sleep(1)
    assert desk.status(id).live.waiting_for == "the store"
    assert not desk.set_aside


def test_without_probes_a_node_that_cannot_write_stops_a_run_for_ever() -> None:
    """This plants a bug. In a random episode, the run's owner would mostly cancel it first."""
    play(writes_go_unprobed, 3)


def a_sick_node_is_drained(desk: Desk) -> None:
    sick = desk.followers[0]
    desk.sickness.strike(sick, "cannot write")
    id = desk.submit("invert", "run", facets=4, checkpoint_seconds=300)
    desk.wait(lambda: (live := desk.status(id).live) and live.waiting_for == "the store")
    request_drain(desk.cluster.catalog.contents, sick)
    desk.completed(id)


def test_a_node_that_cannot_write_can_be_drained() -> None:
    play(a_sick_node_is_drained, 2)


def the_sound_node_is_away(desk: Desk) -> None:
    [sound] = desk.followers
    desk.sickness.strike(desk.leader, "has a full temporary folder")
    for process in desk.cluster.nodes[sound].supervisor.with_descendants():
        process.pause(200)
    desk.completed(desk.submit("clean", "run", facets=4))


def test_a_sick_node_convicts_nothing_while_the_only_other_is_away() -> None:
    play(the_sound_node_is_away, 2)


def a_new_coordinator_misreads(desk: Desk) -> None:
    id, all_nodes = checkpointed(desk, 4), loop.all_nodes
    loop.all_nodes = lambda catalog: time.sleep(3) or all_nodes(catalog)
    desk.sickness.strike(desk.leader, "misreads")
    desk.cluster.nodes[desk.leader].processes["coordinator"].kill()
    desk.completed(id)


def test_a_coordinator_judges_nothing_before_it_knows_the_other_nodes() -> None:
    play(a_new_coordinator_misreads, 2)


def a_run_is_faulty(desk: Desk, fault: str, room: int, sickness: str) -> None:
    def strike(job: Any, number: int) -> None:
        if job.run == "faulty" and number == 0:
            if fault.endswith("kills"):
                die()
            raise ChildDiedError if fault.endswith("crashes") else ValueError("It breaks.")

    if fault.startswith("unit"):
        before(Gridder, "grid", lambda job, *rest: strike(job, rest[-1]))
    else:
        before(FacetWorker, "restore", lambda job, incarnation, _: strike(job, incarnation.facet))
    if room:
        leave_room_for(room)
    held, hold = set(), NodeHealth.hold
    NodeHealth.hold = lambda self, node, *rest: (held.add(node), hold(self, node, *rest))
    sick = set(desk.followers[:1] if sickness else ())
    for node in sick:
        desk.sickness.strike(node, sickness)
    status = desk.ended(desk.submit("invert", "faulty", facets=4))
    assert status.state == "failed"
    assert "every time" in status.error
    desk.completed(desk.submit("invert", "sound", facets=4))
    assert held <= sick


@pytest.mark.parametrize(
    ("fault", "nodes", "room", "sickness"),
    [
        ("unit raises", 1, 0, ""),
        ("unit raises", 5, 0, ""),
        ("unit raises", 2, 0, "misreads"),
        ("unit kills", 3, 0, ""),
        ("facet raises", 1, 0, ""),
        ("facet raises", 5, 0, ""),
        ("facet raises", 2, 2, ""),
        ("facet raises", 4, 1, ""),
        ("facet raises", 2, 0, "cannot write"),
        ("facet crashes", 2, 0, ""),
        ("facet kills", 3, 0, ""),
        ("facet kills", 2, 2, ""),
    ],
)
def test_a_faulty_run_fails_and_gets_no_node_set_aside(
    fault: str, nodes: int, room: int, sickness: str
) -> None:
    play(a_run_is_faulty, nodes, fault, room, sickness)


def test_a_node_that_is_too_small_for_a_faulty_run_is_not_waited_for() -> None:
    play(a_run_is_faulty, [{}, {"cores": 0}, {"facet_memory": 500 * MIB}], "facet raises", 4, "")


def checkpointed(desk: Desk, facets: int) -> str:
    before(Gridder, "grid", lambda *arguments: time.sleep(5 * arguments[-1]))
    id = desk.submit("invert", "run", facets=facets, checkpoint_seconds=0.5)
    desk.wait(lambda: len(desk.judge.latest[id].checkpoints) == facets, 100)
    return id


def checkpoints_are_misread(desk: Desk) -> None:
    id = checkpointed(desk, 4)
    desk._ask(lambda api: api.runs.amend(id, paused=True))
    desk.wait(lambda: (live := desk.status(id).live) and not live.placement, 100)
    asked: list[Any] = []
    before(FacetWorker, "is_damaged", asked.append)
    desk.sickness.strike(desk.followers[0], "misreads")
    desk._ask(lambda api: api.runs.amend(id, paused=False))
    assert not desk.completed(id).warnings
    assert any("/checkpoints/" in ref.key for ref in asked)


def test_a_node_that_misreads_checkpoints_gets_none_discarded() -> None:
    play(checkpoints_are_misread, 2)


def a_checkpoint_is_suspect(desk: Desk) -> None:
    def fail_first_copies(_: object, incarnation: Any, copy: Any) -> None:
        if copy and suspects.setdefault(incarnation.facet, copy.key) == copy.key:
            raise SuspectObjectError(copy.key)

    id, suspects = checkpointed(desk, 4), dict[int, str]()
    desk._ask(lambda api: api.runs.amend(id, paused=True))
    desk.wait(lambda: (live := desk.status(id).live) and not live.placement, 100)
    before(FacetWorker, "restore", fail_first_copies)
    desk._ask(lambda api: api.runs.amend(id, paused=False))
    assert not desk.completed(id).warnings and suspects


def test_a_checkpoint_that_keeps_failing_is_passed_over_and_not_discarded() -> None:
    play(a_checkpoint_is_suspect, 2)


def a_chunk_is_suspect(desk: Desk) -> None:
    def fail(chunk: StoredChunk, *_: object) -> None:
        if is_failing and suspects.setdefault("key", chunk.key) == chunk.key:
            raise SuspectObjectError(chunk.key)

    real, suspects, is_failing = StoredChunk.read, dict[str, str](), True
    id = desk.submit("invert", "run", facets=4)
    StoredChunk.read = lambda *each, **more: fail(*each) or real(*each, **more)
    desk.wait(lambda: desk.status(id).warnings, 100)
    time.sleep(100)
    is_failing = False
    [warning] = desk.completed(id).warnings
    assert suspects["key"] in warning


def test_a_run_names_an_object_that_keeps_failing_and_goes_on_once_it_is_back() -> None:
    play(a_chunk_is_suspect, 2)


def a_stale_facet_is_adopted(desk: Desk) -> None:
    def forget_all_units(self: FacetWorker, *arguments: Any) -> Any:
        for state in self._jobs.values():
            for incarnation in state.facets:
                state.facets[incarnation] = ResidentFacet(self._facet(state.job, incarnation), None)
        return WorkerActor.introduce(self, *arguments)

    id = checkpointed(desk, 4)
    FacetWorker.introduce = wraps(WorkerActor.introduce)(forget_all_units)
    desk.cluster.nodes[desk.leader].processes["coordinator"].kill()
    statistics = desk.completed(id).statistics
    assert statistics["facets_adopted"] == statistics["facets_restored"] == 4


def test_an_adopted_facet_that_is_behind_its_checkpoint_is_loaded_again() -> None:
    play(a_stale_facet_is_adopted, 2)


def cleaners_are_killed(desk: Desk) -> None:
    def kill(*_: object) -> None:
        if len(kills) < 12:
            kills.append(None)
            kill_workers(desk, "/Gridder/")
            raise ChildDiedError

    kills: list[None] = []
    before(simulated._Child, "call", kill)
    desk.completed(desk.submit("clean", "run", facets=1))
    assert len(kills) == 12


def test_outside_kills_of_the_process_that_cleans_fail_no_run() -> None:
    play(cleaners_are_killed, 1)


def only_the_cleaner_is_killed(desk: Desk) -> None:
    def kill(*_: object) -> None:
        if len(kills) < 20:
            kills.append(None)
            raise ChildKilledError

    kills: list[None] = []
    before(simulated._Child, "call", kill)
    desk.completed(desk.submit("clean", "run", facets=1))
    assert len(kills) == 20


@pytest.mark.parametrize("nodes", [1, 3])
def test_kills_that_strike_nothing_but_the_process_that_cleans_fail_no_run(nodes: int) -> None:
    play(only_the_cleaner_is_killed, nodes)


def only_the_runs_worker_is_struck(desk: Desk, role: str, fault: str) -> None:
    def strike(*_: object) -> None:
        if len(struck) < 12:
            struck.append(None)
            if fault == "killed":
                die(signal.SIGKILL)
            this_thread().process.pause(1000)
            time.sleep(1)

    struck: list[None] = []
    before(*((Gridder, "grid") if role == "gridder" else (FacetWorker, "restore")), strike)
    before(RunQueue, "suspend", lambda *why: pytest.fail(f"The run was suspended: {why}"))
    desk.completed(desk.submit("invert", "run", facets=1))
    assert len(struck) == 12


@pytest.mark.parametrize("fault", ["killed", "paused"])
@pytest.mark.parametrize("role", ["gridder", "facet worker"])
def test_a_run_is_not_blamed_if_its_worker_is_struck_whenever_it_starts(role, fault) -> None:
    play(only_the_runs_worker_is_struck, 1, role, fault)


def the_store_hangs(desk: Desk) -> None:
    """The deadlines are cut to a twentieth, so this stands for five hours."""
    base.PATIENCE /= 20
    cluster, world = desk.cluster, desk.cluster.world
    use_a_folder(desk)
    id = desk.submit("predict", "run", facets=4)
    desk.wait(lambda: desk.status(id).state == "running")
    time.sleep(1)
    ends, connect = world.now + 900, cluster.store._connect
    workers = {each for each in cluster.processes() if "/" in each.name}

    def hang(sender: Any) -> None:
        hang_until(desk, ends)
        connect(sender)

    cluster.store._connect = hang
    desk.completed(id)
    assert world.now > ends
    assert all(each.alive for each in workers)


def test_a_store_that_hangs_costs_neither_a_run_nor_a_worker() -> None:
    play(the_store_hangs, 2)


def a_routine_call_raises(desk: Desk, method: str) -> None:
    def fail_once(*_: object) -> None:
        if not failed:
            failed.append(this_thread().process)
            raise RuntimeError("can't start new thread")

    failed: list[Any] = []
    before(FacetWorker, method, fail_once)
    before(Coordinator, "run", lambda: pytest.fail("The coordinator was replaced."))
    desk.completed(desk.submit("invert", "run", facets=4))
    desk.wait(lambda: failed and not failed[0].alive, 60)


@pytest.mark.parametrize("method", ["end", "collect", "forget", "ping", "time_test_calculation"])
def test_a_worker_that_raises_in_a_routine_call_is_replaced(method: str) -> None:
    play(a_routine_call_raises, 2, method)
