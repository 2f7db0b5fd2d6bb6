"""Model images that users upload. Tiles count for nothing until one commit names them all.

Every tile first rewrites `uploads/ID`, by which leftovers are found. The record `models/ID` is
written only once: by the commit, or as an empty one by whoever gives the upload up. Tiles are
deleted only after that, so none is ever lost that a model names, or could come to name.
"""

import logging
import math
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Literal

import numpy as np

from skyfacet.catalog import ABSENT, Catalog, Change, Entry
from skyfacet.data.listed import ListDrawing, ListedSource
from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.data.solutions import SolutionAxes
from skyfacet.data.spectra import TaylorTerms
from skyfacet.errors import BadInputError, ConflictError, NotFoundError, UnreadableError
from skyfacet.science.calibration.gains.regional import check_values
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.changes import marking
from skyfacet.state.cluster.nodes import cluster_time
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.state.records import ModelClaim, decode, decode_readable_entries, encode
from skyfacet.store import Bytes, Ref, Store, checksum, delete_many, find_missing, read, write

log = logging.getLogger(__name__)

PixelType = Literal["float32", "float64"]

_GIVEN_UP = b""
_UNCLAIMED = ModelClaim(CLUSTER.name)  # models from before there were users


class Models:
    """The model images that users have uploaded, in the catalog and the store."""

    def __init__(self, catalog: Catalog, store: Store) -> None:
        self._catalog = marking(catalog)
        self._store = store

    def accept(
        self, model: str, tile: int, dtype: PixelType, data: Bytes, by: User = CLUSTER
    ) -> None:
        """Check one tile of an uploaded model, and store it durably.

        Sending it again changes nothing.
        """
        ref = _tile_ref(model, tile, dtype, checksum(data))
        if memoryview(data).nbytes != ref.size:
            raise BadInputError(f"Send {tile} x {tile} {dtype} pixels, which is {ref.size} bytes.")
        if not np.isfinite(np.frombuffer(data, np.dtype(dtype).newbyteorder("<"))).all():
            raise BadInputError("The model has pixels that are not finite: set them to 0.")
        self._claim(model, by)
        self._catalog.commit({}, {f"uploads/{model}": b""})
        write(self._store, ref.key, data)

    def commit(
        self,
        model: str,
        geometry: ImageGeometry,
        pointing: Pointing,
        tile: int,
        dtype: PixelType,
        checksums: Sequence[str | None],
        by: User = CLUSTER,
        terms: TaylorTerms | None = None,
        max_uv: float | None = None,
        listed: tuple[ListedSource, ...] = (),
        drawing: ListDrawing | None = None,
        solutions: SolutionAxes | None = None,
    ) -> StoredImage:
        """Finish a model's upload by committing the list of its tiles. None is a tile of zeros.

        A model with `terms` lists each term's tiles in turn. The first also stands for the whole
        band, which only those who look at the model use.
        """
        in_plane = math.ceil(geometry.size / tile) ** 2
        wanted = in_plane * (terms.count if terms else 1)
        if len(checksums) != wanted:
            raise BadInputError(f"List all {wanted} tiles of the model, with null for empty ones.")
        refs = tuple(_tile_ref(model, tile, dtype, each) if each else None for each in checksums)
        key, missing = f"models/{model}", set(find_missing(self._store, (r.key for r in refs if r)))
        for index, ref in enumerate(refs):
            if ref and ref.key in missing and self._catalog.get(key) is None:
                self._require_no_run(model)  # which would be why
                raise BadInputError(f"Tile {index} of the model has not arrived: send it first.")
        if solutions and self._catalog.get(key) is None:
            self.is_claimed(model, by)  # which refuses another user's, before any tile is read
            solutions.check_distinct()
            sent = ((index * tile**2, ref) for index, ref in enumerate(refs) if ref)
            check_values(
                solutions, ((n, np.frombuffer(read(self._store, r), "<f8")) for n, r in sent)
            )
        refs = refs[:in_plane] + refs if terms else refs
        image = StoredImage(
            geometry,
            pointing,
            tile,
            dtype,
            refs,
            unit="Jy/pixel",
            terms=terms,
            max_uv=max_uv,
            listed=listed,
            drawing=drawing,
            solutions=solutions,
        )
        self._claim(model, by)
        made = self._catalog.commit({key: ABSENT}, {key: encode(image)})
        if made is None and (found := self.find(model)) != image:
            fate = "is already another model" if found else "was too long a pause in the upload of"
            raise ConflictError(f"There {fate} {model}: send it under a new id.")
        return image

    def find(self, model: str) -> StoredImage | None:
        entry = self._catalog.get(f"models/{model}")
        return decode(StoredImage, entry.value) if entry and entry.value != _GIVEN_UP else None

    def all(self) -> dict[str, tuple[ModelClaim, StoredImage]]:
        entries = self._catalog.scan("models/")
        kept = {key: entry for key, entry in entries.items() if entry.value != _GIVEN_UP}
        claims = decode_readable_entries(self._catalog.scan("claims/"), partial(decode, ModelClaim))
        found = {}
        for key, image in decode_readable_entries(kept, partial(decode, StoredImage)).items():
            model = key.removeprefix("models/")
            found[model] = claims.get(f"claims/{model}", _UNCLAIMED), image
        return found

    def claims(self) -> dict[str, ModelClaim]:
        """Return who owns each model id, including those of unfinished uploads and
        deleted models.
        """
        claims = decode_readable_entries(self._catalog.scan("claims/"), partial(decode, ModelClaim))
        return {key.removeprefix("claims/"): claim for key, claim in claims.items()}

    def is_claimed(self, model: str, by: User) -> bool:
        """Return whether a model id is in use already.

        Raises `ForbiddenError` if it is another user's.
        """
        if entry := self._catalog.get(f"claims/{model}"):
            by.require(decode(ModelClaim, entry.value).owner, f"The model {model}")
        return entry is not None

    def uploaded_bytes(self, model: str) -> int:
        """Return the bytes of all the tiles uploaded under a model id, whether committed or not."""
        names = (key.rpartition("/")[2].split("-") for key in self._store.keys(f"models/{model}/"))
        return sum(int(tile) ** 2 * np.dtype(dtype).itemsize for tile, dtype, _ in names)

    def deletion_change(self, model: str, by: User) -> Change:
        """Return the catalog change that deletes a model, or gives up its upload.

        It keeps the id from being used again.
        """
        entry = self._catalog.get(key := f"models/{model}")
        if entry.value == _GIVEN_UP if entry else not self.is_claimed(model, by):
            raise NotFoundError(f"There is no model {model}.")
        self._claim(model, by)
        if entry:
            return {}, {key: _GIVEN_UP}, []
        return {key: ABSENT}, {key: _GIVEN_UP}, [f"uploads/{model}"]

    def _claim(self, model: str, by: User) -> None:
        """Reserve a model id for this user, or raise if another user or a run has it.

        A run's id names a model too.
        """
        key = f"claims/{model}"
        if (entry := self._catalog.get(key)) is None:
            free = dict.fromkeys([key, *_run_keys(model), f"models/{model}"], ABSENT)
            claim = ModelClaim(by.name, cluster_time(self._catalog))
            self._catalog.commit(free, {key: encode(claim)})
            if (entry := self._catalog.get(key)) is None:
                self._require_no_run(model)
        by.require(_claim_in(entry).owner, f"The model {model}")

    def _require_no_run(self, model: str) -> None:
        if any(map(self._catalog.get, _run_keys(model))):
            raise ConflictError(f"{model} is the id of a run: send the model under a new id.")

    def uploads(self) -> dict[str, int]:
        """Return the models that may have uncommitted tiles, each with its last
        upload's version.
        """
        entries = self._catalog.scan("uploads/")
        return {key.removeprefix("uploads/"): entry.version for key, entry in entries.items()}

    def collect_idle(self, seen: Mapping[str, int]) -> dict[str, int]:
        """Clean up the uploads that have not changed since an earlier call returned `seen`.

        Returns what to pass next.
        """
        for model, version in self.uploads().items() & seen.items():
            try:
                self.collect(model, version)
            except UnreadableError as error:
                log.error("Keeping every tile of the model %s. %s", model, error)
        return self.uploads()

    def collect(self, model: str, version: int) -> None:
        """Abandon a model's upload unless it has continued, and delete its uncommitted tiles."""
        key, upload = f"models/{model}", f"uploads/{model}"
        self._catalog.commit({key: ABSENT, upload: version}, {key: _GIVEN_UP})
        if self._catalog.get(key) is None:
            return
        image = self.find(model)
        named = {ref.key for ref in image.tiles if ref} if image else set()
        delete_many(self._store, sorted(set(self._store.keys(f"{key}/")) - named))
        self._catalog.commit({upload: version}, {}, [upload])


def _run_keys(id: str) -> list[str]:
    return [f"runs/{id}", f"deleted/runs/{id}/"]


def _claim_in(entry: Entry | None) -> ModelClaim:
    return decode(ModelClaim, entry.value) if entry else _UNCLAIMED


def _tile_ref(model: str, tile: int, dtype: PixelType, digest: str) -> Ref:
    """Build the reference to a model's tile.

    The key includes the size and dtype that were checked, so a commit cannot claim others.
    """
    size = tile * tile * np.dtype(dtype).itemsize
    return Ref(f"models/{model}/{tile}-{dtype}-{digest}", size, digest)
