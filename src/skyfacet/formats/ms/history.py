"""What CASA's tasks have done to a Measurement Set, as its HISTORY records them.

Each task writes a line `taskname=NAME`, and then one such as `parang = True` for each argument.
"""

from skyfacet.formats.ms.tables import Table, open_subtable

Task = dict[str, str]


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
