"""Preemption: which large runs give up the facet workers' memory, for whom, and for how long.

A run that makes way saves all its work first, so a switch costs time and nothing else.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.placement import FacetMemoryDemand, can_start_run
from skyfacet.state.records import QueueEntry

LEAST_TENURE = 10.0
"""Seconds for which a run streams before it makes way for a small or an urgent one.

One that has made way before keeps its place for as long as that cost it, so it always advances.
"""

SLICE = 1800.0
"""The seconds for which a run is processed before it makes way for another owner's large run."""

LONGEST_SWITCH = 600.0
"""The timeout of a preemption, in case the run that it was for can no longer start, or end."""


@dataclass(frozen=True)
class _Switch:
    claimant: str
    small: bool
    leavers: Sequence[str]
    since: float


class Preemption:
    """The policy that suspends large runs to let more deserving ones start."""

    def __init__(self) -> None:
        self._switch: _Switch | None = None
        self._holding: dict[str, float] = {}  # since when each has had its turn, through all steps
        self._returning: dict[str, float] = {}  # since when each has been out, for a small run
        self._tenures: dict[str, float] = {}

    @property
    def making_way(self) -> Collection[str]:
        return self._switch.leavers if self._switch else ()

    def waiting(self, ranking: Sequence[str], active: Collection[str]) -> list[str]:
        """List the waiting runs in the order that they should start: first those that are owed a
        place.
        """
        claimant = self._switch.claimant if self._switch else None
        runs = [run for run in ranking if run not in active]
        return sorted(
            runs,
            key=lambda run: (run != claimant, run not in self._holding, run not in self._returning),
        )

    def end_turn(self, run: str) -> None:
        """Have a waiting run queue by its rank, although it has had a place."""
        self._holding.pop(run, None)
        self._returning.pop(run, None)

    def may_start(self, run: str, demand: FacetMemoryDemand) -> bool:
        """Return whether a run may start: memory that preemption frees is kept from other large
        runs.
        """
        return self._switch is None or demand.small or run == self._switch.claimant

    def follow(self, ranking: Collection[str], streaming: Collection[str], now: float) -> None:
        """Update which runs are still in the queue, and which are being processed."""
        held = dict.fromkeys(streaming, now) | self._holding
        gone = set(self.making_way) - set(streaming)
        self._holding = {
            run: since for run, since in held.items() if run in ranking and run not in gone
        }
        if switch := self._switch:
            served = not switch.small and switch.claimant in streaming
            if served or switch.claimant not in ranking or now > switch.since + LONGEST_SWITCH:
                self._switch = None
                if switch.small:
                    self._returning |= dict.fromkeys(switch.leavers, switch.since)
        for run in self._returning.keys() & streaming:
            self._tenures[run] = min(max(now - self._returning.pop(run), LEAST_TENURE), SLICE)
        self._returning = {run: since for run, since in self._returning.items() if run in ranking}
        self._tenures = {run: tenure for run, tenure in self._tenures.items() if run in ranking}

    def preempt_runs_for(
        self,
        claimant: str,
        ranking: Sequence[str],
        tickets: Mapping[str, QueueEntry],
        demands: Mapping[str, FacetMemoryDemand],
        workers: Collection[Worker],
        now: float,
    ) -> None:
        """Preempt just enough large runs, the least deserving first, to let the run `claimant`
        start.

        Small runs are never asked, and are not counted: they will soon be gone.
        """
        if self._switch:
            return
        wanted = demands[claimant]
        staying = {run: each for run, each in demands.items() if each.held and not each.small}
        pressing = wanted.small or tickets[claimant].priority == "urgent"
        leavers: list[str] = []
        for run in reversed(ranking if pressing else ranking[ranking.index(claimant) :]):
            tenure = self._tenures.get(run, LEAST_TENURE) if pressing else SLICE
            due = now >= self._holding.get(run, now) + tenure and tickets[run].priority != "urgent"
            if due and run in staying and not can_start_run(wanted, staying.values(), workers):
                leavers.append(run)
                del staying[run]
        if leavers and can_start_run(wanted, staying.values(), workers):
            self._switch = _Switch(claimant, wanted.small, leavers, now)
