"""The verdict on a cleaned image, and the figures that it rests on. See docs/quality.md."""

from typing import Literal

from pydantic import Field

from skyfacet.api.schemas.bodies import ResponseBody

Verdict = Literal["good", "doubtful", "poor"]


class Finding(ResponseBody):
    """A warning of a run, or a figure that is out of bounds."""

    code: str = Field(description="It keeps its meaning. A later version may add others.")
    text: str = Field(description="The same for people, in words that may change.")
    verdict: Verdict = Field(description="The best that an image can be with this finding.")


class Comparison(ResponseBody):
    """An image's bright sources beside those of a reference catalogue."""

    catalogue: str
    possible: int = Field(description="The bright sources or the listed ones, whichever are fewer.")
    matched: int
    is_beam_corrected: bool = Field(description="Or else the image's fluxes are apparent.")
    frequency: float | None = Field(default=None, description="Of the image's fluxes, in Hz.")
    catalogue_frequency: float | None = Field(
        default=None, description="If a table states one, from which an index of -0.7 scaled it."
    )
    has_spectra: bool = Field(default=False, description="If the reference was scaled by its own.")
    flux_ratio: float | None = Field(default=None, description="The median of ours over theirs.")
    east: float | None = Field(default=None, description="The median of ours less theirs, in asec.")
    north: float | None = None
    offset_beams: float | None = Field(default=None, description="Both, in widths of the beam.")


class Quality(ResponseBody):
    """How far a run's restored image can be trusted. A figure that is not known is null."""

    run: str
    verdict: Verdict = Field(default="good", description="The worst of all the findings'.")
    faults: list[Finding] = Field(default=[], description="The figures that are out of bounds.")
    warnings: list[Finding] = Field(default=[])
    noise: float | None = Field(default=None, description="Of the restored image, in Jy/beam.")
    thermal_noise: float | None = Field(default=None, description="From the data, in Jy/beam.")
    noise_over_thermal: float | None = Field(
        default=None, description="By that noise or the residual's rms, whichever is higher."
    )
    dynamic_range: float | None = None
    sources: int | None = Field(default=None, description="In the catalogue.")
    negative_peaks: int | None = Field(default=None, description="Below -6 sigma, in Stokes I.")
    negative_peaks_in_rings: int = Field(
        default=0, description="Those of them that are under 0.3% of a peak within six beams."
    )
    peak_over_total: float | None = Field(
        default=None, description="The median of the bright, unblended sources. A point has 1."
    )
    flagged: float | None = Field(default=None, description="Of the selection, gains included.")
    outliers: float | None = Field(default=None, description="The share that the run rejected.")
    gains_flagged: float | None = Field(default=None, description="The share of its own gains.")
    antennas: float | None = Field(default=None, description="For which it has solved gains.")
    reference: Comparison | None = Field(default=None, description="Only a client makes this.")
