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
    reached: float | None = None  # the accuracy that its plan gives to this model

    def steps(self, history: StepHistory) -> None:
        predict = Predict(model=self.model, accuracy=self.accuracy, reached=self.reached)
        history.run("predict", predict, self.data)
        if self.reached and self.reached > self.accuracy:
            history.warn_of_accuracy("The prediction", self.reached)
