"""The wrapper that gives any store short deadlines and second attempts."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from skyfacet.errors import NotFoundError, StoreFullError, UnavailableError
from skyfacet.network.failover import Failover
from skyfacet.store import hedged
from skyfacet.store.hedged import HedgedStore
from skyfacet.store.memory import MemoryStore
from tests.support.servers import wait_until


class Route:
    """One way to a store. Its requests wait while it is closed."""

    def __init__(self, store: MemoryStore, is_open: bool, error: Exception | None = None) -> None:
        self.store, self.error, self.requests, self.open = store, error, 0, threading.Event()
        if is_open:
            self.open.set()

    def __getattr__(self, name):
        def call(*arguments):
            self.requests += 1
            self.open.wait(60)
            if self.error:
                raise self.error
            return getattr(self.store, name)(*arguments)

        return call


@pytest.fixture
def objects(monkeypatch) -> MemoryStore:
    monkeypatch.setattr(hedged, "MIN_HEDGE_SECONDS", 0.02)
    monkeypatch.setattr(hedged, "HEDGE_FACTOR", 0.1)
    return MemoryStore()


def test_a_silent_route_is_overtaken_and_the_loser_never_sees_reused_memory(objects):
    silent = Route(objects, is_open=False)
    store, memory = HedgedStore(silent, objects), bytearray(b"right")
    store.put("key", memory)
    assert store.get("key", 5) == b"right"
    with pytest.raises(NotFoundError):
        store.get("absent", 1)
    memory[:] = b"wrong"
    objects.delete("key")
    silent.open.set()
    wait_until(lambda: "key" in objects.objects)
    assert objects.get("key") == b"right"


def test_a_second_attempt_that_fails_does_not_fail_the_first(objects):
    slow, failing = Route(objects, is_open=False), Route(objects, True, UnavailableError("No."))
    with ThreadPoolExecutor() as threads:
        put = threads.submit(HedgedStore(slow, failing).put, "key", b"x")
        wait_until(lambda: failing.requests)
        assert not put.done()
        slow.open.set()
        put.result()


def test_a_put_that_waits_for_room_ends_when_its_second_attempt_finds_the_store_full(objects):
    waiting, full = Route(objects, is_open=False), Route(objects, True, StoreFullError("Full."))
    with pytest.raises(StoreFullError):
        HedgedStore(waiting, full).put("key", b"x")
    waiting.open.set()


def test_a_request_that_nobody_answers_ends_at_its_deadline(objects, monkeypatch):
    monkeypatch.setattr(hedged, "MIN_DEADLINE_SECONDS", 0.2)
    monkeypatch.setattr(hedged, "DEADLINE_FACTOR", 1)
    silent = Route(objects, is_open=False)
    with pytest.raises(UnavailableError, match="did not answer"):
        HedgedStore(silent, silent).get("key", 1)
    silent.open.set()


def test_second_attempts_are_bounded_and_resume_when_the_losers_end(objects):
    silent, count = Route(objects, is_open=False), hedged.MAX_SPARE_REQUESTS
    store = HedgedStore(silent, objects)
    with ThreadPoolExecutor(3 * count) as threads:
        puts = [threads.submit(store.put, f"key{i}", b"x") for i in range(3 * count)]
        wait_until(lambda: sum(put.done() for put in puts) == count)
        time.sleep(0.3)
        assert store.hedges == count
        silent.open.set()
    assert len(objects.objects) == 3 * count
    silent.open.clear()
    store.put("later", b"x")
    silent.open.set()


def test_a_store_that_is_slow_for_everything_is_soon_not_asked_twice(objects, monkeypatch):
    monkeypatch.setattr(hedged, "HEDGE_FACTOR", 8)
    monkeypatch.setattr(objects, "put", lambda *_: time.sleep(1.0))
    store = HedgedStore(objects, objects)
    with ThreadPoolExecutor(32) as threads:
        list(threads.map(store.put, "a" * 32))
        at_first = store.hedges
        list(threads.map(store.put, "a" * 32))
    assert store.hedges == at_first


def test_a_large_request_is_allowed_time_for_those_ahead_of_it_whatever_small_ones_took():
    usual, size = hedged.TypicalRequestTime(), 16 * 2**20
    with usual.timing(size) as first, usual.timing(size) as second:
        assert second > 1.5 * first
    usual = hedged.TypicalRequestTime()
    for _ in range(32):
        with usual.timing(100):
            pass
    with usual.timing(size) as after_small_ones:
        assert after_small_ones == first


def test_deletes_are_never_sent_twice(objects):
    slow, other = Route(objects, is_open=False), Route(objects, is_open=True)
    threading.Timer(0.3, slow.open.set).start()
    HedgedStore(slow, other).delete("key")
    assert other.requests == 0


def test_many_second_attempts_all_leave_the_gateway_that_is_silent():
    gateways, released = Failover(["a", "b"], patience=1), threading.Event()
    silent = gateways.once(lambda name: name)
    with ThreadPoolExecutor() as threads:
        stuck = threads.submit(gateways.once, lambda _: released.wait(60))
        wait_until(stuck.running)
        time.sleep(0.1)
        for _ in range(4):
            gateways.leave_slow_server()
            assert gateways.once(lambda name: name) != silent
        released.set()
