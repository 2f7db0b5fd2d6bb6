"""Saving a set's flags where CASA's `flagmanager` can restore them.

The folder `OBS.ms.flagversions` has a table `flags.NAME` for each version, with the columns FLAG
and FLAG_ROW, and a text file with a line "NAME : comment" for each.
"""

import os
import shutil
from itertools import count
from pathlib import Path

from casacore.tables import makescacoldesc, maketabdesc

from skyfacet.errors import BadInputError
from skyfacet.formats.ms.pieces import cell_shapes, pieces
from skyfacet.formats.ms.swap import adding_columns
from skyfacet.formats.ms.tables import Table, read_array, select
from skyfacet.formats.output import make_durable

_LIST = "FLAG_VERSION_LIST"


def check_flag_versions(main: Table) -> None:
    """Raise unless a version of this set's flags can be saved."""
    folder = _folder_of(main)
    place = folder if folder.exists() else folder.parent
    if not (place.is_dir() and os.access(place, os.W_OK)):
        raise BadInputError(
            f"The present flags cannot be saved in {folder}: make that a writable folder, "
            "or leave out --write-flags."
        )


def save_flag_version(main: Table, comment: str) -> str:
    """Save the flags of a set that `open_for_swap` has opened, and return the version's name.

    A version is listed only once it is whole and durable, and none is ever replaced.
    """
    folder = _folder_of(main)
    lines = (folder / _LIST).read_bytes().splitlines() if (folder / _LIST).exists() else []
    taken = {os.fsdecode(line.partition(b" : ")[0]) for line in lines}
    taken |= {each.name.removeprefix("flags.") for each in folder.glob("flags.*")}
    name = next(each for number in count(1) if (each := f"skyfacet_{number}") not in taken)
    scratch = folder / "skyfacet.partial"
    shutil.rmtree(scratch, ignore_errors=True)  # after a killed export
    scratch.mkdir(parents=True)
    try:
        _copy_flags(main, scratch / "flags")
        (scratch / _LIST).write_bytes(b"\n".join([*lines, f"{name} : {comment}\n".encode()]))
        (scratch / "flags").rename(folder / f"flags.{name}")
        make_durable([scratch / _LIST, folder])
        (scratch / _LIST).rename(folder / _LIST)
        make_durable([folder, folder.parent])
    finally:
        shutil.rmtree(scratch, ignore_errors=True)
    return name


def _folder_of(main: Table) -> Path:
    return Path(f"{main.name()}.flagversions")


def _copy_flags(main: Table, path: Path) -> None:
    with adding_columns(path, maketabdesc(makescacoldesc("FLAG_ROW", False))) as draft:
        draft.table.addrows(main.nrows())
        draft.add("FLAG", "boolean", cell_shapes(main))
        for _, rows, _ in pieces(main):
            view = select(main, rows)
            draft.put("FLAG", rows, read_array(view, "FLAG"))
            select(draft.table, rows).putcol("FLAG_ROW", view.getcol("FLAG_ROW"))
