"""Opening a file of visibilities with the reader for its format, which is imported only then.

Each is slow to import.
"""

from contextlib import suppress
from pathlib import Path

from skyfacet.errors import require_zarr_extra
from skyfacet.formats.archive import VisibilityReader
from skyfacet.formats.output import is_uvfits
from skyfacet.formats.sorting import ChunkedFile


def open_chunked_file(
    path: str | Path,
    column: str = "DATA",
    field: int | str | None = None,
    stokes: str = "I",
    gains: str | Path | None = None,
) -> ChunkedFile:
    """Open a Measurement Set, an MSv4 in Zarr or a UVFITS file, to be read as chunks.

    `field` is a number or a name, and is needed if there are several. `stokes` is such as "IQUV".
    `gains` is an H5parm by which the data are corrected as they are read.
    """
    reader = _reader(Path(path).absolute(), column, field)
    if gains:
        from skyfacet.formats.applying import WithGains

        reader = WithGains(reader, gains)
    return ChunkedFile(reader, stokes)


def holds_visibilities(path: Path) -> bool:
    """Return whether a file or folder looks like a Measurement Set, an MSv4 or UVFITS."""
    return is_uvfits(path) or (path / "table.dat").exists() or _is_zarr(path)


def _is_zarr(path: Path) -> bool:
    return any((path / name).is_file() for name in ("zarr.json", ".zgroup"))


def _reader(path: Path, column: str, field: int | str | None) -> VisibilityReader:
    if _is_zarr(path):
        require_zarr_extra()
        from skyfacet.formats.msv4 import ProcessingSet

        return ProcessingSet(path, column, field)
    if path.is_file() and _begins_as_fits(path):
        from skyfacet.formats.uvfits import UvFits

        return UvFits(path, column, field)
    from skyfacet.formats.ms.reading import MainTable

    return MainTable(path, column, field)


def _begins_as_fits(path: Path) -> bool:
    with suppress(OSError), path.open("rb") as file:
        return file.read(9) == b"SIMPLE  ="
    return False
