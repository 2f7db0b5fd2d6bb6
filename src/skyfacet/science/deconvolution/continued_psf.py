"""The PSF, continued beyond its edge. See journal/cut-psf-and-edges.md.

A PSF is only as wide as the box that is cleaned. If it is cut off there, components that are over
half that width apart do not see each other. Together they take up to four times what a short
baseline measures, so the major cycles swing for ever. But a PSF's true transform is the weights,
which are never negative, and that fixes the strongest of its far fringes. It says little of a
pedestal that many short baselines make together, so that is carried on from the rim.
"""

import threading
from itertools import product

import numpy as np
import scipy
import xxhash
from numpy.typing import NDArray

from skyfacet.science.deconvolution.fourier import pixels_of, spectrum_of
from skyfacet.science.deconvolution.minor_cycles import Pixels, has_pedestal

_GRID = 256  # points across: a wider PSF is smoothed to so many, since short baselines matter most
_SMOOTHING, _BLURRED = 1.0, 3  # points: that Gaussian's sigma, and how far in it spreads the edge
_NEGATIVE_WEIGHT = 0.001  # of the highest: a transform that dips no lower is near enough
_MOST_STEPS = 50
_SHORT = np.r_[: _GRID // 2, -_GRID // 2 : 0], slice(_GRID // 2 + 1)  # what that grid holds
_KEPT = 32  # continuations, of a quarter of a megabyte each

_FOUND: dict[tuple[int, bytes], Pixels] = {}  # by size and PSF, with the latest to be used last
_FINDING = threading.Lock()


def continued_psf(psf: Pixels, size: int) -> Pixels:
    """Return a PSF on `size` pixels a side, with its peak moved from the middle to [0, 0]."""
    middle, reach = len(psf) // 2, min((len(psf) - 1) // 2, size // 2 - 1)
    known = psf[middle - reach : middle + reach + 1, middle - reach : middle + reach + 1]
    # Every facet asks for the same in every round, and this part is both slow and small.
    key = size, xxhash.xxh3_128_digest(np.ascontiguousarray(psf).data)
    with _FINDING:
        if (found := _FOUND.pop(key, None)) is None:
            found = _continuation(known, size)
        _FOUND[key] = found
        if len(_FOUND) > _KEPT:
            del _FOUND[next(iter(_FOUND))]
    if size <= _GRID:
        return found.copy()
    spectrum = np.zeros((size, size // 2 + 1), np.complex64)
    spectrum[_SHORT] = spectrum_of(found, found.shape)
    return _pasted(known, pixels_of(spectrum, factor=(size / _GRID) ** 2))


def _continuation(known: Pixels, size: int) -> Pixels:
    """Continue the odd square about a PSF's peak, on a grid of at most `_GRID` points."""
    cut, reach = _pasted(known, np.zeros((size, size), np.float32)), len(known) // 2
    if size > _GRID:
        short = spectrum_of(cut, cut.shape)[_SHORT]
        tapered = scipy.ndimage.fourier_gaussian(short, _SMOOTHING, _GRID)
        cut = pixels_of(tapered, factor=(_GRID / size) ** 2)
        reach = reach * _GRID // size - _BLURRED
    return _extrapolated(_with_far_pedestal(cut, reach) if has_pedestal(known) else cut, reach)


def _with_far_pedestal(cut: Pixels, reach: int) -> Pixels:
    """Continue the mean level of the square rim at `reach`, as 1 / distance."""
    along = _distances(len(cut))
    radii, rings = np.hypot.outer(along, along).clip(1), np.maximum.outer(along, along)
    level = np.mean((cut * radii)[rings == reach])
    return np.where(rings > reach, level / radii, cut).astype(np.float32)


def _pasted(known: Pixels, whole: Pixels) -> Pixels:
    """Put an odd square in an image, with its middle at [0, 0]."""
    reach = len(known) // 2
    sides = (slice(reach + 1), slice(reach, None)), (slice(len(whole) - reach, None), slice(reach))
    for (rows, own_rows), (columns, own_columns) in product(sides, repeat=2):
        whole[rows, columns] = known[own_rows, own_columns]
    return whole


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
    along = _distances(size) <= reach
    return np.logical_and.outer(along, along)


def _distances(size: int) -> NDArray[np.int64]:
    return np.minimum(np.arange(size), np.arange(size, 0, -1))
