"""The steps of a run that follows an ingest: the image of each batch, and their mean."""

from collections import defaultdict
from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np

from skyfacet.data.spectra import MOMENTS, ImagedBand, imaged_bands, piece_edges
from skyfacet.operations.average import Average
from skyfacet.operations.base import PassResults, Result
from skyfacet.operations.invert import Invert
from skyfacet.science.amplitudes import size_of_image, with_own_error
from skyfacet.state.artifacts import ArtifactKind
from skyfacet.state.records import BATCH


@dataclass(frozen=True, kw_only=True)
class InvertBatch(Invert):
    """The operation that makes the dirty image of one batch, which is no product of the run."""

    KIND = BATCH
    MAKES = ()


@dataclass(frozen=True, kw_only=True)
class JoinBatches(Average):
    """The operation that averages batches' images, which gives the image of all their chunks.

    Without a `precision` it is only an interim mean, which later stands for those batches.
    """

    @property
    def kind(self) -> str:
        return "image" if self.precision else BATCH

    @property
    def makes(self) -> tuple[ArtifactKind, ...]:
        return self.MAKES if self.precision else ()

    @property
    def may_be_empty(self) -> bool:
        return not self.precision

    def result(self, gathered: PassResults) -> Result:
        manifest, statistics = super().result(gathered)
        assert manifest.image
        image = replace(manifest.image, band_weights=self._band_weights(gathered))
        if manifest.counted[0].gridded_weight:
            size = size_of_image((own for _, _, own in gathered.parts), image.geometry)
            error = with_own_error(self.error(gathered.store), *size, kernel_accuracy=0.0)
            statistics = statistics | error.statistics
        return Result(replace(manifest, image=image), statistics)

    def _band_weights(self, gathered: PassResults) -> tuple[ImagedBand, ...]:
        """Add up the weights' spread in frequency, unless a later sender has widened the band."""
        edges = piece_edges(gathered.job.observation.pointing)
        sums = defaultdict[tuple[float, float], np.ndarray](lambda: np.zeros(MOMENTS))
        for each in self.images:
            for band in each.image(gathered.store).band_weights:
                sums[band.low, band.high] += band.weight * np.array(band.moments)
        if list(sums) != list(pairwise(edges)):
            return ()
        return imaged_bands(edges, np.concatenate(list(sums.values())).tolist())
