"""Holding a run back on a real cluster, so that a test's fault never races the end of a pass.

While a run is held, each of its units waits before it starts, for longer the longer its pass has
lasted. So work keeps flowing, and a pass that is paused or drained still winds down. But a pass of
60 units or more on two gridders takes over a minute, however fast the machine or the transform is.
Waiting ends as soon as the run is released. The product knows nothing of this.

While any run is held, all facet workers report the same speed. On a crowded machine, one of them
might otherwise look slow and lose its facets just before the test kills it.

A run can also be gated. Facet workers then start none of its passes until the test lets them, so
that a fault lands in a chosen step, however short that is.
"""

import functools
import hashlib
import os
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

FOLDER = "SKYFACET_TEST_HOLDS"

EVERY_RUN = "every run"
"""Gate this to stop runs whose ids are not known yet."""

_GATES = "gates"
_GROWTH = 32
"""Over a whole pass on two gridders, the waits would grow by about e to a quarter of this."""

_HEAD_START, _LONGEST_WAIT = 0.2, 15.0  # seconds
_PROBE_SECONDS = 0.02


class Holds:
    """A folder for each held run, in which gridders leave an empty file for each step they meet."""

    def __init__(self, home: Path) -> None:
        self._folder, self._gates = home / "holds", home / _GATES

    @property
    def environment(self) -> dict[str, str]:
        """What the cluster must be started with. An existing `sitecustomize` takes precedence."""
        here = Path(__file__).parent
        path = os.environ.get("PYTHONPATH"), here / "inside", here.parents[1]
        return {
            "PYTHONPATH": os.pathsep.join(map(str, filter(None, path))),
            FOLDER: str(self._folder),
        }

    def hold(self, run: str) -> None:
        """Hold every unit of a run that has not started yet. The run need not exist."""
        (self._folder / run).mkdir(parents=True)

    def is_holding(self, run: str) -> bool:
        """Return whether a gridder has been held back in the run's latest step."""
        return any(not step.read_text() for step in self._folder.glob(f"{run}/*"))

    def release_step(self, run: str) -> None:
        """Let the steps that have begun go at full speed, and keep holding the later ones."""
        for step in self._folder.glob(f"{run}/*"):
            step.write_text("released")

    def release(self, run: str) -> None:
        shutil.rmtree(self._folder / run, ignore_errors=True)

    @contextmanager
    def gated(self, run: str) -> Iterator[None]:
        """Meanwhile, stop each new pass of the run at its start, until `let_through` names it."""
        (self._gates / run).mkdir(parents=True)
        try:
            yield
        finally:
            (self._gates / run).rename(self._gates / f"{run}-open")

    def at_gate(self, run: str) -> list[str]:
        """Return the ids of the run's jobs that are waiting to start."""
        return [job.name for job in (self._gates / run).iterdir() if not job.read_text()]

    def let_through(self, run: str, jobs: list[str]) -> None:
        for job in jobs:
            (self._gates / run / job).write_text("open")


def install() -> None:
    """Make this process's gridder wait before each unit of a held run, and its facet worker
    before each pass of a gated one."""
    from skyfacet.workers.facet_worker import FacetWorker
    from skyfacet.workers.gridder import Gridder

    folder, attempt, probe = (
        Path(os.environ[FOLDER]),
        Gridder._attempt,
        FacetWorker.time_test_calculation,
    )
    began: dict[str, float] = {}

    @contextmanager
    def held_attempt(self: Gridder, job: Any, *arguments: Any) -> Iterator[Any]:
        with attempt(self, job, *arguments) as (state, check):
            # The operation is the same for every coordinator, unlike the job's id.
            step = folder / job.run / hashlib.sha256(repr(job.operation).encode()).hexdigest()
            with suppress(FileNotFoundError):  # the run is not held
                step.touch()
                now = time.monotonic()
                age = _HEAD_START + now - began.setdefault(job.id, now)
                until = now + min(age * _GROWTH / job.unit_count, _LONGEST_WAIT)
                while time.monotonic() < until and not step.read_text():
                    check()
                    time.sleep(0.01)
            yield state, check

    @functools.wraps(probe)
    def steady_probe(self: FacetWorker) -> float:
        return _PROBE_SECONDS if any(folder.glob("*")) else probe(self)

    def gated_open(self: FacetWorker, job: Any) -> Any:
        for run in job.run, EVERY_RUN:
            gate = folder.with_name(_GATES) / run / job.id.replace("/", "-")
            with suppress(FileNotFoundError):  # the run is not gated
                gate.touch()
                while not gate.read_text():
                    time.sleep(0.01)
        return open_job(self, job)

    open_job = FacetWorker._open
    Gridder._attempt, FacetWorker.time_test_calculation, FacetWorker._open = (
        held_attempt,
        steady_probe,
        gated_open,
    )
