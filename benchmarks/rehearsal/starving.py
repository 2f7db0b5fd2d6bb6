"""Estimate what starved machines add to one pass, on 64 machines that each hold a facet.

The observation is that of journal/where-the-time-goes.md, and every unit of the pass is rehearsed.
The starving begins at a share of the undisturbed pass. With a share of 0 it has begun before.
"""

import argparse
import gc
import logging
import multiprocessing
from collections.abc import Mapping
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from threadpoolctl import threadpool_limits

from benchmarks.rehearsal import timing
from benchmarks.rehearsal.director import Director, Settings
from benchmarks.rehearsal.hardware import Hardware
from benchmarks.rehearsal.observation import AdmittedRun, SimulatedTable, admit_or_reuse
from benchmarks.rehearsal.timing import PassCosts
from benchmarks.rehearsal.workload import Workload, stage_of
from benchmarks.true_pass.steps import passes_of
from skyfacet.coordinator.__main__ import OBJECTS_BETWEEN_COLLECTIONS
from skyfacet.planning import Plan
from skyfacet.state.records import SimulationSpec, Step
from skyfacet.store import read, write
from skyfacet.store.memory import MemoryStore
from skyfacet.system.machine import usable_cores

STAGES = {"psf": "Psf", "read": "ResidualWithShares", "predict": "Predict"}
SIZES = {"dumps": 14, "size": 16384, "channels": 4000, "field": 3.3}
COMPONENTS = 3000  # of the read's model, which is listed. The predict's is dense.
GENERATING_SECONDS = 118e-9
EVERY_UNIT = 1000  # for each gridder


@dataclass(frozen=True)
class Trial:
    """One pass, and the machines that may be starved in it."""

    run: AdmittedRun
    table: SimulatedTable
    hardware: Hardware
    stage: str
    costs: PassCosts
    machines: list[str]
    times: float


class StarvedDirector(Director):
    """A rehearsal that hurries to one pass, and starves some machines `delay` seconds into it."""

    def __init__(self, trial: Trial, delay: float | None) -> None:
        def measure(step: Step, *_: object) -> PassCosts:
            return trial.costs if stage_of(step) == trial.stage else PassCosts()

        super().__init__(
            trial.run, trial.table, trial.hardware, Settings(EVERY_UNIT, 0, measure=measure)
        )
        self._trial, self._delay, self._pass_began, self._seconds = trial, delay, 0.0, 0.0
        if delay == 0:
            self._starve()

    def seconds(self) -> float:
        self.rehearse()
        return self._seconds

    def _starve(self) -> None:
        for node in self._trial.machines:
            self._runtime.starve(node, self._trial.times)

    def _new_workload(self, step: Step) -> Workload:
        workload = super()._new_workload(step)
        if workload.stage != self._trial.stage:
            return replace(workload, most_units=1, finishing_seconds=0.0)
        self._pass_began = self._clock.now()
        if self._delay:
            self._clock.at(self._pass_began + self._delay, self._starve)
        return workload

    def _end_step(self, workload: Workload) -> None:
        super()._end_step(workload)
        if workload.stage == self._trial.stage:
            self._seconds = self._clock.now() - self._pass_began

    def _on_commit(self, put: Mapping[str, bytes]) -> None:
        if not self._seconds:
            super()._on_commit(put)
        if self._seconds:  # so that the rest of the run is not rehearsed
            self._unfinished.clear()


_trials: list[Trial] = []
"""That of the forked processes, which is too large to be sent to them."""


def _seconds(delay: float | None) -> float:
    return StarvedDirector(_trials[-1], delay).seconds()


def _costs(run: AdmittedRun, table: SimulatedTable, kind: str) -> PassCosts:
    store, record = MemoryStore(), run.submission.run
    for ref, document in run.submission.documents.items():
        write(store, ref.key, document)
    if kind == "predict":
        return timing.measure(record.step, Plan.decode(read(store, record.step.plan)), table, store)
    passes = passes_of(record, store, suspects=False, screens=False)
    step, plan = next(each for each in passes if stage_of(each[0]) == STAGES[kind])
    return timing.measure(step, plan, table, store, components=COMPONENTS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("kind", choices=STAGES)
    add("--times", type=float, default=12, help="as slow as the others")
    add("--machines", type=int, default=1, help="that are starved")
    add("--shares", nargs="+", type=float, default=(0, 0.1, 0.3, 0.5, 0.7, 0.85))
    add("--link", type=float, default=160, metavar="MB/S", help="of each node")
    add("--slowness", type=float, default=1, metavar="TIMES", help="of their cores, against these")
    add("--no-logs", action="store_true", help="the gridders have no disk for their logs")
    add("--keep", type=Path, metavar="FOLDER", help="keep the plans here, or use those kept")
    arguments = parser.parse_args()
    hardware = replace(
        Hardware(64, 8, 31.3, rack_nodes=4, generating=GENERATING_SECONDS),
        link=1e6 * arguments.link,
        slowness=arguments.slowness,
        logs=not arguments.no_logs,
    )
    kind, table = arguments.kind, SimulatedTable(SimulationSpec("karoo", 8117, SIZES))
    run = admit_or_reuse(kind if kind == "predict" else "selfcal", table, hardware, arguments.keep)
    starved, costs = hardware.node_names[10::-1][: arguments.machines], _costs(run, table, kind)
    _trials.append(Trial(run, table, hardware, STAGES[kind], costs, starved, arguments.times))
    gc.set_threshold(OBJECTS_BETWEEN_COLLECTIONS)
    logging.disable(logging.ERROR)  # which has the calls that the cutting short leaves
    with ProcessPoolExecutor(usable_cores(), multiprocessing.get_context("fork")) as pool:
        usual = pool.submit(_seconds, None).result()
        print(f"{kind}, undisturbed: {usual:.1f} s", flush=True)
        outcomes = pool.map(_seconds, [share * usual for share in arguments.shares])
        for share, seconds in zip(arguments.shares, outcomes, strict=True):
            print(f"{kind}, starved from {share:.0%}: {seconds:.1f} s, {seconds / usual - 1:+.0%}")


if __name__ == "__main__":
    threadpool_limits(1)
    main()
