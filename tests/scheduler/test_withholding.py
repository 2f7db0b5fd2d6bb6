"""A predict's receipts are withheld until what it has written shows that it is accurate."""

from skyfacet.data.amplitudes import PredictedSums
from skyfacet.data.chunks import Tally
from skyfacet.scheduler.messages import UnitCoreTime, UnitPredictedReport, Worker
from skyfacet.scheduler.predict import PredictSchedule
from skyfacet.state.artifacts import Receipt
from tests.support.plans import GIB, plan_of

GRIDDER = Worker("gridder", "node", GIB)
PLAN = plan_of(units=6)


def predicting(*committed: int) -> PredictSchedule:
    """Return a schedule whose chunks may be read once they have a power of 3."""
    receipts = [(unit, Receipt(Tally(1, 10))) for unit in committed]
    schedule = PredictSchedule(PLAN, receipts, 0.0, may_be_read=lambda _, sums: sums.power >= 3)
    schedule.facets.away.clear()
    return schedule


def write_next(schedule: PredictSchedule, power: float) -> int:
    unit = schedule.next_unit(GRIDDER, True, 1, 0.0)
    assert unit is not None
    receipt = Receipt(Tally(1, 10), sums=PredictedSums(1, power))
    report = UnitPredictedReport(UnitCoreTime(), 1, {})
    schedule.on_unit_predicted(schedule.begin(unit, GRIDDER, 0.0), report, receipt, 0.0)
    return unit


def test_receipts_are_committed_together_once_the_result_is_large_enough():
    schedule = predicting()
    units = [write_next(schedule, 1), write_next(schedule, 1)]
    assert not schedule.receipts_to_commit()
    units += [write_next(schedule, 1), write_next(schedule, 0)]
    assert list(schedule.receipts_to_commit()) == units


def test_a_pass_that_never_shows_it_ends_with_no_receipt():
    schedule = predicting()
    for _ in range(PLAN.unit_count):
        write_next(schedule, 0.1)
    assert schedule.done and not schedule.receipts_to_commit()
    assert schedule.tally.chunks == PLAN.unit_count


def test_a_new_coordinator_withholds_nothing_once_some_chunk_could_be_read():
    schedule = predicting(0)
    assert [write_next(schedule, 0)] == list(schedule.receipts_to_commit())


def test_a_pass_that_is_asked_to_stop_goes_on_until_it_can_save_its_work():
    schedule = predicting()
    write_next(schedule, 1)
    schedule.winding_down = True
    assert schedule.has_unsavable_work and not schedule.can_suspend_without_loss
    write_next(schedule, 2)
    assert schedule.next_unit(GRIDDER, True, 1, 0.0) is None
    schedule.on_receipts_committed(schedule.receipts_to_commit())
    assert schedule.can_suspend_without_loss


def test_the_brightest_chunk_goes_first_and_only_once():
    usual = predicting()
    *others, last = (write_next(usual, 1) for _ in range(PLAN.unit_count))
    schedule = predicting()
    schedule.hand_out_first(int(PLAN.unit(last)[0]))
    assert [write_next(schedule, 1) for _ in range(PLAN.unit_count)] == [last, *others]
    assert not schedule.has_units_left
