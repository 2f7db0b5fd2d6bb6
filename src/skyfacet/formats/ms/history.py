"""What CASA's tasks have done to a Measurement Set, as its HISTORY records them.

Each task writes a line `taskname=NAME`, and then one such as `parang = True` for each argument.
"""

import re
from collections.abc import Sequence
from fnmatch import fnmatchcase

from skyfacet.formats.ms.tables import Table, open_subtable

Task = dict[str, str]

_ROW_SELECTIONS = "spw intent timerange uvrange antenna scan observation msselect"


def casa_tasks(main: Table) -> list[Task]:
    """List the arguments of each task, oldest first, with its name as `taskname`."""
    try:
        with open_subtable(main, "HISTORY") as history:
            messages = history.getcol("MESSAGE") if history.nrows() else []
    except (RuntimeError, UnicodeDecodeError):
        return []
    tasks = list[Task]()
    for key, _, value in (each.partition("=") for each in messages):
        if key.strip() == "taskname":
            tasks.append({})
        if tasks:
            tasks[-1].setdefault(key.strip(), value.strip().strip("\"'"))
    return tasks


def selected_fields(task: Task, names: Sequence[str], is_renumbered: bool) -> set[int] | None:
    """Return the numbers of the fields that a task selected, or None if that cannot be told.

    Args:
        names: Those of the set's fields now.
        is_renumbered: Whether they may have had other numbers when the task ran.
    """
    selected = set[int]()
    for item in (each.strip(" \"'") for each in (task.get("field") or "*").split(",")):
        named = {number for number, name in enumerate(names) if fnmatchcase(name, item)}
        span = re.fullmatch(r"(\d+)(?:~(\d+))?", item)
        if span and not (is_renumbered or named):
            selected.update(range(len(names))[int(span[1]) : int(span[2] or span[1]) + 1])
        elif named and not span:
            selected |= named
        else:
            return None
    return selected


def takes_whole_fields(task: Task) -> bool:
    return all(task.get(each, "") in ("", "*", "*&*") for each in _ROW_SELECTIONS.split())
