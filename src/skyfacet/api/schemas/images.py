"""The request that uploads a model, and the answers about models and images."""

from typing import Annotated, Literal

from pydantic import Field

from skyfacet.api.schemas.bodies import Checksum, RequestBody, ResponseBody
from skyfacet.data.listed import MAX_SUMMED, ListDrawing, ListedSource
from skyfacet.data.sky import Beam, ImageGeometry, Pointing
from skyfacet.data.solutions import SolutionAxes
from skyfacet.data.spectra import ImagedBand, IndexCurve, TaylorTerms

LARGEST_TILE = 2048
"""The most pixels along the side of an uploaded model's tile."""

TileSide = Annotated[int, Field(ge=1, le=LARGEST_TILE)]
PixelType = Literal["float32", "float64"]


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
    drawing: ListDrawing | None = Field(
        default=None, description="If the pixels stand for a list, the data for which they do."
    )


class NewGains(RequestBody):
    axes: SolutionAxes
    tile: TileSide
    tiles: list[Checksum | None] = Field(
        max_length=4096,
        description="The checksums of float64 tiles that hold the values in turn; null for zeros.",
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
    index_curve: IndexCurve = Field(
        default="parabola", description="How the power laws curve that were fitted for that map."
    )
    band_weights: list[ImagedBand] = Field(
        default=[], description="If it has no sub-bands, how its weights are spread in frequency."
    )
    tolerance: float | None = Field(
        default=None,
        description="If it only steers, its error as a share of the brightest source. Else null.",
    )


class ModelInfo(ResponseBody):
    id: str
    owner: str
    created: float | None
