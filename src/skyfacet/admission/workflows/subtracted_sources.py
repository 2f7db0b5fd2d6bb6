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
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.api.schemas import NewInvert
from skyfacet.data.directions import direction_at, direction_cosines
from skyfacet.data.sky import Direction, Pointing, separation
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.operations.base import Input
from skyfacet.planning import Plan
from skyfacet.reporting.description import describe
from skyfacet.science.calibration import OUTSIDE_PREFIX, Span
from skyfacet.science.calibration.gains.chain import fitted_spectra, flux_of
from skyfacet.science.calibration.gains.directions import (
    Chain,
    PointSource,
    SurveyedSky,
    unused_name,
)
from skyfacet.science.calibration.gains.directions import Direction as Source
from skyfacet.science.calibration.sources.outside import is_outside, on_pixels, pixels_about
from skyfacet.science.mosaic import Floats, SkyGrid
from skyfacet.state.artifacts import StoredGains, StoredImage
from skyfacet.state.gains import LIGHT_CURVES, WATCHED
from skyfacet.state.images import read_region
from skyfacet.state.records import Run
from skyfacet.store import Store, read

_BEAMS = 2.0
_FREQUENCIES = 33
_BEYOND_BAND = 1e-6  # of a night's weight, so that its last flux stands in where no night has one
_HELD = 0.5  # of a source's flux: a model with more has that source
_HELD_BEYOND = 0.05  # likewise, beyond the image of the solve


class Share(NamedTuple):
    """Those of a job's observations that have the same gains."""

    run: Run | None  # that has calibrated them
    gains: StoredGains | None
    weight: float  # the sum of their weights
    scale: float = 1.0  # their brightness over the field's, once they are corrected

    def outside_for(self, data: Pointing) -> tuple[Source, ...]:
        return self.gains.chain.outside_for(data) if self.gains and self.gains.chain else ()


def without_any_twice(
    builder: WorkflowBuilder,
    gains: StoredGains,
    new: NewInvert,
    places: Sequence[Direction] = (),
    is_nightly: bool = False,
) -> StoredGains:
    """Return gains for an image or for spectra at some `places`, and say what those will lack.

    Raises:
        BadInputError: If the job's model has a source that the gains subtract. Those of a night
            have been through `alike_in_all`, and have none.
    """
    if not (new.gains and gains.chain and gains.chain.outside_for(builder.observation.pointing)):
        return gains
    if not is_nightly and (name := next(_in_model(builder, gains, new), None)):
        raise BadInputError(
            f"The model has the source {name}, which the gains subtract too: take it out "
            "of the model, or subtract a run that was cleaned with these gains."
        )
    gains = _watching(builder, gains, new, places)
    _warn(builder, gains, new, places)
    return gains


def alike_in_all(builder: WorkflowBuilder, new: NewInvert, shares: list[Share]) -> list[Share]:
    """Return the gains of several nights, which subtract the same sources wherever that shows.

    A source stays in all the nights' data if the job's model has it, or if it is on the image's
    pixels and some night's gains lack it. Its own gains still correct it.
    """
    data, kept = builder.observation.pointing, list[Source]()
    for share in shares:
        if not (share.run and share.gains and (sources := share.outside_for(data))):
            continue
        held = {*_in_model(builder, share.gains, new.model_copy(update={"gains": share.run.id}))}
        for each in sources:
            is_in_all = all(_among(builder, each, own.outside_for(data)) for own in shares)
            if each.name in held or (on_pixels(new.image, each.l, each.m) and not is_in_all):
                kept.append(each)

    def with_kept(share: Share) -> Share:
        names = {e.name for e in share.outside_for(data) if _among(builder, e, kept)}
        if not (names and share.gains and (chain := share.gains.chain)):
            return share
        directions = tuple(e.left_in_data() if e.name in names else e for e in chain.directions)
        gains = replace(share.gains, chain=replace(chain, directions=directions))
        return share._replace(gains=gains)

    return list(map(with_kept, shares))


def mean_sources(builder: WorkflowBuilder, shares: list[Share]) -> SurveyedSky | None:
    """Return the sources that some nights' gains subtract, with those nights' mean fluxes."""
    data, sources = builder.observation.pointing, list[Source]()
    for each in (each for share in shares for each in share.outside_for(data)):
        if not _among(builder, each, sources):
            name = unused_name(OUTSIDE_PREFIX, (own.name for own in sources))
            sources.append(replace(each, name=name))
    band = data.frequency - abs(data.bandwidth) / 2, data.frequency + abs(data.bandwidth) / 2
    hertz = np.linspace(*band, _FREQUENCIES)

    def averaged(source: Source) -> Source:
        totals, weights = np.zeros((2, len(hertz)))
        for share in shares:
            for each in _among(builder, source, share.outside_for(data)):
                assert share.gains
                [own] = share.gains.solving.intervals.bands
                nearest = hertz.clip(*own)
                weight = (share.weight or 1) * np.where(nearest == hertz, 1, _BEYOND_BAND)
                totals += weight * flux_of(each, own, nearest) / share.scale
                weights += weight
        return _with_fluxes(source, totals / weights)

    return SurveyedSky(band, tuple(map(averaged, sources))) if sources else None


def sources_beside_model(builder: WorkflowBuilder, id: str, band: Span) -> tuple[Source, ...]:
    """Return the sources that a run's model lacks since its gains subtract them.

    They are as the builder's data see them, with spectra in a `band` of those data.
    """
    context, data = builder.context, builder.observation.pointing
    if context.models.find(id) or (run := context.runs.get(id)).step.kind != "restored":
        return ()
    if not (named := run.step.operation.get("gains")):
        return ()
    found, solved = msgspec.convert(named, Input).read(context.store), run.observation.pointing
    if found.gains and (chain := found.gains.chain):
        [own] = found.gains.solving.intervals.bands
    elif found.nights and (sky := found.nights.outside):
        chain, own = Chain(sky.outside), sky.band
    else:
        return ()
    if not chain.centre:
        chain = replace(chain, centre=solved.direction, stokes=solved.stokes)
    hertz = np.linspace(*band, _FREQUENCIES).clip(*own)
    return tuple(_with_fluxes(e, flux_of(e, own, hertz)) for e in chain.outside_for(data))


def _with_fluxes(source: Source, fluxes: Floats) -> Source:
    """Return a point whose spectrum fits some Jy at even steps across a band."""
    [spectrum] = fitted_spectra(fluxes[None])
    return replace(source, points=(PointSource(source.l, source.m, tuple(spectrum.tolist())),))


def _among(builder: WorkflowBuilder, source: Source, others: Sequence[Source]) -> list[Source]:
    """List those of some sources that the data cannot tell from this one."""
    reach = reach_of_beam(builder) if others else 0
    return [each for each in others if math.hypot(each.l - source.l, each.m - source.m) < reach]


def _warn(
    builder: WorkflowBuilder, gains: StoredGains, new: NewInvert, places: Sequence[Direction]
) -> None:
    assert gains.chain
    sources = gains.chain.outside_for(builder.observation.pointing)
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


def _watching(
    builder: WorkflowBuilder, gains: StoredGains, new: NewInvert, places: Sequence[Direction]
) -> StoredGains:
    """Return gains that subtract only the steady flux of the sources where a run seeks changes.

    That is at its `places`, or in an image of some of the times from which the sky is subtracted.
    """
    if not (gains.chain and gains.chain.leaves_changes and (places or new.subtract)):
        return gains
    sources = gains.chain.outside_for(builder.observation.pointing)
    watched = tuple(e.name for e in sources if _is_seen(builder, e.l, e.m, new, places))
    curves = builder.fingerprints[LIGHT_CURVES]
    builder.fingerprints |= {WATCHED + name: curves for name in watched}
    return replace(gains, chain=replace(gains.chain, watched=watched))


def _is_seen(
    builder: WorkflowBuilder, l: float, m: float, new: NewInvert, places: Sequence[Direction]
) -> bool:
    if not places:
        return bool(on_pixels(new.image, l, m))
    return any(_are_at(builder, direction_at(l, m, builder.observation.pointing.direction), places))


def _are_at(builder: WorkflowBuilder, source: Direction, places: Sequence[Direction]) -> list[bool]:
    reach = reach_of_beam(builder)
    return [separation(source, each) < reach for each in places]


def reach_of_beam(builder: WorkflowBuilder) -> float:
    """Return the radians within which a place or a listed source is that of a subtracted one."""
    originals = builder.observation.originals
    return _BEAMS / (max(builder.longest_baseline(each) for each in originals) or 1)


def grid_of_solve(builder: WorkflowBuilder, id: str) -> SkyGrid:
    """Return the pixels on which the run `id` solved for gains."""
    run = builder.context.runs.get(id)
    plan = Plan.decode(read(builder.context.store, run.finished_with("gains")[0].plan))
    return SkyGrid(plan.layout.image, run.observation.pointing.direction)


def _models_of_solve(builder: WorkflowBuilder, id: str) -> Iterator[StoredImage]:
    """Yield the model that the run with the gains made, and any that it was given, if stored."""
    run = builder.context.runs.get(id)
    for each in filter(None, (id if run.cleans else None, run.provenance.settings.get("model"))):
        with suppress(NotFoundError, ConflictError):
            yield builder.stored_image(each)


def _in_model(builder: WorkflowBuilder, gains: StoredGains, new: NewInvert) -> Iterator[str]:
    """Yield the names of the subtracted sources that the job's model holds too."""
    if not (new.gains and (id := new.subtract or new.continue_from)):
        return
    model, context = builder.stored_image(id), builder.context
    if context.models.find(id) or describe(context.runs.get(id)).gains != new.gains:
        own = partial(_models_of_solve, builder, new.gains)
        yield from _held_by(builder, gains, model, grid_of_solve(builder, new.gains), own)


def _held_by(
    builder: WorkflowBuilder,
    gains: StoredGains,
    model: StoredImage,
    solved: SkyGrid,
    lacking: Callable[[], Iterable[StoredImage]],
) -> Iterator[str]:
    """Yield the names of the subtracted sources that a model holds.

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
            yield each.name


def mean_pixels(
    store: Store, model: StoredImage, frequencies: Floats, rows: slice, columns: slice
) -> NDArray[np.float32]:
    """Return a region of a model in Jy/pixel, as its mean over some frequencies."""
    terms = [read_region(store, model.plane(each), rows, columns) for each in model.term_planes]
    factors = model.terms.powers(frequencies).mean(axis=1) if model.terms else [1.0]
    return np.tensordot(factors, terms, 1).astype(np.float32)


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
    pixels = mean_pixels(builder.context.store, model, frequencies, rows, columns)
    for y, x in np.argwhere(pixels).tolist():
        north, west = image.pixel * (np.add([y, x], [rows.start, columns.start]) - image.size / 2)
        yield direction_at(-west, north, data.direction), float(pixels[y, x])
