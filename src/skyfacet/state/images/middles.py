"""The middle of a large PSF, which is all that cleaning and the fit of a beam ever read.

The tiles that meet there may have a hundred times as many pixels. So each one's share of the middle
is also left beside it, as a viewer's zoom levels are, and the tile's key has the share's checksum.
No record names it, and if it is lost or damaged the tile is read. See journal/packed-tiles.md.
"""

import re
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import DamagedError, SuspectObjectError, UnavailableError
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import Region, Tile, TilePixels, assemble, read_tile, write_packed_tile
from skyfacet.store import Ref, Store, checksum, read_shared

SIDE = 1536
"""Pixels across the middle, which is as wide as the widest box of minor cycles."""

_SMALLEST_TILE = 1024  # pixels across. Any smaller ones lie mostly within the middle.
_IN_KEY = re.compile(r"=middle=(\w+)")


def write_tile_and_middle(
    store: Store, prefix: str, pixels: NDArray[np.floating], index: int, tile: int, size: int
) -> Tile:
    """Do as `write_packed_tile` does, and store its share of the middle too, if that is small.

    Args:
        index: The tile's place among those of its plane.
        tile: The pixels across a tile.
        size: The pixels across the image.
    """
    if (share := _share_of(index, tile, size)) is None:
        return write_packed_tile(store, prefix, pixels, tile)
    data = np.ascontiguousarray(pixels[share], "<f4").data.cast("B")
    written = write_packed_tile(store, prefix, pixels, tile, note=f"=middle={checksum(data)}")
    with suppress(UnavailableError):
        store.put(f"{written.ref.key}.middle", data)
    return written


def middle_bytes(tile: int, size: int) -> int:
    """Return the most that is stored beside one plane's tiles, given their size and the image's."""
    return 4 * min(SIDE, size) ** 2 if tile >= _SMALLEST_TILE else 0


def read_middle(store: Store, image: StoredImage, side: int) -> NDArray[np.floating]:
    """Read the [y, x] square of `side` pixels, or all that there are, about an image's centre."""

    def piece(index: int, ref: Ref, part: Region) -> TilePixels:
        share = _share_of(index, image.tile, size) if side <= SIDE else None
        if share and (found := _read_share(store, ref, share)) is not None:
            y, x = (
                slice(a.start - b.start, a.stop - b.start) for a, b in zip(part, share, strict=True)
            )
            return found[y, x]
        return read_tile(store, ref, image.tile, image.dtype, read_shared).stored[part]

    size = image.geometry.size
    return assemble(image, (_middle(side, size),) * 2, piece)


def _read_share(store: Store, ref: Ref, share: Region) -> NDArray[np.float32] | None:
    rows, columns = (each.stop - each.start for each in share)
    if noted := _IN_KEY.search(ref.key):
        with suppress(DamagedError, SuspectObjectError):
            data = read_shared(store, Ref(f"{ref.key}.middle", 4 * rows * columns, noted[1]))
            return np.frombuffer(data, "<f4").reshape(rows, columns)
    return None


def _share_of(index: int, tile: int, size: int) -> Region | None:
    """Return the region of a tile that lies in the middle, unless that is none or most of it."""
    middle = _middle(SIDE, size)
    y, x = (
        slice(max(middle.start - place * tile, 0), min(middle.stop - place * tile, tile))
        for place in divmod(index, -(-size // tile))
    )
    area = max(y.stop - y.start, 0) * max(x.stop - x.start, 0)
    return (y, x) if tile >= _SMALLEST_TILE and 0 < area < tile**2 / 2 else None


def _middle(side: int, size: int) -> slice:
    return slice(max(size - side, 0) // 2, min((size + side) // 2, size))
