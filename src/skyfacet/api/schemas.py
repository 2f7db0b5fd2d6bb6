"""The bodies of the HTTP API's requests and responses, shared by the service and its client."""

import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Annotated, Any, Literal, Self

from pydantic import BaseModel, ConfigDict, Field, GetCoreSchemaHandler, model_validator

from skyfacet import errors
from skyfacet.data.contents import Contents
from skyfacet.data.listed import MAX_SUMMED, ListedSource
from skyfacet.data.merging import FileSetDescription, SourceFile
from skyfacet.data.options import Option
from skyfacet.data.planes import MAX_PLANES, PlaneAxes, PlaneNames
from skyfacet.data.quantities import duration
from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.data.sky import Beam, Direction, ImageGeometry, Pointing, Stokes, check_direction
from skyfacet.data.spectra import ImagedBand, TaylorTerms
from skyfacet.science.calibration import (
    Calibration,
    GainSolveSetup,
    GainSummary,
    Refinement,
    SkyCircle,
)
from skyfacet.science.calibration.directions import Chain, Spared, SurveyedSky
from skyfacet.science.calibration.selfcal import (
    FINAL_CLEANING,
    MAX_CYCLES,
    MAX_SOLVES,
    Cycle,
    Strategy,
    default_cycles,
)
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import NATURAL, Weighting

CHECKSUM_HEADER = "Skyfacet-Checksum"
"""The HTTP header with a binary body's XXH3-128 checksum, in hex, which its receiver checks."""

MAX_CHUNKS_AT_ONCE = 48  # in one request, and so in one stored object and one commit

MAX_SENDERS = 1024  # of one observation

LARGEST_TILE = 2048
"""The most pixels along the side of an uploaded model's tile."""

CHECKPOINT_SECONDS = 300.0

MAX_PLACES = 1000  # of dynamic spectra

MAX_PORTIONS = 256
"""The most observations in one run, times any sub-bands that are steps. Commits list them all."""

_CONTROL = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")
"""A character that moves a terminal's cursor or reverses text."""

_DEEPEST = 16  # levels of a request's body

Identifier = Annotated[str, Field(pattern=r"^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$")]
Index = Annotated[int, Field(ge=0, lt=2**31)]
Checksum = Annotated[str, Field(pattern=r"^[0-9a-f]{32}$")]
Owner = Annotated[
    str, Field(min_length=1, max_length=64, description="Heeded only with the cluster's token.")
]
Priority = Literal["low", "normal", "high", "urgent"]
TileSide = Annotated[int, Field(ge=1, le=LARGEST_TILE)]
NodeState = Literal["active", "draining", "drained"]
PixelType = Literal["float32", "float64"]


class BusyError(errors.UnavailableError):
    """The service is already doing as many requests of this kind as it can."""


class GarbledError(errors.UnavailableError):
    """The body of a request or response was cut short or corrupted in transit."""


class FencedError(errors.UnavailableError):
    """The command's fence has been overtaken or has expired. It may be sent with `fence`."""

    def __init__(self, message: str, retry_after: float = 0.0, fence: int | None = None) -> None:
        super().__init__(message, retry_after)
        self.fence = fence


class UnfencedError(errors.SkyfacetError):
    """A command that needs a fence came without one, and nothing was changed."""


class AbsentError(errors.NotFoundError):
    """The predicted chunk that was asked for has not been written yet, though its run exists."""


ERRORS: dict[str, tuple[type[errors.SkyfacetError], int]] = {
    "bad_input": (errors.BadInputError, 400),
    "garbled": (GarbledError, 400),
    "unauthorised": (errors.UnauthorisedError, 401),
    "forbidden": (errors.ForbiddenError, 403),
    "not_found": (errors.NotFoundError, 404),
    "absent": (AbsentError, 404),
    "conflict": (errors.ConflictError, 409),
    "fenced": (FencedError, 412),
    "unfenced": (UnfencedError, 428),
    "busy": (BusyError, 429),
    "damaged": (errors.DamagedError, 500),
    "unavailable": (errors.UnavailableError, 503),
}
"""Each error's name on the wire, its class and its HTTP status."""


def explain(faults: Sequence[Mapping[str, Any]]) -> errors.BadInputError:
    """Turn the first of pydantic's validation errors into a one-sentence `BadInputError`."""
    fault = faults[0]
    cause = fault.get("ctx", {}).get("error")
    if isinstance(cause, errors.BadInputError):
        return cause
    field = next((part for part in reversed(fault["loc"]) if isinstance(part, str)), "the request")[
        :100
    ]
    return errors.BadInputError(f"Correct {field}: {fault['msg'][0].lower()}{fault['msg'][1:]}.")


class RequestBody(BaseModel):
    """The base of all request bodies, which refuses unknown fields, NaN and very long text.

    The limit on text also keeps out half surrogate pairs, which JSON has and UTF-8 has not.
    """

    model_config = ConfigDict(extra="forbid", allow_inf_nan=False, frozen=True, str_max_length=4096)

    @classmethod
    def __get_pydantic_core_schema__(cls, source: Any, handler: GetCoreSchemaHandler) -> Any:
        """Stop at a list's first fault, since describing millions of them takes gigabytes."""
        seen = set[int]()

        def visit(part: Any) -> None:
            if not isinstance(part, dict | list | tuple) or id(part) in seen:
                return
            seen.add(id(part))
            if isinstance(part, dict):
                if part.get("type") in ("list", "tuple", "dict"):
                    part["fail_fast"] = True
                elif part.get("type") == "definition-ref":
                    with suppress(LookupError):  # a model's own is not yet defined
                        visit(handler.resolve_ref_schema(part))
            for each in part.values() if isinstance(part, dict) else part:
                visit(each)

        visit(schema := handler(source))
        return schema

    @model_validator(mode="before")
    @classmethod
    def _clean_text(cls, given: Any) -> Any:
        return _without_control_characters(given)


def _without_control_characters(given: Any, depth: int = 0) -> Any:
    """Replace by spaces, in all the text of some JSON, what could harm another user's terminal."""
    if isinstance(given, str):
        return _CONTROL.sub(" ", given)
    if depth > _DEEPEST:  # which validation will refuse
        return given
    if isinstance(given, dict):
        return {
            _without_control_characters(key): _without_control_characters(each, depth + 1)
            for key, each in given.items()
        }
    if isinstance(given, list) and given and not isinstance(given[0], int | float):
        return [_without_control_characters(each, depth + 1) for each in given]
    return given


class ResponseBody(BaseModel):
    """The base of all response bodies.

    Unknown fields are ignored, so that an old client can talk to a newer service.
    """

    model_config = ConfigDict(from_attributes=True, frozen=True)


class Problem(ResponseBody):
    error: str = Field(examples=list(ERRORS))
    message: str = Field(description="One sentence that says what to do.")


class NodeInfo(ResponseBody):
    name: str
    host: str
    pid: int = Field(description="The supervisor, from which all the node's processes descend.")
    cores: int
    gridder_memory: int
    facet_memory: int
    url: str | None
    leader: bool
    rack: str | None = Field(default=None, description="As given to `skyfacet node --rack`.")
    state: NodeState = "active"
    alive: bool = Field(default=True, description="Whether it has reported lately.")
    reaches_store: bool = True
    set_aside: str | None = Field(
        default=None, description="Why it gets only work that no other node can take, if it does."
    )
    workers: int = Field(default=0, description="Gridders and facet workers now running.")
    memory_kills: int = Field(default=0, description="Workers killed for passing their cap.")
    gridder_resident: int = Field(default=0, description="Bytes held by its largest gridder.")
    facet_resident: int = Field(default=0, description="Bytes held by its facet worker.")
    memory: int = Field(default=0, description="Of the machine, in bytes.")
    memory_available: int = 0
    load: float = Field(default=0.0, description="Of the machine, over the last minute.")
    seen: float = Field(default=0.0, description="Unix time of its last report, by its own clock.")


class DrainInfo(ResponseBody):
    node: str
    state: NodeState
    warnings: list[str] = Field(default=[], description="The objections that were overruled.")


class SimulationRecipe(RequestBody):
    model_config = ConfigDict(from_attributes=True)

    preset: str
    seed: int = Field(ge=0, lt=2**63)
    options: dict[Annotated[str, Field(max_length=64)], float] = Field(default={}, max_length=64)


class NewObservation(RequestBody):
    owner: Owner
    pointing: Pointing
    fingerprint: str = Field(
        min_length=1,
        max_length=256,
        description="Names the source. An ingest can be resumed only with the same fingerprint.",
    )
    recipe: SimulationRecipe | None = None
    contents: Contents | None = Field(
        default=None, description="Needed for selecting. Every chunk must agree with it."
    )
    senders: int = Field(
        default=0,
        ge=0,
        le=MAX_SENDERS,
        description="In place of contents: how many senders will each declare their own files.",
    )


class NewDelivery(RequestBody):
    fingerprint: str = Field(
        min_length=1,
        max_length=256,
        description="Names this sender's data. It can resume only with the same fingerprint.",
    )
    description: FileSetDescription
    version: str = Field(
        default="",
        max_length=64,
        description="Of its files. The first is kept, for those who share them to compare.",
    )

    @model_validator(mode="after")
    def _has_files(self) -> Self:
        if not self.description.files:
            raise errors.BadInputError("Declare at least one file.")
        return self


class DeliveryInfo(ResponseBody):
    sender: int
    fingerprint: str = Field(default="", description="A digest of the one that it declared.")
    version: str = Field(default="", description="Of its files, when they were first declared.")
    first_chunk: int = Field(description="The chunks of its files follow on from here, in turn.")
    files: list[SourceFile]
    window_numbers: dict[int, int] = Field(
        description="The number that its chunks must give for each window that it declared."
    )

    @property
    def indices(self) -> range:
        return range(self.first_chunk, self.first_chunk + sum(each.chunks for each in self.files))


class IngestProgress(ResponseBody):
    deliveries: list[DeliveryInfo] = Field(description="Of the senders who have declared so far.")
    received: list[tuple[int, int]] = Field(
        description="The chunks that are durable, as ascending runs from a start up to a stop."
    )


class NewStreamedObservation(RequestBody):
    owner: Owner
    recipe: SimulationRecipe


class Seal(RequestBody):
    chunks: int = Field(ge=1, lt=2**31, description="Chunks 0 to chunks - 1 must have arrived.")


class Counts(ResponseBody):
    chunks: int
    visibilities: int = Field(description="Rows x channels, flagged and off-grid ones included.")
    weight_sum: float
    exact_weight_sum: str = Field(description="As a fraction, which no order of adding changes.")
    off_grid: int


class ObservationInfo(ResponseBody):
    name: str
    id: str
    owner: str
    state: Literal["open", "sealed"]
    pointing: Pointing
    fingerprint: str
    accepted: Counts = Field(description="All zero until the observation is sealed.")
    recipe: SimulationRecipe | None
    streamed: bool
    created: float | None = None
    senders: int = 0
    digest: str = Field(default="", description="Of all the chunks that were sent, once sealed.")


class NewModel(RequestBody):
    geometry: ImageGeometry
    pointing: Pointing
    tile: TileSide
    dtype: PixelType
    tiles: list[Checksum | None] = Field(
        max_length=4096, description="Row by row, each uploaded tile's checksum; null for zeros."
    )
    terms: TaylorTerms | None = Field(
        default=None,
        description="The form of its spectrum. The tiles are then each term's in turn.",
    )
    max_uv: float | None = Field(
        default=None,
        gt=0,
        allow_inf_nan=False,
        description="Wavelengths. Only runs that leave out longer baselines may use it.",
    )
    sources: tuple[ListedSource, ...] = Field(
        default=(),
        max_length=MAX_SUMMED,
        description="Added by a direct sum, with a Gaussian's w term to second order. "
        "No run that cleans can use them.",
    )


class ImageInfo(ResponseBody):
    geometry: ImageGeometry
    pointing: Pointing
    tile: int
    dtype: PixelType
    tiles: list[str | None] = Field(description="Row by row, each tile's checksum; null for zeros.")
    beam: Beam | None = Field(default=None, description="Fitted to the run's PSF, if it has one.")
    unit: str = Field(default="Jy/beam", examples=["Jy/beam", "Jy/pixel"])
    sub_bands: list[ImagedBand] = Field(
        default=[], description="If it has any, sub-band b is the product NAME:b+1."
    )
    terms: TaylorTerms | None = Field(
        default=None, description="If a model has a spectrum, term k is the product NAME:k+1."
    )
    has_index: bool = Field(
        default=False, description="Whether a map of spectral indices follows the sub-bands."
    )
    band_weights: list[ImagedBand] = Field(
        default=[], description="If it has no sub-bands, how its weights are spread in frequency."
    )


class ModelInfo(ResponseBody):
    id: str
    owner: str
    created: float | None


_PLANNED = Option("How many in all, which must be a square. Default: planned.")


class RunOptions(RequestBody):
    """The options that every run has: its priority, checkpoints, accuracy and layout."""

    priority: Annotated[Priority, Option("Among your runs. Urgent is for admins.")] = "normal"
    checkpoint_seconds: Annotated[
        float, Option("How often work is saved, such as 5min.", duration, "TIME"), Field(gt=0)
    ] = CHECKPOINT_SECONDS
    accuracy: Annotated[float, Option("The relative error."), Field(gt=0, lt=1)] = 1e-6
    facets: Annotated[int | None, _PLANNED, Field(ge=1, le=2**16)] = None
    subgrids: Annotated[int | None, _PLANNED, Field(ge=1, le=2**24)] = None


class PlanRequest(RequestBody):
    observation: str
    image: ImageGeometry
    options: RunOptions = Field(default_factory=RunOptions)
    weighting: Weighting = NATURAL
    # Gives the PSF and the beam. It is off because that takes a pass of its own. Turn it on to
    # deconvolve elsewhere; a run that cleans makes it anyway. It has no gain to measure. See
    # journal/weighting.md.
    psf: bool = Field(default=False, description="Make the product `psf` too, and fit its beam.")
    subtract: Identifier | None = Field(
        default=None,
        description="A model or invert run, with any pixels and centre, to take from the data for "
        "good. A plan needs no real one.",
    )
    gains: Identifier | None = Field(default=None, description="Correct by this run's gains.")
    combined: list[str] = Field(default=[], description="More observations to image with it.")
    selection: Selection = EVERYTHING
    channels_out: int = Field(default=1, ge=1, description="Sub-bands, each imaged by itself.")
    intervals_out: int = Field(default=1, ge=1, description="Intervals of time, likewise.")
    stokes: list[Stokes] = Field(
        default=[], description="An image for each, from the observations that hold it."
    )
    pointing: Direction | None = Field(
        default=None, description="Where the antennas pointed, if not where the data say. Radians."
    )

    @property
    def observations(self) -> list[str]:
        return [self.observation, *self.combined]

    @property
    def plane_count(self) -> int:
        return self.channels_out * self.intervals_out

    @model_validator(mode="after")
    def _check(self) -> Self:
        check_direction(self.pointing)
        if len(set(self.observations)) < len(self.observations):
            raise errors.BadInputError("An observation would count twice: name each only once.")
        if len(self.observations) > MAX_PORTIONS or self.plane_count > MAX_PLANES:
            raise errors.BadInputError(
                f"A run may have at most {MAX_PORTIONS} observations, and {MAX_PLANES:,} sub-bands "
                "times intervals: share them between several runs."
            )
        if self.subtract and len(self.stokes) > 1:
            raise errors.BadInputError("A model has one Stokes parameter: subtract it from that.")
        return self


class NewInvert(PlanRequest):
    kind: Literal["invert"] = "invert"
    owner: Owner
    cleaning: Cleaning | None = Field(default=None, description="`image` is then the restored one.")
    mask: Identifier | None = Field(default=None, description="A model, 0 where not to clean.")
    continue_from: Identifier | None = Field(
        default=None, description="A model to go on cleaning from. It is restored with the rest."
    )

    cube: bool = Field(
        default=False, description="Make the planes fit for one FITS file, each with its beam."
    )
    rest_frequency: float | None = Field(default=None, gt=0, description="Hz, for that file.")
    # Lets spectra be compared and summed in Jy/beam. It is off because it blurs every plane to the
    # worst one's beam. Turn it on for moment maps. It has no gain to measure. See journal/cubes.md.
    common_beam: bool = Field(default=False, description="Smooth every plane's image to one beam.")

    fit_order: int | None = Field(
        default=None,
        ge=0,
        le=5,
        description="Take a polynomial of this order out of each pixel's spectrum in `image`. The "
        "selection's line channels are then imaged, and only left out of that fit.",
    )

    @model_validator(mode="after")
    def _check_cleaning(self) -> Self:
        is_spectrum = self.channels_out == self.plane_count > 1 and len(self.stokes) < 2
        if self.fit_order is not None and not is_spectrum:
            raise errors.BadInputError(
                "--fit-order needs --channels-out, with one interval and one Stokes parameter."
            )
        if (self.cube or self.common_beam) and self.plane_count == 1:
            raise errors.BadInputError(
                "--cube and --common-beam are for planes: give --channels-out or --intervals-out."
            )
        if self.rest_frequency and not self.cube:
            raise errors.BadInputError("A rest frequency is for one file: give --cube too.")
        if self.cleaning and len(self.stokes) > 1:
            raise errors.BadInputError(
                "A run cleans one Stokes parameter: give each a run of its own."
            )
        spectra = (self.cleaning.spectral_terms, self.cleaning.sub_bands) if self.cleaning else ()
        is_planes = self.plane_count > 1 or self.subtract
        if is_planes and any((each or 1) > 1 for each in spectra):
            raise errors.BadInputError(
                "A plane of a cube, or an image less a model, is cleaned with a flat spectrum: "
                "leave out --spectral-terms and --sub-bands, or go on from a model with --continue."
            )
        if self.continue_from and (is_planes or not self.cleaning):
            raise errors.BadInputError(
                "--continue goes on cleaning one image: give --niter, and leave out --subtract, "
                "--channels-out and --intervals-out."
            )
        if self.mask and not self.cleaning:
            raise errors.BadInputError("A mask is for cleaning: give --niter too.")
        return self


class NewPredict(RequestBody):
    kind: Literal["predict"] = "predict"
    owner: Owner
    observation: str
    model: Identifier = Field(description="The id of a model, or of a complete invert run.")
    centre: Direction | None = Field(
        default=None, description="The model's, in J2000 radians, if not the phase centre."
    )
    options: RunOptions = Field(default_factory=RunOptions)


class NewSolve(RequestBody):
    kind: Literal["solve"] = "solve"
    owner: Owner
    observation: str
    model: Identifier = Field(description="The id of a model, or of a complete invert run.")
    calibration: Calibration = Calibration()
    selection: Selection = EVERYTHING
    residual: bool = Field(default=False, description="Image the data minus the model as well.")
    gains: Identifier | None = Field(
        default=None, description="A run whose gains correct that, or are the first to be refined."
    )
    refinements: tuple[Refinement, ...] = Field(
        default=(), max_length=16, description="Further passes, each improving a chain of gains."
    )
    outliers: float = Field(
        default=0, ge=0, le=1e6, description="Reject residuals of this many medians; 0 keeps all."
    )
    options: RunOptions = Field(default_factory=RunOptions)


class NewDynspec(RequestBody):
    kind: Literal["dynspec"] = "dynspec"
    owner: Owner
    observation: str
    places: list[Direction] = Field(description="1 to 1,000 directions, in J2000 radians.")
    subtract: Identifier | None = Field(default=None, description="A model or run to take away.")
    gains: Identifier | None = Field(default=None, description="Correct by this run's gains.")
    selection: Selection = EVERYTHING
    options: RunOptions = Field(default_factory=RunOptions)

    @model_validator(mode="after")
    def _check_places(self) -> Self:
        if not 0 < len(self.places) <= MAX_PLACES:
            raise errors.BadInputError(
                f"Give 1 to {MAX_PLACES:,} places, not {len(self.places):,}."
            )
        for each in self.places:
            check_direction(each)
        return self


class NewRegroup(RequestBody):
    kind: Literal["regroup"] = "regroup"
    owner: Owner
    observation: str
    name: str = Field(description="Of the copy, which is a new observation.")
    shuffle: bool = Field(
        default=True,
        description="Without it the store needs room for one copy and not two, but only the rows "
        "that one gridder can hold are sorted together.",
    )
    options: RunOptions = Field(default_factory=RunOptions)


class Parent(RequestBody):
    run: Identifier
    cycle: int = Field(ge=1, description="The branch begins with the model and gains of its end.")


class NewSelfcal(PlanRequest):
    kind: Literal["selfcal"] = "selfcal"
    owner: Owner
    cycles: list[Cycle] = Field(default=default_cycles(), max_length=MAX_CYCLES)
    cleaning: Cleaning = Field(default=FINAL_CLEANING, description="After the last cycle.")
    mask: Identifier | None = Field(default=None, description="A model, 0 where not to clean.")
    parent: Parent | None = None
    model: Identifier | None = Field(default=None, description="The apparent sky to begin with.")
    strategy: Strategy = Strategy()
    regions: list[SkyCircle] = Field(default=[], description="Each gets gains of its own.")

    @model_validator(mode="after")
    def _check_cycles(self) -> Self:
        if self.plane_count > 1 or self.stokes or self.subtract or self.gains:
            raise errors.BadInputError(
                "Self-calibration makes one image, with its own model and gains: "
                "leave out channels_out, intervals_out, stokes, subtract and gains."
            )
        Refinement(directions=self.strategy.directions, regions=tuple(self.regions))
        if self.model and self.parent:
            raise errors.BadInputError("A branch has its parent's model: leave out --model.")
        if sum(each.cleaning.nmiter for each in self.cycles) > MAX_SOLVES:
            raise errors.BadInputError(
                f"The cycles may have {MAX_SOLVES} major cycles in all: "
                "lower their nmiter, and go on with --from."
            )
        return self


class SelfcalPlanRequest(RequestBody):
    """A self-calibration to be planned, perhaps with more data or on another cluster."""

    run: NewSelfcal
    nodes: int | None = Field(
        default=None,
        ge=1,
        le=10_000,
        description="Plan for so many nodes.",
    )
    cores_per_node: int = Field(default=8, ge=1, le=1024, description="Of those nodes.")
    gib_per_node: float = Field(
        default=128,
        ge=1,
        le=1e5,
        description="Of memory, shared out as a node does by default.",
    )
    terabytes: float | None = Field(
        default=None, gt=0, le=1e4, description="Plan for an observation like it, but this long."
    )


NewRun = NewInvert | NewPredict | NewSolve | NewSelfcal | NewRegroup | NewDynspec


class LiveInfo(ResponseBody):
    """The live progress of a run's current pass.

    None of it is durable, and a fault may set it back.
    """

    streamed: float
    rate: float
    gridded: int
    waiting_for: str
    updated: float
    placement: dict[str, list[int]]


class StepInfo(ResponseBody):
    """One step of a run, such as making the PSF or one residual. They are done in order."""

    name: str
    kind: str = Field(
        examples=["density", "psf", "image", "predict", "solve", "model", "outliers", "restored"]
    )
    psf: str | None = Field(default=None, description="The step that makes its PSF.")
    discarded: bool = Field(default=False, description="Nothing builds on it.")
    thin: bool = Field(default=False, description="It works on a part of the data.")
    expired: bool = Field(default=False, description="Its image is kept no longer.")
    share: float = Field(description="Of the run's progress.")
    progress: float = Field(description="0 to 1, durable work only. It is 1 only once done.")
    statistics: dict[str, float]


class CycleInfo(ResponseBody):
    """One cycle of self-calibration, with the figures of its latest residual and solve."""

    name: str = Field(examples=["dirty", "1", "2", "final"])
    steps: list[str]
    passes: int = Field(description="Over the data, so far.")
    data_read: float = Field(default=0.0, description="Visibilities, where all once are 1.")
    weights_read: float = Field(default=0.0, description="By passes that read no visibilities.")
    ended: bool
    diverged: bool = Field(description="Some or all of its steps are left out.")
    residual: str | None = Field(description="The product.")
    noise: float | None = Field(default=None, description="Jy/beam, by the median deviation.")
    dynamic_range: float | None = Field(default=None, description="Restored peak over noise.")
    model_flux: float | None = None
    times: int | None = Field(default=None, description="Solution intervals, in each band.")
    flagged_fraction: float | None = None
    phase_rms: float | None = Field(default=None, description="Of the gains, in degrees.")
    amplitude_rms: float | None = None
    amplitudes_applied: bool | None = Field(default=None, description="Or else only the phases.")
    rms: float | None = Field(default=None, description="Of the residual's pixels, in Jy/beam.")
    thermal_noise: float | None = Field(default=None, description="From the data, in Jy/beam.")
    thermal_ratio: float | None = Field(default=None, description="The rms over the thermal noise.")
    deepest_negative: float | None = Field(default=None, description="Restored, in Jy/beam.")


class ProvenanceInfo(ResponseBody):
    version: str = Field(default="", description="Of the software that accepted the run.")
    settings: dict[str, Any] = Field(default={}, description="The request that was submitted.")
    inputs: dict[str, str] = Field(default={}, description="Names, each with its fingerprint.")


class RunObservation(ResponseBody):
    """An observation as a run read it. It may have been deleted since, and its name used again."""

    name: str
    id: str
    owner: str
    fingerprint: str
    digest: str = ""
    pointing: Pointing = Field(description="The observation's own, whatever the run selected.")
    dish: float | None = Field(
        default=None, description="In metres; 0 if it is not known, and null if it was not noted."
    )


class RunStatus(ResponseBody):
    id: str
    owner: str
    kind: Literal["invert", "predict", "solve", "selfcal", "regroup", "dynspec"]
    observation: str = Field(description="For display: the names, joined by commas.")
    observations: list[RunObservation] = []
    state: Literal["queued", "running", "complete", "failed", "cancelled"]
    progress: float | None = Field(
        description="0 to 1, durable work only. It never goes backwards. It is null while work "
        "that was reported, and was then lost to damage or an upgrade, is being redone."
    )
    priority: Priority = "normal"
    paused: bool = Field(default=False, description="If so, the state is queued.")
    place: int | None = Field(default=None, description="Among the runs that wait, from 1.")
    lost_progress: float = Field(
        default=0.0, description="The share of the run that was lost, and is being redone."
    )
    chunks: int
    visibilities: int
    stored_bytes: int = Field(default=0, description="What its results count for against a quota.")
    submitted: float
    started: float | None
    finished: float | None
    error: str | None
    warnings: list[str]
    statistics: dict[str, float]
    live: LiveInfo | None = None
    off_grid: int | None = Field(description="Visibilities left out; known once complete.")
    seconds: float | None = Field(default=None, description="From submit to complete.")
    visibilities_per_second: float | None = None
    steps: list[StepInfo] = []
    cycles: list[CycleInfo] = Field(default=[], description="Of a run that cleans.")
    products: list[str] = Field(default=[], description="The images that can be read by now.")
    planes: PlaneNames | None = Field(
        default=None, description="If it makes a cube. `products` then lists up to 256 planes."
    )
    gain_tables: list[str] = Field(default=[], description="The steps whose gains can be read.")
    chief_gains: str | None = Field(default=None, description="The one that is meant by default.")
    provenance: ProvenanceInfo = ProvenanceInfo()

    @property
    def ended(self) -> bool:
        return self.state not in ("queued", "running")


class ManifestInfo(ResponseBody):
    product: str = Field(description="The step's own name. Read its tiles under this name.")
    accepted: Counts = Field(description="By ingest.")
    counted: list[Counts] = Field(description="Invert: by each facet. Predict: one, over all.")
    image: ImageInfo | None
    accuracy: float | None = Field(
        default=None,
        description="The relative error that it is within, if the step has bounded it.",
    )
    surveyed: SurveyedSky | None = Field(
        default=None, description="The sources outside, lines and flares that its survey found."
    )
    spared: tuple[Spared, ...] = Field(
        default=(), description="The channels and times whose outliers it found to be sky."
    )


class PlanesInfo(ResponseBody):
    names: PlaneNames
    axes: PlaneAxes
    finished: list[int] = Field(description="The planes that can be read by now.")


class GainsInfo(ResponseBody):
    product: str = Field(description="The step that solved for them.")
    solving: GainSolveSetup
    summary: GainSummary
    amplitudes_applied: bool = Field(description="If not, the table holds phases alone.")
    chain: Chain | None = Field(default=None, description="If so, the last tile is the bandpass.")
    tiles: int
    direction: tuple[float, float] = Field(description="The phase centre: J2000, in radians.")
    frame: Literal["FK5", "ICRS"] = Field(default="FK5", description="That of the phase centre.")


class VerificationResult(ResponseBody):
    problems: list[str] = Field(description="Empty if every count and checksum is right.")
