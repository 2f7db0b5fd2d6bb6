"""A slow node is found by timed work, and is then spared facets and a pass's last units."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.scheduler.dispatch import choose_run_and_unit
from skyfacet.scheduler.invert import InvertSchedule, SaveCheckpointOrder
from skyfacet.scheduler.messages import DeliveryReport, UnitCoreTime, UnitGriddedReport, Worker
from skyfacet.scheduler.moves import SHORT_PASS_SECONDS, move_facets_off_slow_workers, rebalance
from skyfacet.scheduler.per_facet import FacetSchedule
from skyfacet.scheduler.placement import assign_facets_to_workers
from skyfacet.scheduler.schedule import Schedule, UnitAttempt
from skyfacet.scheduler.speeds import FIRST_HOLD, PROBES, NodeSpeeds
from tests.support.plans import GIB, plan_of

NODES = [f"n{number:02}" for number in range(16)]
HOSTS = [Worker(f"host-{node}", node, 4 * GIB) for node in NODES]
GRIDDERS = [Worker(f"gridder-{node}", node, 4 * GIB) for node in NODES]
SLOW, UNITS = NODES[-1], 100


def probed(*own: float, others: float = 1.0, speeds: NodeSpeeds | None = None, start: float = 0.0):
    """Time every node once a second. The last takes its `own` seconds in turn."""
    speeds = speeds or NodeSpeeds()
    for turn, seconds in enumerate(own):
        for node in NODES:
            speeds.record_probe(node, seconds if node == SLOW else others, start + turn)
    return speeds


class TestVerdicts:
    def test_a_far_slower_node_is_found_by_a_few_probes(self) -> None:
        assert probed(12).needs_retiming(SLOW, 0) and not probed(12, 12).slow(1)
        assert probed(*[12] * PROBES).slow(PROBES) == {SLOW: 12}

    def test_a_node_that_is_less_slow_takes_more_probes(self) -> None:
        assert not probed(*[3] * PROBES).slow(PROBES)
        assert probed(*[3] * 10).slow(10) == {SLOW: 3}

    def test_a_node_is_not_slow_because_its_probes_share_a_core(self) -> None:
        assert not probed(*[2.3] * 1000).slow(1000)

    def test_hiccups_make_no_node_slow(self) -> None:
        assert not probed(*[1000, 1, 1] * 100).slow(300)

    def test_nobody_is_slow_when_all_slow_down(self) -> None:
        assert not probed(*[10] * 9, others=10, speeds=probed(1), start=1).slow(10)

    def test_a_node_is_not_slow_for_being_busy_while_its_peers_happen_to_be_idle(self) -> None:
        assert not probed(*[6] * PROBES, speeds=probed(6, others=6), start=1).slow(4)

    def test_an_even_cluster_with_noisy_probes_has_no_slow_node(self) -> None:
        speeds, random = NodeSpeeds(), np.random.default_rng(1)
        for now, seconds in enumerate(random.lognormal(0, 0.5, (1000, len(NODES)))):
            for node, each in zip(NODES, seconds, strict=True):
                speeds.record_probe(node, each, now)
            assert not speeds.slow(now)

    def test_lucky_probes_clear_nobody_and_each_relapse_is_held_longer(self) -> None:
        speeds = probed(12, 12, 12, *[1] * 10)
        assert speeds.slow(FIRST_HOLD) and not speeds.slow(FIRST_HOLD + 3)
        probed(12, 12, 12, speeds=speeds, start=200)
        assert speeds.slow(200 + 2 * FIRST_HOLD) and not speeds.slow(203 + 2 * FIRST_HOLD)
        probed(*[1] * 10, 12, 12, 12, speeds=speeds, start=10_000)
        assert not speeds.slow(10_013 + FIRST_HOLD)

    def test_a_verdict_outlasts_the_nodes_facet_worker(self) -> None:
        (speeds := probed(12, 12, 12)).forget_probes(SLOW)
        assert speeds.slowness(SLOW, 3) == 12


def inverting(**changes: object) -> InvertSchedule:
    """Every node holds one facet."""
    plan = replace(plan_of(units=UNITS, facets=len(HOSTS)), **changes)
    schedule = InvertSchedule(plan, (), 1e6, 0.0)
    schedule.place({host: [facet] for facet, host in enumerate(HOSTS)})
    load(schedule)
    return schedule


def load(schedule: InvertSchedule) -> None:
    for facet in sorted(schedule.facets.away):
        schedule.on_facet_loaded(schedule.facets.current[facet], np.zeros(UNITS, bool))


def feed(schedule: InvertSchedule, gridder: Worker, now: float = 0.0) -> UnitAttempt | None:
    choice = choose_run_and_unit(gridder, [schedule], len(GRIDDERS), now)
    return schedule.begin(choice[1], gridder, now) if choice else None


def deliver(schedule: InvertSchedule, hosts: list[Worker] = HOSTS) -> None:
    for host in hosts:
        for offer in schedule.take_offers(host):
            schedule.on_offer_delivered(host, DeliveryReport(offer, [*offer.facets]), 0.0)


def stream(schedule: InvertSchedule, units: int, logged: bool = False) -> None:
    for _ in range(units):
        report = UnitGriddedReport(1, 1, 1, 1, UnitCoreTime(), logged)
        schedule.on_unit_gridded(feed(schedule, GRIDDERS[0]), report, 0.0)
        deliver(schedule)


def move(schedule: Schedule, slowness: float, now: float) -> bool:
    schedule.speeds.report(SLOW, slowness, now)
    return bool(move_facets_off_slow_workers(schedule, [], set(HOSTS), 16, now, HOSTS[-1:]))


def rehouse(schedule: InvertSchedule, now: float) -> None:
    schedule.place(assign_facets_to_workers(schedule.demand(now), [], HOSTS))
    load(schedule)


def is_asked_to_save(schedule: InvertSchedule) -> bool:
    return any(isinstance(each, SaveCheckpointOrder) for each in schedule.actions)


class TestFacets:
    @pytest.mark.parametrize("units", [50, 95])
    def test_a_facet_leaves_at_once_if_the_logs_have_its_units(self, units: int) -> None:
        stream(schedule := inverting(), units, logged=True)
        assert move(schedule, 12, 40.0) and not is_asked_to_save(schedule)
        rehouse(schedule, 40.0)
        deliver(schedule)
        stream(schedule, UNITS - units)
        assert schedule.fraction_processed == pytest.approx(1) and not schedule.facets.on(HOSTS[-1])
        assert (schedule.counts["units_from_logs"], schedule.counts["units_replayed"]) == (units, 0)

    def test_a_late_checkpoint_does_not_keep_a_facet_on_a_starved_host(self) -> None:
        stream(schedule := inverting(), 50)
        assert move(schedule, 12, 30.0) and is_asked_to_save(schedule)
        schedule.tick(59.0)
        assert not schedule.facets.homeless
        schedule.tick(61.0)
        assert schedule.facets.homeless == {15}

    @pytest.mark.parametrize("store", ["is full", "is out"])
    def test_it_does_if_the_store_is_to_blame(self, store: str) -> None:
        stream(schedule := inverting(), 50)
        [facet] = schedule.facets.on(HOSTS[-1])
        assert move(schedule, 12, 30.0)
        if store == "is full":
            schedule.on_checkpoint_save_ended(facet, 31.0)
        else:
            schedule.pause(50.0)
        schedule.tick(61.0)
        assert schedule.facets.is_serving(facet) and not move(schedule, 12, 62.0)

    def test_a_host_that_is_less_slow_is_left_only_in_a_long_pass(self) -> None:
        stream(schedule := inverting(), 50, logged=True)
        assert not move(schedule, 3, SHORT_PASS_SECONDS - 1)
        assert move(schedule, 3, SHORT_PASS_SECONDS) and is_asked_to_save(schedule)

    def test_a_facet_that_is_catching_up_is_not_drawn_to_a_host_that_has_finished(self) -> None:
        stream(schedule := inverting(), 98, logged=True)
        assert move(schedule, 12, 40.0)
        rehouse(schedule, 40.0)
        heir = schedule.facets.current[15].host
        for _ in range(2):
            report = UnitGriddedReport(1, 1, 1, 1, UnitCoreTime(), True)
            schedule.on_unit_gridded(feed(schedule, GRIDDERS[0]), report, 41.0)
        deliver(schedule, others := [each for each in HOSTS[:-1] if each != heir])
        for host in others:
            schedule.on_facet_finished(*schedule.facets.on(host), None, None)
        rebalance(schedule, [], set(HOSTS), 50.0)
        assert schedule.counts["facets_moved"] == 1

    @pytest.mark.parametrize(("slowness", "moved"), [(3, set()), (12, {15})])
    def test_a_round_leaves_only_a_far_slower_host(self, slowness: float, moved: set[int]) -> None:
        schedule = FacetSchedule(plan_of(facets=len(HOSTS)), 0.0)
        schedule.place({host: [facet] for facet, host in enumerate(HOSTS)})
        for incarnation in list(schedule.facets.current.values()):
            schedule.on_facet_surveyed(incarnation, None)
        assert move(schedule, slowness, 60.0) == bool(moved)
        schedule.tick(occupies_cores=True)
        assert schedule.facets.homeless == moved

    def test_a_host_that_holds_a_pass_back_is_known_to_later_ones(self) -> None:
        schedule = inverting()
        for gridder in GRIDDERS[:-1]:
            report = UnitGriddedReport(1, 1, 1, 1, UnitCoreTime())
            schedule.on_unit_gridded(feed(schedule, gridder), report, 0.0)
        for now in range(7):
            deliver(schedule, HOSTS[:-1])
            schedule.tick(now)
            move_facets_off_slow_workers(schedule, [], set(HOSTS), 16, now)
        assert schedule.speeds.slow(7).keys() == {SLOW}


class TestUnits:
    @pytest.mark.parametrize(("slowness", "is_given"), [(3, True), (12, False)])
    def test_a_slow_gridder_gets_no_unit_that_it_would_end_last(self, slowness, is_given) -> None:
        (schedule := inverting()).speeds.report(SLOW, slowness, 0.0)
        feed(schedule, GRIDDERS[0])
        assert bool(feed(schedule, GRIDDERS[-1])) == is_given

    def test_it_does_if_no_other_gridder_is_at_work(self) -> None:
        (schedule := inverting()).speeds.report(SLOW, 12, 0.0)
        assert feed(schedule, GRIDDERS[-1])

    @pytest.mark.parametrize(("slowness", "is_repeated"), [(3, False), (12, True)])
    def test_a_unit_that_it_has_begun_goes_first_to_another(self, slowness, is_repeated) -> None:
        begun = feed(schedule := inverting(), GRIDDERS[-1])
        schedule.speeds.report(SLOW, slowness, 0.0)
        for gridder, expected in (GRIDDERS[0], is_repeated), (GRIDDERS[1], False):
            schedule.find_stranded_units(len(GRIDDERS), 1.0)
            assert (feed(schedule, gridder, 1.0).unit == begun.unit) == expected
