"""A chunk as bytes, the same in the store and over HTTP. Everything is little-endian.

    magic           8 bytes     "SKYCHNK2"
    rows            uint32
    channels        uint32
    weight columns  uint32      1 or `channels`
    dumps           uint32      distinct times; 0 if the rows have no times and no antennas
    first channel   int32
    window          int32
    uvw             float64 [row, 3]
    frequencies     float64 [channel]
    row numbers     int64 [row]             the head, which is all that predict reads, ends here
    visibilities    complex64 [row, channel]
    weights         float32 [row, weight column]
    times           float64 [dump]          this and the rest only if there are dumps
    antennas        uint16 [row, 2]
    each row's dump uint16 [row]
    padding         uint16, if rows are odd, so that a chunk that follows is aligned

"SKYCHNK1" is the same with no dumps and window 0, and such a chunk is still written under it.
Decoding checks the layout and copies no samples. `Chunk.check` judges the values.
"""

import math
import struct
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import LARGEST_CHUNK, Chunk, Sampling
from skyfacet.errors import BadInputError
from skyfacet.storage.store import Bytes

_MAGICS = b"SKYCHNK1", b"SKYCHNK2"
_HEADER = struct.Struct("<8sIIIIii")
_MOST_DUMPS = 2**16


class _Header(NamedTuple):
    rows: int
    channels: int
    weight_columns: int
    dumps: int
    first_channel: int = 0
    window: int = 0

    @property
    def magic(self) -> bytes:
        return _MAGICS[bool(self.dumps or self.window)]

    @property
    def size(self) -> int:
        """Of the whole chunk."""
        samples = self.rows * (8 * self.channels + 4 * self.weight_columns)
        tail = 8 * self.dumps + 6 * self.rows + 2 * (self.rows % 2) if self.dumps else 0
        return head_size(self.rows, self.channels) + samples + tail


def head_size(rows: int, channels: int) -> int:
    """Bytes at the start of a chunk that hold its sampling, but for times and antennas."""
    return _HEADER.size + 32 * rows + 8 * channels


LARGEST_ENCODED = _Header(LARGEST_CHUNK, 1, 1, _MOST_DUMPS).size
"""Bytes in any chunk."""


def encode_chunk(chunk: Chunk) -> list[Bytes]:
    """Parts to be written one after another. They share the chunk's memory where they can."""
    sampling = chunk.sampling
    dumps, tail = _tail(sampling)
    header = _Header(
        *sampling.shape, chunk.weights.shape[1], dumps, sampling.first_channel, sampling.window
    )
    return [
        _HEADER.pack(header.magic, *header),
        _bytes_of(sampling.uvw, "<f8"),
        _bytes_of(sampling.frequencies, "<f8"),
        _bytes_of(sampling.rows, "<i8"),
        _bytes_of(chunk.visibilities, "<c8"),
        _bytes_of(chunk.weights, "<f4"),
        *tail,
    ]


def split_chunks(data: Bytes, count: int) -> list[Bytes]:
    """Encoded chunks that lie end to end. The last takes whatever is left."""
    rest, chunks = memoryview(data), list[Bytes]()
    for _ in range(count - 1):
        size = _read_header(rest).size
        chunks.append(rest[:size])
        rest = rest[size:]
    return [*chunks, rest]


def decode_chunk(data: Bytes) -> Chunk:
    header = _read_header(data)
    if len(data) != header.size:
        raise BadInputError(
            f"This chunk has {len(data)} bytes instead of {header.size}: send it again."
        )
    sampling, rows = decode_sampling(data), header.rows
    arrays = _Arrays(data, head_size(rows, header.channels))
    visibilities = arrays.next("<c8", rows, header.channels)
    weights = arrays.next("<f4", rows, header.weight_columns)
    if header.dumps:
        times, antennas = arrays.next("<f8", header.dumps), arrays.next("<u2", rows, 2)
        try:
            sampling = replace(
                sampling, times=times.take(arrays.next("<u2", rows)), antennas=antennas
            )
        except IndexError:
            raise BadInputError("Give each row one of the chunk's times.") from None
    return Chunk(sampling, visibilities, weights)


def decode_sampling(head: Bytes) -> Sampling:
    """A chunk's sampling without times or antennas, from its first `head_size` bytes or more."""
    header = _read_header(head)
    if len(head) < head_size(header.rows, header.channels):
        raise BadInputError("This chunk is cut short: send it again.")
    arrays = _Arrays(head, _HEADER.size)
    return Sampling(
        arrays.next("<f8", header.rows, 3),
        arrays.next("<f8", header.channels),
        arrays.next("<i8", header.rows),
        header.first_channel,
        header.window,
    )


def _tail(sampling: Sampling) -> tuple[int, list[Bytes]]:
    """How many distinct times there are, and the bytes that follow the weights."""
    sampling.check_labels()
    if sampling.times is None or sampling.antennas is None:
        return 0, []
    times = np.unique(sampling.times)
    if len(times) > _MOST_DUMPS:
        raise BadInputError(f"Put at most {_MOST_DUMPS} distinct times in each chunk.")
    dumps = np.zeros(len(sampling.times) + len(sampling.times) % 2, "<u2")
    dumps[: len(sampling.times)] = times.searchsorted(sampling.times)
    parts = _bytes_of(times, "<f8"), _bytes_of(sampling.antennas, "<u2"), _bytes_of(dumps, "<u2")
    return len(times), list(parts)


def _read_header(data: Bytes) -> _Header:
    if len(data) < _HEADER.size or (magic := bytes(data[:8])) not in _MAGICS:
        raise BadInputError("These bytes are not a Skyfacet chunk: make them with encode_chunk.")
    header = _Header(*_HEADER.unpack_from(data)[1:])
    if not 0 < header.rows * header.channels <= LARGEST_CHUNK:
        raise BadInputError(f"Put from 1 to {LARGEST_CHUNK} visibilities in each chunk.")
    if header.weight_columns not in (1, header.channels):
        raise BadInputError("Give one weight for each row, or one for each visibility.")
    if min(header.first_channel, header.window) < 0:
        raise BadInputError("Give a first channel and a window of 0 or more.")
    if header.dumps > _MOST_DUMPS or magic < header.magic:
        raise BadInputError(f"Begin a chunk with SKYCHNK2 to give up to {_MOST_DUMPS} times.")
    return header


def _bytes_of(array: NDArray[Any], dtype: str) -> memoryview:
    return np.ascontiguousarray(array, dtype).reshape(-1).view(np.uint8).data


class _Arrays:
    """Arrays that lie end to end."""

    def __init__(self, data: Bytes, offset: int) -> None:
        self._data, self._offset = data, offset

    def next(self, dtype: str, *shape: int) -> NDArray[Any]:
        array = np.frombuffer(self._data, dtype, math.prod(shape), self._offset).reshape(shape)
        self._offset += array.nbytes
        return array if array.flags.aligned else array.copy()
