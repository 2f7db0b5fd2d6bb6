from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.chunks import Tally
from skyfacet.scheduler.dispatch import choose_run_and_unit
from skyfacet.scheduler.draining import move_work_off_nodes, occupied_nodes
from skyfacet.scheduler.failures.rows import Part
from skyfacet.scheduler.failures.verdict import TRIES, UNIT_FAILURES
from skyfacet.scheduler.invert import (
    FinishFacetOrder,
    InvertSchedule,
    SaveCheckpointOrder,
    SaveFinishedOrder,
    TrimLogOrder,
)
from skyfacet.scheduler.messages import (
    MAX_WRITING,
    DeliveryReport,
    FacetIncarnation,
    UnitCoreTime,
    UnitGriddedReport,
    UnitPredictedReport,
    Worker,
)
from skyfacet.scheduler.moves import move_facets_off_slow_workers, rebalance
from skyfacet.scheduler.placement import assign_facets_to_workers
from skyfacet.scheduler.predict import PredictSchedule
from skyfacet.scheduler.residual import ResidualSchedule
from skyfacet.scheduler.schedule import (
    DropFacetOrder,
    FailRunOrder,
    ReleaseAttemptOrder,
    Schedule,
    UnitAttempt,
)
from skyfacet.scheduler.stragglers import BrokenConnections
from skyfacet.state.artifacts import Receipt
from skyfacet.state.runs.commits import MAX_RECEIPTS
from skyfacet.store import Ref
from tests.support.plans import GIB, plan_of

G1, G2, G3, A, B = (Worker(name, name, 4 * GIB) for name in ("g1", "g2", "g3", "a", "b"))
REF = Ref("key", 1, "checksum")
IMAGES = 100


def plan(units: int):
    return replace(plan_of(units=units), unit_image_bytes=IMAGES, outbox_bytes=3 * IMAGES)


def inverting(
    units: int = 20, checkpoint_seconds: float = 1e6, kind: type = InvertSchedule
) -> InvertSchedule:
    schedule = kind(plan(units), (), checkpoint_seconds, 0.0)
    schedule.place({A: [0, 1], B: [2, 3]})
    for incarnation in schedule.facets.current.values():
        schedule.on_facet_loaded(incarnation, np.zeros(units, bool))
    return schedule


def predicting(units: int, committed=()) -> PredictSchedule:
    schedule = PredictSchedule(plan(units), committed, 0.0)
    schedule.place({A: [0, 1], B: [2, 3]})
    for incarnation in schedule.facets.current.values():
        schedule.on_facet_loaded(incarnation)
    return schedule


def feed(schedule: Schedule, gridder: Worker, now: float = 0.0) -> UnitAttempt | None:
    choice = choose_run_and_unit(gridder, [schedule], 2, now)
    return schedule.begin(choice[1], gridder, now) if choice else None


def finish(schedule: InvertSchedule, attempt: UnitAttempt, now: float = 0.0) -> UnitAttempt:
    schedule.on_unit_gridded(attempt, UnitGriddedReport(IMAGES, 10, 1, 1, UnitCoreTime()), now)
    return attempt


def grid(schedule: InvertSchedule, gridder: Worker, now: float = 0.0) -> UnitAttempt:
    return finish(schedule, feed(schedule, gridder, now), now)


def deliver(schedule: InvertSchedule, *hosts: Worker, now: float = 0.0) -> None:
    for host in hosts:
        for offer in schedule.take_offers(host):
            schedule.on_offer_delivered(host, DeliveryReport(offer, list(offer.facets)), now)


def cut(schedule: InvertSchedule, host: Worker) -> None:
    for offer in schedule.take_offers(host):
        schedule.on_offer_delivered(host, DeliveryReport(offer, unreachable=True), 0.0)


def taken(schedule: Schedule, kind: type) -> list:
    found = [action for action in schedule.actions if isinstance(action, kind)]
    schedule.actions.clear()
    return found


def receipt(unit: int) -> Receipt:
    return Receipt(Tally(1, 10), REF)


def write(schedule: PredictSchedule, attempt: UnitAttempt, now: float = 0.0) -> None:
    schedule.on_unit_predicted(
        attempt, UnitPredictedReport(UnitCoreTime(), 1, {}), receipt(attempt.unit), now
    )


def grid_and_log(schedule: InvertSchedule, gridder: Worker) -> UnitAttempt:
    attempt = feed(schedule, gridder)
    schedule.on_unit_gridded(
        attempt, UnitGriddedReport(IMAGES, 10, 1, 1, UnitCoreTime(), logged=True), 0.0
    )
    deliver(schedule, A, B)
    return attempt


def lose_and_reload(schedule: InvertSchedule, *workers: Worker) -> None:
    """B's facets start again from nothing, on A."""
    for worker in (B, *workers):
        schedule.worker_lost(worker, 0.0)
    schedule.place({A: [2, 3]})
    for facet in (2, 3):
        schedule.on_facet_loaded(
            schedule.facets.current[facet], np.zeros(schedule.plan.unit_count, bool)
        )


class TestUnitLogs:
    def test_a_lost_facet_is_rebuilt_from_the_logs_that_survive(self) -> None:
        schedule = inverting(units=2)
        kept, lost = grid_and_log(schedule, G1), grid_and_log(schedule, G2)
        lose_and_reload(schedule, G2)
        offers = schedule.take_offers(A)
        assert {(each.gridding, each.logged) for each in offers} == {(kept.id, True)}
        assert sorted(each.facet for offer in offers for each in offer.facets) == [2, 3]
        assert schedule.held[G1] == 0
        assert feed(schedule, G3).unit == lost.unit and feed(schedule, G1) is None

    def test_a_unit_that_has_gone_from_its_log_is_gridded_again(self) -> None:
        schedule = inverting(units=1)
        attempt = grid_and_log(schedule, G1)
        lose_and_reload(schedule)
        assert feed(schedule, G2) is None
        for offer in schedule.take_offers(A):
            schedule.on_offer_delivered(A, DeliveryReport(offer), 0.0)
        assert not schedule.take_offers(A) and feed(schedule, G2).unit == attempt.unit

    @pytest.mark.parametrize("logged", [True, False])
    def test_logged_units_stream_on_while_a_facet_is_away(self, logged: bool) -> None:
        schedule = inverting(units=1)
        schedule.evict_facet(schedule.facets.current[3])
        attempt = (grid_and_log if logged else grid)(schedule, G1)
        deliver(schedule, A, B)
        assert taken(schedule, ReleaseAttemptOrder) == [ReleaseAttemptOrder(attempt)] * logged
        assert schedule.held[G1] == (0 if logged else IMAGES) and feed(schedule, G2) is None
        schedule.place({A: [3]})
        schedule.on_facet_loaded(last := schedule.facets.current[3], np.zeros(1, bool))
        (offer,) = schedule.take_offers(A)
        assert (offer.logged, offer.facets) == (logged, (last,))
        schedule.on_offer_delivered(A, DeliveryReport(offer, [last]), 0.0)
        assert taken(schedule, FinishFacetOrder) == [FinishFacetOrder(last)]
        assert schedule.held[G1] == 0

    def test_a_unit_leaves_the_log_once_every_facet_has_saved_it(self) -> None:
        schedule = inverting(units=2)
        attempt, ledger = grid_and_log(schedule, G1), np.zeros(2, bool)
        ledger[attempt.unit] = True
        for incarnation in schedule.facets.current.values():
            assert taken(schedule, TrimLogOrder) == []
            schedule.checkpoint_to_commit(incarnation, (REF,), ledger)
        assert taken(schedule, TrimLogOrder) == [TrimLogOrder(attempt)]


class TestAdoption:
    def adopted(self) -> InvertSchedule:
        schedule = InvertSchedule(plan(3), (), 10.0, 0.0)
        for facet in range(4):
            schedule.adopt(FacetIncarnation(facet, 7, A))
        return schedule

    def test_only_what_the_ledgers_lack_is_gridded_and_only_once(self) -> None:
        schedule = self.adopted()
        schedule.begin(1, G1, 0.0, id=99)
        assert feed(schedule, G2) is None
        for incarnation in schedule.facets.current.values():
            schedule.on_facet_loaded(incarnation, np.array([True, False, False]))
        assert feed(schedule, G2).unit == 2 and feed(schedule, G3) is None

    def test_an_adopted_facet_is_not_taken_to_be_saved(self) -> None:
        schedule = self.adopted()
        for incarnation in schedule.facets.current.values():
            schedule.on_facet_loaded(incarnation, np.array([True, False, False]))
        schedule.tick(10.0)
        assert taken(schedule, SaveCheckpointOrder) and not schedule.can_suspend_without_loss


class TestInvert:
    def test_a_gridding_is_released_when_every_facet_has_it(self) -> None:
        schedule = inverting()
        attempt = grid(schedule, G1)
        deliver(schedule, A)
        assert taken(schedule, ReleaseAttemptOrder) == []
        deliver(schedule, B)
        assert taken(schedule, ReleaseAttemptOrder) == [ReleaseAttemptOrder(attempt)]

    def test_a_full_outbox_holds_its_gridder_back(self) -> None:
        schedule = inverting()
        for _ in range(3):
            grid(schedule, G1)
        assert feed(schedule, G1) is None
        assert feed(schedule, G2)
        deliver(schedule, A, B)
        assert feed(schedule, G1)

    def test_a_replay_goes_only_to_the_facets_that_lack_it(self) -> None:
        schedule = inverting()
        for _ in range(3):
            grid(schedule, G1)
            deliver(schedule, A, B)
        schedule.worker_lost(B, 0.0)
        schedule.place({A: [2, 3]})
        schedule.on_facet_loaded(schedule.facets.current[2], np.arange(20) < 3)
        schedule.on_facet_loaded(schedule.facets.current[3], np.arange(20) < 2)
        assert grid(schedule, G1).unit == 2
        assert [[each.facet for each in o.facets] for o in schedule.take_offers(A)] == [[3]]
        assert grid(schedule, G1).unit == 3

    def test_what_is_gridded_while_a_facet_is_away_is_kept_for_it(self) -> None:
        schedule = inverting()
        schedule.worker_lost(B, 0.0)
        attempt = grid(schedule, G1)
        deliver(schedule, A)
        schedule.place({A: [2, 3]})
        for facet in (2, 3):
            assert taken(schedule, ReleaseAttemptOrder) == []
            schedule.on_facet_loaded(schedule.facets.current[facet], np.zeros(20, bool))
            deliver(schedule, A)
        assert taken(schedule, ReleaseAttemptOrder) == [ReleaseAttemptOrder(attempt)]
        assert feed(schedule, G1).unit == 1

    def test_a_resumed_pass_grids_only_what_its_checkpoints_lack(self) -> None:
        schedule = InvertSchedule(plan(20), range(4), 1e6, 0.0)
        schedule.place({A: range(4)})
        assert feed(schedule, G1) is None
        for facet in range(4):
            schedule.on_facet_loaded(schedule.facets.current[facet], np.arange(20) < 15 + facet)
        assert feed(schedule, G1).unit == 15

    def test_a_zombie_is_not_believed(self) -> None:
        schedule = inverting(units=1)
        grid(schedule, G1)
        (offer,), zombie = schedule.take_offers(B), schedule.facets.current[2]
        schedule.evict_facet(zombie)
        schedule.on_offer_delivered(B, DeliveryReport(offer, list(offer.facets)), 0.0)
        assert taken(schedule, FinishFacetOrder) == [FinishFacetOrder(schedule.facets.current[3])]
        assert schedule.checkpoint_to_commit(zombie, (REF,), np.ones(1, bool)) is None
        schedule.on_facet_finished(zombie, REF, Tally())
        assert not schedule.tiles

    def test_a_late_delivery_to_a_replaced_facet_does_not_count_for_its_successor(self) -> None:
        schedule = inverting(units=1)
        grid(schedule, G1)
        (late,) = schedule.take_offers(B)
        schedule.evict_facet(schedule.facets.current[2])
        schedule.place({A: [2]})
        successor = schedule.facets.current[2]
        schedule.on_facet_loaded(successor, np.zeros(1, bool))
        schedule.on_offer_delivered(B, DeliveryReport(late, list(late.facets)), 0.0)
        assert taken(schedule, FinishFacetOrder) == [FinishFacetOrder(schedule.facets.current[3])]
        deliver(schedule, A)
        assert FinishFacetOrder(successor) in taken(schedule, FinishFacetOrder)

    def test_checkpoints_are_staggered_and_only_of_new_work(self) -> None:
        schedule = inverting(checkpoint_seconds=60)
        grid(schedule, G1)
        deliver(schedule, A, B)
        times = {}
        for now in range(200):
            schedule.tick(now)
            for action in taken(schedule, SaveCheckpointOrder):
                assert times.setdefault(action.incarnation.facet, now) == now
                schedule.checkpoint_to_commit(action.incarnation, (REF,), np.arange(20) < 1)
                schedule.on_checkpoint_save_ended(action.incarnation, now)
        assert times == {0: 30, 1: 40, 2: 50, 3: 60}

    @pytest.mark.parametrize(("losses", "saved"), [([60], 0), ([60, 61], 0), ([60, 120], 4)])
    def test_checkpoints_come_sooner_once_faults_keep_coming(self, losses, saved) -> None:
        schedule = inverting()
        grid(schedule, G1)
        deliver(schedule, A, B)
        facets = set()
        for now in range(130):
            if now in losses:
                schedule.worker_lost(Worker(f"lost at {now}", "elsewhere", GIB), now)
            schedule.tick(now)
            for action in taken(schedule, SaveCheckpointOrder):
                facets.add(action.incarnation.facet)
                schedule.on_checkpoint_save_ended(action.incarnation, now)
        assert len(facets) == saved

    def test_slow_checkpoints_leave_most_of_the_time_to_the_stream(self) -> None:
        schedule, begun = inverting(100, checkpoint_seconds=1), []
        for now in range(1, 62, 5):  # each save takes one round
            for action in taken(schedule, SaveCheckpointOrder):
                schedule.on_checkpoint_save_ended(action.incarnation, now)
                begun += [action.incarnation.facet] * (action.incarnation.host == A)
            grid(schedule, G1)
            deliver(schedule, A, B)
            schedule.tick(now)
        assert begun == [0, 1, 0, 1]

    def test_a_slow_store_is_not_asked_for_every_checkpoint_at_once(self, monkeypatch) -> None:
        monkeypatch.setattr("skyfacet.scheduler.invert.FEW_SAVES", 1)
        schedule, begun = inverting(checkpoint_seconds=1), []
        grid(schedule, G1)
        deliver(schedule, A, B)
        for now in range(10, 40, 10):
            schedule.tick(now)
            [save] = taken(schedule, SaveCheckpointOrder)
            schedule.on_checkpoint_save_ended(save.incarnation, now + 1)
            begun.append(save.incarnation.facet)
        assert begun == [0, 1, 2]

    def test_a_straggling_unit_is_gridded_again_and_the_loser_called_off(self) -> None:
        schedule = inverting(units=2)
        slow = feed(schedule, G1)
        finish(schedule, feed(schedule, G2), 1.0)
        assert feed(schedule, G2, 1.0) is None
        assert grid(schedule, G2, 10.0).unit == slow.unit
        assert taken(schedule, ReleaseAttemptOrder) == [ReleaseAttemptOrder(slow)]
        finish(schedule, slow, 11.0)
        assert [offer.gridder for offer in schedule.take_offers(A)] == [G2, G2]

    def test_a_unit_goes_round_a_cut_through_another_gridder(self) -> None:
        schedule = inverting()
        unit = grid(schedule, G1).unit
        deliver(schedule, A)
        cut(schedule, B)
        move_facets_off_slow_workers(schedule, [], {A, B}, 3, 0.0)
        assert feed(schedule, G1) is None
        assert grid(schedule, G2).unit == unit
        assert not schedule.take_offers(A)
        assert schedule.take_offers(B)

    def test_a_facet_worker_that_most_gridders_cannot_reach_loses_its_facets(self) -> None:
        schedule = inverting()
        grid(schedule, G1), grid(schedule, G2)
        cut(schedule, B)
        move_facets_off_slow_workers(schedule, [], {A, B}, 3, 0.0)
        assert schedule.facets.homeless == {2, 3}
        assert feed(schedule, G1)

    @pytest.mark.parametrize(("working", "moved"), [([A], {2, 3}), ([], set())])
    def test_facets_move_only_off_a_worker_that_is_slower_than_the_rest(self, working, moved):
        schedule = inverting()
        grid(schedule, G1)
        deliver(schedule, A, B)
        for gridder in (G1, G2) * 3:
            grid(schedule, gridder)
        for now in range(7):
            deliver(schedule, *working)
            schedule.tick(now)
            move_facets_off_slow_workers(schedule, [], {A, B}, 2, now)
        assert {
            action.incarnation.facet for action in taken(schedule, SaveCheckpointOrder)
        } == moved
        assert not schedule.facets.homeless
        schedule.tick(20.0)  # no checkpoint came, and by now a replay is cheaper
        assert {action.incarnation.facet for action in taken(schedule, DropFacetOrder)} == moved


class TestMoving:
    C, D = (Worker(name, name, 4 * GIB) for name in "cd")

    @pytest.mark.parametrize(("joined", "moved"), [([], set()), ([C], set()), ([C, D], {1, 3})])
    def test_facets_spread_to_new_workers_if_the_busiest_gains(self, joined, moved) -> None:
        schedule = predicting(4)
        rebalance(schedule, [], {A, B, *joined}, 10.0)
        assert schedule.facets.homeless == moved

    def test_a_facet_is_saved_before_it_makes_way(self) -> None:
        schedule = inverting()
        grid(schedule, G1)
        deliver(schedule, A, B)
        rebalance(schedule, [], {A, B, self.C, self.D}, 10.0)
        assert not schedule.facets.homeless
        for action in taken(schedule, SaveCheckpointOrder):
            schedule.checkpoint_to_commit(action.incarnation, (REF,), np.arange(20) < 1)
            schedule.on_checkpoint_save_ended(action.incarnation, 11.0)
        assert schedule.facets.homeless == {1, 3}

    def test_the_heir_of_a_lost_facet_is_no_laggard_for_being_the_only_one_at_work(self) -> None:
        schedule = inverting()
        for _ in range(18):
            grid(schedule, G1)
            deliver(schedule, A, B)
        schedule.worker_lost(B, 0.0)
        schedule.place({self.C: [2, 3]})
        for facet in (2, 3):
            schedule.on_facet_loaded(schedule.facets.current[facet], np.zeros(20, bool))
        for now in range(6):
            deliver(schedule, self.C)
            grid(schedule, G1, now), grid(schedule, G2, now)
            schedule.tick(now)
            move_facets_off_slow_workers(schedule, [], {A, self.C}, 2, now)
        assert not schedule.facets.away

    def test_facets_stay_if_the_new_workers_have_no_room(self) -> None:
        schedule = predicting(4)
        rebalance(schedule, [], {A, B, *(w._replace(memory=1) for w in (self.C, self.D))}, 10.0)
        assert not schedule.facets.homeless

    def test_probes_cannot_crowd_the_facets_onto_ever_fewer_workers(self) -> None:
        schedule, workers = predicting(4), {A, B, self.C, self.D}
        move_facets_off_slow_workers(schedule, [], workers, 2, 0.0, sluggish={B})
        schedule.place({self.C: [2, 3]})
        for facet in (2, 3):
            schedule.on_facet_loaded(schedule.facets.current[facet])
        move_facets_off_slow_workers(schedule, [], workers, 2, 1.0, sluggish={self.C})
        assert not schedule.facets.homeless

    def test_a_sluggish_worker_is_relieved_and_not_soon_used_again(self) -> None:
        schedule = predicting(4)
        move_facets_off_slow_workers(schedule, [], {A, B}, 2, 0.0, sluggish={B})
        schedule.place({A: [2, 3]})
        for facet in (2, 3):
            schedule.on_facet_loaded(schedule.facets.current[facet])
        rebalance(schedule, [], {A, B}, 100.0)
        assert not schedule.facets.homeless
        rebalance(schedule, [], {A, B}, 130.0)
        assert schedule.facets.homeless == {2, 3}


class TestFailingUnits:
    def run(self, outside_faults: bool, died: bool) -> list[FailRunOrder]:
        """Unit 0 is on every gridder that dies."""
        schedule = inverting(units=1)
        for now in range(2000):
            gridder = Worker(f"g{now}", f"node{now % 3}", 4 * GIB)
            if attempt := feed(schedule, gridder, now):
                schedule.failed(attempt, "It breaks.", now, died)
            elif outside_faults:
                schedule.failures.excuse_deaths(Part.UNIT)
            if failures := taken(schedule, FailRunOrder):
                return failures
        return []

    @pytest.mark.parametrize("died", [False, True])
    def test_a_unit_that_fails_every_time_fails_the_run(self, died: bool) -> None:
        assert self.run(False, died) == [FailRunOrder("Unit 0 fails every time. It breaks.")]

    def test_a_death_in_the_last_trial_does_not_hide_that_a_chunk_is_missing(self) -> None:
        """The coordinator suspends the run, and does not fail it, only if it is told that."""
        schedule = inverting(units=1)
        for now in range(UNIT_FAILURES + TRIES):
            attempt = feed(schedule, Worker(f"g{now}", f"node{now % 3}", 4 * GIB), now)
            if now < UNIT_FAILURES + TRIES - 1:
                schedule.failed(attempt, "A chunk is missing.", now)
            else:
                schedule.worker_lost(attempt.gridder, now)
                schedule.on_gridder_crashed(attempt, now)
        (order,) = taken(schedule, FailRunOrder)
        assert order.reason.endswith("A chunk is missing.")

    def test_another_error_in_the_last_trial_does_not_hide_it_either(self) -> None:
        schedule = inverting(units=1)
        reasons = ["A chunk is missing."] * (UNIT_FAILURES + TRIES - 1) + ["MemoryError"]
        for now, reason in enumerate(reasons):
            attempt = feed(schedule, Worker(f"g{now}", f"node{now % 3}", 4 * GIB), now)
            schedule.failed(attempt, reason, now)
        assert taken(schedule, FailRunOrder)[0].reason.endswith("A chunk is missing.")

    def test_deaths_prove_nothing_while_other_workers_die_too(self) -> None:
        assert self.run(outside_faults=True, died=True) == []

    def test_other_workers_deaths_do_not_excuse_an_exception(self) -> None:
        assert self.run(outside_faults=True, died=False)

    def test_a_unit_is_tried_alone_and_one_success_acquits_it(self) -> None:
        schedule, other = inverting(), inverting()
        for gridder in (G1, G2):
            feed(schedule, gridder)
            schedule.worker_lost(gridder, 0.0)
        trial = feed(schedule, G3)
        assert trial.alone
        assert choose_run_and_unit(G3, [schedule, other], 2, 0.0) is None
        assert feed(schedule, G1) is None
        finish(schedule, trial)
        assert not feed(schedule, G1).alone


class TestResidual:
    def half_finished(self) -> InvertSchedule:
        """A's facets have written their tiles, and B's lack the only unit."""
        schedule = inverting(1, kind=ResidualSchedule)
        grid(schedule, G1)
        deliver(schedule, A)
        for action in taken(schedule, FinishFacetOrder):
            schedule.on_facet_finished(action.incarnation, REF, Tally())
        return schedule

    def test_a_replay_waits_for_the_models_of_finished_facets_too(self) -> None:
        schedule = self.half_finished()
        assert taken(schedule, DropFacetOrder) == []
        for worker in (G1, A):
            schedule.worker_lost(worker, 0.0)
        assert feed(schedule, G2) is None
        schedule.take_offers(B)
        schedule.place({B: [0, 1]})
        for facet in (0, 1):
            schedule.on_facet_loaded(schedule.facets.current[facet], np.zeros(1, bool))
        grid(schedule, G2)
        deliver(schedule, B)
        assert [action.incarnation.facet for action in taken(schedule, FinishFacetOrder)] == [2, 3]

    def test_a_finished_facet_can_leave_a_worker_that_is_cut_off(self) -> None:
        schedule = self.half_finished()
        schedule.move_facets_off_workers(schedule.facets.on(A), 0.0)
        assert schedule.demand(0.0).homeless == [0, 1]


def test_a_facet_that_dies_while_it_is_being_moved_counts_as_restored() -> None:
    schedule = inverting()
    grid(schedule, G1)
    deliver(schedule, A, B)
    schedule.move_facets_off_workers(schedule.facets.on(A), 1.0)
    schedule.worker_lost(A, 1.0)
    schedule.place({B: [0, 1]})
    for facet in (0, 1):
        schedule.on_facet_loaded(schedule.facets.current[facet], np.arange(20) == 0)
    assert schedule.counts["facets_restored"] == 2


class TestPredict:
    def test_only_committed_receipts_count(self) -> None:
        schedule = predicting(4, [(0, receipt(0)), (2, receipt(2))])
        for unit in (1, 3):
            attempt = feed(schedule, G1)
            assert attempt.unit == unit
            write(schedule, attempt)
        assert (schedule.durable_fraction_with([]), schedule.fraction_processed, schedule.done) == (
            0.5,
            1,
            False,
        )
        schedule.on_receipts_committed(schedule.receipts_to_commit())
        assert (schedule.tally, schedule.done) == (Tally(4, 40), True)

    def test_the_first_receipt_wins(self) -> None:
        schedule = predicting(2)
        slow = feed(schedule, G1)
        write(schedule, feed(schedule, G2), 1.0)
        write(schedule, feed(schedule, G2, 10.0), 10.0)
        schedule.on_receipts_committed(schedule.receipts_to_commit())
        write(schedule, slow, 11.0)
        assert (schedule.tally, schedule.done) == (Tally(2, 20), True)

    def test_units_that_only_write_leave_the_core_to_others_up_to_a_bound(self) -> None:
        schedule, writing = predicting(MAX_WRITING + 1), []
        while attempt := feed(schedule, G1):
            schedule.on_attempt_computed(attempt)
            writing.append(attempt)
        assert (len(writing), schedule.active_attempt_count, schedule.fraction_processed) == (
            MAX_WRITING,
            0,
            0,
        )
        assert not schedule.can_suspend_without_loss and "g1" in occupied_nodes(schedule)
        write(schedule, writing[0])
        assert feed(schedule, G1).unit == MAX_WRITING

    def test_a_unit_whose_gridder_dies_before_its_receipt_is_predicted_again(self) -> None:
        schedule = predicting(1)
        schedule.on_attempt_computed(attempt := feed(schedule, G1))
        schedule.worker_lost(G1, 0.0)
        write(schedule, attempt)
        assert (schedule.receipts_to_commit(), feed(schedule, G2).unit) == ({}, attempt.unit)

    def test_a_unit_whose_writes_hang_is_repeated_by_another_gridder(self) -> None:
        schedule = predicting(2)
        schedule.on_attempt_computed(stuck := feed(schedule, G1))
        write(schedule, feed(schedule, G2), 1.0)
        assert feed(schedule, G1, 10.0) is None
        assert feed(schedule, G2, 10.0).unit == stuck.unit

    def test_a_batch_fits_in_one_commit(self) -> None:
        schedule = predicting(150)
        while attempt := feed(schedule, G1):
            write(schedule, attempt)
        assert len(schedule.receipts_to_commit()) == MAX_RECEIPTS

    def test_units_wait_while_a_facet_is_reloaded(self) -> None:
        schedule = predicting(4)
        attempt = feed(schedule, G1)
        schedule.worker_lost(B, 0.0)
        schedule.on_facet_worker_unreachable(attempt, B, 0.0)
        schedule.place({A: [2, 3]})
        for facet in (2, 3):
            assert feed(schedule, G1) is None
            schedule.on_facet_loaded(schedule.facets.current[facet])
        assert feed(schedule, G1).unit == attempt.unit


class TestSharing:
    def test_a_new_run_gets_the_next_free_place(self) -> None:
        large, small = inverting(1000), inverting(4)
        feed(large, G1), feed(large, G2), feed(large, G2)
        assert choose_run_and_unit(G2, [large, small], 2, 0.0) is None
        assert choose_run_and_unit(G1, [large, small], 2, 0.0) == (small, 0)

    def test_outboxes_of_different_runs_share_the_cap(self) -> None:
        first, second = inverting(), inverting()
        snug = Worker("snug", "snug", first.plan.gridder_bytes)
        grid(first, snug), grid(first, snug), grid(second, snug)
        assert choose_run_and_unit(snug, [first, second], 2, 0.0) is None
        deliver(first, A, B)
        assert choose_run_and_unit(snug, [first, second], 2, 0.0)

    def test_the_last_unit_is_not_queued_behind_another(self) -> None:
        schedule = inverting(units=2)
        assert feed(schedule, G1)
        assert feed(schedule, G1) is None
        assert feed(schedule, G2)

    @pytest.mark.parametrize(("seconds", "is_queued"), [(1, True), (3600, False)])
    def test_beside_another_run_only_short_last_units_are_queued(self, seconds, is_queued) -> None:
        planes = PredictSchedule(replace(plan(2), costs=np.full(2, float(seconds))), (), 0.0)
        planes.place({A: [0, 1], B: [2, 3]})
        for incarnation in planes.facets.current.values():
            planes.on_facet_loaded(incarnation)
        feed(planes, G1), feed(other := inverting(1), G2)
        assert bool(choose_run_and_unit(G1, [planes, other], 2, 0.0)) == is_queued
        assert choose_run_and_unit(G2, [planes, other], 2, 0.0) == (planes, 1)

    def test_a_unit_is_not_queued_behind_one_that_will_outlast_the_rest(self) -> None:
        schedule = inverting(units=20)
        schedule.plan.costs[0] = 15
        assert feed(schedule, G1).unit == 0
        assert feed(schedule, G1) is None
        assert feed(schedule, G2) and feed(schedule, G2)

    def test_a_small_runs_last_unit_does_not_wait_for_a_long_run_to_end(self) -> None:
        long, small = inverting(units=20), inverting(units=1)
        assert feed(long, G1)
        assert choose_run_and_unit(G1, [long, small], 2, 0.0) == (small, 0)


def test_a_predict_into_a_remote_store_takes_its_cheapest_dense_units_first():
    costs, sizes = np.array([7.0, 9, 8, 3, 2, 1]), np.array([1, 1, 1, 50, 50, 50])
    schedule = PredictSchedule(replace(plan(6), slots=100, costs=costs, sizes=sizes), (), 0.0, True)
    schedule.facets.away.clear()
    units = []
    while attempt := feed(schedule, G1):
        units.append(attempt.unit)
        write(schedule, attempt)
    assert units == [1, 5, 4, 2, 3, 0]


@pytest.mark.parametrize("remote", [False, True])
def test_a_unit_is_handed_out_early_if_it_must_wait_for_a_remote_store(remote):
    schedule = PredictSchedule(replace(plan(4), costs=np.ones(4)), (), 0.0)
    schedule.facets.away.clear()
    schedule.remote_store = remote
    schedule.begin(0, G1, 0.0)
    assert (schedule.next_unit(G1, False, 2, 0.0) is not None) == remote
    schedule.on_attempt_computed(schedule.begin(1, G2, 0.0))
    assert schedule.next_unit(G1, False, 2, 0.0) is None


def test_a_long_unit_is_not_queued_behind_another_at_the_end_of_a_pass():
    schedule = PredictSchedule(replace(plan(4), costs=np.full(4, 10.0)), (), 0.0)
    schedule.facets.away.clear()
    schedule.remote_store = True
    schedule.begin(0, G1, 0.0)
    assert schedule.next_unit(G1, False, 2, 0.0) is None


@pytest.mark.parametrize(("slots", "wanted"), [(100, [1, 3, 2, 4, 0, 5]), (0, [0, 1, 2, 3, 4, 5])])
def test_a_predict_mixes_dense_units_with_costly_ones_if_all_planes_are_resident(slots, wanted):
    costs, sizes = np.array([7.0, 9, 8, 3, 2, 1]), np.array([1, 1, 1, 50, 50, 50])
    schedule = PredictSchedule(replace(plan(6), slots=slots, costs=costs, sizes=sizes), (), 0.0)
    schedule.facets.away.clear()
    units = []
    while attempt := feed(schedule, G1):
        units.append(attempt.unit)
        write(schedule, attempt)
    assert units == wanted


class TestDraining:
    def test_gridders_empty_and_then_facets_move_by_a_checkpoint(self) -> None:
        schedule, leaving = inverting(), {G1.node, B.node}
        attempt = feed(schedule, G1)
        for step in (lambda: finish(schedule, attempt), lambda: deliver(schedule, A, B)):
            move_work_off_nodes(schedule, leaving, 10.0)
            assert not schedule.facets.away and leaving <= occupied_nodes(schedule)
            step()
        move_work_off_nodes(schedule, leaving, 10.0)
        move_work_off_nodes(schedule, leaving, 10.0)
        saves = taken(schedule, SaveCheckpointOrder)
        assert [each.incarnation.facet for each in saves] == [2, 3]
        for action in saves:
            assert occupied_nodes(schedule) == {A.node, B.node}
            schedule.checkpoint_to_commit(action.incarnation, (REF,), np.arange(20) < 1)
            schedule.on_checkpoint_save_ended(action.incarnation, 11.0)
        assert (occupied_nodes(schedule), schedule.counts["facets_moved"]) == ({A.node}, 2)

    def test_an_outbox_that_is_kept_for_a_homeless_facet_holds_up_no_drain(self) -> None:
        schedule = inverting()
        schedule.worker_lost(B, 0.0)
        grid(schedule, G1)
        deliver(schedule, A)
        assert occupied_nodes(schedule) == {A.node}


class TestWaitingEnds:
    def test_facets_are_not_moved_if_admission_would_put_them_back(self) -> None:
        small = [Worker(f"s{n}", f"s{n}", 2 * GIB) for n in range(3)]
        large = [Worker(f"l{n}", f"l{n}", 8 * GIB) for n in range(3)]
        workers, leader = {*small, *large}, {small[0]}
        schedule = PredictSchedule(plan_of(units=4, facets=16), (), 0.0)
        demand = replace(schedule.demand(0.0), shunned=leader)
        schedule.place(assign_facets_to_workers(demand, [], workers))
        for each in list(schedule.facets.current.values()):
            schedule.on_facet_loaded(each)
        rebalance(schedule, [], workers, 10.0, leader)
        assert not schedule.facets.homeless

    def test_a_host_steps_aside_if_every_gridder_sits_out(self) -> None:
        cuts, hosts = BrokenConnections(), [Worker(name, name, GIB) for name in "abcd"]
        for gridder, host in zip("abc", hosts[::-1], strict=False):
            cuts.report(Worker(f"g{gridder}", gridder, GIB), host, 0.0)
        assert not cuts.cut_off(hosts, 4, 0.0)
        cuts.report(Worker("gd", "d", GIB), hosts[0], 0.0)
        assert len(cuts.cut_off(hosts, 4, 0.0)) == 1

    def test_a_pause_loses_no_facet_that_has_finished(self) -> None:
        schedule = inverting(units=1)
        grid(schedule, G1)
        deliver(schedule, A)
        for action in taken(schedule, FinishFacetOrder):
            schedule.on_facet_finished(action.incarnation, REF, Tally())
        schedule.worker_lost(B, 0.0)
        schedule.winding_down = True
        schedule.tick(1.0)
        assert schedule.tiles and not schedule.can_suspend_without_loss
        for unsaved in ((0, 1), (1,)):
            schedule.tick(2.0)
            assert taken(schedule, SaveFinishedOrder) == [SaveFinishedOrder(unsaved)]
            assert not schedule.can_suspend_without_loss
            schedule.on_finished_facets_saved(unsaved[:1])
        assert schedule.can_suspend_without_loss

    def test_a_pause_does_not_wait_for_a_facet_that_has_no_room(self) -> None:
        schedule = inverting()
        grid(schedule, G1)
        deliver(schedule, A)
        schedule.worker_lost(B, 0.0)
        schedule.winding_down = True
        for now in (1.0, 2.0):  # a worker saves one facet at a time
            schedule.tick(now)
            for action in taken(schedule, SaveCheckpointOrder):
                schedule.checkpoint_to_commit(action.incarnation, (REF,), np.arange(20) < 1)
                schedule.on_checkpoint_save_ended(action.incarnation, now)
        assert schedule.can_suspend_without_loss


def crowd_near_its_end(slowness: float, nodes: int = 10) -> tuple[InvertSchedule, list, list]:
    """Four gridders on each node have done a unit in 1 s, but node 0's took `slowness` seconds.

    One of those has just begun another unit, with the last of all queued behind it.
    """
    gridders = [Worker(f"g{each}", f"n{each // 4}", 4 * GIB) for each in range(4 * nodes)]
    schedule = inverting(len(gridders) + 2)
    for unit, gridder in enumerate(gridders):
        report, ends = UnitGriddedReport(0, 10, 1, 1, UnitCoreTime()), slowness if unit < 4 else 1
        schedule.on_unit_gridded(schedule.begin(unit, gridder, 0.0), report, ends)
    last = [schedule.begin(len(gridders) + each, gridders[0], 10.0) for each in range(2)]
    return schedule, gridders, last


def test_idle_gridders_repeat_what_a_slow_node_has_only_just_begun() -> None:
    schedule, gridders, (running, queued) = crowd_near_its_end(3)
    assert feed(schedule, gridders[1], 10.1) is None  # which is as slow
    repeats = [feed(schedule, gridder, 10.1) for gridder in gridders[4:7]]
    assert [each and each.unit for each in repeats] == [queued.unit, running.unit, None]
    schedule.actions.clear()
    finish(schedule, repeats[1], 11.1)
    assert ReleaseAttemptOrder(running) in schedule.actions


def test_a_unit_at_the_usual_pace_is_repeated_only_once_it_is_late() -> None:
    schedule, gridders, (running, queued) = crowd_near_its_end(1)
    assert feed(schedule, gridders[4], 10.0).unit == queued.unit
    assert feed(schedule, gridders[5], 11.5) is None
    assert feed(schedule, gridders[5], 12.0).unit == running.unit


def test_a_few_gridders_repeat_only_overdue_units() -> None:
    schedule, gridders, _ = crowd_near_its_end(3, nodes=8)
    assert feed(schedule, gridders[4], 10.1) is None
