"""Models: put the tiles that are not empty, then commit the list of them."""

from contextlib import ExitStack
from typing import Annotated

from fastapi import APIRouter, Query, Request

from skyfacet.api.schemas import LARGEST_TILE, Identifier, ImageInfo, ModelInfo, NewModel, PixelType
from skyfacet.reporting.views import image_info
from skyfacet.service.access.callers import Caller
from skyfacet.service.context import Shared
from skyfacet.service.transfers import BINARY_REQUEST, ChecksumHeader, upload
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.space.charges import record_bytes
from skyfacet.state.space.quotas import Usage
from skyfacet.store import Bytes

_TILE_RECORD_BYTES = 200  # a tile's key, size and checksum in the model's record

router = APIRouter(prefix="/models", tags=["models"])


@router.get("")
def list_models(context: Shared) -> list[ModelInfo]:
    return [ModelInfo(id=id, **vars(claim)) for id, (claim, _) in context.models.all().items()]


@router.post("/{model}/tiles", status_code=204, openapi_extra=BINARY_REQUEST)
async def add_tile(
    context: Shared,
    caller: Caller,
    request: Request,
    model: Identifier,
    tile: Annotated[int, Query(ge=1, le=LARGEST_TILE)],
    dtype: PixelType,
    checksum: ChecksumHeader,
) -> None:
    """Upload a tile of a model: little-endian [y, x] in Jy/pixel, zero-padded to `tile` a side."""

    def authorise(size: int, writing: ExitStack) -> None:
        claim = 0 if context.models.is_claimed(model, caller) else record_bytes(None)
        context.require_room(caller, Usage(size, claim), writing, afresh=False)

    def keep(body: Bytes) -> None:
        context.models.accept(model, tile, dtype, memoryview(body), caller)
        context.deletion.empty_if_deleted(f"models/{model}/")

    await upload(request, context.uploads, checksum, authorise, keep)


@router.put("/{model}")
async def commit_model(
    context: Shared, caller: Caller, model: Identifier, new: NewModel
) -> ImageInfo:
    """Finish uploading a model, under an id of the client's choice. It can never change."""
    parts = new.geometry, new.pointing, new.tile, new.dtype, new.tiles

    def commit() -> StoredImage:
        with ExitStack() as writing:
            if context.models.find(model) is None:
                record = record_bytes((*parts, *new.sources, new.drawing))
                record += _TILE_RECORD_BYTES * sum(map(bool, new.tiles))
                context.require_room(caller, Usage(catalog=record), writing)
            return context.models.commit(
                model, *parts, caller, new.terms, new.max_uv, new.sources, new.drawing
            )

    return image_info(await context.planning.run(commit))
