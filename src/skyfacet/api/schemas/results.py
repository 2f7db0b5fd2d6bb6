"""The answers about a run's results."""

from typing import Literal

from pydantic import Field

from skyfacet.api.schemas.bodies import ResponseBody
from skyfacet.api.schemas.images import ImageInfo
from skyfacet.api.schemas.observations import Counts
from skyfacet.data.planes import PlaneAxes, PlaneNames
from skyfacet.science.calibration import GainSolveSetup, GainSummary
from skyfacet.science.calibration.gains.directions import Chain, Spared, SurveyedSky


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


SPECTRUM_PLANES = 256
"""The most planes in one answer for a pixel's spectrum."""


class PixelSpectrum(ResponseBody):
    values: list[float | None] = Field(
        description="In the images' unit. A plane that is unfinished, or has no data, gives null."
    )
    next: int | None = Field(description="The `start` of the rest, if there are more.")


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
