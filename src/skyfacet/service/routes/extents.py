"""The route that gives an observation's resolution and field, from which image sizes
are suggested.
"""

from functools import partial

import numpy as np
from fastapi import APIRouter

from skyfacet.data.chunks import Chunk
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.errors import ConflictError
from skyfacet.science.suggestion import ImagingLimits
from skyfacet.service.context import Context, Shared
from skyfacet.state.sources import WholeSource

MAX_READS = 32
_WILD = 4  # times the reach in u and v

router = APIRouter(prefix="/observations", tags=["observations"])


@router.get("/{name}/extent")
async def get_extent(context: Shared, name: str) -> ImagingLimits:
    """Get the longest baseline, the widest channel and the smallest dish of a sealed
    observation.
    """
    return await context.planning.run(
        partial(context.run_in_child_process, partial(_measure, context, name))
    )


def _measure(context: Context, name: str) -> ImagingLimits:
    observation = context.observations.get(name)
    source = context.source(observation)
    reach, count = _longest_baseline(source), observation.accepted.visibilities
    longest = min(max(map(_longest_corner, source.footprint_pages())), _WILD * reach)
    try:
        contents = source.contents
    except ConflictError:  # it was stored without them
        return ImagingLimits(reach, 0.0, 0.0, 0.0, count, longest)
    channels = [channel for window in contents.windows for channel in window.channels]
    widest = max(width / frequency for frequency, width in channels)
    return ImagingLimits(
        reach, SPEED_OF_LIGHT / min(channels)[0], widest, contents.dish, count, longest
    )


def _longest_baseline(source: WholeSource) -> float:
    """Find the longest unflagged baseline, in wavelengths along u or v.

    A footprint includes flagged rows, whose uvw may be wild, so the farthest chunks are read.
    """
    bounds = np.concatenate(list(map(_baseline_bounds, source.summaries())))
    found = 0.0
    for reads, index in enumerate(np.argsort(-bounds)[: MAX_READS + 1].tolist()):
        if bounds[index] <= 1.01 * found:
            break
        if reads == MAX_READS:
            return float(bounds[index])
        found = max(found, _longest_unflagged_baseline(source.chunk(index, visibilities=False)))
    return found


def _longest_corner(footprints: np.ndarray) -> float:
    corners = np.maximum(-footprints["low"], footprints["high"]).astype(float)
    return float(np.linalg.norm(corners, axis=1).max(initial=0))


def _baseline_bounds(summaries: np.ndarray) -> np.ndarray:
    boxes = summaries["footprint"]
    farthest = np.maximum(-boxes["low"], boxes["high"])[:, :2].max(axis=1)
    return farthest * (summaries["weight_sum"] > 0)


def _longest_unflagged_baseline(chunk: Chunk) -> float:
    sampling = chunk.sampling
    highest = ((chunk.weights > 0) * sampling.frequencies).max(axis=1)
    return float((np.abs(sampling.uvw[:, :2]).max(axis=1) * highest).max() / SPEED_OF_LIGHT)
