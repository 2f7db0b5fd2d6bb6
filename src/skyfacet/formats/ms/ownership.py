"""Telling a data column that Skyfacet wrote, which may be replaced, from one that must be kept.

An export puts a checksum of its column in a keyword. A column that has none, or no longer matches
it, holds another program's work.
"""

import json
from collections import defaultdict
from contextlib import suppress
from typing import Any

import xxhash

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


def mark_as_ours(main: Table, draft: Draft, column: str) -> None:
    """Record the checksum of a draft's finished data column."""
    if column != _DISPOSABLE:
        record = json.dumps({"checksum": checksum(main, column, draft)})
        draft.table.putcolkeyword(draft.names[column], _RECORD, record)


def record_of(main: Table, column: str, keyword: str = _RECORD) -> dict[str, Any]:
    """Return what an export recorded in a column's keywords, or nothing."""
    if column in main.colnames():
        with suppress(KeyError, TypeError, ValueError):
            return dict(json.loads(main.getcolkeywords(column)[keyword]))
    return {}


def checksum(main: Table, column: str, draft: Draft | None = None) -> str:
    """Hash an array column or its draft, and which rows have values."""
    table, column = (draft.table, draft.names[column]) if draft else (main, column)
    digests: defaultdict[tuple[int, str], Any] = defaultdict(xxhash.xxh3_128)
    for key, rows, _ in pieces(main):
        for places, cells in read_filled(select(table, rows), column):
            digests[key, "rows"].update(rows[places].astype("<i8"))
            digests[key, "values"].update(cells.tobytes())
    parts = b"".join(digests[key].digest() for key in sorted(digests))
    return xxhash.xxh3_128_hexdigest(parts, seed=table.nrows())
