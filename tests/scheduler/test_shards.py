"""The schedule of a pass whose sub-bands and terms are shards of their own."""

import pickle
from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.chunks import Tally
from skyfacet.data.sky import ImageGeometry
from skyfacet.planning import ExtraPassWork, PlanOptions, WorkerResources, memory
from skyfacet.planning.faceting import candidate_facetings
from skyfacet.planning.shards import Shards
from skyfacet.scheduler import invert
from skyfacet.scheduler.invert import FinishFacetOrder, InvertSchedule, SaveCheckpointOrder
from skyfacet.scheduler.messages import DeliveryReport, Worker
from skyfacet.scheduler.offers import Deliveries
from skyfacet.scheduler.placement import FacetMemoryDemand, assign_facets_to_workers
from skyfacet.scheduler.residual import ResidualSchedule
from skyfacet.scheduler.schedule import DropFacetOrder, ReleaseAttemptOrder
from skyfacet.scheduler.stragglers import LaggingWorkerDetector
from tests.scheduler.test_schedules import G1, REF, deliver, feed, grid, plan, taken
from tests.support.plans import GIB

SHARDS = Shards(facets=4, sub_bands=2, terms=1, band_edges=(1.0, 2.0, 3.0))
HOSTS = MAIN, LOW, HIGH, MODEL = [Worker(name, name, 4 * GIB) for name in "abcd"]
SPARE = Worker("e", "e", 4 * GIB)


def sharded(units: int = 1, **fields) -> ResidualSchedule:
    awaited = {facet: SHARDS.sub_bands_of(facet) for facet in range(4)}
    schedule = ResidualSchedule(replace(plan(units), **fields), (), 1e6, 0.0, SHARDS, awaited)
    schedule.place({host: range(4 * layer, 4 * layer + 4) for layer, host in enumerate(HOSTS)})
    for incarnation in list(schedule.facets.current.values()):
        schedule.on_facet_loaded(incarnation, np.zeros(units, bool))
    schedule.actions.clear()
    return schedule


def finishing(schedule: ResidualSchedule) -> list[int]:
    return [order.incarnation.facet for order in taken(schedule, FinishFacetOrder)]


def test_terms_serve_the_model_and_are_offered_nothing() -> None:
    schedule = sharded()
    attempt = grid(schedule, G1)
    assert list(schedule.model_hosts(0)) == [MODEL] and not schedule.take_offers(MODEL)
    deliver(schedule, MAIN, LOW, HIGH)
    assert taken(schedule, ReleaseAttemptOrder) == [ReleaseAttemptOrder(attempt)]


@pytest.mark.parametrize(("edges", "replayed"), [((1.0, 2.0, 3.0), [1]), ((1.0, 1.5, 3.0), [0, 1])])
def test_a_lost_sub_band_costs_only_the_units_that_the_plan_lets_reach_it(edges, replayed) -> None:
    """A plan for other edges says nothing of these sub-bands."""
    schedule = sharded(2, band_edges=edges, sub_bands=np.array([[0, 0], [1, 1]], np.uint8))
    grid(schedule, G1), grid(schedule, G1)
    assert [offer.unit for offer in schedule.take_offers(HIGH)] == replayed
    deliver(schedule, MAIN, LOW)
    schedule.worker_lost(HIGH, 0.0)
    schedule.place({LOW: range(8, 12)})
    for shard in range(8, 12):
        schedule.on_facet_loaded(schedule.facets.current[shard], np.zeros(2, bool))
    assert sorted({offer.unit for offer in schedule.take_offers(LOW)}) == replayed


def test_a_lost_term_costs_no_unit() -> None:
    schedule = sharded(units=2)
    done = grid(schedule, G1).unit
    deliver(schedule, MAIN, LOW, HIGH)
    schedule.worker_lost(MODEL, 0.0)
    assert feed(schedule, G1) is None
    schedule.place({LOW: SHARDS.serving})
    for shard in SHARDS.serving:
        schedule.on_facet_loaded(schedule.facets.current[shard], np.zeros(2, bool))
    assert grid(schedule, G1).unit != done and feed(schedule, G1) is None
    assert schedule.counts["facets_restored"] == 0


def with_two_copies() -> ResidualSchedule:
    """The second copy of the model is on SPARE."""
    reach = {"band_edges": SHARDS.band_edges, "sub_bands": np.zeros((8, 2), np.uint8)}
    schedule = ResidualSchedule(replace(plan(8), **reach), (), 1e6, 0.0, replace(SHARDS, copies=2))
    schedule.place({host: range(4 * n, 4 * n + 4) for n, host in enumerate([*HOSTS, SPARE])})
    for incarnation in list(schedule.facets.current.values()):
        schedule.on_facet_loaded(incarnation, np.zeros(8, bool))
    return schedule


@pytest.mark.parametrize("lost", [MODEL, HIGH])
def test_a_pass_streams_on_without_a_copy_or_a_sub_band_that_its_units_do_not_need(lost) -> None:
    """Eight units are more than the gridder's outbox holds."""
    schedule = with_two_copies()
    schedule.worker_lost(lost, 0.0)
    for _ in range(8):
        assert set(schedule.model_hosts(grid(schedule, G1).unit)) == {MODEL, SPARE} - {lost}
        deliver(schedule, MAIN, LOW)
    assert schedule.fraction_processed == pytest.approx(1)


def test_a_pass_waits_once_every_copy_of_one_term_is_away() -> None:
    schedule = with_two_copies()
    for shard in (12, 17):
        schedule.evict_facet(schedule.facets.current[shard])
    assert feed(schedule, G1)
    schedule.evict_facet(schedule.facets.current[16])
    assert feed(schedule, G1) is None


def test_among_many_hosts_a_shard_is_saved_the_sooner_the_more_units_reach_it() -> None:
    shards = Shards(facets=100, sub_bands=4, band_edges=(1.0, 2.0, 3.0, 4.0, 5.0))
    bands = np.arange(4, dtype=np.uint8).repeat(2).reshape(4, 2)
    own = replace(plan(4), costs=np.ones(4), band_edges=shards.band_edges, sub_bands=bands)
    schedule, first_saved = InvertSchedule(own, (), 300.0, 0.0, shards), {}
    hosts = [Worker(str(shard), str(shard), GIB) for shard in range(500)]
    schedule.place({host: [shard] for shard, host in enumerate(hosts)})
    schedule.awaited = dict.fromkeys(range(500), (0,))  # so that none finishes
    for incarnation in list(schedule.facets.current.values()):
        schedule.on_facet_loaded(incarnation, np.zeros(4, bool))
    grid(schedule, G1)
    deliver(schedule, *hosts)
    for now in range(5, 300, 5):
        schedule.tick(now)
        for order in taken(schedule, SaveCheckpointOrder):
            first_saved[order.incarnation.facet] = now
            schedule.checkpoint_to_commit(order.incarnation, (REF,), np.ones(4, bool))
            schedule.on_checkpoint_save_ended(order.incarnation, now)
    main = [first_saved.pop(shard) for shard in range(100)]
    assert (min(main), max(main)) == (10, 15)
    assert (min(first_saved.values()), max(first_saved.values())) == (35, 60)


def test_a_facet_finishes_after_its_sub_bands_which_then_free_their_memory() -> None:
    schedule = sharded()
    grid(schedule, G1)
    deliver(schedule, MAIN, LOW, HIGH)
    assert finishing(schedule) == list(range(4, 12))
    low, high = (schedule.facets.current[shard] for shard in SHARDS.sub_bands_of(1))
    schedule.on_facet_finished(low, REF, Tally())
    assert list(schedule.actions) == [DropFacetOrder(low, keep_result=True)]
    schedule.on_facet_finished(high, REF, Tally())
    assert finishing(schedule) == [1]


def test_a_pause_saves_a_facet_that_waits_for_a_sub_band_with_no_room() -> None:
    schedule, saved = sharded(), set()
    grid(schedule, G1)
    deliver(schedule, MAIN)
    for host in (LOW, HIGH):
        schedule.worker_lost(host, 0.0)
    schedule.winding_down = True
    for now in range(1, 5):
        assert not schedule.can_suspend_without_loss
        schedule.tick(now)
        for order in taken(schedule, SaveCheckpointOrder):
            saved.add(order.incarnation.facet)
            schedule.checkpoint_to_commit(order.incarnation, (REF,), np.ones(1, bool))
            schedule.on_checkpoint_save_ended(order.incarnation, now)
    assert saved == set(range(4)) and schedule.can_suspend_without_loss


def test_a_batch_of_answers_frees_only_the_units_that_were_taken() -> None:
    schedule = sharded(units=3)
    first, failed, last = (grid(schedule, G1) for _ in range(3))
    deliver(schedule, MAIN, LOW)
    answers = Deliveries()
    for offer in pickle.loads(pickle.dumps(schedule.take_offers(HIGH))):
        answers.add(DeliveryReport(offer, [*offer.facets][: 3 if offer.unit == failed.unit else 4]))
    schedule.on_offers_answered(HIGH, pickle.loads(pickle.dumps(answers)), 0.0)
    assert schedule.processed_units_mask(np.array([first.unit, last.unit])).all()
    assert not schedule.backlog[HIGH] and grid(schedule, G1).unit == failed.unit
    assert [each.facet for offer in schedule.take_offers(HIGH) for each in offer.facets] == [11]


def test_a_worker_that_is_offered_few_units_is_not_taken_for_a_slow_one() -> None:
    def laggard(waiting_on_high: int) -> Worker | None:
        pace = LaggingWorkerDetector(window=1.0, now=0.0)
        pace.starve(100.0)
        for host in (MAIN, LOW):
            pace.record(host, seconds=2.0, size=100, waiting=20)
            pace.note_answers(host, 100)
        pace.record(HIGH, seconds=2.0, size=5, waiting=waiting_on_high)
        return pace.lagging_worker([MAIN, LOW, HIGH], gridders=4, now=2.0)

    assert (laggard(1), laggard(50)) == (None, HIGH)


@pytest.mark.parametrize(("nodes", "copies"), [(330, 1), (500, 2), (1000, 5)])
def test_copies_of_the_model_spread_its_units_over_the_nodes(nodes: int, copies: int) -> None:
    """As in the true run, each node has room for two shards."""
    duties = ExtraPassWork(subtracting=True, by_plane=True).with_spectrum(3, range(1, 8))
    resources = WorkerResources(8 * nodes, nodes, 4 * GIB, 16 * GIB)
    assert memory.term_copies(64, duties, resources, 5 * GIB, 2 * GIB) == copies
    shards = Shards(64, sub_bands=6, terms=3, copies=copies)
    demand = FacetMemoryDemand(5 * GIB, 2 * GIB, shards.dealing_order, {}, by_plane=True)
    workers = [Worker(str(number), str(number), 16 * GIB) for number in range(nodes)]
    homes = assign_facets_to_workers(demand, (), workers)
    assert sorted(each for own in homes.values() for each in own) == list(range(shards.count))
    assert max(sum(each in shards.serving for each in own) for own in homes.values()) == 1
    mains_alone = sum(len(own) == 1 and own[0] < 64 for own in homes.values())
    assert mains_alone == {330: 0, 500: 64, 1000: 40}[nodes]
    small = FacetMemoryDemand(GIB // 8, 0, range(16), {})
    for worker in assign_facets_to_workers(small, [demand.housed(homes)], workers):
        assert not any(each in shards.serving for each in homes.get(worker, ()))
    read = [shards.serving_unit(unit) for unit in range(copies)]
    assert [each for own in read for each in own] == list(shards.serving)
    for own in read:
        found = {(shards.facet_of(each), *shards.holding(each).terms) for each in own}
        assert found == {(facet, term) for facet in range(64) for term in range(3)}


@pytest.mark.parametrize(
    ("size", "nodes", "sub_bands", "is_sharded"),
    [
        (65536, 500, 6, True),
        (65536, 500, 1, True),
        (65536, 64, 6, False),  # every node has a facet already
        (65536, 65, 1, False),  # three shards would take more than the one facet
        (65536, 500, 64, False),  # too many checkpoints
        (4096, 500, 6, False),
    ],
)
def test_only_large_facets_on_many_nodes_are_split(size, nodes, sub_bands, is_sharded) -> None:
    duties = ExtraPassWork(subtracting=True).with_spectrum(1, range(1, sub_bands + 2))
    resources = WorkerResources(8 * nodes, nodes, 4 * GIB, 16 * GIB)
    [faceting] = candidate_facetings(ImageGeometry(size, 1e-6), resources, PlanOptions(facets=64))
    assert memory.is_worth_sharding(faceting, duties, resources) == is_sharded


def test_among_many_hosts_units_are_offered_in_parcels_but_answered_singly(monkeypatch) -> None:
    monkeypatch.setattr(invert, "FEW_HOSTS", 0)
    schedule = sharded(units=3)
    last = feed(schedule, Worker("other", "other", G1.memory))
    first, second = grid(schedule, G1), grid(schedule, G1)
    assert not any(schedule.backlog.values())
    schedule.worker_lost(LOW, 0.0)
    schedule.tick(0.25)
    assert schedule.backlog[MAIN] == 2 and LOW not in schedule.backlog
    offers, answers = pickle.loads(pickle.dumps(schedule.take_offers(MAIN))), Deliveries()
    assert [len(each.units) for own in offers.parcels.values() for each in own] == [2]
    assert [offer.unit for offer in offers] == [first.unit, second.unit]
    assert last.unit not in {offer.unit for offer in schedule.take_offers(HIGH)}
    answers.add(DeliveryReport(offer := list(offers)[1], list(offer.facets)))
    schedule.on_offers_answered(MAIN, answers, 0.3)
    assert schedule.backlog[MAIN] == 1
