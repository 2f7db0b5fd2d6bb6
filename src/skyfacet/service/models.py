"""Models: put the tiles that are not empty, then commit the list of them."""

from functools import partial
from typing import Annotated

from fastapi import APIRouter, Query, Request

from skyfacet.schemas import LARGEST_TILE, Identifier, ImageInfo, NewModel, PixelType
from skyfacet.service.context import Shared
from skyfacet.service.transfers import BINARY_REQUEST, ChecksumHeader, upload
from skyfacet.service.views import image_info

router = APIRouter(prefix="/models", tags=["models"])


@router.post("/{model}/tiles", status_code=204, openapi_extra=BINARY_REQUEST)
async def add_tile(
    context: Shared,
    request: Request,
    model: Identifier,
    tile: Annotated[int, Query(ge=1, le=LARGEST_TILE)],
    dtype: PixelType,
    checksum: ChecksumHeader,
) -> None:
    """A bare little-endian [y, x] array in Jy/pixel, padded with zeros to `tile` pixels a side."""
    keep = partial(context.models.accept, model, tile, dtype)
    await upload(request, context.uploads, checksum, keep)


@router.put("/{model}")
async def commit_model(context: Shared, model: Identifier, new: NewModel) -> ImageInfo:
    """Make the model exist, under an id of the client's choice. It can never change."""
    commit = partial(
        context.models.commit, model, new.geometry, new.pointing, new.tile, new.dtype, new.tiles
    )
    return image_info(await context.planning.run(commit))
