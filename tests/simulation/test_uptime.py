"""What a lost node costs: a silent one is soon found, and work that is saved is not redone."""

import time
from collections import Counter
from itertools import count

import pytest

from skyfacet import reference
from skyfacet.coordinator import loop
from skyfacet.operations.minor_cycle import MinorCycle, _BoxCleaner
from skyfacet.planning import memory
from skyfacet.planning.shards import Shards
from skyfacet.scheduler import attention, schedule
from skyfacet.scheduler.messages import PeerUnreachableError
from skyfacet.state.cluster.nodes import all_rosters
from skyfacet.state.runs import saved_parts
from skyfacet.workers.facet import WorkerFacet
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder
from skyfacet.workers.peers import PeerCall
from tests.simulation.runtime.backends import Write
from tests.simulation.runtime.world import this_thread
from tests.simulation.scenarios import Desk, play
from tests.simulation.shards import reuse_boxes_of_any_round
from tests.simulation.test_sick_nodes import before


def a_copy_of_the_model_dies_as_it_is_read(desk: Desk) -> None:
    memory.is_worth_sharding, memory.term_copies = lambda *_: True, lambda *_: 2
    reads, tries = list[None](), Counter[int]()

    def die_at_the_ninth(*_: object) -> None:
        reads.append(None)
        if len(reads) == 9:
            this_thread().process.kill()

    def once_all_have_loaded(
        shards: Shards, first_copy: int, away: frozenset[int], choose=schedule.shards_to_read
    ) -> frozenset[int]:
        """A pass may begin with one copy of each term, and such a unit has none to spare."""
        return choose(shards, first_copy, away) if reads or not away else frozenset()

    schedule.shards_to_read = once_all_have_loaded
    before(FacetWorker, "extract", die_at_the_ninth)
    before(Gridder, "predict", lambda *arguments: tries.update(arguments[-1:]))
    desk._run("spectral-predict", "spectral-run")  # which checks every chunk
    assert len(reads) > 9 and set(tries.values()) == {1}, (len(reads), tries)


def test_a_lost_copy_of_the_model_costs_no_unit() -> None:
    play(a_copy_of_the_model_dies_as_it_is_read, 4)


def workers_die_in_two_rounds(desk: Desk, has_bug: bool) -> None:
    """One dies in the first round after it has cleaned its box, and one in the second before."""
    saved_parts.SHORT_SECONDS, cleaned, deaths = 0.0, Counter[object](), list[tuple[str, int]]()
    right, _ = desk._read_model(desk.completed(desk.submit("clean", "calm", facets=1)).id)

    def die(facet: WorkerFacet, turn: int) -> None:
        if len(deaths) == turn and facet.job.id not in dict(deaths):
            deaths.append((facet.job.id, facet.index))
            this_thread().process.kill()

    def write_tile(facet: WorkerFacet, *rest: object, write=WorkerFacet.write_tile) -> object:
        if isinstance(facet.job.operation, MinorCycle):
            die(facet, 0)
        return write(facet, *rest)

    def clean_box(cleaner: _BoxCleaner, scene: object, clean=_BoxCleaner.__call__) -> object:
        facet = cleaner._facet
        cleaned[facet.job.id, facet.index] += 1
        if deaths and facet.index == deaths[0][1]:
            die(facet, 1)
        return clean(cleaner, scene)

    WorkerFacet.write_tile, _BoxCleaner.__call__ = write_tile, clean_box
    if has_bug:
        reuse_boxes_of_any_round()
    model, _ = desk._read_model(desk.completed(desk.submit("clean", "run", facets=1)).id)
    assert reference.error(model, right) <= 1e-6, "The model differs."
    assert [cleaned[each] for each in deaths] == [1, 2]
    desk.wait(lambda: not list(desk.cluster.store.contents.keys("runs/run/parts/")))


def test_a_round_of_minor_cycles_goes_on_from_its_saved_boxes() -> None:
    play(workers_die_in_two_rounds, 3, False)


def test_reusing_the_boxes_of_another_round_is_caught() -> None:
    with pytest.raises(AssertionError, match="AssertionError: The model differs"):
        play(workers_die_in_two_rounds, 3, True)


def a_seldom_pinged_worker_falls_silent(desk: Desk) -> None:
    attention.CLOSE_NODES, attention.Attention.slowness = 2, lambda *_: 1e3
    time.sleep(10)
    node = desk.followers[0]

    def hang(*_: object) -> None:
        if this_thread().process.machine.name == node:
            time.sleep(1e4)

    def roster() -> set[str]:
        return set(all_rosters(desk.cluster.catalog.contents)[node].workers)

    before(FacetWorker, "ping", hang)
    [silent] = (name for name in roster() if "FacetWorker" in name)
    desk.wait(lambda: silent not in roster(), seconds=12)


def test_a_neighbour_finds_a_silent_worker_that_the_coordinator_seldom_pings() -> None:
    play(a_seldom_pinged_worker_falls_silent, 4)


def the_new_head_is_silent(desk: Desk, has_bug: bool) -> None:
    cluster, heads, at_the_end = desk.cluster, [], []
    launch = cluster._launch

    def with_silent_head(name, spec):
        process, check = launch(name, spec)
        if name == "head":
            heads.append(process)
            process.pause(45)
        return process, check

    def lose_the_leader(*_: object) -> None:
        if cluster._launch != with_silent_head:
            cluster._launch = with_silent_head
            cluster.nodes[desk.leader].supervisor.pause(1000)
            for each in cluster.nodes[desk.leader].processes.values():
                each.kill()

    def note_the_heads(write: Write) -> None:
        if "sweep/run" in write.put:  # the user lingers, and a leader with no head soon gives way
            at_the_end.extend(each.running for each in heads)

    cluster.catalog.on_effect.append(note_the_heads)
    if has_bug:
        loop.raylets_of_session = lambda *_: {}
    before(Gridder, "grid", lose_the_leader)
    desk.leaving = True  # or the user might cancel the run, which then ends whatever the head does
    desk._run("invert", "run")  # which checks the image
    assert at_the_end == [False], "The run waited for the head."


def test_a_run_ends_while_the_new_leaders_head_is_still_silent() -> None:
    play(the_new_head_is_silent, 4, False)


def test_waiting_for_the_new_head_is_caught() -> None:
    with pytest.raises(AssertionError, match="The run waited for the head"):
        play(the_new_head_is_silent, 4, True)


def a_peers_call_is_lost(desk: Desk, method: str, kind: str, has_bug: bool) -> None:
    """A request and a reply are lost, as when a kept connection turns out to be dead."""
    calls, unreachable = count(1), list[object]()

    def loss_of(name: str) -> str | None:
        number = next(calls) if name == method else 0
        return {3: "request", 23: "reply"}.get(number)

    if has_bug:
        PeerCall.REPEATS = 0
    desk.cluster.runtime.loss_of = loss_of
    before(PeerUnreachableError, "__init__", unreachable.append)
    desk._run(kind, "run")  # which checks the result
    assert next(calls) > 4
    assert not unreachable, "A peer was reported."


@pytest.mark.parametrize(("method", "kind"), [("cut", "invert"), ("extract", "predict")])
def test_a_dead_connection_between_workers_costs_no_unit(method: str, kind: str) -> None:
    play(a_peers_call_is_lost, 3, method, kind, False)


def test_giving_up_on_a_peer_at_the_first_dead_connection_is_caught() -> None:
    with pytest.raises(AssertionError, match="A peer was reported"):
        play(a_peers_call_is_lost, 3, "cut", "invert", True)
