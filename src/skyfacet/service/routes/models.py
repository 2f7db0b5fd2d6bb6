"""Models: put the tiles that are not empty, then commit the list of them."""

import math
from contextlib import ExitStack
from typing import Annotated

from fastapi import APIRouter, Query, Request

from skyfacet.api.schemas import (
    LARGEST_TILE,
    Identifier,
    ImageInfo,
    ModelInfo,
    NewGains,
    NewModel,
    PixelType,
)
from skyfacet.data.sky import SMALLEST_IMAGE, ImageGeometry, Pointing
from skyfacet.data.solutions import SolutionAxes
from skyfacet.errors import BadInputError
from skyfacet.reporting.views import image_info
from skyfacet.service.access.callers import Caller
from skyfacet.service.context import Context, Shared
from skyfacet.service.transfers import BINARY_REQUEST, ChecksumHeader, upload
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.cluster.users import User
from skyfacet.state.space.charges import record_bytes
from skyfacet.state.space.quotas import Usage
from skyfacet.store import Bytes

_TILE_RECORD_BYTES = 200  # a tile's key, size and checksum in the model's record
_NO_SCALE = 1e-8  # radians: gains are kept as a model is, but have no pixels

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
    return image_info(await _commit(context, caller, model, new))


@router.put("/{model}/gains", status_code=204)
async def commit_gains(context: Shared, caller: Caller, model: Identifier, new: NewGains) -> None:
    """Finish an upload whose tiles hold gains, which a predict or an invert may then name."""
    if len(new.tiles) != (wanted := math.ceil(new.axes.size / new.tile**2)):
        raise BadInputError(f"List all {wanted} tiles of the gains, with null for empty ones.")
    side = 2 * math.ceil(max(math.sqrt(wanted), SMALLEST_IMAGE / new.tile) / 2)  # of a square
    square = NewModel(
        geometry=ImageGeometry(side * new.tile, _NO_SCALE),
        pointing=Pointing(*new.axes.directions[0], frequency=1.0, bandwidth=1.0),
        tile=new.tile,
        dtype="float64",
        tiles=new.tiles + [None] * (side**2 - wanted),
    )
    await _commit(context, caller, model, square, new.axes)


async def _commit(
    context: Context, caller: User, model: str, new: NewModel, axes: SolutionAxes | None = None
) -> StoredImage:
    parts = new.geometry, new.pointing, new.tile, new.dtype, new.tiles

    def commit() -> StoredImage:
        with ExitStack() as writing:
            if context.models.find(model) is None:
                record = record_bytes((*parts, *new.sources, new.drawing, *[axes] * bool(axes)))
                record += _TILE_RECORD_BYTES * sum(map(bool, new.tiles))
                context.require_room(caller, Usage(catalog=record), writing)
            return context.models.commit(
                model, *parts, caller, new.terms, new.max_uv, new.sources, new.drawing, axes
            )

    return await context.planning.run(commit)
