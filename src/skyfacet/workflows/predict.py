"""The workflow of `skyfacet predict`."""

from dataclasses import dataclass

from skyfacet.operations import Predict
from skyfacet.operations.base import Dataset, Input
from skyfacet.workflows.base import StepHistory, Workflow


@dataclass(frozen=True, kw_only=True)
class Prediction(Workflow):
    """Predict the visibilities of a model for every sample of an observation."""

    data: Dataset
    model: Input

    def steps(self, history: StepHistory) -> None:
        history.run("predict", Predict(model=self.model), self.data)
