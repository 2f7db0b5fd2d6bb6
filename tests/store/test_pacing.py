"""A process gives a slow link no more than it can carry in time. The clock here is made up."""

import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from skyfacet.store import pacing
from skyfacet.store.hedged import HedgedStore
from skyfacet.store.pacing import LARGE_BYTES, UNIT_BYTES, TypicalRequestTime

STRIPE = 2 * UNIT_BYTES


@pytest.fixture
def clock(monkeypatch) -> SimpleNamespace:
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


def request(usual: TypicalRequestTime, clock: SimpleNamespace, seconds: float) -> None:
    clock.now += 0.001
    with usual.timing(STRIPE):
        clock.now += seconds


def test_one_timeout_shows_that_a_link_has_become_slow_and_one_quick_request_that_it_is_not(clock):
    usual = TypicalRequestTime()
    for _ in range(32):
        request(usual, clock, 0.05)
    assert usual.piece_bytes(STRIPE, 1.0) == STRIPE
    request(usual, clock, 20)
    assert usual.link_is_full and usual.piece_bytes(STRIPE, 1.0) == LARGE_BYTES
    request(usual, clock, 0.05)
    assert usual.link_is_quick and usual.piece_bytes(STRIPE, 1.0) == STRIPE


def test_a_slow_request_that_others_overtook_says_nothing_of_the_link(clock):
    usual = TypicalRequestTime()
    with usual.timing(STRIPE):
        request(usual, clock, 0.05)
        clock.now += 20
    assert usual.link_is_quick


def test_a_gridders_reads_take_turns_once_they_are_slow(clock):
    def get(*_: object) -> memoryview:
        under_way.append(None)
        crowds.append(len(under_way))
        time.sleep(0.01)  # in which others would begin
        clock.now += 10
        under_way.pop()
        return memoryview(b"")

    under_way, crowds, route = [], [], SimpleNamespace(get=get)
    store = HedgedStore(route, SimpleNamespace(get=lambda *_: time.sleep(60)), streams=True)
    store.get("first", UNIT_BYTES)
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(store.get, "abcdefgh", [UNIT_BYTES] * 8))
    assert crowds == [1] * 9
