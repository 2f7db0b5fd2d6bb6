"""Opening a file of visibilities with the reader for its format, which is imported only then.

Each is slow to import.
"""

from contextlib import suppress
from pathlib import Path

from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.data.sky import Direction, direction_text, separation
from skyfacet.errors import BadInputError, require_zarr_extra
from skyfacet.formats.archive import Spread, VisibilityReader
from skyfacet.formats.output import is_uvfits
from skyfacet.formats.sorting import ChunkedFile

_SAME_BEAM = 1e-3  # radians, which is a fifteenth of the usual step between ASKAP's beams


class UnwantedFileError(BadInputError):
    """A file cannot be used, but none of it is selected."""


def open_chunked_file(
    path: str | Path,
    column: str = "DATA",
    field: int | str | None = None,
    stokes: str = "I",
    gains: str | Path | None = None,
    *,
    weights: str = "WEIGHT",
    pointing: Direction | None = None,
    wanted: Selection = EVERYTHING,
    scale_weights: bool = True,
    spread: Spread = map,
) -> ChunkedFile:
    """Open a Measurement Set, an MSv4 in Zarr or a UVFITS file, to be read as chunks.

    The arguments are those of `skyfacet.client.ingest.open_files`. `spread` reads small columns.

    Raises:
        UnwantedFileError: If the file cannot be read whole, and has no window that is wanted.
    """
    reader = _reader(Path(path).absolute(), column, field, weights.upper(), spread)
    if _is_zarr(reader.path) or reader.path.is_file():
        _require_known_centre(reader, pointing)

    def chunked() -> ChunkedFile:
        if not gains:
            return ChunkedFile(reader, stokes, pointing, spread)
        from skyfacet.formats.applying import WithGains

        return ChunkedFile(
            WithGains(reader, gains, wanted, scale_weights), stokes, pointing, spread
        )

    try:
        return chunked()  # whole if it can be, so that jobs with any selection share one ingest
    except BadInputError as error:
        needed = {
            key: setup
            for key, setup in reader.setups.items()
            if any(wanted.wanted(setup.window.number, 0, setup.window.frequencies))
        }
        if not needed:
            raise UnwantedFileError(str(error)) from error
        if needed == reader.setups:
            raise
    others = (setup for key, setup in reader.setups.items() if key not in needed)
    reader.left_out = tuple(sorted({setup.window.number for setup in others}))
    reader.setups, reader.row_counts = needed, {key: reader.row_counts[key] for key in needed}
    reader.remarks += (f"Took only the selected windows of {path}, since others cannot be used.",)
    return chunked()


def holds_visibilities(path: Path) -> bool:
    """Return whether a file or folder looks like a Measurement Set, an MSv4 or UVFITS."""
    return is_uvfits(path) or (path / "table.dat").exists() or _is_zarr(path)


def _is_zarr(path: Path) -> bool:
    return any((path / name).is_file() for name in ("zarr.json", ".zgroup"))


def _require_known_centre(converted: VisibilityReader, pointing: Direction | None) -> None:
    """Refuse ASKAP's data in a format without feeds' offsets, unless the centre is confirmed."""
    field = converted.field()
    if "askap" not in field.telescope.lower():
        return
    if not pointing or separation(pointing, field.direction) > _SAME_BEAM:
        raise BadInputError(
            f"{converted.path} is from ASKAP and has lost its feeds' offsets, so its phase centre "
            f"({direction_text(field.direction)}) may be the footprint's: give the Measurement "
            "Set, or if that is the beam's own centre, say so with `ingest --pointing`."
        )


def _reader(
    path: Path, column: str, field: int | str | None, weights: str, spread: Spread
) -> VisibilityReader:
    if weights not in ("WEIGHT", "SIGMA"):
        raise BadInputError(f"Take the weights from WEIGHT or SIGMA, and not from {weights}.")
    if weights == "SIGMA" and (_is_zarr(path) or path.is_file()):
        raise BadInputError(f"SIGMA is read only from a Measurement Set, which {path} is not.")
    if _is_zarr(path):
        require_zarr_extra()
        from skyfacet.formats.msv4 import ProcessingSet

        return ProcessingSet(path, column, field)
    if path.is_file() and _begins_as_fits(path):
        from skyfacet.formats.uvfits import UvFits

        return UvFits(path, column, field)
    from skyfacet.formats.ms.reading import MainTable

    return MainTable(path, column, field, weights, spread)


def _begins_as_fits(path: Path) -> bool:
    with suppress(OSError), path.open("rb") as file:
        return file.read(9) == b"SIMPLE  ="
    return False
