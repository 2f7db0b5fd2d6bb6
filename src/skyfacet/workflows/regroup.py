"""The workflow of `skyfacet regroup`."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from skyfacet.operations import Gather, Scatter, SortLoads
from skyfacet.operations.base import Dataset
from skyfacet.store import Ref
from skyfacet.transform import Layout
from skyfacet.workflows.base import StepHistory, StepOutcome, Workflow


@dataclass(frozen=True, kw_only=True)
class Regroup(Workflow):
    """Copy an observation into compact chunks, under a new name."""

    loads: Dataset
    buckets: Dataset | None  # if it shuffles
    plan: Ref  # the encoded RegroupPlan
    copy_name: str
    copy_id: str

    def aliases(self, history: StepHistory) -> dict[str, str]:
        return {"image": history.outcomes[-1].name}  # the manifest that is given by default

    def padding(self, forecast: list[StepOutcome], layouts: Mapping[Ref, Layout]) -> None:
        """It is not known, since each chunk that a row is cut into repeats its coordinates."""

    def steps(self, history: StepHistory) -> None:
        common: dict[str, Any] = {
            "plan": self.plan,
            "copy_name": self.copy_name,
            "copy_id": self.copy_id,
        }
        if self.buckets is None:
            history.run("sort", SortLoads(**common), self.loads)
            return
        scattered = history.run("scatter", Scatter(**common), self.loads)
        history.run("gather", Gather(scattered=scattered.result, **common), self.buckets)
