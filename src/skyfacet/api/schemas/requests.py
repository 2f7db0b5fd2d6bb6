"""The requests that submit a run of each kind, or ask for its plan."""

from typing import Annotated, Literal, Self

from pydantic import Field, model_validator

from skyfacet import errors
from skyfacet.api.schemas.bodies import Identifier, Owner, RequestBody
from skyfacet.data.options import Option
from skyfacet.data.planes import MAX_PLANES, SpectralFrame
from skyfacet.data.quantities import duration
from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.data.sky import Direction, ImageGeometry, Stokes, check_direction, partner_name
from skyfacet.science.calibration import Calibration, Refinement, SkyCircle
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

CHECKPOINT_SECONDS = 300.0

MAX_PLACES = 1000  # of dynamic spectra

MAX_PORTIONS = 256
"""The most observations in one run, times any sub-bands that are steps. Commits list them all."""

Priority = Literal["low", "normal", "high", "urgent"]

_PLANNED = Option("How many in all, which must be a square. Default: planned.")

# Has the image ready soon after an ingest ends. It is off because a run would otherwise wait for
# ever on an ingest that was interrupted and forgotten. Turn it on while the data are arriving. See
# journal/following.md.
_Follow = Annotated[
    bool, Field(description="The observation may be open. The run completes after its seal.")
]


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
    gains: Identifier | None = Field(
        default=None, description="Correct by this run's gains, or by an upload's."
    )
    nightly_gains: dict[str, Identifier] = Field(
        default={},
        description="Instead, the run with each observation's own gains, by that one's name. Any "
        "that is not named is taken as it is.",
    )
    combined: list[str] = Field(default=[], description="More observations to image with it.")
    selection: Selection = EVERYTHING
    channels_out: int = Field(default=1, ge=1, description="Sub-bands, each imaged by itself.")
    intervals_out: int = Field(default=1, ge=1, description="Intervals of time, likewise.")
    stokes: list[Stokes] = Field(
        default=[], description="An image for each, from the observations that hold it."
    )
    # Keeps the polarised flux that the feeds' turning would smear, and gives true angles. It is off
    # because calibrated data have often been turned already, and no file says so. Turn it on for
    # data of alt-azimuth dishes that have not. See journal/polarisation.md.
    parang: bool = Field(
        default=False, description="Turn Q and U to the sky's frame. Both must be ingested."
    )
    pointing: Direction | None = Field(
        default=None, description="Where the antennas pointed, if not where the data say. Radians."
    )

    @property
    def observations(self) -> list[str]:
        """All that are read: those that are imaged, and then any that `parang` needs besides."""
        imaged = [self.observation, *self.combined]
        partners = map(partner_name, imaged if self.parang else ())
        return [*imaged, *sorted(set(filter(None, partners)).difference(imaged))]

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
        if self.nightly_gains and self.gains:
            raise errors.BadInputError(
                "Each observation's own gains go with no other gains: leave those out."
            )
        if strangers := sorted(self.nightly_gains.keys() - {self.observation, *self.combined}):
            raise errors.BadInputError(
                f"There are gains for {strangers[0][:64]}, which is not imaged: leave them out."
            )
        if self.subtract and len(self.stokes) > 1:
            raise errors.BadInputError("A model has one Stokes parameter: subtract it from that.")
        return self


class NewInvert(PlanRequest):
    kind: Literal["invert"] = "invert"
    owner: Owner
    follow: _Follow = False
    cleaning: Cleaning | None = Field(default=None, description="`image` is then the restored one.")
    mask: Identifier | None = Field(default=None, description="A model, 0 where not to clean.")
    continue_from: Identifier | None = Field(
        default=None, description="A model to go on cleaning from. It is restored with the rest."
    )

    cube: bool = Field(
        default=False, description="Make the planes fit for one FITS file, each with its beam."
    )
    rest_frequency: float | None = Field(default=None, gt=0, description="Hz, for that file.")
    # Keeps a line in the same planes on every night, where the Earth's orbit moves it by up to
    # 60 km/s. It is off because a plane of one channel then has two or three times the samples, and
    # shares noise with its neighbours. Turn it on to join nights. See journal/spectral-frames.md.
    spectral_frame: SpectralFrame | None = Field(
        default=None, description="Align the sub-bands in this frame. Default: the data's own."
    )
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
                "--cube and --common-beam are for planes: give --channels-out or --intervals-out "
                "a number above 1."
            )
        if self.spectral_frame and self.channels_out == 1:
            raise errors.BadInputError(
                "--spectral-frame aligns sub-bands: give --channels-out a number above 1."
            )
        if self.rest_frequency and not self.cube:
            raise errors.BadInputError("A rest frequency is for one file: give --cube too.")
        if self.cleaning and len(self.stokes) > 1 and self.plane_count == 1:
            raise errors.BadInputError(
                "A run cleans one Stokes parameter, unless it makes planes: give each a run of its "
                "own, or add --channels-out."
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
    as_subtracted: bool = Field(
        default=False,
        description="Take the model as `subtract` does: about its own centre, and if it is a run "
        "that has the product `extended` or `continuum`, as that.",
    )
    needed: Selection | None = Field(
        default=None, description="The model's planes need only reach these channels."
    )
    gains: Identifier | None = Field(
        default=None, description="Multiply by this run's gains, or by an upload's."
    )
    options: RunOptions = Field(default_factory=RunOptions)

    @model_validator(mode="after")
    def _check(self) -> Self:
        if self.as_subtracted and self.centre:
            raise errors.BadInputError("A subtracted model has its own centre: leave that out.")
        return self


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


class NewMosaic(RequestBody):
    kind: Literal["mosaic"] = "mosaic"
    owner: Owner
    runs: list[Identifier] = Field(description="1 to 256 complete runs, of images or of cubes.")
    size: int | None = Field(default=None, description="Pixels. Default: enough for every image.")
    height: int | None = Field(default=None, description="If not the same as `size`.")
    pixel: float | None = Field(default=None, description="Radians. Default: the runs' finest.")
    centre: Direction | None = Field(
        default=None, description="J2000 radians. Default: the mean of the runs'."
    )
    primary_beam: str = Field(
        default="auto", max_length=32, description="Or meerkat, airy, airy:13.5m or none."
    )
    cube: bool = Field(default=False, description="The planes are meant for one FITS file.")
    rest_frequency: float | None = Field(default=None, gt=0, description="Hz, for that file.")
    options: RunOptions = Field(default_factory=RunOptions)

    @model_validator(mode="after")
    def _check(self) -> Self:
        check_direction(self.centre)
        if not 0 < len(self.runs) <= MAX_PORTIONS:
            raise errors.BadInputError(f"Name 1 to {MAX_PORTIONS} runs, not {len(self.runs):,}.")
        if len(set(self.runs)) < len(self.runs):
            raise errors.BadInputError("A run would count twice: name each only once.")
        if self.height is not None and self.size is None:
            raise errors.BadInputError("An image's height needs its width: give --size too.")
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
    follow: _Follow = False
    cycles: list[Cycle] = Field(default=default_cycles(), max_length=MAX_CYCLES)
    cleaning: Cleaning = Field(default=FINAL_CLEANING, description="After the last cycle.")
    mask: Identifier | None = Field(default=None, description="A model, 0 where not to clean.")
    parent: Parent | None = None
    model: Identifier | None = Field(default=None, description="The apparent sky to begin with.")
    strategy: Strategy = Strategy()
    regions: list[SkyCircle] = Field(default=[], description="Each gets gains of its own.")

    @model_validator(mode="after")
    def _check_cycles(self) -> Self:
        if self.plane_count > 1 or self.stokes or self.subtract or self.gains or self.nightly_gains:
            raise errors.BadInputError(
                "Self-calibration makes one image, with its own model and gains: "
                "leave out channels_out, intervals_out, stokes, subtract and gains."
            )
        if self.parang:
            raise errors.BadInputError("Give --parang to an invert with this run's --gains.")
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


NewRun = NewInvert | NewPredict | NewSolve | NewSelfcal | NewRegroup | NewDynspec | NewMosaic
