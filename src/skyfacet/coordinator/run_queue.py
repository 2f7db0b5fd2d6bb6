"""The coordinator's own state for each queued run, and the task that takes its present step."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any

from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.passes.base import (
    Pass,
)
from skyfacet.scheduler.placement import (
    FacetMemoryDemand,
    Homes,
)
from skyfacet.state.records import WaitCause

log = logging.getLogger(__name__)

Delay = Callable[[], Awaitable[None]]

PREPARING_SECONDS = 2.0
"""A run that has not asked for memory in this time is waiting for something else."""

OVERDUE_SECONDS = 30.0
RETRY_SECONDS = 30.0
"""The delay before retrying a failed background task, or a run that could not even be failed."""


@dataclass
class QueuedRun:
    """The coordinator's state for one queued run, during one of its steps."""

    task: asyncio.Task[None] = field(init=False)
    since: float  # when it last had all the memory that it wants, or none
    wants: FacetMemoryDemand | None = None  # until it is admitted, and once its plan has been read
    admitted: asyncio.Future[Homes] = field(default_factory=asyncio.Future)
    held_back_by: WaitCause = "turn"  # if it wants memory, and has not been admitted
    active: Pass[Any, Any] | None = None
    active_since: float = 0.0
    streamed: float = 0.0  # when its pass was last seen at work
    reserved: FacetMemoryDemand | None = (
        None  # kept from others between two steps, until `wants` is known
    )

    def demand(self, now: float) -> FacetMemoryDemand | None:
        if self.active and self.active.streaming:
            return self.active.schedule.demand(now)
        return self.wants or self.reserved

    @property
    def is_starting_or_ending(self) -> bool:
        """Whether the run's pass is starting or ending, and so has work that no schedule shows."""
        return not self.active.streaming if self.active else bool(self.wants and self.wants.held)

    @property
    def reach(self) -> float:
        """The fraction of the pass that is known to be done, whether or not it has been saved."""
        if self.active is None:
            return 0.0
        schedule = self.active.schedule
        return self.active.progress if schedule.facets.away else schedule.fraction_processed


class RunQueue:
    """The unfinished runs, each with a task that is taking it through one step."""

    def __init__(
        self,
        clock: PauseAwareClock,
        start_step: Callable[[str, QueuedRun, Delay | None], asyncio.Task[None]],
    ) -> None:
        self.entries: dict[str, QueuedRun] = {}
        self.passes: list[Pass[Any, Any]] = []
        """Those that are under way."""
        self._clock, self._start_step = clock, start_step

    def enqueue(
        self, id: str, reserved: FacetMemoryDemand | None = None, delay: Delay | None = None
    ) -> None:
        """Begin the run's present step, after awaiting `delay`, during which it holds nothing."""
        entry = self.entries[id] = QueuedRun(self._clock.now(), reserved=reserved)
        entry.task = self._start_step(id, entry, delay)

    def suspend(self, id: str, why: str) -> None:
        """Stop a run's step, and have it wait to be admitted again."""
        log.warning("Suspending run %s, %s", id, why, extra={"run": id})
        self.entries[id].task.cancel()
        self.enqueue(id)

    def stuck(self) -> set[str]:
        """Return the runs that wait for something which the runs behind them may not need."""
        before = self._clock.now() - PREPARING_SECONDS
        return {
            id
            for id, entry in self.entries.items()
            if (
                entry.held_back_by in ("nodes", "quarantine")
                if entry.wants
                else entry.since < before
            )
        }

    def admitted(self) -> set[str]:
        return {id for id, entry in self.entries.items() if entry.admitted.done()}
