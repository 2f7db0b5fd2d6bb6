"""Routes for reading the results of runs.

An image is readable once its step ends; a predicted chunk, once whole.
"""

import time
from base64 import b64encode
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query, Request, Response
from pydantic import Field, TypeAdapter

from skyfacet.api.labels import described_cube, image_label, lacks_data, require_cube
from skyfacet.api.last_pass import LastPass
from skyfacet.api.schemas import (
    Identifier,
    ImageInfo,
    Index,
    ManifestInfo,
    PlanesInfo,
    ResponseBody,
    VerificationResult,
)
from skyfacet.data.parts import ChunkPart
from skyfacet.data.planes import PlaneProduct
from skyfacet.errors import ConflictError, DamagedError, NotFoundError
from skyfacet.operations.base import Input
from skyfacet.reporting.description import last_pass_of, rejection_of
from skyfacet.reporting.planes import Planes
from skyfacet.reporting.views import image_info, manifest_info, run_status
from skyfacet.science.deconvolution.sources import SOURCE, with_columns
from skyfacet.service import second_opinions
from skyfacet.service.context import Context, Shared
from skyfacet.service.limits import REQUESTER
from skyfacet.service.transfers import BINARY_RESPONSE, Download
from skyfacet.state.artifacts import Manifest
from skyfacet.state.chunks.views import parts_of_member
from skyfacet.state.images import packing_suffix, pixel_checksum, read_tile
from skyfacet.state.records import Run
from skyfacet.state.shares import objects_of_unit, places_of_shares, read_shares
from skyfacet.store import Bytes, certain_damage_to, read

router = APIRouter(prefix="/runs/{id}", tags=["results"])
opinions_router = APIRouter(include_in_schema=False)

Product = Annotated[str, Query(max_length=64, description="One of the run's `products`.")]


def step_named(context: Context, id: str, product: str) -> str:
    """Return the name of the step that `product` refers to now.

    While a run cleans, `residual` and `model` move on.
    """
    run = context.runs.get(id)
    return run.resolve_product(product)


def unexpired_manifest(context: Context, id: str, product: str) -> Manifest:
    _require_kept(run := context.runs.get(id), product)
    return context.runs.manifest(run, product)


def _require_kept(run: Run, product: str) -> None:
    if run.has_expired(run.resolve_product(product).partition(":")[0]):
        raise NotFoundError(f"Run {run.id} no longer keeps {product}: choose from its products.")


@contextmanager
def expired_as_not_found(context: Context, id: str, product: str) -> Iterator[None]:
    """Report an image that expires while it is being read as not found, rather than as damaged."""
    try:
        yield
    except DamagedError:
        unexpired_manifest(context, id, product)
        raise


@router.get("/manifest")
def get_manifest(context: Shared, id: Identifier, product: Product = "image") -> ManifestInfo:
    """Get a finished step's counts, beside those that ingest accepted, and its image's
    checksums.
    """
    name = step_named(context, id, product)
    return manifest_info(name, unexpired_manifest(context, id, name))


@router.get("/planes")
def get_planes(context: Shared, id: Identifier) -> PlanesInfo:
    """Get a cube's sub-bands and intervals, and which of its planes are finished.

    Each of those can be read even while the run is going, or after it was cancelled.
    """
    planes = Planes(context.runs, context.runs.get(id))
    return PlanesInfo(names=planes.names, axes=planes.axes(), finished=planes.finished())


class FitsHeader(ResponseBody):
    """All that a FITS file of an image needs beside the pixels of its tiles."""

    header: str = Field(description="In whole records of 2,880 bytes.")
    rows: tuple[int, int] = Field(description="The start and stop of those that the file holds.")
    columns: tuple[int, int]


@router.get("/fits-header")
def get_fits_header(context: Shared, id: Identifier, product: Product = "image") -> FitsHeader:
    """Get the header that `skyfacet export` would write for an image."""
    from skyfacet.formats.fits import image_header_text

    run = context.runs.get(id)
    name, named = run.resolve_product(product), partial(_image_named, context, run)
    _require_kept(run, name)
    image = named(name)
    label = image_label(run_status(run), name, image, named, lambda: get_planes(context, id).axes)
    header = image_header_text(image.geometry, image.pointing, image.dtype, label)
    rows, columns = ((each.start, each.stop) for each in image.geometry.window)
    return FitsHeader(header=header, rows=rows, columns=columns)


def _image_named(context: Context, run: Run, product: str) -> ImageInfo:
    if image := context.runs.manifest(run, product).image:
        return image_info(image)
    raise NotFoundError(f"Run {run.id} has no image {product}: see its products.")


class CubeFrame(FitsHeader):
    """All that one FITS file of a cube needs beside its planes, as big-endian float32 in order."""

    tables: str = Field(description="In base 64: all that follows the last pixel.")
    blank_planes: list[int] = Field(description="Those that had no data, to be written as NaN.")


@router.get("/cube-frame")
async def get_cube_frame(context: Shared, id: Identifier, product: Product = "image") -> CubeFrame:
    """Get the header and tables that `skyfacet export --cube` would write, for such as `psf`."""
    find = partial(_cube_frame, context, id, product)
    return await context.planning.run(partial(context.run_in_child_process, find))


def _cube_frame(context: Context, id: str, product: str) -> CubeFrame:
    run, planes = context.runs.complete(id), get_planes(context, id)
    require_cube(status := run_status(run), planes.axes)
    named, beams, blank = partial(_image_named, context, run), [], []
    for plane in range(planes.names.count):
        image = named(name := planes.names.name(PlaneProduct(plane, product)))
        beams.append(image.beam)
        blank += [plane] * lacks_data(name, image, named)
    cube = described_cube(status, product, image, planes.axes)
    rows, columns = ((each.start, each.stop) for each in cube.geometry.window)
    header, tables = cube.header().tostring(), b64encode(cube.tables(beams)).decode()
    return CubeFrame(header=header, rows=rows, columns=columns, tables=tables, blank_planes=blank)


@router.get("/last-pass")
async def get_last_pass(
    context: Shared, id: Identifier, observation: Annotated[str, Query(max_length=256)]
) -> LastPass:
    """Get what is needed to find, in one observation, the outliers that a run's last pass found."""
    find = partial(_last_pass, context, id, observation)
    return await context.planning.run(partial(context.run_in_child_process, find))


def _last_pass(context: Context, id: str, observation: str) -> LastPass:
    run = context.runs.get(id)
    if (step := last_pass_of(run)) is None:
        raise NotFoundError(f"Run {id} has finished no pass over all its visibilities.")
    plan = context.runs.plan(run, step)
    parts = parts_of_member(context.store, step.observation, plan.parts, observation)
    sparing = TypeAdapter[Input | None](Input | None).validate_python(step.operation.get("spared"))
    manifest = Input(None, step.manifest).read(context.store) if step.manifest else None
    subtracted, shares = manifest.transients if manifest else (), None
    if manifest and manifest.shares:
        places = places_of_shares(plan.chunks, plan.edges)
        shares = parts_of_member(context.store, step.observation, places, observation).tolist()
    return LastPass(
        image=plan.layout.image,
        has_model=step.operation.get("model") is not None,
        rejection=rejection_of(run),
        scale=step.statistics.get("scale", 1.0) if step.kind == "solve" else 1.0,
        parts=list(map(ChunkPart.from_row, parts)),
        shares=shares,
        spared=sparing.read(context.store).spared if sparing else (),
        transients=tuple(each.source for each in subtracted),
    )


@router.get("/shares/{unit}", response_class=Response, responses=BINARY_RESPONSE)
def get_shares(context: Shared, id: Identifier, unit: Index) -> Response:
    """Download what the outliers of one unit lost in a run's last pass, if that stored it.

    It is a MessagePack array, with an entry for each chunk that `data.shares` can decode.
    """
    step = last_pass_of(context.runs.get(id))
    pages = Input(None, step.manifest).read(context.store).shares if step and step.manifest else ()
    if not (objects := objects_of_unit(context.store, pages, unit) if pages else ()):
        raise NotFoundError(f"Run {id} has no shares for a unit {unit}: see its last pass.")

    def fetch() -> list[Bytes]:
        return [msgspec.msgpack.encode(list(read_shares(context.store, objects)))]

    return Download(context.downloads, 2 * sum(each.size for each in objects), fetch)


@router.post("/verify")
async def verify_run(
    context: Shared,
    request: Request,
    id: Identifier,
    # Finds a prediction that cannot be read for want of its observation. It is off because that is
    # no fault of the run's own objects. Turn it on to learn whether a result can be exported, as
    # the command does. Its time was not measured. See
    # journal/bugs/verify-passes-an-unreadable-predict.md.
    rows: Annotated[bool, Query(description="Look for a predict's observation too.")] = False,
) -> VerificationResult:
    """Read every result of a complete run back, and check its checksums and counts."""
    began = time.monotonic()
    problems, is_complete = await _verify_in_child(context, id, rows)
    if problems and is_complete:  # any other run lacks a result, which is no damage
        seconds = 10 + 4 * (time.monotonic() - began)  # the other node may be slower
        await request.app.state.opinions.confirm_problems(id, rows, seconds)
    return VerificationResult(problems=problems)


@opinions_router.get(second_opinions.PATH)
async def give_second_opinion(context: Shared, request: Request) -> Response:
    """Tell another node whether this one too finds the damage that it has found."""
    sealed = request.headers.get(second_opinions.QUESTION_HEADER, "")
    question = await request.app.state.opinions.open(sealed)
    REQUESTER.set(replace(REQUESTER.get(), user=question.user))

    def is_damaged() -> bool:
        copies = filter(None, (question.ranges, question.spare_ranges))
        return all(any(certain_damage_to(context.store, *each) for each in copy) for copy in copies)

    try:
        if question.run:
            problems, _ = await _verify_in_child(context, question.run, question.rows)
            found = bool(problems)
        else:
            found = await context.confirming.run(is_damaged)
    except DamagedError:  # which must not set off a further question
        found = True
    opinion = second_opinions.DAMAGED if found else second_opinions.SOUND
    word = request.app.state.opinions.sign(question, opinion)
    return Response(status_code=204, headers={second_opinions.OPINION_HEADER: word})


async def _verify_in_child(context: Context, id: str, rows: bool) -> tuple[list[str], bool]:
    work = partial(_verify, context, id, rows)
    return await context.verifying.run(partial(context.run_in_child_process, work, deadline=False))


def _verify(context: Context, id: str, rows: bool) -> tuple[list[str], bool]:
    """Read a run's results back, and return any problems and whether it was complete.

    Its owner's quota bounds the time.
    """
    problems = context.runs.verify(run := context.runs.get(id))
    for each in run.observation.originals if rows and run.kind == "predict" else ():
        try:
            problems += context.observations.find_damage(each.name, read_all=False, id=each.id)
        except (NotFoundError, ConflictError):
            problems.append(f"{each.name} has been deleted, and its prediction cannot be read.")
        except DamagedError as error:
            problems.append(str(error))
    return problems, run.state == "complete"


@router.get("/tiles/{index}", response_class=Response, responses=BINARY_RESPONSE)
def get_tile(context: Shared, id: Identifier, index: Index, product: Product = "image") -> Response:
    """Download a tile of a run's image: little-endian [y, x], padded to the full tile size.

    Tiles go row by row.
    """
    image = unexpired_manifest(context, id, product).image
    tiles = image.plane(0).tiles if image else ()
    ref = tiles[index] if index < len(tiles) else None
    if image is None or ref is None:
        raise NotFoundError(f"Run {id} has no tile {index}: see its manifest.")

    def fetch() -> list[Bytes]:
        with expired_as_not_found(context, id, product):
            if not packing_suffix(ref):
                return [read(context.store, ref)]
            return [read_tile(context.store, ref, image.tile, image.dtype).pixels.data]

    size = image.tile_bytes + ref.size * bool(packing_suffix(ref))
    return Download(context.downloads, size, fetch, pixel_checksum(ref))


@router.get("/sources/{facet}", response_class=Response, responses=BINARY_RESPONSE)
def get_sources(
    context: Shared,
    id: Identifier,
    facet: Index,
    columns: Annotated[int, Query(ge=1, le=len(SOURCE.descr))] = 6,
) -> Response:
    """Download the sources that were found on one tile of the restored image.

    Each is packed little-endian: float64 y and x in pixels, then float32 flux in Jy, peak in
    Jy/beam, width in pixels and spectral index. With `columns=8` there follow the flux of its
    island in Jy, and the number of sources in that. With `columns=21` there follow the local noise
    in Jy/beam; a fitted Gaussian's float64 y and x, and float32 flux, major and minor widths in
    pixels, and angle in radians; and the float32 errors of those six.
    What a run did not measure is NaN.
    """
    manifest = context.runs.manifest(context.runs.get(id))
    if facet >= len(manifest.sources):
        raise NotFoundError(f"Run {id} has no such list of sources: clean with --niter.")
    ref = manifest.sources[facet]

    def fetch() -> list[Bytes]:
        rows = read(context.store, ref)
        return [with_columns(rows, manifest.source_columns, columns)]

    return Download(context.downloads, ref.size, fetch)


@router.get("/spectra/{dump}", response_class=Response, responses=BINARY_RESPONSE)
def get_spectra(context: Shared, id: Identifier, dump: Index) -> Response:
    """Download one dump of dynamic spectra, as little-endian float32 [place + 1, channel].

    They are in Jy/beam, and NaN where there is no weight. The last row has the weights.
    """
    run = context.runs.get(id)
    if not (run.kind == "dynspec" and run.agenda.planes and dump < run.agenda.planes.count):
        raise NotFoundError(f"Run {id} has no spectra of a dump {dump}: see its planes.")
    [ref] = context.runs.plane(run, dump).arrays
    return Download(context.downloads, ref.size, lambda: [read(context.store, ref)])
