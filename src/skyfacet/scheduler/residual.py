"""The residual pass: an invert whose facets also serve a model, as those of a predict do.

Any unit needs the model of every facet. So a facet keeps its place after its tile is written,
and is loaded again if it is lost, for as long as another might need a unit replayed.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from skyfacet.scheduler.invert import InvertSchedule
from skyfacet.scheduler.messages import FacetIncarnation


class ResidualSchedule(InvertSchedule):
    """The state machine of a pass that images the data minus a model."""

    def _withholds_units(self, now: float) -> bool:
        return self.lacks_model or super()._withholds_units(now)

    def on_facet_loaded(self, incarnation: FacetIncarnation, ledger: NDArray[np.bool_]) -> None:
        finished = incarnation.facet in self.tiles
        super().on_facet_loaded(incarnation, np.ones_like(ledger) if finished else ledger)

    def move_facets_off_workers(self, incarnations: Iterable[FacetIncarnation], now: float) -> None:
        for incarnation in incarnations:
            if incarnation.facet in self.tiles:
                self.evict_facet(incarnation)
            else:
                super().move_facets_off_workers([incarnation], now)

    def _retire(self, incarnation: FacetIncarnation) -> None:
        """Keep a finished facet in memory, if other facets' units still need its model."""
        if incarnation.facet not in self.shards.serving:
            super()._retire(incarnation)
