"""Images as checksummed square tiles, so that nobody need hold a whole one."""

import uuid
from collections.abc import Callable, Iterator
from itertools import product
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images.packed import PackedPixels, pack
from skyfacet.store import Ref, Store, checksum_of_stream, read, write_new

Overlap = tuple[int, slice, slice]
Region = tuple[slice, slice]
TilePixels = NDArray[np.floating[Any]] | PackedPixels

_PACKED = "=packed="
"""In the key of a packed tile, this is followed by the checksum of its bare pixels."""

_ROWS_AT_ONCE = 64


class Tile(NamedTuple):
    """A tile of an image with the very pixels that the store holds."""

    ref: Ref
    stored: TilePixels  # [y, x], with the padding

    @property
    def pixels(self) -> NDArray[np.floating[Any]]:
        return np.asarray(self.stored)


def write_tile(
    store: Store,
    prefix: str,
    pixels: NDArray[np.floating[Any]],
    tile: int,
    dtype: Literal["float32", "float64"],
) -> Ref:
    """Store [y, x] pixels, padded with zeros to `tile` squared, under a new key in `prefix`."""
    data = _as_tile(pixels, tile, dtype).data.cast("B")
    return write_new(store, [_new_key(prefix)], data)[0]


def write_packed_tile(
    store: Store,
    prefix: str,
    pixels: NDArray[np.floating[Any]],
    tile: int,
    step: float = 0.0,
    note: str = "",
) -> Tile:
    """Do as `write_tile` does in single precision, but `pack` the tile if that saves much.

    Its key has the `note`. What it returns may share its memory with `pixels`.
    """
    bare, key = _as_tile(pixels, tile, "float32"), _new_key(prefix) + note
    if (packed := pack(bare, step)) is None:
        return Tile(write_new(store, [key], bare.data.cast("B"))[0], bare)
    starts = range(0, tile, _ROWS_AT_ONCE)
    strips = (np.asarray(packed[first : first + _ROWS_AT_ONCE, :]).data for first in starts)
    key += _PACKED + checksum_of_stream(strips)
    return Tile(write_new(store, [key], *packed.encode())[0], packed)


def packing_suffix(ref: Ref) -> str:
    """Return what a copy's key must end with if this is a packed tile, and otherwise nothing."""
    return "".join(ref.key.partition(_PACKED)[1:])


def pixel_checksum(ref: Ref) -> str:
    """Return the checksum of a tile's bare pixels, which is how clients are given it."""
    return ref.key.partition(_PACKED)[2] or ref.checksum


def _new_key(prefix: str) -> str:
    return f"{prefix.rstrip('/')}/{uuid.uuid4().hex}"


def _as_tile(pixels: NDArray[np.floating[Any]], tile: int, dtype: str) -> NDArray[Any]:
    if pixels.ndim != 2 or max(pixels.shape) > tile:
        raise BadInputError(f"Give a tile as [y, x], of at most {tile} pixels a side.")
    if pixels.shape != (tile, tile):
        return padded(pixels, tile, dtype)
    return np.ascontiguousarray(pixels, _little_endian(dtype))


def padded(pixels: NDArray[np.floating[Any]], tile: int, dtype: str) -> NDArray[np.floating[Any]]:
    """Return a copy of [y, x] pixels as a tile holds them."""
    out = np.zeros((tile, tile), _little_endian(dtype))
    out[: pixels.shape[0], : pixels.shape[1]] = pixels
    return out


def read_tile(
    store: Store, ref: Ref, tile: int, dtype: str, reader: Callable[[Store, Ref], memoryview] = read
) -> Tile:
    data = reader(store, ref)
    if packing_suffix(ref):
        return Tile(ref, PackedPixels.decode(data, tile))
    return Tile(ref, np.frombuffer(data, _little_endian(dtype)).reshape(tile, tile))


def read_region(
    store: Store,
    image: StoredImage,
    y: slice,
    x: slice,
    *,
    out: NDArray[np.floating[Any]] | None = None,
) -> NDArray[np.floating[Any]]:
    """Read the region [y, x] of a stored image, one tile at a time: see `assemble`."""

    def piece(_: int, ref: Ref, part: Region) -> TilePixels:
        return read_tile(store, ref, image.tile, image.dtype).stored[part]

    return assemble(image, (y, x), piece, out)


def assemble(
    image: StoredImage,
    wanted: Region,
    piece: Callable[[int, Ref, Region], TilePixels],
    out: NDArray[np.floating[Any]] | None = None,
) -> NDArray[np.floating[Any]]:
    """Assemble a region of an image from its tiles, in `out` if that is given, which holds zeros.

    `piece` is given a tile's index, its reference and a region of it, and returns those pixels.
    """
    size, tile = image.geometry.size, image.tile
    rows, columns = (range(size)[side] for side in wanted)
    if rows.step != 1 or columns.step != 1:
        raise BadInputError("Ask for a region without a step.")
    tiles_per_axis = -(-size // tile)
    region = np.zeros((len(rows), len(columns)), image.dtype) if out is None else out
    for (row, from_y, to_y), (column, from_x, to_x) in product(
        overlaps(rows, tile), overlaps(columns, tile)
    ):
        index = row * tiles_per_axis + column
        if (ref := image.tiles[index]) is None:
            continue
        if isinstance(pixels := piece(index, ref, (from_y, from_x)), PackedPixels):
            pixels.unpack_over_zeros(region[to_y, to_x])
        else:
            region[to_y, to_x] = pixels
        del pixels  # whose tile would be held while the next is read
    return region


def overlaps(wanted: range, tile: int) -> Iterator[Overlap]:
    """Yield each tile that a range of pixels overlaps along one axis.

    With its index come the slice of the tile, and the slice of the result that this fills.
    """
    done = 0
    while rest := wanted[done:]:
        index, offset = divmod(rest.start, tile)
        part = range(offset, tile, rest.step)[: len(rest)]
        yield index, slice(offset, part.stop, part.step), slice(done, done + len(part))
        done += len(part)


def _little_endian(dtype: str) -> np.dtype[Any]:
    return np.dtype(dtype).newbyteorder("<")
