"""The PSF, continued beyond its edge. See journal/cut-psf-and-edges.md.

A PSF is only as wide as the box that is cleaned. If it is cut off there, components that are over
half that width apart do not see each other. Together they take up to four times what a short
baseline measures, so the major cycles swing for ever. But a PSF's true transform is the weights,
which are never negative, and that fixes the strongest of its far fringes.
"""

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.deconvolution.fourier import pixels_of, spectrum_of
from skyfacet.science.deconvolution.minor_cycles import Pixels

_GRID = 256  # points across: a wider PSF is smoothed to so many, since short baselines matter most
_SMOOTHING, _BLURRED = 1.0, 3  # points: that Gaussian's sigma, and how far in it spreads the edge
_NEGATIVE_WEIGHT = 0.001  # of the highest: a transform that dips no lower is near enough
_MOST_STEPS = 50


def continued_psf(psf: Pixels, size: int) -> Pixels:
    """Return a PSF on `size` pixels a side, with its peak moved from the middle to [0, 0]."""
    middle, reach = len(psf) // 2, min((len(psf) - 1) // 2, size // 2 - 1)
    inside = slice(middle - reach, middle + reach + 1)
    cut = np.roll(np.pad(psf[inside, inside], (0, size - 2 * reach - 1)), -reach, (0, 1))
    if size <= _GRID:
        return _extrapolated(cut, reach)
    spectrum, half = spectrum_of(cut, cut.shape), _GRID // 2
    short = np.r_[:half, -half:0], slice(half + 1)
    tapered = scipy.ndimage.fourier_gaussian(spectrum[short], _SMOOTHING, _GRID)
    smooth = pixels_of(tapered, factor=(_GRID / size) ** 2)
    smooth = _extrapolated(smooth, reach * _GRID // size - _BLURRED)
    spectrum[...] = 0
    spectrum[short] = spectrum_of(smooth, smooth.shape)
    return np.where(_within(reach, size), cut, pixels_of(spectrum, factor=(size / _GRID) ** 2))


def _extrapolated(cut: Pixels, reach: int) -> Pixels:
    """Clip the transform and put back the pixels within `reach`, in turn, with momentum."""
    whole, ahead, is_known = cut, cut, _within(reach, len(cut))
    for step in range(_MOST_STEPS):
        weights = spectrum_of(ahead, ahead.shape).real
        if weights.min() >= -_NEGATIVE_WEIGHT * weights.max():
            break
        before, whole = whole, np.where(is_known, cut, pixels_of(weights.clip(0)))
        ahead = whole + step / (step + 3) * (whole - before)
    return whole


def _within(reach: int, size: int) -> NDArray[np.bool_]:
    along = np.minimum(np.arange(size), np.arange(size, 0, -1)) <= reach
    return np.logical_and.outer(along, along)
