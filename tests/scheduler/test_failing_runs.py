import pickle
import random
from collections.abc import Iterable
from itertools import accumulate, count

import pytest

from skyfacet.scheduler.failures.rows import Outcome, Part, Row, Rows, Weight, Work
from skyfacet.scheduler.failures.table import FailureTable
from skyfacet.scheduler.failures.verdict import (
    LONGEST_HEAD_START,
    LONGEST_RETRY,
    RUN_CRASHES,
    TRIES,
    Quorum,
    Verdict,
    facet_due,
    unit_due,
    verdict,
)

RESTART_SECONDS = 3.0
OVERFLOWS = 3


def is_faulty(table: FailureTable, run: str, part: Part = Part.WORKERS) -> bool:
    return verdict(table.rows(Work(run, part)), Quorum()) is Verdict.FAULTY


def is_failed(kills: Iterable[float]) -> bool:
    """A run that never gets further, on a worker that something else kills at these times."""
    table, admitted = FailureTable(), 0.0
    for now in kills:
        resting = table.rest_left("run", now)
        quarantined = table.report_crash("", now, {} if resting else {"run": (0.5, now - admitted)})
        if any(is_faulty(table, run) for run in quarantined):
            return True
        admitted = next(at for at in count(now) if not table.rest_left("run", at))
    return False


def test_a_run_that_kills_all_its_workers_whenever_it_runs_is_faulty() -> None:
    table, now = FailureTable(), 0.0
    for death in range(1, RUN_CRASHES + TRIES + 1):
        while table.rest_left("run", now):
            now += 1
        now += 5
        quarantined = table.report_crash("", now, {"run": (0.5, 5)})
        assert quarantined == (["run"] if death >= RUN_CRASHES else [])
        assert is_faulty(table, "run") == (death == RUN_CRASHES + TRIES)
        assert table.report_crash("", now + 1, {}) == []  # another of its workers, noticed later


@pytest.mark.parametrize("period", [3, 10, 60, 600, 3600])
def test_regular_kills_fail_no_run(period: int) -> None:
    assert not is_failed(range(period, 200 * period, period))


def test_spells_of_random_kills_seldom_fail_a_run() -> None:
    def spell(seed: int) -> Iterable[float]:
        dice = random.Random(seed)
        return accumulate(RESTART_SECONDS + dice.expovariate(1 / 20) for _ in range(30))

    assert sum(is_failed(spell(seed)) for seed in range(300)) <= 1


def test_one_long_try_costs_no_rest_and_a_faulty_run_only_one_try_more() -> None:
    table = FailureTable()
    for death in range(1, RUN_CRASHES + TRIES + 2):
        table.report_crash("", now := 1e6 * death, {"run": (0.5, 3600)})
        assert bool(table.rest_left("run", now + 3600)) == (death > RUN_CRASHES + 1)
        assert is_faulty(table, "run") == (death == RUN_CRASHES + TRIES + 1)


@pytest.mark.parametrize("kills", [5, 6, 7, 9, 10, 11])
def test_a_daily_burst_of_kills_fails_no_run(kills: int) -> None:
    assert not is_failed(86_400 * day + 1800 * n for day in range(1, 9) for n in range(kills))


def test_deaths_in_company_quarantine_runs_but_fail_none() -> None:
    table, both = FailureTable(), {"a": (0, 1), "b": (0, 1)}
    quarantined = [table.report_crash("", 1000.0 * death, both) for death in range(20)]
    assert quarantined[-1] == ["a", "b"]
    assert not any(is_faulty(table, run) or table.rest_left(run, 19_000) for run in both)


def test_a_run_that_gets_further_is_not_quarantined() -> None:
    table = FailureTable()
    assert not any(
        table.report_crash("", 10.0 * step, {"run": (step / 20, 1)}) for step in range(20)
    )


def overflow(table: FailureTable, **progress: float) -> list[str]:
    table.report_overflow("", 0.0, progress)
    return [run for run in progress if is_faulty(table, run, Part.MEMORY)]


def test_only_overflows_of_a_run_alone_make_it_faulty() -> None:
    table = FailureTable()
    assert not any(overflow(table, a=0.0, b=0.0) for _ in range(2 * OVERFLOWS))
    assert table.is_quarantined(Work("a", Part.MEMORY), 0.0)
    faulty = [overflow(table, b=0.0) for _ in range(OVERFLOWS)]
    assert faulty == [[]] * (OVERFLOWS - 1) + [["b"]]


def test_a_run_that_overflows_but_gets_further_leaves_quarantine() -> None:
    table = FailureTable()
    assert not any(overflow(table, a=step / 10) for step in range(9))
    assert not table.is_quarantined(Work("a", Part.MEMORY), 0.9)


def test_a_unit_passes_through_every_state() -> None:
    work, quorum = Work("run", Part.UNIT), Quorum(frozenset("abc"))
    shared = Row(work, "a", Outcome.ERROR, 0.0, weight=Weight.SHARED)
    rows = [shared, shared, *(Row(work, node, Outcome.ERROR, 0.0) for node in "aaaab")]
    states = [verdict(Rows(rows[:count]), quorum).name for count in range(8)]
    assert states == ["CLEAR", "RETRY", *["QUARANTINED"] * 4, "UNCONFIRMED", "FAULTY"]


def test_a_long_outage_neither_fills_the_table_nor_shortens_the_retries() -> None:
    table, work = FailureTable(), Work("run", Part.FACET)
    for now in range(100):
        rows = table.report(Row(work, "ab"[now % 2], Outcome.ERROR, now, weight=Weight.EXCUSED))
    assert len(rows) <= 12
    assert facet_due(rows, "a") == 99 + LONGEST_RETRY
    assert verdict(rows, Quorum()) is Verdict.RETRY
    assert pickle.loads(pickle.dumps(table)) == table


def test_failures_from_before_a_units_quarantine_do_not_shorten_the_head_start() -> None:
    table, work = FailureTable(), Work("run", Part.UNIT)
    for weight in [Weight.SHARED] * 5 + [Weight.EXCUSED] * 20:
        rows = table.report(Row(work, "a", Outcome.ERROR, 0.0, weight=weight))
    due = [unit_due(rows, node, Quorum(frozenset("ab"))) for node in "ab"]
    assert due == [LONGEST_HEAD_START, 0]
