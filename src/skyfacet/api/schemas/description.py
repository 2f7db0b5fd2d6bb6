"""What a run makes, and from what. Whatever uses a run reads this, and never its settings."""

from typing import Literal

from pydantic import Field

from skyfacet.api.schemas.bodies import ResponseBody
from skyfacet.data.selection import Selection
from skyfacet.data.sky import Direction, ImageGeometry, Stokes
from skyfacet.science.weighting import Weighting

Product = Literal["image", "planes", "mosaic", "spectra", "gains", "visibilities", "observation"]


class WholeModel(ResponseBody):
    """All the sky that a run takes from its data, or predicts: the sum of up to two models."""

    given: str | None = Field(description="The id of a model or a run, which it leaves unchanged.")
    is_subtracted: bool = Field(
        description="The given model is read as by `subtract`: about its own centre, and if it is "
        "a run that has the product `extended` or `continuum`, as that."
    )
    is_cleaned: bool = Field(
        description="It has a product `model` of its own, for each plane. That includes any model "
        "which it went on from, but not the given one."
    )
    has_continuum: bool = Field(
        default=False, description="It has also cleaned one without the channels of faint lines."
    )
    is_extended: bool = Field(
        default=False,
        description="It has the product `extended`, for line channels beyond all the others. "
        "`subtract` reads that before any other.",
    )


class RunDescription(ResponseBody):
    """The meaning of a run's results."""

    product: Product = Field(description="Its chief result. Planes are sub-bands or intervals.")
    image: ImageGeometry | None = Field(description="The pixels of an invert or a selfcal.")
    sub_bands: int = Field(description="That are imaged each by itself.")
    intervals: int = Field(description="Likewise.")
    places: int = Field(description="That have dynamic spectra.")
    is_one_file: bool = Field(description="Its planes are meant for one FITS file.")
    rest_frequency: float | None = Field(description="Hz, for that file.")

    stokes: tuple[Stokes, ...]
    is_turned: bool = Field(description="It turns Q and U from the data's frame to the sky's.")
    spectral_frame: str = Field(description="As FITS names it, or empty if its data have several.")
    centre: Direction = Field(description="Its phase centre: J2000, in radians.")
    aim: Direction | None = Field(description="Where the antennas pointed, if it was told.")
    selection: Selection = Field(description="It has a centre if the data are shifted to that.")
    weighting: Weighting

    model: WholeModel
    continuum_order: int | None = Field(
        description="Of a polynomial that it also takes out of each pixel's spectrum."
    )
    gains: str | None = Field(description="The run whose gains correct its data: maybe itself.")
    nightly_gains: dict[str, str] = Field({}, description="Or each observation's, by its name.")
    has_uploaded_gains: bool = Field(False, description="Those of an H5parm correct them instead.")
    leaves_changes: bool = Field(description="It took the sources' light curves out of those.")
    watched: tuple[str, ...] = Field(
        (), description="The sources that those subtract, and whose changes it leaves too."
    )
    is_calibrated: bool = Field(description="It has gains, or has sought them and left them at 1.")
    outliers: float = Field(description="The threshold of its last pass, or 0 if that kept all.")
    outliers_min_uv: float = Field(description="Wavelengths, below which it rejects none.")
    regions: tuple[str, ...] = Field(description="The names of those that were to get own gains.")
    psf: str = Field(description="The product that is its PSF. Self-calibration may make several.")
    outside_sources: int = Field(
        description="That it found beyond its image. They are directions of its gains."
    )
