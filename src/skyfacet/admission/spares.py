"""Spare plans, with a finer kernel, by which an image is repeated if it misses its accuracy.

Few runs need one. So a run stores only an order, which says what the plan must be made from.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import product
from typing import Any, Self

import msgspec

from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Dataset, Precision
from skyfacet.planning import ExtraPassWork, Plan
from skyfacet.planning.faceting import FINE_KERNELS, FINEST_ACCURACY
from skyfacet.planning.request import OperationMemory
from skyfacet.state.records import Observation
from skyfacet.workflows.base import RunDocuments

_FINER_ACCURACIES = *sorted(FINE_KERNELS), FINEST_ACCURACY
_MARGIN = 2  # by which a kernel is finer than the first plan's error calls for

_Planner = Callable[..., tuple[Plan, Any]]


def finer_kernels(kernel: float) -> list[float]:
    """List the accuracies on offer that are finer than this one, the finest first."""
    return [each for each in _FINER_ACCURACIES if each < kernel]


@dataclass(frozen=True)
class SpareOrder:
    """The data, the image and the work of a pass that may need a plan with a finer kernel."""

    observation: Observation
    thin: bool
    precision: Precision  # of the first plan
    image: ImageGeometry
    duties: ExtraPassWork  # without its needs
    needs: dict[str, Any]  # the fields of each, by the name of its class

    @classmethod
    def of(cls, data: Dataset, image: ImageGeometry, duties: ExtraPassWork) -> Self:
        assert data.precision
        needs = {type(each).__name__: each for each in duties.needs}
        bare = replace(duties, needs=())
        return cls(data.observation, data.thin, data.precision, image, bare, needs)

    def fulfil(
        self,
        planner: _Planner,
        documents: RunDocuments,
        excess: float = 1.0,
        slow_planner: _Planner | None = None,
    ) -> Dataset | None:
        """Return the data with the finest plan that there is room for, if there is any.

        Args:
            planner: A `builder.Planner` that has been given the data's chunks.
            documents: To which the plan is added.
            excess: By how many times the first plan has missed its accuracy.
            slow_planner: One that allows much refolding, which is tried before a kernel that is
                too coarse for that.
        """
        kinds = {kind.__name__: kind for kind in OperationMemory.__subclasses__()}
        needs = (msgspec.convert(fields, kinds[name]) for name, fields in self.needs.items())
        duties, kernels = self.duties.needing(*needs), finer_kernels(self.precision.kernel)
        enough = [e for e in kernels if e * excess * _MARGIN <= self.precision.kernel]
        enough = enough or kernels[:1]
        sure = product([planner, slow_planner or planner], enough)
        for plan_for, kernel in (*sure, *product([planner], kernels[len(enough) :])):
            with suppress(BadInputError, MemoryError):
                plan = plan_for(self.image, replace(duties, finer_accuracy=kernel), None)[0]
                data = documents.dataset(self.observation, plan, thin=self.thin)
                return replace(data, precision=replace(self.precision, kernel=kernel))
        return None
