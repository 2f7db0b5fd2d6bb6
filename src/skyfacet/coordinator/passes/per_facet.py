"""Carrying out a `PerFacet` operation: survey every facet, decide once, and finish every facet."""

import asyncio
from collections import Counter
from collections.abc import Callable
from typing import Any

from skyfacet.coordinator.passes.base import Pass, PassContext
from skyfacet.operations.base import Job, PassResults
from skyfacet.operations.shapes import PerFacet
from skyfacet.planning import Plan
from skyfacet.scheduler.messages import FacetIncarnation
from skyfacet.scheduler.per_facet import FacetSchedule
from skyfacet.state.artifacts import refs_in
from skyfacet.state.runs.commits import FencedRun
from skyfacet.workers.facet_worker import FacetWorker, FinishedResult

UNPACED_FACETS = 16
PERIOD_PER_FACET = 0.02
"""Seconds between asking for a facet's result, for each unfinished facet beyond those."""

DELAY = 0.03
"""The most by which that may lengthen a facet's work, as a share of it."""


class PerFacetPass(Pass[FacetSchedule, PerFacet]):
    """A pass that measures every facet, decides once, and then finishes each."""

    def __init__(
        self, context: PassContext, fenced: FencedRun, job: Job, plan: Plan, materials: Any
    ) -> None:
        super().__init__(context, fenced, job, FacetSchedule(plan, context.clock.now()))
        self._materials = materials
        self._tries = Counter[int]()  # at finishing each facet
        self._orders: asyncio.Future[Any] = asyncio.get_running_loop().create_future()

    def tick(self) -> None:
        self.schedule.tick(self.operation.OCCUPIES_CORES)
        super().tick()

    async def _load_facet(self, incarnation: FacetIncarnation) -> None:
        """Measure one facet, wait for the decision on all facets, and then finish it.

        If it is lost, its next incarnation begins again from here.
        """
        schedule, job = self.schedule, self.job
        hosts = {facet: each.host for facet, each in schedule.facets.current.items()}
        arguments = job, incarnation, self._materials, hosts
        begun = await self._call_facet_worker(incarnation, FacetWorker.survey, *arguments)
        if schedule.on_facet_surveyed(
            incarnation, await self._poll_facet_result(incarnation, begun)
        ):
            self._orders.set_result(self.operation.decide(job, self._materials, schedule.reports))
        orders = await asyncio.shield(self._orders)
        await self._own_room.before_try(("facet", incarnation.facet))
        self._tries[incarnation.facet] += 1
        is_repeat = self._may_be_repeat or self._tries[incarnation.facet] > 1
        begun = await self._call_facet_worker(
            incarnation, FacetWorker.carry_out, job.id, incarnation, orders, is_repeat
        )
        part = await self._poll_facet_result(incarnation, begun)
        schedule.on_facet_succeeded(incarnation, self._now())
        schedule.on_facet_finished(incarnation, part)

    async def _poll_facet_result(
        self, incarnation: FacetIncarnation, answer: FinishedResult | None
    ) -> Any:
        """Ask a facet's host for its result until it is ready.

        No call lasts long. A long one would hold one of the few threads that all runs share, and
        at its deadline the worker would be killed, with other users' facets.
        """
        began = self._now()
        while answer is None:
            if (crowd := len(self.schedule.facets.current) - UNPACED_FACETS) > 0:
                await asyncio.sleep(min(crowd * PERIOD_PER_FACET, DELAY * (self._now() - began)))
            answer = await self._call_facet_worker(
                incarnation, FacetWorker.poll, self.job.id, incarnation
            )
        await self._confirm(ref.key for ref in refs_in(answer.value))
        return answer.value

    def _held_bytes(self) -> float:
        share = len(self.schedule.parts) / self.job.layout.facet_count
        return share * self._fenced.run.agenda.step_bytes

    def _not_held(self) -> Callable[[set[str]], set[str]]:
        parts = list(self.schedule.parts.values())
        return lambda keys: keys - {ref.key for ref in refs_in(parts)}

    def _gather_results(self) -> PassResults:
        parts = [self.schedule.parts[facet] for facet in range(self.job.layout.facet_count)]
        return PassResults(self.job, self._store, parts, self.schedule.reports, (), self._materials)
