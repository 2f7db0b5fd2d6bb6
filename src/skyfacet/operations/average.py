"""Average: the mean of several images, such as those of sub-bands, by their sums of weights."""

from dataclasses import dataclass, replace

import numpy as np

from skyfacet.data.amplitudes import ImageError
from skyfacet.data.chunks import Tally
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Dataset, Input, PassResults, Precision, Result
from skyfacet.operations.density import NOTHING_TO_IMAGE
from skyfacet.operations.invert import fitted_beam, seen_size
from skyfacet.operations.shapes import Facet, PerFacet
from skyfacet.science.amplitudes import error_of_mean, size_of_image
from skyfacet.state.images import read_region
from skyfacet.store import Ref, Store


@dataclass(frozen=True, kw_only=True)
class Average(PerFacet):
    """The operation that averages several images, weighting each by its sum of weights.

    It counts whatever they counted.
    """

    images: tuple[Input, ...]
    of_psfs: bool = False  # if so, a beam is fitted to the mean
    psf: Input | None = None  # otherwise it gets the beam of this
    precision: Precision | None = None  # if given, it reports the `accuracy` that it has reached
    errors: tuple[ImageError, ...] = ()  # of the images, from which that is estimated

    @property
    def kind(self) -> str:
        return "psf" if self.of_psfs else "image"

    @property
    def may_be_empty(self) -> bool:
        """Whether images that have no weight give zeros, and not an error."""
        return False

    def effort(self, data: Dataset) -> float:
        return len(self.images) * super().effort(data)

    def finish(
        self, facet: Facet, state: None, orders: None
    ) -> tuple[Ref, Tally, tuple[float, float]]:
        y, x = facet.job.layout.facet_region(facet.index)
        total, tally = np.zeros((y.stop - y.start, x.stop - x.start)), Tally()
        for manifest in (each.read(facet.store) for each in self.images):
            assert manifest.image
            tally += manifest.counted[0]
            weight = np.float64(manifest.counted[0].gridded_weight)
            for sums, row in zip(
                total, read_region(facet.store, manifest.image, y, x), strict=True
            ):
                sums += weight * row
        if not (tally.gridded_weight or self.may_be_empty):
            raise BadInputError(NOTHING_TO_IMAGE)
        total /= float(tally.gridded_weight or 1)
        return facet.write_tile(total), tally, seen_size(facet, total)

    def result(self, gathered: PassResults) -> Result:
        tiles, tallies, sizes = zip(*gathered.parts, strict=True)
        image, store = gathered.image(tiles), gathered.store
        if self.of_psfs:
            image = replace(image, beam=fitted_beam(image, store))
        elif self.psf:
            image = replace(image, beam=self.psf.image(store).beam)
        accuracy = self._accuracy(store, *size_of_image(sizes, image.geometry))
        manifest = replace(gathered, counted=tallies).manifest(image=image, accuracy=accuracy)
        return Result(manifest, {"accuracy": accuracy} if accuracy else {})

    def error(self, store: Store) -> ImageError:
        """Estimate the error that the mean inherits from the images."""
        weights = [float(each.read(store).counted[0].gridded_weight) for each in self.images]
        return error_of_mean(self.errors, weights)

    def _accuracy(self, store: Store, peak: float, rms: float) -> float | None:
        if not self.precision:
            return None
        error = self.error(store).relative_to(peak, rms)
        return max(error, self.precision.wanted, self.precision.of_model)
