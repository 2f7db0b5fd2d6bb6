"""The workflow of `skyfacet predict`."""

from dataclasses import dataclass

from skyfacet.data.amplitudes import PredictionError
from skyfacet.operations import Predict
from skyfacet.operations.base import Dataset, Input
from skyfacet.planning.faceting import FINE_KERNELS, FINEST_ACCURACY
from skyfacet.workflows.base import StepHistory, StepOutcome, Workflow, finer_of


@dataclass(frozen=True, kw_only=True)
class Prediction(Workflow):
    """Predict the visibilities of a model for every sample of an observation.

    A first try that proves too coarse has let no chunk be read, and is repeated.
    """

    data: Dataset
    model: Input
    accuracy: float = FINEST_ACCURACY
    error: PredictionError | None = None  # for a kernel whose accuracy is 1
    brightest_chunk: int | None = None
    reached: float | None = None  # in its place, what format 4 expected of the relative error
    gains: Input | None = None

    def steps(self, history: StepHistory) -> None:
        precision = self.data.precision
        is_finest = not precision or precision.kernel <= min(FINE_KERNELS)
        made = self._try(history, self.data, is_finest)
        if self._has_missed(made) and not is_finest:
            again = finer_of(self.data) or self.data
            made.drop_as_coarse()
            made = self._try(history, again, is_last_try=True)
        if self._has_missed(made):
            history.warn_of_accuracy("The prediction", made.statistics["accuracy"])

    def _try(self, history: StepHistory, data: Dataset, is_last_try: bool) -> StepOutcome:
        predict = Predict(
            model=self.model,
            accuracy=self.accuracy,
            error=self.error.times(data.precision.kernel)
            if self.error and data.precision
            else None,
            is_last_try=is_last_try,
            first_chunk=None if is_last_try else self.brightest_chunk,
            spare=data.precision.spare if data.precision else None,
            reached=self.reached,
            gains=self.gains,
        )
        return history.run("predict", predict, data)

    def _has_missed(self, step: StepOutcome) -> bool:
        return step.finished and step.statistics.get("accuracy", 0) > self.accuracy
