"""Reading one pixel of a stored image, checked, without reading the whole of its tile.

A tile's own checksum vouches only for all of it. So the planes of a cube also keep the checksums
of each tile's blocks, which are equal runs of its bytes. See journal/pixel-spectra.md.
"""

from collections.abc import Mapping

import numpy as np

from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import packing_suffix, read_region
from skyfacet.store import Bytes, Ref, Store, checksum, read, read_in_parts

_BLOCKS = 128  # in a tile, at most
_PAGE = 4096  # bytes. A block is a whole number of these, so no pixel lies in two.
_PART = 2**22  # bytes that are held at once of a tile that must be read whole
_CHECKSUM_BYTES = len(checksum()) // 2


def block_checksums(tile: Bytes) -> bytes:
    """Return the checksums of a tile's blocks, packed end to end."""
    data = memoryview(tile).cast("B")
    step = _block_bytes(len(data))
    return bytes.fromhex("".join(checksum(data[at:][:step]) for at in range(0, len(data), step)))


def read_pixel(
    store: Store, image: StoredImage, y: int, x: int, blocks: Mapping[str, bytes]
) -> float:
    """Read a pixel of an image's square.

    Args:
        blocks: The `block_checksums` of tiles, by their own checksums. Any other is read whole.
    """
    side, dtype = image.tile, np.dtype(image.dtype).newbyteorder("<")
    tile = image.tiles[y // side * -(-image.geometry.size // side) + x // side]
    if tile is None:
        return 0.0
    if packing_suffix(tile):
        return read_region(store, image, slice(y, y + 1), slice(x, x + 1)).item()
    listed = blocks.get(tile.checksum)
    step = _block_bytes(tile.size) if listed else _PART
    sizes = [min(step, tile.size - start) for start in range(0, tile.size, step)]
    number, offset = divmod((y % side * side + x % side) * dtype.itemsize, step)
    if listed:
        expected = listed[number * _CHECKSUM_BYTES :][:_CHECKSUM_BYTES].hex()
        data = read(store, Ref(tile.key, sizes[number], expected), number * step)
    else:
        [data] = (each for at, each in enumerate(read_in_parts(store, tile, sizes)) if at == number)
    return float(np.frombuffer(data, dtype, 1, offset)[0])


def _block_bytes(tile_bytes: int) -> int:
    return _PAGE * -(-tile_bytes // (_PAGE * _BLOCKS))
