"""Minor cycles that join several sub-bands, and give each component a polynomial spectrum.

Peaks are found in the whole band's residual, as for a flat model. Each is then measured in every
sub-band, and taken away with that sub-band's own PSF (Offringa and Smirnov 2017, MNRAS 471, 301).
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from skyfacet.data import linear
from skyfacet.data.spectra import ImagedBand, TaylorTerms, suitable_reference, weight_shares
from skyfacet.science.deconvolution import Cleaning, Ending, MinorCycleLimits
from skyfacet.science.deconvolution.clark import BoxMasks, ClarkCleaner, JoinedPsf
from skyfacet.science.deconvolution.diffuse import refit_diffuse_sources
from skyfacet.science.deconvolution.filters import mix
from skyfacet.science.deconvolution.foreshortening import Foreshortening
from skyfacet.science.deconvolution.minor_cycles import BoxImages, Pixels, dilate
from skyfacet.science.deconvolution.subpixel import SubBands
from skyfacet.system.lazy import lazy

MAX_CONDITION = 100.0
"""Fewer terms are fitted if the sub-bands tell them apart worse than this, as two narrow windows
do."""

_SHARP = 0.15  # of a pixel, by which it differs from its neighbours' mean; a Gaussian's is less
_FAINTEST_WING = 0.02  # sigmas


@dataclass(frozen=True)
class BandModel:
    """How a model's terms appear in the sub-bands of an image, and how they are fitted to them.

    Attributes:
        terms: The form of the model.
        bands: The sub-bands that have any weight.
        wanted: How many of the terms new components should have.
        middle: The frequency in Hz of spectral indices, if that is not the terms' reference.
    """

    terms: TaylorTerms
    bands: Sequence[ImagedBand]
    wanted: int
    middle: float | None = None

    @classmethod
    def for_image(
        cls, bands: Sequence[ImagedBand], wanted: int, middle: float, form: TaylorTerms | None
    ) -> "BandModel":
        """Return that of a residual about this `middle`, whose model has had this `form` so far."""
        count = max(wanted, form.ordinary_count if form else 1)
        preferred = [middle, form.reference] if form and form.is_ordinary else [middle]
        terms = TaylorTerms(suitable_reference(bands, count, preferred), count)
        return cls(terms, bands, wanted, middle)

    @classmethod
    def flat(cls) -> "BandModel":
        """Return that of one term in one band, whose frequency then does not matter."""
        return cls(TaylorTerms(1.0, 1), [ImagedBand.even(1.0, 0.0)], 1)

    @lazy
    def shares(self) -> NDArray[np.float64]:
        return weight_shares(self.bands)

    @lazy
    def in_bands(self) -> NDArray[np.float64]:
        """The factor of each term in each sub-band's image, as [band, term]."""
        return self.terms.mean_powers(self.bands)

    @lazy
    def in_whole_band(self) -> NDArray[np.float64]:
        """The factor of each term in the whole band's image, as [term]."""
        return self.shares @ self.in_bands

    @lazy
    def fitted(self) -> int:
        """How many terms new components have: those wanted, if the sub-bands determine them."""
        offsets = np.array([band.frequency for band in self.bands])
        offsets = (offsets - self.shares @ offsets) / (np.ptp(offsets) / 2 or 1)
        count = min(self.wanted, self.terms.count, len(self.bands))
        design = np.sqrt(self.shares)[:, None] * np.vander(offsets, count, increasing=True)
        while count > 1 and np.linalg.cond(design[:, :count]) > MAX_CONDITION:
            count -= 1
        return count

    @lazy
    def from_bands(self) -> NDArray[np.float64]:
        """The weighted least-squares fit of the terms to sub-bands' values, as [term, band]."""
        roots, out = np.sqrt(self.shares), np.zeros(self.in_bands.shape[::-1])
        design = roots[:, None] * self.in_bands[:, : self.fitted]
        out[: self.fitted] = linear.pinv(design) * roots
        return out

    @lazy
    def basis(self) -> NDArray[np.float64]:
        """The fitted polynomials, made orthonormal under the shares, as [band, term]."""
        roots = np.sqrt(self.shares)[:, None]
        vectors, triangle = np.linalg.qr(roots * self.in_bands[:, : self.fitted])
        return vectors * np.sign(np.diag(triangle)) / roots

    def prepare(self, psf: Pixels, box: int, beam: float, multiscale: bool) -> JoinedPsf:
        """Prepare a PSF, as [1 + band, y, x], for cleaning boxes of up to `box` pixels a side."""
        return JoinedPsf(psf[1:], self.shares, self.basis, box, beam, multiscale)


@dataclass(frozen=True)
class JoinedBoxImages(BoxImages):
    """One box's images, with its residual in each sub-band and each term of its model.

    The `psf` of its methods is [1 + band, y, x], with the whole band's first. Components are
    [term, y, x].
    """

    residuals: Pixels  # [band, y, x]
    terms: Pixels  # [term, y, x]
    spectra: BandModel

    @classmethod
    def of(cls, scene: BoxImages) -> "JoinedBoxImages":
        """Return any box's images in this form, with the whole band as its one if it has none."""
        if isinstance(scene, JoinedBoxImages):
            return scene
        flat = scene.box, scene.residual, scene.model, scene.mask, scene.beam
        return cls(
            *flat, scene.residual[None], scene.model[None], BandModel.flat(), goes_on=scene.goes_on
        )

    @property
    def components(self) -> Pixels:
        return self.terms

    def _whole_band_psf(self, psf: Pixels) -> Pixels:
        return psf[0]

    def _sub_bands(self, psf: Pixels) -> SubBands:
        spectra = self.spectra
        factors = spectra.shares, spectra.in_bands, spectra.from_bands
        return SubBands(self.residuals, psf[1:], self.terms, *factors)

    def clean_joined(
        self,
        psf: Pixels,
        prepared: JoinedPsf,
        cleaning: Cleaning,
        orders: MinorCycleLimits,
        check: Callable[[], None],
        array: Foreshortening | None = None,
    ) -> tuple[Pixels, int, Ending]:
        """Run minor cycles in this box, as `clean` does for one band.

        `prepared` is the same PSF as `spectra.prepare` gives it. `check` is called about every
        second, and may raise. `array` is this box's, if the field is wide.
        """
        spectra, nothing = self.spectra, np.zeros_like(self.terms[:, *self.box.inner])
        change = self._subpixel_correction(psf, orders)
        # Iterations were shared among the boxes that the survey found above the threshold.
        is_above = self._is_above(cleaning, orders)
        if not (orders.iterations and (is_above or orders.every_box)):
            if change is None:
                return nothing, 0, Ending.REACHED
            return change[:, *self.box.inner], int(change[:, *self.box.inner].any()), Ending.REACHED
        to_basis = spectra.basis.T * spectra.shares
        residual = mix(to_basis, self.residuals)
        masks = self._masks(cleaning, prepared)
        masks = replace(masks, safe=prepared.safe_places(array) if array else {})
        cleaner = ClarkCleaner(residual, prepared, masks, cleaning, orders)
        if cleaning.afresh:
            cleaner.subtract(self.terms, -spectra.in_bands)
        elif change is not None:
            cleaner.subtract(change, spectra.in_bands)
        found, iterations, ending = cleaner.run(check)
        refits = orders.refits and prepared.scales[1:] and cleaner.depth <= orders.mask_level
        refits = refits and (cleaner.found_gaussians or self._has_gaussians)
        del cleaner, masks  # whose memory the fit needs
        if refits:
            to_basis = to_basis @ spectra.in_bands
            new = found if change is None else found + mix(to_basis, change)
            images = residual, mix(to_basis, self.terms), new
            found += refit_diffuse_sources(*images, prepared, self.mask, orders.noise, check)
        found = mix(spectra.from_bands @ spectra.basis, found)
        found, own, _ = self._own_part(found, iterations, ending, cleaning)
        if change is not None:
            found = found + change[:, *self.box.inner]
        own = max(own, int(found.any()))
        if own and cleaning.multiscale:
            self._trim_wings(found, orders.noise)
        return found, own, ending

    def _trim_wings(self, found: Pixels, noise: float) -> None:
        """Change `found` so that the model is 0 wherever it would be far fainter than the noise.

        Otherwise wide Gaussians would soon fill the model, and its list of components.
        """
        before = self.terms[:, *self.box.inner]
        heights = np.abs(before + found).max(axis=0) * self.beam**2
        np.copyto(found, -before, where=heights < _FAINTEST_WING * noise)

    @lazy
    def _sharp(self) -> NDArray[np.bool_]:
        """Where the model has points, which are told from its smooth part by how it curves."""
        model, padded = self.model, np.pad(self.model, 1, "edge")
        around = padded[2:, 1:-1] + padded[:-2, 1:-1] + padded[1:-1, 2:] + padded[1:-1, :-2]
        return np.abs(model - around / 4) > _SHARP * np.abs(model)

    @property
    def _has_gaussians(self) -> bool:
        """Whether the model is smooth anywhere over more pixels than points are by chance."""
        return not dilate(self._sharp | (self.model <= 0)).all()

    def _masks(self, cleaning: Cleaning, psf: JoinedPsf) -> BoxMasks:
        if not cleaning.multiscale:
            return BoxMasks(self.mask, dilate(self.source_mask), None)
        smooth = np.where(self._sharp, 0, self.model)
        # As in radler, whose place it takes there: see journal/fast-minor-cycles.md.
        has_points_anywhere = len(self.residuals) == 1 and not psf.is_one_rough_band
        compact = dilate(self.source_mask & (self._sharp | has_points_anywhere))
        return BoxMasks(self.mask, compact, smooth if smooth.any() else None)
