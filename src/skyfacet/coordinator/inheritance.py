"""Adopting the facets and units that workers still hold from an earlier coordinator.

A pass is adopted under its old job's id, with its facets where they are and its units in progress.
Nothing has to be handed over: a facet's own ledger says what is in it, and a gridder knows its own
attempts. Whatever is not adopted is freed, and made again from the checkpoints.
"""

import secrets
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, replace

from skyfacet.scheduler.messages import FacetIncarnation, Worker, WorkerHoldings
from skyfacet.scheduler.placement import FacetMemoryDemand
from skyfacet.state.records import Run, encode
from skyfacet.store import checksum

CLAIM_SECONDS = 60.0
"""The seconds after which a job that no pass has adopted is ended, since it blocks new runs."""


def new_job_id(run: Run) -> str:
    """Return an id for a job that carries out the run's present step."""
    return f"{_job_id_prefix(run)}{secrets.token_hex(4)}"


def _job_id_prefix(run: Run) -> str:
    """Return the prefix of the ids of all jobs that carry out the run's present step.

    Two jobs with the same prefix compute the same thing, even if a run's id is used again.
    One from before the run's orphans were freed has another, since what it has written may be gone.
    """
    return f"{run.id}/{checksum(encode(run.step), encode((run.submitted, run.clearings)))}/"


@dataclass(frozen=True)
class InheritedJob:
    id: str
    holdings: dict[Worker, WorkerHoldings]

    @property
    def facets(self) -> dict[int, FacetIncarnation]:
        """The latest copy of each of the job's facets that is still in a worker's memory."""
        found = sorted(each for holding in self.holdings.values() for each in holding.facets)
        return {incarnation.facet: incarnation for incarnation in found}

    def occupied_demand(self, demand: FacetMemoryDemand) -> FacetMemoryDemand:
        """Return the part of a run's need for memory that its inherited facets already occupy."""
        hosts = Counter(incarnation.host for incarnation in self.facets.values())
        return replace(demand, homeless=(), spare=(), held=hosts)


class InheritedJobs:
    """The jobs that earlier coordinators left on the workers, until they are adopted or ended."""

    def __init__(self, end: Callable[[Worker, str], None], now: float) -> None:
        """Take a function `end`, which tells a worker to end the job with some id."""
        self._end, self._deadline = end, now + CLAIM_SECONDS
        self._jobs: defaultdict[str, dict[Worker, WorkerHoldings]] = defaultdict(dict)

    def __bool__(self) -> bool:
        return bool(self._jobs)

    def add(self, worker: Worker, holdings: Iterable[WorkerHoldings]) -> None:
        for holding in holdings:
            self._jobs[holding.job][worker] = holding

    def claim(self, run: Run) -> InheritedJob | None:
        """Return the job that can go on with the run's present step, and end its other jobs."""
        prefix = _job_id_prefix(run)
        jobs = [InheritedJob(*each) for each in self._jobs.items() if each[0].startswith(prefix)]
        best = max(jobs, key=lambda job: (len(job.facets), job.id), default=None)
        if best and best.facets and not run.paused:
            del self._jobs[best.id]
        else:
            best = None
        self.end_jobs_of_run(run.id)
        return best

    def discard(self, job: InheritedJob) -> None:
        """End an inherited job that was claimed, but for which no pass was made."""
        for worker in job.holdings:
            self._end(worker, job.id)

    def end_jobs_of_run(self, run: str) -> None:
        """End every inherited job of this run."""
        for id in [id for id in self._jobs if _run_of(id) == run]:
            self.discard(InheritedJob(id, self._jobs.pop(id)))

    def prune(self, queued: Collection[str], now: float) -> None:
        """End the inherited jobs of runs that are not `queued`, and all of them after a
        deadline.
        """
        for run in [_run_of(id) for id in self._jobs]:
            if run not in queued or now > self._deadline:
                self.end_jobs_of_run(run)


def _run_of(job: str) -> str:
    return job.partition("/")[0]
