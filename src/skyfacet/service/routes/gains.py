"""Tables of gains, which are readable once the step that solves for them has ended."""

import math
from functools import partial
from typing import Annotated

import numpy as np
from fastapi import APIRouter, Query, Response
from numpy.lib.recfunctions import repack_fields
from pydantic import Field

from skyfacet.api.schemas import GainsInfo, Identifier, Index, ResponseBody
from skyfacet.errors import NotFoundError
from skyfacet.service.context import Context, Shared
from skyfacet.service.transfers import BINARY_RESPONSE, Download
from skyfacet.state.gains import for_all_times, gains_of, open_gains, read_shown_tile
from skyfacet.store import Bytes, read
from skyfacet.upgrades.migration import setup_of

_DRAWN = 128  # antennas, and times

router = APIRouter(prefix="/runs/{id}/gains", tags=["results"])

Table = Annotated[
    str | None, Query(max_length=64, description="One of `gain_tables`; by default `chief_gains`.")
]


@router.get("")
def get_gains(context: Shared, id: Identifier, product: Table = None) -> GainsInfo:
    """Get the axes of a run's table of gains, and statistics of how well it fits."""
    run = context.runs.get(id)
    name, gains = gains_of(context.runs, run, product)
    gains = for_all_times(gains)  # as they were solved
    return GainsInfo(
        product=name,
        solving=setup_of(context.store, run, gains),
        summary=gains.summary,
        amplitudes_applied=gains.amplitudes_applied,
        chain=gains.chain,
        tiles=len(gains.tiles),
        direction=run.observation.pointing.direction,
        frame=run.observation.pointing.frame,
    )


class PhasePicture(ResponseBody):
    """The phases of a table of gains in the middle of its band, thinned for drawing."""

    degrees: list[list[float | None]] = Field(description="[antenna, time]; null where flagged.")
    seconds: float = Field(description="From the first time to the last.")
    frequency: float


@router.get("/phases")
async def get_phases(context: Shared, id: Identifier, product: Table = None) -> PhasePicture:
    """Get the phases of a run's gains, for at most 128 antennas and 128 times."""
    return await context.viewing.run(partial(_phases, context, id, product))


def _phases(context: Context, id: str, product: str | None) -> PhasePicture:
    _, stored = gains_of(context.runs, context.runs.get(id), product)
    table = open_gains(context.store, stored, read_tile=read_shown_tile)
    spans, frequency = table.intervals.times, table.frequencies[len(table.frequencies) // 2]
    times = np.mean(spans, axis=1)[:: math.ceil(len(spans) / _DRAWN)]
    gains = table.evaluate(times, np.array([frequency]))[:, 0].T
    gains = gains[:: math.ceil(len(gains) / _DRAWN)]
    degrees = np.where(gains == 0, None, np.angle(gains, deg=True).astype(float).round(2))  # type: ignore[call-overload]
    seconds = spans[-1][1] - spans[0][0]
    return PhasePicture(degrees=degrees.tolist(), seconds=seconds, frequency=frequency)


@router.get("/{index}", response_class=Response, responses=BINARY_RESPONSE)
def get_gain_tile(
    context: Shared, id: Identifier, index: Index, product: Table = None, levels: bool = False
) -> Response:
    """Get one tile of a run's gains, as little-endian (complex64 gain, float32 SNR, uint8 flag).

    All the tiles together are a [band, time, antenna] array. In a chain, each record goes on with
    two complex64 slopes and three coefficients for each solved direction, and the last tile is the
    logarithm of the bandpass, as complex64 [antenna, bin]. With `levels`, its records end with
    the two float32 levels of the antenna's residuals, which are 0 if they are not known.

    Those of any screens follow all these, as the chain's `screen` describes them.
    """
    gains = for_all_times(gains_of(context.runs, context.runs.get(id), product)[1])
    refs = *gains.tiles, *gains.screen_tiles
    if index >= len(refs):
        raise NotFoundError(f"These gains have tiles 0 to {len(refs) - 1}, not {index}.")

    def contents() -> list[Bytes]:
        if index >= len(gains.tiles):
            return [read(context.store, refs[index])]
        tile = read_shown_tile(context.store, gains, index)
        names = [name for name in tile.dtype.names or () if levels or name != "levels"]
        return [(repack_fields(tile[names]) if names else tile).tobytes()]

    return Download(context.downloads, 4 * refs[index].size, contents)
