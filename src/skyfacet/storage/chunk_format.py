"""A chunk as bytes, the same in the store and over HTTP. Everything is little-endian.

    magic           8 bytes     "SKYCHNK1"
    rows            uint32
    channels        uint32
    weight columns  uint64      1 or `channels`
    first channel   int64
    uvw             float64 [row, 3]
    frequencies     float64 [channel]
    row numbers     int64 [row]             the head, which is all that predict reads, ends here
    visibilities    complex64 [row, channel]
    weights         float32 [row, weight column]

Decoding checks the layout and copies nothing. `Chunk.check` judges the values.
"""

import math
import struct
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import LARGEST_CHUNK, Chunk, Sampling
from skyfacet.errors import BadInputError
from skyfacet.storage.store import Bytes

_MAGIC = b"SKYCHNK1"
_HEADER = struct.Struct("<8sIIQq")


class _Header(NamedTuple):
    rows: int
    channels: int
    weight_columns: int
    first_channel: int


def head_size(rows: int, channels: int) -> int:
    """Bytes at the start of a chunk that hold its sampling."""
    return _HEADER.size + 32 * rows + 8 * channels


def _encoded_size(rows: int, channels: int, weight_columns: int) -> int:
    return head_size(rows, channels) + rows * (8 * channels + 4 * weight_columns)


LARGEST_ENCODED = _encoded_size(LARGEST_CHUNK, 1, 1)
"""Bytes in any chunk."""


def encode_chunk(chunk: Chunk) -> list[Bytes]:
    """Parts to be written one after another. They share the chunk's memory where they can."""
    sampling = chunk.sampling
    return [
        _HEADER.pack(_MAGIC, *sampling.shape, chunk.weights.shape[1], sampling.first_channel),
        _bytes_of(sampling.uvw, "<f8"),
        _bytes_of(sampling.frequencies, "<f8"),
        _bytes_of(sampling.rows, "<i8"),
        _bytes_of(chunk.visibilities, "<c8"),
        _bytes_of(chunk.weights, "<f4"),
    ]


def split_chunks(data: Bytes, count: int) -> list[Bytes]:
    """Encoded chunks that lie end to end. The last takes whatever is left."""
    rest, chunks = memoryview(data), list[Bytes]()
    for _ in range(count - 1):
        size = _encoded_size(*_read_header(rest)[:3])
        chunks.append(rest[:size])
        rest = rest[size:]
    return [*chunks, rest]


def decode_chunk(data: Bytes) -> Chunk:
    rows, channels, weight_columns, _ = _read_header(data)
    size = _encoded_size(rows, channels, weight_columns)
    if len(data) != size:
        raise BadInputError(f"This chunk has {len(data)} bytes instead of {size}: send it again.")
    start = head_size(rows, channels)
    visibilities = _array_at(data, start, "<c8", rows, channels)
    weights = _array_at(data, start + visibilities.nbytes, "<f4", rows, weight_columns)
    return Chunk(decode_sampling(data), visibilities, weights)


def decode_sampling(head: Bytes) -> Sampling:
    """The sampling of a chunk, from its first `head_size` bytes or more."""
    rows, channels, _, first_channel = _read_header(head)
    if len(head) < head_size(rows, channels):
        raise BadInputError("This chunk is cut short: send it again.")
    uvw = _array_at(head, _HEADER.size, "<f8", rows, 3)
    frequencies = _array_at(head, _HEADER.size + uvw.nbytes, "<f8", channels)
    numbers = _array_at(head, _HEADER.size + uvw.nbytes + frequencies.nbytes, "<i8", rows)
    return Sampling(uvw, frequencies, numbers, first_channel)


def _read_header(data: Bytes) -> _Header:
    if len(data) < _HEADER.size or bytes(data[: len(_MAGIC)]) != _MAGIC:
        raise BadInputError("These bytes are not a Skyfacet chunk: make them with encode_chunk.")
    header = _Header(*_HEADER.unpack_from(data)[1:])
    if not 0 < header.rows * header.channels <= LARGEST_CHUNK:
        raise BadInputError(f"Put from 1 to {LARGEST_CHUNK} visibilities in each chunk.")
    if header.weight_columns not in (1, header.channels):
        raise BadInputError("Give one weight for each row, or one for each visibility.")
    if header.first_channel < 0:
        raise BadInputError("Give a first channel of 0 or more.")
    return header


def _bytes_of(array: NDArray[Any], dtype: str) -> memoryview:
    return np.ascontiguousarray(array, dtype).reshape(-1).view(np.uint8).data


def _array_at(data: Bytes, offset: int, dtype: str, *shape: int) -> NDArray[Any]:
    array = np.frombuffer(data, dtype, math.prod(shape), offset).reshape(shape)
    return array if array.flags.aligned else array.copy()
