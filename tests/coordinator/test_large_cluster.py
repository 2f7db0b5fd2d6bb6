"""The real coordinator with 2,000 stand-in gridders, whose calls cost it 4 ms each.

That gives it the bursts of over 20,000.
"""

from collections import Counter

import pytest

from benchmarks.rehearsal.director import Outcome
from benchmarks.rehearsal.hardware import Hardware
from benchmarks.rehearsal.workers import StandInRuntime
from skyfacet.coordinator import dispatcher
from tests.support.rehearsals import UNIT_SECONDS, rehearse


@pytest.fixture(scope="module")
def overloaded() -> Outcome:
    return rehearse(Hardware(16, 125, 1024, call_seconds=4e-3), units_each=2)


def test_a_first_round_of_16_seconds_does_not_stop_the_heartbeat(overloaded: Outcome) -> None:
    """Its supervisor kills a coordinator whose heartbeat stops, and the next would fare alike."""
    [step] = overloaded.steps
    assert step.needs["coordinator"] > 16
    assert overloaded.longest_silence < 2


def test_an_overloaded_coordinator_retires_no_healthy_worker(overloaded: Outcome) -> None:
    assert overloaded.retired_workers == 0


def test_small_runs_do_not_wait_for_the_long_units_of_a_large_one() -> None:
    seconds = rehearse(Hardware(8, 8, 64), units_each=3, small_run_seconds=8).small_run_seconds
    assert len(seconds) > 10
    assert max(seconds) < UNIT_SECONDS / 4


def test_a_small_run_costs_no_call_or_search_for_each_worker_of_the_cluster(monkeypatch) -> None:
    send, choose, counts = StandInRuntime.send, dispatcher.choose_run_and_unit, Counter[str]()

    def counted_send(self, name, method, *arguments):
        counts[method.__name__] += 1
        return send(self, name, method, *arguments)

    def counted_choice(*arguments):
        counts["choices"] += 1
        return choose(*arguments)

    monkeypatch.setattr(StandInRuntime, "send", counted_send)
    monkeypatch.setattr(dispatcher, "choose_run_and_unit", counted_choice)
    outcome = rehearse(Hardware(100, 2, 64), units_each=1, small_run_seconds=8)
    assert len(outcome.small_run_seconds) > 2
    assert counts["forget"] <= counts["make_room"]
    assert counts["choices"] < 10 * counts["grid"]
