"""Bright points that lie between pixels, modelled as such. See journal/between-pixels.md.

Hogbom shares such a point among the nearest pixels, and then mends only what the baselines see.
Its model stays too wide on finer scales, which the Gaussian of the restoring beam does see. A
windowed sinc is right on nearly all the scales that pixels can hold.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray
from scipy import optimize

FAINTEST = 50.0
"""The least brightness, in sigmas, of a point that is moved between pixels. Fainter ones gain
nothing."""

_TAPS = 4  # pixels to either side that a point is spread over
_REACH = _TAPS + 1  # of the patch of model that it replaces
_NEAREST = 0.02  # pixels off centre: Hogbom does well with a point that is nearer
_MAX_TRIALS = 60  # of a fit, since what is not a point need not converge

Floats = NDArray[np.floating]
Patch = tuple[slice, slice]


def refit_bright_points(
    model: Floats, residual: Floats, psf: Floats, mask: NDArray[np.bool_] | None, noise: float
) -> Iterator[tuple[Patch, Floats]]:
    """Yield bright patches of the model, each with a point source that fits the data better.

    Each depends only on the pixels near it, so the boxes on both sides of a seam agree.
    """
    if len(psf) // 2 <= 2 * _REACH:
        return
    response = patch_response(psf)
    for patch in _bright_patches(model, FAINTEST * noise):
        if mask is None or mask[patch].all():
            point = _better_point(model[patch], residual[patch], response)
            if point is not None:
                yield patch, point


def patch_response(psf: Floats) -> NDArray[np.float64]:
    """Return the PSF within one patch, as [y, x] of the image by [y, x] of a component."""
    offsets = np.arange(2 * _REACH + 1)
    lags = len(psf) // 2 + offsets[:, None] - offsets
    return psf[lags[:, None, :, None], lags[None, :, None, :]].astype(np.float64)


def _bright_patches(model: Floats, level: float) -> Iterator[Patch]:
    """Yield disjoint patches of the model, each centred on a local peak above `level`."""
    inside = model[_REACH:-_REACH, _REACH:-_REACH]
    for y, row in enumerate(inside, _REACH):
        for x in (np.flatnonzero(row > level) + _REACH).tolist():
            if model[y, x] == model[_square_around(y, x, 2 * _REACH)].max():
                yield _square_around(y, x, _REACH)


def _square_around(y: int, x: int, reach: int) -> Patch:
    return slice(max(0, y - reach), y + reach + 1), slice(max(0, x - reach), x + reach + 1)


def _better_point(components: Floats, residual: Floats, response: Floats) -> Floats | None:
    """Fit one point source to a patch's components, or return None if it is no better.

    `response` is the PSF as [y, x] of the image, by [y, x] of a component.
    """
    unit = float(components.max())
    alone = (residual + np.tensordot(response, components)) / unit

    def left(guess: Floats) -> Floats:
        return (alone - np.tensordot(response, _draw_point(*guess))).ravel()

    start = [components.sum() / unit, 0, 0]
    fit = optimize.least_squares(left, start, method="lm", max_nfev=_MAX_TRIALS)
    better = np.linalg.norm(fit.fun) * unit < np.linalg.norm(residual)
    return unit * _draw_point(*fit.x) if better and _NEAREST < np.abs(fit.x[1:]).max() < 1 else None


def _draw_point(flux: float, y: float, x: float) -> Floats:
    """Draw a point source at the offset (y, x) from a patch's middle, with Lanczos's kernel."""
    offsets = np.arange(-_REACH, _REACH + 1) - np.array([[y], [x]])
    sides = np.sinc(offsets) * np.sinc(offsets / _TAPS) * (np.abs(offsets) < _TAPS)
    return flux * np.outer(*sides)
