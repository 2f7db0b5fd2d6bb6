"""The image of the outliers alone, which tells whether they are interference or sky."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally
from skyfacet.operations.base import Accumulator, Dataset, Facet, Job, PassResults, Result
from skyfacet.operations.invert import ImageSums
from skyfacet.operations.residual import Residual
from skyfacet.science.calibration.outlier_image import highest_clear_peak
from skyfacet.science.calibration.subtraction import Subtraction
from skyfacet.science.deconvolution.minor_cycles import robust_deviation
from skyfacet.store import Store


@dataclass(frozen=True, kw_only=True)
class MeasureOutliers(Residual):
    """Image only the residuals that a `Residual` would reject, and measure that image.

    The samples of a spectral line or a flare add up to a peak, and those of interference do not.
    The image itself is not stored.
    """

    KIND = "outliers"
    MAKES = ()
    CACHED_AS = None

    only_phases: bool = False
    """Whether every outlier counts alike, so that far louder interference cannot hide a source."""

    def result_bytes(self, data: Dataset) -> int:
        return 0

    def subtraction(self, job: Job, store: Store) -> Subtraction:
        subtraction = super().subtraction(job, store)
        return replace(subtraction, only_outliers=True, only_phases=self.only_phases)

    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        return _MeasuredSums(facet, sums, self)

    def result(self, gathered: PassResults) -> Result:
        peaks, clear, noises = zip(*gathered.parts, strict=True)
        found = {"outliers_peak": max(peaks), "outliers_noise": float(np.median(noises))}
        return Result(gathered.manifest(), found | {"outliers_clear_peak": max(clear)})


class _MeasuredSums(ImageSums):
    def finish(self, tally: Tally) -> tuple[float, float, float]:
        """Return the peak, the clear peak and the noise of the whole band's image, in Jy/beam."""
        pixels = np.zeros(self._shape, np.float32) if self._bands else self._mean_of_shards(tally)
        for band in self._bands:
            pixels += band.finish(float(tally.gridded_weight or 1))
        layout = self._facet.job.layout
        clear = highest_clear_peak(
            pixels, layout.facet_region(self._facet.index), layout.image.size
        )
        return float(np.abs(pixels).max()), clear, robust_deviation(pixels)
