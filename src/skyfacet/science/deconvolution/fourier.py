"""FFTs of real images in single precision, on which most of a minor cycle's time is spent.

They are several times as fast as SciPy's, whose wheels use only the narrowest vectors. A spectrum
is that which `rfft2` gives for the *transposed* image, since that saves transposing it back. So it
is [..., x, y up to half], and only code that treats the two axes unalike needs to know.
"""

import math
from collections.abc import Callable
from itertools import product

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.deconvolution import _native
from skyfacet.science.deconvolution.filters import in_rows
from skyfacet.system.threads import side_by_side

Spectrum = NDArray[np.complex64]

_WORTH_A_THREAD = 2**16  # cells of a spectrum, which take about a third of a millisecond


def fast_size(least: float) -> int:
    """Return the least even size from `least` up that has only small factors."""
    return 2 * int(scipy.fft.next_fast_len(max(math.ceil(least / 2), 4), real=True))


def spectrum_of(
    pixels: NDArray[np.floating], grid: tuple[int, int], out: Spectrum | None = None
) -> Spectrum:
    """Transform [..., y, x] images, which zeros pad to a `grid` of even height and any width."""
    pixels, shape = in_rows(pixels), (*pixels.shape[:-2], grid[1], grid[0] // 2 + 1)
    spectrum = np.empty(shape, np.complex64) if out is None else out
    _each_plane(lambda plane: _native.to_spectrum(pixels[plane], spectrum[plane]), spectrum)
    return spectrum


def pixels_of(
    spectrum: NDArray[np.number],
    shape: tuple[int, ...] | None = None,
    factor: float = 1.0,
    out: NDArray[np.float32] | None = None,
) -> NDArray[np.float32]:
    """Undo `spectrum_of`, times a `factor`. A `shape` keeps only so many rows and columns."""
    spectrum = np.ascontiguousarray(spectrum, np.complex64)
    grid = 2 * (spectrum.shape[-1] - 1), spectrum.shape[-2]
    pixels = np.empty((*spectrum.shape[:-2], *(shape or grid)), np.float32) if out is None else out
    factor /= math.prod(grid)
    _each_plane(lambda plane: _native.to_pixels(spectrum[plane], factor, pixels[plane]), spectrum)
    return pixels


def _each_plane(transform: Callable[[tuple[int, ...]], None], spectrum: NDArray) -> None:
    spread = side_by_side if math.prod(spectrum.shape[-2:]) > _WORTH_A_THREAD else map
    list(spread(transform, product(*map(range, spectrum.shape[:-2]))))
