"""Taking a run through the real coordinator, with small runs beside it, and timing its steps."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field, replace
from functools import cache, partial
from itertools import count
from operator import attrgetter
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from benchmarks.rehearsal import results, timing
from benchmarks.rehearsal.backends import TimedCatalog, TimedStore
from benchmarks.rehearsal.clock import VirtualClock
from benchmarks.rehearsal.estimates import Reading, StepEstimate, extrapolate
from benchmarks.rehearsal.faults import SAMPLE_SECONDS, FaultCost, Faults
from benchmarks.rehearsal.hardware import Hardware
from benchmarks.rehearsal.keeping import kept
from benchmarks.rehearsal.observation import AdmittedRun, SimulatedTable, admit, report_nodes
from benchmarks.rehearsal.timing import PassCosts
from benchmarks.rehearsal.workers import StandInRuntime
from benchmarks.rehearsal.workload import Workload
from skyfacet.coordinator import fleet
from skyfacet.coordinator.loop import Coordinator
from skyfacet.operations import shards_of
from skyfacet.planning import Plan
from skyfacet.state.records import Leader, Run, SimulationSpec, Step, decode, encode
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import DeposedError
from skyfacet.store import Store, read, write

USERS = 40
SMALL_RUN = SimulationSpec("demo", 1)
SETTLING_SECONDS = 20.0
"""For which the cluster is left alone once it has formed, to see what an idle coordinator costs."""
_QUEUES = (
    *("disk", "link_in.own", "link_out.own", "link_in.uplink", "link_out.uplink"),
    "facet_worker",
)
"""Those of a machine, in the order of `Reading`."""

Measure = Callable[[Step, Plan, SimulatedTable, Store], PassCosts]


@dataclass(frozen=True)
class Settings:
    """How a rehearsal is made."""

    units_each: int = 4  # of a pass that are rehearsed, for each gridder
    small_run_seconds: float = 5.0  # between two small runs, on average; 0 for none
    seed: int = 1
    cpu_factor: float = 1.0  # see `VirtualClock`
    measure: Measure = timing.measure
    components: float = math.inf  # as `measure` has them
    keep: Path | None = None  # a folder for what that finds
    on_step: Callable[[StepEstimate], None] = lambda _: None
    takes: Callable[[int], bool] = lambda _: True  # a step of a new kind, given its number
    faulty_stages: Collection[str] = ()  # the first step of each suffers every kind of fault
    repairs: bool = False  # whether a large array must solve on all the data, and read them again
    screens: bool = False  # whether it is behind an ionosphere
    suspects: bool = True  # whether its last solve suspects a line, which costs one more pass


@dataclass
class Outcome:
    """What a rehearsal has found."""

    planning_seconds: float
    steps: list[StepEstimate] = field(default_factory=list)
    small_run_seconds: list[float] = field(default_factory=list)  # from submit to complete
    longest_silence: float = 0.0  # between two of the coordinator's heartbeats
    retired_workers: int = 0  # which were all healthy
    faults: list[FaultCost] = field(default_factory=list)
    export_seconds: float = 0.0  # of a self-calibration's images, as -o writes them

    @property
    def seconds(self) -> float:
        return (
            self.planning_seconds + sum(step.seconds for step in self.steps) + self.export_seconds
        )


class _Kind(NamedTuple):
    """What steps have in common if they take the same time."""

    operation: str  # or the step's own name, if it reads no data
    plan: str
    has_gains: bool
    directions: float
    screens: float | None  # as the last solve had it: 0 if it only listed their sky
    looks: tuple[bool, ...]  # for screens, and through its own model's list
    is_cached: bool


class _SampledRuns(Runs):
    """The runs as the coordinator sees them, whose plans have only a sample of their units."""

    workload_of: Callable[[Run], Workload]

    def plan(self, run: Run, step: Step | None = None) -> Plan:
        self.store.get(run.step.plan.key)  # which takes the time of reading the whole
        return self.workload_of(run).plan


class Director:
    """One rehearsal."""

    def __init__(
        self, large: AdmittedRun, table: SimulatedTable, hardware: Hardware, settings: Settings
    ) -> None:
        self._large, self._table, self._hardware, self._settings = large, table, hardware, settings
        self._id, self._outcome = large.submission.run.id, Outcome(large.planning_seconds)
        self._clock = clock = VirtualClock(settings.cpu_factor)
        self._store = TimedStore(clock, hardware)
        self._runs = _SampledRuns(TimedCatalog(clock, hardware, self._on_commit), self._store)
        self._runs.workload_of = self._workload_of
        self._runtime = StandInRuntime(clock, hardware, self._store, settings.seed)
        self._whole_plan = cache(lambda ref: Plan.decode(read(self._store, ref)))
        self._estimates: dict[_Kind, StepEstimate] = {}
        self._read: set[tuple[str, bool]] = set()  # the data in the caches, and if whole
        self._directions, self._is_taken = 0.0, True  # the present step
        self._screens: float | None = None
        self._idle: Reading  # over some time in which there was nothing to do
        self._last_beat = math.inf
        self._step_began: tuple[Reading, Reading]  # in all, and for units
        self._unfinished: dict[str, float] = {}  # when each run was submitted
        self._unstruck = set(settings.faulty_stages)
        self._faults: tuple[Faults, asyncio.Task[None]] | None = None  # of the present step

    def rehearse(self) -> Outcome:
        """Take the run to its end."""
        fleet.log.addFilter(self._count_retirement)
        try:
            with results.standing_in(
                lambda job: self._statistics(self._runtime.workloads[job.run])
            ):
                self._clock.run(self._direct())
        finally:
            fleet.log.removeFilter(self._count_retirement)
        return self._outcome

    def touch(self) -> None:
        """Stand in for the file of the coordinator's heartbeat."""
        now, outcome = self._clock.now(), self._outcome
        outcome.longest_silence = max(outcome.longest_silence, now - self._last_beat)
        self._last_beat = now

    def _count_retirement(self, record: logging.LogRecord) -> bool:
        self._outcome.retired_workers += record.msg.startswith("Retiring")
        return True

    async def _direct(self) -> None:
        report_nodes(self._runs.catalog, self._hardware)
        tasks = map(asyncio.create_task, (self._lead(), self._use_cluster()))
        [ended], _ = await asyncio.wait(list(tasks), return_when=asyncio.FIRST_COMPLETED)
        ended.result()

    async def _lead(self) -> None:
        for epoch in count(1):
            fence = self._runs.catalog.commit({}, {"leader": encode(Leader(epoch, "leader", ""))})
            self._runtime.leader_lost_at = None
            try:
                coordinator = Coordinator(self._runs, self._runtime, "leader", fence, self)
                await asyncio.create_task(coordinator.run())
            except* DeposedError:
                self._last_beat = math.inf
            back = self._runtime.leader_lost_at + self._hardware.failover_seconds
            await asyncio.sleep(back - self._clock.now())

    async def _use_cluster(self) -> None:
        clock, hardware = self._clock, self._hardware
        greeting = max(hardware.call_seconds, hardware.handshake_seconds)
        await asyncio.sleep(SETTLING_SECONDS + 4 * hardware.gridders * greeting)
        with clock.stopped():
            began, _ = self._readings()
        await asyncio.sleep(SETTLING_SECONDS)
        with clock.stopped():
            self._idle = self._readings()[0].since(began)
            if self._settings.small_run_seconds:
                self._start_small_runs()
            self._step_began, self._unfinished[self._id] = self._readings(), clock.now()
            self._runs.submit(self._large.submission)
        while self._unfinished:
            await asyncio.sleep(1)

    # The small runs

    def _start_small_runs(self) -> None:
        """Have users submit small inverts at random times, the busiest 40 times as often as the
        least busy.
        """
        table, numbers = SimulatedTable(SMALL_RUN), count()
        random = Random(self._settings.seed)  # the workers draw in an order that hashes decide
        admitted = admit("invert", table, self._hardware)
        small, step = admitted.submission, admitted.submission.run.step
        for ref, document in small.documents.items():
            write(self._store, ref.key, document)
        plan = self._whole_plan(step.plan)
        costs = self._settings.measure(step, plan, table, self._store)
        shards = shards_of(step, plan, self._store)
        workload = Workload(step, plan, plan.unit_count, costs, self._hardware, shards, True)

        def submit() -> None:
            if self._id not in self._unfinished:
                return
            [user] = random.choices(range(USERS), 1 / np.arange(1, USERS + 1))
            id, owner = f"small-{next(numbers)}", f"user{user}"
            run, ticket = replace(small.run, id=id, owner=owner), replace(small.ticket, owner=owner)
            self._runtime.workloads[id] = workload
            self._unfinished[id] = self._clock.now() - admitted.planning_seconds
            self._runs.submit(replace(small, run=run, ticket=ticket, documents={}))
            submit_later()

        def submit_later() -> None:
            pause = random.expovariate(1 / self._settings.small_run_seconds)
            self._clock.at(self._clock.now() + pause, submit)

        submit_later()

    # The steps of the large run

    def _workload_of(self, run: Run) -> Workload:
        workloads = self._runtime.workloads
        if run.id not in workloads:
            blocked = self._clock.blocked
            with self._clock.stopped():
                workloads[run.id] = self._with_faults(self._new_workload(run.step))
            self._clock.blocked = blocked
        return workloads[run.id]

    def _with_faults(self, workload: Workload) -> Workload:
        """Arrange for a step's faults, if it is to have any, and lengthen its sample for them."""
        if workload.stage not in self._unstruck:
            return workload
        self._unstruck.remove(workload.stage)
        if workload.step.reads_data:
            each = np.mean([unit.seconds + unit.overhead_seconds for unit in workload.units])
            units = math.ceil(SAMPLE_SECONDS * self._hardware.gridders / each)
            workload = replace(workload, most_units=max(units, workload.most_units))
        self._runtime.units_done[self._id], faults = 0, Faults(self._runtime, self._id)
        self._faults = faults, asyncio.create_task(faults.strike_halfway(workload))
        return workload

    def _new_workload(self, step: Step) -> Workload:
        """A step of a kind that has been rehearsed is gone through with one unit and no work."""
        plan, hardware, kind = self._whole_plan(step.plan), self._hardware, self._kind_of(step)
        shards = shards_of(step, plan, self._store)
        workload = Workload(step, plan, 1, PassCosts(), hardware, shards, kind.is_cached)
        if kind in self._estimates:
            return workload
        self._is_taken = self._settings.takes(len(self._outcome.steps))
        if not self._is_taken:
            return workload
        found = Counter(self._statistics(workload))
        if not step.reads_data:
            recorded = results.recording(self._settings.screens)
            seconds = found[results.HOST_SECONDS] * plan.layout.facet_size**2 / recorded["pixels"]
            return replace(workload, finishing_seconds=seconds / plan.slots * hardware.slowness)
        inputs = self._table.recipe, self._settings.components, kind._replace(is_cached=False)
        measure = partial(self._settings.measure, step, plan, self._table, self._store)
        return replace(
            workload,
            most_units=self._settings.units_each * hardware.gridders,
            costs=kept(self._settings.keep, "costs", inputs, measure),
            finishing_seconds=found["finish_seconds"] * ("gains" in step.makes),
        )

    def _statistics(self, workload: Workload) -> dict[str, float]:
        is_large = workload.step.plan in self._large.submission.documents
        replays = is_large and self._large.submission.run.kind == "selfcal"
        found = self._settings.suspects, self._settings.repairs, self._settings.screens
        return results.recorded_like(workload.step, *found) if replays else {}

    def _kind_of(self, step: Step) -> _Kind:
        operation = step.operation["type"] if step.reads_data else step.name
        held = {(step.observation.id, whole) for whole in (True, step.reads_visibilities)}
        has_gains = bool(step.operation.get("gains"))
        directions = self._directions if has_gains and step.reads_visibilities else 0.0
        is_cached = step.reads_data and bool(held & self._read)
        screens = self._screens if has_gains and step.reads_visibilities else None
        refinement = step.operation.get("solver", {}).get("refinement") or {}
        looks = tuple(bool(refinement.get(each)) for each in ("screens", "screens_follow_model"))
        return _Kind(operation, step.plan.key, has_gains, directions, screens, looks, is_cached)

    def _on_commit(self, put: Mapping[str, bytes]) -> None:
        for run in (decode(Run, value) for key, value in put.items() if key.startswith("runs/")):
            if run.state == "failed":
                raise SystemExit(f"Run {run.id} has failed in the rehearsal. {run.error}")
            if run.id == self._id and run.agenda.done > len(self._outcome.steps):
                self._end_step(self._runtime.workloads.pop(run.id))
            if run.finished:
                seconds = self._clock.now() - self._unfinished.pop(run.id)
                self._outcome.small_run_seconds += [seconds] * (run.id != self._id)

    def _end_step(self, workload: Workload) -> None:
        step, kind = workload.step, self._kind_of(workload.step)
        if self._faults:
            (faults, striking), self._faults = self._faults, None
            striking.cancel()
            self._outcome.faults += faults.costs(workload)
        began, self._step_began = self._step_began, self._readings()
        if kind in self._estimates:
            estimate = replace(self._estimates[kind], name=step.name, rehearsed=0.0)
        else:
            used, for_units = map(Reading.since, self._step_began, began)
            if stream := self._runtime.streams.get(self._id):
                for_units = for_units._replace(**stream.loop_readings())
            estimate = extrapolate(workload, used, for_units, self._idle)
            self._estimates[kind] = estimate = replace(estimate, is_taken=self._is_taken)
        self._runtime.streams.pop(self._id, None)
        self._outcome.steps.append(estimate)
        if estimate.is_taken:
            self._settings.on_step(estimate)
        if step.kind == "restored":
            self._outcome.export_seconds = workload.export_seconds
        self._directions = self._statistics(workload).get("directions", self._directions)
        self._screens = self._statistics(workload).get("screens", self._screens)
        if step.reads_data and workload.fills_cache:
            self._read.add((step.observation.id, step.reads_visibilities))

    def _readings(self) -> tuple[Reading, Reading]:
        """Return what has been used in all, and for units. For those, the loop's is in `Stream`."""
        clock, runtime = self._clock, self._runtime
        cores = runtime.core_seconds[self._id], runtime.held_seconds[self._id]

        def queues(figure: str) -> NDArray[np.float64]:
            seconds = attrgetter(*(f"{each}.{figure}" for each in _QUEUES))
            return np.transpose(list(map(seconds, runtime.machines.values())))

        in_all = Reading(clock.now(), clock.busy, clock.calls, *cores, *queues("busy"))
        return in_all, Reading(0, 0, 0, *cores, *queues("for_units"))
