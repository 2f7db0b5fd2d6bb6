"""Sharing work among idle threads."""

import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from skyfacet.system.threads import helped_by, side_by_side


def test_without_helpers_the_caller_does_everything() -> None:
    assert side_by_side(lambda _: threading.get_ident(), "abc") == [threading.get_ident()] * 3


def test_items_run_at_the_same_time_and_keep_their_order() -> None:
    everyone = threading.Barrier(4, timeout=60)
    with ThreadPoolExecutor(3) as threads, helped_by(threads):
        assert side_by_side(lambda n: (everyone.wait(), n)[1], range(4)) == [0, 1, 2, 3]


@pytest.mark.parametrize("helpers", [1, 2, 7])
def test_work_may_share_itself_out_again(helpers: int) -> None:
    def count(depth: int) -> int:
        return sum(side_by_side(count, [depth - 1] * 3)) if depth else 1

    with ThreadPoolExecutor(helpers) as threads, helped_by(threads):
        assert count(5) == 3**5


def test_a_busy_pool_is_not_waited_for() -> None:
    is_done = threading.Event()
    with ThreadPoolExecutor(1) as threads, helped_by(threads):
        other = threads.submit(is_done.wait, 60)
        assert side_by_side(abs, [-1, -2, -3]) == [1, 2, 3]
        is_done.set()
    assert other.result()


def test_a_busy_pool_keeps_nothing_of_the_work_that_it_was_offered() -> None:
    is_done, arrays = threading.Event(), [np.zeros(1) for _ in range(4)]
    references = list(map(weakref.ref, arrays))
    with ThreadPoolExecutor(1) as threads, helped_by(threads):
        threads.submit(is_done.wait, 60)
        side_by_side(arrays.pop().__add__, arrays)
        arrays.clear()
        kept = [each for each in references if each() is not None]
        is_done.set()
    assert not kept


@pytest.mark.parametrize("failing", [0, 1])
def test_a_failure_is_raised_once_the_other_work_has_ended(failing: int) -> None:
    both, ended = threading.Barrier(2, timeout=60), []

    def work(number: int) -> None:
        both.wait()
        if number == failing:
            raise KeyError(number)
        time.sleep(0.05)
        ended.append(number)

    with ThreadPoolExecutor(1) as threads, helped_by(threads):
        with pytest.raises(KeyError):
            side_by_side(work, [0, 1])
        assert ended == [1 - failing]
