"""Carrying out a step that copies another run's result, so that it outlives that run."""

from dataclasses import replace

from skyfacet.coordinator.passes.base import Context
from skyfacet.coordinator.passes.mean import FacetsOnlyPass
from skyfacet.planning import Plan
from skyfacet.scheduler.messages import Incarnation
from skyfacet.state.commits import FencedRun
from skyfacet.state.records import Manifest
from skyfacet.workers.facet_worker import FacetWorker

_RESULTS = {"density": "density", "solve": "gains"}  # by the kind of step; else the image


class InheritingPass(FacetsOnlyPass):
    """The tiles are dealt out among the facets, whatever their own layout."""

    def __init__(self, context: Context, fenced: FencedRun, plan: Plan, original: Manifest) -> None:
        super().__init__(context, fenced, plan)
        self._original, self._field = original, _RESULTS.get(self.job.kind, "image")
        self._result = getattr(original, self._field)

    async def _finish(self, incarnation: Incarnation) -> None:
        tiles = self._result.tiles[incarnation.facet :: self.job.layout.facet_count]
        copies = await self._call_host(incarnation, FacetWorker.copy, self.job, tiles)
        self.schedule.finished(incarnation, copies, self._original.counted[0])

    def _manifest(self) -> Manifest:
        dealt, tiles = self._finished()[0], list(self._result.tiles)
        for facet, copies in enumerate(dealt):
            tiles[facet :: len(dealt)] = copies
        result = {self._field: replace(self._result, tiles=tuple(tiles))}
        return Manifest(self._original.accepted, self._original.counted, **result)
