"""What a run must heed if its gains subtract sources, which were outside the image of their solve.

Those belong to the gains, whatever this run shows: see journal/sources-that-gains-subtract.md.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import compress

import numpy as np

from skyfacet.admission.inputs.extents import extent_of
from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.api.schemas import NewInvert
from skyfacet.data.directions import direction_at, direction_cosines
from skyfacet.data.sky import Direction, separation
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.planning import Plan
from skyfacet.reporting.description import describe
from skyfacet.science.calibration.gains.chain import flux_of
from skyfacet.science.calibration.sources.outside import is_outside, on_pixels, pixels_about
from skyfacet.science.mosaic import Floats, SkyGrid
from skyfacet.state.artifacts import StoredGains, StoredImage
from skyfacet.state.gains import WATCHED
from skyfacet.state.images import read_region
from skyfacet.store import read

_BEAMS = 2.0  # within which a place or a listed source is that of a subtracted one
_HELD = 0.5  # of a source's flux: a model with more has that source
_HELD_BEYOND = 0.05  # likewise, beyond the image of the solve


def heed_subtracted_sources(
    builder: WorkflowBuilder,
    gains: StoredGains | None,
    new: NewInvert,
    places: Sequence[Direction] = (),
) -> None:
    """Refuse to subtract a source twice, and say if the image or its `places` would have one."""
    data = builder.observation.pointing
    if not (new.gains and gains and gains.chain and (sources := gains.chain.outside_for(data))):
        return
    if id := new.subtract or new.continue_from:
        model, context = builder.stored_image(id), builder.context
        is_run = not context.models.find(id)
        if not (is_run and describe(context.runs.get(id)).gains == new.gains):
            own = partial(_models_of_solve, builder, new.gains)
            _require_model_lacks(builder, gains, model, _grid_of_solve(builder, new.gains), own)
    for each in sources:
        is_seen = _is_seen(builder, each.l, each.m, new, places)
        keeps_changes = each.name in gains.chain.watched
        wants_changes = places or gains.chain.leaves_changes
        if not is_seen or (new.subtract and (keeps_changes or not wants_changes)):
            continue
        start = f"The gains of run {new.gains} subtract the source {each.name}"
        if places or new.subtract:
            builder.warnings.append(
                RunWarning(
                    "source_subtracted",
                    f"{start}, so the {'spectra' if places else 'images'} lack "
                    f"{'its steady flux' if keeps_changes else 'it and its changes'}: to keep it, "
                    "name gains that were solved with it inside their image.",
                )
            )
        else:
            builder.warnings.append(
                RunWarning(
                    "source_subtracted",
                    f"{start}, which is within this image. Only a restored image and its catalogue "
                    "have it.",
                )
            )


def watching(
    builder: WorkflowBuilder,
    gains: StoredGains | None,
    new: NewInvert,
    places: Sequence[Direction] = (),
) -> StoredGains | None:
    """Return gains that subtract only the steady flux of the sources where a run seeks changes.

    That is at its `places`, or in an image of some of the times from which the sky is subtracted.
    """
    if not (gains and gains.chain and gains.chain.leaves_changes and (places or new.subtract)):
        return gains
    sources = gains.chain.outside_for(builder.observation.pointing)
    watched = tuple(e.name for e in sources if _is_seen(builder, e.l, e.m, new, places))
    builder.fingerprints |= {WATCHED + name: builder.fingerprints["gains"] for name in watched}
    return replace(gains, chain=replace(gains.chain, watched=watched))


def _is_seen(
    builder: WorkflowBuilder, l: float, m: float, new: NewInvert, places: Sequence[Direction]
) -> bool:
    if not places:
        return bool(on_pixels(new.image, l, m))
    return any(_are_at(builder, direction_at(l, m, builder.observation.pointing.direction), places))


def _are_at(builder: WorkflowBuilder, source: Direction, places: Sequence[Direction]) -> list[bool]:
    longest = max(extent_of(builder.context, e).longest for e in builder.observation.originals)
    return [separation(source, each) * longest < _BEAMS for each in places]


def _grid_of_solve(builder: WorkflowBuilder, id: str) -> SkyGrid:
    run = builder.context.runs.get(id)
    plan = Plan.decode(read(builder.context.store, run.finished_with("gains")[0].plan))
    return SkyGrid(plan.layout.image, run.observation.pointing.direction)


def _models_of_solve(builder: WorkflowBuilder, id: str) -> Iterator[StoredImage]:
    """Yield the model that the run with the gains made, and any that it was given, if stored."""
    run = builder.context.runs.get(id)
    for each in filter(None, (id if run.cleans else None, run.provenance.settings.get("model"))):
        with suppress(NotFoundError, ConflictError):
            yield builder.stored_image(each)


def _require_model_lacks(
    builder: WorkflowBuilder,
    gains: StoredGains,
    model: StoredImage,
    solved: SkyGrid,
    lacking: Callable[[], Iterable[StoredImage]],
) -> None:
    """Raise if a model holds one of the sources too.

    Within the image that was `solved` on, it may rightly have a neighbour of the source. So there
    it is allowed half of the source's flux, or the pixels of a model that is known to be `lacking`.
    """
    assert gains.chain
    band = gains.solving.intervals.bands[0]
    frequencies = np.linspace(*band)

    def pixels_near(image: StoredImage, source: Direction) -> dict[tuple[float, ...], float]:
        """Return an image's Jy about a source, by the l and m of the solve's nearest pixel."""
        l, m, _ = direction_cosines(*source, image.pointing.direction).tolist()
        found, pixel = defaultdict[tuple[float, ...], float](float), solved.geometry.pixel
        for place, flux in _components_near(builder, image, l, m, frequencies):
            offsets = np.rint(direction_cosines(*place, solved.centre)[:2] / pixel)
            found[tuple((pixel * offsets).tolist())] += flux
        return found

    for each in gains.chain.outside_for(model.pointing):
        whole = float(flux_of(each, band, frequencies).mean()) or math.inf
        held = pixels_near(model, source := direction_at(each.l, each.m, model.pointing.direction))
        beyond = sum(x for (l, m), x in held.items() if is_outside(solved.geometry, l, m, rim=0.5))
        known = (pixels_near(other, source) for other in lacking())
        apart = (sum(abs(held.get(at, 0) - e.get(at, 0)) for at in held | e) for e in known)
        is_held = sum(held.values()) / whole > _HELD and all(x > _HELD * abs(whole) for x in apart)
        if is_held or beyond / whole > _HELD_BEYOND:
            raise BadInputError(
                f"The model has the source {each.name}, which the gains subtract too: take it out "
                "of the model, or subtract a run that was cleaned with these gains."
            )


def _components_near(
    builder: WorkflowBuilder, model: StoredImage, l: float, m: float, frequencies: Floats
) -> Iterator[tuple[Direction, float]]:
    """Yield the direction and the Jy of each listed source and pixel that is about this place."""
    data, image = model.pointing, model.geometry
    if places := [each.direction for each in model.listed]:
        near = _are_at(builder, direction_at(l, m, data.direction), places)
        for source in compress(model.listed, near):
            yield source.direction, float(source.flux(data.stokes, frequencies).mean())
    rows, columns = pixels_about(image, l, m)
    pixels = read_region(builder.context.store, model, rows, columns)
    for y, x in np.argwhere(pixels).tolist():
        north, west = image.pixel * (np.add([y, x], [rows.start, columns.start]) - image.size / 2)
        yield direction_at(-west, north, data.direction), float(pixels[y, x])
