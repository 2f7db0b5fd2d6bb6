"""Writing output files atomically, so that each appears whole or not at all."""

import fcntl
import logging
import math
import os
import re
import shutil
import stat
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.errors import BadInputError, require_zarr_extra
from skyfacet.formats.shared_file import SharedFile, is_at

if TYPE_CHECKING:
    from skyfacet.formats.pixel_file import PlaneOfFile

log = logging.getLogger(__name__)

Piece = tuple[int, int, NDArray]
"""(y, x, pixels): part of an image, and where its first pixel lies."""

Part = tuple[slice, slice]
"""The [y, x] pixels of an image's square that are cut out of it."""


Place = tuple[int, int]
"""The (y, x) of a tile's first pixel in an image's square."""


@dataclass(frozen=True)
class Tiles:
    """The pieces of a stored image, whose checksums are known before they are fetched."""

    side: int
    checksums: Mapping[Place, str | None]
    """Of each tile's little-endian pixels, padded with zeros. None stands for only zeros."""
    fetch: Callable[[Sequence[Place]], Iterable[Piece]]
    files: int = 1  # of this size in the same export
    write: "Callable[[Sequence[Place], PlaneOfFile], Generator[Place, None, None]] | None" = None
    """Has other processes write tiles, and yields those that they did. Closing it stops them."""

    def __iter__(self) -> Iterator[Piece]:
        return iter(self.fetch(list(self.checksums)))


@dataclass(frozen=True)
class ImageMetadata:
    """The metadata that an output image carries: its beam, provenance and unit."""

    beam: Beam | None = None
    provenance: dict[str, Any] = field(default_factory=dict)  # as JSON
    unit: str = "Jy/beam"
    tolerance: float | None = None  # as in `StoredImage`


UNLABELLED = ImageMetadata()
MODEL = ImageMetadata(unit="Jy/pixel")


_scratches = set[str]()  # the folders of the drafts that any thread is writing

_RANDOM_GROUPS = re.compile(rb"SIMPLE  =.*NAXIS1  = +0\b")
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
    found = formats.get(suffix) or next(iter(formats.values()))
    if found == "zarr":
        require_zarr_extra()
    return found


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

    Only a plain file is ever replaced, and never one of visibilities.
    """
    path = Path(path)
    if not (path.parent.is_dir() and os.access(path.parent, os.W_OK)):
        raise BadInputError(f"Cannot write {path}: choose a folder that exists and is writable.")
    if path.exists() and not (replace and path.is_file()):
        raise BadInputError(f"{path} already exists: remove it or choose another name.")
    if is_uvfits(path) or (path.name.startswith("table.") and path.with_name("table.dat").exists()):
        raise BadInputError(f"{path} holds visibilities, which would be lost: choose another name.")


def is_uvfits(path: Path) -> bool:
    """Return whether a file is FITS with random groups, whose first axis has no length."""
    with suppress(OSError):
        if path.is_file():
            with path.open("rb") as file:
                return bool(_RANDOM_GROUPS.match(file.read(2880)))
    return False


@contextmanager
def atomic_output(path: str | Path, replace: bool) -> Iterator[Path]:
    """Yield a place to build a file or folder, which becomes `path` once whole and durable."""
    path = Path(path)
    check_destination(path, replace)
    with reporting_write_errors(path), ExitStack() as stack:
        scratch = stack.enter_context(TemporaryDirectory(".partial", f".{path.name}.", path.parent))
        _scratches.add(scratch)
        stack.callback(_scratches.discard, scratch)
        stack.callback(os.close, held := os.open(scratch, os.O_PATH))
        yield (draft := Path(scratch, "draft"))
        if not is_at(held, draft.parent):  # Zarr makes the folders that it misses
            raise draft_was_deleted(path)
        make_durable([*draft.rglob("*"), draft])
        check_destination(path, replace)
        draft.replace(path)
        make_durable([path.parent])


@contextmanager
def atomic_file(path: str | Path, resumable: bool) -> Iterator[SharedFile]:
    """Yield an open file, which itself replaces `path` once it is whole and durable.

    A `resumable` one is kept if the block fails for any reason but its disk, and the next attempt
    finds in it what had been written.
    """
    path = Path(path)
    check_destination(path, replace=True)
    lasting = path.with_name(f".{path.name}.partial") / "draft"
    if not (resumable and (file := _locked_draft(lasting))):
        with atomic_output(path, True) as draft, SharedFile(draft.open("x+b", buffering=0)) as file:
            yield file
        return
    with reporting_write_errors(path), file, _kept_unless_its_disk_fails(file, lasting, path):
        yield file
        file.sync()
        if not file.is_at(lasting):
            raise draft_was_deleted(path)
        # Any attempt may take that name at any moment, so the file is known again under its own.
        with atomic_output(path, True) as draft:
            if not file.is_at(lasting.rename(draft)):
                raise draft_was_deleted(path)


def draft_was_deleted(path: Path) -> BadInputError:
    return BadInputError(f"The draft of {path} was deleted while it was written: export it again.")


def _locked_draft(draft: Path) -> SharedFile | None:
    """Open the one draft that every attempt at a file shares, or return None if it cannot be had.

    That is so while another process writes it, and if someone else could have put it there.
    """
    with suppress(OSError), ExitStack() as unless_ours:
        draft.parent.mkdir(0o700, exist_ok=True)
        folder = draft.parent.lstat()
        if folder.st_uid == os.geteuid() and folder.st_mode & ~0o7700 == stat.S_IFDIR:
            descriptor = os.open(draft, os.O_RDWR | os.O_CREAT, 0o666)
            file = unless_ours.enter_context(SharedFile(os.fdopen(descriptor, "r+b", buffering=0)))
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if file.is_at(draft):  # its last holder may have published it since it was opened
                unless_ours.pop_all()
                return file
    return None


@contextmanager
def _kept_unless_its_disk_fails(file: SharedFile, draft: Path, path: Path) -> Iterator[None]:
    try:
        yield
    except BaseException as error:
        if file.is_at(draft) and isinstance(error, OSError):
            draft.unlink(missing_ok=True)
        elif file.is_at(draft):
            log.warning("Export %s again to go on, or else delete %s.", path, draft.parent)
        raise
    finally:
        with suppress(OSError):  # unless a draft is still in it
            draft.parent.rmdir()


def discard_drafts() -> None:
    """Remove what other threads have begun to write, before an exit that will not unwind them."""
    for each in _scratches.copy():
        shutil.rmtree(each, ignore_errors=True)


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


def within(window: Part, piece: Piece) -> Piece:
    """Cut a piece of an image's square to a window, and give its place there. It may be empty."""
    (rows, columns), (y, x, padded) = window, piece
    top, left = max(y, rows.start), max(x, columns.start)
    pixels = padded[top - y : max(0, rows.stop - y), left - x : max(0, columns.stop - x)]
    return top - rows.start, left - columns.start, pixels


def checked_pieces(
    geometry: ImageGeometry, pieces: Iterable[Piece], part: Part | None = None, kept: int = 0
) -> Iterator[Piece]:
    """Cut the pieces of an image's square to its window, and yield them with their places there.

    Raises at the end unless they have filled it, with the `kept` pixels that are there already.
    A `part` takes the place of the window.
    """
    size, (rows, columns), count = geometry.size, part or geometry.window, kept
    for y, x, padded in pieces:
        if not (0 <= y < size and 0 <= x < size):
            raise ValueError(f"A piece at ({y}, {x}) lies outside an image of {size} pixels.")
        top, left, pixels = within((rows, columns), (y, x, padded))
        if pixels.size:
            count += pixels.size
            yield top, left, pixels
    if count != (wanted := math.prod(each.stop - each.start for each in (rows, columns))):
        raise ValueError(f"The pieces hold {count} pixels, but the image has {wanted}.")


def read_padded(
    geometry: ImageGeometry,
    read: Callable[[slice, slice], NDArray[np.floating]],
    y: slice,
    x: slice,
) -> NDArray[np.floating]:
    """Read the region [..., y, x] of an image's square, given a reader of its window alone."""
    if geometry.shape is None:
        return read(y, x)
    wanted = [range(geometry.size)[each] for each in (y, x)]
    starts, stops = [], []
    for own, window in zip(wanted, geometry.window, strict=True):
        starts.append(max(own.start, window.start))
        stops.append(min(own.stop, window.stop))
    spans = list(zip(starts, stops, wanted, geometry.window, strict=True))
    if any(start >= stop for start, stop, *_ in spans):
        corner = read(slice(0, 1), slice(0, 1))
        return np.zeros((*corner.shape[:-2], *map(len, wanted)), corner.dtype)
    pixels = read(*(slice(a - window.start, b - window.start) for a, b, _, window in spans))
    margins = [(start - own.start, own.stop - stop) for start, stop, own, _ in spans]
    return np.pad(pixels, [(0, 0)] * (pixels.ndim - 2) + margins)
