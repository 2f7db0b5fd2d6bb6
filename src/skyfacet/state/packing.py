"""Packing predicted visibilities into fewer bytes, for a store that cannot take them all in time.

A model lies within its image, so along a row's channels its visibilities can turn only so fast. A
sequence of n values that turns by at most W cycles a step is, to high precision, a combination of
little more than 2 n W fixed sequences, those of Slepian. Only the coefficients are stored.

Nothing rests on that argument. Each chunk is unpacked again and compared with the original, and it
is stored as it is unless the two agree. A packed chunk carries its own basis:

    rows, channels, n, k     uint32
    basis                    float32 [n, k]
    coefficients             complex64 [window, k, row], for windows of n channels

The last window ends at the last channel, and so may overlap the one before. The basis is symmetric
about its middle channel in its even terms, counted from 0, and antisymmetric in its odd ones.
"""

import math
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.transform import _native

ERROR_SHARE = 0.4
"""Of a run's accuracy, that packing may use. Every plan keeps half of it as a margin."""

MAX_SHARE = 0.7
"""Of its plain size, above which a chunk is not worth packing."""

_BANDWIDTH_STEPS = 128
_LEAKAGE = 6e-8  # of a basis, at any channel of a pure tone
_HEADER_BYTES = 16


def bandwidth(image: ImageGeometry, sampling: Sampling) -> float:
    """Return the most cycles by which any pixel's phase turns from one channel to the next."""
    half_field = image.size * image.pixel / 2
    reach = np.abs(sampling.uvw) @ (half_field, half_field, image.max_abs_n_minus_one)
    step = np.abs(np.diff(sampling.frequencies)).max(initial=0)
    return float(reach.max(initial=0) * step / SPEED_OF_LIGHT)


def pack(values: NDArray[np.complex64], cycles: float, accuracy: float) -> NDArray[np.uint8] | None:
    """Pack a chunk's visibilities, or return None if that would be inexact or save too little.

    Args:
        values: [row, channel].
        cycles: Their `bandwidth`.
        accuracy: The run's relative error, in the L2 norm and at the peak.
    """
    rows, channels = values.shape
    if not (values.size and 2 * cycles < MAX_SHARE):
        return None
    windows = math.ceil(channels / _native.MAX_WINDOW)
    basis = _basis(math.ceil(channels / windows), max(1, math.ceil(cycles * _BANDWIDTH_STEPS)))
    length, terms = basis.shape
    size = _coefficients_start(length, terms) + 8 * math.ceil(channels / length) * terms * rows
    if size > MAX_SHARE * values.nbytes:
        return None
    packed = np.empty(size, np.uint8)
    packed[: _coefficients_start(length, terms)] = 0
    packed[:_HEADER_BYTES].view("<u4")[:] = rows, channels, length, terms
    _, basis_field, coefficients = _fields(packed)
    basis_field[:] = basis
    power, peak, missed_power, missed_peak = _native.pack(values, basis, coefficients)
    allowed = (ERROR_SHARE * accuracy) ** 2
    # A sum that is infinite, or is not a number, proves nothing.
    agrees = missed_power <= allowed * power < math.inf and missed_peak <= allowed * peak
    return packed if agrees else None


def unpack(data: memoryview) -> NDArray[np.complex64]:
    """Return the [row, channel] visibilities of a packed chunk."""
    shape, basis, coefficients = _fields(np.frombuffer(data, np.uint8))
    values = np.empty(shape, np.complex64)
    _native.unpack(coefficients, basis, values)
    return values


def _fields(
    packed: NDArray[np.uint8],
) -> tuple[tuple[int, int], NDArray[np.float32], NDArray[np.complex64]]:
    """Return a packed chunk's shape, and views of its basis and its coefficients."""
    rows, channels, length, terms = packed[:_HEADER_BYTES].view("<u4").tolist()
    basis = packed[_HEADER_BYTES:][: 4 * length * terms].view("<f4").reshape(length, terms)
    coefficients = packed[_coefficients_start(length, terms) :].view("<c8")
    return (rows, channels), basis, coefficients.reshape(-1, terms, rows)


def _coefficients_start(length: int, terms: int) -> int:
    return _HEADER_BYTES + 8 * math.ceil(length * terms / 2)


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
