"""From a request for a mosaic to its workflow: its runs, checked, and its pixels and tiles."""

import math
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import combinations, permutations

import numpy as np

from skyfacet.admission.context import AdmissionContext
from skyfacet.admission.inputs import frames_differ_in
from skyfacet.admission.inputs.repeats import require_no_shared_samples
from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.admission.workflows.model_cover import Footprint, shows_in, source_shows_in
from skyfacet.admission.workflows.mosaic_norths import PolarisedPointing, require_alike_norths
from skyfacet.api.beams import beam_for
from skyfacet.api.schemas import NewMosaic, RunDescription
from skyfacet.data.directions import direction_at
from skyfacet.data.planes import AxisCell, PlaneAxes, PlaneNames, PlaneProduct
from skyfacet.data.sky import (
    SAME_POINTING,
    SMALLEST_IMAGE,
    Direction,
    ImageGeometry,
    direction_text,
    fewest_bits,
    separation,
)
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.operations.base import PIXEL_BYTES, Dataset, Input
from skyfacet.planning import WorkerResources, task_plan
from skyfacet.planning.memory import MIB, PROCESS_BYTES, SLACK
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.reporting.description import describe
from skyfacet.reporting.planes import Planes
from skyfacet.reporting.views import run_status
from skyfacet.science.mosaic import SkyGrid, enclosing, middle_of
from skyfacet.science.noise_map import least_noise_in, noise_in
from skyfacet.science.pixel_spectra import needs_spectra
from skyfacet.science.primary_beam import beam_called
from skyfacet.state.artifacts import StoredImage, refs_in
from skyfacet.state.cubes.planes import PLANES
from skyfacet.state.records import Observation, Run, derived_id, encode
from skyfacet.state.runs import Runs, folders_of
from skyfacet.store import Ref, Store
from skyfacet.workflows import Cube, Image, workflow_of
from skyfacet.workflows.mosaic import (
    KEPT_BEAMS,
    PRODUCTS,
    JoinedRun,
    JoinedRuns,
    Mosaic,
    grid_of,
    tile_regions,
)

_FURTHEST = 30  # degrees from the mosaic's centre, where the sky is foreshortened by 13%
_SAME_BAND, _SAME_FREQUENCY = 0.1, 0.01  # of its width, and of its middle
_NARROW = 0.003  # of its middle: flags in such a band change the beam at the rim by under 1%
_BEAM_PIXELS = 4  # across a restoring beam, if the first plane has none for want of data
_MOST_TILES, _MOST_ACROSS = 2**19, 128  # in all, and along a side
_TILE, _VAST_TILE = 1024, 2048  # the latter reads each of the runs' own large tiles less often
_MARGIN = 600  # pixels about a tile that are read for smoothing and for the cells of noise
_READ_PIXEL_BYTES, _TILE_PIXEL_BYTES, _BAND_BYTES = 60, 120, 2 * MIB
_RESTORING_PLANES = 8  # of single precision: the memory for convolving one term of a model
_RECORD_BYTES = 400  # of memory, to list one plane of one run
_TASK_SECONDS, _PIXEL_SECONDS = 0.05, 5e-7  # for any unit, and for each pointing at a pixel


@dataclass(frozen=True)
class _Imaged:
    """A complete run, with the manifest of its image or its planes, and its first image."""

    run: Run
    made: RunDescription
    result: Ref
    image: StoredImage
    axes: PlaneAxes

    @property
    def lacks_continuum(self) -> bool:
        return self.made.model.is_subtracted or self.made.continuum_order is not None

    @property
    def beam_width(self) -> float:
        image = self.image
        return image.beam.major if image.beam else _BEAM_PIXELS * image.geometry.pixel

    @property
    def bands(self) -> tuple[AxisCell, ...]:
        where = self.image.pointing
        return self.axes.bands or (AxisCell(0, where.frequency, where.bandwidth),)


def mosaic_workflow(
    builder: WorkflowBuilder, new: NewMosaic, resources: WorkerResources
) -> tuple[Mosaic, Observation]:
    """Plan a mosaic, and return it with an observation of no chunks. This stores nothing.

    It needs only its runs, so their observations may have been deleted.
    """
    found = [_imaged(builder.context.runs, id) for id in new.runs]
    first, documents, grid = found[0], builder.documents, _grid(new, found)
    for other in found[1:]:
        _require_alike(first, other, grid.geometry)
    _require_one_frame_of_feeds(builder, found)
    _require_own_data(builder.context, found)
    if first.axes.count == 1 and (new.cube or new.rest_frequency):
        raise BadInputError("These runs made single images: leave out --cube and --rest-frequency.")
    if new.cube:
        first.axes.require_one_file()
    joined = [_joined(builder, each, new.primary_beam, grid) for each in found]
    places = [(each, _footprint(each, own)) for each, own in zip(found, joined, strict=True)]
    if first.image.pointing.stokes in "QU":
        require_alike_norths([_polarised(*each) for each in places])
    _require_one_sky(builder, places, grid)
    _require_same_sources(builder.context.store, places, grid)
    window = np.transpose([(each.start, each.stop) for each in grid.geometry.window])
    covered = sum(np.ptp(np.clip(each.bounds, *window), axis=0).prod() for each in joined)
    if not covered:
        raise BadInputError("None of these images reaches the mosaic: check --centre and --size.")
    tile, gridder_bytes = _tile(new, grid.geometry, found, resources)
    planes, is_vast = first.axes.count, grid.geometry.size > _MOST_ACROSS * tile
    if is_vast or (tiles := planes * len(tile_regions(grid.geometry, tile))) > _MOST_TILES:
        raise BadInputError(
            f"This mosaic has too many tiles of {tile} pixels: give a coarser --scale, or make it "
            "in parts with --centre and --size."
        )
    runs = documents.add("runs", encode(JoinedRuns(joined)))
    pointing = replace(first.image.pointing.at(grid.centre), field="", beam_centre=None, h5parms=())
    pointing = replace(pointing, bits=fewest_bits(each.image.pointing for each in found))
    name = f"{len(found)} pointing{'s' * (len(found) > 1)}"
    observation = Observation(
        name, derived_id(runs.key.encode()), new.owner, pointing, "", "sealed"
    )

    def tasks(count: int, seconds: float = 0.0) -> Dataset:
        costs = np.full(count, _TASK_SECONDS + seconds / count)
        return documents.dataset(observation, task_plan(np.ones(count, int), costs, gridder_bytes))

    return Mosaic(
        names=PlaneNames(1, planes, PRODUCTS),
        axes=documents.add("axes", encode(first.axes)),
        runs=runs,
        geometry=grid.geometry,
        pointing=pointing,
        tile=tile,
        tile_count=tiles,
        planes=tasks(planes),
        tiles=tasks(tiles, _PIXEL_SECONDS * covered * planes),
    ), observation


def _imaged(runs: Runs, id: str) -> _Imaged:
    run = runs.complete(id)
    names, made = run.agenda.planes, describe(run)
    if made.product not in ("image", "planes"):
        raise BadInputError(f"Run {id} is a {run.kind}: name runs of `invert` or `selfcal`.")
    if made.intervals > 1 or len(made.stokes) > 1:
        raise BadInputError(
            f"Run {id} has several intervals or Stokes parameters: give each a run of its own."
        )
    if names:
        result = [each.manifest for each in run.steps if each.kind == PLANES][-1]
    elif made.sub_bands > 1:
        raise BadInputError(f"Run {id} made its sub-bands one by one: invert again with --cube.")
    else:
        result = run.result_of(run.resolve_product("image"))
    image = runs.manifest(run).image
    assert image and result
    if not ("psf" in names.products if names else image.beam):
        raise BadInputError(f"Run {id} has no restoring beam: give it --niter or --make-psf.")
    if not names:
        return _Imaged(run, made, result, image, PlaneAxes())
    _require_band_weights(planes := Planes(runs, run), axes := planes.axes())
    return _Imaged(run, made, result, image, axes)


def _require_band_weights(planes: Planes, axes: PlaneAxes) -> None:
    """Refuse wide planes whose spread of weights is not known, as 61a1122a did not keep it."""
    records = (planes.record(PlaneProduct(each, "image")) for each in range(planes.names.count))
    images = (each.images["image"].image for each in records)
    if not (first := next((each for each in images if each and each.beam), None)):
        return
    bands = axes.bands or [AxisCell(0, first.pointing.frequency, abs(first.pointing.bandwidth))]
    is_wide = (each.width > _NARROW * each.middle and each.first != each.middle for each in bands)
    if any(is_wide) and not first.band_weights:
        raise BadInputError(
            f"Run {planes.run.id} was made by an earlier version, which did not keep the weights "
            "by which its primary beam is averaged: invert again."
        )


def _grid(new: NewMosaic, found: list[_Imaged]) -> SkyGrid:
    """Choose the pixels: by default the finest of the runs', and enough to hold all of theirs."""
    grids = [grid_of(each.image) for each in found]
    centre = new.centre or middle_of(each.centre for each in grids)
    for each, grid in zip(found, grids, strict=True):
        degrees = math.degrees(separation(centre, grid.centre))
        corner = math.degrees(math.acos(1 - grid.geometry.max_abs_n_minus_one))
        if degrees > min(_FURTHEST, 90 - corner):
            raise BadInputError(
                f"Run {each.run.id} is {degrees:.0f} degrees from the mosaic's centre, which is "
                "too far for one projection: check --centre, or make several mosaics."
            )
    pixel = min(each.geometry.pixel for each in grids) if new.pixel is None else new.pixel
    if new.size is None:
        return SkyGrid(enclosing(grids, centre, pixel), centre)
    height = new.size if new.height is None else new.height
    return SkyGrid(ImageGeometry.rectangle(new.size, height, pixel), centre)


def _require_alike(one: _Imaged, other: _Imaged, geometry: ImageGeometry) -> None:
    both, a, b = f"Runs {one.run.id} and {other.run.id}", one.image.pointing, other.image.pointing
    if a.stokes != b.stokes:
        raise BadInputError(f"{both} are of Stokes {a.stokes} and {b.stokes}: join them apart.")
    if a.frame != b.frame and frames_differ_in(geometry):
        raise BadInputError(
            f"{both} are in {a.frame} and {b.frame}, which these pixels can tell apart: put their "
            "data in one frame, and ingest them again."
        )
    if one.axes.bands and a.spectral_frame != b.spectral_frame:
        raise BadInputError(f"{both} have different spectral frames: give one --spectral-frame.")
    if len(one.bands) != len(other.bands) or any(
        max(abs(x.middle - y.middle), abs(x.width - y.width) / 2) > _SAME_BAND * abs(x.width)
        or abs(x.middle - y.middle) > _SAME_FREQUENCY * x.middle
        for x, y in zip(one.bands, other.bands, strict=True)
    ):
        raise BadInputError(
            f"{both} have different bands or planes: image them with the same --freq-range and "
            "--channels-out."
        )


def _require_one_frame_of_feeds(builder: WorkflowBuilder, found: list[_Imaged]) -> None:
    """Refuse Q or U that only some runs turned, unless the others' data are not to be turned."""
    context, stokes = builder.context, found[0].image.pointing.stokes
    turned = [each.run.id for each in found if each.made.is_turned]
    others = [each.run for each in found if not each.made.is_turned]
    if not (stokes in "QU" and turned and others):
        return
    for run in others:
        for own in run.observation.originals:
            if not _is_stored(context, own) or _has_turning_feeds(context, own):
                raise BadInputError(
                    f"Runs {turned[0]} and {run.id} have Stokes {stokes} in different frames, "
                    "since only one was given --parang: give it to both, or turn all their data "
                    "elsewhere and give it to neither."
                )
    builder.warnings.append(
        RunWarning(
            "feed_frame",
            f"The data of run {others[0].id} cannot be given --parang, so their Stokes {stokes} is "
            "taken to be in the sky's frame already: if it is not, correct them elsewhere.",
        )
    )


def _has_turning_feeds(context: AdmissionContext, observation: Observation) -> bool:
    is_labelled = observation.contents or observation.streamed
    return bool(is_labelled) and context.source(observation).contents.feed_angle is not None


def _require_one_sky(
    builder: WorkflowBuilder, runs: list[tuple[_Imaged, Footprint]], grid: SkyGrid
) -> None:
    """Refuse runs of which only one has lost sources that both would add to the mosaic."""
    whole = [(each, place) for each, place in runs if not each.lacks_continuum]
    for one, ours in ((each, place) for each, place in runs if each.lacks_continuum and whole):
        model = None  # so it may have lost any
        if one.made.continuum_order is None and one.made.model.given:
            with suppress(NotFoundError, ConflictError):
                model = builder.stored_image(one.made.model.given)
        for other, theirs in whole:
            shared = Footprint(grid), ours, theirs
            if not model or shows_in(builder.context.store, model, shared, one.beam_width):
                raise BadInputError(
                    f"Runs {one.run.id} and {other.run.id} are of different skies, since only one "
                    "lacks a model or its continuum: give --subtract or --fit-order to both, or to "
                    "neither."
                )


def _require_same_sources(
    store: Store, runs: list[tuple[_Imaged, Footprint]], grid: SkyGrid
) -> None:
    """Likewise if only one lacks a source because its gains subtract it."""
    whole = [(e, place, _unrestored(store, e)) for e, place in runs if not e.lacks_continuum]
    for (one, ours, lost), (other, theirs, also_lost) in permutations(whole, 2):
        for source in lost:
            if any(separation(source, each) < one.beam_width for each in also_lost):
                continue
            if source_shows_in(source, (Footprint(grid), ours, theirs), one.beam_width):
                raise BadInputError(
                    f"Runs {one.run.id} and {other.run.id} are of different skies, since the gains "
                    f"of the first subtract a source at {direction_text(source)}: give it --niter, "
                    "which restores that source."
                )


def _unrestored(store: Store, found: _Imaged) -> list[Direction]:
    """List the sources that a run's gains subtract, unless its images have them again."""
    if found.made.gains in (None, found.run.id) or found.run.cleans:
        return []
    gains, where = None, found.image.pointing
    with suppress(ConflictError):  # a run of the first format has no workflow
        if isinstance(workflow := workflow_of(store, found.run), Image):
            gains = workflow.gains
        elif isinstance(workflow, Cube) and not workflow.recipe.gains:
            gains = workflow.scatter.gains
    stored = gains.read(store).gains if gains else None
    sources = stored.chain.outside_for(where) if stored and stored.chain else ()
    return [direction_at(each.l, each.m, where.direction) for each in sources]


def _footprint(found: _Imaged, run: JoinedRun) -> Footprint:
    lowest = min(each.middle - abs(each.width) / 2 for each in found.bands)
    return Footprint(grid_of(found.image), beam_called(run.primary_beam), run.aim, lowest)


def _polarised(found: _Imaged, footprint: Footprint) -> PolarisedPointing:
    """Data that were turned elsewhere have the north of the place where the antennas pointed."""
    north = footprint.grid.centre if found.made.is_turned else footprint.aim
    return PolarisedPointing(found.run.id, north, footprint)


def _require_own_data(context: AdmissionContext, found: list[_Imaged]) -> None:
    """Refuse runs that share their data, under any names: the weights assume independent noise."""
    users: dict[str, str] = {}
    for run in (each.run for each in found):
        for each in run.observation.originals:
            if (first := users.setdefault(each.copy_of or each.id, run.id)) != run.id:
                raise BadInputError(
                    f"Runs {first} and {run.id} are both of {each.name}, so the same data could "
                    "count twice: make one run of all that you want from it."
                )
    for read in _by_aim(found):
        for (one, ours), (other, theirs) in combinations(read, 2):
            if one is not other and _identity(ours) == _identity(theirs):
                raise BadInputError(
                    f"Runs {one.run.id} and {other.run.id} are of {ours.name} and {theirs.name}, "
                    "which are the same data, and would count twice: name only one of them."
                )
        if read[0][0] is not read[-1][0]:
            stored = [(own, each.made.selection) for each, own in read if _is_stored(context, own)]
            require_no_shared_samples(context, stored)


def _by_aim(found: list[_Imaged]) -> Iterable[list[tuple[_Imaged, Observation]]]:
    """Group the observations that runs have imaged by where their antennas pointed.

    Only those are compared: the beams of a phased array share times and baselines, but not noise.
    """
    groups = dict[Direction, list[tuple[_Imaged, Observation]]]()
    for each in found:
        for own in each.run.observation.originals:
            if own.pointing.stokes in each.made.stokes:
                aim = each.made.aim or own.pointing.aim
                same = next((x for x in groups if separation(x, aim) <= SAME_POINTING), aim)
                groups.setdefault(same, []).append((each, own))
    return groups.values()


def _identity(observation: Observation) -> tuple[object, ...]:
    return observation.fingerprint, observation.accepted, observation.pointing.start


def _is_stored(context: AdmissionContext, observation: Observation) -> bool:
    try:
        return context.observations.get(observation.name).id == observation.id
    except NotFoundError:
        return False


def _joined(builder: WorkflowBuilder, found: _Imaged, beam: str, grid: SkyGrid) -> JoinedRun:
    """Find a run's primary beam, and keep its images from deletion until the mosaic has ended."""
    run, runs, status = found.run, builder.context.runs, run_status(found.run)
    aim = status.description.aim
    known = beam_for(status.observations, beam, aim)
    if known is None and beam.lower() != "none":
        raise BadInputError(
            f"The primary beam of run {run.id} is not known: give one like --primary-beam "
            "airy:13.5m, or none."
        )
    residual, model = None, None
    if run.cleans and (ref := run.result_of(run.resolve_product("residual"))):
        residual = builder.documents.result(ref)
        if _needs_spectra(found.image) and (ref := run.result_of(run.resolve_product("model"))):
            model = builder.documents.result(ref)
    ref = run.result_of(run.resolve_product(status.steps[-1].psf or "psf"))
    psf = builder.documents.result(ref) if ref and not run.agenda.planes else None
    images = [found.image, *(each and each.image(runs.store) for each in (residual, psf, model))]
    builder.documents.needs |= folders_of(found.result, *refs_in(images))
    builder.fingerprints[f"run {run.id}"] = found.result.checksum
    return JoinedRun(
        Input(None, found.result),
        residual,
        noise_in(status.steps[-1].statistics),
        known[0] if known else "none",
        aim or status.observations[0].pointing.aim,
        grid_of(found.image).bounds_in(grid).tolist(),
        psf,
        found.made.continuum_order is not None,
        least_noise_in(each.statistics for each in status.steps) if residual else 0.0,
        model,
    )


def _needs_spectra(image: StoredImage) -> bool:
    return image.has_index and needs_spectra(image.pointing.stokes, image.sub_bands)


def _tile(
    new: NewMosaic, geometry: ImageGeometry, found: list[_Imaged], resources: WorkerResources
) -> tuple[int, int]:
    """Return the side of the largest tiles that gridders have room for, and the bytes for one."""
    images = [each.image for each in found]

    def reading_bytes(image: StoredImage, tile: int) -> float:
        side = math.sqrt(2) * tile * geometry.pixel / image.geometry.pixel + 2 * _MARGIN
        beams = (KEPT_BEAMS + 2) * _BAND_BYTES * len(image.sub_bands or image.band_weights)
        planes = (len(image.sub_bands) + _RESTORING_PLANES) * _needs_spectra(image)
        pixels = (_READ_PIXEL_BYTES + PIXEL_BYTES * planes) * min(side, image.geometry.size) ** 2
        return pixels + PIXEL_BYTES * image.tile**2 + beams

    largest = _VAST_TILE if max(each.tile for each in images) > _VAST_TILE else _TILE
    across = min(math.ceil(geometry.size / largest), _MOST_ACROSS)
    across = max(across, math.isqrt(new.options.facets or 1))
    tile = max(2 * math.ceil(geometry.size / across / 2), SMALLEST_IMAGE)
    listing = _RECORD_BYTES * len(found) * found[0].axes.count
    while tile >= SMALLEST_IMAGE:
        reading = max(reading_bytes(each, tile) for each in images)
        needed = round(PROCESS_BYTES + max(_TILE_PIXEL_BYTES * tile**2 + reading, listing))
        if needed <= SLACK * resources.gridder_memory:
            return tile, needed
        tile = 2 * math.ceil(tile / 4)
    raise TooLittleMemoryError(
        f"A tile of this mosaic needs {math.ceil(needed / SLACK / MIB):,} MiB: raise the nodes' "
        "--gridder-memory, or make the images with more --facets."
    )
