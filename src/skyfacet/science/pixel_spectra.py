"""The spectra of a cleaned image's pixels, from its model's terms and its sub-bands' residuals.

The stored images of the sub-bands do not give them, since each has its own restoring beam.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.data.spectra import ImagedBand, TaylorTerms
from skyfacet.science.deconvolution.minor_cycles import Pixels
from skyfacet.science.deconvolution.restoring import convolved_region

PlaneReader = Callable[[int, slice, slice], NDArray[np.floating]]
"""A function that gives the region [y, x] of one plane of a stored image."""


def needs_spectra(stokes: str, sub_bands: Sequence[ImagedBand]) -> bool:
    """Return whether an image's correction for the primary beam is to follow its pixels' spectra.

    Polarised flux can change sign within the band, which no spectral index describes.
    """
    return stokes != "I" and sum(each.weight > 0 for each in sub_bands) > 1


@dataclass(frozen=True)
class PixelSpectra:
    """A reader of a cleaned image's sub-bands, all restored with the whole band's beam."""

    geometry: ImageGeometry
    beam: Beam
    sub_bands: Sequence[ImagedBand]
    terms: TaylorTerms | None
    residual: PlaneReader
    model: PlaneReader

    def __call__(self, y: slice, x: slice, model_scale: float = 1.0) -> Pixels:
        """Return a region in Jy/beam, as [sub-band that has weight, y, x]."""
        bands = {plane: each for plane, each in enumerate(self.sub_bands, 1) if each.weight}
        out = np.empty((len(bands), y.stop - y.start, x.stop - x.start), np.float32)
        for pixels, plane in zip(out, bands, strict=True):
            pixels[...] = self.residual(plane, y, x)
        terms = self.terms or TaylorTerms(1.0, 1)
        points = (each.quadrature() for each in bands.values())
        factors = np.array([terms.powers(hertz) @ shares for hertz, shares in points], np.float32)
        for plane, in_bands in enumerate(np.transpose(factors), bool(self.terms)):
            term = convolved_region(partial(self.model, plane), (y, x), self.beam, self.geometry)
            for pixels, factor in zip(out, in_bands, strict=True):
                pixels += model_scale * factor * term
        return out
