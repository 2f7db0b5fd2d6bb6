"""Nothing fails or stops a run on one node's word, and what fails everywhere still fails."""

import errno
import time
from dataclasses import replace
from typing import Any

import pytest

from skyfacet.coordinator.passes import base
from skyfacet.errors import DamagedError, NotFoundError, UnavailableError
from skyfacet.scheduler.failures.verdict import TRIES, UNIT_FAILURES
from skyfacet.scheduler.schedule import Schedule
from skyfacet.state.cluster.drains import request_drain
from skyfacet.state.cluster.nodes import leader_of
from skyfacet.state.runs.commits import FencedRun
from skyfacet.state.upkeep import probes
from skyfacet.system.killable import DeadlineError
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder
from tests.simulation import cluster as simulated
from tests.simulation.runtime.world import this_thread
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_sick_nodes import before, hang_until, leave_room_for, use_a_folder

ERRORS = {
    "files": OSError(errno.EMFILE, "Too many open files"),
    "memory": MemoryError(),
    "threads": RuntimeError("can't start new thread"),
    "a range": DamagedError("The store has damaged a part of an object."),
}


def here() -> str:
    return this_thread().process.machine.name


def epoch(desk: Desk) -> int:
    return leader_of(desk.cluster.catalog.contents).epoch


def fail_to_end_steps(error: str, where: Any) -> None:
    write = FencedRun.write_manifest

    def refuse(self: FencedRun, manifest: Any) -> Any:
        if where(self.run.id):
            raise ERRORS[error]
        return write(self, manifest)

    FencedRun.write_manifest = refuse


def the_leader_is_sick(desk: Desk, error: str) -> None:
    sick = desk.leader
    fail_to_end_steps(error, lambda _: here() == sick)
    desk.completed(desk.submit("invert", "run", facets=4))


@pytest.mark.parametrize("error", ERRORS)
def test_an_error_of_the_leaders_machine_fails_no_run(error: str) -> None:
    play(the_leader_is_sick, 2, error)


def a_run_fails_on_every_leader(desk: Desk, drained: bool, changes: int) -> None:
    if drained:
        request_drain(desk.cluster.catalog.contents, desk.followers[0])
    first = epoch(desk)
    fail_to_end_steps("files", lambda run: run == "faulty")
    assert "Too many open files" in desk.ended(desk.submit("invert", "faulty", facets=4)).error
    desk.completed(desk.submit("invert", "sound", facets=4))
    time.sleep(100)
    assert epoch(desk) <= first + changes
    assert not desk.set_aside


@pytest.mark.parametrize(
    ("nodes", "drained", "changes"),
    [(1, False, 0), ([{}, {"may_lead": False}], False, 0), (3, False, 1), (2, True, 0)],
)
def test_a_run_that_fails_on_every_leader_fails(nodes: Any, drained: bool, changes: int) -> None:
    play(a_run_fails_on_every_leader, nodes, drained, changes)


def cleaning_is_too_slow(desk: Desk, everywhere: bool) -> None:
    def stall(*_: object) -> None:
        if everywhere or here() == slow:
            raise DeadlineError

    [slow] = desk.followers
    before(simulated._Child, "call", stall)
    status = desk.ended(desk.submit("clean", "run", facets=4))
    if everywhere:
        assert "lower --niter" in status.error and not desk.set_aside
    else:
        assert status.state == "complete", status.error


@pytest.mark.parametrize("everywhere", [False, True])
def test_minor_cycles_are_too_slow_only_if_they_are_on_two_nodes(everywhere: bool) -> None:
    play(cleaning_is_too_slow, 2, everywhere)


def workers_pass_their_cap(desk: Desk, everywhere: bool, room: int) -> None:
    def overflow(job: Any, *_: object) -> None:
        if job.run == "run" and (everywhere or here() == sick):
            process = this_thread().process
            killed[here()] = process.pid
            process.kill()
            time.sleep(1)

    def describe(self: Any, condition: Any, beat: int) -> Any:
        return replace(real(self, condition, beat), overflowed=killed.get(here(), 0))

    sick, killed, real = desk.followers[0], {}, simulated.membership.Membership._describe
    simulated.membership.Membership._describe = describe
    simulated.membership._REPORT_SECONDS = 0.1  # as a real kill is reported at once
    before(FacetWorker, "restore", overflow)
    leave_room_for(room)
    status = desk.ended(desk.submit("invert", "run", facets=4))
    if everywhere:
        assert "every time" in status.error
    else:
        assert status.state == "complete", status.error


@pytest.mark.parametrize(("everywhere", "room"), [(False, 4), (False, 2), (True, 4), (True, 2)])
def test_a_run_passes_its_cap_only_if_it_does_on_other_nodes(everywhere: bool, room: int) -> None:
    play(workers_pass_their_cap, 3, everywhere, room)


def runs_crowd_the_sound_nodes(desk: Desk, sickness: str) -> None:
    leave_room_for(2)
    desk.sickness.strike(desk.followers[0], sickness)
    for id in [desk.submit(kind, kind, facets=4) for kind in ("invert", "predict", "clean")]:
        desk.completed(id)


@pytest.mark.parametrize("sickness", ["misreads", "cannot write", "kills facet workers"])
def test_runs_that_must_take_turns_on_the_sound_nodes_complete(sickness: str) -> None:
    play(runs_crowd_the_sound_nodes, 3, sickness)


def sickness_comes_and_goes(desk: Desk, sickness: str) -> None:
    ids = [desk.submit(kind, kind, facets=4) for kind in ("invert", "clean")]
    sick, deadline = desk.followers[0], desk.cluster.world.now + 3000
    while not all(desk.judge.latest[id].finished for id in ids):
        assert desk.cluster.world.now < deadline
        desk.sickness.strike(sick, sickness)
        time.sleep(7)
        desk.sickness.heal(sick)
        time.sleep(2)
    for id in ids:
        desk.completed(id)


@pytest.mark.parametrize("sickness", ["misreads", "cannot write", "kills facet workers"])
def test_a_sickness_that_comes_and_goes_fails_no_run(sickness: str) -> None:
    play(sickness_comes_and_goes, 2, sickness)


def a_faulty_run_meets_a_broken_link(desk: Desk, kind: str) -> None:
    def strike(job: Any, *rest: Any) -> None:
        if job.run == "faulty" and 0 in rest[3:]:
            raise ValueError("It breaks.")

    one, other = (desk.cluster.nodes[name].machine for name in desk.followers[:2])
    desk.cluster.network.cut([one], [other], 1e9)
    before(Gridder, "grid", strike)
    if kind == "predict":
        before(Gridder, "predict", lambda job, *_: strike(job, 0, 0, 0, 0))
    assert "every time" in desk.ended(desk.submit(kind, "faulty", facets=4)).error
    desk.completed(desk.submit(kind, "sound", facets=4))
    assert not desk.set_aside


@pytest.mark.parametrize("kind", ["invert", "predict"])
def test_a_faulty_run_fails_beside_a_link_that_never_heals(kind: str) -> None:
    play(a_faulty_run_meets_a_broken_link, 3, kind)


def a_chunk_is_missing_amid_errors(desk: Desk, comes_back: bool) -> None:
    """The unit finds its chunk missing until its first trial, and lacks memory in the rest."""

    def get(key: str, *rest: Any) -> Any:
        if key == chunk and desk.cluster.world.now < back:
            raise NotFoundError(key)
        return real(key, *rest)

    def fail(self: Any, attempt: Any, reason: str, *rest: Any) -> None:
        nonlocal back
        reasons.append(reason)
        back = 0 if comes_back and len(reasons) > UNIT_FAILURES else back
        failed(self, attempt, reason, *rest)

    def lack_memory(*_: object) -> None:
        if UNIT_FAILURES < len(reasons) < UNIT_FAILURES + TRIES or (comes_back and not back):
            raise MemoryError

    store, failed, reasons = desk.cluster.store, Schedule.failed, list[str]()
    chunk = min(key for key in store.contents.objects if "/chunks/" in key)
    real, back = store.get, desk.cluster.world.now + 100
    store.get, Schedule.failed = get, fail
    before(Gridder, "grid", lack_memory)
    status = desk.ended(desk.submit("invert", "run", facets=1))
    if comes_back:
        assert "MemoryError" in status.error
    else:
        assert status.state == "complete" and chunk in status.warnings[0], status.error


@pytest.mark.parametrize("comes_back", [False, True])
def test_other_errors_fail_a_run_only_once_it_has_all_its_chunks(comes_back: bool) -> None:
    play(a_chunk_is_missing_amid_errors, 3, comes_back)


def large_writes_are_spoilt(desk: Desk, leads: bool, refused: bool = False) -> None:
    def put(key: str, *parts: Any) -> None:
        is_large = sum(memoryview(each).nbytes for each in parts) > len(probes._CONTENTS)
        is_sick = here() == sick and this_thread().process.name != "api"
        if is_large and is_sick and refused:
            time.sleep(1)
            raise UnavailableError("The store does not answer.")
        real(key, *([b"spoilt"] if is_large and is_sick else parts))

    sick, real = desk.leader if leads else desk.followers[0], desk.cluster.store.put
    probes._CONTENTS = bytes(200)  # for the objects of these runs are small
    desk.cluster.store.put = put
    id = desk.submit("invert", "run", facets=4)
    desk.wait(lambda: desk.judge.latest[id].finished, 400)
    desk.completed(id)


@pytest.mark.parametrize("leads", [False, True])
def test_a_node_that_spoils_only_large_writes_stops_no_run(leads: bool) -> None:
    play(large_writes_are_spoilt, 3, leads)


@pytest.mark.parametrize("leads", [False, True])
def test_a_node_that_is_refused_only_large_writes_stops_no_run(leads: bool) -> None:
    play(large_writes_are_spoilt, 3, leads, True)


def the_store_is_full(desk: Desk, room: int) -> None:
    """One node has passed a probe before, which must not make the others look sick."""
    store, probes._CONTENTS = desk.cluster.store, bytes(200)
    assert not probes.probe_store(store, desk.leader)
    before(Gridder, "grid", lambda *_: time.sleep(5))
    id = desk.submit("invert", "run", facets=4)
    desk.wait(lambda: desk.status(id).state == "running")
    store.leave_room(room)
    for _ in range(300):
        time.sleep(1)
        assert not desk.set_aside
    assert not desk.status(id).ended
    store.leave_room(None)
    desk.completed(id)


@pytest.mark.parametrize("room", [0, 2000])
def test_a_full_store_gets_no_node_set_aside(room: int) -> None:
    play(the_store_is_full, 2, room)


def reads_hang(desk: Desk, everything: bool) -> None:
    """The deadlines are cut to a sixtieth, so this stands for ten hours."""
    base.PATIENCE, base.SLOWEST_CORE = base.PATIENCE / 60, base.SLOWEST_CORE / 60
    cluster, world = desk.cluster, desk.cluster.world
    use_a_folder(desk)
    id = desk.submit("invert", "run", facets=1)
    desk.wait(lambda: desk.status(id).state == "running")
    ends, get = world.now + 600, cluster.store.get

    def hang(key: str, *rest: Any) -> Any:
        if "/chunks/" in key:
            hang_until(desk, ends)
        return get(key, *rest)

    cluster.store.get = hang
    if everything:
        machines = [node.machine for node in cluster.nodes.values()]
        cluster.network.cut(machines, [cluster.catalog.machine], 600)
    desk.completed(id)
    assert world.now > ends


def test_no_unit_is_convicted_while_the_catalog_is_out_too() -> None:
    play(reads_hang, 2, True)


def test_a_store_that_hangs_on_some_objects_fails_no_run() -> None:
    play(reads_hang, 2, False)


def something_hangs(desk: Desk, what: str, everywhere: bool) -> None:
    """The deadlines are cut to a sixtieth. On one node alone, the store hangs for good."""

    def hang(*_: object) -> None:
        if this_thread().process.name not in ("api", "coordinator") and here() in nodes:
            hang_until(desk, ends)

    def hanging(real: Any) -> Any:
        return lambda key, *rest: (what in key and hang()) or real(key, *rest)

    base.PATIENCE, base.SLOWEST_CORE = base.PATIENCE / 60, base.SLOWEST_CORE / 60
    use_a_folder(desk, "/")
    store, nodes = desk.cluster.store, desk.cluster.nodes if everywhere else desk.followers[:1]
    ends = desk.cluster.world.now + (600 if everywhere and what != "unit" else 1e6)
    store.get, store.put = hanging(store.get), hanging(store.put)
    before(Gridder, "_exclusive_workspace", lambda _: what == "unit" and hang())
    status = desk.ended(desk.submit("invert", "run", facets=4))
    if what == "unit":
        assert "every time" in status.error and not desk.set_aside
    else:
        assert status.state == "complete", status.error


@pytest.mark.parametrize(
    ("objects", "everywhere"), [("/tiles/", True), ("/tiles/", False), ("/chunks/", False)]
)
def test_a_store_that_hangs_for_some_work_or_some_node_fails_no_run(
    objects: str, everywhere: bool
) -> None:
    play(something_hangs, 3, objects, everywhere)


def test_a_unit_that_hangs_by_itself_still_fails_its_run() -> None:
    play(something_hangs, 3, "unit", True)
