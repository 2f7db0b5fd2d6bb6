"""What a file says of a run's image or cube. Exports and the API's headers both use it."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from skyfacet.api.schemas import ImageInfo, RunStatus
from skyfacet.data.planes import PlaneAxes
from skyfacet.errors import BadInputError
from skyfacet.formats.output import ImageMetadata

if TYPE_CHECKING:
    from skyfacet.formats.fits_cube import FitsCube

ImageNamed = Callable[[str], ImageInfo]
"""A function that describes another of the same run's images, given its product."""


def image_label(
    status: RunStatus,
    product: str,
    image: ImageInfo,
    image_named: ImageNamed,
    axes: Callable[[], PlaneAxes],
) -> ImageMetadata:
    """Return the beam, provenance and unit of the file of one image.

    Args:
        status: The run's.
        product: The image's name, which must be no alias.
        image: Its description.
        image_named: Is asked only for the PSF of an empty model, or for the restored image.
        axes: Gives the run's planes. It is called only for a plane's model.
    """
    from skyfacet.formats.fits import NO_DATA, borders_of  # which loads NumPy

    said, beam = _provenance(status, product), image.beam
    names = status.planes if product.endswith("model") else None
    if names and (which := names.find(product)):
        said |= NO_DATA if lacks_data(product, image, image_named) else {}
        said |= borders_of(axes(), [which.plane % names.channels])
    if not beam and has_one_restored_image(status):  # source finders refuse a file that has none
        beam = image_named("image").beam
    return ImageMetadata(beam, said, image.unit, image.tolerance)


def require_cube(status: RunStatus, axes: PlaneAxes) -> None:
    """Raise unless a run's planes can be written as one file."""
    axes.require_one_file()
    if not (status.kind == "mosaic" or (status.planes and status.planes.called("psf"))):
        raise BadInputError(
            f"Run {status.id} fitted no beams, which a cube lists: invert with --cube."
        )


def described_cube(
    status: RunStatus, product: str, plane: ImageInfo, axes: PlaneAxes
) -> "FitsCube":
    """Describe the cube of a product such as `psf`, given any one of its planes."""
    from skyfacet.formats.fits_cube import FitsCube

    label = ImageMetadata(None, _provenance(status, f"cube-{product}"), plane.unit)
    return FitsCube(plane.geometry, plane.pointing, axes, label, status.description.rest_frequency)


def lacks_data(product: str, image: ImageInfo, image_named: ImageNamed) -> bool:
    """Tell whether a plane had no data, and so fitted no beam. A cube has NaN in its place."""
    if not product.endswith("model"):
        return image.beam is None and image.unit == "Jy/beam"
    return not any(image.tiles) and image_named(product.removesuffix("model") + "psf").beam is None


def has_one_restored_image(status: RunStatus) -> bool:
    return status.state == "complete" and status.steps[-1].kind == "restored" and not status.planes


def _provenance(status: RunStatus, product: str) -> dict[str, Any]:
    return {"run": status.id, "product": product} | status.provenance.model_dump()
