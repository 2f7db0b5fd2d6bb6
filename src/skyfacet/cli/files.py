"""Jobs that are given files in place of an observation's name, and ingest them only once."""

from __future__ import annotations

import re
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from skyfacet.cli.service import connect
from skyfacet.client import Client, display
from skyfacet.data.sky import stokes_name
from skyfacet.errors import BadInputError, NotFoundError

if TYPE_CHECKING:
    from skyfacet.formats.sorting import ChunkedFile

Column = Annotated[
    str | None, typer.Option(help="The file's column that holds the visibilities. Default: DATA.")
]
Field = Annotated[str | None, typer.Option(help="The file's field, by number or name, if several.")]

_FILE_SUFFIXES = (".ms", ".mms", ".uvfits", ".zarr")


def open_recordings(
    paths: Sequence[Path],
    column: str | None,
    field: str | None,
    stokes: str,
    processes: int | None = None,
    gains: str | None = None,
) -> list[ChunkedFile]:
    """Check the files for an ingest, and decide their chunks."""
    from skyfacet.client.ingest import open_files
    from skyfacet.client.parallel import allow_forking

    allow_forking()
    return open_files(paths, column or "DATA", field, stokes, processes, gains)


def say_which_column(files: Sequence[ChunkedFile], column: str | None) -> None:
    """Warn users of other imagers, which would have taken the corrected data unasked."""
    if column is None and any(each.has_corrected_data for each in files):
        _remark("Took DATA. There is also CORRECTED_DATA: to take that, give it to --column.")


def _remark(sentence: str) -> None:
    print(sentence, file=sys.stderr)  # so that a detached run's id stays alone on standard output


def observation_names(
    arguments: Sequence[str],
    column: str | None,
    field: str | None,
    stokes: str | None = None,
    gains: str | None = None,
) -> list[str]:
    """Return the observations that a job's arguments name, first ingesting any that are files.

    All the files together make one observation. An observation's name wins over a file's.
    `gains` is an H5parm, which is applied as the files are ingested.
    """
    paths = [each for each in arguments if _looks_like_a_file(each)]
    if paths:
        with connect() as client:
            paths = [each for each in paths if "/" in each or not _state_of(client, each)]
    if gains and len(paths) < len(arguments):
        raise BadInputError(
            "An H5parm is applied as data are ingested: name the Measurement Set itself, "
            "or give --gains to `ingest`."
        )
    if not paths:
        if column or field:
            raise BadInputError("--column and --field are for files: give them to `ingest`.")
        return list(arguments)
    files = open_recordings(list(map(Path, paths)), column, field, stokes or "I", gains=gains)
    name = _ingest_once(files)
    say_which_column(files, column)
    return [name, *(each for each in arguments if each not in paths)]


def _looks_like_a_file(argument: str) -> bool:
    path = Path(argument)
    return "/" in argument or path.suffix.lower() in _FILE_SUFFIXES or (path / "table.dat").exists()


def _state_of(client: Client, name: str) -> str | None:
    with suppress(NotFoundError, BadInputError):
        return client.observation(name).state
    return None


def _ingest_once(files: Sequence[ChunkedFile]) -> str:
    """Ingest the files unless they were ingested as they are now, and return their name.

    The name ends in a digest of the files' versions, so edited files are never taken for old ones.
    """
    from skyfacet.store import checksum

    stem = re.sub(r"[^\w-]+", "_", files[0].path.stem, flags=re.ASCII).lstrip("-")[:60] or "data"
    with connect() as client:
        user = client.users.me().name
        digest = checksum(user.encode(), *(each.version().encode() for each in files))
        name = f"{stem}-{digest[:10]}"
        if all(_state_of(client, stokes_name(name, each)) == "sealed" for each in files[0].stokes):
            _remark(f"Using the observation {name}, which was ingested earlier.")
            return name
        with display.progress_bar("Ingesting") as update:
            accepted = client.ingest(files, name, progress=update).accepted
    _remark(f"Ingested {accepted.visibilities:,} visibilities as the observation {name}.")
    return name
