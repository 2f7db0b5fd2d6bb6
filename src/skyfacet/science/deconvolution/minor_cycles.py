"""CLEAN's minor cycles on a part of an image. Arrays are float32 [y, x].

An image is cleaned in boxes. Each is cleaned with its margin, so that it sees its neighbours'
sources and takes their sidelobes away, but keeps only the components in its core. A source on a
seam is thus found from both sides, and each of its pixels is kept once.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from itertools import pairwise, product

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.sky import HALF_POWER, ImageGeometry
from skyfacet.science.deconvolution import Cleaning, Ending, MinorCycleLimits, ResidualStatistics
from skyfacet.science.deconvolution.filters import gaussian_smoothed, highest_near
from skyfacet.science.deconvolution.fourier import fast_size, pixels_of, spectrum_of
from skyfacet.science.deconvolution.hogbom import hogbom
from skyfacet.science.deconvolution.radler_scales import multiscale_by_radler
from skyfacet.science.deconvolution.subpixel import SubBands, refit_bright_points
from skyfacet.system.lazy import lazy

Pixels = NDArray[np.float32]
Region = tuple[slice, slice]

LARGEST_CORE = 1024
MARGIN = 256

_MASK_GROWTH = 2  # pixels around the model, so that a source between pixels can be fitted
_DAMPING_PER_RADIAN = 0.25  # of the field's width
_CROWDED = 2**14  # pixels above the threshold, from which Clark's method is the faster
_FEWEST_PIXELS = 2**14  # whose noise is known to about 2%, though neighbours share it
_SIGMAS_PER_DEVIATION = 1.4826
_LEAST_SIDE = 0.01  # of the pixels
_SURELY_SKY = 10.0  # sigmas. A beam further out, such a point has fallen below the noise
_CLIPPINGS = 3  # each lowers the noise, so that fainter sources stand out
_PEDESTAL = 0.75  # of the rms sidelobe on the PSF's rim: harm began at a mean there of 0.95
_DENSE = 0.02  # a far sidelobe: with less, Clark's Gaussians find what radler's do
_SPARSE = 0.06  # a far sidelobe: with more, deep rounds diverge if the PSF is cut off


@dataclass(frozen=True)
class CleaningBox:
    """A region that is cleaned by itself: its core, and the core with a margin around it."""

    core: Region
    whole: Region  # with the margin, as far as the image goes

    @classmethod
    def around(cls, core: Region, size: int) -> "CleaningBox":
        y, x = (slice(max(0, s.start - MARGIN), min(size, s.stop + MARGIN)) for s in core)
        return cls(core, (y, x))

    @property
    def inner(self) -> Region:
        """The slices of the box's core within the array that holds its margin too."""
        return relative_slices(self.core, self.whole)


def relative_slices(part: Region, whole: Region) -> Region:
    """Return where a region of the image lies in an array that holds the larger region `whole`."""
    y, x = (slice(a.start - b.start, a.stop - b.start) for a, b in zip(part, whole, strict=True))
    return y, x


def boxes(region: Region, size: int, largest: int = LARGEST_CORE) -> Iterator[CleaningBox]:
    """Cut a region of the image into nearly equal boxes for cleaning, each with its margin."""

    def cuts(side: slice) -> list[slice]:
        count = math.ceil((side.stop - side.start) / largest)
        edges = np.linspace(side.start, side.stop, count + 1).round().astype(int).tolist()
        return [slice(*each) for each in pairwise(edges)]

    return (CleaningBox.around(core, size) for core in product(cuts(region[0]), cuts(region[1])))


def widest_box(facet_size: int, size: int) -> int:
    return min(size, min(facet_size, LARGEST_CORE) + 2 * MARGIN)


def far_sidelobe(psf: Pixels) -> float:
    """Return the PSF's highest sidelobe at a greater distance than a cleaning box's margin."""
    middle, reach = len(psf) // 2, min(MARGIN, len(psf) // 4)
    before, after = slice(middle - reach), slice(middle + reach + 1, None)
    sides = psf[before], psf[after], psf[:, before], psf[:, after]
    return float(max(max(each.max(initial=0), -each.min(initial=0)) for each in sides))


def highest_sidelobe(psf: Pixels) -> float:
    """Return the PSF's highest local maximum, other than its central peak."""
    maxima = psf == highest_near(psf, 1)
    maxima[len(psf) // 2, len(psf) // 2] = False
    return float(psf.max(initial=0, where=maxima))


def is_sparse(psf: Pixels) -> bool:
    """Return whether the PSF has high sidelobes everywhere, as that of few baselines has."""
    return far_sidelobe(psf) > _SPARSE


def is_dense(psf: Pixels) -> bool:
    """Return whether the PSF's far sidelobes are as low as those of a well-filled uv plane."""
    return far_sidelobe(psf) < _DENSE


def has_pedestal(psf: Pixels) -> bool:
    """Return whether the PSF stands on a level that goes on beyond its edge.

    A baseline too short to resolve the image adds its share of the weight everywhere. If that is
    cut off, cleaning takes it away again in each part of the image, and major cycles diverge.
    """
    rim = np.concatenate([psf[-1], psf[:, -1]])  # which the other two edges mirror
    return bool(rim.mean() > _PEDESTAL * rim.std())


def psf_spike_height(image: ImageGeometry) -> float:
    """Return the height of the spike that is added to the PSF's peak (Cornwell 1983).

    It keeps the cleaning of a wide field from diverging.

    Away from the centre, w shears the uv coverage. Pairs of opposite components can then be faint
    by the central PSF and bright in truth, and the spike keeps minor cycles from piling them up.
    """
    return _DAMPING_PER_RADIAN * image.size * image.pixel


@dataclass(frozen=True)
class BoxImages:
    """The residual, model and mask of one box that is being cleaned, with its margin."""

    box: CleaningBox
    residual: Pixels
    model: Pixels
    mask: NDArray[np.bool_] | None  # the user's
    beam: float  # its width, in pixels
    goes_on: bool = field(default=False, kw_only=True)  # from a model that the run was given

    @property
    def components(self) -> Pixels:
        """The model in the form in which `clean` returns what is to be added to it."""
        return self.model

    @lazy
    def noise(self) -> float:
        return robust_deviation(self.residual[self.box.inner])

    @property
    def model_above_noise_mask(self) -> NDArray[np.bool_]:
        """A mask of the pixels where the model is brighter than the noise.

        The faint wings of a wide component are left out: cleaning there would fit the noise, and so
        lower an automatic threshold.
        """
        return np.abs(self.model) * self.beam**2 > self.noise

    @lazy
    def source_mask(self) -> NDArray[np.bool_]:
        """That part of `model_above_noise_mask` which is more than a given model's ripples.

        A listed point between pixels is drawn with wide ripples, which the beam smooths away.
        """
        if not self.goes_on:
            return self.model_above_noise_mask
        return self.model_above_noise_mask & self.smoothed_model_above(self.noise)

    def smoothed_model_above(self, level: float) -> NDArray[np.bool_]:
        """Return where the model passes `level` Jy/beam once a round beam has smoothed it."""
        sigma = self.beam / math.sqrt(2 * HALF_POWER)
        smoothed = gaussian_smoothed(self.model, sigma)
        return np.asarray(np.abs(smoothed, out=smoothed) > level / (math.tau * sigma**2))

    def restored_noise(self, restored: Pixels) -> float:
        """Measure the noise of the core's `restored` pixels, about the residual's own level."""
        return sky_free_deviation(restored - _median(self.residual[self.box.inner]), self.beam)

    def survey(self, negative: bool) -> ResidualStatistics:
        inner, (peak, modelled_peak, modelled) = self.box.inner, self._peaks(negative)
        is_crowded = _FEWEST_PIXELS < np.count_nonzero(modelled) < modelled.size - _FEWEST_PIXELS
        return ResidualStatistics(
            noise=self.noise,
            peak=peak,
            modelled_peak=modelled_peak,
            model_flux=float(self.model[inner].sum(dtype=np.float64)),
            squares=float(np.einsum("yx,yx->", *[self.residual[inner]] * 2, dtype=float)),
            empty_noise=robust_deviation(self.residual[inner][~modelled]) if is_crowded else 0.0,
        )

    def clean(
        self,
        psf: Pixels,
        cleaning: Cleaning,
        orders: MinorCycleLimits,
        check: Callable[[], None] = lambda: None,
    ) -> tuple[Pixels, int, Ending]:
        """Run Hogbom's minor cycles in this box, or if they are multiscale, radler's.

        Returns the new components in its core, the number of iterations, and why they ended.

        `psf` is square, no smaller than the box, and peaks at len(psf) // 2. Hogbom's call
        `check` often, and it may raise.
        """
        change = self._subpixel_correction(psf, orders)
        # Iterations were shared among the boxes that the survey found above the threshold. A box
        # that only a refit, or a neighbour's mask, lifts above it must wait for the next round.
        if not self._is_above(cleaning, orders):
            orders = replace(orders, iterations=0)
        if change is None:
            return self._run_minor_cycles(psf, cleaning, orders, check)
        model, residual = self.model + change, self.residual - convolve_with_psf(change, psf)
        scene, own = replace(self, model=model, residual=residual), change[self.box.inner]
        found, iterations, ending = scene._run_minor_cycles(psf, cleaning, orders, check)
        return found + own, max(iterations, int(own.any())), ending

    def is_crowded(self, cleaning: Cleaning, orders: MinorCycleLimits) -> bool:
        """Return whether so many pixels are to be cleaned that `clean` would be slow."""
        heights, _ = self._cleanable(cleaning, orders)
        return bool(np.count_nonzero(heights > orders.threshold) > _CROWDED)

    def forget_below(self, least: float) -> tuple[Pixels, int, Ending]:
        """Take back all components with under `least` Jy about them. It returns as `clean`."""
        are_faint = 9 * scipy.ndimage.uniform_filter(np.abs(self.model), 3) < least
        return -(self.components * are_faint)[..., *self.box.inner], 1, Ending.REACHED

    def _subpixel_correction(self, psf: Pixels, orders: MinorCycleLimits) -> Pixels | None:
        """Return the change that moves the model's bright points to positions between pixels.

        It is None except in deep rounds.
        """
        if not (orders.refits and orders.iterations):
            return None
        change = refit_bright_points(self._sub_bands(psf), self.model, self.mask, orders.noise)
        if change is None or (not orders.even_if_sparse and is_sparse(self._whole_band_psf(psf))):
            return None
        return change.reshape(self.components.shape)

    def _run_minor_cycles(
        self, psf: Pixels, cleaning: Cleaning, orders: MinorCycleLimits, check: Callable[[], None]
    ) -> tuple[Pixels, int, Ending]:
        inner, (heights, allowed) = self.box.inner, self._cleanable(cleaning, orders)
        if not orders.iterations or heights[inner].max() <= orders.threshold:
            return np.zeros_like(self.model[inner]), 0, Ending.REACHED
        image = self.residual
        if cleaning.afresh:
            image = image + convolve_with_psf(self.model, psf)
        if cleaning.multiscale:
            found, iterations = multiscale_by_radler(
                image, allowed, psf, self.beam, cleaning, orders
            )
        else:
            found, iterations = hogbom(image, allowed, psf, cleaning, orders, check)
        ending = Ending.REACHED if iterations < orders.iterations else Ending.OUT_OF_ITERATIONS
        return self._own_part(found, iterations, ending, cleaning)

    def _is_above(self, cleaning: Cleaning, orders: MinorCycleLimits) -> bool:
        """Return whether the survey would find a peak to clean in the core."""
        peaks = ResidualStatistics(0, *self._peaks(cleaning.negative)[:2], 0)
        return peaks.cleanable_peak(orders.mask_level) > orders.threshold

    def _peaks(self, negative: bool) -> tuple[float, float, NDArray[np.bool_]]:
        """Return the core's highest peak, its highest on the model, and where the model is."""
        inner = self.box.inner
        heights, modelled = self._masked_heights(negative)[inner], dilate(self.source_mask)[inner]
        return float(heights.max(initial=0)), float((heights * modelled).max(initial=0)), modelled

    def _cleanable(
        self, cleaning: Cleaning, orders: MinorCycleLimits
    ) -> tuple[Pixels, NDArray[np.bool_] | None]:
        """Return the pixels' heights within both masks, and where those are open."""
        heights = self._masked_heights(cleaning.negative)
        if not orders.mask_level:
            return heights, self.mask
        allowed = dilate(self.source_mask | (heights >= orders.mask_level))
        allowed &= True if self.mask is None else self.mask
        return heights * allowed, allowed

    def _own_part(
        self, found: Pixels, iterations: int, ending: Ending, cleaning: Cleaning
    ) -> tuple[Pixels, int, Ending]:
        """Return the change to the model in the box's core, and its share of the iterations."""
        inner = self.box.inner
        own = float(np.abs(found[..., *inner]).sum()) / (float(np.abs(found).sum()) or 1.0)
        if cleaning.afresh:  # half a new model would be worse than the old one
            found = found - self.components if ending is Ending.REACHED else np.zeros_like(found)
        return found[..., *inner], math.ceil(own * iterations), ending

    def _masked_heights(self, negative: bool) -> Pixels:
        heights = np.abs(self.residual) if negative else self.residual
        return heights if self.mask is None else heights * self.mask

    # What differs when sub-bands are joined

    def _whole_band_psf(self, psf: Pixels) -> Pixels:
        return psf

    def _sub_bands(self, psf: Pixels) -> SubBands:
        one = np.ones((1, 1))
        return SubBands(self.residual[None], psf[None], self.model[None], one[0], one, one)


def drop_last_digits(pixels: Pixels, step: float) -> None:
    """Round pixels towards 0, in place, to multiples of the power of two at or below `step`.

    A pass adds its units in whatever order they come, so two passes over the same data differ in
    the last digit of a few pixels. Choosing the highest peak, again and again, would make that grow
    to the size of a component. See journal/repeatable-cleaning.md.
    """
    if step > np.finfo(np.float32).tiny:
        unit = np.float32(2.0 ** math.floor(math.log2(step)))
        pixels /= unit
        np.trunc(pixels, out=pixels)
        pixels *= unit


def robust_deviation(pixels: Pixels) -> float:
    """Estimate the standard deviation of the pixels' noise, from their median absolute one."""
    return _SIGMAS_PER_DEVIATION * _median(np.abs(pixels - _median(pixels)))


def sky_free_deviation(restored: Pixels, beam: float = 1.0) -> float:
    """Estimate the noise of a restored image about 0, however crowded it is.

    Noise has both signs, and sources mostly one. So this measures the pixels on the quieter side
    of 0, away from any sources that stand out on that side too. It is infinite if the sky leaves
    hardly any such pixels.

    Args:
        restored: [y, x], in Jy/beam.
        beam: Its beam's width, in pixels.
    """
    below, above = _deviation_above_zero(-restored), _deviation_above_zero(restored.copy())
    if max(below, above) == math.inf:
        return math.inf
    heights, noise = -restored if below < above else restored, min(below, above)
    for _ in range(_CLIPPINGS):
        if not (sources := heights > _SURELY_SKY * noise).any():
            break
        away = ~highest_near(sources, math.ceil(beam))
        noise = min(noise, _deviation_above_zero(heights * away))
    return noise


def _deviation_above_zero(pixels: Pixels) -> float:
    """Estimate the noise from the median of the positive pixels, and leave them in disorder."""
    values, count = pixels.ravel(), np.count_nonzero(pixels > 0)
    if count <= _LEAST_SIDE * values.size:
        return math.inf
    values.partition(place := values.size - count + count // 2)
    return _SIGMAS_PER_DEVIATION * float(values[place])


def _median(pixels: Pixels) -> float:
    """Return the upper median of the pixels.

    NumPy's selects three values, and takes four times as long.
    """
    values = pixels.flatten()
    values.partition(len(values) // 2)
    return float(values[len(values) // 2])


def dilate(mask: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Grow a mask by a few pixels."""
    grown = np.zeros_like(mask)
    if len(lit := np.flatnonzero(mask.any(axis=1))):
        rows = slice(max(lit[0] - _MASK_GROWTH, 0), lit[-1] + _MASK_GROWTH + 1)
        grown[rows] = highest_near(mask[rows], _MASK_GROWTH)
    return grown


def convolve_with_psf(model: Pixels, psf: Pixels) -> Pixels:
    """Convolve a model with the PSF, which gives what minor cycles subtract from the residual."""
    half = len(psf) // 2
    side = fast_size(len(psf) + half)  # what wraps round is cut off
    spectrum = spectrum_of(model, (side, side))
    spectrum *= spectrum_of(psf, (side, side))
    return pixels_of(spectrum, (half + model.shape[0], half + model.shape[1]))[half:, half:]
