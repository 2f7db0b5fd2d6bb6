"""Telling a data column that Skyfacet wrote, which may be replaced, from one that must be kept.

An export puts a checksum of its column in a keyword. A column that has none, or no longer matches
it, holds another program's work.
"""

import json
from collections import defaultdict
from contextlib import suppress
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.formats.archive import Rows
from skyfacet.formats.ms.pieces import pieces
from skyfacet.formats.ms.swap import Draft
from skyfacet.formats.ms.tables import Table, read_filled, select

KEPT = "SKYFACET_ORIGINAL_"
_RECORD = "SKYFACET_EXPORT"
_DISPOSABLE = "MODEL_DATA"  # which every imager overwrites


def kept_name(main: Table, column: str) -> str | None:
    """Return the name under which a data column is kept when it is replaced, or None if it goes."""
    return None if is_ours(main, column) else name_if_kept(main, column)


def is_ours(main: Table, column: str) -> bool:
    """Return whether a data column is still as an export wrote it."""
    record = record_of(main, column)
    return bool(record) and record["checksum"] == checksum(main, column)


def name_if_kept(main: Table, column: str) -> str | None:
    """Return what `kept_name` would if the column were another program's, without reading it."""
    return None if column == _DISPOSABLE or column not in main.colnames() else KEPT + column


class ColumnChecksum:
    """A hash of an array column, and of which of its rows have values."""

    def __init__(self, main: Table) -> None:
        self._main = main
        self._digests: defaultdict[tuple[int, str], Any] = defaultdict(xxhash.xxh3_128)

    def add(self, rows: Rows, cells: NDArray) -> None:
        """Take the next rows of one data description, with their cells as they are stored."""
        key = self._main.getcell("DATA_DESC_ID", int(rows[0]))
        self._digests[key, "rows"].update(rows.astype("<i8"))
        self._digests[key, "values"].update(np.ascontiguousarray(cells).data)

    def hexdigest(self) -> str:
        parts = b"".join(self._digests[key].digest() for key in sorted(self._digests))
        return xxhash.xxh3_128_hexdigest(parts, seed=self._main.nrows())


class OwnColumn:
    """A draft's data column, which records its checksum if another program's would be kept."""

    def __init__(self, main: Table, draft: Draft, column: str) -> None:
        self._draft, self._column = draft, column
        self._checksum = None if column == _DISPOSABLE else ColumnChecksum(main)

    def put(self, rows: Rows, cells: NDArray[np.complex64]) -> None:
        """Write the next rows of one data description, as `Draft.put` does."""
        self._draft.put(self._column, rows, cells)
        if self._checksum:
            self._checksum.add(rows, cells.astype(np.complex64, copy=False))

    def mark_as_ours(self) -> None:
        if self._checksum:
            record = json.dumps({"checksum": self._checksum.hexdigest()})
            self._draft.table.putcolkeyword(self._draft.names[self._column], _RECORD, record)


def record_of(main: Table, column: str, keyword: str = _RECORD) -> dict[str, Any]:
    """Return what an export recorded in a column's keywords, or nothing."""
    if column in main.colnames():
        with suppress(KeyError, TypeError, ValueError):
            return dict(json.loads(main.getcolkeywords(column)[keyword]))
    return {}


def checksum(main: Table, column: str) -> str:
    """Hash an array column, and which rows have values."""
    digest = ColumnChecksum(main)
    for _, rows, _ in pieces(main):
        for places, cells in read_filled(select(main, rows), column):
            digest.add(rows[places], cells)
    return digest.hexdigest()
