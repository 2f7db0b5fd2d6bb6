"""Replacing columns so that a reader finds the old ones or the new ones, never a mixture."""

import filecmp
import secrets
import shutil
from collections.abc import Iterator, Mapping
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
def replacing_columns(
    main: Table, columns: Mapping[str, str | None]
) -> Iterator[tuple[dict[str, str], Path]]:
    """Replace some columns, all at once or not at all.

    Args:
        main: A table that was opened with `open_for_swap`.
        columns: For each column, the name under which the old one is kept, or None to delete it.

    Yields:
        For each column, a temporary name to fill it under; and a scratch folder.
    """
    scratch, drafts = Path(main.name(), _SCRATCH), {name: _temporary_name() for name in columns}
    with reporting_write_errors(main.name()):
        _tidy(main)  # after a killed export; we hold the lock, so none is running
        scratch.mkdir()
        try:
            yield drafts, scratch
            _commit(main)
            old = [(name, kept or _temporary_name()) for name, kept in columns.items()]
            renames = [pair for pair in old if pair[0] in main.colnames()]
            _rename_all(main, [*renames, *((draft, name) for name, draft in drafts.items())])
            _commit(main)  # all the new names reach the disk in one file
        finally:
            _tidy(main)


def is_temporary(column: str) -> bool:
    return column.startswith(_TEMPORARY)


def _rename_all(main: Table, renames: list[tuple[str, str]]) -> None:
    """Rename columns in turn. If that is interrupted, as by Ctrl-C, give back their old names."""
    begun = []
    try:
        for old, new in renames:
            begun.append((old, new))
            main.renamecol(old, new)
    except BaseException:
        for old, new in reversed(begun):
            if old not in main.colnames():
                main.renamecol(new, old)
        raise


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
        if is_temporary(name):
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
