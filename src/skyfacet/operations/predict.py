"""Predict: the visibilities of a model image."""

from collections.abc import Iterator
from dataclasses import dataclass

from skyfacet.operations.base import Dataset, Map, PassResults, Result, Visibilities
from skyfacet.state.records import VISIBILITY_BYTES


@dataclass(frozen=True, kw_only=True)
class Predict(Map):
    """The operation that predicts V = sum I exp(+i phase) for every sample, from a model in
    Jy/pixel.
    """

    KIND = "predict"

    reached: float | None = (
        None  # its relative error, which is `accuracy` unless it all but cancels
    )

    def result_bytes(self, data: Dataset) -> int:
        return VISIBILITY_BYTES * data.observation.accepted.visibilities

    def produce(self, predicted: Iterator[Visibilities]) -> Iterator[Visibilities]:
        return predicted

    def result(self, gathered: PassResults) -> Result:
        return Result(gathered.manifest(accuracy=self.reached), {})
