"""Images and cubes as Zarr v3 groups that xarray opens."""

import warnings
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
import zarr
from numpy.typing import NDArray
from zarr.codecs import BytesCodec
from zarr.storage import MemoryStore, StoreLike

from skyfacet.data.sky import Beam, ImageGeometry, Pointing
from skyfacet.formats.fits import label_keywords, sky_keywords
from skyfacet.formats.fits_cube import FitsCube, PlaneWriter
from skyfacet.formats.output import UNLABELLED, ImageMetadata, Piece, atomic_output, checked_pieces

if TYPE_CHECKING:
    import xarray

_BARE: dict[str, Any] = {"serializer": BytesCodec(endian="little"), "compressors": None}
_BEAM = "beam_major", "beam_minor", "beam_angle"
_CUBE_TILE = 1024  # pixels along a chunk, which has one plane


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
    group = _create_group(store, geometry, label)
    _add_image(group, geometry, pointing, tile, dtype, label)
    _consolidate(group)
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
        group = _create_group(draft, geometry, label)
        image = _add_image(group, geometry, pointing, tile, dtype, label)
        _write_pieces(image, checked_pieces(geometry, pieces))
        _consolidate(group)


@contextmanager
def writing_cube(cube: FitsCube, path: str | Path) -> Iterator[PlaneWriter]:
    """Do as `FitsCube.writing` does, but make a group whose `image` is [plane, m, l].

    The planes' frequencies or times are its coordinates, and so are their widths and beams.
    """
    axis, planes = _plane_coordinates(cube)
    header, pointing = cube.header(), cube.axes.pointing_of(0, cube.pointing)
    spectral = ["RESTFRQ", "SPECSYS", *["CRVAL3", "CDELT3"] * bool(cube.axes.bands)]
    keywords = {name: header[name] for name in spectral if name in header}
    beams = dict[int, tuple[float, ...]]()

    def write_plane(plane: int, pieces: Iterable[Piece], beam: Beam | None) -> None:
        own = cube.pieces_of_plane(pieces, beam)
        _write_pieces(image, checked_pieces(cube.geometry, own), plane)
        beams[plane] = (beam.major, beam.minor, beam.angle) if beam else (np.nan,) * len(_BEAM)

    with atomic_output(path, replace=False) as draft:
        group = _create_group(draft, cube.geometry, cube.label)
        tile, length = min(_CUBE_TILE, cube.geometry.size), {axis: cube.axes.count}
        image = _add_image(group, cube.geometry, pointing, tile, "float32", cube.label, **length)
        yield write_plane
        angles = np.degrees([beams[plane] for plane in range(cube.axes.count)])  # none is missing
        if cube.lists_beams:
            planes |= {name: (angles[:, at], {"units": "deg"}) for at, name in enumerate(_BEAM)}
        for name, (values, attributes) in planes.items():
            _add_coordinate(group, name, axis, values, attributes)
        image.attrs["coordinates"] = " ".join(name for name in planes if name != axis)
        image.attrs["wcs"] = _keywords(cube.geometry, pointing, cube.label) | keywords
        _consolidate(group)


def _plane_coordinates(cube: FitsCube) -> tuple[str, dict[str, tuple[NDArray, dict[str, Any]]]]:
    """Return the name of a cube's axis, and the values and attributes of each coordinate on it."""
    _, middles, widths = np.transpose(cube.axes.bands or cube.axes.intervals)
    if cube.axes.intervals:
        epoch = {"units": "seconds since 1858-11-17", "time_scale": "UTC"}
        return "time", {"time": (middles, epoch), "duration": (widths, {"units": "s"})}
    header = cube.header()
    spectral = {"units": "Hz", "rest_frequency": header["RESTFRQ"]}
    spectral |= {"frame": header["SPECSYS"]} if "SPECSYS" in header else {}
    return "frequency", {"frequency": (middles, spectral), "bandwidth": (widths, {"units": "Hz"})}


def _write_pieces(image: zarr.Array, pieces: Iterable[Piece], *plane: int) -> None:
    for y, x, pixels in pieces:
        rows, columns = slice(y, y + pixels.shape[0]), slice(x, x + pixels.shape[1])
        place: tuple[int | slice, ...] = (*plane, rows, columns)
        image[place] = pixels


def _create_group(store: StoreLike, geometry: ImageGeometry, label: ImageMetadata) -> zarr.Group:
    """Create a group with the provenance, and the coordinates on the sky."""
    group = zarr.create_group(store, zarr_format=3, attributes=label.provenance)
    north, west = ((np.arange(side) - side // 2) * geometry.pixel for side in geometry.sides)
    for name, towards, cosines in (("l", "east", 0 - west), ("m", "north", north)):
        meaning = {"long_name": f"direction cosine towards the {towards}"}
        _add_coordinate(group, name, name, cosines, meaning)
    return group


def _add_coordinate(
    group: zarr.Group, name: str, axis: str, values: NDArray, attributes: dict[str, Any]
) -> None:
    group.create_array(
        name,
        data=values,
        chunks=values.shape,
        dimension_names=[axis],
        attributes=attributes,
        **_BARE,
    )


def _add_image(
    group: zarr.Group,
    geometry: ImageGeometry,
    pointing: Pointing,
    tile: int,
    dtype: str,
    label: ImageMetadata,
    **lengths: int,
) -> zarr.Array:
    """Add the empty array for the pixels. `lengths` are those of any axes before the sky's."""
    return group.create_array(
        "image",
        shape=(*lengths.values(), *geometry.sides),
        chunks=(*[1] * len(lengths), tile, tile),
        dtype=dtype,
        fill_value=0,
        dimension_names=[*lengths, "m", "l"],
        attributes={"units": label.unit, "wcs": _keywords(geometry, pointing, label)},
        **_BARE,
    )


def _keywords(geometry: ImageGeometry, pointing: Pointing, label: ImageMetadata) -> dict[str, Any]:
    return sky_keywords(geometry, pointing) | label_keywords(label)


def _consolidate(group: zarr.Group) -> None:
    # xarray looks for consolidated metadata, which zarr warns is an extension to v3.
    with warnings.catch_warnings(action="ignore", category=UserWarning):
        zarr.consolidate_metadata(group.store)
