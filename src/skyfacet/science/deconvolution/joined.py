"""Minor cycles that join several sub-bands, and give each component a polynomial spectrum.

Peaks are found in the whole band's residual, as for a flat model. Each is then measured in every
sub-band, and taken away with that sub-band's own PSF (Offringa and Smirnov 2017, MNRAS 471, 301).
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.spectra import ImagedBand, TaylorTerms, weight_shares
from skyfacet.science.deconvolution import Cleaning, MinorCycleLimits
from skyfacet.science.deconvolution.minor_cycles import (
    BoxImages,
    Pixels,
    SpectralFit,
    convolve_with_psf,
    deconvolve,
)
from skyfacet.science.deconvolution.subpixel import SubBands

MAX_CONDITION = 100.0
"""Fewer terms are fitted if the sub-bands tell them apart worse than this, as two narrow windows
do."""


@dataclass(frozen=True)
class BandModel:
    """How a model's terms appear in the sub-bands of an image, and how they are fitted to them.

    Attributes:
        terms: The form of the model.
        bands: The sub-bands that have any weight.
        wanted: How many of the terms new components should have.
    """

    terms: TaylorTerms
    bands: Sequence[ImagedBand]
    wanted: int

    @cached_property
    def shares(self) -> NDArray[np.float64]:
        return weight_shares(self.bands)

    @cached_property
    def in_bands(self) -> NDArray[np.float64]:
        """The factor of each term in each sub-band's image, as [band, term]."""
        return self.terms.mean_powers(self.bands)

    @cached_property
    def in_whole_band(self) -> NDArray[np.float64]:
        """The factor of each term in the whole band's image, as [term]."""
        return self.shares @ self.in_bands

    @cached_property
    def fitted(self) -> int:
        """How many terms new components have: those wanted, if the sub-bands determine them."""
        offsets = np.array([band.frequency for band in self.bands])
        offsets = (offsets - self.shares @ offsets) / (np.ptp(offsets) / 2 or 1)
        count = min(self.wanted, self.terms.count, len(self.bands))
        design = np.sqrt(self.shares)[:, None] * np.vander(offsets, count, increasing=True)
        while count > 1 and np.linalg.cond(design[:, :count]) > MAX_CONDITION:
            count -= 1
        return count

    @cached_property
    def from_bands(self) -> NDArray[np.float64]:
        """The weighted least-squares fit of the terms to sub-bands' values, as [term, band]."""
        roots, out = np.sqrt(self.shares), np.zeros(self.in_bands.shape[::-1])
        design = roots[:, None] * self.in_bands[:, : self.fitted]
        out[: self.fitted] = np.linalg.pinv(design) * roots
        return out


def mix(factors: NDArray[np.float64], planes: Pixels) -> Pixels:
    """Combine the planes of a model, [plane, y, x], by `factors` as [..., plane].

    Only the pixels with components are touched, since a model is mostly empty.
    """
    used = planes.any(axis=0)
    out = np.zeros((*factors.shape[:-1], *used.shape), np.float32)
    out[..., used] = factors @ planes[:, used]
    return out


@dataclass(frozen=True)
class JoinedBoxImages(BoxImages):
    """One box's images, with its residual in each sub-band and each term of its model.

    The `psf` of its methods is [1 + band, y, x], with the whole band's first. Components are
    [term, y, x].
    """

    residuals: Pixels  # [band, y, x]
    terms: Pixels  # [term, y, x]
    spectra: BandModel

    @property
    def components(self) -> Pixels:
        return self.terms

    def _whole_band_psf(self, psf: Pixels) -> Pixels:
        return psf[0]

    def _with_components(self, change: Pixels, psf: Pixels) -> Self:
        residuals, terms = self.residuals - self._dirty(change, psf), self.terms + change
        return replace(
            self,
            residual=np.tensordot(self.spectra.shares.astype(np.float32), residuals, 1),
            model=mix(self.spectra.in_whole_band, terms),
            residuals=residuals,
            terms=terms,
        )

    def _sub_bands(self, psf: Pixels) -> SubBands:
        spectra = self.spectra
        factors = spectra.shares, spectra.in_bands, spectra.from_bands
        return SubBands(self.residuals, psf[1:], self.terms, *factors)

    def _find_components(
        self,
        allowed: NDArray[np.bool_] | None,
        psf: Pixels,
        cleaning: Cleaning,
        orders: MinorCycleLimits,
    ) -> tuple[Pixels, int]:
        spectra, images = self.spectra, self.residuals
        if cleaning.afresh:
            images = images + self._dirty(self.terms, psf)
        frequencies = np.array([band.frequency for band in spectra.bands])
        fit = SpectralFit(frequencies, spectra.shares, spectra.fitted)
        found, iterations = deconvolve(images, allowed, psf[1:], self.beam, cleaning, orders, fit)
        return mix(spectra.from_bands, found), iterations

    def _dirty(self, terms: Pixels, psf: Pixels) -> Pixels:
        """Return what these components look like in each sub-band, as [band, y, x]."""
        pairs = zip(self.spectra.in_bands, psf[1:], strict=True)
        return np.array([convolve_with_psf(mix(factors, terms), own) for factors, own in pairs])
