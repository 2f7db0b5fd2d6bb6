"""Carrying out a step that averages earlier steps' images, such as those of sub-bands."""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from skyfacet.coordinator.passes.invert import InvertPass
from skyfacet.planning import Plan
from skyfacet.scheduler.invert import InvertSchedule
from skyfacet.scheduler.messages import Incarnation
from skyfacet.workers.facet_worker import FacetWorker


class _Whole(InvertSchedule):
    def __init__(self, plan: Plan, _: Collection[int], seconds: float, now: float) -> None:
        super().__init__(plan, range(plan.layout.facet_count), seconds, now)

    def loaded(self, incarnation: Incarnation, ledger: NDArray[np.bool_]) -> None:
        super().loaded(incarnation, ledger)
        del self.counts["facets_restored"]  # its full ledger comes from no checkpoint


class FacetsOnlyPass(InvertPass):
    """An invert whose facets have every unit from the start. So nothing is gridded or saved."""

    SCHEDULE = _Whole

    async def _load(self, incarnation: Incarnation) -> None:
        self.schedule.loaded(incarnation, np.ones(self.job.unit_count, bool))


class MeanPass(FacetsOnlyPass):
    async def _finish(self, incarnation: Incarnation) -> None:
        run = self._fenced.run
        arguments = (
            self.job,
            incarnation.facet,
            [ref for ref in map(run.result_of, run.step.averages) if ref],
        )
        tile, tally = await self._call_host(incarnation, FacetWorker.average, *arguments)
        self.schedule.finished(incarnation, tile, tally)
