"""Replacing a column so that a reader finds the old one or the new one, never part of either."""

import filecmp
import secrets
import shutil
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

from skyfacet.formats.ms.tables import Table, open_main
from skyfacet.formats.output import make_durable, reporting_write_errors

_TEMPORARY = "SKYFACET_TEMPORARY_"
_SCRATCH = "skyfacet.partial"
_UNDO = "skyfacet.undo"


def open_for_swap(path: Path) -> AbstractContextManager[Table]:
    """Open a Measurement Set for writing, first undoing any interrupted removal of a column."""
    undo = path / _UNDO
    with suppress(OSError):
        if filecmp.cmp(undo / "table.dat", path / "table.dat", shallow=False):
            for saved in undo.glob("table.f*"):
                if not (path / saved.name).exists():
                    (path / saved.name).hardlink_to(saved)
    return open_main(path, write=True)


@contextmanager
def replacing_column(main: Table, column: str) -> Iterator[tuple[str, Path]]:
    """Replace a column atomically: yield a temporary name to fill it under, and a
    scratch folder.
    """
    scratch, draft, old = Path(main.name(), _SCRATCH), _temporary_name(), _temporary_name()
    with reporting_write_errors(main.name()):
        _tidy(main)  # after a killed export; we hold the lock, so none is running
        scratch.mkdir()
        try:
            yield draft, scratch
            _commit(main)
            if column in main.colnames():
                main.renamecol(column, old)
            main.renamecol(draft, column)
            _commit(main)  # both new names reach the disk in one file
        finally:
            if old in main.colnames() and column not in main.colnames():
                main.renamecol(old, column)
            _tidy(main)


def _temporary_name() -> str:
    return _TEMPORARY + secrets.token_hex(4).upper()


def _commit(main: Table) -> None:
    folder = Path(main.name())
    main.flush(recursive=False)
    # Not table.lock: closing any descriptor of it would release this process's lock.
    make_durable([*folder.glob("table.f*"), folder / "table.dat", folder])


def _tidy(main: Table) -> None:
    """Remove scratch files, and columns that are unfinished or superseded."""
    for name in (_SCRATCH, _UNDO):
        shutil.rmtree(Path(main.name(), name), ignore_errors=True)
    for name in main.colnames():
        if name.startswith(_TEMPORARY):
            _remove_column(main, name)


def _remove_column(main: Table, column: str) -> None:
    """Remove a column from a table, in a way that can be undone after a crash.

    Casacore deletes a column's files before it stops naming them, and in between the table cannot
    be opened. Spare links to the files make that moment short, and possible to undo.
    """
    folder = Path(main.name())
    undo = folder / _UNDO
    _commit(main)
    undo.mkdir()
    with suppress(OSError):  # some file systems have no hard links
        for file in folder.glob("table.f*"):
            (undo / file.name).hardlink_to(file)
    shutil.copyfile(folder / "table.dat", undo / "table.dat")
    make_durable([undo / "table.dat", undo, folder])
    with suppress(RuntimeError):  # a column that shares its tiles with another has to stay
        main.removecols(column)
    _commit(main)
    shutil.rmtree(undo)
