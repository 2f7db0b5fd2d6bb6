"""A complete run's image as a read-only Zarr store, whose tiles are fetched when they are used."""

import asyncio

from zarr.abc.store import ByteRequest
from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype
from zarr.storage import MemoryStore

from skyfacet.client.results import RemoteImage
from skyfacet.formats.zarr import metadata, tile_key, tile_position


class ZarrView(MemoryStore):
    """The metadata are in memory, and so is an empty entry for each tile, for listings."""

    def __init__(self, image: RemoteImage) -> None:
        info, side = image.info, range(image.tiles_per_side)
        objects = metadata(info.geometry, info.pointing, info.tile, info.dtype, image.label())
        objects |= {tile_key(row, column): b"" for row in side for column in side}
        as_buffer = default_buffer_prototype().buffer.from_bytes
        super().__init__({key: as_buffer(data) for key, data in objects.items()}, read_only=True)
        self._image = image

    async def get(
        self,
        key: str,
        prototype: BufferPrototype | None = None,
        byte_range: ByteRequest | None = None,
    ) -> Buffer | None:
        prototype = prototype or default_buffer_prototype()
        position = tile_position(key)
        if position is None or not await self.exists(key):
            return await super().get(key, prototype, byte_range)
        pixels = await asyncio.to_thread(self._image.tile, *position)
        tile = prototype.buffer.from_array_like(pixels.reshape(-1).view("B"))
        return await MemoryStore({key: tile}).get(key, prototype, byte_range)
