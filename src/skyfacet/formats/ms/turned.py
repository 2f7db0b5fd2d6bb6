"""Which data columns of a Measurement Set have had the parallactic angle taken out.

CASA's `applycal` does that, and HISTORY records it. An export passes the state of its source on to
its own column, in a keyword that appears together with the column. The keyword says how many of
CASA's tasks had run by then, since a later one may write the column again.
"""

import json
from collections.abc import Mapping
from typing import Any

from skyfacet.formats.ms.history import (
    COPYING,
    casa_tasks,
    selected_fields,
    takes_whole_fields,
    writes_corrected_data,
)
from skyfacet.formats.ms.ownership import KEPT, is_ours, record_of
from skyfacet.formats.ms.swap import Draft
from skyfacet.formats.ms.tables import Table, open_subtable

_KEYWORD = "SKYFACET_TURNED"
_CORRECTED = "CORRECTED_DATA"


def turned_fields(main: Table, column: str) -> set[int]:
    """Return the fields in which a column is recorded to have been turned."""
    if not column.startswith(KEPT):
        notes = {name: record_of(main, name, _KEYWORD) for name in ("DATA", _CORRECTED, column)}
        turned = _replay(main, notes)
        is_older_export = column == _CORRECTED and not notes[column] and turned[column]
        if is_older_export and is_ours(main, column):  # which is not what `applycal` wrote
            return turned["DATA"]
        return turned.get(column, turned["DATA"])
    former = column.removeprefix(KEPT)
    if (kept := record_of(main, former, _KEYWORD).get("kept")) is not None:
        return set(kept)
    turned = _replay(main, {"DATA": record_of(main, "DATA", _KEYWORD)})
    return turned.get(former, turned["DATA"])


def note_turned(
    main: Table, draft: Draft, column: str, sources: Mapping[Any, str], others: str, keeps: bool
) -> None:
    """Record in which fields a draft's column is turned.

    Args:
        sources: The column of `main` that each corrected field came from, by its number.
        others: The one that any other field came from.
        keeps: Whether the column that it replaces is kept under another name.
    """
    turned = {name: turned_fields(main, name) for name in {*sources.values(), others}}
    numbers = range(len(_field_names(main)))
    fields = [each for each in numbers if each in turned[sources.get(each, others)]]
    kept = sorted(turned_fields(main, column if keeps else KEPT + column))
    note = {"fields": fields, "kept": kept, "tasks": len(casa_tasks(main))}
    draft.table.putcolkeyword(draft.names[column], _KEYWORD, json.dumps(note))


def _replay(main: Table, notes: Mapping[str, dict[str, Any]]) -> dict[str, set[int]]:
    """Follow CASA's tasks and the exports' `notes` in order. Return each column's turned fields."""
    tasks, turned = casa_tasks(main), {"DATA": set[int](), _CORRECTED: set[int]()}
    selections = selected_fields(tasks, names := _field_names(main))
    for done, task in enumerate([*tasks, {"taskname": ""}]):
        for name, note in notes.items():
            if note and min(note["tasks"], len(tasks)) == done:
                turned[name] = set(note["fields"])
        if writes_corrected_data(task):
            chosen = selections[done]
            if task.get("parang") == "True":
                written = range(len(names)) if chosen is None else chosen
                turned[_CORRECTED] = turned[_CORRECTED].union(written)
            elif chosen and takes_whole_fields(task):
                turned[_CORRECTED] = turned[_CORRECTED] - chosen
            turned[_CORRECTED] = turned[_CORRECTED] | turned["DATA"]
        elif task["taskname"] in COPYING and task.get("datacolumn", "").lower() == "corrected":
            turned["DATA"] = turned[_CORRECTED] = turned["DATA"] | turned[_CORRECTED]
    if not notes.get(_CORRECTED):
        turned[_CORRECTED] = turned[_CORRECTED] | turned["DATA"]
    return turned


def _field_names(main: Table) -> list[str]:
    with open_subtable(main, "FIELD") as fields:
        try:
            return list(fields.getcol("NAME"))
        except (RuntimeError, UnicodeDecodeError):
            return [""] * fields.nrows()
