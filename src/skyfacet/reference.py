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

from collections.abc import Iterable, Iterator, Sequence
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

Array = NDArray[Any]
Block = TypeVar("Block", bound=Sequence[Array])

SPEED_OF_LIGHT = 299_792_458.0
EPSILON = 1e-10
BATCH = 2**26
"""Samples in one call of ducc0. Each takes about 100 bytes at the peak."""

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
    blocks: Iterable[tuple[Array, Array, Array, Array]],
    size: int,
    pixel: float,
    threads: int = 1,
    batch: int = BATCH,
) -> Array:
    """`invert` of any number of (uvw, frequencies, visibilities, weights), in bounded memory."""
    from ducc0.wgridder import vis2dirty

    image, weight_sum = np.zeros((size, size)), 0.0
    for group in _batches(blocks, batch):
        positions, values, weight = _weighted_samples(group, pixel)
        weight_sum += weight
        if values.any():
            settings = _ducc_settings(positions, pixel, threads)
            image += vis2dirty(vis=values[:, None], npix_x=size, npix_y=size, **settings).T
    return image / weight_sum


def predict_blocks(
    blocks: Iterable[tuple[Array, Array]],
    model: Array,
    pixel: float,
    threads: int = 1,
    batch: int = BATCH,
) -> Iterator[Array]:
    """`predict` for each of any number of (uvw, frequencies), in bounded memory."""
    from ducc0.wgridder import dirty2vis

    transposed = np.ascontiguousarray(model.T, np.float64)
    for group in _batches(blocks, batch):
        positions = np.concatenate([_in_wavelengths(*block) for block in group])
        inside = _on_grid(positions, pixel)
        values = np.zeros(len(positions), np.complex128)
        if inside.any():
            settings = _ducc_settings(positions[inside], pixel, threads)
            values[inside] = dirty2vis(dirty=transposed, **settings)[:, 0]
        for uvw, frequencies in group:
            own, values = np.split(values, [len(uvw) * len(frequencies)])
            yield own.reshape(len(uvw), len(frequencies))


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
    block = (uvw, frequencies, visibilities, weights)
    positions, values, weight_sum = _weighted_samples([block], pixel)
    directions = _directions(size, pixel, y, x)
    total = np.zeros(directions.shape[1])
    for part in _slices(len(positions), directions.shape[1]):
        total += (values[part] @ np.exp(-2j * np.pi * (positions[part] @ directions))).real
    return total.reshape(np.broadcast(y, x).shape) / weight_sum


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
    return (values * _on_grid(positions, pixel)).reshape(len(uvw), len(frequencies))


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
    count = len(frequencies)
    step = (frequencies[-1] - frequencies[0]) / (count - 1) if count > 1 else frequencies[0]
    if not np.allclose(frequencies, frequencies[0] + step * np.arange(count), rtol=1e-14, atol=0):
        raise ValueError("The closed form needs evenly spaced channels.")
    if not _on_grid(uvw * (frequencies.max() / SPEED_OF_LIGHT), pixel).all():
        raise ValueError("The closed form needs every sample to be on the grid.")
    to_radians = 2 * np.pi / SPEED_OF_LIGHT
    at_sources = _directions(size, pixel, *sources[:2]) * to_radians
    at_pixels = _directions(size, pixel, y, x) * to_radians
    total = np.zeros((at_sources.shape[1], at_pixels.shape[1]))
    for part in _slices(len(uvw), total.size):
        slopes = uvw[part] @ at_sources, uvw[part] @ at_pixels
        total += _band_sums(*slopes, frequencies[0], step, count).sum(axis=0)
    return (np.ravel(sources[2]) @ total).reshape(np.broadcast(y, x).shape) / (len(uvw) * count)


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


def _on_grid(positions: Array, pixel: float) -> Array:
    return np.maximum(np.abs(positions[:, 0]), np.abs(positions[:, 1])) * pixel < 0.5


def _weighted_samples(
    blocks: Iterable[tuple[Array, Array, Array, Array]], pixel: float
) -> tuple[Array, Array, float]:
    """The positions and W V of the samples that count, and their sum W."""
    kept_positions, kept_values, weight_sum = [], [], 0.0
    for uvw, frequencies, visibilities, weights in blocks:
        positions = _in_wavelengths(uvw, frequencies)
        weights = np.broadcast_to(weights, visibilities.shape).astype(np.float64).ravel()
        kept = np.flatnonzero(_on_grid(positions, pixel) & (weights != 0))
        kept_positions.append(positions.take(kept, axis=0))
        kept_values.append(visibilities.take(kept).astype(np.complex128) * weights[kept])
        weight_sum += weights[kept].sum()
    return np.concatenate(kept_positions), np.concatenate(kept_values), weight_sum


def _ducc_settings(positions: Array, pixel: float, threads: int) -> dict[str, Any]:
    """Each sample is a row of its own, so blocks with any frequencies can share one call."""
    return {
        "uvw": positions,
        "freq": np.array([SPEED_OF_LIGHT]),
        "pixsize_x": pixel,
        "pixsize_y": pixel,
        "epsilon": EPSILON,
        "do_wgridding": True,
        "flip_v": True,
        "divide_by_n": False,
        "nthreads": threads,
    }


def _batches(blocks: Iterable[Block], samples: int) -> Iterator[list[Block]]:
    """Gather blocks until they hold `samples`: each call of ducc0 pays for all of its FFTs."""
    group: list[Block] = []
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
