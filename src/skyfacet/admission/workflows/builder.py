"""What the building of every workflow needs: finding inputs, checking them, and planning passes."""

import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import cached_property, partial
from typing import TypeVar

import numpy as np

from skyfacet.admission.cancelling import kernel_for
from skyfacet.admission.context import AdmissionContext
from skyfacet.admission.inputs import ImageData
from skyfacet.admission.inputs.drawn_lists import require_drawn_for
from skyfacet.admission.inputs.extents import extent_of
from skyfacet.admission.inputs.model_planes import suited_to_data
from skyfacet.admission.spares import SpareOrder, finer_kernels
from skyfacet.api.schemas import (
    NewInvert,
    NewPredict,
    NewSelfcal,
    NewSolve,
    PlanRequest,
    RunOptions,
)
from skyfacet.data.contents import Contents
from skyfacet.data.listed import cost_in_points, fluxes_of
from skyfacet.data.selection import Selection
from skyfacet.data.sky import (
    NEARLY_CENTRED,
    Direction,
    ImageGeometry,
    Pointing,
    direction_text,
    same_centre,
)
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError, NotFoundError
from skyfacet.operations.base import Dataset, Input, Precision
from skyfacet.operations.density import WeighingMemory
from skyfacet.operations.extend import EXTENDED
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.operations.refine.memory import ChainSize
from skyfacet.operations.solve import Solver
from skyfacet.planning import ExtraPassWork, Plan, WorkerResources
from skyfacet.science.calibration import (
    USUAL_BANDPASS_BINS,
    Calibration,
    GainSolveSetup,
)
from skyfacet.science.calibration.gains.gain_table import solution_dtype
from skyfacet.science.calibration.selfcal import CONTINUUM
from skyfacet.science.calibration.solving.gain_sums import weight_scale_for
from skyfacet.science.weighting import NATURAL
from skyfacet.state.artifacts import StoredGains, StoredImage
from skyfacet.state.chunks.sources import ChunkSource
from skyfacet.state.chunks.window_times import as_recorded
from skyfacet.state.records import Observation, decode, encode
from skyfacet.store import Ref, checksum
from skyfacet.transform.direct import can_be_summed
from skyfacet.workflows.base import RunDocuments, Workflow

W = TypeVar("W", bound=Workflow)

ONLY_PLAIN_JOBS = (
    "An H5parm's directions serve only a predict, a dirty image, or one clean image that subtracts "
    "no other model: for this job, apply one direction with `ingest --gains`."
)

_BRIGHTEST = 1e30  # Jy, so that single precision holds a sum of sources


Planner = Callable[
    [ChunkSource, ImageGeometry, ExtraPassWork | None, int | None], tuple[Plan, WorkerResources]
]
"""A function that plans a pass over some chunks, optionally with a given number of facets."""


def duties_of(new: PlanRequest) -> ExtraPassWork:
    """Return what an invert's heaviest step must do besides gridding: weight, subtract
    or correct.
    """
    return ExtraPassWork(subtracting=new.subtract is not None, antialiasing=True).needing(
        WeighingMemory() if new.weighting != NATURAL else None,
        CorrectingMemory() if new.gains is not None or new.nightly_gains else None,
    )


def term_count(model: StoredImage | None) -> int:
    return len(model.term_planes) if model else 1


def needs_pixels_error(id: str) -> BadInputError:
    return BadInputError(
        f"The model {id} lists sources for a direct sum, which can be neither cleaned nor given "
        "directions: give the list itself, or an image of it."
    )


def _require_finite_spectra(model: StoredImage, data: Pointing) -> None:
    band = data.frequency + abs(data.bandwidth) * np.linspace(-0.5, 0.5, 33)
    with np.errstate(all="ignore"):
        fluxes = np.abs(fluxes_of(model.listed, data.stokes, band[band > 0]))
    if not (fluxes < _BRIGHTEST).all():
        raise BadInputError("A source's spectrum overflows in this band: check its SpectralIndex.")


class WorkflowBuilder:
    """A builder that turns a user's request into a run's workflow, and stores nothing."""

    observation: Observation
    """The observation, or the view of several, that the run reads. It is set by `build`."""

    subtracted: str | None = None
    """Likewise, the model that it subtracts. Of a run that has one, that is its continuum."""

    may_flatten = True
    """Whether a clean may do without a spectrum, if the workers have no room for one."""

    def __init__(
        self, context: AdmissionContext, run: str, planner: Planner, longer: float = 1.0
    ) -> None:
        """`longer` is only for forecasts: it leaves room for so many times the dumps."""
        self.longer = longer
        self._longest: dict[str, float] = {}  # by the id of an observation
        self.model_errors = 0.0, 0.0
        self._ordered: dict[Ref, ChunkSource] = {}  # by the order for their spare plan
        self.documents = RunDocuments(run)
        self.fingerprints: dict[str, str] = {}
        """The checksums of the model and the gains, for the run's provenance."""
        self.warnings: list[RunWarning] = []
        self.context, self.planner = context, planner

    def dataset(
        self, portion: ImageData, image: ImageGeometry, duties: ExtraPassWork | None
    ) -> Dataset:
        plan = self.planner(portion.source, image, duties, None)[0]
        return self.documents.dataset(portion.observation, plan, portion.picks)

    def fine_enough(
        self, duties: ExtraPassWork, model: StoredImage | None, data: ImageData, options: RunOptions
    ) -> ExtraPassWork:
        """Ask for the kernel that predicts a model, if there is one, to the run's accuracy."""
        if model is None:
            return duties
        kernel = kernel_for(self.context.store, model, data, options.accuracy, is_imaged=True)
        self.model_errors = kernel.reached or 0.0, kernel.floor
        finer = min(kernel.planned, duties.finer_accuracy)
        return replace(duties, finer_accuracy=finer, summed=cost_in_points(model.listed))

    def imaged(
        self,
        new: NewInvert | NewPredict | NewSelfcal | NewSolve,
        portion: ImageData,
        plan: Plan,
        duties: ExtraPassWork,
        thin: bool = False,
    ) -> Dataset:
        """Register data whose result bounds its error, with an order for a plan that is finer."""
        wanted = new.options.accuracy
        precision = Precision(wanted, min(wanted, duties.finer_accuracy), None, *self.model_errors)
        data = self.documents.dataset(portion.observation, plan, portion.picks, thin)
        data = replace(data, precision=precision)
        if not finer_kernels(precision.kernel):
            return data
        ref = self.documents.add("order", encode(SpareOrder.of(data, plan.layout.image, duties)))
        self._ordered[ref] = portion.source
        return replace(data, precision=replace(precision, spare=ref))

    def with_spares(self, workflow: W) -> W:
        """Make every spare plan now, for a workflow that is known to need them."""
        for ref, source in self._ordered.items():
            order = decode(SpareOrder, self.documents.contents[ref])
            finer = order.fulfil(partial(self.planner, source), self.documents)
            workflow = workflow.with_spare(ref, finer)
        return workflow

    def refer_to(self, image: StoredImage | None, name: str = "model") -> Input | None:
        return self.documents.image(name, image) if image else None

    def find_model(
        self, id: str, imaging: PlanRequest | None = None, flagged: bool = False
    ) -> StoredImage:
        """Find the model image with this id, perhaps for a run that images, and fingerprint it.

        A run's dirty image may serve as a model, since predict is the adjoint of invert.
        With `flagged`, it must be right for flagged samples too.
        """
        model = self.find_image(id, imaging.image if imaging else None)
        self._require_centred(model)
        self._require_same_feed_frame(id)
        model = suited_to_data(self.context, self.observation, model)
        if model.max_uv and not (imaging and imaging.weighting.uv_range[1] <= model.max_uv):
            raise BadInputError(
                f"The model {id} is a list whose pixels are too coarse for baselines beyond "
                f"{model.max_uv:.6g} wavelengths: give the list again, to a run with finer pixels."
            )
        max_uv = imaging.weighting.uv_range[1] if imaging else math.inf
        require_drawn_for(self.context, self.observation, model, id, max_uv)
        model = replace(model, drawing=None)  # which no worker needs
        if model.unit != "Jy/pixel" and model.geometry.shape:  # it holds the whole square's pixels
            raise BadInputError(
                f"Run {id} made a dirty image that is not square, which cannot be a model: "
                "name a run that has cleaned, or give its pixels in a FITS file in Jy/pixel."
            )
        if model.listed and getattr(imaging, "cleaning", None):
            raise needs_pixels_error(id)
        _require_finite_spectra(model, self.observation.pointing)
        if any(each.major or each.minor for each in model.listed):
            originals = self.observation.originals
            longest = max(extent_of(self.context, each, flagged).longest for each in originals)
            if not can_be_summed(model.listed, self.observation.pointing.direction, longest):
                raise BadInputError(
                    f"The model {id} lists a Gaussian that is too wide for a direct sum on these "
                    "baselines: give it as pixels, or give the list itself to the client."
                )
        tiles = [*(tile and tile.checksum for tile in model.tiles), *model.listed]
        self.fingerprints[f"model {id}"] = checksum(encode(tiles))
        if model.unit != "Jy/pixel":
            self.warnings.append(
                RunWarning(
                    "dirty_model",
                    "The model is a dirty image in Jy/beam, whose pixels are taken as Jy/pixel: "
                    "for the sky's visibilities, name a run that has cleaned.",
                )
            )
        return model

    def centre_for(
        self, id: str, observation: Observation, asked: Direction | None
    ) -> Direction | None:
        """Return a model's centre if it is all but the data's, and otherwise what was asked for."""
        model = self.stored_image(id)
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

    def _require_same_feed_frame(self, model: str) -> None:
        """Raise if a run made this model of Q or U, and only one of us turns its data.

        That holds for other observations too, which may be copies or new ingests of the same data.
        """
        ours = self.observation
        if ours.pointing.stokes not in "QU" or self.context.models.find(model):
            return
        theirs = self.context.runs.get(model).observation
        if bool(ours.turnings) != bool(theirs.turnings):
            how = "with" if theirs.turnings else "without"
            raise BadInputError(
                f"Run {model} was made {how} --parang, so its Q and U are in another frame than "
                f"these: give it only to an invert {how} --parang, or export its model and give "
                "that file if you know that the frames agree."
            )

    def stored_image(self, id: str) -> StoredImage:
        """Return the upload, or the image of the complete run, that has this id."""
        model, runs = self.context.models.find(id), self.context.runs
        if model and model.solutions:
            raise BadInputError(f"The upload {id} holds gains, and no image: give it as gains.")
        if model is None:
            with suppress(NotFoundError):
                run = runs.complete(id)
                if run.kind == "mosaic":
                    raise BadInputError(
                        f"Run {id} is a mosaic, and a model is one pointing's apparent sky: name "
                        "the run of that pointing."
                    )
                cube = run.agenda.planes
                cleans = run.cleans or (cube and cube.called("model"))
                if cube and not cube.has_one_image:
                    raise BadInputError(
                        f"Run {id} has {'a model' if cleans else 'an image'} for each of its "
                        "planes: give the files of a cleaned cube's model, or name a run that "
                        "made one image."
                    )
                product = "model" if cleans else "image"
                if id == self.subtracted and CONTINUUM in run.agenda.aliases:
                    product = CONTINUUM
                if id == self.subtracted and run.result_of(EXTENDED):
                    product = EXTENDED
                model = runs.manifest(run, product).image
        if model is None:
            raise NotFoundError(
                f"There is no model {id}: name a FITS file or a complete invert run."
            )
        return model

    def find_image(self, id: str, geometry: ImageGeometry | None) -> StoredImage:
        """Return an upload or a run's image, if it suits the observation and has these pixels."""
        model = self.stored_image(id)
        if model.pointing.stokes != (stokes := self.observation.pointing.stokes):
            raise BadInputError(
                f"The model is of Stokes {model.pointing.stokes}: give one of {stokes}."
            )
        self._require_centred(model, NEARLY_CENTRED)
        if geometry:
            geometry.require_pixels_of(model.geometry)
        return model

    def uploaded_gains(self, id: str | None) -> StoredImage | None:
        """Return the upload with this id, if there is one that holds gains."""
        upload = self.context.models.find(id) if id else None
        return upload if upload and upload.solutions else None

    def longest_baseline(self, observation: Observation) -> float:
        """Return that of an observation, in wavelengths."""
        if observation.id not in self._longest:
            self._longest[observation.id] = extent_of(self.context, observation).longest
        return self._longest[observation.id]

    def chain_size(self, stored: StoredGains | None) -> ChainSize | None:
        """Return the dimensions of some gains, if they are a whole chain."""
        if not (stored and stored.chain):
            return None
        chain, bins = stored.chain, max(stored.solving.bin_count, USUAL_BANDPASS_BINS)
        return ChainSize(stored.solving.intervals, len(chain.directions), chain.has_screens, bins)

    def solve_setup(self, calibration: Calibration) -> GainSolveSetup:
        """Return the solution intervals that cover the selected data."""
        solving = GainSolveSetup.of(calibration, self.contents(), self.observation.selection)
        solving, accepted = solving.with_coverage(self.recorded), self.observation.accepted
        mean_weight = float(accepted.weight_sum / max(accepted.visibilities, 1))
        return replace(solving, weight_scale=weight_scale_for(mean_weight))

    @cached_property
    def recorded(self) -> list[tuple[Contents, Selection]]:
        """The selected data, in parts whose windows were recorded over the same times."""
        parts, selection = [], self.observation.selection
        for each in self.observation.originals:
            source = self.context.source(each)
            is_one_part = each.streamed or len(source.contents.windows) == 1
            own = [selection] if is_one_part else as_recorded(source, selection)
            parts += [(source.contents, part) for part in own]
        return parts

    def solver(self, solving: GainSolveSetup) -> Solver:
        size = solving.intervals.solutions * solution_dtype(solving.centred).itemsize
        return Solver(self.documents.add("solve", encode(solving)), size)

    def contents(self) -> list[Contents]:
        return [self.context.source(each).contents for each in self.observation.originals]
