"""Opening a file of visibilities with the reader for its format, which is imported only then.

Each is slow to import.
"""

from contextlib import suppress
from pathlib import Path

from skyfacet.formats.sorting import ChunkedFile


def open_chunked_file(
    path: str | Path, column: str = "DATA", field: int | str | None = None, stokes: str = "I"
) -> ChunkedFile:
    """Open a Measurement Set, an MSv4 in Zarr or a UVFITS file, to be read as chunks.

    `field` is a number or a name, and is needed if there are several. `stokes` is such as "IQUV".
    """
    if any(Path(path, name).is_file() for name in ("zarr.json", ".zgroup")):
        from skyfacet.formats.msv4 import ProcessingSet

        return ChunkedFile(ProcessingSet(Path(path).absolute(), column, field), stokes)
    if Path(path).is_file() and _begins_as_fits(Path(path)):
        from skyfacet.formats.uvfits import UvFits

        return ChunkedFile(UvFits(Path(path).absolute(), column, field), stokes)
    from skyfacet.formats.ms import MeasurementSet

    return MeasurementSet(path, column, field, stokes)


def _begins_as_fits(path: Path) -> bool:
    with suppress(OSError), path.open("rb") as file:
        return file.read(9) == b"SIMPLE  ="
    return False
