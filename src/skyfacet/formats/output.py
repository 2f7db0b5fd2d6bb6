"""Writing output files atomically, so that each appears whole or not at all."""

import os
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from numpy.typing import NDArray

from skyfacet.data.sky import Beam
from skyfacet.errors import BadInputError

Piece = tuple[int, int, NDArray]
"""(y, x, pixels): part of an image, and where its first pixel lies."""


@dataclass(frozen=True)
class ImageMetadata:
    """The metadata that an output image carries: its beam, provenance and unit."""

    beam: Beam | None = None
    provenance: dict[str, Any] = field(default_factory=dict)  # as JSON
    unit: str = "Jy/beam"


UNLABELLED = ImageMetadata()
MODEL = ImageMetadata(unit="Jy/pixel")


_KNOWN_ENDING = re.compile(
    r"\.(fits?|fts|zarr|h5|hdf5?|h5parm|nc|np[yz]|ms|tab|table|im|image|txt|e?csv|json"
    r"|gz|fz|zip|tar|png|jpe?g|gif|tiff?|webp|bmp|pdf|svg|eps)"
)


def format_of(path: str | Path, what: str, formats: dict[str, str]) -> str:
    """Return the format that a file name's ending asks for, or raise if it cannot be written.

    Args:
        path: The file. An ending that names no format, as in `sky.briggs0`, is part of its stem.
        what: What is to be written, to begin the refusal: "An image".
        formats: The format for each ending that can be written. The first is the default.
    """
    suffix = Path(path).suffix.lower()
    if _KNOWN_ENDING.fullmatch(suffix) and suffix not in formats:
        endings = {format: ending for ending, format in reversed(formats.items())}
        choices = " or ".join(sorted(endings.values()))
        raise BadInputError(f"{what} cannot be written as {suffix}: name a {choices}.")
    return formats.get(suffix) or next(iter(formats.values()))


def image_format(path: str | Path) -> str:
    """Return the format in which an image is written to this path: "fits" or "zarr"."""
    formats = {".fits": "fits", ".fit": "fits", ".fts": "fits", ".zarr": "zarr"}
    return format_of(path, "An image", formats)


def gains_format(path: str | Path) -> str:
    """Return the format in which gains are written to this path: "zarr" or "h5parm"."""
    formats = {".zarr": "zarr", ".h5": "h5parm", ".h5parm": "h5parm", ".hdf5": "h5parm"}
    return format_of(path, "Gains", formats)


def plot_format(path: str | Path) -> str:
    """Return the format in which a plot is written to this path, as matplotlib names it."""
    formats = {".png": "png", ".pdf": "pdf", ".svg": "svg", ".jpg": "jpeg", ".jpeg": "jpeg"}
    return format_of(path, "A plot", formats)


def check_destination(path: str | Path, replace: bool) -> None:
    """Raise `BadInputError` if an output cannot be written to this path.

    Only a plain file is ever replaced.
    """
    path = Path(path)
    if not (path.parent.is_dir() and os.access(path.parent, os.W_OK)):
        raise BadInputError(f"Cannot write {path}: choose a folder that exists and is writable.")
    if path.exists() and not (replace and path.is_file()):
        raise BadInputError(f"{path} already exists: remove it or choose another name.")


@contextmanager
def atomic_output(path: str | Path, replace: bool) -> Iterator[Path]:
    """Yield a place to build a file or folder, which becomes `path` once whole and durable."""
    path = Path(path)
    check_destination(path, replace)
    with (
        reporting_write_errors(path),
        TemporaryDirectory(".partial", f".{path.name}.", path.parent) as scratch,
    ):
        draft = Path(scratch, "draft")
        yield draft
        make_durable([*draft.rglob("*"), draft])
        check_destination(path, replace)
        draft.replace(path)
        make_durable([path.parent])


@contextmanager
def reporting_write_errors(path: str | Path) -> Iterator[None]:
    """Turn an `OSError` while writing `path` into a `BadInputError` that a user can act on."""
    try:
        yield
    except OSError as error:
        raise BadInputError(
            f"Cannot write {path} ({error.strerror or error}): check the disk's free space."
        ) from error


def make_durable(paths: Iterable[Path]) -> None:
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def checked_pieces(size: int, pieces: Iterable[Piece]) -> Iterator[Piece]:
    """Yield an image's pieces without their padding, and raise at the end unless they fill it."""
    count = 0
    for y, x, padded in pieces:
        if not (0 <= y < size and 0 <= x < size):
            raise ValueError(f"A piece at ({y}, {x}) lies outside an image of {size} pixels.")
        pixels = padded[: size - y, : size - x]
        count += pixels.size
        yield y, x, pixels
    if count != size**2:
        raise ValueError(f"The pieces hold {count} pixels, but the image has {size**2}.")
