"""The route that gives an observation's resolution and field, from which image sizes
are suggested.
"""

from dataclasses import replace
from functools import partial

from fastapi import APIRouter
from fastapi.exceptions import RequestValidationError
from pydantic import TypeAdapter, ValidationError

from skyfacet.admission.inputs.extents import extent_of, listed_probes
from skyfacet.data.selection import Selection
from skyfacet.science.suggestion import ImagingLimits
from skyfacet.service.context import Context, Shared

router = APIRouter(prefix="/observations", tags=["observations"])

_SELECTION = TypeAdapter(Selection)


@router.get("/{name}/extent")
async def get_extent(
    context: Shared,
    name: str,
    flagged: bool = False,
    band: bool = False,
    probes: bool = False,
    selection: str = "{}",
) -> ImagingLimits:
    """Get the longest baseline, the widest channel and the smallest dish of a sealed
    observation. With `flagged`, `longest` covers flagged samples too, unless they are wild. With
    `band`, that is found even if the observation lists no contents, from every chunk. With
    `probes`, it lists about 64 samples on which a model can be tried, from among those of a
    `selection`, which is the JSON of a run's.
    """
    try:
        selected = _SELECTION.validate_json(selection)
    except ValidationError as error:
        raise RequestValidationError(error.errors()) from None
    measure = partial(_measure, context, name, flagged, band, selected if probes else None)
    return await context.planning.run(partial(context.run_in_child_process, measure))


def _measure(
    context: Context, name: str, flagged: bool, band: bool, probed: Selection | None
) -> ImagingLimits:
    observation = context.observations.get(name)
    extent = extent_of(context, observation, flagged, band)
    if probed is None:
        return extent
    return replace(extent, probes=listed_probes(context, observation, flagged, probed))
