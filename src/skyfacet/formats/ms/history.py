"""What CASA's tasks have done to a Measurement Set, as its HISTORY records them.

Each task writes a line `taskname=NAME`, and then one such as `parang = True` for each argument.
"""

import re
from collections.abc import Sequence
from fnmatch import fnmatchcase

from skyfacet.formats.ms.tables import Table, open_subtable

Task = dict[str, str]

COPYING = (
    *("split", "mstransform", "oldsplit", "hanningsmooth", "cvel", "cvel2"),
    *("partition", "phaseshift", "uvcontsub"),
)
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


def selected_fields(tasks: Sequence[Task], names: Sequence[str]) -> list[set[int]]:
    """Return the fields that each task selected, by their numbers now: all, if that is unknown.

    Args:
        names: Those of the set's fields now.
    """
    found, everything, has_lost_some = list[set[int]](), range(len(names)), False
    numbers: list[int] | None = list(everything)  # which they had just after the task
    for task in reversed(tasks):
        items = [each.strip(" \"'") for each in (task.get("field") or "*").split(",")]
        if task["taskname"] in COPYING and task.get("field") and task.get("reindex") != "False":
            kept = sorted({number for item in items for number in _span(item)})
            is_known = numbers and all(map(_span, items)) and max(numbers) < len(kept)
            numbers = [kept[each] for each in numbers or ()] if is_known else None
            has_lost_some = True
        elif task["taskname"].endswith("concat"):
            numbers = None
        elif not has_lost_some and any(_span(item).stop > len(names) for item in items):
            numbers, has_lost_some = None, True  # as by `partition`, which leaves no record
        chosen = set[int]()
        for item in items:
            if span := _span(item):
                chosen.update(each for each in everything if not numbers or numbers[each] in span)
            else:
                named = {each for each in everything if fnmatchcase(names[each], item)}
                is_name = has_lost_some and not item.startswith(tuple("<>!/"))
                chosen.update(named if named or is_name else everything)
        found.append(chosen)
    return found[::-1]


def _span(item: str) -> range:
    """Return the numbers that a part of a selection such as `2~4` stands for, if any."""
    ends = re.fullmatch(r"(\d{1,5})(?:~(\d{1,5}))?", item)
    return range(int(ends[1]), int(ends[2] or ends[1]) + 1) if ends else range(0)


def writes_corrected_data(task: Task) -> bool:
    is_dry = task.get("applymode", "").lower().startswith(("flagonly", "trial"))
    return task["taskname"] in ("applycal", "clearcal") and not is_dry


def takes_whole_fields(task: Task) -> bool:
    return all(task.get(each, "") in ("", "*", "*&*") for each in _ROW_SELECTIONS.split())
