"""A schema that needs NumPy, and so is kept apart from those that every command loads."""

from pydantic import Field

from skyfacet.api.schemas import ResponseBody
from skyfacet.data.parts import ChunkPart
from skyfacet.data.rejection import Rejection
from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration.gains.directions import Spared, Transient


class LastPass(ResponseBody):
    """How a run's last pass over all its visibilities read one observation."""

    image: ImageGeometry
    has_model: bool = Field(description="It has none if the run found nothing to clean.")
    rejection: Rejection | None = Field(description="How it rejected outliers, if it did.")
    scale: float = Field(default=1.0, description="Puts the model on the corrected data's scale.")
    parts: list[ChunkPart] = Field(description="Of the chunks that were too large for a gridder.")
    shares: list[tuple[int, int, int]] | None = Field(
        default=None,
        description="If it stored its outliers' shares: each chunk or part, as its chunk's index, "
        "the unit that has its shares, and its place among those. Parts are in the order above.",
    )
    spared: tuple[Spared, ...] = Field(
        default=(), description="The channels and times whose outliers it kept, as they are sky."
    )
    transients: tuple[Transient, ...] = Field(
        default=(), description="The lines and flares that it subtracted, besides the model."
    )
