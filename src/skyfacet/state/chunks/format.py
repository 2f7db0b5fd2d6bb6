"""A chunk as bytes, the same in the store and over HTTP.

A chunk has three sections, so that a pass can read and check only those that it needs. Each is
padded with zeros to a multiple of 64 bytes. Everything is little-endian.

    coordinates
        magic           8 bytes     "SKYCHUNK"
        rows            uint32
        channels        uint32
        weight columns  uint32      1 or `channels`
        labelled        uint8       1 if the rows have times and antennas, or else 0
        bits            uint8       0, or from version 1 the fewest to which samples were rounded
        version         uint16      of all that follows: 0, 1 or 2
        first channel   int32
        window          int32
        frequencies     float64 [channel]
        uvw             float64 [row, 3]
        row numbers     int64 [row]
        times           float64 [row]       only if labelled
        antennas        uint16 [row, 2]     only if labelled
        weighted        a bit for each row, lowest bit first; 0 only if all its weights are 0
    weights             float32 [row, weight column]
    visibilities        complex64 [row, channel]

In version 2 the weights and visibilities are as `rounding` describes, and in 1 rounded evenly.
Another layout needs another version, and chunks of every earlier one must still be read. Releases
that had no version took its bytes for the top of `labelled`. So they wrote 0, and refuse any other.

Decoding checks the layout and copies no samples, unless they were rounded.
`Chunk.check` judges the values.
"""

import math
import struct
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import LARGEST_CHUNK, Chunk, Sampling
from skyfacet.data.sky import ROUNDED_BITS
from skyfacet.errors import BadInputError
from skyfacet.state.chunks.rounding import RoundedLayout, Rounding, round_samples
from skyfacet.store import Bytes

ALIGNMENT = 64
"""Every section of an encoded chunk starts at a multiple of this many bytes."""

_MAGIC = b"SKYCHUNK"
_PLAIN, _ROUNDED_EVENLY, _ROUNDED = 0, 1, 2  # the versions
_HEADER = struct.Struct("<8sIIIBBHii")


class _Header(NamedTuple):
    rows: int
    channels: int
    weight_columns: int
    labelled: int
    bits: int = 0
    version: int = _PLAIN
    first_channel: int = 0
    window: int = 0

    @property
    def rounding(self) -> Rounding:
        return Rounding(self.bits, self.version == _ROUNDED_EVENLY)

    @property
    def coordinates_size(self) -> int:
        per_row = 32 + 12 * self.labelled
        return _padded(
            _HEADER.size + 8 * self.channels + per_row * self.rows + (self.rows + 7) // 8
        )

    def section_sizes(self, data: Bytes = b"") -> tuple[int, int, int]:
        """Return the bytes of a chunk's coordinates, weights and visibilities, with padding.

        If its rows have bits of their own, those are read from its `data`.
        """
        weights, values = 4 * self.rows * self.weight_columns, 8 * self.rows * self.channels
        if self.bits:
            rest, shape = memoryview(data)[self.coordinates_size :], (self.rows, self.channels)
            layout = RoundedLayout.read(rest, shape, self.weight_columns, self.rounding)
            weights, values = layout.section_sizes
        return self.coordinates_size, _padded(weights), _padded(values)


def _padded(size: int) -> int:
    return size + -size % ALIGNMENT


# One channel takes most, and a byte a row more if it was rounded evenly to 16 bits.
LARGEST_ENCODED = sum(_Header(LARGEST_CHUNK, 1, 1, 1).section_sizes()) + _padded(LARGEST_CHUNK + 8)
"""The most bytes that one encoded chunk may have."""


def encode_chunk(chunk: Chunk, bits: int = 0, evenly: bool = False) -> list[Bytes]:
    """Encode a chunk as parts to be written in turn. They share its memory where they can.

    Args:
        bits: If not 0, the real and imaginary parts of its visibilities are rounded to so many, or
            to more in a row that needs them. They are not rounded if that would save nothing.
        evenly: Give every row the same bits, whatever that loses. It is only for matching a chunk
            that was stored so: see journal/bugs/bits-erase-the-continuum-beside-a-maser.md.
    """
    chunk.sampling.check_labels()
    sampling = replace(chunk.sampling, weighted_rows=chunk.weighted_rows)
    rounding = Rounding(bits, evenly)
    sections: tuple[Bytes, ...] = round_samples(chunk, rounding) if bits else ()
    plain_size = 4 * chunk.weights.size + 8 * chunk.visibilities.size
    if not bits or (not evenly and sum(map(len, sections)) >= plain_size):
        rounding = Rounding()
        sections = _bytes_of(chunk.weights, "<f4"), _bytes_of(chunk.visibilities, "<c8")
    parts: list[Bytes] = [encode_coordinates(sampling, chunk.weights.shape[1], *rounding)]
    for section in sections:
        parts.append(section)
        if padding := -len(section) % ALIGNMENT:
            parts.append(bytes(padding))
    return parts


def encode_coordinates(
    sampling: Sampling, weight_columns: int, bits: int = 0, evenly: bool = False
) -> bytes:
    """Encode a chunk's first section, with its padding. The `weighted_rows` must be known."""
    assert sampling.weighted_rows is not None
    labels = list[Bytes]()
    if sampling.times is not None and sampling.antennas is not None:
        labels = [_bytes_of(sampling.times, "<f8"), _bytes_of(sampling.antennas, "<u2")]
    shape = *sampling.shape, weight_columns
    place = sampling.first_channel, sampling.window
    version = (_ROUNDED_EVENLY if evenly else _ROUNDED) if bits else _PLAIN
    parts: list[Bytes] = [
        _HEADER.pack(_MAGIC, *shape, bool(labels), bits, version, *place),
        _bytes_of(sampling.frequencies, "<f8"),
        _bytes_of(sampling.uvw, "<f8"),
        _bytes_of(sampling.rows, "<i8"),
        *labels,
        np.packbits(sampling.weighted_rows, bitorder="little").tobytes(),
    ]
    return b"".join([*parts, bytes(-sum(map(len, parts)) % ALIGNMENT)])


def split_chunks(data: Bytes, count: int | None = None) -> list[Bytes]:
    """Separate encoded chunks that lie end to end. Given a `count`, the last takes what is left."""
    rest, chunks = memoryview(data), list[Bytes]()
    while len(chunks) + 1 != count:
        size = sum(_read_header(rest).section_sizes(rest))
        if count is None and size >= len(rest):
            break
        chunks.append(rest[:size])
        rest = rest[size:]
    return [*chunks, rest]


def split_sections(data: Bytes) -> tuple[memoryview, memoryview, memoryview]:
    """Separate an encoded chunk into its coordinates, its weights and its visibilities."""
    coordinates, weights, _ = sizes = _read_header(data).section_sizes(data)
    if len(data) != sum(sizes):
        raise BadInputError(
            f"This chunk has {len(data)} bytes instead of {sum(sizes)}: send it again."
        )
    view, middle = memoryview(data), coordinates + weights
    return view[:coordinates], view[coordinates:middle], view[middle:]


def decode_chunk(data: Bytes) -> Chunk:
    """Decode a whole chunk. Its weights and visibilities are views of `data`, unless rounded."""
    coordinates, weights, visibilities = split_sections(data)
    sampling, weight_columns = decode_coordinates(coordinates)
    return decode_samples(sampling, weight_columns, rounding_of(data), weights, visibilities)


def rounding_of(data: Bytes) -> Rounding:
    """Return how an encoded chunk was rounded. Its first section is enough."""
    return _read_header(data).rounding


def decode_samples(
    sampling: Sampling,
    weight_columns: int,
    rounding: Rounding,
    weights: Bytes,
    values: Bytes | None = None,
) -> Chunk:
    """Decode a chunk's last two sections. Without `values`, it has zeros that cannot be changed."""
    shape = sampling.shape
    layout = RoundedLayout.read(weights, shape, weight_columns, rounding) if rounding.bits else None
    if values is None:
        visibilities = np.broadcast_to(np.complex64(0), shape)
    elif layout:
        visibilities = layout.visibilities(weights, values)
    else:
        visibilities = decode_visibilities(values, shape)
    if layout:
        return Chunk(sampling, visibilities, layout.weights(weights))
    return Chunk(sampling, visibilities, decode_weights(weights, (shape[0], weight_columns)))


def decode_coordinates(section: Bytes) -> tuple[Sampling, int]:
    """Decode a chunk's first section, as its sampling and the number of its columns of weights."""
    header = _read_header(section)
    if len(section) < header.coordinates_size:
        raise BadInputError("This chunk is cut short: send it again.")
    arrays, rows = ArrayReader(section, _HEADER.size), header.rows
    frequencies = arrays.next("<f8", header.channels)
    uvw, numbers = arrays.next("<f8", rows, 3), arrays.next("<i8", rows)
    times = arrays.next("<f8", rows) if header.labelled else None
    antennas = arrays.next("<u2", rows, 2) if header.labelled else None
    bits = arrays.next("u1", (rows + 7) // 8)
    weighted = np.unpackbits(bits, count=rows, bitorder="little").view(bool)
    place = header.first_channel, header.window
    sampling = Sampling(uvw, frequencies, numbers, *place, times, antennas, weighted)
    return sampling, header.weight_columns


def decode_weights(section: Bytes, shape: tuple[int, int]) -> NDArray[np.float32]:
    """View a chunk's second section as [row, weight column]."""
    return ArrayReader(section, 0).next("<f4", *shape)


def decode_visibilities(section: Bytes, shape: tuple[int, int]) -> NDArray[np.complex64]:
    """View a chunk's third section as [row, channel]."""
    return ArrayReader(section, 0).next("<c8", *shape)


def _read_header(data: Bytes) -> _Header:
    if len(data) < _HEADER.size or bytes(data[:8]) != _MAGIC:
        raise BadInputError("These bytes are not a Skyfacet chunk: make them with encode_chunk.")
    header = _Header(*_HEADER.unpack_from(data)[1:])
    if header.version not in (_PLAIN, _ROUNDED_EVENLY, _ROUNDED):
        raise BadInputError(
            f"This chunk's layout has version {header.version}, and this Skyfacet reads only "
            f"{_PLAIN} to {_ROUNDED}: write it in one of those, or upgrade Skyfacet."
        )
    if not 0 < header.rows * header.channels <= LARGEST_CHUNK:
        raise BadInputError(f"Put from 1 to {LARGEST_CHUNK} visibilities in each chunk.")
    if header.weight_columns not in (1, header.channels):
        raise BadInputError("Give one weight for each row, or one for each visibility.")
    if min(header.first_channel, header.window) < 0:
        raise BadInputError("Give a first channel and a window of 0 or more.")
    if header.bits not in ([0] if header.version == _PLAIN else ROUNDED_BITS):
        raise BadInputError("Give 0 bits in a layout of version 0, or from 8 to 16 in a later one.")
    if header.labelled > 1:
        raise BadInputError("Say with 0 or 1 whether the rows have times and antennas.")
    return header


def _bytes_of(array: NDArray[Any], dtype: str) -> memoryview:
    return np.ascontiguousarray(array, dtype).reshape(-1).view(np.uint8).data


class ArrayReader:
    """A cursor that reads consecutive arrays out of one buffer."""

    def __init__(self, data: Bytes, offset: int) -> None:
        self._data, self._offset = data, offset

    def next(self, dtype: str, *shape: int) -> NDArray[Any]:
        array = np.frombuffer(self._data, dtype, math.prod(shape), self._offset).reshape(shape)
        self._offset += array.nbytes
        return array if array.flags.aligned else array.copy()
