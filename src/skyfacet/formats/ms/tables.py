"""Opening casacore tables without waiting on a lock, and with errors that a user can act on."""

import math
import re
from collections.abc import Collection, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np
from casacore.tables import table as Table
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.formats.archive import Rows, change_stamp, split

WEIGHTS = "WEIGHT_SPECTRUM"
SISCO = "SiscoStMan"

BLANK = np.complex64(complex(math.nan, math.nan))
"""What an export writes for a sample that has no corrected value."""

UNDO = "skyfacet.undo"
"""A folder that the first versions left in a set if they were killed while deleting a column."""

_MANAGER_FILE = re.compile(r"table\.f(\d+)")
_SEGMENT_ROWS = 2**22
_TILE_SAMPLES = 2**15
_SUBTABLES = {"DATA_DESCRIPTION", "FIELD", "POLARIZATION", "SPECTRAL_WINDOW"}


@contextmanager
def open_main(path: Path) -> Iterator[Table]:
    """Open a Measurement Set's main table for reading, locked against writers.

    Casacore's errors within the `with` block are raised as Skyfacet's.
    """
    if not path.exists():
        raise BadInputError(f"There is no Measurement Set at {path}: check the path.")
    not_one = BadInputError(f"{path} is not a Measurement Set: give the folder that ends in .ms.")
    if not (path / "table.dat").is_file():
        raise not_one
    if (path / UNDO).exists():
        raise BadInputError(
            f"An earlier version's export to {path} was killed: mend it with `skyfacet restore-ms`."
        )
    try:
        with closing(_open_locked(path)) as table:
            if not _SUBTABLES.issubset(table.keywordnames()):
                raise not_one
            if table.nrows() == 0:
                raise BadInputError(f"{path} has no rows: give a Measurement Set with data in it.")
            yield table
    except RuntimeError as error:
        if type(error) is not RuntimeError:  # casacore raises no subclass
            raise
        detail = " ".join(str(error).split()).rstrip(".")
        raise BadInputError(
            f"{path} is truncated, damaged or on a full disk ({detail}): "
            "check the disk, or copy it again from its source."
        ) from error


def _open_locked(path: Path) -> Table:
    """Open a table with a permanent lock, or raise at once if another process holds it.

    Only a permanent lock is refused rather than waited for, and survives selecting rows.
    """
    try:
        return Table(str(path), lockoptions="permanent", ack=False)
    except RuntimeError as error:
        if "Permanent lock" not in str(error):
            raise
        raise BadInputError(
            f"{path} is locked by another process: close that program and try again."
        ) from error


def open_subtable(main: Table, name: str, write: bool = False) -> closing[Table]:
    """Open a subtable of a Measurement Set.

    Reading takes no lock, and so never waits: the main table's lock stands for all.
    """
    path = main.getkeyword(name).removeprefix("Table: ")
    return closing(Table(path, readonly=not write, lockoptions="autonoread", ack=False))


def open_part(path: str) -> closing[Table]:
    """Open a table that an open one refers to or joins, whose lock stands for both."""
    return closing(Table(path, lockoptions="autonoread", ack=False))


def select(table: Table, rows: Rows) -> Table:
    """Return a view of some rows of a casacore table, in the order given."""
    assert len(rows), "casacore takes an empty list to mean all rows"
    return table.selectrows(np.asarray(rows).tolist())  # which it takes in half the time


def segments(table: Table, most_rows: int = _SEGMENT_ROWS) -> list[range]:
    """Split a table into nearly equal ranges of rows, whose scalar columns fit in memory."""
    return split(range(table.nrows()), math.ceil(table.nrows() / most_rows))


def file_stamps(table: Table) -> list[tuple[int, int]]:
    """Return the sizes and modification times of a table's files, by which a write is noticed."""
    files = sorted(file for part in table.partnames() for file in Path(part).glob("table.f*"))
    return [(file.stat().st_size, file.stat().st_mtime_ns) for file in files]


def data_columns(main: Table) -> list[str]:
    """List the columns that can hold visibilities."""
    complex_ = (name for name in main.colnames() if main.coldatatype(name).endswith("complex"))
    return [name for name in complex_ if not main.isscalarcol(name)]


def column_stamps(table: Table, columns: Collection[str]) -> list[tuple[int, ...]] | None:
    """Return the sizes and times of only those files that hold these columns.

    It is None if one of them has no file of its own, as when it is forwarded to another table.
    """
    files: list[Path] = []
    for part in table.partnames():
        with open_part(part) as stored:
            managers = [*stored.getdminfo().values()]
        for column in columns:
            numbers = [each["SEQNR"] for each in managers if column in each["COLUMNS"]]
            names = (f"table.f{number}{end}" for number in numbers for end in ("", "[!0-9]*"))
            own = [file for name in names for file in Path(part).glob(name)]
            if not own or not all(map(Path.is_file, own)):
                return None
            files += own
    return [change_stamp(file) for file in sorted(set(files))]


def read_column(table: Table, name: str, rows: range) -> NDArray:
    return table.getcol(name, rows.start, len(rows))


def read_rows(table: Table, name: str, rows: Rows) -> NDArray:
    """Read a small column at these ascending rows.

    Making a view takes longer than reading a run.
    """
    if rows[-1] - rows[0] + 1 == len(rows):
        return read_array(table, name, range(rows[0], rows[-1] + 1))
    return read_array(select(table, rows), name)


def filled(view: Table, column: str) -> NDArray[np.bool_]:
    """Return a mask of the rows that have a value in an optional array column."""
    if column not in view.colnames():
        return np.zeros(view.nrows(), bool)
    if not view.isvarcol(column):
        return np.ones(view.nrows(), bool)
    try:
        return np.asarray(view.calc(f"isdefined({column}) && nelements({column}) > 0"), bool)
    except RuntimeError as error:  # TaQL knows no unit such as pyuvdata's "uncalib"
        if "unit" not in str(error).lower():
            raise
    is_filled = np.array([view.iscelldefined(column, row) for row in range(view.nrows())], bool)
    if is_filled.any():
        shapes = select(view, np.flatnonzero(is_filled)).getcolshapestring(column)
        is_filled[is_filled] = ["0" not in re.findall(r"\d+", each) for each in shapes]
    return is_filled


def read_array(view: Table, column: str, rows: range | None = None) -> NDArray:
    """Read an array column, or a run of its rows, whose cells have one shape."""
    rows = range(view.nrows()) if rows is None else rows
    try:
        return read_column(view, column, rows)
    except RuntimeError:  # TiledCellStMan gives only single cells. Damage fails here too
        cells = [view.getcell(column, row) for row in rows]
        if len({each.shape for each in cells}) > 1:
            raise
        return np.stack(cells)


def is_sequential(table: Table, column: str) -> bool:
    """Tell whether a column is decompressed from its first row whenever a read goes back."""
    return column in table.colnames() and table.getcoldesc(column)["dataManagerType"] == SISCO


def read_filled(view: Table, column: str) -> Iterator[tuple[Rows, NDArray]]:
    """Yield the rows of a view that have values in an optional column, with those, if any have.

    No row is visited twice in a sequential column, where even a question about shapes is a read.
    """
    if is_sequential(view, column):
        defined = (row for row in range(view.nrows()) if view.iscelldefined(column, row))
        cells = {row: cell for row in defined if (cell := view.getcell(column, row)).size}
        if len({each.shape for each in cells.values()}) > 1:
            raise RuntimeError(f"the cells of {column} differ in shape within a window")
        if cells:
            yield np.array([*cells]), np.stack([*cells.values()])
    elif len(rows := np.flatnonzero(filled(view, column))):
        yield rows, read_array(view if len(rows) == view.nrows() else select(view, rows), column)


def read_cells(view: Table, columns: list[str], out: NDArray) -> NDArray:
    """Fill each row of `out` from the first of these columns that has a value there."""
    missing = np.arange(len(out))
    for column in columns:
        if not len(missing):
            break
        for rows, cells in read_filled(
            view if len(missing) == len(out) else select(view, missing), column
        ):
            out[missing[rows]] = cells
            missing = np.delete(missing, rows)
    return out


def read_weights(
    view: Table, spectrum: str, shape: tuple[int, ...], by_row: str = "WEIGHT"
) -> NDArray[np.float32]:
    """Read each sample's value: from `spectrum` in the rows that have one, or else `by_row`."""
    weights = np.zeros(shape, np.float32)
    if len(plain := np.flatnonzero(~filled(view, spectrum) & filled(view, by_row))):
        weights[plain] = read_array(select(view, plain), by_row)[:, None]
    return read_cells(view, [spectrum], weights)


def weights_of_sigmas(sigmas: NDArray[np.float32]) -> NDArray[np.float32]:
    with np.errstate(divide="ignore", over="ignore"):  # what is not finite is given no weight later
        return np.where(sigmas > 0, sigmas**-2.0, 0)


def manager_number(name: str) -> int:
    """Return the number of the storage manager that a file of this name belongs to, or -1."""
    found = _MANAGER_FILE.match(name)
    return int(found[1]) if found else -1


def files_of(folder: Path, numbers: Collection[int]) -> list[Path]:
    """List the files of a table's storage managers that have these numbers."""
    return [file for file in sorted(folder.iterdir()) if manager_number(file.name) in numbers]


def tiled_manager(name: str, cell_shape: tuple[int, int]) -> dict[str, object]:
    """Describe a casacore storage manager that keeps a column in tiles of whole rows,
    as CASA does.
    """
    channels, correlations = cell_shape
    tile = np.array([correlations, channels, np.clip(_TILE_SAMPLES // channels, 1, 1024)], np.int32)
    return {"TYPE": "TiledShapeStMan", "NAME": name, "SPEC": {"DEFAULTTILESHAPE": tile}}
