"""The coordinator's decisions in simulated time, with workers that do just as they are told."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from functools import cache

import numpy as np

from skyfacet.data.chunks import Tally
from skyfacet.planning import Plan
from skyfacet.planning.memory import PROCESS_BYTES
from skyfacet.scheduler.dispatch import choose_run_and_unit
from skyfacet.scheduler.invert import (
    FinishFacetOrder,
    InvertSchedule,
    SaveCheckpointOrder,
    SendOffersOrder,
)
from skyfacet.scheduler.messages import DeliveryReport, UnitCoreTime, UnitGriddedReport, Worker
from skyfacet.scheduler.placement import FacetMemoryDemand
from skyfacet.scheduler.schedule import LoadFacetOrder, ReleaseAttemptOrder
from skyfacet.scheduler.sharing import ClusterSharingPolicy
from skyfacet.state.records import QueueEntry, QueueState
from skyfacet.store import Ref
from tests.support.plans import GIB, plan_of

STEP = 0.5
FACETS = 4
_REF = Ref("key", 1, "checksum")
_template = cache(plan_of)


@dataclass
class Job:
    plan: Plan
    submitted: float
    steps: int  # that are left, all alike
    saved: dict[int, np.ndarray] = field(default_factory=dict)  # ledgers, by facet
    schedule: InvertSchedule | None = None
    ledgers: dict[int, np.ndarray] = field(default_factory=dict)
    units_gridded: int = 0
    suspensions: int = 0
    cleans_for_ever: bool = False  # its facets keep every core busy, and never finish
    seconds: float | None = None  # from submit to complete


class SimulatedCluster:
    """The one facet worker has a memory of 100, and a unit takes as long as the plan says."""

    def __init__(self, gridders: int = 4) -> None:
        self.now = 0.0
        self.sharing = ClusterSharingPolicy(QueueState(), self.now)
        self.tickets = self.sharing.tickets = {}
        self.jobs: dict[str, Job] = {}
        self.core_seconds = Counter()  # by owner
        self.gridders = {Worker(f"g{i}", f"g{i}", 64 * GIB) for i in range(gridders)}
        self._hosts = {Worker("host", "host", PROCESS_BYTES + 100 * FACETS)}
        self._work = defaultdict(list)  # by gridder: [job, attempt, seconds left]

    def submit(self, owner, units, unit_seconds, memory=1, priority="normal", steps=1) -> str:
        costs = np.full(units, float(unit_seconds))
        plan = replace(_template(), costs=costs, facet_bytes=memory, overhead_bytes=0)
        run = f"{owner}-{len(self.jobs)}"
        self.jobs[run] = Job(plan, self.now, steps)
        self.tickets[run] = QueueEntry(owner, priority, effort=costs.sum(), accepted=len(self.jobs))
        return run

    def amend(self, run, **wishes) -> None:
        self.tickets[run] = replace(self.tickets[run], **wishes)

    def change_leader(self) -> None:
        """Only the standing and the checkpoints outlive the old one."""
        self.sharing = ClusterSharingPolicy(self.sharing.standing(self.active), self.now)
        self.sharing.tickets = self.tickets
        self._work.clear()
        for job in self.jobs.values():
            job.schedule = None

    @property
    def active(self) -> dict[str, InvertSchedule]:
        return {run: self.jobs[run].schedule for run in self.tickets if self.jobs[run].schedule}

    def finish(self, run, within) -> Job:
        job, deadline = self.jobs[run], self.now + within
        while job.seconds is None:
            assert self.now < deadline, f"{run} has not ended within {within} s."
            self.advance(STEP)
        return job

    def advance(self, seconds) -> None:
        for _ in range(round(seconds / STEP)):
            self.now += STEP
            self._compute()
            for run in self.sharing.tick(self.active, self.gridders, self.now):
                self.jobs[run].schedule = None
                self.jobs[run].suspensions += 1
            self._admit()
            for run, schedule in self.active.items():
                schedule.tick(self.now)
                while schedule.actions:
                    self._perform(self.jobs[run], schedule.actions.popleft())
                if schedule.done:
                    self._end_step(run, self.jobs[run])
            self._feed()

    def _end_step(self, run: str, job: Job) -> None:
        job.steps, job.schedule, job.saved = job.steps - 1, None, {}
        if not job.steps:
            del self.tickets[run]
            job.seconds = self.now - job.submitted

    def _admit(self) -> None:
        demands = {}
        for run in self.tickets:
            plan, schedule = self.jobs[run].plan, self.jobs[run].schedule
            demand = schedule.demand(self.now) if schedule else None
            demand = demand or FacetMemoryDemand(plan.facet_bytes, 0, range(FACETS), {})
            demands[run] = self.sharing.classify_demand(run, demand, len(self.gridders))
        admission = self.sharing.admit(demands, self.active, self._hosts, (), self.now)
        for run, homes in admission.homes.items():
            job = self.jobs[run]
            job.schedule = InvertSchedule(job.plan, job.saved, 300.0, self.now)
            job.schedule.place(homes)
        if admission.suspend:
            self.jobs[admission.suspend].schedule = None

    def _feed(self) -> None:
        runs = {schedule: run for run, schedule in self.active.items()}
        for gridder in 2 * sorted(self.gridders):
            barred = self.sharing.backfill.runs_barred_from(gridder)
            if choice := choose_run_and_unit(gridder, runs, len(self.gridders), self.now, barred):
                attempt = choice[0].begin(choice[1], gridder, self.now)
                run = runs[choice[0]]
                self._work[gridder].append([run, attempt, self.jobs[run].plan.costs[attempt.unit]])

    def _compute(self) -> None:
        for work in filter(None, self._work.values()):
            work[0][2] -= STEP
            run, attempt, left = work[0]
            self.core_seconds[run.rpartition("-")[0]] += STEP
            if left <= 0:
                del work[0]
                self.jobs[run].units_gridded += 1
                self.jobs[run].schedule.on_unit_gridded(
                    attempt, UnitGriddedReport(0, 1, 1, 1, UnitCoreTime()), self.now
                )

    def _perform(self, job: Job, action: object) -> None:
        schedule = job.schedule
        match action:
            case LoadFacetOrder(facet):
                empty = np.zeros(job.plan.unit_count, bool)
                job.ledgers[facet.facet] = job.saved.get(facet.facet, empty).copy()
                schedule.on_facet_loaded(facet, job.ledgers[facet.facet].copy())
            case SendOffersOrder(host):
                for offer in schedule.take_offers(host):
                    for facet in offer.facets:
                        job.ledgers[facet.facet][offer.unit] = True
                    schedule.on_offer_delivered(
                        host, DeliveryReport(offer, list(offer.facets)), self.now
                    )
            case SaveCheckpointOrder(facet):
                job.saved[facet.facet] = job.ledgers[facet.facet].copy()
                schedule.checkpoint_to_commit(facet, (_REF,), job.saved[facet.facet])
                schedule.on_checkpoint_save_ended(facet, self.now)
            case FinishFacetOrder() if job.cleans_for_ever:
                schedule.cleaning_cores = len(self.gridders)
            case FinishFacetOrder(facet):
                assert job.ledgers[facet.facet].all()
                schedule.on_facet_finished(facet, _REF, Tally())
            case ReleaseAttemptOrder(attempt):
                work = self._work[attempt.gridder]
                work[:] = [each for each in work if each[1] is not attempt]
                schedule.on_attempt_abandoned(attempt)
