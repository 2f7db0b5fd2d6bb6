"""Several predicted chunks as one answer of the API, with their values still packed.

The chunks lie end to end. Everything is little-endian, and each part is a multiple of 8 bytes.

    index           uint32
    packed          uint32      1 if the values are in the form of `packing`, or else 0
    sizes           uint32 [2]  of the next two, in bytes
    coordinates                 the first section of a chunk: see `state.chunks.format`
    values                      packed, or complex64 [row, channel]
"""

import struct
from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.state.chunks.format import decode_coordinates, decode_visibilities, encode_coordinates
from skyfacet.state.predictions.packing import unpack
from skyfacet.store import Bytes

_HEADER = struct.Struct("<4I")


class ParcelledChunk(NamedTuple):
    """A predicted chunk as it travels."""

    number: int  # its index in the observation
    coordinates: Bytes
    values: Bytes
    packed: bool

    def encoded(self) -> list[Bytes]:
        sizes = len(self.coordinates), len(self.values)
        return [_HEADER.pack(self.number, self.packed, *sizes), self.coordinates, self.values]

    def decoded(self) -> Chunk:
        """Return the chunk with its visibilities unpacked, and with weights of 1."""
        sampling, _ = decode_coordinates(self.coordinates)
        if self.packed:
            visibilities = unpack(memoryview(self.values))
        else:
            visibilities = decode_visibilities(self.values, sampling.shape)
        return Chunk(sampling, visibilities, np.ones((sampling.shape[0], 1), np.float32))


def predicted_coordinates(sampling: Sampling) -> bytes:
    """Encode the coordinates of a predicted chunk, whose every row has one weight of 1."""
    return encode_coordinates(replace(sampling, weighted_rows=np.ones(len(sampling.uvw), bool)), 1)


def split_parcel(parcel: Bytes) -> Iterator[ParcelledChunk]:
    """Yield the chunks of an answer, which are views of it."""
    rest = memoryview(parcel)
    while rest:
        index, packed, coordinates, values = _HEADER.unpack_from(rest)
        rest = rest[_HEADER.size :]
        yield ParcelledChunk(index, rest[:coordinates], rest[coordinates:][:values], bool(packed))
        rest = rest[coordinates + values :]
