"""The middle of a large PSF, which is all that cleaning and the fit of a beam ever read.

The tiles that meet there may have a hundred times as many pixels. So each one's share of the middle
is also left beside it, after its checksum, as a viewer's zoom levels are. The catalog does not name
it, and if it is lost or damaged the tile is read instead. See journal/packed-tiles.md.
"""

from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import DamagedError, NotFoundError, SuspectObjectError
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import Region, TilePixels, assemble, read_tile
from skyfacet.store import Ref, Store, checksum

SIDE = 1536
"""Pixels across the middle, which is as wide as the widest box of minor cycles."""

_SMALLEST_TILE = 1024  # pixels across. Any smaller ones lie mostly within the middle.
_CHECKSUM_BYTES = len(checksum())


def leave_middle(
    store: Store, ref: Ref, pixels: TilePixels, index: int, tile: int, size: int
) -> None:
    """Store a tile's share of its image's middle, if it has one that is far smaller than itself.

    Args:
        ref: The tile, whose [y, x] `pixels` these are.
        index: Its place among those of its plane.
        tile: The pixels across a tile.
        size: The pixels across the image.
    """
    if share := _share_of(index, tile, size):
        data = np.ascontiguousarray(pixels[share], "<f4").data.cast("B")
        store.put(_key_beside(ref), _seal(ref, data), data)


def read_middle(store: Store, image: StoredImage, side: int) -> NDArray[np.floating]:
    """Read the [y, x] square of `side` pixels, or all that there are, about an image's centre."""

    def piece(index: int, ref: Ref, part: Region) -> TilePixels:
        share = _share_of(index, image.tile, size) if side <= SIDE else None
        if share and (found := _read_share(store, ref, share)) is not None:
            y, x = (
                slice(a.start - b.start, a.stop - b.start) for a, b in zip(part, share, strict=True)
            )
            return found[y, x]
        return read_tile(store, ref, image.tile, image.dtype).stored[part]

    size = image.geometry.size
    return assemble(image, (_middle(side, size),) * 2, piece)


def _read_share(store: Store, ref: Ref, share: Region) -> NDArray[np.float32] | None:
    rows, columns = (each.stop - each.start for each in share)
    with suppress(NotFoundError, DamagedError, SuspectObjectError):
        data = store.get(_key_beside(ref), _CHECKSUM_BYTES + 4 * rows * columns)
        if data[:_CHECKSUM_BYTES] == _seal(ref, data[_CHECKSUM_BYTES:]):
            return np.frombuffer(data, "<f4", offset=_CHECKSUM_BYTES).reshape(rows, columns)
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


def _key_beside(ref: Ref) -> str:
    return f"{ref.key}.middle"


def _seal(ref: Ref, data: memoryview) -> bytes:
    return checksum(ref.checksum.encode(), data).encode()
