"""The files of replaced columns, which stay so that an earlier `table.dat` is still a whole table.

A program that uses no locks, on another machine, cannot be seen to have a set open. It goes on
using the files that it knows, and may write its own `table.dat` back. So no such file is deleted.
The large ones are emptied when their column is replaced once more, unless they have been written.
"""

import json
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

LIST = "skyfacet.superseded"


class Superseded(NamedTuple):
    """A file that the table no longer names."""

    columns: list[str] | None  # whose next replacement empties it, or None if it is always kept
    modified: int  # its time when it was superseded, in nanoseconds


def read_list(folder: Path, in_use: Collection[Path]) -> dict[str, Superseded]:
    """Read a set's list of such files, less those that are gone, or are its own again."""
    listed = {}
    with suppress(FileNotFoundError, ValueError, TypeError, AttributeError):
        listed = {k: Superseded(*v) for k, v in json.loads((folder / LIST).read_text()).items()}
    unused = {file.name for file in folder.glob("table.f*") if file not in in_use}
    return {name: each for name, each in listed.items() if name in unused}


def write_list(path: Path, listed: Mapping[str, Superseded]) -> None:
    path.write_text(json.dumps(listed))


def entry(file: Path, columns: list[str], are_flags: bool) -> Superseded:
    """Describe a file of these columns. Only tiles can be empty in a table that still opens."""
    can_be_emptied = "_TSM" in file.name and not are_flags
    return Superseded(columns if can_be_emptied else None, file.stat().st_mtime_ns)


def spent(folder: Path, in_use: Collection[Path], columns: Collection[str]) -> list[Path]:
    """List the files that are to be emptied, now that these columns are being replaced again."""
    return [
        folder / name
        for name, each in read_list(folder, in_use).items()
        if each.columns is not None
        and set(each.columns).issubset(columns)
        and (folder / name).stat().st_mtime_ns == each.modified
    ]


def empty(file: Path, scratch: Path) -> None:
    """Put an empty file in its place. Truncating it would reach its readers and its hard links."""
    (scratch / file.name).touch()
    (scratch / file.name).rename(file)
