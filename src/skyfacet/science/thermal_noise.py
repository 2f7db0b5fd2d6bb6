"""The thermal noise of an image, estimated from differences between neighbouring visibilities.

Three neighbouring samples a, b and c of one baseline see nearly the same sky and gains, so the
second difference a - 2 b + c is noise. Unlike a - b, it also cancels the slope of a spectrum. The
data's weights w need only be relative: the differences give the scale s in variance = s / w, for
the real part of a sample. With imaging weights W,

    noise^2 = s sum(W^2 / w) / (sum W)^2

The differences are taken after the model has been subtracted. Those that are far above the rest are
interference, and are left out. A bright source far outside the image turns too fast to cancel, so
its fringe is stopped first. Several such sources are cancelled by linear prediction, if there are
channels enough. What is left of them shows in all but the differences between the closest samples,
so those give s if they give clearly less. See docs/selfcal.md.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk
from skyfacet.data.neighbourhoods import Region, neighbourhoods
from skyfacet.data.noise import NoiseBounds, NoiseSums, Scatter
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry

SAMPLES_PER_NEIGHBOURHOOD = 2**13
"""About this many samples are used, so that the estimate adds little to a pass."""

MEASURED_NEIGHBOURHOODS = 2**10
"""A larger pass takes differences in about this many, or in `_LEAST_CHANCE` of them if that is
more. That is enough for s, which is the same everywhere. The weights are summed in them all."""

MIN_DIFFERENCES = 30
"""With fewer effective differences, the estimate is uncertain by over 10% and is not given."""

_CLOSE = 0.25  # uv cells: samples that lie further apart see different skies, and count for less
_CLOSEST = _CLOSE / 32  # the same, for a sky that is so many times as wide as the image
_TOO_LARGE = 10  # times s, and up to twice that: noise passes it in one difference of 22,000
_MARGIN = 6  # standard errors by which the closest samples must give less, were they independent
_MAX_AVERAGED = 4  # channels: neighbours share noise after Hanning smoothing, but blocks hardly do
_FRINGE_CHANNELS, _FRINGE_DUMPS = 16, 2  # on either side; a track curves, and so its rate changes
_CLEAR_FRINGE = 4.0  # times the power that noise gives it, which passes this once in 50
_FRINGES = 4  # so many can be cancelled, given twice as many channels
_APART, _MIN_APART = 3, 24  # channels that share no noise after Hanning smoothing, in so long a row
_FAR_LESS = 30  # times: a row's differences give way to a prediction that leaves so much less
_LESS, _MANY_ROWS = 6, 16  # all rows' do, if it leaves so much less in most, and in so many
_MOST_HIDDEN = 25  # times: Hanning smoothing lowers the variance of second differences 15 times
_RUN_DUMPS = 64
_LEAST_CHANCE = 1 / 8
_MIN_BLOCKS = 8  # channels are averaged only if that leaves this many blocks

Floats = NDArray[np.float64]
Complexes = NDArray[np.complex128]


def image_noise(
    sums: NoiseSums, weight_sum: float, bounds: NoiseBounds | None = None
) -> float | None:
    """Return the thermal noise in Jy/beam, or None if the data cannot give it.

    Args:
        sums: Those of all the chunks in the image.
        weight_sum: The sum of the imaging weights of all its samples.
        bounds: On s, as the ingest measured it where there is no sky.
    """
    if _effective_count(sums.everywhere) < MIN_DIFFERENCES:
        return None
    scale = _clipped_mean(sums.everywhere)
    if (count := _effective_count(sums.closest)) >= MIN_DIFFERENCES:
        scale = min(scale, _clipped_mean(sums.closest) * (1 + _MARGIN / math.sqrt(count)))
    if bounds:
        least, most = bounds  # V has shown sky, and no smoothing, if the residuals are far quieter
        scale = min(least if scale < least < _MOST_HIDDEN * scale else scale, most)
    variance = scale * sums.variances / sums.weights / weight_sum
    return math.sqrt(variance) if 0 < variance < math.inf else None


def noise_sums(
    chunk: Chunk,
    data_weights: NDArray[np.float32],
    image: ImageGeometry,
    visibilities: int = 1,
    known: Sequence[Region] = (),
) -> NoiseSums:
    """Measure the noise in some of a chunk's baselines, and scale the sums to the whole chunk.

    Differences are between channels, or between times in a neighbourhood of under three channels.

    Args:
        chunk: Residual visibilities in Jy, with their imaging weights.
        data_weights: The weights as they are stored, [row, channel] or [row, 1].
        image: The image that is being made.
        visibilities: How many there are in the whole pass.
        known: The chunk's neighbourhoods, if they have been found already.
    """
    sums = NoiseSums()
    for rows, channels in known or neighbourhoods(chunk.sampling, image):
        own = data_weights[rows, channels if data_weights.shape[1] > 1 else slice(None)]
        sums += _sums_of_neighbourhood(chunk.take(rows, channels), own, image, visibilities)
    return sums


def _sums_of_neighbourhood(
    chunk: Chunk, data_weights: NDArray[np.float32], image: ImageGeometry, visibilities: int
) -> NoiseSums:
    sampling, (row_count, channels) = chunk.sampling, chunk.sampling.shape
    rows, runs = _sample_rows(chunk)
    waves = sampling.frequencies * (image.pixel / SPEED_OF_LIGHT)
    uv = sampling.uvw[rows, :2]
    on_grid = np.outer(np.abs(uv).max(axis=1), waves) < 0.5
    imaging = chunk.weights[rows].astype(np.float64) * on_grid
    used = imaging > 0
    weights = data_weights[rows].astype(np.float64) * used
    variances, factor = _safe_divide(imaging**2, weights), row_count / len(rows)
    totals = float(variances.sum()) * factor, float(imaging.sum()) * factor
    chance = min(
        max(MEASURED_NEIGHBOURHOODS * chunk.visibilities.size / visibilities, _LEAST_CHANCE), 1
    )
    if sampling.lot >= chance:
        return NoiseSums(Scatter(), Scatter(), *totals)

    residuals = np.where(used, chunk.visibilities[rows], 0).astype(complex)
    cells = np.outer(uv @ [1, 1j], waves * image.size)
    width, reach = min(max(channels // _MIN_BLOCKS, 1), _MAX_AVERAGED), _FRINGE_CHANNELS
    gaps = np.flatnonzero(np.r_[True, ~used.any(axis=0), True])
    width = min(width, max(int(np.diff(gaps).max()) // 4, 1))  # so that three fit between gaps
    tracks = runs if channels < 3 else np.arange(len(rows))
    series = [residuals, weights, variances, cells, np.broadcast_to(tracks[:, None], used.shape)]
    if channels < 3:
        series, reach = [each.T for each in series], _FRINGE_DUMPS
    elif channels < _MIN_BLOCKS:  # the dumps before and after show the fringe across the band
        series, reach = [each.reshape(1, -1) for each in series], channels
    scales, importance, steps = _differences(width, reach, *series)
    if channels >= 2 * _FRINGES:
        scales, importance = _with_predictions(np.sqrt(weights) * residuals, scales, importance)
    importance *= factor / chance
    usable = (importance > 0) & (scales > 0) & np.isfinite(scales)  # rejected rows are all 0
    scales, importance, steps = scales[usable], importance[usable], steps[usable]
    return NoiseSums(
        _histogram(scales, importance / (1 + (steps / _CLOSE) ** 4)),
        _histogram(scales, importance / (1 + (steps / _CLOSEST) ** 4)),
        *totals,
    )


def _differences(
    width: int,
    reach: int,
    residuals: Complexes,
    weights: Floats,
    variances: Floats,
    cells: Complexes,
    tracks: NDArray[np.int64],
) -> tuple[Floats, Floats, Floats]:
    """Take the second differences of blocks of `width` samples, along arrays of [series, sample].

    Only samples that have the same number in `tracks` are compared.

    Returns:
        Each one's estimate of s, its importance, and how many uv cells lie between its blocks.
    """
    starts = np.arange(0, residuals.shape[1] - 3 * width + 1, width)
    places = np.arange(3 * width).reshape(3, width)
    own = starts[:, None, None] + places  # [triple, block, sample]
    weighted, totals = weights * residuals, weights[:, own].sum(axis=-1)
    turns = _fringe_rates(np.sqrt(weights) * residuals, tracks, starts, starts + 3 * width, reach)
    stopped, turning = weighted[:, own], turns != 0
    stopped[turning] *= np.exp(-1j * np.multiply.outer(turns[turning], places))
    means = _safe_divide(stopped.sum(axis=-1), totals)
    inverses = _safe_divide(np.ones_like(totals), totals)
    scales = _safe_divide(np.abs(means @ [1, -2, 1]) ** 2 / 2, inverses @ [1, 4, 1])
    steps = np.abs(np.diff(cells[:, own].mean(axis=-1))).max(axis=-1)
    steps *= math.sqrt(width)  # an average has less noise to outweigh the sky's change
    unbroken = tracks[:, starts] == tracks[:, starts + 3 * width - 1]
    return scales, variances[:, own].sum(axis=-1).min(axis=-1) * unbroken, steps


def _fringe_rates(
    values: Complexes,
    tracks: NDArray[np.int64],
    starts: NDArray[np.intp],
    stops: NDArray[np.intp],
    reach: int,
) -> Floats:
    """Return [series, range] radians a sample of the fringe around each range, or 0 if none shows.

    It is measured within `reach` on either side, and not in the range, whose noise it would fit.
    """
    pairs = values[:, 1:] * values[:, :-1].conj() * (tracks[:, 1:] == tracks[:, :-1])
    pairs = _safe_divide(pairs, np.abs(pairs))  # so that interference counts for no more
    ends = np.clip([starts - 1 - reach, starts - 1, stops, stops + reach], 0, pairs.shape[1])
    turn, count = (
        [-1, 1, -1, 1] @ np.pad(each.cumsum(axis=1), [(0, 0), (1, 0)])[:, ends]
        for each in (pairs, pairs != 0)
    )
    shows = np.abs(turn) ** 2 > count * np.minimum(_CLEAR_FRINGE, 0.9 * count)
    scatter = count - np.abs(turn) ** 2 / count.clip(1)
    moves = np.abs(turn - np.abs(turn)) ** 2 > _CLEAR_FRINGE * scatter
    return np.angle(turn) * (shows & moves & (count > 1))


def _with_predictions(
    values: Complexes, scales: Floats, importance: Floats
) -> tuple[Floats, Floats]:
    """Return the `_differences` of some rows, but with what prediction leaves if that is far less.

    A row's own figures must differ widely, or it would be chosen whenever it had fitted the noise.
    """
    apart = _APART if values.shape[1] >= _MIN_APART else 1
    left, gains = _unpredictable(values, apart)
    usual = _safe_divide((scales * importance).sum(axis=1), importance.sum(axis=1))
    known = np.isfinite(left)
    if apart == 1:  # smoothed noise is partly predictable from adjacent channels, by large taps
        wins = _FAR_LESS * left * gains < usual
    elif np.count_nonzero(known & (_LESS * left < usual)) > max(known.sum() / 2, _MANY_ROWS):
        wins = known
    else:
        wins = _FAR_LESS * left < usual
    if wins.sum() > known.sum() / 2:  # then the rows with too many flags have that sky too
        importance = importance * known[:, None]
    return np.where(wins[:, None], left[:, None], scales), importance


def _unpredictable(values: Complexes, apart: int) -> tuple[Floats, Floats]:
    """Estimate each row's s from what linear prediction leaves of it, or give infinity.

    That cancels any `_FRINGES` fringes. The [row, channel] values have the variance s, or are 0,
    and each is predicted from some that lie so many channels `apart`.

    Returns:
        The estimates, and the factors by which the taps magnify the variance of independent noise.
    """
    windows = sliding_window_view(values, _FRINGES * apart + 1, axis=1)[..., ::apart]
    if apart == 1:  # a short row needs them both ways, and a fringe's conjugate runs backwards
        windows = np.concatenate([windows, windows[..., ::-1].conj()], axis=1)
    whole = (windows != 0).all(axis=-1) & np.isfinite(windows).all(axis=-1)
    windows, freedom = np.where(whole[..., None], windows, 0), whole.sum(axis=1) - _FRINGES
    products = windows.conj().swapaxes(1, 2) @ windows
    ridge = 1e-13 * np.trace(products, axis1=1, axis2=2).real + np.finfo(float).tiny ** 0.5
    normal = products[:, 1:, 1:] + ridge[:, None, None] * np.eye(_FRINGES)
    taps = np.linalg.solve(normal, products[:, 1:, :1])
    left = np.square(np.abs(windows[..., :1] - windows[..., 1:] @ taps)).sum(axis=(1, 2))
    gains = 1 + np.square(np.abs(taps)).sum(axis=(1, 2))
    return np.where(freedom >= _FRINGES, left / (2 * gains * freedom.clip(1)), np.inf), gains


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
    """Choose evenly spaced rows, or if channels are few, runs of one baseline's successive dumps.

    Returns them, and the number of each one's run.
    """
    sampling = chunk.sampling
    stride = math.ceil(chunk.visibilities.size / SAMPLES_PER_NEIGHBOURHOOD)
    if sampling.antennas is None or sampling.times is None or sampling.shape[1] >= _MIN_BLOCKS:
        rows = np.arange(0, sampling.shape[0], stride)
        return rows, rows
    order = np.lexsort((sampling.times, *sampling.antennas.T))
    places = np.flatnonzero(np.arange(len(order)) // _RUN_DUMPS % stride == 0)
    begins = np.diff(sampling.antennas[order[places]], axis=0).any(axis=1) | (np.diff(places) > 1)
    return order[places], np.r_[0, begins.cumsum()]


def _safe_divide(top: NDArray, bottom: Floats) -> NDArray:
    """Divide, giving 0 where there is nothing to divide by."""
    return np.divide(top, bottom, out=np.zeros_like(top), where=bottom > 0)
