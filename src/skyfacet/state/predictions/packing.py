"""Packing predicted visibilities into fewer bytes, for a store that cannot take them all in time.

A model lies within its image, so along a row's channels its visibilities can turn only so fast. A
sequence of n values that turns by at most W cycles a step is, to high precision, a combination of
little more than 2 n W fixed sequences, those of Slepian. Only the coefficients are stored.

Nor does a float need all its digits. The coefficients are rounded to multiples of one step, a small
share of the chunk's root mean square, and the many small ones then take few bits. A chunk whose
rows turn too fast for a basis has its visibilities rounded in the same way.

Nothing rests on the first argument. Each chunk's coefficients are expanded again and compared with
the original, and the basis is not used unless the two agree. A packed chunk carries its own:

    rows, channels, n, k     uint32, where n and k are 0 if there is no basis
    step                     float64, a power of two
    basis                    float32 [n, k], padded to a multiple of 8 bytes
    widths                   uint8 [block], padded likewise
    bits                     for each block, 64 numbers of that many bits, lowest bit first

The numbers are the real and imaginary parts of [window, k, row] coefficients, for windows of n
channels, or else of [row, channel] visibilities. The numbers 0, 1, 2, 3, 4 stand for 0, -1, 1, -2
and 2 steps, and so on. The last block is filled with zeros.

The last window ends at the last channel, and so may overlap the one before. The basis is symmetric
about its middle channel in its even terms, counted from 0, and antisymmetric in its odd ones.
"""

import math
import struct
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.data._native import sum_of_squares
from skyfacet.data.chunks import Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.state.predictions import _native

ERROR_SHARE = 0.4
"""Of a run's accuracy, that packing may use. Every plan keeps half of it as a margin."""

MAX_SHARE = 0.85
"""Of its plain size, above which a chunk is not worth packing."""

_MAX_CYCLES = 0.42  # beyond which a basis saves nothing
_FINER_STEPS = 2, 16  # for coefficients, whose errors add up; a lone source may need the second
_BANDWIDTH_STEPS = 128
_LEAKAGE = 6e-8  # of a basis, at any channel of a pure tone
_LARGEST_POWER = 1e70  # so that nothing is rounded up to infinity
_NO_BASIS = np.empty((0, 0), np.float32)
_HEADER = struct.Struct("<4Id")


def bandwidth(image: ImageGeometry, sampling: Sampling) -> float:
    """Return the most cycles by which any pixel's phase turns from one channel to the next."""
    half_field = image.size * image.pixel / 2
    reach = np.abs(sampling.uvw) @ (half_field, half_field, image.max_abs_n_minus_one)
    step = np.abs(np.diff(sampling.frequencies)).max(initial=0)
    return float(reach.max(initial=0) * step / SPEED_OF_LIGHT)


def faintest_share(values: NDArray[np.complex64]) -> float:
    """Return the rms of the faintest channel of [row, channel] that is not 0, over that of all."""
    powers = np.square(np.abs(values), dtype=float).sum(axis=0)
    return math.sqrt(powers[powers > 0].min() / powers.mean()) if powers.any() else 1.0


def pack(values: NDArray[np.complex64], cycles: float, accuracy: float) -> NDArray[np.uint8] | None:
    """Pack a chunk's visibilities, or return None if that would be inexact or save too little.

    Args:
        values: [row, channel].
        cycles: Their `bandwidth`.
        accuracy: The run's relative error, in the L2 norm and at the peak.
    """
    values, tolerance = np.ascontiguousarray(values), ERROR_SHARE * accuracy
    power = sum_of_squares(values.view(np.float32))
    if not (values.size and power < _LARGEST_POWER):  # which also catches what is not a number
        return None
    # Rounding moves a visibility by less than a step, which is within the tolerance of any norm.
    step = 2.0 ** math.floor(math.log2(tolerance * math.sqrt(power / values.size) or 1))
    most = int(MAX_SHARE * values.nbytes)
    packed = _pack_coefficients(values, cycles, tolerance, step, most)
    return _encode(values.shape, _NO_BASIS, values, step, most) if packed is None else packed


def unpack(data: memoryview) -> NDArray[np.complex64]:
    """Return the [row, channel] visibilities of a packed chunk."""
    rows, channels, length, terms, step = _HEADER.unpack_from(data)
    values = np.empty((rows, channels), np.complex64)
    numbers = _empty_coefficients(values, length, terms) if terms else values
    basis, widths, words = _fields(np.frombuffer(data, np.uint8), (length, terms), numbers)
    _native.decode_bits(widths, words, step, numbers.view(np.float32))
    if terms:
        _native.unpack(numbers, basis, values)
    return values


def _pack_coefficients(
    values: NDArray[np.complex64], cycles: float, tolerance: float, step: float, most: int
) -> NDArray[np.uint8] | None:
    """Pack a chunk by way of a basis, or return None if that would be inexact or save nothing."""
    if not cycles < _MAX_CYCLES:
        return None
    rows, channels = values.shape
    windows = math.ceil(channels / _native.MAX_WINDOW)
    basis = _basis(math.ceil(channels / windows), max(1, math.ceil(cycles * _BANDWIDTH_STEPS)))
    length, terms = basis.shape
    if terms * (length + 2 * rows * windows) >= 2 * values.size:
        return None
    coefficients = _empty_coefficients(values, length, terms)
    for finer in _FINER_STEPS:
        power, peak, missed_power, missed_peak = _native.pack(
            values, basis, step / finer, coefficients
        )
        if missed_power <= tolerance**2 * power and missed_peak <= tolerance**2 * peak:
            return _encode(values.shape, basis, coefficients, step / finer, most)
    return None


def _empty_coefficients(
    values: NDArray[np.complex64], length: int, terms: int
) -> NDArray[np.complex64]:
    return np.empty((math.ceil(values.shape[1] / length), terms, len(values)), np.complex64)


def _encode(
    shape: tuple[int, ...],
    basis: NDArray[np.float32],
    numbers: NDArray[np.complex64],
    step: float,
    most: int,
) -> NDArray[np.uint8] | None:
    """Lay out a packed chunk, or return None if it would take more than `most` bytes."""
    start = _starts(basis.shape, numbers)[-1]
    if most < start:
        return None
    packed = np.empty(most // 8 * 8, np.uint8)
    packed[:start] = 0
    _HEADER.pack_into(packed.data, 0, *shape, *basis.shape, step)
    basis_field, widths, words = _fields(packed, basis.shape, numbers)
    basis_field[:] = basis
    count = _native.encode_bits(numbers.view(np.float32), step, widths, words)
    return packed[: start + 8 * count] if count >= 0 else None


def _fields(
    packed: NDArray[np.uint8], basis_shape: tuple[int, ...], numbers: NDArray[np.complex64]
) -> tuple[NDArray[np.float32], NDArray[np.uint8], NDArray[np.uint64]]:
    """Return views of a packed chunk's basis, its widths and its bits."""
    widths, bits = _starts(basis_shape, numbers)
    basis = packed[_HEADER.size :].view("<f4")[: math.prod(basis_shape)].reshape(basis_shape)
    return basis, packed[widths:][: _block_count(numbers)], packed[bits:].view("<u8")


def _starts(basis_shape: tuple[int, ...], numbers: NDArray[np.complex64]) -> tuple[int, int]:
    """Return where a packed chunk's widths start, and where its bits do."""
    widths = _HEADER.size + 8 * math.ceil(math.prod(basis_shape) / 2)
    return widths, widths + 8 * math.ceil(_block_count(numbers) / 8)


def _block_count(numbers: NDArray[np.complex64]) -> int:
    return math.ceil(2 * numbers.size / _native.BITS_BLOCK)


@lru_cache(maxsize=128)
def _basis(length: int, steps: int) -> NDArray[np.float32]:
    """Return [length, k]: the fewest Slepian sequences that hold every tone of this bandwidth."""
    cycles, places = steps / _BANDWIDTH_STEPS, np.arange(length)
    # They are the eigenvectors of this tridiagonal matrix, of which only the lower half is read.
    matrix = np.diag(((length - 1) / 2 - places) ** 2 * math.cos(2 * math.pi * cycles))
    matrix += np.diag(places[1:] * (length - places[1:]) / 2, -1)
    sequences = np.linalg.eigh(matrix).eigenvectors[:, ::-1]
    missed = np.exp(2j * math.pi * np.outer(places, np.linspace(0.9 * cycles, cycles, 4)))
    terms = 0
    while terms < length and np.abs(missed).max() > _LEAKAGE:
        missed -= np.outer(sequences[:, terms], sequences[:, terms] @ missed)
        terms += 1
    return sequences[:, :terms].astype(np.float32)
