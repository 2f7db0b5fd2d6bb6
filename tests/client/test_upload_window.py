"""An ingest has as many uploads under way as its link is good for."""

import threading

import pytest

from skyfacet.client.ingest import window
from skyfacet.client.ingest.window import NARROWEST, UploadWindow
from skyfacet.client.parallel import in_daemon_thread, process_pool

SENDERS, MEGABYTES = 64, 20


def widths(link, connection, rounds=12):
    """The uploads in each round, for these MB/s of the whole link and of one connection."""
    state, found = window._State(), []
    for number in range(rounds):
        found.append(count := min(round(state.width), SENDERS))
        for _ in range(count):
            state.note(MEGABYTES, MEGABYTES / min(connection, link(number) / count), count)
    return found


def test_a_fast_link_is_wide_open_after_its_first_uploads():
    assert widths(lambda _: 1000, 500)[:3] == [NARROWEST, SENDERS, SENDERS]


def test_a_slow_link_carries_few_at_once():
    assert max(widths(lambda _: 1.5, 500)) <= 2 * NARROWEST


def test_a_distant_service_gets_many_although_each_is_slow():
    assert widths(lambda _: 1000, 1)[-1] == SENDERS


def test_the_window_follows_a_link_that_slows_and_recovers():
    found = widths(lambda number: 1.5 if 3 <= number < 8 else 1000, 500)
    assert (found[2], found[4], found[-1]) == (SENDERS, NARROWEST, SENDERS)


def _take_a_turn(shared):
    with shared.turn(1):
        return True


def test_processes_share_one_window(monkeypatch):
    monkeypatch.setattr(window, "QUICK_SECONDS", 1e9)
    with UploadWindow.opened() as shared, process_pool(1) as pool:
        with shared.turn(1), shared.turn(1):
            waiting = pool.submit(_take_a_turn, shared)
            with pytest.raises(TimeoutError):
                waiting.result(2)
        assert waiting.result(120)
        together = threading.Barrier(10)

        def meet(_):
            with shared.turn(1):
                together.wait(120)

        for each in [in_daemon_thread(meet, None) for _ in range(10)]:
            each.result()
