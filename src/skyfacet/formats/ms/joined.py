"""Looking for a table that joins a Measurement Set to others, of which its parts show no trace."""

import os
from collections import deque
from collections.abc import Iterator
from contextlib import closing, suppress
from itertools import islice
from pathlib import Path

from skyfacet.formats.ms.tables import Table

_HEAD_BYTES = 64  # of table.dat, which name the kind of table before any of its parts
_FARTHER_FOLDERS = 256  # that are searched, besides those around and beside the set
_LISTED_ENTRIES = 1024  # of each of those


def joined_set_with(path: Path) -> Path | None:
    """Find a table that has this one as a part: around it, beside it, or in a folder nearby."""
    given, real = Path(os.path.normpath(path.absolute())), path.resolve()
    near = {each for own in {given, real} for each in (*own.parents[:2], *own.parent.glob("*/"))}
    farther = (each for each in _outwards([given.parent, real.parent]) if each not in near)
    for folder in (*sorted(near), *islice(farther, _FARTHER_FOLDERS)):
        with (
            suppress(OSError, RuntimeError),
            open(folder / "table.dat", "rb", opener=_unless_a_link) as file,
        ):
            text = file.read() if b"ConcatTable" in file.read(_HEAD_BYTES) else b""
            if any(os.fsencode(each.name) in text for each in (given, real)):
                with closing(Table(str(folder), lockoptions="autonoread", ack=False)) as whole:
                    if real in (Path(part).resolve() for part in whole.partnames(True)):
                        return folder
    return None


def _unless_a_link(path: str, flags: int) -> int:
    """Open a file. In another export's draft it may be a link to one of our own descriptors."""
    return os.open(path, flags | os.O_NOFOLLOW)


def _outwards(starts: list[Path]) -> Iterator[Path]:
    """Yield the folders above and below these, nearest first.

    It enters no table, follows no link and keeps to one file system, since another may hang.
    """
    waiting, seen = deque(starts), set(starts)
    while waiting:
        yield (folder := waiting.popleft())
        with suppress(OSError):
            found, device = [folder.parent], folder.stat().st_dev
            if not (folder / "table.dat").exists():
                with os.scandir(folder) as entries:
                    listed = islice(entries, _LISTED_ENTRIES)
                    found[:0] = [
                        Path(each) for each in listed if each.is_dir(follow_symlinks=False)
                    ]
            for each in found:
                if each not in seen and each.lstat().st_dev == device:
                    seen.add(each)
                    waiting.append(each)
