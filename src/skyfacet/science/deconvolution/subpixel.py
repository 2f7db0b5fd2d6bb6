"""Bright points that lie between pixels, modelled as such. See journal/between-pixels.md.

Hogbom shares such a point among the nearest pixels, and then mends only what the baselines see.
That converges slowly, and its model stays too wide on finer scales, which the Gaussian of the
restoring beam does see. So each bright patch of the model is replaced by an interpolating kernel,
which is designed for the scales that the PSF holds.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.deconvolution import _native
from skyfacet.system.lazy import lazy

FAINTEST = 50.0
"""The least brightness, in sigmas, of a point that is moved between pixels. Fainter ones gain
nothing."""

_REACH = 7  # pixels to either side that a point is spread over
_NEAREST = 3.0  # sigmas, of a point's flux times its offset: Hogbom does well with a nearer one
_MAX_TRIALS = 60  # of a fit, since what is not a point need not converge
_AT_ONCE = 64  # patches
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
    by_shape, change = defaultdict[Sides, list[Patch]](list), np.zeros_like(bands.terms)
    for peak in _bright_peaks(model, FAINTEST * noise):
        patch, sides = _square_around(*peak, _REACH), _sides_around(peak, model.shape)
        if mask is None or mask[patch].all():
            by_shape[sides].append(patch)
    for sides, patches in by_shape.items():
        fitter = _PointFitter(bands, noise, sides)
        for some in (patches[k : k + _AT_ONCE] for k in range(0, len(patches), _AT_ONCE)):
            for patch, own in zip(some, fitter.changes(some), strict=True):
                change[:, *patch] = own
    return change if change.any() else None


def bright_patches(model: Floats, level: float) -> Iterator[Patch]:
    """Yield disjoint patches of the model, each centred on a local peak above `level`."""
    for peak in _bright_peaks(model, level):
        if _sides_around(peak, model.shape) == _WHOLE:
            yield _square_around(*peak, _REACH)


def _bright_peaks(model: Floats, level: float) -> Iterator[tuple[int, int]]:
    rows, columns = np.divmod(np.flatnonzero(model[1:-1, 1:-1] > level), model.shape[1] - 2)
    around = [model[rows + y, columns + x] for y in range(3) for x in range(3)]
    for y, x in (np.transpose([rows, columns])[around[4] == np.max(around, axis=0)] + 1).tolist():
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

    def changes(self, patches: Sequence[Patch]) -> Floats:
        """Return what makes each patch one point, as [patch, term, y, x], if that is better.

        They are fitted together, since threads would take turns at the Python for each.
        """
        bands, (height, width) = self._bands, map(len, self._sides)
        terms, residuals = (
            np.array([planes[:, *e] for e in patches], float).reshape(
                -1, len(planes), height * width
            )
            for planes in (bands.terms, bands.residuals)
        )
        alone = residuals + self._dirty(bands.in_bands @ terms)
        flux, y, x = self._places(bands.shares @ alone)
        points = self._draw(y, x)[:, None]
        seen = self._dirty(points)
        fitted = ((alone * seen).sum(2) / (seen**2).sum(2) @ bands.from_bands.T)[..., None] * points
        offsets = np.maximum(abs(y), abs(x))
        are_between = (offsets < 1) & (offsets * abs(flux) > _NEAREST * self._noise)
        allowed = np.minimum(self._sizes(residuals), _POINT_LIKE * self._sizes(alone))
        are_better = self._sizes(alone - self._dirty(bands.in_bands @ fitted)) < allowed
        changes = (fitted - terms) * (are_between & are_better)[:, None, None]
        return changes.reshape(len(patches), -1, height, width)

    def _places(self, pixels: Floats) -> Floats:
        """Fit a point to each patch of the whole band's image, as [(flux, y, x), patch]."""
        units, fits = np.abs(pixels).max(axis=1), np.tile([1.0, 0, 0], (len(pixels), 1))
        units[units == 0], (down, across) = 1, self._kernels
        _native.fit_points(self._response, pixels / units[:, None], down, across, _MAX_TRIALS, fits)
        fits[:, 0] *= units
        return fits.T

    def _draw(self, y: Floats, x: Floats) -> Floats:
        """Draw points of 1 Jy at these offsets from their patches' peaks, as [patch, pixel]."""
        down, across = (
            (np.exp(np.outer(offsets, rates)) @ kernels.T).real
            for (rates, kernels), offsets in zip(self._kernels, (y, x), strict=True)
        )
        return (down[:, :, None] * across[:, None]).reshape(len(y), -1)

    def _dirty(self, models: Floats) -> Floats:
        """Return the images of [patch, band, pixel] models, of which all bands may share one."""
        return (self._responses @ models.transpose(1, 2, 0)).transpose(2, 0, 1)

    def _sizes(self, residuals: Floats) -> Floats:
        return np.sqrt(np.square(residuals).sum(axis=2) @ self._bands.shares)

    @lazy
    def _responses(self) -> Floats:
        """Each band's PSF within a patch, as [band, pixel of the image, pixel of the model]."""
        psfs = self._bands.psfs
        y, x = (psfs.shape[-1] // 2 + np.subtract.outer(each, each) for each in self._sides)
        responses = psfs[:, y[:, None, :, None], x[None, :, None, :]]
        return responses.reshape(len(psfs), len(y) * len(x), -1).astype(np.float64, order="C")

    @lazy
    def _response(self) -> Floats:
        return np.tensordot(self._bands.shares, self._responses, 1)

    @lazy
    def _kernels(self) -> list[tuple[Complex, Complex]]:
        psfs, shares = self._bands.psfs, self._bands.shares
        middle = psfs.shape[-1] // 2
        cuts = shares @ psfs[:, :, middle], shares @ psfs[:, middle]
        return list(map(_interpolator, cuts, self._sides))


@cache
def _window(length: int) -> Floats:
    return np.kaiser(length, 12)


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
    tapered = cut[middle + lags] * _window(len(lags))
    weights = (np.cos(2 * np.pi * np.outer(turns, lags)) @ tapered).clip(0)
    weights = weights / weights.max() + _UNSEEN_WEIGHT
    if pixels != _WHOLE[0]:
        variance = -0.5 / np.log(np.clip(cut[middle + 1] / cut[middle], 0.1, 0.999))  # the beam's
        weights += _BEAM_WEIGHT * np.exp(-variance * (2 * np.pi * turns) ** 2)
    waves = np.exp(2j * np.pi * np.outer(pixels, turns))
    gram = (waves * weights @ waves.conj().T).real
    return -2j * np.pi * turns, np.linalg.solve(gram, waves * weights)
