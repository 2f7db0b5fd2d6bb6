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
    """max(|out - ref|_2 / |ref|_2, max|out - ref| / max|ref|), with nothing fitted.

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
    """The dirty image in Jy/beam, by ducc0's wgridder."""
    return invert_blocks([(uvw, frequencies, visibilities, weights)], size, pixel, threads)


def predict(uvw: Array, frequencies: Array, model: Array, pixel: float, threads: int = 1) -> Array:
    """The visibilities of a model in Jy/pixel, by ducc0's wgridder."""
    return next(predict_blocks([(uvw, frequencies)], model, pixel, threads))


def invert_blocks(
    blocks: Iterable[Block], size: int, pixel: float, threads: int = 1, batch: int = 2**28
) -> Array:
    """`invert` of any number of blocks, holding `batch` samples at 10 to 45 bytes each.

    Every call of ducc0 pays for all of its FFTs, so a large image wants a large batch.
    """
    from ducc0.wgridder import vis2dirty

    image, weight_sum = np.zeros((size, size)), 0.0
    for group in _batches_by_band(blocks, batch):
        uvw, frequencies = np.concatenate([block[0] for block in group]), group[0][1]
        with ThreadPoolExecutor(threads) as pool:
            parts, sums = zip(*pool.map(lambda block: _weigh(block, pixel), group), strict=True)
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
    """`predict` for each (uvw, frequencies), holding `batch` samples at about 100 bytes each.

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
    """The blocks with WSClean's imaging weights, from one whole grid in float64.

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


def of_a_point(blocks: Iterable[Block]) -> Iterator[Block]:
    """The blocks whose image is the PSF: those of 1 Jy at the phase centre."""
    return ((uvw, band, np.ones_like(values), weights) for uvw, band, values, weights in blocks)


def minus_model(
    blocks: Sequence[Block], model: Array, pixel: float, threads: int = 1
) -> Iterator[Block]:
    """The blocks whose image is the residual."""
    predictions = predict_blocks((block[:2] for block in blocks), model, pixel, threads)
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
    """The dirty image at pixels (y, x), by the definition, in float64."""
    values, weight_sum = _weigh((uvw, frequencies, visibilities, weights), pixel)
    positions, values = _in_wavelengths(uvw, np.sort(frequencies)), values.ravel()
    directions = _directions(size, pixel, y, x)
    total = np.zeros(directions.shape[1])
    for part in _slices(len(positions), directions.shape[1]):
        total += (values[part] @ np.exp(-2j * np.pi * (positions[part] @ directions))).real
    return total.reshape(np.broadcast(y, x).shape) / weight_sum


def even_channel_sums(
    blocks: Iterable[Block], size: int, pixel: float, y: ArrayLike, x: ArrayLike
) -> tuple[Array, float]:
    """`direct_invert`'s numerators and sum W, many times sooner, if channels are evenly spaced.

    With z a row's phasor from one channel to the next, the sum over channels is a polynomial in
    z. Channel number 16 a + b has z^b (z^16)^a, so most of the work is a product of matrices.
    """
    directions = _directions(size, pixel, y, x) * (-2 * np.pi / SPEED_OF_LIGHT)
    total, weight_sum = np.zeros(directions.shape[1]), 0.0
    for block in blocks:
        values, weight = _weigh(block, pixel)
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
    """The visibilities of `fluxes` at pixels (y, x), by the definition, in float64."""
    positions = _in_wavelengths(uvw, frequencies)
    directions = _directions(size, pixel, y, x)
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
) -> Array:
    """The dirty image at pixels (y, x) of noiseless point `sources` (y, x, fluxes).

    The cost does not depend on the number of channels C, which must be evenly spaced, equally
    weighted and on the grid. For a row whose phase, source minus pixel, is t f at frequency f,

        sum cos(t f) = (sin(t top) - sin(t bottom)) / (2 sin(t step/2))

    where top and bottom are the band's edges. To share the work among processes, split the rows
    and average the results, weighted by the number of rows.
    """
    count, step = len(frequencies), _even_step(frequencies)
    if not _on_grid(uvw, frequencies.max(keepdims=True), pixel).all():
        raise ValueError("The closed form needs every sample to be on the grid.")
    to_radians = 2 * np.pi / SPEED_OF_LIGHT
    at_sources = _directions(size, pixel, *sources[:2]) * to_radians
    at_pixels = _directions(size, pixel, y, x) * to_radians
    total = np.zeros((at_sources.shape[1], at_pixels.shape[1]))
    for part in _slices(len(uvw), total.size):
        slopes = uvw[part] @ at_sources, uvw[part] @ at_pixels
        total += _band_sums(*slopes, frequencies[0], step, count).sum(axis=0)
    return (np.ravel(sources[2]) @ total).reshape(np.broadcast(y, x).shape) / (len(uvw) * count)


def _even_step(frequencies: Array) -> float:
    count = len(frequencies)
    step = (frequencies[-1] - frequencies[0]) / (count - 1) if count > 1 else frequencies[0]
    if not np.allclose(frequencies, frequencies[0] + step * np.arange(count), rtol=1e-14, atol=0):
        raise ValueError("This sum needs evenly spaced channels.")
    return step


def _band_sums(sources: Array, pixels: Array, first: float, step: float, count: int) -> Array:
    """sum cos((source - pixel) f) as [row, source, pixel], from phases per hertz."""
    # sin(a - b) = sin a cos b - cos a sin b leaves no sine to take for each triple.
    bottom = first - step / 2
    marks = np.array([bottom + count * step, bottom, step / 2])
    a, b = sources[:, :, None] * marks, pixels[:, None, :] * marks[:, None]
    left = np.stack([np.sin(a), -np.cos(a)], axis=3) * np.array([[1.0], [-1.0], [2.0]])
    right = np.stack([np.cos(b), np.sin(b)], axis=2)
    left, right = left.reshape(len(a), -1, 6), right.reshape(len(b), 6, -1)
    sums, divisors = left[:, :, :4] @ right[:, :4], left[:, :, 4:] @ right[:, 4:]

    # Near 0/0 that expansion cancels badly, so use the Dirichlet kernel about the nearest zero.
    near = np.unravel_index(np.flatnonzero(np.abs(divisors) < 0.1 / count), sums.shape)
    slopes = sources[near[0], near[1]] - pixels[near[0], near[2]]
    turns = slopes * step / (2 * np.pi)
    turns -= turns.round()
    middle = slopes * first + np.pi * (count - 1) * turns
    sums[near], divisors[near] = count * np.cos(middle) * np.sinc(count * turns), np.sinc(turns)
    return sums / divisors


def _directions(size: int, pixel: float, y: ArrayLike, x: ArrayLike) -> Array:
    """(l, m, n - 1) as [3, pixel]."""
    y, x = (axis.ravel() for axis in np.broadcast_arrays(y, x))
    l, m = (size / 2 - x) * pixel, (y - size / 2) * pixel
    radius_squared = l**2 + m**2
    return np.stack([l, m, -radius_squared / (1 + np.sqrt(1 - radius_squared))])


def _in_wavelengths(uvw: Array, frequencies: Array) -> Array:
    """Every sample's (u, v, w) as [row x channel, 3]."""
    per_metre = np.asarray(frequencies, np.float64) / SPEED_OF_LIGHT
    return np.stack([np.outer(axis, per_metre).ravel() for axis in uvw.T], axis=1)


def _on_grid(uvw: Array, frequencies: Array, pixel: float) -> Array:
    per_metre = np.asarray(frequencies, np.float64) / SPEED_OF_LIGHT
    return np.outer(np.abs(uvw[:, :2]).max(axis=1), per_metre) * pixel < 0.5


def _weigh(block: Block, pixel: float) -> tuple[Array, float]:
    """W V, with channels in ascending frequency as ducc0 wants them, and sum W."""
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
