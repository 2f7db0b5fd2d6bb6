"""The schedule of a pass that has no units: each facet is surveyed, and then finished."""

from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning import Plan
from skyfacet.scheduler.messages import FacetIncarnation
from skyfacet.scheduler.schedule import DropFacetOrder, Schedule
from skyfacet.scheduler.speeds import FAR_SLOWER


class FacetSchedule(Schedule):
    """The state machine of a pass that measures every facet, and then finishes each."""

    def __init__(self, plan: Plan, now: float) -> None:
        super().__init__(plan, now)
        self.parts: dict[int, Any] = {}
        """What each finished facet has written."""
        self._reports: dict[int, Any] = {}
        self._facet_count = plan.layout.facet_count

    @property
    def reports(self) -> list[Any]:
        """The first report of each facet that has been surveyed, in order."""
        return [self._reports[facet] for facet in sorted(self._reports)]

    @property
    def fraction_processed(self) -> float:
        return len(self.parts) / self._facet_count

    def processed_units_mask(self, units: NDArray[np.intp]) -> NDArray[np.bool_]:
        return np.ones(len(units), bool)

    @property
    def done(self) -> bool:
        return len(self.parts) == self._facet_count

    @property
    def can_suspend_without_loss(self) -> bool:
        return not self.done and self.facets.current.keys() <= self.facets.away

    def _needs_computing(self, unit: int) -> bool:
        return False

    def move_facets_off_workers(self, incarnations: Iterable[FacetIncarnation], now: float) -> None:
        """Do nothing: these facets' work cannot be saved, so they are left to finish where they
        are.
        """

    def takes_precautions(self, slowness: float = 1.0) -> bool:
        """Only a far slower host is left, since it would take longer than to begin again."""
        return slowness >= FAR_SLOWER

    def move_as_precaution(self, incarnations: list[FacetIncarnation], now: float) -> None:
        for incarnation in incarnations:
            self.counts["facets_moved"] += 1
            self.evict_facet(incarnation)

    def on_facet_surveyed(self, incarnation: FacetIncarnation, report: Any) -> bool:
        """Record a facet's measurements. Return whether it is the last that was missing."""
        if self.facets.is_current(incarnation):
            self.facets.away.discard(incarnation.facet)
        is_new = incarnation.facet not in self._reports
        self._reports.setdefault(incarnation.facet, report)
        return is_new and len(self._reports) == self._facet_count

    def on_facet_finished(self, incarnation: FacetIncarnation, part: Any) -> None:
        if self.facets.is_current(incarnation):
            self.parts[incarnation.facet] = part
            self.facets.finish(incarnation.facet)
            self.actions.append(DropFacetOrder(incarnation))

    def tick(self, occupies_cores: bool) -> None:
        """Release all facets if one has no worker, and count the cores that the pass keeps busy.

        Facets that waited for the missing one could keep it, or a drain, waiting for ever.
        """
        if self.facets.homeless and len(self._reports) < self._facet_count:
            for incarnation in list(self.facets.current.values()):
                self.evict_facet(incarnation)
        self.cleaning_cores = occupies_cores * self.plan.slots * len(self.facets.counts())
