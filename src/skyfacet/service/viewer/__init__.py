"""A complete run's image as a pyramid of tiles, for the page's viewer."""

from typing import Annotated

from fastapi import APIRouter, Path, Query, Response
from fastapi.responses import JSONResponse
from pydantic import Field

from skyfacet.api.schemas import CHECKSUM_HEADER, Checksum, Identifier, Index, ResponseBody
from skyfacet.data.sky import Beam, ImageGeometry, Pointing
from skyfacet.errors import ConflictError, NotFoundError
from skyfacet.reporting.planes import plane_names
from skyfacet.service.context import Context, Shared
from skyfacet.service.routes.results import (
    Product,
    expired_as_not_found,
    step_named,
    unexpired_manifest,
)
from skyfacet.service.transfers import BINARY_RESPONSE
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import pixel_checksum
from skyfacet.state.images.pyramids import SIDE, Keep, NotReadyError, coarsest_level, digest_of
from skyfacet.state.runs import folder
from skyfacet.store import checksum

BUILDING_SECONDS = 0.5
"""The seconds for which one request builds a viewer's tile, before its client must ask again."""

router = APIRouter(prefix="/runs/{id}/pyramid", tags=["results"])


class PyramidInfo(ResponseBody):
    product: str = Field(description="The step's own name. Read its tiles under this name.")
    digest: str = Field(description="Of its pixels. Give it with each request for a tile.")
    geometry: ImageGeometry
    pointing: Pointing
    beam: Beam | None = None
    unit: str
    side: int = Field(description="Of every tile, in cells.")
    coarsest: int = Field(description="The last level, which is one tile.")
    is_plane: bool = Field(description="Whether it is an image of the run's `/planes`.")


class TileNotReady(ResponseBody):
    """The response while a viewer's tile is still being built. Each request builds more of it."""

    share: float


@router.get("")
def get_pyramid(context: Shared, id: Identifier, product: Product = "image") -> PyramidInfo:
    name = step_named(context, id, product)
    image = _image(context, id, name)
    levels = {"side": SIDE, "coarsest": coarsest_level(image.geometry.size)}
    names = plane_names(context.runs.get(id))
    place = {"product": name, "is_plane": bool(names and names.find(name))}
    return PyramidInfo.model_validate(vars(image) | levels | place | {"digest": _digest(image)})


@router.get(
    "/{level}/{row}/{column}",
    response_class=Response,
    responses=BINARY_RESPONSE | {202: {"model": TileNotReady}},
)
async def get_pyramid_tile(
    context: Shared,
    id: Identifier,
    level: Annotated[int, Path(ge=0, le=31)],
    row: Index,
    column: Index,
    product: Product = "image",
    keep: Keep = "peaks",
    digest: Annotated[
        Checksum | None, Query(description="The pyramid's, in case the run begins again.")
    ] = None,
) -> Response:
    """Get a viewer's tile at a zoom level, as little-endian float32 [y, x] with NaN beyond the
    image. Level 0 is the image itself.

    A cell of level k holds the greatest, or with `troughs` the least, of 2^k by 2^k pixels.
    """

    def make() -> Response:
        image = _image(context, id, product)
        if digest and digest != _digest(image):
            raise ConflictError(f"Run {id} has made {product} anew: open it again.")
        try:
            with expired_as_not_found(context, id, product):
                cells = context.pyramids.tile(image, level, row, column, keep, BUILDING_SECONDS)
        except NotReadyError as error:
            return JSONResponse(TileNotReady(share=error.share).model_dump(), 202)
        finally:
            context.deletion.empty_if_deleted(folder(id))
        body = cells.astype("<f4").tobytes()
        headers = {CHECKSUM_HEADER: checksum(body)}
        return Response(body, headers=headers, media_type="application/octet-stream")

    return await context.viewing.run(make)


def _digest(image: StoredImage) -> str:
    return digest_of(pixel_checksum(ref) if ref else None for ref in image.plane(0).tiles)


def _image(context: Context, id: str, product: str) -> StoredImage:
    image = unexpired_manifest(context, id, product).image
    if image is None:
        raise NotFoundError(f"Run {id} has no image {product}: see its products.")
    return image
