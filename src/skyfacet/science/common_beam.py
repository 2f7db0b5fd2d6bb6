"""One beam for all the planes of a cube, and the smoothing that gives each plane that beam."""

import math
from collections.abc import Callable, Iterable

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.sky import HALF_POWER, Beam, ImageGeometry

_ROWS_AT_ONCE = 32
_REACH = 2.5  # widths of the smoothing, where it is 3e-8
_TAPER = 16  # pixels


def common_beam(beams: Iterable[Beam]) -> Beam:
    """Return a beam to which each of these can be smoothed.

    It begins as the largest, and takes in each other by the least that it must grow. So it is the
    smallest there is for two beams, or if one encloses the rest, and is otherwise a little larger.
    """
    first, *others = map(_squared_widths, sorted(beams, key=lambda b: -b.major * b.minor))
    for other in others:
        root = np.linalg.cholesky(first)  # in whose frame the first is a unit circle
        squares, axes = np.linalg.eigh(np.linalg.solve(root, np.linalg.solve(root, other).T))
        first = (root @ axes * np.maximum(squares, 1)) @ (root @ axes).T
    return _beam_of(first)


def transformed(beam: Beam, matrix: NDArray[np.floating]) -> Beam:
    """Return a beam as it appears once this matrix has moved every step (north, east)."""
    return _beam_of(matrix @ _squared_widths(beam) @ matrix.T)


def smoothing_width(own: Beam, wanted: Beam) -> float:
    """Bound the width in radians of the Gaussian that turns one beam into a larger."""
    return math.sqrt(max((_squared_widths(wanted) - _squared_widths(own)).trace(), 0))


def _beam_of(squared_widths: NDArray[np.float64]) -> Beam:
    squares, axes = np.linalg.eigh(squared_widths)
    angle = math.remainder(math.atan2(axes[1, 1], axes[0, 1]), math.pi)
    return Beam(math.sqrt(squares[1]), math.sqrt(squares[0]), angle)


def smoothed(
    pixels: NDArray[np.floating], own: Beam, wanted: Beam, pixel: float
) -> NDArray[np.float32]:
    """Convolve a [y, x] image in Jy per its `own` beam, to one in Jy per a larger beam.

    A restored point keeps its height, but one that has the PSF's shape gets `smoothed_peak` times
    it. `pixel` is in radians, and the sky beyond the edges is taken as 0.
    """
    extra, size = (_squared_widths(wanted) - _squared_widths(own)) / pixel**2, max(pixels.shape)
    margin = min(math.ceil(_REACH * smoothing_width(own, wanted) / pixel), size)
    side = scipy.fft.next_fast_len(size + margin, real=True)
    east, gain = -np.fft.rfftfreq(side), wanted.major * wanted.minor / (own.major * own.minor)
    spectrum = scipy.fft.rfft2(pixels, (side, side))
    for first in range(0, side, _ROWS_AT_ONCE):  # which spares memory
        rows = slice(first, first + _ROWS_AT_ONCE)
        north = np.fft.fftfreq(side)[rows, None]
        form = extra[0, 0] * north**2 + 2 * extra[0, 1] * north * east + extra[1, 1] * east**2
        spectrum[rows] *= gain * np.exp(form * (-(np.pi**2) / HALF_POWER))
    whole = scipy.fft.irfft2(spectrum, (side, side))
    return np.ascontiguousarray(whole[: pixels.shape[0], : pixels.shape[1]], np.float32)


def smoothing_kernel(own: Beam, wanted: Beam, pixel: float) -> NDArray[np.float64]:
    """Return a small, odd [y, x] kernel that does what `smoothed` does, for parts of an image.

    A smoothing of under two pixels rings far out, which would leave seams, so that is tapered off.
    """
    reach = math.ceil(_REACH * max(smoothing_width(own, wanted) / pixel, 2)) + _TAPER
    inside = reach + 1 - np.abs(np.arange(-reach, reach + 1))
    taper = np.sin(np.pi / 2 * np.minimum(inside / _TAPER, 1)) ** 2
    point = np.pad(np.ones((1, 1)), reach)
    return smoothed(point, own, wanted, pixel) * np.outer(taper, taper)


def smoothed_peak(
    psf: Callable[[slice, slice], NDArray[np.floating]],
    image: ImageGeometry,
    own: Beam,
    wanted: Beam,
) -> float:
    """Return the peak of a PSF, given a reader of its regions, once it has been `smoothed`.

    It is 1 only if the PSF is the Gaussian `own`. A dirty image or a residual is divided by it.
    """
    kernel, middle = smoothing_kernel(own, wanted, image.pixel), image.size // 2
    reach = min(len(kernel) // 2, middle - 1)
    around, used = (slice(each - reach, each + reach + 1) for each in (middle, len(kernel) // 2))
    return float(np.sum(psf(around, around) * kernel[used, used], dtype=float))


def smoothed_noise(own: Beam, wanted: Beam) -> float:
    """Return the factor by which `smoothed` changes noise that is correlated as the beam `own`."""
    before, after = _squared_widths(own), _squared_widths(wanted)
    areas = [math.sqrt(np.linalg.det(each)) for each in (before, after, 2 * after - before)]
    return areas[1] / math.sqrt(areas[0] * areas[2])


def _squared_widths(beam: Beam) -> NDArray[np.float64]:
    """Return the matrix along (north, east) that adds when beams are convolved."""
    cos, sin = math.cos(beam.angle), math.sin(beam.angle)
    axes = np.array([[cos, -sin], [sin, cos]]) * [beam.major, beam.minor]
    return axes @ axes.T
