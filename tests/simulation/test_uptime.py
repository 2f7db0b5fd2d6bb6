"""What a lost node costs: a silent one is soon found, and work that is saved is not redone."""

import time
from collections import Counter

from skyfacet.operations.minor_cycle import MinorCycle
from skyfacet.planning import memory
from skyfacet.runtime.simulated.world import this_thread
from skyfacet.scheduler import attention
from skyfacet.state import saved_parts
from skyfacet.state.nodes import all_rosters
from skyfacet.workers.facet import WorkerFacet
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_sick_nodes import before


def a_copy_of_the_model_dies_as_it_is_read(desk: Desk) -> None:
    memory.is_worth_sharding, memory.term_copies = lambda *_: True, lambda *_: 2
    reads, tries = list[None](), Counter[int]()

    def die_at_the_ninth(*_: object) -> None:
        reads.append(None)
        if len(reads) == 9:
            this_thread().process.kill()

    before(FacetWorker, "extract", die_at_the_ninth)
    before(Gridder, "predict", lambda *arguments: tries.update(arguments[-1:]))
    desk._run("spectral-predict", "spectral-run")  # which checks every chunk
    assert len(reads) > 9 and set(tries.values()) == {1}


def test_a_lost_copy_of_the_model_costs_no_unit() -> None:
    play(a_copy_of_the_model_dies_as_it_is_read, 4)


def a_worker_dies_after_cleaning_its_boxes(desk: Desk) -> None:
    saved_parts.SHORT_SECONDS, cleaned, deaths = 0.0, Counter[object](), list[object]()

    def die_once(facet: WorkerFacet, *rest: object, write=WorkerFacet.write_tile) -> object:
        if isinstance(facet.job.operation, MinorCycle) and not deaths:
            deaths.append((facet.job.id, facet.index))
            this_thread().process.kill()
        return write(facet, *rest)

    WorkerFacet.write_tile = die_once
    before(MinorCycle, "_clean_box", lambda own, *_: cleaned.update([(own.job.id, own.index)]))
    desk._check_image(desk.completed(desk.submit("clean", "run")), "clean")
    assert [cleaned[each] for each in deaths] == [1]
    desk.wait(lambda: not list(desk.cluster.store.contents.keys("runs/run/parts/")))


def test_a_round_of_minor_cycles_goes_on_from_its_saved_boxes() -> None:
    play(a_worker_dies_after_cleaning_its_boxes, 3)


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
