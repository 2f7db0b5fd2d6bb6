"""How bright the sky in some visibilities is, wherever it lies. That bounds an image's error.

A kernel lets a small share of every source into the image, even of one far outside it. The size of
the visibilities cannot stand for the brightest source, since they are mostly noise, which averages
away. But a source makes a steady fringe along a row's channels, and has the same amplitude in
neighbouring samples. Noise does neither, whatever its size and its weights. Where no source shows,
the same sums bound the flux of one that the noise hides.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.data._native import sum_of_squares
from skyfacet.data.amplitudes import Amplitudes, Evidence, ImageError, PredictedSums
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.transform.kernel import Kernel

_CHUNKS = 128  # that a pass measures, however many it has
_SAMPLES = 4096  # for each of them
_MOST_SAMPLES = 2**16  # of a chunk that stands for several
_FRINGE_CHANNELS = 5, 63  # the fewest and the most in which one fringe is looked for
_CHANNEL_STEP = 3  # smoothing makes the noise of nearer channels alike
_ALIASED = 0.07  # of a source, as a share of the kernel's accuracy: twice the most that was seen
_ALIAS_IN_NORM = 5  # times a kernel's error: an alias is whole, where the source is cut by the edge
_LEAST_ERROR = 1e-11  # of a source, since a facet's window magnifies the rounding of doubles
_ROUNDED = 3e-8  # the rms error of a product in single precision
_EQUAL = 2e-7  # the share by which making up for rounded weights may part equal values
_HIGHEST_NOISE = 4  # times its rms
_ROUNDED_RAYS = 0.1  # the same of rays and lattices, as a share of an accuracy of 1e-6 or finer
_FINE_KERNELS = 1e-7  # an accuracy beyond which there are no rays
OWN_PEAK = 0.25  # an image's error from what lies inside it, as a share of the kernel's accuracy


def amplitudes_of(chunk: Chunk, image: ImageGeometry, visibilities: int) -> Amplitudes | None:
    """Measure a sample of a chunk, or return None if other chunks stand for it.

    Args:
        chunk: The samples that are gridded, with their imaging weights.
        image: Its scale says what is on the grid.
        visibilities: Of the whole pass.
    """
    size = chunk.visibilities.size
    chance = _CHUNKS * size / visibilities
    if not size or chunk.sampling.lot >= chance:
        return None
    wanted = int(min(_SAMPLES * max(chance, 1), _MOST_SAMPLES))
    dice = np.random.default_rng(chunk.sampling.seed)
    rows, channels, length = _choose(chunk.sampling, wanted, dice)
    values, weights = _as_gridded(chunk, rows, image.pixel)
    # Every channel counts towards these, since those that are scored may be the faint ones.
    stands_for, powers = size / values.size / min(chance, 1), _powers(values)
    sizes = weights * np.sqrt(powers)
    sums = stands_for * float(weights.sum()), stands_for * float(np.vdot(sizes, sizes))
    rates = np.hypot(*chunk.sampling.uvw[rows].T[:2]) * (image.size * image.pixel / SPEED_OF_LIGHT)
    repeated = stands_for * _repeated_power(
        values, powers, sizes, rates, chunk.sampling.frequencies
    )
    total, stands_for = stands_for * float(sizes.sum()), stands_for * len(values.T) / len(channels)
    values = values.take(channels, axis=1).reshape(-1, length)
    powers = powers.take(channels, axis=1).reshape(-1, length)
    weights = stands_for * weights.take(channels, axis=1).reshape(-1, length)
    if values.shape[1] >= _FRINGE_CHANNELS[0]:
        fringes = _fringes(values, powers, np.sum(weights * np.sqrt(powers), axis=1))
    else:  # too few channels for a fringe, and perhaps too far apart to be alike
        fringes = _pairs(powers.T.ravel(), weights.T.ravel())
    pairs = _pairs(powers.ravel(), weights.ravel())
    if share := max(fringes.share, pairs.share):
        return Amplitudes(*sums, source=share * total, repeated=repeated)
    return Amplitudes(*sums, rest=total, fringes=fringes, pairs=pairs, repeated=repeated)


def sums_of_prediction(values: NDArray[np.complex64]) -> PredictedSums:
    """Measure a chunk's predicted visibilities."""
    flat = np.ascontiguousarray(values).ravel()
    parts = flat.view(np.float32)  # whose extremes are far quicker to find than any amplitude's
    peak = max(abs(complex(flat[place // 2])) for place in (parts.argmin(), parts.argmax()))
    return PredictedSums(peak, sum_of_squares(parts))


def peak_and_squares(pixels: NDArray[np.floating[Any]]) -> tuple[float, float]:
    """Return the largest absolute value of some [y, x] pixels, and the sum of their squares."""
    peak = float(max(pixels.max(initial=0), -pixels.min(initial=0)))
    return peak, float(np.einsum("yx,yx->", pixels, pixels, dtype=float))


def size_of_image(
    parts: Iterable[tuple[float, float]], image: ImageGeometry
) -> tuple[float, float]:
    """Return an image's peak and rms, from the `peak_and_squares` of its parts."""
    peaks, squares = zip(*parts, strict=True)
    return max(peaks), math.sqrt(sum(squares) / math.prod(image.sides))


def image_error(
    amplitudes: Amplitudes,
    weight: float,
    kernel: Kernel,
    kernel_accuracy: float,
    roundings: int = 0,
) -> ImageError:
    """Estimate the error that an image gets from the size of its input.

    Args:
        amplitudes: Of all that was gridded.
        weight: The sum of its imaging weights.
        kernel: That with which it was gridded along u and v.
        kernel_accuracy: That for which the pass was planned.
        roundings: By how many times the rounding of single precision its values or weights err.
    """
    aliased = _ALIASED * kernel_accuracy
    of_source = max(aliased, _ALIAS_IN_NORM * kernel.worst_relative_error, _LEAST_ERROR)
    of_hidden = max(kernel.worst_relative_error, _LEAST_ERROR)
    steady = max(of_source * amplitudes.brightest, of_hidden * amplitudes.hidden)
    of_rays = _ROUNDED_RAYS * min(kernel_accuracy, 1e-6) * (kernel_accuracy > _FINE_KERNELS)
    rounded = roundings * _ROUNDED * math.sqrt(amplitudes.run_length)
    rms = (aliased + math.hypot(rounded, of_rays)) * amplitudes.scatter(weight)
    return ImageError(steady, _HIGHEST_NOISE * rms, rms)


def with_own_error(
    error: ImageError, peak: float, rms: float, kernel_accuracy: float, rounded: bool = True
) -> ImageError:
    """Add the error that a stored image gets from its own pixels, which shows if a mean cancels."""
    own = OWN_PEAK * kernel_accuracy + 2 * _ROUNDED * rounded
    rms = math.hypot(error.rms, own * min(rms, peak))
    return ImageError(error.steady, math.hypot(error.random, own * peak), rms)


def error_of_mean(errors: Sequence[ImageError], weights: Sequence[float]) -> ImageError:
    """Estimate the error of the weighted mean of the images of some sub-bands."""
    steady, random, rms = np.transpose(errors) * (np.array(weights) / sum(weights))
    return ImageError(float(steady.sum()), math.hypot(*random), math.hypot(*rms))


def _choose(
    where: Sampling, wanted: int, dice: np.random.Generator
) -> tuple[NDArray[np.intp], NDArray[np.intp], int]:
    """Pick about so many samples of a chunk, such that consecutive ones are neighbours.

    Returns:
        Their rows, their channels, and how many of those make one piece of a row.
    """
    count, width = where.shape
    (fewest, most), channels = _FRINGE_CHANNELS, np.arange(0, width, _CHANNEL_STEP)
    if len(channels) < fewest:  # so rows are paired with their neighbours in the uv plane too
        channels += dice.integers(width - channels[-1])
        length, wanted = len(channels), wanted // len(channels)
        u, v = where.uvw[:, :2].T * np.where(where.uvw[:, 1] < 0, -1, 1)
        rows = np.argsort(_ranks(v) // math.isqrt(2 * count) * count + _ranks(u))
        if count > wanted:
            firsts = dice.choice(count // 2, wanted // 2, replace=False)
            rows = rows[np.add.outer(2 * firsts, [0, 1]).ravel()]
    else:
        length = len(channels) // math.ceil(len(channels) / most)
        # Over an even number of channels, noise that is purely real would score above 0.
        length -= length % 2 == 0
        channels = channels[: len(channels) // length * length]
        rows = dice.choice(count, min(count, math.ceil(wanted / len(channels))), replace=False)
    return rows, channels, length


def _as_gridded(
    chunk: Chunk, rows: NDArray[np.intp], pixel: float
) -> tuple[NDArray[np.complex128], NDArray[np.float64]]:
    """Return some rows' [row, channel] values and weights. Both are 0 for what is not gridded."""
    where = chunk.sampling
    reach = np.maximum(*np.abs(where.uvw.T[:2]))[rows] * (pixel / SPEED_OF_LIGHT)
    weights = np.broadcast_to(chunk.weights, where.shape)[rows].astype(float)
    if reach.max() * where.frequencies.max() >= 0.5:
        weights *= np.outer(reach, where.frequencies) < 0.5
    values = chunk.visibilities[rows].astype(complex, copy=False)
    if not weights.min() > 0:
        values[~(weights > 0)] = 0
    if chunk.factors is not None:
        values *= np.where(weights.any(axis=1), chunk.factors[rows], 0)[:, None]
    return values, weights


def _repeated_power(
    values: NDArray[np.complex128],
    powers: NDArray[np.float64],
    sizes: NDArray[np.float64],
    rates: NDArray[np.float64],
    frequencies: NDArray[np.float64],
) -> float:
    """Return what joining each run of equal [row, channel] values adds to their sizes' squares.

    A run ends with its uv cell, since errors that lie further apart do not add up in an image.
    Each row has its own rate, in cells for each Hz.
    """
    least, steps = _EQUAL**2 * powers[:, 1:], np.square(np.diff(values.real))
    if (steps >= least).all():  # as in nearly all real data
        return 0.0
    begins = np.ones(values.shape, bool)
    begins[:, 1:] = steps + np.square(np.diff(values.imag)) >= least
    begins[:, 1:] |= np.diff(np.floor(np.outer(rates, frequencies))) != 0
    if begins.all():
        return 0.0
    runs = np.add.reduceat(sizes.ravel(), np.flatnonzero(begins))
    return float(np.sum(runs**2) - np.sum(sizes**2))


def _ranks(values: NDArray[np.float64]) -> NDArray[np.intp]:
    """Return each value's place in ascending order, with equal ones as they come."""
    order, ranks = np.argsort(values), np.empty(len(values), np.intp)
    if not np.diff(values[order]).all():  # only then need the sort be stable, which is far slower
        order = np.argsort(values, kind="stable")
    ranks[order] = np.arange(len(values))
    return ranks


def _fringes(
    values: NDArray[np.complex128], powers: NDArray[np.float64], sizes: NDArray[np.float64]
) -> Evidence:
    """Score [piece, channel] by how much of their power is in few rates of fringe."""
    length, totals = values.shape[1], powers.sum(axis=1, keepdims=True)
    used = totals[:, 0] > 0
    shares = _powers(np.fft.fft(values[used])) / (length * totals[used])
    of_noise = 2 - np.sum((powers[used] / totals[used]) ** 2, axis=1)
    scores = (length * np.sum(shares**2, axis=1) - of_noise) / (2 * length / 3 - 1)
    return _evidence(sizes[used], scores)


def _pairs(powers: NDArray[np.float64], weights: NDArray[np.float64]) -> Evidence:
    """Score pairs of consecutive samples by how nearly their amplitudes are the same."""
    used = np.flatnonzero(powers)
    first, second = used[:-1:2], used[1::2]
    one, other = powers[first], powers[second]
    sizes = np.minimum(weights[first], weights[second]) * np.sqrt(one + other)
    return _evidence(sizes, 1 - 3 * ((one - other) / (one + other)) ** 2)


def _evidence(sizes: NDArray[np.float64], scores: NDArray[np.float64]) -> Evidence:
    sized = sizes * scores
    return Evidence(float(sizes.sum()), float(sized.sum()), float(np.sum(sized**2)))


def _powers(values: NDArray[np.complex128]) -> NDArray[np.float64]:
    return values.real**2 + values.imag**2
