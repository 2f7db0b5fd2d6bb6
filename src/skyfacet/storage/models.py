"""Model images that users upload. Tiles count for nothing until one commit names them all.

Every tile first rewrites `uploads/ID`, by which leftovers are found. The record `models/ID` is
written only once: by the commit, or as an empty one by whoever gives the upload up. Tiles are
deleted only after that, so none is ever lost that a model names, or could come to name.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Literal

import numpy as np

from skyfacet.errors import BadInputError, ConflictError
from skyfacet.sky import ImageGeometry, Pointing
from skyfacet.storage.catalog import ABSENT, Catalog
from skyfacet.storage.records import StoredImage, decode, encode
from skyfacet.storage.store import Bytes, Ref, Store, checksum

PixelType = Literal["float32", "float64"]

_GIVEN_UP = b""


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
        self._catalog.commit({}, {f"uploads/{model}": b""})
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
        key, kept = f"models/{model}", set(self._store.keys(f"models/{model}/"))
        for index, ref in enumerate(refs):
            if ref and ref.key not in kept and self._catalog.get(key) is None:
                raise BadInputError(f"Tile {index} of the model has not arrived: send it first.")
        image = StoredImage(geometry, pointing, tile, dtype, refs)
        made = self._catalog.commit({key: ABSENT}, {key: encode(image)})
        if made is None and (found := self.find(model)) != image:
            fate = "is already another model" if found else "was too long a pause in the upload of"
            raise ConflictError(f"There {fate} {model}: send it under a new id.")
        return image

    def find(self, model: str) -> StoredImage | None:
        entry = self._catalog.get(f"models/{model}")
        return decode(StoredImage, entry.value) if entry and entry.value != _GIVEN_UP else None

    def uploads(self) -> dict[str, int]:
        """The models that may have tiles to spare, each with the version of its last upload."""
        entries = self._catalog.scan("uploads/")
        return {key.removeprefix("uploads/"): entry.version for key, entry in entries.items()}

    def collect_idle(self, seen: Mapping[str, int]) -> dict[str, int]:
        """Collect the uploads that are as `seen` a long while ago. Returns what to pass next."""
        for model, version in self.uploads().items() & seen.items():
            self.collect(model, version)
        return self.uploads()

    def collect(self, model: str, version: int) -> None:
        """Give the upload up, unless it has gone on, and delete the tiles that nothing names."""
        key, upload = f"models/{model}", f"uploads/{model}"
        self._catalog.commit({key: ABSENT, upload: version}, {key: _GIVEN_UP})
        if self._catalog.get(key) is None:
            return
        image = self.find(model)
        named = {ref.key for ref in image.tiles if ref} if image else set()
        for spare in set(self._store.keys(f"{key}/")) - named:
            self._store.delete(spare)
        self._catalog.commit({upload: version}, {}, [upload])


def _tile_ref(model: str, tile: int, dtype: PixelType, digest: str) -> Ref:
    """The key says how the bytes were checked, so a commit cannot give them another type."""
    size = tile * tile * np.dtype(dtype).itemsize
    return Ref(f"models/{model}/{tile}-{dtype}-{digest}", size, digest)
