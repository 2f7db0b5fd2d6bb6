"""A model of a few pixels with spectra, whose exact visibilities cost little."""

from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.client import ImageGeometry
from skyfacet.client.models import Model
from skyfacet.client.results import RemoteImage
from skyfacet.data.chunks import Sampling
from skyfacet.data.spectra import TaylorTerms
from skyfacet.reference import SPEED_OF_LIGHT

_RUN = 16  # channels


@dataclass(frozen=True)
class SparseModel:
    """The flux of a pixel at frequency f is the sum over k of terms[k] (f / hertz - 1)^k."""

    image: ImageGeometry
    y: NDArray[np.int64]  # [point]
    x: NDArray[np.int64]
    terms: NDArray[np.float32]  # [term, point], Jy
    hertz: float
    floor: float = 0.0  # Jy, in the other pixels of each tile that has a point. Sums leave it out.

    @classmethod
    def download(cls, model: RemoteImage) -> Self:
        found = []
        for top, left, pixels in model.pieces_of_terms():
            y, x = np.nonzero(pixels.any(axis=0))
            found.append((top + y, left + x, pixels[:, y, x]))
        y, x, terms = map(np.hstack, zip(*found, strict=True))
        return cls(model.info.geometry, y, x, terms, model.info.terms.reference)

    def for_upload(self) -> Model:
        return Model(self.image, self._pixels, terms=TaylorTerms(self.hertz, len(self.terms)))

    def _pixels(self, rows: slice, columns: slice) -> NDArray[np.float32] | None:
        rows, columns = (range(self.image.size)[each] for each in (rows, columns))
        y, x = self.y - rows.start, self.x - columns.start
        here = (y >= 0) & (y < len(rows)) & (x >= 0) & (x < len(columns))
        if not here.any():
            return None
        pixels = np.full((len(self.terms), len(rows), len(columns)), self.floor, np.float32)
        pixels[:, y[here], x[here]] = self.terms[:, here]
        return pixels

    def visibilities(self, sampling: Sampling) -> NDArray[np.complex128]:
        """Return the direct sum as [row, channel], in Jy."""
        size, pixel = self.image.size, self.image.pixel
        l, m = (size / 2 - self.x) * pixel, (self.y - size / 2) * pixel
        return sum_of_points(sampling, l, m, self.terms, sampling.frequencies / self.hertz - 1)


def sum_of_points(
    sampling: Sampling, l: NDArray, m: NDArray, terms: NDArray, places: NDArray
) -> NDArray[np.complex128]:
    """Return the visibilities of point sources as [row, channel], for evenly spaced channels.

    Channel 16 a + b has the phasor of channel 16 a times that of b steps, so most of the work is
    a product of matrices.

    Args:
        l, m: [point], direction cosines.
        terms: [term, point], the coefficients in Jy of each flux's polynomial, lowest power first.
        places: [channel], the values of that polynomial's variable.
    """
    frequencies, (rows, channels) = sampling.frequencies, sampling.shape
    depth = -(l**2 + m**2) / (1 + np.sqrt(1 - l**2 - m**2))  # n - 1
    turns = sampling.uvw @ np.array([l, m, depth]) / SPEED_OF_LIGHT  # [row, point], for each Hz
    step = (frequencies[-1] - frequencies[0]) / max(channels - 1, 1)
    coarse = np.exp(2j * np.pi * turns[:, None, :] * frequencies[::_RUN, None])
    fine = np.exp(2j * np.pi * turns[:, :, None] * step * np.arange(_RUN))
    total = np.zeros(sampling.shape, complex)
    for fluxes in terms[::-1]:
        total *= places
        total += ((coarse * fluxes) @ fine).reshape(rows, -1)[:, :channels]
    return total
