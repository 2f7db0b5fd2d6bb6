"""The workflow of `skyfacet predict`."""

from dataclasses import dataclass

from skyfacet.operations import Predict
from skyfacet.operations.base import Dataset, Input
from skyfacet.planning.faceting import FINEST_ACCURACY
from skyfacet.workflows.base import StepHistory, Workflow


@dataclass(frozen=True, kw_only=True)
class Prediction(Workflow):
    """Predict the visibilities of a model for every sample of an observation."""

    data: Dataset
    model: Input
    accuracy: float = FINEST_ACCURACY

    def steps(self, history: StepHistory) -> None:
        history.run("predict", Predict(model=self.model, accuracy=self.accuracy), self.data)
