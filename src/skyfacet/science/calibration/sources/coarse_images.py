"""The coarse images in which a sample is searched.

They are made by w-stacking (Arras et al. 2021, A&A 646, A58). The pass's own
transform took several times as long, much of it to plan. See journal/idle-cores.md.
"""

import math
from functools import cache, lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.sources import _native
from skyfacet.science.deconvolution.fourier import fast_size, pixels_of
from skyfacet.system.threads import side_by_side

Pixels = NDArray[np.float32]

_OVERSAMPLING, _W_OVERSAMPLING = 1.5, 1.7
_MOST_PLANES = 160  # which reach any w that is as long as the u and v of the widest image
_MOST_LEFT_OUT = 0.1  # of the weight, in samples whose w lies beyond those
_LANES = 6  # that share the planes. Each takes about 35 MB for the largest search


class _Kernel(NamedTuple):
    """The exponential of a semicircle, so many cells wide."""

    taps: int
    steps: int  # in its table, from one cell to the next
    error: float  # at the worst pixel, as a share of the highest

    def at(self, cells: Floats | float) -> Floats:
        heights = np.sqrt(np.maximum(1 - (2 * cells / self.taps) ** 2, 0))
        return np.asarray(np.exp((2.1 * self.taps - 0.6) * (heights - 1)))

    def taper(self, turns: Floats) -> Floats:
        """Return its Fourier transform, at up to a third of a turn a cell."""
        cells, known = (np.arange(32) + 0.5) / 64 * self.taps, np.linspace(0, 0.34, 2048)
        values = np.cos(math.tau * np.outer(known, cells)) @ self.at(cells) * self.taps / len(cells)
        return np.interp(np.abs(turns), known, values)


_NARROW, _WIDE = _Kernel(4, 2**10, 1e-2), _Kernel(8, 2**15, 1e-4)
_SMALL = 512  # pixels: such an image takes little time even with the wide kernel


def coarse_image(
    uvw: Floats, values: Visibilities, weights: Floats, image: ImageGeometry
) -> Pixels:
    """Make a dirty image, [y, x] in Jy/beam.

    Args:
        uvw: [sample, 3] in wavelengths, with u and v up to 0.3 cycles a pixel.
        values: [sample], in Jy.
        weights: [sample].
        image: Its pixels.

    Raises:
        BadInputError: If w is so long that the image would take too many planes.
    """
    kernel, side = _WIDE if image.size <= _SMALL else _NARROW, _side_of(image)
    table, (middle, turns, correction) = _table(kernel), _screen_of(image, kernel)
    scales = np.array([side * image.pixel, -side * image.pixel, -2 * _W_OVERSAMPLING * middle])
    uvw = uvw if uvw.strides[0] == uvw.itemsize else np.asfortranarray(uvw)
    depths = np.abs(uvw[:, 2]) * scales[2]
    shares = weights * (depths < _MOST_PLANES)
    if not shares.sum() > (1 - _MOST_LEFT_OUT) * weights.sum():
        raise BadInputError("These baselines have too long a w for so wide an image.")
    planes = math.ceil(depths.max(where=shares > 0, initial=0) + kernel.taps / 2 - 0.5)
    values = values * _native.wave(uvw, np.array([0, 0, -middle]))
    values *= (shares / shares.sum()).astype(np.float32)

    if depths.max() < kernel.error / 10:  # one plane will do
        spectrum, _ = _native.grid_plane(uvw, scales * [1, 1, 0], values, table, side, 0)
        across = np.float32(kernel.taper((np.arange(image.size) - image.size // 2) / side) / side)
        pixels = pixels_of(spectrum, factor=0.5 / float(kernel.at(0.5)))
        return np.asarray(_middle_of(pixels, image.size) / np.outer(across, across))

    def add_planes(lane: int) -> Pixels:
        total = np.zeros_like(turns)
        for plane in range(lane, planes, _LANES):
            spectra = _native.grid_plane(uvw, scales, values, table, side, plane)
            phases = turns * np.float32(math.tau * (plane + 0.5))
            for spectrum, screen in zip(spectra, (np.cos, np.sin), strict=True):
                total += screen(phases) * _middle_of(pixels_of(spectrum), image.size)
        return total

    first, *others = side_by_side(add_planes, range(min(planes, _LANES)))
    return np.asarray(sum(others, first) * correction)


def _side_of(image: ImageGeometry) -> int:
    return fast_size(_OVERSAMPLING * image.size)


def _middle_of(pixels: Pixels, size: int) -> Pixels:
    """Return the square about [0, 0] of a periodic image."""
    near, far = slice(size // 2), slice(-size // 2, None)
    return np.block(
        [[pixels[far, far], pixels[far, near]], [pixels[near, far], pixels[near, near]]]
    )


@lru_cache(maxsize=2)
def _screen_of(image: ImageGeometry, kernel: _Kernel) -> tuple[float, Pixels, Pixels]:
    """Return the middle of n - 1, each pixel's turns from plane to plane, and its correction."""
    along, side = np.arange(image.size // 2 + 1), _side_of(image)
    squares = np.add.outer(along**2, along**2) * image.pixel**2
    heights = -squares / (1 + np.sqrt((1 - squares).clip(0)))
    middle = float(heights.min()) / 2
    turns = (1 - heights / middle) / (2 * _W_OVERSAMPLING)
    across = kernel.taper(along / side)
    correction = side**2 / (np.outer(across, across) * kernel.taper(turns))
    mirrored = np.ix_(*[np.abs(np.arange(image.size) - image.size // 2)] * 2)
    return middle, turns.astype(np.float32)[mirrored], correction.astype(np.float32)[mirrored]


@cache
def _table(kernel: _Kernel) -> Pixels:
    """Return the kernel as `grid_plane` takes it."""
    offsets = np.arange(kernel.taps) + 1 - kernel.taps // 2
    return kernel.at(np.linspace(0, 1, kernel.steps + 1)[:, None] - offsets).astype(np.float32)
