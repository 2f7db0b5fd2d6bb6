"""Routes for the web page's maps of a pass's progress, across the image and the uv plane."""

import time
from functools import partial

import numpy as np
from fastapi import APIRouter
from numpy.typing import NDArray
from pydantic import Field

from skyfacet.api.schemas import Identifier, ResponseBody
from skyfacet.data.chunks import FOOTPRINT, Chunk
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.errors import ConflictError, NotFoundError
from skyfacet.reporting.description import describe
from skyfacet.service.context import Context, Shared
from skyfacet.state.chunks.views import open_source
from skyfacet.state.records import Observation, Run

UV_CELLS = 256
COVERAGE_SECONDS = 4.0
"""How long chunks are read for a map of the uv coverage. Large observations are only sampled."""

_SAMPLES_PER_CHUNK = 2**14

router = APIRouter(prefix="/runs/{id}", tags=["runs"])


class PassOutline(ResponseBody):
    step: str = Field(description="The one under way, or the last.")
    image: ImageGeometry
    facets_per_axis: int
    footprints: list[tuple[float, float, float, float, int]] = Field(
        description="Of a sample of the chunks: least u and v, then greatest u and v, "
        "in wavelengths and folded onto one half of the plane; then the visibilities."
    )


class Coverage(ResponseBody):
    """Where a run's unflagged samples, and their mirror images, lie in the uv plane."""

    reach: float = Field(description="The map spans -reach to reach wavelengths in u and in v.")
    counts: list[int] = Field(description="Of samples in 256 by 256 cells, from the greatest v.")
    share: float = Field(description="Of the chunks, that were read.")


class PassActivity(ResponseBody):
    """The progress of a running pass on each facet, and on a sample of its chunks.

    Facets are numbered row by row. Those of a predict only serve, so they have no shares.
    """

    step: str
    nodes: dict[int, str] = Field(description="By facet, where it is resident.")
    streamed: list[float] = Field(description="By facet, the share of the pass in its memory.")
    saved: dict[int, float] = Field(description="By facet, the share in its checkpoint.")
    footprints_streamed: list[int] = Field(description="Places in the outline's footprints.")


@router.get("/outline")
async def get_outline(context: Shared, id: Identifier) -> PassOutline:
    """Get the facets and the uv coverage of a run's current pass, for drawing its progress.

    This reads the whole chunk table, so ask only once.
    """
    return await context.planning.run(
        partial(context.run_in_child_process, partial(_outline, context, id))
    )


@router.get("/coverage")
async def get_coverage(context: Shared, id: Identifier) -> Coverage:
    """Get the uv coverage of a run's data, from as many chunks as can be read in a few seconds."""
    return await context.planning.run(
        partial(context.run_in_child_process, partial(_coverage, context, id))
    )


@router.get("/activity")
def get_activity(context: Shared, id: Identifier) -> PassActivity:
    """Get how far a running pass has got on each facet and across the uv plane.

    Answered from the catalog alone.
    """
    run, live = context.runs.get(id), context.runs.live(id)
    placement = live.placement if live else {}
    bits = np.unpackbits(np.frombuffer(live.sample_streamed if live else b"", np.uint8))
    return PassActivity(
        step=run.step.name,
        nodes={facet: node for node, facets in placement.items() for facet in facets},
        streamed=list(live.facets_streamed) if live else [],
        saved={facet: checkpoint.done for facet, checkpoint in run.checkpoints.items()},
        footprints_streamed=np.flatnonzero(bits).tolist(),
    )


def _is_deleted(context: Context, observation: Observation) -> bool:
    """Return whether any of a run's data have been deleted. Its results outlive them."""
    try:
        for each in observation.originals:
            context.observations.get(each.name, each.id)
    except (NotFoundError, ConflictError):  # the name may be another's by now
        return True
    return False


def _lacks_chunks(context: Context, run: Run, observation: Observation) -> bool:
    """Return whether the chunks of one of a run's steps cannot be read, as yet or any longer."""
    is_early = run.provisional or observation.state == "open"
    is_swept = observation.is_batch and run.finished is not None
    return run.kind == "mosaic" or is_early or is_swept or _is_deleted(context, observation)


def _coverage(context: Context, id: str) -> Coverage:
    run = context.runs.get(id)
    observations = (each.observation for each in run.steps)
    observation = max(observations, key=lambda each: (each.accepted.chunks, not each.is_batch))
    if _lacks_chunks(context, run, observation):
        return Coverage(reach=1.0, counts=[0] * UV_CELLS**2, share=0.0)
    source, farthest, total = open_source(context.store, observation), 0.0, 0
    for page in source.footprint_pages():  # a mean of sub-bands accepts some chunks twice
        farthest = max(farthest, float(np.abs([page["low"][:, :2], page["high"][:, :2]]).max()))
        total += len(page)
    pixel = (describe(run).image or context.runs.plan(run).layout.image).pixel
    reach = 1.06 * min(farthest, 0.5 / pixel) or 1.0
    counts = np.zeros((UV_CELLS, UV_CELLS))
    chosen = np.random.default_rng(0).choice(total, min(total, 2**14), replace=False)
    deadline, read = time.monotonic() + COVERAGE_SECONDS, 0
    while read < len(chosen) and time.monotonic() < deadline:
        counts += _count_samples(source.chunk(int(chosen[read]), visibilities=False), reach)
        read += 1
    both = np.ceil(counts + counts[::-1, ::-1]).astype(int)
    return Coverage(reach=reach, counts=both.ravel().tolist(), share=read / total)


def _count_samples(chunk: Chunk, reach: float) -> NDArray[np.float64]:
    """Estimate how many of a chunk's unflagged samples lie in each cell, as [-v, u]."""
    sampling = chunk.sampling
    size = sampling.shape[0] * sampling.shape[1]
    drawn = np.random.default_rng(size).choice(size, min(size, _SAMPLES_PER_CHUNK), replace=False)
    row, channel = np.divmod(drawn, sampling.shape[1])
    usable = np.broadcast_to(chunk.weights, sampling.shape)[row, channel] > 0
    u, v = sampling.uvw[row, :2].T * sampling.frequencies[channel] / SPEED_OF_LIGHT
    counts = np.histogram2d(-v[usable], u[usable], UV_CELLS, [(-reach, reach)] * 2)[0]
    return counts * size / len(drawn)


def _outline(context: Context, id: str) -> PassOutline:
    run = context.runs.get(id)
    plan = context.runs.plan(run)
    has_tasks = run.kind == "regroup" or "planes" in run.step.makes  # which are not chunks
    if has_tasks or _lacks_chunks(context, run, run.step.observation):
        sample = np.empty(0, FOOTPRINT)
    else:
        sample = open_source(context.store, run.step.observation).footprints(plan.sample()[0])
    corners = np.hstack([sample["low"][:, :2], sample["high"][:, :2]]).astype(float).round(2)
    sizes = sample["rows"].astype(int) * sample["channels"]
    return PassOutline(
        step=run.step.name,
        image=plan.layout.image,
        facets_per_axis=plan.layout.facets_per_axis,
        footprints=[
            (*box, size) for box, size in zip(corners.tolist(), sizes.tolist(), strict=True)
        ],
    )
