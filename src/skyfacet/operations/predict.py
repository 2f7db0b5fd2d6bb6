"""Predict: the visibilities of a model image."""

from collections.abc import Iterator
from dataclasses import dataclass

from skyfacet.data.amplitudes import PredictedSums, PredictionError
from skyfacet.data.chunks import Tally
from skyfacet.operations.base import Dataset, Input, Job, PassResults, Result, Visibilities
from skyfacet.operations.density import gain_table
from skyfacet.operations.shapes import Map
from skyfacet.science.calibration.gains.corrupting import Corruption
from skyfacet.science.calibration.gains.gain_table import GainTable
from skyfacet.state.records import VISIBILITY_BYTES
from skyfacet.store import Ref, Store


@dataclass(frozen=True, kw_only=True)
class Predict(Map):
    """The operation that predicts V = sum I exp(+i phase) for every sample, from a model in
    Jy/pixel.

    Its error in Jy is known beforehand, and the size of its result is not. So it is checked by the
    visibilities that it has made.
    """

    KIND = "predict"

    error: PredictionError | None = None  # with its plan's kernel, if the model could be read
    is_last_try: bool = True  # otherwise no chunk is read until they are known to be accurate
    spare: Ref | None = None  # as in `Precision`, so that the run's record leads to it
    reached: float | None = None  # without an `error`: the relative one, if that is known
    gains: Input | None = None  # which the visibilities are given once their accuracy is measured

    @property
    def regional(self) -> Input | None:
        return self.gains

    def result_bytes(self, data: Dataset) -> int:
        return VISIBILITY_BYTES * data.observation.accepted.visibilities

    def produce(self, predicted: Iterator[Visibilities]) -> Iterator[Visibilities]:
        return predicted

    def corruption(self, job: Job, store: Store) -> Corruption | None:
        table = gain_table(self.gains, job, store)
        assert table is None or isinstance(table, GainTable)  # a predict has one observation
        return Corruption(table, job.layout.image) if table else None

    def may_be_read(self, job: Job, written: Tally, sums: PredictedSums) -> bool:
        return self.is_last_try or self._accuracy(job, written, sums) == self.accuracy

    def result(self, gathered: PassResults) -> Result:
        accuracy = self._accuracy(gathered.job, gathered.counted[0], gathered.reports[0])
        statistics = {"accuracy": accuracy} if accuracy else {}
        return Result(gathered.manifest(accuracy=accuracy), statistics)

    def _accuracy(self, job: Job, written: Tally, sums: PredictedSums) -> float | None:
        """Return the accuracy that the result has, even if all that is still to come is 0."""
        if not self.error:
            return self.reached
        samples = job.observation.accepted.visibilities - written.off_grid
        return max(self.error.relative_to(sums, samples), self.accuracy)
