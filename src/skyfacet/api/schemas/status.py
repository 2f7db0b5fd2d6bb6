"""The answers about a run's progress."""

from typing import Any, Literal

from pydantic import Field

from skyfacet.api.schemas.bodies import ResponseBody
from skyfacet.api.schemas.description import RunDescription
from skyfacet.api.schemas.quality import Quality
from skyfacet.api.schemas.requests import Priority
from skyfacet.data.planes import PlaneNames
from skyfacet.data.sky import Pointing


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


class WaitInfo(ResponseBody):
    """Why an unfinished run is not at work."""

    code: str = Field(
        description="One of paused, pausing, turn, owner_limit, memory, nodes, room, ingest, plan, "
        "lost_object, quarantine and stalled. A later version may add others."
    )
    reason: str = Field(description="The same, as a sentence.")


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
    noise: float | None = Field(default=None, description="The image's, in Jy/beam.")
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
    kind: Literal["invert", "predict", "solve", "selfcal", "regroup", "dynspec", "mosaic"]
    observation: str = Field(description="For display: the names, joined by commas.")
    observations: list[RunObservation] = Field(default=[])
    state: Literal["queued", "running", "complete", "failed", "cancelled"]
    progress: float | None = Field(
        description="0 to 1, durable work only. It never goes backwards. It is null while work "
        "that was reported, and was then lost to damage or an upgrade, is being redone."
    )
    priority: Priority = "normal"
    paused: bool = Field(default=False, description="If so, the state is queued.")
    place: int | None = Field(default=None, description="Among those that wait, from 1 to 200.")
    waiting: WaitInfo | None = Field(default=None, description="Null if at work, or ended.")
    seconds_left: float | None = Field(
        default=None, description="An estimate, while it is at work and its pace is known."
    )
    beginnings: int = Field(
        default=0, description="How often it has begun again, and so made its results afresh."
    )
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
    warning_codes: list[str] = Field(default=[], description="One for each of the `warnings`.")
    quality: Quality | None = Field(default=None, description="Once it has cleaned one image.")
    statistics: dict[str, float]
    live: LiveInfo | None = None
    off_grid: int | None = Field(description="Visibilities left out; known once complete.")
    seconds: float | None = Field(default=None, description="From submit to complete.")
    visibilities_per_second: float | None = None
    steps: list[StepInfo] = Field(default=[])
    cycles: list[CycleInfo] = Field(default=[], description="Of a run that cleans.")
    products: list[str] = Field(default=[], description="The images that can be read by now.")
    planes: PlaneNames | None = Field(
        default=None, description="If it makes a cube. `products` then lists up to 256 planes."
    )
    gain_tables: list[str] = Field(default=[], description="The steps whose gains can be read.")
    chief_gains: str | None = Field(default=None, description="The one that is meant by default.")
    description: RunDescription
    provenance: ProvenanceInfo = ProvenanceInfo()

    @property
    def ended(self) -> bool:
        return self.state not in ("queued", "running")
