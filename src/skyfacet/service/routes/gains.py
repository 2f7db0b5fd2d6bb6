"""Tables of gains, which are readable once the step that solves for them has ended."""

from typing import Annotated

from fastapi import APIRouter, Query, Response

from skyfacet.api.schemas import GainsInfo, Identifier, Index
from skyfacet.errors import NotFoundError
from skyfacet.service.context import Shared
from skyfacet.service.transfers import BINARY_RESPONSE, Download
from skyfacet.state.gains import gains_of, read_gain_tile

router = APIRouter(prefix="/runs/{id}/gains", tags=["results"])

Table = Annotated[
    str | None, Query(max_length=64, description="One of `gain_tables`; by default `chief_gains`.")
]


@router.get("")
def get_gains(context: Shared, id: Identifier, product: Table = None) -> GainsInfo:
    """Get the axes of a run's table of gains, and statistics of how well it fits."""
    run = context.runs.get(id)
    name, gains = gains_of(context.runs, run, product)
    return GainsInfo(
        product=name,
        solving=gains.solving,
        summary=gains.summary,
        amplitudes_applied=gains.amplitudes_applied,
        chain=gains.chain,
        tiles=len(gains.tiles),
        direction=run.observation.pointing.direction,
    )


@router.get("/{index}", response_class=Response, responses=BINARY_RESPONSE)
def get_gain_tile(context: Shared, id: Identifier, index: Index, product: Table = None) -> Response:
    """Get one tile of a run's gains, as little-endian (complex64 gain, float32 SNR, uint8 flag).

    All the tiles together are a [band, time, antenna] array. In a chain, each record goes on with
    two complex64 slopes and three coefficients for each solved direction, and the last tile is the
    logarithm of the bandpass, as complex64 [antenna, bin].
    """
    _, gains = gains_of(context.runs, context.runs.get(id), product)
    if index >= len(gains.tiles):
        raise NotFoundError(f"These gains have tiles 0 to {len(gains.tiles) - 1}, not {index}.")
    return Download(
        context.downloads,
        3 * gains.tiles[index].size,
        lambda: [read_gain_tile(context.store, gains, index).tobytes()],
    )
