"""Ingest: open an observation, put its chunks in any order through any nodes, seal it."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Annotated

from fastapi import APIRouter, Query, Request, Response
from fastapi.concurrency import run_in_threadpool
from fastapi.responses import StreamingResponse

from skyfacet.admission.following.room import take_room_for_upload
from skyfacet.api.schemas import (
    MAX_CHUNKS_AT_ONCE,
    Checksum,
    DeliveryInfo,
    Identifier,
    Index,
    IngestProgress,
    NewDelivery,
    NewObservation,
    NewStreamedObservation,
    ObservationInfo,
    Seal,
)
from skyfacet.data.contents import HIGHEST_FREQUENCY, LOWEST_FREQUENCY, Contents
from skyfacet.data.merging import SourceFile
from skyfacet.data.sky import HIGHEST_DECLINATION, Pointing
from skyfacet.errors import BadInputError, ForbiddenError, NotFoundError, StoreFullError
from skyfacet.reporting.views import observation_info
from skyfacet.service.access.callers import Caller
from skyfacet.service.access.earlier_clients import (
    ClientFormat,
    format_to_export,
    require_format,
    require_format_of_users,
)
from skyfacet.service.context import Context, Shared
from skyfacet.service.transfers import (
    BINARY_REQUEST,
    BINARY_RESPONSE,
    CHUNK_COST,
    ChecksumHeader,
    Download,
    upload,
)
from skyfacet.state.chunks import objects as chunk_objects
from skyfacet.state.chunks.sources import require_affordable_tally
from skyfacet.state.chunks.table import ROW
from skyfacet.state.cluster.users import User
from skyfacet.state.observations import streamed_observation
from skyfacet.state.observations.senders import RECORD_BYTES
from skyfacet.state.records import Observation, SimulationSpec, encode
from skyfacet.state.space.charges import record_bytes
from skyfacet.state.space.quotas import Usage
from skyfacet.store import Bytes

_REMEMBERED_WRITERS = 1000
_ROW_BYTES = ROW.itemsize + 1000  # with the keys that a chunk's commit writes
_OBSERVATION_BYTES = 500  # of a record, beyond what the request gives

router = APIRouter(prefix="/observations", tags=["observations"])
ObservationId = Annotated[
    Identifier | None,
    Query(description="As given on opening, so as never to stray into a later use of the name."),
]


@router.get("", response_model=list[ObservationInfo])
def list_observations(context: Shared) -> Response:
    return StreamingResponse(context.listing.observations(), media_type="application/json")


@router.get("/{name}")
def get_observation(context: Shared, name: str, id: ObservationId = None) -> ObservationInfo:
    return observation_info(context.observations.get(name, id))


@router.put("/{name}")
def open_observation(
    context: Shared, caller: Caller, known: ClientFormat, name: str, new: NewObservation
) -> ObservationInfo:
    """Begin an ingest, or resume one from the same source. The answer may be already sealed."""
    _require_usable(new.pointing, new.contents)
    is_rounded_file = bool(new.pointing.bits and new.senders)  # which could lose faint sources
    require_format(known, 7 * is_rounded_file, "the bits that a row needs")
    recipe = SimulationSpec(**new.recipe.model_dump()) if new.recipe else None
    context.observations.require_own_stokes_siblings(name, caller.owner(new.owner))
    record = record_bytes([name, new.pointing, new.fingerprint, recipe]) + _OBSERVATION_BYTES
    record += new.senders * RECORD_BYTES
    source = new.pointing, new.fingerprint, recipe, new.contents, new.senders
    with _room_if_new(context, caller, name, Usage(len(encode(new.contents)), record)):
        opened = context.observations.open(name, caller.owner(new.owner), *source)
    _remember_writer(context, caller, name)
    return observation_info(opened)


def _require_usable(pointing: Pointing, contents: Contents | None) -> None:
    """Refuse what no run could use. Their classes cannot, since what is stored must still open."""
    if abs(pointing.declination) > HIGHEST_DECLINATION:
        raise BadInputError("Give the phase centre in radians, with a declination within pi / 2.")
    widths = [max(each.widths) for each in contents.windows] if contents else []
    widest = max([abs(pointing.bandwidth), *widths])
    if not (LOWEST_FREQUENCY <= pointing.frequency <= HIGHEST_FREQUENCY >= widest):
        raise BadInputError(
            "The band's frequency or width is not a usable number of hertz: "
            "repair the observation's metadata."
        )


@router.put("/{name}/senders/{sender}")
def declare_files(
    context: Shared,
    caller: Caller,
    name: str,
    sender: Index,
    new: NewDelivery,
    id: ObservationId = None,
) -> DeliveryInfo:
    """Declare the files that one sender will ingest, and get the indices for their chunks.

    It is safe to repeat.
    """
    _require_usable(new.description.pointing, new.description.contents)
    wanted = Usage(len(encode(new.description)))
    with ExitStack() as writing:
        try:
            context.require_room(caller, wanted, writing, afresh=False)
        except (ForbiddenError, StoreFullError):
            observation = context.observations.versioned(name)[0]
            if not context.observations.deliveries(observation).of(sender):  # it can only repeat
                raise
        context.catalog.admit()
        declared = context.observations.declare(
            name, sender, new.fingerprint, new.description, id, caller, new.version
        )
    return DeliveryInfo.model_validate(declared)


@router.get("/{name}/progress")
def get_ingest_progress(context: Shared, name: str, id: ObservationId = None) -> IngestProgress:
    """Get the files that all senders have declared, and the ranges of chunks that have arrived.

    Short at any size.
    """
    observations = context.observations
    observation, _ = observations.versioned(name, id)
    received = [(run.start, run.stop) for run in observations.received_ranges(name)]
    deliveries = map(DeliveryInfo.model_validate, observations.deliveries(observation).each)
    return IngestProgress(deliveries=list(deliveries), received=received)


@router.get("/{name}/files")
def get_source_files(
    context: Shared, known: ClientFormat, name: str, id: ObservationId = None
) -> list[SourceFile]:
    """Get the files that a sealed observation came from, in the order of its chunks.

    A regrouped copy has its original's one file. If it cannot name one, the answer is 409.
    """
    files = context.observations.source_files(context.observations.get(name, id))
    if id:  # every export to a Measurement Set asks so, and nothing else that only exports ask
        is_scaled = any(each.scaled_weights for each in files)
        require_format(known, 6 * is_scaled, f"the weights of {name}")
        require_format_of_users(context, known, chunk_objects.folder(id), format_to_export)
    return files


@contextmanager
def _room_if_new(context: Context, caller: User, name: str, wanted: Usage) -> Iterator[None]:
    """Hold room and quota, unless the observation exists already and so needs no more."""
    with ExitStack() as writing:
        try:
            context.observations.get(name)
        except NotFoundError:
            context.require_room(caller, wanted, writing)
            context.catalog.admit()
        yield


def _remember_writer(context: Context, caller: User, name: str) -> None:
    if len(context.writers) >= _REMEMBERED_WRITERS:
        context.writers.clear()
    context.writers.add((caller.name, name))


def _upload_check(
    context: Context, caller: User, name: str, indices: list[int]
) -> Callable[[int, ExitStack], None]:
    """Return the check of ownership and room to make before an upload.

    Remembering the owner saves each chunk a read of the catalog. Accepting it checks again.
    """
    known = caller.admin or (caller.name, name) in context.writers

    def authorise(size: int, writing: ExitStack) -> None:
        if not known:
            context.observations.versioned(name, by=caller)
            _remember_writer(context, caller, name)
        try:
            context.require_room(caller, Usage(size), writing, afresh=False)
        except (ForbiddenError, StoreFullError):
            if not context.observations.has_accepted(name, indices):  # a repeat takes no room
                take_room_for_upload(context, name, size, caller, writing)

    return authorise


@router.get("/{name}/contents")
async def get_contents(context: Shared, name: str, id: ObservationId = None) -> Contents:
    """Get the spectral windows, times and antennas of a sealed observation."""
    return await context.planning.run(
        partial(context.run_in_child_process, partial(_contents, context, name, id))
    )


def _contents(context: Context, name: str, id: str | None) -> Contents:
    return context.source(context.observations.get(name, id)).contents


@router.put("/{name}/streamed")
async def add_streamed_observation(
    context: Shared, caller: Caller, name: str, new: NewStreamedObservation
) -> ObservationInfo:
    """Add a simulation that is generated whenever a run wants it, and is never stored."""
    recipe = SimulationSpec(**new.recipe.model_dump())
    owner = caller.owner(new.owner)

    def add() -> Observation:
        require_affordable_tally(recipe)
        context.observations.require_own_stokes_siblings(name, owner)
        record = record_bytes([name, recipe]) + _OBSERVATION_BYTES
        tally = partial(streamed_observation, name, owner, recipe)
        with _room_if_new(context, caller, name, Usage(catalog=record)):
            return context.observations.create(context.run_in_child_process(tally))

    return observation_info(await context.planning.run(add))


def _accept(
    context: Context, caller: User, name: str, id: str | None, indices: list[int], body: Bytes
) -> None:
    if id is None:  # If the sender still waits after this read, it meant no later use of the name.
        id = context.observations.versioned(name, by=caller)[0].id
    context.catalog.admit(len(indices) * _ROW_BYTES)
    context.observations.accept_several(name, indices, body, id, caller)


@router.put("/{name}/chunks/{index}", status_code=204, openapi_extra=BINARY_REQUEST)
async def put_chunk(
    context: Shared,
    caller: Caller,
    request: Request,
    name: str,
    index: Index,
    checksum: ChecksumHeader,
    id: ObservationId = None,
) -> None:
    """Upload one chunk, which is acknowledged only once it is durable.

    Sending the same chunk again is harmless.
    """
    keep = partial(_accept, context, caller, name, id, [index])
    check = _upload_check(context, caller, name, [index])
    await upload(request, context.uploads, checksum, check, keep)


@router.put("/{name}/chunks", status_code=204, openapi_extra=BINARY_REQUEST)
async def put_chunks(
    context: Shared,
    caller: Caller,
    request: Request,
    name: str,
    index: Annotated[list[Index], Query(min_length=1, max_length=MAX_CHUNKS_AT_ONCE)],
    checksum: ChecksumHeader,
    id: ObservationId = None,
) -> None:
    """Upload several chunks end to end, with an `index` for each.

    They share one object and commit.
    """
    keep = partial(_accept, context, caller, name, id, index)
    check = _upload_check(context, caller, name, index)
    await upload(request, context.uploads, checksum, check, keep)


@router.get("/{name}/chunks/{index}", response_class=Response, responses=BINARY_RESPONSE)
async def get_chunk(context: Shared, name: str, index: Index, id: ObservationId = None) -> Response:
    """Download one chunk of a sealed observation, as it was accepted."""
    observation = await run_in_threadpool(context.observations.get, name, id)
    if observation.streamed:  # what generating it costs is up to whoever wrote the recipe
        generate = partial(_generated_chunk, context, observation, index)
        body = await context.planning.run(partial(context.run_in_child_process, generate))
        return Download(context.downloads, len(body), lambda: [body])
    return Download(context.downloads, CHUNK_COST, partial(_chunk, context, observation, index))


def _chunk(context: Context, observation: Observation, index: int) -> list[Bytes]:
    source = context.source(observation)
    if index >= observation.accepted.chunks:
        raise NotFoundError(f"{observation.name} has only {observation.accepted.chunks} chunks.")
    return source.encoded(index)


def _generated_chunk(context: Context, observation: Observation, index: int) -> bytes:
    return b"".join(_chunk(context, observation, index))


@router.get("/{name}/chunks/{index}/checksum")
def get_chunk_checksum(
    context: Shared,
    name: str,
    index: Index,
    id: ObservationId = None,
    # Finds a chunk that the store has lost or damaged. It is off because it reads the whole chunk,
    # which was not timed. An ingest that is repeated turns it on, to mend such chunks. See
    # journal/bugs/ingest-again-does-not-mend.md.
    stored: Annotated[bool, Query(description="Read it, and answer 404 if it is damaged.")] = False,
) -> Checksum:
    """Get an accepted chunk's checksum, by which a resumed ingest notices a changed source."""
    return context.observations.chunk_checksum(name, index, id, stored)


@router.get("/{name}/chunks")
def list_received_chunks(context: Shared, name: str) -> list[int]:
    """List the chunks that an observation has accepted, which a resumed ingest can skip."""
    return context.observations.received(name)


@router.post("/{name}/seal")
async def seal_observation(
    context: Shared, caller: Caller, name: str, seal: Seal, id: ObservationId = None
) -> ObservationInfo:
    """End the ingest. From now on the observation can be imaged, and can never change."""
    close = partial(context.observations.seal, name, seal.chunks, id, caller)
    return observation_info(await context.planning.run(close))


@router.delete("/{name}", status_code=204)
def abandon_observation(
    context: Shared,
    caller: Caller,
    name: str,
    id: ObservationId = None,
    if_empty: Annotated[bool, Query(description="Leave it if it has accepted a chunk.")] = False,
) -> None:
    """Give up an ingest that was not sealed, and free its name. With `id`, safe to repeat."""
    observations = context.observations
    (observations.abandon_if_empty if if_empty else observations.abandon)(name, id, caller)
