"""What CASA's tasks have done to a Measurement Set, as its HISTORY records them.

Each task writes a line `taskname=NAME`, and then one such as `parang = True` for each argument.
"""

import re
from collections.abc import Sequence
from fnmatch import fnmatchcase
from itertools import takewhile

from skyfacet.formats.ms.tables import Table, open_subtable

Task = dict[str, str]

_RENUMBERING = "split", "mstransform", "oldsplit", "hanningsmooth", "cvel", "cvel2"
COPYING = *_RENUMBERING, "phaseshift", "uvcontsub"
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


def selected_fields(tasks: Sequence[Task], names: Sequence[str]) -> list[set[int] | None]:
    """Return the fields that each task selected, by their numbers now, or None if that is unknown.

    Args:
        names: Those of the set's fields now.
    """
    latest = takewhile(lambda task: not _renumbers(task), reversed(tasks))
    # CASA's `partition` leaves no record, so only a number that is too high can show it.
    has_lost_some = any(_span(item).stop > len(names) for task in latest for item in _items(task))
    numbers = [] if has_lost_some else list(range(len(names)))  # that the fields had, if known
    found = list[set[int] | None]()

    def fields_of(item: str) -> set[int] | None:
        if span := _span(item):
            return {now for now, then in enumerate(numbers) if then in span} if numbers else None
        named = {now for now, name in enumerate(names) if fnmatchcase(name, item)}
        return named if named or (has_lost_some and not item.startswith(tuple("<>!/"))) else None

    for task in reversed(tasks):
        if _renumbers(task):
            spans, has_lost_some = list(map(_span, _items(task))), True
            kept = sorted(set[int]().union(*spans))
            is_known = all(spans) and max(numbers, default=0) < len(kept)
            numbers = [kept[each] for each in numbers if is_known]
        parts = list(map(fields_of, _items(task)))
        found.append(None if None in parts else set[int]().union(*filter(None, parts)))
    return found[::-1]


def _renumbers(task: Task) -> bool:
    is_part = task["taskname"] in _RENUMBERING and bool(task.get("field"))
    return (is_part and task.get("reindex") != "False") or task["taskname"].endswith("concat")


def _items(task: Task) -> list[str]:
    return [each.strip(" \"'") for each in (task.get("field") or "*").split(",")]


def _span(item: str) -> range:
    """Return the numbers that a part of a selection such as `2~4` stands for, if any."""
    ends = re.fullmatch(r"(\d{1,5})(?: *~ *(\d{1,5}))?", item)
    return range(int(ends[1]), int(ends[2] or ends[1]) + 1) if ends else range(0)


def writes_corrected_data(task: Task) -> bool:
    is_dry = task.get("applymode", "").lower().startswith(("flagonly", "trial"))
    return task["taskname"] in ("applycal", "clearcal") and not is_dry


def takes_whole_fields(task: Task) -> bool:
    return all(task.get(each, "") in ("", "*", "*&*") for each in _ROW_SELECTIONS.split())
