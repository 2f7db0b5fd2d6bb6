"""The route for one pixel's value in each plane of a cube: its spectrum, or its light curve."""

import time
from functools import partial
from typing import Annotated

from fastapi import APIRouter, Query

from skyfacet.api.schemas import SPECTRUM_PLANES, Identifier, PixelSpectrum
from skyfacet.data.planes import MAX_PLANES, PlaneProduct
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.reporting.planes import Planes
from skyfacet.service.context import Context, Shared
from skyfacet.service.routes.results import expired_as_not_found
from skyfacet.state.images.pixels import read_pixel

READING_SECONDS = 0.5
"""After so long a request begins no further plane, however slow the store or large the tiles."""

router = APIRouter(prefix="/runs/{id}", tags=["results"])

Place = Annotated[int, Query(ge=0, description="From 0, as in the image's array.")]


@router.get("/spectrum")
async def get_spectrum(
    context: Shared,
    id: Identifier,
    x: Place,
    y: Place,
    product: Annotated[
        str, Query(max_length=64, description="Such as `psf`, `Q-image` or `MFS-image`.")
    ] = "image",
    start: Annotated[int, Query(ge=0, le=MAX_PLANES)] = 0,
    stop: Annotated[int, Query(ge=0)] = MAX_PLANES,
    step: Annotated[int, Query(ge=1, le=MAX_PLANES)] = 1,
) -> PixelSpectrum:
    """Get one pixel of a cube's planes `start:stop:step`, which go by interval and then sub-band.

    An answer has at most 256 of them, and fewer if they are slow to read: go on from its `next`.
    """
    planes = slice(start, stop, step)
    return await context.viewing.run(partial(_spectrum, context, id, product, (y, x), planes))


def _spectrum(
    context: Context, id: str, product: str, pixel: tuple[int, int], wanted: slice
) -> PixelSpectrum:
    planes = Planes(context.runs, context.runs.get(id))
    names, kind, is_mean = planes.names, product.removeprefix("MFS-"), product.startswith("MFS-")
    if kind == "image":  # which, as everywhere, is that of the first Stokes parameter
        kind = next((each for each in names.products if each.endswith(kind)), kind)
    if kind not in names.products or (is_mean and not names.has_means):
        advice = f"choose from {', '.join(names.products)}" if names.products else "name a cube"
        raise NotFoundError(f"The planes of run {id} have no {product}: {advice}.")
    numbers = range(names.intervals if is_mean else names.count)[wanted]
    values, deadline = list[float | None](), time.monotonic() + READING_SECONDS
    for number in numbers[:SPECTRUM_PLANES]:
        values.append(_value(context, planes, PlaneProduct(number, kind, is_mean), *pixel))
        if time.monotonic() >= deadline:
            break
    return PixelSpectrum(values=values, next=next(iter(numbers[len(values) :]), None))


def _value(context: Context, planes: Planes, which: PlaneProduct, y: int, x: int) -> float | None:
    try:
        record = planes.record(which)
    except ConflictError:
        return None
    manifest = record.images[which.product]
    assert manifest.image
    (height, width), (rows, columns) = manifest.image.geometry.sides, manifest.image.geometry.window
    if y >= height or x >= width:
        raise BadInputError(
            f"The image has no pixel ({x}, {y}): give x below {width}, and y below {height}."
        )
    if not any(each.gridded_weight for each in manifest.counted):
        return None
    place = rows.start + y, columns.start + x
    with expired_as_not_found(context, planes.run.id, planes.names.name(which)):
        return read_pixel(context.store, manifest.image, *place, record.blocks)
