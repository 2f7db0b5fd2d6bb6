"""Model images that users upload. Tiles count for nothing until one commit names them all."""

import math
from collections.abc import Sequence
from typing import Literal

import numpy as np

from skyfacet.errors import BadInputError, ConflictError
from skyfacet.sky import ImageGeometry, Pointing
from skyfacet.storage.catalog import ABSENT, Catalog
from skyfacet.storage.records import StoredImage, decode, encode
from skyfacet.storage.store import Bytes, Ref, Store, checksum

PixelType = Literal["float32", "float64"]


class Models:
    def __init__(self, catalog: Catalog, store: Store) -> None:
        self._catalog = catalog
        self._store = store

    def accept(self, model: str, tile: int, dtype: PixelType, data: Bytes) -> None:
        """Check one tile and keep it durably. Sending it again changes nothing."""
        ref = _tile_ref(model, tile, dtype, checksum(data))
        if memoryview(data).nbytes != ref.size:
            raise BadInputError(f"Send {tile} x {tile} {dtype} pixels, which is {ref.size} bytes.")
        if not np.isfinite(np.frombuffer(data, np.dtype(dtype).newbyteorder("<"))).all():
            raise BadInputError("The model has pixels that are not finite: set them to 0.")
        self._store.put(ref.key, data)

    def commit(
        self,
        model: str,
        geometry: ImageGeometry,
        pointing: Pointing,
        tile: int,
        dtype: PixelType,
        checksums: Sequence[str | None],
    ) -> StoredImage:
        """Make the model exist, from tiles that were accepted; None stands for a tile of zeros."""
        wanted = math.ceil(geometry.size / tile) ** 2
        if len(checksums) != wanted:
            raise BadInputError(f"List all {wanted} tiles of the model, with null for empty ones.")
        refs = tuple(_tile_ref(model, tile, dtype, each) if each else None for each in checksums)
        kept = set(self._store.keys(f"models/{model}/"))
        for index, ref in enumerate(refs):
            if ref and ref.key not in kept:
                raise BadInputError(f"Tile {index} of the model has not arrived: send it first.")
        image = StoredImage(geometry, pointing, tile, dtype, refs)
        key = f"models/{model}"
        made = self._catalog.commit({key: ABSENT}, {key: encode(image)})
        if made is None and self.find(model) != image:
            raise ConflictError(f"There is already another model {model}: choose a new id.")
        return image

    def find(self, model: str) -> StoredImage | None:
        entry = self._catalog.get(f"models/{model}")
        return decode(StoredImage, entry.value) if entry else None


def _tile_ref(model: str, tile: int, dtype: PixelType, digest: str) -> Ref:
    """The key says how the bytes were checked, so a commit cannot give them another type."""
    size = tile * tile * np.dtype(dtype).itemsize
    return Ref(f"models/{model}/{tile}-{dtype}-{digest}", size, digest)
