"""Making one plane of a cube on one gridder, by the steps that a run of its own would take."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import lru_cache, partial

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally, footprints
from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError
from skyfacet.operations import Density, Invert, MinorCycle, Psf, Restore, describe
from skyfacet.operations.base import (
    PIXEL_BYTES,
    Dataset,
    Input,
    Job,
    Operation,
    PassResults,
    Precision,
    Result,
)
from skyfacet.operations.cleaning_memory import for_cleaning
from skyfacet.operations.density import NOTHING_TO_IMAGE, WeighingMemory
from skyfacet.operations.in_process import InProcess, Reduction
from skyfacet.operations.shapes import Reduce
from skyfacet.planning import ExtraPassWork, Plan, PlanOptions, make_plan
from skyfacet.planning.faceting import FINE_KERNELS
from skyfacet.planning.planner import PLANE_SLABS
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.state.artifacts import Manifest, StoredImage, refs_in
from skyfacet.state.cubes.planes import PlaneRecord
from skyfacet.state.records import Observation, Step, encode
from skyfacet.state.runs import count_mismatches
from skyfacet.store import Ref
from skyfacet.system import allocator
from skyfacet.transform import one_grid
from skyfacet.transform.kernel import Kernel
from skyfacet.transform.layout import FACET_QUANTA
from skyfacet.transform.one_grid.kernels import TAPERS
from skyfacet.workflows.base import StepHistory, StepOutcome
from skyfacet.workflows.clean import quietest_of
from skyfacet.workflows.cube.memory import PlaneMemory
from skyfacet.workflows.cube.samples import PlaneSamples
from skyfacet.workflows.cube.steering import SteeredClean
from skyfacet.workflows.cube.work import FinishedStep, PlaneWork
from skyfacet.workflows.image import Band, Image

CLEANED = ("image", "dirty", "psf", "model", "residual")
"""The products of a plane that is cleaned."""

REMAINDER = "-remainder"
"""Ends the name of the image of what rounding has taken from another, where that is kept."""

_KEPT_STEPS = 8  # the last three major cycles and the best, to which a clean may go back


@dataclass(frozen=True, kw_only=True)
class PlaneRecipe:
    """How every plane of a cube is imaged, and the memory that it may take."""

    image: ImageGeometry
    images: tuple[str, ...]  # the name of each Stokes parameter's, such as `image` or `Q-image`
    weighting: Weighting = NATURAL
    psf: bool = False
    cleaning: Cleaning | None = None
    mask: Input | None = None
    gains: Input | None = None  # that corrected the samples, if their sources are to be restored
    precision: Precision
    facets: int | None = None
    subgrids: int | None = None
    gridder_bytes: int
    checkpoint_seconds: float
    list_bytes: int = 0  # see `PlaneMemory`
    held_beside: int = 0  # images, of the plane's other Stokes parameters

    @property
    def for_one_image(self) -> "PlaneRecipe":
        """The recipe for one of several Stokes parameters, with the same shares of memory."""
        alone = replace(self, images=("image",))
        return replace(alone, held_beside=self.memory.held_images - alone.memory.held_images)

    @property
    def products(self) -> tuple[str, ...]:
        if not self.cleaning:
            return ("psf",) * self.psf + self.images
        return tuple(each.removesuffix("image") + kind for each in self.images for kind in CLEANED)

    @property
    def cleans(self) -> int:
        """How many images a plane cleans."""
        return len(self.images) if self.cleaning else 0

    @property
    def stored_images(self) -> int:
        """How many images a plane stores, with any remainders."""
        return len(self.products) + len(self.images) * self.precision.keeps_remainder

    @property
    def memory(self) -> PlaneMemory:
        held = 2 * self.stored_images + 1 + _KEPT_STEPS * self.cleans + self.held_beside
        return PlaneMemory(
            self.image, self.gridder_bytes, held, bool(self.cleaning), self.list_bytes
        )

    @property
    def load_bytes(self) -> int:
        """The most that one Stokes parameter's samples take in memory."""
        return self.memory.for_load // len(self.images)

    @property
    def work_bytes(self) -> int:
        """The most that a plane has in the store for a while, besides its products."""
        passing = 2 + 2 * _KEPT_STEPS * self.cleans  # of the last save, and since
        return PIXEL_BYTES * self.image.size**2 * (passing + self.stored_images)

    @property
    def may_use_one_grid(self) -> bool:
        return self.precision.kernel >= one_grid.ACCURACY and not (self.facets or self.subgrids)

    def require_room(self) -> None:
        """Raise `TooLittleMemoryError` unless a plane can be made, whatever its samples are."""
        for kernel in self.precision.kernel, min(FINE_KERNELS):
            plan = self.plan(self.memory.hardest_chunks(), kernel)
            self.memory.require_strips(replace(plan.layout, plane_slabs=max(PLANE_SLABS)))
        if self.cleaning:
            self.cleaning_plan(plan)

    def plan(self, footprints: NDArray[np.void], kernel: float) -> Plan:
        """Plan a plane's passes, or raise `TooLittleMemoryError`."""
        duties = ExtraPassWork(
            subtracting=bool(self.cleaning), antialiasing=True, finer_accuracy=kernel
        ).needing(WeighingMemory() if self.weighting != NATURAL else None)
        wishes = self.precision.wanted, self.facets, self.subgrids
        options = PlanOptions(*wishes, duties, few_planes=self.memory.w_planes, may_refold=True)
        return make_plan(self.image, footprints, self.memory.of_pass, options)

    def cleaning_plan(self, plan: Plan) -> Plan:
        """Likewise for minor cycles."""
        assert self.cleaning
        multiscale, tile = bool(self.cleaning.multiscale), PIXEL_BYTES * self.image.size**2
        # One facet has the fewest boxes, each of which is padded and has margins.
        return for_cleaning(_as_one_facet(plan), self.memory.of_minor_cycle, multiscale, tile)


def _as_one_facet(plan: Plan) -> Plan:
    quantum = math.ceil(plan.layout.image.size / FACET_QUANTA)
    return replace(plan, layout=replace(plan.layout, facets_per_axis=1, quantum=quantum))


@lru_cache(maxsize=4)
def _shared_plan(recipe: PlaneRecipe, taper: Kernel) -> Plan:
    """Return the plan of all planes on one grid, which only describes their tiles and kernel."""
    nothing = footprints(np.zeros((1, 3)), [np.ones(1)])
    plan = _as_one_facet(recipe.plan(nothing, one_grid.ACCURACY))
    period = round(taper.oversampling * FACET_QUANTA)
    return replace(plan, layout=replace(plan.layout, support=taper.support, period=period))


def early_density(recipe: PlaneRecipe, job: Job, means: InProcess) -> Reduction | None:
    """Begin the density of a plane of one image, which needs no plan and so no read of its own."""
    if recipe.images[1:] or not recipe.weighting.needs_density:
        return None
    layout, density = _shared_plan(recipe, TAPERS[0]).layout, Density(weighting=recipe.weighting)
    return Reduction(means, replace(job, layout=layout, operation=density))


def make_plane(
    recipe: PlaneRecipe,
    samples: Sequence[PlaneSamples],
    pointings: Sequence[Pointing],
    job: Job,
    means: InProcess,
    work: PlaneWork,
) -> tuple[PlaneRecord, list[RunWarning]]:
    """Image a plane, and return its record and any warnings. Its tiles are in `work`.

    Args:
        samples: Those of each Stokes parameter.
        pointings: Likewise, with the plane's own band and start.
        job: The cube's.
    """
    sums = tuple(each.sums for each in samples)
    if recipe.cleans > 1:  # each has its own flags, and so its own weights and PSF
        record, warnings, alone = PlaneRecord({}, sums), [], recipe.for_one_image
        for own, where in zip(samples, pointings, strict=True):
            part, said = make_plane(alone, [own], [where], job, means, work)
            record.images.update((f"{where.stokes}-{k}", v) for k, v in part.images.items())
            record.statistics.update((f"{where.stokes}-{k}", v) for k, v in part.statistics.items())
            warnings += said
        return record, warnings
    history = _PlaneSteps(recipe, job, means, work)
    if not any(each.tally.weight_sum for each in samples):
        return PlaneRecord(_blank_images(recipe, pointings), sums), []
    data = list(map(history.dataset, samples, pointings))
    try:
        steps = _take_steps(recipe, history, data)
    except BadInputError as error:
        if str(error) != NOTHING_TO_IMAGE:
            raise
        return PlaneRecord(_blank_images(recipe, pointings), sums), []
    images = {name: step.result.read(means.store) for name, step in steps.items()}
    images = {name: replace(each, sources=()) for name, each in images.items()}
    for name in recipe.images if means.remainders else ():
        image = images[name].image
        assert image and means.remainders
        rest = replace(image, tiles=tuple(map(means.remainders.get, image.tiles)))
        images[name + REMAINDER] = replace(images[name], image=rest)
    statistics = {name: step.statistics for name, step in steps.items()}
    return PlaneRecord(images, sums, statistics), history.warnings


def _take_steps(
    recipe: PlaneRecipe, history: "_PlaneSteps", data: list[Dataset]
) -> dict[str, StepOutcome]:
    """Carry out the plane's workflow, and return the step that has made each product."""
    if not recipe.cleaning:
        band = Band(dict(zip(recipe.images, data, strict=True)), data[0].unjudged)
        image = Image(bands=(band,), weighting=recipe.weighting, psf=recipe.psf)
        made = image.sub_band(history, band, "plane-")
        return {name: made[name] for name in recipe.products}
    clean = SteeredClean(
        image=recipe.image,
        data=data[0],
        cleaning_plan=data[0].plan,
        cleaning=recipe.cleaning,
        weighting=recipe.weighting,
        mask=recipe.mask,
    )
    clean.steps(history)
    steps, aliases = {each.name: each for each in history.outcomes}, clean.aliases(history)
    return {name: steps[aliases.get(name, name)] for name in CLEANED}


def _blank_images(recipe: PlaneRecipe, pointings: Sequence[Pointing]) -> dict[str, Manifest]:
    own, images = dict(zip(recipe.images, pointings, strict=True)), {}
    for name in recipe.products:
        where, unit = own.get(name, pointings[0]), "Jy/pixel" if name == "model" else "Jy/beam"
        blank = StoredImage(recipe.image, where, recipe.image.size, "float32", (None,), unit=unit)
        images[name] = Manifest(Tally(), (Tally(),), blank)
    return images


class _PlaneSteps(StepHistory):
    """A history in which a step that is not saved is carried out when its workflow asks for it.

    A dataset's `plan` is only a name here, and the plan is made when a step first needs it.
    """

    def __init__(self, recipe: PlaneRecipe, job: Job, means: InProcess, work: PlaneWork) -> None:
        self._steps: list[Step] = []
        super().__init__(self._steps)
        self._recipe, self._job, self._means, self._work = recipe, job, means, work
        self._named: dict[Ref, tuple[PlaneSamples, float]] = {}  # with the kernel's accuracy
        self._plans: dict[Ref, Plan] = {}
        self._dirty: dict[tuple[Ref, Invert], PassResults] = {}  # made beside the PSF, by its plan

    def dataset(self, samples: PlaneSamples, pointing: Pointing) -> Dataset:
        """Register a plane's samples, with the finest kernel for an image that misses."""
        whole, precision = self._job.observation, self._recipe.precision
        observation = Observation(
            *(whole.name, whole.id, whole.owner, pointing, whole.fingerprint, "sealed"),
            accepted=samples.tally,
            # As for shifted data, the error allows for products in single precision.
            selection=replace(whole.selection, centre=pointing.direction),
        )

        def with_kernel(kernel: float) -> Dataset:
            self._named[name := Ref(f"plan-{len(self._named)}", 0, "")] = samples, kernel
            pixels = self._recipe.image.size**2
            return Dataset(observation, name, 1.0, pixels, False, replace(precision, kernel=kernel))

        return replace(with_kernel(precision.kernel), finer=with_kernel(min(FINE_KERNELS)))

    def run(
        self,
        name: str,
        operation: Operation,
        data: Dataset,
        series: str = "",
        directly: Invert | None = None,
    ) -> StepOutcome:
        if isinstance(operation, Restore):  # the plane's own passes apply no gains
            operation = replace(operation, gains=self._recipe.gains)
            originals = self._job.observation.originals  # whose dumps it reads them at
            data = replace(data, observation=replace(data.observation, members=originals))
        described = describe(operation)
        step = Step(name, operation.kind, data.observation, data.plan, described, series=series)
        done = self._work.step(
            encode((name, data.observation.pointing.stokes, data.plan, described)),
            partial(self._carry_out, step, operation),
        )
        self._steps.append(replace(step, manifest=done.manifest, statistics=done.statistics))
        self._forget_old_cycle()
        return super().run(name, operation, data, series, directly)

    def _carry_out(self, step: Step, operation: Operation) -> FinishedStep:
        samples, kernel = self._named[step.plan]
        if samples.grid and kernel < one_grid.ACCURACY:
            samples.leave_grid()
        if not isinstance(operation, Density):
            samples.density = None  # since an earlier attempt has saved that step
        observation = replace(step.observation, accepted=samples.tally)
        plan, means = self._plan(step.plan), self._means
        if not isinstance(operation, Reduce):
            plan = self._recipe.cleaning_plan(plan)
            allocator.drop_pages(means.workspace.scratch(0))  # that plan counts on their room
            allocator.drop_pages(means.workspace.store(0))
            allocator.return_memory()
        samples_baselines = isinstance(operation, MinorCycle)  # from chunks that are in the store
        job = replace(
            self._job,
            observation=self._job.observation if samples_baselines else observation,
            layout=plan.layout,
            slots=plan.slots,
            operation=operation,
            sample_bytes=plan.sample_bytes,
        )
        if not isinstance(operation, Reduce):
            manifest, statistics = means.per_facet(job)
        else:
            manifest, statistics = self._reduce(job, step.plan)
        assert not count_mismatches(step, manifest), "each chunk is in one unit of its plan"
        return FinishedStep(means.store.keep(encode(manifest)), statistics)

    def _reduce(self, job: Job, name: Ref) -> Result:
        """Do a pass, unless its sums were made in an earlier read of the samples."""
        (samples, kernel), operation = self._named[name], job.operation
        if isinstance(operation, Density) and (samples.grid or samples.density):
            density, samples.density = samples.density or Reduction(self._means, job), None
            if samples.grid:
                density.add_whole(samples.kept)
            gathered = density.finish()
        elif samples.grid:
            return self._means.invert_on(samples.grid, job, samples.kept)
        elif isinstance(operation, Invert) and (name, replace(operation, psf=None)) in self._dirty:
            gathered = self._dirty.popitem()[1]
        else:
            jobs, units = [job], samples.units(self._plan(name), self._recipe.memory)
            if isinstance(operation, Psf) and self._recipe.cleaning:  # in the room of the model
                precision = replace(self._recipe.precision, kernel=kernel)
                dirty = replace(Invert(**vars(operation)), precision=precision)
                jobs.append(replace(job, operation=dirty))
            gathered, *others = self._means.reduce(jobs, units)
            if others:
                self._dirty[name, dirty] = others[0]
        return operation.conclude(replace(gathered, job=replace(job, layout=gathered.job.layout)))

    def _plan(self, name: Ref) -> Plan:
        samples, kernel = self._named[name]
        if samples.grid:
            return _shared_plan(replace(self._recipe, list_bytes=0), samples.grid.taper)
        if name not in self._plans:
            self._plans[name] = self._recipe.plan(samples.footprints, kernel)
        return self._plans[name]

    def _forget_old_cycle(self) -> None:
        """Free the image of a major cycle's step, once nothing can go back to it."""
        cycles = [each for each in self.outcomes if each.series and not each.discarded]
        best = quietest_of(cycles)
        needed = best.operation.inputs.values() if best else ()
        for old in (each for each in cycles[: 2 - _KEPT_STEPS] if each.name not in needed):
            for ref in refs_in(old.result.read(self._means.store)):
                self._means.store.delete(ref.key)
