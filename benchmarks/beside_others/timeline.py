"""Where a command's seconds go, and how many cores are busy meanwhile."""

import os
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

import psutil

from skyfacet.api.schemas import RunStatus

_INTERVAL = 0.5  # seconds
_PHASES = "load", "stream", "finish"


@contextmanager
def busy_cores(cores: int) -> Iterator[list[int]]:
    """Fill a list with how many of the first `cores` cores are busy in each half second."""
    ours, found, ended = sorted(os.sched_getaffinity(0))[:cores], list[int](), threading.Event()

    def sample() -> None:
        psutil.cpu_percent(percpu=True)
        while not ended.wait(_INTERVAL):
            percents = psutil.cpu_percent(percpu=True)
            found.append(round(sum(percents[each] for each in ours) / 100))

    (thread := threading.Thread(target=sample)).start()
    try:
        yield found
    finally:
        ended.set()
        thread.join()


def timeline(run: RunStatus, seconds: float, busy: list[int]) -> str:
    """Describe a command that has just ended, after so many seconds."""
    assert run.finished and run.seconds
    kinds, after = defaultdict[str, list[list[float]]](list), time.time() - run.finished
    for step in run.steps:
        kinds[step.kind].append([step.statistics.get(f"{each}_seconds", 0) for each in _PHASES])
    steps = (
        f"{len(own)} {kind} " + "+".join(f"{sum(phase):.1f}" for phase in zip(*own, strict=True))
        for kind, own in kinds.items()
    )
    return (
        f"  {seconds - run.seconds - after:.1f} s before the run, {run.seconds:.1f} in it and "
        f"{after:.1f} after. Its steps' {'+'.join(_PHASES)}: {', '.join(steps)}\n"
        f"  Busy cores in each half second: {' '.join(map(str, busy))}"
    )
