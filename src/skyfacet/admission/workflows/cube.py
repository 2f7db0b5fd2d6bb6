"""From a request for many planes to its workflow, and the choice of how they are best made."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from skyfacet.admission.inputs import ImageData, InvertInputs
from skyfacet.admission.workflows.alignment import aligned, planes_with_lines
from skyfacet.admission.workflows.builder import ONLY_PLAIN_JOBS, WorkflowBuilder, term_count
from skyfacet.admission.workflows.cube_costs import (
    PIXEL_SECONDS,
    STEP_SECONDS,
    TASK_SECONDS,
    plane_seconds,
    reach_grid,
)
from skyfacet.api.schemas import MAX_PORTIONS, NewInvert
from skyfacet.data.doppler import MOST_PLANES_OF_A_SAMPLE
from skyfacet.data.ordering import channel_blocks
from skyfacet.data.planes import PlaneAxes, PlaneNames
from skyfacet.data.sky import Direction, ImageGeometry, Stokes, same_centre
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError
from skyfacet.operations import ScatterPlanes
from skyfacet.operations.base import PIXEL_BYTES, Dataset, Input, Precision
from skyfacet.operations.scatter_planes import ScatteringMemory
from skyfacet.planning import ExtraPassWork, Plan, WorkerResources, task_plan
from skyfacet.planning.faceting import accuracy_on_offer
from skyfacet.planning.groups import MIN_GROUPS
from skyfacet.planning.memory import MIB, PROCESS_BYTES, SLACK
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.planning.sub_bands import between_blocks
from skyfacet.science.continuum import MAX_BINS, REACH
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.chunks.views import View, is_turned
from skyfacet.state.cubes.pieces import header_bytes, sample_bytes
from skyfacet.state.records import encode
from skyfacet.state.space.grants import BLOCK, unknown_padding
from skyfacet.workflows.cube import Averaging, ContinuumFit, Cube
from skyfacet.workflows.cube.fitting import Bins, too_few_planes
from skyfacet.workflows.cube.plane import PlaneRecipe
from skyfacet.workflows.cube.tasks import LARGEST_JOINED
from skyfacet.workflows.padding import padding_of

FEW_SUB_BANDS = 4
"""So many take no more steps by passes of their own, and those use every core."""

_OBJECT_BYTES, _VAST_OBJECT_BYTES = 32 * MIB, 128 * MIB
_MOST_BLOCKS = 16  # of channels, that a vast scatter keeps in different units
_MEAN_PIXEL_BYTES, _SMOOTHING_PIXEL_BYTES = 28, 48  # besides the images that they have made
_ONE_STEP_MEAN = 64  # planes, beyond which their mean takes two steps
_NARROW = 2.0**-12  # times the image's field: one so small that no chunk is too wide for a unit
_SMOOTHING_SECONDS = 5e-8  # a pixel
_FITTING_SECONDS, _BENDING_SECONDS = 1e-5, 5e-5  # a pixel, and more for an order that can bend
_FIT_PIXEL_BYTES = 8  # for each term, and for the few images that are worked on
_STRIP_PIXELS = 2**17
_LACKS_THE_MODEL = RunWarning(
    "model_left_out",
    "The restored image lacks the subtracted model, which is never put back: to go on cleaning "
    "from a model, give --continue.",
)


@dataclass(frozen=True)
class _PlaneTrial:
    """A recipe for which gridders have room, with the time that a plane would take."""

    recipe: PlaneRecipe
    seconds: float  # of one core


def cube_workflow(
    builder: WorkflowBuilder,
    new: NewInvert,
    inputs: InvertInputs,
    duties: ExtraPassWork,
    gains: Input | None,
) -> Cube | None:
    """Build the workflow that makes each plane on one gridder.

    Returns None if passes of the whole cluster should rather make one image after another. They
    can clean one image, and make dirty sub-bands: those that are few, too large for a gridder, or
    too few for the cores. But any model must have the image's pixels, and a clean restores it.
    """
    count = new.plane_count
    stored = builder.stored_image(new.subtract) if new.subtract else None
    is_unlike = stored and not (
        _is_centred(stored, inputs) and new.image.has_pixels_of(stored.geometry)
    )
    could_pass = not (
        is_unlike or new.intervals_out > 1 or (new.cleaning and (stored or count > 1))
    )
    is_for_lines = new.cube or new.common_beam or new.spectral_frame or new.fit_order is not None
    could_pass &= not is_for_lines
    could_pass &= len(new.observations) * count <= MAX_PORTIONS
    if could_pass and (count <= FEW_SUB_BANDS or duties.directions):
        return None
    if duties.directions:
        raise BadInputError(ONLY_PLAIN_JOBS)
    contents = builder.contents() if count > 1 else []
    axes = PlaneAxes.cut(contents, new.selection, new.channels_out, new.intervals_out)
    axes = aligned(builder, new, axes)
    if new.cube:
        axes.require_one_file()
    scatter = plan_scatter(builder, new, inputs, duties, gains)
    resources = scatter.resources
    has_means = new.channels_out > 1 and not (new.cleaning or is_for_lines)
    try:
        trial = _fit_plane(builder, new, inputs, resources, has_means)
    except TooLittleMemoryError:
        if could_pass:
            return None
        raise _too_large(new, resources) from None
    if could_pass and _passes_are_quicker(new, trial, resources):
        return None

    if stored and new.cleaning:
        builder.warnings.append(_LACKS_THE_MODEL)
    recipe = replace(trial.recipe, gains=gains if new.cleaning and not stored else None)
    names = PlaneNames(new.intervals_out, new.channels_out, recipe.products, has_means)
    smoothing = TASK_SECONDS + _SMOOTHING_SECONDS * new.image.size**2
    operation, data = scatter.register(builder, axes, new.image.pixel)
    work = recipe.work_bytes * min(count, resources.gridders)
    copies = MOST_PLANES_OF_A_SAMPLE if axes.alignment else 1
    pieces = copies * scratch_bytes(inputs.whole, new.image.pixel)
    return Cube(
        names=names,
        axes=operation.axes,
        recipe=recipe,
        scatter=operation,
        data=data,
        planes=tasks_of(builder, inputs.whole, count, trial.seconds, recipe.gridder_bytes),
        averagings=tuple(_averagings(builder, inputs.whole, names, recipe)),
        smoothing=tasks_of(builder, inputs.whole, count, smoothing, recipe.gridder_bytes)
        if new.common_beam
        else None,
        fit=None if new.fit_order is None else _fit(builder, new, inputs.whole, axes, recipe),
        scratch_bytes=pieces + work,
        work_bytes=work,
        header_bytes=scatter.header_bytes(axes, pieces),
        plane_padding=_plane_padding(recipe),
    )


def _plane_padding(recipe: PlaneRecipe) -> float:
    if recipe.image.size <= LARGEST_JOINED:
        size = PIXEL_BYTES * recipe.image.size**2
        return -size % BLOCK / size
    return padding_of(recipe.plan(recipe.memory.hardest_chunks(), recipe.precision.kernel).layout)


@dataclass(frozen=True)
class PlannedScatter:
    """The pass that reads the data, with its plan for each Stokes parameter."""

    model: StoredImage | None
    gains: Input | None
    centre: Direction | None
    plans: dict[Stokes, tuple[ImageData, Plan]]
    resources: WorkerResources
    object_bytes: int
    doubles: bool

    def header_bytes(self, axes: PlaneAxes, size: int) -> int:
        """Estimate what the objects that hold `size` bytes of pieces take besides.

        Few objects have every plane if the planes are very many, so this is bounded as unknown
        padding is.
        """
        units = sum(plan.unit_count for _, plan in self.plans.values())
        pages = next(iter(self.plans.values()))[0].source.footprint_pages()
        channels = int(next(iter(pages))["channels"].max(initial=0))
        objects = units + size // self.object_bytes
        return objects * BLOCK + min(objects * header_bytes(axes, channels), unknown_padding(size))

    def register(
        self, builder: WorkflowBuilder, axes: PlaneAxes, pixel: float = 0.0
    ) -> tuple[ScatterPlanes, dict[Stokes, Dataset]]:
        """Make its inputs the run's, and return the operation with its data."""
        documents, model = builder.documents, builder.refer_to(self.model)
        operation = ScatterPlanes(
            axes=documents.add("axes", encode(axes)),
            object_bytes=self.object_bytes,
            model=model,
            gains=self.gains,
            centre=self.centre,
            pixel=pixel,
            doubles=self.doubles,
        )
        return operation, {
            stokes: documents.dataset(portion.observation, plan, portion.picks)
            for stokes, (portion, plan) in self.plans.items()
        }


def plan_scatter(
    builder: WorkflowBuilder,
    new: NewInvert,
    inputs: InvertInputs,
    duties: ExtraPassWork,
    gains: Input | None,
    doubles: bool = False,
) -> PlannedScatter:
    """Plan the one read, on the pixels and about the centre of any model that it subtracts.

    With `doubles`, it keeps double precision if it changes the samples.
    """
    stored = builder.stored_image(new.subtract) if new.subtract else None
    selection, centre = inputs.selection, None
    if stored and not _is_centred(stored, inputs):
        selection = replace(selection, centre=stored.pointing.direction)
        centre = inputs.whole.observation.pointing.direction
    portions = {each: inputs.data_for_stokes(each, selection) for each in inputs.stokes}
    first, plans = portions[inputs.stokes[0]], {}
    model = _model_for(builder, new, first, stored.geometry) if stored else None
    # Among thousands of sub-bands, pieces are worth reading only if a large object has few of them.
    is_cut_finely = first.chunks > MIN_GROUPS and new.channels_out > _MOST_BLOCKS
    size = _VAST_OBJECT_BYTES if is_cut_finely else _OBJECT_BYTES
    edges = _block_edges(builder, new) if is_cut_finely else ()
    duties = replace(duties, antialiasing=False, imaging=False)
    duties = duties.with_spectrum(term_count(model), edges, by_sub_band=True)
    doubles &= bool(model or gains or is_turned(first.observation))
    duties = duties.needing(ScatteringMemory(size, first.chunks, doubles))
    duties = builder.fine_enough(duties, model, first, new.options)
    field = model.geometry if model else ImageGeometry(new.image.size, _NARROW * new.image.pixel)
    for stokes, portion in portions.items():
        source = portion.source
        source = source.in_doubles() if doubles and isinstance(source, View) else source
        plan, resources = builder.planner(source, field, duties, None)
        plans[stokes] = portion, plan
    return PlannedScatter(model, gains, centre, plans, resources, size, doubles)


def _block_edges(builder: WorkflowBuilder, new: NewInvert) -> tuple[float, ...]:
    """Divide the band where its chunks are divided, as nearly as a few edges in Hz can."""
    contents = builder.contents()
    windows = [window for each in contents for window in each.windows]
    channels = _channels(builder, new)
    blocks = sum(len(channel_blocks(np.array(each.frequencies))) for each in windows)
    count = min(math.ceil(blocks / len(contents)), _MOST_BLOCKS)
    edges = np.quantile(channels, np.linspace(0, 1, count + 1))
    return between_blocks(edges.tolist(), windows, channels)


def _channels(builder: WorkflowBuilder, new: NewInvert) -> NDArray[np.float64]:
    chosen = map(new.selection.channels_of, builder.contents())
    return np.unique([hertz for each in chosen for hertz, _ in each])


def _is_centred(model: StoredImage, inputs: InvertInputs) -> bool:
    centres = model.pointing.direction, inputs.whole.observation.pointing.direction
    return same_centre(*centres, model.geometry)


def _model_for(
    builder: WorkflowBuilder, new: NewInvert, data: ImageData, pixels: ImageGeometry
) -> StoredImage:
    """Check the model as one for a dirty image with its own pixels, of data at its own centre."""
    assert new.subtract
    imaged, builder.observation = builder.observation, data.observation
    model = builder.find_model(
        new.subtract, new.model_copy(update={"image": pixels, "cleaning": None})
    )
    builder.observation = imaged
    return model


def _fit_plane(
    builder: WorkflowBuilder,
    new: NewInvert,
    inputs: InvertInputs,
    resources: WorkerResources,
    has_means: bool,
) -> _PlaneTrial:
    """Give a plane all of a gridder's memory, or raise `TooLittleMemoryError`."""
    options, stokes = new.options, inputs.stokes
    mask = builder.find_image(new.mask, new.image) if new.mask else None
    recipe = PlaneRecipe(
        image=new.image,
        images=tuple(f"{each}-image" for each in stokes) if stokes[1:] else ("image",),
        weighting=new.weighting,
        psf=new.psf or new.cube or new.common_beam,
        cleaning=new.cleaning,
        mask=builder.refer_to(mask, "mask"),
        precision=Precision(
            options.accuracy, accuracy_on_offer(options.accuracy), None, *builder.model_errors
        ),
        facets=options.facets,
        subgrids=options.subgrids,
        gridder_bytes=int(SLACK * resources.gridder_memory),
        checkpoint_seconds=options.checkpoint_seconds,
    )
    fullest = replace(recipe, precision=replace(recipe.precision, keeps_remainder=has_means))
    whole = max(
        has_means * (_MEAN_PIXEL_BYTES + PIXEL_BYTES * fullest.stored_images),
        new.common_beam * (_SMOOTHING_PIXEL_BYTES + PIXEL_BYTES * len(stokes)),
    )
    if whole * new.image.size**2 > recipe.gridder_bytes - PROCESS_BYTES:
        raise TooLittleMemoryError("A gridder has no room to average or smooth these planes.")
    fullest.require_room()
    channels = math.inf
    if new.channels_out > 1:
        channels = len(_channels(builder, new)) / new.channels_out
    return _PlaneTrial(
        recipe, plane_seconds(recipe, new, inputs, channels, builder.context.store.remote)
    )


def _passes_are_quicker(new: NewInvert, trial: _PlaneTrial, resources: WorkerResources) -> bool:
    """Compare passes that share every plane among all the cores with one core for each plane."""
    count, cores = new.channels_out, resources.gridders
    steps = len(trial.recipe.products) + new.weighting.needs_density
    by_passes = count * (steps * STEP_SECONDS + trial.seconds / cores)
    return by_passes < trial.seconds * math.ceil(count / cores)


def _averagings(
    builder: WorkflowBuilder, whole: ImageData, names: PlaneNames, recipe: PlaneRecipe
) -> Iterator[Averaging]:
    given, pixels = names.channels, recipe.image.size**2 * len(recipe.products)
    while names.has_means and given > 1:
        made = math.isqrt(given) if given == names.channels > _ONE_STEP_MEAN else 1
        seconds = TASK_SECONDS + PIXEL_SECONDS * pixels * given / made
        yield Averaging(
            made, tasks_of(builder, whole, names.intervals * made, seconds, recipe.gridder_bytes)
        )
        given = made


def _fit(
    builder: WorkflowBuilder, new: NewInvert, whole: ImageData, axes: PlaneAxes, recipe: PlaneRecipe
) -> ContinuumFit:
    """Choose the bins of planes that have no line channel, and the strips that are fitted."""
    assert new.fit_order is not None
    lined = planes_with_lines(builder, new, axes)
    free = [plane for plane in range(axes.count) if plane not in lined]
    if len(free) <= new.fit_order:
        raise BadInputError(too_few_planes(new.fit_order))
    bins = [each.tolist() for each in np.array_split(free, min(len(free), MAX_BINS))]
    pixels = recipe.image.size**2
    if _FIT_PIXEL_BYTES * (new.fit_order + 4) * pixels > recipe.gridder_bytes - PROCESS_BYTES:
        raise BadInputError(
            "These planes' polynomials need more memory than a gridder has: lower --fit-order, "
            "raise the nodes' --gridder-memory, or ask for a smaller image."
        )
    strips = math.ceil(pixels / max(_STRIP_PIXELS, 8 * REACH * recipe.image.size))  # they overlap
    fitting_seconds = _FITTING_SECONDS + _BENDING_SECONDS * (new.fit_order > 1)

    def tasks(count: int, planes_read: float, seconds: float = 0.0) -> Dataset:
        seconds += TASK_SECONDS + PIXEL_SECONDS * pixels * planes_read
        return tasks_of(builder, whole, count, seconds, recipe.gridder_bytes)

    return ContinuumFit(
        order=new.fit_order,
        bins=builder.documents.add("bins", encode(Bins(bins))),
        bin_count=len(bins),
        strip_count=strips,
        binning=tasks(len(bins), len(bins[0])),
        fitting=tasks(strips, len(bins), fitting_seconds * pixels / strips),
        subtracting=tasks(axes.count, 3),
    )


def tasks_of(
    builder: WorkflowBuilder, whole: ImageData, count: int, seconds: float, gridder_bytes: int
) -> Dataset:
    """Register a step of so many like units, each of which takes these seconds."""
    sizes = np.full(count, max(whole.observation.accepted.visibilities // count, 1))
    plan = task_plan(sizes, np.full(count, seconds), gridder_bytes)
    return builder.documents.dataset(whole.observation, plan, whole.picks)


def scratch_bytes(whole: ImageData, pixel: float = 0.0, doubles: bool = False) -> int:
    sample = sample_bytes(doubles)
    pages = (each[reach_grid(each, pixel)] for each in whole.source.footprint_pages())
    size = sum(int(each["rows"] @ (24 + sample * each["channels"].astype(int))) for each in pages)
    return round(whole.source.stands_for * size)


def _too_large(new: NewInvert, resources: WorkerResources) -> TooLittleMemoryError:
    what, otherwise = "Each of these planes", "give each plane a run of its own"
    if new.plane_count == 1 and new.cleaning:
        what, otherwise = "A clean with --subtract", "go on from the model with --continue"
    elif new.plane_count == 1:
        what, otherwise = "An image less a model with other pixels", "take the model's pixels"
    return TooLittleMemoryError(
        f"{what} is made by one gridder, and needs more than its "
        f"{resources.gridder_memory // MIB:,} MiB: raise the nodes' --gridder-memory, ask for a "
        f"smaller image, or {otherwise}."
    )
