"""Contrast: how far one image departs from another."""

from dataclasses import dataclass

import numpy as np

from skyfacet.operations.base import Dataset, Input, PassResults, Result
from skyfacet.operations.shapes import Facet, PerFacet
from skyfacet.state.images import read_region


@dataclass(frozen=True, kw_only=True)
class Contrast(PerFacet):
    """Measure the `highest` size of an image less any other, and its `spread`. It makes no image.

    Both statistics are in Jy/beam, and the second is an rms.
    """

    KIND = "contrast"
    MAKES = ()

    image: Input
    less: Input | None = None

    def result_bytes(self, data: Dataset) -> int:
        return 0

    def finish(self, facet: Facet, state: None, orders: None) -> tuple[float, float]:
        store, region = facet.store, facet.job.layout.facet_region(facet.index)
        pixels = read_region(store, self.image.image(store), *region)
        if self.less:
            pixels = pixels - read_region(store, self.less.image(store), *region)
        squares = sum(np.square(row, dtype=float).sum() for row in pixels)
        return float(max(pixels.max(), -pixels.min())), float(squares)

    def result(self, gathered: PassResults) -> Result:
        peaks, squares = zip(*gathered.parts, strict=True)
        spread = sum(squares) ** 0.5 / gathered.job.layout.image.size
        return Result(gathered.manifest_like(self.image), {"highest": max(peaks), "spread": spread})
