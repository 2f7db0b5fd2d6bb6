"""The files of replaced columns, which stay so that an earlier `table.dat` is still a whole table.

A program that uses no locks, on another machine, cannot be seen to have a set open. It goes on
using the files that it knows, and may write its own `table.dat` back. So no such file is deleted or
emptied. To keep the set from growing, a rewritten column alternates between two sets of names: its
new files replace those that it had before last, unless something has written to those.
"""

import json
import re
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from skyfacet.formats.ms.tables import files_of, manager_number

LIST = "skyfacet.superseded"


class Superseded(NamedTuple):
    """A file that the table no longer names."""

    columns: list[str] | None  # the one whose new file may replace it, or None if it always stays
    modified: int  # its time when it was superseded, in nanoseconds
    successor: int | None = None  # the time of a file that a commit was about to put in its place


def read_list(folder: Path, in_use: Collection[Path]) -> dict[str, Superseded]:
    """Read a set's list of such files, less those that are gone, or are its own again."""
    listed = {}
    with suppress(FileNotFoundError, ValueError, TypeError, AttributeError):
        listed = {k: Superseded(*v) for k, v in json.loads((folder / LIST).read_text()).items()}
    unused = {file.name for file in folder.glob("table.f*") if file not in in_use}
    return {name: each for name, each in listed.items() if name in unused}


def write_list(path: Path, listed: Mapping[str, Superseded]) -> None:
    path.write_text(json.dumps(listed))


def spare_number(folder: Path, listed: Mapping[str, Superseded], column: str) -> int | None:
    """Find the storage manager whose files a column's new ones may replace, if there is one."""

    def is_spare(file: Path) -> bool:
        columns, *times = listed.get(file.name, [None])
        return columns == [column] and file.stat().st_mtime_ns in times

    numbers = sorted({manager_number(name) for name in listed})
    return next((each for each in numbers if all(map(is_spare, files_of(folder, {each})))), None)


def renumber(draft: Path, added_as: str, old: int, new: int) -> None:
    """Give another number, and so other file names, to a new tiled manager of a closed draft.

    Casacore never gives out a number twice, so this edits the three places that record it: the
    list of managers and the column's entry, which follow each other in `table.dat`, and the
    manager's header. If they are not laid out as expected, the column keeps its number.

    Args:
        draft: The table's folder.
        added_as: The name that the column had when it was added.
        old: Its manager's number.
        new: A number that no manager of the table has.
    """

    def text(value: str) -> bytes:
        return re.escape(len(value).to_bytes(4) + value.encode())

    files = draft / "table.dat", draft / f"table.f{old}"
    number = b"(%b)" % re.escape(old.to_bytes(4))
    patterns = (
        rb".*%b%b.*%b\0\0\0\x01%b" % (text("TiledShapeStMan"), number, text(added_as), number),
        rb".*?%b\0\0\0(?:\x01|[\x02\x03].)%b" % (text("TiledStMan"), number),
    )
    edited = []
    for file, pattern in zip(files, patterns, strict=True):
        found = re.match(pattern, file.read_bytes(), re.DOTALL)
        if not found:
            return
        edited.append(bytearray(found.string))
        for start, stop in found.regs[1:]:
            edited[-1][start:stop] = new.to_bytes(4)
    for file, data in zip(files, edited, strict=True):
        file.write_bytes(data)
    for file in files_of(draft, {old}):
        file.rename(draft / file.name.replace(f"table.f{old}", f"table.f{new}"))
