"""Diffuse sources, fitted by least squares within their outlines. See journal/diffuse-flux.md.

No baseline measures the middle of the uv plane, where a diffuse source has most of its flux. The
data still fix that flux if the sky around the source is empty (Papoulis 1975, IEEE Trans. Circuits
Syst. 22, 735). But what is missing hardly shows in the residual, so CLEAN stops long before it has
found it, and faint points that it has fitted to noise and errors hold the bowl around the source.

So a deep round ends by taking the smooth part of those points out of the model. Within each
source's outline it then adds the Gaussians z that solve (G P G + ridge) z = G r, for the residual
r, the PSF P and the smallest Gaussian G, by conjugate gradients.
"""

import math
from collections.abc import Callable, Iterator
from functools import partial

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.sky import HALF_POWER
from skyfacet.science.deconvolution import _native
from skyfacet.science.deconvolution.clark import JoinedPsf, Mask
from skyfacet.science.deconvolution.filters import gaussian_smoothed, median_near, mix
from skyfacet.science.deconvolution.fourier import Spectrum, fast_size, spectrum_of
from skyfacet.science.deconvolution.minor_cycles import Pixels, dilate, robust_deviation
from skyfacet.system.lazy import lazy
from skyfacet.system.threads import at_once, side_by_side

Doubles = NDArray[np.float64]
Places = NDArray[np.intp]  # [(y, x), place] on the fit's grid, row by row

_WIDTH = math.sqrt(2 * HALF_POWER)  # of a Gaussian at half maximum, in standard deviations
_COMPACT = 5.0  # sigmas above its background, from which a peak is a source of its own
_BACKGROUND = 7  # beams across the median filter that finds that background
_OUTLINE, _DETECTION = 3.0, 6.0  # sigmas of the smoothed image
_SCALES = 3  # the image is smoothed by so many of the smallest Gaussians, in turn
_RIDGE = 0.003  # of the PSF's transform on short baselines: what they see less is left as it is
_CURVATURE_RIDGE = 30  # times that, for the terms of a spectrum beyond its slope
_FAINT = 14.0  # times the misfit: emission so bright is drawn towards 0 as strongly as that
_FAINTEST = 0.5  # likewise
_WORSE = 1.5  # times the misfit that cleaning left, which shows that the sky outside is not empty
_SWEEPS = 2  # a source's outline grows with what the first sweep gives it
_STALE = 0.02  # of the misfit's square: once sources with so much are fitted, it is measured again
_PAIRS = 32  # of places, for each point of the grid: their sums take as long as its transforms
_ITERATIONS, _TOLERANCE = 100, 1e-5  # of conjugate gradients


def refit_diffuse_sources(
    residual: Pixels,
    model: Pixels,
    found: Pixels,
    psf: JoinedPsf,
    mask: Mask | None,
    noise: float,
    check: Callable[[], None],
) -> Pixels:
    """Return the change in a box's model that completes its diffuse sources, if it has any.

    Images are [term, y, x], in the polynomials of `psf`.

    Args:
        residual: In Jy/beam, with which the round began.
        model: In Jy/pixel, likewise.
        found: What the round has added to the model so far.
        psf: The PSFs, with at least one Gaussian.
        mask: [y, x], where components are allowed.
        noise: Jy/beam.
        check: Is called often, and may raise.
    """
    grid = psf.size, psf.size
    left = spectrum_of(residual, grid)
    psf.subtract_dirty(left, spectrum_of(found, grid), psf.basis)
    fit = _Fit(left, model + found, psf, mask, noise)
    allowed = _WORSE * fit.misfit
    for _ in range(_SWEEPS):
        check()
        emission, sources = fit.outlines()
        if not sources:
            break
        fit.empty_sky_outside(emission)
        while sources:
            check()
            sources = fit.solve_some(sources)
    change = psf.scales[1].draw(fit.fluxes * (fit.misfit <= allowed), residual.shape[1:])
    return change if mask is None else change * mask


class _Fit:
    """The fit in one box, on the grid of the smallest Gaussian, whose points are a beam apart.

    Attributes:
        fluxes: [term, y, x] in Jy, of the Gaussians that it has added.
    """

    def __init__(
        self, residual: Spectrum, model: Pixels, psf: JoinedPsf, mask: Mask | None, noise: float
    ) -> None:
        self._psf, self._scale = psf, (scale := psf.scales[1])
        self._step, shape = psf.size / scale.size, model.shape[1:]
        points = np.ix_(*scale.points_in(shape))
        self._area = math.pi / HALF_POWER * psf.beam**2  # pixels
        self._psfs, self._residual = scale.crop(psf.spectra), scale.crop(residual)
        self.fluxes = np.zeros((len(model), points[0].size, points[1].size), np.float32)
        self._allowed = (
            np.ones_like(self.fluxes[0], bool) if mask is None else ~dilate(~mask)[points]
        )

        smoothing = (partial(gaussian_smoothed, e, psf.beam / _WIDTH) for e in model)
        *planes, left = at_once(*smoothing, lambda: psf.scales[0].heights(residual[:1], shape)[0])
        restored = left + self._area * planes[0]
        background = median_near(restored[points], _BACKGROUND // 2)
        y, x = (np.rint(np.arange(side) / self._step).astype(np.intp) for side in shape)
        background = background.take(y, 0, mode="clip").take(x, 1, mode="clip")
        compact = dilate(np.abs(restored - background) > _COMPACT * noise)
        image, *faint = at_once(
            lambda: self._on_grid(np.where(compact, background, restored)),
            *(lambda own=own: self._pixels(self._on_grid(own * ~compact)) for own in planes),
        )
        self._sky = image - self._residual[0]  # what the model adds to it
        self._faint = self._step**2 * np.array(faint)  # Jy

    @property
    def misfit(self) -> float:
        """The rms of the smoothed residual in the box, in Jy/beam."""
        return float(self._pixels(self._residual[0] * self._scale.taper).std())

    def outlines(self) -> tuple[Mask, list[Places]]:
        """Return where there is extended emission, and the outline of each source to be fitted.

        The PSF must be known between any two points of a source, and the box must hold all of it.
        """

        def seen(width: float) -> Mask:
            smooth = self._smoothed(width)
            sigmas = smooth / (robust_deviation(smooth) or math.inf)
            return scipy.ndimage.binary_propagation(sigmas > _DETECTION, mask=sigmas > _OUTLINE)

        masks = np.array(side_by_side(seen, [e.width for e in self._psf.scales[1 : 1 + _SCALES]]))
        emission, diffuse = (np.logical_or.reduce(each) for each in (masks, masks[1:]))
        return emission, [each for each in self._islands(emission) if diffuse[*each].any()]

    def _islands(self, emission: Mask) -> Iterator[Places]:
        labels, _ = scipy.ndimage.label(emission)
        widest = (self._psf.reach - 2 * self._scale.width) / self._step
        for label, region in enumerate(scipy.ndimage.find_objects(labels), 1):
            sides = zip(region, labels.shape, strict=True)
            if all(
                0 < side.start < side.stop < min(end, side.start + widest) for side, end in sides
            ):
                places = np.array(np.nonzero((labels[region] == label) & self._allowed[region]))
                yield places + [[side.start] for side in region]

    def empty_sky_outside(self, emission: Mask) -> None:
        """Cancel the smooth part of all that the model has beside emission and compact sources."""
        self._add(-(self._faint + self.fluxes) * ~emission * self._allowed)

    def solve_some(self, outlines: list[Places]) -> list[Places]:
        """Fit the first few sources in turn, and return the outlines of the others.

        Each sees what those before it have changed. Among a few small sources that is summed
        directly, since transforming the whole box for each would take a hundred times as long.
        """
        width = 2 * self._scale.width
        wanted, smooth = at_once(
            lambda: self._pixels(self._residual * self._scale.taper), lambda: self._smoothed(width)
        )
        misfit, fluxes = float(wanted[0].std()), np.zeros_like(self.fluxes)
        solved, squares, count = np.empty((2, 0), np.intp), 0.0, 0
        for outline in outlines:
            pairs = solved.shape[1] * (solved.shape[1] + 2 * outline.shape[1])
            if squares > _STALE * wanted[0].size * misfit**2 or pairs > _PAIRS * smooth.size:
                break
            own, height = wanted[:, *outline].astype(float), smooth[*outline].astype(float)
            if count:
                before = solved, fluxes[:, *solved], outline
                own -= _native.convolve_listed(self._responses, *before)
                height += _native.convolve_listed(self._smooth_responses, *before)[0]
            squares, count = squares + own[0] @ own[0], count + 1
            fluxes[:, *outline] = self._solved(outline, own, height / (misfit or math.inf))
            solved = np.hstack([solved, outline])
        self._add(fluxes)
        return outlines[count:]

    def _solved(self, outline: Places, wanted: Doubles, sigmas: Doubles) -> Doubles:
        """Return the Gaussians within an outline that leave the least misfit, as [term, place].

        The fainter a place is, the more it is drawn towards 0. Otherwise what the data hardly see
        would wander, and widen the outline, and so wander further in the next round.

        Args:
            outline: The source.
            wanted: [term, place], the smoothed residual there.
            sigmas: [place], how bright it is, over the misfit.
        """
        pull = self._ridge[0] * (_FAINT / np.maximum(sigmas, _FAINTEST)) ** 2
        values = wanted - pull * (self._faint[:, *outline] + self.fluxes[:, *outline])
        inside = np.zeros(np.ptp(outline, axis=1) + 1, bool)
        inside[*(outline - outline.min(axis=1, keepdims=True))] = True
        height, width = (fast_size(2 * side - 1) for side in inside.shape)
        lags = (np.rint(scipy.fft.fftfreq(e, 1 / e)).astype(int) for e in (height, width))
        responses = spectrum_of(self._responses[..., *np.ix_(*lags)], (height, width)).real
        values, ridge = np.ascontiguousarray(values), self._ridge + pull
        _native.solve_gaussians(responses, inside, ridge, _ITERATIONS, _TOLERANCE, values)
        return values

    @lazy
    def _responses(self) -> Pixels:
        """The PSF smoothed twice, as [term, term, y, x] about [0, 0].

        Unlike minor cycles' own, its transform has no floor, which would hide the missing flux.
        """
        psf = self._psf
        factors = np.einsum("b,bk,bl->klb", psf.shares, psf.basis, psf.basis)
        return self._scale.image(mix(factors, self._psfs) * self._scale.taper**2)

    @lazy
    def _smooth_responses(self) -> Pixels:
        """What a Gaussian adds to the image by which brightness is judged, as [1, term, y, x]."""
        psf, scale = self._psf, self._scale
        added = -mix(psf.basis.T * psf.shares * psf.basis[:, 0], self._psfs)
        added[0] += self._area
        return scale.image(added[None] * (scale.taper * scale.taper_of(2 * scale.width)))

    @lazy
    def _ridge(self) -> NDArray[np.float64]:
        """As [term, 1], in the units of `_responses`."""
        short = self._scale.taper**4
        typical = np.vdot(np.tensordot(self._psf.shares, self._psfs, 1), short) / short.sum()
        by_term = np.where(np.arange(len(self.fluxes)) < 2, 1, _CURVATURE_RIDGE)
        return _RIDGE * typical / self._step**2 * by_term[:, None]

    def _add(self, fluxes: Pixels) -> None:
        scale = self._scale
        spectrum = spectrum_of(fluxes, (scale.size, scale.size))
        spectrum *= scale.taper
        self._psf.subtract_dirty(self._residual, spectrum, self._psf.basis, self._psfs)
        self._sky += self._area * spectrum[0]
        self.fluxes += fluxes

    def _smoothed(self, width: float) -> Pixels:
        """Return the restored image less its compact sources, smoothed to `width` pixels."""
        return self._pixels((self._sky + self._residual[0]) * self._scale.taper_of(width))

    def _on_grid(self, pixels: Pixels) -> Spectrum:
        """Return the part of an image's transform that the grid holds."""
        return self._scale.crop(spectrum_of(pixels, (self._psf.size, self._psf.size)))

    def _pixels(self, spectrum: Spectrum) -> Pixels:
        return self._scale.image(spectrum, self.fluxes.shape[1:])
