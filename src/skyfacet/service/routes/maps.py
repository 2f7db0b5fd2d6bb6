"""Routes for the web page's maps of a pass's progress, across the image and the uv plane."""

from functools import partial

import numpy as np
from fastapi import APIRouter
from pydantic import Field

from skyfacet.api.schemas import Identifier, ResponseBody
from skyfacet.data.sky import ImageGeometry
from skyfacet.service.context import Context, Shared
from skyfacet.state.views import open_source

router = APIRouter(prefix="/runs/{id}", tags=["runs"])


class PassOutline(ResponseBody):
    step: str = Field(description="The one under way, or the last.")
    image: ImageGeometry
    facets_per_axis: int
    footprints: list[tuple[float, float, float, float, int]] = Field(
        description="Of a sample of the chunks: least u and v, then greatest u and v, "
        "in wavelengths and folded onto one half of the plane; then the visibilities."
    )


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


def _outline(context: Context, id: str) -> PassOutline:
    run = context.runs.get(id)
    plan = context.runs.plan(run)
    chunks = plan.sample()[0][: 0 if run.kind == "regroup" else None]  # its units are not chunks
    sample = open_source(context.store, run.step.observation).footprints(chunks)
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
