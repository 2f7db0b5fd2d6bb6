"""Sharing the steps of one rehearsal among several processes.

Each goes through the whole run, but does the work of only those steps that it comes to first.
"""

import multiprocessing
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

from benchmarks.rehearsal.director import Director, Outcome, Settings

_inherited: list[Callable[[], Outcome]] = []
"""What the forked processes do, whose inputs are too large to be sent to them."""


def _rehearse(_: int) -> Outcome:
    return _inherited[0]()


def rehearse(director: Callable[[Settings], Director], settings: Settings, jobs: int) -> Outcome:
    """Return the outcome of a rehearsal that has neither small runs nor faults."""
    context = multiprocessing.get_context("fork")
    first_untaken = context.Value("i", 0)

    def takes(step: int) -> bool:
        with first_untaken.get_lock():
            is_first = step >= first_untaken.value
            first_untaken.value = max(first_untaken.value, step + 1)
        return is_first

    _inherited[:] = [lambda: director(replace(settings, takes=takes)).rehearse()]
    with ProcessPoolExecutor(jobs, context) as processes:
        parts = list(processes.map(_rehearse, range(jobs)))
    alike = zip(*(each.steps for each in parts), strict=True)
    return replace(
        parts[0],
        steps=[next(step for step in each if step.is_taken) for each in alike],
        longest_silence=max(each.longest_silence for each in parts),
        retired_workers=sum(each.retired_workers for each in parts),
    )
