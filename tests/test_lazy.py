"""Attributes that are worked out when they are first read."""

import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from skyfacet.system.lazy import lazy


def test_objects_work_theirs_out_at_the_same_time_and_only_once() -> None:
    both = threading.Barrier(2, timeout=60)

    @dataclass(frozen=True)
    class Box:
        @lazy
        def arrival(self) -> int:
            return both.wait()

    boxes = Box(), Box()
    with ThreadPoolExecutor(2) as threads:
        found = list(threads.map(lambda box: box.arrival, boxes))
    assert sorted(found) == [0, 1] and [box.arrival for box in boxes] == found
