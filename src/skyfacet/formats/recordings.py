"""Opening a file of visibilities with the reader for its format, which is imported only then.

Each is slow to import.
"""

from pathlib import Path

from skyfacet.formats.sorting import ChunkedFile


def open_chunked_file(
    path: str | Path, column: str = "DATA", field: int | str | None = None, stokes: str = "I"
) -> ChunkedFile:
    """Open a Measurement Set or an MSv4 in Zarr, to be read as chunks.

    `field` is a number or a name, and is needed if there are several. `stokes` is such as "IQUV".
    """
    if any(Path(path, name).is_file() for name in ("zarr.json", ".zgroup")):
        from skyfacet.formats.msv4 import ProcessingSet

        return ChunkedFile(ProcessingSet(Path(path).absolute(), column, field), stokes)
    from skyfacet.formats.ms import MeasurementSet

    return MeasurementSet(path, column, field, stokes)
