"""Routes for reading what a predict has written. A chunk is readable once it is whole."""

from itertools import takewhile
from typing import Annotated

import numpy as np
from fastapi import APIRouter, Query, Response

from skyfacet.api.schemas import MAX_PREDICTED_AT_ONCE, AbsentError, Identifier, Index
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.directions import PhaseShift
from skyfacet.service.context import Context, Shared
from skyfacet.service.transfers import BINARY_RESPONSE, CHUNK_COST, Download
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.predictions import WrittenChunks
from skyfacet.state.predictions.parcels import ParcelledChunk, predicted_coordinates
from skyfacet.state.records import VISIBILITY_BYTES, Observation, Run
from skyfacet.store import Bytes

router = APIRouter(prefix="/runs/{id}", tags=["results"])


@router.get("/predicted")
def list_predicted_chunks(context: Shared, id: Identifier) -> list[int]:
    """List the predicted chunks that can be read, even while the run is going.

    The list only ever grows.
    """
    return context.runs.predicted(context.runs.get(id))


@router.get("/predicted/{index}", response_class=Response, responses=BINARY_RESPONSE)
async def get_predicted_chunk(context: Shared, id: Identifier, index: Index) -> Response:
    """Download a predicted chunk in the format of ingest, with weights of 1, or get `absent`."""

    def fetch() -> list[Bytes]:
        run = context.runs.get(id)
        written = _written(context, run, [index])
        sampling = context.source(_stored_observation(run)).sampling(index)
        weights = np.ones((sampling.shape[0], 1), np.float32)
        return encode_chunk(Chunk(sampling, _visibilities(run, written, index, sampling), weights))

    return Download(context.downloads, CHUNK_COST, fetch)


@router.get("/parcel", response_class=Response, responses=BINARY_RESPONSE)
async def get_predicted_parcel(
    context: Shared,
    id: Identifier,
    index: Annotated[list[Index], Query(min_length=1, max_length=MAX_PREDICTED_AT_ONCE)],
) -> Response:
    """Download the first of these predicted chunks, and as many of the next as fit in 32 MiB.

    They may be compressed, in a form that is meant for Skyfacet's own client. The answer ends
    before a chunk that is not written yet, and is `absent` if that is the first.
    """
    return Download(context.downloads, CHUNK_COST, lambda: _parcel(context, id, index))


def _parcel(context: Context, id: str, indices: list[int]) -> list[Bytes]:
    run = context.runs.get(id)
    written = _written(context, run, indices)
    indices = list(takewhile(written.has, indices))
    samplings = context.source(_stored_observation(run)).samplings(indices)
    chunks, as_stored, size = list[ParcelledChunk](), [], 0
    for index, sampling in zip(indices, samplings, strict=True):
        place = None if run.observation.selection.centre else written.place(index)
        coordinates, (rows, channels) = predicted_coordinates(sampling), sampling.shape
        size += len(coordinates) + (place.size if place else VISIBILITY_BYTES * rows * channels)
        if chunks and size > CHUNK_COST:
            break
        if place:
            as_stored.append(index)
            chunks.append(ParcelledChunk(index, coordinates, b"", place.packed))
        else:
            values = np.ascontiguousarray(_visibilities(run, written, index, sampling), "<c8")
            chunks.append(ParcelledChunk(index, coordinates, values.data.cast("B"), False))
    stored = written.read_as_stored(as_stored)
    whole = (each._replace(values=stored.get(each.number, each.values)) for each in chunks)
    return [part for each in whole for part in each.encoded()]


def _written(context: Context, run: Run, indices: list[int]) -> WrittenChunks:
    """Look these chunks up, or raise if the first is absent."""
    written = context.runs.written_chunks(run, indices)
    if not (written and written.has(indices[0])):
        raise AbsentError(f"Run {run.id} has not written chunk {indices[0]}.")
    return written


def _stored_observation(run: Run) -> Observation:
    [stored] = run.observation.members or [run.observation]
    return stored


def _visibilities(run: Run, written: WrittenChunks, index: int, sampling: Sampling) -> np.ndarray:
    """Read a chunk's [row, channel] visibilities, at the observation's own phase centre."""
    values = np.frombuffer(written.read(index), "<c8").reshape(sampling.shape)
    if centre := run.observation.selection.centre:
        shift = PhaseShift(_stored_observation(run).pointing.direction, centre)
        return shift.undo(values, sampling)
    return values
