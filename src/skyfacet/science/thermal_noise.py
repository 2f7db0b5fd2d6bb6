"""The thermal noise of an image, estimated from differences between neighbouring visibilities.

Three neighbouring samples a, b and c of one baseline see nearly the same sky and gains, so the
second difference a - 2 b + c is noise. Unlike a - b, it also cancels the slope of a spectrum. The
data's weights w need only be relative: the differences give the scale s in variance = s / w, for
the real part of a sample. With imaging weights W,

    noise^2 = s sum(W^2 / w) / (sum W)^2

The differences are taken after the model has been subtracted. Those that are far above the rest are
interference, and are left out. A source far outside the image shows in all but the differences
between the closest samples, so those give s if they give clearly less. See docs/selfcal.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk
from skyfacet.data.neighbourhoods import neighbourhoods
from skyfacet.data.noise import NoiseSums, Scatter
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry

SAMPLES_PER_NEIGHBOURHOOD = 2**13
"""About this many samples are used, so that the estimate adds little to a pass."""

MIN_DIFFERENCES = 30
"""With fewer effective differences, the estimate is uncertain by over 10% and is not given."""

_CLOSE = 0.25  # uv cells: samples that lie further apart see different skies, and count for less
_CLOSEST = _CLOSE / 32  # the same, for a sky that is so many times as wide as the image
_TOO_LARGE = 10  # times s, and up to twice that: noise passes it in one difference of 22,000
_MARGIN = 6  # standard errors by which the closest samples must give less, were they independent
_MAX_AVERAGED = 4  # channels: neighbours share noise after Hanning smoothing, but blocks hardly do
_MIN_BLOCKS = 8  # channels are averaged only if that leaves this many blocks

Floats = NDArray[np.float64]


def image_noise(sums: NoiseSums, weight_sum: float) -> float | None:
    """Return the thermal noise in Jy/beam, or None if the data cannot give it.

    Args:
        sums: Those of all the chunks in the image.
        weight_sum: The sum of the imaging weights of all its samples.
    """
    if _effective_count(sums.everywhere) < MIN_DIFFERENCES:
        return None
    scale = _clipped_mean(sums.everywhere)
    if (count := _effective_count(sums.closest)) >= MIN_DIFFERENCES:
        scale = min(scale, _clipped_mean(sums.closest) * (1 + _MARGIN / math.sqrt(count)))
    variance = scale * sums.variances / sums.weights / weight_sum
    return math.sqrt(variance) if 0 < variance < math.inf else None


def noise_sums(chunk: Chunk, data_weights: NDArray[np.float32], image: ImageGeometry) -> NoiseSums:
    """Measure the noise in some of a chunk's baselines, and scale the sums to the whole chunk.

    Differences are between channels, or between times in a neighbourhood of under three channels.

    Args:
        chunk: Residual visibilities in Jy, with their imaging weights.
        data_weights: The weights as they are stored, [row, channel] or [row, 1].
        image: The image that is being made.
    """
    sums = NoiseSums()
    for rows, channels in neighbourhoods(chunk.sampling, image):
        own = data_weights[rows, channels if data_weights.shape[1] > 1 else slice(None)]
        sums += _sums_of_neighbourhood(chunk.take(rows, channels), own, image)
    return sums


def _sums_of_neighbourhood(
    chunk: Chunk, data_weights: NDArray[np.float32], image: ImageGeometry
) -> NoiseSums:
    sampling, (row_count, channels) = chunk.sampling, chunk.sampling.shape
    rows, baselines = _sample_rows(chunk)
    waves = sampling.frequencies * (image.pixel / SPEED_OF_LIGHT)
    uv = sampling.uvw[rows, :2]
    on_grid = np.outer(np.abs(uv).max(axis=1), waves) < 0.5
    imaging = chunk.weights[rows].astype(np.float64) * on_grid
    used = imaging > 0
    weights = data_weights[rows].astype(np.float64) * used
    residuals = np.where(used, chunk.visibilities[rows], 0).astype(complex)
    variances = _safe_divide(imaging**2, weights)

    width = min(max(channels // _MIN_BLOCKS, 1), _MAX_AVERAGED)

    def in_blocks(values: NDArray) -> NDArray:
        whole = values[..., : channels - channels % width]
        return whole.reshape(*values.shape[:-1], -1, width).sum(axis=-1)

    block_weights, shares = in_blocks(weights), in_blocks(variances)
    means = _safe_divide(in_blocks(weights * residuals), block_weights)
    cells = np.outer(uv @ [1, 1j], in_blocks(waves) / width * image.size)
    thirds = slice(None, -2), slice(1, -1), slice(2, None)
    a, b, c = ((slice(None), third) if channels >= 3 else (third, slice(None)) for third in thirds)
    inverses = _safe_divide(np.ones_like(block_weights), block_weights)
    differences = np.abs(means[a] - 2 * means[b] + means[c])
    scales = _safe_divide(differences**2 / 2, inverses[a] + 4 * inverses[b] + inverses[c])
    steps = np.maximum(np.abs(cells[a] - cells[b]), np.abs(cells[b] - cells[c]))
    steps *= math.sqrt(width)  # an average has less noise to outweigh the sky's change
    factor = row_count / len(rows)
    importance = factor * np.minimum(np.minimum(shares[a], shares[b]), shares[c])
    if channels < 3:
        importance *= (baselines[:-2] == baselines[2:])[:, None]
    usable = (importance > 0) & (scales > 0) & np.isfinite(scales)  # rejected rows are all 0
    scales, importance, steps = scales[usable], importance[usable], steps[usable]
    return NoiseSums(
        _histogram(scales, importance / (1 + (steps / _CLOSE) ** 4)),
        _histogram(scales, importance / (1 + (steps / _CLOSEST) ** 4)),
        float(variances.sum()) * factor,
        float(imaging.sum()) * factor,
    )


def _histogram(scales: Floats, importance: Floats) -> Scatter:
    octaves = np.frexp(scales)[1]
    lowest = int(octaves.min(initial=0))
    counts, totals = (
        np.bincount(octaves - lowest, each).tolist() for each in (importance, importance * scales)
    )
    filled = {lowest + k: (count, totals[k]) for k, count in enumerate(counts) if count}
    return Scatter(filled, float(importance @ importance))


def _effective_count(scatter: Scatter) -> float:
    """Return how many differences of equal importance would tell as much as these."""
    total = sum(importance for importance, _ in scatter.octaves.values())
    return total * total / scatter.importance_squares if scatter.importance_squares else 0.0


def _clipped_mean(scatter: Scatter) -> float:
    """Return the mean of the estimates, without those that are too large to be noise.

    It starts from those up to the median, and takes in each further octave that is near their mean.
    """
    half = sum(importance for importance, _ in scatter.octaves.values()) / 2
    importance = total = 0.0
    for octave, (more, added) in sorted(scatter.octaves.items()):
        if importance > half and math.ldexp(0.5, octave) > _TOO_LARGE * total / importance:
            break
        importance, total = importance + more, total + added
    return total / importance


def _sample_rows(chunk: Chunk) -> tuple[NDArray[np.intp], NDArray[np.int64]]:
    """Choose the rows of evenly spaced baselines. Returns them, ordered by baseline and time, and
    the number of each one's baseline. A row that names no antennas is a baseline by itself."""
    sampling = chunk.sampling
    stride = math.ceil(chunk.visibilities.size / SAMPLES_PER_NEIGHBOURHOOD)
    if sampling.antennas is None or sampling.times is None or sampling.shape[1] >= 3:
        rows = np.arange(0, sampling.shape[0], stride)
        return rows, rows
    first, second = sampling.antennas.T.astype(np.int64)
    baselines = np.unique(first * 2**32 + second, return_inverse=True)[1]
    rows = np.flatnonzero(baselines % stride == 0)
    rows = rows[np.lexsort((sampling.times[rows], baselines[rows]))]
    return rows, baselines[rows]


def _safe_divide(top: NDArray, bottom: Floats) -> NDArray:
    """Divide, giving 0 where there is nothing to divide by."""
    return np.divide(top, bottom, out=np.zeros_like(top), where=bottom > 0)
