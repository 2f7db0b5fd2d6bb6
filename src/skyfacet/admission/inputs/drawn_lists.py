"""Whether the pixels on which a source list was drawn give its visibilities in other data too."""

from skyfacet.admission.context import AdmissionContext
from skyfacet.admission.inputs.extents import extent_of
from skyfacet.admission.inputs.model_planes import selected_ends
from skyfacet.data.directions import PhaseShift
from skyfacet.errors import BadInputError
from skyfacet.formats.rendering import Baselines
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.records import Observation

_SLACK = 1.02  # of the fastest fringe: the bounds on the same baselines may differ by 1%


def require_drawn_for(
    context: AdmissionContext, whole: Observation, model: StoredImage, id: str, max_uv: float
) -> None:
    """Raise if a model is a list that was drawn for another band, or for shorter baselines."""
    if not (drawing := model.drawing):
        return
    start, remedy = f"The model {id} is a source list that was drawn for", "give the list again."
    if drawing.band:
        low, high = drawing.band
        if not all(low <= each <= high for each in selected_ends(context, whole)):
            raise BadInputError(f"{start} {low / 1e6:.6g} to {high / 1e6:.6g} MHz: {remedy}")
    if drawing.fastest is None:
        return
    for each in whole.originals:
        extent = extent_of(context, each)
        shift = PhaseShift(each.pointing.direction, model.pointing.direction)
        bounds = Baselines(extent.reach, extent.depth, extent.longest).shifted(shift)
        bounds = bounds._replace(reach=min(bounds.reach, max_uv))
        fastest = min(bounds.fastest_fringe(drawing.radius, model.geometry.pixel), 0.5)
        if fastest > _SLACK * drawing.fastest:
            raise BadInputError(f"{start} shorter baselines than those of {each.name}: {remedy}")
