"""Where a command's seconds go, and which processes are busy meanwhile."""

import json
import re
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path

import numpy as np
import psutil

from skyfacet.api.schemas import RunStatus

_INTERVAL = 0.05  # seconds
_SHORTEST = 0.05  # seconds, of a phase that is worth printing
_STEP_PHASES = "load", "stream", "finish"
_ROLES = {
    "traced.py": "command",
    "gridder": "gridders",
    r"\bfacet": "facets",
    "coordinator": "coordinator",
    r"^api|skyfacet\.service": "api",
    "^keeper": "keeper",
}
"""By a pattern in a process's name or its arguments."""

Usage = list[tuple[float, Counter[str]]]
"""At some times, the CPU seconds that each kind of process has used so far."""


@contextmanager
def measuring_usage() -> Iterator[Usage]:
    """Fill a list with the usage of this process's descendants."""
    usage, ended = Usage(), threading.Event()
    seconds, roles = dict[int, float](), dict[int, str]()

    def sample() -> None:
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.Error):
                if roles.get(process.pid, "keeper") in ("keeper", "rest"):  # a fork is renamed
                    roles[process.pid] = _role(process)
                seconds[process.pid] = sum(process.cpu_times()[:2])
        used = Counter[str]()
        for pid, own in seconds.items():
            used[roles[pid]] += own  # type: ignore[assignment]
        usage.append((time.time(), used))

    def keep_sampling() -> None:
        while not ended.wait(_INTERVAL):
            sample()

    sample()
    (thread := threading.Thread(target=keep_sampling)).start()
    try:
        yield usage
    finally:
        ended.set()
        thread.join()
        sample()


def _role(process: psutil.Process) -> str:
    words = " ".join([process.name(), *process.cmdline()[:4]]).lower()
    return next((role for word, role in _ROLES.items() if re.search(word, words)), "rest")


def phases(trace: Path, usage: Usage) -> str:
    """Describe a command that `benchmarks.traced` ran: each phase's seconds and busy cores."""
    times, seconds = [when for when, _ in usage], Counter[str]()
    used = defaultdict[str, Counter[str]](Counter)
    changes = [(times[0], "imports"), *json.loads(trace.read_text()), (times[-1], "")]
    for (began, phase), (ended, _) in pairwise(changes):
        seconds[phase] += ended - began
        for role in usage[-1][1]:
            before, after = np.interp([began, ended], times, [own[role] for _, own in usage])
            used[phase][role] += after - before

    def busy(phase: str) -> str:
        cores = ((role, own / seconds[phase]) for role, own in used[phase].most_common())
        return ", ".join(f"{role} {each:.1f}" for role, each in cores if each > 0.5)

    return "; ".join(
        f"{phase} {own:.2f}" + f" ({busy(phase)})" * (own > 0.3)
        for phase, own in seconds.items()
        if own > _SHORTEST
    )


def steps(run: RunStatus) -> str:
    """Describe a run that has ended: the seconds of each kind of step, by phase."""
    kinds = defaultdict[str, list[list[float]]](list)
    for step in run.steps:
        own = [step.statistics.get(f"{each}_seconds", 0) for each in _STEP_PHASES]
        kinds[step.kind].append(own)
    return f"a run of {run.seconds:.2f}: " + ", ".join(
        f"{len(own)} {kind} " + "+".join(f"{sum(phase):.2f}" for phase in zip(*own, strict=True))
        for kind, own in kinds.items()
    )
