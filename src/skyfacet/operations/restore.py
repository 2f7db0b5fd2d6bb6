"""Restore: the residual plus the model convolved with the beam, and a list of its sources."""

from dataclasses import dataclass, replace

import numpy as np

from skyfacet.operations.base import Facet, Job, PassResults, Result
from skyfacet.operations.survey import (
    CleaningInputs,
    FacetBoxes,
    FacetStatistics,
    ResidualOperation,
    box_statistics,
    residual_statistics,
)
from skyfacet.science.deconvolution import median_noise
from skyfacet.science.deconvolution.minor_cycles import BoxImages, Pixels
from skyfacet.science.deconvolution.restoring import find_sources
from skyfacet.store import Ref


@dataclass(frozen=True, kw_only=True)
class Restore(ResidualOperation):
    """The operation that makes the restored image, in Jy/beam, and lists its sources.

    It is given the mask, so that its peak can be compared with a round of cleaning's.
    """

    KIND = "restored"
    MAKES = ("image", "sources")

    def decide(self, job: Job, materials: CleaningInputs, reports: list[FacetStatistics]) -> float:
        return median_noise(box_statistics(reports))

    def finish(self, facet: Facet, state: FacetBoxes, orders: float) -> tuple[Ref, Ref]:
        def restore(scene: BoxImages) -> tuple[Pixels, bytes]:
            pixels = state.restored(scene)
            return pixels[scene.box.inner].copy(), find_sources(scene, pixels, orders).tobytes()

        image, rows = np.empty_like(state.model), []
        for place, (pixels, found) in state.map_boxes(restore):
            image[place] = pixels
            rows.append(found)
        return facet.write_tile(image), facet.write("sources", *rows)

    def result(self, gathered: PassResults) -> Result:
        tiles, sources = zip(*gathered.parts, strict=True)
        manifest = self.manifest_of(gathered, tiles, beam=gathered.materials.beam)
        statistics = residual_statistics(gathered.job, gathered.reports)
        return Result(replace(manifest, sources=sources), statistics)
