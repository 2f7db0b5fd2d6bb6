"""Bright points that lie between pixels, modelled as such. See journal/between-pixels.md.

Hogbom shares such a point among the nearest pixels, and then mends only what the baselines see.
That converges slowly, and its model stays too wide on finer scales, which the Gaussian of the
restoring beam does see. So each bright patch of the model is replaced by an interpolating kernel,
which is designed for the scales that the PSF holds.
"""

from collections.abc import Iterator
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.deconvolution import _native

FAINTEST = 50.0
"""The least brightness, in sigmas, of a point that is moved between pixels. Fainter ones gain
nothing."""

_REACH = 7  # pixels to either side that a point is spread over
_NEAREST = 3.0  # sigmas, of a point's flux times its offset: Hogbom does well with a nearer one
_MAX_TRIALS = 60  # of a fit, since what is not a point need not converge
_POINT_LIKE = 0.08  # of a patch: a source that a point fits worse than this is resolved
_PSF_REACH = 48  # pixels of the PSF from which its spectrum is found
_UNSEEN_WEIGHT = 1e-6  # of the scales that no baseline sees, in designing a kernel
_BEAM_WEIGHT = 300.0  # of a lopsided kernel's error in the restored image; more gains nothing

Floats = NDArray[np.floating]
Complex = NDArray[np.complexfloating]
Patch = tuple[slice, slice]
Sides = tuple[range, ...]  # a patch's rows and columns, counted from its peak

_WHOLE: Sides = (range(-_REACH, _REACH + 1),) * 2


class SubBands(NamedTuple):
    """A box's residual and model, as its sub-bands see them. A flat model has one of each."""

    residuals: Floats  # [band, y, x], Jy/beam
    psfs: Floats  # [band, y, x], square, with their peaks in the middle
    terms: Floats  # [term, y, x], Jy/pixel
    shares: Floats  # [band], of the weight
    in_bands: Floats  # [band, term], each term's factor in each band
    from_bands: Floats  # [term, band], the fit of the terms to the bands' fluxes


def refit_bright_points(
    bands: SubBands, model: Floats, mask: NDArray[np.bool_] | None, noise: float
) -> Floats | None:
    """Return the change in the terms, [term, y, x], that makes bright patches into points.

    Each patch depends only on the pixels near it, so the boxes on both sides of a seam agree.

    Args:
        bands: The box.
        model: [y, x], the whole band's.
        mask: [y, x], where components are allowed.
        noise: Jy/beam.
    """
    if bands.psfs.shape[-1] // 2 <= 2 * _REACH:
        return None
    whole, change = _PointFitter(bands, noise, _WHOLE), np.zeros_like(bands.terms)
    for peak in _bright_peaks(model, FAINTEST * noise):
        patch, sides = _square_around(*peak, _REACH), _sides_around(peak, model.shape)
        if mask is None or mask[patch].all():
            fitter = whole if sides == _WHOLE else _PointFitter(bands, noise, sides)
            change[:, *patch] = fitter.change(patch)
    return change if change.any() else None


def bright_patches(model: Floats, level: float) -> Iterator[Patch]:
    """Yield disjoint patches of the model, each centred on a local peak above `level`."""
    for peak in _bright_peaks(model, level):
        if _sides_around(peak, model.shape) == _WHOLE:
            yield _square_around(*peak, _REACH)


def _bright_peaks(model: Floats, level: float) -> Iterator[tuple[int, int]]:
    for y, x in (np.argwhere(model[1:-1, 1:-1] > level) + 1).tolist():
        if model[y, x] == model[_square_around(y, x, 2 * _REACH)].max():
            yield y, x


def _sides_around(peak: tuple[int, int], shape: tuple[int, ...]) -> Sides:
    """Return what the edges leave of a patch. A point beside one gets a lopsided kernel."""
    pairs = zip(peak, shape, strict=True)
    return tuple(range(max(-_REACH, -at), min(_REACH + 1, size - at)) for at, size in pairs)


def _square_around(y: int, x: int, reach: int) -> Patch:
    return slice(max(0, y - reach), y + reach + 1), slice(max(0, x - reach), x + reach + 1)


class _PointFitter:
    """A fitter of points to a box's patches of one shape. A patch's pixels are flattened here."""

    def __init__(self, bands: SubBands, noise: float, sides: Sides) -> None:
        self._bands, self._noise, self._sides = bands, noise, sides

    def change(self, patch: Patch) -> Floats:
        """Return what makes a patch one point, as [term, y, x], or zeros if that is no better."""
        bands, (height, width) = self._bands, map(len, self._sides)
        terms = bands.terms[:, *patch].reshape(-1, height * width).astype(np.float64)
        residuals = bands.residuals[:, *patch].reshape(-1, height * width)
        alone = residuals + self._dirty(terms)
        flux, y, x = self._place(bands.shares @ alone)
        point = self._draw(y, x)
        seen = self._responses @ point
        fitted = np.outer(bands.from_bands @ ((alone * seen).sum(1) / (seen**2).sum(1)), point)
        offset = max(abs(y), abs(x))
        is_between = offset < 1 and offset * abs(flux) > _NEAREST * self._noise
        allowed = min(self._size(residuals), _POINT_LIKE * self._size(alone))
        is_better = self._size(alone - self._dirty(fitted)) < allowed
        return (fitted - terms).reshape(-1, height, width) * (is_between and is_better)

    def _place(self, pixels: Floats) -> Floats:
        """Fit a point's flux and its offsets in y and x to a patch of the whole band's image."""
        unit, fit = np.abs(pixels).max() or 1.0, np.array([1.0, 0, 0])
        down, across = self._kernels
        _native.fit_point(self._response, pixels / unit, down, across, _MAX_TRIALS, fit)
        return fit * [unit, 1, 1]

    def _draw(self, y: float, x: float) -> Floats:
        """Draw a point of 1 Jy at the offset (y, x) from a patch's peak."""
        down, across = (
            (kernels @ np.exp(rates * offset)).real
            for (rates, kernels), offset in zip(self._kernels, (y, x), strict=True)
        )
        return (down[:, None] * across).ravel()

    def _dirty(self, terms: Floats) -> Floats:
        return (self._responses @ (self._bands.in_bands @ terms)[..., None])[..., 0]

    def _size(self, residuals: Floats) -> float:
        return float(np.sqrt(self._bands.shares @ np.square(residuals).sum(axis=1)))

    @cached_property
    def _responses(self) -> Floats:
        """Each band's PSF within a patch, as [band, pixel of the image, pixel of the model]."""
        psfs = self._bands.psfs
        y, x = (psfs.shape[-1] // 2 + np.subtract.outer(each, each) for each in self._sides)
        responses = psfs[:, y[:, None, :, None], x[None, :, None, :]]
        return responses.reshape(len(psfs), len(y) * len(x), -1).astype(np.float64, order="C")

    @cached_property
    def _response(self) -> Floats:
        return np.tensordot(self._bands.shares, self._responses, 1)

    @cached_property
    def _kernels(self) -> list[tuple[Complex, Complex]]:
        psfs, shares = self._bands.psfs, self._bands.shares
        middle = psfs.shape[-1] // 2
        cuts = shares @ psfs[:, :, middle], shares @ psfs[:, middle]
        return list(map(_interpolator, cuts, self._sides))


def _interpolator(cut: Floats, pixels: range) -> tuple[Complex, Complex]:
    """Design the kernels that best imitate a point between pixels, along one axis.

    The spectrum of a cut through the PSF is the weight of the baselines along that axis. The
    kernels have the least squared error in their visibilities, by that weight.

    A lopsided kernel's error grows steeply beyond the longest baselines. Cleaning cannot mend it
    there, and the restoring beam still shows it. So its error under that beam counts too.

    Returns:
        The rates r = -2 pi i k of spatial frequencies k in turns a pixel, and a matrix M. The
        kernel for the offset d is the real part of M exp(r d).
    """
    middle = len(cut) // 2
    reach, turns = min(_PSF_REACH, len(cut) - middle - 1), np.linspace(0, 0.5, 65)
    lags = np.arange(-reach, reach + 1)
    tapered = cut[middle + lags] * np.kaiser(len(lags), 12)
    weights = (np.cos(2 * np.pi * np.outer(turns, lags)) @ tapered).clip(0)
    weights = weights / weights.max() + _UNSEEN_WEIGHT
    if pixels != _WHOLE[0]:
        variance = -0.5 / np.log(np.clip(cut[middle + 1] / cut[middle], 0.1, 0.999))  # the beam's
        weights += _BEAM_WEIGHT * np.exp(-variance * (2 * np.pi * turns) ** 2)
    waves = np.exp(2j * np.pi * np.outer(pixels, turns))
    gram = (waves * weights @ waves.conj().T).real
    return -2j * np.pi * turns, np.linalg.solve(gram, waves * weights)
