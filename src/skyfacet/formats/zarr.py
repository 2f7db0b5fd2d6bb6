"""Images as Zarr v3 groups that xarray opens."""

import warnings
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
import zarr
from zarr.codecs import BytesCodec
from zarr.storage import MemoryStore, StoreLike

from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.formats.fits import label_keywords, sky_keywords
from skyfacet.formats.output import UNLABELLED, ImageMetadata, Piece, atomic_output, checked_pieces

if TYPE_CHECKING:
    import xarray


def blank_dataset(
    geometry: ImageGeometry,
    pointing: Pointing,
    tile: int,
    dtype: str,
    label: ImageMetadata = UNLABELLED,
) -> "xarray.Dataset":
    """Return an xarray dataset with an image's coordinates, and zeros that take no memory."""
    import xarray  # slow, and writing does not need it

    store = MemoryStore()
    _create_group(store, geometry, pointing, tile, dtype, label)
    return xarray.open_zarr(store, chunks=None)


def write_image(
    path: str | Path,
    geometry: ImageGeometry,
    pointing: Pointing,
    pieces: Iterable[Piece],
    dtype: str = "float32",
    tile: int = 2048,
    label: ImageMetadata = UNLABELLED,
) -> None:
    """Write a Zarr image from pieces that cover it once, fastest if they are its tiles.

    The group appears only when whole, because a missing chunk would read as zeros.
    """
    with atomic_output(path, replace=False) as draft:
        image = _create_group(draft, geometry, pointing, tile, dtype, label)
        for y, x, pixels in checked_pieces(geometry, pieces):
            image[y : y + pixels.shape[0], x : x + pixels.shape[1]] = pixels


def _create_group(
    store: StoreLike,
    geometry: ImageGeometry,
    pointing: Pointing,
    tile: int,
    dtype: str,
    label: ImageMetadata,
) -> zarr.Array:
    """Create an image's Zarr group and coordinates, and return the empty array for its pixels."""
    group = zarr.create_group(store, zarr_format=3, attributes=label.provenance)
    bare: dict[str, Any] = {"serializer": BytesCodec(endian="little"), "compressors": None}
    north, west = ((np.arange(side) - side // 2) * geometry.pixel for side in geometry.sides)
    for name, towards, cosines in (("l", "east", 0 - west), ("m", "north", north)):
        group.create_array(
            name,
            data=cosines,
            chunks=cosines.shape,
            dimension_names=[name],
            attributes={"long_name": f"direction cosine towards the {towards}"},
            **bare,
        )
    image = group.create_array(
        "image",
        shape=geometry.sides,
        chunks=(tile, tile),
        dtype=dtype,
        fill_value=0,
        dimension_names=["m", "l"],
        attributes={
            "units": label.unit,
            "wcs": {**sky_keywords(geometry, pointing), **label_keywords(label)},
        },
        **bare,
    )
    # xarray looks for consolidated metadata, which zarr warns is an extension to v3.
    with warnings.catch_warnings(action="ignore", category=UserWarning):
        zarr.consolidate_metadata(store)
    return image
