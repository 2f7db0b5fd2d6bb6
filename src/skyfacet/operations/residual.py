"""Residual: the image of the data minus a model, by a predict and an invert in one pass."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace

import numpy as np

from skyfacet.data.chunks import Chunk
from skyfacet.operations.base import Dataset, Gridding, PassResults, Result, Unit, Visibilities
from skyfacet.operations.invert import Invert
from skyfacet.science.thermal_noise import NoiseSums, noise_sums


@dataclass(frozen=True, kw_only=True)
class Residual(Invert):
    """Image the corrected data minus the visibilities of `model`, and measure their noise."""

    def effort(self, data: Dataset) -> float:
        return 2 * data.seconds

    def grid(self, unit: Unit) -> Gridding:
        return self.grid_data_minus_model(unit, unit.with_model())

    def grid_data_minus_model(
        self, unit: Unit, pairs: Iterable[tuple[Chunk, Visibilities]]
    ) -> Gridding:
        """Grid the difference of each stored chunk and its model visibilities."""
        prepare, noises = unit.cached(self.chunk_preparer), []

        def residuals() -> Iterator[Chunk]:
            for stored, model in pairs:
                chunk = prepare(stored).with_gain_factors_applied()
                noises.append(noise_sums(chunk, stored.weights, model, unit.job.layout.image))
                yield replace(chunk, visibilities=np.subtract(chunk.visibilities, model, out=model))

        return replace(unit.invert(residuals()), report=NoiseSums.total(noises))

    def result(self, gathered: PassResults) -> Result:
        return Result(super().result(gathered).manifest, thermal_noise_of(gathered))


def thermal_noise_of(gathered: PassResults) -> dict[str, float]:
    """Return the image's thermal noise as a statistic, or nothing if no unit's report
    has arrived.
    """
    weight_sum = float(gathered.counted[0].gridded_weight)
    thermal = NoiseSums.total(gathered.reports).image_noise(weight_sum) if weight_sum else None
    return {"thermal_noise": thermal} if thermal else {}
