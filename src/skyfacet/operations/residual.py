"""Residual: the image of the data minus a model, by a predict and an invert in one pass."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

from skyfacet.data.chunks import Chunk
from skyfacet.operations.base import Dataset, Gridding, PassResults, Result, Unit, Visibilities
from skyfacet.operations.invert import Invert
from skyfacet.operations.surveyed import with_whole_model
from skyfacet.science.calibration.subtraction import Residuals
from skyfacet.science.thermal_noise import image_noise, noise_sums


@dataclass(frozen=True, kw_only=True)
class Residual(Invert):
    """Image the corrected data minus the visibilities of `model`, and measure their noise."""

    def effort(self, data: Dataset) -> float:
        return 2 * data.seconds

    def grid(self, unit: Unit) -> Gridding:
        return self.grid_data_minus_model(unit, unit.cached(self.subtraction).residuals)

    def grid_data_minus_model(
        self, unit: Unit, subtract: Callable[[Chunk, Visibilities], Residuals]
    ) -> Gridding:
        """Grid what `subtract` makes of each stored chunk and its model visibilities."""
        weigh = unit.cached(self.chunk_weigher)

        def residuals() -> Iterator[Chunk]:
            for stored, model in with_whole_model(unit, self.model, self.survey):
                found = subtract(stored, model)
                chunk = weigh(found.chunk)
                sums = noise_sums(chunk, stored.weights, unit.job.layout.image)
                size = chunk.tally.visibilities
                sums = replace(sums, samples=model.size, outliers=found.rejected, visibilities=size)
                yield replace(chunk, whole=replace(chunk.tally, noise=sums))

        return unit.invert(residuals())

    def result(self, gathered: PassResults) -> Result:
        manifest, statistics = super().result(gathered)
        return Result(manifest, statistics | thermal_noise_of(gathered))


def thermal_noise_of(gathered: PassResults) -> dict[str, float]:
    """Return the image's thermal noise and its share of outliers, as far as they are known."""
    tally = gathered.counted[0]
    weight_sum, sums = float(tally.gridded_weight), tally.noise
    if not sums or sums.visibilities != tally.visibilities:
        return {}  # the pass went on from a checkpoint of an older version, which lacks the sums
    thermal = image_noise(sums, weight_sum) if weight_sum else None
    rejected = {"rejected_fraction": sums.outliers / sums.samples} if sums.outliers else {}
    return rejected | ({"thermal_noise": thermal} if thermal else {})
