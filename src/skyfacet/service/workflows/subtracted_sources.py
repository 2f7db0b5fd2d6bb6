"""What a run must heed if its gains subtract sources, which were outside the image of their solve.

Those belong to the gains, whatever this run shows: see journal/sources-that-gains-subtract.md.
"""

import math
from collections.abc import Sequence

import numpy as np

from skyfacet.api.schemas import NewInvert
from skyfacet.data.directions import direction_at
from skyfacet.data.sky import Direction, separation
from skyfacet.errors import BadInputError
from skyfacet.science.calibration.chain import flux_of
from skyfacet.science.calibration.outside import is_outside, on_pixels
from skyfacet.service.description import describe
from skyfacet.service.extents import extent_of
from skyfacet.service.workflows.builder import WorkflowBuilder
from skyfacet.state.artifacts import StoredGains, StoredImage
from skyfacet.state.images import read_region

_BEAMS = 2.0  # within which a place or a listed source is that of a subtracted one
_PIXELS = 4  # likewise, for a model's pixels
_HELD = 0.5  # of a source's flux: a model with more has that source


def heed_subtracted_sources(
    builder: WorkflowBuilder,
    gains: StoredGains | None,
    new: NewInvert,
    places: Sequence[Direction] = (),
) -> None:
    """Refuse to subtract a source twice, and say if the image or its `places` would have one."""
    data = builder.observation.pointing
    if not (gains and gains.chain and (sources := gains.chain.outside_for(data))):
        return
    if new.subtract:
        model, context = builder.stored_image(new.subtract), builder.context
        is_run = not context.models.find(new.subtract)
        if not (is_run and describe(context.runs.get(new.subtract)).gains == new.gains):
            _require_model_lacks(builder, gains, model)
        return
    for each in sources:
        at = direction_at(each.l, each.m, data.direction)
        if places and any(_are_at(builder, at, places)):
            builder.warnings.append(
                f"The gains of run {new.gains} subtract the source {each.name}, so the spectra "
                "lack it: to keep it, name gains that were solved with it inside their image."
            )
        elif not places and on_pixels(new.image, each.l, each.m):
            builder.warnings.append(
                f"The gains of run {new.gains} subtract the source {each.name}, which is within "
                "this image. Only a restored image and its catalogue have it."
            )


def _are_at(builder: WorkflowBuilder, source: Direction, places: Sequence[Direction]) -> list[bool]:
    longest = max(extent_of(builder.context, e).longest for e in builder.observation.originals)
    return [separation(source, each) * longest < _BEAMS for each in places]


def _require_model_lacks(builder: WorkflowBuilder, gains: StoredGains, model: StoredImage) -> None:
    """Raise if a model holds one of the sources too.

    Its outermost pixels do not count, since the solve's own model may have a neighbour there.
    """
    assert gains.chain
    band, image = gains.solving.intervals.bands[0], model.geometry
    data, frequencies = model.pointing, np.linspace(*band)
    for each in gains.chain.outside_for(data):
        held = 0.0
        if model.listed:
            at = direction_at(each.l, each.m, data.direction)
            near = _are_at(builder, at, [source.direction for source in model.listed])
            own = (source for source, is_near in zip(model.listed, near, strict=True) if is_near)
            held = sum(float(source.flux(data.stokes, frequencies).mean()) for source in own)
        if not is_outside(image, each.l, each.m, rim=-_PIXELS):
            y, x = (round(image.size / 2 + e / image.pixel) for e in (each.m, -each.l))
            region = (slice(e - _PIXELS, e + _PIXELS + 1) for e in (y, x))
            held += float(read_region(builder.context.store, model, *region).sum())
        if held / (float(flux_of(each, band, frequencies).mean()) or math.inf) > _HELD:
            raise BadInputError(
                f"The model has the source {each.name}, which the gains subtract too: take it out "
                "of the model, or subtract a run that was cleaned with these gains."
            )
