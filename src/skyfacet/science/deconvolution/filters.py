"""Filters of an image and sums of its planes, for which SciPy and NumPy take far longer."""

from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.deconvolution import _native

Image = TypeVar("Image", bound=np.ndarray)

_SIGMAS = 4.0  # at which a Gaussian is cut off


def highest_near(pixels: Image, reach: int) -> Image:
    """Return the greatest of [y, x] values within `reach` pixels along each axis."""
    highest = pixels.copy()
    for lines in highest, highest.T:
        reached = 0
        while step := min(reached + 1, reach - reached):
            before = lines.copy("K")
            np.maximum(lines[step:], before[:-step], out=lines[step:])
            np.maximum(lines[:-step], before[step:], out=lines[:-step])
            reached += step
    return highest


def median_near(pixels: NDArray[np.float32], reach: int) -> NDArray[np.float32]:
    """Return their median there. The image is mirrored at its edges."""
    _native.find_medians(in_rows(pixels), reach, medians := np.empty(pixels.shape, np.float32))
    return medians


def gaussian_smoothed(pixels: NDArray[np.float32], sigma: float) -> NDArray[np.float32]:
    """Convolve a mirrored [y, x] image with a Gaussian of `sigma` pixels, whose sum is 1."""
    weights = np.exp(-0.5 * (np.arange(int(_SIGMAS * sigma + 0.5) + 1) / sigma) ** 2)
    smoothed = np.empty(pixels.shape, np.float32)
    _native.smooth(in_rows(pixels), weights / (2 * weights.sum() - 1), smoothed)
    return smoothed


def mix(factors: NDArray[np.float64], planes: NDArray[np.floating]) -> NDArray[np.float32]:
    """Combine images, [plane, y, x], by `factors` as [..., plane], with sums in double precision.

    The result takes no memory where they are empty, as most of a model is.
    """
    out = np.zeros((*factors.shape[:-1], *planes.shape[1:]), np.float32)
    if out.size:
        _native.mix_planes(factors.reshape(-1, len(planes)), list(in_rows(planes)), out)
    return out


def has_flux(planes: NDArray[np.floating]) -> NDArray[np.bool_]:
    """Return the [y, x] pixels at which any of some images is not 0."""
    return np.logical_or.reduce(planes != 0)


def in_rows(pixels: NDArray[np.floating]) -> NDArray[np.float32]:
    """Return images in single precision, with the pixels of each row side by side in memory."""
    is_ready = pixels.dtype == np.float32 and pixels.strides[-1] == pixels.itemsize
    return np.asarray(pixels, np.float32, order=None if is_ready else "C")
