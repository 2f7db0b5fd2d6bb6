"""Checking the files of an ingest, and deciding their chunks."""

from __future__ import annotations

import sys
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

from skyfacet.client.ingest.sending import (
    suitable_processes,
)
from skyfacet.client.parallel import (
    forks_on_demand,
    process_pool,
)
from skyfacet.data.options import refusing_empty
from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.data.sky import Direction
from skyfacet.errors import (
    BadInputError,
)
from skyfacet.system.machine import usable_cores

if TYPE_CHECKING:  # each sending process would pay for importing it
    from skyfacet.formats.sorting import ChunkedFile

_MIN_FILES_FOR_POOL = 4


@refusing_empty
def open_files(
    sources: Sequence[str | Path | ChunkedFile],
    column: str = "DATA",
    field: int | str | None = None,
    stokes: str = "I",
    processes: int | None = None,
    gains: str | Path | None = None,
    *,
    weights: str = "WEIGHT",
    pointing: Direction | None = None,
    wanted: Selection = EVERYTHING,
    template: bool = False,
    scale_weights: bool = True,
) -> list[ChunkedFile]:
    """Check files and decide their chunks, several files at once if they are many.

    Args:
        sources: Measurement Sets or MSv4s. Any that is open already is left as it is.
        column: that holds the visibilities.
        field: its number or name; needed if a file has several.
        stokes: the parameters to make, such as "IQUV".
        processes: at most. By default, as many as suit the machine.
        gains: an H5parm, by which the data are corrected as they are read. Its direction is named
            after a colon if it has several, as in "G.h5:FIELD".
        weights: WEIGHT, or SIGMA for 1 / sigma^2. Each yields to its own _SPECTRUM.
        pointing: where the antennas pointed, in J2000 radians, in place of what the files say.
        wanted: what must be usable. Other windows and files are left out if they are not.
            If it is `independent`, a file may repeat rows.
        template: accept files in which every sample is flagged, as a predict may.
        scale_weights: False if the weights are not to follow the H5parm's amplitudes.
    """
    if not sources:
        raise BadInputError("Give at least one Measurement Set.")
    paths = [each for each in sources if isinstance(each, str | Path)]
    open_one = partial(_open_if_wanted, column=column, field=field, stokes=stokes, gains=gains)
    open_one = partial(open_one, weights=weights, pointing=pointing, wanted=wanted)
    open_one = partial(open_one, scale_weights=scale_weights)
    most = processes or suitable_processes(sys.maxsize)
    if len(paths) < _MIN_FILES_FOR_POOL:
        with forks_on_demand(min(most, usable_cores())) as spread:
            opened = iter([open_one(each, spread=spread) for each in paths])
    else:
        with process_pool(min(len(paths), most)) as pool:
            opened = iter(list(pool.map(open_one, paths)))
    found = [next(opened) if isinstance(each, str | Path) else each for each in sources]
    recordings = [each for each in found if not isinstance(each, str)]
    if not recordings:
        raise BadInputError(str(found[0]))
    if len({each.stokes for each in recordings}) > 1:
        raise BadInputError("Open every file with the same Stokes parameters.")
    for parameter in recordings[0].stokes if paths and not template else ():
        if all(parameter in each.weightless for each in recordings):
            which = f"{recordings[0].path}" + " and the other files" * (len(recordings) > 1)
            raise BadInputError(
                f"Every sample of Stokes {parameter} in {column} of {which} is flagged, not "
                "finite, without weight or an autocorrelation: check its flags and weights."
            )
    return recordings


def _open_if_wanted(path: str | Path, wanted: Selection, **choices: Any) -> ChunkedFile | str:
    """Open a file. If it is neither usable nor wanted, return why it is not usable."""
    from skyfacet.formats.recordings import UnwantedFileError, open_chunked_file

    try:
        file = open_chunked_file(path, wanted=wanted, **choices)
    except UnwantedFileError as error:
        return str(error)
    if file.repeated_row is not None and not wanted.independent:
        raise BadInputError(
            f"{path} repeats rows, such as row {file.repeated_row}, so they would be counted "
            "twice: flag the repeats, or if they were measured separately, `ingest --independent`."
        )
    return file
