"""From a user's request to its workflow: finding the inputs, checking them and planning passes."""

import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

from skyfacet.api.schemas import (
    NewInvert,
    NewPredict,
    NewSelfcal,
    NewSolve,
    PlanRequest,
    RunOptions,
)
from skyfacet.data.chunks import Tally
from skyfacet.data.contents import MAX_DUMPS, Contents
from skyfacet.data.selection import Selection
from skyfacet.data.sky import (
    NEARLY_CENTRED,
    Direction,
    ImageGeometry,
    direction_text,
    same_centre,
    separation,
)
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.operations import Copy
from skyfacet.operations.base import PIXEL_BYTES, Dataset, Input, Precision
from skyfacet.operations.solve import Solver
from skyfacet.planning import ChainSize, ExtraPassWork, Plan, WorkerResources
from skyfacet.planning.cleaning import for_cleaning
from skyfacet.planning.faceting import FINE_KERNELS, FINEST_ACCURACY
from skyfacet.science.calibration import (
    Calibration,
    GainSolveSetup,
    Refinement,
    common_antennas,
    safeguards,
)
from skyfacet.science.calibration.directions import Chain
from skyfacet.science.calibration.gain_sums import weight_scale_for
from skyfacet.science.calibration.gain_table import solution_dtype
from skyfacet.science.calibration.selfcal import (
    MAX_BASELINE_SOLVE,
    READS_WITH_DIRTY,
    SMALL_OBSERVATION,
    UNCALIBRATED,
)
from skyfacet.science.calibration.thinning import (
    MAX_THINNING,
    MIN_THINNING,
    MIN_VISIBILITIES_PER_PIXEL,
    safe_thinning,
)
from skyfacet.science.deconvolution import Cleaning, choose_band_edges
from skyfacet.science.weighting import NATURAL
from skyfacet.service.cancelling import kernel_for
from skyfacet.service.context import Context
from skyfacet.service.inputs import ImageData, InvertInputs
from skyfacet.state.artifacts import ArtifactKind, StoredGains, StoredImage
from skyfacet.state.gains import covers, gains_of, setup_of
from skyfacet.state.records import THIN_DIRTY, Observation, Run, Step, encode
from skyfacet.state.sources import ChunkSource
from skyfacet.state.views import View
from skyfacet.store import checksum, read
from skyfacet.workflows import Calibrate, Clean, Image, Prediction, SelfCalibrate, workflow_of
from skyfacet.workflows.base import COARSE, RunDocuments, Workflow
from skyfacet.workflows.calibrate import has_enough_unflagged_gains
from skyfacet.workflows.image import Band
from skyfacet.workflows.selfcal import SelfcalStage, has_doubted

MIN_MAJOR_CYCLES_TO_THIN = 4
_SAME_AIM = 1e-4  # radians, which is far less than any dish's beam
_VERY_WIDE_FIELD = 0.35
"""Radians. In a wider field the PSF changes so much that multiscale cleaning has diverged, and
early mistakes stay in the model unless the middle cycles make it afresh."""

_FINER_ACCURACIES = min(FINE_KERNELS), max(FINE_KERNELS), FINEST_ACCURACY

_NO_ROOM_FOR_SPECTRA = (
    "The model has a flat spectrum, since the cluster lacks the memory for sub-bands. Bright "
    "sources may be ringed: add nodes, or try --spectral-terms 2."
)

Planner = Callable[
    [ChunkSource, ImageGeometry, ExtraPassWork | None, int | None], tuple[Plan, WorkerResources]
]
"""A function that plans a pass over some chunks, optionally with a given number of facets."""


def duties_of(new: PlanRequest) -> ExtraPassWork:
    """Return what an invert's heaviest step must do besides gridding: weight, subtract
    or correct.
    """
    return ExtraPassWork(
        weighting=new.weighting != NATURAL,
        subtracting=new.subtract is not None,
        correcting=new.gains is not None,
        antialiasing=True,
    )


def term_count(model: StoredImage | None) -> int:
    return len(model.term_planes) if model else 1


class _Legacy(NamedTuple):
    """What a branch knows of its parent's gains. See the fields of `SelfCalibrate`."""

    figures: dict[str, float]
    anchored: bool = False
    unjudged: bool = False
    model: StoredImage | None = None
    model_id: str | None = None
    solves: tuple[dict[str, float], ...] = ()
    doubted: bool = False
    noise: float = 0.0


class WorkflowBuilder:
    """A builder that turns a user's request into a run's workflow, and stores nothing."""

    observation: Observation
    """The observation, or the view of several, that the run reads. It is set by `build`."""

    def __init__(
        self,
        context: Context,
        run: str,
        planner: Planner,
        longer: float = 1.0,
        finer_planner: Planner | None = None,
    ) -> None:
        """`longer` is only for forecasts: it leaves room for so many times the dumps.

        `finer_planner` makes the plans by which an image is repeated if it misses its accuracy.
        """
        self._finer_planner = finer_planner
        self._longer = longer
        self._model_error = 0.0
        self.documents = RunDocuments(run)
        self.fingerprints: dict[str, str] = {}
        """The checksums of the model and the gains, for the run's provenance."""
        self.warnings: list[str] = []
        self._context, self._planner = context, planner

    def build(self, new: NewInvert | NewPredict | NewSolve | NewSelfcal) -> Workflow:
        if isinstance(new, NewPredict):
            return self._predict_workflow(new)
        if isinstance(new, NewSolve):
            return self._solve_workflow(new)
        inputs = InvertInputs(self._context, new)
        self.observation = inputs.whole.observation
        self.warnings += inputs.warnings
        if isinstance(new, NewSelfcal):
            return self._selfcal_workflow(new, inputs)
        model = self._find_model(new.subtract, new) if new.subtract else None
        found = self._find_gains(new.gains)
        gains = self.documents.gains(found) if found else None
        duties = replace(duties_of(new), chain=self._chain_size(found))
        if new.cleaning:
            return self._clean_workflow(new, inputs, duties, [new.cleaning], model, gains)[0]
        return self._image(new, inputs, duties, model, gains)

    def _predict_workflow(self, new: NewPredict) -> Prediction:
        observation = self._context.observations.get(new.observation)
        source = self._context.source(observation)
        whole = ImageData(observation, source)
        if centre := self._centre_for(new.model, observation, new.centre):
            view = View.choose([observation], [source], Selection(centre=centre))
            whole = ImageData(view.observation, view, view.picks)
        self.observation = whole.observation
        model = self._find_model(new.model)
        kernel = kernel_for(self._context.store, model, whole, new.options.accuracy)
        duties = ExtraPassWork(subtracting=True, imaging=False, terms=term_count(model))
        duties = replace(duties, finer_accuracy=kernel.planned)
        is_plain = not model.terms and kernel.planned == new.options.accuracy
        data = self._dataset(whole, model.geometry, None if is_plain else duties)
        stored = self.documents.image("model", model)
        return Prediction(
            data=data, model=stored, accuracy=new.options.accuracy, reached=kernel.reached
        )

    def _solve_workflow(self, new: NewSolve) -> Calibrate:
        observation = self._context.observations.get(new.observation)
        centre = self._centre_for(new.model, observation, new.selection.centre)
        self.observation = replace(observation, pointing=observation.pointing.at(centre))
        model, selection = self._find_model(new.model), replace(new.selection, centre=centre)
        request = PlanRequest(
            observation=new.observation, image=model.geometry, selection=selection
        )
        whole = InvertInputs(self._context, request).whole
        self.observation = whole.observation
        if new.refinements and new.calibration.bands > 1:
            raise BadInputError("A chain of gains has a bandpass, and no bands: solve in one band.")
        if new.gains and not (new.residual or new.refinements):
            raise BadInputError(
                "A solve applies earlier gains only to its residual: ask for that too."
            )
        solving = self._solve_setup(new.calibration)
        found = self._find_gains(new.gains, model.geometry if new.refinements else None)
        gains = self.documents.gains(found) if found else None
        duties = ExtraPassWork(
            subtracting=True,
            correcting=bool(gains),
            solving=solving.intervals,
            imaging=new.residual,
            terms=term_count(model),
            chain=self._chain_size(found),
        )
        solver, refiners = self._solver(solving), []
        if new.refinements:
            size = ChainSize.of(solving.intervals, new.refinements, duties.chain)
            duties = replace(duties, correcting=True, chain=size, refining=True)
            refiners = [
                replace(solver, refinement=each, table_bytes=size.table_bytes)
                for each in new.refinements
            ]
        duties = self._fine_enough(duties, model, whole, new.options)
        if new.residual:
            duties = replace(duties, antialiasing=True)
            plan = self._planner(whole.source, model.geometry, duties, None)[0]
            data = self._imaged(new, whole, plan, duties)
        else:
            data = self._dataset(whole, model.geometry, duties)
        return Calibrate(
            data=data,
            model=self.documents.image("model", model),
            solvers=tuple(refiners if gains and refiners else [solver, *refiners]),
            outliers=new.outliers,
            min_uv=new.calibration.min_uv,
            residual=new.residual,
            gains=gains,
            measures_scale=bool(gains and refiners),
        )

    def _image(
        self,
        new: NewInvert,
        inputs: InvertInputs,
        duties: ExtraPassWork,
        model: StoredImage | None,
        gains: Input | None,
    ) -> Image:
        selections, duties = inputs.sub_bands(), replace(duties, terms=term_count(model))
        duties = self._fine_enough(duties, model, inputs.whole, new.options)
        names = [f"{each}-image" for each in inputs.stokes] if inputs.stokes[1:] else ["image"]
        bands, plans = [], dict[str, list[Plan]]()
        for number, selection in enumerate(selections):
            portions = [inputs.data_for_stokes(each, selection) for each in inputs.stokes]
            if not all(portion.observation.accepted.chunks for portion in portions):
                prefix = f"{number:04}-" if selections[1:] else ""
                raise BadInputError(
                    f"The selection leaves no data for {prefix}image: "
                    "widen it, or ask for fewer images."
                )
            images = {}
            for name, portion in zip(names, portions, strict=True):
                plan = self._planner(portion.source, new.image, duties, None)[0]
                images[name] = self._imaged(new, portion, plan, duties)
                plans.setdefault(name, []).append(plan)
            weights = images[names[0]].unjudged
            if model and (new.psf or new.weighting.needs_density):
                weights = self._dataset(
                    portions[0],
                    new.image,
                    replace(duties, subtracting=False, terms=1, finer_accuracy=1.0),
                )
            bands.append(Band(images, weights))
        means = {}
        for name, stokes in zip(names, inputs.stokes, strict=True) if bands[1:] else ():
            # A mean counts what its sub-bands did, and so a chunk that straddles two of them twice.
            accepted = sum((band.images[name].observation.accepted for band in bands), Tally())
            # Its facets are no smaller than the tiles that they read, which bounds their memory.
            plan = max(plans[name], key=lambda plan: plan.layout.facet_size)
            whole = self._imaged(new, inputs.data_for_stokes(stokes, new.selection), plan, duties)
            means[name] = replace(whole, observation=replace(whole.observation, accepted=accepted))
        if means and new.psf:
            means = {"psf": means[names[0]].unjudged} | means
        return Image(
            bands=tuple(bands),
            means=means,
            weighting=new.weighting,
            psf=new.psf,
            model=self._refer_to(model),
            gains=gains,
        )

    def _clean_workflow(
        self,
        new: NewInvert | NewSelfcal,
        inputs: InvertInputs,
        duties: ExtraPassWork,
        cleanings: list[Cleaning],
        model: StoredImage | None = None,
        gains: Input | None = None,
        extended: bool = False,
        inherited: StoredImage | None = None,
    ) -> tuple[Clean, Plan, ExtraPassWork]:
        """Build the cleaning workflow that ends with the first of `cleanings`.

        With it come its passes' plan, and all the work which that has room for. With
        `extended`, that includes multiscale cleaning if there are sub-bands. `inherited` is the
        model that a branch goes on from.
        """
        source = inputs.whole.source
        mask = self._find_image(new.mask, new.image) if new.mask else None
        duties = replace(duties, subtracting=True, keeping=True)
        duties = self._fine_enough(duties, inherited or model, inputs.whole, new.options)
        images = filter(None, (model, inherited, mask))
        tiles = [tile.size for image in images for tile in image.tiles if tile]
        given_terms = max(term_count(model), term_count(inherited))

        def plans_for(edges: tuple[float, ...]) -> tuple[ExtraPassWork, Plan, Plan]:
            terms = max(given_terms, *(each.terms_for(edges) for each in cleanings))
            work = duties.with_spectrum(terms, edges)
            multiscale = any(each.multiscale for each in cleanings) or (extended and bool(edges))
            plan, resources = self._planner(source, new.image, work, None)
            planes, largest = (work.sub_bands, terms), max(tiles, default=0)
            return work, plan, for_cleaning(plan, resources, multiscale, largest, planes)

        edges = self._band_edges(cleanings)
        try:
            duties, plan, on_facets = plans_for(edges)
        except BadInputError:
            if not edges or any(each.spectral_terms or each.sub_bands for each in cleanings):
                raise
            duties, plan, on_facets = plans_for(edges := ())
            self.warnings.append(_NO_ROOM_FOR_SPECTRA)
        workflow = Clean(
            data=self._imaged(new, inputs.whole, plan, duties),
            cleaning_plan=self.documents.add("plan", on_facets.encode()),
            cleaning=cleanings[0],
            weighting=new.weighting,
            mask=self._refer_to(mask, "mask"),
            model=self._refer_to(model),
            gains=gains,
            band_edges=edges,
        )
        return workflow, plan, duties

    def _band_edges(self, cleanings: list[Cleaning]) -> tuple[float, ...]:
        """Choose the sub-bands that minor cycles join: none, unless the channels are listed."""
        selection, contents = self.observation.selection, filter(None, self._contents())
        channels = (middle for each in contents for middle, _ in selection.channels_of(each))
        return choose_band_edges(cleanings, channels)

    def _selfcal_workflow(self, new: NewSelfcal, inputs: InvertInputs) -> SelfCalibrate:
        parent = self._context.runs.get(new.parent.run) if new.parent else None
        first = new.parent.cycle + 1 if new.parent else 1
        legacy = self._legacy_of(parent, str(first - 1), new) if parent else _Legacy({})
        inherited = self._inherited_gains(parent, str(first - 1)) if parent else None
        setups = (self._solve_setup(each.calibration) for each in new.cycles)
        solvings = [replace(each, imaging=new.weighting) for each in setups]
        visibilities = self._longer * inputs.whole.observation.accepted.visibilities
        is_firm = bool(new.strategy.max_reads) or visibilities > SMALL_OBSERVATION
        most = MAX_THINNING
        if solvings and not is_firm:
            dumps = self._longer * max(len(each.intervals.times) for each in solvings)
            most = safe_thinning(len(solvings[0].intervals.antennas), dumps)
        sample = _thinned_data(new, inputs, solvings, self._longer, most)
        stages, duties = self._stages(new, solvings, first, inherited, thinned=bool(sample))
        model = self._find_model(new.model, new) if new.model else None
        cleanings = [new.cleaning, *(each.cleaning for each in new.cycles)]
        extended = new.strategy.extended and new.image.size * new.image.pixel < _VERY_WIDE_FIELD
        clean, plan, duties = self._clean_workflow(
            new,
            inputs,
            duties,
            cleanings,
            model or legacy.model,
            extended=extended,
            inherited=self._inherited_model(parent, str(first - 1)),
        )
        given_model = clean.model if legacy.model else None
        clean = replace(clean, model=clean.model if model else None)
        if new.image.size * new.image.pixel >= _VERY_WIDE_FIELD:
            stages[1:-1] = [
                each.with_cleaning(afresh=True, negative=False)
                if each.cycle.cleaning.afresh is None
                else each
                for each in stages[1:-1]
            ]
        if extended and clean.band_edges:  # only then is it fast, and does it fit points
            final = replace(clean.cleaning, multiscale=clean.cleaning.multiscale is not False)
            clean = replace(clean, cleaning=final)
            stages = [
                each.with_cleaning(multiscale=each.cycle.cleaning.multiscale is not False)
                for each in stages
            ]
        thinned, comparison, max_reads = None, None, None
        if sample:
            if self._longer == 1:  # a short observation's sample says nothing of a long one's
                plan = self._plan_like(plan, sample, duties)
            thinned = self._imaged(new, sample, plan, duties, thin=True)
            channels = {c for each in self._contents() for c in new.selection.channels_of(each)}
            max_reads = new.strategy.reads_for(len(channels)) if is_firm else None
            if stages[-1].cycle.thin:  # so it is repeated on all the data
                cycle, series = replace(stages[-1].cycle, thin=False), str(first + len(stages))
                stages.append(replace(stages[-1], series=series, cycle=cycle))
        if stages and all(each.calibration.cautious for each in new.cycles):
            comparison = replace(stages[-1], series=UNCALIBRATED)
        copies = (
            self._steps_copied_from_parent(new, parent, str(first - 1), clean, thinned)
            if parent
            else {}
        )
        has_room = (max_reads or math.inf) >= READS_WITH_DIRTY
        whole_dirty = bool(thinned) and (has_room or "dirty" in copies)
        if parent and ("dirty" if whole_dirty or not thinned else THIN_DIRTY) in copies:
            clean = replace(clean, inherits_finer=self._needed_finer(parent))
        return SelfCalibrate(
            **vars(clean),
            stages=tuple(stages),
            outliers=new.strategy.outliers if stages or parent else 0.0,
            thinned=thinned,
            first_image=THIN_DIRTY if thinned else "dirty",
            whole_dirty=whole_dirty,
            reweighs_model=True,
            renews_density=new.weighting.needs_density,
            is_strict=True,
            max_reads=max_reads,
            limit_is_firm=is_firm,
            comparison=comparison,
            anchored=bool(model) or legacy.anchored,
            screened=bool(
                parent and not stages and self._has_screened(parent, new.strategy.outliers)
            ),
            branch=str(first - 1) if parent else None,
            copies=copies,
            inherited_figures=legacy.figures,
            inherited_solves=legacy.solves,
            inherits_doubt=legacy.doubted,
            inherited_noise=legacy.noise,
            unjudged=legacy.unjudged,
            given_model=given_model,
            given_model_id=legacy.model_id,
        )

    def _plan_like(self, plan: Plan, sample: ImageData, duties: ExtraPassWork) -> Plan:
        """Plan the passes over a sample, with the facets of the passes over all the data if it can.

        Workers then find their tiles in memory. But those facets may make a short pass mostly FFTs.
        """
        image = plan.layout.image
        try:
            return self._planner(sample.source, image, duties, plan.layout.facet_count)[0]
        except BadInputError:
            return self._planner(sample.source, image, duties, None)[0]

    def _stages(
        self,
        new: NewSelfcal,
        solvings: list[GainSolveSetup],
        first: int,
        inherited: StoredGains | None,
        thinned: bool,
    ) -> tuple[list[SelfcalStage], ExtraPassWork]:
        """Give each cycle its solvers, and find the work that one plan for all must have room for.

        A chain of gains has one band, so once any table has several, no later cycle refines.
        """
        refinement = Refinement(
            True, new.strategy.directions, tuple(new.regions), new.strategy.outside
        )
        one_band = not inherited or len(inherited.solving.intervals.bands) == 1
        stages, plain, chain = list[SelfcalStage](), list[GainSolveSetup](), None
        if inherited and inherited.chain:
            chain = ChainSize(inherited.solving.intervals, len(inherited.chain.directions))
        known = chain
        for number, (cycle, solving) in enumerate(zip(new.cycles, solvings, strict=True), first):
            one_band &= len(solving.intervals.bands) == 1
            few = len(solving.intervals.antennas) <= MAX_BASELINE_SOLVE
            refines = cycle.refined and one_band
            solver = starter = refiner = None
            if not refines or (few and not stages and not inherited):
                plain.append(replace(solving, centred=cycle.centred and few and not thinned))
                starter = self._solver(plain[-1])
            if refines:
                if self._longer > 1 and len(solving.intervals.times) * self._longer > MAX_DUMPS:
                    raise BadInputError(
                        f"So much data would be over {MAX_DUMPS:,} dumps: give fewer --terabytes, "
                        "or an observation with more antennas or channels."
                    )
                times = solving.intervals.times * math.ceil(self._longer)
                intervals = replace(solving.intervals, times=times)
                size = ChainSize.of(intervals, [refinement], known)
                chain = max(chain or size, size, key=lambda each: each.table_bytes)
                solver = self._solver(solving)
                refiner = replace(solver, refinement=refinement, table_bytes=size.table_bytes)
            elif not (stages or inherited):  # its first residual would have no gains
                cycle = replace(cycle, fused=False)
            solver = refiner or starter
            assert solver
            stages.append(SelfcalStage(str(number), cycle, solver, starter if refines else None))
        duties = replace(
            duties_of(new),
            correcting=True,
            centring=any(each.centred for each in plain),
            chain=chain,
            refining=any(each.solver.refinement for each in stages),
        )
        if plain:
            finest = max((each.intervals for each in plain), key=len)
            bands = max((each.intervals.bands for each in plain), key=len)
            duties = replace(duties, solving=replace(finest, bands=bands))
        return stages, duties

    def _legacy_of(self, parent: Run, series: str, new: NewSelfcal) -> _Legacy:
        """Find what a branch needs to judge the gains that its parent had at the end of a cycle.

        A run judges its gains as it ends. Until then, a user's model vouches for them only if the
        branch can still compare its image with that model.
        """
        workflow = workflow_of(self._context.store, parent)  # or refused, if it was converted
        if not isinstance(workflow, SelfCalibrate):
            return _Legacy({})
        solve, figures = _last_gains(parent, series), {}
        last: tuple[dict[str, float], ...] = ()
        if solve:
            solves = parent.accepted_steps[: parent.accepted_steps.index(solve) + 1]
            earlier = workflow.inherited_figures, *(each.statistics for each in solves)
            figures = solve.statistics if solve.reads_data else workflow.inherited_figures
            if figures and any(each.get("moved_sky") for each in earlier):
                figures = figures | {"moved_sky": 1.0}
            own = (each.statistics for each in solves if "gains" in each.makes and each.reads_data)
            last = (*workflow.inherited_solves, *own)[-2:]
        doubted = workflow.inherits_doubt or has_doubted(each.name for each in parent.steps)
        round = _last_model(parent, series)
        noise = round.statistics.get("noise", workflow.inherited_noise) if round else 0.0
        id = parent.provenance.settings.get("model") or workflow.given_model_id
        legacy = _Legacy(figures, model_id=id, solves=last, doubted=doubted, noise=noise)
        if parent.state == "complete" or not all(each.calibration.cautious for each in new.cycles):
            return legacy._replace(anchored=workflow.anchored or bool(workflow.model))
        model = None
        with suppress(NotFoundError, ConflictError):  # a run that has failed no longer keeps it
            model = self._find_image(id, None) if id else None
        return legacy._replace(anchored=bool(model), unjudged=bool(figures), model=model)

    def _has_screened(self, parent: Run, threshold: float) -> bool:
        """Return whether a run has ended with these outliers rejected, having found no sky in them.

        Earlier versions may have rejected them without looking.
        """
        workflow = workflow_of(self._context.store, parent)
        assert isinstance(workflow, SelfCalibrate)
        residuals = [step for step in parent.accepted_steps if step.kind == "image"]
        has_looked = workflow.is_strict and parent.state == "complete"
        return has_looked and residuals[-1].operation.get("outliers") == threshold

    def _needed_finer(self, parent: Run) -> bool:
        workflow = workflow_of(self._context.store, parent)
        assert isinstance(workflow, SelfCalibrate)
        return workflow.inherits_finer or any(
            COARSE + name in parent.agenda.expired for name in ("dirty", THIN_DIRTY)
        )

    def _inherited_model(self, parent: Run | None, series: str) -> StoredImage | None:
        step = _last_model(parent, series) if parent else None
        return (
            Input(None, step.manifest).image(self._context.store)
            if step and step.manifest
            else None
        )

    def _inherited_gains(self, parent: Run, series: str) -> StoredGains | None:
        step = _last_gains(parent, series)
        manifest = step.manifest if step else None
        return Input(None, manifest).read(self._context.store).gains if manifest else None

    def _steps_copied_from_parent(
        self, new: NewSelfcal, parent: Run, series: str, clean: Clean, thinned: Dataset | None
    ) -> dict[str, tuple[Copy, Dataset]]:
        """Return the steps that copy a parent run's results, up to the end of one cycle, into a
        branch.

        A density, PSF or dirty image is copied only if the branch would make the same. The model
        and gains hold whatever its settings are.
        """
        if parent.kind != "selfcal":
            raise BadInputError(f"Run {parent.id} has no cycles: branch from a selfcal run.")
        sound, data = parent.accepted_steps, clean.data
        own = [step for step in sound if step.series == series]
        if not own or any(each.series == series for each in parent.all_steps[parent.steps_done :]):
            raise ConflictError(
                f"Run {parent.id} has not finished a cycle {series}: `skyfacet status` lists those."
            )
        before = NewSelfcal.model_validate(parent.provenance.settings)
        ours, theirs = (
            [member.id for member in each.originals]
            for each in (data.observation, parent.observation)
        )
        if (theirs, before.image, before.selection) != (ours, new.image, new.selection):
            raise BadInputError(
                f"A branch needs the observations, selection, size and scale of run {parent.id}: "
                f"`skyfacet settings {parent.id}` shows them."
            )

        def copy(step: Step, artifact: ArtifactKind, kind: str) -> tuple[Copy, Dataset]:
            """Build the step that copies one artifact of the parent run, with the original's
            counts.
            """
            assert step.manifest
            original = self.documents.result(step.manifest)
            size = 0 if artifact == "gains" else PIXEL_BYTES * data.pixels
            observation = replace(data.observation, accepted=step.observation.accepted)
            operation = Copy(original=original, artifact=artifact, original_kind=kind, size=size)
            return operation, replace(data, observation=observation, thin=step.thin)

        if (model := _last_model(parent, series)) is None:
            raise ConflictError(
                f"Run {parent.id} went back, and kept no model of cycle {series}: choose another."
            )
        copies = {f"model-{series}": copy(model, "image", "model")}
        if gains := _last_gains(parent, series):
            copies[f"gains-{series}"] = copy(gains, "gains", "solve")
        earlier = workflow_of(self._context.store, parent)
        assert isinstance(earlier, SelfCalibrate)
        same = {"density": before.weighting == new.weighting}
        same["psf"] = (
            same["density"]
            and earlier.band_edges == clean.band_edges
            and before.options.accuracy <= new.options.accuracy
        )
        same["dirty"] = same["psf"] and earlier.outliers == new.strategy.outliers
        samples = {each and each.observation.id for each in (earlier.thinned, thinned)}
        same[THIN_DIRTY] = same["dirty"] and len(samples) == 1
        for step in sound:
            if step.name == "psf" and ("gains" in step.inputs or not step.reads_data):
                continue  # it lacks the samples that gains flagged, as an older run's copy may
            if same.get(step.name):
                copies[step.name] = copy(step, step.makes[0], step.kind)
        return copies

    # Inputs

    def _dataset(
        self, portion: ImageData, image: ImageGeometry, duties: ExtraPassWork | None
    ) -> Dataset:
        plan = self._planner(portion.source, image, duties, None)[0]
        return self.documents.dataset(portion.observation, plan, portion.picks)

    def _fine_enough(
        self, duties: ExtraPassWork, model: StoredImage | None, data: ImageData, options: RunOptions
    ) -> ExtraPassWork:
        """Ask for the kernel that predicts a model, if there is one, to the run's accuracy."""
        if model is None:
            return duties
        kernel = kernel_for(self._context.store, model, data, options.accuracy, is_imaged=True)
        self._model_error = kernel.reached or 0.0
        return replace(duties, finer_accuracy=kernel.planned)

    def _imaged(
        self,
        new: NewInvert | NewSelfcal | NewSolve,
        portion: ImageData,
        plan: Plan,
        duties: ExtraPassWork,
        thin: bool = False,
    ) -> Dataset:
        """Register data whose image bounds its error, with the finest plan that there is room for.

        Only a request can plan, so that plan is made now, though few runs will use it.
        """
        wanted = new.options.accuracy

        def dataset(plan: Plan, kernel: float) -> Dataset:
            data = self.documents.dataset(portion.observation, plan, portion.picks, thin)
            return replace(data, precision=Precision(wanted, kernel, None, self._model_error))

        data = dataset(plan, first := min(wanted, duties.finer_accuracy))
        for kernel in (each for each in _FINER_ACCURACIES if each < first):
            if self._finer_planner:
                with suppress(BadInputError, MemoryError):
                    work = replace(duties, finer_accuracy=kernel)
                    finer = self._finer_planner(portion.source, plan.layout.image, work, None)[0]
                    spare = dataset(finer, kernel)
                    return replace(
                        data,
                        precision=Precision(wanted, first, spare.plan, self._model_error),
                        finer=spare,
                    )
        return data

    def _refer_to(self, image: StoredImage | None, name: str = "model") -> Input | None:
        return self.documents.image(name, image) if image else None

    def _find_model(self, id: str, imaging: PlanRequest | None = None) -> StoredImage:
        """Find the model image with this id, perhaps for a run that images, and fingerprint it.

        A run's dirty image may serve as a model, since predict is the adjoint of invert.
        """
        model = self._find_image(id, imaging.image if imaging else None)
        self._require_centred(model)
        if model.max_uv and not (imaging and imaging.weighting.uv_range[1] <= model.max_uv):
            raise BadInputError(
                f"The model {id} is a list whose pixels are too coarse for baselines beyond "
                f"{model.max_uv:.6g} wavelengths: give the list again, to a run with finer pixels."
            )
        if model.unit != "Jy/pixel" and model.geometry.shape:  # it holds the whole square's pixels
            raise BadInputError(
                f"Run {id} made a dirty image that is not square, which cannot be a model: "
                "name a run that has cleaned, or give its pixels in a FITS file in Jy/pixel."
            )
        tiles = [tile and tile.checksum for tile in model.tiles]
        self.fingerprints[f"model {id}"] = checksum(encode(tiles))
        if model.unit != "Jy/pixel":
            self.warnings.append(
                "The model is a dirty image in Jy/beam, whose pixels are taken as Jy/pixel: "
                "for the sky's visibilities, name a run that has cleaned."
            )
        return model

    def _centre_for(
        self, id: str, observation: Observation, asked: Direction | None
    ) -> Direction | None:
        """Return a model's centre if it is all but the data's, and otherwise what was asked for."""
        model = self._stored_image(id)
        centres = model.pointing.direction, asked or observation.pointing.direction
        is_near = same_centre(*centres, model.geometry, NEARLY_CENTRED)
        return centres[0] if is_near and not same_centre(*centres, model.geometry) else asked

    def _require_centred(self, image: StoredImage, *pixels: float) -> None:
        centres = image.pointing.direction, self.observation.pointing.direction
        if not same_centre(*centres, image.geometry, *pixels):
            raise BadInputError(
                f"The model is not centred on the phase centre of {self.observation.name}: "
                f"use one that is, or give --centre {direction_text(centres[0])}."
            )

    def _stored_image(self, id: str) -> StoredImage:
        """Return the upload, or the image of the complete run, that has this id."""
        model, runs = self._context.models.find(id), self._context.runs
        if model is None:
            with suppress(NotFoundError):
                run = runs.complete(id)
                model = runs.manifest(run, "model" if run.cleans else "image").image
        if model is None:
            raise NotFoundError(
                f"There is no model {id}: name a FITS file or a complete invert run."
            )
        return model

    def _find_image(self, id: str, geometry: ImageGeometry | None) -> StoredImage:
        """Return an upload or a run's image, if it suits the observation and has these pixels."""
        model = self._stored_image(id)
        if model.pointing.stokes != (stokes := self.observation.pointing.stokes):
            raise BadInputError(
                f"The model is of Stokes {model.pointing.stokes}: give one of {stokes}."
            )
        self._require_centred(model, NEARLY_CENTRED)
        if geometry:
            geometry.require_pixels_of(model.geometry)
        return model

    def _find_gains(
        self, id: str | None, refined_on: ImageGeometry | None = None
    ) -> StoredGains | None:
        """Return the final gains of the run `id`, or raise if they do not suit the observation.

        `refined_on` has the pixels of the model against which they are to be improved, if any.
        """
        if id is None:
            return None
        run, observation = self._context.runs.complete(id), self.observation
        name, gains = gains_of(self._context.runs, run)
        intervals, contents = gains.solving.intervals, self._contents()
        if intervals.antennas != common_antennas(contents):
            raise BadInputError(
                f"The gains of run {id} are not for the antennas of {observation.name}: "
                "name a run that solved on these data."
            )
        solving = setup_of(self._context.store, run, gains)
        sources = map(self._context.source, observation.originals)
        if not all(covers(solving, each, observation.selection) for each in sources):
            raise BadInputError(
                f"The gains of run {id} do not cover all these times and channels: "
                "select only what it solved on."
            )
        if gains.summary.flagged == gains.summary.solutions:
            raise BadInputError(f"Every gain of run {id} is flagged: solve with longer intervals.")
        if gains.chain and gains.chain.directions:
            self._require_directions_suit(run, gains.chain, refined_on)
        manifest = run.result_of(name)
        assert manifest
        self.fingerprints["gains"] = manifest.checksum
        return gains

    def _require_directions_suit(
        self, run: Run, chain: Chain, refined_on: ImageGeometry | None
    ) -> None:
        """Raise unless the directions of a run's chain are sources in these data too.

        Their fluxes are apparent ones, and their patches are pixels of that run's model.
        """
        data = self.observation.pointing
        aims = [each.pointing.aim for each in run.observation.originals]
        for each in self.observation.originals:
            if all(separation(each.pointing.aim, aim) > _SAME_AIM for aim in aims):
                raise BadInputError(
                    f"The gains of run {run.id} have directions in another field than "
                    f"{each.name}'s: name gains that have none."
                )
        chain.directions_for(data)  # which refuses any that cannot be placed
        if refined_on:
            solved = Plan.decode(read(self._context.store, run.finished_with("gains")[0].plan))
            image = solved.layout.image
            if not (
                chain.stokes == data.stokes
                and same_centre(run.observation.pointing.direction, data.direction, image)
                and image.has_pixels_of(refined_on)
            ):
                raise BadInputError(
                    f"The gains of run {run.id} have directions: refine them with its Stokes "
                    "parameter, and a model of its centre, size and scale."
                )

    def _chain_size(self, stored: StoredGains | None) -> ChainSize | None:
        """Return the dimensions of some gains, if they are a whole chain."""
        if not (stored and stored.chain):
            return None
        return ChainSize(stored.solving.intervals, len(stored.chain.directions))

    def _solve_setup(self, calibration: Calibration) -> GainSolveSetup:
        """Return the solution intervals that cover the selected data."""
        solving = GainSolveSetup.of(calibration, self._contents(), self.observation.selection)
        accepted = self.observation.accepted
        mean_weight = float(accepted.weight_sum / max(accepted.visibilities, 1))
        return replace(solving, weight_scale=weight_scale_for(mean_weight))

    def _solver(self, solving: GainSolveSetup) -> Solver:
        size = solving.intervals.solutions * solution_dtype(solving.centred).itemsize
        return Solver(self.documents.add("solve", encode(solving)), size)

    def _contents(self) -> list[Contents]:
        return [self._context.source(each).contents for each in self.observation.originals]


def _back_from(run: Run, series: str) -> list[Step]:
    """Return the steps that a run had accepted by the end of one of its cycles, the last first."""
    sound = run.accepted_steps
    end = max((place for place, step in enumerate(sound, 1) if step.series == series), default=0)
    return list(reversed(sound[:end]))


def _last_model(run: Run, series: str) -> Step | None:
    return next((step for step in _back_from(run, series) if step.kind == "model"), None)


def _last_gains(run: Run, series: str) -> Step | None:
    """Return the step whose gains a run was using at the end of one of its cycles, if any."""
    for step in _back_from(run, series):
        if "gains" in step.makes and has_enough_unflagged_gains(step.statistics):
            applied = not step.reads_data or safeguards.worth_applying(step.statistics)
            return step if applied else None
    return None


def _thinned_data(
    new: NewSelfcal, inputs: InvertInputs, solvings: list[GainSolveSetup], longer: float, most: int
) -> ImageData | None:
    """Choose the thinned data for early self-calibration, or None if that would save too little.

    They keep the weights that they have among all the data, and so need no density of their own.
    """
    chosen = [pair for pair in zip(new.cycles, solvings, strict=True) if pair[0].thin]
    visibilities = inputs.whole.observation.accepted.visibilities
    fewest = MIN_VISIBILITIES_PER_PIXEL * new.image.size**2
    factor = min(most, int(longer * visibilities / fewest))
    major_cycles = sum(cycle.cleaning.nmiter for cycle, _ in chosen)
    if factor < MIN_THINNING or major_cycles < MIN_MAJOR_CYCLES_TO_THIN:
        return None
    bands = {band for _, solving in chosen for band in solving.intervals.bands}
    sample = inputs.thinned(bands, factor)
    kept = sample.observation.accepted
    worthwhile = kept.weight_sum and round(visibilities / kept.visibilities) >= MIN_THINNING
    return sample if worthwhile else None
