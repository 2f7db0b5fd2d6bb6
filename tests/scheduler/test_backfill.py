"""Gridders are lent by how long units really take, and not only by how long they were planned."""

from collections import Counter
from types import SimpleNamespace

from skyfacet.scheduler.backfill import Backfill
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.schedule import UnitAttempt

GRIDDERS = {Worker(f"gridder{each}", "node", 2**30) for each in range(2)}


class Pass:
    """A small pass of brief units, by its plan, with one attempt on each gridder since `since`."""

    cost, longest_unit = 0.2, 0.1
    plan = SimpleNamespace(unit_count=2, gridder_bytes=0)

    def __init__(self, since: float) -> None:
        self.actions, self.counts = [], Counter()
        self.running = {
            id: UnitAttempt(id, id, gridder, since, 0.1, False)
            for id, gridder in enumerate(GRIDDERS)
        }

    def attempts_on(self, gridder: Worker) -> list[UnitAttempt]:
        return [each for each in self.running.values() if each.gridder == gridder]


def test_units_that_prove_long_are_called_off_for_a_run_that_waits_behind_them():
    backfill, slow, waiting = Backfill(0.0), Pass(since=0.0), Pass(since=0.5)
    for now in (0.0, 1.0):
        backfill.update([slow, waiting], GRIDDERS, now)
    assert not backfill.lent
    backfill.update([slow, waiting], GRIDDERS, 10.0)
    [lent] = backfill.lent
    assert [each.attempt.gridder for each in slow.actions] == [lent] and not waiting.actions
    slow.running.clear()
    backfill.update([slow, waiting], GRIDDERS, 10.1)
    assert backfill.runs_barred_from(lent) == {slow}


def test_a_borrower_is_not_offered_to_the_gridders_that_have_long_units():
    backfill, slow, waiting = Backfill(0.0), Pass(since=0.0), Pass(since=0.5)
    for now in (0.0, 1.0, 10.0):
        backfill.update([slow, waiting], GRIDDERS, now)
    everyone = GRIDDERS | {idle := Worker("idle", "node", 2**30)}
    assert backfill.open_to([waiting], everyone) == backfill.lent | {idle} != everyone
    assert backfill.open_to([waiting, slow], everyone) == everyone
