"""The weights and visibilities of a chunk that was rounded to a few bits, as `ingest --bits` does.

A weight is the largest of its row times a share, which is a float with a mantissa of 4 bits. Each
visibility is multiplied by the root of that share, so that all of a row have the same noise. Its
real and imaginary parts are then rounded to multiples of the row's step, which is the largest of
them over 2^(bits - 1) - 1. The values that are read back are the observation's data from then on.

    weights
        largest     float32 [row]
        codes       uint8 [row, weight column]  The share has the bits (2032 - code) << 19. 255
                                                is for 0, and for any share below about 1 / 60,000.
    visibilities
        steps       float32 [row]
        numbers     [row, channel, (real, imaginary)], each of `bits` bits, lowest bit first, and
                    then 8 bytes of zeros. Each is its count of steps plus 2^(bits - 1) - 1.

A flagged visibility is read back as 0. See journal/rounded-chunks.md.
"""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk
from skyfacet.state.chunks import _native
from skyfacet.store import Bytes


def section_sizes(shape: tuple[int, int], weight_columns: int, bits: int) -> tuple[int, int]:
    """Return the bytes of the weights and of the visibilities of [row, channel] samples."""
    rows, channels = shape
    return rows * (4 + weight_columns), 4 * rows + (rows * channels * 2 * bits + 7) // 8 + 8


def round_samples(chunk: Chunk, bits: int) -> tuple[Bytes, Bytes]:
    """Return the sections of a chunk's weights and visibilities, without padding.

    Raises:
        BadInputError: if a sample is not fit to be stored, which rounding would hide.
    """
    chunk.check()
    shape, columns = chunk.sampling.shape, chunk.weights.shape[1]
    weights, values = (np.zeros(n, np.uint8).data for n in section_sizes(shape, columns, bits))
    (largest, codes), (steps, numbers) = _fields(weights, shape[0]), _fields(values, shape[0])
    codes, single = codes.reshape(-1, columns), np.ascontiguousarray(chunk.weights, np.float32)
    single.max(axis=1, out=largest)
    _native.round_weights(single, largest, codes)
    visibilities = np.ascontiguousarray(chunk.visibilities, np.complex64)
    _native.round_values(visibilities, codes, bits, steps, numbers)
    return weights, values


def widen_weights(section: Bytes, shape: tuple[int, int]) -> NDArray[np.float32]:
    """Return the [row, weight column] weights of a section."""
    (largest, codes), weights = _fields(section, shape[0]), np.empty(shape, np.float32)
    _native.widen_weights(largest, codes[: weights.size], weights)
    return weights


def widen_visibilities(
    weights: Bytes, values: Bytes, shape: tuple[int, int], weight_columns: int, bits: int
) -> NDArray[np.complex64]:
    """Return the [row, channel] visibilities of the two sections."""
    rows, visibilities = shape[0], np.empty(shape, np.complex64)
    codes = _fields(weights, rows)[1][: rows * weight_columns].reshape(rows, weight_columns)
    _native.widen_values(*_fields(values, rows), codes, bits, visibilities)
    return visibilities


def _fields(section: Bytes, rows: int) -> tuple[NDArray[np.float32], NDArray[np.uint8]]:
    """View a section as a float for each row, and the bytes that follow."""
    floats = np.require(np.frombuffer(section, "<f4", rows), requirements="A")
    return floats, np.frombuffer(section, np.uint8, offset=4 * rows)
