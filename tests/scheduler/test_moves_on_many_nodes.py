"""On a large cluster, facets behind bad links move soon and together, and others stay."""

import numpy as np
import pytest

from skyfacet.scheduler.invert import MIN_REPLAY_SECONDS, InvertSchedule
from skyfacet.scheduler.messages import (
    DeliveryReport,
    UnitCoreTime,
    UnitGriddedReport,
    Worker,
)
from skyfacet.scheduler.moves import move_facets_off_slow_workers
from tests.support.plans import GIB, plan_of

HOSTS = [Worker(f"host{number:03}", f"n{number}", 4 * GIB) for number in range(100)]
GRIDDERS = [Worker(f"gridder{number:03}", f"n{number}", 4 * GIB) for number in range(100)]
FACETS, UNITS = 16, 100


def inverting() -> InvertSchedule:
    schedule = InvertSchedule(plan_of(units=UNITS, facets=FACETS), (), 1e6, 0.0)
    schedule.place({host: [facet] for facet, host in enumerate(HOSTS[:FACETS])})
    for incarnation in list(schedule.facets.current.values()):
        schedule.on_facet_loaded(incarnation, np.zeros(UNITS, bool))
    return schedule


def moved_after(complaints: dict[Worker, int]) -> set[int]:
    schedule = inverting()
    for host, count in complaints.items():
        for gridder in GRIDDERS[-count:]:
            schedule.cuts.report(gridder, host, 0.0)
    move_facets_off_slow_workers(schedule, [], set(HOSTS), len(GRIDDERS), 1.0)
    return schedule.facets.away


def test_hosts_that_a_tenth_of_the_nodes_cannot_reach_lose_their_facets_together() -> None:
    assert moved_after({HOSTS[1]: 10, HOSTS[4]: 12, HOSTS[7]: 9, HOSTS[9]: 3}) == {1, 4, 7}


def test_only_a_quarter_of_the_facets_move_at_once_and_the_worst_go_first() -> None:
    assert moved_after({HOSTS[facet]: 10 + facet for facet in range(6)}) == {2, 3, 4, 5}


def test_nodes_that_reach_no_host_move_no_facet() -> None:
    assert not moved_after(dict.fromkeys(HOSTS[:FACETS], 20))


def test_a_facet_that_is_far_behind_waits_little_for_its_checkpoint() -> None:
    schedule = inverting()
    for unit in range(50):
        attempt = schedule.begin(unit, GRIDDERS[unit], 0.0)
        schedule.on_unit_gridded(attempt, UnitGriddedReport(1, 1, 1, 1, UnitCoreTime()), 1.0)
        for host in HOSTS[bool(unit) : FACETS]:  # the first takes only one unit
            for offer in schedule.take_offers(host):
                schedule.on_offer_delivered(host, DeliveryReport(offer, [*offer.facets]), 1.0)
    schedule.move_facets_off_workers([schedule.facets.current[facet] for facet in (0, 1)], 60.0)
    schedule.tick(61 + MIN_REPLAY_SECONDS)
    assert schedule.facets.homeless == {0}


def deliver_offers(schedule: InvertSchedule) -> None:
    for host in HOSTS:
        for offer in schedule.take_offers(host):
            schedule.on_offer_delivered(host, DeliveryReport(offer, [*offer.facets]), 1.0)


def stream(schedule: InvertSchedule, units: range) -> None:
    for unit in units:
        attempt = schedule.begin(unit, GRIDDERS[unit], 0.0)
        schedule.on_unit_gridded(attempt, UnitGriddedReport(1, 1, 1, 1, UnitCoreTime()), 1.0)
    deliver_offers(schedule)


@pytest.mark.parametrize("store", ["is full", "hangs"])
def test_a_precaution_waits_until_its_facet_can_be_saved(store: str) -> None:
    schedule = inverting()
    [slow] = schedule.facets.on(HOSTS[0])

    def is_moved(now: float) -> bool:
        return bool(move_facets_off_slow_workers(schedule, [], set(HOSTS), UNITS, now, HOSTS[:1]))

    stream(schedule, range(50))
    assert is_moved(60.0)
    stream(schedule, range(50, 60))
    if store == "is full":
        schedule.on_checkpoint_save_ended(slow, 61.0)
        assert schedule.facets.is_serving(slow)
    schedule.tick(200.0)
    deliver_offers(schedule)
    assert schedule.facets.is_serving(slow) and not is_moved(200.0)
    assert schedule.processed_units_mask(np.arange(60)).all() and not +schedule.held
    assert schedule.counts["facets_moved"] == 0

    schedule.checkpoint_to_commit(slow, (), np.arange(UNITS) < 60)
    assert is_moved(201.0) and schedule.facets.homeless == {0}
