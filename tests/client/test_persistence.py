"""How long a request is repeated, on a clock that only its pauses move."""

from itertools import chain, cycle, repeat
from types import SimpleNamespace

import pytest

from skyfacet.api.schemas import BusyError, FencedError
from skyfacet.client import pace
from skyfacet.client.persistence import (
    QUEUE_FACTOR,
    NoAnswerError,
    Persistence,
    RebuffedError,
    ServiceFaultError,
)
from skyfacet.errors import UnavailableError

SILENCE, REBUFF = NoAnswerError("silent"), RebuffedError("400")


def seconds_until_given_up(errors, patience, first_try=0.0, successes=lambda now: 0):
    now = 0.0
    persistence = Persistence(patience, 3, lambda: successes(now), lambda: now)
    now += first_try
    for error in errors:
        if (pause := persistence.pause_after(error)) is None:
            break
        now += pause
    return now


@pytest.mark.parametrize("error", [SILENCE, UnavailableError("away"), BusyError("full", 2)])
def test_an_outage_is_outwaited_for_the_patience(error):
    assert 30 <= seconds_until_given_up(repeat(error), 30) <= 34


def test_a_try_that_was_at_work_for_long_does_not_use_the_patience_up():
    assert 527 <= seconds_until_given_up(repeat(SILENCE), 30, first_try=500) <= 528


@pytest.mark.parametrize("error", [BusyError("busy"), FencedError("void", fence=1)])
def test_a_request_waits_longer_for_its_turn_but_not_for_ever(error):
    assert 0 <= seconds_until_given_up(repeat(error), 30) - 30 * QUEUE_FACTOR <= 6
    assert seconds_until_given_up(chain([error] * 3, repeat(SILENCE)), 30) < 40


@pytest.mark.parametrize("error", [REBUFF, ServiceFaultError("500")])
def test_what_cannot_pass_ends_an_upload_within_seconds(error):
    assert seconds_until_given_up(repeat(error), 3600) <= 7


def test_rebuffs_end_nothing_while_others_get_through_or_the_service_is_also_away():
    assert seconds_until_given_up(repeat(REBUFF), 100, successes=int) >= 100
    assert seconds_until_given_up(cycle([REBUFF, SILENCE]), 100) >= 100


def test_one_fault_after_a_long_outage_is_no_reason_to_give_up():
    errors = chain([SILENCE] * 20, [ServiceFaultError("500")], repeat(SILENCE))
    assert seconds_until_given_up(errors, 100) >= 100


@pytest.mark.parametrize("size", [0, 2**21], ids=["download", "upload"])
def test_a_moving_transfer_is_repeated_only_if_a_younger_one_has_finished(monkeypatch, size):
    monkeypatch.setattr(pace, "time", clock := SimpleNamespace(monotonic=lambda: 0.1))
    (known := pace.Pace()).note(size, began=0)
    clock.monotonic = lambda: 100
    assert known.judge(size, began=1, is_moving=True) == "well"
    assert known.judge(size, began=1, is_moving=False) == "late"
    known.note(size, began=99.9)
    assert known.judge(size, began=1, is_moving=True) == "late"
