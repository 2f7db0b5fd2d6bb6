"""The independent reference that every answer is checked against. It shares no code with the rest.

For 0-based pixel (y, x) of an image of N pixels of d radians, and (u, v, w) in wavelengths:

    l = (N/2 - x) d      m = (y - N/2) d      n = sqrt(1 - l^2 - m^2)
    phase = 2 pi (u l + v m + w (n - 1))
    invert    I = sum W Re(V exp(-i phase)) / sum W
    predict   V = sum I exp(+i phase)

A sample with max(|u|, |v|) d >= 1/2 is off the grid: invert leaves it out, of sum W too, and
predict gives it 0. Throughout, uvw is [row, 3] in metres, frequencies are [channel] in Hz,
visibilities are [row, channel], weights broadcast against them, and images are [y, x].
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

Array = NDArray[Any]
Block = tuple[Array, Array, Array, Array]  # uvw, frequencies, visibilities, weights

SPEED_OF_LIGHT = 299_792_458.0
EPSILON = 1e-10

_CACHED = 2**16  # elements in a temporary array that should stay in the cache


def error(out: ArrayLike, ref: ArrayLike) -> float:
    """Return the relative error of `out`: the larger of the L2 error and the peak error.

    That is max(|out - ref|_2 / |ref|_2, max|out - ref| / max|ref|), with nothing fitted.

    Infinite if anything is not finite, so that no comparison can mistake NaN for a pass.
    """
    out, ref = np.asarray(out), np.asarray(ref)
    if out.shape != ref.shape:
        raise ValueError(f"Cannot compare shape {out.shape} with the reference's {ref.shape}.")
    ref = ref.astype(np.result_type(ref, np.float64), copy=False)
    misses, sizes = np.abs(out - ref), np.abs(ref)
    if not misses.any():
        return 0.0
    if not (np.isfinite(misses).all() and sizes.any()):
        return float("inf")
    return float(max(np.linalg.norm(misses) / np.linalg.norm(sizes), misses.max() / sizes.max()))


def invert(
    uvw: Array,
    frequencies: Array,
    visibilities: Array,
    weights: Array,
    size: int,
    pixel: float,
    threads: int = 1,
) -> Array:
    """Make the reference dirty image in Jy/beam, with ducc0's wgridder."""
    return invert_blocks([(uvw, frequencies, visibilities, weights)], size, pixel, threads)


def predict(uvw: Array, frequencies: Array, model: Array, pixel: float, threads: int = 1) -> Array:
    """Predict the reference visibilities of a model in Jy/pixel, with ducc0's wgridder."""
    return next(predict_blocks([(uvw, frequencies)], model, pixel, threads))


def invert_blocks(
    blocks: Iterable[Block], size: int, pixel: float, threads: int = 1, batch: int = 2**28
) -> Array:
    """Make the reference dirty image of any number of blocks of visibilities.

    It holds `batch` samples at a time, at 10 to 45 bytes each.

    Every call of ducc0 pays for all of its FFTs, so a large image wants a large batch.
    """
    from ducc0.wgridder import vis2dirty

    image, weight_sum = np.zeros((size, size)), 0.0
    for group in _batches_by_band(blocks, batch):
        uvw, frequencies = np.concatenate([block[0] for block in group]), group[0][1]
        with ThreadPoolExecutor(threads) as pool:
            parts, sums = zip(
                *pool.map(lambda block: _weighted_visibilities(block, pixel), group), strict=True
            )
        group.clear()
        values, weight_sum = np.concatenate(parts), weight_sum + sum(sums)
        del parts
        if values.any():
            settings = _ducc_settings(uvw, np.sort(frequencies), pixel, threads)
            image += vis2dirty(vis=values, npix_x=size, npix_y=size, **settings).T
    return image / weight_sum


def predict_blocks(
    blocks: Iterable[tuple[Array, Array]],
    model: Array,
    pixel: float,
    threads: int = 1,
    batch: int = 2**26,
) -> Iterator[Array]:
    """Yield the reference visibilities of a model for each block of (uvw, frequencies).

    It holds `batch` samples at a time, at about 100 bytes each.

    Each sample becomes a row of its own, so that blocks of any frequencies share a call of ducc0.
    """
    from ducc0.wgridder import dirty2vis

    transposed = np.ascontiguousarray(model.T, np.float64)
    for group in _batches(blocks, batch):
        positions = np.concatenate([_in_wavelengths(*block) for block in group])
        inside = np.concatenate([_on_grid(*block, pixel).ravel() for block in group])
        values = np.zeros(len(positions), np.complex128)
        if inside.any():
            settings = _ducc_settings(positions[inside], np.array([SPEED_OF_LIGHT]), pixel, threads)
            values[inside] = dirty2vis(dirty=transposed, **settings)[:, 0]
        for uvw, frequencies in group:
            own, values = np.split(values, [len(uvw) * len(frequencies)])
            yield own.reshape(len(uvw), len(frequencies))


def weighted(
    blocks: Sequence[Block],
    size: int,
    pixel: float,
    scheme: str = "natural",
    robust: float = 0.0,
    taper: float | None = None,
    min_uv: float | None = None,
    max_uv: float | None = None,
    min_uvw_metres: float | None = None,
    max_uvw_metres: float | None = None,
) -> Iterator[Block]:
    """Yield the blocks of visibilities with WSClean's imaging weights, computed in float64.

    The grid has 1.2 times the image's cells, rounded up to a multiple of 4, and covers v >= 0.
    `taper` is the full width at half maximum of its beam, in radians.
    """
    across = -(-size * 6 // 20) * 4
    cell = 1 / (across * pixel)

    def placed(block: Block) -> tuple[tuple[Array, Array], Array]:
        uvw, frequencies, visibilities, weights = block
        u, v, _ = _in_wavelengths(uvw, frequencies).T.reshape(3, *visibilities.shape)
        y, x = np.floor(np.abs(v) / cell), np.floor(np.where(v < 0, -u, u) / cell + across // 2)
        metres = np.sqrt((uvw**2).sum(axis=1))[:, None]
        used = (y < across // 2) & (x >= 0) & (x < across)
        used &= (metres >= (min_uvw_metres or 0)) & (metres <= (max_uvw_metres or np.inf))
        return ((y * used).astype(int), (x * used).astype(int)), np.where(used, weights, 0.0)

    density = np.zeros((across // 2, across))
    for block in blocks:
        np.add.at(density, *placed(block))
    factors = np.ones_like(density)
    if scheme == "uniform":
        factors = np.divide(1, density, out=np.zeros_like(density), where=density > 0)
    elif scheme == "briggs":
        factors /= 1 + density * 25 / 100**robust * density.sum() / (density**2).sum()
    radii = cell * np.hypot(*np.ogrid[: across // 2, -across // 2 : across // 2])
    factors[(radii < (min_uv or 0)) | (radii > (max_uv or np.inf))] = 0
    if taper:
        sigma = taper / np.sqrt(8 * np.log(2))  # on the sky
        factors *= np.exp(-2 * (np.pi * sigma * radii) ** 2)
    for block in blocks:
        cells, weights = placed(block)
        yield *block[:3], weights * factors[cells]


def point_source_blocks(blocks: Iterable[Block]) -> Iterator[Block]:
    """Replace the blocks' visibilities by those of 1 Jy at the phase centre, to image the PSF."""
    return ((uvw, band, np.ones_like(values), weights) for uvw, band, values, weights in blocks)


def predict_spectral_blocks(
    samplings: Sequence[tuple[Array, Array]],
    terms: Array,
    hertz: float,
    pixel: float,
    threads: int = 1,
) -> list[Array]:
    """Predict the model sum over k of terms[k] (f / hertz - 1)^k, at each channel's frequency f."""
    totals: list[Any] = [0.0] * len(samplings)
    for power, term in enumerate(terms):
        for index, values in enumerate(predict_blocks(samplings, term, pixel, threads)):
            totals[index] += values * (samplings[index][1] / hertz - 1) ** power
    return totals


def minus_model(
    blocks: Sequence[Block], model: Array, pixel: float, threads: int = 1, hertz: float = 0
) -> Iterator[Block]:
    """Subtract a model's visibilities from each block, to image the residual.

    With a reference frequency, `hertz`, the model is the terms of `predict_spectral_blocks`.
    """
    samplings = [block[:2] for block in blocks]
    predictions: Iterable[Array] = (
        predict_spectral_blocks(samplings, model, hertz, pixel, threads)
        if hertz
        else predict_blocks(samplings, model, pixel, threads)
    )
    for (uvw, band, values, weights), predicted in zip(blocks, predictions, strict=True):
        yield uvw, band, values - predicted, weights


def direct_invert(
    uvw: Array,
    frequencies: Array,
    visibilities: Array,
    weights: Array,
    size: int,
    pixel: float,
    y: ArrayLike,
    x: ArrayLike,
) -> Array:
    """Compute the dirty image at pixels (y, x) by direct Fourier summation, in float64."""
    values, weight_sum = _weighted_visibilities((uvw, frequencies, visibilities, weights), pixel)
    positions, values = _in_wavelengths(uvw, np.sort(frequencies)), values.ravel()
    directions = _direction_cosines(size, pixel, y, x)
    total = np.zeros(directions.shape[1])
    for part in _slices(len(positions), directions.shape[1]):
        total += (values[part] @ np.exp(-2j * np.pi * (positions[part] @ directions))).real
    return total.reshape(np.broadcast(y, x).shape) / weight_sum


def even_channel_sums(
    blocks: Iterable[Block], size: int, pixel: float, y: ArrayLike, x: ArrayLike
) -> tuple[Array, float]:
    """Compute the direct Fourier sums at pixels (y, x), and sum W, for evenly spaced channels.

    This is many times as fast as `direct_invert`.

    With z a row's phasor from one channel to the next, the sum over channels is a polynomial in
    z. Channel number 16 a + b has z^b (z^16)^a, so most of the work is a product of matrices.
    """
    directions = _direction_cosines(size, pixel, y, x) * (-2 * np.pi / SPEED_OF_LIGHT)
    total, weight_sum = np.zeros(directions.shape[1]), 0.0
    for block in blocks:
        values, weight = _weighted_visibilities(block, pixel)
        weight_sum += weight
        uvw, frequencies = block[0], np.sort(block[1])
        values = np.pad(values, [(0, 0), (0, -len(frequencies) % 16)]).reshape(len(uvw), -1, 16)
        step = _even_step(frequencies)
        for part in _slices(len(uvw), 64 * directions.shape[1]):
            slopes = uvw[part] @ directions
            z = np.exp(1j * step * slopes)
            powers = np.ones((16, *z.shape), np.complex128)
            for b in range(1, 16):
                np.multiply(powers[b - 1], z, out=powers[b])
            z *= powers[-1]
            sums = np.zeros_like(z)
            for term in (values[part] @ powers.swapaxes(0, 1)).swapaxes(0, 1)[::-1]:
                sums *= z
                sums += term
            total += (sums * np.exp(1j * frequencies[0] * slopes)).real.sum(axis=0)
    return total.reshape(np.broadcast(y, x).shape), weight_sum


def direct_predict(
    uvw: Array,
    frequencies: Array,
    size: int,
    pixel: float,
    y: ArrayLike,
    x: ArrayLike,
    fluxes: ArrayLike,
) -> Array:
    """Compute the visibilities of `fluxes` at pixels (y, x) by direct summation, in float64."""
    positions = _in_wavelengths(uvw, frequencies)
    directions = _direction_cosines(size, pixel, y, x)
    values = np.empty(len(positions), np.complex128)
    for part in _slices(len(positions), directions.shape[1]):
        values[part] = np.exp(2j * np.pi * (positions[part] @ directions)) @ np.ravel(fluxes)
    return values.reshape(len(uvw), len(frequencies)) * _on_grid(uvw, frequencies, pixel)


def closed_form_invert(
    uvw: Array,
    frequencies: Array,
    sources: tuple[ArrayLike, ArrayLike, ArrayLike],
    size: int,
    pixel: float,
    y: ArrayLike,
    x: ArrayLike,
    weights: Array | None = None,
    kept_channels: Array | None = None,
) -> Array:
    """Compute in closed form the dirty image at pixels (y, x) of point `sources` (y, x, fluxes).

    The cost does not depend on the number of channels, which must be evenly spaced and on the grid.
    `weights` is [row, M], and repeats every M channels. `kept_channels` is [channel], and is False
    in a few bands that have no weight in any row. For a row whose phase, source minus pixel, is t f
    at frequency f, a run of whole periods from frequency a up to, but not including, b sums to

        sum W exp(i t f) = (sum over m of W[m] exp(i t m step)) (exp(i t b) - exp(i t a))
                           / (exp(i t M step) - 1)

    To share the work among processes, split the rows and average the results, weighted by the sums
    of their weights.
    """
    weights = np.ones((len(uvw), 1)) if weights is None else weights.astype(float)
    kept = np.ones(len(frequencies), bool) if kept_channels is None else kept_channels
    step, period = _even_step(frequencies), weights.shape[1]
    if not _on_grid(uvw, frequencies.max(keepdims=True), pixel).all():
        raise ValueError("The closed form needs every sample to be on the grid.")
    whole = kept[: len(kept) // period * period].reshape(-1, period).all(axis=1)
    runs = period * np.flatnonzero(np.diff(whole, prepend=False, append=False)).reshape(-1, 2)
    singles = np.setdiff1d(np.flatnonzero(kept), np.flatnonzero(whole.repeat(period)))
    to_radians = 2 * np.pi / SPEED_OF_LIGHT
    at_sources = _direction_cosines(size, pixel, *sources[:2]) * to_radians
    at_pixels = _direction_cosines(size, pixel, y, x) * to_radians
    total = np.zeros((at_sources.shape[1], at_pixels.shape[1]))
    for part in _slices(len(uvw), total.size):
        slopes, own = (uvw[part] @ at_sources, uvw[part] @ at_pixels), weights[part]
        sums = _run_sums(*slopes, frequencies[0], step, period, runs)
        if period > 1:
            sums *= _phasor_sums(*slopes, step * np.arange(period), own)
        else:
            sums *= own[:, :, None]
        if len(singles):
            sums += _phasor_sums(*slopes, frequencies[singles], own[:, singles % period])
        total += sums.real.sum(axis=0)
    weight = weights.sum(axis=0) @ np.bincount(np.flatnonzero(kept) % period, minlength=period)
    return (np.ravel(sources[2]) @ total).reshape(np.broadcast(y, x).shape) / weight


def _even_step(frequencies: Array) -> float:
    count = len(frequencies)
    step = (frequencies[-1] - frequencies[0]) / (count - 1) if count > 1 else frequencies[0]
    if not np.allclose(frequencies, frequencies[0] + step * np.arange(count), rtol=1e-14, atol=0):
        raise ValueError("This sum needs evenly spaced channels.")
    return step


def _phasor_sums(sources: Array, pixels: Array, frequencies: Array, factors: Array) -> Array:
    """Sum factor * exp(i (source - pixel) f) over frequencies f, as [row, source, pixel].

    `sources` and `pixels` are phases per hertz.

    The exponential of a difference is a product, which leaves no sine to take for each triple.
    """
    left = _unit_phasors(sources[:, :, None] * frequencies) * factors[..., None, :]
    return left @ _unit_phasors(pixels[:, None, :] * -frequencies[:, None])


def _unit_phasors(radians: Array) -> Array:
    """Compute exp(i radians) by the half-angle tangent, which NumPy vectorises, unlike the sine."""
    turns = radians / (2 * np.pi)
    tangent = np.tan(np.pi * (turns - np.rint(turns)))
    out, scale = np.empty(radians.shape, complex), 2 / (1 + tangent**2)
    out.real, out.imag = scale - 1, scale * tangent
    return out


def _run_sums(
    sources: Array, pixels: Array, first: float, step: float, period: int, runs: Array
) -> Array:
    """Sum exp(i (source - pixel) f) over every `period`-th channel of ranges [run,
    (start, stop)].
    """
    stride = period * step
    edges = first - stride / 2 + step * runs.ravel()
    sums = _phasor_sums(sources, pixels, edges, np.tile([1j, -1j], len(runs)))
    divisors = 2 * _phasor_sums(sources, pixels, np.array([stride / 2]), np.ones(1)).imag

    # Near 0/0 that quotient is inexact, so use the Dirichlet kernel about the nearest zero.
    counts = (runs[:, 1] - runs[:, 0]) / period
    small = np.abs(divisors) < 0.1 / counts.max(initial=1)
    near = np.unravel_index(np.flatnonzero(small), sums.shape)
    slopes = (sources[near[0], near[1]] - pixels[near[0], near[2]])[:, None]
    turns = slopes * stride / (2 * np.pi)
    turns -= turns.round()
    middles = slopes * (first + step * runs[:, 0]) + np.pi * (counts - 1) * turns
    sums[near] = (counts * np.exp(1j * middles) * np.sinc(counts * turns)).sum(axis=1)
    divisors[near] = np.sinc(turns[:, 0])
    return sums / divisors


def _direction_cosines(size: int, pixel: float, y: ArrayLike, x: ArrayLike) -> Array:
    """Return the direction cosines (l, m, n - 1) of the pixels (y, x), as [3, pixel]."""
    y, x = (axis.ravel() for axis in np.broadcast_arrays(y, x))
    l, m = (size / 2 - x) * pixel, (y - size / 2) * pixel
    radius_squared = l**2 + m**2
    return np.stack([l, m, -radius_squared / (1 + np.sqrt(1 - radius_squared))])


def _in_wavelengths(uvw: Array, frequencies: Array) -> Array:
    """Return every sample's (u, v, w) in wavelengths, as [row x channel, 3]."""
    per_metre = np.asarray(frequencies, np.float64) / SPEED_OF_LIGHT
    return np.stack([np.outer(axis, per_metre).ravel() for axis in uvw.T], axis=1)


def _on_grid(uvw: Array, frequencies: Array, pixel: float) -> Array:
    per_metre = np.asarray(frequencies, np.float64) / SPEED_OF_LIGHT
    return np.outer(np.abs(uvw[:, :2]).max(axis=1), per_metre) * pixel < 0.5


def _weighted_visibilities(block: Block, pixel: float) -> tuple[Array, float]:
    """Return a block's weighted visibilities, in ascending frequency for ducc0, and their total
    weight.
    """
    uvw, frequencies, visibilities, weights = block
    weights = np.asarray(weights, np.float64) * _on_grid(uvw, frequencies, pixel)
    values = np.where(weights != 0, visibilities, 0).astype(np.complex128) * weights
    return values.take(np.argsort(frequencies), axis=1), weights.sum()


def _ducc_settings(uvw: Array, frequencies: Array, pixel: float, threads: int) -> dict[str, Any]:
    return {
        "uvw": np.asarray(uvw, np.float64),
        "freq": np.asarray(frequencies, np.float64),
        "pixsize_x": pixel,
        "pixsize_y": pixel,
        "epsilon": EPSILON,
        "do_wgridding": True,
        "flip_v": True,
        "divide_by_n": False,
        "nthreads": threads,
    }


def _batches_by_band(blocks: Iterable[Block], samples: int) -> Iterator[list[Block]]:
    """Gather blocks by their frequencies, giving up the fullest band once `samples` are held."""
    groups: dict[bytes, list[Block]] = defaultdict(list)
    held: Counter[bytes] = Counter()
    for block in blocks:
        band = block[1].tobytes()
        groups[band].append(block)
        held[band] += block[2].size
        if held.total() >= samples:
            ((fullest, _),) = held.most_common(1)
            del held[fullest]
            yield groups.pop(fullest)
    yield from groups.values()


def _batches(
    blocks: Iterable[tuple[Array, Array]], samples: int
) -> Iterator[list[tuple[Array, Array]]]:
    group: list[tuple[Array, Array]] = []
    held = 0
    for block in blocks:
        group.append(block)
        held += len(block[0]) * len(block[1])
        if held >= samples:
            yield group
            group, held = [], 0
    if group:
        yield group


def _slices(length: int, width: int) -> Iterator[slice]:
    step = max(1, _CACHED // max(1, width))
    return (slice(start, start + step) for start in range(0, length, step))
