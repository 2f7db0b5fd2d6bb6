"""Images as checksummed square tiles, so that nobody need hold a whole one."""

import uuid
from collections.abc import Callable, Iterator
from itertools import product
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.state.artifacts import StoredImage
from skyfacet.store import Ref, Store, read, write_new

Overlap = tuple[int, slice, slice]
Region = tuple[slice, slice]


class Tile(NamedTuple):
    """A tile of an image with the very pixels that the store holds."""

    ref: Ref
    pixels: NDArray[np.floating[Any]]  # [y, x], with the padding


def write_tile(
    store: Store,
    prefix: str,
    pixels: NDArray[np.floating[Any]],
    tile: int,
    dtype: Literal["float32", "float64"],
) -> Ref:
    """Store [y, x] pixels, padded with zeros to `tile` squared, under a new key in `prefix`."""
    if pixels.ndim != 2 or max(pixels.shape) > tile:
        raise BadInputError(f"Give a tile as [y, x], of at most {tile} pixels a side.")
    if pixels.shape != (tile, tile):
        pixels = padded(pixels, tile, dtype)
    data = np.ascontiguousarray(pixels, _little_endian(dtype)).data.cast("B")
    return write_new(store, [f"{prefix.rstrip('/')}/{uuid.uuid4().hex}"], data)[0]


def padded(pixels: NDArray[np.floating[Any]], tile: int, dtype: str) -> NDArray[np.floating[Any]]:
    """Return a copy of [y, x] pixels as a tile holds them."""
    out = np.zeros((tile, tile), _little_endian(dtype))
    out[: pixels.shape[0], : pixels.shape[1]] = pixels
    return out


def read_tile(store: Store, ref: Ref, tile: int, dtype: str) -> Tile:
    return Tile(ref, np.frombuffer(read(store, ref), _little_endian(dtype)).reshape(tile, tile))


def read_region(store: Store, image: StoredImage, y: slice, x: slice) -> NDArray[np.floating[Any]]:
    """Read the region [y, x] of a stored image, one tile at a time."""

    def piece(_: int, ref: Ref, part: Region) -> NDArray[np.floating[Any]]:
        return read_tile(store, ref, image.tile, image.dtype).pixels[part]

    return assemble(image, (y, x), piece)


def assemble(
    image: StoredImage,
    wanted: Region,
    piece: Callable[[int, Ref, Region], NDArray[np.floating[Any]]],
) -> NDArray[np.floating[Any]]:
    """Assemble a region of an image from its tiles.

    `piece` is given a tile's index, its reference and a region of it, and returns those pixels.
    """
    size, tile = image.geometry.size, image.tile
    rows, columns = (range(size)[side] for side in wanted)
    if rows.step != 1 or columns.step != 1:
        raise BadInputError("Ask for a region without a step.")
    tiles_per_axis = -(-size // tile)
    region = np.zeros((len(rows), len(columns)), image.dtype)
    for (row, from_y, to_y), (column, from_x, to_x) in product(
        overlaps(rows, tile), overlaps(columns, tile)
    ):
        index = row * tiles_per_axis + column
        if ref := image.tiles[index]:
            region[to_y, to_x] = piece(index, ref, (from_y, from_x))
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
